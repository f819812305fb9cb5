//! Hearing complaints: repeat the complainer's check with its revealed key, and vote on it.
//!
//! For a filer's book, the judges get the Δ from the blob or from the carrier, and a slip from the
//! carrier after a wait. They do not ask the complainer, or many filers could all cheat one member,
//! and have it swamped with requests. If the carrier hands a judge other bytes than the header
//! names, that decides nothing. So a carrier can keep a complaint open. A member may have only so
//! many complaints open, and those about filers' books do not count towards that.
//!
//! A complainer's long Δ is downloaded to the disk, and only one of each complainer's at a time.
//! The disk has room for two, which liars may hold by stalling. That delays only the conviction of a cheat whose
//! book never counts: a complete book has a blob for each unseeded complainer, which is heard with no place.

use super::{
    Fault, Grounds, Motion, Topic, Whole,
    check::{Finding, check, check_slip},
    download::{Download, Progress},
    headers::Headers,
    piles::{Piles, Use},
};
use crate::{
    DealingId, Halt,
    context::cx::{Cx, one},
    dispersal::blobs::Blobs,
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Party;
use tidewater_program::LongBooks;
use tidewater_sharing::dealing::Key;

/// The complaints that this party is hearing, by complainer and dealing.
#[derive(Default)]
pub(crate) struct Judge {
    hearings: BTreeMap<(Party, DealingId), Hearing>,
    exhibits: Exhibits,
}

/// What has come of the complainers' long Δ.
#[derive(Default)]
struct Exhibits {
    piles: Piles,
    /// The hearings that have a place on the disk.
    placed: BTreeSet<(Party, DealingId)>,
}

impl Exhibits {
    /// Whether a hearing has a place, which it takes if one is free.
    fn place(&mut self, hearing: (Party, DealingId)) -> bool {
        if self.placed.len() < LongBooks::HEARINGS {
            self.placed.insert(hearing);
        }
        self.placed.contains(&hearing)
    }

    fn clear(&mut self, cx: &mut Cx, hearing @ (complainer, id): (Party, DealingId)) {
        self.piles.erase(cx.disk, (id, Use::Heard(complainer)));
        if self.placed.remove(&hearing) {
            cx.again();
        }
    }
}

enum Hearing {
    /// Evidence that is late is not false, so this may last. It has a download once the list of a long Δ
    /// has come.
    Open(Option<Download>),
    Decided(Fault),
}

impl Judge {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        headers: &mut Headers,
        blobs: &mut Blobs,
    ) {
        if cx.changed {
            self.follow_ledger(cx, session);
        }
        let mut refuted = None;
        for (&(complainer, dealing), hearing) in &mut self.hearings {
            // One false complaint ends all of its author's.
            if let Hearing::Open(download) = hearing
                && refuted != Some(complainer)
                && let Some(fault) = hear(
                    cx,
                    session,
                    (headers, blobs),
                    (&mut self.exhibits, download),
                    (complainer, dealing),
                )
            {
                self.exhibits.clear(cx, (complainer, dealing));
                *hearing = Hearing::Decided(fault);
            }
            if let Hearing::Decided(fault) = *hearing {
                let about = &session.avss.dealings[&dealing];
                cx.motion_on(session, about, Motion::Judge { dealing, complainer, fault });
                refuted = if fault == Fault::Nobody { Some(complainer) } else { refuted };
            }
        }
    }

    /// Each complainer has its own few places, so one without evidence holds up only itself.
    /// A book takes none, as its evidence is the carrier's to give. The live books bound those.
    fn follow_ledger(&mut self, cx: &mut Cx, session: &Session) {
        let mut before = std::mem::take(&mut self.hearings);
        // Those for short dealings, and the one for a long dealing.
        let mut places = vec![[cx.limits.tuning.hearings_at_once, 1]; cx.committee.n];
        for (key @ (complainer, id), complaint) in &session.avss.complaints {
            let dealing = &session.avss.dealings[id];
            let needed = usize::from(!dealing.is_book());
            let places = &mut places[*complainer][usize::from(session.is_long(dealing.slot()))];
            if !complaint.judges().contains(cx.me) && *places >= needed {
                *places -= needed;
                self.hearings.insert(*key, before.remove(key).unwrap_or(Hearing::Open(None)));
            }
        }
        before.into_keys().for_each(|hearing| self.exhibits.clear(cx, hearing));
    }
}

