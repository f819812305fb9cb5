//! Takes the bank's books, and follows them.

use super::Desk;
use crate::{
    Offer, Refusal, Reply, avss,
    context::cx::Cx,
    decisions::{Command, Subject},
    ledger::Session,
    member::{
        filing::{Filings, OwnRecords},
        proposals::Proposals,
    },
    results::Results,
    session::Motion,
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
        records: &impl OwnRecords,
    ) -> Result<u32, Refusal> {
        if let Some(closure) = self.closure(cx, &name) {
            return match self.filings.get_mut(&name) {
                Some(filings) => filings.repeat_when_closed(cx, results, &offer, closure),
                None => {
                    Filings::load(cx.disk, &name).repeat_when_closed(cx, results, &offer, closure)
                }
            };
        }
        let session = cx.ledger.session_named(&name);
        session.inspect(|it| cx.io.rest.wake(it.id));
        let shortfall = session.and_then(|it| self.shortfall(it)).cloned();
        let terms = self.consent.approvals.get(&name);
        let terms = terms.filter(|terms| session.is_none_or(|session| session.terms == **terms));
        let Some((terms, filings)) = terms.zip(self.filings.get_mut(&name)) else {
            // The ledger may have an approval whose terms this disk is still fetching.
            let is_fetching = |it: &Session| {
                !self.unfit.contains(&it.terms.proposal)
                    && cx.decisions().approvals().any(|own| own == (&name, it.terms.proposal))
            };
            return Err(if session.is_some_and(is_fetching) {
                Refusal::CatchingUp
            } else {
                Refusal::Unknown(name)
            });
        };
        if terms.kept.is_query {
            return Err(Refusal::Invalid(format!(
                "session {name:?} has no inputs, and takes no book"
            )));
        }
        // Figures go by position, so under other terms or members they would be another book.
        if (offer.roster, offer.proposal) != (cx.identity.roster.id(), terms.proposal) {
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
        if !cx.io.deals_unchecked {
            let checked = plan.check_figures(&offer.figures);
            checked.map_err(|error| Refusal::Invalid(error.to_string()))?;
        }
        if let Some(version) = filings.repeat_when_open(cx, results, &offer)? {
            return Ok(version);
        }
        if let Some(cause) = shortfall {
            return Err(Refusal::too_small(&name, &cause));
        }
        records.admit_book()?;
        filings.file(cx, offer)
    }

    /// Withdraws the book that waits for a night to open. The ledger decides that, as a backup may have it too.
    pub(super) fn withdraw_book(&mut self, cx: &mut Cx, name: &str) -> Result<Reply, Refusal> {
        if cx.ledger.names.contains(name) {
            return Err(Refusal::Conflict(format!("{name:?} has opened")));
        }
        let subject = Subject::Book(name.into());
        match cx.decisions().latest(&subject) {
            Some(_) => cx.decide(Command::End(subject)),
            None => Ok(Reply::Done),
        }
    }

    pub(super) fn follow_books(&mut self, cx: &mut Cx, results: &Results) {
        self.receipts.advance(cx, results, self.awake.iter().filter_map(|it| self.filings.get(it)));
        for name in &self.awake {
            self.filings.get_mut(name).into_iter().for_each(|it| it.advance(cx, results));
        }
        for session in cx.awake().filter(|session| !session.is_sealed()) {
            let filings = self.filings.get(&session.terms.name);
            // Only a lost disk leaves an input that nobody is dealing. Those that acked it would lack
            // it until the seal, or else it would complete after the bank was told that another counts.
            if let Some(pending) = session.pending_of(cx.me)
                && !filings.is_some_and(Filings::awaits_receipt)
            {
                cx.motion(session, avss::Motion::Retract(pending.id));
            }
            self.announce_book(cx, session);
        }
    }

    /// Tells the ledger of a book or pads that wait for disk, or whose night could lapse. It takes that back if the book goes.
    fn announce_book(&self, cx: &mut Cx, session: &Session) {
        if session.inputs_of(cx.me).iter().any(Option::is_some) {
            return;
        }
        let has_book = self.awaits_receipt(session)
            && (self.approves(&session.terms) || session.terms.kept.is_query);
        if has_book != session.waiting.contains(cx.me)
            && (!has_book
                || self.times(&session.terms.name).due.is_some()
                || session.is_overdue(cx.committee)
                || !cx.ledger.has_disk_for_book(cx.committee, session))
        {
            cx.motion(session, Motion::HasBook(has_book));
        }
    }
}
