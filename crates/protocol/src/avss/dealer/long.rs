//! Serving this bank's long book. The dealer keeps no Δ, and computes each piece when it is asked for.
//!
//! A piece leaves only if it is in its asker's list, and a list is used only if the header names it. A
//! miscomputed piece would show its asker a difference under the pad of the true one.

use super::{
    Dealer, LongBook,
    input::Input,
    serve::{Own, dear},
};
use crate::{
    DealingId,
    avss::headers::Headers,
    context::{serving::Serve, view::View},
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::Party;
use tidewater_sharing::dealing::is_listed;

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
        let list = match self.serve_list(view, (session, dealing), sources, asker) {
            Serve::Now(list) if !list.is_empty() => list,
            other => return other,
        };
        if !view.paid {
            let work = piece.bytes().len() * (view.committee.t() + 1);
            // A party that has acked has had every piece.
            return if dealing.acks.contains(asker) {
                Serve::Dear(work)
            } else {
                Serve::Heavy(work)
            };
        }
        let Some(book) = &mut self.long else { return Serve::Never };
        match book.maker.piece(asker, index).filter(|piece| is_listed(&list, index, piece)) {
            Some(piece) => {
                book.pulling.insert(asker);
                Serve::Now(piece)
            }
            None => {
                book.is_unsound = true;
                Serve::NotYou
            }
        }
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
                self.dealer.serve_piece(view, session, sources, (id, index), asker)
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
            self.dealer.long.as_mut().unwrap().maker = input.maker(&header);
        }
    }

    #[test]
    fn a_piece_is_free_until_its_party_has_acked_and_nobody_gets_one_that_is_not_its_own() {
        let mut rig = Rig::new();
        let (asker, seeded) = (rig.asker(), rig.dealing().seeded.iter().next().unwrap());
        assert!(matches!(rig.serve(asker, 0, false), Serve::Heavy(_)));
        assert!(matches!(rig.serve(seeded, 0, true), Serve::Never));
        assert!(matches!(rig.serve(asker, 1000, true), Serve::Never));
        let id = rig.dealing().id;
        rig.bench.cast([asker], Motion::Ack(id));
        assert!(matches!(rig.serve(asker, 0, false), Serve::Dear(_)));
    }

    #[test]
    fn a_miscomputed_piece_never_leaves_and_halts_the_node() {
        let mut rig = Rig::new();
        rig.flip_a_bit();
        assert!(matches!(rig.serve(rig.asker(), 0, true), Serve::NotYou));
        rig.turn();
        assert_eq!(rig.station.io.halt, Some(Halt::UnsoundDealing));
    }

    #[test]
    fn after_a_restart_no_piece_leaves_before_the_header_has_named_its_list() {
        let mut rig = Rig::new();
        let asker = rig.asker();
        let Serve::Now(before) = rig.serve(asker, 0, true) else { panic!("it has the book") };
        rig.dealer = Dealer::default();
        assert!(matches!(rig.serve(asker, 0, false), Serve::Dear(_)));
        assert!(
            matches!(rig.serve(asker, 0, true), Serve::Now(after) if after == before && !after.is_empty())
        );

        rig.dealer.long.as_mut().unwrap().lists.clear();
        rig.flip_a_bit();
        assert!(matches!(rig.serve(asker, 0, true), Serve::Now(answer) if answer.is_empty()));
    }
}
