//! What the engine has lately gathered for filers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tidewater_base::{Digest, PublicKey};
use tidewater_protocol::{
    Attested,
    filers::{Agenda, Confirmation, FilerReceipt},
};
use tokio::sync::watch;

/// One that has made way is gathered again if its filer asks.
const KEPT: usize = 4096;

/// A proposal, and a position in its register.
type Seat = (Digest, u32);

#[derive(Default)]
pub(crate) struct Receipts {
    pub filed: Newest<Seat, FilerReceipt>,
    pub confirmed: Newest<Seat, Confirmation>,
    pub agendas: Newest<PublicKey, Attested<Agenda>>,
}

/// The newest statement of one kind for each seat or key.
pub(crate) struct Newest<Whose, T>(watch::Sender<Kept<Whose, T>>);

struct Kept<Whose, T> {
    by_filer: BTreeMap<Whose, T>,
    oldest_first: VecDeque<Whose>,
}

impl Receipts {
    pub fn add(
        &self,
        receipts: Vec<FilerReceipt>,
        confirmations: Vec<Confirmation>,
        agendas: Vec<Attested<Agenda>>,
    ) {
        for new in agendas {
            self.agendas.add(new.statement.filer, new);
        }
        for new in receipts {
            self.filed.add((new.statement.proposal, new.statement.position), new);
        }
        for new in confirmations {
            self.confirmed.add((new.statement.proposal, new.statement.position), new);
        }
    }
}

impl<Whose, T> Default for Newest<Whose, T> {
    fn default() -> Self {
        Self(watch::Sender::new(Kept { by_filer: BTreeMap::new(), oldest_first: VecDeque::new() }))
    }
}

impl<Whose: Copy + Ord, T: Clone> Newest<Whose, T> {
    fn add(&self, whose: Whose, new: T) {
        self.0.send_modify(|kept| {
            let earlier = kept.by_filer.insert(whose, new);
            if earlier.is_none() {
                kept.oldest_first.push_back(whose);
            }
            if kept.oldest_first.len() > KEPT {
                let oldest = kept.oldest_first.pop_front().expect("there are many");
                kept.by_filer.remove(&oldest);
            }
        });
    }

    /// A filer's statement, if one that fits is here within the wait.
    pub async fn wait(&self, whose: Whose, fits: impl Fn(&T) -> bool, wait: Duration) -> Option<T> {
        let is_here = |kept: &Kept<Whose, T>| kept.by_filer.get(&whose).is_some_and(&fits);
        let mut changes = self.0.subscribe();
        let kept = tokio::time::timeout(wait, changes.wait_for(is_here)).await.ok()?.ok()?;
        kept.by_filer.get(&whose).cloned()
    }
}
