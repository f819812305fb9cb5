//! Asynchronous Byzantine atomic broadcast of small votes.
//!
//! **Guarantee.** Every honest party sees the same votes in the same order, and every honest party's
//! vote is ordered in the end, as long as at most t of the n ≥ 3t+1 parties are faulty. Neither
//! promise depends on a clock.
//!
//! **Source.** Consensus on an uncertified DAG. Each party signs one block a round, which points at
//! blocks of earlier rounds, and the order is a function of that graph.
//!
//! **Departures.**
//!
//! - Most slots are decided, not only a leader's, and each has four rounds in which to settle on a
//!   fate (`rule`). A threshold coin, whose key comes from `tidewater_dkg`, only decides what that
//!   leaves open.
//! - The order waits for the quickest quorum first, and never for the slow (`order`).
//! - Blocks are small. Large or late votes travel as parcels, on pledges to serve them (`parcel`).
//! - Each author has a ration of bytes (`ration`).
//! - Forks convict nobody, since a restored party can sign them (`forks`), and a party does not build
//!   on what would be dear to pass on (`baggage`).
//! - An idle log makes no rounds, and snapshots let parties forget (`snapshot`). A laggard has the
//!   next one put off, and fetches many rounds at once (`sprint`).
//! - A party that cannot check blocks as fast as they come goes from snapshot to snapshot, and sends
//!   its votes as parcels (`replica::lagging`). Nobody waits for it.
//!
//! A [`Log`] does no I/O. Its driver passes all the inputs that wait to [`Log::handle`], calls
//! [`Log::turn`], commits the disk, and only then releases the [`Effects`].
//!
//! # Limits, and what happens past each
//!
//! The sizes are in `Config`, which must be the same at every party.
//!
//! - A vote: 64 KiB. A bug in the caller: `handle` panics.
//! - Votes in a block: 1 KiB. Own votes go in a parcel; a peer's block is refused.
//! - Votes in a parcel: 80 KiB, counting 32 bytes more for each. Own votes wait; a peer's parcel is
//!   dropped.
//! - One author's parcels that are not yet ordered: 10. Own votes wait; a peer's oldest is dropped,
//!   and sent again.
//! - Parcels with less than a quorum of pledges: 16 KiB a step on average, for each pledge past t.
//!   They are booked later, or get more pledges.
//! - Commits that wait for parcels: 64. No more is ordered for now.
//! - A message: 1 MiB. Dropped.
//! - Work for one peer: bytes in and out, and 16 KiB for each message: 128/n MiB a second, with 8 s
//!   of burst. Its messages are dropped for a time, then both sides repeat what matters.
//! - Forks passed on by one peer: 16t at once, and t a second. A sixteenth of that while 49,152/t
//!   of them are held. Fetched later. After 4,096, even an idle party makes rounds to prune them.
//! - New blocks checked in one turn: about 2n. The others wait for the next turn.
//! - Blocks that wait for a turn: 64/n MiB for each peer. The oldest is dropped, and fetched later.
//! - Blocks without their history: 48 for each peer. The oldest is dropped, and fetched later.
//!
//! # Driving and testing it
//!
//! Messages may be reordered or repeated, and if one is lost, both ends must later get a `LinkUp`.
//! While two snapshots are owed, the log makes no blocks and gives no commits.
//!
//! ```text
//! cargo test -p tidewater-log -p tidewater-dkg
//! LOG_SEEDS=1000..2000 cargo test -p tidewater-log --release every_seed
//! LOG_CASE=100,33,0,0,100 cargo test -p tidewater-log --release benchmark -- --ignored --nocapture
//! cargo test -p tidewater-log --release _costs -- --ignored --nocapture --test-threads 1
//! LOG_CASE=100 cargo test -p tidewater-log --release _times -- --ignored --nocapture
//! ```
//!
//! `LOG_CASE` gives the parties, the dead, those that run twice under one identity, those that fork
//! every block, and the bytes in a vote. The next command times one party's round and restart among
//! 256. The last times a seal under faults, and a vote under private chains.

mod api;
mod baggage;
mod block;
pub mod coin;
mod dag;
mod delivery;
mod depot;
mod fetch;
mod forks;
mod lags;
mod order;
mod parcel;
pub mod quota;
mod ration;
mod replica;
mod rule;
mod snapshot;
mod sprint;
mod store;
#[cfg(test)]
mod tests;
mod unread;
mod votes;
#[cfg(feature = "hooks")]
pub mod wire;
#[cfg(not(feature = "hooks"))]
mod wire;

pub use api::{Config, Effects, Event, Input, MAX_MESSAGE, MAX_VOTE, Rations, Status};
pub use coin::Leaders;
pub use store::erase;
pub use wire::{VERSION, others};

use quota::{Alarm, Throttle};
use replica::Replica;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet};
use wire::{Message, Outbox};

