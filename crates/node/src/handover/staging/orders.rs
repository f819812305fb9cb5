//! What an operator says about the next release.

use super::{
    staged::{Checked, Staged, forget, probe, state},
    status::default_need,
    testing::LAST_END_S,
};
use crate::{
    api::{Code, Problem, UpgradeRequest},
    handover,
    hub::{Hub, unix_ms},
};
use std::time::Duration;
use tidewater_base::{Manifest, Revision, Upgrade};
use tidewater_protocol::{
    Refusal,
    decisions::{Command, Subject, UpgradeTerms},
    membership::Change,
    this_manifest,
};

/// The answer about a release that is not a later one. A request that is repeated after the switch succeeds.
fn if_not_later(hub: &Hub, release: u32) -> Option<Result<Manifest, Problem>> {
    let own = hub.view().release.own;
    (release <= own).then(|| match release == own {
        true => this_manifest().map_err(Problem::invalid),
        false => {
            Err(Problem::invalid(format_args!("this node runs release {own}, and never goes back")))
        }
    })
}

/// Checks an installed release, saves it as staged, and waits for the ledger to have that.
pub(crate) async fn stage(hub: &Hub, release: u32, wait: Duration) -> Result<Manifest, Problem> {
    if let Some(answer) = if_not_later(hub, release) {
        return answer;
    }
    let turn = hub.staging.lock().await;
    if hub.view().release.needed.is_none() {
        hub.view().service()?.check_membership()?;
    }
    // A client repeats its request while the ledger is slow.
    let known = hub.view().release.staged.filter(|(it, stamp)| {
        it.release == release && Some(*stamp) == super::staged::stamp(release)
    });
    let is_repeat = hub.view().engine.decisions.pending(&Subject::Staging).is_some();
    let checked = match known.filter(|_| is_repeat) {
        Some((manifest, stamp)) => {
            let last = hub.view().release;
            Checked { manifest, stamp, said: last.check_said, needs_gate: last.needs_gate }
        }
        None => probe(hub, release, state(hub).await?).await?,
    };
    let manifest = checked.manifest;
    let view = hub.view();
    match view.release.needed {
        Some(needed) if needed.release != release => {
            let cause =
                format!("the consortium has switched to release {}; stage that", needed.release);
            return Err(Problem::new(Code::Conflict, cause));
        }
        Some(needed) if needed != manifest => {
            let cause = format!(
                "the consortium runs release {release} with another rulebook than this binary's"
            );
            return Err(Problem::new(Code::CheckFailed, cause));
        }
        None if !view.engine.active => return Err(Refusal::CatchingUp.into()),
        _ => {}
    }
    let mut staged = Staged { revision: Revision::FIRST, manifest };
    if let Some(last) = view.engine.decisions.latest(&Subject::Staging) {
        let next = last.revision.next().filter(|_| !staged.is_like(last));
        staged.revision = next.unwrap_or(last.revision);
    }
    staged.save(&hub.folder)?;
    hub.update(|view| {
        checked.show_in(view);
        view.release.is_owners_word = true;
    });
    tracing::info!(release, version = %manifest.version, "staged");
    drop(turn);
    // No ledger of this release is left to tell.
    if view.release.needed.is_none() {
        hub.decide(staged.command(), wait).await?;
    }
    Ok(manifest)
}

/// Ends the staging, at once on the disk.
pub(crate) async fn unstage(hub: &Hub, wait: Duration) -> Result<(), Problem> {
    let _turn = hub.staging.lock().await;
    forget(hub, None)?;
    if hub.view().release.needed.is_none() {
        hub.decide(Command::End(Subject::Staging), wait).await?;
    }
    tracing::info!("unstaged");
    Ok(())
}

/// Approves a time for the staged release.
pub(crate) async fn approve(
    hub: &Hub,
    UpgradeRequest { release, at_unix_s, need, test_only, force }: UpgradeRequest,
    revision: Revision,
    wait: Duration,
) -> Result<Manifest, Problem> {
    if let Some(answer) = if_not_later(hub, release) {
        return answer;
    }
    let view = hub.view();
    let own = &view.service()?.identity;
    view.service()?.check_membership()?;
    let (quorum, n) = (own.committee().quorum(), own.committee().n);
    let need = need.unwrap_or(default_need(own.committee()));
    if !(quorum..=n).contains(&need) {
        return Err(Problem::invalid(format_args!("--need must be from {quorum} to {n}")));
    }
    if !view.engine.active {
        return Err(Refusal::CatchingUp.into());
    }
    let staged = view.engine.upgrades.staged.get(&own.me).filter(|it| it.release == release);
    let Some(&to) = staged else {
        let cause = format!(
            "this bank has not staged release {release}; run `tidewater upgrade stage {release}`"
        );
        return Err(Problem::new(Code::Conflict, cause));
    };
    if at_unix_s.saturating_add(LAST_END_S) <= unix_ms() / 1000 {
        return Err(Problem::invalid("that time is over; give a new `--at`"));
    }
    handover::check_time(&view, at_unix_s, force)?;
    let successor = own.roster.upgraded(Upgrade { from: view.release.own, to: release }).id();
    let upgrade = Some(UpgradeTerms { to, need, test_only });
    let change = Change { successor, at: Some(at_unix_s), upgrade };
    let start = Command::Start(Subject::Roster, revision, change.into());
    let decided = handover::decide(hub, own.roster.id(), start, wait).await;
    if handover::chosen(&hub.view(), own.roster.id()) != Some(successor) {
        decided?;
    }
    tracing::info!(release, at_unix_s, need, test_only, "upgrade approved");
    Ok(to)
}
