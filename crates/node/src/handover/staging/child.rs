//! Another release's binary, as a child of this node.

use super::contract::{CONDITIONS, CONDITIONS_VARIABLE};
use rustix::process::{Pid, Signal, kill_process_group};
use std::{ffi::OsStr, io, path::Path, process::Stdio};
use tokio::process::{self, ChildStderr, ChildStdin, ChildStdout, Command};

/// A child, which ends with all that it has started when this is dropped.
pub(super) struct Child {
    pub process: process::Child,
    group: Option<Pid>,
}

impl Child {
    /// Starts it. On Linux it is killed when the calling thread ends, even by a crash.
    pub fn start(
        binary: &Path,
        arguments: Vec<&OsStr>,
    ) -> io::Result<(Self, ChildStdin, ChildStdout, ChildStderr)> {
        let mut command = Command::new(binary);
        command.args(arguments).env(CONDITIONS_VARIABLE, CONDITIONS.join(",")).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        #[cfg(target_os = "linux")]
        end_with_parent(&mut command);
        let mut process = command.spawn()?;
        let group = process.id().and_then(|id| Pid::from_raw(id as i32));
        let pipes = (process.stdin.take(), process.stdout.take(), process.stderr.take());
        let (Some(input), Some(output), Some(errors)) = pipes else {
            unreachable!("all are piped")
        };
        Ok((Self { process, group }, input, output, errors))
    }

    /// Ends it, and waits until it has let go of its port and its files.
    pub async fn end(mut self) {
        self.kill();
        drop(self.process.wait().await);
    }

    fn kill(&mut self) {
        if let Some(group) = self.group.take() {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A child that hangs does not notice the end of its input, and would keep the node's port.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "only the child can ask for this, and before its own code runs")]
fn end_with_parent(command: &mut Command) {
    let ask = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(ask) };
}
