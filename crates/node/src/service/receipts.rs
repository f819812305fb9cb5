//! The filers' receipts that the engine has lately gathered.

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
type Whose = (Digest, u32);

#[derive(Default)]
pub(crate) struct Receipts(watch::Sender<Kept>);

#[derive(Default)]
struct Kept {
    by_seat: BTreeMap<Whose, FilerReceipt>,
    oldest_first: VecDeque<Whose>,
}

impl Receipts {
    pub fn add(&self, receipt: FilerReceipt) {
        let whose = (receipt.statement.proposal, receipt.statement.position);
        self.0.send_modify(|kept| {
            if kept.by_seat.insert(whose, receipt).is_none() {
                kept.oldest_first.push_back(whose);
            }
            if kept.oldest_first.len() > KEPT {
                kept.oldest_first.pop_front().and_then(|oldest| kept.by_seat.remove(&oldest));
            }
        });
    }

    /// A seat's receipt of at least this count, if it is here within the wait.
    pub async fn wait(&self, whose: Whose, count: u8, wait: Duration) -> Option<FilerReceipt> {
        let is_here = |kept: &Kept| {
            kept.by_seat.get(&whose).is_some_and(|it| it.statement.seat.count >= count)
        };
        let mut changes = self.0.subscribe();
        let kept = tokio::time::timeout(wait, changes.wait_for(is_here)).await.ok()?.ok()?;
        kept.by_seat.get(&whose).cloned()
    }
}
