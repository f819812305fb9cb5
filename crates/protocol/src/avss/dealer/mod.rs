//! Dealing: this party's input and its part of each lot.

mod input;
mod long;
mod pieces;
mod precedence;
mod serve;

use super::{
    Motion, Slot,
    chase::Chase,
    pacing::Pacing,
    seeding::{self, Holdouts},
};
use crate::{
    DealingId, Halt, LotId, Purpose,
    context::{chores::ChoreResult, cx::Cx},
    ledger::{Lot, LotUse, Session},
    member::filing::Filings,
    member::portion::LotRoom,
    require,
};
use bytes::Bytes;
use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tidewater_algebra::ring::Column;
use tidewater_base::{Digest, Identity, Party, PartySet, Revision, codec};
use tidewater_program::Plan;
use tidewater_sharing::{
    dealing::{self, Header, PieceMaker, Shape},
    pad,
};

/// A dealing that this incarnation made.
struct Draft {
    purpose: Purpose,
    header: Header,
    /// The header as it is served.
    encoded: Bytes,
    header_digest: Digest,
    /// An input's revision, and the digest of its label.
    book: (Revision, Digest),
    /// The Δ of each party that has not acked, or its list if the book is long.
    deltas: BTreeMap<Party, Bytes>,
    /// Likewise their slips, until it is proven.
    slips: BTreeMap<Party, Bytes>,
    /// The parties that have been sent their Δ. A lot's may be dropped after that, and dealt again.
    served: Cell<PartySet>,
    phase: DraftPhase,
}

enum DraftPhase {
    /// The log has yet to name it.
    Posting,
    Chasing(DealingId, Chase),
    /// The dealing is complete. An input's Δ are kept for the slow, as they are dear to compute
    /// again.
    Complete,
}

/// An input that is being dealt.
struct Unfinished {
    purpose: Purpose,
    book: (Revision, Digest),
    dealt: ChoreResult<Option<Dealt>>,
    since: Duration,
    /// When it is late, once enough other banks have shown how long a book takes.
    due: Option<Duration>,
}

/// An input that is dealt.
struct Dealt {
    /// The dealing itself. That of a long book has lists in place of its Δ.
    dealing: dealing::Dealing,
    slips: BTreeMap<Party, Bytes>,
    /// What computes the pieces of a long book.
    maker: Option<PieceMaker>,
}

/// What the pieces of this bank's newest long book are computed from.
struct LongBook {
    /// The digest of its header.
    header: Digest,
    maker: Arc<PieceMaker>,
    /// The lists that the header names. After a restart each is computed when its party first asks.
    lists: BTreeMap<Party, Bytes>,
    /// The parties that have been sent a piece since the last turn.
    pulling: PartySet,
    orders: pieces::PieceOrders,
}

impl LongBook {
    fn new(header: Digest, maker: PieceMaker, lists: BTreeMap<Party, Bytes>) -> Self {
        let (pulling, orders) = Default::default();
        Self { header, maker: Arc::new(maker), lists, pulling, orders }
    }
}

#[derive(Default)]
pub(crate) struct Dealer {
    drafts: BTreeMap<Slot, Draft>,
    unfinished: Option<Unfinished>,
    /// This bank's newest book, if it is long. It outlasts its draft, for parties that lose their disks.
    long: Option<LongBook>,
    /// The lots in which the log has a dealing of this party's that it cannot make again.
    disowned: BTreeSet<LotId>,
    /// Whether this party has had a turn in the session.
    has_begun: bool,
    pacing: Pacing,
    precedence: precedence::Precedence,
    /// Whether it leaves new lots of stock to the others.
    pub stands_back: bool,
    /// The lots that it deals for.
    pub room: LotRoom,
    /// Whether it deals no lot at all for now.
    pub is_paused: bool,
    /// What a faulty processor does to each dealing for a lot.
    #[cfg(test)]
    pub fault: Option<fn(&mut dealing::Dealing)>,
}

