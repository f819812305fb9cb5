//! Showing what awaits this bank.

use crate::{
    confirm,
    context::{Context, listed, utc},
    terms::list_differences,
};
use anyhow::Result;
use tidewater_node::api::{
    Awaiting, ProposedOrder, ProposedRoster, ProposedTerms, ProposedUpgrade, UnreviewedPublication,
};

/// Lists the terms, orders, publications, rosters and upgrades that others have approved and this bank has not.
pub fn list(context: &Context) -> Result<()> {
    let all = context.ask(|node| node.proposals())?;
    let votes = |banks: &[String]| {
        format!("Approved by {} of the {} needed: {}", banks.len(), all.quorum, listed(banks))
    };
    let mut parts = Vec::from_iter(all.warnings.iter().map(|text| format!("WARNING: {text}")));
    parts.extend(all.rosters.iter().map(|roster| {
        let advice =
            format!("To approve it: tidewater roster approve --fingerprint {}", roster.fingerprint);
        let lines = [vec![votes(&roster.approved_by)], changes(roster), vec![advice]];
        block(name_roster(roster), lines.concat())
    }));
    parts.extend(all.upgrades.iter().map(|upgrade| {
        block(name_upgrade(upgrade), [vec![votes(&upgrade.approved_by)], steps(upgrade)].concat())
    }));
    parts.extend(all.orders.iter().map(|order| {
        let title = format!("Standing terms of {}", order.prefix);
        block(title, vec![votes(&order.approved_by), order_advice(order)])
    }));
    parts.extend(all.publications.iter().map(unreviewed));
    parts.extend(all.terms.iter().map(|terms| {
        let cutoff = terms.cutoff_unix_s.map_or("manual".into(), utc);
        let by =
            if terms.opened { "A quorum has opened it".into() } else { votes(&terms.approved_by) };
        block(
            format!("Terms of {}, with cut-off {cutoff}", terms.name),
            [vec![by], differences(terms)].concat(),
        )
    }));
    if !all.confirmations.is_empty() {
        let lines = confirm::list(&all.confirmations).lines().map(String::from).collect();
        parts.push(block("Changes that wait for a second person of this bank".into(), lines));
    }
    let text =
        if parts.is_empty() { "Nothing awaits this bank.".into() } else { parts.join("\n\n") };
    context.print(&all, text)
}

fn block(title: String, lines: Vec<String>) -> String {
    lines.iter().fold(title, |text, line| format!("{text}\n  {line}"))
}

fn order_advice(ProposedOrder { prefix, in_force, has_own, .. }: &ProposedOrder) -> String {
    match (in_force, has_own) {
        (true, false) => format!(
            "They are in force. To read and approve them: tidewater schedule set {prefix} --cutoff TIME --layout FILE"
        ),
        (true, true) => "They are in force, and this bank's order names others. Ask those banks for their options.".into(),
        (false, _) => "They are not in force. To approve them, ask those banks for their options.".into(),
    }
}

fn unreviewed(publication: &UnreviewedPublication) -> String {
    let UnreviewedPublication { prefix, revision, reviewed_by, needed, objection } = publication;
    let lines = vec![
        format!(
            "Reviewed by {} of the {needed} needed: {}",
            reviewed_by.len(),
            listed(reviewed_by)
        ),
        format!("It is not in force: {objection}"),
        format!("To read and review it: tidewater schedule review {prefix} --revision {revision}"),
    ];
    block(format!("Revision {revision} of {prefix}"), lines)
}

fn name_roster(roster: &ProposedRoster) -> String {
    let time = roster.at_unix_s.map(|at| format!(", at {}", utc(at))).unwrap_or_default();
    format!("Roster {}{time}", roster.fingerprint)
}

fn changes(roster: &ProposedRoster) -> Vec<String> {
    let unknown = || vec!["No member has served its file yet.".into()];
    roster.changes.as_ref().map_or_else(unknown, |changes| changes.lines())
}

fn name_upgrade(upgrade: &ProposedUpgrade) -> String {
    let kind = if upgrade.test_only { "Test run of" } else { "Upgrade to" };
    let time = upgrade.at_unix_s.map(|at| format!(", at {}", utc(at))).unwrap_or_default();
    format!("{kind} release {}, version {}{time}", upgrade.release, upgrade.version)
}

fn steps(upgrade: &ProposedUpgrade) -> Vec<String> {
    let ProposedUpgrade { release, rulebook, need, .. } = upgrade;
    let mut lines =
        vec![format!("Its rulebook is {rulebook}, and {need} members must pass its test run.")];
    if !upgrade.staged {
        lines.push(format!("First install it, and run: tidewater upgrade stage {release}"));
    }
    let time = upgrade.at_unix_s.map(|at| format!(" --at {}", utc(at))).unwrap_or_default();
    let test_only = if upgrade.test_only { " --test-only" } else { "" };
    lines.push(format!(
        "To approve it: tidewater upgrade approve {release}{time} --need {need}{test_only}"
    ));
    lines
}

fn differences(terms: &ProposedTerms) -> Vec<String> {
    let mut lines = Vec::from_iter(terms.note.iter().map(|note| format!("Note: {note}")));
    match (&terms.compared_with, &terms.explanation) {
        (Some(other), _) if terms.differences.is_empty() => {
            lines.push(format!("They are the same as {other}."))
        }
        (Some(other), _) => {
            lines.push(format!("Against {other}:"));
            lines.extend(list_differences(&terms.differences).lines().map(String::from));
        }
        (None, Some(explanation)) => lines.extend(explanation.trim_end().lines().map(String::from)),
        (None, None) => {}
    }
    lines.extend(terms.warnings.iter().map(|warning| format!("Warning: {warning}")));
    lines.push(match &terms.forbidden {
        Some(cause) => format!("This bank's policy forbids them: {cause}"),
        None => format!(
            "To approve them: tidewater approve {} --proposal {}{}",
            terms.name,
            terms.proposal,
            terms.revision.map(|next| format!(" --revision {next}")).unwrap_or_default()
        ),
    });
    lines
}

/// The status's lines on what awaits the bank, each with its label.
pub fn in_status(awaiting: &Awaiting) -> Vec<(&'static str, String)> {
    let rosters = awaiting.rosters.iter().map(|roster| (name_roster(roster), &roster.approved_by));
    let upgrades =
        awaiting.upgrades.iter().map(|upgrade| (name_upgrade(upgrade), &upgrade.approved_by));
    let votes = rosters.chain(upgrades).map(|(name, banks)| {
        ("Awaiting", format!("{name}, approved by {}; see `tidewater proposals`", listed(banks)))
    });
    awaiting.warnings.iter().map(|warning| ("WARNING", warning.clone())).chain(votes).collect()
}
