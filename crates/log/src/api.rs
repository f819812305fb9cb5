//! What goes into and comes out of a [`Log`](crate::Log).

use bytes::Bytes;
use serde::Serialize;
use std::time::Duration;
use tidewater_base::{Party, PartySet};

/// The longest vote. A longer one is a bug in the caller.
pub const MAX_VOTE: usize = 64 << 10;
/// The longest message between two logs.
pub const MAX_MESSAGE: usize = 1 << 20;

/// Sizes and caps, which must be the same at every party.
#[derive(Clone, Debug, Serialize)]
pub struct Config {
    /// A snapshot is due after this many rounds.
    pub snapshot_rounds: u64,
    /// Among more parties than this it is due sooner, after as many slots. Those are what a party has to
    /// check after a restart.
    pub snapshot_parties: usize,
    /// A snapshot is due after this many bytes of votes.
    pub snapshot_bytes: u64,
    /// While a laggard catches up, a snapshot is put off for up to this many slots. The log
    /// fills at most 500 a second.
    pub postponed_slots: u64,
    /// A snapshot travels in chunks of this many bytes.
    pub chunk_bytes: usize,
    /// The votes that a block holds itself. The rest go in parcels, which take a round longer.
    pub inline_bytes: usize,
    /// The parcels of one author that may await the order. Each does for five or six rounds, so with
    /// fewer a busy author would have to skip rounds.
    pub parcels_in_flight: usize,
    /// The weight of parcels that an author may have ordered at once, after a quiet spell.
    pub ration_bytes: usize,
    /// What each round gives back of that.
    pub ration_per_round: usize,
    /// What each step of the order may oblige one party to serve to each other, on average, of
    /// parcels with less than a quorum of pledges. It must stay well within a peer's share of work.
    pub thinly_pledged_bytes: usize,
    /// The commits that may wait for missing parcels.
    pub waiting_commits: usize,
    /// About the longest answer to a request for blocks or parcels.
    pub answer_bytes: usize,
    /// The most blocks that a pull lists as held. It asks for the rest of its range afterwards.
    pub listed_blocks: usize,
    /// The blocks kept for each peer while their history is missing. A party that has stalled reads
    /// its peers one after another, and must pull whatever does not fit.
    pub orphans: usize,
    /// The memory for the blocks that wait to be checked, of all peers together.
    pub unread_bytes: usize,
    /// The forks that one peer may pass on at once, for each of t authors, and again every 16 s.
    pub forks_per_author: usize,
    /// The forks that t peers together may add to the DAG at that rate. A peer that has added its part
    /// is slowed down until some are pruned, however long the snapshot is put off.
    pub held_forks: usize,
    /// The forks that may pile up before an idle party runs rounds just to prune them.
    pub littered_forks: usize,
    /// The work that all peers together may cause in a second, in bytes.
    pub work_per_second: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            snapshot_rounds: 128,
            snapshot_parties: 100,
            snapshot_bytes: 16 << 20,
            postponed_slots: 1 << 16,
            chunk_bytes: 256 << 10,
            inline_bytes: 1 << 10,
            parcels_in_flight: 10,
            ration_bytes: 1 << 20,
            ration_per_round: 4 << 10,
            thinly_pledged_bytes: 16 << 10,
            waiting_commits: 64,
            answer_bytes: MAX_MESSAGE / 2,
            listed_blocks: 4096,
            orphans: 48,
            unread_bytes: 64 << 20,
            forks_per_author: 16,
            held_forks: 48 << 10,
            littered_forks: 4096,
            work_per_second: 128 << 20,
        }
    }
}

#[cfg(any(test, feature = "hooks"))]
impl Config {
    /// Small values, so that a short simulation meets every cap.
    pub fn tiny() -> Self {
        Self {
            snapshot_rounds: 16,
            snapshot_parties: 100,
            snapshot_bytes: 256 << 10,
            postponed_slots: 512,
            chunk_bytes: 4 << 10,
            inline_bytes: 128,
            parcels_in_flight: 8,
            ration_bytes: 128 << 10,
            ration_per_round: 4 << 10,
            thinly_pledged_bytes: 2 << 10,
            waiting_commits: 4,
            answer_bytes: 8 << 10,
            listed_blocks: 24,
            orphans: 3,
            unread_bytes: 64 << 10,
            forks_per_author: 12,
            held_forks: 256,
            littered_forks: 32,
            work_per_second: 32 << 20,
        }
    }
}

