//! No place could get two verdicts, even if the liars signed both and kept every signature that was sent.
//!
//! A party signs only what the ledger has chosen, what a quorum has signed, or what t+1 have testified to.

use super::{Breach, Promise, Tally};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, codec};
use tidewater_protocol::{
    Ledger, Request, Verdict,
    session::Request::{Poll, Signature, SignatureAhead, Testimony},
};

pub(super) struct Verdicts {
    committee: Committee,
    corrupt: PartySet,
    /// The one outcome that honest parties have testified to at each place, and who has.
    witnesses: BTreeMap<u64, (Digest, PartySet)>,
    /// The honest parties that have signed each outcome at each place.
    signers: BTreeMap<u64, BTreeMap<Digest, PartySet>>,
}

impl Verdicts {
    pub fn new(committee: Committee, corrupt: PartySet) -> Self {
        Self { committee, corrupt, witnesses: BTreeMap::new(), signers: BTreeMap::new() }
    }

    /// Takes an honest party's answer.
    pub fn answered(
        &mut self,
        ledger: &Ledger,
        (party, request, answer): (Party, &Request, &[u8]),
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        let Request::Session(request) = request else { return Ok(()) };
        let named = || codec::decode_prefix::<Digest>(answer).expect("it is honest").0;
        let (place, may_sign) = match *request {
            Poll(_) => {
                tally.count("polls answered");
                return Ok(());
            }
            Testimony(place) => {
                let (outcome, by) =
                    self.witnesses.entry(place).or_insert((named(), PartySet::default()));
                by.insert(party);
                let why = || format!("party {party} has an outcome of its own for result {place}");
                return Promise::Agreement.require(*outcome == named(), why);
            }
            SignatureAhead(place) => {
                tally.count("signatures ahead");
                (place, self.has_warrant(place, named()))
            }
            Signature(place) => {
                let session = ledger.sessions.values().find(|it| it.sequence() == Some(place));
                let is_chosen = session.is_none_or(|it| it.outcome.is_some() || it.is_abandoned());
                (place, is_chosen || self.has_certificate(place, named()))
            }
            _ => return Ok(()),
        };
        let why = || format!("party {party} answers {request:?} before it may");
        Promise::Agreement.require(may_sign, why)?;
        self.signers.entry(place).or_default().entry(named()).or_default().insert(party);
        self.follow(ledger)
    }

    fn has_warrant(&self, place: u64, outcome: Digest) -> bool {
        let witnesses = self.witnesses.get(&place).filter(|(named, _)| *named == outcome);
        witnesses.is_some_and(|(_, by)| (*by | self.corrupt).len() > self.committee.t())
    }

    fn has_certificate(&self, place: u64, outcome: Digest) -> bool {
        let signers = self.signers.get(&place).and_then(|outcomes| outcomes.get(&outcome));
        signers.is_some_and(|by| (*by | self.corrupt).len() >= self.committee.quorum())
    }

    pub fn follow(&mut self, ledger: &Ledger) -> Result<(), Breach> {
        for session in ledger.sessions.values().filter(|session| session.is_abandoned()) {
            let signers =
                self.signers.entry(session.sequence().expect("it is sealed")).or_default();
            signers.insert(Verdict::abandoned(), session.abandons);
        }
        self.signers.iter().try_for_each(|(place, outcomes)| {
            let whole = outcomes.keys().filter(|outcome| self.has_certificate(*place, **outcome));
            Promise::Agreement
                .require(whole.count() < 2, || format!("place {place} has two verdicts"))
        })
    }
}