impl Dealer {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        own: Option<(&Plan, &mut Filings)>,
        holdouts: Holdouts,
    ) {
        if cx.ledger.record.convicts.contains_key(&cx.me) {
            return self.drafts.clear();
        }
        if cx.changed {
            self.drafts.retain(|_, draft| draft.follow_ledger(cx, session));
        }
        // The first turn asks the other dealers for shares, and those requests must not wait for a
        // dealing's computation.
        if !self.has_begun {
            self.has_begun = true;
            return cx.again();
        }
        // A short book takes as much memory as three lots' Δ, and is dearer to compute again.
        let has_book = self.unfinished.is_some()
            || self.drafts.keys().any(|slot| matches!(slot, Slot::Input(_)));
        if has_book && self.unacked_bytes() >= cx.limits.lot_bytes / 2 {
            self.drafts.values_mut().for_each(Draft::drop_served);
        }
        // One dealing a turn, so that the first is on its way while the next is computed.
        let dealt_input =
            own.and_then(|(plan, filings)| self.deal_input(cx, session, plan, filings, holdouts));
        let dealt = dealt_input.or_else(|| self.deal_lot(cx, session, holdouts));
        if dealt.is_some() {
            cx.again();
        }
        for draft in self.drafts.values_mut() {
            match &mut draft.phase {
                DraftPhase::Posting
                    if matches!(draft.purpose, Purpose::Input { .. })
                        && !(cx.ledger.has_disk_for_book(cx.committee, session)
                            && session.has_place_for_input(cx.committee, cx.limits, cx.me)) => {}
                DraftPhase::Posting => {
                    let purpose = draft.purpose;
                    let seeded = draft.header.seeded;
                    let header = draft.header_digest;
                    let (revision, label) = draft.book;
                    cx.motion(session, Motion::Deal { purpose, seeded, header, label, revision });
                }
                DraftPhase::Chasing(id, chase) => {
                    let dealing = &session.avss.dealings[id];
                    let identity = cx.identity;
                    let served = draft.served.get();
                    let is_lot = matches!(draft.purpose, Purpose::Lot { .. });
                    let redeal = |party| {
                        redeal_lot(identity, session, dealing.purpose, &draft.header, party)
                    };
                    let mut long = self.long.as_mut().filter(|book| book.header == dealing.header);
                    if let Some(book) = &mut long {
                        let pulling =
                            std::mem::take(&mut book.pulling) | book.orders.kept_waiting();
                        chase.note_pulls(cx.now(), pulling);
                    }
                    let maker = long.map(|book| &*book.maker);
                    let delta_of = |party| match (maker, draft.deltas.get(&party)) {
                        (Some(maker), _) => Some(maker.delta(party)),
                        (None, Some(delta)) => Some(delta.clone()),
                        (None, None) => (is_lot && served.contains(party)).then(|| redeal(party)),
                    };
                    let chased =
                        chase.advance(cx, session, dealing, &draft.header, &delta_of, holdouts);
                    if chased.is_err() {
                        cx.halt(Halt::UnsoundDealing);
                    }
                }
                DraftPhase::Complete => {}
            }
        }
    }

    /// Deals for a lot, or deals again what an earlier incarnation left incomplete.
    fn deal_lot(&mut self, cx: &mut Cx, session: &Session, holdouts: Holdouts) -> Option<()> {
        let is_due = |lot: &&Lot| {
            let slot = Slot::Lot(lot.id);
            let is_open = match session.dealing_in(slot, cx.me) {
                Some(posted) => !posted.complete && !self.disowned.contains(&lot.id),
                None if self.stands_back && matches!(lot.usage, LotUse::Stock(_)) => false,
                None => session.is_next(slot, cx.me),
            };
            is_open && !self.drafts.contains_key(&slot)
        };
        require(!self.is_paused)?;
        let lots = session.recent_lots().filter(|lot| self.room.takes(lot));
        let due = Vec::from_iter(lots.filter(is_due).map(|lot| lot.id));
        // Every filer waits for the next fold's mask. One for keys is so short that it delays no stock.
        let lot = match due.iter().copied().find(|lot| session.masks_keys(*lot)) {
            Some(mask) => mask,
            None => due.first().copied().filter(|_| self.has_room(cx, session))?,
        };
        let posted = session.dealing_in(Slot::Lot(lot), cx.me);
        let nonce = *cx.fresh("tidewater 1 lot nonce", &lot).expose().first_chunk()?;
        let purpose = posted.map_or(Purpose::Lot { lot, nonce }, |posted| posted.purpose);
        let shape = session.shape(cx.me, purpose);
        let first = session.preprocessing.lots[&lot].seeded_by(cx.me);
        let seeded =
            posted.map_or_else(|| seeding::choose(cx, &shape, first, holdouts), |it| it.seeded);
        let seed = lot_seed(cx.identity, &shape);
        let secrets = lot_secrets(cx.identity, session, purpose, seeded);
        let dealt = dealing::deal(&cx.identity.roster, &shape, seeded, seed, secrets);
        #[cfg(test)]
        let dealt = self.fault.iter().fold(dealt, |mut dealt, fault| {
            fault(&mut dealt);
            dealt
        });
        if posted.is_some_and(|posted| posted.header != dealt.header.digest()) {
            self.disowned.insert(lot);
        } else if !dealing::is_sound(&cx.identity.roster, &shape, seed, &dealt) {
            // Bad shares would convict this bank until the next roster.
            cx.halt(Halt::UnsoundDealing);
            return None;
        } else {
            let sent = dealt.deltas.iter().filter(|(party, _)| **party != cx.me);
            self.pacing.note(cx, sent.map(|(_, delta)| delta.len()).sum());
            self.add_draft(cx, session, purpose, Default::default(), dealt, BTreeMap::new());
        }
        Some(())
    }

    /// Whether its memory and its uplink can take another lot.
    fn has_room(&mut self, cx: &mut Cx, session: &Session) -> bool {
        // This bounds the dealer's memory when acks are slow.
        let most = cx.limits.lots_at_once as u64 * cx.limits.lot_bytes;
        // An ack is two trips through the log away, and a cold evaluation waits for every lot. So
        // there the dealer makes room, at the risk of computing some Δ twice.
        if session.terms.cold && self.unacked_bytes() >= most {
            self.drafts.values_mut().for_each(Draft::drop_served);
        }
        self.unacked_bytes() < most && self.pacing.has_room(cx) && cx.may_step()
    }

    /// What it holds of its dealings of lots.
    fn unacked_bytes(&self) -> u64 {
        let open =
            self.drafts.values().filter(|draft| matches!(draft.purpose, Purpose::Lot { .. }));
        open.flat_map(|draft| draft.deltas.values()).map(|delta| delta.len() as u64).sum()
    }

    fn add_draft(
        &mut self,
        cx: &Cx,
        session: &Session,
        purpose: Purpose,
        book: (Revision, Digest),
        dealt: dealing::Dealing,
        slips: BTreeMap<Party, Bytes>,
    ) {
        let dealing::Dealing { header, deltas, .. } = dealt;
        let encoded = codec::encode(&header).into();
        let header_digest = header.digest();
        let served = Cell::default();
        let mut draft = Draft {
            purpose,
            header,
            encoded,
            header_digest,
            book,
            deltas,
            slips,
            served,
            phase: DraftPhase::Posting,
        };
        draft.follow_ledger(cx, session);
        self.drafts.insert(purpose.slot(), draft);
    }
}

