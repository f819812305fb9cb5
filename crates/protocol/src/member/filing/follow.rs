//! Follows the newest submission to its receipt, or to the reason why it gets none.

use super::{Commitment, Draft, Filings, State, counted::Counted};
use crate::{
    BookPosting,
    avss::Posted,
    context::cx::Cx,
    decisions::Subject,
    ledger::Session,
    results::{
        Results,
        archive::{OPENINGS, Opening},
        pad_seed,
    },
};
use tidewater_base::{Digest, PartySet};

impl Commitment {
    /// Saves what opens an input's label. The input may count although no receipt ever comes.
    pub(super) fn keep_opening(&self, cx: &mut Cx, proposal: Digest, posted: Posted) {
        let Posted { revision, version, header, .. } = posted;
        let posting = BookPosting { revision, version, header, label: self.label };
        let pad_seed = Digest(pad_seed(&cx.identity.secrets, cx.identity.roster.id(), proposal));
        if !OPENINGS.contains(cx.disk, &posted.digest()) {
            OPENINGS.put(
                cx.disk,
                &posted.digest(),
                &Opening { posting, salt: self.salt, pad_seed },
            );
        }
    }
}

impl Filings {
    /// Saves how the newest submission is dealt, before that is posted.
    pub fn record_dealing(&mut self, cx: &mut Cx, seeded: PartySet, header: Digest) {
        let dealt = Some((seeded, header));
        let Some(draft) = self.newest().copied().filter(|draft| draft.dealt != dealt) else {
            return;
        };
        self.set_draft(cx.disk, Draft { dealt, ..draft });
        let Draft { proposal, revision, version, label, .. } = draft;
        self.name_input(cx, proposal, Posted { revision, version, header, label });
    }

