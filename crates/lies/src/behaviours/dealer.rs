//! A dealer whose header is valid, and whose shares are bad for one victim, or whose pads are false.
//!
//! It swaps the engine's header for its own, and then serves and disperses that dealing itself.
//! With a single victim the dealing can still complete, so it races the complaint.

use super::dispersal::Disperser;
use crate::{
    forgery::{Flaws, spoil},
    scene::{Lie, Scene},
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Identity, Party, PartySet, Revision, codec};
use tidewater_protocol::{
    DealingId, Effects, LotId, Motion, Purpose, Request, SessionId, Topic, Vote, avss,
    ledger::{Dealing, Session},
};
use tidewater_sharing::{
    blob::Encoded,
    dealing::{self, Mixer, Shape},
    pad,
};

#[derive(Default)]
pub(super) struct CheatingDealer {
    /// Whether the dealer cheats only in inputs, and only a seeded party.
    inputs_only: bool,
    /// Whether the dealer cheats only readers, and gives every member good shares.
    pads_only: bool,
    /// The newest figures for each session, until they are dealt.
    figures: BTreeMap<String, Vec<i128>>,
    /// The sessions in which its input is a forgery.
    poisoned: BTreeSet<SessionId>,
    /// The liar's dealings, by session and lot, with the input under `None`.
    forgeries: BTreeMap<(SessionId, Option<LotId>), dealing::Dealing>,
    acked: BTreeSet<DealingId>,
    disperser: Disperser,
}

fn lot_of(purpose: Purpose) -> Option<LotId> {
    match purpose {
        Purpose::Input { .. } | Purpose::Book(_) => None,
        Purpose::Lot { lot, .. } => Some(lot),
    }
}

impl CheatingDealer {
    pub fn of_inputs() -> Self {
        Self { inputs_only: true, ..Self::default() }
    }

    pub fn of_pads() -> Self {
        Self { pads_only: true, ..Self::default() }
    }

    fn forge(
        &mut self,
        scene: &Scene,
        session: &Session,
        purpose: Purpose,
        (revision, label): (Revision, tidewater_base::Digest),
    ) -> Option<Motion> {
        let (name, committee) = (&session.terms.name, scene.identity.committee());
        let lot = lot_of(purpose).and_then(|lot| session.preprocessing.lots.get(&lot));
        let reader = lot.and_then(|lot| session.reader_of(lot));
        let book = match purpose {
            _ if self.pads_only && reader.is_none() => return None,
            Purpose::Input { .. } => Some((scene.engine.plan(name)?, self.figures.remove(name)?)),
            Purpose::Lot { .. } if self.inputs_only => return None,
            Purpose::Lot { .. } => None,
            Purpose::Book(_) => return None,
        };
        let (shape, victim) =
            (session.shape(scene.identity.me, purpose), scene.victim(committee.all())?);
        let seed_victim = self.inputs_only || !self.pads_only && shape.context.0[0] < 128;
        let seeded = choose_seeded(committee, &shape, victim, seed_victim);
        let flaws = Flaws {
            shares: (!self.pads_only).then_some(victim).into_iter().collect(),
            ..Flaws::default()
        };
        let Identity { roster, secrets, .. } = scene.identity;
        let forgery = match &book {
            Some((plan, figures)) => flaws.book(roster, secrets, &shape, seeded, (plan, figures)),
            None => flaws.lot(roster, secrets, &shape, seeded, |seed| {
                let is_junk = self.pads_only && shape.dealer % 2 == 0;
                let seed = if is_junk { [0; 32] } else { seed };
                let mut stream = pad::stream(roster, &shape, seeded, seed, reader?);
                self.pads_only.then(|| spoil(stream[0].view_mut()));
                Some(stream)
            }),
        };
        let header = forgery.header.digest();
        self.forgeries.insert((session.id, lot_of(purpose)), forgery);
        self.poisoned.extend(lot_of(purpose).is_none().then_some(session.id));
        Some(Motion::Avss(avss::Motion::Deal { purpose, seeded, header, label, revision }))
    }
}

/// The forgery that a posted dealing is, if it is one.
fn behind<'a>(
    forgeries: &'a BTreeMap<(SessionId, Option<LotId>), dealing::Dealing>,
    session: SessionId,
    dealing: &Dealing,
) -> Option<&'a dealing::Dealing> {
    forgeries
        .get(&(session, lot_of(dealing.purpose)))
        .filter(|own| own.header.digest() == dealing.header)
}

impl Lie for CheatingDealer {
    fn submitted(&mut self, session: &str, figures: &[i128]) {
        self.figures.insert(session.to_owned(), figures.to_vec());
    }

