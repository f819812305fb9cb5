//! What each member tells outsiders of itself: where its listener is, and which nights are today's.
//!
//! Members hand their bulletins to each other, so any listener can give them all. Each is signed, so a
//! listener can withhold one but cannot invent one. An outsider therefore counts members, and not addresses.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Digest, Roster, Secrets, Signature};

/// One member's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The member's name.
    pub bank: String,
    /// When it was made, by the member's clock.
    pub issued_unix_ms: u64,
    /// The URL of its listener, if it has one.
    pub listener: Option<String>,
    /// Yesterday, today and tomorrow in each of its standing orders, by the [series' mark](Self::mark). Of an
    /// order that its disk has lost, it has at most a part of today.
    pub series: BTreeMap<Digest, Vec<SeriesDay>>,
}

/// One day of a standing order, in the order's time zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeriesDay {
    /// The day's date, as `YYYY-MM-DD`.
    pub date: String,
    /// The day's first second.
    pub starts_unix_s: u64,
    /// The first second of the next day.
    pub ends_unix_s: u64,
    /// The names of its nights, each without the prefix. A holiday has none.
    pub nights: Vec<String>,
}

/// A bulletin with its member's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedBulletin {
    /// What the member says.
    pub bulletin: Bulletin,
    /// The member's signature on the bulletin.
    pub signature: Signature,
}

impl Bulletin {
    /// How often a member issues its bulletin again although nothing has changed.
    pub const RENEWAL: Duration = Duration::from_secs(3 * 60);
    /// How far from an outsider's clock a bulletin's time may be, if its days are to be believed. It allows
    /// for a renewal, and for the five minutes by which that clock may be wrong.
    pub const FRESHNESS: Duration = Duration::from_secs(10 * 60);
    /// The longest encoded bulletin that a member keeps for another.
    pub const MAX_BYTES: usize = 32 << 10;

    /// What stands for a series. It keeps the prefix from outsiders that do not know it already.
    pub fn mark(prefix: &str) -> Digest {
        Digest::of("tidewater 1 series in a bulletin", prefix)
    }

    /// Signs it as its member.
    pub fn sign(self, secrets: &Secrets) -> SignedBulletin {
        SignedBulletin { signature: secrets.sign(self.digest()), bulletin: self }
    }

    fn digest(&self) -> Digest {
        Digest::of("tidewater 1 bulletin", self)
    }
}

impl SignedBulletin {
    /// The bulletin, if the member of this roster that it names has signed it.
    pub fn verified(self, roster: &Roster) -> Option<Bulletin> {
        let card = roster.cards().iter().find(|card| card.name == self.bulletin.bank)?;
        card.signing_key
            .has_signed(self.bulletin.digest(), &self.signature)
            .then_some(self.bulletin)
    }
}