impl Draft {
    /// Drops the Δ that have been sent, unless they are an input's.
    fn drop_served(&mut self) {
        if matches!(self.purpose, Purpose::Lot { .. }) {
            self.deltas.retain(|party, _| !self.served.get().contains(*party));
        }
    }

    /// Moves it to the phase that the ledger shows, and says whether it is still of use.
    fn follow_ledger(&mut self, cx: &Cx, session: &Session) -> bool {
        let slot = self.purpose.slot();
        let posted =
            session.dealing_in(slot, cx.me).filter(|posted| posted.header == self.header_digest);
        let Some(dealing) = posted else {
            return matches!(self.phase, DraftPhase::Posting)
                && session.takes_dealing(cx.me, self.purpose, self.book.0);
        };
        self.deltas.retain(|party, _| !dealing.acks.contains(*party));
        self.slips.retain(|party, _| !dealing.proven && !dealing.acks.contains(*party));
        if dealing.complete {
            self.phase = DraftPhase::Complete;
            self.deltas.retain(|party, _| cx.io.reachable.contains(*party));
            return matches!(slot, Slot::Input(_)) && !self.deltas.is_empty();
        }
        if !matches!(self.phase, DraftPhase::Chasing(id, _) if id == dealing.id) {
            self.phase =
                DraftPhase::Chasing(dealing.id, Chase::new(cx, &session.shape_of(dealing)));
        }
        true
    }
}

/// One party's Δ of this party's dealing for a lot.
fn redeal_lot(
    identity: &Identity,
    session: &Session,
    purpose: Purpose,
    header: &Header,
    party: Party,
) -> Bytes {
    let shape = session.shape(identity.me, purpose);
    let secrets = lot_secrets(identity, session, purpose, header.seeded);
    dealing::redeal(&identity.roster, &shape, header, lot_seed(identity, &shape), secrets, party)
}

/// This party's secrets for a lot, unless they are random: its stream for a reader.
fn lot_secrets(
    identity: &Identity,
    session: &Session,
    purpose: Purpose,
    seeded: PartySet,
) -> Option<Vec<Column>> {
    let Purpose::Lot { lot, .. } = purpose else { return None };
    let reader = session.reader_of(&session.preprocessing.lots[&lot])?;
    let shape = session.shape(identity.me, purpose);
    Some(pad::stream(&identity.roster, &shape, seeded, lot_seed(identity, &shape), reader))
}

/// A lot's dealing follows from the long-term secret and the logged nonce, so it survives the disk.
pub(crate) fn lot_seed(identity: &Identity, shape: &Shape) -> [u8; 32] {
    identity.secrets.derive("tidewater 1 lot dealing", &shape.context)
}
