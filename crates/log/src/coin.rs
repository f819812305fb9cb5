//! Who leads a round. A leader matters only as the anchor of slots that the graph leaves open.
//!
//! The common coin is a threshold BLS signature on the round, which any t+1 shares determine.

use crate::block::CoinShare;
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use bytes::Bytes;
use ff::{BatchInvert, Field};
use group::Group;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet};

const DOMAIN: &[u8] = b"tidewater 1 coin BLS12381G1_XMD:SHA-256_SSWU_RO_";

/// The public dealings that add up to a coin's key. Only `tidewater-dkg` reads them.
///
/// Each release hands them to the next, so this type, its digests and the dealings' encoding never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealt {
    /// The fingerprint of the roster that they were made for. They serve any with the same cards.
    pub roster: Digest,
    /// Each, encoded.
    pub dealings: Vec<Bytes>,
}

/// The same, with only their digests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Outline {
    /// The roster's fingerprint.
    pub roster: Digest,
    /// The digests.
    pub dealings: Vec<Digest>,
}

impl Dealt {
    /// The digest of an encoded dealing.
    pub fn digest_of(dealing: &[u8]) -> Digest {
        Digest::of_bytes("tidewater 1 coin dealing", dealing)
    }

    /// What names them.
    pub fn outline(&self) -> Outline {
        let dealings = self.dealings.iter().map(|it| Self::digest_of(it)).collect();
        Outline { roster: self.roster, dealings }
    }
}

/// How a log elects its leaders. It never changes within one log, because anchors look ahead.
pub enum Leaders {
    /// By a hash of this name of the log and the round. Agreement holds under any schedule, but a
    /// scheduler that works against the leaders can stop the order for as long as it keeps that up.
    Hashed(Digest),
    /// By the common coin, which no scheduler can foresee.
    Coin(Box<Coin>),
}

impl Leaders {
    /// The log's name, which its signatures and its tables bind.
    pub(crate) fn log(&self) -> Digest {
        match self {
            Self::Hashed(log) => *log,
            Self::Coin(coin) => coin.log,
        }
    }

    pub(crate) fn share(&self, round: u64) -> CoinShare {
        match self {
            Self::Hashed(_) => CoinShare([0; 48]),
            Self::Coin(coin) => coin.share(round),
        }
    }

    pub(crate) fn elect(
        &mut self,
        committee: Committee,
        round: u64,
        shares: impl Iterator<Item = (Party, CoinShare)>,
    ) -> Option<Party> {
        match self {
            Self::Hashed(log) => {
                Some(draw(committee, Digest::of("tidewater 1 hashed leader", &(log, round))))
            }
            Self::Coin(coin) => coin.toss(round, &shares.collect()),
        }
    }
}

fn draw(committee: Committee, hash: Digest) -> Party {
    (u64::from_le_bytes(*hash.0.first_chunk().expect("32 bytes")) % committee.n as u64) as Party
}

/// Where a party's share lies on the key polynomial. The key itself is at 0.
pub fn point(party: Party) -> Scalar {
    Scalar::from(party as u64 + 1)
}

/// The public key of a party's share, from commitments to the polynomial's coefficients.
pub fn public_share(commitments: &[G2Projective], party: Party) -> G2Projective {
    // The point has at most nine bits, so Horner's rule beats a product with its full powers.
    let x = party + 1;
    let times_x = |base: G2Projective| {
        (0..x.ilog2()).rev().fold(base, |sum, bit| match x >> bit & 1 {
            0 => sum.double(),
            _ => sum.double() + base,
        })
    };
    commitments.iter().rev().fold(G2Projective::identity(), |sum, next| times_x(sum) + next)
}

/// The weights that take the shares of these distinct parties to the polynomial's value `at`,
/// which is none of their points.
pub fn lagrange(parties: impl Iterator<Item = Party>, at: Scalar) -> Vec<Scalar> {
    // With the points shifted so that `at` is 0, the weight of x is the product of y / (y − x) over
    // the other points y. That is the product of all points, over x times the differences.
    let xs: Vec<_> = parties.map(|party| point(party) - at).collect();
    let denominator = |x: &Scalar| xs.iter().filter(|y| *y != x).fold(*x, |all, y| all * (y - x));
    let mut weights: Vec<_> = xs.iter().map(denominator).collect();
    weights.iter_mut().batch_invert();
    let product: Scalar = xs.iter().product();
    weights.iter_mut().for_each(|weight| *weight *= product);
    weights
}

/// One party's share of the coin key.
#[derive(Clone)]
pub struct Coin {
    committee: Committee,
    log: Digest,
    secret: Scalar,
    commitments: Vec<G2Projective>,
    public_shares: BTreeMap<Party, G2Affine>,
    /// Parties that signed a bad share. Honest shares suffice, so each costs us one search at most.
    cheats: PartySet,
}

impl Coin {
    /// The coin of the log named `log`, which must be a name that only this key has. Returns
    /// nothing unless the commitments are in the group and `secret` matches them.
    pub fn new(
        committee: Committee,
        log: Digest,
        me: Party,
        secret: Scalar,
        commitments: Vec<G2Projective>,
    ) -> Option<Self> {
        let valid = commitments.iter().all(|point| G2Affine::from(point).is_torsion_free().into())
            && public_share(&commitments, me) == G2Projective::generator() * secret;
        valid.then_some(Self {
            committee,
            log,
            secret,
            commitments,
            public_shares: BTreeMap::new(),
            cheats: PartySet::default(),
        })
    }

    fn base(&self, round: u64) -> G1Projective {
        G1Projective::hash_to_curve(&round.to_le_bytes(), DOMAIN, &self.log.0)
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
            let base = self.base(round).into();
            let signature = interpolate(&points).into();
            if verify(&self.commitments[0].into(), &base, &signature) {
                let hash = Digest::of_bytes("tidewater 1 leader", &signature.to_compressed());
                return Some(draw(self.committee, hash));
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
    let weights = lagrange(shares.iter().map(|(party, _)| *party), Scalar::ZERO);
    G1Projective::multi_exp(&shares.iter().map(|(_, share)| *share).collect::<Vec<_>>(), &weights)
}
