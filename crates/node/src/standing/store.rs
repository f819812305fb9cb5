//! Standing orders in the archive.

use super::{Change, Standing, StandingOrders};
use crate::{api::Timetable, stored_jobs::revived};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Disk, Table};
use tidewater_program::Job;
use tidewater_protocol::{OrderTag, name_digest};

/// By the digest of the prefix.
const ORDERS: Table<Digest, Standing> = Table::public("orders", 1);
/// Their tags, each with [`Standing::repeats_until_s`], likewise. An inherited order has none.
const TAGS: Table<Digest, (OrderTag, u64)> = Table::public("order-tags", 1);
/// The changes that are under way, likewise.
const CHANGES: Table<Digest, Change> = Table::public("order-changes", 1);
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
    let keys = ORDERS.keys(disk);
    let read = |key| {
        let order = ORDERS.get(disk, key)?;
        // Each backup of an earlier release's order must give it the same tag.
        let derived = || OrderTag::of(&(&order.timetable, order.cold, &order.job)).word(false);
        let saved = TAGS.get(disk, key);
        let (tag, repeats_until_s) = saved.unwrap_or_else(|| (derived(), 0));
        Some(Standing { repeats_until_s, is_inherited: saved.is_none(), ..order.tagged(tag) })
    };
    keys.iter().filter_map(read).collect()
}

pub(crate) fn changes(disk: &mut dyn Disk) -> BTreeMap<String, Arc<Change>> {
    let keys = CHANGES.keys(disk);
    let changes = keys.iter().filter_map(|key| CHANGES.get(disk, key)).map(|mut change| {
        let repeats_until_s = change.repeats_until_s;
        let order = change.order.map(|it| Arc::unwrap_or_clone(it).tagged(change.tag));
        change.order = order.map(|order| Standing { repeats_until_s, ..order }.into());
        (change.prefix.clone(), change.into())
    });
    changes.collect()
}

pub(crate) fn set_change(disk: &mut dyn Disk, prefix: &str, change: Option<&Change>) {
    match change {
        Some(change) => CHANGES.put(disk, &name_digest(prefix), change),
        None => CHANGES.remove(disk, &name_digest(prefix)),
    }
}

pub(crate) fn put(disk: &mut dyn Disk, order: &Standing) {
    let key = name_digest(&order.timetable.prefix);
    ORDERS.put(disk, &key, order);
    if let Some(tag) = order.tag.filter(|_| !order.is_inherited) {
        TAGS.put(disk, &key, &(tag, order.repeats_until_s));
    }
}

pub(crate) fn remove(disk: &mut dyn Disk, prefix: &str) {
    ORDERS.remove(disk, &name_digest(prefix));
    TAGS.remove(disk, &name_digest(prefix));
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
        tag: None,
        repeats_until_s: 0,
        is_inherited: true,
    };
    put(disk, &order);
    SOLE_ORDER.remove(disk, &());
}

#[cfg(test)]
tidewater_golden::pin!(table(ORDERS), table(TAGS), table(CHANGES), table(SOLE_ORDER));
