//! Standing orders, and which of those on a disk were the bank's newest word.

use super::Logged;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Disk, Table};
use tidewater_evidence::{Job, OrderTag};

/// All by the digest of the prefix.
const ORDERS: Table<Digest, Standing> = Table::public("orders", 1);
const TAGS: Table<Digest, (OrderTag, u64)> = Table::public("order-tags", 1);
const CHANGES: Table<Digest, Change> = Table::public("order-changes", 1);

/// The last order that a disk has for one prefix.
#[derive(Clone)]
pub struct Order {
    /// What it says.
    pub standing: Standing,
    /// Whether the ledger listed it, or was about to. If not, it is a backup's, and the bank has replaced
    /// or cleared it since.
    pub is_current: bool,
    /// Whether it is from a release that logged no orders, and no night has confirmed it since.
    pub is_inherited: bool,
}

/// A standing order, as the third and fourth releases stored it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Standing {
    /// When its nights are.
    pub timetable: Timetable,
    /// When the bank gave this job.
    pub set_unix_ms: u64,
    /// Since when the prefix has had these cut-offs.
    pub since_unix_ms: u64,
    /// What its nights run.
    pub job: Arc<Job>,
    /// Whether stock is made only a little ahead of its use.
    pub cold: bool,
    /// The sessions that the bank cancelled, which it must not approve again.
    pub skipped: Vec<String>,
}

/// When a standing order's nights are, in the words of `schedule set`.
#[derive(Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each field is the option of its name")]
pub struct Timetable {
    pub prefix: String,
    pub cutoff: Option<String>,
    pub cutoff_utc: Option<String>,
    pub holidays: Vec<String>,
    pub days: Vec<String>,
    pub lead_minutes: Option<u32>,
    pub follow: Option<String>,
    pub max_change_percent: Option<u32>,
}

/// A word on one prefix that the node had not yet seen in the ledger.
#[derive(Serialize, Deserialize)]
struct Change {
    prefix: String,
    tag: OrderTag,
    /// What the ledger may list meanwhile. Any other word is later.
    replaces: BTreeSet<Option<OrderTag>>,
    /// None, if the bank has cleared the order.
    order: Option<Standing>,
    _repeats_until_s: u64,
}

/// The orders in an archive, by their prefixes, with the changes that were under way carried out.
pub fn orders(archive: &mut dyn Disk, logged: &Logged) -> BTreeMap<String, Order> {
    let mut orders = BTreeMap::new();
    // A bank that has listed nothing has its orders from a release that kept no list.
    let lists_nothing = logged.edition.is_none();
    for key in ORDERS.keys(archive) {
        let Some(standing) = ORDERS.get(archive, &key) else { continue };
        let Standing { timetable, cold, job, .. } = &standing;
        let saved = TAGS.get(archive, &key).map(|(tag, _)| tag);
        let tag = saved.unwrap_or_else(|| OrderTag::of(&(timetable, cold, job)).word(false));
        let is_current = lists_nothing || logged.listed(&timetable.prefix) == Some(tag);
        let prefix = timetable.prefix.clone();
        orders.insert(prefix, Order { standing, is_current, is_inherited: saved.is_none() });
    }
    for key in CHANGES.keys(archive) {
        let Some(change) = CHANGES.get(archive, &key) else { continue };
        let listed = logged.listed(&change.prefix);
        let is_newest =
            lists_nothing || listed == Some(change.tag) || change.replaces.contains(&listed);
        match change.order {
            None => drop(orders.remove(&change.prefix)),
            Some(standing) if is_newest => {
                let order = Order { standing, is_current: true, is_inherited: false };
                orders.insert(change.prefix, order);
            }
            Some(_) => {}
        }
    }
    orders
}
