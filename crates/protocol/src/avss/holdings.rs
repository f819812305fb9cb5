//! What a party has saved of dealings: their headers, and its Δ of each that it has checked.
//!
//! A long Δ is saved as a [pile](super::piles) of pieces, and its list takes the place of a short one.

use super::{
    headers::Headers,
    piles::{Piles, Use},
};
use crate::{
    DealingId, Halt, SessionId,
    context::{
        cx::{Cx, one},
        serving::Serve,
        storage::{PUBLIC, SECRET, Shelf},
        view::View,
    },
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::BTreeSet;
use tidewater_algebra::ring::{self, Column, Extent};
use tidewater_base::{Disk, Party};
use tidewater_sharing::dealing::{Header, Key, Piece};

/// The bytes of shares that one turn reads, unless a single dealing is longer.
const TURN_BYTES: usize = 16 << 20;

/// This party's shares of an input or a book.
pub(crate) struct HeldShares<'s> {
    pub dealing: &'s Dealing,
    pub shares: Vec<Column>,
}

pub(crate) struct Holdings {
    pub headers: Headers,
    /// The Δ of each dealing whose shares are checked and need one.
    deltas: Shelf<DealingId>,
    /// The Δ behind each of this party's complaints.
    evidence: Shelf<DealingId>,
    /// The pieces of those Δ that are long, and of others that are still on their way.
    pub(super) piles: Piles,
    /// The dealings whose shares came without the dealer, and so have passed no check.
    restored: Shelf<DealingId>,
    /// This party's strip of each encrypted book, as its header names it.
    pub(super) strips: Shelf<DealingId>,
    /// The strips that it has worked out from others'. They serve only its own folds.
    pub(super) rebuilt: Shelf<DealingId>,
    /// Dealings in which this party is seeded, and whose shares it has checked.
    seeded: BTreeSet<DealingId>,
}

impl Holdings {
    pub fn open(disk: &mut dyn Disk, session: SessionId) -> Self {
        Self {
            headers: Headers::open(disk, session),
            deltas: Shelf::open(disk, SECRET, session, "delta"),
            evidence: Shelf::open(disk, SECRET, session, "evidence"),
            piles: Piles::open(disk, session),
            restored: Shelf::open(disk, PUBLIC, session, "restored"),
            strips: Shelf::open(disk, PUBLIC, session, "strip"),
            rebuilt: Shelf::open(disk, PUBLIC, session, "rebuilt"),
            seeded: BTreeSet::new(),
        }
    }

    pub fn tidy(&mut self, cx: &mut Cx, session: &Session) {
        let next_id = cx.ledger.record.next_id;
        let live = |id| id >= next_id || session.avss.dealings.contains_key(&id);
        self.headers.retain(cx.disk, live);
        self.deltas.retain(cx.disk, live);
        self.evidence.retain(cx.disk, live);
        self.piles.retain(cx.disk, |id, _| live(id));
        self.restored.retain(cx.disk, live);
        self.strips.retain(cx.disk, live);
        self.rebuilt.retain(cx.disk, live);
        self.seeded.retain(|id| live(*id));
    }

    /// The keys of all that is saved of a short dealing.
    pub fn paths(&self, dealing: DealingId) -> impl Iterator<Item = String> {
        let shelves = [&self.headers.saved, &self.deltas, &self.evidence, &self.restored];
        shelves.into_iter().filter_map(move |shelf| shelf.path(dealing))
    }

    /// Whether this party holds the dealer's own shares of a dealing, which passed its check.
    pub fn has_checked(&self, dealing: DealingId) -> bool {
        self.holds(dealing) && !self.restored.has(dealing)
    }

    /// Whether this party has checked or restored shares of a dealing. It then has the header too.
    pub fn holds(&self, dealing: DealingId) -> bool {
        self.deltas.has(dealing) || self.seeded.contains(&dealing)
    }

    /// Whether this party has acked a dealing, and lacks what it then saved. A seeded party keeps
    /// only the header, and checks its shares again after a restart.
    pub fn has_lost(&self, me: Party, dealing: &Dealing) -> bool {
        let is_kept = dealing.seeded.contains(me) && self.headers.has(dealing.id);
        dealing.acks.contains(me) && !is_kept && !self.holds(dealing.id)
    }

    /// Whether a dealing is an encrypted book, and this party has no strip of it that it could serve.
    pub fn lacks_strip(&self, session: &Session, dealing: &Dealing) -> bool {
        let is_encrypted =
            session.terms.filers.as_ref().is_some_and(|terms| !terms.encrypted.is_empty());
        is_encrypted && dealing.is_book() && !self.strips.has(dealing.id)
    }

