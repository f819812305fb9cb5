//! What a member saves of kept nights, and when it erases that.
//!
//! All but the descriptions lies under one prefix of secret keys. A driver keeps that on a disk of its own, which
//! outlives rosters and releases, and which backups leave out. It commits that disk before the others.

use super::state::{BaseId, KeptNight};
use crate::{
    Ledger, LotId,
    context::storage::{PUBLIC, SECRET},
};
use bytes::Bytes;
use std::time::Duration;
use tidewater_algebra::ring::{self, Column};
use tidewater_base::{Digest, Disk, DiskError, Mendable, Party, Raw, SECRET_PREFIX, Table};
use tidewater_program::{kept::Description, limits::MAX_KEEP_DAYS};

/// What the keys of that disk start with.
pub const PREFIX: &str = "secret/kept/";

/// The descriptions of kept nights, by their digests.
pub const DESCRIPTIONS: Table<Digest, Description, Mendable> =
    Table::public("archive/description", 1);
/// The name of each night of which anything is saved, under each epoch of its that this is from, and its [`owner`].
const NIGHTS: Table<((Digest, u64), Digest), String, Mendable> = Table::secret("kept/night", 1);
/// This member's shares, by night and base. A later release reads this table, the two above, and a former base's shelves.
const SHARES: Table<((Digest, u64), u64), Raw, Mendable> = Table::secret("kept/shares", 1);
/// The z of a night's annex, until its keeper has it.
const OPENED: Table<Digest, Raw, Mendable> = Table::secret("kept/opened", 1);
/// When an outdated member began to count a night's term, in milliseconds since the Unix epoch. Release 5 also
/// noted when it saw each base.
const SEEN: Table<Digest, (BaseId, u64), Mendable> = Table::secret("kept/seen", 1);

pub(super) fn digest(name: &str) -> Digest {
    Digest::of("tidewater 1 kept night's name", name)
}

/// Says whose shares of a night these are. No new name, key or release changes it while the night is kept.
///
/// Another member's share, sent from this one's position, would give t liars the point that they lack.
fn owner(night: &KeptNight, me: Party) -> Digest {
    Digest::of("tidewater 1 kept night's owner", &(night.roster, me))
}

fn key(name: &str, base: BaseId) -> ((Digest, u64), u64) {
    ((digest(name), base.epoch), base.lot.0)
}

fn shelves_prefix((night, epoch): (Digest, u64)) -> String {
    format!("{PREFIX}shelves/{night}/{epoch}/")
}

/// Whether this member has its shares of a base.
pub fn has_shares(disk: &mut dyn Disk, name: &str, base: BaseId) -> bool {
    SHARES.contains(disk, &key(name, base))
}

/// This member's shares of a base. Damaged ones are removed, and worked out again.
pub fn shares(disk: &mut dyn Disk, night: &KeptNight, base: BaseId) -> Option<Vec<Column>> {
    ring::decode(&night.keeps.columns, &SHARES.salvage_bytes(disk, &key(&night.name, base))?)
}

/// Call it before anything else of a night is saved in an epoch, so that [`sweep`] finds that.
pub(crate) fn note(disk: &mut dyn Disk, night: &KeptNight, epoch: u64, me: Party) {
    let key = ((digest(&night.name), epoch), owner(night, me));
    if !NIGHTS.contains(disk, &key) {
        NIGHTS.put(disk, &key, &night.name);
    }
}

/// Whether anything of a night is saved, in any of its epochs.
pub(crate) fn is_noted(disk: &mut dyn Disk, night: &KeptNight) -> bool {
    let own = digest(&night.name);
    NIGHTS.keys(disk).iter().any(|((tag, _), _)| *tag == own)
}

pub(crate) fn save_shares(disk: &mut dyn Disk, night: &KeptNight, base: BaseId, shares: &[Column]) {
    SHARES.put_bytes(disk, &key(&night.name, base), ring::encode(shares).into());
}

/// For how long this member has counted a night's term, across restarts. A clock that is set back starts anew.
fn counted_for(disk: &mut dyn Disk, night: Digest, unix: Duration) -> Duration {
    let (base, now) = (BaseId { epoch: u64::MAX, lot: LotId(u64::MAX) }, unix.as_millis() as u64);
    match SEEN.salvage(disk, &night) {
        Some((seen, since)) if seen == base && since <= now => Duration::from_millis(now - since),
        _ => {
            SEEN.put(disk, &night, &(base, now));
            Duration::ZERO
        }
    }
}

pub(crate) fn save_opened(disk: &mut dyn Disk, name: &str, z: Bytes) {
    OPENED.put_bytes(disk, &digest(name), z);
}

pub(crate) fn has_opened(disk: &mut dyn Disk, name: &str) -> bool {
    OPENED.contains(disk, &digest(name))
}

/// The z that this member has opened in a night's annex, until that is fixed.
pub fn opened(disk: &mut dyn Disk, name: &str) -> Option<Bytes> {
    OPENED.salvage_bytes(disk, &digest(name))
}

pub(crate) fn take_opened(disk: &mut dyn Disk, name: &str) -> Option<Bytes> {
    let z = opened(disk, name)?;
    OPENED.remove(disk, &digest(name));
    Some(z)
}

