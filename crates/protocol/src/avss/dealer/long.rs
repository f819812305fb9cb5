//! Serving this bank's long book. The dealer keeps no Δ, and computes each [piece](super::pieces) when it is asked for.
//!
//! A piece leaves only if it is in its asker's list, and a list is used only if the header names it. A
//! miscomputed piece would show its asker a difference under the pad of the true one.

use super::{
    Dealer, Draft, DraftPhase, LongBook,
    input::Input,
    pieces::{PieceDelivery, compute},
    serve::{Own, dear},
};
use crate::{
    DealingId, Halt, Purpose,
    avss::{download::window, headers::Headers},
    context::{cx::Cx, serving::Serve, view::View, waits::Wait},
    ledger::{Dealing, Session},
    require,
};
use bytes::Bytes;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::Party;

impl Dealer {
    /// The list of the asker's Δ of a long book of this party's. It is empty if the figures are lost.
    pub(super) fn serve_list(
        &mut self,
        view: &mut View,
        (session, dealing): (&Session, &Dealing),
        (own, headers): (Own, &Headers),
        asker: Party,
    ) -> Serve {
        let is_this = |book: &&mut LongBook| book.header == dealing.header;
        if let Some(list) =
            self.long.as_mut().filter(is_this).and_then(|book| book.lists.get(&asker))
        {
            return Serve::Now(list.clone());
        }
        let Some((plan, filings)) = super::serve::still_filed(own, dealing) else {
            return Serve::Now(Bytes::new());
        };
        if !headers.has(dealing.id) {
            return Serve::NotYou;
        }
        let shape = session.shape_of(dealing);
        if !view.paid {
            return dear(view, shape.delta_len(view.committee));
        }
        let Some(header) = headers.get(view.disk, dealing.id) else { return Serve::Never };
        if self.long.as_mut().filter(is_this).is_none() {
            let Some(figures) = filings.figures(view.disk) else { return Serve::Now(Bytes::new()) };
            let input = Input::new(view.identity, session, plan, dealing.purpose, figures);
            self.long = Some(LongBook::new(dealing.header, input.maker(&header), BTreeMap::new()));
        }
        let Some(book) = &mut self.long else { return Serve::Never };
        let list = book.maker.list(asker);
        if !header.names_list(&shape, view.committee, asker, &list) {
            return Serve::Now(Bytes::new());
        }
        book.lists.insert(asker, list.clone());
        Serve::Now(list)
    }

    /// One piece of the asker's Δ of a long book of this party's. It is empty if the figures are lost.
    pub fn serve_piece(
        &mut self,
        view: &mut View,
        session: &Session,
        sources: (Own, &Headers),
        (id, index): (DealingId, usize),
        asker: Party,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        let pieces = session.shape_of(dealing).pieces(view.committee);
        let is_served = dealing.dealer == view.me && !dealing.seeded.contains(asker);
        let Some(piece) = pieces.get(index).filter(|_| is_served) else { return Serve::Never };
        match self.serve_list(view, (session, dealing), sources, asker) {
            Serve::Now(list) if !list.is_empty() => {}
            other => return other,
        }
        let Some(book) = &mut self.long else { return Serve::Never };
        // A party that has acked has had every piece.
        let has_acked = dealing.acks.contains(asker);
        let window = if has_acked { 0 } else { window(view.limits, view.committee) };
        let delivery = book.orders.ask((index, asker), window);
        let is_first = matches!(delivery, PieceDelivery::Ready(_));
        let bytes = match delivery {
            PieceDelivery::Ready(bytes) => bytes,
            PieceDelivery::Ordered => return Serve::NotYou,
            PieceDelivery::Refused if !view.paid => return dear(view, piece.bytes().len()),
            PieceDelivery::Refused => {
                let made = compute(&book.maker, &book.lists, vec![(index, vec![asker])]);
                let Some((_, bytes)) = made.into_iter().flatten().next() else {
                    book.orders.is_unsound = true;
                    return Serve::NotYou;
                };
                bytes
            }
        };
        book.pulling.insert(asker);
        if is_first {
            self.precedence.note_pull(asker);
        }
        Serve::Now(bytes)
    }

