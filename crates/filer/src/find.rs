//! Finding a night, and checking it before the book is read. A false catalogue would otherwise be a
//! question: a filer that holds a cell which it lacks would not upload.

use super::{
    Accepted, Carrier, Filer, FilingError, Night, Stage, Wishes,
    round::Round,
    setbacks::{Setbacks, not_yet},
};
use std::{cmp::Ordering, thread};
use tidewater_api::{
    Code,
    filing::{Offer, Offered, State},
};
use tidewater_base::{Digest, Revision, Roster, Secrets};
use tidewater_client::ClientError;
use tidewater_folder::files::write_json;
use tidewater_protocol::filers::{End, SeatProof};

/// One search for a night.
struct Search<'a> {
    filer: &'a Filer,
    name: &'a str,
    wishes: Wishes<'a>,
    via: Vec<Carrier>,
    setbacks: Setbacks,
    /// How many members may lie, once some listener has shown the roster.
    t: Option<usize>,
    /// Whether a listener has said that the night is still to open.
    is_unopened: bool,
}

/// What a listener has of a night.
enum Lead {
    Open(Roster, Offered),
    Ended(SeatProof),
    /// The night has ended, and no quorum has signed that.
    Unproven {
        has_result: bool,
    },
}

impl Lead {
    /// Whether it claims this roster's signatures.
    fn is_signed_by(&self, roster: Digest) -> bool {
        match self {
            Self::Open(signers, _) => signers.id() == roster,
            Self::Ended(proof) => proof.root.roster == roster,
            Self::Unproven { .. } => false,
        }
    }
}

impl Filer {
    /// The night of this name, from the first listener that proves it. One that no listener has is taken
    /// from the filer's own folder. Each listener is asked once.
    pub fn find(&self, via: &[Carrier], name: &str) -> Result<Night, FilingError> {
        let mut search = Search::new(self, via, name, Wishes::default())?;
        let night = search.round()?;
        night.ok_or_else(|| search.setbacks.take_gravest())
    }

    /// The same, but it waits for a night that has yet to open, and for listeners that fail.
    pub fn await_night(
        &self,
        via: &[Carrier],
        name: &str,
        wishes: Wishes,
    ) -> Result<Night, FilingError> {
        let mut search = Search::new(self, via, name, wishes)?;
        loop {
            if let Some(night) = search.round()? {
                return Ok(night);
            }
            let (t, unix) = (search.t.unwrap_or(via.len()), tidewater_clock::unix());
            if let Some(cause) = search.setbacks.verdict(t, unix, wishes, false) {
                return Err(cause);
            }
            if !wishes.goes_on(Stage::Finding(&search.setbacks.news())) {
                return Err(search.setbacks.at_the_end(t));
            }
            thread::sleep(search.setbacks.respite());
        }
    }
}

impl<'a> Search<'a> {
    fn new(
        filer: &'a Filer,
        via: &[Carrier],
        name: &'a str,
        wishes: Wishes<'a>,
    ) -> Result<Self, FilingError> {
        filer.pins()?.check_name(name)?;
        let via = filer.in_own_order(&filer.showing_books(via, name)?);
        let setbacks = Setbacks::among(&via);
        Ok(Self { filer, name, wishes, via, setbacks, t: None, is_unopened: false })
    }

    fn round(&mut self) -> Result<Option<Night>, FilingError> {
        let Self { filer, name, wishes, .. } = *self;
        let gives_up = &|| wishes.has_given_up();
        if let Some(proof) = filer.kept_proof(name)? {
            Accepted::under(proof)?;
            if let Some(night) = self.kept()? {
                return Ok(Some(night));
            }
        }
        let via = self.via.clone();
        let own = name.to_owned();
        let question = move |carrier: &Carrier, secrets: &Secrets| ask(carrier, secrets, &own);
        // These are tried once every listener has answered. Neither a liar's word nor a retired roster's
        // keys must end a night that the roster in service has opened.
        let mut later = Vec::new();
        for (at, answer) in Round::new(&via, 0..via.len(), filer.secrets(), gives_up, question) {
            match self.read(&via[at], answer) {
                Ok(lead) if !lead.is_signed_by(filer.pins()?.roster) => {
                    later.push((at, lead));
                }
                Ok(lead) => match self.follow(&via, at, lead)? {
                    None => {}
                    night => return Ok(night),
                },
                Err(cause) => self.note(at, cause)?,
            }
        }
        for (at, lead) in later {
            if let Some(night) = self.follow(&via, at, lead)? {
                return Ok(Some(night));
            }
        }
        // One that a change of roster dropped opens anew.
        let pinned = filer.pins()?.roster;
        let stands = |night: &Night| !self.is_unopened || night.form().roster().id() == pinned;
        Ok(self.kept()?.filter(stands))
    }

    /// A fault of the folder's or of this binary's is no listener's.
    fn note(&mut self, at: usize, cause: FilingError) -> Result<(), FilingError> {
        if matches!(cause, FilingError::Folder(_) | FilingError::Outdated(_)) {
            return Err(cause);
        }
        self.setbacks.note(at, cause);
        Ok(())
    }

    fn kept(&self) -> Result<Option<Night>, FilingError> {
        match self.filer.night_if_kept(self.name) {
            Err(cause @ FilingError::Folder(_)) => Err(cause),
            kept => Ok(kept.ok().flatten()),
        }
    }