    /// Whether this party has its strip of a book, from the carrier or rebuilt.
    pub fn has_strip(&self, dealing: DealingId) -> bool {
        self.strips.has(dealing) || self.rebuilt.has(dealing)
    }

    /// This party's strip of a book. A damaged one fails the disk.
    pub fn strip(&self, disk: &mut dyn Disk, dealing: DealingId, extent: Extent) -> Option<Column> {
        let shelf = if self.strips.has(dealing) { &self.strips } else { &self.rebuilt };
        shelf.read(disk, dealing, |bytes| ring::decode(&[extent], &bytes)?.pop())
    }

    /// The header and this party's Δ of a dealing that it holds.
    pub fn held(
        &self,
        view: &mut View,
        session: &Session,
        dealing: &Dealing,
    ) -> Option<(Header, Bytes)> {
        let (header, saved) = self.first_answer(view, session, dealing)?;
        if saved.is_empty() || !session.is_long(dealing.slot()) {
            return Some((header, saved));
        }
        let pieces = session.shape_of(dealing).pieces(view.committee);
        let delta = self.piles.join(view.disk, (dealing.id, Use::Own), &pieces);
        // A list whose pieces are not all there fails the disk.
        Some((header, self.deltas.read(view.disk, dealing.id, |_| delta)?))
    }

    /// The same, with only the list of a long Δ.
    ///
    /// A damaged Δ fails the disk. It must never pass for a seeded party's empty one: what this
    /// party then opened would be a second version of its share.
    pub(super) fn first_answer(
        &self,
        view: &mut View,
        session: &Session,
        dealing: &Dealing,
    ) -> Option<(Header, Bytes)> {
        let saved = if self.seeded.contains(&dealing.id) {
            Bytes::new()
        } else {
            let shape = session.shape_of(dealing);
            // A seeded party has a Δ only if its shares were restored.
            let seeded = dealing.seeded - one(view.me);
            let length = if shape.is_long() {
                shape.first_answer_len(view.committee)
            } else {
                shape.delta_len_of(view.committee, seeded, view.me)
            };
            self.deltas
                .read(view.disk, dealing.id, |saved| (saved.len() == length).then_some(saved))?
        };
        Some((self.headers.get(view.disk, dealing.id)?, saved))
    }

    /// This party's shares in one piece of a long dealing that it holds.
    pub(super) fn shares_in(
        &self,
        view: &mut View,
        (session, dealing): (&Session, &Dealing),
        (index, piece): (usize, &Piece),
    ) -> Option<Column> {
        let (header, list) = self.first_answer(view, session, dealing)?;
        let bytes = if list.is_empty() {
            Bytes::new()
        } else {
            self.piles.piece(view.disk, (dealing.id, Use::Own), (index, piece))?
        };
        Some(Key::own(view.identity, &session.shape_of(dealing), &header).shares_in(piece, &bytes))
    }

    /// This party's shares of a dealing that it holds.
    pub fn shares(
        &self,
        view: &mut View,
        session: &Session,
        dealing: &Dealing,
    ) -> Option<Vec<Column>> {
        let shape = session.shape_of(dealing);
        let (header, delta) = self.held(view, session, dealing)?;
        Some(Key::own(view.identity, &shape, &header).shares(view.committee, &shape, &delta))
    }

    /// Reads as many of these held dealings as suits one turn, if each has `each_bytes` of shares, and
    /// passes them to `work` in parallel. If one cannot be read, the engine halts.
    pub fn read_some<'s, T: Send>(
        &self,
        cx: &mut Cx,
        session: &'s Session,
        dealings: impl Iterator<Item = DealingId>,
        each_bytes: usize,
        work: impl Fn(HeldShares<'s>) -> T + Sync,
    ) -> Vec<T> {
        let room = (TURN_BYTES / each_bytes.max(1)).max(1);
        let held = dealings.filter(|id| self.holds(*id)).take(room).map(|id| {
            let dealing = &session.avss.dealings[&id];
            Some((dealing, self.held(&mut cx.view(), session, dealing)?))
        });
        let Some(held) = held.collect::<Option<Vec<_>>>() else {
            cx.halt(Halt::MissingShares);
            return Vec::new();
        };
        let identity = cx.identity;
        let committee = cx.committee;
        let done = held.into_par_iter().map(|(dealing, (header, delta))| {
            let shape = session.shape_of(dealing);
            let shares = Key::own(identity, &shape, &header).shares(committee, &shape, &delta);
            work(HeldShares { dealing, shares })
        });
        done.collect()
    }

