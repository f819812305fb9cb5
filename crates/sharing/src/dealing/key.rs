//! A receiver's side of a dealing: its key, its check and its complaint.

use super::header::{Header, LinearCheck, Shape};
use crate::curve::{self, Proof};
use bytes::Bytes;
use curve25519_dalek::{RistrettoPoint, constants::RISTRETTO_BASEPOINT_POINT};
use serde::{Deserialize, Serialize};
use std::fmt;
use tidewater_algebra::{Field, Prg, from_bytes, into_bytes};
use tidewater_base::{Committee, Digest, Identity, Party, PublicKey, Roster};
use zeroize::Zeroizing;

/// The secret that pads one party's shares of one dealing.
#[derive(Clone)]
pub struct Key {
    party: Party,
    seed: Zeroizing<[u8; 32]>,
}

impl Key {
    /// This party's key.
    pub fn own(identity: &Identity, shape: &Shape, header: &Header) -> Self {
        let ephemeral = curve::decompress(header.ephemeral).unwrap_or_default();
        let binding = shape.binding(&identity.roster, header.seeded);
        Self::derive(binding, identity.me, ephemeral * identity.secrets.exchange_secret())
    }

    /// The key of `party`, if `reveal` proves it and the header is well formed.
    pub fn from_reveal(
        roster: &Roster,
        shape: &Shape,
        header: &Header,
        party: Party,
        reveal: &Reveal,
    ) -> Option<Self> {
        if party >= roster.committee().n {
            return None;
        }
        let ephemeral = header.proven_ephemeral(roster, shape)?;
        let shared = curve::decompress(reveal.shared)?;
        let binding = shape.binding(roster, header.seeded);
        let pairs = reveal_pairs(roster, party, ephemeral, shared);
        reveal.proof.holds(binding, &pairs).then(|| Self::derive(binding, party, shared))
    }

    /// The shares, if they lie on the header's check polynomials. `None` proves the dealer a cheat.
    ///
    /// `delta` **must** have passed [`Header::matches`]: it is not hashed again here, and the check
    /// says nothing about a delta that was chosen after the header.
    pub fn check<F: Field>(
        &self,
        committee: Committee,
        shape: &Shape,
        header: &Header,
        delta: &[u8],
    ) -> Option<Vec<F>> {
        let expected = shape.delta_len_of(committee, header.seeded, self.party);
        if !header.fits(shape, committee) || delta.len() != expected {
            return None;
        }
        let blinded = self.blinded::<F>(committee, shape, delta);
        let places = shape.spans(committee).into_iter().zip(header.challenges(shape));
        for (index, (section, (span, challenge))) in header.sections.iter().zip(places).enumerate()
        {
            let weights = shape.weights::<F>(committee, header.seeded, index, &[self.party]);
            let check = LinearCheck::new(challenge, &section.deltas, shape.repetitions(committee));
            if check.apply(&blinded[span]) != section.checks_at(weights.row(0))? {
                return None;
            }
        }
        Some(drop_blinding(committee, shape, blinded))
    }

    /// The shares, with no check. Sections that the delta lacks count as zero, and so does all of
    /// a delta that does not end with a section.
    pub fn shares<F: Field>(&self, committee: Committee, shape: &Shape, delta: &[u8]) -> Vec<F> {
        drop_blinding(committee, shape, self.blinded(committee, shape, delta))
    }

    /// A delta for which [`Key::shares`] gives `shares`. It does not match the header, because its
    /// blinding elements are zero.
    pub fn delta_for<F: Field>(&self, committee: Committee, shape: &Shape, shares: &[F]) -> Bytes {
        let mut delta = vec![F::ZERO; shape.blinded_len(committee)];
        let mut rest = shares;
        for (span, &len) in shape.spans(committee).into_iter().zip(&shape.sections) {
            let section = &mut delta[span.start..][..len];
            section.copy_from_slice(rest.split_off(..len).expect("a share for every secret"));
            self.pad::<F>(span.start).sub_from(section);
        }
        into_bytes(delta)
    }

    pub(super) fn derive(binding: Digest, party: Party, shared: RistrettoPoint) -> Self {
        let seed = Digest::of("tidewater 1 share key", &(binding, party, curve::compress(shared)));
        Self { party, seed: Zeroizing::new(seed.0) }
    }

    /// The pad from element `offset` of the delta on.
    pub(super) fn pad<F: Field>(&self, offset: usize) -> Prg {
        Prg::at::<F>(*self.seed, offset)
    }

    fn blinded<F: Field>(&self, committee: Committee, shape: &Shape, delta: &[u8]) -> Vec<F> {
        assert_eq!(shape.field, F::KIND, "the shape is of another field");
        let len = shape.blinded_len(committee);
        let whole = shape.spans(committee).iter().any(|span| span.end * F::BYTES == delta.len());
        match whole.then(|| from_bytes(delta)).flatten() {
            Some(mut values) => {
                values.resize(len, F::ZERO);
                self.pad::<F>(0).add_to(&mut values);
                values
            }
            None => self.pad::<F>(0).vector(len),
        }
    }
}

fn drop_blinding<F: Field>(committee: Committee, shape: &Shape, mut values: Vec<F>) -> Vec<F> {
    let mut end = 0;
    for (span, &len) in shape.spans(committee).into_iter().zip(&shape.sections) {
        if span.start != end {
            values.copy_within(span.start..span.start + len, end);
        }
        end += len;
    }
    values.truncate(end);
    values
}

/// A party's Diffie-Hellman value for one dealing, with a proof that it is right. It lets anyone
/// compute that party's shares of that dealing.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reveal {
    shared: PublicKey,
    proof: Proof,
}

impl Reveal {
    /// Reveals this party's key. It reveals nothing for a header that is not well formed, whose
    /// ephemeral key may be another dealer's.
    pub fn new(identity: &Identity, shape: &Shape, header: &Header) -> Self {
        let (roster, secret) = (&identity.roster, identity.secrets.exchange_secret());
        let ephemeral = header.proven_ephemeral(roster, shape).unwrap_or_default();
        let shared = ephemeral * secret;
        let pairs = reveal_pairs(roster, identity.me, ephemeral, shared);
        let proof = Proof::new(shape.binding(roster, header.seeded), &secret, &pairs);
        Self { shared: curve::compress(shared), proof }
    }
}

impl fmt::Debug for Reveal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Reveal(..)")
    }
}

fn reveal_pairs(
    roster: &Roster,
    party: Party,
    ephemeral: RistrettoPoint,
    shared: RistrettoPoint,
) -> [[RistrettoPoint; 2]; 2] {
    [[RISTRETTO_BASEPOINT_POINT, *roster.exchange_key(party)], [ephemeral, shared]]
}
