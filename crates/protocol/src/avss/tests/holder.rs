use super::{Input, Motion};
use crate::{
    DealingId,
    avss::{Fragments, Slot, Topic, holder::Holder, seeding::Holdouts},
    bench::{Bench, Station, set},
    dispersal::blobs::Blobs,
};
use tidewater_base::{Party, codec};

fn first() -> Topic {
    Topic::Fragments(Slot::Input(1), set([]))
}

struct Rig {
    bench: Bench,
    station: Station,
    holder: Holder,
    blobs: Blobs,
}

impl Rig {
    fn new() -> Self {
        let bench = Bench::open(0);
        let mut station = Station::new(&bench, 0);
        let blobs = Blobs::open(&mut station.disk, bench.session().id);
        Self { bench, station, holder: Holder::default(), blobs }
    }

    fn run(&mut self) -> Vec<crate::Motion> {
        self.station.turn(&self.bench, |cx, session| {
            self.holder.advance(cx, session, &mut self.blobs, Holdouts::of(session, cx.committee));
        });
        self.station.order(&mut self.bench)
    }

    /// The dealer serves this party the fragments that are meant for `holder`.
    fn hear(&mut self, input: &Input, dealing: DealingId, holder: Party) {
        let fragments =
            [5, 6].map(|party| (party, input.blob(&self.bench, party).fragment(holder)));
        let answer = codec::encode(&Fragments { dealing, fragments: fragments.into() });
        self.station.hear(input.dealer, first(), answer);
    }
}

#[test]
fn fragments_for_holdouts_are_fetched_ahead_and_one_vote_vouches_for_them() {
    let mut rig = Rig::new();
    let input = Input::honest(&rig.bench, 2);
    let id = input.post(&mut rig.bench, 0..5);
    rig.run();
    rig.hear(&input, id, 0);
    assert!(rig.run().is_empty());
    input.disperse(&mut rig.bench, id, &[5, 6]);
    let is_hold = |motion: &_| matches!(motion, crate::Motion::Avss(Motion::Hold(_, held, _)) if *held == set([5, 6]));
    assert!(matches!(&rig.run()[..], [vote] if is_hold(vote)));
    assert!(rig.run().is_empty() && rig.station.awaits(first()).is_empty());
}

#[test]
fn dealers_that_serve_nothing_or_junk_hold_up_no_other() {
    let mut rig = Rig::new();
    let inputs = [1, 2, 3, 4].map(|dealer| Input::honest(&rig.bench, dealer));
    let ids = inputs.each_ref().map(|input| input.post(&mut rig.bench, 0..5));
    inputs.iter().zip(ids).for_each(|(input, id)| input.disperse(&mut rig.bench, id, &[5, 6]));
    rig.run();
    rig.station.hear(2, first(), "junk");
    rig.hear(&inputs[2], ids[2], 1);
    rig.hear(&inputs[3], ids[3], 0);
    assert!(matches!(rig.run()[..], [crate::Motion::Avss(Motion::Hold(id, _, _))] if id == ids[3]));
    rig.run();
    assert_eq!((rig.station.awaits(first()), rig.station.accused()), (set([1]), set([3])));
}
