//! Keeps strangers' connections within the files that the process may open.

use rustix::process::{Resource, getrlimit};

/// The strangers at one port may take one in this many of them.
const SHARE: usize = 16;

/// How many files this process may have open.
pub fn most_files() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|most| most.try_into().ok()).unwrap_or(usize::MAX)
}

/// How many connections of strangers a port may keep, if it wants to keep this many.
pub fn affordable(wanted: usize) -> usize {
    wanted.min(most_files() / SHARE).max(1)
}
