//! Dispersal behind the engine's back, and the liars that disperse nothing or something else.

use crate::scene::{Lie, Scene, spoil};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Committee, Party, PartySet, codec};
use tidewater_protocol::{
    DealingId, Effects, Motion, Request, SessionId, Topic, Vote,
    avss::{self, Fragments, Slot, Whole},
    ledger::{Dealing, Session},
};
use tidewater_sharing::{
    blob::{self, Encoded},
    dealing::Header,
};

/// The blobs that a liar disperses itself, by dealing and party.
#[derive(Default)]
pub(super) struct Disperser {
    blobs: BTreeMap<DealingId, BTreeMap<Party, Encoded>>,
    /// The blobs that it has vouched for. Its engine gets no fragment of them.
    held: BTreeMap<DealingId, PartySet>,
}

impl Disperser {
    /// Once a dealing has its quorum, disperses a blob for each party that has not acked, and
    /// vouches for them.
    pub fn advance(
        &mut self,
        (session, dealing): (&Session, &Dealing),
        committee: Committee,
        mut encode: impl FnMut(Party) -> Encoded,
    ) -> Option<Vote> {
        let named: PartySet = dealing.dispersed.keys().copied().collect();
        let motion = if !dealing.is_winding_up(committee) {
            return None;
        } else if self.blobs.contains_key(&dealing.id) {
            let newest = *dealing.dispersed.values().max()?;
            let held = self.held.entry(dealing.id).or_default();
            (!named.is_subset(std::mem::replace(held, named)))
                .then_some(avss::Motion::Hold(dealing.id, named, newest))?
        } else {
            let blobs = dealing.unacked(committee).iter().map(|party| (party, encode(party)));
            let blobs = self.blobs.entry(dealing.id).or_insert(blobs.collect());
            let roots = blobs.iter().map(|(party, blob)| (*party, blob.root().digest));
            avss::Motion::Disperse(dealing.id, roots.collect())
        };
        Some(Vote::In(session.id, motion.into()))
    }

    pub fn serve(&self, scene: &Scene, asker: Party, request: &Request) -> Option<Bytes> {
        let Request::In(session, Topic::Avss(topic)) = *request else { return None };
        if let avss::Topic::Piece(Whole::Fragments(id), owner) = topic {
            return Some(self.blobs.get(&id)?.get(&(owner as Party))?.fragment(asker));
        }
        let avss::Topic::Fragments(slot, has) = topic else { return None };
        let dealing = scene.own_dealing(session, slot)?.id;
        let blobs = self.blobs.get(&dealing)?.iter().filter(|(party, _)| !has.contains(**party));
        let fragments: Vec<_> = blobs.map(|(party, blob)| (*party, blob.fragment(asker))).collect();
        (!fragments.is_empty()).then(|| codec::encode(&Fragments { dealing, fragments }).into())
    }

    /// Forgets the blobs of dealings that are complete or gone.
    pub fn tidy(&mut self, scene: &Scene) {
        let sessions = scene.engine.ledger().all_sessions();
        let is_live = |id: &DealingId| {
            sessions.clone().any(|s| s.avss.dealings.get(id).is_some_and(|d| !d.complete))
        };
        self.blobs.retain(|id, _| is_live(id));
        self.held.retain(|id, _| is_live(id));
    }
}

/// The pieces of a Δ by their numbers. A short Δ is its only piece.
type Pieces = BTreeMap<u32, Bytes>;

/// Keeps some parties from acking its dealings, and takes their dispersal away from the engine.
#[derive(Default)]
struct Withholder {
    /// By session and slot: whose Δ is withheld, and what the engine has served of each Δ.
    slots: BTreeMap<(SessionId, Slot), (PartySet, BTreeMap<Party, Pieces>)>,
    disperser: Disperser,
}

impl Withholder {
    /// `choose` picks the victims among the unseeded.
    fn answer(
        &mut self,
        scene: &Scene,
        (asker, request): (Party, &Request),
        truth: Bytes,
        choose: impl FnOnce(PartySet) -> PartySet,
    ) -> Option<Bytes> {
        let Request::In(session, Topic::Avss(topic)) = *request else { return Some(truth) };
        let Some(slot) = scene.slot_of(session, topic) else { return Some(truth) };
        if let avss::Topic::Header(_) = topic
            && let Some((header, _)) = codec::decode_prefix::<Header>(&truth)
        {
            let unseeded = scene.identity.committee().all() - header.seeded;
            self.slots
                .entry((session, slot))
                .or_insert_with(|| (choose(unseeded), BTreeMap::new()));
        }
        match (topic, self.slots.get_mut(&(session, slot))) {
            (avss::Topic::Fragments(..) | avss::Topic::Piece(Whole::Fragments(_), _), Some(_)) => {
                None
            }
            (avss::Topic::Piece(Whole::Delta(_), index), Some((_, served))) => {
                served.entry(asker).or_default().insert(index, truth.clone());
                Some(truth)
            }
            (avss::Topic::Delta(_) | avss::Topic::PostedDelta(_), Some((victims, served))) => {
                served.insert(asker, [(0, truth.clone())].into());
                (!victims.contains(asker)).then_some(truth)
            }
            _ => Some(truth),
        }
    }

