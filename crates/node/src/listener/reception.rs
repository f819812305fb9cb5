//! What the listener's handlers share.

use super::{
    at_hand::AtHand,
    ended::Ended,
    nights::{Night, Nights, refresh},
    places::{Place, Places, Transfer},
    rations::{Costly, Rations, UNKNOWN_TERMS},
    results::Readable,
};
use crate::{
    accept::Caller,
    api::{Code, Problem},
    hub::Hub,
    known_readers::KnownReaders,
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};
use tidewater_protocol::filers::Barred;
use tokio::sync::{Semaphore, watch};

const REFRESH: Duration = Duration::from_millis(250);

pub(super) struct Reception {
    pub hub: Arc<Hub>,
    /// The `host:port` that passes must name.
    pub address: String,
    pub spool_bytes: u64,
    pub nights: watch::Sender<Arc<Nights>>,
    pub ended: Ended,
    pub readers: watch::Sender<KnownReaders>,
    pub results: AtHand<Readable>,
    pub rations: Rations,
    /// For each publisher, the task that [refreshes](crate::publications::refresh) the ledger after its last publication.
    pub echoes: std::sync::Mutex<std::collections::BTreeMap<PublicKey, tokio::task::AbortHandle>>,
    /// Lets each publisher send one publication at a time, which bounds their memory.
    pub publishers:
        std::sync::Mutex<std::collections::HashMap<PublicKey, Arc<tokio::sync::Mutex<()>>>>,
    pub uploads: Places,
    pub downloads: Places,
    /// Any one member can name who may fetch copies, so those take no other's place.
    pub copies: Places,
    /// The requests that wait for a fold.
    pub waiters: Semaphore,
}

impl Reception {
    /// Whether this is an outsider's key. It reads no disk, as any stranger can ask.
    pub fn admits(&self, key: &PublicKey) -> bool {
        self.nights.borrow().knows(key)
            || self.readers.borrow().keys.contains(key)
            || self.hub.view().published_by(*key).next().is_some()
    }
}

/// An outsider that has shown its pass.
#[derive(Clone)]
pub(super) struct Guest {
    pub desk: Arc<Reception>,
    pub key: PublicKey,
    pub caller: Caller,
}

/// Keeps the nights current.
pub(super) async fn keep(desk: Arc<Reception>) {
    loop {
        let known = desk.nights.borrow().clone();
        if let Ok(nights) = refresh(desk.hub.clone(), known).await {
            desk.rations.tidy(|proposal| {
                nights.all.contains_key(proposal)
                    || *proposal == UNKNOWN_TERMS
                    || desk.ended.has(*proposal)
                    || desk.results.any(|it| it.certificate.statement.proposal == *proposal)
            });
            desk.nights.send_replace(nights.into());
        }
        tokio::time::sleep(REFRESH).await;
    }
}

impl Guest {
    /// A session in the ledger whose register has this filer, and its position there. Why there is none,
    /// the filer learns from its standing.
    pub fn night(&self, proposal: Digest) -> Result<(Night, u32), Problem> {
        let nights = self.desk.nights.borrow();
        let night = nights.all.get(&proposal).cloned();
        let seat = night.as_ref().and_then(|night| night.seats.get(&self.key).copied());
        let unknown =
            || Problem::new(Code::Unavailable, "this member has no such open night of yours");
        night.zip(seat).ok_or_else(unknown)
    }

    /// A place to move this many bytes in. All transfers of that kind must fit into `room`.
    pub fn place(
        &self,
        proposal: Digest,
        what: Costly,
        len: u64,
        room: u64,
    ) -> Result<Place, Problem> {
        let Self { desk, key, caller } = self;
        let places = match what {
            Costly::Proposal | Costly::Outcome | Costly::Part => &desk.downloads,
            Costly::Copy(_) => &desk.copies,
            Costly::Upload(_) => &desk.uploads,
        };
        let now = Instant::now();
        desk.rations.spend(proposal, *key, what, now, |tally| {
            places.take(Transfer::new(*key, tally, len, now), caller, room)
        })
    }
}

pub(super) fn refusal(barred: Barred) -> Problem {
    let is_final = !matches!(barred, Barred::Taken(_) | Barred::Stale | Barred::WrongUndo);
    Problem::new(if is_final { Code::Closed } else { Code::Conflict }, barred)
}
