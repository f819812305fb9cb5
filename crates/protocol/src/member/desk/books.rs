//! Takes the bank's books, and follows them.

use super::Desk;
use crate::{
    Origin, Refusal, avss,
    context::cx::Cx,
    member::{
        filing::{Filings, Offer},
        proposals::Proposals,
    },
    results::Results,
};

impl Desk {
    /// Files a book, or finds the submission that it repeats, and returns the version.
    pub(super) fn submit(
        &mut self,
        cx: &mut Cx,
        proposals: &Proposals,
        results: &Results,
        name: String,
        offer: Offer,
    ) -> Result<u32, Refusal> {
        if let Some(closure) = self.closure(cx, &name) {
            let me = cx.me;
            let counted = results.accepted_input(&mut cx.view(), &name, me).map(|(_, input)| input);
            return Filings::load(cx.disk, &name).repeat_when_closed(&offer, counted, closure);
        }
        let session = cx.ledger.session_named(&name);
        let terms = self.orders.approvals.get(&name);
        let terms = terms.filter(|terms| session.is_none_or(|session| session.terms == **terms));
        let Some((terms, filings)) = terms.zip(self.filings.get_mut(&name)) else {
            return Err(Refusal::Unknown(name));
        };
        // Figures go by position, so under other terms or members they would be another book.
        let Origin { roster, proposal, .. } = offer.origin;
        if (roster, proposal) != (cx.identity.roster.id(), terms.proposal) {
            return Err(Refusal::OtherTerms(name));
        }
        if cx.ledger.record.convicts.contains_key(&cx.me) {
            return Err(Refusal::Conflict(
                "this bank was convicted of a bad dealing, and its inputs no longer count".into(),
            ));
        }
        let plan = proposals.plan(terms.proposal);
        let Some(plan) = plan.filter(|plan| plan.input_len() == offer.figures.len()) else {
            return Err(Refusal::Invalid(
                "the number of figures does not match the program".into(),
            ));
        };
        // A proof that fails is not zero-knowledge.
        if !self.unchecked {
            let checked = plan.check_figures(&offer.figures);
            checked.map_err(|error| Refusal::Invalid(error.to_string()))?;
        }
        if self.room.refuses(cx.ledger, &self.means, terms, &offer.figures) {
            return Err(Refusal::Conflict(format!(
                "this node has no disk for {name:?} beside the books of other sessions; cancel those \
                 that will not run, free some disk, or submit once they have ended"
            )));
        }
        filings.learn(cx, &self.earlier_trails);
        let version = filings.submit(cx, offer);
        // Another book may come before the next turn.
        self.room.weigh_own(cx, terms, plan, filings);
        version
    }

    pub(super) fn follow_books(&mut self, cx: &mut Cx, results: &Results) {
        for filings in self.filings.values_mut() {
            filings.learn(cx, &self.earlier_trails);
            filings.advance(cx, results);
        }
        self.lost_receipts.advance(cx, results);
        self.copies.advance(cx, results);
        // A restored node may not approve a session again before its secret changes.
        for (name, trails) in &cx.ledger.record.trails {
            if cx.thorough && trails.contains_key(&cx.me) && !self.filings.contains_key(name) {
                Filings::load(cx.disk, name).learn(cx, &self.earlier_trails);
            }
        }
        for session in cx.ledger.sessions.values().filter(|session| !session.is_sealed()) {
            let filings = self.filings.get(&session.terms.name);
            // Only a lost disk leaves an input that nobody is dealing. Those that acked it would lack
            // it until the seal, or else it would complete after the bank was told that another counts.
            if let Some(pending) = session.pending_of(cx.me)
                && !filings.is_some_and(Filings::awaits_receipt)
            {
                cx.motion(session, avss::Motion::Retract(pending.id));
            }
        }
    }
}
