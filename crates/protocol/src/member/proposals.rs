//! Proposals on disk, and their compiled plans. A bank that approved none fetches it.

use crate::{
    Headroom, Heft, Limits, Proposal, Terms, TooHeavy,
    context::{cx::Cx, pursuit::Pursuit},
    decisions::{OwnDecisions, Subject},
    require,
    results::archive::{KEPT, PROPOSALS},
    session::Request,
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, PartySet};
use tidewater_program::Plan;

const MAX_SOUGHT: usize = 4;

pub(crate) struct Proposals {
    stored: BTreeSet<Digest>,
    /// The stored proposals that no sweep has found to be a result's. Only its discard ends one
    /// that is.
    loose: BTreeSet<Digest>,
    /// Each with a digest of all that it follows from.
    plans: BTreeMap<Digest, (Digest, Plan)>,
    /// The hefts of those that it has read, so that one which is too heavy is read only once.
    hefts: BTreeMap<Digest, Heft>,
    pursuits: BTreeMap<Digest, Pursuit>,
    /// The proposals that the bank has asked to see, newest first.
    pub sought: Vec<Digest>,
}

impl Proposals {
    pub fn open(disk: &mut dyn Disk) -> Self {
        let stored = BTreeSet::from_iter(PROPOSALS.keys(disk));
        Self {
            loose: stored.clone(),
            stored,
            plans: BTreeMap::new(),
            hefts: BTreeMap::new(),
            pursuits: BTreeMap::new(),
            sought: Vec::new(),
        }
    }

    pub fn put(&mut self, disk: &mut dyn Disk, digest: Digest, encoded: Bytes) {
        if !self.has(digest) {
            self.stored.insert(digest);
            self.loose.insert(digest);
            PROPOSALS.put_bytes(disk, &digest, encoded);
        }
    }

    pub fn count(&self) -> usize {
        self.stored.len()
    }

    /// The proposals that may open on the bank's word. Until the ledger has its last decisions,
    /// that is any that it has left.
    pub fn approved(&self, own: &OwnDecisions) -> BTreeSet<Digest> {
        let is_moving =
            |it: &Subject| matches!(it, Subject::Approval(_)) && own.pending(it).is_some();
        let left = own.all().any(|(it, _)| is_moving(it)).then_some(&self.loose);
        own.approvals().map(|it| it.1).chain(left.into_iter().flatten().copied()).collect()
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.stored.contains(&digest)
    }

    pub fn remove(&mut self, disk: &mut dyn Disk, digest: Digest) {
        self.stored.remove(&digest);
        self.loose.remove(&digest);
        PROPOSALS.remove(disk, &digest);
    }

    /// Fetches another member's proposal for the bank to read. Only the newest few are kept.
    pub fn seek(&mut self, digest: Digest) {
        self.sought.retain(|other| *other != digest);
        self.sought.insert(0, digest);
        self.sought.truncate(MAX_SOUGHT);
    }

    /// Goes on seeking those that are still approved.
    pub fn follow_sought(&mut self, cx: &mut Cx) {
        for digest in std::mem::take(&mut self.sought) {
            let mut approvals = cx.ledger.approvals.iter();
            let approvers =
                approvals.find(|(terms, _)| terms.proposal == digest).map(|(_, by)| *by);
            let is_open = cx.ledger.sessions.values().any(|own| own.terms.proposal == digest);
            // This party lacks what it has approved only after a restore. Those who follow it have it.
            let is_own = approvers.is_some_and(|by| by.contains(cx.me));
            if let Some(holders) = (is_open || is_own).then(|| cx.others()).or(approvers) {
                self.obtain_from(cx, digest, holders);
                self.sought.push(digest);
            }
        }
    }

    /// Looks again at which proposals are here, as a damaged one has been removed.
    pub fn recount(&mut self, disk: &mut dyn Disk) {
        self.stored = PROPOSALS.keys(disk).into_iter().collect();
        self.loose = self.stored.clone();
    }

    /// Whether the proposal is here. If not, it is sought.
    pub fn obtain(&mut self, cx: &mut Cx, digest: Digest) -> bool {
        self.obtain_from(cx, digest, cx.others())
    }

