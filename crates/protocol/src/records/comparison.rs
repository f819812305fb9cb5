//! Finding what one peer holds and this party lacks, and asking for it.
//!
//! A listing covers several buckets, and one request covers all the wanted pieces that the peer holds side by
//! side. So the round trips follow the bytes that are lacking, and not the number of nights.

use super::{
    piece::{Bucket, FRAMING, Spot},
    store::{Held, Store},
    wire::{Listing, Request, Summary, batch_bytes},
};
use crate::context::{cx::Cx, waits::Wait};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tidewater_base::{Digest, Party};

/// The listings that one peer is asked for at once.
const LISTINGS_AT_ONCE: usize = 4;
/// The batches that it is asked for at once.
const BATCHES_AT_ONCE: usize = 16;
/// The size of all peers' batches together, counted in the largest pieces. Each peer gets at least two of those.
const WINDOW: usize = 32;
/// The pieces that all peers together are asked for at once. About a second goes into checking and saving them.
const PIECES_AT_ONCE: usize = 4096;
/// The most in a piece for which a peer gets only a [short wait](Wait::SmallPiece).
const SMALL_BYTES: u32 = 4 << 10;
/// A listing spans at least so many buckets, since some have only one piece.
const LEAST_SPAN: usize = 4;
/// A bank has about this many pieces in a night's bucket.
const PIECES_A_NIGHT: usize = 6;

/// Until when a piece is left to the peer that was asked for it first.
pub(super) type Claims = BTreeMap<Spot, Duration>;

pub(super) struct Comparison {
    next_page: Option<Bucket>,
    /// Where the peer's lane ended at the first page.
    position: Option<u64>,
    /// Neighbouring buckets with the peer's digests, about a listing's worth at a time.
    unlisted: Vec<Vec<(Bucket, Digest)>>,
    /// The spans of which a first page has come.
    unfinished: Vec<(Spot, Bucket)>,
    listings: BTreeSet<(Spot, Bucket)>,
    /// What the peer has listed, and this party lacks. Neighbours in a listing have consecutive numbers.
    wanted: BTreeMap<Spot, (Held, u64)>,
    /// The last of those numbers.
    listed: u64,
    /// The first and last spot of each run of them that the peer is asked for.
    batches: BTreeSet<(Spot, Spot)>,
}

impl Default for Comparison {
    fn default() -> Self {
        let (position, unlisted, unfinished, listings, wanted, listed, batches) =
            Default::default();
        let next_page = Some(Bucket::default());
        Self { next_page, position, unlisted, unfinished, listings, wanted, listed, batches }
    }
}

impl Comparison {
    /// The position to follow from, once nothing is left to compare.
    pub fn end(&self) -> Option<u64> {
        let is_listed = self.next_page.is_none() && self.has_begun_all_listings();
        self.position.filter(|_| is_listed && self.listings.is_empty() && self.wanted.is_empty())
    }

    fn has_begun_all_listings(&self) -> bool {
        self.unlisted.is_empty() && self.unfinished.is_empty()
    }

    pub fn hear_summary(&mut self, cx: &Cx, party: Party, summary: Summary) {
        let Summary { buckets, next, position } = summary;
        let count = (cx.limits.list_len / (PIECES_A_NIGHT * cx.committee.n)).max(LEAST_SPAN);
        let mut spans = Vec::from_iter(buckets.chunks(count).map(<[_]>::to_vec));
        // Each peer starts elsewhere, so that few list what another is about to send.
        let first = spans.len() * party / cx.committee.n;
        spans.rotate_left(first);
        self.unlisted.extend(spans);
        self.next_page = next;
        self.position.get_or_insert(position);
    }

    pub fn hear_listing(&mut self, span @ (_, last): (Spot, Bucket), listing: Listing) {
        self.listings.remove(&span);
        self.unfinished.extend(listing.next.map(|next| (next, last)));
        self.listed += 1;
        for (bucket, entries) in listing.buckets {
            for ((id, index), held) in entries {
                self.listed += 1;
                self.wanted.insert(Spot { bucket, id, index }, (held, self.listed));
            }
        }
    }

