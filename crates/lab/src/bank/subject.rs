//! The lab's node process, for drivers outside the lab.

use super::{disks, process};
use crate::{
    child::{Lie, Notice, Order, Path as Route, Wires},
    scenario,
    usage::Meter,
};
use anyhow::Result;
use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use tidewater_base::PartySet;
use tidewater_lies::How;
use tidewater_node::Folder;

/// A node process that can be paused, cut off and made to lie. Dropping it sends SIGKILL.
pub struct Subject {
    process: process::Process,
    route: Route,
    lied: Arc<AtomicBool>,
    meter: Meter,
    log: PathBuf,
}

impl Subject {
    /// Starts a folder's node, on its link of the standard WAN if `wan`, and telling a lie in a
    /// coalition if one is given. The node ends when the calling thread does.
    pub fn start(
        folder: &Folder,
        log: &Path,
        wan: bool,
        lie: Option<(How, PartySet)>,
    ) -> Result<Self> {
        let mut route = Route::default();
        if wan {
            let identity = folder.identity()?;
            let link = &scenario::wan(identity.committee()).banks[identity.me];
            (route.delay_ms, route.loss_percent) = (link.delay_ms, link.loss_percent);
            route.mbit_s = link.mbit_s.map(|rate| rate as u32);
        }
        File::options().create(true).append(true).open(log)?;
        let lied = Arc::new(AtomicBool::new(false));
        let confessed = lied.clone();
        let mut process = process::Process::spawn(folder.path(), log, move |notice| {
            confessed.fetch_or(matches!(notice, Notice::Lied), Ordering::Relaxed);
        })?;
        let lie = lie.map(|(how, coalition)| Lie { how, coalition });
        let start = Order::Start { path: Some(route), lie, wires: Wires::default() };
        for order in lie.map(|_| Order::Lie).into_iter().chain([start]) {
            process.order(&order).map_err(|error| error.context(process::log_tail(log)))?;
        }
        let meter = Meter::start(&folder.data_path(), None);
        Ok(Self { process, route, lied, meter, log: log.to_owned() })
    }

    /// Stops or wakes all of its threads.
    pub fn set_paused(&mut self, paused: bool) -> Result<()> {
        if paused { self.process.pause() } else { self.process.resume() }
    }

    /// Drops all packets to and from it, or lets them pass again.
    pub fn set_cut_off(&mut self, cut_off: bool) -> Result<()> {
        self.process.order(&Order::Impair(Route { cut_off, ..self.route }))
    }

    /// Whether it has sent something false, or withheld something owed.
    pub fn has_lied(&self) -> bool {
        self.lied.load(Ordering::Relaxed)
    }

    /// How it ended and what it last logged, if it has ended.
    pub fn obituary(&mut self) -> Option<String> {
        self.process.exit().map(|status| format!("{status}{}", process::log_tail(&self.log)))
    }

    /// Its peak of resident memory since the last call, and the size of `data` now, in bytes.
    pub fn measure(&mut self, data: &Path) -> (u64, u64) {
        self.meter.sample_process(self.process.id());
        self.meter.sample_disk();
        let usage = self.meter.usage();
        self.meter = Meter::start(data, Some(self.process.id()));
        (usage.peak_memory_bytes, usage.peak_disk_bytes)
    }

    /// Removes a folder, and puts a copy of another in its place if there is one.
    pub fn replace_folder(folder: &Path, with: Option<&Path>) -> Result<()> {
        disks::replace(folder, with)
    }
}
