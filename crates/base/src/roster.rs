//! Who is in a consortium, and signatures bound to it.

use crate::{
    Committee, Digest, MAX_PARTIES, MIN_PARTIES, Party, PublicKey, Secrets, Signature, Upgrade,
    curve,
};
use curve25519_dalek::{RistrettoPoint, traits::IsIdentity};
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// What a member publishes about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    /// The member's name, as it appears in results.
    pub name: String,
    /// The advertised `host:port` of its UDP socket.
    pub address: String,
    /// Verifies its blocks, receipts and certificates.
    pub signing_key: PublicKey,
    /// Authenticates its TLS links.
    pub link_key: PublicKey,
    /// Dealers encrypt its shares to this Ristretto point.
    pub exchange_key: PublicKey,
}

/// Why cards make no roster.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    /// Too few or too many members.
    #[error("a consortium needs {MIN_PARTIES} to {MAX_PARTIES} members, not {0}")]
    Size(usize),
    /// Two cards share a name or a key.
    #[error("the card of {0:?} repeats another card's name or key")]
    Repeated(String),
    /// A key is no valid point.
    #[error("the card of {0:?} holds an invalid key")]
    InvalidKey(String),
}

/// The members of a consortium, with validated keys.
#[derive(Clone, Debug)]
pub struct Roster {
    name: String,
    predecessor: Option<Digest>,
    cards: Vec<Card>,
    id: Digest,
    upgrade: Option<Upgrade>,
    keys: Vec<(VerifyingKey, RistrettoPoint)>,
}

impl Roster {
    /// Validates the cards. `predecessor` is the fingerprint of the roster that this one replaces.
    pub fn new(
        name: &str,
        predecessor: Option<Digest>,
        cards: Vec<Card>,
    ) -> Result<Self, RosterError> {
        if !(MIN_PARTIES..=MAX_PARTIES).contains(&cards.len()) {
            return Err(RosterError::Size(cards.len()));
        }
        let mut names = BTreeSet::new();
        let mut seen = BTreeSet::new();
        let mut keys = Vec::new();
        for card in &cards {
            let own = [card.signing_key, card.link_key, card.exchange_key];
            let has_own_name = names.insert(&card.name);
            let are_new = own.map(|key| seen.insert(key));
            if !has_own_name || are_new.contains(&false) {
                return Err(RosterError::Repeated(card.name.clone()));
            }
            // Anyone can sign under a weak key, and anyone knows the pads of the identity.
            let signing =
                VerifyingKey::from_bytes(&card.signing_key.0).ok().filter(|key| !key.is_weak());
            let exchange = curve::decompress(card.exchange_key).filter(|key| !key.is_identity());
            keys.push(
                signing.zip(exchange).ok_or_else(|| RosterError::InvalidKey(card.name.clone()))?,
            );
        }
        let id = Digest::of("tidewater 1 roster", &(name, predecessor, &cards));
        Ok(Self { name: name.to_owned(), predecessor, cards, id, upgrade: None, keys })
    }

    /// The roster that takes over from this one when its members move to a later release: the same
    /// name and cards under a new fingerprint, which parts every key, pad and signature from the old.
    pub fn upgraded(&self, upgrade: Upgrade) -> Self {
        Self::upgrade_of(self.id, self.clone(), upgrade)
    }

    /// The upgrade of the roster with this fingerprint, which has the name and cards of `like`.
    pub fn upgrade_of(old: Digest, like: Self, upgrade: Upgrade) -> Self {
        let id = match upgrade {
            Upgrade::FIRST => Digest::of("tidewater 2 roster", &(&like.name, old, &like.cards)),
            _ => Digest::of("tidewater 3 roster", &(&like.name, old, &like.cards, upgrade)),
        };
        Self { predecessor: Some(old), id, upgrade: Some(upgrade), ..like }
    }

    /// The step between releases, if this is [`Roster::upgraded`] of its predecessor.
    pub fn upgrade(&self) -> Option<Upgrade> {
        self.upgrade
    }

    /// Whether this is [`Roster::upgraded`] of its predecessor.
    pub fn is_upgrade(&self) -> bool {
        self.upgrade.is_some()
    }

