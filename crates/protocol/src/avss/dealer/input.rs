//! Dealing this bank's input. That takes seconds, so it is a [chore](crate::Chore).

use super::{Dealer, Dealt, LongBook, Unfinished};
use crate::{
    Halt, Purpose,
    avss::{
        Slot,
        seeding::{self, Holdouts},
    },
    context::cx::Cx,
    ledger::Session,
    member::filing::{Figures, Filings},
    require,
    results::pad_seed,
};
use bytes::Bytes;
use tidewater_algebra::statement::Witness;
use tidewater_base::{Digest, Identity, Party, PartySet};
use tidewater_program::Plan;
use tidewater_sharing::dealing::{self, Header, Mixer, PieceMaker, Shape};

/// All that an input's dealing follows from.
pub(super) struct Input {
    identity: Identity,
    proposal: Digest,
    plan: Plan,
    shape: Shape,
    figures: Figures,
}

impl Input {
    pub fn new(
        identity: &Identity,
        session: &Session,
        plan: &Plan,
        purpose: Purpose,
        figures: Figures,
    ) -> Self {
        let (shape, proposal) = (session.shape(identity.me, purpose), session.terms.proposal);
        Self { identity: identity.clone(), proposal, plan: plan.clone(), shape, figures }
    }

    fn secrets(&self, seeded: PartySet) -> ([u8; 32], impl Witness) {
        let Identity { roster, secrets, .. } = &self.identity;
        let nonce = dealing::nonce(roster, &self.shape, seeded, self.figures.seed.expose());
        let pads = pad_seed(secrets, roster.id(), self.proposal);
        (nonce, self.plan.witness(&self.figures.values, pads))
    }

    /// Nothing, if any party's check would fail.
    fn deal(&self, seeded: PartySet, unchecked: bool) -> Option<Dealt> {
        let Self { identity: Identity { roster, .. }, plan, shape, .. } = self;
        let (nonce, mut witness) = self.secrets(seeded);
        let (mut dealt, maker) = if shape.is_long() {
            let long = dealing::prove_long(roster, shape, seeded, nonce, plan, &mut witness);
            require(unchecked || long.is_proven(roster, shape, nonce, plan))?;
            (dealing::Dealing { deltas: long.lists, ..long.dealing }, Some(long.maker))
        } else {
            let dealt = dealing::prove(roster, shape, seeded, nonce, plan, &mut witness);
            require(unchecked || dealing::is_proven(roster, shape, nonce, plan, &dealt))?;
            (dealt, None)
        };
        let mixer = Mixer::new(shape, roster.committee(), &dealt.header, &dealt.answers);
        let slip = |(party, columns): (Party, Bytes)| {
            Some((party, mixer.as_ref()?.slip(party, &columns)?))
        };
        let slips = dealt.columns.drain(..).enumerate().map(slip).collect::<Option<_>>()?;
        Some(Dealt { dealing: dealt, slips, maker })
    }

    /// What computes the pieces of a long book that was dealt before.
    pub fn maker(&self, header: &Header) -> PieceMaker {
        let (nonce, mut witness) = self.secrets(header.seeded);
        PieceMaker::new(&self.identity.roster, &self.shape, header.seeded, nonce, witness.shared())
    }

    /// One party's Δ, dealt again.
    pub fn delta(&self, header: &Header, party: Party) -> Bytes {
        let (nonce, mut witness) = self.secrets(header.seeded);
        let shared = witness.shared();
        dealing::redeal(&self.identity.roster, &self.shape, header, nonce, Some(shared), party)
    }
}

