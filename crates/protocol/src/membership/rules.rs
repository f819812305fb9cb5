//! The choice of a successor roster or release in the ledger, and which sessions wait for it.

use super::{Approval, Change, CoinVote, Finding, Stage, TestEnd, TestRun};
use crate::{
    Ledger, Rejected,
    decisions::{Decision, Subject, Value},
    ledger::Session,
    limits::LAPSE,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Digest, Manifest, Party, PartySet, Revision, Roster};

/// A node's word on how far it has come with its bank's approval.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    /// The revision of that approval.
    pub revision: Revision,
    /// How many such words the ledger had taken. So one that is ordered late or twice undoes no other.
    pub serial: u64,
    /// How far it has come.
    pub stage: Stage,
}

impl Change {
    /// The change that a decision on the roster approves, unless it has ended.
    pub fn of(decision: Decision) -> Option<Self> {
        match decision.value {
            Value::Roster { successor, at, upgrade } if !decision.ended => {
                Some(Self { successor, at, upgrade })
            }
            Value::ForgettingRoster { successor, at } if !decision.ended => {
                Some(Self::to(successor, at))
            }
            _ => None,
        }
    }
}

impl From<Change> for Value {
    fn from(Change { successor, at, upgrade }: Change) -> Self {
        Self::Roster { successor, at, upgrade }
    }
}

