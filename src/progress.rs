//! Seeing how the node and its sessions are doing.

use crate::{
    context::{Context, Patience, aligned, listed, printable, utc, word_parser},
    failure::Kind,
    roster::refuse_leaver,
};
use anyhow::Result;
use clap::Args;
use std::time::{Duration, Instant};
use tidewater_node::api::FilerCounts;
use tidewater_node::api::{
    HandoverStage, Lack, Milestone, MissingNight, Peer, Phase, Progress, Readiness, Session, Stall,
    Status, word,
};

/// How long a wait for the node goes on before it says why.
const QUIET: Duration = Duration::from_secs(10);

/// The arguments of `status`.
#[derive(Args)]
pub struct ShowStatus {
    /// First wait until the node has caught up, so that it no longer counts among the faults
    #[arg(long)]
    wait: bool,
    /// What to wait for. An active node takes commands, but may still lack shares
    #[arg(long, value_name = "READINESS", default_value = "caught-up", requires = "wait")]
    #[arg(value_parser = word_parser::<Readiness>(&["active", "caught-up"]))]
    until: Readiness,
    #[command(flatten)]
    patience: Patience,
}

impl ShowStatus {
    /// Prints the status.
    pub fn run(self, context: &Context) -> Result<()> {
        let status = match self.wait {
            false => context.ask(|node| node.status())?,
            true => await_readiness(context, &self.patience, self.until)?,
        };
        if self.wait {
            refuse_leaver(&status)?;
        }
        context.print(&status, describe_status(&status))
    }
}

/// The status, once the node is this ready or has left. A timeout names what it still lacks.
pub fn await_readiness(context: &Context, patience: &Patience, until: Readiness) -> Result<Status> {
    let (mut lacks, start, mut has_warned) = (String::new(), Instant::now(), context.json);
    let waited = context.wait(patience, "the node to be ready", |node, wait| {
        let status = node.wait_status(until, wait)?;
        if status.readiness >= until || status.has_left() {
            return Ok(Some(status));
        }
        lacks =
            String::from_iter(status.lacks.iter().map(|it| format!("\n  {}", describe_lack(it))));
        if start.elapsed() > QUIET && !lacks.is_empty() && !std::mem::replace(&mut has_warned, true)
        {
            eprintln!("still waiting, as the node lacks:{}", printable(&lacks));
        }
        Ok(None)
    });
    waited.map_err(|error| match Kind::of(&error) == Kind::Timeout && !lacks.is_empty() {
        true => Kind::Timeout
            .because(format!("{error}. It counts among the faults while it lacks:{lacks}")),
        false => error,
    })
}

/// What these members say of a second node with this bank's key.
pub fn describe_twin(witnesses: &[String]) -> String {
    format!("another node is using this bank's key, as seen by {}", listed(witnesses))
}

/// What a node lacks, in one line.
pub fn describe_lack(Lack { session, from, reason, .. }: &Lack) -> String {
    let session = session.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
    let from = if from.is_empty() { String::new() } else { format!("; dealt by {}", listed(from)) };
    format!("{session}{reason}{from}")
}

/// What a debtor has done.
pub const DEBT: &str = "gave no true seed when spoilt stock was audited; it may have been down";