    /// Has the pieces computed that this turn's requests have ordered. Until its long book is complete, it
    /// returns when the chores that are under way for that are late.
    pub fn end_turn(&mut self, cx: &mut Cx, session: &Session) -> Option<Duration> {
        let dues = [self.proof_due(cx, session), self.make_pieces(cx, session)];
        let due = dues.into_iter().flatten().min();
        if self.is_filing(cx, session) {
            self.precedence.advance(cx, session, due.is_some_and(|due| due <= cx.now()));
        } else if std::mem::take(&mut self.precedence).holds() {
            cx.again();
        }
        if self.precedence.holds() { Some(cx.now()) } else { due }
    }

    /// Whether this bank's book has [precedence](super::precedence) over all other work.
    pub fn has_precedence(&self) -> bool {
        self.precedence.holds()
    }

    /// Whether a book of this bank's is on its way to the ledger.
    fn is_filing(&self, cx: &Cx, session: &Session) -> bool {
        let is_posting = |draft: &Draft| {
            matches!((draft.purpose, &draft.phase), (Purpose::Input { .. }, DraftPhase::Posting))
        };
        session.takes_books()
            && (self.unfinished.is_some()
                || session.pending_of(cx.me).is_some()
                || self.drafts.values().any(is_posting))
    }

    fn proof_due(&mut self, cx: &Cx, session: &Session) -> Option<Duration> {
        let own = self.unfinished.as_mut().filter(|own| own.dealt.is_running())?;
        require(session.is_long(own.purpose.slot()) && session.takes_books())?;
        // A machine that cannot keep up with the stock needs no further proof of being slow.
        if self.stands_back {
            return Some(cx.now());
        }
        let has_book = |bank: &Party| session.inputs_of(*bank).iter().any(Option::is_some);
        if own.due.is_none() && cx.others().iter().filter(has_book).count() > cx.committee.t() {
            own.due = Some(cx.now() + Wait::OwnProof.after(cx, cx.now() - own.since));
        }
        own.due
    }

    fn make_pieces(&mut self, cx: &mut Cx, session: &Session) -> Option<Duration> {
        let book = self.long.as_mut()?;
        let since = book.orders.advance(cx, &book.maker, &book.lists);
        if book.orders.is_unsound {
            cx.halt(Halt::UnsoundDealing);
        }
        require(session.pending_of(cx.me)?.header == book.header)?;
        Some(since? + cx.wait(Wait::OwnPieces))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Halt, Offer,
        avss::{Motion, seeding::Holdouts},
        bench::{Bench, Station},
        member::filing::Filings,
    };
    use tidewater_program::Plan;

    /// Party 0, whose long book the log has named.
    struct Rig {
        bench: Bench,
        plan: Plan,
        station: Station,
        dealer: Dealer,
        filings: Filings,
        headers: Headers,
    }

    impl Rig {
        fn new() -> Self {
            let (mut bench, plan) = Bench::with_proofs();
            bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(8);
            let mut station = Station::new(&bench, 0);
            let mut filings = Filings::load(&mut station.disk, "night");
            station.turn(&bench, |cx, session| {
                let (roster, proposal) = (cx.identity.roster.id(), session.terms.proposal);
                filings
                    .file(
                        cx,
                        Offer::new(roster, proposal, tidewater_base::Revision::FIRST, vec![3]),
                    )
                    .unwrap();
            });
            let headers = Headers::open(&mut station.disk, bench.session().id);
            let mut rig =
                Self { bench, plan, station, dealer: Dealer::default(), filings, headers };
            (0..3).for_each(|_| rig.turn());
            let is_deal =
                |vote: &crate::Vote| matches!(vote, crate::Vote::In(_, crate::Motion::Avss(_)));
            rig.station.io.votes.retain(is_deal);
            rig.station.order(&mut rig.bench);
            rig.turn();
            rig
        }

        fn turn(&mut self) {
            self.station.turn(&self.bench, |cx, session| {
                let own = Some((&self.plan, &mut self.filings));
                self.dealer.advance(cx, session, own, Holdouts::default());
                self.dealer.keep_headers(cx, session, &mut self.headers);
            });
        }

        fn dealing(&self) -> &Dealing {
            self.bench.session().pending_of(0).unwrap()
        }

        fn asker(&self) -> Party {
            self.dealing().unacked(self.bench.committee).iter().last().unwrap()
        }

        fn serve(&mut self, asker: Party, index: usize, paid: bool) -> Serve {
            let id = self.dealing().id;
            self.station.turn(&self.bench, |cx, session| {
                let sources = (Some((&self.plan, &self.filings)), &self.headers);
                let view = &mut View { paid, ..cx.view() };
                let answer = self.dealer.serve_piece(view, session, sources, (id, index), asker);
                cx.io.effort.book_due = self.dealer.end_turn(cx, session);
                answer
            })
        }

