//! The receipts that the engine has lately gathered for filers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tidewater_base::Digest;
use tidewater_protocol::filers::FilerReceipt;
use tokio::sync::watch;

/// One that has made way is gathered again if its filer asks.
const KEPT: usize = 4096;

/// A proposal, and a position in its register.
type Seat = (Digest, u32);

/// The newest of each seat.
#[derive(Default)]
pub(crate) struct Receipts(watch::Sender<Kept>);

#[derive(Default)]
struct Kept {
    by_seat: BTreeMap<Seat, FilerReceipt>,
    oldest_first: VecDeque<Seat>,
}

impl Receipts {
    pub fn add(&self, receipts: Vec<FilerReceipt>) {
        for new in receipts {
            let seat = (new.statement.proposal, new.statement.position);
            self.0.send_modify(|kept| {
                if kept.by_seat.insert(seat, new).is_none() {
                    kept.oldest_first.push_back(seat);
                }
                if kept.oldest_first.len() > KEPT {
                    let oldest = kept.oldest_first.pop_front().expect("there are many");
                    kept.by_seat.remove(&oldest);
                }
            });
        }
    }

    /// The receipt of a seat's book of this count or a later one, if that is here within the wait.
    pub async fn wait(&self, seat: Seat, count: u8, wait: Duration) -> Option<FilerReceipt> {
        let fits = |receipt: &FilerReceipt| receipt.statement.seat.count >= count;
        let is_here = |kept: &Kept| kept.by_seat.get(&seat).is_some_and(fits);
        let mut changes = self.0.subscribe();
        let kept = tokio::time::timeout(wait, changes.wait_for(is_here)).await.ok()?.ok()?;
        kept.by_seat.get(&seat).cloned()
    }
}
