//! Which of the orders on this disk are the bank's newest word.
//!
//! A restored disk brings back orders that the bank may have replaced or cleared since, and nothing on
//! it says so. So an order goes on the disk only once the log lists it, and acts by itself only for as
//! long as the log does.

use crate::{
    api::{Code, Problem},
    hub::{Hub, View, blocking, unix_ms},
    mandate,
    standing::{Standing, store},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_protocol::{Input, OrderTags, session::Edition};

/// How long a change waits for the log.
const PATIENCE: Duration = Duration::from_secs(20);
/// The pause before a vote is cast again, as the ledger may have had no allowance left for it.
const AGAIN: Duration = Duration::from_secs(1);

impl View {
    /// The orders that the bank last listed, under this roster or an earlier one.
    fn listed_orders(&self) -> Option<&OrderTags> {
        let logged = self.engine.edition.as_ref().map(|edition| &edition.orders);
        logged.or(self.orders.inherited.as_deref())
    }

    /// Whether the bank is known to have replaced or cleared this order. If it has never listed any, its
    /// orders are from a release that kept no list.
    pub fn is_outdated(&self, order: &Standing) -> bool {
        self.engine.active && self.listed_orders().is_some_and(|all| !all.contains(&order.tag()))
    }

    /// The orders on this disk that still stand, but for that of one prefix.
    fn orders_to_list(&self, but: Option<&str>) -> OrderTags {
        let others = self.orders.all.values().filter(|it| Some(&*it.timetable.prefix) != but);
        others.filter(|order| !self.is_outdated(order)).map(|order| order.tag()).collect()
    }

    /// Whether the log lists exactly these orders. If not, this asks it to.
    fn lists(&self, orders: OrderTags) -> bool {
        let Some(service) = self.service.as_ref().filter(|_| self.engine.active) else {
            return false;
        };
        if self.listed_orders().map_or(orders.is_empty(), |listed| *listed == orders) {
            return true;
        }
        let serial = self.engine.edition.as_ref().map_or(0, |last| last.serial + 1);
        service.tell(Input::Orders(service.identity.roster.id(), Edition { serial, orders }));
        false
    }
}

/// A view in which no order is half set. This also has the log drop the orders that the disk lacks, and
/// take those of an earlier release.
pub(super) async fn settled_view(hub: &Hub) -> View {
    let _turn = hub.ordering.lock().await;
    let view = hub.view();
    view.lists(view.orders_to_list(None));
    view
}

/// Durably sets the order of a prefix. `make` gets the present orders and the time, and no other order is
/// set meanwhile.
pub(crate) async fn set(
    hub: &Arc<Hub>,
    make: impl Fn(&View, u64) -> Result<Standing, Problem> + Send + 'static,
) -> Result<Arc<Standing>, Problem> {
    let deadline = Instant::now() + PATIENCE;
    let unrecorded = || {
        let cause = "the order is not set, as the members' log has not taken it: fewer than a quorum \
                     can be reached, this node is catching up, or the roster is changing. Set it \
                     again; the order that it replaces may propose nothing until then";
        Problem::new(Code::Unavailable, cause)
    };
    let turn = tokio::time::timeout(PATIENCE, hub.ordering.lock()).await;
    let _turn = turn.map_err(|_| unrecorded())?;
    let left = || deadline.saturating_duration_since(Instant::now());
    let seen = hub.view_when(left(), |view| view.engine.active).await;
    if !seen.engine.active {
        return Err(unrecorded());
    }
    let order = make(&seen, unix_ms())?;
    let prefix = order.timetable.prefix.clone();
    mandate::exercise().await?;
    mandate::note(format_args!("the earlier order for {prefix} may no longer stand"));
    loop {
        let view = hub.view();
        let mut orders = view.orders_to_list(Some(&prefix));
        orders.insert(order.tag());
        if view.lists(orders) {
            break;
        }
        if left().is_zero() {
            return Err(unrecorded());
        }
        hub.view_when(AGAIN, |new| new.engine.edition != view.engine.edition).await;
    }
    // The bank may have cancelled a night while the log was asked.
    let skipped = |view: &View| view.orders.all.get(&prefix).map(|it| it.skipped.clone());
    let known = skipped(&seen).unwrap_or_default();
    let since = skipped(&hub.view()).into_iter().flatten().filter(|name| !known.contains(name));
    let order = Arc::new(since.fold(order, |order, name| order.skipping(Some(name))));
    let new = order.clone();
    change(hub, prefix, move |_| Ok(Some(new))).await?;
    Ok(order)
}

/// Durably ends the order of a prefix. That needs no quorum, so the log may hear of it later.
pub(crate) async fn clear(hub: &Arc<Hub>, order: &Standing) -> Result<(), Problem> {
    change(hub, order.timetable.prefix.clone(), |_| Ok(None)).await?;
    hub.view_when(PATIENCE / 4, |view| view.is_outdated(order)).await;
    Ok(())
}

/// Durably replaces or ends the order of a prefix, as `change` says. It sees all the present orders.
pub(super) async fn change(
    hub: &Arc<Hub>,
    prefix: String,
    change: impl FnOnce(&View) -> Result<Option<Arc<Standing>>, Problem> + Send + 'static,
) -> Result<(), Problem> {
    mandate::exercise().await?;
    let hub = hub.clone();
    blocking(move || {
        let _writing = hub.writing();
        let new = change(&hub.view())?;
        hub.transact(|disk| match &new {
            Some(order) => store::put(disk, order),
            None => store::remove(disk, &prefix),
        })?;
        hub.update(|view| {
            let all = Arc::make_mut(&mut view.orders.all);
            all.remove(&prefix);
            all.extend(new.map(|order| (prefix, order)));
        });
        Ok(())
    })
    .await
}
