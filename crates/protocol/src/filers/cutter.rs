//! When to call for a cut. These waits only save work: a fold costs as much as several books.
//!
//! A fold costs as much as dozens of books, so a night's second book waits for others until 20 s
//! after the first fold began. From the third on, books wait only 2 s for complaints to be judged,
//! and until folds take no more than an eighth of the member's uplink. Members vote at once if a
//! full tranche waits, or if the cut-off is under a minute away. A full tranche is 256 books, or
//! 1,024 that are encrypted. A cut takes two at most.
//!
//! Folds of encrypted books are cheaper. There the hearings take 1 s, and a member calls for the next cut
//! as soon as it has done its part of this one, which saves a trip.

use super::{
    Motion,
    state::{FilerTerms, Filers},
};
use crate::{
    Cutoff, LotId,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::Session,
};
use std::time::Duration;
use tidewater_algebra::ring;

/// A spoilt tranche may still fold, so it is replaced only after this many trips through the log.
const SPOILT_TRIPS: u32 = 8;
/// So many books in a night are a crowd.
const CROWD: usize = 3;
/// A crowd's folds take at most one part in this many of this member's uplink, until a tranche is full.
const UPLINK_ONE_IN: f64 = 8.0;

#[derive(Default)]
pub(super) struct Cutter {
    /// The mask lot of the newest cut, which the timers run from.
    last_cut: Option<LotId>,
    /// The wait for more books.
    patience: Timer,
    /// The shorter one while they come in a crowd.
    pace: Timer,
    /// The short wait from the opening of the spare, in which complaints are judged.
    hearings: Timer,
    /// The wait for a spoilt tranche.
    spoilt: Timer,
}

impl Cutter {
    /// `has_folded` says whether this member has done its part of the fold in flight.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, has_folded: bool) {
        let filers = &session.filers;
        self.follow(filers);
        let is_first = self.last_cut.is_none();
        let has_waited = is_first || cx.after(&mut self.patience, cx.wait(Wait::Tranche));
        let has_rested = is_first || cx.after(&mut self.pace, rest(cx, session));
        let Some(spare) = filers.spare.filter(|_| !filers.cuts.contains(cx.me)) else { return };
        let is_cheap = session.masks_keys(spare);
        let hearings = cx.wait(Wait::Tranche) / if is_cheap { 20 } else { 10 };
        let has_heard = cx.after(&mut self.hearings, hearings);
        let is_due = if session.is_tranche_spoilt() {
            cx.after(&mut self.spoilt, cx.io.log_delay * SPOILT_TRIPS)
        } else if filers.tranche.is_some() && !(is_cheap && has_folded) {
            false
        } else {
            let is_urgent = filers.is_full || filers.is_refold_due();
            // The last books of a burst would otherwise wait for others that never come.
            let is_crowd = filers.seats.len() + filers.waiting() >= CROWD;
            let is_ripe = has_heard && (has_waited || is_crowd && has_rested);
            let is_closing = is_closing(cx, session);
            session.wants_fold() && (is_urgent || is_closing || is_ripe)
        };
        if is_due {
            cx.motion(session, Motion::Cut(spare));
        }
    }

    /// Starts the waits again at each cut.
    fn follow(&mut self, filers: &Filers) {
        let tranche = filers.tranche.as_ref();
        let last_cut = tranche.map(|tranche| tranche.next).or(filers.base).map(|base| base.lot);
        if self.last_cut != last_cut {
            *self = Self { last_cut, ..Self::default() };
        }
    }
}

/// The least time from one of a crowd's cuts to the next.
fn rest(cx: &Cx, session: &Session) -> Duration {
    // A mask costs twice its size, and so does its opening. Ciphertexts take one hop.
    let bytes = |terms: &FilerTerms| 4 * ring::bytes(&terms.totals) + terms.text_bytes();
    let megabits = session.terms.filers.as_deref().map_or(0, bytes) as f64 * 8e-6;
    let seconds = cx.links.uplink_mbit_s.map_or(0.0, |rate| megabits / rate.max(1.0));
    Duration::from_secs_f64(seconds * UPLINK_ONE_IN).min(cx.wait(Wait::Tranche))
}

/// Whether the cut-off is so near that a book which waited for others might miss it.
fn is_closing(cx: &mut Cx, session: &Session) -> bool {
    let Cutoff::At(time) = session.closing.cutoff else { return false };
    let last_call = Duration::from_secs(time).saturating_sub(cx.wait(Wait::LastCall));
    let left = last_call.saturating_sub(cx.clock.unix);
    if !left.is_zero() && left < cx.wait(Wait::Tranche) {
        cx.wake_at(cx.now() + left);
    }
    left.is_zero()
}
