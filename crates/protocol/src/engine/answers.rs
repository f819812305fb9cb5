//! The engine's answers to its driver's questions, between two turns.

use super::{Engine, EngineState, tasks::Tasks};
use crate::{
    Delivery, Ledger, Limits, Offer, OwnBooks, Refusal, SessionId,
    decisions::{Decision, OwnDecisions, Subject},
    filers::{Barred, Counter, Entry},
    member::filing::Filings,
    records::Records,
    results::archive::Listed,
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::{Digest, Disk, PublicKey, Revision};
use tidewater_program::Plan;

impl Engine {
    /// Whether it still lacks the state that its epoch starts from.
    pub fn awaits_first_state(&self) -> bool {
        self.start.is_some()
    }

    /// The key that this state has for the log's coin. Without one, the log must be founded.
    pub fn coin(&self) -> Option<&tidewater_log::coin::Dealt> {
        self.coin.as_ref()
    }

    /// The records that this party holds.
    pub fn records(&self) -> &Records {
        &self.tasks.records
    }

    /// Whether this party has made the records of all its results.
    pub fn has_made_records(&self) -> bool {
        self.tasks.records.is_settled(&self.tasks.results)
    }

    /// Whether a receipt that this bank lacks for its book in a session may still come.
    pub fn may_regain_receipt(&self, session: &str) -> bool {
        let Tasks { records, results, .. } = &self.tasks;
        !self.shared.has_left()
            && (!results.has_result(session) || records.may_regain_receipt(results, session))
    }

    /// Whether every member has said that it lacks the readers' parts of a result.
    pub fn has_lost_annex(&self, place: crate::archive::Place) -> bool {
        self.tasks.results.has_lost_annex(place)
    }

    /// The earlier rosters with results that this party lacks, and that no member has.
    pub fn lost_rosters(&self) -> Vec<Digest> {
        self.tasks.results.lost_rosters()
    }

    /// The sessions whose results no member serves, and that this bank has not discarded. Each has a
    /// [time by which it had its result](crate::records::Records::had_result_by), if that is known.
    pub fn lost_results(&self) -> Vec<(String, Option<u64>)> {
        let (Tasks { records, results, .. }, members) = (&self.tasks, &self.shared.identity.roster);
        let dated = |(roster, name): (_, &String)| {
            (name.clone(), records.had_result_by(crate::records::Bucket::of(roster, name), members))
        };
        results.passed_over().filter(|it| !records.has_discarded(*it)).map(dated).collect()
    }

    /// Whether this party has its own records, and the results of this roster that they belong to.
    pub fn can_recover(&self) -> bool {
        self.tasks.records.is_current() && !self.tasks.results.is_behind(self.ledger())
    }

    /// The limits that it runs with.
    pub fn limits(&self) -> &Limits {
        &self.shared.limits
    }

    /// The ledger as far as this party has read the log.
    pub fn ledger(&self) -> &Ledger {
        &self.shared.ledger
    }

    /// This bank's decisions.
    pub fn decisions(&self) -> OwnDecisions {
        self.shared.io.outbox.own(self.ledger())
    }

    /// Whether the ledger has taken a posted decision, or why it never will. There is none while it is on its way.
    pub fn outcome(&self, subject: &Subject, posted: Decision) -> Option<Result<(), Refusal>> {
        self.shared.active.then(|| self.shared.io.outbox.outcome(self.ledger(), subject, posted))?
    }

    /// The header of a dealing in an open session, if this party has it. A liar forges from it.
    #[cfg(feature = "hooks")]
    pub fn header(
        &self,
        disk: &mut dyn Disk,
        session: SessionId,
        dealing: crate::DealingId,
    ) -> Option<tidewater_sharing::dealing::Header> {
        use crate::{avss::headers::Headers, kept::store::KeeperDisk};
        let keeper = self.ledger().keeper(session);
        match keeper.and_then(|keeper| self.ledger().kept.named(&keeper.session.terms.name)) {
            Some(night) => Headers::load(&mut KeeperDisk::of(disk, night), session, dealing),
            None => Headers::load(disk, session, dealing),
        }
    }

    /// The digest of the proposal that this bank has approved under a name, until it is finished.
    pub fn approved(&self, session: &str) -> Option<Digest> {
        self.tasks.desk.consent.approvals.get(session).map(|terms| terms.proposal)
    }

    /// The plan of a session that this bank has approved and that is not finished.
    pub fn plan(&self, session: &str) -> Option<Plan> {
        self.tasks.proposals.plan(self.tasks.desk.consent.approvals.get(session)?.proposal).cloned()
    }

    /// This bank's books for a session under any roster, and which of them counts.
    pub fn books(&self, disk: &mut dyn Disk, session: &str) -> OwnBooks {
        let EngineState { identity, ledger, active, .. } = &self.shared;
        let Tasks { records, results, .. } = &self.tasks;
        let books = Filings::load(disk, session).report(identity, ledger, results, *active, disk);
        let (decisions, subject) = (self.decisions(), Subject::Book(session.to_owned()));
        let open = ledger.session_named(session).filter(|open| !open.is_sealed());
        OwnBooks {
            decided: decisions.latest(&subject).map(|decision| decision.revision),
            is_unlogged: decisions.pending(&subject).is_some(),
            in_flight: open.and_then(|open| open.pending_of(identity.me)?.revision()),
            may_recover: books.counted.as_ref().is_some_and(|book| {
                !records.is_current() || records.has_opening(book.roster, session, book.input)
            }),
            may_regain_receipt: self.may_regain_receipt(session),
            ..books
        }
    }

    /// Whether the book that counts in a session has an offer's figures, under any revision.
    /// They are compared only for a sender that could repeat that book.
    pub fn counted_with(&self, disk: &mut dyn Disk, session: &str, offer: &Offer) -> bool {
        let EngineState { identity, ledger, .. } = &self.shared;
        Filings::load(disk, session).counted_with(
            identity,
            ledger,
            &self.tasks.results,
            offer,
            disk,
        )
    }

    /// A book of the owner's that was read with this proposal, under this engine's roster.
    pub fn offer(&self, proposal: Digest, revision: Revision, figures: Vec<i128>) -> Offer {
        Offer::new(self.shared.identity.roster.id(), proposal, revision, figures)
    }

    /// The result of a session, once it is delivered.
    pub fn delivery(&self, disk: &mut dyn Disk, session: &str) -> Option<Delivery> {
        self.tasks.results.delivery(disk, session)
    }

    /// Every result that this bank's client may see, of this roster and of earlier ones, in order.
    pub fn listing(&self) -> &[Listed] {
        self.tasks.results.listing()
    }

    /// The sessions with filers that this party works on, once a quorum has signed that they opened.
    pub fn counters(&self) -> Vec<Counter> {
        let ledger = self.ledger();
        let tasks = &self.tasks;
        let is_convict = ledger.record.convicts.contains_key(&self.shared.identity.me);
        let counter = |id: &SessionId| {
            let (session, carrier) = ledger.sessions.get(id).zip(tasks.carriers.get(id))?;
            Some(Counter {
                opened: tasks.receipts.opened.get(id)?.clone(),
                form: carrier.form.clone()?,
                hint: carrier.hint,
                disk: carrier.disk,
                is_open: session.takes_books() && !is_convict,
            })
        };
        tasks.works.keys().filter_map(counter).collect()
    }

    /// The key of every filer that this party has seen in a register or under a root.
    pub fn known_filers(&self) -> Arc<BTreeSet<PublicKey>> {
        self.tasks.results.roots.known_filers.clone()
    }

    /// Whether this party has the signed root of a session's seats.
    pub fn has_seats(&self, session: &str) -> bool {
        self.tasks.results.roots.has(session)
    }

    /// Whether a book with this entry may still come to count.
    pub fn admits(&self, session: SessionId, entry: &Entry) -> Result<(), Barred> {
        let session = self.ledger().sessions.get(&session).ok_or(Barred::Closed)?;
        session.admits(&self.ledger().record, self.limits(), entry)
    }

    /// How many more books this member could now carry in a session.
    pub fn places(&self, session: &crate::ledger::Session) -> usize {
        let identity = &self.shared.identity;
        session.places_of(self.limits(), identity.committee(), identity.me)
    }

    /// How long the filers' books that this party carries in a session have lately taken to complete.
    pub fn time_to_complete(&self, session: SessionId) -> std::time::Duration {
        self.tasks.carriers.get(&session).map(|carrier| carrier.usual).unwrap_or_default()
    }
}
