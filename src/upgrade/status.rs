//! How things stand with the next release, in words.

use crate::context::{Context, listed, utc};
use anyhow::Result;
use serde_json::json;
use std::collections::BTreeMap;
use tidewater_base::Manifest;
use tidewater_node::api::{Readiness, Status, UpgradeApproval, UpgradeState};
use tidewater_protocol::membership::Finding;

/// How many members a line names. The JSON has them all.
const NAMED: usize = 10;

pub fn show(context: &Context) -> Result<()> {
    let status = context.ask(|node| node.status())?;
    let mut builds = BTreeMap::<_, Vec<_>>::new();
    for (peer, version) in
        status.peers.iter().filter_map(|it| Some((&it.name, it.release.as_ref()?)))
    {
        builds.entry(version).or_default().push(peer.clone());
    }
    let mut lines = describe(&status);
    lines.extend(
        builds.iter().map(|(version, banks)| format!("Version {version} runs at: {}", some(banks))),
    );
    let mut fields = json!(status.upgrade);
    fields["builds"] = json!(builds);
    context.print(&fields, lines.join("\n"))
}

fn some(banks: &[String]) -> String {
    match banks.split_at_checked(NAMED) {
        Some((named, rest @ [_, ..])) => format!("{}, and {} more", listed(named), rest.len()),
        _ => listed(banks),
    }
}

/// One line for each fact.
pub fn describe(status: &Status) -> Vec<String> {
    let upgrade = &status.upgrade;
    let serving = format!("Release {} is in service.", upgrade.release);
    let mut lines = vec![match upgrade.next {
        None => serving,
        Some(Manifest { release, version, .. }) if status.readiness == Readiness::Outdated => {
            format!(
                "This node needs release {release} ({version}), which a quorum has switched to. Install it, \
             and run `tidewater upgrade stage {release}`."
            )
        }
        Some(Manifest { release, version, .. }) => format!(
            "{serving} Release {release} ({version}) is staged at {} of {} members, and {} must pass its test run.",
            upgrade.staged.len(),
            status.peers.len(),
            upgrade.need
        ),
    }];
    lines.extend(
        upgrade.unstaged_because.iter().map(|cause| format!("This node has unstaged: {cause}")),
    );
    lines.extend(upgrade.check_said.iter().map(|said| format!("The last check said: {said}")));
    if status.readiness == Readiness::Outdated {
        return lines;
    }
    for (what, banks) in [
        ("Not staged", &upgrade.not_staged),
        ("Staged with another rulebook", &upgrade.other_rulebook),
    ] {
        lines.extend((!banks.is_empty()).then(|| format!("{what}: {}", some(banks))));
    }
    lines.extend(upgrade.approval.iter().flat_map(|approval| describe_approval(status, approval)));
    lines
}

fn describe_approval(status: &Status, approval: &UpgradeApproval) -> Vec<String> {
    let at = utc(approval.at_unix_s).replace(":00Z", "Z");
    let only = if approval.test_only { ", as a test only," } else { "" };
    let mut lines = vec![match approval.state {
        UpgradeState::Pending => {
            format!(
                "Approved for {at}{only} by {} members, where a quorum is {}.",
                approval.approved_by.len(),
                status.quorum
            )
        }
        UpgradeState::Chosen => {
            "It is chosen, and takes over once the sealed sessions have finished.".into()
        }
        UpgradeState::Passed => format!("The test run of {at} has passed."),
        UpgradeState::Failed => {
            format!("The test run of {at} has failed, and nothing has changed.")
        }
        UpgradeState::Lapsed => {
            format!("The approval for {at} has lapsed or was withdrawn, and nothing has changed.")
        }
    }];
    lines.extend(
        (status.readiness == Readiness::Upgrading).then(|| "The test run is under way.".into()),
    );
    let mut by_finding = BTreeMap::<_, Vec<_>>::new();
    let silent = status
        .upgrade
        .staged
        .iter()
        .filter(|it| !approval.findings.is_empty() && !approval.findings.contains_key(*it));
    for bank in approval.findings.keys().chain(silent) {
        by_finding.entry(approval.findings.get(bank)).or_default().push(bank.clone());
    }
    lines.extend(by_finding.into_iter().map(|(finding, banks)| {
        let what = match finding {
            Some(Finding::Passed) => "Passed",
            Some(Finding::Exited) => "The new binary exited, and the node's log says why",
            Some(Finding::Unlinked) => "The new binary never linked with a quorum",
            Some(Finding::NoResult) => "The new binary had no result in time",
            Some(Finding::Interrupted) => {
                "The node was stopped during the test run, or no longer stages that binary"
            }
            None => "No word yet",
        };
        format!("{what}: {}", some(&banks))
    }));
    if !approval.sessions.is_empty() && approval.at_unix_s <= status.now_unix_ms / 1000 {
        lines.push(format!("In the way, with receipts that stand: {}", listed(&approval.sessions)));
    }
    lines.extend(
        approval.obstacles.iter().map(|cause| format!("In the way of the switch: {cause}")),
    );
    lines
}
