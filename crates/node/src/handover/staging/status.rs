//! What operators and filers are told of the next release.

use crate::{
    api::{Planned, UpgradeApproval, UpgradeState, UpgradeStatus},
    hub::NodeView,
    service::{Service, names},
};
use tidewater_base::{Committee, Manifest};
use tidewater_protocol::membership::{Obstacle, TestEnd, UpgradeProgress};

/// How many members must be ready for a switch, by default. Those that are not ready count among
/// the t, so by default they may use up only a third of that.
pub(super) fn default_need(committee: Committee) -> usize {
    committee.n - committee.t() / 3
}

/// The release in question.
fn next(view: &NodeView) -> Option<Manifest> {
    let upgrades = &view.engine.upgrades;
    let pending = upgrades.progress.as_ref().filter(|it| it.run.end.is_none());
    let later = upgrades.staged.values().filter(|it| it.release > view.release.own);
    let commonest = later.max_by_key(|it| upgrades.staged.values().filter(|own| own == it).count());
    let candidates = [
        view.release.needed,
        pending.map(|it| it.terms.to),
        view.release.staged.map(|(own, _)| own),
        commonest.copied(),
        upgrades.progress.as_ref().map(|it| it.terms.to),
    ];
    candidates.into_iter().flatten().next()
}

pub(crate) fn status(view: &NodeView, service: &Service) -> UpgradeStatus {
    let (upgrades, committee, next) =
        (&view.engine.upgrades, service.identity.committee(), next(view));
    let progress = upgrades.progress.as_ref().filter(|it| Some(it.terms.to) == next);
    let mut status = UpgradeStatus {
        release: view.release.own,
        next,
        need: progress.map_or(default_need(committee), |it| it.terms.need),
        staged_here: view.release.staged.is_some_and(|(own, _)| Some(own) == next),
        is_checking: view.release.is_checking,
        check_said: view.release.check_said.clone(),
        unstaged_because: view.release.unstaged_because.clone(),
        approval: progress.map(|progress| approval(service, progress)),
        ..UpgradeStatus::default()
    };
    let Some(next) = next else { return status };
    for (party, bank) in service.banks().into_iter().enumerate() {
        match upgrades.staged.get(&party) {
            Some(own) if *own == next => status.staged.push(bank),
            Some(own) if own.release == next.release => status.other_rulebook.push(bank),
            _ => status.not_staged.push(bank),
        }
    }
    status
}

fn approval(service: &Service, progress: &UpgradeProgress) -> UpgradeApproval {
    let (state, sessions) = match &progress.run.end {
        None if progress.is_chosen => (UpgradeState::Chosen, Vec::new()),
        None => (UpgradeState::Pending, progress.in_the_way.clone()),
        Some(TestEnd::Passed) => (UpgradeState::Passed, Vec::new()),
        Some(TestEnd::Failed) => (UpgradeState::Failed, Vec::new()),
        Some(TestEnd::Lapsed(sessions)) => (UpgradeState::Lapsed, sessions.clone()),
    };
    let findings = &progress.run.findings;
    let is_awaited = matches!(state, UpgradeState::Pending | UpgradeState::Lapsed);
    let obstacles = progress.obstacles.iter().filter(|_| is_awaited);
    UpgradeApproval {
        at_unix_s: progress.run.change.at.unwrap_or_default(),
        test_only: progress.terms.test_only,
        state,
        approved_by: names(service, progress.approvers.iter()),
        findings: names(service, findings.keys().copied())
            .into_iter()
            .zip(findings.values().copied())
            .collect(),
        sessions,
        obstacles: obstacles.map(|obstacle| explain(service, obstacle)).collect(),
    }
}

fn explain(service: &Service, obstacle: &Obstacle) -> String {
    match obstacle {
        Obstacle::LacksHolders(night, members) => format!(
            "Not every member holds the kept night {night}. Start the nodes of {}, and let them catch up. \
             Otherwise wait until the night expires, or have a quorum run `tidewater forget {night}`.",
            names(service, members.iter()).join(", ")
        ),
        Obstacle::IsFolding(night) => {
            format!("The members are sharing the kept night {night} anew. That ends by itself.")
        }
        Obstacle::MayKeep(night) => format!(
            "The session {night} keeps values, and could end during the switch. Let it finish, or have a \
             quorum cancel it."
        ),
    }
}

/// The release that filers should install, once an honest member has staged it.
pub(crate) fn planned(view: &NodeView) -> Option<Planned> {
    let (upgrades, committee) =
        (&view.engine.upgrades, view.service.as_ref()?.identity.committee());
    let manifest = next(view)?;
    let is_credible =
        upgrades.staged.values().filter(|it| **it == manifest).count() > committee.t();
    let approved = upgrades.progress.as_ref().filter(|it| {
        it.approvers.len() >= committee.quorum() && it.run.end.is_none() && !it.terms.test_only
    });
    is_credible.then(|| Planned { manifest, at_unix_s: approved.and_then(|it| it.run.change.at) })
}
