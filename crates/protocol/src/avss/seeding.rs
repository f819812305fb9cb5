//! Whom a dealer seeds. An unseeded party that does not ack costs a dispersal: two more trips
//! through the log, and up to three times its Δ. So the seeds go to those least likely to ack.
//!
//! Those are first the silent, the late, the restless and the suspects, and then the eighth of all parties
//! that are furthest behind with their own dealings. A carrier tells filers to seed the farthest next.

use super::{Slot, state::awaited_in_vain};
use crate::{
    DealingId,
    context::{cx::Cx, ranking::Ties},
    ledger::{Dealing, Session},
};
use std::cmp::Reverse;
use tidewater_base::{Committee, Party, PartySet};
use tidewater_sharing::dealing::Shape;

/// One party in this many is seeded for being behind with its own dealings. If more were, all dealers
/// would load the same few receivers.
const TRAILING_ONE_IN: usize = 8;

/// What the newest dealings of a session say about who acks.
#[derive(Clone, Copy, Default)]
pub(crate) struct Holdouts {
    /// The parties that have acked none. Even a slow party acks where it is seeded.
    pub silent: PartySet,
    /// More than t dealers, so an honest one, have waited for their acks in vain.
    slow: PartySet,
    /// The parties that are furthest behind with their own dealings. That shows a slow machine
    /// before any ack is missed, and every dealing that does not seed it would wait for it.
    trailing: PartySet,
}

impl Holdouts {
    pub fn of(session: &Session, committee: Committee) -> Self {
        let mut ackers = PartySet::default();
        let mut has_quorum = false;
        let acked = session.avss.dealings.values().rev().filter(|d| d.acks.len() > committee.t());
        let newest = acked.take(2 * committee.n);
        for dealing in newest.clone() {
            ackers = ackers | dealing.acks;
            has_quorum |= dealing.acks.len() >= committee.quorum();
        }
        Self {
            silent: if has_quorum { committee.all() - ackers } else { PartySet::default() },
            // Dealers give up on older dealings first, so the newest may not show it yet.
            slow: awaited_in_vain(newest.chain(session.recent_dealings()), committee),
            trailing: trailing(session, committee),
        }
    }

    pub fn all(self) -> PartySet {
        self.silent | self.slow
    }

    /// The same, with the banks that have yet to approve the session among the trailing. A long book's seeds are
    /// chosen just after that opens, when nothing else shows a slow machine yet.
    pub(super) fn with_unapproved(self, cx: &Cx, session: &Session) -> Self {
        let banks = cx.identity.roster.cards().iter().enumerate();
        let unapproved = banks
            .filter(|(_, card)| cx.ledger.approval_of(&card.name, &session.terms.name).is_none());
        Self { trailing: self.trailing | unapproved.map(|(party, _)| party).collect(), ..self }
    }

    /// Seeded parties leave no such signs, so those that were found slow are remembered.
    pub fn remember(self, cx: &mut Cx) {
        let reputation = &mut cx.io.reputation;
        let new = self.slow.iter().filter(|party| reputation.missed_acks(*party) == 0).collect();
        reputation.note_missed_acks(cx.disk, new);
    }
}

/// The few parties that have posted the fewest of the open dealings, and their newest last.
fn trailing(session: &Session, committee: Committee) -> PartySet {
    let mut progress: Vec<_> =
        (0..committee.n).map(|party| (0, Reverse(DealingId(0)), party)).collect();
    let is_own = |it: &&Dealing| matches!(it.slot(), Slot::Input(_) | Slot::Lot(_));
    for dealing in session.recent_dealings().filter(is_own) {
        let (posted, newest, _) = &mut progress[dealing.dealer];
        *posted += 1;
        *newest = Reverse(dealing.id).min(*newest);
    }
    let (last, (next_posted, ..), _) = progress.select_nth_unstable(committee.n / TRAILING_ONE_IN);
    // While more than those have posted nothing, nothing tells them apart.
    last.iter().filter(|_| *next_posted > 0).map(|(_, _, party)| *party).collect()
}

/// Whom this party seeds in a dealing of its own. The `first` come before all others.
pub(super) fn choose(cx: &Cx, shape: &Shape, first: PartySet, holdouts: Holdouts) -> PartySet {
    let mut parties = ranked(cx, holdouts, Ties::Lottery(cx.lottery(&shape.context)));
    parties.retain(|party| !first.contains(*party));
    first.iter().chain(parties).take(shape.seeded_count(cx.committee)).collect()
}

/// Whom filers had best seed. A book waits for every unseeded member's ack, so the far ones are seeded.
pub(crate) fn for_filers(cx: &Cx, holdouts: Holdouts) -> PartySet {
    let parties = ranked(cx, holdouts, Ties::Nearest);
    parties.into_iter().take(cx.committee.t()).collect()
}

/// The other parties, from the least likely to ack.
fn ranked(cx: &Cx, holdouts: Holdouts, ties: Ties) -> Vec<Party> {
    let reputation = &cx.io.reputation;
    // One that has just died still has its link. But a session opens while the log is busy.
    let silent = cx.silent();
    let laggards = holdouts.all() | cx.links.behind_in_log | cx.restless();
    let against = |party| {
        let is_rationed = reputation.rationed().contains(party);
        (
            laggards.contains(party),
            reputation.missed_acks(party),
            silent.contains(party),
            is_rationed,
            cx.ledger.record.late_kings.contains(party),
            holdouts.trailing.contains(party),
        )
    };
    let mut parties = cx.ranked(cx.others(), against, ties);
    parties.reverse();
    parties
}
