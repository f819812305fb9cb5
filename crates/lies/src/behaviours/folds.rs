//! Liars that hold up folds.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::Party;
use tidewater_protocol::{
    Batch, DealingId, Effects, Motion, Request, SessionId, Topic, Vote, avss,
    filers::Motion::Folded,
};

/// Between two of its complaints.
const GAP: Duration = Duration::from_secs(15);

/// Keeps its links up and acks books, so nobody expects its silence in folds. Where a filer has cheated it,
/// it complains only once that book is in the tranche, so that the tranche is cut again and again.
#[derive(Default)]
pub(super) struct StalledFolds {
    complaints: BTreeMap<(SessionId, DealingId), Vote>,
    next_complaint: Duration,
}

impl Lie for StalledFolds {
    fn answer(&mut self, scene: &mut Scene, _: Party, of: &Request, truth: Bytes) -> Option<Bytes> {
        match of {
            Request::In(
                _,
                Topic::Opening { batch: Batch::FoldTotal(_) | Batch::FoldText(_), .. },
            ) => scene.lie(None),
            _ => Some(truth),
        }
    }

    fn vote(&mut self, scene: &mut Scene, vote: Vote) -> Option<Vote> {
        match vote {
            Vote::In(session, Motion::Avss(avss::Motion::Complain(id, _))) => {
                self.complaints.insert((session, id), vote);
                None
            }
            Vote::In(_, Motion::Filers(Folded { .. })) => scene.lie(None),
            _ => Some(vote),
        }
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        let sessions = &scene.engine.ledger().sessions;
        let is_cut = |(session, id): &(SessionId, DealingId)| {
            let session = sessions.get(session);
            session.is_some_and(|it| it.filers.is_in_tranche(*id) && !it.is_condemned(*id))
        };
        let Some(book) = self.complaints.keys().copied().find(is_cut) else { return };
        if scene.clock.now >= self.next_complaint {
            self.next_complaint = scene.clock.now + GAP;
            effects.votes.extend(self.complaints.remove(&book));
        }
        effects.wake_at(self.next_complaint);
    }
}

/// Gives t honest members no strip of the books that it carries, or junk, and gives junk to whoever
/// rebuilds one. It also stalls folds, so those members must help with them.
#[derive(Default)]
pub(super) struct StarvedStrips(StalledFolds);

impl Lie for StarvedStrips {
    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let committee = scene.identity.committee();
        let honest = Vec::from_iter((committee.all() - scene.cast.coalition).iter());
        let is_victim = honest[honest.len() - committee.t()..].contains(&to);
        let junk = || Some(Bytes::from(vec![0; truth.len()]));
        match of {
            Request::In(_, Topic::Avss(avss::Topic::Strip(book))) if is_victim => {
                scene.lie(junk().filter(|_| book.0 % 2 == 0))
            }
            Request::In(_, Topic::Avss(avss::Topic::OwnStrip(_))) => scene.lie(junk()),
            _ => self.0.answer(scene, to, of, truth),
        }
    }
}
