//! A liar that complains about honest dealings, until the ledger stops listening.

use crate::scene::{Lie, Scene};
use std::collections::BTreeSet;
use tidewater_protocol::{
    DealingId, Effects, Motion, Vote, avss,
    ledger::{Dealing, Session},
};

#[derive(Default)]
pub(super) struct FalseComplaint {
    slandered: BTreeSet<DealingId>,
    /// The complaints of this turn about books. They go ahead of the bitmap, whose bits for them
    /// are then refused.
    of_books: Vec<Vote>,
}

impl FalseComplaint {
    fn slander(&mut self, scene: &mut Scene, session: &Session, dealing: &Dealing) -> Option<Vote> {
        let me = scene.identity.me;
        let heard = !scene.engine.ledger().record.false_complainers.contains_key(&me);
        let honest = !scene.cast.coalition.contains(dealing.dealer);
        if !heard || !honest || dealing.acks.contains(me) || self.slandered.contains(&dealing.id) {
            return None;
        }
        let complaint =
            avss::Motion::Complain(dealing.id, avss::Grounds::Key(scene.reveal(session, dealing)?));
        self.slandered.insert(dealing.id);
        scene.lie(Some(Vote::In(session.id, complaint.into())))
    }
}

impl Lie for FalseComplaint {
    /// The liar serves no evidence, so unless it is seeded the judges must wait for the dispersal.
    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        let Vote::In(session, Motion::Avss(motion)) = &vote else { return Some(vote) };
        let session = scene.session(*session);
        match motion {
            avss::Motion::Ack(id) => {
                self.slander(scene, session, &session.avss.dealings[id]).or(Some(vote))
            }
            avss::Motion::Acks(first, bitmap) => {
                for id in avss::acked_by(*first, bitmap) {
                    let complaint = self.slander(scene, session, &session.avss.dealings[&id]);
                    self.of_books.extend(complaint);
                }
                Some(vote)
            }
            _ => Some(vote),
        }
    }

    /// Where it is seeded, even a dealing that completed long ago without its ack will do.
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        effects.votes.splice(..0, self.of_books.drain(..));
        let me = scene.identity.me;
        let seeded = scene.dealings().filter(|(_, d)| d.complete && d.seeded.contains(me));
        effects.votes.extend(seeded.filter_map(|(session, d)| self.slander(scene, session, d)));
    }
}
