//! Which night a book is meant for, if its filer names none.
//!
//! A quorum says which night is due. But a command that is run again may come after its night has
//! sealed, when the next is due. So the folder's traces of other nights count too, and where they leave
//! any doubt, the filer must name the night.

use super::{
    Carrier, Filer, FilingError, Night,
    find::{graver, no_carrier, patiently},
    folder::Trace,
};
use crate::filing::Offered;
use std::time::{Duration, UNIX_EPOCH};
use tidewater_base::{Digest, fresh_entropy};
use tidewater_protocol::{Cutoff, filers::Unsealed};

/// A night is due only if its cut-off is at most this far ahead,
const HORIZON_S: u64 = 24 * 60 * 60;
/// or this long ago. A night that is open later than that has been forgotten.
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
        let mut offered = Vec::new();
        let agenda = self.agenda(via, &mut offered);
        // Without a quorum's word, the listeners' offers show which night a repeat would be meant for.
        if agenda.is_err()
            && let Some(name) = likeliest(&offered)
            && self.rule_out_others(Some(name), book).is_ok()
        {
            self.note_as_due(name)?;
        }
        let (name, is_one_of_several) = match agenda.and_then(|open| choose(&open)) {
            Ok(chosen) => chosen,
            // A repeat that was told to wait would end up in the next night.
            Err(cause @ FilingError::NoNight(_)) => {
                return self.rule_out_others(None, book).and(Err(cause));
            }
            Err(cause) => return Err(cause),
        };
        self.rule_out_others(Some(&name), book)?;
        self.note_as_due(&name)?;
        let night = self.find(via, &name)?;
        if is_one_of_several && self.kept_receipt(&night)?.is_some() {
            let cause =
                format!("{name} is late and has a book of this filer's, and the next is open");
            return Err(FilingError::Ambiguous(cause));
        }
        Ok(night)
    }

    /// The nights that fit the pins and take this filer's books, from the first carrier that proves it.
    /// What the carriers offer on the way is added to `offered`.
    fn agenda(
        &self,
        via: &[Carrier],
        offered: &mut Vec<Offered>,
    ) -> Result<Vec<Unsealed>, FilingError> {
        let mut at = |carrier: &Carrier| {
            let (roster, nights) = self.offer_of(carrier)?;
            offered.extend(nights);
            let challenge = Digest(fresh_entropy());
            let answer = patiently(|| Ok(carrier.agenda(self.secrets(), challenge)?))?;
            let agenda = &answer.statement;
            let is_own = agenda.filer == self.secrets().public_key();
            carrier.check_answer(&roster, &answer, is_own && agenda.challenge == challenge)?;
            let pins = self.pins()?;
            let open = answer.statement.sessions.into_iter();
            Ok(open.filter(|night| pins.allows(&night.session)).collect())
        };
        let mut failure = None;
        for carrier in via {
            match at(carrier) {
                Ok(open) => return Ok(open),
                Err(cause) => failure = Some(graver(failure, cause)),
            }
        }
        Err(failure.unwrap_or_else(no_carrier))
    }

    /// Refuses a book that may repeat or correct what was meant for another night than `due`.
    fn rule_out_others(&self, due: Option<&str>, book: Unnamed) -> Result<(), FilingError> {
        let traces = self.traces()?;
        let lately = UNIX_EPOCH + tidewater_clock::unix() - Duration::from_secs(LATENESS_S);
        for (age, Trace { session, at, has_packet }) in traces.iter().enumerate() {
            if due == Some(session) {
                continue;
            }
            let doubt = |cause: &str| Err(FilingError::Ambiguous(format!("{cause} {session}")));
            if !has_packet {
                if age == 0 && *at > lately {
                    return doubt("the last run filed nothing, and was meant for");
                }
                continue;
            }
            let is_recent =
                *at > lately || self.kept_cutoff(session)?.is_some_and(|it| it > lately);
            if is_recent && book.replace {
                return doubt("the correction may be meant for");
            }
            let is_last = traces[..age].iter().all(|later| !later.has_packet);
            if !is_recent && !is_last {
                continue;
            }
            match self.has_filed(session, book) {
                // A filer's positions may well be the same on two nights.
                Ok(Some(has_receipt)) if is_recent || !has_receipt => {
                    return doubt("these very figures were sent for");
                }
                Err(_) if is_recent => return doubt("this folder cannot tell what was sent for"),
                // A night of an earlier release, or of another program, can no longer be read.
                Ok(_) | Err(_) => {}
            }
        }
        Ok(())
    }

    /// If it has made a packet of this book for a night, whether it has the receipt for that.
    fn has_filed(&self, session: &str, book: Unnamed) -> Result<Option<bool>, FilingError> {
        let night = self.kept_night(session)?;
        let Some(figures) = (book.read)(&night) else { return Ok(None) };
        let mut packets = self.packets(session, night.form())?;
        packets.retain(|made| made.has(&figures));
        let counted = self.kept_receipt(&night)?.map(|receipt| receipt.statement.seat.book);
        Ok((!packets.is_empty()).then(|| packets.iter().any(|it| Some(it.digest()) == counted)))
    }
}

/// The open night with the earliest cut-off, if that is near enough to be due.
fn likeliest(offered: &[Offered]) -> Option<&str> {
    let open = offered.iter().filter(|night| night.is_open);
    let timed = open.filter_map(|it| Some((it.cutoff_unix_s?, &it.opened.statement.session[..])));
    let (cutoff, name) = timed.min()?;
    (cutoff < tidewater_clock::unix().as_secs() + HORIZON_S).then_some(name)
}

/// The night that is due, and whether others are too. One that is late or extended comes first.
fn choose(open: &[Unsealed]) -> Result<(String, bool), FilingError> {
    let now = tidewater_clock::unix().as_secs();
    let window = now.saturating_sub(LATENESS_S)..now + HORIZON_S;
    let is_due = |it: &&Unsealed| matches!(it.open_until, Cutoff::At(at) if window.contains(&at));
    let is_overdue = |it: &&Unsealed| matches!(it.cutoff, Cutoff::At(at) if at <= now);
    let due = Vec::from_iter(open.iter().filter(is_due));
    let overdue = Vec::from_iter(due.iter().copied().filter(is_overdue));
    let names = Vec::from_iter(open.iter().map(|it| &it.session[..])).join(", ");
    match (&due[..], &overdue[..]) {
        ([night], _) | (_, [night]) => Ok((night.session.clone(), due.len() > 1)),
        _ if open.is_empty() => Err(FilingError::NoNight("no night is open to this filer".into())),
        ([], _) if open.iter().all(|it| it.cutoff != Cutoff::Manual) => {
            Err(FilingError::NoNight(format!("no night is due; these are open: {names}")))
        }
        _ => Err(FilingError::Ambiguous(format!("these are open: {names}"))),
    }
}
