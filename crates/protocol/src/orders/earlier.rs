//! Nights that have opened on an order's standing terms, which other terms have replaced since.
//!
//! The ledger then lists such a night no more, and no member need have the old terms' document. So the terms are
//! worked out from the night's own proposal, and compared by their digest.

use super::{order::StandingOrder, view::OrderView};
use crate::{
    Cutoff, Proposal,
    series::{StandingTerms, TermsId, split},
};
use tidewater_base::Digest;
use tidewater_program::kept::unbound;

impl OrderView<'_> {
    /// The standing terms that this order keeps to, and under which a night may have opened on this proposal
    /// although they are not in force.
    pub(super) fn earlier_terms(
        &self,
        order: &StandingOrder,
        night: &str,
        proposal: Digest,
    ) -> Vec<Digest> {
        let (Some(series), Some(identity)) = (self.series(order.prefix()), self.identity) else {
            return Vec::new();
        };
        let (decisions, t) = (&self.status.series.decisions, identity.committee().t());
        if series.night(night).is_some() || decisions.orders_for(night, proposal) <= t {
            return Vec::new();
        }
        // A proposal does not show who published its tables, nor within which limits. The calls do.
        let was_due_under = |digest: &Digest| {
            let terms = TermsId { digest: *digest, ..order.named.terms };
            terms.publisher.is_none() || decisions.callers(night, terms) > t
        };
        let kept_to = [order.named.terms.digest].into_iter().chain(order.previous);
        kept_to.filter(|digest| *digest != series.terms.digest).filter(was_due_under).collect()
    }
}

impl StandingOrder {
    /// Whether a proposal is one of its nights under one of these standing terms. It reads the whole job.
    pub(super) fn has_night_under(&self, terms: &[Digest], opened: &Proposal) -> bool {
        let night = self.calendar.named(&opened.name);
        let (prefix, publishing) = (self.prefix().into(), self.publishing.clone());
        let job = match publishing {
            Some(_) => split(&opened.job).0,
            None => unbound((*opened.job).clone()),
        };
        let shown = StandingTerms { prefix, job: job.into(), cold: opened.cold, publishing };
        night.is_some_and(|night| opened.cutoff == Cutoff::At(night.cutoff_unix_s))
            && terms.contains(&shown.id().digest)
    }
}
