//! Running the node as a process.

use crate::{binary, classify, context::Context, failure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use std::{process::ExitCode, sync::mpsc, thread, time::Duration};
use tidewater_node::Exit;

/// How long a stopped node waits for a reader of its output.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Log rotation and closed terminals send SIGHUP. Unlike a handler, this outlasts the switch to another binary.
#[allow(unsafe_code)]
fn ignore_hangups() {
    // SAFETY: Ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// Readies the process to run for long, with many files open and a log.
pub fn become_a_service(context: &Context) {
    ignore_hangups();
    let most = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    tidewater_node::init_logs(context.json);
}

/// Runs the node. With `--json` its log is JSON.
pub fn run(context: Context) -> ExitCode {
    become_a_service(&context);
    let mut exit = tidewater_node::run(&context.folder()).map_err(|error| classify(error.into()));
    if let Ok(Exit::Upgraded(release)) = exit {
        // The process keeps its id, so a service manager sees no exit.
        exit = Err(binary::run(release, std::env::args_os().skip(1)));
    }
    let code = exit.as_ref().map_or_else(failure::exit_code, |_| ExitCode::SUCCESS);
    // Both streams may be a pipe that nobody drains.
    let (speaking, spoken) = mpsc::channel::<()>();
    thread::spawn(move || {
        tidewater_node::flush_logs();
        match exit {
            Ok(Exit::Stopped | Exit::Upgraded(_)) => {
                drop(context.print(&json!({ "exit": "stopped" }), "Stopped."))
            }
            Ok(Exit::Removed) => {
                drop(context.print(&json!({ "exit": "removed" }), "This bank has left the roster."))
            }
            Err(error) => {
                failure::report(&error, &context);
            }
        }
        drop(speaking);
    });
    let _ = spoken.recv_timeout(LAST_WORDS);
    code
}
