//! A change of roster, with the sessions' names that it uses up and the banks' notes for themselves.

use crate::{Attested, Cutoff, Statement, Succession, Transfer};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Party, codec};

/// A short digest of a session's name, so that all of a roster's fit one message.
///
/// Two names with one tag would only bar the second, and a name is used only on a quorum's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameTag(#[serde(with = "codec::hex_array")] [u8; 8]);

impl NameTag {
    /// The tag of a name.
    pub fn of(name: &str) -> Self {
        let digest = Digest::of_bytes("tidewater 1 name tag", name.as_bytes());
        Self(std::array::from_fn(|at| digest.0[at]))
    }
}

/// What became of the session that used a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Usage {
    /// The session has a verdict.
    Sealed,
    /// A quorum cancelled it.
    Cancelled,
    /// The session lapsed with no book.
    Lapsed,
    /// A change of roster ended it, under a release before the fourth.
    GivenUp,
    /// An upgrade interrupted it.
    Interrupted,
}

/// Names that no later session may have.
pub type UsedNames = BTreeMap<NameTag, Usage>;

/// A bank's last word on a name that is still free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedWord {
    /// The number of its last approval or withdrawal, or 0 if it has only voted.
    pub serial: u64,
    /// Whether it has withdrawn its approval, or votes to cancel.
    pub cancels: bool,
    /// The bank's votes on the cut-off, if the change of roster dropped an open session of this
    /// name.
    pub timing: Option<LoggedTiming>,
}

/// A bank's votes on one session's cut-off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedTiming {
    /// The digest of the session's proposal.
    pub proposal: Digest,
    /// The cut-off for which it has given its word.
    pub cutoff: Option<Cutoff>,
    /// The later cut-off that it has asked for.
    pub extension: Option<u64>,
}

/// What a roster's log had of one bank's words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedWords {
    /// The newest.
    pub last: BTreeMap<NameTag, LoggedWord>,
    /// Any other word whose number is below this may have been taken back.
    pub floor: u64,
}

/// A short digest of a standing order's prefix, or of one of a bank's words on that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OrderTag(#[serde(with = "codec::hex_array")] [u8; 8]);

/// By the tag of each prefix, that of a bank's newest word on it: a standing order, or its end.
pub type OrderTags = BTreeMap<OrderTag, OrderTag>;

/// A [`Transfer`], and what the old roster's ledger leaves to the new.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    /// The fingerprint of the new roster.
    pub successor: Digest,
    /// The digest of the old roster's last verdict, or its fingerprint if it has none.
    pub last: Digest,
    /// The names. Without them it is signed as a plain transfer, as upgrades are, and as the first
    /// three releases signed every change.
    #[serde(default)]
    pub names: Option<Arc<UsedNames>>,
    /// What each of the old members had posted of its submissions to names that are still free,
    /// encoded. Only that member reads it, if it has lost its disk.
    #[serde(default)]
    pub trails: BTreeMap<Party, Vec<u8>>,
    /// The standing orders of each bank that changed them under the old roster. A plain transfer has none.
    #[serde(default)]
    pub orders: Arc<BTreeMap<String, OrderTags>>,
    /// By member of the old roster. A plain transfer has none.
    #[serde(default)]
    pub words: Arc<Vec<LoggedWords>>,
}

impl Statement for Bequest {
    const DOMAIN: &'static str = "tidewater 1 bequest";

    fn digest(&self) -> Digest {
        if self.names.is_none()
            && self.trails.is_empty()
            && self.orders.is_empty()
            && self.words.is_empty()
        {
            return Transfer { successor: self.successor, last: self.last }.digest();
        }
        Digest::of(Self::DOMAIN, self)
    }
}

impl From<Succession> for Attested<Bequest> {
    fn from(Succession { format, roster, statement, signatures }: Succession) -> Self {
        let Transfer { successor, last } = statement;
        let (trails, orders) = (BTreeMap::new(), Arc::default());
        let statement =
            Bequest { successor, last, names: None, trails, orders, words: Arc::default() };
        Self { format, roster, statement, signatures }
    }
}
