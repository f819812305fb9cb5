//! A party's long-term secrets, all derived from one seed.

use crate::{Card, Digest, codec, curve, wiping_stack};
use curve25519_dalek::{RistrettoPoint, Scalar};
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use std::{
    fmt,
    sync::{Arc, OnceLock},
};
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

impl PublicKey {
    /// Whether this Ed25519 key made `signature` with [`Secrets::sign`].
    pub fn has_signed(&self, digest: Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        let key = ed25519_dalek::VerifyingKey::from_bytes(&self.0);
        key.is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl std::str::FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "codec::hex_array")] pub [u8; 64]);

/// A party's long-term secrets. They lie in one place, which is zeroed with the last clone, and no use of them
/// leaves a copy on the stack. So a process that outlives a key keeps no trace of it.
#[derive(Clone)]
pub struct Secrets(Arc<Vault>);

struct Vault {
    seed: Zeroizing<[u8; 32]>,
    signing_key: OnceLock<SigningKey>,
}

impl Secrets {
    /// The secrets that follow from a seed, which must be uniformly random. Read that [`wiping_stack`].
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Arc::new(Vault { seed: Zeroizing::new(seed), signing_key: OnceLock::new() }))
    }

    /// The seed, for the key file.
    pub fn seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    /// A secret for one purpose. It reveals nothing about the seed or any other such secret.
    pub fn derive<T: Serialize + ?Sized>(&self, domain: &'static str, context: &T) -> [u8; 32] {
        let context = codec::encode(context);
        wiping_stack(|| {
            Digest::hasher(domain).update(self.seed()).update(&context).finalize().into()
        })
    }

    /// The key that authenticates TLS links, and nothing else.
    pub fn link_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("tidewater 1 link key", &()))
    }

    /// Lends the Diffie-Hellman secret that dealers encrypt shares to, and members their copies of results.
    pub fn with_exchange_secret<T>(&self, work: impl FnOnce(&Scalar) -> T) -> T {
        wiping_stack(|| work(&curve::hash_to_scalar("tidewater 1 exchange key", self.seed())))
    }

    /// The Diffie-Hellman value of that and another's public key.
    pub fn shared_with(&self, other: RistrettoPoint) -> RistrettoPoint {
        self.with_exchange_secret(|secret| other * secret)
    }

    /// The public half of the Diffie-Hellman secret.
    pub fn exchange_key(&self) -> PublicKey {
        curve::compress(self.with_exchange_secret(RistrettoPoint::mul_base))
    }

    fn with_signing_key<T>(&self, work: impl FnOnce(&SigningKey) -> T) -> T {
        let derive = || SigningKey::from_bytes(&self.derive("tidewater 1 signing key", &()));
        wiping_stack(|| work(self.0.signing_key.get_or_init(derive)))
    }

    pub(crate) fn sign_bytes(&self, bytes: &[u8]) -> Signature {
        self.with_signing_key(|key| Signature(ed25519_dalek::Signer::sign(key, bytes).to_bytes()))
    }

    /// The public half of the key that signs.
    pub fn public_key(&self) -> PublicKey {
        self.with_signing_key(|key| PublicKey(key.verifying_key().to_bytes()))
    }

    /// Signs outside any roster, as a filer does. A member's signatures cover twice as many bytes,
    /// so neither kind can stand in for the other.
    pub fn sign(&self, digest: Digest) -> Signature {
        self.sign_bytes(&digest.0)
    }

    /// The public card of these secrets.
    pub fn card(&self, name: &str, address: &str) -> Card {
        Card {
            name: name.to_owned(),
            address: address.to_owned(),
            signing_key: self.public_key(),
            link_key: PublicKey(self.link_key().verifying_key().to_bytes()),
            exchange_key: self.exchange_key(),
        }
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secrets(..)")
    }
}
