//! Learns the keys of the filers of sessions that ended unsealed.
//!
//! A listener answers only keys that its member knows. Such a session's terms are not kept, and its leaves
//! have only the keys with a receipt. So a member that was not there takes each key that t+1 peers know.

use crate::{context::cx::Cx, session::Request};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, PartySet, PublicKey, codec};

/// Room for the keys of 131,072 filers.
const KEYS_BYTES: usize = (4 << 20) + 8;

/// One round of questions, after each start and each such ending.
#[derive(Default)]
pub(super) struct Census {
    /// How many sessions had ended unsealed when it began.
    endings: Option<usize>,
    /// The names among which those were last counted.
    names: crate::Nights,
    /// The digest of the keys that this member knew then. A peer with the same sends none.
    known: Digest,
    awaited: PartySet,
    /// How many peers have named each key.
    witnesses: BTreeMap<PublicKey, u8>,
}

impl Census {
    /// Gives the keys that have just got an honest witness.
    pub fn advance(&mut self, cx: &mut Cx, known: Digest) -> Vec<PublicKey> {
        if !self.names.is_clone_of(&cx.ledger.names) {
            let endings = Some(cx.ledger.names.ended().count());
            if endings != self.endings {
                let awaited = if endings > Some(0) { cx.others() } else { PartySet::default() };
                *self = Self { endings, known, awaited, ..Self::default() };
            }
            self.names = cx.ledger.names.clone();
        }
        let mut sure = Vec::new();
        if self.awaited.is_empty() {
            self.witnesses.clear();
            return sure;
        }
        for (peer, bytes) in cx.gather(Request::Filers(self.known), self.awaited, KEYS_BYTES) {
            let keys = codec::decode::<BTreeSet<PublicKey>>(&bytes);
            for key in keys.filter(|_| self.awaited.contains(peer)).unwrap_or_default() {
                let count = self.witnesses.entry(key).or_default();
                sure.extend((usize::from(*count) == cx.committee.t()).then_some(key));
                *count = count.saturating_add(1);
            }
            self.awaited.remove(peer);
        }
        sure
    }
}