    /// The fingerprint, which every signature and key derivation binds.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The consortium's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The fingerprint of the roster that this one replaces.
    pub fn predecessor(&self) -> Option<Digest> {
        self.predecessor
    }

    /// The members, in party order.
    pub fn cards(&self) -> &[Card] {
        &self.cards
    }

    /// The members' names.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.cards().iter().map(|card| card.name.clone())
    }

    /// The size and thresholds.
    pub fn committee(&self) -> Committee {
        Committee { n: self.cards.len() }
    }

    /// A member's exchange key.
    pub fn exchange_key(&self, party: Party) -> &RistrettoPoint {
        &self.keys[party].1
    }

    /// Whether `party`, which may be out of range, signed `digest` in this consortium.
    pub fn verify(&self, party: Party, digest: Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.keys
            .get(party)
            .is_some_and(|(key, _)| key.verify_strict(&self.bind(digest), &signature).is_ok())
    }

    fn bind(&self, digest: Digest) -> Vec<u8> {
        [self.id.0, digest.0].concat()
    }
}

/// One member's place in a roster, with its secrets.
#[derive(Clone)]
pub struct Identity {
    /// The consortium.
    pub roster: Arc<Roster>,
    /// This member.
    pub me: Party,
    /// The member's secrets.
    pub secrets: Secrets,
}

impl Identity {
    /// Finds the member that owns `secrets`, if the roster has one.
    pub fn new(roster: Arc<Roster>, secrets: Secrets) -> Option<Self> {
        let own = secrets.card("", "");
        let keys = |card: &Card| (card.signing_key, card.link_key, card.exchange_key);
        let me = roster.cards.iter().position(|card| keys(card) == keys(&own))?;
        Some(Self { roster, me, secrets })
    }

    /// A whole consortium whose keys follow from a public seed, so that it keeps no secret. It is for tests, and for the dealings that a node rehearses to check itself.
    pub fn for_tests(n: usize, seed: u64) -> Vec<Self> {
        let secrets: Vec<_> = (0..n)
            .map(|i| Secrets::from_seed(Digest::of("tidewater 1 test keys", &(seed, i)).0))
            .collect();
        let cards = secrets
            .iter()
            .enumerate()
            .map(|(i, own)| own.card(&format!("bank-{i:03}"), ""))
            .collect();
        let roster = Arc::new(Roster::new("test", None, cards).expect("a supported size"));
        secrets.into_iter().map(|own| Self::new(roster.clone(), own).expect("a member")).collect()
    }

    /// The size and thresholds.
    pub fn committee(&self) -> Committee {
        self.roster.committee()
    }

    /// Signs a digest, whose domain says what it is, for this consortium only.
    pub fn sign(&self, digest: Digest) -> Signature {
        self.secrets.sign_bytes(&self.roster.bind(digest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_binds_its_signer_and_roster() {
        let members = Identity::for_tests(4, 1);
        let roster = &members[0].roster;
        let digest = Digest::of("test", &1);
        let signature = members[2].sign(digest);
        assert!(roster.verify(2, digest, &signature));
        assert!(!roster.verify(1, digest, &signature) && !roster.verify(9, digest, &signature));
        let other = Roster::new("other", None, roster.cards().to_vec()).unwrap();
        assert!(!other.verify(2, digest, &signature));
    }

    #[test]
    fn each_step_between_releases_has_its_own_fingerprint() {
        let roster = Identity::for_tests(4, 1).remove(0).roster;
        let steps = [(1, 2), (1, 3), (2, 3), (2, 4)];
        let ids = steps.map(|(from, to)| roster.upgraded(Upgrade { from, to }).id());
        assert_eq!(BTreeSet::from(ids).len(), steps.len());
    }

    #[test]
    fn a_copied_key_is_refused() {
        let mut cards = Identity::for_tests(4, 1)[0].roster.cards().to_vec();
        cards[3].exchange_key = cards[0].exchange_key;
        assert_eq!(
            Roster::new("x", None, cards).err(),
            Some(RosterError::Repeated("bank-003".into()))
        );
    }
}
