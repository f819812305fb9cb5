//! Raising this bank's *floor*: a blank record, below whose serial every party drops and refuses its pieces.
//!
//! That ends what its retired keys can sign, and clears away its blanks. The bank first signs its other records
//! again, which needs no recovery key, and writes the floor once a quorum has stored those. The store shows
//! whether a floor is due, so a node that restarts begins again.
//!
//! A floor erases what the bank does not know of. So it hears more peers first than it needs to catch up.
//! Its copies have a floor of their own, which waits until its disk has had room for them all.

use super::{
    own::RecordMaker,
    piece::{Bucket, COPIES_FLOOR, FLOOR, Head, Kind},
    signers::Signers,
    store::Store,
};
use crate::{
    Verdict,
    avss::Posted,
    context::{cx::Cx, waits::Wait},
    results::Results,
};
use bytes::Bytes;
use std::{collections::BTreeSet, time::Duration};
use tidewater_base::{Digest, PartySet, Roster, codec};

/// The pieces that one turn signs, unless a record has more.
const PER_TURN: u32 = 16;
/// No sealed link key is longer, even to the most recovery keys.
const MAX_LINK_KEY: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Raising {
    /// When it stops waiting for the peers that it can do without.
    patience: Option<Duration>,
    has_warned: bool,
    pass: Option<FloorPass>,
}

struct FloorPass {
    floor: u64,
    /// Whether all of the bank's copies are among the records.
    has_copies: bool,
    /// The records yet to be signed again. What a retired key adds meanwhile is not among them.
    left: Vec<(Bucket, Kind)>,
    /// Where the lane ended after the last of them.
    end: u64,
}

impl Raising {
    /// The party must be current, and have blanked what its results leave no use for. It has all that the
    /// `heard` peers hold.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        (own, store): (&mut RecordMaker, &mut Store),
        (signers, heard): (&Signers, PartySet),
        results: &Results,
    ) {
        let is_due = store.own_floor(FLOOR) < own.serials.0
            || store.own_floor(COPIES_FLOOR) < own.serials.0 && !store.lacks_own_copies()
            || store.own_usage().has_many_blanks();
        if self.pass.is_none() && is_due && self.has_heard_enough(cx, signers, heard) {
            let floor = own.next_serial(cx, store);
            own.coming_floor = floor;
            let heads = store.own_from(Bucket::default());
            let left = heads.map(|head| (head.name.bucket, head.name.kind)).collect();
            // Only a thief of the present key can have used up its serials.
            self.pass = (floor > store.own_floor(FLOOR) && floor < own.serials.1)
                .then(|| FloorPass { floor, has_copies: true, left, end: own.lanes.position() });
        }
        let Some(pass) = &mut self.pass else { return };
        pass.has_copies &= !store.lacks_own_copies();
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
            if is_genuine(&head, &whole, signers, results.whole_rosters()) {
                own.write(cx, store, (bucket, kind, head.stamp), whole);
                pass.end = own.lanes.position();
            }
            signed += head.count;
            if signed >= PER_TURN {
                return cx.again();
            }
        }
        if own.lanes.holders_up_to(pass.end) + 1 >= cx.committee.quorum() {
            let mut raise = |kind| {
                let record = (Bucket::ORDERS, kind, Digest::default());
                own.write_as(cx, store, record, pass.floor, Bytes::new());
            };
            raise(FLOOR);
            if pass.has_copies {
                raise(COPIES_FLOOR);
                tracing::info!("this bank's records are all under its present key");
            } else {
                tracing::warn!("this node needs more disk to sign its copies of old results again");
            }
            // A peer may have had no room for some until now.
            own.lanes.invite_all();
            own.offer_again();
            *self = Self::default();
            cx.again();
        }
    }

    fn has_heard_enough(&mut self, cx: &mut Cx, signers: &Signers, heard: PartySet) -> bool {
        let unheard = cx.others() - heard;
        let until = *self.patience.get_or_insert(cx.now() + cx.wait(Wait::Floor));
        if !unheard.is_empty() && cx.now() < until {
            cx.wake_at(until);
            return false;
        }
        let cards = cx.identity.roster.cards();
        let unheard = BTreeSet::from_iter(unheard.iter().map(|peer| cards[peer].name.as_str()));
        let is_enough = can_do_without(&unheard, signers);
        if !is_enough && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                ?unheard,
                "this bank signs its records again only once more members answer"
            );
        }
        is_enough
    }
}

/// Whether the other peers are sure to have all that a quorum of any roster has stored.
///
/// Up to t newcomers get all that as they catch up. More can catch up from each other, so after such a change
/// the earlier roster's members may be the only holders, and those that have left count as unheard.
pub(super) fn can_do_without(unheard: &BTreeSet<&str>, signers: &Signers) -> bool {
    fn names(roster: &Roster) -> BTreeSet<&str> {
        roster.cards().iter().map(|card| card.name.as_str()).collect()
    }
    let rosters = signers.lineage();
    let present = rosters.last().map(|it| names(it)).unwrap_or_default();
    rosters.iter().enumerate().all(|(at, roster)| {
        let (members, t) = (names(roster), roster.committee().t());
        let silent = members.intersection(unheard).count();
        let newcomers = rosters.get(at + 1).map_or(0, |it| names(it).difference(&members).count());
        let gone = if newcomers > t { members.difference(&present).count() } else { 0 };
        silent == 0 || silent + gone <= t
    })
}

/// False for a record that only a thief of the bank's key can have made, and that no discard would ever reach.
/// The `ended` rosters come with all their verdicts.
pub(super) fn is_genuine<'a>(
    head: &Head,
    whole: &[u8],
    signers: &Signers,
    mut ended: impl Iterator<Item = (Digest, &'a [Verdict])>,
) -> bool {
    let (bucket, is_known) = (head.name.bucket, |id| signers.may_have_served(id));
    match head.name.kind {
        FLOOR | COPIES_FLOOR => false,
        Kind::Order(_) | Kind::Reader(_) | Kind::Terms(_) => bucket == Bucket::ORDERS,
        Kind::LinkKey(roster) => {
            bucket == Bucket::ORDERS && is_known(roster) && whole.len() <= MAX_LINK_KEY
        }
        Kind::Receipt(input) if head.stamp == input => codec::decode::<Posted>(whole).is_some(),
        Kind::Receipt(_) => signers.of_receipt(whole).is_some_and(|it| it.head.name == head.name),
        Kind::Result(sequence) | Kind::Copy(sequence) => {
            match ended.find(|it| it.0 == bucket.roster) {
                Some((roster, verdicts)) => (verdicts.get(sequence as usize))
                    .is_some_and(|verdict| Bucket::of(roster, &verdict.session) == bucket),
                None => is_known(bucket.roster),
            }
        }
        Kind::Opening(_)
        | Kind::Groups(_)
        | Kind::Cells(_)
        | Kind::LastCells(_)
        | Kind::Discard
        | Kind::Rows
        | Kind::Note(_) => is_known(bucket.roster),
    }
}
