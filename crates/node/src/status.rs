//! The status that operators see, put together from the engine, the log and the network.

use crate::{
    api::{
        Gateway, Lack, Liar, Peer, Phase, Problem, Readiness, Session, Stall, Status, cutoff_unix_s,
    },
    handover,
    hub::{Hub, NodeView, unix_ms},
    service::{LogView, Service, names},
    terms,
};
use std::time::Instant;
use tidewater_base::{Party, PartySet};
use tidewater_net::{LinkError, PeerStatus};
use tidewater_protocol::{self as protocol, Missing, SessionStatus};

/// A log that waits this many seconds for one round is reported as stalled.
const LOG_STALL_S: u64 = 10;

pub(crate) fn status(hub: &Hub, view: &NodeView) -> Result<Status, Problem> {
    if let (None, Some(last)) = (&view.service, &view.release.testing) {
        let readiness = Readiness::Upgrading;
        return Ok(Status { readiness, now_unix_ms: unix_ms(), ..Status::clone(last) });
    }
    let service = view.service()?;
    let roster = &service.identity.roster;
    let me = service.identity.me;
    let log = service.log_view().clone();
    let links = service.network.peers();
    let quorum = roster.committee().quorum();
    let readiness = readiness(service, view);
    let peers: Vec<_> = (links.iter().enumerate())
        .map(|(party, link)| peer(view, service, &log, party, link))
        .collect();
    let up: PartySet = (0..peers.len()).filter(|party| peers[*party].up).collect();
    let lies = || view.old_liars.iter().chain(&view.engine.liars);
    let liars: PartySet = lies().map(|lie| lie.party).collect();
    let liar = |lie: &protocol::Accusation| Liar {
        bank: roster.cards()[lie.party].name.clone(),
        offence: lie.offence,
        evidence: lie.evidence.clone(),
    };
    let owed = |annex: &protocol::AnnexStatus| crate::api::OwedParts {
        name: annex.name.clone(),
        forgetting: names(service, annex.forgetting.iter().copied()),
        stall: annex.stall.as_ref().map(|it| stall(service, it)),
    };
    let with_policy = |status: &SessionStatus| {
        let mut session = session(service, status);
        let policy = &hub.config.policy;
        let takes_books = status.phase <= protocol::Phase::Open && !status.filed.contains(&me);
        let plan = view.plans.get(&status.name).filter(|_| takes_books && policy.limits_jobs());
        if plan.is_some_and(|(_, plan)| {
            !plan.declarations().is_query() && policy.objection_to(plan.job()).is_some()
        }) {
            let reason = "this bank's [policy] in node.toml forbids it, so it gets no book";
            session.stall.get_or_insert(Stall {
                seconds: 0,
                reason: reason.into(),
                waiting_for: Vec::new(),
            });
        }
        session
    };
    let now_unix_ms = unix_ms();
    let orders = view.scheduled(now_unix_ms / 1000);
    let access = service.network.port().access();
    Ok(Status {
        release: crate::api::VERSION.to_owned(),
        now_unix_ms,
        consortium: roster.name().to_owned(),
        roster: roster.id(),
        bank: roster.cards()[me].name.clone(),
        readiness,
        lacks: lacks(service, view),
        quorum,
        // How many more members could fail before those that are up and honest fall short.
        margin: (up - liars).len() as i64 - quorum as i64,
        round: log.status.round,
        stall: engine_stall(view).or_else(|| log_stall(service, &log, readiness, &links)),
        disk_budget_bytes: view.engine.disk_budget,
        disk_charged_bytes: view.engine.disk_charged,
        disk_offered_bytes: view.engine.disk_offered,
        sessions: view.engine.sessions.iter().map(with_policy).collect(),
        owed_parts: view.engine.annexes.iter().map(owed).collect(),
        proposals: terms::proposed(view, service),
        awaiting: crate::control::awaiting::status(view, service),
        peers,
        liars: lies().map(liar).collect(),
        debtors: names(service, view.engine.debts.keys().copied()),
        forkers: names(service, log.status.forkers.iter()),
        rationed: names(service, log.status.rations.rationed.iter()),
        twin_seen_by: names(service, (0..links.len()).filter(|party| links[*party].sees_twin)),
        api_certificate: view.api_certificate.clone(),
        filers_certificate: view.filers_certificate.clone(),
        bytes_sent: service.network.bytes_sent(),
        uplink_mbit_s: service.network.uplink_mbit_s(),
        gateway_error: access.gateway_error(),
        gateways: Vec::from_iter(access.gateways.into_iter().map(|gateway| Gateway {
            address: gateway.address,
            error: gateway.error,
            in_use: gateway.is_in_use,
        })),
        gateway_filers_errors: access.visit_errors,
        doors_answering: access.doors,
        tcp_congestion_control: access.congestion_control,
        receive_buffer_bytes: service.network.socket_buffers().receive as u64,
        send_buffer_bytes: service.network.socket_buffers().send as u64,
        results: view.results.len() as u64,
        last_result: view.latest().filter(|_| view.knows_the_latest()).cloned(),
        last_ended: view.last_ended().filter(|_| view.knows_the_latest()),
        interrupted: view.interrupted_sessions().cloned().collect(),
        awaited_rosters: view.engine.awaited.clone(),
        lost_rosters: view.engine.lost_rosters.clone(),
        damaged: view.engine.damaged.clone(),
        lost_results: crate::results::missed(hub, view),
        too_large_results: view.engine.too_long.clone(),
        needs_key: view.engine.needs_key.clone(),
        last_contribution: view
            .last_brief()
            .filter(|_| view.knows_the_latest())
            .map(|brief| brief.own),
        scheduled: orders.first().cloned(),
        orders,
        lost_orders: view.lost_orders(),
        doubts_recovery_key: view.engine.doubts_recovery_key,
        recovery_keys: view.engine.recovery_key,
        handover: handover::status(view),
        upgrade: crate::handover::staging::status(view, service),
    })
}

