//! Ends a command together with the program that runs it.
//!
//! Python's filers and readers run a command for each call. If the caller is stopped, its job must not go on to file
//! a book that was withdrawn.

use rustix::process::{Pid, getppid, test_kill_process};
use std::{env, process, thread, time::Duration};

/// The caller's process id.
const CALLER: &str = "TIDEWATER_CALLER";
const POLL: Duration = Duration::from_millis(50);

/// Watches the caller, if one has named itself.
pub(crate) fn end_with_it() {
    let Some(caller) = env::var(CALLER).ok().and_then(|id| Pid::from_raw(id.parse().ok()?)) else {
        return;
    };
    // A wrapper may stand between the two.
    let is_parent = getppid() == Some(caller);
    thread::spawn(move || {
        let is_gone = || match is_parent {
            true => getppid() != Some(caller),
            false => test_kill_process(caller) == Err(rustix::io::Errno::SRCH),
        };
        while !is_gone() {
            thread::sleep(POLL);
        }
        process::exit(1);
    });
}
