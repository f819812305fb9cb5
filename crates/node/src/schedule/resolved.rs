//! Completes a request for an order from the order that it replaces, before anybody judges it.
//!
//! That one value is previewed, checked, confirmed and stored. Its digests bind the answer to what was shown.

use super::request::{Asked, counts_its_tables};
use crate::{
    api::{Code, Problem},
    hub::NodeView,
    layouts::{self, Age},
    standing::{Consent, Standing, mark_of},
};
use std::sync::Arc;
use tidewater_base::{Digest, Revision};
use tidewater_program::library::level;
use tidewater_protocol::decisions::Command;

impl Asked {
    /// The order with all that it takes from the present one: currency, layout, earlier terms and consent.
    pub fn resolve(
        &self,
        revision: Revision,
        age: Age,
        view: &NodeView,
    ) -> Result<Standing, Problem> {
        Ok(self.complete(layouts::declare(self.order.clone(), revision, age, view)?, view))
    }

    /// The same for a preview, which has no revision. Setting the order says what is wrong with its layout.
    pub fn foresee(&self, view: &NodeView) -> Standing {
        self.resolve(Revision::FIRST, Age::Old, view)
            .unwrap_or_else(|_| self.complete(self.order.clone(), view))
    }

    fn complete(&self, mut order: Standing, view: &NodeView) -> Standing {
        let present = view.newest_order(&order.timetable.prefix);
        let followed = present.and_then(|it| view.followed(it)).map(|series| series.terms.digest);
        order.previous = followed
            .or(present.map(|it| it.named.terms.digest))
            .filter(|_| order.timetable.until_agreed);
        order.gives_tables = counts_its_tables(&order, view);
        let order = order.hashed();
        let had = present.map(|it| it.consent()).unwrap_or_default();
        // The consent to the terms that it keeps to must not give way to that of an order which never had a night.
        let replaced = present.filter(|it| {
            let is_kept_to = order.previous.is_none_or(|terms| terms == it.named.terms.digest);
            had.own && it.named.terms != order.named.terms && is_kept_to
        });
        let has_same_terms = present.is_some_and(|it| it.named.terms == order.named.terms);
        let consent = Consent {
            // No output of the clearing job needs it.
            own: self.has_consent && level(&order.job).is_none() || had.own && has_same_terms,
            earlier: replaced.map_or(had.earlier, |it| mark_of(&it.job.source)),
        };
        Standing { salt: consent.marking(order.salt), ..order }
    }

    /// What the request comes to: the resolved order, or else the one that it has already set under this revision.
    pub fn outcome(&self, resolved: Standing, revision: Revision, view: &NodeView) -> Standing {
        let standing = view.decision_on(&resolved.timetable.prefix);
        match self.source.repeated(&resolved, view) {
            // Its holidays may have been amended since.
            Some(set) if standing.is_some_and(|it| it.revision == revision) => {
                Standing { timetable: resolved.timetable, ..Standing::clone(set) }
            }
            _ => resolved,
        }
    }

    /// The order to store and the decision on it, if the request still comes to what was `judged`.
    pub fn decide(
        &self,
        judged: Digest,
        (revision, is_owner, age): (Revision, bool, Age),
        view: &NodeView,
        now_ms: u64,
    ) -> Result<(Arc<Standing>, Command), Problem> {
        let resolved = self.resolve(revision, age, view)?;
        let (order, command) = self.source.apply(&resolved, (revision, is_owner), view, now_ms)?;
        match self.source.changes_only_holidays() || order.as_judged() == judged {
            true => Ok((order, command)),
            false => Err(changed()),
        }
    }
}

/// The answer to a request that no longer comes to the order that was shown.
pub(crate) fn changed() -> Problem {
    let cause = "what this request comes to has changed since it was shown, so the order was not set; read it again";
    Problem::new(Code::Conflict, cause)
}

impl Standing {
    /// The digest of all that a preview shows, beside the request's own timetable. It leaves out the layout, at which
    /// a token that may not read it could test guesses.
    pub fn as_shown(&self) -> Digest {
        let shown = (self.named.terms, self.named.tables, self.previous);
        Digest::of("tidewater 7 order as shown", &shown)
    }

    /// The same with its layout and its consent.
    pub fn as_judged(&self) -> Digest {
        let judged = (self.as_shown(), self.layouts().next(), self.consent());
        Digest::of("tidewater 7 order as judged", &judged)
    }
}
