//! Whose signatures a filer believes: the pinned roster's, and those of each that it hands over to.

use super::{Carrier, Filer, FilingError, Night, Pins};
use tidewater_api::{Code, Problem, Term, verify_lineage};
use tidewater_base::{Digest, Roster};
use tidewater_client::ClientError;
use tidewater_folder::{
    Error,
    files::{exists, read_roster, write_roster},
};
use tidewater_protocol::{
    Attested, Statement,
    filers::{Current, FilerReceipt},
};

impl Filer {
    /// Pins the newest roster that the pinned one has handed over to, step by step, and returns it.
    pub(super) fn follow(&self, carrier: &Carrier, terms: &[Term]) -> Result<Roster, FilingError> {
        let pins = self.pins()?;
        let is_pinned = |term: &Term| term.roster.roster().is_ok_and(|it| it.id() == pins.roster);
        let Some(pinned) = terms.iter().position(is_pinned) else {
            return Err(self.without_pinned(carrier, terms, pins.roster)?);
        };
        verify_lineage(&terms[pinned..]).map_err(FilingError::Untrusted)?;
        let mut rosters = Vec::new();
        for term in &terms[pinned..] {
            rosters.push(term.roster.roster().map_err(FilingError::Untrusted)?);
        }
        // Each names its predecessor. A filer that was pinned anew needs those for its earlier nights.
        for earlier in terms[..pinned].iter().rev().map_while(|term| term.roster.roster().ok()) {
            if rosters[0].predecessor() == Some(earlier.id()) {
                rosters.insert(0, earlier);
            }
        }
        for roster in &rosters {
            let path = self.roster_path(roster.id());
            if !exists(&path)? {
                write_roster(&path, roster)?;
            }
        }
        let newest = rosters.pop().expect("the pinned one is among them");
        if newest.id() != pins.roster {
            self.set_pins(&Pins { roster: newest.id(), ..pins })?;
        }
        Ok(newest)
    }

    /// What to make of a carrier whose rosters lack the pinned one. An honest one may not have followed yet.
    fn without_pinned(
        &self,
        carrier: &Carrier,
        terms: &[Term],
        pinned: Digest,
    ) -> Result<FilingError, Error> {
        let url = carrier.url();
        let is_behind = match terms.last().and_then(|term| term.roster.roster().ok()) {
            Some(newest) => self.heir(&newest, pinned)?.is_some(),
            None => false,
        };
        Ok(if is_behind {
            let cause = format!("{url} has yet to follow a change of roster");
            ClientError::Refused(Problem::new(Code::Unavailable, cause)).into()
        } else {
            FilingError::Foreign(format!("{url} does not come from the pinned roster {pinned}"))
        })
    }

    /// Whether a quorum signed this as the filer's receipt for a night. After a handover, that may be
    /// a later roster's, up to the pinned one.
    pub(super) fn is_own(&self, night: &Night, receipt: &FilerReceipt) -> Result<bool, Error> {
        let entry = night.form().entry(self.secrets().public_key(), None);
        let Some(signers) = self.heir(night.form().roster(), receipt.roster)? else {
            return Ok(false);
        };
        Ok(self.heir(&signers, self.pins()?.roster)?.is_some()
            && receipt.statement.proposal == night.proposal()
            && entry.is_ok_and(|entry| entry.seat == receipt.statement.position)
            && receipt.verify(&signers).is_ok())
    }

    /// Asks a carrier where this filer stands now, by the word of a quorum of this roster.
    pub(super) fn confirm(
        &self,
        carrier: &Carrier,
        roster: &Roster,
        night: &Night,
        challenge: Digest,
    ) -> Result<Current, FilingError> {
        let proposal = night.proposal();
        let seat = night.form().entry(self.secrets().public_key(), None)?.seat;
        let answer = carrier.confirmation(self.secrets(), proposal, challenge)?;
        let current = &answer.statement;
        let about = (current.proposal, current.position, current.challenge);
        carrier.check_answer(roster, &answer, about == (proposal, seat, challenge))?;
        Ok(answer.statement)
    }

    /// The roster with this fingerprint, if that is `ancestor` or comes from it.
    pub(super) fn heir(&self, ancestor: &Roster, id: Digest) -> Result<Option<Roster>, Error> {
        if id == ancestor.id() {
            return Ok(Some(ancestor.clone()));
        }
        let path = self.roster_path(id);
        if !exists(&path)? {
            return Ok(None);
        }
        let roster = read_roster(&path)?;
        match roster.predecessor().filter(|_| roster.id() == id) {
            Some(predecessor) => Ok(self.heir(ancestor, predecessor)?.and(Some(roster))),
            None => Ok(None),
        }
    }
}

impl Carrier {
    /// Checks that a quorum signed its answer, and that this `is_to_the_question`.
    pub(super) fn check_answer<S: Statement>(
        &self,
        roster: &Roster,
        answer: &Attested<S>,
        is_to_the_question: bool,
    ) -> Result<(), FilingError> {
        let untrusted = |cause| FilingError::Untrusted(format!("{}: {cause}", self.url()));
        answer.verify(roster).map_err(|cause| untrusted(format!("its answer is void: {cause}")))?;
        if !is_to_the_question {
            return Err(untrusted("its answer is to another question".into()));
        }
        Ok(())
    }
}
