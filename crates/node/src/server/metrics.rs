//! Metrics in Prometheus's text format. They restate the status, so the two cannot disagree.

use crate::{
    api::{Awaiting, Contribution, Peer, Problem, Readiness, Session, Status, Stock, word},
    hub::{Hub, NodeView},
    loaded::Brief,
    logs,
    service::{Service, TurnMeter},
};
use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

type SampleLabels = Vec<(&'static str, String)>;

/// Give the metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "text/plain", description = "Format 0.0.4.")))]
pub(super) async fn metrics(State(hub): State<Arc<Hub>>) -> Result<impl IntoResponse, Problem> {
    let view = hub.view();
    let status = crate::status::status(&hub, &view)?;
    let mut page = MetricsText::default();
    node(&mut page, &status);
    access(&mut page, &hub);
    results(&mut page, &view);
    sessions(&mut page, &status.sessions, &status.bank, &view);
    peers(&mut page, &status);
    view.service.iter().for_each(|service| threads(&mut page, service));
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], page.0))
}

fn node(page: &mut MetricsText, status: &Status) {
    let about = vec![
        ("bank", status.bank.clone()),
        ("roster", status.roster.to_string()),
        ("release", status.release.clone()),
    ];
    page.family(
        "info",
        "Always 1. The labels bank, roster and release identify the node.",
        [(about, 1.0)],
    );
    let mut one = |name, help, value| page.family(name, help, [(SampleLabels::new(), value)]);
    let at_least = |readiness| f64::from(status.readiness >= readiness);
    one("active", "1 if the node votes and takes commands.", at_least(Readiness::Active));
    one(
        "caught_up",
        "1 if the node holds all the data that it should.",
        at_least(Readiness::CaughtUp),
    );
    one(
        "quorum_margin",
        "Connected banks that are not proven dishonest, less the quorum.",
        status.margin as f64,
    );
    one(
        "log_round",
        "The round of the node's newest block in the replicated log.",
        status.round as f64,
    );
    let stall_s = status.stall.as_ref().map_or(0, |stall| stall.seconds);
    one("log_stall_seconds", "How long the replicated log has been stalled.", stall_s as f64);
    one("sent_bytes_total", "UDP payload sent, resends included.", status.bytes_sent as f64);
    one(
        "uplink_bits_per_second",
        "The rate that the node's uplink has carried.",
        status.uplink_mbit_s * 1e6,
    );
    one("results_total", "Results delivered.", status.results as f64);
    let witnesses = status.twin_seen_by.len() as f64;
    one("twin_witnesses", "Banks that say that another node uses this bank's key.", witnesses);
    for (certificate, expiry, refused) in [
        (
            &status.api_certificate,
            "api_certificate_expiry_timestamp_seconds",
            "api_certificate_refused",
        ),
        (
            &status.filers_certificate,
            "filers_certificate_expiry_timestamp_seconds",
            "filers_certificate_refused",
        ),
    ] {
        let Some(certificate) = certificate else { continue };
        one(
            expiry,
            "When the TLS certificate in service expires.",
            certificate.expires_unix_s as f64,
        );
        one(
            refused,
            "1 if the TLS certificate in the files cannot be used.",
            certificate.refused.is_some().into(),
        );
    }
    let Awaiting { rosters, upgrades, timetables, .. } = &status.awaiting;
    let changes = (rosters.len() + upgrades.len()) as f64;
    one(
        "awaiting_changes",
        "Rosters and upgrades that other banks have approved, and this bank has not.",
        changes,
    );
    let drops_own_key = rosters.iter().any(|roster| roster.drops_own_key);
    one(
        "own_key_would_go",
        "1 if a proposed roster removes or replaces this bank's key.",
        drops_own_key.into(),
    );
    one(
        "timetables_differing",
        "Standing orders for which more than t banks have another timetable.",
        timetables.len() as f64,
    );
    let interrupted = status.interrupted.len() as f64;
    one("interrupted_sessions", "Nights that an upgrade interrupted.", interrupted);
    let refused =
        !status.lost_orders.is_empty() || status.orders.iter().any(|night| night.error.is_some());
    one("schedule_refused", "1 if a standing order cannot approve its night.", refused.into());
    let overdue = status.orders.iter().map(|order| {
        let since_s = order.missing.as_ref().map_or(u64::MAX, |night| night.cutoff_unix_s);
        let overdue_s = (status.now_unix_ms / 1000).saturating_sub(since_s);
        (vec![("prefix", order.prefix.clone())], overdue_s as f64)
    });
    page.family(
        "order_overdue_seconds",
        "How long a series' cut-off has been without a result, by prefix.",
        overdue,
    );
}

