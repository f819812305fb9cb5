//! The layout that a standing order keeps for its nights' books.
//!
//! Nobody watches a series' job, so its books are taken only with a layout. The ledger says whether the
//! bank has had an order and which, so no lost or restored disk lets a book in without one, or with an old one.

use crate::{
    api::{Code, Problem, Resent},
    hub::{Hub, View},
    results,
    series::{Series, date_in},
    standing::{BETWEEN_LAYOUTS, Standing},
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
};
use tidewater_tables::Layout;

const NAME: &str = "the layout";

/// What the ledger shows of a series.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Age {
    /// No bank has an order for its prefix.
    New,
    /// Its first order is of this epoch, and so has named a currency.
    Young,
    /// It may be from before terms named one.
    Old,
}

pub(crate) async fn age(hub: &Hub, prefix: String, wait: Duration) -> Result<Age, Problem> {
    hub.view_when(wait, |view| view.engine.active).await;
    let view = hub.view();
    if !view.engine.active {
        return Err(Problem::new(Code::Pending, Refusal::CatchingUp));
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
    view: &View,
) -> Result<Standing, Problem> {
    let prefix = &order.timetable.prefix;
    // An order that the ledger has replaced is a backup's. One that it never knew awaits confirmation.
    let unconfirmed =
        view.decision_on(prefix).is_none().then(|| view.given_orders().remove(prefix));
    let earlier = view.newest_order(prefix).cloned().or(unconfirmed.flatten());
    let age = if earlier.is_some() { Age::Old } else { age };
    if age == Age::New && Series::of(&format!("{prefix}-2000-01-01")).stem() != prefix {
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

fn fits(layout: &str, declared: &Declarations) -> bool {
    Layout::parse(NAME, layout).is_ok_and(|it| it.check_terms(declared).is_ok())
}

/// What has become of an earlier book of the same revision.
#[derive(Clone, Copy, Default)]
pub(crate) enum Earlier {
    /// There was none.
    #[default]
    Nothing,
    /// It counts, or is being dealt.
    Standing(Revision),
    /// It was interrupted, withdrawn or lost with a disk, so this one is filed anew.
    Lapsed {
        revision: Revision,
        /// What its job knows of it.
        resent: Resent,
        is_withdrawn: bool,
    },
}

/// The layout for a session's book that comes with none. A session of no series needs none.
///
/// The order may have a new layout since an earlier book of this revision was read, and the same file may then
/// give other figures. So a repeat and a resent book get the earlier layout. If the node cannot tell which of
/// the two is meant, it refuses the book.
pub(crate) fn of_night(
    hub: &Hub,
    view: &View,
    session: &str,
    (terms, declared): (Digest, &Declarations),
    earlier: Earlier,
) -> Result<Option<Layout>, Problem> {
    let noted = results::noted_layouts(hub, session)?;
    let parse = |text: &str| Ok(Some(Layout::parse(NAME, text)?));
    let present = of_series(view, session);
    match earlier {
        Earlier::Standing(revision) => {
            if let Some((_, text)) = noted.iter().rfind(|(book, _)| *book == (terms, revision)) {
                return parse(text);
            }
        }
        // A sealed night files nothing.
        _ if view.is_sealed(session) => {}
        Earlier::Nothing => {}
        Earlier::Lapsed { revision, resent, is_withdrawn } => {
            let is_resent = resent == Resent::Same;
            let Some(((first_terms, _), text)) = noted.iter().rfind(|(book, _)| book.1 == revision)
            else {
                let present = present?;
                let is_unchanged = |order: Revision| match resent {
                    Resent::Restarted(Some(then)) => order.get() == then,
                    // A bank that approved the night by hand may have had no order when it filed.
                    _ => order <= Revision::FIRST && !is_approved_by_hand(view, session),
                };
                let is_known = present.is_none()
                    || order_revision(view, session).is_some_and(is_unchanged)
                    || results::has_noted_revision(hub, session, revision)?;
                let cause = "this disk has lost the layout that first read it, and the order has changed \
                             since it was first set. Run `tidewater recover` if you have not";
                return if is_known { Ok(present) } else { Err(unclear(revision, cause)) };
            };
            // A bank withdraws a book in order to file it in another way.
            let is_taken_back = is_withdrawn && *first_terms == terms;
            if is_resent && !is_taken_back && fits(text, declared) {
                return parse(text);
            }
            let present = present?;
            let is_same = present.as_ref().is_some_and(|layout| layout.to_string() == *text);
            if is_same || is_taken_back && !is_resent {
                return Ok(present);
            }
            return Err(unclear(
                revision,
                "it was first read with a layout that the order no longer has",
            ));
        }
    }
    match present {
        Ok(None) | Err(_) if view.result(session).is_some() => {
            noted.last().map_or(Ok(None), |(_, text)| parse(text))
        }
        present => present,
    }
}

/// The refusal for a book that two layouts could read.
fn unclear(revision: Revision, cause: &str) -> Problem {
    Problem::invalid(format_args!(
        "revision {revision} of this book was filed before and came to nothing, and {cause}. Give --layout \
         with the book, or a higher --revision to have the order's present layout read it"
    ))
}

/// The revision of the order of a session's series. Each has only ever had one layout.
pub(crate) fn order_revision(view: &View, session: &str) -> Option<Revision> {
    Some(view.decision_on(&prefix_of(view, session)?)?.revision)
}

/// Whether the bank has approved a session itself, and not through its order.
fn is_approved_by_hand(view: &View, session: &str) -> bool {
    let approval = view.engine.decisions.latest(&Subject::Approval(session.to_owned()));
    approval.is_some_and(|approval| approval.revision != Revision::IMPORTED)
}

/// A restored node's ledger may be as old as its orders, so it knows none until it has caught up.
pub(crate) fn check_orders_are_known(view: &View, session: &str) -> Result<(), Problem> {
    match view.engine.active || Series::of(session).date.is_none() {
        true => Ok(()),
        false => Err(Refusal::CatchingUp.into()),
    }
}

/// The prefix of this bank's order that a session belongs to.
fn prefix_of(view: &View, session: &str) -> Option<String> {
    let listed = view.engine.decisions.all().filter_map(|(subject, decision)| match subject {
        // A cleared order's open nights go on, and the ledger does not show which those are.
        Subject::Order(prefix) if decision.has_stood() => Some(prefix.clone()),
        _ => None,
    });
    let prefixes = listed.chain(view.given_orders().into_keys());
    prefixes.filter(|prefix| date_in(session, prefix).is_some()).max_by_key(String::len)
}

fn of_series(view: &View, session: &str) -> Result<Option<Layout>, Problem> {
    check_orders_are_known(view, session)?;
    let Some(prefix) = prefix_of(view, session) else { return Ok(None) };
    let order = match view.decision_on(&prefix) {
        Some(it) => it.value.digest().and_then(|it| view.orders.documents.get(&it)).cloned(),
        None => view.given_orders().remove(&prefix),
    };
    let declared = view.plans.get(session).map(|(_, plan)| plan.declarations());
    let is_unfit = |text: &&str| declared.is_some_and(|it| !fits(text, it));
    let (code, cause) = match order.as_ref().map(|order| order.layouts().min_by_key(is_unfit)) {
        Some(Some(text)) => return Ok(Some(Layout::parse(NAME, text)?)),
        Some(None) => (
            Code::Invalid,
            "its order has none. Make one from a usual book with `tidewater layout new`, and give it \
             to `schedule set --layout`, or with the book",
        ),
        // It has no record any more.
        None if view.decision_on(&prefix).is_some_and(|it| it.ended) => {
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
