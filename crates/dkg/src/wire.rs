//! The messages of a founding. They share a link with the roster's log.

use crate::{
    Charter, Purpose,
    dealing::{Complaint, Dealing},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet, codec};

pub(crate) use tidewater_base::Outbox;

/// The first byte of every message, which no message of the log starts with.
const VERSION: u8 = 0x41;
/// One more byte before each message of a rehearsal.
const REHEARSAL: u8 = 0x42;

/// Each is safe to repeat and to reorder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender may have missed messages: act as if the link had just come up.
    Again,
    /// A message of the throwaway log.
    Log(Bytes),
    WantCharter,
    /// The sender holds this charter and all its dealings.
    Charter(Charter),
    /// A request for the charter's dealings by these dealers.
    WantDealings(PartySet),
    Dealing(Dealing),
    /// The sender's shares from these dealers are wrong.
    Complaints(BTreeMap<Party, Complaint>),
    /// The sender's shares from dealers that the recipient has shown to be cheats.
    Shares(BTreeMap<Party, [u8; 32]>),
}

pub fn is_ours(bytes: &[u8]) -> bool {
    matches!(bytes.first(), Some(&(VERSION | REHEARSAL)))
}

impl Purpose {
    /// An encoded message, as a founding for this purpose sends it.
    pub(crate) fn wrap(self, message: Bytes) -> Bytes {
        match self {
            Self::Service => message,
            Self::Rehearsal => [&[REHEARSAL], &message[..]].concat().into(),
        }
    }

    /// The message, if a founding for this purpose sent it.
    pub(crate) fn read(self, bytes: &[u8]) -> Option<Message> {
        Message::decode(match self {
            Self::Service => bytes,
            Self::Rehearsal => bytes.strip_prefix(&[REHEARSAL])?,
        })
    }
}

impl Message {
    pub fn encode(&self) -> Bytes {
        codec::encode(&(VERSION, self)).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes.strip_prefix(&[VERSION])?)
    }
}

impl From<&Message> for Bytes {
    fn from(message: &Message) -> Self {
        message.encode()
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Message>("founding-message"));