fn access(page: &mut MetricsText, hub: &Hub) {
    let mut one = |name, help, count: &AtomicU64| {
        page.family(name, help, [(SampleLabels::new(), count.load(Ordering::Relaxed) as f64)]);
    };
    one(
        "refused_tokens_total",
        "Requests with a wrong token or too few rights.",
        &hub.audit.refused,
    );
    one("audit_lines_lost_total", "Audit lines that could not be written.", &hub.audit.lost);
    one("log_lines_dropped_total", "Log lines that could not be written.", &logs::DROPPED_LINES);
    one(
        "damage_met_total",
        "Damaged values and files that the node has met on its disk.",
        &tidewater_store::DAMAGE_MET,
    );
}

fn results(page: &mut MetricsText, view: &NodeView) {
    let last_ms = view.latest().map_or(0, |last| last.delivered_unix_ms);
    let delivered = [(SampleLabels::new(), last_ms as f64 / 1000.0)];
    page.family(
        "last_result_timestamp_seconds",
        "When the newest result was delivered.",
        delivered,
    );
    let last =
        view.last_brief().and(view.last_with_books.as_deref()).filter(|_| view.knows_the_latest());
    let counted =
        last.map(|last| (SampleLabels::new(), f64::from(last.own == Contribution::Counted)));
    page.family(
        "last_result_counted",
        "1 if this bank counted in the last result that had books.",
        counted,
    );
    let alerts = || last.into_iter().flat_map(Brief::public_alerts);
    let label = |output: &String| vec![("output", output.clone())];
    // A zero would say that all is well.
    let known = alerts().filter(|one| one.checked > 0 || one.unknown == 0);
    let raised = known.map(|one| (label(&one.output), one.raised as f64));
    page.family("last_result_alerts", "The alerts in the last result, by output.", raised);
    let unknown = alerts().map(|one| (label(&one.output), one.unknown as f64));
    page.family(
        "last_result_unknown_alerts",
        "The alerts that the last result hides, by output.",
        unknown,
    );
    let faulty = [(SampleLabels::new(), f64::from(view.engine.is_ledger_faulty))];
    page.family(
        "ledger_faulty",
        "1 if the ledger has broken one of its invariants, which is a bug.",
        faulty,
    );
    let damaged = [(SampleLabels::new(), view.engine.damaged.len() as f64)];
    page.family(
        "damaged_results",
        "Results that were damaged on disk, and are being fetched again.",
        damaged,
    );
    let used = [(SampleLabels::new(), view.engine.records_used_percent as f64 / 100.0)];
    page.family(
        "records_used_ratio",
        "The share of their allowed space that the bank's records take.",
        used,
    );
    for (name, help, bytes) in [
        (
            "disk_budget_bytes",
            "The disk space that all nights together may take.",
            view.engine.disk_budget,
        ),
        (
            "disk_charged_bytes",
            "The part of the disk budget that nights have taken.",
            Some(view.engine.disk_charged),
        ),
        (
            "disk_offered_bytes",
            "The disk space that this node offers for nights.",
            view.engine.disk_offered,
        ),
    ] {
        page.family(name, help, bytes.map(|bytes| (SampleLabels::new(), bytes as f64)));
    }
}

