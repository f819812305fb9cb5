//! Receipts that a bank has lost with its disk, which the others sign again.
//!
//! A certificate names each bank's input, and the ledger had its version. So every party keeps those
//! versions for as long as the roster serves, and can sign the very statement that it signed then.
//! One that has lost them, or has missed the night, takes them from t+1 peers that agree.

use crate::{
    Attested, BookAcceptance, Ledger, Statement, Verdict,
    avss::Posted,
    context::{cx::Cx, serving::Serve, view::View},
    results::{
        Results,
        archive::{CERTIFICATES, Place, REGAINED},
    },
    session::Request,
};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, MAX_PARTIES, Party, PartySet, Signature, Table, codec};

/// The version and the digest of each bank's input, by the session's place in the delivery order.
/// An empty entry says that too few peers knew them. They are then sought again at the next start.
const VERSIONS: Table<u64, Versions> = Table::public("input-versions", 1);
/// The results whose versions are sought at once, and as many whose receipts are.
const AT_ONCE: usize = 32;
/// The results that one turn looks over.
const PER_TURN: u64 = 64;

/// A peer's signature on the asker's receipt, if it knows the version.
type Answer = Option<Signature>;
const ANSWER_BYTES: usize = 128;
/// The version of each input that a certificate names, or nothing.
type Versions = BTreeMap<Party, Posted>;
const VERSIONS_BYTES: usize = 96 * MAX_PARTIES;

/// The search for the versions and receipts that this bank lacks, the newest first.
#[derive(Default)]
pub(crate) struct LostReceipts {
    /// The results before this place have been looked over.
    next: u64,
    sought: BTreeMap<u64, Search>,
}

#[derive(Default)]
struct Search {
    has_versions: bool,
    told: Told,
    signed: BTreeMap<Party, Signature>,
    answered: PartySet,
}

/// What each peer has said of one result's versions.
#[derive(Default)]
struct Told(BTreeMap<Party, Versions>);

impl Told {
    /// The versions that an honest peer vouches for, or empty ones if too few peers are left for that.
    fn conclusion(&self, committee: Committee) -> Option<Versions> {
        let mut alike = BTreeMap::<_, usize>::new();
        for versions in self.0.values().filter(|versions| !versions.is_empty()) {
            *alike.entry(versions).or_default() += 1;
        }
        let silent = committee.n - 1 - self.0.len();
        match alike.into_iter().max_by_key(|(_, count)| *count) {
            Some((versions, count)) if count > committee.t() => Some(versions.clone()),
            most => {
                (most.map_or(0, |(_, count)| count) + silent <= committee.t()).then(Versions::new)
            }
        }
    }
}

impl LostReceipts {
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        if cx.thorough {
            keep_versions(cx);
        }
        let end = results.count().min(self.next + PER_TURN);
        self.sought.extend((self.next..end).filter_map(|at| Some((at, Search::of(cx, at)?))));
        self.next = end;
        if end < results.count() {
            cx.again();
        }
        let due = [false, true].into_iter().flat_map(|has_versions| self.newest(has_versions));
        for sequence in Vec::from_iter(due.map(|(sequence, _)| *sequence)) {
            let search = self.sought.get_mut(&sequence).expect("it is sought");
            let had_versions = search.has_versions;
            if search.is_over(cx, sequence) {
                self.sought.remove(&sequence);
                cx.again();
            } else if search.has_versions != had_versions {
                cx.again();
            }
        }
    }

    /// The searches whose turn it is, among those for receipts or those for versions.
    fn newest(&self, has_versions: bool) -> impl Iterator<Item = (&u64, &Search)> {
        self.sought
            .iter()
            .rev()
            .filter(move |(_, it)| it.has_versions == has_versions)
            .take(AT_ONCE)
    }

    /// Whether this party has yet to hear a quorum on versions that it lacks. Until then it counts as
    /// faulty, as the others may need those from it.
    pub fn lacks_versions(&self, committee: Committee, ledger: &Ledger, results: &Results) -> bool {
        let is_live = |at| ledger.sessions.values().any(|session| session.sequence() == Some(at));
        let is_unheard = |(_, search): (_, &Search)| search.told.0.len() + 1 < committee.quorum();
        !(self.next..results.count()).all(is_live) || self.newest(false).any(is_unheard)
    }
}

fn keep_versions(cx: &mut Cx) {
    for session in cx.ledger.sessions.values() {
        if let Some(sequence) = session.sequence().filter(|at| !VERSIONS.contains(cx.disk, at)) {
            let of = |bank| Some((bank, session.accepted_of(bank)?.posted()?));
            VERSIONS.put(cx.disk, &sequence, &cx.committee.all().iter().filter_map(of).collect());
        }
    }
}

/// The verdict on the session at this place, unless that was abandoned.
fn verdict(view: &mut View, sequence: u64) -> Option<Verdict> {
    let place = Place { roster: view.identity.roster.id(), sequence };
    let verdict = CERTIFICATES.get(view.disk, &place)?.statement;
    (verdict.outcome != Verdict::abandoned()).then_some(verdict)
}

fn input_of(verdict: &Verdict, bank: Party) -> Option<Digest> {
    *verdict.inputs.get(bank)?
}

/// The kept versions of the inputs that a verdict names.
fn versions(view: &mut View, verdict: &Verdict) -> Versions {
    let kept = VERSIONS.get(view.disk, &verdict.sequence).into_iter().flatten();
    kept.filter(|(bank, posted)| input_of(verdict, *bank) == Some(posted.digest())).collect()
}

