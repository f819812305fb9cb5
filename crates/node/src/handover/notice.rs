//! What nodes tell each other of rosters, which carries its own proof, and of their timetables. No peer is trusted.

use crate::{
    api::{Epoch, RosterFile, filing::SignedBulletin},
    control::timetables::SharedTimetable,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Party, PublicKey, codec};
use tidewater_dkg::Charter;
use tidewater_log::coin::Dealt;
use tidewater_net::{Lane, MAX_MESSAGE, Network, Permit};
use tokio::sync::mpsc;

/// The first byte of every notice. They share the log's lane, whose messages start otherwise.
const VERSION: u8 = 0x81;

/// A message between two members of one roster. Each is safe to repeat and to reorder.
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "each is made for one message, and none is kept")]
pub(crate) enum Notice {
    /// A request for the charter of this successor, from a member that may not be in it.
    WantCharter(Digest),
    /// The charter of this successor.
    Charter(Digest, Charter),
    /// The link's roster has handed over to this one.
    Successor(Epoch),
    /// A request for the epochs that lead to this roster, the first that the sender knows.
    WantLineage(Digest),
    /// The last of those epochs, oldest first.
    Lineage(Vec<Epoch>),
    /// A request for the file of this successor, from a member that has yet to vote on it, or has lost its disk.
    WantRoster(Digest),
    /// The file of a successor, in answer to that request.
    Roster(RosterFile),
    /// What the sender tells outsiders of itself.
    Bulletin(SignedBulletin),
    /// The timetables of the sender's orders, which only ever lead to a warning.
    Timetables { timetables: Vec<SharedTimetable>, wants_theirs: bool },
}

pub(crate) fn is_notice(bytes: &[u8]) -> bool {
    bytes.first() == Some(&VERSION)
}

impl Notice {
    /// As many of the newest epochs as fit a message.
    pub fn lineage(epochs: &[Epoch]) -> Self {
        // The version, the variant and the count of epochs take less than this.
        let mut len = 64;
        let mut first = epochs.len();
        for epoch in epochs.iter().rev() {
            len += codec::encode(epoch).len();
            if len > MAX_MESSAGE {
                break;
            }
            first -= 1;
        }
        Self::Lineage(epochs[first..].to_vec())
    }

    /// Returns the length of what each recipient is sent.
    pub fn send(&self, network: &Network, to: impl IntoIterator<Item = Party>) -> usize {
        let bytes = Bytes::from(codec::encode(&(VERSION, self)));
        to.into_iter().for_each(|to| network.send(to, Lane::Log, Bytes::new(), bytes.clone()));
        bytes.len()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes.strip_prefix(&[VERSION])?)
    }
}

/// Something that happened under one roster.
pub(crate) enum RosterNews {
    Up(Party),
    Notice(Party, Bytes, Permit),
    Founded(Charter, Dealt),
    /// What some node has answered to a question for its [notice](crate::api::Notice), with its link key.
    Answer(Bytes, PublicKey),
}

/// Passes one roster's news to the supervisor. The network's permits bound its queue.
#[derive(Clone)]
pub(crate) struct RosterEar {
    pub(crate) roster: Digest,
    pub(crate) supervisor: mpsc::UnboundedSender<(Digest, RosterNews)>,
}

impl RosterEar {
    pub fn link_up(&self, peer: Party) {
        self.tell(RosterNews::Up(peer));
    }

    pub fn notice(&self, from: Party, bytes: Bytes, permit: Permit) {
        self.tell(RosterNews::Notice(from, bytes, permit));
    }

    pub fn founded(&self, charter: Charter, dealt: Dealt) {
        self.tell(RosterNews::Founded(charter, dealt));
    }

    pub fn answer(&self, notice: Bytes, key: PublicKey) {
        self.tell(RosterNews::Answer(notice, key));
    }

    // A supervisor that has ended has also ended the node.
    fn tell(&self, news: RosterNews) {
        drop(self.supervisor.send((self.roster, news)));
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Notice>("handover-notice"));