    fn read(
        &mut self,
        carrier: &Carrier,
        answer: Result<(Offer, Option<State>), ClientError>,
    ) -> Result<Lead, FilingError> {
        let (offer, state) = answer.map_err(not_yet)?;
        let roster = self.filer.follow(carrier, &offer.epochs)?;
        self.t = Some(roster.committee().t());
        let name = self.name;
        match state {
            None => {
                let mut nights = offer.nights.into_iter();
                let offered = nights.find(|night| night.opened.statement.session == name);
                Ok(Lead::Open(roster, offered.expect("otherwise it was asked for the state")))
            }
            Some(State::Ended(proof)) => Ok(Lead::Ended(*proof)),
            Some(State::Withheld) => Err(FilingError::Withheld(name.into())),
            Some(State::Unproven { has_result }) => Ok(Lead::Unproven { has_result }),
            Some(State::Running { receipt: None, barred: Some(cause), .. }) => {
                Err(FilingError::Refused(cause))
            }
            Some(State::Running { .. }) => {
                Err(FilingError::NotYet(format!("{} cannot take books yet", carrier.url())))
            }
            Some(State::Unopened) => {
                self.is_unopened = true;
                let open = offer.nights.iter().filter(|night| night.is_open);
                let open = Vec::from_iter(open.map(|night| &night.opened.statement.session[..]));
                Err(unopened(name, &open))
            }
        }
    }

    /// Gets the terms of a night that a listener has.
    fn follow(
        &mut self,
        via: &[Carrier],
        at: usize,
        lead: Lead,
    ) -> Result<Option<Night>, FilingError> {
        let Self { filer, name, wishes, .. } = *self;
        let night = match &lead {
            Lead::Open(roster, offered) => filer.adopt((via, at), roster, offered, wishes),
            Lead::Unproven { has_result } => {
                self.kept()?.ok_or_else(|| unproven(name, *has_result))
            }
            Lead::Ended(proof) => {
                let kept = self.kept()?;
                match filer.take_proof(&via[at], name, kept.as_ref(), proof) {
                    Ok(signers) => {
                        let book = Accepted::under(proof.clone())?;
                        filer.adopt_ended((via, at), signers, proof, wishes).map_err(|cause| {
                            match cause {
                                FilingError::Carrier(it) if it.code() == Some(Code::NotFound) => {
                                    without_terms(book.revision, self.wishes.revision, name)
                                }
                                cause => cause,
                            }
                        })
                    }
                    Err(cause) => Err(cause),
                }
            }
        };
        match night {
            Ok(night) => return Ok(Some(night)),
            Err(cause) => self.note(at, cause)?,
        }
        Ok(None)
    }
}

impl Filer {
    /// Checks a listener's proof of a night's end, saves it, and returns the roster that signed it.
    pub(super) fn take_proof(
        &self,
        carrier: &Carrier,
        name: &str,
        kept: Option<&Night>,
        proof: &SeatProof,
    ) -> Result<Roster, FilingError> {
        kept.map_or(Ok(()), |night| self.keep_roster(night.form().roster()))?;
        let signers = self.signers_of(name, proof)?;
        // No roster before the night's own can end it.
        let signers = match kept.zip(signers.as_ref()) {
            Some((night, signers)) => self.heir(night.form().roster(), signers.id())?,
            None => signers,
        };
        let has_no_leaf =
            proof.leaf.is_none() && matches!(proof.root.statement.end, End::Result(_));
        match signers {
            Some(signers) => {
                self.erase_drafts(name, |_| true)?;
                Ok(write_json(&self.proof_path(name), proof).map(|()| signers)?)
            }
            None if has_no_leaf && kept.is_none() => Err(FilingError::Refused(format!(
                "{name} has its result, and this key is not in its register"
            ))),
            None => Err(FilingError::Untrusted(format!(
                "{} has no sound proof of how {name} ended",
                carrier.url()
            ))),
        }
    }
}

/// A listener's offer, and how things stand with the night if that is not in it.
fn ask(
    carrier: &Carrier,
    secrets: &Secrets,
    name: &str,
) -> Result<(Offer, Option<State>), ClientError> {
    let offer = carrier.offer(secrets)?;
    if offer.nights.iter().any(|night| night.opened.statement.session == name) {
        return Ok((offer, None));
    }
    Ok((offer, Some(carrier.standing(secrets, name, None, false)?.state)))
}

pub(super) fn unopened(name: &str, open: &[&str]) -> FilingError {
    FilingError::NotYet(match open {
        [] => format!("{name} has not opened yet"),
        _ => format!("{name} has not opened yet; open to this filer now: {}", open.join(", ")),
    })
}

pub(super) fn unproven(name: &str, has_result: bool) -> FilingError {
    FilingError::Refused(match has_result {
        true => format!(
            "it is too late: {name} is over. It had no filers or is from before version 0.4.0, so \
             this filer cannot know whether an earlier book counted"
        ),
        false => format!(
            "{name} ended without a result, so no book counts in it; file for the night that takes \
             its place"
        ),
    })
}

/// The end of a filing of revision `own`, if `revision` is in the result and no figures can be read.
fn without_terms(revision: Revision, own: Revision, name: &str) -> FilingError {
    let message = format!(
        "it is too late: {name} has its result, and revision {revision} of this filer's book is in it"
    );
    match own.cmp(&revision) {
        Ordering::Less => FilingError::Taken { revision, message },
        Ordering::Equal => FilingError::Uncompared(name.into(), revision),
        Ordering::Greater => FilingError::Refused(message),
    }
}
