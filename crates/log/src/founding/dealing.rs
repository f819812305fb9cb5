//! Feldman sharings with encrypted shares, which add up to one of the same form.

use crate::coin::{Coin, point};
use blstrs::{G2Affine, G2Projective, Scalar};
use curve25519_dalek::{RistrettoPoint, ristretto::CompressedRistretto};
use ff::Field;
use group::Group;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Identity, Party, PublicKey, codec};

/// Uncompressed, because a party reads n·(t+1) of them and each square root is slow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Commitment(#[serde(with = "codec::hex_array")] [u8; 192]);

/// A sharing of a random key, by one dealer or summed over several. It is all public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    /// Each dealer's Diffie-Hellman key.
    ephemerals: BTreeMap<Party, PublicKey>,
    commitments: Vec<Commitment>,
    /// Each party's share, plus one pad for each dealer.
    padded: Vec<[u8; 32]>,
}

impl Dealing {
    /// This party's dealing. It follows from its secrets, so no restart can make it equivocate.
    pub(crate) fn new(identity: &Identity) -> Self {
        let (committee, id) = (identity.committee(), identity.roster.id());
        let random = |purpose: &str, i: usize| {
            widen(&identity.secrets.derive("tidewater 1 founding", &(id, purpose, i)))
        };
        let coefficients: Vec<_> = (0..=committee.t())
            .map(|i| Scalar::from_be_bytes_mod_order(&random("coefficient", i)))
            .collect();
        let ephemeral =
            curve25519_dalek::Scalar::from_bytes_mod_order_wide(&random("ephemeral", 0));
        let padded = (0..committee.n).map(|to| {
            let share = coefficients.iter().rev().fold(Scalar::ZERO, |sum, c| sum * point(to) + c);
            let shared = identity.roster.exchange_key(to) * ephemeral;
            (share + pad(id, identity.me, to, shared)).to_bytes_le()
        });
        let public = PublicKey(RistrettoPoint::mul_base(&ephemeral).compress().0);
        let commit = |c: &Scalar| Commitment((G2Projective::generator() * c).to_uncompressed());
        Self {
            ephemerals: [(identity.me, public)].into(),
            commitments: coefficients.iter().map(commit).collect(),
            padded: padded.collect(),
        }
    }

    pub(crate) fn digest(&self) -> Digest {
        Digest::of("tidewater 1 founding dealing", self)
    }

    pub(crate) fn is_only_by(&self, dealer: Party) -> bool {
        self.ephemerals.keys().eq([&dealer])
    }

    fn parse(&self, committee: Committee) -> Option<(Vec<G2Projective>, Vec<Scalar>)> {
        if self.commitments.len() != committee.t() + 1 || self.padded.len() != committee.n {
            return None;
        }
        let points = self.commitments.iter().map(|commitment| {
            let point = G2Affine::from_uncompressed_unchecked(&commitment.0).into_option()?;
            bool::from(point.is_on_curve()).then(|| point.into())
        });
        let scalars = self.padded.iter().map(|bytes| Scalar::from_bytes_le(bytes).into_option());
        Some((points.collect::<Option<_>>()?, scalars.collect::<Option<_>>()?))
    }

    /// Adds dealings by distinct dealers, unless one is malformed.
    pub(crate) fn sum<'a>(
        committee: Committee,
        all: impl Iterator<Item = &'a Self>,
    ) -> Option<Self> {
        let mut points = vec![G2Projective::identity(); committee.t() + 1];
        let (mut scalars, mut ephemerals) = (vec![Scalar::ZERO; committee.n], BTreeMap::new());
        for dealing in all {
            let (more_points, more_scalars) = dealing.parse(committee)?;
            points.iter_mut().zip(more_points).for_each(|(sum, more)| *sum += more);
            scalars.iter_mut().zip(more_scalars).for_each(|(sum, more)| *sum += more);
            ephemerals.extend(&dealing.ephemerals);
        }
        Some(Self {
            ephemerals,
            commitments: points.iter().map(|point| Commitment(point.to_uncompressed())).collect(),
            padded: scalars.iter().map(Scalar::to_bytes_le).collect(),
        })
    }

    /// Decrypts this party's share, and checks it against the commitments.
    pub(crate) fn open(&self, identity: &Identity) -> Option<Coin> {
        let (committee, id, me) = (identity.committee(), identity.roster.id(), identity.me);
        let (commitments, padded) = self.parse(committee)?;
        let (mut share, secret) = (padded[me], identity.secrets.exchange_secret());
        for (dealer, key) in &self.ephemerals {
            share -= pad(id, *dealer, me, CompressedRistretto(key.0).decompress()? * secret);
        }
        Coin::new(committee, id, me, share, commitments)
    }
}

/// It names the dealer, so a cheat that copies an honest key cannot cancel the honest pad.
fn pad(roster: Digest, dealer: Party, to: Party, shared: RistrettoPoint) -> Scalar {
    let seed = Digest::of("tidewater 1 founding pad", &(roster, dealer, to, shared.compress().0));
    Scalar::from_be_bytes_mod_order(&widen(&seed.0))
}

/// Enough bytes to reduce to a uniform scalar.
fn widen(seed: &[u8; 32]) -> [u8; 64] {
    let mut wide = [0; 64];
    Digest::hasher("tidewater 1 founding scalar").update(seed).finalize_xof().fill(&mut wide);
    wide
}
