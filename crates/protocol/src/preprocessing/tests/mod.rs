//! Lots among seven parties, of which two may lie, with no night around them.

mod bystander;
mod disk;
mod forecast;
mod king;
mod refill;
mod rules;
mod sizing;
mod stragglers;
mod turns;

use super::{Lot, LotState, Motion};
use crate::{
    DealingId, LotId, Purpose, avss,
    bench::{Bench, set},
    dispersal,
};
use std::ops::Range;
use tidewater_base::{Digest, Party};
use tidewater_sharing::{
    blob::Root,
    reduction::{Dropped, Stage},
};

/// The triples that fill most of one lot.
const ONE_LOT: u64 = 500;

impl Bench {
    fn lot(&self, id: LotId) -> &Lot {
        &self.session().preprocessing.lots[&id]
    }

    /// The oldest lot that is being dealt.
    fn next_lot(&self) -> LotId {
        let mut lots = self.session().preprocessing.lots.values();
        lots.find(|lot| matches!(lot.state, LotState::Dealing { .. })).expect("one is open").id
    }

    /// These dealers deal in the next lot, and all their dealings complete in one commit.
    fn deal_lot(&mut self, dealers: Range<Party>) -> LotId {
        let lot = self.post_dealings(dealers.clone());
        self.ack_dealings(lot, dealers);
        lot
    }

    fn post_dealings(&mut self, dealers: Range<Party>) -> LotId {
        let lot = self.next_lot();
        let purpose = Purpose::Lot { lot, nonce: [0; 16] };
        let count = self.session().shape(0, purpose).seeded_count(self.committee);
        let due = self.lot(lot).seeded.values().fold(set([]), |all, some| all | *some);
        let seeded = due.iter().chain((self.committee.all() - due).iter()).take(count).collect();
        let [header, label] = [Digest::default(); 2];
        assert_eq!(
            self.cast(
                dealers,
                avss::Motion::Deal { purpose, seeded, header, label, revision: Default::default() }
            ),
            None
        );
        lot
    }

    fn ack_dealings(&mut self, lot: LotId, dealers: Range<Party>) {
        let session = self.session().id;
        let ack = |id: &DealingId| crate::Vote::In(session, avss::Motion::Ack(*id).into());
        let acks: Vec<_> = self.lot(lot).dealings.range(dealers).map(|(_, id)| ack(id)).collect();
        let parties = 0..self.committee.n;
        self.commit(acks.iter().flat_map(|ack| parties.clone().map(|party| (party, ack.clone()))));
    }

    fn length(&self, lot: LotId, stage: Stage) -> usize {
        self.lot(lot).cut().expect("it is sealed").length(stage)
    }

    /// These kings name their products, which everyone holds, and post their proofs.
    fn reduce(&mut self, lot: LotId, kings: Range<Party>) {
        let root = Root { digest: Digest::default(), len: self.length(lot, Stage::Product) as u64 };
        let proof = vec![0; self.length(lot, Stage::Check)];
        for king in kings {
            assert_eq!(self.cast([king], Motion::Product(lot, root)), None);
            self.cast(
                0..self.committee.n,
                dispersal::Motion::Hold(self.lot(lot).product(king).unwrap()),
            );
            assert_eq!(self.cast([king], Motion::Proof(lot, proof.clone().into())), None);
        }
    }

    fn pass(&mut self, lot: LotId, good: Range<Party>) {
        assert_eq!(self.cast(0..3, Motion::Grade(lot, set(good), Dropped::default())), None);
    }

    fn stock(&self) -> u64 {
        self.session().online.attempt.stock.iter().map(|(_, count)| count).sum()
    }
}
