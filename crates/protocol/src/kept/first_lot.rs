//! A copy of what a member has saved of a night's first mask lot, with the kept nights' other secrets.
//!
//! That lot is dealt in the night's own session, whose shelves end with the epoch. A member that has vouched for it may
//! follow its peers into the next without having seen it become a base.

use super::store::{KeeperDisk, PREFIX, digest};
use crate::{
    LotId, SessionId,
    context::{cx::Cx, storage},
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Party, Table};

/// A night, whose copy it is in which roster, and the lot.
type NightLot = ((Digest, Digest), u64);

const COPIES: Table<NightLot, ()> = Table::secret("kept/first-lot", 1);

fn place(night: &str, (roster, me): (Digest, Party), lot: LotId) -> NightLot {
    ((digest(night), owner(roster, me)), lot.0)
}

fn owner(roster: Digest, me: Party) -> Digest {
    Digest::of("tidewater 1 first lot's owner", &(roster, me))
}

fn prefix(((night, owner), lot): NightLot) -> String {
    format!("{PREFIX}copies/{night}/{owner}/{lot}/")
}

fn erase(disk: &mut dyn Disk, place: NightLot) {
    disk.remove_prefix(&prefix(place));
    COPIES.remove(disk, &place);
}

/// The keys that have been copied since this party started, by lot.
#[derive(Default)]
pub(crate) struct FirstLots(BTreeMap<LotId, BTreeSet<String>>);

impl FirstLots {
    /// Copies these keys of a night's session. Call it in any turn whose votes may vouch for them.
    pub fn copy(&mut self, cx: &mut Cx, night: &str, lot: LotId, keys: Vec<String>) {
        let place = place(night, (cx.identity.roster.id(), cx.me), lot);
        let copied = self.0.entry(lot).or_default();
        for key in keys {
            if !copied.contains(&key)
                && let Some(value) = cx.disk.get(&key)
            {
                if copied.is_empty() {
                    COPIES.put(cx.disk, &place, &());
                }
                KeeperDisk::under(cx.disk, prefix(place)).put(&key, value);
                copied.insert(key);
            }
        }
    }

    /// Erases the copies of lots that will be no base. The ledger must be this epoch's.
    pub fn sweep(&mut self, cx: &mut Cx) {
        let (ledger, roster) = (cx.ledger, cx.identity.roster.id());
        let live = BTreeSet::from_iter(ledger.kept.nights.iter().filter_map(|night| {
            let dealt = || ledger.session_named(&night.name)?.online.attempt.annex.mask;
            let lot = night.base.map(|base| base.lot).or_else(dealt)?;
            let roster = night.former.as_ref().map_or(roster, |it| it.roster);
            Some(place(&night.name, (roster, cx.me), lot))
        }));
        self.0.retain(|lot, _| live.iter().any(|place| place.1 == lot.0));
        for place @ ((_, whose), lot) in COPIES.keys(cx.disk) {
            let is_to_come = whose == owner(roster, cx.me) && LotId(lot) >= ledger.record.next_id;
            if !is_to_come && !live.contains(&place) {
                erase(cx.disk, place);
            }
        }
    }
}

pub(crate) fn has_copy(disk: &mut dyn Disk, night: &str) -> bool {
    let own = digest(night);
    COPIES.keys(disk).iter().any(|((tag, _), _)| *tag == own)
}

/// Removes the copy of a lot, and gives what it has under the wanted ids, with the keys of another session.
pub(crate) fn take(
    cx: &mut Cx,
    (night, roster, lot): (&str, Digest, LotId),
    (from, to): (SessionId, SessionId),
    is_wanted: impl Fn(u64) -> bool,
) -> Vec<(String, Bytes)> {
    let place = place(night, (roster, cx.me), lot);
    let saved =
        storage::copies(&mut KeeperDisk::under(cx.disk, prefix(place)), from, to, is_wanted);
    erase(cx.disk, place);
    saved
}

pub(crate) fn erase_all(disk: &mut dyn Disk) {
    COPIES.keys(disk).into_iter().for_each(|place| erase(disk, place));
}

#[cfg(test)]
tidewater_golden::pin!(table(COPIES));
