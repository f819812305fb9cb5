//! Proves to a gateway that each message on a leg is its node's.
//!
//! A proxy that inspects TLS could otherwise pass the greeting on, take the leg over, and have the gateway send UDP
//! anywhere. So the two ends agree on a key by X25519, in which the node signs both shares. Each of the node's messages
//! then ends in a *tag* of its bytes and its number.
//!
//! A gateway has no key to prove, so what it says has no tag. The node trusts none of that.

use super::{
    stream::{self, Tunnel},
    wire::{Key, Share, SignedShare, TAG_LEN},
};
use ed25519_dalek::SigningKey;
use rustls::crypto::{ActiveKeyExchange, aws_lc_rs::kx_group::X25519};
use zeroize::Zeroizing;

/// One end's view of the tags on a leg.
pub(super) struct Tags {
    key: Zeroizing<[u8; 32]>,
    /// The messages so far, so that none can be repeated, dropped or moved.
    count: u64,
}

impl Tags {
    /// The node's side of the agreement, which follows its admission.
    pub async fn of_node(leg: &mut Tunnel, secret: &SigningKey) -> Option<Self> {
        let theirs = stream::hear(leg).await?;
        let (exchange, own) = begin()?;
        stream::say(leg, &SignedShare::new(secret, theirs, own)).await?;
        Self::agreed(exchange, theirs)
    }

    /// The gateway's side, with the node that it admitted under this key.
    pub async fn of_gateway(leg: &mut Tunnel, node: Key) -> Option<Self> {
        let (exchange, own) = begin()?;
        stream::say(leg, &own).await?;
        let theirs: SignedShare = stream::hear(leg).await?;
        Self::agreed(exchange, theirs.proven(&node, own)?)
    }

    fn agreed(exchange: Box<dyn ActiveKeyExchange>, theirs: Share) -> Option<Self> {
        Some(Self::new(exchange.complete(&theirs.0).ok()?.secret_bytes()))
    }

    pub fn new(shared: &[u8]) -> Self {
        Self { key: blake3::derive_key("tidewater 1 leg's tags", shared).into(), count: 0 }
    }

    /// The node's next message, with its tag.
    pub fn add(&mut self, mut message: Vec<u8>) -> Vec<u8> {
        let tag = self.next(&message);
        message.extend(tag.as_bytes());
        message
    }

    /// The node's next message without its tag, if the tag is right.
    pub fn check<'a>(&mut self, tagged: &'a [u8]) -> Option<&'a [u8]> {
        let (message, tag) = tagged.split_last_chunk::<TAG_LEN>()?;
        // A hash is compared in constant time.
        (self.next(message) == *tag).then_some(message)
    }

    fn next(&mut self, message: &[u8]) -> blake3::Hash {
        self.count += 1;
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(message).update(&self.count.to_le_bytes()).finalize()
    }
}

fn begin() -> Option<(Box<dyn ActiveKeyExchange>, Share)> {
    let exchange = X25519.start().ok()?;
    let share = Share(exchange.pub_key().try_into().ok()?);
    Some((exchange, share))
}