fn sessions(page: &mut MetricsText, sessions: &[Session], bank: &String, view: &NodeView) {
    let label = |session: &Session| ("session", session.name.clone());
    let phases = sessions.iter().map(|one| (vec![label(one), ("phase", word(one.phase))], 1.0));
    page.family("session_phase", "Always 1. The label phase gives the night's phase.", phases);
    let takes_books = |one: &&Session| {
        view.plans.get(&one.name).is_none_or(|(_, plan)| !plan.declarations().is_query())
    };
    let own = sessions
        .iter()
        .filter(|one| takes_books(one) && !one.passed_over)
        .map(|one| (vec![label(one)], one.filed.contains(bank).into()));
    page.family("session_own_filed", "1 if this bank's book has been accepted.", own);
    let cutoffs =
        sessions.iter().filter_map(|one| Some((vec![label(one)], one.cutoff_unix_s? as f64)));
    page.family("session_cutoff_timestamp_seconds", "The night's cut-off.", cutoffs);
    let starved = view.engine.sessions.iter();
    let starved = starved.map(|one| (vec![("session", one.name.clone())], one.awaits_stock.into()));
    page.family("session_awaits_stock", "1 if the computation is waiting for stock.", starved);
    let mut each = |name, help, value: fn(&Session) -> u64| {
        page.family(name, help, sessions.iter().map(|one| (vec![label(one)], value(one) as f64)));
    };
    each("session_filed", "Banks whose books have been accepted.", |one| one.filed.len() as u64);
    each("session_filers_filed", "Filers whose books have been accepted.", |one| {
        one.filers.map_or(0, |filers| filers.filed)
    });
    each(
        "session_filers_pending",
        "Filers' books that have arrived, and are not accepted yet.",
        |one| one.filers.map_or(0, |filers| filers.pending),
    );
    each(
        "session_parked",
        "1 if the night has given up its stock while it waits for books.",
        |one| one.parked.into(),
    );
    each("session_abandon_votes", "Votes to abandon the night.", |one| one.abandoning.len() as u64);
    each("session_attempt", "How often the night has started again with new stock.", |one| {
        one.attempt.into()
    });
    each("session_step", "Steps of the computation that this attempt has finished.", |one| {
        one.step
    });
    each("session_stall_seconds", "How long the night has been stalled.", |one| {
        one.stall.as_ref().map_or(0, |stall| stall.seconds)
    });
    let mut items = |name, help, stock: fn(&Session) -> &Stock| {
        let samples = sessions.iter().flat_map(|one| {
            stock(one).0.iter().map(|(kinds, &count)| {
                let kind = kinds.trim_end_matches('s').to_owned();
                (vec![label(one), ("kind", kind)], count as f64)
            })
        });
        page.family(name, help, samples);
    };
    items("session_stock", "Items of stock that are ready for this attempt, by kind.", |one| {
        &one.stock
    });
    items("session_demand", "Items of stock that the program needs, by kind.", |one| &one.demand);
}