        /// Has it compute its pieces from another figure, as a flipped bit in its memory would.
        fn flip_a_bit(&mut self) {
            let (session, dealing) = (self.bench.session(), self.dealing().clone());
            let header = self.headers.get(&mut self.station.disk, dealing.id).unwrap();
            let mut figures = self.filings.figures(&mut self.station.disk).unwrap();
            figures.values[0] ^= 1;
            let input =
                Input::new(&self.bench.members[0], session, &self.plan, dealing.purpose, figures);
            self.dealer.long.as_mut().unwrap().maker = input.maker(&header).into();
        }
    }

    #[test]
    fn a_piece_is_free_until_its_party_has_acked_and_nobody_gets_one_that_is_not_its_own() {
        let mut rig = Rig::new();
        let (asker, seeded) = (rig.asker(), rig.dealing().seeded.iter().next().unwrap());
        assert!(matches!(rig.serve(asker, 0, false), Serve::NotYou));
        assert!(matches!(rig.serve(asker, 0, false), Serve::Now(_)));
        assert!(matches!(rig.serve(asker, 0, false), Serve::Dear(_)));
        assert!(matches!(rig.serve(seeded, 0, true), Serve::Never));
        assert!(matches!(rig.serve(asker, 1000, true), Serve::Never));
        let id = rig.dealing().id;
        rig.bench.cast([asker], Motion::Ack(id));
        assert!(matches!(rig.serve(asker, 1, false), Serve::Dear(_)));
    }

    #[test]
    fn stock_waits_for_a_proof_that_takes_far_longer_than_those_of_others_and_no_longer() {
        let mut rig = Rig::new();
        let mut kept = Vec::new();
        // After a restart it deals its book again.
        rig.dealer = Dealer::default();
        let mut takes_step_at = |rig: &mut Rig, seconds| {
            rig.station.now = Duration::from_secs(seconds);
            rig.station.turn(&rig.bench, |cx, session| {
                let own = Some((&rig.plan, &mut rig.filings)).filter(|_| seconds == 0);
                rig.dealer.advance(cx, session, own, Holdouts::default());
                cx.io.effort.book_due = rig.dealer.end_turn(cx, session);
                kept.append(&mut cx.io.chores);
                cx.takes_step(1)
            })
        };
        assert_eq!([0, 0, 19].map(|seconds| takes_step_at(&mut rig, seconds)), [true; 3]);
        rig.dealer.stands_back = true;
        assert!(!takes_step_at(&mut rig, 19));
        rig.dealer.stands_back = false;
        let own = rig.dealing().clone();
        let (revision, label) = own.book.unwrap();
        let Dealing { purpose, seeded, header, .. } = own;
        let deal = Motion::Deal { purpose, seeded, header, label, revision };
        assert_eq!(rig.bench.cast(1..4, deal), None);
        assert_eq!([20, 31, 32].map(|at| takes_step_at(&mut rig, at)), [true, true, false]);
        // Nothing takes the result, as when the bank has withdrawn its approval.
        kept.drain(..).for_each(crate::Chore::run);
        assert_eq!(rig.station.turn(&rig.bench, |cx, night| rig.dealer.end_turn(cx, night)), None);
    }

    #[test]
    fn stock_waits_while_pieces_are_late_but_not_for_those_of_a_complete_book() {
        for is_complete in [false, true] {
            let mut rig = Rig::new();
            let (id, asker) = (rig.dealing().id, rig.asker());
            let mut kept = Vec::new();
            rig.station.turn(&rig.bench, |cx, session| {
                let sources = (Some((&rig.plan, &rig.filings)), &rig.headers);
                rig.dealer.serve_piece(&mut cx.view(), session, sources, (id, 0), asker);
                rig.dealer.end_turn(cx, session);
                kept.append(&mut cx.io.chores);
            });
            if is_complete {
                rig.bench.cast(0..7, Motion::Ack(id));
            }
            let mut takes_step_at = |seconds| {
                rig.station.now = Duration::from_secs(seconds);
                rig.station.turn(&rig.bench, |cx, session| {
                    cx.io.effort.book_due = rig.dealer.end_turn(cx, session);
                    cx.takes_step(1)
                })
            };
            assert_eq!([2, 3, 60].map(&mut takes_step_at), [true, is_complete, is_complete]);
            kept.into_iter().for_each(crate::Chore::run);
            assert!(takes_step_at(60));
        }
    }

