//! The candidates of a lot that are not kept.

use super::Odds;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_algebra::ring::{Demand, Item};

const WORD: usize = u64::BITS as usize;
/// The most that one word adds to the encoding: ten bytes for itself, and four for its index.
const WORD_BYTES: u64 = 14;

/// A set of a lot's candidates, numbered slice by slice and kind by kind. It is a bitmap without
/// its empty words, as one decimal digit in three is dropped, and one other digit in two thousand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Word>", into = "Vec<Word>")]
pub struct Dropped(BTreeMap<usize, u64>);

/// A word as it travels, by how far it lies past the one before. Most lots drop only lone
/// candidates. At three bytes for each, their grades fit in a block of the log.
#[derive(Serialize, Deserialize)]
enum Word {
    Lone { gap: usize, bit: u8 },
    Several { gap: usize, bits: u64 },
}

impl From<Dropped> for Vec<Word> {
    fn from(dropped: Dropped) -> Self {
        let mut before = 0;
        let word = |(at, bits): (usize, u64)| {
            let gap = at - before;
            before = at;
            if bits.is_power_of_two() {
                Word::Lone { gap, bit: bits.trailing_zeros() as u8 }
            } else {
                Word::Several { gap, bits }
            }
        };
        dropped.0.into_iter().map(word).collect()
    }
}

impl From<Vec<Word>> for Dropped {
    /// Any words give some set. A grade counts only if an honest party found the same one.
    fn from(words: Vec<Word>) -> Self {
        let mut at = 0_usize;
        let entry = |word| {
            let (gap, bits) = match word {
                Word::Lone { gap, bit } => (gap, 1 << (usize::from(bit) % WORD)),
                Word::Several { gap, bits } => (gap, bits),
            };
            at = at.saturating_add(gap);
            (at, bits)
        };
        Self(words.into_iter().map(entry).collect())
    }
}

impl Dropped {
    /// About how many bytes the drops among these candidates of one kind take.
    pub fn bytes(item: Item, candidates: u64) -> u64 {
        let drops = candidates - Odds::of(item).kept(candidates);
        // At worst each drop has a word to itself, until every word is there.
        WORD_BYTES * drops.min(candidates.div_ceil(WORD as u64))
    }

    /// About how many candidates of one kind have drops that take these bytes.
    pub fn fitting(item: Item, bytes: u64) -> u64 {
        // The bytes are in proportion to the candidates, once those are too many for rounding to
        // matter. A kind that is never dropped takes none.
        const SAMPLE: u64 = 1 << 24;
        (bytes * SAMPLE).checked_div(Self::bytes(item, SAMPLE)).unwrap_or(u64::MAX)
    }

    /// The items that the slice at this place keeps, if each slice has these candidates.
    pub fn kept(&self, candidates: &Demand, place: usize) -> Demand {
        let mut next = place * candidates.iter().map(|(_, count)| count as usize).sum::<usize>();
        let kept = |(item, count): (Item, u64)| {
            let numbers = next..next + count as usize;
            next = numbers.end;
            (item, count - self.within(numbers).count() as u64)
        };
        candidates.iter().map(kept).collect()
    }

    /// Adds the candidate with this number.
    pub fn insert(&mut self, number: usize) {
        *self.0.entry(number / WORD).or_default() |= 1 << (number % WORD);
    }

    /// The dropped candidates among `numbers`, in order.
    pub(super) fn within(&self, numbers: Range<usize>) -> impl Iterator<Item = usize> {
        let words = self.0.range(numbers.start / WORD..numbers.end.div_ceil(WORD));
        let members = words.flat_map(|(at, word)| {
            (0..WORD).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * WORD + bit)
        });
        members.filter(move |number| numbers.contains(number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::codec;

    #[test]
    fn lone_drops_take_three_bytes_and_crowded_words_stay_within_their_bound() {
        for (apart, count, most) in [(2003, 100, 301), (3, 6400, 300 * WORD_BYTES as usize)] {
            let mut dropped = Dropped::default();
            (0..count).for_each(|nth| dropped.insert(nth * apart));
            let encoded = codec::encode(&dropped);
            assert!(encoded.len() <= most, "{}", encoded.len());
            assert_eq!(codec::decode(&encoded), Some(dropped));
        }
    }
}
