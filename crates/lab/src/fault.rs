//! What can go wrong at one bank, and when.
//!
//! The node's engine stops at a fault's moment until the lab has acted. `after_s` ends early if the
//! result is near. A lie is switched on one step before its moment.

use serde::{Deserialize, Serialize};
use tidewater_base::Party;
use tidewater_lies::How;

/// A point in a night. A bank that skips one has passed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum When {
    /// The bank is about to approve.
    #[default]
    Start,
    /// The bank's node works on stock.
    Preprocessing,
    /// The bank's node has a book, and no receipt for it.
    Submitting,
    /// The bank holds the receipt of its final book.
    Accepted,
    /// All banks hold theirs, and it has yet to call the cut-off.
    Cutoff,
    /// The night is sealed.
    Evaluation,
    /// Some node has the result.
    Output,
}

/// When a fault or an outage begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cue {
    /// Which of several nights, from 0.
    pub night: usize,
    /// The point in that night.
    pub when: When,
    /// With `evaluation`: the layer, from 0, instead of the middle one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layer: Option<u64>,
    /// How long after that point.
    pub after_s: f64,
}

impl Cue {
    /// Right at a point of a night.
    pub fn at(night: usize, when: When) -> Self {
        Self { night, when, ..Self::default() }
    }
}

/// Something that goes wrong at one bank.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Where.
    #[serde(default)]
    pub bank: Party,
    /// What.
    #[serde(flatten)]
    pub kind: Kind,
    /// When.
    #[serde(flatten)]
    pub cue: Cue,
}

/// What goes wrong. A scenario cannot name the last three.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Kind {
    /// The node is killed, and the rig leaves it down.
    Crashed,
    /// The node is killed, and started again.
    Restarted(Restart),
    /// The node is paused, or its link gets worse for good.
    Slow(Slowness),
    /// The bank files only now.
    Late,
    /// The node tells this lie from now on.
    Lying {
        #[serde(default = "wrong_openings", with = "by_name")]
        how: How,
    },
    /// No packet gets to it or from it for so long.
    CutOff { down_s: f64 },
    /// The node is paused while its data folder is copied, for [`DiskState::Old`].
    BackedUp,
}

fn wrong_openings() -> How {
    How::WrongOpenings
}

/// Writes and reads a lie by its name.
pub(crate) mod by_name {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use tidewater_lies::How;

    pub fn serialize<S: Serializer>(how: &How, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(how.name())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<How, D::Error> {
        String::deserialize(from)?.parse().map_err(Error::custom)
    }
}

/// How a node is killed and started again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Restart {
    /// How long it is down each time.
    pub down_s: f64,
    /// How often.
    pub times: u32,
    /// What it then finds.
    pub disk: DiskState,
}

impl Restart {
    /// Once, with its disk kept.
    pub fn after(down_s: f64) -> Self {
        Self { down_s, times: 1, disk: DiskState::Kept }
    }
}

impl Default for Restart {
    fn default() -> Self {
        Self::after(1.0)
    }
}

/// What a restarted node finds in its data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskState {
    /// What it had.
    Kept,
    /// An earlier copy: in a scenario, from just before the session.
    Old,
    /// Nothing.
    Empty,
}

/// How a node is slowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Slowness {
    /// All of its threads stand still for so long.
    pub pause_s: f64,
    /// The node's packets take this much longer.
    pub extra_delay_ms: f64,
    /// The new rate of its uplink.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
}

impl Slowness {
    pub(crate) fn narrows_link(&self) -> bool {
        self.extra_delay_ms > 0.0 || self.mbit_s.is_some()
    }
}

impl Kind {
    /// A pause and nothing else.
    pub fn pause(pause_s: f64) -> Self {
        Self::Slow(Slowness { pause_s, ..Slowness::default() })
    }

    /// The lie, if it is one.
    pub fn lie(self) -> Option<How> {
        if let Self::Lying { how } = self { Some(how) } else { None }
    }

    /// Whether the node comes back with an old disk or an empty one.
    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Restarted(restart) if restart.disk != DiskState::Kept)
    }

    /// How long it keeps the node away, if the rig brings that back.
    pub fn down_s(self) -> f64 {
        match self {
            Self::Restarted(restart) => restart.down_s * f64::from(restart.times),
            Self::Slow(slowness) => slowness.pause_s,
            Self::CutOff { down_s } => down_s,
            Self::Crashed | Self::Late | Self::Lying { .. } | Self::BackedUp => 0.0,
        }
    }
}

impl Fault {
    pub(crate) fn is_lie(&self) -> bool {
        self.kind.lie().is_some()
    }

    /// Whether it goes on into later nights.
    pub(crate) fn lasts(&self) -> bool {
        let narrows = matches!(self.kind, Kind::Slow(slowness) if slowness.narrows_link());
        narrows || self.is_lie() || self.kind == Kind::Crashed
    }
}
