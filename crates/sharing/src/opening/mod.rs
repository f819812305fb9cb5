//! Robust opening of a batch of sharings to everyone.
//!
//! The batch is cut into t+1 rows, which a systematic Reed-Solomon code extends to n. In the first
//! hop each party sends its shares of row k to party k, which decodes that row. In the second,
//! party k sends row k to everyone. A receiver needs data from only t+1 senders, and a digest from
//! t more.
//!
//! A small batch is *direct*: the first hop carries all of it, and there is no second. One of
//! middling size is relayed, but a party may also ask for it *whole*, and takes whichever is
//! decoded first. That saves a hop where the links are fast, and nobody need agree on it.
//!
//! The *strips* of a ciphertext are rows of such a code already, so their opening has only the second hop.

mod grid;

use crate::decode::{Decoder, digest, interpolate};
use bytes::Bytes;
use grid::Grid;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_algebra::ring::{self, Column, Joined, MAX_DIGITS};
use tidewater_base::{Committee, Digest, Party, PartySet, Seed};

/// No longer batch is direct, whatever the caller's threshold. Nor is one offered whole, unless the caller says so.
pub const MAX_WHOLE: usize = 640 << 10;
/// A digest is sent with one byte after it. No row has an odd length, so data needs no tag.
const DIGEST_MESSAGE: usize = size_of::<Digest>() + 1;

/// One of the exchanges of an opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Hop {
    /// Shares of a row go to the party that decodes it.
    First,
    /// Decoded rows go to everyone.
    Second,
    /// Shares of a whole batch that is also relayed go to whoever asks.
    Whole,
}

/// Whether a batch is direct: it has at most [`MAX_WHOLE`] bytes, and sending it to all n parties
/// takes at most `direct_bytes`.
pub fn is_direct(committee: Committee, batch_bytes: usize, direct_bytes: usize) -> bool {
    batch_bytes <= MAX_WHOLE && batch_bytes * committee.n <= direct_bytes
}

/// The longest message of an opening of at most `batch_bytes`, in any form.
pub fn max_message(committee: Committee, batch_bytes: usize) -> usize {
    // Each precision may round its part of a row up by one element. One of j digits has 2j bytes,
    // and those sum to J(J+1) over j up to J.
    let row = batch_bytes / (committee.t() + 1) + MAX_DIGITS * (MAX_DIGITS + 1);
    row.max(batch_bytes.min(MAX_WHOLE)).max(DIGEST_MESSAGE)
}

/// A row that messages can point into, with its digest.
#[derive(Clone)]
struct HashedRow {
    row: Arc<Joined>,
    digest: Digest,
}

impl AsRef<[u8]> for HashedRow {
    fn as_ref(&self) -> &[u8] {
        self.row.as_bytes()
    }
}

impl HashedRow {
    fn new(row: Arc<Joined>) -> Self {
        let digest = digest(&row);
        Self { row, digest }
    }

    fn message(&self, data: bool) -> Bytes {
        if data { Bytes::from_owner(self.clone()) } else { brief(self.digest) }
    }
}

/// The message that stands for a row.
fn brief(digest: Digest) -> Bytes {
    [&digest.0[..], &[0]].concat().into()
}

fn decoder(committee: Committee, private_seed: &Seed, hop: Hop, grid: &Grid) -> Decoder {
    let seed = private_seed.derive("tidewater 1 opening fingerprint", &hop);
    Decoder::new(committee, grid.row.clone(), seed)
}

/// This party's shares of the batch's rows. They lie at the first parties' points, and fix all others.
struct Basis(Vec<Arc<Joined>>);

impl Basis {
    fn points(&self) -> Vec<usize> {
        crate::points(0..self.0.len())
    }

    /// The rows at these parties' points.
    fn encode(&self, parties: impl IntoIterator<Item = Party>) -> Vec<Arc<Joined>> {
        let rows: Vec<_> = self.0.iter().map(|row| &**row).collect();
        interpolate(&self.points(), &rows, &crate::points(parties))
            .into_iter()
            .map(Arc::new)
            .collect()
    }
}

/// The batch in one piece.
struct Whole {
    grid: Grid,
    shares: HashedRow,
    decoder: Decoder,
}

/// The batch in rows.
struct Relay {
    grid: Grid,
    basis: Basis,
    /// This party's shares of each later row, until they are sent or the opening ends.
    coded: Vec<Option<Arc<Joined>>>,
    digests: Vec<Digest>,
    own_row: Option<HashedRow>,
    first: Decoder,
    second: Decoder,
}

impl Relay {
    fn new(committee: Committee, private_seed: &Seed, grid: Grid, basis: Basis) -> Self {
        let coded = basis.encode(basis.0.len()..committee.n);
        let rows_per_task = crate::rows_per_task(ring::bytes(&grid.row));
        let rows = basis.0.par_iter().chain(&coded).with_min_len(rows_per_task);
        let decoder = |hop| decoder(committee, private_seed, hop, &grid);
        Self {
            digests: rows.map(|row| digest(row)).collect(),
            coded: coded.into_iter().map(Some).collect(),
            own_row: None,
            first: decoder(Hop::First),
            second: decoder(Hop::Second),
            basis,
            grid,
        }
    }

