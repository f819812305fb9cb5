//! The saved pieces of long Δ. The pieces of one Δ are a *pile*.
//!
//! A pile says nothing about whether its Δ is whole, or has passed its check. Only the
//! [holdings](super::holdings) say so, by saving its list.

use crate::{
    DealingId, SessionId,
    context::storage::{PILE, SECRET, Shelf},
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Disk, Party};
use tidewater_sharing::dealing::Piece;

/// Whose Δ a pile is, and what it is kept for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    /// This party's, for its shares.
    Own,
    /// This party's, which has failed its check. A repair may meanwhile give it another.
    Evidence,
    /// A complainer's, until its hearing ends.
    Heard(Party),
}

impl Use {
    /// The uses whose piles outlast a restart.
    const LASTING: [Self; 2] = [Self::Own, Self::Evidence];

    fn shelf(self, dealing: DealingId) -> String {
        let name = match self {
            Self::Own => "own".to_owned(),
            Self::Evidence => "evidence".to_owned(),
            Self::Heard(party) => format!("heard-{party}"),
        };
        format!("{PILE}{name}-{}", dealing.0)
    }
}

/// The pieces of one Δ, by their numbers.
pub(super) type Pile = Shelf<u64>;

#[derive(Default)]
pub(super) struct Piles(BTreeMap<(DealingId, Use), Pile>);

impl Piles {
    /// The lasting piles of a session. It erases the others.
    pub fn open(disk: &mut dyn Disk, session: SessionId) -> Self {
        let shelves = SECRET.keys(disk).into_iter().map(|(shelf, _)| shelf);
        let of_piles = shelves.filter(|(of, name)| *of == session.0 && name.starts_with(PILE));
        let mut piles = Self::default();
        for (_, name) in BTreeSet::from_iter(of_piles) {
            let mut pile = Pile::open(disk, SECRET, session, &name);
            let dealing = name.rsplit('-').next().and_then(|id| id.parse().ok()).map(DealingId);
            let mut keys = dealing.into_iter().flat_map(|id| Use::LASTING.map(|usage| (id, usage)));
            match keys.find(|(id, usage)| usage.shelf(*id) == name) {
                Some(key) => _ = piles.0.insert(key, pile),
                None => pile.retain(disk, |_| false),
            }
        }
        piles
    }

    /// A pile, which may be new and empty.
    pub fn pile(
        &mut self,
        disk: &mut dyn Disk,
        session: SessionId,
        (dealing, usage): (DealingId, Use),
    ) -> &mut Pile {
        let open = || Pile::open(disk, SECRET, session, &usage.shelf(dealing));
        self.0.entry((dealing, usage)).or_insert_with(open)
    }

    /// How many pieces a pile has.
    pub fn count(&self, key: (DealingId, Use)) -> usize {
        self.0.get(&key).map_or(0, |pile| pile.ids().count())
    }

    /// One saved piece. One of another length fails the disk.
    pub fn piece(
        &self,
        disk: &mut dyn Disk,
        key: (DealingId, Use),
        (index, piece): (usize, &Piece),
    ) -> Option<Bytes> {
        let sized = |bytes: Bytes| (bytes.len() == piece.bytes().len()).then_some(bytes);
        self.0.get(&key)?.read(disk, index as u64, sized)
    }

    /// The whole Δ, if each of its `pieces` is there.
    pub fn join(
        &self,
        disk: &mut dyn Disk,
        key: (DealingId, Use),
        pieces: &[Piece],
    ) -> Option<Bytes> {
        crate::require(self.count(key) == pieces.len())?;
        let mut delta = Vec::with_capacity(pieces.last()?.bytes().end);
        for piece in pieces.iter().enumerate() {
            delta.extend_from_slice(&self.piece(disk, key, piece)?);
        }
        Some(delta.into())
    }

    /// Erases every pile that is not to be kept.
    pub fn retain(&mut self, disk: &mut dyn Disk, keep: impl Fn(DealingId, Use) -> bool) {
        for (_, mut pile) in self.0.extract_if(.., |&(dealing, usage), _| !keep(dealing, usage)) {
            pile.retain(disk, |_| false);
        }
    }

    pub fn erase(&mut self, disk: &mut dyn Disk, key: (DealingId, Use)) {
        self.0.remove(&key).iter_mut().for_each(|pile| pile.retain(disk, |_| false));
    }
}
