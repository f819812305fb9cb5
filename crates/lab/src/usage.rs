//! What a node uses of the machine, as the operating system sees it.
//!
//! Processor time and memory come from Linux's `/proc`, and read as zero elsewhere.

use crate::child::Traffic;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// One node's use of resources during one night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub(crate) cpu_s: f64,
    pub(crate) cpu_s_by_thread: BTreeMap<String, f64>,
    /// The part of that which was spent in the kernel.
    pub(crate) kernel_s_by_thread: BTreeMap<String, f64>,
    /// The packets that its imitated link took and dropped, in all and once the night was 20 s old.
    pub(crate) traffic: [Traffic; 2],
    /// The node's peak resident memory.
    pub peak_memory_bytes: u64,
    /// The most that its data folder was seen to take.
    pub peak_disk_bytes: u64,
}

/// Adds up the usage of a node's successive processes.
pub(crate) struct Meter {
    data: PathBuf,
    usage: Usage,
    /// The process last sampled, with the times that it had then.
    last: (u32, Times),
}

#[derive(Default)]
struct Times {
    total: f64,
    /// In all, and in the kernel.
    by_thread: BTreeMap<String, [f64; 2]>,
}

impl Meter {
    /// Counts from now.
    pub fn start(data: &Path, pid: Option<u32>) -> Self {
        let last = pid.and_then(|pid| {
            // This resets the peak of resident memory. If it fails, the peak covers earlier nights too.
            let _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
            Some((pid, times(pid)?))
        });
        Self { data: data.to_owned(), usage: Usage::default(), last: last.unwrap_or_default() }
    }

    pub fn sample_disk(&mut self) {
        self.usage.peak_disk_bytes = self.usage.peak_disk_bytes.max(disk_bytes(&self.data));
    }

    /// Call this before a process ends, and at the end of the night.
    pub fn sample_process(&mut self, pid: u32) {
        let Some(now) = times(pid) else { return };
        let before = if self.last.0 == pid { &self.last.1 } else { &Times::default() };
        self.usage.cpu_s += now.total - before.total;
        for (name, seconds) in &now.by_thread {
            let before = before.by_thread.get(name).unwrap_or(&[0.0; 2]);
            let sums = [&mut self.usage.cpu_s_by_thread, &mut self.usage.kernel_s_by_thread];
            for ((sum, now), before) in sums.into_iter().zip(seconds).zip(before) {
                *sum.entry(name.clone()).or_default() += (now - before).max(0.0);
            }
        }
        self.usage.peak_memory_bytes =
            self.usage.peak_memory_bytes.max(peak_memory(pid).unwrap_or(0));
        self.last = (pid, now);
    }

    pub fn usage(&self) -> Usage {
        self.usage.clone()
    }
}

/// One line of a process's or thread's `stat` file.
struct Stat {
    name: String,
    stopped: bool,
    cpu_s: f64,
    kernel_s: f64,
}

impl Stat {
    fn read(folder: &Path) -> Option<Self> {
        let line = fs::read_to_string(folder.join("stat")).ok()?;
        let (name, rest) = line.split_once('(')?.1.rsplit_once(')')?;
        let fields: Vec<_> = rest.split_whitespace().collect();
        let seconds = |field: usize| {
            let ticks: f64 = fields.get(field)?.parse().ok()?;
            Some(ticks / rustix::param::clock_ticks_per_second() as f64)
        };
        // These are `utime` and `stime`, counted from the field after the name. See proc_pid_stat(5).
        let user_s = seconds(11)?;
        let kernel_s = seconds(12)?;
        Some(Self {
            name: name.to_owned(),
            stopped: matches!(fields[0], "T" | "Z"),
            cpu_s: user_s + kernel_s,
            kernel_s,
        })
    }
}

fn threads(pid: u32) -> impl Iterator<Item = Stat> {
    let folders = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    folders.filter_map(|folder| Stat::read(&folder.path()))
}

/// Whether a stop signal has reached every thread of the process.
pub(crate) fn is_stopped(pid: u32) -> bool {
    threads(pid).all(|thread| thread.stopped)
}

fn times(pid: u32) -> Option<Times> {
    let mut by_thread = BTreeMap::new();
    for thread in threads(pid) {
        let pool = thread.name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
        let [all, kernel] = by_thread.entry(pool.to_owned()).or_insert([0.0; 2]);
        *all += thread.cpu_s;
        *kernel += thread.kernel_s;
    }
    Some(Times { total: Stat::read(format!("/proc/{pid}").as_ref())?.cpu_s, by_thread })
}

/// The processor time of all that has run on this host.
pub(crate) fn host_cpu_s() -> f64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = stat.lines().next().unwrap_or_default().split_whitespace().enumerate();
    // These are user, nice, system, irq and softirq. See proc_stat(5).
    let busy = ticks.filter(|(field, _)| [1, 2, 3, 6, 7].contains(field));
    let ticks: f64 = busy.filter_map(|(_, ticks)| ticks.parse::<f64>().ok()).sum();
    ticks / rustix::param::clock_ticks_per_second() as f64
}

fn peak_memory(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// The space that a folder takes. Files may come and go meanwhile.
fn disk_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
