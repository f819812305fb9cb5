//! Which tables count as reviewed. A review or a bank's own copy counts only under the terms that it was given for.

use super::{
    day::Day,
    rules::common,
    state::{Carried, Listed, Order, Publication, Series, TermsId},
};
use crate::decisions::Decisions;
use std::collections::BTreeSet;
use tidewater_base::{Digest, Revision};

/// A bank, its order's revision, and the tables that came with that order.
type Given<'a> = (&'a str, Revision, Digest);

impl Series {
    /// Whether the tables that came with this order of a bank's no longer count.
    pub fn has_spent(&self, bank: &str, revision: Revision) -> bool {
        self.spent.get(bank) >= Some(&revision)
    }

    /// The copies that count under the terms in force.
    pub(super) fn given<'a>(&self, decisions: &'a Decisions, prefix: &str) -> Vec<Given<'a>> {
        let counts = |(bank, revision, order): &(&str, Revision, Order)| {
            order.terms == self.terms && !self.has_spent(bank, *revision)
        };
        let orders = decisions.orders(prefix).filter(counts);
        orders.filter_map(|(bank, revision, it)| Some((bank, revision, it.tables?))).collect()
    }

    /// Ends the copies of some orders for good.
    pub(super) fn spend(
        &mut self,
        all: &Decisions,
        prefix: &str,
        is_meant: impl Fn(Order) -> bool,
    ) {
        let orders = all.orders(prefix).filter(|it| it.2.tables.is_some() && is_meant(it.2));
        self.spent.extend(orders.map(|(bank, revision, _)| (bank.to_owned(), revision)));
    }

    /// The banks that have reviewed a publication's tables, by its revision or with their own copies.
    pub fn reviewers(&self, decisions: &Decisions, prefix: &str, it: &Listed) -> BTreeSet<String> {
        reviewers(&self.given(decisions, prefix), it).map(Into::into).collect()
    }

    /// What other terms must know of the reviewed tables, if there are any.
    pub(super) fn carried_to(
        &self,
        terms: TermsId,
        decisions: &Decisions,
        prefix: &str,
        t: usize,
    ) -> Option<Carried> {
        self.reviewed.as_ref()?;
        Some(Carried {
            terms: self.carried.map_or(self.terms.digest, |it| it.terms),
            is_contested: self.carried.is_some_and(|it| it.is_contested)
                || self.contesters(terms, decisions, prefix) > t,
            before: None,
        })
    }

    /// How many banks have given other tables than the reviewed ones with these terms.
    fn contesters(&self, terms: TermsId, decisions: &Decisions, prefix: &str) -> usize {
        let reviewed = self.reviewed.as_ref().map(|it| it.tables);
        let copies = decisions.orders(prefix).filter(|it| it.2.terms == terms);
        copies.filter(|it| it.2.tables.is_some() && it.2.tables != reviewed).count()
    }

    /// Notes that a quorum has found carried tables fit for the terms in force.
    pub(super) fn confirm_carried(&mut self) {
        let terms = self.terms.digest;
        if let Some(old) = &mut self.carried {
            let before = match old.terms == terms {
                true => old.before,
                false => (!old.is_contested).then_some(old.terms),
            };
            *old = Carried { terms, is_contested: false, before };
        }
    }

    /// Has carried tables checked again, if they have become contested since they crossed.
    fn contest(&mut self, decisions: &Decisions, prefix: &str, t: usize) {
        if let Some(terms) = self.carried.and_then(|it| it.before)
            && self.contesters(self.terms, decisions, prefix) > t
        {
            self.carried = Some(Carried { terms, is_contested: true, before: None });
            self.former = self.version.take().map(|it| it.publication);
        }
    }

    pub(super) fn settle_reviews(&mut self, decisions: &Decisions, prefix: &str, t: usize) {
        self.take_back_holidays(prefix, t);
        let Some((new, is_by_copy)) = self.new_review(&self.given(decisions, prefix), t) else {
            return self.contest(decisions, prefix, t);
        };
        // Banks have given these since the terms changed, so they are newer than what came across.
        let is_unpublished = new.revision == Revision::UNPUBLISHED;
        if is_unpublished || is_by_copy && Some(new.revision) <= self.floor() {
            self.publications.iter_mut().for_each(|listed| listed.reviewers.clear());
            (self.version, self.former) = (None, None);
            self.forget_baseline();
        }
        let is_other = self.reviewed.as_ref().is_some_and(|old| old.tables != new.tables);
        // The publisher may publish any of these again, which must not revive their reviews.
        let older = self.publications.iter().filter(|it| it.publication.revision < new.revision);
        let older = self.publications.drain(..older.count()).map(|listed| listed.publication);
        let settled = older.chain(self.reviewed.replace(new.clone())).chain([new]);
        let (settled, terms) = (BTreeSet::from_iter(settled.map(|it| Some(it.tables))), self.terms);
        self.spend(decisions, prefix, |order| match order.terms == terms {
            true => is_unpublished || settled.contains(&order.tables),
            // A copy that waits for its terms must not undo a review that has come since.
            false => is_other,
        });
        self.carried = None;
    }

    /// The tables that t+1 banks have named, if that is news, and whether it took their copies.
    fn new_review(&self, given: &[Given], t: usize) -> Option<(Publication, bool)> {
        let own = self.reviewed.as_ref().filter(|_| self.carried.is_none());
        // A bank's own copy says nothing of the publisher's holidays.
        let copied = |revision, tables| {
            let holidays = self.reviewed.as_ref().map(|it| it.holidays.clone()).unwrap_or_default();
            (Publication { revision, tables, holidays }, true)
        };
        let listed = self.publications.iter().rfind(|it| reviewers(given, it).count() > t);
        let published = listed.map(|it| match it.reviewers.len() > t {
            true => (it.publication.clone(), false),
            false => copied(it.publication.revision, it.publication.tables),
        });
        // New terms need no publisher to begin with, and nor does a series whose tables do not fit.
        let unpublished = common(given.iter().map(|it| it.2), t + 1)
            .filter(|tables| own.is_none_or(|it| self.version.is_none() && it.tables != *tables));
        published
            .filter(|(it, _)| own != Some(it))
            .or_else(|| Some(copied(Revision::UNPUBLISHED, unpublished?)))
    }

    /// Only a review by revision takes a granted holiday back. The ledger has no clock, so otherwise the
    /// publisher could withdraw those that have passed since the last night, and give as many anew.
    fn take_back_holidays(&mut self, prefix: &str, t: usize) {
        let Some(at) = self.publications.iter().rposition(|it| it.reviewers.len() > t) else {
            return;
        };
        let last = self.last.as_ref().and_then(|night| Day::of_night(prefix, &night.name));
        let since = self.publications.range(at..).map(|it| &it.publication.holidays);
        self.granted.retain(|day| Some(*day) <= last || since.clone().any(|it| it.contains(day)));
    }
}

fn reviewers<'a>(given: &'a [Given], listed: &'a Listed) -> impl Iterator<Item = &'a str> {
    let copies = given.iter().filter(|(bank, _, tables)| {
        *tables == listed.publication.tables && !listed.reviewers.contains(*bank)
    });
    copies.map(|(bank, ..)| *bank).chain(listed.reviewers.iter().map(String::as_str))
}
