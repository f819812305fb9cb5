//! Which of the orders on this disk are the bank's newest word.
//!
//! A restored disk brings back orders that the bank may have replaced or cleared since, and nothing on
//! it says so. So each word on a prefix has a tag of its own, and the log lists the newest. A change is
//! saved first, and takes effect once the log lists it. An order acts only for as long as the log does.

use crate::{
    api::{Code, Problem},
    hub::{Hub, View, blocking, unix_ms},
    mandate,
    standing::{Change, Standing, StandingOrders, store},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::fresh_entropy;
use tidewater_protocol::{
    Input, MAX_ORDERS, OrderTag, OrderTags,
    session::{Edition, Stamped},
};

/// How long a request waits for the log.
const PATIENCE: Duration = Duration::from_secs(20);

fn slot(prefix: &str) -> OrderTag {
    OrderTag::of(&prefix)
}

impl View {
    /// What the bank last listed, under this roster or an earlier one.
    fn logged_tags(&self) -> Option<&OrderTags> {
        let logged = self.engine.edition.as_ref().map(|edition| &edition.orders);
        logged.or(self.orders.inherited.as_deref())
    }

    /// The stamp in that. Only a node that has caught up knows the newest.
    pub fn logged_stamp(&self, of: Stamped) -> Option<OrderTag> {
        self.logged_tags()?.get(&of.slot()).copied()
    }

    /// The orders in that.
    fn logged_orders(&self) -> Option<OrderTags> {
        let mut orders = self.logged_tags()?.clone();
        orders.retain(|slot, _| Stamped::ALL.iter().all(|it| it.slot() != *slot));
        Some(orders)
    }

    /// The same. If the bank has never listed any, its orders are from a release that kept no list.
    fn listed_orders(&self) -> OrderTags {
        let own =
            self.orders.all.iter().filter_map(|(prefix, order)| Some((slot(prefix), order.tag?)));
        self.logged_orders().unwrap_or_else(|| own.collect())
    }

    fn listed(&self, prefix: &str) -> Option<OrderTag> {
        self.listed_orders().get(&slot(prefix)).copied()
    }

    /// The change of a prefix's order that is under way, unless the log has a later word. A `clear` always
    /// stands: it can be given before the node knows the log's word, and at worst has an order set again.
    pub(super) fn change_of(&self, prefix: &str) -> Option<&Arc<Change>> {
        self.orders.changes.get(prefix).filter(|change| {
            let listed = self.listed(prefix);
            let is_newest = listed == Some(change.tag) || change.replaces.contains(&listed);
            !self.engine.active || change.order.is_none() || is_newest
        })
    }

    /// Whether the log may have a word on this prefix, of which the disk need know nothing.
    pub fn may_list(&self, prefix: &str) -> bool {
        !self.engine.active || self.listed(prefix).is_some()
    }

    /// Whether the log lists an order that this disk lacks, and that the bank has not cleared since.
    pub fn has_lost_an_order(&self) -> bool {
        let known = self.orders.all.keys().chain(self.orders.changes.keys());
        let known = Vec::from_iter(known.map(|prefix| slot(prefix)));
        self.listed_orders().iter().any(|(slot, tag)| !tag.is_end() && !known.contains(slot))
    }

    /// Whether the bank is known to have replaced or cleared this order by a word that the disk lacks.
    pub(super) fn is_outdated(&self, order: &Standing) -> bool {
        let prefix = &order.timetable.prefix;
        let is_listed = self.listed(prefix) == order.tag;
        self.engine.active && !is_listed && self.change_of(prefix).is_none()
    }

    /// The order that the bank gave last for a prefix, if this disk has it. It may not be in effect yet.
    pub fn newest_order(&self, prefix: &str) -> Option<&Arc<Standing>> {
        match self.change_of(prefix) {
            Some(change) => change.order.as_ref(),
            None => self.orders.all.get(prefix).filter(|order| !self.is_outdated(order)),
        }
    }

    /// Whether this order has yet to take effect.
    pub fn is_pending(&self, order: &Standing) -> bool {
        self.change_of(&order.timetable.prefix).is_some_and(|change| Some(change.tag) == order.tag)
    }

    /// The bank's last order on this disk for each prefix, in effect or not. Users see only these.
    pub fn given_orders(&self) -> StandingOrders {
        let prefixes = self.orders.changes.keys();
        let coming =
            prefixes.filter_map(|it| Some((it.clone(), self.change_of(it)?.order.clone()?)));
        StandingOrders::clone(&self.orders.all).into_iter().chain(coming).collect()
    }

    /// Asks the log to list the changes that are under way, the orders of an earlier release, and new stamps.
    fn ask_to_list(&self) {
        let Some(service) = self.service.as_ref().filter(|_| self.engine.active) else { return };
        let mut orders = self.listed_orders();
        let changes = self.orders.changes.keys().filter_map(|prefix| self.change_of(prefix));
        orders.extend(changes.map(|change| (slot(&change.prefix), change.tag)));
        // A prefix that this disk has no order for keeps its word while there is room, as a backup may.
        let kept = Vec::from_iter(self.given_orders().keys().map(|prefix| slot(prefix)));
        let is_awaited = |tag: &OrderTag| self.orders.changes.values().any(|it| it.tag == *tag);
        let mut spare = Vec::from_iter(orders.clone());
        spare.sort_by_key(|(slot, tag)| (kept.contains(slot), is_awaited(tag), !tag.is_end()));
        for (slot, _) in spare.iter().take(orders.len().saturating_sub(MAX_ORDERS)) {
            orders.remove(slot);
        }
        let stamp = |of: Stamped| self.orders.stamps.get(&of).copied().or(self.logged_stamp(of));
        orders.extend(Stamped::ALL.into_iter().filter_map(|of| Some((of.slot(), stamp(of)?))));
        if self.logged_tags().map_or(!orders.is_empty(), |logged| *logged != orders) {
            let serial = self.engine.edition.as_ref().map_or(0, |last| last.serial + 1);
            service.tell(Input::Orders(service.identity.roster.id(), Edition { serial, orders }));
        }
    }

    /// Whether the log has said all that it will of this change.
    fn has_settled(&self, change: &Change) -> bool {
        let logged = self.logged_tags().and_then(|all| all.get(&slot(&change.prefix)));
        let is_listed = logged == Some(&change.tag);
        self.engine.active && (is_listed || self.change_of(&change.prefix).is_none())
    }
}

impl Hub {
    /// Has the log list a stamp, which is on disk.
    pub fn post_stamp(&self, of: Stamped, stamp: Option<OrderTag>) {
        self.update(|view| view.orders.stamps.extend(stamp.map(|stamp| (of, stamp))));
        self.view().ask_to_list();
    }
}

/// Puts the changes that the log lists into effect, drops those of a backup, and asks for the rest.
pub(super) async fn settled_view(hub: &Arc<Hub>) -> View {
    let view = hub.view();
    for change in view.orders.changes.values().filter(|change| view.has_settled(change)) {
        let settle = |view: &View, entry: &mut Entry| {
            if let Some(change) = entry.change.take_if(|change| view.has_settled(change))
                && view.change_of(&change.prefix).is_some()
            {
                entry.order = change.order.clone();
            }
            Ok(())
        };
        // A failed disk has stopped the node.
        drop(edit(hub, change.prefix.clone(), settle).await);
    }
    let view = hub.view();
    view.ask_to_list();
    view
}

/// Durably sets the order of a prefix to what `make` gives for the present orders and the time.
/// `turn` is held only while the change is saved, so that nothing else waits for the log. If another
/// order takes its place meanwhile, that must be one which `keeps` the change.
pub(crate) async fn set<T>(
    hub: &Arc<Hub>,
    prefix: String,
    turn: impl Future<Output = Result<T, Problem>>,
    make: impl FnOnce(&View, u64) -> Result<Standing, Problem> + Send + 'static,
    keeps: impl Fn(&Standing) -> bool,
) -> Result<Arc<Standing>, Problem> {
    let began = Instant::now();
    hub.view_when(PATIENCE, |view| view.engine.active).await;
    let turn = turn.await?;
    let own = prefix.clone();
    let order = edit(hub, prefix.clone(), move |view, entry| {
        if !view.engine.active {
            let cause = "this node has yet to catch up, or to join its roster, so the order was \
                         not saved; try again once `tidewater status` says that it has caught up";
            return Err(Problem::new(Code::Unavailable, cause));
        }
        let tag = OrderTag::of(&fresh_entropy()).word(false);
        let order = Arc::new(make(view, unix_ms())?.tagged(tag));
        entry.begin(view, own, tag, Some(order.clone()));
        Ok(order)
    });
    let order = order.await?;
    drop(turn);
    mandate::note(format_args!("the order for {prefix}"));
    let is_this = |other: &&Arc<Standing>| other.tag == order.tag || keeps(other);
    let is_over = |view: &View| {
        let coming = view.orders.changes.get(&prefix).and_then(|change| change.order.as_ref());
        coming.filter(is_this).is_none()
    };
    let view = hub.view_when(PATIENCE.saturating_sub(began.elapsed()), is_over).await;
    let present = view.orders.all.get(&prefix).filter(is_this);
    let is_settled = !view.orders.changes.contains_key(&prefix);
    if let Some(present) = present.filter(|it| is_settled || it.tag == order.tag) {
        return Ok(present.clone());
    }
    if is_over(&view) {
        return Err(Problem::new(Code::Conflict, "a later change has replaced this order"));
    }
    let cause = "the order is saved, and takes effect once the members' log has it. That needs a \
                 quorum, and waits for a change of roster; `tidewater schedule show` says when it has";
    Err(Problem::new(Code::Unavailable, cause))
}

/// Durably ends the order of a prefix. That needs no quorum, so the log may hear of it later.
pub(crate) async fn clear(hub: &Arc<Hub>, prefix: String) -> Result<(), Problem> {
    let own = prefix.clone();
    let end = move |view: &View, entry: &mut Entry| {
        entry.begin(view, own, OrderTag::of(&fresh_entropy()).word(true), None);
        entry.order = None;
        Ok(())
    };
    edit(hub, prefix.clone(), end).await?;
    hub.view_when(PATIENCE / 4, |view| !view.orders.changes.contains_key(&prefix)).await;
    Ok(())
}

/// Makes a prefix's order pass over the session of this name, as well as any that is about to replace it.
pub(super) async fn skip(hub: &Arc<Hub>, prefix: String, name: String) -> Result<(), Problem> {
    edit(hub, prefix, move |_, entry| {
        let skipping = |order: &Arc<Standing>| Standing::clone(order).skipping(Some(name.clone()));
        entry.order = entry.order.as_ref().map(|order| skipping(order).into());
        if let Some(change) = entry.change.as_mut().map(Arc::make_mut) {
            change.order = change.order.as_ref().map(|order| skipping(order).into());
        }
        Ok(())
    })
    .await
}

/// Takes an inherited order for the bank's own from now on, unless it has been replaced.
pub(super) async fn adopt(hub: &Arc<Hub>, order: Arc<Standing>) -> Result<(), Problem> {
    edit(hub, order.timetable.prefix.clone(), move |_, entry| {
        if let Some(own) = entry.order.as_mut().filter(|own| own.tag == order.tag) {
            Arc::make_mut(own).is_inherited = false;
        }
        Ok(())
    })
    .await
}

/// What the disk has for one prefix.
struct Entry {
    order: Option<Arc<Standing>>,
    change: Option<Arc<Change>>,
}

impl Entry {
    /// Starts a change in place of any other, whose vote the log may yet take.
    fn begin(&mut self, view: &View, prefix: String, tag: OrderTag, order: Option<Arc<Standing>>) {
        let mut replaces = vec![self.order.as_ref().and_then(|order| order.tag)];
        replaces.extend(view.engine.active.then(|| view.listed(&prefix)));
        if let Some(earlier) = view.change_of(&prefix) {
            replaces.extend(earlier.replaces.iter().copied().chain([Some(earlier.tag)]));
        }
        let replaces = replaces.into_iter().collect();
        let repeats_until_s = order.as_ref().map_or(0, |order| order.repeats_until_s);
        self.change = Some(Change { prefix, tag, replaces, order, repeats_until_s }.into());
    }
}

/// Changes the disk and the view together.
async fn edit<T: Send + 'static>(
    hub: &Arc<Hub>,
    prefix: String,
    edit: impl FnOnce(&View, &mut Entry) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    mandate::exercise().await?;
    let hub = hub.clone();
    blocking(move || {
        let _writing = hub.writing();
        let view = hub.view();
        let order = view.orders.all.get(&prefix).cloned();
        let mut entry = Entry { order, change: view.orders.changes.get(&prefix).cloned() };
        let answer = edit(&view, &mut entry)?;
        let Entry { order, change } = entry;
        hub.transact(|disk| {
            match &order {
                Some(order) => store::put(disk, order),
                None => store::remove(disk, &prefix),
            }
            store::set_change(disk, &prefix, change.as_deref());
        })?;
        hub.update(|view| {
            let all = Arc::make_mut(&mut view.orders.all);
            all.remove(&prefix);
            all.extend(order.map(|order| (prefix.clone(), order)));
            let changes = Arc::make_mut(&mut view.orders.changes);
            changes.remove(&prefix);
            changes.extend(change.map(|change| (prefix, change)));
        });
        Ok(answer)
    })
    .await
}
