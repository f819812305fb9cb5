//! All that a task may look at when it answers a request.

use super::serving::Serve;
use crate::{Id, Ledger, Limits};
use bytes::Bytes;
use tidewater_base::{Committee, Digest, Disk, Identity, Party, codec};

/// The ledger and what this party has saved. It has no clock, entropy or reputation, so an answer
/// cannot depend on them, and is the same after a restart.
pub(crate) struct View<'a> {
    pub identity: &'a Identity,
    pub me: Party,
    pub committee: Committee,
    pub limits: &'a Limits,
    pub ledger: &'a Ledger,
    pub disk: &'a mut dyn Disk,
    /// Whether the asker has been charged for an answer that is [`Serve::Dear`].
    pub paid: bool,
}

impl View<'_> {
    /// This party's signature on the statement with this digest, as an answer.
    pub fn sign(&self, statement: Digest) -> Bytes {
        codec::encode(&self.identity.sign(statement)).into()
    }
    /// The answer to a request about something that is not in the ledger.
    pub fn absent(&self, id: impl Id) -> Serve {
        if id >= self.ledger.record.next_id { Serve::Later } else { Serve::Never }
    }
}