fn describe_status(status: &Status) -> String {
    let Status { bank, consortium, roster, margin, quorum, .. } = status;
    let is_member = !status.has_left();
    let state = if is_member { word(status.readiness) } else { "has left".into() };
    let mut facts =
        vec![("Bank", format!("{bank} in {consortium}: {state}")), ("Roster", roster.to_string())];
    if is_member {
        facts.push(("Margin", format!("{margin} above the quorum of {quorum}")));
        if let Some((budget, own)) = status.disk_budget_bytes.zip(status.disk_offered_bytes) {
            let (charged, budget, own) =
                (status.disk_charged_bytes.div_ceil(1 << 20), budget >> 20, own >> 20);
            let line =
                format!("{charged} of a budget of {budget} MiB in use; this node offers {own}");
            facts.push(("Disk", line));
        }
        facts.extend(status.lacks.iter().map(|lack| ("Lacks", describe_lack(lack))));
        facts.extend(status.stall.iter().map(|stall| ("Log", describe_stall(stall))));
    }
    let is_changing = status.handover.is_some() || status.upgrade.approval.is_some();
    facts.extend(status.sessions.iter().map(|session| {
        let mut offers = status.proposals.iter().filter(|it| it.proposal == session.proposal);
        let is_held = is_changing && offers.any(|it| it.approved_by.len() >= *quorum);
        ("Session", describe_session(session, is_held))
    }));
    let is_left_out = |session: &&Session| {
        let has_spoken = session.filed.contains(bank) || session.cancelling.contains(bank);
        is_member && session.phase == Phase::Open && !session.approved && !has_spoken
    };
    facts.extend(status.sessions.iter().filter(is_left_out).map(|Session { name, .. }| {
        let advice = "to take part, approve it and then submit a book, even if an earlier release \
                      or a lost disk had both";
        ("Not approved", format!("{name}: {advice}"))
    }));
    facts.extend(status.interrupted.iter().map(|name| {
        (
            "Session",
            format!(
                "{name}: interrupted by the upgrade; use `approve NEW --from {name}` or `cancel`"
            ),
        )
    }));
    facts.extend(
        status.damaged.iter().map(|name| ("Damaged", format!("{name}: being fetched again"))),
    );
    facts.extend(status.owed_parts.iter().map(|owed| {
        let stall =
            owed.stall.iter().map(|it| format!("; {}: {}", it.reason, listed(&it.waiting_for)));
        let (name, stall, votes) = (&owed.name, String::from_iter(stall), listed(&owed.forgetting));
        (
            "Readers",
            format!("{name}: their parts are still to come{stall}; votes to forget: {votes}"),
        )
    }));
    facts.extend(status.needs_key.iter().map(|name| {
        ("Padded", format!("{name}: its private tables need the bank's key of that day in keys/"))
    }));
    facts.extend(
        status.awaited_rosters.iter().map(|id| ("Awaited", format!("results of roster {id}"))),
    );
    facts.extend(lost_results(status).map(|lost| ("Lost", lost)));
    facts.extend(unserved_results(status).map(|lost| ("Lost", lost)));
    facts.extend(unfetched_results(status).map(|advice| ("Too large", advice)));
    facts.extend(status.proposals.iter().map(|terms| {
        (
            "Proposed",
            format!("{} by {}: {}", terms.name, listed(&terms.approved_by), terms.proposal),
        )
    }));
    facts.extend(status.lost_orders.iter().map(|prefix| ("Schedule", lost_order(prefix))));
    for next in status.orders.iter().filter(|_| is_member) {
        let remarks = next.error.iter().chain(&next.note).map(|remark| format!("; {remark}"));
        let remarks = printable(&remarks.collect::<String>());
        facts.push((
            "Scheduled",
            format!("{}, cut-off {}{remarks}", next.name, utc(next.cutoff_unix_s)),
        ));
        if !next.differing.is_empty() {
            let banks = next.differing.join(", ");
            facts.push(("Other terms", format!("in the orders for {} of {banks}", next.prefix)));
        }
        let ended = next.ended.iter().map(|night| format!("{}, as {}", night.name, night.cause));
        facts.extend(
            ended.chain(next.missing.iter().map(describe_missing)).map(|own| ("No result", own)),
        );
    }
    facts.extend(status.last_result.iter().map(|last| {
        let own = status.last_contribution.map(|own| format!("; this bank: {}", word(own)));
        ("Last result", format!("{}{}", last.name, own.unwrap_or_default()))
    }));
    facts.extend(crate::proposals::in_status(&status.awaiting));
    facts.extend(status.handover.iter().map(|handover| {
        let awaited = handover.waiting_for.join(", ");
        let waiting = if awaited.is_empty() { awaited } else { format!(", waiting for {awaited}") };
        let time = handover
            .at_unix_s
            .map(|at| format!(" at {}", crate::context::utc(at)))
            .unwrap_or_default();
        let stage = match handover.stage {
            HandoverStage::Founding => {
                "awaits the new roster's approvals and set-up, to switch".into()
            }
            stage => word(stage),
        };
        ("Handover", format!("{stage} to {}{time}{waiting}", handover.successor))
    }));
    let awaited = status.handover.iter().flat_map(|handover| &handover.sessions);
    facts.extend(awaited.map(|session| ("Handover", crate::roster::in_the_way(session))));
    facts.extend(
        status.handover.iter().filter_map(crate::roster::other_times).map(|it| ("Handover", it)),
    );
    if status.upgrade.next.is_some() || status.upgrade.unstaged_because.is_some() {
        facts.extend(crate::upgrade::describe(status).into_iter().map(|line| ("Upgrade", line)));
    }
    facts.extend(status.liars.iter().map(|liar| {
        ("Liar", format!("{}: {} ({})", liar.bank, word(liar.offence), liar.evidence))
    }));
    if !status.twin_seen_by.is_empty() {
        facts.push(("Key", describe_twin(&status.twin_seen_by)));
    }
    facts.extend(status.debtors.iter().map(|bank| ("In debt", format!("{bank} {DEBT}"))));
    facts.extend(status.forkers.iter().map(|bank| ("Fork", format!("{bank} forked the log"))));
    facts.extend(status.rationed.iter().map(|bank| ("Flood", format!("{bank} fills the log"))));
    let facts: Vec<_> = facts.into_iter().map(|(name, fact)| vec![name.into(), fact]).collect();
    let peers = status.peers.iter().filter(|peer| peer.name != *bank);
    format!("{}\n{}", aligned(&facts), aligned(&peers.map(describe_peer).collect::<Vec<_>>()))
}

