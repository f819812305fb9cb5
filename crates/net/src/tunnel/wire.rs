//! What is said in a tunnel. None of it ever changes: a member that was left behind must still fetch
//! its notice through a door, and a gateway must outlive an upgrade.
//!
//! Each value is one binary WebSocket message, in postcard's encoding. The door sends a [`Challenge`],
//! the caller a [`Hello`], and the door a [`Reply`]. What follows depends on the [`Request`].

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, iter, net::SocketAddr};

/// The WebSocket's path.
pub(super) const PATH: &str = "/tidewater/1";
/// The longest message.
pub(super) const MAX_MESSAGE: usize = 96 << 10;
/// The bytes of the tag that ends each message of a node to its gateway.
pub(super) const TAG_LEN: usize = 32;

/// A link key's public half.
pub(super) type Key = [u8; 32];

pub(super) fn key_of(secret: &SigningKey) -> Key {
    secret.verifying_key().to_bytes()
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types have a known length")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes)
        .ok()
        .filter(|(_, rest)| rest.is_empty())
        .map(|(value, _)| value)
}

/// An Ed25519 signature, in halves.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Signature([u8; 32], [u8; 32]);

impl Signature {
    fn of(secret: &SigningKey, text: &[u8]) -> Self {
        let signature = secret.sign(text);
        Self(*signature.r_bytes(), *signature.s_bytes())
    }

    fn is_by(&self, key: &Key, text: &[u8]) -> bool {
        let signature = ed25519_dalek::Signature::from_components(self.0, self.1);
        VerifyingKey::from_bytes(key).is_ok_and(|key| key.verify_strict(text, &signature).is_ok())
    }
}

/// Random bytes, so that no hello can be used twice.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Challenge(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Request {
    /// A tunnel to the door's owner. An [`Introduction`] follows at once.
    Call,
    /// The same to the member that has parked a tunnel here under this key.
    Relay(Key),
    /// The door is to hold the tunnel until it is called.
    Park,
    /// The gateway sends a [`Share`], and its owner a [`SignedShare`]. They then exchange [`Record`]s.
    Udp,
    /// The gateway is to hold its owner's tunnel for an outsider. It then names a [`Visitor`], whose bytes follow.
    Visits,
}

/// The address from which an outsider has called a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Visitor(pub SocketAddr);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hello {
    pub key: Key,
    pub request: Request,
    signature: Signature,
}

impl Hello {
    /// `owner` names the member whose door is meant, so that no door can use the hello at another. At
    /// the bank's own gateway there is no name.
    pub fn new(
        secret: &SigningKey,
        owner: Option<&str>,
        challenge: Challenge,
        request: Request,
    ) -> Self {
        let signature = Signature::of(secret, &Self::text(owner, challenge, request));
        Self { key: key_of(secret), request, signature }
    }

    pub fn is_for(&self, owner: Option<&str>, challenge: Challenge) -> bool {
        self.signature.is_by(&self.key, &Self::text(owner, challenge, self.request))
    }

    fn text(owner: Option<&str>, challenge: Challenge, request: Request) -> Vec<u8> {
        encode(&("tidewater 1 door", owner, challenge, request))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Reply {
    Admitted,
    /// The door does not know the key.
    Stranger,
    /// The hello is not for this door.
    WrongDoor,
    /// This key may not ask that.
    Forbidden,
    /// The member that was called has parked no tunnel.
    Absent,
}

/// What each of two members says first to the other, the caller before the callee.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Introduction {
    pub key: Key,
    /// Names this opening of the node's port.
    pub run: [u8; 8],
    pub nonce: [u8; 32],
}

/// The caller's first words to the callee.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Offer {
    pub caller: Introduction,
    /// The callee's name, and the key that the caller knows it by.
    pub name: String,
    pub key: Key,
    /// The member whose door relays the call.
    pub relay: Option<String>,
}

/// The callee's answer. The caller ends the meeting with its own [`Signature`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Answer {
    pub callee: Introduction,
    pub signature: Signature,
}

#[derive(Clone, Copy, Serialize)]
pub(super) enum Role {
    Caller,
    Callee,
}

