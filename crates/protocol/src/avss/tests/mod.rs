//! The rules and each task, on a [`Bench`] of seven parties: t is 2 and a quorum is 5.

mod dealer;
mod holder;
mod receiver;
mod rules;

use super::Motion;
use crate::{
    DealingId, Purpose,
    bench::{Bench, INPUT, set},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Party, codec};
use tidewater_sharing::{
    blob::Encoded,
    dealing::{Dealer, Header, Reveal},
};

/// An input in which parties 0 and 1 are seeded.
struct Input {
    dealer: Party,
    purpose: Purpose,
    header: Header,
    deltas: BTreeMap<Party, Bytes>,
}

impl Input {
    /// Another `seed` gives another draft. The `victim` gets bad shares.
    fn draft(bench: &Bench, dealer: Party, seed: u8, victim: Option<Party>) -> Self {
        let purpose = Purpose::Input { version: 1 };
        let shape = bench.session().shape(dealer, purpose);
        let mut steps = Dealer::new(&bench.members[0].roster, &shape, set(0..2), [seed; 32]);
        let polynomials = steps.polynomials(Some(vec![INPUT.zeros()]));
        steps.share(&polynomials);
        if let Some(mut columns) = victim.and_then(|victim| steps.delta_mut(victim)) {
            columns[0].add_scalar(INPUT.modulus.one());
        }
        steps.commit(&polynomials);
        let dealt = steps.finish();
        Self { dealer, purpose, header: dealt.header, deltas: dealt.deltas }
    }

    fn honest(bench: &Bench, dealer: Party) -> Self {
        Self::draft(bench, dealer, 1, None)
    }

    fn encoded(&self) -> Bytes {
        codec::encode(&self.header).into()
    }

    fn motion(&self) -> Motion {
        let purpose = self.purpose;
        let seeded = self.header.seeded;
        let header = self.header.digest();
        Motion::Deal {
            purpose,
            seeded,
            header,
            label: Default::default(),
            revision: Default::default(),
        }
    }

    /// Has the log name it, and these parties ack it.
    fn post(&self, bench: &mut Bench, ackers: impl IntoIterator<Item = Party>) -> DealingId {
        assert_eq!(bench.cast([self.dealer], self.motion()), None);
        let id = bench.session().pending_of(self.dealer).unwrap().id;
        assert_eq!(bench.cast(ackers, Motion::Ack(id)), None);
        id
    }

    fn blob(&self, bench: &Bench, party: Party) -> Encoded {
        Encoded::new(bench.committee, &self.deltas[&party])
    }

    fn disperse(&self, bench: &mut Bench, id: DealingId, parties: &[Party]) {
        let roots = parties.iter().map(|party| (*party, self.blob(bench, *party).root().digest));
        assert_eq!(bench.cast([self.dealer], Motion::Disperse(id, roots.collect())), None);
    }

    fn complaint(&self, bench: &Bench, id: DealingId, party: Party) -> Motion {
        let shape = bench.session().shape(self.dealer, self.purpose);
        Motion::Complain(
            id,
            super::Grounds::Key(Box::new(Reveal::new(&bench.members[party], &shape, &self.header))),
        )
    }
}