impl Dealer {
    /// Takes the newest submission a step towards a draft, and says whether there is a new one.
    pub(super) fn deal_input(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        plan: &Plan,
        filings: &mut Filings,
        holdouts: Holdouts,
    ) -> Option<()> {
        // One at a time, so that a run of corrections takes no more memory than one book.
        let done = match &self.unfinished {
            Some(own) => Some((own.purpose, own.book, own.dealt.take()?)),
            None => None,
        };
        self.unfinished = None;
        let entry = filings.newest()?;
        let (purpose, book, before) = (entry.purpose(), (entry.revision, entry.label), entry.dealt);
        let draft = self.drafts.get(&purpose.slot());
        let is_drafted =
            draft.zip(before).is_some_and(|(draft, (_, named))| draft.header_digest == named);
        // The last header that the ledger takes may be this one's, from before a restart.
        let is_pending =
            session.pending_of(cx.me).is_some_and(|it| Some(it.digest) == entry.digest());
        require(!is_drafted && (is_pending || session.takes_dealing(cx.me, purpose, book.0)))?;
        require(is_pending || cx.ledger.has_disk_for_book(cx.committee, session))?;

        let Some((.., dealt)) = done.filter(|done| (done.0, done.1) == (purpose, book)) else {
            // A query's pads hold no figure, and the other banks' result needs a quorum's.
            require(session.terms.kept.is_query || (cx.io.may_deal_book)(plan.job()))?;
            let input = Input::new(cx.identity, session, plan, purpose, filings.figures(cx.disk)?);
            let first = session.dispersed_for_draft(cx.me, purpose.slot());
            let is_long = input.shape.is_long();
            let holdouts = if is_long { holdouts.with_unapproved(cx, session) } else { holdouts };
            let choose = || seeding::choose(cx, &input.shape, first, holdouts);
            let seeded = before.map_or_else(choose, |(seeded, _)| seeded);
            // It will leave ahead of the lots, so those dealt meanwhile would only wait in memory.
            let unseeded = cx.committee.n - seeded.len();
            self.pacing.note(cx, unseeded * input.shape.delta_len(cx.committee));
            let unchecked = cx.io.deals_unchecked;
            let dealt = cx.chore(move || input.deal(seeded, unchecked));
            self.unfinished = Some(Unfinished { purpose, book, dealt, since: cx.now(), due: None });
            return None;
        };
        // Two dealings from one seed share their pads, and so show how they differ.
        let is_same =
            |dealt: &Dealt| before.is_none_or(|(_, named)| named == dealt.dealing.header.digest());
        let Some(Dealt { dealing: dealt, slips, maker }) = dealt.filter(is_same) else {
            cx.halt(Halt::UnsoundDealing);
            return None;
        };
        filings.record_dealing(cx, dealt.header.seeded, dealt.header.digest());
        self.drafts.retain(|slot, _| !matches!(slot, Slot::Input(_)));
        self.long =
            maker.map(|maker| LongBook::new(dealt.header.digest(), maker, dealt.deltas.clone()));
        self.add_draft(cx, session, purpose, book, dealt, slips);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::{Bench, Station, set};

    #[test]
    fn a_book_that_fails_its_own_check_or_comes_out_otherwise_than_before_is_never_served() {
        let (bench, plan) = Bench::with_proofs();
        for (figure, before, is_sent) in
            [(3, None, true), (4, None, false), (3, Some(Digest::default()), false)]
        {
            let (mut station, mut dealer) = (Station::new(&bench, 0), Dealer::default());
            let mut filings = Filings::load(&mut station.disk, "night");
            station.turn(&bench, |cx, session| {
                let (roster, proposal) = (cx.identity.roster.id(), session.terms.proposal);
                let offer = crate::Offer::new(roster, proposal, Default::default(), vec![figure]);
                filings.file(cx, offer).unwrap();
                before.inspect(|header| filings.record_dealing(cx, set(1..3), *header));
            });
            for _ in 0..2 {
                station.turn(&bench, |cx, session| {
                    dealer.deal_input(cx, session, &plan, &mut filings, Holdouts::default())
                });
            }
            assert_eq!(!dealer.drafts.is_empty(), is_sent);
            assert_eq!(station.io.halt, (!is_sent).then_some(Halt::UnsoundDealing));
        }
    }

    #[test]
    fn a_long_book_seeds_the_banks_that_have_yet_to_approve() {
        let (mut bench, plan) = Bench::with_proofs();
        assert_eq!(bench.approve("next", 0..5), []);
        bench.ledger.sessions.values_mut().for_each(|night| night.piece_bytes = Some(8));
        let session = bench.ledger.session_named("next").unwrap();
        for me in 0..5 {
            let (mut station, mut dealer) = (Station::new(&bench, me), Dealer::default());
            let mut filings = Filings::load(&mut station.disk, "next");
            station.bare_turn(&bench, |cx| {
                let (roster, proposal) = (cx.identity.roster.id(), session.terms.proposal);
                let offer = crate::Offer::new(roster, proposal, Default::default(), vec![1]);
                filings.file(cx, offer).unwrap();
            });
            for _ in 0..2 {
                station.bare_turn(&bench, |cx| {
                    dealer.deal_input(cx, session, &plan, &mut filings, Holdouts::default())
                });
            }
            assert_eq!(dealer.drafts[&Slot::Input(1)].header.seeded, set(5..7));
        }
    }

    #[test]
    fn the_blinding_of_a_proof_comes_from_the_secret_seed_and_serves_one_dealing() {
        let (bench, plan) = Bench::with_proofs();
        let deal = |seed, version, seeded| {
            let seed = tidewater_base::Entropy::new([seed; 32]).seed("test", &());
            let (purpose, figures) =
                (Purpose::Input { version }, Figures { seed, values: vec![2] });
            let input = Input::new(&bench.members[0], bench.session(), &plan, purpose, figures);
            let Dealt { dealing: dealt, slips, .. } = input.deal(set(seeded), false).unwrap();
            assert!(slips.len() == 7 && input.delta(&dealt.header, 6) == dealt.deltas[&6]);
            dealt.header.first_root().unwrap()
        };
        let first = deal(1, 1, 0..2);
        assert_eq!(deal(1, 1, 0..2), first);
        assert!(![deal(2, 1, 0..2), deal(1, 2, 0..2), deal(1, 1, 1..3)].contains(&first));
    }
}
