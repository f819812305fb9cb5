//! What an outsider and a member's listener say to each other.
//!
//! | Request | Answer |
//! | --- | --- |
//! | `GET /v1/notice?since=` | The [`Notice`](crate::Notice) since that roster |
//! | `GET /v1/bulletins` | The [`SignedBulletin`] of each member that this one has heard from |
//! | `GET /v1/nights` | An [`Offer`] |
//! | `GET /v1/nights/{proposal}` | The encoded proposal |
//! | `PUT /v1/nights/{proposal}/books/{book}?revision=&replaces=` | 202 for a packet and any undo. That is no receipt |
//! | `GET /v1/seats/{name}?book=&waits=&challenge=&knows=` | A [`Standing`]. With `waits`, a carrier of that book first waits up to 2 s for its receipt |
//! | `GET /v1/seats/{name}/terms` | The encoded proposal of a night that has ended, if the member keeps it |
//! | `GET /v1/seats/{name}/report` | The encoded report that its root names, for a filer that counted |
//! | `GET /v1/results/{name}` | What is [`Signed`] of a result, for one of its readers |
//! | `GET /v1/results/{name}/{terms,outcome,part}` | Its encoded proposal or outcome, or that reader's part |
//!
//! Every request carries a [`Pass`].

mod bulletin;
mod packet;
mod pass;

pub use bulletin::{Bulletin, SeriesDay, SignedBulletin};
pub use packet::{Layout, PacketFile, check_head, encode};
pub use pass::{Asked, Pass};

use crate::Epoch;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_base::{Digest, Party};
use tidewater_protocol::{
    Annexed, Attested, Certificate,
    filers::{Confirmed, FilerReceipt, Opened, SeatProof},
};

/// What a listener has for one filer. The filer believes only what a quorum has signed.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    /// The consortium's rosters, oldest first.
    #[serde(rename = "terms")]
    pub epochs: Vec<Epoch>,
    /// The unfinished sessions whose registers have the filer.
    pub nights: Vec<Offered>,
    /// The filer's standing in those where this member would take its first book at once, by name.
    /// The filer then sends that without asking, which saves two round trips.
    #[serde(default)]
    pub invitations: Vec<(String, Standing)>,
}

/// A night that a listener offers.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offered {
    /// A quorum's word that it has opened.
    pub opened: Attested<Opened>,
    /// The cut-off in force, unless that is manual.
    pub cutoff_unix_s: Option<u64>,
    /// Whether this member still takes books for it.
    pub is_open: bool,
}

/// Where a filer stands in one session, as one member has it.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    /// The fingerprint of the roster in service, which tells the filer of a handover.
    pub roster: Digest,
    /// How far the session has come.
    pub state: State,
}

/// How far a session has come for one filer. Only what a quorum has signed is more than a member's word.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// None of that name has opened.
    Unopened,
    /// The session has opened, and has no signed root yet.
    Running {
        /// For the filer's newest folded book, if it has one.
        receipt: Option<Box<FilerReceipt>>,
        /// A quorum's word that it still stands, if the filer gave a challenge.
        confirmation: Option<Box<Attested<Confirmed>>>,
        /// Why no further book of its can count, if none can.
        barred: Option<String>,
        /// Whether this member has the packet that was asked about, or that book is complete.
        is_held: bool,
        /// Whether a further packet would have to wait here.
        #[serde(default)]
        has_queue: bool,
        /// How to deal a book now.
        wanted: Wanted,
    },
    /// The session has ended so.
    Ended(Box<SeatProof>),
    /// The session has its result, with a book of version 0.4.0 that the caller has not named. The
    /// label in its proof would let the filer's key alone test guesses at that book.
    Withheld,
    /// The session has ended with no root, as it had no filers or is from before seats were signed.
    Unproven {
        /// Whether it was sealed, and is not known to be abandoned.
        has_result: bool,
    },
}

/// How a member wants a book dealt, and waited for. A false word costs its filer only time.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Wanted {
    /// The members that the filer had best seed.
    #[serde(default)]
    pub hint: Vec<Party>,
    /// The milliseconds from an upload to its book's completion here, of late. It is 0 if that is not known.
    #[serde(default)]
    pub usual_ms: u32,
    /// Always 0. A filer of release 6 reads no offer without it, and learns from an offer that it is outdated.
    #[serde(default)]
    pub packing: usize,
}

/// What members have signed of a result. It names all else that a reader fetches.
#[derive(Serialize, Deserialize)]
pub struct Signed {
    /// A quorum's word on the terms and the outcome.
    pub certificate: Certificate,
    /// The word of t+1 on the parts, if this reader has outputs of its own.
    pub annex: Option<Attested<Annexed>>,
}

/// How long a transfer may stand still. No rate is too low: a slow transfer ends only for a faster one.
pub const STALL: Duration = Duration::from_secs(30);
