//! Fetching a long Δ from one peer, a few pieces at a time.
//!
//! The asker sets the pace, and each piece goes to the disk as soon as it has passed the Δ's list. So
//! the pieces in memory do not grow with the Δ, and a peer that stalls holds up only its own.

use super::{Topic, Whole, piles::Pile};
use crate::{Limits, context::cx::Cx, ledger::Session};
use bytes::Bytes;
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
}

/// What a turn has brought a download.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Progress {
    Waiting,
    /// The pile has every piece.
    Whole,
    /// The peer has just said that it lacks a piece.
    Lacking,
    /// It has just served a piece that is not in the list.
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
        Some(Self { whole, peer, list, pieces, is_refused: false })
    }

    /// The pieces of the Δ. A seeded party's has none.
    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// Saves the pieces that have come, and asks for the first that `pile` still lacks. Call it on every
    /// turn: a request that is dropped and made again counts as a repeat.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, pile: &mut Pile) -> Progress {
        if self.is_refused {
            return Progress::Waiting;
        }
        let mut awaited = 0;
        for (index, piece) in self.pieces.iter().enumerate() {
            if pile.has(index as u64) {
                continue;
            }
            let topic = Topic::Piece(self.whole, index as u32);
            match cx.fetch(session, topic, self.peer, piece.bytes().len()) {
                None => awaited += 1,
                // A cheat may list a piece of another length.
                Some(bytes)
                    if bytes.len() == piece.bytes().len()
                        && is_listed(&self.list, index, &bytes) =>
                {
                    pile.put(cx.disk, index as u64, bytes)
                }
                Some(bytes) => {
                    self.is_refused = true;
                    return if bytes.is_empty() { Progress::Lacking } else { Progress::Unlisted };
                }
            }
            if awaited == window(cx.limits, cx.committee) {
                break;
            }
        }
        if awaited == 0 { Progress::Whole } else { Progress::Waiting }
    }
}
