//! What a job would take in memory, counted from its encoding before anything is built from it.
//!
//! A short label takes many times its encoded length, so the length alone says too little. A node that passes its
//! memory dies, and would meet the same document again at its next start.

use crate::{Cutoff, Proposal};
use serde::{
    Deserialize, Deserializer,
    de::{SeqAccess, Visitor},
};
use std::{fmt, iter::Sum, marker::PhantomData};
use tidewater_base::codec;
use tidewater_program::{FILER_AXIS, Job, READER_AXIS};

/// Merging, compiling or rendering jobs takes up to so many times their heft. See `journal/weighing-before-decoding.md`.
const WORK_PER_HEFT: u64 = 3;
/// What a node needs besides, unless that is over a quarter of its memory.
const FOR_THE_REST: u64 = 128 << 20;
/// Fetching, sealing or opening a document takes its length several times over.
const MEMORY_PER_FETCHED_BYTE: u64 = 8;

/// The bytes that a job takes when it is held decoded, and twice encoded. Fetching, storing and hashing it each copy it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heft(pub u64);

impl Heft {
    /// That of an encoded proposal, or of standing terms. Both have a name and then their job.
    pub fn of_terms(encoded: &[u8]) -> Self {
        Self::of::<(&[u8], JobForm)>(encoded)
    }

    /// That of an encoded job.
    pub fn of_tables(encoded: &[u8]) -> Self {
        Self::of::<JobForm>(encoded)
    }

    /// At most that of the tables in a text of so many bytes and rows, each with a label and two numbers.
    pub fn of_text(bytes: usize, rows: usize) -> Self {
        Self(
            3 * bytes as u64
                + rows as u64 * ([0u8].as_slice().bytes() + 0u32.bytes() + 0i128.bytes()),
        )
    }

    /// Bytes that are no job count only as themselves.
    fn of<'a, T: Deserialize<'a> + Weighed>(encoded: &'a [u8]) -> Self {
        let decoded = codec::decode_prefix::<T>(encoded).map_or(0, |(form, _)| form.bytes());
        Self(2 * encoded.len() as u64 + decoded)
    }
}

impl Sum for Heft {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        Self(all.map(|heft| heft.0).fold(0, u64::saturating_add))
    }
}

/// The bytes of memory in which a party may work on documents. By default there is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Headroom(pub u64);

impl Default for Headroom {
    fn default() -> Self {
        Self(u64::MAX)
    }
}

/// A party has too little memory to work on some tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this node lacks the memory to read those tables: that needs up to {} MiB of memory, and it may use {}",
    needs.div_ceil(1 << 20), has >> 20
)]
pub struct TooHeavy {
    needs: u64,
    has: u64,
}

impl Headroom {
    /// The longest result or job that it fetches, seals or opens.
    pub fn longest_document(self) -> usize {
        usize::try_from(self.0 / MEMORY_PER_FETCHED_BYTE).unwrap_or(usize::MAX)
    }

    /// What is left of it beside so many bytes.
    pub(crate) fn beside(self, bytes: u64) -> Self {
        Self(self.0.saturating_sub(bytes))
    }

    /// Refuses jobs that have this heft together, unless there is the memory to work on them.
    pub fn admit(self, heft: Heft) -> Result<(), TooHeavy> {
        let work = heft.0.saturating_mul(WORK_PER_HEFT);
        let needs = work.saturating_add(FOR_THE_REST.min(work / 3));
        if needs <= self.0 { Ok(()) } else { Err(TooHeavy { needs, has: self.0 }) }
    }

    /// Decodes a proposal, if there is the memory to work on it. It gives nothing for bytes that are none.
    pub fn proposal(self, encoded: &[u8]) -> Result<Option<Proposal>, TooHeavy> {
        self.admit(Heft::of_terms(encoded)).map(|()| codec::decode(encoded))
    }
}

/// An admitted proposal with no tables but its readers and its filers. Those are few, so any node can decode it.
pub fn without_tables(encoded: &[u8]) -> Option<Proposal> {
    let (name, rest) = codec::decode_prefix(encoded)?;
    let (job, rest) = job_without_tables(rest)?;
    let (cutoff, cold) = codec::decode::<(Cutoff, bool)>(rest)?;
    Some(Proposal { name, job: job.into(), cutoff, cold })
}