pub(crate) fn readiness(service: &Service, view: &NodeView) -> Readiness {
    let is_lagging = service.log_view().lagging_for(Instant::now()).or(view.frozen_for()).is_some();
    match (view.engine.active, view.engine.caught_up && !is_lagging) {
        _ if view.release.needed.is_some() => Readiness::Outdated,
        (true, true) => Readiness::CaughtUp,
        (true, false) => Readiness::Active,
        _ if service.log_view().status.founded => Readiness::Joining,
        _ => Readiness::Founding,
    }
}

fn lacks(service: &Service, view: &NodeView) -> Vec<Lack> {
    let lack = |lack: &protocol::Lack| Lack {
        what: lack.what,
        session: lack.session.clone(),
        from: names(service, lack.from.iter().copied()),
        reason: explain(lack.what).to_owned(),
    };
    // An engine that has yet to start has no status of its own.
    if !view.engine.active && view.engine.lacks.is_empty() {
        return vec![lack(&protocol::Lack { what: Missing::Log, session: None, from: Vec::new() })];
    }
    view.engine.lacks.iter().map(lack).collect()
}

fn explain(missing: Missing) -> &'static str {
    match missing {
        Missing::State => "what the last roster left to this one, from the members that stayed",
        Missing::Log => "a quorum's word on how far the log has got",
        Missing::Results => "results that its peers have delivered, which it is fetching",
        Missing::Verdict => {
            "the outcome of a sealed session, which it may have had before, or a quorum's word that none is being signed"
        }
        Missing::InputShares => "its shares of books, which come from their banks or by a repair",
        Missing::StockShares => {
            "its shares of the stock, which come from their dealers or else with new stock"
        }
        Missing::FilersShares => "its shares of filers' books, which come with the next fold",
        Missing::Terms => {
            "its terms, which it is fetching; if no member has them, approve them again"
        }
        Missing::Tables => "the tables of a series, which it is fetching",
        Missing::KeptShares => {
            "its shares of the kept arrays; if too few members have theirs, only `forget` or their expiry ends that"
        }
        Missing::DiskForKept => {
            "the disk for its shares of the kept arrays; free some, or raise `disk_mib`"
        }
        Missing::Records => "the records that members hold for each other, which it is fetching",
        Missing::Fragments => "fragments that it vouched for, which it is rebuilding",
    }
}

fn stall(service: &Service, stall: &protocol::Stall) -> Stall {
    Stall {
        seconds: stall.seconds,
        reason: stall.reason.clone(),
        waiting_for: names(service, stall.waiting_for.iter().copied()),
    }
}

