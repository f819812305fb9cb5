//! The delivered results of one roster that are not whole on this disk, and the search for them.
//!
//! Only the bank's own choice discards a result. One that is damaged, or that no peer would serve in
//! time, is sought for as long as it is missing: in passes, each of which asks the peers afresh.

use super::{
    expiry::Horizons,
    headway::{Headway, too_long},
    pads::save_own_rows,
};
use crate::{
    PastEpoch, Verdict,
    context::{
        cx::{Cx, Timer},
        pursuit::Pursuit,
        waits::Wait,
    },
    member::proposals::Proposals,
    results::archive::{
        EXPIRED, NEEDS_KEY, OUTCOMES, OWN_ROWS, PASSED_OVER, PROPOSALS, Place, TOO_LONG,
    },
    session::Request,
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk};

/// Why a result is sought.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    Damaged,
    PassedOver,
}

#[derive(Default)]
pub(super) struct Gaps {
    discarded: BTreeSet<u64>,
    wanted: BTreeMap<u64, Reason>,
    /// The results whose private outputs are still under their pads.
    padded: BTreeSet<u64>,
    /// The wanted ones that a peer has offered, and that this party has too little memory for.
    too_long: BTreeSet<u64>,
    pass: Pass,
    /// Whether the last pass ended with every peer saying that it has none of the wanted results.
    is_hopeless: bool,
}

/// One walk through the wanted results, from the oldest.
#[derive(Default)]
struct Pass {
    /// The results before this place have had their turn.
    from: u64,
    horizons: Horizons,
    outcome: Pursuit,
    rest: Timer,
}

impl Pass {
    fn turn_to(&mut self, sequence: u64) {
        self.from = sequence;
        self.horizons.move_on();
        (self.outcome, self.rest) = Default::default();
    }
}

impl Gaps {
    pub fn load(disk: &mut dyn Disk, roster: Digest) -> Self {
        let places = |keys: Vec<Place>| -> BTreeSet<u64> {
            keys.iter().filter(|place| place.roster == roster).map(|place| place.sequence).collect()
        };
        let discarded = places(EXPIRED.keys(disk));
        let passed_over = &places(PASSED_OVER.keys(disk)) - &discarded;
        Self {
            too_long: &places(TOO_LONG.keys(disk)) & &passed_over,
            wanted: passed_over.into_iter().map(|at| (at, Reason::PassedOver)).collect(),
            padded: &places(NEEDS_KEY.keys(disk)) - &discarded,
            discarded,
            ..Self::default()
        }
    }

    /// Whether this party has no more of a result than its certificate.
    pub fn lacks(&self, sequence: u64) -> bool {
        self.is_discarded(sequence) || self.wanted.get(&sequence) == Some(&Reason::PassedOver)
    }

    pub fn is_discarded(&self, sequence: u64) -> bool {
        self.discarded.contains(&sequence)
    }

    pub fn is_wanted(&self, sequence: u64) -> bool {
        self.wanted.contains_key(&sequence)
    }

    pub fn too_long(&self) -> impl Iterator<Item = u64> {
        self.too_long.iter().copied()
    }

    pub fn wanted(&self) -> impl Iterator<Item = u64> {
        self.wanted.keys().copied()
    }

    pub fn damaged(&self) -> impl Iterator<Item = u64> {
        self.wanted.iter().filter(|(_, want)| **want == Reason::Damaged).map(|(at, _)| *at)
    }

    /// The wanted results that no peer serves.
    pub fn passed_over(&self) -> impl Iterator<Item = u64> {
        self.wanted().filter(|at| self.lacks(*at) && !self.too_long.contains(at))
    }

    pub fn padded(&self) -> impl Iterator<Item = u64> {
        self.padded.iter().copied()
    }

    /// Whether a result may yet come, and then need the key of its day.
    pub fn expects_any(&self) -> bool {
        !self.wanted.is_empty() && !self.is_hopeless
    }

    pub fn note_damage(&mut self, sequence: u64) {
        if self.is_discarded(sequence) || self.wanted.contains_key(&sequence) {
            return;
        }
        self.wanted.insert(sequence, Reason::Damaged);
        self.is_hopeless = false;
        if sequence < self.pass.from {
            self.pass = Pass::default();
        }
    }

    /// Begins a new pass, as the disk may have more of the wanted results now.
    pub fn look_again(&mut self) {
        self.pass = Pass::default();
    }

    /// Has the private outputs that lacked their key unpadded again.
    pub fn note_key(&mut self) {
        self.padded.clone().into_iter().for_each(|sequence| self.note_damage(sequence));
    }

