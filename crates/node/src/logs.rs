//! Structured logs. They name sessions, members and digests, and never a figure.

use crate::api::word;
use std::io::{IsTerminal, stderr};
use tidewater_base::Roster;
use tidewater_protocol::Status;
use tracing::{info, warn};
use tracing_subscriber::EnvFilter;

/// Sends logs to standard error, as JSON lines or as text. `TIDEWATER_LOG` filters them, and the
/// default is `info`. If the process already has a subscriber, that one stays.
pub fn init_logs(json: bool) {
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| "info".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    drop(if json {
        logs.json().flatten_event(true).try_init()
    } else {
        logs.with_ansi(stderr().is_terminal()).try_init()
    });
}

/// Logs what an operator would want to know of the difference between two statuses.
pub(crate) fn changes(roster: &Roster, old: &Status, new: &Status) {
    let name = |party: &usize| roster.cards()[*party].name.as_str();
    if new.active && !old.active {
        info!("active");
    }
    for now in &new.sessions {
        let (session, before) = (&now.name, old.sessions.iter().find(|old| old.name == now.name));
        if before.is_none_or(|before| (before.phase, before.attempt) != (now.phase, now.attempt)) {
            let (phase, filed) = (word(now.phase), now.filed.len());
            info!(session, phase, attempt = now.attempt, filed, "session moved");
        }
        if let (Some(stall), None) = (&now.stall, before.and_then(|before| before.stall.as_ref())) {
            let waiting_for: Vec<_> = stall.waiting_for.iter().map(name).collect();
            warn!(session, reason = stall.reason, ?waiting_for, "session stalled");
        }
    }
    for lie in new.liars.iter().filter(|lie| !old.liars.contains(lie)) {
        let (bank, offence) = (name(&lie.party), word(lie.offence));
        warn!(bank, offence, evidence = lie.evidence, "lie proven");
    }
}
