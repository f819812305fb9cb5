//! One node process, as its parent holds it.

use super::stalls::Stalls;
use crate::{
    child::{Notice, Order},
    usage,
};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, ChildStdin, Command, ExitStatus, Stdio},
    sync::mpsc::{self, Receiver},
    thread,
    time::{Duration, Instant},
};

/// How long an order may take. Starting a node on a full disk and a busy host is the slowest.
const ORDER_TIMEOUT: Duration = Duration::from_secs(120);

/// A child that is killed and reaped when this is dropped.
pub(super) struct Process {
    child: Child,
    orders: ChildStdin,
    done: Receiver<()>,
    unanswered: usize,
    paused: bool,
    stalled_percent: f64,
    stalls: Option<Stalls>,
}

impl Process {
    /// The calling thread must outlive the process, which the kernel kills when that thread ends.
    pub fn spawn(
        program: &Path,
        home: &Path,
        log: &Path,
        on_notice: impl Fn(Notice) + Send + 'static,
    ) -> Result<Self> {
        let mut child = Command::new(program)
            .args(["lab", "node"])
            .arg(home)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().append(true).open(log)?)
            // Ctrl-C goes to the lab alone, which would otherwise see its nodes die unexplained.
            .process_group(0)
            .spawn()
            .context("cannot start a node process")?;
        let (orders, notices) =
            child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (on_done, done) = mpsc::channel();
        thread::spawn(move || {
            for line in BufReader::new(notices).lines().map_while(Result::ok) {
                match serde_json::from_str(&line) {
                    Ok(Notice::Done) => drop(on_done.send(())),
                    Ok(notice) => on_notice(notice),
                    Err(_) => {}
                }
            }
        });
        Ok(Self {
            child,
            orders,
            done,
            unanswered: 0,
            paused: false,
            stalled_percent: 0.0,
            stalls: None,
        })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Returns once the order is carried out or, if the process is paused, queued.
    pub fn order(&mut self, order: &Order) -> Result<()> {
        let line = serde_json::to_string(order)? + "\n";
        self.orders.write_all(line.as_bytes()).context("its node has stopped")?;
        self.unanswered += 1;
        while !self.paused && self.unanswered > 0 {
            self.done.recv_timeout(ORDER_TIMEOUT).ok().context("its node has stopped")?;
            self.unanswered -= 1;
        }
        Ok(())
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// Returns once every thread stands still, unless one is stuck in the kernel.
    pub fn pause(&mut self) -> Result<()> {
        self.stalls = None;
        kill_process(Pid::from_child(&self.child), Signal::STOP)?;
        self.paused = true;
        let start = Instant::now();
        while !usage::is_stopped(self.id()) && start.elapsed() < Duration::from_secs(5) {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub fn resume(&mut self) -> Result<()> {
        self.paused = false;
        kill_process(Pid::from_child(&self.child), Signal::CONT)?;
        self.stall(self.stalled_percent);
        Ok(())
    }

    /// Stops it for this share of the time in which it is not paused.
    pub fn stall(&mut self, percent: f64) {
        self.stalled_percent = percent;
        self.stalls = None;
        if percent > 0.0 && !self.paused {
            self.stalls = Some(Stalls::begin(Pid::from_child(&self.child), percent));
        }
    }

    /// How it ended, if it has.
    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten().inspect(|_| self.stalls = None)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stalls = None;
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The last lines of a node's log, indented to go under an error.
pub(super) fn log_tail(log: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(6)..].iter().flat_map(|line| ["\n    ", line]).collect()
}
