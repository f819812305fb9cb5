//! When each order's night was last seen to end without a result. The log keeps no times.

use crate::{
    api::Problem,
    hub::{Hub, View, unix_ms},
};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::Table;
use tidewater_protocol::Status;

/// By the session's name, in milliseconds since the Unix epoch.
const ENDED_AT: Table<(), BTreeMap<String, u64>> = Table::public("ended-at", 1);
const MAX_KEPT: usize = 64;

/// The orders' sessions that were under way in `before`, and have since ended before their seals.
pub(super) fn between(before: &Status, now: &View) -> Vec<String> {
    let names = before.sessions.iter().map(|session| &session.name);
    let is_ordered = |name: &str| now.orders.all.values().any(|order| order.is_of_series(name));
    names.filter(|name| is_ordered(name) && now.ending(name).is_some()).cloned().collect()
}

/// Notes that these have just ended, and shows all such times.
pub(super) fn note(hub: &Hub, names: Vec<String>) -> Result<(), Problem> {
    let all = hub.transact(|disk| {
        let mut all = ENDED_AT.salvage(disk, &()).unwrap_or_default();
        for name in names {
            all.insert(name, unix_ms());
            let oldest = all.values().min().copied().filter(|_| all.len() > MAX_KEPT);
            all.retain(|_, at| Some(*at) != oldest);
            ENDED_AT.put(disk, &(), &all);
        }
        all
    })?;
    hub.update(|view| view.orders.ended_at = Arc::new(all));
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(table(ENDED_AT));