    /// The engine has served its own draft ahead of the log, so most parties ask again by id.
    fn serve(&mut self, scene: &mut Scene, asker: Party, request: &Request) -> Option<Bytes> {
        let Request::In(session, Topic::Avss(topic)) = *request else { return None };
        let dealing = scene.own_dealing(session, scene.slot_of(session, topic)?)?;
        let forgery = behind(&self.forgeries, session, dealing)?;
        let (shape, committee) =
            (scene.session(session).shape_of(dealing), scene.identity.committee());
        match topic {
            avss::Topic::Header(_) | avss::Topic::PostedHeader(_) => {
                Some(codec::encode(&forgery.header).into())
            }
            avss::Topic::Delta(_) | avss::Topic::PostedDelta(_) => {
                let delta = forgery.deltas.get(&asker)?;
                Some(if shape.is_long() { shape.list_of(committee, delta) } else { delta.clone() })
            }
            avss::Topic::Piece(avss::Whole::Delta(_), index) => {
                let piece = shape.pieces(committee).get(index as usize)?.bytes();
                Some(forgery.deltas.get(&asker)?.slice(piece))
            }
            avss::Topic::Slip(_) | avss::Topic::PostedSlip(_) => {
                Mixer::new(&shape, committee, &forgery.header, &forgery.answers)?
                    .slip(asker, &forgery.columns[asker])
            }
            _ => self.disperser.serve(scene, asker, request),
        }
    }

    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        let Vote::In(id, motion) = &vote else { return Some(vote) };
        let session = scene.session(*id);
        match *motion {
            Motion::Avss(avss::Motion::Deal { purpose, revision, label, .. }) => {
                match self.forge(scene, session, purpose, (revision, label)) {
                    Some(forged) => scene.lie(Some(Vote::In(*id, forged))),
                    // The engine finds a stranger's input under its name, and would deal again.
                    None if lot_of(purpose).is_none() && self.poisoned.contains(id) => None,
                    None => Some(vote),
                }
            }
            _ => Some(vote),
        }
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        let (committee, me) = (scene.identity.committee(), scene.identity.me);
        for (session, dealing) in scene.dealings().filter(|(_, d)| d.dealer == me && !d.complete) {
            let Some(forgery) = behind(&self.forgeries, session.id, dealing) else { continue };
            if self.acked.insert(dealing.id) {
                effects
                    .votes
                    .push(Vote::In(session.id, Motion::Avss(avss::Motion::Ack(dealing.id))));
            }
            let encode = |party| Encoded::new(committee, &forgery.deltas[&party]);
            effects.votes.extend(self.disperser.advance((session, dealing), committee, encode));
        }
        self.disperser.tidy(scene);
        let ledger = scene.engine.ledger();
        self.forgeries.retain(|(session, _), _| ledger.any_session(*session).is_some());
    }
}

/// Seeds the dealer too where there is room, so that its engine needs no Δ and keeps taking part.
fn choose_seeded(
    committee: Committee,
    shape: &Shape,
    victim: Party,
    seed_victim: bool,
) -> PartySet {
    let rest = (0..committee.n).filter(|party| ![victim, shape.dealer].contains(party));
    let order = seed_victim.then_some(victim).into_iter().chain([shape.dealer]).chain(rest);
    order.take(shape.seeded_count(committee)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_algebra::ring::{Extent, Modulus};
    use tidewater_base::Digest;
    use tidewater_sharing::dealing::Key;

    #[test]
    fn only_the_victim_fails_the_check() {
        let parties = Identity::for_tests(7, 1);
        let (context, committee) = (Digest::default(), parties[0].committee());
        let columns = vec![Extent { modulus: Modulus::ring(3), len: 5 }];
        let shape =
            Shape { zeros: columns.clone(), random: true, ..Shape::plain(context, 2, columns) };
        for seed_victim in [false, true] {
            let seeded = choose_seeded(committee, &shape, 4, seed_victim);
            let flaws = Flaws { shares: [4].into_iter().collect(), ..Flaws::default() };
            let forged =
                flaws.lot(&parties[2].roster, &parties[2].secrets, &shape, seeded, |_| None);
            assert_eq!(seeded.contains(4), seed_victim);
            assert!(forged.header.is_well_formed(&parties[0].roster, &shape));
            for party in &parties {
                let delta = forged.deltas.get(&party.me).cloned().unwrap_or_default();
                let key = Key::own(party, &shape, &forged.header);
                assert!(forged.header.matches(&shape, committee, party.me, &delta));
                let shares = key.check(committee, &shape, &forged.header, &delta);
                assert_eq!(shares.is_none(), party.me == 4);
            }
        }
    }
}