impl Offer {
    pub fn sign(&self, role: Role, callee: &Introduction, secret: &SigningKey) -> Signature {
        Signature::of(secret, &self.text(role, callee))
    }

    pub fn is_signed(&self, role: Role, callee: &Introduction, signature: &Signature) -> bool {
        let key = match role {
            Role::Caller => &self.caller.key,
            Role::Callee => &callee.key,
        };
        signature.is_by(key, &self.text(role, callee))
    }

    fn text(&self, role: Role, callee: &Introduction) -> Vec<u8> {
        encode(&("tidewater 1 meeting", role, self, callee))
    }
}

/// Adds a datagram to a message between two members.
pub(super) fn put_datagram(message: &mut Vec<u8>, datagram: &[u8]) {
    message.extend((datagram.len() as u16).to_be_bytes());
    message.extend_from_slice(datagram);
}

/// The datagrams in such a message, up to any that is cut short.
pub(super) fn datagrams(mut message: &[u8]) -> impl Iterator<Item = &[u8]> {
    iter::from_fn(move || {
        let (len, rest) = message.split_first_chunk()?;
        let datagram;
        (datagram, message) = rest.split_at_checked(u16::from_be_bytes(*len).into())?;
        Some(datagram)
    })
}

/// The keys that a door admits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Guests {
    /// The other members of the rosters in service. They may also park, and be relayed.
    pub members: BTreeSet<Key>,
    /// Former members, which may only call the owner.
    pub former: BTreeSet<Key>,
    /// The most bytes a second that the door relays for others.
    pub relay_rate: u64,
}

impl Guests {
    pub fn has(&self, key: &Key) -> bool {
        self.members.contains(key) || self.former.contains(key)
    }
}

/// One end's public value in an X25519 exchange.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Share(pub [u8; 32]);

/// A node's share, in answer to its gateway's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SignedShare(Share, Signature);

impl SignedShare {
    pub fn new(secret: &SigningKey, gateways: Share, own: Share) -> Self {
        Self(own, Signature::of(secret, &Self::text(gateways, own)))
    }

    /// The share, if this node has signed it together with the gateway's.
    pub fn proven(self, node: &Key, gateways: Share) -> Option<Share> {
        self.1.is_by(node, &Self::text(gateways, self.0)).then_some(self.0)
    }

    fn text(gateways: Share, nodes: Share) -> Vec<u8> {
        encode(&("tidewater 1 leg", gateways, nodes))
    }
}

/// What a node knows of an address that it sends to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Addressee {
    /// The address has only been heard from.
    Stranger,
    /// The node dials it, as a member's own address. Only to such a one does the gateway send unasked.
    Dialled,
    /// A member has called from it. The node has that only from what came over a leg, which may be forged.
    Caller,
}

/// A message between a node and its gateway holds any number of these. Times are nanoseconds on the
/// clock of the end that the datagrams come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Record {
    /// Datagrams to send, which were made at one time and given to the tunnel at another.
    Out { run: Run, addressee: Addressee, made: u64, left: u64 },
    /// Datagrams that reached the gateway at this time.
    In { run: Run, arrived: u64 },
    /// The tunnel held up the datagrams that were made in this span.
    Late { from: u64, to: u64 },
    /// Whom the gateway's door is to admit from now on.
    Guests(Guests),
}

/// Describes the `len` bytes that follow a record: datagrams of `segment` bytes each, but for the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    pub remote: SocketAddr,
    pub segment: u16,
    pub len: u16,
}

/// The records in a message, each with its bytes, up to any that is malformed.
pub(super) fn records(mut message: &[u8]) -> impl Iterator<Item = (Record, &[u8])> {
    iter::from_fn(move || {
        let (record, rest) = postcard::take_from_bytes(message).ok()?;
        let len = match record {
            Record::Out { run, .. } | Record::In { run, .. } if run.segment == 0 => return None,
            Record::Out { run, .. } | Record::In { run, .. } => run.len.into(),
            Record::Late { .. } | Record::Guests(_) => 0,
        };
        let bytes;
        (bytes, message) = rest.split_at_checked(len)?;
        Some((record, bytes))
    })
}
