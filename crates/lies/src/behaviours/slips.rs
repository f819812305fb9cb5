//! Lies about the slips of proofs, and about what they are checked against.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use std::collections::BTreeSet;
use tidewater_base::Party;
use tidewater_protocol::{DealingId, Effects, Request, Topic, Vote, avss};

/// Withholds or garbles the slips of t honest parties, so that the others' acks must do. That goes for its
/// own book and for those it carries. Every third seat's has one more victim, and so is never proven.
pub(super) struct BadSlips {
    pub garbles: bool,
}

impl Lie for BadSlips {
    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let Request::In(session, Topic::Avss(topic)) = *of else { return Some(truth) };
        let is_victim = match topic {
            avss::Topic::Slip(_) | avss::Topic::PostedSlip(_) => {
                let filers = &scene.session(session).filers;
                let is_doomed = matches!(scene.slot_of(session, topic), Some(avss::Slot::Book(id)) if filers.entry_of(id).seat % 3 == 2);
                let committee = scene.identity.committee();
                let honest = committee.all() - scene.cast.coalition;
                honest.iter().take(committee.t() + usize::from(is_doomed)).any(|it| it == to)
            }
            _ => matches!(topic, avss::Topic::CarriedSlip(..)),
        };
        match (is_victim, self.garbles) {
            (false, _) => Some(truth),
            (true, true) => scene.spoilt(truth, to),
            (true, false) => scene.lie(None),
        }
    }
}

/// Complains of its slip of every filer's book, with its true key.
#[derive(Default)]
pub(super) struct SlanderedSlips(BTreeSet<DealingId>);

impl Lie for SlanderedSlips {
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        for (session, book) in scene.dealings().filter(|(_, it)| it.is_book() && !it.proven) {
            if !self.0.contains(&book.id)
                && let Some(key) = scene.reveal(session, book)
            {
                self.0.insert(book.id);
                let complaint = avss::Motion::Complain(book.id, avss::Grounds::Slip(key));
                // Its engine's ack would rule that out.
                effects.votes.insert(0, scene.lie(Vote::In(session.id, complaint.into())));
            }
        }
    }
}
