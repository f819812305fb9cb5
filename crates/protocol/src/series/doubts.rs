//! What a series from release 5 cannot be trusted with.
//!
//! That release let reviews and copies outlive their terms, and later commands wipe out every trace of that.
//! So a review crosses only if the state proves that it was given under the terms in force. A node does
//! not stage this release until it does, so no night waits for another.

use super::state::{Order, Publication, Series, Signer};
use crate::decisions::Decisions;
use tidewater_base::{Committee, Revision};

impl Series {
    /// The series without all that is in doubt. A quorum checks the rest again.
    pub(crate) fn without_doubts(mut self, decisions: &Decisions, prefix: &str) -> Self {
        let (orders, t) = (Vec::from_iter(decisions.orders(prefix)), committee(decisions).t());
        let is_in_doubt = self.is_in_doubt(decisions, prefix);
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
        if is_in_doubt || terms.publisher.is_none() {
            (self.reviewed, self.carried, self.former) = (None, None, None);
            self.publications.iter_mut().for_each(|listed| listed.reviewers.clear());
        }
        self
    }

    /// Whether its nights open now, and would wait for a review after the switch.
    pub(crate) fn would_stop(&self, decisions: &Decisions, prefix: &str) -> bool {
        let orders = decisions.orders(prefix);
        let followers = orders.filter(|it| it.2.terms.publisher == self.terms.publisher);
        self.version.is_some()
            && followers.count() > committee(decisions).t()
            && self.is_in_doubt(decisions, prefix)
    }

    fn is_in_doubt(&self, decisions: &Decisions, prefix: &str) -> bool {
        let Some(Publication { revision, tables, .. }) = self.reviewed else { return false };
        let quorum_has = |holds: &dyn Fn(Revision, Order) -> bool| {
            let agreed = decisions.orders(prefix).filter(|it| it.2.terms == self.terms);
            agreed.filter(|it| holds(it.1, it.2)).count() >= committee(decisions).quorum()
        };
        // The nights end with their terms, so a review that came after one of them came under these.
        let follows_a_night =
            self.nights.iter().any(|it| it.revision < revision || it.tables[1] != tables);
        // No earlier orders could name this publisher. Imported ones could name only a member.
        let first = match self.terms.publisher {
            Some(Signer::Key(_)) => Revision::FIRST,
            _ => Revision::IMPORTED,
        };
        let has_first_terms = revision >= first && quorum_has(&|own, _| own == first);
        !(follows_a_night || has_first_terms || quorum_has(&|_, it| it.tables == Some(tables)))
    }
}

/// The state names no roster, but each bank that has staged or ordered anything has a row.
fn committee(decisions: &Decisions) -> Committee {
    Committee { n: decisions.rows().count().max(1) }
}
