//! The layout that a standing order keeps for its nights' books.
//!
//! Nobody watches a series' job, so its books are taken only with a layout. The ledger says whether the
//! bank has had an order and which, so no lost or restored disk lets a book in without one, or with an old one.

use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView},
    standing::{BETWEEN_LAYOUTS, Standing, former::FormerLayouts},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Revision};
use tidewater_program::{
    Declarations, Job, declarations,
    library::{level, split_currency, with_currency},
};
use tidewater_protocol::{
    Refusal,
    decisions::{Decision, Subject, Value},
    orders::{NightName, date_in},
};
use tidewater_tables::Layout;

pub(crate) const NAME: &str = "the layout";

/// What the ledger shows of a series.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Age {
    /// No bank has an order for its prefix.
    New,
    /// The series' first order is of this epoch, and so has named a currency.
    Young,
    /// The series may be from before terms named one.
    Old,
}

pub(crate) async fn age(hub: &Hub, prefix: String, wait: Duration) -> Result<Age, Problem> {
    hub.view_when(wait, |view| view.engine.active).await;
    let view = hub.view();
    if !view.engine.active {
        return Err(Problem::new(Code::Pending, view.inactive().message));
    }
    let is_night = |name: &String| date_in(name, &prefix).is_some();
    let roster = view.service()?.identity.roster.id();
    let has_run = view.results.iter().any(|it| it.roster != roster && is_night(&it.name))
        || view.engine.names.earlier().plain.keys().any(is_night);
    let subject = Subject::Order(prefix);
    let lowest = view.service()?.query(move |engine, _| {
        let orders = engine.ledger().decisions.rows().filter_map(|(_, row)| row.get(&subject));
        orders.filter(|it| it.in_force().is_some()).map(|it| it.revision).min()
    });
    Ok(match lowest.await? {
        None => Age::New,
        Some(revision) if has_run || revision == Revision::IMPORTED => Age::Old,
        Some(_) => Age::Young,
    })
}

/// Settles a new order's layout and currency: those of the request, or else those that it had.
pub(crate) fn declare(
    mut order: Standing,
    revision: Revision,
    age: Age,
    view: &NodeView,
) -> Result<Standing, Problem> {
    let prefix = &order.timetable.prefix;
    // An order that the ledger has replaced is a backup's. One that it never knew awaits confirmation.
    let unconfirmed =
        view.decision_on(prefix).is_none().then(|| view.given_orders().remove(prefix));
    let earlier = view.newest_order(prefix).cloned().or(unconfirmed.flatten());
    let age = if earlier.is_some() { Age::Old } else { age };
    if age == Age::New && NightName::of(&format!("{prefix}-2000-01-01")).stem() != prefix {
        return Err(Problem::invalid(
            "a date in a prefix would pass for each night's; leave it out",
        ));
    }
    let is_clearing = level(&order.job).is_some();
    let had = earlier.as_ref().and_then(|it| split_currency(&it.job.source).0);
    if is_clearing && had.is_some() && split_currency(&order.job.source).0.is_none() {
        let source = with_currency(&order.job.source, had);
        order.job = Job { source, ..Arc::unwrap_or_clone(order.job) }.into();
    }
    let layout = order.layout.take().or_else(|| earlier.as_ref()?.layouts().next().map(Into::into));
    let layout = layout.map(|text| Layout::parse(NAME, &text)).transpose()?;
    let lacks_currency = split_currency(&order.job.source).0.is_none();
    // Without a higher revision it replaces nothing, and is refused for that.
    let standing = view
        .decision_on(prefix)
        .filter(|it| !it.ended && it.revision < revision && earlier.is_none());
    if let Some(Decision { value: Value::Order(lost), .. }) = standing {
        let takes_books = !declarations(&order.job.source).is_ok_and(|it| it.is_query());
        let needs_terms = is_clearing && lacks_currency || order.timetable.until_agreed;
        if layout.is_none() && takes_books || needs_terms && order.terms().id() != lost.terms {
            let cause = "this disk lacks the order that this one takes its layout, currency or earlier terms \
                         from. Run `tidewater recover`, or give --layout and --currency, and no --until-agreed";
            return Err(Problem::new(Code::NotYet, cause));
        }
    }
    // Otherwise a quorum that left the currency out would open the series' nights without one.
    let is_lacking = (lacks_currency && age != Age::Old) || (layout.is_none() && age == Age::New);
    if is_clearing && is_lacking {
        return Err(Problem::invalid(match (lacks_currency, layout) {
            (true, Some(_)) => "a new series names its currency; give --currency, such as USD",
            (true, None) => {
                "a new series names its currency, and the layout of this bank's books; give --currency, \
                 such as USD, and the --layout that `tidewater layout new` makes from a usual book"
            }
            (false, _) => {
                "a new series needs the layout of this bank's books; give the --layout that `tidewater \
                 layout new` makes from a usual book"
            }
        }));
    }
    // A program that does not parse is refused for that.
    let declared = declarations(&order.job.source).ok();
    if let Some((layout, declared)) = layout.as_ref().zip(declared.as_ref()) {
        layout.check_terms(declared).map_err(Problem::invalid)?;
    }
    order.layout = layout.map(|layout| layout.to_string());
    order.request = Digest::of("tidewater 1 order request", &(order.request, &order.layout));
    // Nights have the earlier terms until the new are agreed, and one that is open keeps them.
    let mut kept = earlier.iter().flat_map(|it| it.layouts());
    let kept = kept.find(|text| declared.as_ref().is_some_and(|it| !fits(text, it)));
    if let Some((own, kept)) = order.layout.as_mut().zip(kept) {
        own.extend([BETWEEN_LAYOUTS, kept]);
    }
    Ok(order)
}

