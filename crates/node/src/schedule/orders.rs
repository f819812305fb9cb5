//! Saves and erases the documents of orders, and posts the decisions that put them in force.

use crate::{
    api::{Code, Problem},
    authorization,
    hub::{Hub, NodeView, blocking},
    standing::{Documents, Standing, StandingOrders, store::DOCUMENTS},
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_protocol::{
    Phase, SessionStatus,
    decisions::{Command, Decision, Subject},
    orders::{OrderView, Orders, date_in},
};

/// The longest between two tries of an order that the ledger has yet to take.
const RETRY: Duration = Duration::from_secs(1);

impl Standing {
    pub fn subject(&self) -> Subject {
        Subject::Order(self.timetable.prefix.clone())
    }
}

impl NodeView {
    /// Changes which orders this disk is known to have. The engine hears of that before its next turn.
    pub fn change_orders(&mut self, change: impl FnOnce(&mut Documents)) {
        change(Arc::make_mut(&mut self.orders.documents));
        let all = self.orders.documents.iter();
        let documents = all.map(|(digest, order)| (*digest, order.for_engine().into())).collect();
        let interrupted = self.fates.keys().cloned().collect();
        self.orders.for_engine = Orders { documents, interrupted }.into();
    }

    /// The bank's last decision on a prefix, in the ledger or on its way there.
    pub fn decision_on(&self, prefix: &str) -> Option<Decision> {
        self.order_view().decision_on(prefix)
    }

    /// The order that the bank gave last for a prefix, if this disk has it. It may not be in force yet.
    pub fn newest_order(&self, prefix: &str) -> Option<&Arc<Standing>> {
        self.orders.documents.get(&self.decision_on(prefix)?.in_force()?)
    }

    /// Whether this order approves nights. None of a prefix does while a change of it is on its way.
    pub fn is_in_force(&self, order: &Standing) -> bool {
        self.order_view().is_in_force(&order.for_engine())
    }

    /// Whether this order waits for the ledger.
    pub fn is_pending(&self, order: &Standing) -> bool {
        self.order_view().is_pending(&order.for_engine())
    }

    /// Whether the ledger is known not to name this order.
    pub fn is_outdated(&self, order: &Standing) -> bool {
        self.order_view().is_outdated(&order.for_engine())
    }

    /// The document of each order that [users see](tidewater_protocol::orders::OrderView::given).
    pub fn given_orders(&self) -> StandingOrders {
        let given = self.order_view().given();
        let is_given = |order: &&Arc<Standing>| {
            given.get(&order.timetable.prefix).is_some_and(|shown| shown.digest() == order.digest)
        };
        let shown = self.orders.documents.values().filter(is_given);
        shown.map(|order| (order.timetable.prefix.clone(), self.with_holidays(order))).collect()
    }

    /// An order with its series' holidays on its calendar.
    pub fn with_holidays(&self, order: &Arc<Standing>) -> Arc<Standing> {
        let published_holidays = self.order_view().published_holidays(&order.for_engine());
        match published_holidays.is_empty() {
            true => order.clone(),
            false => Standing { published_holidays, ..Standing::clone(order) }.into(),
        }
    }

    /// The date of a moment in an order's time zone, and the names of that day's nights.
    pub fn nights_on(
        &self,
        order: &Arc<Standing>,
        unix_s: u64,
    ) -> (jiff::civil::Date, Vec<String>) {
        let (date, is_listed, mut names) = self.with_holidays(order).today(unix_s);
        // A day may have become a holiday after its night opened.
        let has_opened = |name: &str| {
            self.session(name).is_some() || self.has_run(name) || self.ran_earlier(name)
        };
        names.retain(|name| is_listed || self.may_lack_a_night() || has_opened(name));
        (date, names)
    }

    /// Whether a night may have opened that this node does not know. A bank that has left has no ledger to
    /// name the nights whose results are still to come.
    pub fn may_lack_a_night(&self) -> bool {
        self.has_left() && !self.knows_the_latest()
    }

    /// The prefixes of the orders that stand, and that this disk lacks.
    pub fn lost_orders(&self) -> Vec<String> {
        let lost = self.engine.decisions.all().filter_map(|(subject, decision)| match subject {
            Subject::Order(prefix) if self.engine.active && !decision.ended => {
                self.newest_order(prefix).is_none().then(|| prefix.clone())
            }
            _ => None,
        });
        lost.collect()
    }

    /// Whether nothing can put this document in force again, and neither the status nor a book has use for it.
    fn is_spent(&self, order: &Standing) -> bool {
        let logged = self.engine.decisions.logged(&order.subject());
        let is_here =
            |digest| digest != order.digest && self.orders.documents.contains_key(&digest);
        let takes_books = |it: &SessionStatus| {
            matches!(it.phase, Phase::Approving | Phase::Open)
                && date_in(&it.name, &order.timetable.prefix).is_some()
        };
        let is_done = || !self.engine.sessions.iter().any(takes_books);
        self.service.is_some()
            && self.is_outdated(order)
            && logged.is_some_and(|it| it.in_force().map_or_else(is_done, is_here))
    }
}

/// Posts an order, and waits until the ledger has it. `make` gives the document and the command for the
/// present orders and the time. It is asked again until then, and must take its own order for a repeat.
pub(crate) async fn set(
    hub: &Arc<Hub>,
    wait: Duration,
    make: impl Fn(&NodeView, u64) -> Result<(Arc<Standing>, Command), Problem> + Send + Sync + 'static,
) -> Result<Arc<Standing>, Problem> {
    let (make, deadline) = (Arc::new(make), Instant::now() + wait);
    loop {
        let turn = hub.ordering.lock().await;
        let (seen, make) = (hub.view(), make.clone());
        // The bank may leave during the wait.
        seen.check_membership()?;
        let answer = match seen.engine.active {
            true => post(hub, move |view| make(view, super::clocks::common_unix_ms(view))).await,
            false => Err(Problem::new(Code::Pending, seen.inactive().message)),
        };
        drop(turn);
        let left = deadline.saturating_duration_since(Instant::now());
        match answer {
            Err(problem)
                if problem.code == Code::Pending && !left.is_zero() && !hub.has_ended() =>
            {
                let has_news = |view: &NodeView| {
                    view.engine.active
                        && (!seen.engine.active || view.engine.decisions != seen.engine.decisions)
                };
                hub.view_when(left.min(RETRY), has_news).await;
            }
            answer => return answer,
        }
    }
}

/// The document is on disk before its decision leaves, so the ledger never names one that no disk had.
async fn post(
    hub: &Arc<Hub>,
    make: impl FnOnce(&NodeView) -> Result<(Arc<Standing>, Command), Problem> + Send + 'static,
) -> Result<Arc<Standing>, Problem> {
    let view = hub.view();
    let (order, command) = blocking(move || make(&view)).await?;
    authorization::exercise().await?;
    save(hub, order.clone()).await?;
    tell_of_missed(hub, &order.timetable.prefix).await;
    let answer = hub.decide(command, Duration::ZERO).await;
    let view = hub.view();
    if answer.is_err() && view.is_outdated(&order) && view.service.is_some() {
        erase(hub, order.digest).await?;
    }
    answer.map(|()| order)
}

/// Tells the ledger of the nights that an order has missed, before that is replaced or ended. The engine may not have
/// come to it yet, as just after an outage.
pub(crate) async fn tell_of_missed(hub: &Hub, prefix: &str) {
    let view = hub.view();
    let words = {
        let now_s = super::clocks::common_unix_ms(&view) / 1000;
        let orders = OrderView { now_s, ..view.order_view() };
        orders.given().get(prefix).map(|order| orders.words_on_missed(order))
    };
    let Some((words, service)) = words.zip(view.service.clone()) else { return };
    // Apart from the request, whose line in the audit log must not say that it took effect.
    let tell = async move {
        for word in words {
            drop(service.command(word.into()).await);
        }
    };
    drop(tokio::spawn(tell).await);
}

/// Puts a document on this disk, which by itself orders nothing.
pub(crate) async fn save(hub: &Arc<Hub>, order: Arc<Standing>) -> Result<(), Problem> {
    if hub.view().orders.documents.contains_key(&order.digest) {
        return Ok(());
    }
    let saved = order.clone();
    hub.with_archive(move |hub| {
        hub.archive.transact(|disk| DOCUMENTS.put(disk, &saved.digest, &saved))
    })
    .await?;
    hub.update(|view| view.change_orders(|all| _ = all.insert(order.digest, order)));
    Ok(())
}

async fn erase(hub: &Arc<Hub>, digest: Digest) -> Result<(), Problem> {
    hub.with_archive(move |hub| hub.archive.transact(|disk| DOCUMENTS.remove(disk, &digest)))
        .await?;
    hub.update(|view| view.change_orders(|all| _ = all.remove(&digest)));
    Ok(())
}

/// Erases the documents of orders that the bank has replaced or cleared.
pub(super) async fn erase_spent(hub: &Arc<Hub>) -> Result<(), Problem> {
    let _turn = hub.ordering.lock().await;
    let view = hub.view();
    for order in view.orders.documents.values().filter(|order| view.is_spent(order)) {
        erase(hub, order.digest).await?;
    }
    Ok(())
}