    fn shares_for(&mut self, to: Party) -> HashedRow {
        let row = match to.checked_sub(self.basis.0.len()) {
            None => self.basis.0[to].clone(),
            Some(index) => (self.coded.get_mut(index).and_then(Option::take))
                .unwrap_or_else(|| self.basis.encode([to]).remove(0)),
        };
        HashedRow { row, digest: self.digests[to] }
    }
}

/// Public values, of which each party has its row to begin with.
struct Strips {
    /// The values are the rows of so many first parties.
    slots: usize,
    own: HashedRow,
    decoder: Decoder,
}

/// One party's side of one opening. The caller moves the messages.
pub struct Opening {
    committee: Committee,
    me: Party,
    /// There is at least one of these three, and strips come alone.
    strips: Option<Box<Strips>>,
    whole: Option<Box<Whole>>,
    relay: Option<Box<Relay>>,
    done: bool,
    result: Option<Vec<Column>>,
}

impl Opening {
    /// Starts to open `shares`, which have one prime. No other party may know `private_seed`.
    ///
    /// Every party must give the same threshold for [`is_direct`].
    pub fn new(
        committee: Committee,
        me: Party,
        shares: Vec<Column>,
        private_seed: Seed,
        direct_bytes: usize,
    ) -> Self {
        let is_offered = ring::bytes(&ring::extents(&shares)) <= MAX_WHOLE;
        Self::offered(committee, me, shares, private_seed, direct_bytes, is_offered)
    }

    /// The same, where the caller says whether a batch that is relayed `is_offered` whole too.
    pub fn offered(
        committee: Committee,
        me: Party,
        shares: Vec<Column>,
        private_seed: Seed,
        direct_bytes: usize,
        is_offered: bool,
    ) -> Self {
        let extents = ring::extents(&shares);
        let shares = ring::views(&shares);
        let bytes = ring::bytes(&extents);
        let is_direct = is_direct(committee, bytes, direct_bytes);
        let whole = (is_direct || is_offered).then(|| {
            let grid = Grid::new(&extents, 1);
            let shares = HashedRow::new(grid.cut(&shares).remove(0));
            let decoder = decoder(committee, &private_seed, Hop::Whole, &grid);
            Whole { shares, decoder, grid }
        });
        let relay = (!is_direct).then(|| {
            let grid = Grid::new(&extents, committee.t() + 1);
            let basis = Basis(grid.cut(&shares));
            Relay::new(committee, &private_seed, grid, basis)
        });
        Self::of(committee, me, whole, relay)
    }

    /// Starts to open the `slots` of a ciphertext, of which there are at most t+1, from this party's strip.
    pub fn of_strips(
        committee: Committee,
        me: Party,
        strip: Column,
        slots: usize,
        private_seed: Seed,
    ) -> Self {
        assert!(slots <= committee.t() + 1, "a quorum could not decode so many slots");
        let grid = Grid::new(&[strip.extent()], 1);
        let own = HashedRow::new(grid.cut(&[strip.view()]).remove(0));
        let decoder = decoder(committee, &private_seed, Hop::Second, &grid);
        let strips = Some(Box::new(Strips { slots, own, decoder }));
        let mut opening = Self { strips, ..Self::of(committee, me, None, None) };
        opening.tell_self(Hop::Second);
        opening
    }

    fn of(committee: Committee, me: Party, whole: Option<Whole>, relay: Option<Relay>) -> Self {
        let (whole, relay) = (whole.map(Box::new), relay.map(Box::new));
        let mut opening =
            Self { committee, me, strips: None, whole, relay, done: false, result: None };
        opening.tell_self(Hop::First);
        opening.tell_self(Hop::Whole);
        opening
    }

    /// Whether this opening has such a hop. A direct one has only the first.
    pub fn has_hop(&self, hop: Hop) -> bool {
        self.decoder(hop).is_some()
    }

    /// This party's message to `to`, as data or as a digest, once it is known. A direct batch always
    /// sends data. Every message stays available after the result is out.
    pub fn message(&mut self, hop: Hop, to: Party, data: bool) -> Option<Bytes> {
        match (hop, &self.whole, &mut self.relay) {
            _ if to >= self.committee.n => None,
            (Hop::First, Some(whole), None) => Some(whole.shares.message(true)),
            (Hop::First, _, Some(relay)) if data => Some(relay.shares_for(to).message(true)),
            (Hop::First, _, Some(relay)) => Some(brief(relay.digests[to])),
            (Hop::Second, _, Some(relay)) => Some(relay.own_row.as_ref()?.message(data)),
            (Hop::Whole, Some(whole), Some(_)) => Some(whole.shares.message(data)),
            (Hop::Second, None, None) => Some(self.strips.as_ref()?.own.message(data)),
            _ => None,
        }
    }