    /// A rig whose bank has posted its book after so many others, and whose first pieces were 3 s in the making.
    fn late_after(others: usize) -> Rig {
        let mut rig = Rig::new();
        let Dealing { id, purpose, seeded, header, book, .. } = rig.dealing().clone();
        let (revision, label) = book.unwrap();
        let deal = Motion::Deal { purpose, seeded, header, label, revision };
        assert_eq!(rig.bench.cast([0], Motion::Retract(id)), None);
        assert_eq!(rig.bench.cast((1..=others).chain([0]), deal), None);
        rig.turn();
        let (id, asker) = (rig.dealing().id, rig.asker());
        rig.station.turn(&rig.bench, |cx, session| {
            let sources = (Some((&rig.plan, &rig.filings)), &rig.headers);
            rig.dealer.serve_piece(&mut cx.view(), session, sources, (id, 0), asker);
            rig.dealer.end_turn(cx, session);
            cx.clock.now += Duration::from_secs(3);
            rig.dealer.end_turn(cx, session);
        });
        rig
    }

    /// Whether its book has precedence at this second, when so many parties have just had the piece of that number.
    fn has_precedence(rig: &mut Rig, second: u64, (pullers, index): (usize, usize)) -> bool {
        rig.station.now = Duration::from_secs(second);
        for nth in 0..pullers {
            let asker = rig.dealing().unacked(rig.bench.committee).iter().nth(nth).unwrap();
            assert!(matches!(rig.serve(asker, index, false), Serve::NotYou));
            assert!(matches!(rig.serve(asker, index, false), Serve::Now(_)));
        }
        let takes_step = rig.station.turn(&rig.bench, |cx, session| {
            cx.io.effort.book_due = rig.dealer.end_turn(cx, session);
            cx.takes_step(1)
        });
        assert_ne!(takes_step, rig.dealer.has_precedence());
        !takes_step
    }

    #[test]
    fn a_late_book_has_precedence_only_after_a_quorum_of_others_and_until_it_is_complete() {
        assert!(!has_precedence(&mut late_after(4), 4, (0, 0)));
        let mut rig = late_after(5);
        assert!(has_precedence(&mut rig, 4, (0, 0)));
        let id = rig.dealing().id;
        rig.bench.cast(0..7, Motion::Ack(id));
        assert!(!has_precedence(&mut rig, 5, (0, 0)));
    }

    #[test]
    fn a_late_book_keeps_its_precedence_only_while_more_than_t_parties_pull_it() {
        for (pullers, lasts) in [(3, true), (2, false)] {
            let mut rig = late_after(5);
            assert!(has_precedence(&mut rig, 12, (pullers, 1)));
            assert_eq!(has_precedence(&mut rig, 21, (0, 0)), lasts);
            assert!(!has_precedence(&mut rig, 22, (0, 0)));
            assert!(has_precedence(&mut rig, 60, (3, 2)));
        }
    }

    #[test]
    fn a_miscomputed_piece_never_leaves_and_halts_the_node() {
        // Once its party has acked, a piece is computed within the turn.
        for has_acked in [false, true] {
            let mut rig = Rig::new();
            let (id, asker) = (rig.dealing().id, rig.asker());
            rig.bench.cast(has_acked.then_some(asker), Motion::Ack(id));
            rig.flip_a_bit();
            for _ in 0..2 {
                assert!(matches!(rig.serve(asker, 0, true), Serve::NotYou));
            }
            assert_eq!(rig.station.io.halt, Some(Halt::UnsoundDealing));
        }
    }

    #[test]
    fn after_a_restart_no_piece_leaves_before_the_header_has_named_its_list() {
        let mut rig = Rig::new();
        let asker = rig.asker();
        rig.serve(asker, 0, true);
        let Serve::Now(before) = rig.serve(asker, 0, true) else { panic!("it has the book") };
        rig.dealer = Dealer::default();
        assert!(matches!(rig.serve(asker, 0, false), Serve::Dear(_)));
        assert!(matches!(rig.serve(asker, 0, true), Serve::NotYou));
        assert!(
            matches!(rig.serve(asker, 0, true), Serve::Now(after) if after == before && !after.is_empty())
        );

        rig.dealer.long.as_mut().unwrap().lists.clear();
        rig.flip_a_bit();
        assert!(matches!(rig.serve(asker, 0, true), Serve::Now(answer) if answer.is_empty()));
    }
}
