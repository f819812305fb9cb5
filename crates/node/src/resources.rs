//! What the host can spare for a session.

use crate::{
    Config, Folder,
    api::{Code, Problem},
};
use rustix::process::{Resource, getrlimit};
use std::{fs, os::unix::fs::MetadataExt, path::Path};
use tidewater_base::Roster;
use tidewater_protocol::{Headroom, Heft, Resources, TooHeavy};
use tidewater_tables::{Extent, MAX_ENTRIES, Source};

/// The node's resources now. What `roster`'s sessions already hold on the disk counts as theirs to use.
pub(crate) fn measure(folder: &Folder, config: &Config, roster: &Roster) -> Resources {
    let free = free_at(&folder.data_path());
    let (used, allowed) = (used(folder, roster), allowed(config));
    let committee = roster.committee();
    Resources {
        for_liars: committee.t() as u64 * tidewater_net::most_held_for_a_peer(committee.n),
        disk: free.map(|free| free + used).into_iter().chain(allowed).min(),
        host_disk: free.map(|free| free + used),
        held: config.hold.clone(),
        ..memory(config)
    }
}

/// The same, with only its memory.
pub(crate) fn memory(config: &Config) -> Resources {
    let host_memory = host_memory();
    let memory = config.memory_mib.map(|mib| mib.saturating_mul(1 << 20)).or(host_memory);
    Resources { memory, host_memory, ..Resources::default() }
}

/// Refuses files whose tables there is not the memory to work on.
pub(crate) fn weigh_files<'a>(
    headroom: Headroom,
    files: impl IntoIterator<Item = &'a Source>,
) -> Result<(), Problem> {
    let heft = |Extent { bytes, rows }| Heft::of_text(bytes, rows.min(MAX_ENTRIES));
    headroom.admit(files.into_iter().map(Source::extent).map(heft).sum()).map_err(too_heavy)
}

/// The refusal of tables that are too heavy for this node.
pub(crate) fn too_heavy(cause: TooHeavy) -> Problem {
    Problem::new(Code::TooLarge, cause)
}

/// The disk that the bank allows its node's sessions, if it has set that.
pub(crate) fn allowed(config: &Config) -> Option<u64> {
    config.disk_mib.map(|mib| mib.saturating_mul(1 << 20))
}

/// The disk that a roster's sessions and the kept nights take. Filers' packets are in the estimates too.
pub(crate) fn used(folder: &Folder, roster: &Roster) -> u64 {
    let sessions = stored(folder, roster, "engine") + stored(folder, roster, "spool");
    sessions + taken_by(&folder.kept_path().join("shares"))
}

/// The disk that one folder of a roster's store takes.
pub(crate) fn stored(folder: &Folder, roster: &Roster, part: &str) -> u64 {
    taken_by(&folder.store_path(roster.id()).join(part))
}

/// The free bytes of the file system that has this folder.
pub(crate) fn free_at(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|fs| fs.f_bavail * fs.f_frsize)
}

/// The disk that the files in a folder take.
pub(crate) fn taken_by(disk: &Path) -> u64 {
    let files = fs::read_dir(disk).into_iter().flatten().flatten();
    // The files may be sparse. A file's blocks are counted in 512 bytes on every file system.
    files.flat_map(|file| file.metadata()).map(|file| file.blocks() * 512).sum()
}

/// Refuses to read a result of this [weight](tidewater_protocol::archive::Stored::weight) if that could end the process. It
/// asks for less than its job did.
pub(crate) fn check_result(weight: Option<u64>) -> Result<(), Problem> {
    const SPARE: u64 = 256 << 20;
    let needed = weight.map_or(0, |weight| 4 * weight + weight.min(SPARE));
    match host_memory() {
        Some(own) if own < needed => Err(Problem::new(
            Code::TooLarge,
            format_args!(
                "this node keeps that result, but needs {} MiB of memory to read it, and has {}",
                needed.div_ceil(1 << 20),
                own >> 20
            ),
        )),
        _ => Ok(()),
    }
}

fn host_memory() -> Option<u64> {
    let own = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    own.into_iter().flatten().chain(shared_memory()).min()
}

/// The bytes of memory that this process and its children may use together, if that is known.
pub fn shared_memory() -> Option<u64> {
    system_memory(Path::new("/"))
}

/// The least of the machine's memory and the limits of this process's control groups, on Linux.
fn system_memory(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let machine = read(&root.join("proc/meminfo"));
    let groups = read(&root.join("proc/self/cgroup"));
    let kib = machine.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"));
    let mut limits =
        Vec::from_iter(kib.and_then(|kib| Some(kib.trim().parse::<u64>().ok()? << 10)));
    for line in groups.lines() {
        let (mount, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        let above = Path::new(group.trim_start_matches('/')).ancestors();
        let files = above.map(|group| root.join(mount).join(group).join(file));
        limits.extend(files.filter_map(|file| read(&file).trim().parse::<u64>().ok()));
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_control_group_above_the_process_limits_its_memory() {
        let root = tempfile::tempdir().unwrap();
        let memory_after = |path: &str, text: &str| {
            fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            fs::write(root.path().join(path), text).unwrap();
            system_memory(root.path())
        };
        assert_eq!(memory_after("proc/self/cgroup", "4:memory:/old\n0::/slice/unit\n"), None);
        assert_eq!(memory_after("proc/meminfo", "MemTotal:    8000 kB\n"), Some(8_192_000));
        assert_eq!(memory_after("sys/fs/cgroup/slice/unit/memory.max", "max\n"), Some(8_192_000));
        assert_eq!(memory_after("sys/fs/cgroup/slice/memory.max", "5000\n"), Some(5000));
        assert_eq!(memory_after("sys/fs/cgroup/memory/memory.limit_in_bytes", "40\n"), Some(40));
    }
}