    fn vote(&self, scene: &Scene, vote: Vote) -> Option<Vote> {
        let Vote::In(session, Motion::Avss(avss::Motion::Disperse(dealing, _))) = vote else {
            return Some(vote);
        };
        let slot = scene.session(session).avss.dealings[&dealing].slot();
        (!self.slots.contains_key(&(session, slot))).then_some(vote)
    }

    /// Disperses the true Δ where it has one and the party is no victim, and otherwise a forgery.
    fn act(&mut self, scene: &Scene, effects: &mut Effects) {
        let committee = scene.identity.committee();
        self.slots.retain(|&(session, slot), (victims, served)| {
            let Some(open) = scene.engine.ledger().any_session(session) else { return false };
            let Some(dealing) = open.dealing_in(slot, scene.identity.me) else {
                return open.takes_header(scene.identity.me, slot.purpose());
            };
            let encode = |party| {
                let length = open.shape_of(dealing).delta_len_of(committee, dealing.seeded, party);
                let pieces = served.get(&party).into_iter().flat_map(BTreeMap::values);
                let delta = Vec::from_iter(pieces.flatten().copied());
                if delta.len() == length && !victims.contains(party) {
                    Encoded::new(committee, &delta)
                } else {
                    scene.lie(forgery(committee, length, dealing.digest.0[0] < 128))
                }
            };
            effects.votes.extend(self.disperser.advance((open, dealing), committee, encode));
            if dealing.complete {
                served.clear();
            }
            true
        });
        self.disperser.tidy(scene);
    }
}

#[derive(Default)]
pub(super) struct BadDispersal(Withholder);

impl Lie for BadDispersal {
    fn serve(&mut self, scene: &mut Scene, asker: Party, request: &Request) -> Option<Bytes> {
        self.0.disperser.serve(scene, asker, request)
    }

    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        self.0
            .answer(scene, (to, of), truth, |unseeded| scene.victim(unseeded).into_iter().collect())
    }

    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        self.0.vote(scene, vote)
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        self.0.act(scene, effects);
    }
}

/// Lets exactly a quorum ack each of its dealings, names t dispersals, and serves none. It acks only
/// its coalition's dealings, so honest ones need their dispersals fetched.
#[derive(Default)]
pub(super) struct UnservedDispersals(Withholder);

impl Lie for UnservedDispersals {
    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let victims = |unseeded: PartySet| {
            (unseeded - scene.cast.coalition).iter().take(scene.identity.committee().t()).collect()
        };
        self.0.answer(scene, (to, of), truth, victims)
    }

    fn vote(&mut self, scene: &mut Scene, mut vote: Vote) -> Option<Vote> {
        if let Vote::In(session, Motion::Avss(motion)) = &mut vote {
            let dealings = &scene.session(*session).avss.dealings;
            let is_honest = |id: &DealingId| !scene.cast.coalition.contains(dealings[id].dealer);
            match motion {
                avss::Motion::Ack(id) | avss::Motion::Hold(id, ..) if is_honest(id) => {
                    return scene.lie(None);
                }
                avss::Motion::Acks(first, bitmap) => {
                    for id in avss::acked_by(*first, &bitmap.clone()).filter(is_honest) {
                        let bit = scene.lie(id.0 - first.0) as usize;
                        bitmap[bit / 8] ^= 1 << (bit % 8);
                    }
                    avss::acked_by(*first, bitmap).next()?;
                }
                _ => {}
            }
        }
        self.0.vote(scene, vote)
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        self.0.act(scene, effects);
    }
}

/// A blob of zeros whose every fragment verifies, though they need not be a codeword.
fn forgery(committee: Committee, length: usize, codeword: bool) -> Encoded {
    let mut shards = blob::shards(committee, &vec![0; length]);
    if !codeword {
        shards[committee.n - 1] = spoil(&shards[committee.n - 1], 0).into();
    }
    Encoded::from_shards(committee, length as u64, shards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgery_verifies_and_rebuilds_only_if_it_is_a_codeword() {
        let committee = Committee { n: 7 };
        for codeword in [false, true] {
            let forged = forgery(committee, 1000, codeword);
            let root = forged.root();
            assert!((0..7).all(|p| blob::verify(committee, &root, p, &forged.fragment(p))));
            let fragments = (0..3).map(|party| (party, forged.fragment(party))).collect();
            assert_eq!(blob::rebuild(committee, &root, &fragments).is_some(), codeword);
        }
    }
}