    /// Takes note that the peer has sent all that it has of a run, but for what lies from `next` on. Gives the
    /// spots that it was asked for.
    pub fn hear_batch(&mut self, run: (Spot, Spot), next: Option<Spot>) -> BTreeSet<Spot> {
        self.batches.remove(&run);
        let is_sent = |spot: &Spot, _: &mut _| next.is_none_or(|next| *spot < next);
        self.wanted.extract_if(run.0..=run.1, is_sent).map(|(spot, _)| spot).collect()
    }

    /// All that is wanted of the peer now.
    pub fn requests(&mut self, cx: &mut Cx, store: &Store, claims: &mut Claims) -> Vec<Request> {
        self.wanted.retain(|spot, ((version, _), _)| store.lacks(*spot, *version));
        self.batches.retain(|(first, last)| self.wanted.range(first..=last).next().is_some());
        self.add_batches(cx, claims);
        // This bounds what a peer's endless lists make this party remember.
        while self.wanted.len() < cx.limits.list_len.max(most_pieces(cx))
            && self.listings.len() < LISTINGS_AT_ONCE
            && let Some(span) = self.unfinished.pop().or_else(|| self.next_span(store))
        {
            self.listings.insert(span);
        }
        let batches = self.batches.iter().map(|&(first, last)| Request::Pieces(first, last));
        let listings = self.listings.iter().map(|&(from, last)| Request::Listing(from, last));
        let summary = self.next_page.filter(|_| self.has_begun_all_listings());
        batches.chain(listings).chain(summary.map(Request::Summary)).collect()
    }

    /// From the first to the last of the next neighbouring buckets that differ.
    fn next_span(&mut self, store: &Store) -> Option<(Spot, Bucket)> {
        loop {
            let mut buckets = self.unlisted.pop()?;
            buckets.retain(|(bucket, digest)| store.digest(*bucket) != Some(*digest));
            if let Some(((bucket, _), (last, _))) = buckets.first().zip(buckets.last()) {
                return Some((Spot { bucket: *bucket, ..Spot::default() }, *last));
            }
        }
    }

    /// Claims the wanted pieces that no peer is asked for, as far as the windows go.
    fn add_batches(&mut self, cx: &mut Cx, claims: &mut Claims) {
        let asked = self.batches.iter().flat_map(|(first, last)| self.wanted.range(first..=last));
        let asked = BTreeMap::from_iter(asked.map(|(spot, ((_, len), _))| (*spot, *len as usize)));
        let (mut pieces, mut bytes) = (asked.len(), asked.values().sum::<usize>());
        let window = (WINDOW / cx.committee.n).max(2) * cx.limits.tuning.piece_bytes;
        let mut runs = Vec::<Run>::new();
        for (&spot, &((_, len), number)) in &self.wanted {
            if pieces >= most_pieces(cx) || bytes >= window {
                break;
            }
            if asked.contains_key(&spot) {
                continue;
            }
            if let Some(until) = claims.get(&spot) {
                cx.wake_at(*until);
                continue;
            }
            let (size, begun) = (len as usize + FRAMING, self.batches.len() + runs.len());
            match runs.last_mut() {
                Some(run)
                    if run.number + 1 == number && run.size + size <= batch_bytes(cx.limits) =>
                {
                    *run = Run { first: run.first, last: spot, number, size: run.size + size };
                }
                _ if begun >= BATCHES_AT_ONCE => break,
                _ => runs.push(Run { first: spot, last: spot, number, size }),
            }
            let wait = if len <= SMALL_BYTES { Wait::SmallPiece } else { Wait::Source };
            claims.insert(spot, cx.now() + cx.wait(wait));
            (pieces, bytes) = (pieces + 1, bytes + len as usize);
        }
        self.batches.extend(runs.iter().map(|run| (run.first, run.last)));
    }
}

/// Wanted pieces between which the peer has listed no other.
struct Run {
    first: Spot,
    last: Spot,
    /// The number of the last.
    number: u64,
    /// What they take of a batch.
    size: usize,
}

/// The pieces that one peer is asked for at once.
fn most_pieces(cx: &Cx) -> usize {
    PIECES_AT_ONCE / cx.committee.n
}
