//! Raising this bank's *floor*: a blank record, below whose serial every party drops and refuses its pieces.
//!
//! That ends what its retired keys can sign, and clears away its blanks. The bank first signs its other records
//! again, which needs no recovery key, and writes the floor once a quorum has stored those. The store shows
//! whether a floor is due, so a node that restarts begins again.
//!
//! A floor erases what the bank does not know of. So it hears more peers first than it needs to catch up.

use super::{
    own::Own,
    piece::{Bucket, FLOOR, Head, Kind},
    signers::Signers,
    store::Store,
};
use crate::{
    avss::Posted,
    context::{cx::Cx, waits::Wait},
    results::Results,
};
use bytes::Bytes;
use std::time::Duration;
use tidewater_base::{Digest, PartySet, codec};

/// The pieces that one turn signs, unless a record has more.
const PER_TURN: u32 = 16;
/// No sealed link key is longer, even to the most recovery keys.
const MAX_LINK_KEY: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Raising {
    /// The peers that have given this party all that they held.
    heard: PartySet,
    /// When it stops waiting for the others.
    patience: Option<Duration>,
    pass: Option<Pass>,
}

struct Pass {
    floor: u64,
    /// The records yet to be signed again. What a retired key adds meanwhile is not among them.
    left: Vec<(Bucket, Kind)>,
    /// Where the lane ended after the last of them.
    end: u64,
}

impl Raising {
    pub fn hear(&mut self, peers: PartySet) {
        self.heard = self.heard | peers;
    }

    /// The party must be current, and have blanked what its results leave no use for.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        (own, store): (&mut Own, &mut Store),
        signers: &Signers,
        results: &Results,
    ) {
        let is_due = store.own_floor() < own.serials.0 || store.own_usage().has_many_blanks();
        if self.pass.is_none() && is_due && self.has_heard_enough(cx, signers) {
            let floor = own.serial_after(cx, store, store.highest_own_serial());
            own.coming_floor = floor;
            let heads = store.own_from(Bucket::default());
            let left = heads.map(|head| (head.name.bucket, head.name.kind)).collect();
            // Only a thief of the present key can have used up its serials.
            self.pass = (floor > store.own_floor() && floor < own.serials.1).then(|| Pass {
                floor,
                left,
                end: own.lanes.position(),
            });
        }
        let Some(pass) = &mut self.pass else { return };
        let mut signed = 0;
        while let Some((bucket, kind)) = pass.left.pop() {
            let head = store.own(bucket, kind).filter(|it| !kind.is_discarded(it.len));
            // No quorum ever had a record of which no peer has given all.
            let Some(&head) = head.filter(|it| store.is_whole(it)) else { continue };
            let Some(whole) = store.whole(cx.disk, &head) else {
                // It is damaged, and is fetched first.
                *self = Self::default();
                return cx.again();
            };
            if is_genuine(&head, &whole, signers, results) {
                own.write(cx, store, (bucket, kind, head.stamp), whole);
                pass.end = own.lanes.position();
            }
            signed += head.count;
            if signed >= PER_TURN {
                return cx.again();
            }
        }
        if own.lanes.holders_up_to(pass.end) + 1 >= cx.committee.quorum() {
            let record = (Bucket::ORDERS, FLOOR, Digest::default());
            own.write_as(cx, store, record, pass.floor, Bytes::new());
            // A peer may have had no room for some until now.
            own.lanes.invite_all();
            own.review();
            self.pass = None;
            cx.again();
            tracing::info!("this bank's records are all under its present key");
        }
    }

    fn has_heard_enough(&mut self, cx: &mut Cx, signers: &Signers) -> bool {
        let unheard = cx.others() - self.heard;
        let until = *self.patience.get_or_insert(cx.now() + cx.wait(Wait::Floor));
        if !unheard.is_empty() && cx.now() < until {
            cx.wake_at(until);
            return false;
        }
        // A consortium that has grown can do without all who held its earlier records.
        let cards = cx.identity.roster.cards();
        signers.rosters().all(|roster| {
            let was_in =
                |peer: &usize| roster.cards().iter().any(|it| it.name == cards[*peer].name);
            unheard.iter().filter(was_in).count() <= roster.committee().t()
        })
    }
}

/// False for a record that only a thief of the bank's key can have made, and that no discard would ever reach.
fn is_genuine(head: &Head, whole: &[u8], signers: &Signers, results: &Results) -> bool {
    let (bucket, is_known) = (head.name.bucket, |id| signers.rosters().any(|it| it.id() == id));
    match head.name.kind {
        FLOOR => false,
        Kind::Order(_) | Kind::Reader(_) => bucket == Bucket::ORDERS,
        Kind::LinkKey(roster) => {
            bucket == Bucket::ORDERS && is_known(roster) && whole.len() <= MAX_LINK_KEY
        }
        Kind::Receipt(input) if head.stamp == input => codec::decode::<Posted>(whole).is_some(),
        Kind::Receipt(_) => signers.of_receipt(whole).is_some_and(|it| it.head.name == head.name),
        Kind::Result(sequence) | Kind::Copy(sequence) => {
            match results.whole_rosters().find(|it| it.0 == bucket.roster) {
                Some((roster, verdicts)) => (verdicts.get(sequence as usize))
                    .is_some_and(|verdict| Bucket::of(roster, &verdict.session) == bucket),
                None => is_known(bucket.roster),
            }
        }
        Kind::Opening(_) | Kind::Groups(_) | Kind::Cells(_) | Kind::Rows | Kind::Note(_) => {
            is_known(bucket.roster)
        }
    }
}
