//! Fetching a long Δ from one peer, a few pieces at a time.
//!
//! The asker sets the pace, and each piece goes to the disk as soon as it has passed the Δ's list. So
//! the pieces in memory do not grow with the Δ, and a peer that stalls holds up only its own.

use super::{Topic, Whole, piles::Pile};
use crate::{
    Limits,
    context::{cx::Cx, waits::Wait},
    ledger::Session,
};
use bytes::Bytes;
use std::time::Duration;
use tidewater_base::{Committee, Party};
use tidewater_program::LongBooks;
use tidewater_sharing::dealing::{Header, Piece, Shape, is_listed};

/// How many pieces are asked of one peer at once.
pub(super) fn window(limits: &Limits, committee: Committee) -> usize {
    (limits.tuning.pieces_in_flight / committee.n).max(LongBooks::LEAST_WINDOW)
}

pub(super) struct Download {
    whole: Whole,
    peer: Party,
    /// The digests of the pieces. The header names this list.
    list: Bytes,
    pieces: Vec<Piece>,
    /// The peer has served other bytes for a piece, and is asked no more.
    is_refused: bool,
    /// When it began, or the last piece came.
    moved: Duration,
}

/// What a turn has brought a download.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Progress {
    Waiting,
    /// Every piece has come.
    Whole,
    /// The peer has just said that it lacks a piece.
    Lacking,
    /// The peer has just served a piece that is not in the list.
    Unlisted,
}

impl Download {
    /// Starts to fetch the Δ of `owner` from `peer`, if `list` is the one that the header names.
    pub fn new(
        cx: &Cx,
        (shape, header): (&Shape, &Header),
        (owner, list): (Party, Bytes),
        (whole, peer): (Whole, Party),
    ) -> Option<Self> {
        crate::require(header.names_list(shape, cx.committee, owner, &list))?;
        let pieces = if list.is_empty() { Vec::new() } else { shape.pieces(cx.committee) };
        Some(Self { whole, peer, list, pieces, is_refused: false, moved: cx.now() })
    }

    /// The pieces of the Δ. A seeded party's has none.
    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// Whether the rest is likely to come. If so, there will be a turn when that is in doubt.
    pub fn is_moving(&self, cx: &mut Cx) -> bool {
        let due = self.moved + cx.wait(Wait::Piece);
        let is_moving = !self.is_refused && cx.io.reachable.contains(self.peer) && cx.now() < due;
        if is_moving {
            cx.wake_at(due);
        }
        is_moving
    }

    /// Saves the pieces that have come, and asks for the first that `pile` still lacks. Call it on every
    /// turn: a request that is dropped and made again counts as a repeat.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, pile: &mut Pile) -> Progress {
        let lacking = (0..self.pieces.len()).filter(|index| !pile.has(*index as u64));
        let (pieces, progress) = self.fetch(cx, session, lacking);
        pieces.into_iter().for_each(|(index, bytes)| pile.put(cx.disk, index as u64, bytes));
        progress
    }

    /// Returns those of the `lacking` pieces that have come, and asks for the first of the others.
    pub fn fetch(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lacking: impl Iterator<Item = usize>,
    ) -> (Vec<(usize, Bytes)>, Progress) {
        let (mut come, mut awaited) = (Vec::new(), 0);
        if self.is_refused {
            return (come, Progress::Waiting);
        }
        for index in lacking {
            let (topic, len) =
                (Topic::Piece(self.whole, index as u32), self.pieces[index].bytes().len());
            match cx.fetch(session, topic, self.peer, len) {
                None => awaited += 1,
                // A cheat may list a piece of another length.
                Some(bytes) if bytes.len() == len && is_listed(&self.list, index, &bytes) => {
                    self.moved = cx.now();
                    come.push((index, bytes))
                }
                Some(bytes) => {
                    self.is_refused = true;
                    let refusal =
                        if bytes.is_empty() { Progress::Lacking } else { Progress::Unlisted };
                    return (come, refusal);
                }
            }
            if awaited == window(cx.limits, cx.committee) {
                break;
            }
        }
        (come, if awaited == 0 { Progress::Whole } else { Progress::Waiting })
    }
}
