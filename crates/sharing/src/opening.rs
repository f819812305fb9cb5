//! Robust opening of a batch of sharings to everyone.
//!
//! The batch is cut into t+1 rows, which a systematic Reed-Solomon code extends to n. In the first
//! hop each party sends its shares of row k to party k, which decodes that row. In the second,
//! party k sends row k to everyone. A receiver needs data from only t+1 senders, and a digest from
//! t more. A small batch is *direct*: the first hop carries all of it, and there is no second.

use crate::decode::{Decoder, digest};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_algebra::{Field, FieldKind, as_bytes, from_bytes, into_bytes, lagrange, point};
use tidewater_base::{Committee, Digest, Party, PartySet};

/// No longer batch is direct, whatever the caller's threshold. This bounds every message.
const MAX_DIRECT: usize = 512 << 10;
/// A digest is sent with one byte after it. No vector has an odd length, so data needs no tag.
const DIGEST_MESSAGE: usize = size_of::<Digest>() + 1;

/// One of the two exchanges of an opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Hop {
    /// Shares of a row go to the party that decodes it.
    First,
    /// Decoded rows go to everyone.
    Second,
}

/// The longest message of an opening of at most `batch_bytes`, direct or not.
pub fn max_message(committee: Committee, batch_bytes: usize) -> usize {
    let row = batch_bytes.div_ceil(committee.t() + 1).next_multiple_of(FieldKind::F127.bytes());
    row.max(batch_bytes.min(MAX_DIRECT)).max(DIGEST_MESSAGE)
}

/// A vector that messages can point into.
#[derive(Clone)]
struct Shared<F>(Arc<Vec<F>>);

impl<F: Field> AsRef<[u8]> for Shared<F> {
    fn as_ref(&self) -> &[u8] {
        as_bytes(&self.0)
    }
}

/// This party's shares of every row of the code.
struct Rows<F> {
    /// The first t+1 rows: the batch, padded with zeros.
    plain: Shared<F>,
    plain_rows: usize,
    width: usize,
    /// Each later row, until it is sent or the opening ends.
    coded: Vec<Option<Vec<F>>>,
    digests: Vec<Digest>,
}

impl<F: Field> Rows<F> {
    fn new(committee: Committee, mut shares: Vec<F>) -> Self {
        let plain_rows = committee.t() + 1;
        let width = shares.len().div_ceil(plain_rows);
        shares.reserve_exact(plain_rows * width - shares.len());
        shares.resize(plain_rows * width, F::ZERO);
        let plain = Shared(Arc::new(shares));
        let mut rows = Self { plain, plain_rows, width, coded: Vec::new(), digests: Vec::new() };
        let coded = rows.encode(plain_rows..committee.n);
        let all: Vec<&[F]> =
            rows.plain.0.chunks(width).chain(coded.iter().map(|row| &row[..])).collect();
        let tasks = all.into_par_iter().with_min_len(crate::rows_per_task(width * F::BYTES));
        rows.digests = tasks.map(digest).collect();
        rows.coded = coded.into_iter().map(Some).collect();
        rows
    }

    fn encode(&self, rows: impl Iterator<Item = Party>) -> Vec<Vec<F>> {
        let from: Vec<F> = (0..self.plain_rows).map(point).collect();
        let to: Vec<F> = rows.map(point).collect();
        lagrange(&from, &to).apply(&self.plain.0.chunks(self.width).collect::<Vec<_>>())
    }

    fn data(&mut self, row: Party) -> Bytes {
        let Some(index) = row.checked_sub(self.plain_rows) else {
            let size = self.width * F::BYTES;
            return Bytes::from_owner(self.plain.clone()).slice(row * size..(row + 1) * size);
        };
        let kept = self.coded.get_mut(index).and_then(Option::take);
        into_bytes(kept.unwrap_or_else(|| self.encode(row..row + 1).remove(0)))
    }
}

/// What this party sends, and how it decodes the second hop.
enum Form<F> {
    Direct { shares: Bytes },
    Relayed { rows: Rows<F>, own_row: Option<(Bytes, Digest)>, second: Box<Decoder<F>> },
}

/// One party's side of one opening. The caller moves the messages.
pub struct Opening<F> {
    committee: Committee,
    me: Party,
    len: usize,
    form: Form<F>,
    first: Decoder<F>,
    done: bool,
    result: Option<Vec<F>>,
}

impl<F: Field> Opening<F> {
    /// Starts to open `shares`. No other party may know `private_seed`.
    ///
    /// The batch is direct if it has at most 512 KiB, and sending it to all n parties takes at most
    /// `direct_bytes`. Every party must give the same threshold.
    pub fn new(
        committee: Committee,
        me: Party,
        shares: Vec<F>,
        private_seed: [u8; 32],
        direct_bytes: usize,
    ) -> Self {
        let (len, bytes) = (shares.len(), shares.len() * F::BYTES);
        let decoder = |hop: Hop, len| {
            let seed = Digest::of("tidewater 1 opening fingerprint", &(private_seed, hop));
            Decoder::new(committee, len, seed.0)
        };
        let (form, first) = if bytes <= MAX_DIRECT && bytes * committee.n <= direct_bytes {
            (Form::Direct { shares: into_bytes(shares) }, decoder(Hop::First, len))
        } else {
            let rows = Rows::new(committee, shares);
            let (first, second) =
                (decoder(Hop::First, rows.width), decoder(Hop::Second, rows.width));
            (Form::Relayed { rows, own_row: None, second: Box::new(second) }, first)
        };
        let mut opening = Self { committee, me, len, form, first, done: false, result: None };
        opening.tell_self(Hop::First);
        opening
    }

