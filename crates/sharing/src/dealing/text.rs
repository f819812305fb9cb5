//! The public section of an encrypted book: its ciphertext, of which each party gets a *strip*.
//!
//! The header's last section has the digest of every strip, and then the checks of each slot. The
//! digests come before the challenge that draws those checks, and the proof ties the checks to the rows
//! and to the key that is shared. So once a book is proven, a strip that [`Header::accepts_strip`] is
//! the true one.

use super::header::{Header, Section};
use super::shape::Shape;
use bytes::Bytes;
use rayon::prelude::*;
use tidewater_algebra::cipher::{Challenge, Cipher, Encrypted, MODULUS, Strips};
use tidewater_algebra::ring::{self, Column};
use tidewater_algebra::statement::Statement;
use tidewater_base::{Committee, Digest, Party};

impl Shape {
    /// The code of its ciphertext, if it has one.
    pub fn strips(&self, committee: Committee) -> Option<Strips> {
        self.cipher.as_ref().map(|cipher| Strips::new(committee.n, cipher))
    }

    /// The bytes of each party's strip. There are none without a ciphertext.
    pub fn strip_len(&self, committee: Committee) -> usize {
        self.strips(committee).map_or(0, |code| code.extent().bytes())
    }

    /// The bytes of its ciphertext, likewise.
    pub fn text_len(&self) -> usize {
        self.cipher.as_ref().map_or(0, |cipher| cipher.text().bytes())
    }
}

impl Header {
    /// The strip in `bytes`, if the header names it for this party and it has the stated checks.
    pub fn accepts_strip(
        &self,
        shape: &Shape,
        committee: Committee,
        party: Party,
        bytes: &[u8],
    ) -> Option<Column> {
        let (cipher, section) = self.text(shape, committee)?;
        let code = Strips::new(committee.n, cipher);
        let is_named = section.deltas.get(party) == Some(&strip_digest(bytes));
        let strip = ring::decode(&[code.extent()], bytes).filter(|_| is_named)?.pop()?;
        let checks = section.checks_of_slots();
        let due = code.encode(&checks.chunks(checks.len() / code.slots()), &[party]);
        let found = self.text_challenge(shape, committee, cipher).summary.check(strip.view());
        (due == [found]).then_some(strip)
    }

    /// What the proof shows: `of_rows` itself, or if the rows are encrypted, this.
    pub(super) fn encrypted<'a>(
        &self,
        shape: &'a Shape,
        committee: Committee,
        of_rows: &'a dyn Statement,
    ) -> Option<Encrypted<'a>> {
        let cipher = shape.cipher.as_ref()?;
        let checks = self.sections.last().expect("it fits").checks_of_slots();
        Some(Encrypted::new(cipher, of_rows, self.text_challenge(shape, committee, cipher), checks))
    }

    pub(super) fn text_challenge(
        &self,
        shape: &Shape,
        committee: Committee,
        cipher: &Cipher,
    ) -> Challenge {
        let seed = Digest::of("tidewater 1 ciphertext's challenge", &self.after_first_tree(shape));
        Challenge::new(committee.n, cipher, seed.0)
    }

    /// The cipher and its section, if the shape has one and the header fits it.
    fn text<'a>(
        &'a self,
        shape: &'a Shape,
        committee: Committee,
    ) -> Option<(&'a Cipher, &'a Section)> {
        shape.cipher.as_ref().zip(self.sections.last()).filter(|_| self.fits(shape, committee))
    }
}

impl Section {
    fn checks_of_slots(&self) -> Column {
        Column::from_bytes(MODULUS, &self.checks).expect("it fits")
    }
}

/// Makes each party's strip from the ciphertext. It needs no key, so a carrier can do it.
pub struct Encoder {
    code: Strips,
    slots: Vec<Column>,
    digests: Vec<Digest>,
}

impl Encoder {
    /// `text` has the slots, one after the other. This is `None` unless the shape is encrypted, and the
    /// slots have its lengths and the header's checks. No party would ack the strips of any others.
    pub fn new(shape: &Shape, committee: Committee, header: &Header, text: &[u8]) -> Option<Self> {
        let (cipher, section) = header.text(shape, committee)?;
        let code = Strips::new(committee.n, cipher);
        let slots = ring::decode(&vec![code.extent(); code.slots()], text)?;
        let checks = checks(&header.text_challenge(shape, committee, cipher), &slots);
        (checks == section.checks_of_slots()).then(|| Self {
            code,
            slots,
            digests: section.deltas.clone(),
        })
    }

    /// Whether the header names every party's strip of this ciphertext.
    pub fn is_named(&self) -> bool {
        let parties = Vec::from_iter(0..self.digests.len());
        digests(&self.code.encode(&ring::views(&self.slots), &parties)) == self.digests
    }

    /// A party's strip, if the header names it.
    pub fn strip(&self, party: Party) -> Option<Bytes> {
        let named = *self.digests.get(party)?;
        let strip = self.code.encode(&ring::views(&self.slots), &[party]).pop()?.into_bytes();
        (strip_digest(&strip) == named).then_some(strip)
    }
}

/// Slot by slot, its checks.
pub(super) fn checks(challenge: &Challenge, slots: &[Column]) -> Column {
    let each: Vec<_> = slots.par_iter().map(|slot| challenge.summary.check(slot.view())).collect();
    Column::concat(MODULUS, &each)
}

pub(super) fn digests(strips: &[Column]) -> Vec<Digest> {
    strips.par_iter().map(|strip| strip_digest(strip.as_bytes())).collect()
}

fn strip_digest(strip: &[u8]) -> Digest {
    Digest::of_bytes("tidewater 1 strip", strip)
}
