//! Which night a book is meant for, if its filer names none.
//!
//! A command may come after its night has closed, when the next is due, and need not have left any
//! trace before. So a night is taken only if no other could be meant: a quorum lists no second that is
//! open, and the folder shows that the filer is done with each that has closed. Neither cut-offs nor the
//! order of closing say which of two nights is the later, if both were ever open together.

use super::{
    Carrier, Filer, FilingError, Night,
    find::{graver, no_carrier, not_yet, patiently},
};
use tidewater_base::{Digest, fresh_entropy};
use tidewater_protocol::{
    Cutoff,
    filers::{Agenda, Listed, Span},
};

/// A night is not due yet while its cut-off is further ahead than this.
const HORIZON_S: u64 = 24 * 60 * 60;
/// One that is open this long after its first cut-off must be named, as it may have been forgotten.
const LATENESS_S: u64 = 12 * 60 * 60;

/// A book for which no night is named.
#[derive(Clone, Copy)]
pub struct Unnamed<'a> {
    /// Whether it is a correction.
    pub replace: bool,
    /// Its figures by a night's terms, if it fits those.
    pub read: &'a dyn Fn(&Night) -> Option<Vec<i128>>,
}

impl Filer {
    /// The night that is due, unless the book may be meant for another.
    pub fn find_due(&self, via: &[Carrier], book: Unnamed) -> Result<Night, FilingError> {
        let agenda = self.agenda(via)?;
        let now = tidewater_clock::unix().as_secs();
        let due = choose(&agenda.open, now);
        // These come first, so that a book which must be named is not told to wait.
        if !due.as_ref().map_or(Ok(false), |due| self.is_filed(due, book))? {
            self.rule_out_missed(&agenda)?;
        }
        self.rule_out_repeats(due.as_deref().ok(), book)?;
        self.find(via, due?)
    }

    /// The nights that fit the pins, from the first carrier that proves them.
    fn agenda(&self, via: &[Carrier]) -> Result<Agenda, FilingError> {
        let at = |carrier: &Carrier| {
            let (roster, _) = self.offer_of(carrier)?;
            let challenge = Digest(fresh_entropy());
            let answer =
                patiently(carrier, || carrier.agenda(self.secrets(), challenge).map_err(not_yet))?;
            let mut agenda = answer.statement.clone();
            let is_own = agenda.filer == self.secrets().public_key();
            carrier.check_answer(&roster, &answer, is_own && agenda.challenge == challenge)?;
            let pins = self.pins()?;
            agenda.open.retain(|night| pins.allows(&night.session));
            agenda.closed.retain(|night| pins.allows(&night.session));
            Ok(agenda)
        };
        let mut failure = None;
        for carrier in via {
            match at(carrier) {
                Ok(agenda) => return Ok(agenda),
                Err(FilingError::Carrier(cause)) if carrier.is_out_of_time() => {
                    return Err(FilingError::Unsent(cause.to_string()));
                }
                Err(cause) => failure = Some(graver(failure, cause)),
            }
        }
        Err(failure.unwrap_or_else(no_carrier))
    }

    /// Whether a night has given its receipt for these very figures, so that they cannot go astray there.
    fn is_filed(&self, session: &str, book: Unnamed) -> Result<bool, FilingError> {
        let Some(night) = self.readable(session)? else { return Ok(false) };
        match self.kept_receipt(&night)?.zip((book.read)(&night)) {
            Some((receipt, figures)) if !book.replace => self.is_for(&night, &receipt, &figures),
            _ => Ok(false),
        }
    }

    /// Refuses any book while the filer may still be trying for a night that has closed. It is done with
    /// one once it has had a receipt for that, or for a closed night that opened only afterwards.
    fn rule_out_missed(&self, agenda: &Agenda) -> Result<(), FilingError> {
        let roster = self.pins()?.roster;
        let mut newest = None;
        let mut missed = None;
        for night in &agenda.closed {
            if self.was_receipted(roster, night.id)? {
                newest = newest.max(Some(night.id));
            } else {
                missed = Some(night);
            }
        }
        if let Some(Span { session, .. }) = missed.filter(|it| Some(it.until) > newest) {
            return doubt(format!("this folder has no receipt for {session}, which has closed"));
        }
        if agenda.older_until > newest {
            let cause =
                "the members cannot say which night came before, as after a change of roster";
            return doubt(cause.into());
        }
        Ok(())
    }

    /// Refuses a book that may repeat or correct one for another night than `due`.
    fn rule_out_repeats(&self, due: Option<&str>, book: Unnamed) -> Result<(), FilingError> {
        for session in self.nights_with_packets()?.iter().filter(|it| due != Some(it)) {
            if book.replace {
                return doubt(format!("the correction may be meant for {session}"));
            }
            if let Some(night) = self.readable(session)?
                && let Some(figures) = (book.read)(&night)
                && self.packets(session, night.form())?.iter().any(|made| made.has(&figures))
            {
                return doubt(format!("these very figures were sent for {session}"));
            }
        }
        Ok(())
    }

    /// A night in its folder, unless that no longer fits the pins.
    fn readable(&self, session: &str) -> Result<Option<Night>, FilingError> {
        match self.night_if_kept(session) {
            Err(FilingError::Untrusted(_)) => Ok(None),
            kept => kept,
        }
    }
}

fn doubt(cause: String) -> Result<(), FilingError> {
    Err(FilingError::Ambiguous(cause))
}

/// The night that is due, if no other open one could be meant.
fn choose(open: &[Listed], now: u64) -> Result<&str, FilingError> {
    let is_ahead = |it: &Listed| matches!(it.cutoff, Cutoff::At(at) if at >= now + HORIZON_S);
    let names = Vec::from_iter(open.iter().map(|it| &it.session[..])).join(", ");
    match Vec::from_iter(open.iter().filter(|it| !is_ahead(it)))[..] {
        [Listed { session, cutoff: Cutoff::At(at) }] if at + LATENESS_S >= now => Ok(session),
        _ if open.is_empty() => Err(FilingError::NoNight("no night is open to this filer".into())),
        [] => Err(FilingError::NoNight(format!("no night is due; these are open: {names}"))),
        _ => Err(FilingError::Ambiguous(format!("these are open: {names}"))),
    }
}