fn peers(page: &mut MetricsText, status: &Status) {
    let mut each = |name, help, value: &dyn Fn(&Peer) -> Option<f64>| {
        let others = status.peers.iter().filter(|peer| peer.name != status.bank);
        let samples =
            others.filter_map(|one| Some((vec![("peer", one.name.clone())], value(one)?)));
        page.family(name, help, samples);
    };
    each("peer_up", "1 if the link is up.", &|one| Some(one.up.into()));
    each("peer_mtu_blocked", "1 if the path drops the link's long packets.", &|one| {
        Some(one.blocked_mtu.is_some().into())
    });
    each("peer_rtt_seconds", "The link's round-trip time.", &|one| Some(one.rtt_ms? / 1000.0));
    each(
        "peer_lag_seconds",
        "The age of the oldest request that the bank has not answered.",
        &|one| Some(one.lag_ms as f64 / 1000.0),
    );
    each(
        "peer_rounds_behind",
        "How many rounds the bank is behind in the replicated log.",
        &|one| Some(one.rounds_behind as f64),
    );
    each("peer_backlog_bytes", "Bytes that are queued for the bank.", &|one| {
        Some(one.backlog_bytes as f64)
    });
    each("peer_clock_skew_seconds", "How far the bank's clock is ahead of this node's.", &|one| {
        Some(one.clock_skew_ms? as f64 / 1000.0)
    });
    each("peer_forked", "1 if the bank has signed two blocks for one round.", &|one| {
        Some(status.forkers.contains(&one.name).into())
    });
    each("peer_proven_lies", "Lies that are proven against the bank.", &|one| {
        Some(status.liars.iter().filter(|lie| lie.bank == one.name).count() as f64)
    });
    let paths = status.peers.iter().filter_map(|one| {
        Some((vec![("peer", one.name.clone()), ("path", one.path.clone()?)], 1.0))
    });
    page.family("peer_path", "1 while the link is up. The label path gives its route.", paths);
    let refused = status.peers.iter().flat_map(|one| {
        let labels = |reason: &String| vec![("peer", one.name.clone()), ("reason", reason.clone())];
        one.refused_votes.iter().map(move |(reason, count)| (labels(reason), *count as f64))
    });
    page.family(
        "peer_refused_votes_total",
        "The bank's votes that were ignored, by reason.",
        refused,
    );
}

fn threads(page: &mut MetricsText, service: &Service) {
    let mut each = |name, help, value: fn(&TurnMeter) -> f64| {
        let meters = [("engine", &service.engine_meter), ("log", &service.log_meter)];
        let samples = meters.map(|(thread, one)| (vec![("thread", thread.to_owned())], value(one)));
        page.family(name, help, samples);
    };
    each("turns_total", "Batches of events that the node has handled, by thread.", |one| {
        one.turns() as f64
    });
    each("compute_seconds_total", "Time spent handling events, by thread.", |one| {
        one.computing().as_secs_f64()
    });
    each("commit_seconds_total", "Time spent waiting for writes to disk, by thread.", |one| {
        one.committing().as_secs_f64()
    });
}

#[derive(Default)]
struct MetricsText(String);

impl MetricsText {
    fn family(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (SampleLabels, f64)>,
    ) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.0 += &format!("# HELP tidewater_{name} {help}\n# TYPE tidewater_{name} {kind}\n");
        for (labels, value) in samples {
            let labels: Vec<_> = labels
                .iter()
                .map(|(label, text)| format!("{label}=\"{}\"", escape(text)))
                .collect();
            let labels =
                if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
            self.0 += &format!("tidewater_{name}{labels} {value}\n");
        }
    }
}

fn escape(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parked_session_and_votes_to_abandon_are_shown() {
        let session = serde_json::json!({
            "name": "n", "proposal": tidewater_base::Digest([0; 32]), "phase": "open",
            "approved": true, "filed": [], "stock": {}, "demand": {}, "lots": 0, "attempt": 0,
            "step": 0, "parked": true, "abandoning": ["a", "b"],
        });
        let mut page = MetricsText::default();
        sessions(
            &mut page,
            &[serde_json::from_value(session).unwrap()],
            &"a".into(),
            &NodeView::default(),
        );
        assert!(page.0.contains("\ntidewater_session_parked{session=\"n\"} 1\n"));
        assert!(page.0.contains("\ntidewater_session_abandon_votes{session=\"n\"} 2\n"));
    }

    #[test]
    fn a_name_cannot_forge_a_sample() {
        let mut page = MetricsText::default();
        page.family("peer_up", "Help.", [(vec![("peer", "a\\\"} 1\nforged".to_owned())], 0.0)]);
        assert_eq!(page.0.lines().nth(2), Some(r#"tidewater_peer_up{peer="a\\\"} 1\nforged"} 0"#));
        assert_eq!(page.0.lines().count(), 3);
    }
}