/// Distance and thin links explain so many.
const USUAL_ROUNDS_BEHIND: u64 = 16;

fn describe_peer(peer: &Peer) -> Vec<String> {
    let link = match (peer.up, &peer.last_error) {
        (true, _) => {
            let narrow = peer.blocked_mtu.map(|mtu| format!(", but drops packets of {mtu} bytes"));
            let narrow = narrow.unwrap_or_default();
            let rtt_ms = peer.rtt_ms.unwrap_or(0.);
            let path = peer.path.as_ref().filter(|path| *path != "udp");
            let path = path.map(|path| format!(" by {path}")).unwrap_or_default();
            let lag = match peer.rounds_behind {
                ..=USUAL_ROUNDS_BEHIND => format!("lag {} ms", peer.lag_ms),
                rounds => format!("{rounds} rounds behind"),
            };
            format!("up{path}{narrow}, round trip {rtt_ms:.0} ms, {lag}")
        }
        (false, Some(error)) => format!("down: {error}"),
        (false, None) => "down".into(),
    };
    let link = link + &describe_refused_votes(peer).unwrap_or_default();
    vec![peer.name.clone(), peer.address.clone(), peer.release.clone().unwrap_or("-".into()), link]
}

/// Honest votes are ignored whenever they come late, so only the other reasons are shown.
fn describe_refused_votes(Peer { refused_votes, .. }: &Peer) -> Option<String> {
    let named = |reason| Some(format!("{} {reason}", refused_votes.get(reason)?));
    let odd: Vec<_> =
        ["undecodable", "malformed", "rationed"].into_iter().filter_map(named).collect();
    (!odd.is_empty()).then(|| format!("; votes refused: {}", listed(&odd)))
}

/// `is_held` says that a quorum has approved it while a change is under way.
fn describe_session(session: &Session, is_held: bool) -> String {
    let filed = session.filed.len();
    let made = session.stock.towards(&session.demand);
    let stock = (100 * made).checked_div(session.demand.total()).unwrap_or(100);
    let mut state = match session.phase {
        Phase::Approving if is_held => {
            "approved by a quorum, and may have to await the change of roster or release".into()
        }
        Phase::Approving => "awaits a quorum of approvals".into(),
        Phase::Open if session.passed_over => {
            "passed over, as nobody has filed; it takes books until it lapses".into()
        }
        Phase::Open if session.parked => format!("parked until a quorum has filed, {filed} filed"),
        Phase::Open if session.late => format!("open and late, {filed} filed, stock {stock}%"),
        Phase::Open => format!("open, {filed} filed, stock {stock}%"),
        Phase::Evaluating => format!("evaluating, step {}, stock {stock}%", session.step),
        Phase::Certifying => "awaits a quorum of signatures".into(),
    };
    if let Some(FilerCounts { registered, filed, pending, .. }) = session.filers {
        state += &format!("; {filed} of {registered} filers, {pending} more books under way");
        if filed > 0 && session.filed.is_empty() && (session.late || session.parked) {
            state += "; only filers have filed, so it stays open until a quorum cancels it";
        }
    }
    if session.not_kept {
        state += "; it keeps NOTHING, for want of room";
    }
    if let Some(cutoff) = session.extended_from_unix_s.and(session.cutoff_unix_s) {
        state += &format!("; extended to {}", utc(cutoff));
    }
    if session.phase == Phase::Open && !session.extending.is_empty() {
        state += &format!("; {} voted to extend it", listed(&session.extending));
    }
    if !session.cancelling.is_empty() {
        state += &format!("; {} voted to cancel it", listed(&session.cancelling));
    }
    if !session.abandoning.is_empty() {
        state += &format!("; {} voted to abandon it", listed(&session.abandoning));
    }
    let stall = session.stall.as_ref().map(|stall| format!("; {}", describe_stall(stall)));
    format!("{}: {state}{}", session.name, stall.unwrap_or_default())
}

