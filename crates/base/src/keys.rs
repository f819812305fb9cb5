//! A party's long-term secrets, all derived from one seed.

use crate::{Card, Digest, codec};
use curve25519_dalek::{RistrettoPoint, Scalar};
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use std::fmt;
use zeroize::Zeroizing;

/// 32 bytes from the operating system's generator.
pub fn fresh_entropy() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system has a random generator");
    bytes
}

/// An Ed25519 key or a Ristretto point, compressed and not yet validated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "codec::hex_array")] pub [u8; 32]);

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "codec::hex_array")] pub [u8; 64]);

/// A party's long-term secrets.
#[derive(Clone)]
pub struct Secrets {
    seed: Zeroizing<[u8; 32]>,
}

impl Secrets {
    /// The secrets that follow from a seed, which must be uniformly random.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed: Zeroizing::new(seed) }
    }

    /// The seed, for the key file.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// A secret for one purpose. It reveals nothing about the seed or any other such secret.
    pub fn derive<T: Serialize + ?Sized>(&self, domain: &'static str, context: &T) -> [u8; 32] {
        Digest::hasher(domain).update(&*self.seed).update(&codec::encode(context)).finalize().into()
    }

    /// The key that authenticates TLS links, and nothing else.
    pub fn link_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("tidewater 1 link key", &()))
    }

    /// The Diffie-Hellman secret that dealers encrypt shares to, and nothing else.
    pub fn exchange_secret(&self) -> Scalar {
        let mut wide = Zeroizing::new([0; 64]);
        Digest::hasher("tidewater 1 exchange key")
            .update(&*self.seed)
            .finalize_xof()
            .fill(&mut *wide);
        Scalar::from_bytes_mod_order_wide(&wide)
    }

    pub(crate) fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("tidewater 1 signing key", &()))
    }

    /// The public card of these secrets.
    pub fn card(&self, name: &str, address: &str) -> Card {
        Card {
            name: name.to_owned(),
            address: address.to_owned(),
            signing_key: PublicKey(self.signing_key().verifying_key().to_bytes()),
            link_key: PublicKey(self.link_key().verifying_key().to_bytes()),
            exchange_key: PublicKey(RistrettoPoint::mul_base(&self.exchange_secret()).compress().0),
        }
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secrets(..)")
    }
}