    /// The same, where only some members may have it.
    pub fn obtain_from(&mut self, cx: &mut Cx, digest: Digest, holders: PartySet) -> bool {
        if self.stored.contains(&digest) {
            return true;
        }
        let pursuit = self.pursuits.entry(digest).or_default();
        let found =
            pursuit.document(cx, Request::Proposal(digest), holders, Proposal::DOMAIN, digest);
        let Some(bytes) = found else { return false };
        self.pursuits.remove(&digest);
        self.put(cx.disk, digest, bytes);
        true
    }

    /// Why a proposal that has been read could not be compiled in this memory, if it could not.
    pub fn too_heavy(&self, digest: Digest, headroom: Headroom) -> Option<TooHeavy> {
        headroom.admit(*self.hefts.get(&digest)?).err()
    }

    /// The plan of a proposal that is here, unless that is [too heavy](Self::too_heavy).
    pub fn compile(
        &mut self,
        disk: &mut dyn Disk,
        limits: &Limits,
        headroom: Headroom,
        digest: Digest,
        banks: usize,
    ) -> Option<&Plan> {
        if !self.plans.contains_key(&digest) {
            require(self.too_heavy(digest, headroom).is_none())?;
            let Some(encoded) = PROPOSALS.salvage_bytes(disk, &digest) else {
                self.recount(disk);
                return None;
            };
            let heft = *self.hefts.entry(digest).or_insert_with(|| Heft::of_terms(&encoded));
            headroom.admit(heft).ok()?;
            let proposal = tidewater_base::codec::decode::<Proposal>(&encoded)?;
            drop(encoded);
            // The nights of one job share its plan, so parked ones take no memory for theirs.
            let job = Digest::of("tidewater 1 compiled job", &(&proposal.job, proposal.cold));
            let known = self.plans.values().find(|(other, _)| *other == job);
            let plan = known.map(|(_, plan)| plan.clone());
            let plan = plan.or_else(|| limits.compile(&proposal, banks).ok())?;
            self.plans.insert(digest, (job, plan));
        }
        self.plan(digest)
    }

    pub fn plan(&self, digest: Digest) -> Option<&Plan> {
        self.plans.get(&digest).map(|(_, plan)| plan)
    }

    /// The plan of these terms, unless this release would evaluate it otherwise than their approvers.
    /// It then deals no input and opens nothing, and takes the certified result.
    pub fn agreed_plan(&self, limits: &Limits, terms: &Terms) -> Option<&Plan> {
        self.plan(terms.proposal).filter(|plan| limits.method(plan) == terms.method)
    }

    /// Forgets the plans that are not `live`, and erases the proposals that are no result's either.
    pub fn sweep(
        &mut self,
        disk: &mut dyn Disk,
        live: &BTreeSet<Digest>,
        is_a_results: impl Fn(Digest) -> bool,
    ) {
        self.plans.retain(|digest, _| live.contains(digest));
        self.hefts.retain(|digest, _| live.contains(digest));
        let kept: BTreeSet<_> = live.iter().copied().chain(KEPT.keys(disk)).collect();
        self.pursuits.retain(|digest, _| kept.contains(digest) || is_a_results(*digest));
        self.loose.retain(|digest| !is_a_results(*digest));
        for digest in &self.loose - &kept {
            self.remove(disk, digest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        bench::{Bench, Station},
        decisions::{Command, Decision, Value},
    };
    use tidewater_base::Revision;

    #[test]
    fn a_proposal_stays_until_the_ledger_has_the_decision_that_leaves_it() {
        let mut bench = Bench::open(0);
        let mut station = Station::new(&bench, 0);
        let mut proposals = Proposals::open(&mut station.disk);
        let (subject, old, new) = (Subject::Approval("n".into()), Digest([1; 32]), Digest([2; 32]));
        let [first, second] = [(1, old), (2, new)].map(|(revision, digest)| {
            proposals.put(&mut station.disk, digest, Bytes::new());
            Decision::start(Revision::new(revision).unwrap(), Value::Digest(digest))
        });
        bench.decide([0], subject.clone(), first);
        let leave = Command::Start(subject.clone(), second.revision, second.value);
        station.bare_turn(&bench, |cx| cx.decide(leave)).unwrap();
        for is_kept in [true, false] {
            let live = station.bare_turn(&bench, |cx| proposals.approved(&cx.decisions()));
            proposals.sweep(&mut station.disk, &live, |_| false);
            assert_eq!([old, new].map(|it| proposals.has(it)), [is_kept, true]);
            bench.decide([0], subject.clone(), second.after(Some(first)));
        }
    }
}