    /// Whether the first hop carries the whole batch, with no second.
    pub fn is_direct(&self) -> bool {
        matches!(self.form, Form::Direct { .. })
    }

    /// This party's message to `to`, as data or as a digest, once it is known. A direct batch always
    /// sends data. Every message stays available after the result is out.
    pub fn message(&mut self, hop: Hop, to: Party, data: bool) -> Option<Bytes> {
        let brief = |digest: Digest| Bytes::from([&digest.0[..], &[0]].concat());
        match (&mut self.form, hop) {
            _ if to >= self.committee.n => None,
            (Form::Direct { shares }, Hop::First) => Some(shares.clone()),
            (Form::Direct { .. }, Hop::Second) => None,
            (Form::Relayed { rows, .. }, Hop::First) => {
                Some(if data { rows.data(to) } else { brief(rows.digests[to]) })
            }
            (Form::Relayed { own_row, .. }, Hop::Second) => own_row
                .as_ref()
                .map(|(row, digest)| if data { row.clone() } else { brief(*digest) }),
        }
    }

    /// Takes a peer's message, which may hold anything. Call [`Opening::advance`] after a batch of
    /// them.
    pub fn receive(&mut self, hop: Hop, from: Party, message: &[u8]) {
        let decoder = match (&mut self.form, hop) {
            (_, Hop::First) => &mut self.first,
            (Form::Relayed { second, .. }, Hop::Second) => second,
            (Form::Direct { .. }, Hop::Second) => return,
        };
        if !decoder.wants_data(from) {
            return;
        }
        if let Some((digest, [0])) = message.split_first_chunk() {
            decoder.add_digest(from, Digest(*digest));
        } else if let Some(values) = from_bytes(message) {
            decoder.add(from, values);
        } else {
            decoder.reject(from);
        }
    }

    /// Decodes whatever the messages so far allow. It is cheap when none is new.
    pub fn advance(&mut self) {
        if !self.is_decoded(Hop::First)
            && let Some(row) = self.first.decode(&[F::ZERO]).and_then(|mut rows| rows.pop())
        {
            self.first.release();
            if let Form::Relayed { own_row, .. } = &mut self.form {
                *own_row = Some(sealed(row));
                self.tell_self(Hop::Second);
            } else {
                (self.done, self.result) = (true, Some(row));
            }
        }
        if let Form::Relayed { rows, own_row, second } = &mut self.form
            && !self.done
            && second.settle()
        {
            let mut batch = crate::zeros(rows.plain.0.len());
            let mut at: Vec<F> = (0..rows.plain_rows).map(point).collect();
            let mut outputs: Vec<_> = batch.chunks_mut(rows.width).collect();
            // Slower parties may need this party's row, although it never decoded the first hop.
            let mut own = own_row.is_none().then(|| crate::zeros(rows.width));
            if let Some(own) = &mut own {
                at.push(point(self.me));
                outputs.push(own);
            }
            second.evaluate(&at, outputs);
            *own_row = own.map(sealed).or(own_row.take());
            rows.coded.clear();
            second.release();
            self.first.release();
            batch.truncate(self.len);
            (self.done, self.result) = (true, Some(batch));
        }
    }

    /// Whether 2t+1 parties have answered and [`Opening::advance`] could not decode them. Then ask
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
        self.done
            || hop == Hop::First && matches!(self.form, Form::Relayed { own_row: Some(_), .. })
    }

    /// The opened values. They are handed over once.
    pub fn take(&mut self) -> Option<Vec<F>> {
        self.result.take()
    }

    /// Parties that are proven to have lied in either hop.
    pub fn liars(&self) -> PartySet {
        self.first.liars() | self.decoder(Hop::Second).map(Decoder::liars).unwrap_or_default()
    }

    fn decoder(&self, hop: Hop) -> Option<&Decoder<F>> {
        match (&self.form, hop) {
            (_, Hop::First) => Some(&self.first),
            (Form::Relayed { second, .. }, Hop::Second) => Some(second),
            (Form::Direct { .. }, Hop::Second) => None,
        }
    }

    fn tell_self(&mut self, hop: Hop) {
        if let Some(message) = self.message(hop, self.me, true) {
            self.receive(hop, self.me, &message);
        }
    }
}

fn sealed<F: Field>(row: Vec<F>) -> (Bytes, Digest) {
    let digest = digest(&row);
    (into_bytes(row), digest)
}
