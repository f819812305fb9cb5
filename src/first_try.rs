//! When a job first tried to send a keyed book.
//!
//! A node that is down cannot note that, and would take the job's next run for the newest request. So the
//! time stays in the user's state folder until a node has answered.

use std::{
    env, fs,
    io::{self, ErrorKind},
    path::PathBuf,
    time::Duration,
};
use tidewater_base::Digest;
use tidewater_tables::{Readers, save};

/// A note of a first try.
pub struct FirstTry {
    path: PathBuf,
    /// How long ago an earlier run made it, if one did.
    pub age: Duration,
}

impl FirstTry {
    /// Finds the note of a key for a session at a node, or makes it.
    pub fn note(node: &str, session: &str, key: &str) -> io::Result<Self> {
        let state = env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let state = state.ok_or_else(|| io::Error::other("this user has no home"))?;
        let name = Digest::of("tidewater 1 first try", &(node, session, key));
        let path = state.join("tidewater").join(name.to_string());
        let now_ms = tidewater_clock::unix_ms();
        let first_ms = match fs::read_to_string(&path) {
            Ok(text) => text.parse().map_err(io::Error::other)?,
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                save(&path, now_ms.to_string().as_bytes(), Readers::Owner)?;
                now_ms
            }
            Err(cause) => return Err(cause),
        };
        Ok(Self { path, age: Duration::from_millis(now_ms.saturating_sub(first_ms)) })
    }

    /// The node knows the key now. A note that stays only repeats what it knows.
    pub fn forget(self) {
        drop(fs::remove_file(self.path));
    }
}
