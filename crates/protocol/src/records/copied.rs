//! A result in a form that any member may hold, and that only its own members and readers can open.
//!
//! It is encrypted once, and that key is wrapped for each of them by hashed Diffie-Hellman. No complaint
//! opens a wrap, since a dealer must prove that it knows its one-time key.

use crate::{Attested, Certificate, Statement, results::are_covered};
use bytes::Bytes;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, PublicKey, Roster, Secrets, Seed, codec, curve};
use tidewater_evidence::{Annexed, NamedPart};

/// What one bank had of a result. Its maker may be a liar.
#[derive(Clone, Serialize, Deserialize)]
pub struct Copied {
    /// A quorum's word on the rest.
    pub certificate: Certificate,
    /// The encoded proposal and outcome, unless the bank lacks them or has no room for them.
    pub documents: Option<(Bytes, Bytes)>,
    /// The signed annex, with the parts that it names.
    pub annex: Option<(Attested<Annexed>, Vec<Bytes>)>,
}

/// Peers keep these for years, so variants are only ever added at the end.
#[derive(Serialize, Deserialize)]
enum Envelope {
    First { sender: PublicKey, wraps: BTreeMap<PublicKey, Vec<u8>>, body: Bytes },
}

/// Each key encrypts one text, and so needs no nonce.
fn encrypt(key: [u8; 32], plain: &[u8]) -> Vec<u8> {
    let sealed = ChaCha20Poly1305::new(&key.into()).encrypt(&Nonce::default(), plain);
    sealed.expect("no result has 256 GiB")
}

fn decrypt(key: [u8; 32], sealed: &[u8]) -> Option<Vec<u8>> {
    ChaCha20Poly1305::new(&key.into()).decrypt(&Nonce::default(), sealed).ok()
}

fn shared_key(own: &Secrets, other: PublicKey) -> Option<[u8; 32]> {
    let shared = curve::compress(own.shared_with(curve::decompress(other)?));
    let both = BTreeSet::from([own.exchange_key(), other]);
    Some(Digest::of("tidewater 1 copy's wrap", &(both, shared)).0)
}

impl Copied {
    /// The bytes of its documents and parts.
    pub(super) fn least_len(&self) -> usize {
        let documents = self.documents.iter().map(|(job, outcome)| job.len() + outcome.len());
        documents.chain(self.annex.iter().flat_map(|(_, parts)| parts).map(Bytes::len)).sum()
    }

    /// Encrypts it to these exchange keys.
    pub(super) fn seal(&self, openers: impl IntoIterator<Item = PublicKey>, seed: Seed) -> Bytes {
        let plain = codec::encode(self);
        let text = Digest::of_bytes("tidewater 1 copy", &plain);
        let once = Secrets::from_seed(seed.derive("tidewater 1 copy's sender", &text).expose());
        let key = once.derive("tidewater 1 copy's key", &());
        let wrap = |opener| Some((opener, encrypt(shared_key(&once, opener)?, &key)));
        let (sender, wraps) = (once.exchange_key(), openers.into_iter().filter_map(wrap).collect());
        codec::encode(&Envelope::First { sender, wraps, body: encrypt(key, &plain).into() }).into()
    }

    /// Opens a copy that is for one of these keys.
    pub fn open<'a>(sealed: &[u8], keys: impl IntoIterator<Item = &'a Secrets>) -> Option<Self> {
        let Envelope::First { sender, wraps, body } = codec::decode(sealed)?;
        let unwrap =
            |own: &Secrets| decrypt(shared_key(own, sender)?, wraps.get(&own.exchange_key())?);
        codec::decode(&decrypt(keys.into_iter().find_map(unwrap)?.try_into().ok()?, &body)?)
    }

    /// Whether this roster has signed for all that is in it.
    pub fn is_sound(&self, roster: &Roster) -> bool {
        let verdict = &self.certificate.statement;
        self.certificate.verify(roster).is_ok()
            && self.documents.as_ref().is_none_or(|documents| are_covered(verdict, documents))
            && self.annex.as_ref().is_none_or(|(annex, parts)| {
                let named = &annex.statement.parts;
                annex.statement.verdict == verdict.digest()
                    && annex.verify_witnessed(roster).is_ok()
                    && named.len() == parts.len()
                    && named
                        .iter()
                        .zip(parts)
                        .all(|(it, part)| *it == NamedPart::of(it.reader, part))
            })
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Copied>("record-copy"), format::<Envelope>("record-envelope"));
