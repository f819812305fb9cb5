//! A carrier that mistreats the filers' books which it is given.

use super::dispersal::BadDispersal;
use crate::scene::{Lie, Scene};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Party, PartySet, Revision, codec};
use tidewater_protocol::{
    DealingId, Effects, Motion, Request, SessionId, Topic, Vote,
    avss::{self, Grounds, Slot},
    filers::{self, Docket},
    ledger::{Dealing, Session},
    session,
};

/// What a lying carrier does with a book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// The carrier serves the book truly, and any evidence about it falsely.
    FalseEvidence,
    /// The carrier spoils the signature for t honest members, and lets the book complete without
    /// them.
    SpoiltSignature,
    /// The carrier withholds one member's Δ and any evidence, and disperses nothing, so the book
    /// stays pending.
    Pending,
    /// The carrier posts the book under another label and the highest revision, which no filer
    /// signed.
    OtherLabel,
    /// The carrier withholds one member's Δ, and disperses junk in its place.
    Junk,
}

impl Trick {
    const ALL: [Self; 5] =
        [Self::FalseEvidence, Self::SpoiltSignature, Self::Pending, Self::OtherLabel, Self::Junk];

    /// The trick that is played on the books of this seat.
    pub fn at(seat: u32) -> Self {
        Self::ALL[seat as usize % Self::ALL.len()]
    }
}

/// The label that a book is posted under in place of its own.
const OTHER_LABEL: Digest = Digest([7; 32]);

#[derive(Default)]
pub(super) struct LyingCarrier {
    junk: BadDispersal,
    /// The carrier's votes to carry, to be cast again once their seats have moved on.
    old: BTreeMap<Digest, (SessionId, filers::Entry, Vote)>,
    slandered: BTreeSet<DealingId>,
    /// For each session, the folded books at its last false loss.
    lost_at: BTreeMap<SessionId, usize>,
}

/// The book of this party's that a request is about, with its trick.
fn own_book<'a>(scene: &Scene<'a>, request: &Request) -> Option<(&'a Dealing, avss::Topic, Trick)> {
    let Request::In(session, Topic::Avss(topic)) = *request else { return None };
    let slot = match topic {
        avss::Topic::Carried(id, _) => Slot::Book(id),
        _ => scene.slot_of(session, topic)?,
    };
    let dealing = scene.own_dealing(session, slot).filter(|dealing| dealing.is_book())?;
    Some((dealing, topic, trick_of(scene.session(session), dealing.id)))
}

fn trick_of(session: &Session, book: DealingId) -> Trick {
    Trick::at(session.filers.entry_of(book).seat)
}

/// The last `count` honest members that need a Δ, with any named victim among them.
fn victims(scene: &Scene, dealing: &Dealing, count: usize) -> PartySet {
    let honest = scene.identity.committee().all() - scene.cast.coalition - dealing.seeded;
    let mut ranked = Vec::from_iter(honest.iter());
    ranked.sort_by_key(|member| scene.cast.victim == Some(*member));
    ranked.into_iter().rev().take(count).collect()
}

impl LyingCarrier {
    /// Complains of a book that a fellow liar has dispersed junk for, as if its filer were to blame.
    fn slander(&mut self, scene: &mut Scene, session: &Session, book: &Dealing) -> Option<Vote> {
        let is_framed = book.is_book()
            && scene.cast.coalition.contains(book.dealer)
            && book.dispersed.contains_key(&scene.identity.me)
            && trick_of(session, book.id) == Trick::Junk;
        if !is_framed || self.slandered.contains(&book.id) {
            return None;
        }
        let complaint = avss::Motion::Complain(book.id, Grounds::Key(scene.reveal(session, book)?));
        self.slandered.insert(book.id);
        Some(Vote::In(session.id, complaint.into()))
    }
}

impl Lie for LyingCarrier {
    fn serve(&mut self, scene: &mut Scene, asker: Party, request: &Request) -> Option<Bytes> {
        self.junk.serve(scene, asker, request)
    }

    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        if matches!(of, Request::Session(session::Request::Seats(_))) && !truth.is_empty() {
            return scene.spoilt(truth, to);
        }
        let Some((dealing, topic, trick)) = own_book(scene, of) else { return Some(truth) };
        let is_header = matches!(topic, avss::Topic::Header(_) | avss::Topic::PostedHeader(_));
        let is_evidence = matches!(topic, avss::Topic::Carried(..));
        let t = scene.identity.committee().t();
        match trick {
            Trick::FalseEvidence if is_evidence => scene.spoilt(truth, to),
            Trick::SpoiltSignature if is_header && victims(scene, dealing, t).contains(to) => {
                let mut docket: Docket = codec::decode(&truth)?;
                docket.signature.0[0] ^= 1;
                scene.lie(Some(codec::encode(&docket).into()))
            }
            Trick::Pending
                if is_evidence || !is_header && victims(scene, dealing, 1).contains(to) =>
            {
                scene.lie(None)
            }
            Trick::Junk => self.junk.answer(scene, to, of, truth),
            _ => Some(truth),
        }
    }

    fn vote(&mut self, scene: &mut Scene, mut vote: Vote) -> Option<Vote> {
        let Vote::In(id, motion) = &mut vote else { return Some(vote) };
        let session = scene.session(*id);
        match motion {
            Motion::Filers(filers::Motion::Carry(book, _)) => {
                if Trick::at(book.entry.seat) == Trick::OtherLabel {
                    book.label = scene.lie(OTHER_LABEL);
                    book.entry.revision = Revision::MAX;
                }
                let (digest, entry) = (book.digest(), book.entry);
                self.old.insert(digest, (session.id, entry, vote.clone()));
                Some(vote)
            }
            // Its engine lacks the packet of a relabelled book, and would have that dropped.
            Motion::Filers(filers::Motion::Lost(_)) => None,
            Motion::Avss(avss::Motion::Disperse(book, _))
                if session.avss.dealings[book].is_book()
                    && trick_of(session, *book) == Trick::Pending =>
            {
                scene.lie(None)
            }
            _ => self.junk.vote(scene, vote),
        }
    }

    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        self.junk.act(scene, effects);
        for (session, dealing) in scene.dealings() {
            effects.votes.extend(self.slander(scene, session, dealing));
        }
        let sessions = &scene.engine.ledger().sessions;
        let has_moved_on = |_: &Digest, (id, entry, _): &mut (SessionId, filers::Entry, Vote)| {
            let seat = sessions.get(id).map(|session| session.filers.seats.get(&entry.seat));
            seat.is_none_or(|seat| seat.map(|seat| seat.book) != entry.replaces)
        };
        effects.votes.extend(self.old.extract_if(.., has_moved_on).map(|(_, (.., vote))| vote));
        for session in sessions.values().filter(|session| !session.filers.seats.is_empty()) {
            // One for each fold of new seats, while others' books are on their way.
            let folded = session.filers.seats.len();
            let is_busy = session.filers.books.len() > session.filers.complete.len();
            if is_busy && self.lost_at.insert(session.id, folded) != Some(folded) {
                let lost = filers::Motion::Lost(session.filers.losses_of(scene.identity.me));
                effects.votes.push(scene.lie(Vote::In(session.id, lost.into())));
            }
        }
    }
}