/// Erases what the ledger has left behind, and another's part of its nights. So call it before anything of a night
/// is read. The ledger may be older than this disk, so what it has yet to reach stays.
pub(crate) fn sweep(disk: &mut dyn Disk, ledger: &Ledger, me: Party) {
    for entry @ (folder @ (tag, epoch), whose) in NIGHTS.keys(disk) {
        let night = ledger.kept.nights.iter().find(|night| digest(&night.name) == tag);
        let night = night.filter(|night| owner(night, me) == whose);
        // A switch drops an unsealed session, which may open again under the next roster. Nothing is read before the seal.
        let is_to_come = |name: String| match ledger.session_named(&name) {
            Some(session) => !session.is_sealed(),
            None => !ledger.names.contains(&name),
        };
        // A name that cannot be read is no sign of an end. It is noted again if the ledger comes to list its night.
        if night.is_none() && NIGHTS.salvage(disk, &entry).is_none_or(is_to_come) {
            continue;
        }
        let is_live = |lot| {
            let base = BaseId { epoch, lot: LotId(lot) };
            night.is_some_and(|night| {
                Some(base) >= night.base
                    || ledger.bases_in_use().any(|it| it == (&night.name, base))
            })
        };
        for lot in SHARES.keys_under(disk, &folder).into_iter().filter(|lot| !is_live(*lot)) {
            SHARES.remove(disk, &(folder, lot));
        }
        let is_former =
            |it: &KeptNight| it.former.is_some() && it.base.is_some_and(|base| base.epoch == epoch);
        if night.is_none_or(|night| night.epoch > epoch && !is_former(night)) {
            disk.remove_prefix(&shelves_prefix(folder));
            OPENED.remove(disk, &tag);
            SEEN.remove(disk, &tag);
        }
        if night.is_none() {
            tracing::info!(session = NIGHTS.salvage(disk, &entry), "erased what a night had kept");
        }
        if !is_live(u64::MAX) {
            NIGHTS.remove(disk, &entry);
        }
    }
}

/// Erases the nights that have expired by this clock, and says how long the next has left. It is for a member
/// whose epoch has ended without it. That counts among the t, so its wrong clock loses no night.
pub(crate) fn erase_expired(
    disk: &mut dyn Disk,
    ledger: &Ledger,
    unix: Duration,
) -> Option<Duration> {
    let mut lives = Vec::new();
    for entry @ (folder @ (tag, epoch), _) in NIGHTS.keys(disk) {
        let night = ledger.kept.nights.iter().find(|night| digest(&night.name) == tag);
        let left = match night.and_then(|night| night.until) {
            Some(until) => Duration::from_secs(until).saturating_sub(unix),
            // This ledger is behind. The term began before the member heard that the epoch had ended.
            None => {
                let term = night.map_or(MAX_KEEP_DAYS * 86_400, |night| night.keeps.seconds);
                Duration::from_secs(term).saturating_sub(counted_for(disk, tag, unix))
            }
        };
        if !left.is_zero() {
            lives.push(left);
            continue;
        }
        for lot in SHARES.keys_under(disk, &folder) {
            SHARES.remove(disk, &(folder, lot));
        }
        disk.remove_prefix(&shelves_prefix(folder));
        OPENED.remove(disk, &tag);
        tracing::info!(
            session = NIGHTS.salvage(disk, &entry),
            epoch,
            "erased a night that has expired"
        );
        NIGHTS.remove(disk, &entry);
        if NIGHTS.keys(disk).iter().all(|((other, _), _)| *other != tag) {
            SEEN.remove(disk, &tag);
        }
    }
    lives.into_iter().min()
}

/// A disk as a keeper's tasks see it: their shelves lie with the night's other secrets.
pub(crate) struct KeeperDisk<'a> {
    disk: &'a mut dyn Disk,
    prefix: String,
}

impl<'a> KeeperDisk<'a> {
    pub fn of(disk: &'a mut dyn Disk, night: &KeptNight) -> Self {
        Self::at(disk, night, night.epoch)
    }

    /// The disk with the shelves of one of the night's epochs.
    pub fn at(disk: &'a mut dyn Disk, night: &KeptNight, epoch: u64) -> Self {
        Self::under(disk, shelves_prefix((digest(&night.name), epoch)))
    }

    pub(super) fn under(disk: &'a mut dyn Disk, prefix: String) -> Self {
        Self { disk, prefix }
    }

    fn path(&self, key: &str) -> String {
        let table = key.strip_prefix(SECRET_PREFIX).unwrap_or(key).split(['/', '@']).next();
        let is_shelved = [SECRET, PUBLIC].iter().any(|shelves| Some(shelves.name()) == table);
        [if is_shelved { &self.prefix } else { "" }, key].concat()
    }
}

impl Disk for KeeperDisk<'_> {
    fn get(&mut self, key: &str) -> Option<Bytes> {
        self.disk.get(&self.path(key))
    }

    fn salvage(&mut self, key: &str) -> Option<Bytes> {
        self.disk.salvage(&self.path(key))
    }

    fn keys(&mut self, prefix: &str) -> Vec<String> {
        let path = self.path(prefix);
        self.disk.keys(&path).iter().map(|key| key[path.len() - prefix.len()..].into()).collect()
    }

    fn put(&mut self, key: &str, value: Bytes) {
        self.disk.put(&self.path(key), value);
    }

    fn remove(&mut self, key: &str) {
        self.disk.remove(&self.path(key));
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.disk.commit()
    }

    fn fail(&mut self, error: DiskError) {
        self.disk.fail(error);
    }

    fn failure(&self) -> Option<DiskError> {
        self.disk.failure()
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(DESCRIPTIONS), table(NIGHTS), raw(SHARES), raw(OPENED), table(SEEN));