/// One party's part in the log.
///
/// # Example
///
/// Four parties order one vote, over a network that takes 10 ms.
///
/// ```
/// use std::time::Duration;
/// use tidewater_base::{Digest, Disk, Identity, MemoryDisk};
/// use tidewater_log::{Config, Event, Input, Leaders, Log};
///
/// let name = Digest::of("example log", &());
/// let mut parties = Vec::new();
/// for identity in Identity::for_tests(4, 1) {
///     let mut disk = MemoryDisk::default();
///     // A real party draws fresh entropy, and gets a coin from `tidewater_dkg`.
///     let entropy = [identity.me as u8; 32];
///     let log = Log::new(identity, Config::default(), Leaders::Hashed(name), entropy, &mut disk);
///     parties.push((log, disk));
/// }
///
/// let mut inputs = vec![(2, Input::Vote("aye".into()))];
/// let mut ordered = vec![Vec::new(); 4];
/// for step in 0..100 {
///     let now = step * Duration::from_millis(10);
///     for (to, input) in inputs.drain(..) {
///         let (log, disk) = &mut parties[to];
///         log.handle(now, disk, input);
///     }
///     for (me, (log, disk)) in parties.iter_mut().enumerate() {
///         let effects = log.turn(now, disk);
///         // Nothing may leave before the disk has what it rests on.
///         disk.commit()?;
///         for (recipients, bytes) in effects.sends {
///             let message = Input::Message { from: me, bytes };
///             inputs.extend(recipients.iter().map(|to| (to, message.clone())));
///         }
///         for event in effects.events {
///             if let Event::Commit { votes, .. } = event {
///                 ordered[me].extend(votes);
///             }
///         }
///     }
/// }
/// assert_eq!(ordered, vec![vec![(2, "aye".into())]; 4]);
/// # Ok::<(), tidewater_base::DiskError>(())
/// ```
pub struct Log {
    replica: Replica,
    peers: PartySet,
    throttle: Throttle,
    /// Peers that may have missed our messages.
    ungreeted: PartySet,
    out: Outbox,
}

impl Log {
    /// Starts from what the disk holds, which may be old or nothing. `entropy` must be fresh.
    pub fn new(
        identity: Identity,
        config: Config,
        leaders: Leaders,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let peers = others(&identity);
        let throttle = Throttle::new(&identity, &config);
        let mut out = Outbox::default();
        out.multicast(peers, &Message::Again);
        let replica = Replica::new(identity, config, leaders, Digest(entropy), disk);
        Self { replica, peers, throttle, ungreeted: peers, out }
    }

    /// Spares this start its wait and its fence, so that [`Event::CaughtUp`] promises nothing. That is for
    /// an application whose votes cannot contradict lost ones, or a test that knows the disk not to be old.
    pub fn skip_wait(&mut self) {
        self.replica.skips_wait = true;
    }

    /// Takes one input. Its effects come with the next turn.
    ///
    /// # Panics
    ///
    /// If a vote is longer than [`MAX_VOTE`].
    pub fn handle(&mut self, now: Duration, disk: &mut dyn Disk, input: Input) {
        match input {
            Input::Message { from, bytes } => self.receive(now, disk, from, &bytes),
            Input::LinkUp(peer) => {
                if self.peers.contains(peer) {
                    self.ungreeted.insert(peer);
                }
            }
            Input::Uplink(bytes_per_second) => self.replica.fit_uplink(bytes_per_second),
            Input::Vote(vote) => {
                assert!(vote.len() <= MAX_VOTE, "a vote of {} bytes is too long", vote.len());
                self.replica.submit(vote);
            }
            Input::AwaitVote(patience) => self.replica.await_vote(now + patience),
            Input::Snapshot { index, state } => {
                self.replica.take_snapshot(index, &state, &mut self.out);
            }
        }
    }

    fn receive(&mut self, now: Duration, disk: &mut dyn Disk, from: Party, bytes: &[u8]) {
        let is_admitted = self.throttle.admit(now, from);
        if !is_admitted {
            return;
        }
        let sent_before = self.out.0.len();
        let work = match Message::decode(bytes) {
            None => 0,
            Some(Message::Again) => {
                self.ungreeted.insert(from);
                self.replica.greeting_cost()
            }
            Some(message) => self.replica.receive(now, disk, from, message, &mut self.out),
        };
        let replies: usize = self.out.0[sent_before..].iter().map(|(_, reply)| reply.len()).sum();
        self.throttle.charge(now, from, bytes.len() + work + replies);
    }

    /// Acts on the inputs so far and on the time. Commit the disk before releasing the effects.
    #[must_use]
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk) -> Effects {
        let mut alarm = Alarm { now, wake: None };
        let recovered = self.throttle.take_recovered(&mut alarm);
        self.out.multicast(recovered, &Message::Again);
        let ungreeted = std::mem::take(&mut self.ungreeted) | recovered;
        if !ungreeted.is_empty() {
            self.replica.greet(ungreeted, &mut self.out);
        }
        let events = self.replica.turn(&mut alarm, disk, &mut self.out);
        Effects { sends: std::mem::take(&mut self.out.0), events, wake: alarm.wake }
    }

    /// How long the driver may now let inputs gather, since few of them can change anything yet.
    /// Being woken for a block costs more than checking it.
    pub fn slack(&self) -> Duration {
        self.replica.slack()
    }

    /// A view for operators.
    pub fn status(&self) -> Status {
        self.replica.status()
    }
}
