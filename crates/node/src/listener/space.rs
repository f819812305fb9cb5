//! How much of the disk filers' packets may take. A node whose disk is full stops, and a filer that
//! finds no room only waits, or turns to another member.

use super::reception::Reception;
use crate::service::Service;

/// In bytes.
pub(super) struct Space {
    /// What `spool_mib` allows.
    allowed: u64,
    spooled: u64,
    free: u64,
    /// What the nights with filers that have room are estimated to take, beyond packets and what the
    /// engine holds now.
    promised: u64,
}

impl Space {
    pub fn measure(desk: &Reception, service: &Service) -> Self {
        let disk = rustix::fs::statvfs(desk.hub.folder.data_path());
        let free = disk.map_or(u64::MAX, |fs| fs.f_bavail * fs.f_frsize);
        let held = crate::resources::stored(&desk.hub.folder, &service.identity.roster, "engine");
        let promised = desk.nights.borrow().disk().saturating_sub(held);
        Self { allowed: desk.spool_bytes, spooled: service.spool.bytes(), free, promised }
    }

    /// The room for all uploads under way. Packets get half of what the
    /// nights leave, as the log, the archive and other sessions grow too. An estimate may be high, so
    /// they get an eighth of the free disk in any case.
    pub fn room(&self) -> u64 {
        let unused = self.free.saturating_add(self.spooled);
        let spare = unused.saturating_sub(self.promised);
        self.allowed.min((spare / 2).max(unused / 8)).saturating_sub(self.spooled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many packets of 10 a disk takes.
    fn taken(allowed: u64, disk: u64, promised: u64) -> usize {
        let space = |spooled| Space { allowed, spooled, free: disk - spooled, promised };
        (0..).take_while(|count| space(10 * count).room() >= 10).count()
    }

    #[test]
    fn packets_leave_the_disk_that_the_nights_need_whatever_the_spool_may_hold() {
        assert_eq!(taken(100, 1000, 600), 10);
        assert_eq!(taken(8000, 1000, 600), 20);
        assert_eq!(taken(8000, 1000, 2000), 12);
        assert_eq!(taken(8000, 50, 50), 0);
    }
}
