//! Tells a restored `data/` or `tokens.json` from one that was only stopped.
//!
//! Each has a list of random *stamps*, and gets a new one when it changes in a way that a backup must
//! not undo. The bank's edition in the log has the newest. A copy that lacks that one is a backup.

use crate::{
    api::Problem,
    hub::{Hub, View, blocking, unix_ms},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_base::{Digest, Table, fresh_entropy};
use tidewater_protocol::{OrderTag, Refusal, name_digest, session::Stamped};

const DISK: Table<(), DiskStamps> = Table::public("disk-stamps", 1);
/// A standing order approves a night at most this long before its cut-off, so the lost disk had no
/// night that the order approves later.
const DOUBT_MS: u64 = 24 * 3600 * 1000;
/// The stamps that may wait for the log before only a start adds another.
const MAX_WAITING: usize = 16;
const RETRY: Duration = Duration::from_millis(250);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct DiskStamps {
    /// From the one that the log had last.
    stamps: Vec<OrderTag>,
    /// When the node last found that it had lost a disk, and each earlier time that its clock has gone
    /// back to since. Each starts a day of doubt.
    doubts_from_ms: BTreeSet<u64>,
    /// The sessions that it heard of on those days. A lost disk may have had keys of theirs.
    doubted: BTreeSet<Digest>,
}

impl DiskStamps {
    /// If the clock has gone back, either reading may be the right one, so both have their day.
    fn doubts(&mut self, now_ms: u64) -> bool {
        if self.doubts_from_ms.first().is_some_and(|first| now_ms < *first) {
            self.doubts_from_ms.insert(now_ms);
        }
        self.doubts_from_ms.iter().any(|from| (*from..from + DOUBT_MS).contains(&now_ms))
    }
}

/// Stamps the disk at each start, and whenever the bank's sessions change, so that few backups have the
/// newest stamp. It also ends a backup's tokens for good.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let mut seen = None;
    loop {
        let has_news =
            |view: &View| (view.engine.active || view.has_left()) && seen != Some(sessions(view));
        let view = hub.view_when(Duration::MAX, has_news).await;
        let (hub, has_left) = (hub.clone(), view.has_left());
        let stamped = blocking(move || {
            if !has_left {
                stamp_disk(&hub, None)?;
            }
            Ok(())
        });
        match stamped.await {
            Ok(()) => seen = Some(sessions(&view)),
            Err(_) => tokio::time::sleep(RETRY).await,
        }
    }
}

/// The names that the bank has approved, or that others have proposed or opened.
fn sessions(view: &View) -> BTreeSet<(Digest, bool)> {
    let open = view.engine.sessions.iter().map(|session| &session.name);
    let proposed = view.engine.approvals.iter().map(|approval| &approval.name);
    let all = open.chain(proposed).chain(view.plans.keys());
    all.map(|name| (name_digest(name), view.plans.contains_key(name))).collect()
}

/// Returns the doubted sessions.
fn stamp_disk(hub: &Hub, session: Option<Digest>) -> Result<BTreeSet<Digest>, Problem> {
    let _writing = hub.writing();
    let view = hub.view();
    if !view.engine.active {
        return Err(Refusal::CatchingUp.into());
    }
    let logged = view.logged_stamp(Stamped::Disk);
    let is_start = !view.orders.stamps.contains_key(&Stamped::Disk);
    let own = hub.transact(|disk| {
        let before = DISK.salvage(disk, &()).unwrap_or_default();
        let mut own = before.clone();
        if let Some(logged) = logged {
            let place = own.stamps.iter().position(|stamp| *stamp == logged);
            if place.is_none() {
                tracing::warn!("this disk is older than the log, and may lack some books' keys");
                own.doubts_from_ms = [unix_ms()].into();
                own.stamps = vec![logged];
            }
            own.stamps.drain(..place.unwrap_or_default());
        }
        if own.doubts(unix_ms()) {
            own.doubted.extend(sessions(&view).into_iter().map(|(name, _)| name).chain(session));
        }
        if is_start || own.stamps.len() < MAX_WAITING {
            own.stamps.push(OrderTag::of(&fresh_entropy()));
        }
        if own != before {
            DISK.put(disk, &(), &own);
        }
        own
    })?;
    hub.post_stamp(Stamped::Disk, own.stamps.last().copied());
    Ok(own.doubted)
}

#[cfg(test)]
tidewater_golden::pin!(table(DISK));

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_goes_back_adds_one_day_of_doubt_and_ends_none() {
        let mut disk = DiskStamps { doubts_from_ms: [30 * DOUBT_MS].into(), ..Default::default() };
        let doubts = [3, 4, 29, 30, 31].map(|day| disk.doubts(day * DOUBT_MS));
        assert_eq!(doubts, [true, false, false, true, false]);
        assert!(!DiskStamps::default().doubts(0));
    }
}
