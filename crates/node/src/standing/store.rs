//! Standing orders in the archive.

use super::{Standing, StandingOrders};
use crate::{api::Timetable, stored_jobs::revived};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_base::{Digest, Disk, Table};
use tidewater_program::Job;
use tidewater_protocol::name_digest;

/// By the digest of the prefix.
const ORDERS: Table<Digest, Standing> = Table::public("orders", 1);
/// The one order that the second release kept.
const SOLE_ORDER: Table<(), SoleOrder> = Table::public("schedule", 1);

#[derive(Serialize, Deserialize)]
struct SoleOrder {
    timetable: Timetable,
    set_unix_ms: u64,
    job: Arc<Job>,
    cold: bool,
    skipped: Option<String>,
}

/// The orders, with their jobs as they are to run today.
pub(crate) fn all(disk: &mut dyn Disk) -> StandingOrders {
    let orders = as_stored(disk).into_iter();
    let orders = orders.map(|order| Standing { job: revived(disk, order.job), ..order });
    orders.map(|order| (order.timetable.prefix.clone(), Arc::new(order))).collect()
}

pub(crate) fn as_stored(disk: &mut dyn Disk) -> Vec<Standing> {
    ORDERS.keys(disk).iter().filter_map(|key| ORDERS.get(disk, key)).collect()
}

pub(crate) fn put(disk: &mut dyn Disk, order: &Standing) {
    ORDERS.put(disk, &name_digest(&order.timetable.prefix), order);
}

pub(crate) fn remove(disk: &mut dyn Disk, prefix: &str) {
    ORDERS.remove(disk, &name_digest(prefix));
}

/// Files the second release's order under its prefix.
pub(crate) fn migrate(disk: &mut dyn Disk) {
    let Some(old) = SOLE_ORDER.get(disk, &()) else { return };
    let order = Standing {
        timetable: old.timetable,
        set_unix_ms: old.set_unix_ms,
        since_unix_ms: old.set_unix_ms,
        job: old.job,
        cold: old.cold,
        skipped: old.skipped.into_iter().collect(),
    };
    put(disk, &order);
    SOLE_ORDER.remove(disk, &());
}

#[cfg(test)]
tidewater_golden::pin!(table(ORDERS), table(SOLE_ORDER));
