//! One bank's node process, and every fault that can be done to it.
//!
//! A rig knows how to strike, and not when. A lab run strikes at its scenario's moments, and a
//! recorded history at its plan's.

mod disks;
mod faults;
mod process;
mod stalls;

use crate::{
    board::lock,
    child::{Lie, LinkState, Notice, Order, Traffic, Wires},
    driver::{Line, Switchboard},
    scenario::{self},
    usage::{Meter, Usage},
};
use anyhow::{Context, Result, anyhow};
use faults::Sequel;
use process::Process;
use std::{
    fs::File,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use tidewater_base::PartySet;
use tidewater_lies::How;
use tidewater_node::{Config, Folder};

/// What the present process has told us.
#[derive(Default)]
struct Heard {
    api: Option<SocketAddr>,
    lied: bool,
    traffic: Traffic,
}

/// Dropping it kills the node, and so does the end of the thread that last started it.
pub struct Rig {
    folder: Folder,
    log: PathBuf,
    backup: PathBuf,
    /// The executable, unless it is this one.
    program: Option<PathBuf>,
    process: Option<Process>,
    /// Counts the processes that were killed, so that their last notices are told from the next one's.
    life: usize,
    /// How many data folders it has lost.
    disk: usize,
    switchboard: Switchboard,
    approvers: Vec<String>,
    heard: Arc<Mutex<Heard>>,
    on_notice: Arc<dyn Fn(usize, Notice) + Send + Sync>,
    /// A node that nothing will ever impair has none, and sends straight to its socket.
    path: Option<LinkState>,
    /// Several may overlap.
    cut_offs: usize,
    /// The share of the time for which each of its processes is stopped.
    stalled_percent: f64,
    sequels: Vec<(Instant, Sequel)>,
    lie: Option<How>,
    coalition: PartySet,
    lying: bool,
    /// Whether its node runs with the lean limits. All members must do the same.
    pub(crate) is_lean: bool,
    wires: Wires,
    skipped: Duration,
    meter: Meter,
}

impl Rig {
    /// A rig for a folder that has a roster and has lost so many disks, on its link of the standard WAN if `wan`.
    pub fn of_member(folder: &Folder, log: PathBuf, wan: bool, disk: usize) -> Result<Self> {
        let identity = folder.identity()?;
        let link = wan.then(|| scenario::wan(identity.committee()).link(identity.me));
        File::options().create(true).append(true).open(&log)?;
        let backup = folder.path().join("backup");
        let path = link.unwrap_or_default().into();
        Ok(Self { disk, ..Self::new(folder.clone(), log, backup, Some(path), |_, _| {}) })
    }

    pub(crate) fn new(
        folder: Folder,
        log: PathBuf,
        backup: PathBuf,
        path: Option<LinkState>,
        on_notice: impl Fn(usize, Notice) + Send + Sync + 'static,
    ) -> Self {
        Self {
            meter: Meter::start(&folder.data_path(), None),
            folder,
            log,
            backup,
            program: None,
            process: None,
            life: 0,
            disk: 0,
            switchboard: Switchboard::default(),
            approvers: Vec::new(),
            heard: Arc::default(),
            on_notice: Arc::new(on_notice),
            path,
            cut_offs: 0,
            stalled_percent: 0.0,
            sequels: Vec::new(),
            lie: None,
            coalition: PartySet::default(),
            lying: false,
            is_lean: false,
            wires: Wires::default(),
            skipped: Duration::ZERO,
        }
    }

    /// Has the node's own process make its folder and keys.
    pub(crate) fn create(&mut self, name: String, address: String, config: Config) -> Result<()> {
        self.spawn()?;
        self.order(Order::Create { name, address, config })
    }

    /// Starts the node in the present state of its faults, and returns once its API listens.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            self.spawn()?;
        }
        if self.lying {
            self.order(Order::Lie)?;
        }
        if !self.skipped.is_zero() {
            self.order(Order::Skip(self.skipped))?;
        }
        let lie = self.lie.map(|how| Lie { how, coalition: self.coalition });
        self.order(Order::Start {
            path: self.path(),
            lie,
            wires: self.wires.clone(),
            lean: self.is_lean,
        })?;
        let api = lock(&self.heard).api.context("its node does not listen")?;
        let mut line = Line::new(api, self.folder.token()?, self.life, self.disk);
        line.approvers.clone_from(&self.approvers);
        self.switchboard.connect(Some(line));
        Ok(())
    }

    /// Has these persons' tokens confirm whatever later lines ask for.
    pub fn confirm_with(&mut self, approvers: Vec<String>) {
        self.approvers = approvers;
    }

    /// Has later processes run another release's executable.
    pub fn run_with(&mut self, program: PathBuf) {
        self.program = Some(program);
    }

    fn spawn(&mut self) -> Result<()> {
        self.heard = Arc::default();
        let heard = self.heard.clone();
        let on_notice = self.on_notice.clone();
        let life = self.life;
        let hear = move |notice| {
            match notice {
                Notice::Listening(address) => lock(&heard).api = Some(address),
                Notice::Traffic(traffic) => return lock(&heard).traffic = traffic,
                Notice::Lied => lock(&heard).lied = true,
                _ => {}
            }
            on_notice(life, notice);
        };
        let program = self.program.clone().map_or_else(std::env::current_exe, Ok)?;
        self.process = Some(Process::spawn(&program, self.folder.path(), &self.log, hear)?);
        self.stall(self.stalled_percent);
        Ok(())
    }

    /// From now on, stops the node for this share of the time, also after a restart.
    pub(crate) fn stall(&mut self, percent: f64) {
        self.stalled_percent = percent;
        self.process.iter_mut().for_each(|process| process.stall(percent));
    }

    /// An order to a node that is down is dropped: its successor starts in the present state.
    fn order(&mut self, order: Order) -> Result<()> {
        self.process.as_mut().map_or(Ok(()), |process| process.order(&order))
    }

    /// Where its client finds each life of the node.
    pub fn switchboard(&self) -> Switchboard {
        self.switchboard.clone()
    }

    /// How many times the node has been killed.
    pub fn life(&self) -> usize {
        self.life
    }

    fn path(&self) -> Option<LinkState> {
        self.path.map(|path| LinkState { cut_off: self.cut_offs > 0, ..path })
    }

    /// Whether the present process has sent something false, or withheld something owed.
    pub fn has_lied(&self) -> bool {
        lock(&self.heard).lied
    }

    /// Replaces the points at which the node's engine stops.
    pub(crate) fn arm(&mut self, wires: Wires) -> Result<()> {
        self.wires = wires.clone();
        self.order(Order::Arm(wires))
    }

    /// Puts its engine's wall clock so far ahead, unless it is paused and cannot be told.
    pub(crate) fn skip(&mut self, time: Duration) -> Result<()> {
        if self.skipped == time || self.is_up() && !self.is_running() {
            return Ok(());
        }
        self.skipped = time;
        self.order(Order::Skip(time))
    }

    /// Lets the engine go on from such a point.
    pub(crate) fn release(&mut self) -> Result<()> {
        self.order(Order::Resume)
    }

    /// Whether it has a process.
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// Whether that is not paused.
    pub(crate) fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.is_paused())
    }

    /// How its process ended, if it has ended by itself.
    pub fn exit(&mut self) -> Option<std::process::ExitStatus> {
        self.process.as_mut()?.exit()
    }

    /// Adds the last lines of its log to an error.
    pub fn explain(&self, cause: impl std::fmt::Display) -> anyhow::Error {
        anyhow!("{cause:#}; {} ends:{}", self.log.display(), process::log_tail(&self.log))
    }

    /// What the present process has sent into its imitated link, as of a moment ago.
    pub(crate) fn traffic(&self) -> Traffic {
        lock(&self.heard).traffic
    }

    /// Counts the use of the machine from now.
    pub fn restart_meter(&mut self) {
        self.meter = Meter::start(&self.folder.data_path(), self.process.as_ref().map(Process::id));
    }

    /// Looks at the size of its data folder, for the peak.
    pub(crate) fn sample_disk(&mut self) {
        self.meter.sample_disk();
    }

    /// What its processes have used since the meter was started.
    pub fn usage(&mut self) -> Usage {
        self.sample();
        self.meter.usage()
    }

    /// The processor time of its processes, which is quicker to learn than their whole usage.
    pub(crate) fn cpu_s(&mut self) -> f64 {
        self.process.iter().for_each(|process| self.meter.sample_process(process.id()));
        self.meter.usage().cpu_s
    }

    fn sample(&mut self) {
        self.meter.sample_disk();
        self.cpu_s();
    }
}