/// Something that happened to a party.
#[derive(Clone, Debug)]
pub enum Input {
    /// A message from another party's log.
    Message {
        /// The party at the other end of the authenticated link.
        from: Party,
        /// Untrusted bytes.
        bytes: Bytes,
    },
    /// A link came up, so earlier messages on it may have been lost.
    LinkUp(Party),
    /// The bytes a second that this party's uplink carries. Without this, it counts as wide.
    Uplink(u64),
    /// A vote to order. It is ordered at least once, if this incarnation lives.
    Vote(Bytes),
    /// A vote is about to come, so the next block waits for it for at most this long. Otherwise a peer's block
    /// could start the round just before, and the vote would take a round more.
    AwaitVote(Duration),
    /// The answer to a commit that asked for a snapshot. The log pauses while two are owed.
    Snapshot {
        /// The index of the commit that asked.
        index: u64,
        /// The application's state after it, the same at every honest party.
        state: Bytes,
    },
}

impl Input {
    /// The sender and the bytes, if it is a message.
    pub fn message(&self) -> Option<(Party, Bytes)> {
        if let Self::Message { from, bytes } = self { Some((*from, bytes.clone())) } else { None }
    }
}

/// What a turn asks of the driver, once the disk has committed.
#[derive(Debug, Default)]
pub struct Effects {
    /// Messages, each with its recipients. These never include the sender.
    pub sends: Vec<(PartySet, Bytes)>,
    /// Events for the application, in order.
    pub events: Vec<Event>,
    /// When to take another turn even without input, on the clock of `now`.
    pub wake: Option<Duration>,
}

/// What the application learns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next votes in the order.
    Commit {
        /// Counts commits from 1, without gaps.
        index: u64,
        /// The votes, each with its true author.
        votes: Vec<(Party, Bytes)>,
        /// Whether to answer with an [`Input::Snapshot`] of the state after this commit.
        snapshot: bool,
    },
    /// Replaces the application's state. The next commit is `index + 1`.
    Restore {
        /// The last commit that the state reflects.
        index: u64,
        /// What an honest party gave as its snapshot.
        state: Bytes,
    },
    /// The rations have changed. Parties learn this at different commits, so it is only a hint.
    Rations(Rations),
    /// All that this party said before it started, even on a disk that it has lost, is in the commits
    /// so far or will never be ordered. It comes once, about five rounds after every start, or 20 after a fork.
    CaughtUp,
}

/// How the authors stand with their rations of bytes in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rations {
    /// What this party has used of its own, counting votes that are not yet ordered. It moves in
    /// steps of 10. From 100 on, its votes wait.
    pub own_percent: u8,
    /// The authors that have used three quarters of theirs.
    pub rationed: PartySet,
}

/// A view for operators.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether this party holds its share of the coin key.
    pub founded: bool,
    /// The parties that founding, catching up or the current round still waits for.
    pub waiting_for: PartySet,
    /// The round of this party's newest block.
    pub round: u64,
    /// How many rounds this party has yet to take in or to give the application, of those that an honest
    /// peer has reached. A handful are always being decided.
    pub lag: u64,
    /// The newest round seen from each party.
    pub rounds: Vec<u64>,
    /// The parties seen with two blocks in one round. A restored party can do that innocently.
    pub forkers: PartySet,
    /// Who is short of room in the log.
    pub rations: Rations,
}

impl Status {
    /// The parties whose newest block is more rounds back than distance alone explains.
    pub fn behind(&self) -> PartySet {
        const USUAL_LAG: u64 = 3;
        (0..self.rounds.len())
            .filter(|party| self.rounds[*party] + USUAL_LAG < self.round)
            .collect()
    }
}
