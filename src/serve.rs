//! Running the node as a process.

use crate::{binary, classify, context::Context, failure};
use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use std::{
    env,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
    sync::mpsc,
    thread,
    time::Duration,
};
use tidewater_folder::release;
use tidewater_node::{Exit, Folder};

/// How long a stopped node waits for a reader of its output.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Set for a node that has started itself again after damage.
const MEND: &str = "TIDEWATER_MEND_STORES";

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

/// Runs the node, which starts again in a new image of this process if it meets damage that it cannot bear.
fn serve(folder: &Folder) -> Result<Exit> {
    // If the last such start had nothing to mend, another would not help.
    let may_mend = env::var_os(MEND).is_none()
        || tidewater_node::mend_stores(folder).map_err(|error| classify(error.into()))?;
    match (tidewater_node::run(folder), release::running()) {
        (Err(cause), Ok((binary, _))) if may_mend && cause.is_damage() => {
            tracing::error!(%cause, "starting again, to mend what can be");
            tidewater_node::flush_logs();
            let failure = Command::new(binary).args(env::args_os().skip(1)).env(MEND, "1").exec();
            tracing::error!(%failure, "the node could not start again");
            Err(classify(cause.into()))
        }
        (exit, _) => exit.map_err(|error| classify(error.into())),
    }
}

/// Runs the node. With `--json` its log is JSON.
pub fn run(context: Context) -> ExitCode {
    become_a_service(&context);
    let mut exit = serve(&context.folder());
    if let Ok(Exit::Upgraded(release)) = exit {
        // The process keeps its id, so a service manager sees no exit.
        exit = Err(binary::run(release, env::args_os().skip(1)));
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