pub(crate) fn session(service: &Service, status: &SessionStatus) -> Session {
    Session {
        name: status.name.clone(),
        proposal: status.proposal,
        cutoff_unix_s: status.extended_to.or(cutoff_unix_s(status.cutoff)),
        extended_from_unix_s: status.extended_to.and(cutoff_unix_s(status.cutoff)),
        extending: names(service, status.extending.iter().copied()),
        late: status.late,
        phase: match status.phase {
            protocol::Phase::Approving => Phase::Approving,
            protocol::Phase::Open => Phase::Open,
            protocol::Phase::Evaluating => Phase::Evaluating,
            protocol::Phase::Certifying => Phase::Certifying,
        },
        approved: status.approved,
        filed: names(service, status.filed.iter().copied()),
        stock: crate::api::Stock::of(&status.stock, &status.demand),
        demand: (&status.demand).into(),
        lots: status.lots,
        attempt: status.attempt,
        step: status.step,
        parked: status.parked,
        passed_over: status.passed_over,
        not_kept: status.unkept,
        cancelling: names(service, status.cancelling.iter().copied()),
        abandoning: names(service, status.abandoning.iter().copied()),
        filers: status.filers.map(|counts| crate::api::FilerCounts {
            registered: counts.registered as u64,
            filed: counts.filed as u64,
            pending: counts.pending as u64,
        }),
        stall: status.stall.as_ref().map(|it| stall(service, it)),
    }
}

fn peer(
    view: &NodeView,
    service: &Service,
    log: &LogView,
    party: Party,
    link: &PeerStatus,
) -> Peer {
    let round = log.status.rounds.get(party).copied().unwrap_or_default();
    Peer {
        name: service.identity.roster.cards()[party].name.clone(),
        address: service.addresses[party].clone(),
        up: link.up || party == service.identity.me,
        release: if party == service.identity.me {
            Some(crate::api::VERSION.into())
        } else {
            link.release.clone()
        },
        path: link.path.as_ref().map(ToString::to_string),
        door_error: link.door_error.clone(),
        tcp_bytes_per_s: link.tunnel_rate,
        rtt_ms: link.rtt.map(|rtt| rtt.as_micros() as f64 / 1000.0),
        clock_skew_ms: link.clock_skew_ms(),
        packets_sent: link.packets_sent,
        packets_lost: link.packets_lost,
        last_error: link.last_error.as_ref().map(ToString::to_string),
        unreached: names(service, link.unreached.iter()),
        blocked_mtu: link.blocked_mtu,
        backlog_bytes: service.network.backlog(party) as u64,
        lag_ms: view.engine.lag_ms.get(party).copied().unwrap_or_default(),
        rounds_behind: log.status.round.saturating_sub(round),
        refused_votes: (view.engine.rejected_votes.get(party).into_iter().flatten())
            .map(|(reason, count)| (crate::api::word(reason), *count))
            .collect(),
    }
}

pub(crate) fn engine_stall(view: &NodeView) -> Option<Stall> {
    if let Some(span) = tidewater_store::full_for() {
        let reason = "this node's disk is full; it goes on once some space is free".into();
        return Some(Stall { seconds: span.as_secs(), reason, waiting_for: Vec::new() });
    }
    let seconds = view.frozen_for()?.as_secs();
    let reason = format!(
        "this node has saved nothing for {seconds} s, and its status is as old; check its disk and its load"
    );
    Some(Stall { seconds, reason, waiting_for: Vec::new() })
}

fn log_stall(
    service: &Service,
    log: &LogView,
    readiness: Readiness,
    links: &[PeerStatus],
) -> Option<Stall> {
    if let Some(span) = log.lagging_for(Instant::now()) {
        let reason = format!("this node's log is {} rounds behind its peers'", log.status.lag);
        return Some(Stall { seconds: span.as_secs(), reason, waiting_for: Vec::new() });
    }
    let seconds = log.waiting_since?.elapsed().as_secs();
    let strangers = links.iter().filter(|link| {
        matches!(link.last_error, Some(LinkError::WrongRoster | LinkError::WrongRules))
    });
    let reason = match readiness {
        Readiness::Outdated => return None,
        _ if strangers.count() > service.identity.committee().t() => {
            "too many members have another roster. Compare fingerprints; if this node missed a \
             handover and no member answers for its roster, run `tidewater roster follow`"
        }
        Readiness::Founding => "the roster's key generation needs more members",
        Readiness::Joining => "a quorum has yet to confirm that this node's disk is current",
        _ => "the log needs blocks from a quorum to finish its round",
    };
    // A member that sent this round's block and then went down would hold up the next round.
    let is_down = |party: &Party| *party != service.identity.me && !links[*party].up;
    let awaited = log.status.waiting_for | (0..links.len()).filter(is_down).collect();
    (seconds >= LOG_STALL_S).then(|| Stall {
        seconds,
        reason: reason.to_owned(),
        waiting_for: names(service, awaited.iter()),
    })
}