    /// Saves a Δ that has passed its check.
    pub(super) fn keep(&mut self, cx: &mut Cx, session: &Session, dealing: &Dealing, delta: Bytes) {
        if dealing.seeded.contains(cx.me) {
            self.seeded.insert(dealing.id);
        } else {
            let saved = self.pile_up(cx, (session, dealing), Use::Own, delta);
            self.deltas.put(cx.disk, dealing.id, saved);
        }
    }

    /// Saves a Δ that the header commits to, and that has failed its check.
    pub(super) fn keep_evidence(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        delta: Bytes,
    ) {
        self.piles.erase(cx.disk, (dealing.id, Use::Own));
        let saved = self.pile_up(cx, (session, dealing), Use::Evidence, delta);
        self.evidence.put(cx.disk, dealing.id, saved);
    }

    /// The Δ that has failed this party's check of a dealing, if any has. A damaged one is empty.
    pub(super) fn evidence(
        &self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
    ) -> Option<Bytes> {
        let saved = self.evidence.get(cx.disk, dealing.id)?;
        if !session.is_long(dealing.slot()) {
            return Some(saved);
        }
        let pieces = session.shape_of(dealing).pieces(cx.committee);
        Some(self.piles.join(cx.disk, (dealing.id, Use::Evidence), &pieces).unwrap_or_default())
    }

    pub(super) fn drop_evidence(&mut self, cx: &mut Cx, dealing: DealingId) {
        self.evidence.remove(cx.disk, dealing);
        self.piles.erase(cx.disk, (dealing, Use::Evidence));
    }

    /// Saves the pieces of a long Δ that its pile lacks, and returns its list. A short or empty Δ is
    /// returned as it is.
    fn pile_up(
        &mut self,
        cx: &mut Cx,
        (session, dealing): (&Session, &Dealing),
        usage: Use,
        delta: Bytes,
    ) -> Bytes {
        if delta.is_empty() || !session.is_long(dealing.slot()) {
            return delta;
        }
        let shape = session.shape_of(dealing);
        let pile = self.piles.pile(cx.disk, session.id, (dealing.id, usage));
        for (index, piece) in (0..).zip(shape.pieces(cx.committee)) {
            if !pile.has(index) {
                pile.put(cx.disk, index, delta.slice(piece.bytes()));
            }
        }
        shape.list_of(cx.committee, &delta)
    }

    /// Saves shares that were recovered without the dealer.
    pub(super) fn restore(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        shares: &[ring::ColumnView],
    ) {
        let Some(header) = self.headers.get(cx.disk, dealing.id) else { return };
        let shape = session.shape_of(dealing);
        let key = Key::own(cx.identity, &shape, &header);
        let delta = key.delta_for(cx.committee, &shape, &header, shares);
        // The pieces that have come from the dealer may be of a bad Δ.
        self.piles.retain(cx.disk, |id, usage| id != dealing.id || usage == Use::Evidence);
        let saved = self.pile_up(cx, (session, dealing), Use::Own, delta);
        self.deltas.put(cx.disk, dealing.id, saved);
        self.restored.put(cx.disk, dealing.id, Bytes::new());
        // No judge needs it any more, and the disk has no room for that of t cheats.
        if dealing.upheld {
            self.drop_evidence(cx, dealing.id);
        }
        cx.again();
    }

    /// The Δ behind a complaint, or the list of a long one.
    pub fn serve_evidence(&self, view: &mut View, dealing: DealingId) -> Serve {
        self.evidence.get(view.disk, dealing).into()
    }

    /// One piece of the long Δ behind a complaint.
    pub fn serve_evidence_piece(
        &self,
        view: &mut View,
        session: &Session,
        (id, index): (DealingId, usize),
    ) -> Serve {
        match session.avss.dealings.get(&id) {
            Some(dealing) => self.serve_piece(view, (session, dealing), Use::Evidence, index),
            None => view.absent(id),
        }
    }

    pub(super) fn serve_piece(
        &self,
        view: &mut View,
        (session, dealing): (&Session, &Dealing),
        usage: Use,
        index: usize,
    ) -> Serve {
        let pieces = session.shape_of(dealing).pieces(view.committee);
        let Some(piece) = pieces.get(index) else { return Serve::Never };
        self.piles.piece(view.disk, (dealing.id, usage), (index, piece)).into()
    }

    /// Drops the shares of a dealing. Its header stays, for laggards.
    pub fn release(&mut self, cx: &mut Cx, dealing: DealingId) {
        self.deltas.remove(cx.disk, dealing);
        self.piles.erase(cx.disk, (dealing, Use::Own));
        self.restored.remove(cx.disk, dealing);
        self.seeded.remove(&dealing);
    }
}
