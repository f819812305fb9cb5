//! Getting this member's strip of each encrypted book: from its carrier, or else from the ackers.
//!
//! A member acks a book only once it has checked and saved its strip. So a complete book has t+1 honest
//! holders, and their strips give every other. Nobody complains of a strip, and none is dispersed.
//!
//! To *rebuild* a strip takes as many bytes as the whole ciphertext. So members ask for that, and help
//! with it, only in a tranche that has stood for two trips through the log.
//!
//! A rebuilt strip is never tested, acked or served. A cheat and its carrier can name a false digest
//! for a member that never acks, and that member must still help with the fold.

use super::{Topic, holdings::Holdings};
use crate::{
    DealingId, LotId, Offence,
    context::{
        canvass::Canvass,
        cx::{Cx, Timer},
        serving::Serve,
        view::View,
    },
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_algebra::ring::{self, Column};
use tidewater_base::{Party, PartySet};

/// The trips through the log in which a fold finishes if a quorum has its strips.
const TRIPS: u32 = 2;
/// The most books whose strips are rebuilt at once. Each takes the memory of a ciphertext.
const REBUILT_AT_ONCE: usize = 32;

#[derive(Default)]
pub(super) struct Strips {
    /// The [`Cx::epoch`] at which it was last compared with the ledger.
    epoch: u64,
    /// The live books and undos of which this member has no strip that the header names.
    sought: BTreeMap<DealingId, StripSearch>,
    /// The tranche's mask lot, and the wait for its fold.
    tranche: Option<(LotId, Timer)>,
    is_overdue: bool,
}

#[derive(Default)]
struct StripSearch {
    /// What the carrier sent ahead of the header.
    parked: Option<Bytes>,
    /// Whether the carrier has sent something other than the strip.
    is_refused: bool,
    canvass: Canvass,
    /// The ackers that have answered, and the strips of theirs that passed.
    answered: PartySet,
    of_ackers: BTreeMap<Party, Column>,
}

impl Strips {
    /// Seeks what is missing, and returns the dealings whose strips it has just saved. Without room on
    /// its disk it seeks only those that it has acked.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &mut Holdings,
        has_room: bool,
    ) -> Vec<DealingId> {
        let Some(code) = session.strips(cx.committee) else { return Vec::new() };
        if self.epoch != cx.epoch {
            self.epoch = cx.epoch;
            let mut before = std::mem::take(&mut self.sought);
            let lacking = session.filers.dealings().filter(|id| !holdings.strips.has(*id));
            self.sought = lacking.map(|id| (id, before.remove(&id).unwrap_or_default())).collect();
        }
        let lot = session.filers.tranche.as_ref().map(|tranche| tranche.next.lot);
        if self.tranche.as_ref().map(|(known, _)| *known) != lot {
            self.tranche = lot.map(|lot| (lot, Timer::default()));
        }
        let wait = cx.io.log_delay * TRIPS;
        self.is_overdue = self.tranche.as_mut().is_some_and(|(_, timer)| cx.after(timer, wait));

        let (mut saved, mut rebuilding) = (Vec::new(), 0);
        for (&id, search) in &mut self.sought {
            let dealing = &session.avss.dealings[&id];
            if !has_room && !dealing.acks.contains(cx.me) || holdings.rebuilt.has(id) {
                continue;
            }
            if let Some(strip) = search.ask_carrier(cx, session, dealing, holdings) {
                holdings.strips.put(cx.disk, id, strip);
                saved.push(id);
                cx.again();
            } else if self.is_overdue
                && is_being_folded(session, id)
                && rebuilding < REBUILT_AT_ONCE
            {
                rebuilding += 1;
                search.ask_ackers(cx, session, dealing, holdings, code.slots());
                if search.of_ackers.len() == code.slots() {
                    let (ackers, strips): (Vec<_>, Vec<_>) =
                        std::mem::take(&mut search.of_ackers).into_iter().unzip();
                    let own = code.interpolate(&ackers, &ring::views(&strips), &[cx.me]).remove(0);
                    holdings.rebuilt.put(cx.disk, id, own.into_bytes());
                    cx.again();
                }
            }
        }
        saved.iter().for_each(|id| _ = self.sought.remove(id));
        saved
    }

    /// This member's strip, for one that has not acked the book and must rebuild its own.
    pub fn serve(
        &self,
        view: &mut View,
        session: &Session,
        holdings: &Holdings,
        id: DealingId,
        asker: Party,
    ) -> Serve {
        let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
        if !dealing.is_book() {
            Serve::Never
        } else if !self.is_overdue || !is_being_folded(session, id) {
            Serve::Later
        } else if dealing.acks.contains(asker) {
            Serve::NotYou
        } else {
            holdings.strips.get(view.disk, id).into()
        }
    }
}

fn is_being_folded(session: &Session, dealing: DealingId) -> bool {
    session.filers.is_in_tranche(session.filers.book_of(dealing).0)
}

impl StripSearch {
    /// This member's strip, once it and the header have come and it has passed its test.
    fn ask_carrier(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        holdings: &Holdings,
    ) -> Option<Bytes> {
        if self.parked.is_none() && !self.is_refused {
            let len = session.strips(cx.committee)?.extent().bytes();
            self.parked = cx.fetch(session, Topic::Strip(dealing.id), dealing.dealer, len);
        }
        let strip = self.parked.take_if(|_| holdings.headers.has(dealing.id))?;
        let header = holdings.headers.get(cx.disk, dealing.id)?;
        let shape = session.shape_of(dealing);
        self.is_refused = header.accepts_strip(&shape, cx.committee, cx.me, &strip).is_none();
        if self.is_refused {
            accuse(cx, dealing.dealer, dealing);
        }
        (!self.is_refused).then_some(strip)
    }

    /// Gathers the ackers' own strips, until `count` have passed.
    fn ask_ackers(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        holdings: &Holdings,
        count: usize,
    ) {
        if !holdings.headers.has(dealing.id) {
            return;
        }
        let shape = session.shape_of(dealing);
        let peers = self.canvass.peers(cx, dealing.acks, count) - self.answered;
        let (topic, len) = (Topic::OwnStrip(dealing.id), shape.strip_len(cx.committee));
        for (acker, bytes) in cx.gather_in(session, topic, peers, len) {
            let Some(header) = holdings.headers.get(cx.disk, dealing.id) else { return };
            self.canvass.heard(acker);
            self.answered.insert(acker);
            match header.accepts_strip(&shape, cx.committee, acker, &bytes) {
                Some(strip) if self.of_ackers.len() < count => {
                    _ = self.of_ackers.insert(acker, strip)
                }
                Some(_) => {}
                None => accuse(cx, acker, dealing),
            }
            cx.again();
        }
    }
}

/// An honest member serves no strip that it has not tested.
fn accuse(cx: &mut Cx, peer: Party, dealing: &Dealing) {
    let evidence = format_args!("it served a strip that fails the header of {}", dealing.digest);
    cx.accuse(peer, Offence::WrongData, evidence);
}