impl Ledger {
    pub(crate) fn apply_membership(&mut self, author: Party, vote: Vote) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.successor.is_none())?;
        let own = self.handovers.0.get_mut(&author);
        let own =
            own.filter(|own| !own.has_lapsed(self.record.sealed)).ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless((vote.revision, vote.serial) == (own.revision, own.serial))?;
        if own.stage.min(vote.stage) < Stage::Near {
            (own.near_since, own.is_put_off) = (self.record.next_id, false);
        }
        (own.stage, own.serial) = (vote.stage, own.serial + 1);
        Ok(())
    }

    /// Makes the approvals follow the banks' decisions. A new one starts at the first stage, unless it is of the
    /// same timed change. The nights that wait for that must not open in between.
    pub(crate) fn follow_roster_decisions(&mut self, roster: &Roster) {
        for (party, card) in roster.cards().iter().enumerate() {
            let decision = self.decisions.get(&card.name, &Subject::Roster);
            let decided = decision.and_then(|it| Some((it.revision, Change::of(it)?)));
            if decided != self.handovers.of(party).map(|own| (own.revision, own.change)) {
                let until = self.record.sealed + LAPSE;
                let before = self.handovers.0.remove(&party);
                self.handovers.0.extend(decided.map(|(revision, change)| {
                    let (serial, near_since, is_put_off) = Default::default();
                    let same = before.filter(|it| it.change == change && change.at.is_some());
                    let stage = same.map_or(Stage::Approved, |it| it.stage.min(Stage::Near));
                    (
                        party,
                        Approval { revision, change, until, stage, serial, near_since, is_put_off },
                    )
                }));
            }
        }
    }

    /// The sessions that a handover waits for. One with a receipt ends only by its seal or by a
    /// quorum's votes to cancel it. An extension is waited for too, as the next roster may have no
    /// quorum for it.
    pub(crate) fn sessions_awaited(&self, committee: Committee) -> impl Iterator<Item = &Session> {
        let open = self.sessions.values().filter(|session| !session.is_sealed());
        open.filter(move |session| {
            session.has_receipts() || (session.is_extended() && !session.is_overdue(committee))
        })
    }

    pub(crate) fn apply_coin(
        &mut self,
        committee: Committee,
        author: Party,
        successor: Digest,
        vote: CoinVote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.successor.is_none())?;
        self.next_coin.apply(committee, author, successor, vote)
    }

    pub(crate) fn note_finding(
        &mut self,
        author: Party,
        approval: Digest,
        finding: Finding,
    ) -> Result<(), Rejected> {
        let run = self.test_run.as_mut().filter(|run| run.change.digest() == approval);
        let findings = &mut run.ok_or(Rejected::WrongPhase)?.findings;
        Rejected::Repeated.unless(!findings.contains_key(&author))?;
        findings.insert(author, finding);
        Ok(())
    }

    /// Each member that has staged a release, with that. It may be in service by now.
    pub fn stagings(&self, roster: &Roster) -> impl Iterator<Item = (Party, Manifest)> {
        roster.cards().iter().enumerate().filter_map(|(party, card)| {
            match self.decisions.get(&card.name, &Subject::Staging)? {
                Decision { value: Value::Release(staged), ended: false, .. } => {
                    Some((party, staged))
                }
                _ => None,
            }
        })
    }

    /// The members that have staged this very release.
    pub(super) fn stagers(&self, roster: &Roster, release: Manifest) -> PartySet {
        self.stagings(roster).filter(|(_, own)| *own == release).map(|(party, _)| party).collect()
    }

    /// Whether this upgrade's test run has ended it for good, however many approve it.
    pub(super) fn has_concluded(&self, change: Change) -> bool {
        let run = self.test_run.as_ref().filter(|run| run.change == change);
        run.is_some_and(|run| matches!(run.end, Some(TestEnd::Passed | TestEnd::Failed)))
    }

    pub(crate) fn settle_membership(&mut self, roster: &Roster) {
        if self.successor.is_none() {
            let approved = self.handovers.of_quorum(roster.committee(), Stage::Approved);
            self.next_coin.follow(approved.map(|it| it.successor));
            self.note_putting_off(roster.committee());
            let has_passed = self.settle_test_run(roster);
            self.choose(roster.committee(), has_passed);
        }
    }

    /// Follows the upgrade that a quorum approves, and says whether its test run lets it be chosen.
    fn settle_test_run(&mut self, roster: &Roster) -> bool {
        let committee = roster.committee();
        let approved = self.handovers.of_quorum(committee, Stage::Approved);
        let Some((change, terms)) = approved.and_then(|it| Some((it, it.upgrade?))) else {
            if let Some(run) = self.test_run.take_if(|run| run.end.is_none()) {
                let in_the_way = self.sessions_awaited(committee).map(|it| it.terms.name.clone());
                let end = Some(TestEnd::Lapsed(in_the_way.collect()));
                self.test_run = Some(TestRun { end, ..run });
            }
            return false;
        };
        if self.has_concluded(change) {
            return false;
        }
        let (staged, need) = (self.stagers(roster, terms.to), terms.need.max(committee.quorum()));
        self.test_run.take_if(|run| run.change != change);
        let fresh = TestRun { change, findings: Default::default(), end: None };
        let run = self.test_run.get_or_insert(fresh);
        // One that has unstaged since would not follow.
        let has_passed = (run.passed() & staged).len() >= need;
        // Members may stage until the run begins, and liars alone cannot say that it has.
        let has_begun = run.findings.len() > committee.t();
        run.end = match has_passed {
            true => terms.test_only.then_some(TestEnd::Passed),
            false => (has_begun && (staged - run.failed()).len() < need).then_some(TestEnd::Failed),
        };
        has_passed && run.end.is_none()
    }

    /// Lets approvals lapse, and chooses the successor if it is time to.
    fn choose(&mut self, committee: Committee, has_passed: bool) {
        for own in self.handovers.0.values_mut().filter(|own| own.has_lapsed(self.record.sealed)) {
            own.stage = Stage::Approved;
        }
        let Some(chosen) = self.handovers.of_quorum(committee, Stage::Ready) else { return };
        // Without its coin, the next release would have to found one, which a hostile network can hold up.
        let has_coin = self.next_coin.of(chosen.successor).is_some();
        let is_unready = chosen.upgrade.is_some() && !(has_passed && has_coin);
        if is_unready || self.sessions_awaited(committee).next().is_some() {
            return;
        }
        self.successor = Some(chosen.successor);
        self.drop_unsealed();
    }
}
