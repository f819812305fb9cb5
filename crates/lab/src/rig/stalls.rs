//! Stops a process again and again, as a host does that has other guests.

use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use std::{
    ops::Range,
    sync::mpsc::{self, RecvTimeoutError::Timeout, Sender},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

/// The length of one stop. It varies, so that it keeps step with none of the node's timers.
const STOP: Range<Duration> = Duration::from_millis(80)..Duration::from_millis(120);

/// The stalls of one process. Once this is dropped, the process runs and gets no further signal.
pub(super) struct Stalls {
    end: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Stalls {
    /// Stops the process for so many percent of the time, which is over 0 and under 100.
    pub fn begin(process: Pid, percent: f64) -> Self {
        let (end, ended) = mpsc::channel();
        let lasts = move |time| ended.recv_timeout(time) == Err(Timeout);
        let stall = move || {
            loop {
                let stopped = Instant::now();
                let _ = kill_process(process, Signal::STOP);
                let goes_on = lasts(rand::rng().random_range(STOP));
                let _ = kill_process(process, Signal::CONT);
                if !goes_on || !lasts(stopped.elapsed().mul_f64(100.0 / percent - 1.0)) {
                    break;
                }
            }
        };
        Self { end, thread: Some(thread::spawn(stall)) }
    }
}

impl Drop for Stalls {
    fn drop(&mut self) {
        let _ = self.end.send(());
        self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::usage::is_stopped;
    use std::process::Command;

    #[test]
    fn a_process_stops_and_runs_in_turn_and_is_left_running() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let stalls = Stalls::begin(Pid::from_child(&child), 50.0);
        let start = Instant::now();
        for stopped in [true, false, true] {
            while is_stopped(child.id()) != stopped {
                assert!(start.elapsed() < Duration::from_secs(120), "stopped: never {stopped}");
                thread::sleep(Duration::from_millis(5));
            }
        }
        drop(stalls);
        assert!(!is_stopped(child.id()));
        child.kill().unwrap();
        child.wait().unwrap();
    }
}
