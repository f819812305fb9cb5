//! What a series from release 5 cannot be trusted with.
//!
//! That release let reviews and copies outlive their terms, and its state does not say where reviewed tables
//! came from. So a review ends here if one of those faults could have left it, and nights wait for another.

use super::state::{Order, Publication, Series};
use crate::decisions::Decisions;
use tidewater_base::Revision;

impl Series {
    /// The series without all that is in doubt. A quorum checks the rest again.
    pub(crate) fn without_doubts(mut self, decisions: &Decisions, prefix: &str) -> Self {
        let orders = Vec::from_iter(decisions.orders(prefix));
        // The state names no roster.
        let t = orders.len().saturating_sub(1) / 3;
        // So few may be those that stayed when a quorum went back to earlier terms.
        for (bank, revision, own) in orders.iter().filter(|it| it.2.terms != self.terms) {
            if orders.iter().filter(|it| it.2.terms == own.terms).count() <= t {
                self.had_quorum.insert(bank.to_string(), *revision);
            }
        }
        let terms = self.terms;
        self.spend(decisions, prefix, |order| order.terms != terms);
        self.former = self.version.take().map(|it| it.publication).or(self.former.take());
        let last = self.last.as_ref().map(|night| &night.name);
        self.nights.retain(|night| Some(&night.name) <= last);
        // Every carrier may have lost them.
        self.publications.iter_mut().for_each(|listed| listed.carriers.clear());
        let is_in_doubt = self.reviewed.as_ref().is_some_and(|it| self.is_in_doubt(it, &orders, t));
        if is_in_doubt || terms.publisher.is_none() {
            (self.reviewed, self.carried, self.former) = (None, None, None);
            self.publications.iter_mut().for_each(|listed| listed.reviewers.clear());
        }
        self
    }

    fn is_in_doubt(
        &self,
        reviewed: &Publication,
        orders: &[(&str, Revision, Order)],
        t: usize,
    ) -> bool {
        let agreed = orders.iter().filter(|it| it.2.terms == self.terms);
        if reviewed.revision == Revision::IMPORTED {
            // They may be an earlier publisher's, or copies from before a later review.
            let copies = agreed.filter(|it| it.2.tables == Some(reviewed.tables));
            let imported = copies.clone().filter(|it| it.1 == Revision::IMPORTED).count();
            let is_published =
                self.publications.iter().any(|it| it.publication.tables == reviewed.tables);
            return !is_published && imported <= t && copies.count() < orders.len() - t;
        }
        // A review by revision had the copies ignored that came with later terms.
        let is_listed = |tables| self.publications.iter().any(|it| it.publication.tables == tables);
        let ignored = agreed.filter(|(bank, _, order)| match order.tables {
            Some(tables) => tables != reviewed.tables && !is_listed(tables),
            None => self.spent.contains_key(*bank),
        });
        let is_by_copy = self.listed(reviewed.revision).is_some_and(|it| it.reviewers.len() <= t);
        !is_by_copy && ignored.filter(|it| it.1 != Revision::IMPORTED).count() > t
    }
}
