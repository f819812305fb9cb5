//! Goes through the bank's orders, and attends to each night that is due.
//!
//! A *round* takes one night at a time, the earliest first, so the orders have at most one chore. It begins when the
//! ledger has news for them, and otherwise once a second. After a chore or a command it goes on in a later turn,
//! with that turn's status.

use super::{
    api::{OrderApproval, OrderHost, Orders, OrdersStatus, Remark},
    due::{due_nights, upcoming},
    memo::{Memo, Stop},
    night::{DueSession, Turn},
    order::StandingOrder,
    view::{Delivered, OrderView},
};
use crate::{
    Status,
    archive::Listed,
    context::{chores::ChoreResult, cx::Cx, waits::Wait},
    engine::tasks::Tasks,
    series::{self, Document},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tidewater_base::Digest;

#[derive(Default)]
pub(crate) struct OrderTask {
    given: Option<(Arc<Orders>, Arc<dyn OrderHost>)>,
    sealed: SealedNames,
    /// The status when the last round began. New orders erase it.
    seen: Option<Arc<Status>>,
    /// When the next begins, if there is no news before.
    next_round: Duration,
    round: Option<Round>,
    attendance: Attendance,
    pub status: Arc<OrdersStatus>,
    /// The approvals of this turn.
    pub approvals: Vec<OrderApproval>,
}

/// The names of the bank's results, in the order of their seals.
#[derive(Default)]
struct SealedNames {
    /// The fingerprints of all rosters, oldest first.
    lineage: Vec<Digest>,
    names: Vec<String>,
}

/// A round that is under way.
#[derive(Default)]
struct Round {
    /// The orders whose documents it has supplied.
    supplied: BTreeSet<Digest>,
    /// The nights that it has attended to, each with its order.
    attended: BTreeSet<(Digest, String)>,
    remarks: BTreeMap<String, Remark>,
    chore: Option<ChoreResult<()>>,
}

/// What lasts from one round to the next.
#[derive(Default)]
struct Attendance {
    /// By their orders and their names.
    nights: BTreeMap<(Digest, String), DueSession>,
    /// Why each order's own job cannot run under this roster, if it cannot.
    faults: BTreeMap<Digest, Memo<(), Option<Remark>>>,
    /// An order's terms and its tables, as far as the engine lacks them.
    documents: Memo<(Digest, [bool; 2]), Vec<Document>>,
}

/// Why a round goes on in a later turn.
enum Pause {
    Chore(ChoreResult<()>),
    /// The status does not show a command that it has given.
    Acted,
}

impl Delivered for SealedNames {
    fn has(&self, name: &str) -> bool {
        self.names.iter().rev().any(|own| own == name)
    }

    fn by_seal(&self) -> Vec<&String> {
        self.names.iter().collect()
    }
}

impl SealedNames {
    /// Takes up a listing, which only grows.
    fn follow(&mut self, listing: &[Listed]) {
        if listing.len() != self.names.len() {
            let mut results = Vec::from_iter(listing);
            results.sort_by_cached_key(|Listed { place, .. }| {
                (self.lineage.iter().rposition(|roster| *roster == place.roster), place.sequence)
            });
            self.names = results.into_iter().map(|result| result.name.clone()).collect();
        }
    }
}

impl OrderTask {
    pub fn set_orders(&mut self, orders: Arc<Orders>, host: Arc<dyn OrderHost>) {
        (self.given, self.seen) = (Some((orders, host)), None);
    }

    pub fn set_lineage(&mut self, lineage: Vec<Digest>) {
        self.sealed = SealedNames { lineage, names: Vec::new() };
    }

    /// Whether it has anything to do on this turn. A status takes long to make, and most turns need none.
    pub fn is_ready(&mut self, cx: &mut Cx, tasks: &Tasks) -> bool {
        if let Some(round) = &mut self.round {
            round.chore.take_if(|chore| chore.take().is_some());
            return round.chore.is_none();
        }
        let Some((orders, _)) = &self.given else { return false };
        let Some(seen) = &self.seen else { return true };
        if orders.documents.is_empty() {
            return false;
        }
        let is_ready = cx.now() >= self.next_round || has_news(cx, tasks, seen);
        if !is_ready {
            cx.wake_at(self.next_round);
        }
        is_ready
    }

    /// Takes a round as far as it goes on this turn. The party has caught up, and `status` is of this very moment.
    pub fn advance(&mut self, cx: &mut Cx, tasks: &mut Tasks, status: Arc<Status>) {
        let Some((orders, host)) = &self.given else { return };
        let round = self.round.get_or_insert_with(|| {
            self.seen = Some(status.clone());
            Round::default()
        });
        self.sealed.follow(tasks.results.listing());
        let view = OrderView {
            status: &status,
            identity: Some(cx.identity),
            orders,
            results: &self.sealed,
            now_s: cx.clock.unix.as_secs(),
        };
        let approvals = &mut self.approvals;
        let turn = &mut Turn { cx, tasks, host, status: &status, has_acted: false, approvals };
        let mut given = view.given().into_values();
        match given.try_for_each(|order| self.attendance.attend(round, &view, turn, order.into())) {
            Err(Pause::Chore(chore)) => round.chore = Some(chore),
            Err(Pause::Acted) => cx.again(),
            Ok(()) => {
                self.attendance.nights.retain(|night, _| round.attended.contains(night));
                self.attendance.faults.retain(|order, _| orders.documents.contains_key(order));
                self.status =
                    report(&view, &self.status, std::mem::take(&mut round.remarks)).into();
                self.round = None;
                self.next_round = cx.now() + cx.wait(Wait::Round);
                if self.is_ready(cx, tasks) {
                    cx.again();
                }
            }
        }
    }
}

impl Attendance {
    /// Does what the round has yet to do for one order.
    fn attend(
        &mut self,
        round: &mut Round,
        view: &OrderView,
        turn: &mut Turn,
        order: Arc<StandingOrder>,
    ) -> Result<(), Pause> {
        let check_status = |turn: &Turn| if turn.has_acted { Err(Pause::Acted) } else { Ok(()) };
        if !round.supplied.contains(&order.digest()) {
            self.supply(view, turn, &order)?;
            round.supplied.insert(order.digest());
            check_status(turn)?;
        }
        let next = upcoming(view, &order);
        if !view.is_in_force(&order) {
            let objection = view.objection(&order);
            round.remarks.extend(objection.map(|cause| (next.name, Remark::error(cause))));
            return Ok(());
        }
        if let Some(word) = view.word_on_holidays(&order) {
            turn.cx.vote(crate::Vote::Series(order.prefix().into(), word));
        }
        for word in view.words_on_missed(&order) {
            // A word that is refused is said again in the next round.
            drop(turn.command(word));
        }
        check_status(turn)?;
        for due in due_nights(turn.cx, view, &order) {
            let key = (order.digest(), due.name.clone());
            if !round.attended.contains(&key) {
                let night = self.nights.entry(key.clone());
                let night = night.or_insert_with(|| DueSession::new(order.clone(), due));
                let remark = night.attend(view, turn).map_err(Pause::Chore)?;
                round.remarks.insert(key.1.clone(), remark);
                round.attended.insert(key);
                check_status(turn)?;
            }
        }
        // A publisher's tables are checked by all.
        if order.named.terms.publisher.is_none() {
            let fault = self.faults.entry(order.digest()).or_default().get(turn.cx, (), |cx| {
                let (host, proposal) = (turn.host.clone(), order.proposal(&next));
                let banks = Vec::from_iter(cx.identity.roster.names());
                Ok(move || Ok(host.fault(&proposal, &banks).as_ref().map(Remark::refusal)))
            });
            round.remarks.extend(awaiting(fault)?.map(|remark| (next.name, remark)));
        }
        Ok(())
    }

    /// Gives the engine those of an order's documents that it lacks. No peer may have them.
    fn supply(
        &mut self,
        view: &OrderView,
        turn: &mut Turn,
        order: &Arc<StandingOrder>,
    ) -> Result<(), Pause> {
        let is_missing = |digest: Digest| view.status.series.missing.contains(&digest);
        let lacks @ [lacks_terms, lacks_tables] =
            [is_missing(order.named.terms.digest), order.named.tables.is_some_and(is_missing)];
        if lacks_terms || lacks_tables {
            let own = order.clone();
            let encode = move || {
                let terms = lacks_terms.then(|| Document::of(&own.terms()));
                Ok(terms.into_iter().chain(own.tables().filter(|_| lacks_tables)).collect())
            };
            let documents = self.documents.get(turn.cx, (order.digest(), lacks), |_| Ok(encode));
            for document in awaiting(documents)? {
                // The status shows it as missing until this succeeds.
                drop(turn.command(series::Command::Keep(document)));
            }
        }
        self.documents.forget();
        Ok(())
    }
}

/// The answer of a chore that has no setbacks.
fn awaiting<T: Default>(answer: Result<T, Stop>) -> Result<T, Pause> {
    match answer {
        Err(Stop::Busy(chore)) => Err(Pause::Chore(chore)),
        answer => Ok(answer.unwrap_or_default()),
    }
}

/// Whether anything has changed that orders wait for. It takes next to no time, as it is asked on every turn.
fn has_news(cx: &Cx, tasks: &Tasks, seen: &Status) -> bool {
    let ledger = cx.ledger;
    let offers = ledger.approvals.iter().map(|(terms, _)| terms.proposal);
    let decisions = cx.decisions();
    !decisions.is_copy_of(&seen.decisions) && decisions != seen.decisions
        || !ledger.series.values().map(Arc::as_ptr).eq(seen.series.all.values().map(Arc::as_ptr))
        || !tasks.editor.missing().eq(&seen.series.missing)
        || !offers.eq(seen.approvals.iter().map(|offer| offer.proposal))
        || ledger.record.last_ended.back() != seen.last_ended.last()
}

/// The status after a round. It logs each new error.
fn report(
    view: &OrderView,
    old: &OrdersStatus,
    mut remarks: BTreeMap<String, Remark>,
) -> OrdersStatus {
    remarks.retain(|_, remark| *remark != Remark::default());
    for (session, remark) in &remarks {
        if let Some(cause) =
            remark.error.as_ref().filter(|_| old.remarks.get(session) != Some(remark))
        {
            tracing::warn!(session, cause, "the standing order cannot approve its session");
        }
    }
    let in_force = view.orders.documents.values().filter(|order| view.is_in_force(order));
    OrdersStatus { attended: in_force.map(|order| order.digest()).collect(), remarks }
}
