//! When a job first tried to send a keyed book.
//!
//! A node that is down cannot note that, and one that loses its disk forgets it. Either would take the job's
//! next run for the newest request. So the time stays in the user's state folder until the book's fate is
//! known. A book whose note cannot be kept or trusted is not sent.

use crate::failure::Kind;
use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::{env, fs, io::ErrorKind, path::PathBuf, time::Duration};
use tidewater_base::Digest;
use tidewater_tables::{Readers, save};

/// How far two readings of the time of one boot may differ.
const SLACK: Duration = Duration::from_secs(2);

/// A time, and that of the host's boot, by the same setting of its clock.
#[derive(Serialize, Deserialize)]
struct Moment {
    at: Duration,
    boot: Duration,
}

impl Moment {
    fn now() -> Result<Self> {
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime))?;
        let at = tidewater_clock::unix();
        Ok(Self { at, boot: at.saturating_sub(uptime) })
    }

    /// The time since `first`, if this is the same boot by the same clock, or a later one.
    fn since(&self, first: &Self) -> Option<Duration> {
        let is_sound = self.boot.abs_diff(first.boot) <= SLACK || first.at <= self.boot;
        is_sound.then(|| self.at.saturating_sub(first.at))
    }
}

/// A note of a first try.
pub struct FirstTry {
    path: PathBuf,
    /// How long ago an earlier run made it, if one did.
    pub age: Duration,
}

impl FirstTry {
    /// Finds the note of a key for a session at a node, or makes it.
    pub fn note(node: &str, session: &str, key: &str) -> Result<Self> {
        let name = Digest::of("tidewater 1 first try", &(node, session, key));
        let (path, age) = Self::find_or_make(name).map_err(|cause| {
            Kind::Invalid.because(format!(
                "nothing was sent, as this try cannot be noted ({cause:#}), and a later run could \
                 undo a correction; set XDG_STATE_HOME to a folder that this user can write"
            ))
        })?;
        let age = age.ok_or_else(|| {
            Kind::Refused.because(
                "nothing was sent, as the clock was set since this key's first try, so it could \
                 undo a correction; if this is the final book, submit it without a key",
            )
        })?;
        Ok(Self { path, age })
    }

    fn find_or_make(name: Digest) -> Result<(PathBuf, Option<Duration>)> {
        let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let path = state.context("this user has no home")?.join("tidewater").join(name.to_string());
        let now = Moment::now()?;
        let age = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                save(&path, &serde_json::to_vec(&now)?, Readers::Owner)?;
                Some(Duration::ZERO)
            }
            bytes => now.since(&serde_json::from_slice(&bytes?)?),
        };
        Ok((path, age))
    }

    /// The book's fate is known. A note that stays only repeats what the node knows.
    pub fn forget(self) {
        drop(fs::remove_file(self.path));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_has_an_age_across_a_boot_but_not_across_a_setting_of_the_clock() {
        let moment =
            |boot, at| Moment { at: Duration::from_secs(at), boot: Duration::from_secs(boot) };
        let age = |boot, at| moment(boot, at).since(&moment(1000, 2000)).map(|age| age.as_secs());
        assert_eq!([age(1001, 2100), age(2050, 2100)], [Some(100); 2]);
        assert_eq!([age(400, 1500), age(400, 2100), age(1450, 1500), age(1450, 2100)], [None; 4]);
    }
}
