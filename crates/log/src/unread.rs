//! Blocks that have come faster than this party can check them.
//!
//! They wait here and not in the driver's queue, so that all else is read at once: how far each peer
//! has got, its offer of a snapshot, and this party's own votes. A snapshot makes most of them needless.

use crate::block::Hinted;
use std::collections::{BTreeMap, BTreeSet};

/// One author's part of them.
#[derive(Clone, Default)]
struct AuthorsPart {
    /// The round and the number of each.
    keys: BTreeSet<(u64, u64)>,
    bytes: usize,
}

pub struct UnreadBlocks {
    /// Numbered in order of arrival.
    blocks: BTreeMap<u64, Hinted>,
    parts: Vec<AuthorsPart>,
    /// The memory for each part.
    room: usize,
}

impl UnreadBlocks {
    /// The `n` authors get equal parts of `bytes`.
    pub fn new(n: usize, bytes: usize) -> Self {
        Self { blocks: BTreeMap::new(), parts: vec![AuthorsPart::default(); n], room: bytes / n }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Whether any is of this round or an earlier one.
    pub fn begins_by(&self, round: u64) -> bool {
        self.parts.iter().any(|part| part.keys.first().is_some_and(|(oldest, _)| *oldest <= round))
    }

    /// Keeps a well-formed block that came from its author. If there is no room, the author's oldest are
    /// dropped. Its newest stays, and leads to them.
    pub fn push(&mut self, hinted: Hinted) {
        let (round, author) = (hinted.block.body.round, hinted.block.body.author);
        let number = self.blocks.last_key_value().map_or(0, |(last, _)| last + 1);
        self.parts[author].keys.insert((round, number));
        self.parts[author].bytes += hinted.bytes_in_memory();
        self.blocks.insert(number, hinted);
        while let AuthorsPart { keys, bytes } = &self.parts[author]
            && *bytes > self.room
            && keys.len() > 1
            && let Some(&(_, oldest)) = keys.first()
        {
            self.remove(oldest);
        }
    }

    /// Removes and returns the block that came first.
    pub fn pop(&mut self) -> Option<Hinted> {
        self.remove(*self.blocks.first_key_value()?.0)
    }

    /// Removes and returns the blocks below a round.
    pub fn take_below(&mut self, round: u64) -> Vec<Hinted> {
        let keys = self.parts.iter().flat_map(|part| part.keys.range(..(round, 0)));
        let numbers = Vec::from_iter(keys.map(|(_, number)| *number));
        numbers.into_iter().filter_map(|number| self.remove(number)).collect()
    }

    fn remove(&mut self, number: u64) -> Option<Hinted> {
        let hinted = self.blocks.remove(&number)?;
        let part = &mut self.parts[hinted.block.body.author];
        part.keys.remove(&(hinted.block.body.round, number));
        part.bytes -= hinted.bytes_in_memory();
        Some(hinted)
    }
}