pub(crate) fn fits(layout: &str, declared: &Declarations) -> bool {
    Layout::parse(NAME, layout).is_ok_and(|it| it.check_terms(declared).is_ok())
}

/// The revision of the order of a session's series. Each has only ever had one layout.
pub(crate) fn order_revision(view: &NodeView, session: &str) -> Option<Revision> {
    Some(view.decision_on(&prefix_of(view, session)?)?.revision)
}

/// Whether the bank has approved a session itself, and not through its order.
pub(crate) fn is_approved_by_hand(view: &NodeView, session: &str) -> bool {
    let approval = view.engine.decisions.latest(&Subject::Approval(session.to_owned()));
    approval.is_some_and(|approval| approval.revision != Revision::BY_ORDER)
}

/// Whether the bank may have taken back a session's book, by leaving its approval. No restore hides that.
pub(crate) fn may_have_been_taken_back(view: &NodeView, session: &str) -> bool {
    let approval = view.engine.decisions.latest(&Subject::Approval(session.to_owned()));
    // An amendment's serial is 1.
    approval.is_some_and(|it| it.ended || it.revision != Revision::BY_ORDER && it.serial > 1)
}

/// A restored node's ledger may be as old as its orders, so it knows none until it has caught up.
pub(crate) fn check_orders_are_known(view: &NodeView, session: &str) -> Result<(), Problem> {
    match view.engine.active || NightName::of(session).date.is_none() {
        true => Ok(()),
        false => Err(Refusal::CatchingUp.into()),
    }
}

/// The prefix of this bank's order that a session belongs to.
fn prefix_of(view: &NodeView, session: &str) -> Option<String> {
    let listed = view.engine.decisions.all().filter_map(|(subject, decision)| match subject {
        // A cleared order's open nights go on, and the ledger does not show which those are.
        Subject::Order(prefix) if decision.has_stood() => Some(prefix.clone()),
        _ => None,
    });
    let prefixes = listed.chain(view.given_orders().into_keys());
    prefixes.filter(|prefix| date_in(session, prefix).is_some()).max_by_key(String::len)
}

/// Which of an order's layouts reads a session's books.
pub(crate) fn for_night(view: &NodeView, order: &Standing, session: &str) -> Option<String> {
    let plan = view.plans.get(session).map(|(_, plan)| plan);
    let is_unfit = |text: &&str| plan.is_some_and(|it| !fits(text, it.declarations()));
    let in_force = view.series(&order.timetable.prefix).map(|it| it.terms.digest);
    let kept = plan.and_then(|it| order.layout_until_agreed(it.job(), in_force));
    kept.or_else(|| order.layouts().min_by_key(is_unfit).map(Into::into))
}

/// The bank's last order for a session's series.
pub(crate) struct Series<'a> {
    session: &'a str,
    prefix: String,
    /// An upgrade's order has none until the ledger has taken it.
    decision: Option<Decision>,
    /// Its document, if this disk has that.
    pub order: Option<Arc<Standing>>,
}

impl<'a> Series<'a> {
    pub fn of(view: &NodeView, session: &'a str) -> Option<Self> {
        let prefix = prefix_of(view, session)?;
        let decision = view.decision_on(&prefix);
        let order = match decision {
            Some(it) => document(view, it).cloned(),
            None => view.given_orders().remove(&prefix),
        };
        Some(Self { session, prefix, decision, order })
    }

    pub fn former_layouts(&self) -> FormerLayouts {
        let imported = Decision::start(Revision::IMPORTED, Value::Nothing);
        FormerLayouts::of(self.decision.unwrap_or(imported), self.order.as_deref())
    }

    /// Holds a book back while a new layout is on its way to the ledger. A lost disk would leave no trace of that one.
    pub fn check_layout_is_confirmed(&self, view: &NodeView) -> Result<(), Problem> {
        let logged = view.engine.decisions.logged(&Subject::Order(self.prefix.clone()));
        let layout = |it| document(view, it).and_then(|order| for_night(view, order, self.session));
        match logged.filter(|it| it.has_stood()).zip(self.decision) {
            Some((logged, latest)) if layout(logged) != layout(latest) => Err(Problem::new(
                Code::NotYet,
                "a quorum has yet to record the order's new layout; wait, or give --layout with the book",
            )),
            _ => Ok(()),
        }
    }
}

/// The document that a decision on an order names, also if it has ended.
pub(crate) fn document(view: &NodeView, decision: Decision) -> Option<&Arc<Standing>> {
    view.orders.documents.get(&decision.value.digest()?)
}

/// The present layout of a session's series. A session of no series needs none.
pub(crate) fn of_series(view: &NodeView, session: &str) -> Result<Option<Layout>, Problem> {
    check_orders_are_known(view, session)?;
    let Some(Series { prefix, decision, order, .. }) = Series::of(view, session) else {
        return Ok(None);
    };
    let (code, cause) = match order.as_ref().map(|order| for_night(view, order, session)) {
        Some(Some(text)) => return Ok(Some(Layout::parse(NAME, &text)?)),
        Some(None) => (
            Code::Invalid,
            "its order has none. Make one from a usual book with `tidewater layout new`, and give it \
             to `schedule set --layout`, or with the book",
        ),
        // It has no record any more.
        None if decision.is_some_and(|it| it.ended) => {
            (Code::Invalid, "its order is cleared. Give --layout with the book")
        }
        None => (
            Code::NotYet,
            "this disk lacks its order. Run `tidewater recover`, or give --layout with the book",
        ),
    };
    Err(Problem::new(
        code,
        format_args!("{session} is of the series {prefix}, whose books need a layout, and {cause}"),
    ))
}
