//! What everyone knows about a dealing.

use super::pieces::list_digest;
use super::shape::{Place, Shape, Span};
use crate::curve::{self, Proof};
use bytes::Bytes;
use curve25519_dalek::{RistrettoPoint, constants::RISTRETTO_BASEPOINT_POINT};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_algebra::cipher::Strips;
use tidewater_algebra::ring::{Column, ColumnView, Forms, Matrix};
use tidewater_base::{Committee, Digest, Party, PartySet, PublicKey, Roster};

/// The dealer's commitment to a dealing. Each random choice hashes all that comes before it here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The parties that get no delta.
    pub seeded: PartySet,
    /// The public half of the key that the pads come from.
    pub ephemeral: PublicKey,
    /// Shows that the dealer knows the other half, so a complaint reveals no other dealer's pads.
    pub(super) proof: Proof,
    /// The roots of both trees. This and the last two are empty if the shape has no proof.
    pub(super) roots: Vec<Digest>,
    /// The header's sections. That of a ciphertext comes last, but is begun first.
    pub(super) sections: Vec<Section>,
    /// The digest of each party's mixed answers.
    pub(super) answers: Vec<Digest>,
    /// The digest of each party's padded columns.
    pub(super) columns: Vec<Digest>,
}

/// The commitment to one section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Section {
    /// The digest of this section of each delta that has it, or of each strip, in party order. That of
    /// a long delta is the digest of its list of pieces.
    pub(super) deltas: Vec<Digest>,
    /// For each point of the basis, the value of every check polynomial.
    pub(super) checks: Bytes,
}

impl Section {
    /// The value of each check polynomial at the point that has these Lagrange `weights`.
    pub(super) fn checks_at(&self, span: &Span, weights: ColumnView) -> Option<Column> {
        let blinding = span.blinding.extent;
        let values = Column::from_bytes(blinding.modulus, &self.checks)?;
        Matrix::from_rows(&[weights]).apply(&values.chunks(blinding.len)).pop()
    }
}

impl Header {
    /// Whether the lengths and the seeded set fit `shape`, and the proof of knowledge holds.
    pub fn is_well_formed(&self, roster: &Roster, shape: &Shape) -> bool {
        self.proven_ephemeral(roster, shape).is_some()
    }