    /// Notes that the newest submission is this input.
    fn name_input(&mut self, cx: &mut Cx, proposal: Digest, posted: Posted) {
        let entry = self.saved.entries.last_mut().expect("it has a submission");
        if entry.input.replace(posted.digest()) != entry.input {
            entry.book.iter().for_each(|book| book.keep_opening(cx, proposal, posted));
            self.save(cx.disk);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        let session = cx.ledger.session_named(&self.name);
        if self.awaits_receipt() {
            let counted = self.counted(cx.identity, cx.ledger, results, cx.disk);
            if let Some(end) = self.end(cx, results, session, counted) {
                self.conclude(cx.disk, end);
            }
        }
        // Figures serve only to deal a book that counts, or may come to. A backup's are of no more use.
        let accepted = session.and_then(|it| it.accepted_of(cx.me)).map(|input| input.digest);
        let is_outdated = |draft: &Draft| match self.saved.entries.last().map(|own| own.state) {
            Some(State::Dealing | State::Late) => false,
            Some(State::Accepted) => accepted.is_some() && accepted != draft.digest(),
            _ => true,
        };
        if self.draft.as_ref().is_some_and(is_outdated) {
            self.erase_figures(cx.disk);
        }
    }

    /// What has become of the submission that is being dealt, if that is settled.
    fn end(
        &mut self,
        cx: &mut Cx,
        results: &Results,
        session: Option<&Session>,
        counted: Option<Counted>,
    ) -> Option<State> {
        let revision = self.dealing()?.revision;
        // A client that reads `Late` must be able to tell from its receipts which book counts.
        let awaits_receipt = counted.as_ref().is_some_and(|it| it.claim(cx).is_some());
        if let Some(counted) = counted {
            if counted.entry == Some(self.saved.entries.len() - 1) {
                counted.posted.into_iter().for_each(|it| self.name_input(cx, counted.proposal, it));
                return (!awaits_receipt).then_some(State::Accepted);
            }
            // An equal revision is another book's, which a lost disk dealt.
            if counted.revision.is_none_or(|standing| standing >= revision) {
                return Some(State::Replaced);
            }
        }
        let is_closed = session
            .map_or_else(|| results.is_finished(cx.ledger, &self.name), |it| !it.takes_books());
        if is_closed {
            return (!awaits_receipt).then_some(State::Late);
        }
        // The night has opened on other terms, and takes a book that is read with those.
        if session.zip(self.draft).is_some_and(|(it, draft)| draft.proposal != it.terms.proposal) {
            return Some(State::Withdrawn);
        }
        let logged = cx.decisions().logged(&Subject::Book(self.name.clone()));
        if logged.is_some_and(|it| it.ended && it.revision >= revision) {
            return Some(State::Withdrawn);
        }
        if self.decided(cx) > Some(revision) {
            return Some(State::Replaced);
        }
        let Some(draft) = self.draft else { return Some(State::Interrupted) };
        let session = session?;
        let is_pending =
            session.pending_of(cx.me).is_some_and(|it| Some(it.digest) == draft.digest());
        if !session.takes_revision(cx.me, revision) {
            return Some(State::Replaced);
        }
        if is_pending {
            self.deal_again_if_stuck(cx, session, draft);
        } else if !session.takes_header(cx.me, draft.purpose()) {
            // A lost disk has used its version. The dealing's randomness is new with the next.
            let Some(version) = session.next_version(cx.me) else {
                return Some(State::Interrupted);
            };
            self.set_draft(cx.disk, Draft { version, dealt: None, ..draft });
        }
        None
    }

    /// Has a pending correction dealt anew if it lacks places for its blobs. It then seeds the right parties.
    fn deal_again_if_stuck(&mut self, cx: &mut Cx, session: &Session, draft: Draft) {
        if session.pending_of(cx.me).is_some_and(|own| session.is_stuck(cx.committee, own))
            && let Some(version) = session.next_version(cx.me)
        {
            self.set_draft(cx.disk, Draft { version, dealt: None, ..draft });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Offer, Purpose,
        avss::{Motion, Slot},
        bench::{Bench, Station, set},
    };
    use tidewater_base::Revision;

    /// Bank 0 posts an input that parties 0 to 4 ack, and disperses it for these.
    fn post(
        bench: &mut Bench,
        version: u32,
        revision: Revision,
        parties: &[usize],
    ) -> crate::DealingId {
        let (purpose, seeded, header) = (Purpose::Input { version }, set(1..3), Digest::default());
        assert_eq!(
            bench.cast([0], Motion::Deal { purpose, seeded, header, label: header, revision }),
            None
        );
        let id = bench.session().pending_of(0).unwrap().id;
        bench.cast(0..5, Motion::Ack(id));
        let roots = parties.iter().map(|party| (*party, header)).collect();
        assert_eq!(bench.cast([0], Motion::Disperse(id, roots)), None);
        id
    }

    #[test]
    fn a_correction_that_has_not_seeded_its_drafts_holdouts_is_dealt_again() {
        let (mut bench, _) = Bench::with_proofs();
        bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(16);
        let first = post(&mut bench, 1, Revision::FIRST, &[6]);
        let blob = bench.session().avss.dealings[&first].dispersed[&6];
        bench.cast(0..5, Motion::Hold(first, set([6]), blob));
        bench.cast([5], Motion::Ack(first));

        let mut station = Station::new(&bench, 0);
        let mut filings = Filings::load(&mut station.disk, "night");
        station.turn(&bench, |cx, session| {
            let (roster, proposal) = (cx.identity.roster.id(), session.terms.proposal);
            filings.file(cx, Offer::new(roster, proposal, Revision::SECOND, vec![1])).unwrap();
            filings.record_dealing(cx, set(1..3), Digest::default());
        });
        post(&mut bench, 2, Revision::SECOND, &[5]);
        let draft = filings.draft.unwrap();
        station.turn(&bench, |cx, session| filings.deal_again_if_stuck(cx, session, draft));
        assert!(matches!(filings.newest(), Some(Draft { version: 3, dealt: None, .. })));
        assert_eq!(bench.session().dispersed_for_draft(0, Slot::Input(3)), set([6]));
    }
}
