//! Receipts that a bank has lost with its disk, which the others sign again.
//!
//! A certificate names each bank's input, and the ledger had its version. So every party keeps those
//! versions for as long as the roster serves, and can sign the very statement that it signed then.

use super::{
    Request,
    archive::{CERTIFICATES, Place, REGAINED},
    filing::Filings,
    results::Results,
};
use crate::{
    Acceptance, Attested, Statement, Verdict,
    runtime::{context::Cx, serving::Serve, view::View},
};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, PartySet, Signature, Table, codec};

/// The version and the digest of each bank's input, by the session's place in the delivery order.
const VERSIONS: Table<u64, BTreeMap<Party, (u32, Digest)>> = Table::public("input-versions", 1);
/// The receipts that are sought at once.
const AT_ONCE: usize = 8;
/// The results that one turn looks over.
const PER_TURN: u64 = 64;

/// A peer's signature on the asker's receipt, with the version in it, if it knows that.
type Answer = Option<(u32, Signature)>;
const ANSWER_BYTES: usize = 128;

/// The search for this bank's lost receipts, the newest first.
#[derive(Default)]
pub(crate) struct LostReceipts {
    /// The results before this place have been looked over.
    next: u64,
    sought: BTreeMap<u64, Search>,
}

#[derive(Default)]
struct Search {
    /// By the version that they name.
    signed: BTreeMap<u32, BTreeMap<Party, Signature>>,
    answered: PartySet,
}

impl LostReceipts {
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        if cx.thorough {
            keep_versions(cx);
        }
        let end = results.count().min(self.next + PER_TURN);
        let lost = (self.next..end).filter(|sequence| is_lost(cx, *sequence));
        self.sought.extend(lost.map(|sequence| (sequence, Search::default())));
        self.next = end;
        if end < results.count() {
            cx.again();
        }
        let newest = self.sought.iter_mut().rev().take(AT_ONCE);
        let over = newest.filter_map(|(at, search)| search.is_over(cx, *at).then_some(*at));
        for sequence in Vec::from_iter(over) {
            self.sought.remove(&sequence);
            cx.again();
        }
    }
}

fn keep_versions(cx: &mut Cx) {
    for session in cx.ledger.sessions.values() {
        if let Some(sequence) = session.sequence().filter(|at| !VERSIONS.contains(cx.disk, at)) {
            let of = |bank| session.accepted_of(bank).map(|it| (bank, (it.version(), it.digest)));
            VERSIONS.put(cx.disk, &sequence, &cx.committee.all().iter().filter_map(of).collect());
        }
    }
}

/// The receipt of a bank's input to a result, but for its version.
fn claim(view: &mut View, sequence: u64, bank: Party) -> Option<Acceptance> {
    let place = Place { roster: view.identity.roster.id(), sequence };
    let certificate = CERTIFICATES.get(view.disk, &place)?;
    let Verdict { session, proposal, inputs, outcome, .. } = certificate.statement;
    let input = (*inputs.get(bank)?).filter(|_| outcome != Verdict::abandoned())?;
    Some(Acceptance { session, proposal, bank, version: 0, input })
}

fn is_lost(cx: &mut Cx, sequence: u64) -> bool {
    let me = cx.me;
    claim(&mut cx.view(), sequence, me).is_some_and(|own| {
        !Filings::load(cx.disk, &own.session).has_receipt_of(own.input)
            && !REGAINED.contains(cx.disk, &own.input)
    })
}

impl Search {
    /// Asks the peers, and saves the receipt once a quorum has signed it.
    fn is_over(&mut self, cx: &mut Cx, sequence: u64) -> bool {
        let (me, roster) = (cx.me, &cx.identity.roster);
        let answers = cx.gather(Request::LostReceipt(sequence), cx.others(), ANSWER_BYTES);
        if answers.is_empty() {
            return false;
        }
        let Some(claim) = claim(&mut cx.view(), sequence, me) else { return true };
        for (peer, bytes) in answers {
            let is_first = self.answered.insert(peer);
            let Some(Some((version, signature))) = codec::decode::<Answer>(&bytes) else {
                continue;
            };
            let statement = Acceptance { version, ..claim.clone() };
            if !is_first || !roster.verify(peer, statement.digest(), &signature) {
                continue;
            }
            let signed = self.signed.entry(version).or_default();
            signed.insert(peer, signature);
            // These are more than t, so the version is the true one, and this party signs it too.
            if signed.len() + 1 >= cx.committee.quorum() {
                signed.insert(me, cx.identity.sign(statement.digest()));
                let receipt = Attested::new(roster, statement, signed.clone());
                REGAINED.put(cx.disk, &claim.input, &receipt);
                return true;
            }
        }
        let most = self.signed.values().map(BTreeMap::len).max().unwrap_or(0);
        self.answered.len() - most > cx.committee.t()
    }
}

impl Results {
    pub(super) fn sign_lost_receipt(&self, view: &mut View, sequence: u64, asker: Party) -> Serve {
        if sequence >= self.count() {
            return Serve::Later;
        }
        let answer: Answer = claim(view, sequence, asker).and_then(|claim| {
            let kept = VERSIONS.get(view.disk, &sequence)?.remove(&asker);
            let (version, _) = kept.filter(|(_, input)| *input == claim.input)?;
            Some((version, view.identity.sign(Acceptance { version, ..claim }.digest())))
        });
        Serve::Now(codec::encode(&answer).into())
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(VERSIONS));