/// Who cheated the complainer, once the header and the evidence are here.
fn hear(
    cx: &mut Cx,
    session: &Session,
    (headers, blobs): (&mut Headers, &mut Blobs),
    long: (&mut Exhibits, &mut Option<Download>),
    (complainer, id): (Party, DealingId),
) -> Option<Fault> {
    let dealing = &session.avss.dealings[&id];
    headers.seek(cx, session, dealing, dealing.acks | one(complainer), false);
    if !headers.has(id) || dealing.is_book() && headers.plan.is_none() {
        return None;
    }
    let shape = session.shape_of(dealing);
    let grounds = &session.avss.complaints[&(complainer, id)].grounds;
    let (evidence, is_dispersed) = if let Grounds::Slip(_) = grounds {
        let topic = Topic::CarriedSlip(id, complainer);
        (cx.fetch(session, topic, dealing.dealer, shape.slip_len())?, false)
    } else if dealing.seeded.contains(complainer) {
        (Bytes::new(), false)
    } else {
        let shown = if shape.is_long() {
            long_evidence(cx, (session, dealing), headers, long, complainer)
        } else {
            let source = witness(cx, session, dealing, complainer, grounds);
            let max_len = shape.delta_len(cx.committee);
            source.and_then(|(topic, peer)| cx.fetch(session, topic, peer, max_len))
        };
        match shown {
            Some(evidence) => (evidence, false),
            // The disk has no room for a Δ of every complainer, so this is not saved. Fragments that encode
            // nothing give no bytes, which no header commits to for an unseeded party.
            None => (blobs.take(cx, session, *dealing.dispersed.get(&complainer)?)?, true),
        }
    };
    let header = headers.get(cx.disk, id)?;
    let disperser = if dealing.is_book() { Fault::Carrier } else { Fault::Dealer };
    let (Grounds::Key(reveal) | Grounds::Slip(reveal)) = grounds else {
        let is_committed = header.matches(&shape, cx.committee, complainer, &evidence);
        return Some(if is_committed { Fault::Nobody } else { disperser });
    };
    let Some(key) = Key::from_reveal(&cx.identity.roster, &shape, &header, complainer, reveal)
    else {
        return Some(Fault::Nobody);
    };
    let finding = if let Grounds::Slip(_) = grounds {
        let plan = headers.plan.as_ref()?;
        check_slip(cx.committee, (&shape, plan), &header, complainer, &key, &evidence)
    } else {
        check(cx.committee, &shape, &header, complainer, &key, &evidence)
    };
    match finding {
        Finding::Good => Some(Fault::Nobody),
        Finding::Bad => Some(Fault::Dealer),
        Finding::Uncommitted if is_dispersed => Some(disperser),
        // Other bytes from one party decide nothing: another judge may have got the right ones.
        Finding::Uncommitted => {
            cx.again();
            None
        }
        Finding::Unsteady => {
            cx.halt(Halt::UnsteadyCheck);
            None
        }
    }
}

/// A complainer's long Δ, once it has served the list that the header names and every piece of that.
fn long_evidence(
    cx: &mut Cx,
    (session, dealing): (&Session, &Dealing),
    headers: &Headers,
    (exhibits, download): (&mut Exhibits, &mut Option<Download>),
    complainer: Party,
) -> Option<Bytes> {
    let (id, shape) = (dealing.id, session.shape_of(dealing));
    if download.is_none() {
        let max_len = shape.first_answer_len(cx.committee);
        let list = cx.fetch(session, Topic::Evidence(id), complainer, max_len)?;
        let (header, source) = (headers.get(cx.disk, id)?, (Whole::Evidence(id), complainer));
        *download = Download::new(cx, (&shape, &header), (complainer, list), source);
    }
    let (download, key) = (download.as_mut()?, (id, Use::Heard(complainer)));
    crate::require(exhibits.place((complainer, id)))?;
    let pile = exhibits.piles.pile(cx.disk, session.id, key);
    crate::require(download.advance(cx, session, pile) == Progress::Whole)?;
    exhibits.piles.join(cx.disk, key, download.pieces())
}

/// Who is asked for the complainer's Δ, beside the holders of its blob. Any number of filers can aim
/// at one member, so for a book that is never the complainer.
fn witness(
    cx: &Cx,
    session: &Session,
    dealing: &Dealing,
    complainer: Party,
    grounds: &Grounds,
) -> Option<(Topic, Party)> {
    if !dealing.is_book() {
        return Some((Topic::Evidence(dealing.id), complainer));
    }
    let blob = dealing.dispersed.get(&complainer).map(|blob| &session.blobs[blob]);
    let is_available = blob.is_some_and(|blob| blob.is_available(cx.committee));
    let is_needed = matches!(grounds, Grounds::Key(_)) && !is_available;
    is_needed.then_some((Topic::Carried(dealing.id, complainer), dealing.dealer))
}