    /// The header's name.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 dealing header", self)
    }

    /// The root of the tree that has the figures, if there is a proof.
    pub fn first_root(&self) -> Option<Digest> {
        self.roots.first().copied()
    }

    /// The challenge that the second tree may depend on.
    pub(super) fn after_first_tree(&self, shape: &Shape) -> [u8; 32] {
        let start = (shape, self.seeded, self.ephemeral, self.first_root());
        let challenge = Digest::of("tidewater 1 challenge after the first tree", &start);
        let Some(cipher) = &shape.cipher else { return challenge.0 };
        // A filer that knew the summary's weights could fit false strips to them.
        let strips = self.sections.last().map(|text| &text.deltas);
        Digest::of("tidewater 1 challenge after the strips", &(challenge, cipher, strips)).0
    }

    /// What gives the weights of a section's check, given the digests of its deltas.
    pub(super) fn check_seed(&self, shape: &Shape, index: usize, deltas: &[Digest]) -> [u8; 32] {
        let earlier = (self.after_first_tree(shape), self.roots.get(1), index, deltas);
        Digest::of("tidewater 2 dealing check", &earlier).0
    }

    /// What gives the weights of the proof's tests, and each party's mixes.
    pub(super) fn weights_seed(&self, shape: &Shape) -> [u8; 32] {
        let earlier = (self.after_first_tree(shape), self.roots.get(1), &self.sections);
        Digest::of("tidewater 1 proof weights", &earlier).0
    }

    /// What gives each party's spots.
    pub(super) fn spots_seed(&self, weights_seed: [u8; 32]) -> [u8; 32] {
        Digest::of("tidewater 1 proof spots", &(weights_seed, &self.answers)).0
    }

    /// Whether `delta` is the one that the dealer committed to for `party`. A seeded party's is
    /// empty.
    pub fn matches(&self, shape: &Shape, committee: Committee, party: Party, delta: &[u8]) -> bool {
        let is_sized = self.fits(shape, committee)
            && party < committee.n
            && delta.len() == shape.delta_len_of(committee, self.seeded, party);
        let is_committed = |(section, span): (&Section, Span)| {
            let receivers = committee.all() - shape.padded(committee, self.seeded, &span);
            let position = receivers.iter().position(|receiver| receiver == party);
            // A party whose pad is its share of this section has nothing committed in it.
            position.is_none_or(|at| {
                section.deltas[at] == delta_digest(shape, committee, &delta[span.bytes()])
            })
        };
        is_sized && self.sections.iter().zip(shape.spans(committee)).all(is_committed)
    }

    /// Whether `list` is that of the long delta that the dealer committed to for `party`. A seeded
    /// party's is empty.
    pub fn names_list(
        &self,
        shape: &Shape,
        committee: Committee,
        party: Party,
        list: &[u8],
    ) -> bool {
        if !shape.is_long() || !self.fits(shape, committee) {
            return false;
        }
        match (committee.all() - self.seeded).iter().position(|receiver| receiver == party) {
            Some(at) => {
                list.len() == shape.first_answer_len(committee)
                    && self.sections[0].deltas[at] == list_digest(list)
            }
            None => party < committee.n && list.is_empty(),
        }
    }

    /// The linear check of the section that has this index.
    pub(super) fn check<'a>(&self, shape: &Shape, index: usize, span: &'a Span) -> LinearCheck<'a> {
        LinearCheck::new(self.check_seed(shape, index, &self.sections[index].deltas), span)
    }

    /// Whether the seeded set and every length are right.
    pub(super) fn fits(&self, shape: &Shape, committee: Committee) -> bool {
        let section_fits = |(section, span): (&Section, Span)| {
            let receivers = committee.n - shape.padded(committee, self.seeded, &span).len();
            section.deltas.len() == receivers && section.checks.len() == span.checks_len(committee)
        };
        let code = shape.strips(committee);
        let text_fits = |(code, text): (Strips, &Section)| {
            text.deltas.len() == committee.n && text.checks.len() == code.checks().bytes()
        };
        let of_proof = if shape.proof.is_some() { [2, committee.n, committee.n] } else { [0; 3] };
        self.seeded.is_subset(committee.all())
            && [&self.roots, &self.answers, &self.columns].map(Vec::len) == of_proof
            && self.seeded.len() == shape.seeded_count(committee)
            && self.sections.len() == shape.spans(committee).len() + usize::from(code.is_some())
            && code.zip(self.sections.last()).is_none_or(text_fits)
            && self.sections.iter().zip(shape.spans(committee)).all(section_fits)
    }

    /// The ephemeral key, if the header is well formed.
    pub(super) fn proven_ephemeral(
        &self,
        roster: &Roster,
        shape: &Shape,
    ) -> Option<RistrettoPoint> {
        let ephemeral = curve::decompress(self.ephemeral)?;
        let pairs = [[RISTRETTO_BASEPOINT_POINT, ephemeral]];
        (self.fits(shape, roster.committee())
            && self.proof.holds(shape.binding(roster, self.seeded), &pairs))
        .then_some(ephemeral)
    }
}

/// What a header has for one section of a delta. A long delta has only one section.
pub(super) fn delta_digest(shape: &Shape, committee: Committee, section: &[u8]) -> Digest {
    if shape.is_long() {
        list_digest(&shape.list_of(committee, section))
    } else {
        Digest::of_bytes("tidewater 1 delta", section)
    }
}

/// The random linear check of one section. Its weights follow from all that fixes the shares.
pub(super) struct LinearCheck<'a> {
    span: &'a Span,
    pub(super) forms: Forms,
}

impl<'a> LinearCheck<'a> {
    pub(super) fn new(seed: [u8; 32], span: &'a Span) -> Self {
        let extents: Vec<_> = span.secrets.iter().map(|place| place.extent).collect();
        Self { span, forms: Forms::new(seed, span.blinding.extent.len, &extents) }
    }

    /// What these values of the secrets add to each check polynomial.
    pub(super) fn of_secrets(&self, values: &[ColumnView]) -> Column {
        self.forms.apply(values)
    }

    /// The value of each check polynomial at one point. `read` overwrites its last argument with
    /// these elements of a column's values at that point.
    pub(super) fn apply(&self, read: impl Fn(&Place, Range<usize>, &mut Column)) -> Column {
        let Span { secrets, blinding, .. } = self.span;
        // `h = g + sum(theta_k * f_k)`: start from g, and add the forms of the secrets.
        let mut sums = blinding.extent.zeros();
        read(blinding, 0..sums.len(), &mut sums);
        sums.add(&self.forms.apply_to(|index, range, to| read(&secrets[index], range, to)));
        sums
    }
}
