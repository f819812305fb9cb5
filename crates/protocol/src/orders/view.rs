//! Which of a bank's orders stand, and which series they follow.
//!
//! The disk has only documents. The ledger has the digest of the one in force for each prefix, so a
//! backup's order is just a document that it does not name.

use super::{api::Orders, order::StandingOrder};
use crate::{
    Status, Usage,
    decisions::{Decision, Subject},
    series::{self, Day, Series, Signer},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Identity, Revision};

/// The results that a bank has, of this roster and of earlier ones.
pub trait Delivered {
    /// Whether a session of this name has one.
    fn has(&self, name: &str) -> bool;
    /// The names of the sessions that have one, in the order of their seals.
    fn by_seal(&self) -> Vec<&String>;
}

/// All that a bank's orders go by, at one moment. The engine and the node's API each make their own.
#[derive(Clone, Copy)]
pub struct OrderView<'a> {
    /// The engine's status.
    pub status: &'a Status,
    /// The bank in the roster in service. During a switch there is none.
    pub identity: Option<&'a Identity>,
    /// The orders on its disk.
    pub orders: &'a Orders,
    /// Its results.
    pub results: &'a dyn Delivered,
    /// The time, in seconds since the Unix epoch.
    pub now_s: u64,
}

impl<'a> OrderView<'a> {
    pub(super) fn bank(&self) -> Option<&'a str> {
        self.identity.map(|identity| identity.roster.cards()[identity.me].name.as_str())
    }

    /// The bank's last decision on a prefix, in the ledger or on its way there.
    pub fn decision_on(&self, prefix: &str) -> Option<Decision> {
        self.status.decisions.latest(&Subject::Order(prefix.to_owned()))
    }

    /// Whether an order is the last that the bank gave for its prefix.
    fn is_newest(&self, order: &StandingOrder) -> bool {
        self.decision_on(order.prefix()).and_then(Decision::in_force) == Some(order.digest())
    }

    /// Whether this order approves nights. None of a prefix does while a change of it is on its way.
    pub fn is_in_force(&self, order: &StandingOrder) -> bool {
        let (decisions, subject) = (&self.status.decisions, order.subject());
        self.status.active
            && decisions.in_force(&subject) == Some(order.digest())
            && decisions.pending(&subject).is_none()
    }

    /// Whether this order waits for the ledger.
    pub fn is_pending(&self, order: &StandingOrder) -> bool {
        let pending = self.status.decisions.pending(&order.subject());
        pending.and_then(Decision::in_force) == Some(order.digest())
    }

    /// Whether the ledger is known not to name this order.
    pub fn is_outdated(&self, order: &StandingOrder) -> bool {
        self.status.active && !self.is_newest(order) && !self.is_pending(order)
    }

    /// Why an order approves nothing until it is set again, if so.
    pub fn objection(&self, order: &StandingOrder) -> Option<String> {
        let prefix = order.prefix();
        self.is_outdated(order).then(|| match self.decision_on(prefix) {
            Some(standing) => format!(
                "the bank has replaced this order, which a restore has brought back, so it approves \
                 nothing. Run `tidewater recover`, or set it again with a `--revision` above {}",
                standing.revision
            ),
            None => format!(
                "this order is from before the upgrade and may be a backup's, so it approves nothing. \
                 Confirm it with `tidewater schedule set {prefix}` and today's file, or clear it"
            ),
        })
    }

    /// The order that users see for each prefix that has not been cleared, with its series' holidays. If the disk
    /// lacks the bank's newest, it is the one that the disk has, so that the status can say which nights go unapproved.
    pub fn given(&self) -> BTreeMap<String, StandingOrder> {
        let documents = self.orders.documents.values();
        let mut shown = Vec::from_iter(
            documents.filter(|order| !self.status.decisions.has_ended(&order.subject())),
        );
        shown.sort_by_key(|order| (self.is_newest(order), order.set_unix_ms));
        let with_holidays = |order: &StandingOrder| {
            let published = self.published_holidays(order);
            let mut order = order.clone();
            order.calendar.holidays.extend(published.into_iter().map(Day::date));
            (order.prefix().to_owned(), order)
        };
        shown.into_iter().map(|order| with_holidays(order)).collect()
    }

    /// The holidays that an order has from its series.
    pub fn published_holidays(&self, order: &StandingOrder) -> BTreeSet<Day> {
        let on = |series: &Series| series.holidays_on(order.calendar.first_day_to_come(self.now_s));
        self.followed(order).map(on).unwrap_or_default()
    }

    /// The bank's word on the holidays that its series has withdrawn before they passed, if the ledger lacks that.
    pub(super) fn word_on_holidays(&self, order: &StandingOrder) -> Option<series::Vote> {
        let date = order.calendar.first_day_to_come(self.now_s);
        self.series(order.prefix())?.first_withdrawn(self.bank()?, date).map(series::Vote::ToCome)
    }

    /// The series of a prefix, if the ledger has one.
    pub fn series(&self, prefix: &str) -> Option<&'a Series> {
        self.status.series.all.get(prefix).map(|series| &**series)
    }

    /// The series, if this order approves nights under its standing terms.
    pub fn followed(&self, order: &StandingOrder) -> Option<&'a Series> {
        self.series(order.prefix()).filter(|series @ Series { terms, .. }| {
            let own = self.bank().zip(self.decision_on(order.prefix()));
            let is_waiting = own.is_none_or(|(bank, own)| !series.has_left(bank, own.revision));
            *terms == order.named.terms
                || Some(terms.digest) == order.previous && is_waiting
                || terms.publisher.is_some() && terms.publisher == self.old_leader(order)
        })
    }

    /// The member that the banks followed, if this is one of their orders from before standing terms. Those
    /// had limits of their own, and the followed member's named nobody. So they need not agree.
    pub(super) fn old_leader(&self, order: &StandingOrder) -> Option<Signer> {
        self.decision_on(order.prefix()).filter(|own| own.revision == Revision::IMPORTED)?;
        order.named.terms.publisher.or(self.as_followed(order.prefix()))
    }

    /// This bank as a publisher, if so many orders name it that no other terms can have a quorum.
    pub fn as_followed(&self, prefix: &str) -> Option<Signer> {
        let (me, t) = (Some(Signer::member(self.bank()?)), self.identity?.committee().t());
        let orders = self.status.series.decisions.orders(prefix);
        me.filter(|_| orders.filter(|(.., order)| order.terms.publisher == me).count() > t)
    }

    /// Whether a session of this name has a result, or has opened under the roster in service. Two
    /// quorums share an honest member, so one that has opened since an upgrade had not before it.
    pub fn has_run(&self, name: &str) -> bool {
        self.results.has(name) || self.status.names.has_opened(name)
    }

    /// Whether this bank has cancelled a session, or a quorum has ended it.
    pub fn is_cancelled(&self, name: &str) -> bool {
        self.status.has_cancelled(name) || self.ending(name).is_some()
    }

    /// How a session ended, if it did before its seal.
    pub fn ending(&self, name: &str) -> Option<crate::Ending> {
        let is_here = || self.status.session(name).is_some() || self.results.has(name);
        self.status.names.ending(name).filter(|_| !is_here())
    }

    /// Whether a standing order goes on with the night after this one.
    pub fn is_passed_over(&self, name: &str) -> bool {
        let is_listed = self.status.names.earlier().usage(name) == Some(Usage::Interrupted);
        // None is sure to be interrupted until every result from before the upgrade is here.
        let is_interrupted = (is_listed || self.orders.interrupted.contains(name))
            && self.status.active
            && self.status.awaited.is_empty()
            && !self.has_run(name);
        self.is_cancelled(name) || self.results.has(name) || is_interrupted
    }
}
