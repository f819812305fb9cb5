//! Founds a roster: makes the key of its log's coin, with no dealer.
//!
//! **Guarantee.** While at most t of the n members are faulty, a roster gets at most one key, which
//! no t members know, under any schedule. Any n−t members get it once the network is timely for a
//! while. Every other honest member gets its share whenever it comes, even with an empty disk.
//!
//! **Source.** Joint Feldman: the key is a sum of verifiable sharings. A cheat can bias the
//! public key but not learn the secret one, which is all that a threshold signature needs.
//!
//! **How it goes, and where it departs from that.**
//!
//! 1. There is no broadcast channel, so the members run a throwaway log, whose leaders come from a
//!    hash. Each posts a dealing there, with the shares encrypted to the members' exchange keys.
//! 2. There is no deadline for complaints. Each member acks every dealing in which its own share is
//!    right, and the first t+1 dealings with n−t acks make the key.
//! 3. Each member signs the digests of those dealings. With n−t signatures they are the
//!    [`Charter`], which ends the throwaway log. Members serve it, and its dealings, for ever.
//! 4. A member that was away may find a wrong share in one of them. It proves that by its
//!    Diffie-Hellman value, the others send it their shares of that cheat's dealing, and it
//!    interpolates its own. At least t+1 honest members acked, so enough are right.
//!
//! A roster that does not serve yet is founded only as a [rehearsal](Purpose::Rehearsal). The old ledger
//! takes one such key, and the new log [starts from that](FoundedLog::heir).
//!
//! Nothing here does I/O. [`Founding`] and [`FoundedLog`] are driven as a [`Log`] is.
//!
//! Sharings and acks that a log orders are hbbft's idea. Ours are Feldman's, and not bivariate.
//! Only the first 2t+1 dealings count.

mod agreement;
mod charter;
mod dealing;
mod founding;
mod holder;
mod rules;
#[cfg(test)]
mod tests;
mod wire;

pub use charter::{Charter, Purpose};
pub use dealing::least_key_bytes;
pub use founding::Founding;

use bytes::Bytes;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Identity};
use tidewater_log::{Config, Effects, Input, Leaders, Log, Status, coin::Dealt};

enum LogPhase {
    /// With the votes that wait for the coin.
    Founding(Vec<Bytes>),
    Running(Box<Log>),
}

/// A roster's log, which founds the roster first if need be.
pub struct FoundedLog {
    identity: Identity,
    config: Config,
    entropy: [u8; 32],
    founding: Founding,
    phase: LogPhase,
}

impl FoundedLog {
    /// Starts from what the disk holds, which may be old or nothing. `entropy` must be fresh.
    pub fn new(identity: Identity, config: Config, entropy: [u8; 32], disk: &mut dyn Disk) -> Self {
        Self::for_purpose(identity, Purpose::Service, config, entropy, disk)
    }

    /// As [`Self::new`]. After a rehearsal no log runs, so there are no events.
    pub fn for_purpose(
        identity: Identity,
        purpose: Purpose,
        config: Config,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let founding = Founding::new(identity.clone(), purpose, config.clone(), entropy, disk);
        Self::of(founding, identity, config, entropy, disk)
    }

    /// As [`Self::new`], with the key that the last epoch has left. Every member must be given the same.
    pub fn heir(
        identity: Identity,
        dealt: &Dealt,
        config: Config,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let founding = Founding::heir(identity.clone(), &config, dealt, disk);
        Self::of(founding, identity, config, entropy, disk)
    }

    fn of(
        founding: Founding,
        identity: Identity,
        config: Config,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let entropy = Digest::of("tidewater 1 founded log", &entropy).0;
        let mut log =
            Self { identity, config, entropy, founding, phase: LogPhase::Founding(vec![]) };
        log.start(Duration::ZERO, disk);
        log
    }

    /// As [`Log::skip_wait`], if the roster is founded already.
    #[cfg(feature = "hooks")]
    pub fn skip_wait(&mut self) {
        if let LogPhase::Running(log) = &mut self.phase {
            log.skip_wait();
        }
    }

    /// As [`Log::handle`].
    pub fn handle(&mut self, now: Duration, disk: &mut dyn Disk, input: Input) {
        let is_foundings = matches!(&input, Input::Message { bytes, .. } if wire::is_ours(bytes));
        let for_founding = is_foundings || matches!(input, Input::LinkUp(_));
        let for_log = !is_foundings;
        if for_founding {
            self.founding.handle(now, disk, input.clone());
        }
        match (&mut self.phase, input) {
            (LogPhase::Running(log), input) if for_log => log.handle(now, disk, input),
            (LogPhase::Founding(votes), Input::Vote(vote)) => votes.push(vote),
            // A log asks its peers to repeat themselves when it starts.
            _ => {}
        }
    }

    /// As [`Log::turn`].
    #[must_use]
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk) -> Effects {
        let mut effects = self.founding.turn(now, disk);
        self.start(now, disk);
        if let LogPhase::Running(log) = &mut self.phase {
            let Effects { sends, events, wake } = log.turn(now, disk);
            effects.sends.extend(sends);
            effects.events = events;
            effects.wake = effects.wake.into_iter().chain(wake).min();
        }
        effects
    }

    /// A party makes no block without its share, or its peers would take it for a cheat.
    fn start(&mut self, now: Duration, disk: &mut dyn Disk) {
        if let LogPhase::Founding(votes) = &mut self.phase
            && self.founding.purpose() == Purpose::Service
            && let Some(coin) = self.founding.coin()
        {
            let identity = self.identity.clone();
            let config = self.config.clone();
            let leaders = Leaders::Coin(coin.clone().into());
            let mut log = Log::new(identity, config, leaders, self.entropy, disk);
            votes.drain(..).for_each(|vote| log.handle(now, disk, Input::Vote(vote)));
            self.phase = LogPhase::Running(log.into());
        }
    }

    /// As [`Founding::dealt`].
    pub fn dealt(&self) -> Option<Dealt> {
        self.founding.dealt()
    }

    /// As [`Log::slack`].
    pub fn slack(&self) -> Duration {
        match &self.phase {
            LogPhase::Running(log) => log.slack(),
            LogPhase::Founding(_) => Duration::ZERO,
        }
    }

    /// As [`Log::status`].
    pub fn status(&self) -> Status {
        match &self.phase {
            LogPhase::Running(log) => log.status(),
            LogPhase::Founding(_) => Status {
                founded: self.founding.coin().is_some(),
                waiting_for: self.founding.waiting_for(),
                rounds: vec![0; self.identity.committee().n],
                ..Status::default()
            },
        }
    }
}