/// A stall, for people.
pub fn describe_stall(Stall { reason, waiting_for, .. }: &Stall) -> String {
    if waiting_for.is_empty() {
        return format!("stalled: {reason}");
    }
    format!("stalled: {reason} (waiting for {})", listed(waiting_for))
}

/// The arguments of `watch`.
#[derive(Args)]
pub struct Watch {
    /// The session's name
    session: String,
    /// Return when the session has come this far
    #[arg(long, value_name = "MILESTONE", default_value = "delivered")]
    #[arg(value_parser = word_parser::<Milestone>(&["open", "stocked", "evaluating", "delivered"]))]
    until: Milestone,
    #[command(flatten)]
    patience: Patience,
}

impl Watch {
    /// Prints a line whenever the session moves.
    pub fn run(self, context: &Context) -> Result<()> {
        let mut shown = String::new();
        context.wait(&self.patience, &self.session, |node, wait| {
            let progress = node.wait_session(&self.session, self.until, wait)?;
            let line = match &progress {
                Progress::Running(session) => describe_session(session, false),
                Progress::Delivered(result) if result.abandoned => {
                    format!("{}: abandoned", result.name)
                }
                Progress::Delivered(result) => format!("{}: delivered", result.name),
            };
            if line != shown {
                context.print(&progress, &line)?;
                shown = line;
            }
            Ok(progress.has_reached(self.until).then_some(()))
        })
    }
}

/// A night of a standing order that has no result.
pub fn describe_missing(night: &MissingNight) -> String {
    format!("{}, whose cut-off was {}", night.name, utc(night.cutoff_unix_s))
}

/// What to do about results of earlier rosters that no member has.
pub fn lost_results(status: &Status) -> Option<String> {
    let rosters = Vec::from_iter(status.lost_rosters.iter().map(ToString::to_string));
    let advice = "unless `tidewater recover` brings them back, only a backup of data/ has them";
    (!rosters.is_empty()).then(|| {
        format!("no member has the remaining results of roster {}; {advice}", listed(&rosters))
    })
}

/// What to do about results of which the members serve only the certificates.
pub fn unserved_results(status: &Status) -> Option<String> {
    let which = name_results(&status.lost_results)?;
    Some(format!(
        "no member serves the {which}; unless one that is down does, use a backup of data/"
    ))
}

/// What to do about results that the node has not had the memory for.
pub fn unfetched_results(status: &Status) -> Option<String> {
    let which = name_results(&status.too_large_results)?;
    Some(format!(
        "this node had too little memory for the {which}, which it fetches once it runs with more"
    ))
}

fn name_results(names: &[String]) -> Option<String> {
    match names {
        [] => None,
        [only] => Some(format!("result of {only}")),
        all @ [first, .., last] => Some(format!("{} results from {first} to {last}", all.len())),
    }
}

/// What to do about an order that stands, and that the node's disk lacks.
pub fn lost_order(prefix: &str) -> String {
    format!(
        "this disk lacks the order for {prefix}, so it approves nothing; run `tidewater recover`, or \
         set it again with a higher `--revision`"
    )
}
#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn describe_link(up: bool, rounds_behind: u64, votes: serde_json::Value) -> String {
        let peer = json!({
            "name": "b", "address": "b:1", "up": up, "packets_sent": 0, "packets_lost": 0,
            "unreached": [], "backlog_bytes": 0, "lag_ms": 0, "rounds_behind": rounds_behind,
            "refused_votes": votes,
        });
        describe_peer(&serde_json::from_value(peer).unwrap()).pop().unwrap()
    }

    #[test]
    fn a_peer_whose_log_is_far_behind_is_not_shown_as_level() {
        assert_eq!(describe_link(true, 2, json!({})), "up, round trip 0 ms, lag 0 ms");
        assert_eq!(describe_link(true, 500, json!({})), "up, round trip 0 ms, 500 rounds behind");
    }

    #[test]
    fn only_ignored_votes_that_lateness_cannot_explain_are_shown() {
        let link = |votes| describe_link(false, 0, votes);
        assert_eq!(link(json!({})), "down");
        assert_eq!(link(json!({"repeated": 5})), "down");
        let mixed = json!({"malformed": 2, "repeated": 5});
        assert_eq!(link(mixed), "down; votes refused: 2 malformed");
    }
}