/// The receipt of a bank's input to a result, if this party knows its version.
fn claim(view: &mut View, verdict: Verdict, bank: Party) -> Option<BookAcceptance> {
    let posted = versions(view, &verdict).remove(&bank)?;
    Some(posted.acceptance(&verdict.session, verdict.proposal, bank))
}

fn is_lost(cx: &mut Cx, verdict: &Verdict) -> bool {
    input_of(verdict, cx.me).is_some_and(|input| !REGAINED.contains(cx.disk, &input))
}

impl Search {
    /// The search for what this party lacks of a result, if anything.
    fn of(cx: &mut Cx, sequence: u64) -> Option<Self> {
        let verdict = verdict(&mut cx.view(), sequence)?;
        let has_versions = !versions(&mut cx.view(), &verdict).is_empty();
        (!has_versions || is_lost(cx, &verdict)).then(|| Self { has_versions, ..Self::default() })
    }

    /// The versions come first, so a bank that has its receipt back can sign for the others again.
    fn is_over(&mut self, cx: &mut Cx, sequence: u64) -> bool {
        if !self.has_versions {
            let Some(kept) = self.ask_for_versions(cx, sequence) else { return false };
            let Some(verdict) = verdict(&mut cx.view(), sequence) else { return true };
            // The ledger may have given them meanwhile.
            if !kept.is_empty() || !VERSIONS.contains(cx.disk, &sequence) {
                VERSIONS.put(cx.disk, &sequence, &kept);
            }
            if kept.is_empty() || !is_lost(cx, &verdict) {
                return true;
            }
            self.has_versions = true;
        }
        self.ask_for_receipt(cx, sequence)
    }

    fn ask_for_versions(&mut self, cx: &mut Cx, sequence: u64) -> Option<Versions> {
        for (peer, bytes) in cx.gather(Request::Versions(sequence), cx.others(), VERSIONS_BYTES) {
            self.told.0.insert(peer, codec::decode(&bytes).unwrap_or_default());
        }
        self.told.conclusion(cx.committee)
    }

    /// Saves the receipt once a quorum has signed it. Says whether the search is over.
    fn ask_for_receipt(&mut self, cx: &mut Cx, sequence: u64) -> bool {
        let (me, roster) = (cx.me, &cx.identity.roster);
        let answers = cx.gather(Request::LostReceipt(sequence), cx.others(), ANSWER_BYTES);
        if answers.is_empty() {
            return false;
        }
        let verdict = verdict(&mut cx.view(), sequence);
        let Some(claim) = verdict.and_then(|it| claim(&mut cx.view(), it, me)) else { return true };
        for (peer, bytes) in answers {
            self.answered.insert(peer);
            let signature = codec::decode::<Answer>(&bytes).flatten();
            let valid = signature.filter(|it| roster.verify(peer, claim.digest(), it));
            self.signed.extend(valid.map(|signature| (peer, signature)));
        }
        if self.signed.len() + 1 < cx.committee.quorum() {
            return self.answered.len() - self.signed.len() > cx.committee.t();
        }
        self.signed.insert(me, cx.identity.sign(claim.digest()));
        let input = claim.input;
        REGAINED.put(cx.disk, &input, &Attested::new(roster, claim, self.signed.clone()));
        true
    }
}

impl Results {
    pub(crate) fn serve_versions(&self, view: &mut View, sequence: u64) -> Serve {
        if sequence >= self.count() {
            return Serve::Later;
        }
        let versions = verdict(view, sequence).map(|verdict| versions(view, &verdict));
        Serve::Now(codec::encode(&versions.unwrap_or_default()).into())
    }

    pub(crate) fn sign_lost_receipt(&self, view: &mut View, sequence: u64, asker: Party) -> Serve {
        if sequence >= self.count() {
            return Serve::Later;
        }
        let verdict = verdict(view, sequence);
        // This party is still asking for them itself.
        if verdict.is_some() && !VERSIONS.contains(view.disk, &sequence) {
            return Serve::Later;
        }
        let claim = verdict.and_then(|verdict| claim(view, verdict, asker));
        let answer: Answer = claim.map(|claim| view.identity.sign(claim.digest()));
        Serve::Now(codec::encode(&answer).into())
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(VERSIONS));

#[cfg(test)]
mod tests {
    use super::*;

    /// What a member of seven concludes from peers that name these versions. 0 stands for none.
    fn concluded(named: &[u32]) -> Option<Vec<u32>> {
        let (revision, header, label) = Default::default();
        let posted = |version| Posted { revision, version, header, label };
        let versions = |version| Versions::from_iter((version > 0).then(|| (0, posted(version))));
        let told = Told(named.iter().copied().map(versions).enumerate().collect());
        told.conclusion(Committee { n: 7 })
            .map(|versions| versions.values().map(|it| it.version).collect())
    }

    #[test]
    fn liars_can_neither_plant_a_version_nor_end_the_search() {
        for named in [&[9, 9][..], &[0, 0], &[9, 9, 2, 2], &[9, 9, 0, 2, 2], &[0, 0, 0, 2, 2]] {
            assert_eq!(concluded(named), None, "{named:?}");
        }
        assert_eq!(concluded(&[9, 9, 0, 2, 2, 2]), Some(vec![2]));
        assert_eq!(concluded(&[9, 9, 0, 0, 0, 0]), Some(vec![]));
    }
}
