//! The common coin: a threshold BLS signature on the round, which any t+1 shares determine.

use crate::block::CoinShare;
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use ff::{BatchInvert, Field};
use group::Group;
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet};

const DOMAIN: &[u8] = b"tidewater 1 coin BLS12381G1_XMD:SHA-256_SSWU_RO_";

/// Where a party's share lies on the key polynomial. The key itself is at 0.
pub fn point(party: Party) -> Scalar {
    Scalar::from(party as u64 + 1)
}

/// The public key of a party's share, from commitments to the polynomial's coefficients.
pub fn public_share(commitments: &[G2Projective], party: Party) -> G2Projective {
    let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power * point(party)));
    G2Projective::multi_exp(commitments, &powers.take(commitments.len()).collect::<Vec<_>>())
}

/// One party's share of the coin key.
pub struct Coin {
    committee: Committee,
    roster: Digest,
    secret: Scalar,
    commitments: Vec<G2Projective>,
    public_shares: BTreeMap<Party, G2Affine>,
    /// Parties that signed a bad share. Honest shares suffice, so each costs us one search at most.
    cheats: PartySet,
}

impl Coin {
    /// Returns nothing unless the commitments are in the group and `secret` matches them.
    pub fn new(
        committee: Committee,
        roster: Digest,
        me: Party,
        secret: Scalar,
        commitments: Vec<G2Projective>,
    ) -> Option<Self> {
        let valid = commitments.iter().all(|point| G2Affine::from(point).is_torsion_free().into())
            && public_share(&commitments, me) == G2Projective::generator() * secret;
        let (public_shares, cheats) = Default::default();
        valid.then_some(Self { committee, roster, secret, commitments, public_shares, cheats })
    }

    fn base(&self, round: u64) -> G1Projective {
        G1Projective::hash_to_curve(&round.to_le_bytes(), DOMAIN, &self.roster.0)
    }

    /// The share that goes in this party's block of a round.
    pub fn share(&self, round: u64) -> CoinShare {
        CoinShare((self.base(round) * self.secret).to_compressed())
    }

    /// The party that a round's shares elect. Only their combination is verified, unless it fails.
    pub fn toss(&mut self, round: u64, shares: &BTreeMap<Party, CoinShare>) -> Option<Party> {
        let needed = self.committee.t() + 1;
        loop {
            let usable = shares.iter().filter(|(party, _)| !self.cheats.contains(**party));
            let chosen: Vec<_> = usable.take(needed).collect();
            if chosen.len() < needed {
                return None;
            }
            let points: Vec<_> =
                chosen.iter().map(|(party, share)| (**party, parse(share))).collect();
            let (base, signature) = (self.base(round).into(), interpolate(&points).into());
            if verify(&self.commitments[0].into(), &base, &signature) {
                let hash = Digest::of_bytes("tidewater 1 leader", &signature.to_compressed());
                let draw = u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes"));
                return Some((draw % self.committee.n as u64) as Party);
            }
            // Good shares combine to a good signature, so this finds at least one new cheat.
            for (party, share) in points {
                let key = self.public_shares.entry(party);
                let key = key.or_insert_with(|| public_share(&self.commitments, party).into());
                if !verify(key, &base, &share.into()) {
                    self.cheats.insert(party);
                }
            }
        }
    }
}

/// The group is checked only on the combination. Garbage becomes a point that fails that check.
fn parse(share: &CoinShare) -> G1Projective {
    let point = G1Affine::from_compressed_unchecked(&share.0).into_option();
    point.map_or(G1Projective::identity(), G1Projective::from)
}

fn verify(key: &G2Affine, base: &G1Affine, signature: &G1Affine) -> bool {
    signature.is_torsion_free().into()
        && pairing(signature, &G2Projective::generator().into()) == pairing(base, key)
}

/// Lagrange interpolation at 0, in the exponent.
fn interpolate(shares: &[(Party, G1Projective)]) -> G1Projective {
    let xs: Vec<_> = shares.iter().map(|(party, _)| point(*party)).collect();
    let denominator = |x: &Scalar| xs.iter().filter(|y| *y != x).fold(*x, |all, y| all * (y - x));
    let mut weights: Vec<_> = xs.iter().map(denominator).collect();
    weights.iter_mut().batch_invert();
    let product: Scalar = xs.iter().product();
    weights.iter_mut().for_each(|weight| *weight *= product);
    G1Projective::multi_exp(&shares.iter().map(|(_, share)| *share).collect::<Vec<_>>(), &weights)
}
