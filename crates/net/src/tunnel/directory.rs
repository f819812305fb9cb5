//! Who this node is, and whom it knows, in all the rosters on its port.

use super::wire::{Guests, Key, key_of};
use crate::api::Member;
use ed25519_dalek::SigningKey;
use std::collections::BTreeSet;
use tidewater_base::PublicKey;

#[derive(Clone, Default)]
pub(crate) struct Directory {
    /// This bank's name in each roster.
    pub names: BTreeSet<String>,
    /// All its link keys, the newest first.
    pub secrets: Vec<SigningKey>,
    /// The other members of the rosters in service, each with this node's key in that roster.
    pub members: BTreeSet<(PublicKey, Member)>,
    /// Any other keys that may ask for notices, or call under a retired roster.
    pub former: BTreeSet<PublicKey>,
    /// Some link may need a relay, so the node should be reachable at others' doors.
    pub needs_tunnels: bool,
}

impl Directory {
    pub fn add_secret(&mut self, secret: &SigningKey) {
        if self.secret(&key_of(secret)).is_none() {
            self.secrets.push(secret.clone());
        }
    }

    pub(super) fn secret(&self, key: &Key) -> Option<&SigningKey> {
        self.secrets.iter().find(|secret| key_of(secret) == *key)
    }

    pub(super) fn guests(&self, relay_rate: u64) -> Guests {
        let members = BTreeSet::from_iter(self.members.iter().map(|(_, member)| member.link_key.0));
        let former = self.former.iter().map(|key| key.0).filter(|key| !members.contains(key));
        Guests { former: former.collect(), members, relay_rate }
    }
}