    /// Takes a peer's message, which may hold anything. Call [`Opening::advance`] after a batch of
    /// them.
    pub fn receive(&mut self, hop: Hop, from: Party, message: &[u8]) {
        let decoder = match (hop, &mut self.whole, &mut self.relay) {
            (Hop::First, Some(whole), None) | (Hop::Whole, Some(whole), Some(_)) => {
                &mut whole.decoder
            }
            (Hop::First, _, Some(relay)) => &mut relay.first,
            (Hop::Second, _, Some(relay)) => &mut relay.second,
            (Hop::Second, None, None) => &mut self.strips.as_mut().expect("it has those").decoder,
            _ => return,
        };
        match message.split_first_chunk() {
            Some((digest, [0])) => decoder.add_digest(from, Digest(*digest)),
            _ => decoder.add(from, message),
        }
    }

    /// Decodes whatever the messages so far allow. It is cheap when none is new.
    pub fn advance(&mut self) {
        if self.done {
            return;
        }
        self.decode_whole();
        if !self.done {
            self.decode_own_row();
            self.decode_rows();
            self.decode_strips();
        }
    }

    fn decode_strips(&mut self) {
        let Some(Strips { slots, decoder, .. }) = self.strips.as_deref_mut() else { return };
        let Some(rows) = decoder.decode(&crate::points(0..*slots)) else { return };
        decoder.release();
        self.finish(rows.iter().map(|row| row.views()[0].to_column()).collect());
    }

    /// Shares of the batch lie on polynomials whose values at zero are the batch.
    fn decode_whole(&mut self) {
        let Some(Whole { grid, decoder, .. }) = self.whole.as_deref_mut() else { return };
        let Some(rows) = decoder.decode(&[0]) else { return };
        let values = grid.join(&rows);
        // Parties that do not take it whole may need this party's row.
        if let Some(relay @ Relay { own_row: None, .. }) = self.relay.as_deref_mut() {
            let basis = Basis(relay.grid.cut(&ring::views(&values)));
            relay.own_row = basis.encode([self.me]).pop().map(HashedRow::new);
        }
        self.finish(values);
    }

    /// The code is linear, so what the parties sent in the first hop are shares of this one's
    /// row.
    fn decode_own_row(&mut self) {
        let Some(relay @ Relay { own_row: None, .. }) = self.relay.as_deref_mut() else { return };
        let Some(mut rows) = relay.first.decode(&[0]) else { return };
        relay.own_row = Some(HashedRow::new(rows.remove(0)));
        relay.first.release();
        self.tell_self(Hop::Second);
    }

    fn decode_rows(&mut self) {
        let Some(relay) = self.relay.as_deref_mut() else { return };
        let Some(rows) = relay.second.decode(&relay.basis.points()) else { return };
        let values = relay.grid.join(&rows);
        // Slower parties may need this party's row, although it never decoded the first hop.
        if relay.own_row.is_none() {
            let own = relay.second.decode(&crate::points([self.me]));
            relay.own_row = own.and_then(|mut rows| rows.pop()).map(HashedRow::new);
        }
        self.finish(values);
    }

    /// Whether enough parties have answered and [`Opening::advance`] could not decode them. Then ask
    /// every party for data, but after a grace: digests outrun data even when all is well.
    pub fn needs_data(&self, hop: Hop) -> bool {
        !self.is_decoded(hop) && self.decoder(hop).is_some_and(Decoder::is_stuck)
    }

    /// Whether asking `party` for this hop's data would bring nothing new.
    pub fn has_data(&self, hop: Hop, party: Party) -> bool {
        self.decoder(hop).is_none_or(|decoder| decoder.has_data(party))
    }

    /// Whether this hop needs no more messages.
    pub fn is_decoded(&self, hop: Hop) -> bool {
        let has_own_row = self.relay.as_ref().is_some_and(|relay| relay.own_row.is_some());
        self.done || (hop == Hop::First && has_own_row)
    }

    /// The opened values. They are handed over once.
    pub fn take(&mut self) -> Option<Vec<Column>> {
        self.result.take()
    }

    /// Parties that are proven to have lied in any hop.
    pub fn liars(&self) -> PartySet {
        let decoders = [Hop::First, Hop::Second, Hop::Whole].map(|hop| self.decoder(hop));
        decoders.into_iter().flatten().fold(PartySet::default(), |all, one| all | one.liars())
    }

    fn finish(&mut self, values: Vec<Column>) {
        if let Some(relay) = &mut self.relay {
            relay.coded.clear();
            relay.first.release();
            relay.second.release();
        }
        self.whole.iter_mut().for_each(|whole| whole.decoder.release());
        self.done = true;
        self.result = Some(values);
    }

    fn decoder(&self, hop: Hop) -> Option<&Decoder> {
        match (hop, &self.whole, &self.relay) {
            (Hop::First, Some(whole), None) | (Hop::Whole, Some(whole), Some(_)) => {
                Some(&whole.decoder)
            }
            (Hop::First, _, Some(relay)) => Some(&relay.first),
            (Hop::Second, _, Some(relay)) => Some(&relay.second),
            (Hop::Second, None, None) => self.strips.as_ref().map(|strips| &strips.decoder),
            _ => None,
        }
    }

    fn tell_self(&mut self, hop: Hop) {
        if let Some(message) = self.message(hop, self.me, true) {
            self.receive(hop, self.me, &message);
        }
    }
}
