//! The headers of dealings. The log orders only their digests, and whoever acks a dealing keeps its
//! header for the others. So a dealing with a quorum of acks has t+1 honest keepers.
//!
//! A book's header travels as its docket. Nobody acks or judges a dealing whose header it has not
//! adopted, so this is the one gate that keeps a carrier from filing in another's name.

use super::Topic;
use crate::{
    DealingId, Offence, SessionId,
    context::{
        canvass::Canvass,
        cx::{Cx, one},
        storage::{PUBLIC, Shelf},
    },
    filers::Docket,
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Disk, PartySet, codec};
use tidewater_program::Plan;
use tidewater_sharing::dealing::{Header, Shape};

const SHELF: &str = "header";

pub(crate) struct Headers {
    pub(super) saved: Shelf<DealingId>,
    searches: BTreeMap<DealingId, Canvass>,
    /// Dealings whose header is not well formed. No honest party acks them.
    void: BTreeSet<DealingId>,
    /// The plan of a session with filers. No docket is sought or adopted without its register.
    pub plan: Option<Plan>,
}

impl Headers {
    pub fn open(disk: &mut dyn Disk, session: SessionId) -> Self {
        let saved = Shelf::open(disk, PUBLIC, session, SHELF);
        Self { saved, searches: BTreeMap::new(), void: BTreeSet::new(), plan: None }
    }

    /// Reads one saved header, without opening the rest.
    #[cfg(feature = "hooks")]
    pub fn load(disk: &mut dyn Disk, session: SessionId, dealing: DealingId) -> Option<Header> {
        header_in(&PUBLIC.get_bytes(disk, &((session.0, SHELF.into()), dealing.0))?)
    }

    pub fn retain(&mut self, disk: &mut dyn Disk, live: impl Fn(DealingId) -> bool) {
        self.saved.retain(disk, &live);
        self.searches.retain(|id, _| live(*id));
        self.void.retain(|id| live(*id));
    }

    pub fn has(&self, dealing: DealingId) -> bool {
        self.saved.has(dealing)
    }

    /// A saved header, which is well formed.
    pub fn get(&self, disk: &mut dyn Disk, dealing: DealingId) -> Option<Header> {
        self.saved.read(disk, dealing, |bytes| header_in(&bytes))
    }

    pub fn encoded(&self, disk: &mut dyn Disk, dealing: DealingId) -> Option<Bytes> {
        self.saved.get(disk, dealing)
    }

    /// Says whether `bytes` are the header that the log names, and saves it if it is well formed.
    pub fn adopt(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        bytes: Bytes,
    ) -> bool {
        let Some(header) = named_header(session, dealing, &bytes) else { return false };
        let register = self.plan.as_ref().map_or(&[][..], Plan::register);
        let is_entitled = !dealing.is_book() || session.filers.entry_of(dealing.id).is_in(register);
        let is_well_formed = header.is_well_formed(&cx.identity.roster, &session.shape_of(dealing));
        if is_entitled && header.seeded == dealing.seeded && is_well_formed {
            self.saved.put(cx.disk, dealing.id, bytes);
        } else {
            self.void.insert(dealing.id);
        }
        self.searches.remove(&dealing.id);
        true
    }

    /// Asks the dealer for a header, unless `dealer_is_asked` already, and in time its `keepers`.
    pub fn seek(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        keepers: PartySet,
        dealer_is_asked: bool,
    ) {
        let id = dealing.id;
        let dealer = one(dealing.dealer);
        if self.has(id) || self.void.contains(&id) || dealing.is_book() && self.plan.is_none() {
            return;
        }
        let mut peers = dealer;
        if !keepers.is_empty() {
            let search = self.searches.entry(id).or_insert_with(|| Canvass::starting_with(dealer));
            peers = search.peers(cx, keepers, 1);
        }
        if dealer_is_asked {
            peers = peers - dealer;
        }
        if peers.is_empty() {
            return;
        }
        let max_len = max_len(cx.committee, &session.shape_of(dealing));
        for (peer, bytes) in cx.gather_in(session, Topic::PostedHeader(id), peers, max_len) {
            let is_named = self.adopt(cx, session, dealing, bytes);
            if !is_named {
                let evidence =
                    format_args!("it served other bytes for the header {}", dealing.header);
                cx.accuse(peer, Offence::WrongData, evidence);
            }
            cx.again();
        }
    }
}

/// The most bytes of a header of this shape, or of its docket.
pub(super) fn max_len(committee: Committee, shape: &Shape) -> usize {
    shape.header_len(committee) + Docket::TAIL_BYTES
}

/// The header at the start of saved bytes.
fn header_in(saved: &[u8]) -> Option<Header> {
    codec::decode_prefix(saved).map(|(header, _)| header)
}

/// The header in `bytes`, if they are what the log names. It names no signature, so a docket with a
/// bad one is only other bytes, and another keeper may have the right ones.
fn named_header(session: &Session, dealing: &Dealing, bytes: &[u8]) -> Option<Header> {
    if !dealing.is_book() {
        return codec::decode::<Header>(bytes).filter(|found| found.digest() == dealing.header);
    }
    let docket = codec::decode::<Docket>(bytes)?;
    // One header draws all members' spots, so a cheat cannot fit a false proof to each in turn.
    let posted = docket.posted();
    let is_named = (posted.digest(), posted.header, docket.session)
        == (dealing.digest, dealing.header, session.id);
    (is_named && docket.is_signed(session.context)).then_some(docket.header)
}

#[cfg(test)]
tidewater_golden::pin!(format::<Header>("engine-header"));