    /// Goes on without a result's documents, until some peer serves them.
    pub fn pass_over(&mut self, cx: &mut Cx, place: Place, verdict: &Verdict, is_too_long: bool) {
        let longest = cx.io.headroom.longest_document() as u64;
        if !is_too_long {
            self.forget_length(cx.disk, place);
        } else if TOO_LONG.salvage(cx.disk, &place) != Some(longest) {
            TOO_LONG.put(cx.disk, &place, &longest);
            tracing::error!(
                session = verdict.session,
                "this node has too little memory to fetch this result"
            );
        }
        if self.wanted.insert(place.sequence, Reason::PassedOver) != Some(Reason::PassedOver) {
            if !is_too_long {
                tracing::warn!(session = verdict.session, "no member serves this result for now");
            }
            PASSED_OVER.put(cx.disk, &place, &());
            self.is_hopeless = false;
        }
        self.too_long.extend(is_too_long.then_some(place.sequence));
    }

    fn forget_length(&mut self, disk: &mut dyn Disk, place: Place) {
        if self.too_long.remove(&place.sequence) {
            TOO_LONG.remove(disk, &place);
        }
    }

    pub fn discard(&mut self, disk: &mut dyn Disk, place: Place) {
        EXPIRED.put(disk, &place, &());
        PASSED_OVER.remove(disk, &place);
        NEEDS_KEY.remove(disk, &place);
        self.forget_length(disk, place);
        self.wanted.remove(&place.sequence);
        self.padded.remove(&place.sequence);
        self.discarded.insert(place.sequence);
    }

    /// Takes the pads off a result whose documents are here.
    pub fn unpad(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &Proposals,
        verdict: &Verdict,
    ) {
        let place = Place { roster: epoch.roster.id(), sequence: verdict.sequence };
        if save_own_rows(cx, epoch, proposals, place, verdict.proposal) {
            self.padded.remove(&place.sequence);
        } else {
            self.padded.insert(place.sequence);
            // It lacks no key if it has met damage. The pads come off once that is mended.
            if !OUTCOMES.contains(cx.disk, &place)
                || !PROPOSALS.contains(cx.disk, &verdict.proposal)
            {
                self.note_damage(place.sequence);
            }
        }
    }

    /// Seeks the next wanted result among those with these verdicts.
    pub fn mend(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &mut Proposals,
        verdicts: &[Verdict],
    ) {
        while let Some((&sequence, _)) = self.wanted.range(self.pass.from..).next() {
            if sequence != self.pass.from {
                self.pass.turn_to(sequence);
            }
            if !self.seek(cx, epoch, proposals, &verdicts[sequence as usize]) {
                return;
            }
            self.pass.turn_to(sequence + 1);
        }
        if self.wanted.is_empty() {
            self.pass = Pass::default();
            return;
        }
        self.is_hopeless = self.pass.horizons.silent.is_empty();
        let rest = if self.is_hopeless { Wait::Unkept } else { Wait::Discarded };
        if cx.after(&mut self.pass.rest, cx.wait(rest)) {
            self.pass = Pass::default();
            cx.again();
        }
    }

    /// Fetches what a result lacks. Says whether its turn is over.
    fn seek(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &mut Proposals,
        verdict: &Verdict,
    ) -> bool {
        let place = Place { roster: epoch.roster.id(), sequence: verdict.sequence };
        let is_here = |cx: &mut Cx, proposals: &Proposals| {
            proposals.has(verdict.proposal) && OUTCOMES.contains(cx.disk, &place)
        };
        if !is_here(cx, proposals) {
            let Pass { horizons, outcome, .. } = &mut self.pass;
            let members = epoch.members_of(&cx.identity.roster) & cx.others();
            let headway = Headway::of(cx, proposals, place, Some(verdict));
            horizons.too_long = horizons.too_long | too_long(cx, place, verdict);
            let holders = horizons.holders(cx, place, members - horizons.lacking, headway);
            let holders = holders - horizons.lacking;
            if holders.is_empty() {
                if horizons.is_gone(cx, place, members - horizons.lacking) {
                    let is_too_long = !horizons.too_long.is_empty();
                    self.pass_over(cx, place, verdict, is_too_long);
                }
                return true;
            }
            let (request, domain) = (Request::Outcome(place), Verdict::OUTCOME_DOMAIN);
            if !OUTCOMES.contains(cx.disk, &place)
                && let Some(bytes) = outcome.document(cx, request, holders, domain, verdict.outcome)
            {
                OUTCOMES.put_bytes(cx.disk, &place, bytes);
            }
            proposals.obtain_from(cx, verdict.proposal, holders);
            if !is_here(cx, proposals) {
                return false;
            }
            tracing::info!(session = verdict.session, "fetched a missing result");
        }
        self.close(cx, epoch, proposals, verdict);
        true
    }

    /// Ends the search for a result whose documents are here.
    pub fn close(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &Proposals,
        verdict: &Verdict,
    ) {
        let place = Place { roster: epoch.roster.id(), sequence: verdict.sequence };
        PASSED_OVER.remove(cx.disk, &place);
        self.forget_length(cx.disk, place);
        self.wanted.remove(&place.sequence);
        if !OWN_ROWS.contains(cx.disk, &place) || self.padded.contains(&place.sequence) {
            self.unpad(cx, epoch, proposals, verdict);
        }
    }
}