/// The same for the job at the front of some bytes, with the rest of those.
pub(crate) fn job_without_tables(encoded: &[u8]) -> Option<(Job, &[u8])> {
    let ((source, axes), mut rest) = codec::decode_prefix::<(_, usize)>(encoded)?;
    let mut job = Job { source, ..Job::default() };
    for _ in 0..axes {
        let (axis, labels) = codec::decode_prefix::<&str>(rest)?;
        rest = codec::decode_prefix::<List<&[u8]>>(labels)?.1;
        if [FILER_AXIS, READER_AXIS].contains(&axis) {
            job.axes.insert(axis.into(), codec::decode_prefix(labels)?.0);
        }
    }
    Some((job, codec::decode_prefix::<(Tables<u32>, Tables<i128>)>(rest)?.1))
}

/// A job as it is encoded: its source, axes, maps and parameters.
type JobForm<'a> = ((&'a [u8], Tables<'a, &'a [u8]>), (Tables<'a, u32>, Tables<'a, i128>));
type Tables<'a, T> = List<(&'a [u8], List<T>)>;

/// A part of an encoded job.
trait Weighed {
    /// What it would take once it is decoded.
    fn bytes(&self) -> u64;
}

/// A text. Its bytes lie in a block of their own, which the allocator heads and rounds up.
impl Weighed for &[u8] {
    fn bytes(&self) -> u64 {
        (size_of::<String>() + (self.len() + 8).next_multiple_of(16).max(32)) as u64
    }
}

impl Weighed for u32 {
    fn bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }
}

impl Weighed for i128 {
    fn bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }
}

impl<A: Weighed, B: Weighed> Weighed for (A, B) {
    fn bytes(&self) -> u64 {
        self.0.bytes() + self.1.bytes()
    }
}

/// A list or a map, of which only the sum of its entries' bytes is kept.
struct List<T>(u64, PhantomData<T>);

impl<T> Weighed for List<T> {
    fn bytes(&self) -> u64 {
        size_of::<Vec<T>>() as u64 + self.0
    }
}

impl<'de, T: Deserialize<'de> + Weighed> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self(0, PhantomData))
    }
}

impl<'de, T: Deserialize<'de> + Weighed> Visitor<'de> for List<T> {
    type Value = Self;

    fn expecting(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_element::<T>()? {
            self.0 += entry.bytes();
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    fn proposal(cells: usize) -> Proposal {
        let labels = |count| Vec::from_iter((0..count).map(|at: usize| at.to_string()));
        let axes = [("cell", cells), (FILER_AXIS, 2), (READER_AXIS, 3), ("zone", 4)];
        let job = Job {
            source: "a program".into(),
            axes: axes.map(|(axis, count)| (axis.into(), labels(count))).into(),
            maps: [("zone_of".into(), vec![3; cells])].into(),
            params: [("limit".into(), vec![-1 << 70; cells])].into(),
        };
        Proposal { name: "monday".into(), job: job.into(), cutoff: Cutoff::At(7), cold: true }
    }

    #[test]
    fn each_label_and_number_counts_as_what_it_takes_decoded() {
        let decoded = |cells| {
            let encoded = codec::encode(&proposal(cells));
            Heft::of_terms(&encoded).0 - 2 * encoded.len() as u64
        };
        assert_eq!(decoded(1000) - decoded(0), 1000 * (24 + 32 + 4 + 16));
    }

    #[test]
    fn a_proposal_without_its_tables_has_all_else() {
        let mut whole = proposal(1000);
        let bare = without_tables(&codec::encode(&whole));
        let job = std::sync::Arc::make_mut(&mut whole.job);
        job.axes.retain(|axis, _| [FILER_AXIS, READER_AXIS].contains(&&**axis));
        (job.maps, job.params) = Default::default();
        assert_eq!(bare, Some(whole));
    }

    #[test]
    fn whatever_decodes_is_weighed_and_nothing_else_panics() {
        let (encoded, mut dice) =
            (codec::encode(&proposal(5)), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut decodable = 0;
        for _ in 0..20_000 {
            let mut bytes = encoded.clone();
            (0..2).for_each(|_| bytes[dice.random_range(0..encoded.len())] = dice.random());
            let (heft, bare) = (Heft::of_terms(&bytes), without_tables(&bytes));
            if let Some(whole) = codec::decode::<Proposal>(&bytes) {
                assert!(heft.0 > 2 * bytes.len() as u64);
                assert_eq!(bare.map(|it| it.cutoff), Some(whole.cutoff));
                decodable += 1;
            }
        }
        assert!(decodable > 100);
    }
}
