//! The lasting state that an epoch starts from: keeping it, serving it, and fetching it.
//!
//! A member saves the state before it signs for it. At least 2t+1 members stay, so an honest signer
//! does. A party that lacks the state reads no commit, and so has not caught up.

use super::Request;
use crate::{
    EpochChange, Ledger,
    context::{cx::Cx, pursuit::Pursuit},
    ledger::Lasting,
};
use bytes::Bytes;
use tidewater_base::{Digest, Disk, Mendable, Raw, Roster, Table};
use tidewater_log::{Event, coin::Dealt};

/// Encoded states, by the fingerprints of the epochs that each lies between.
pub const STATES: Table<(Digest, Digest), Raw, Mendable> = Table::public("archive/lasting", 1);

/// The wait for an epoch's first state.
#[derive(Default)]
pub(crate) struct Start {
    /// What names the state, once the driver has told it.
    change: Option<EpochChange>,
    pursuit: Pursuit,
    /// The key that the state has for this epoch's log.
    pub coin: Option<Dealt>,
    /// What the log has said meanwhile. It stops when the engine is far behind, which bounds this.
    pub backlog: Vec<Event>,
}

/// Where the state that this roster starts from is kept, unless it starts from none.
fn key(roster: &Roster) -> Option<(Digest, Digest)> {
    roster.predecessor().map(|old| (old, roster.id()))
}

impl Start {
    /// The wait of a party whose roster follows an epoch.
    pub fn of(roster: &Roster) -> Option<Self> {
        key(roster).map(|_| Self::default())
    }

    /// Takes the certified change into this epoch. Returns the first ledger, if its state is on the disk.
    pub fn begin(
        &mut self,
        disk: &mut dyn Disk,
        roster: &Roster,
        change: EpochChange,
    ) -> Option<Ledger> {
        assert_eq!(change.successor, roster.id(), "the change is into another epoch");
        // The one after this epoch stays, as this party may have signed for it.
        for between in STATES.keys(disk) {
            if between.0 != roster.id() && between.1 != roster.id() {
                STATES.remove(disk, &between);
            }
        }
        let change = self.change.insert(change);
        let lasting = read(change, &Self::serve(disk, roster)?)?;
        Some(self.first_ledger(roster, lasting))
    }

    fn first_ledger(&mut self, roster: &Roster, mut lasting: Lasting) -> Ledger {
        self.coin = lasting.coin.take();
        Ledger::starting_from(roster, lasting)
    }

    /// Asks the other members for the state. Returns the first ledger once it is here.
    pub fn fetch(&mut self, cx: &mut Cx) -> Option<Ledger> {
        let (roster, change) = (&cx.identity.roster, self.change.as_ref()?);
        let check = |bytes: Bytes| Some((read(change, &bytes)?, bytes));
        let (holders, len) = (cx.committee.all(), change.state_bytes as usize);
        let (lasting, bytes) = self.pursuit.answer(cx, Request::State, holders, len, check)?;
        STATES.put_bytes(cx.disk, &key(roster)?, bytes);
        tracing::info!(bytes = len, "fetched the state that this epoch starts from");
        Some(self.first_ledger(roster, lasting))
    }

    /// The encoded state that this roster starts from, if it is here.
    pub fn serve(disk: &mut dyn Disk, roster: &Roster) -> Option<Bytes> {
        STATES.salvage_bytes(disk, &key(roster)?)
    }
}

/// Reads the state that a change names, if these bytes are that.
///
/// A bank that has left still has the state that its last roster began with, whose format may be too old to read.
/// It reads no log, so it does without the state, as it does after a lost disk.
fn read(change: &EpochChange, state: &[u8]) -> Option<Lasting> {
    (!Lasting::is_too_old(state) && Lasting::digest_of(state) == change.state).then(|| {
        Lasting::decode(state).expect(
            "an honest member signed for the state, so only a newer release can have made it unreadable",
        )
    })
}

#[cfg(test)]
tidewater_golden::pin!(raw(STATES));
