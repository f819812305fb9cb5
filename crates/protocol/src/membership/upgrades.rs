//! What the ledger shows of the next release.

use super::{Change, Obstacle, Stage, TestEnd, TestRun};
use crate::{
    Ledger,
    decisions::{Decision, Subject, UpgradeTerms},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Identity, Manifest, Party, PartySet};

/// The stagings, and the upgrade that matters most to one party.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upgrades {
    /// What each member has staged. It may be in service by now.
    pub staged: BTreeMap<Party, Manifest>,
    /// The upgrade that a quorum approves, or else this bank or t+1 members. Failing those, the last to end.
    pub progress: Option<UpgradeProgress>,
}

/// How far an approved upgrade has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpgradeProgress {
    /// The approval, and what has come of it.
    pub run: TestRun,
    /// The approval's terms.
    pub terms: UpgradeTerms,
    /// The members whose approvals stand.
    pub approvers: PartySet,
    /// The open sessions that the choice would wait for.
    pub in_the_way: Vec<String>,
    /// What keeps members from voting for it, as things stand now.
    pub obstacles: Vec<Obstacle>,
    /// Whether the ledger has chosen it.
    pub is_chosen: bool,
    /// Whether this party is to make the test run, once its time has come.
    pub is_called: bool,
}

impl Ledger {
    pub(crate) fn upgrades(&self, own: &Identity, ungated: Option<Manifest>) -> Upgrades {
        Upgrades {
            staged: self.stagings(&own.roster).collect(),
            progress: self.progress(own, ungated),
        }
    }

    fn progress(&self, own: &Identity, ungated: Option<Manifest>) -> Option<UpgradeProgress> {
        let (run, committee) = (self.foremost_run(own)?, own.committee());
        let terms = run.change.upgrade?;
        let approvers = self.handovers.voters(run.change, Stage::Approved);
        let staged = self.stagers(&own.roster, terms.to);
        let is_open = self.successor.is_none() && run.end.is_none();
        // Once an honest member is back with its result, a latecomer would find nobody there.
        let is_wanted = staged.contains(own.me)
            && !run.findings.contains_key(&own.me)
            && run.passed().len() <= committee.t();
        let has_numbers = approvers.len() >= committee.quorum() && staged.len() >= terms.need;
        let awaited = self.sessions_awaited(committee).filter(|_| is_open && !terms.test_only);
        Some(UpgradeProgress {
            terms,
            approvers,
            in_the_way: awaited.map(|session| session.terms.name.clone()).collect(),
            obstacles: self.obstacles(committee, run.change, ungated),
            is_chosen: self.successor == Some(run.change.successor),
            is_called: is_open && is_wanted && has_numbers,
            run,
        })
    }

    fn foremost_run(&self, own: &Identity) -> Option<TestRun> {
        let committee = own.committee();
        let run_of = |change, end| {
            let logged = self.test_run.clone().filter(|run| run.change == change);
            logged.unwrap_or(TestRun { change, findings: BTreeMap::new(), end })
        };
        let is_upgrade = |change: &Change| change.upgrade.is_some();
        let all = self.handovers.at(Stage::Approved).map(|(_, change)| change).filter(is_upgrade);
        let credible =
            all.filter(|it| self.handovers.voters(*it, Stage::Approved).len() > committee.t());
        let nearest = [
            self.handovers.of_quorum(committee, Stage::Approved),
            self.handovers.of(own.me).map(|it| it.change),
        ];
        if let Some(change) = nearest.into_iter().flatten().chain(credible).find(is_upgrade) {
            return Some(run_of(change, None));
        }
        // The bank's own approval may have ended without ever having a quorum.
        let ended = self.decisions.get(&own.roster.cards()[own.me].name, &Subject::Roster);
        let ended = ended.and_then(|it| Change::of(Decision { ended: false, ..it }));
        let ended =
            ended.filter(is_upgrade).map(|it| run_of(it, Some(TestEnd::Lapsed(Vec::new()))));
        ended.into_iter().chain(self.test_run.clone()).max_by_key(|run| run.change.at)
    }
}
