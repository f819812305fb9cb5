//! No place could get two verdicts, even if the liars signed both and kept every signature that was sent.

use super::{Breach, Promise};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, codec};
use tidewater_protocol::{Ledger, Request, Verdict, session::Request::Signature};

pub(super) struct Verdicts {
    quorum: usize,
    corrupt: PartySet,
    /// The honest parties that have signed each outcome at each place.
    signers: BTreeMap<u64, BTreeMap<Digest, PartySet>>,
}

impl Verdicts {
    pub fn new(committee: Committee, corrupt: PartySet) -> Self {
        Self { quorum: committee.quorum(), corrupt, signers: BTreeMap::new() }
    }

    /// Takes an honest party's answer.
    pub fn answered(
        &mut self,
        ledger: &Ledger,
        (party, request, answer): (Party, &Request, &[u8]),
    ) -> Result<(), Breach> {
        let Request::Session(Signature(place)) = *request else { return Ok(()) };
        let (outcome, _) = codec::decode_prefix(answer).expect("it is honest");
        let session = ledger.sessions.values().find(|it| it.sequence() == Some(place));
        let is_chosen = session.is_none_or(|it| it.outcome.is_some() || it.is_abandoned());
        let why = || format!("party {party} signs result {place} before the ledger has chosen");
        Promise::Agreement.require(is_chosen, why)?;
        self.signers.entry(place).or_default().entry(outcome).or_default().insert(party);
        self.follow(ledger)
    }

    pub fn follow(&mut self, ledger: &Ledger) -> Result<(), Breach> {
        for session in ledger.sessions.values().filter(|session| session.is_abandoned()) {
            let signers =
                self.signers.entry(session.sequence().expect("it is sealed")).or_default();
            signers.insert(Verdict::abandoned(), session.abandons);
        }
        self.signers.iter().try_for_each(|(place, outcomes)| {
            let whole = outcomes.values().filter(|by| (**by | self.corrupt).len() >= self.quorum);
            Promise::Agreement
                .require(whole.count() < 2, || format!("place {place} has two verdicts"))
        })
    }
}
