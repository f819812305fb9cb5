//! The receipts that the engine has lately gathered for filers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_protocol::{
    Attested,
    filers::{Confirmed, FilerReceipt},
};
use tokio::sync::watch;

/// One that has made way is gathered again if its filer asks.
const KEPT: usize = 4096;
/// How long one that nobody has been given passes for a quorum's present word. A filer whose request
/// ended before the gathering did is back within that time.
const FRESH: Duration = Duration::from_secs(20);

/// A proposal, and a position in its register.
type Seat = (Digest, u32);

/// The newest of each seat.
#[derive(Default)]
pub(crate) struct Receipts(watch::Sender<SavedReceipts>);

#[derive(Default)]
struct SavedReceipts {
    by_seat: BTreeMap<Seat, FilerReceipt>,
    oldest_first: VecDeque<Seat>,
    /// When each was gathered that has yet to be given out.
    ungiven: BTreeMap<Seat, Instant>,
    confirmations: BTreeMap<Seat, Attested<Confirmed>>,
}

impl SavedReceipts {
    fn get(&self, seat: Seat, count: u8) -> Option<&FilerReceipt> {
        self.by_seat.get(&seat).filter(|receipt| receipt.statement.seat.count >= count)
    }
}

impl Receipts {
    pub fn add(&self, receipts: Vec<FilerReceipt>) {
        for new in receipts {
            let seat = (new.statement.proposal, new.statement.position);
            self.0.send_modify(|kept| {
                kept.ungiven.insert(seat, Instant::now());
                if kept.by_seat.insert(seat, new).is_none() {
                    kept.oldest_first.push_back(seat);
                }
                if kept.oldest_first.len() > KEPT {
                    let oldest = kept.oldest_first.pop_front().expect("there are many");
                    kept.by_seat.remove(&oldest);
                    kept.ungiven.remove(&oldest);
                    kept.confirmations.remove(&oldest);
                }
            });
        }
    }

    /// Keeps each for as long as its seat's receipt.
    pub fn confirm(&self, confirmations: Vec<Attested<Confirmed>>) {
        for new in confirmations {
            let seat = (new.statement.proposal, new.statement.position);
            self.0.send_modify(|kept| {
                kept.confirmations.extend(kept.by_seat.contains_key(&seat).then_some((seat, new)));
            });
        }
    }

    /// A quorum's signatures on this, if they are here within the wait.
    pub async fn confirmation(
        &self,
        claim: Confirmed,
        wait: Duration,
    ) -> Option<Attested<Confirmed>> {
        let seat = (claim.proposal, claim.position);
        let is_here = |kept: &SavedReceipts| {
            kept.confirmations.get(&seat).is_some_and(|it| it.statement == claim)
        };
        let mut changes = self.0.subscribe();
        let kept = tokio::time::timeout(wait, changes.wait_for(is_here)).await.ok()?.ok()?;
        kept.confirmations.get(&seat).cloned()
    }

    /// The receipt of a seat's book of this count or a later one.
    pub fn of_any_age(&self, seat: Seat, count: u8) -> Option<FilerReceipt> {
        self.0.borrow().get(seat, count).cloned()
    }

    /// The same, if it has just been gathered or is within the wait. No later call gives that again.
    pub async fn take_fresh(&self, seat: Seat, count: u8, wait: Duration) -> Option<FilerReceipt> {
        let is_here = |kept: &SavedReceipts| {
            kept.get(seat, count)
                .and(kept.ungiven.get(&seat))
                .is_some_and(|at| at.elapsed() < FRESH)
        };
        let mut changes = self.0.subscribe();
        drop(tokio::time::timeout(wait, changes.wait_for(is_here)).await.ok()?.ok()?);
        self.0.send_if_modified(|kept| {
            kept.ungiven.remove(&seat);
            false
        });
        self.of_any_age(seat, count)
    }
}
