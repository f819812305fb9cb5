//! The rules of an annex: which lots open, and when it is fixed or forgotten.

use super::{AnnexAttempt, Contents};
use crate::{
    AttemptId, Rejected,
    archive::Place,
    avss::repair::masks_for,
    ledger::{Env, Ledger, Lot, LotPhase, LotUse, Session},
    preprocessing::enough_dealers,
};
use serde::{Deserialize, Serialize};
use tidewater_algebra::ring::Extent;
use tidewater_base::{Committee, Party, PartySet, PublicKey, Roster};
use tidewater_sharing::{pad, reduction::Dealt};

/// A vote on an annex.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Motion {
    /// The author has opened and saved this annex of this attempt, at this many seconds since the Unix epoch.
    Saved(AttemptId, Contents, u64),
}

impl Session {
    /// Whether its members must keep their shares and go on evaluating, even once it has a result.
    pub fn awaits_annex(&self) -> bool {
        let has_one = !self.terms.parts.is_empty() || self.keeps().is_some();
        has_one && self.annex.fixed.is_none() && !self.is_abandoned()
    }

    /// The pad lots of the present attempt.
    pub fn pad_lots(&self) -> impl Iterator<Item = &Lot> {
        self.online.attempt.annex.lots.iter().map(|id| &self.preprocessing.lots[id])
    }

    /// The pad lots of the present attempt, and the mask lot for the kept arrays.
    pub fn annex_lots(&self) -> impl Iterator<Item = &Lot> {
        self.pad_lots().chain(self.keep_lot())
    }

    fn keep_lot(&self) -> Option<&Lot> {
        self.online.attempt.annex.mask.map(|id| &self.preprocessing.lots[&id])
    }

    /// The pad lots of the part of this number.
    pub(super) fn pad_lots_of(&self, part: usize) -> impl Iterator<Item = &Lot> {
        self.pad_lots().filter(move |lot| matches!(lot.usage, LotUse::Pad(own) if own == part))
    }

    /// The key of the reader that a lot is for, if it is a pad lot.
    pub fn reader_of(&self, lot: &Lot) -> Option<PublicKey> {
        let LotUse::Pad(part) = lot.usage else { return None };
        Some(self.terms.parts[part].reader)
    }

    /// The pad that a part's lots do not give, unless one is still dealt.
    fn unpadded(&self, committee: Committee, part: usize) -> Option<Vec<Extent>> {
        self.pad_lots_of(part).try_fold(self.terms.parts[part].pad.clone(), |wanted, lot| {
            (lot.phase() != LotPhase::Dealing).then(|| {
                pad::uncovered(committee.t(), lot.dealings.len(), &lot.dealt.randoms, &wanted)
            })
        })
    }

    /// Whether sealed lots give every reader's whole pad.
    pub fn is_padded(&self, committee: Committee) -> bool {
        (0..self.terms.parts.len()).all(|part| self.unpadded(committee, part) == Some(Vec::new()))
    }

    /// Each attempt has masks of its own, as an earlier one's may have hidden its arrays already.
    pub(crate) fn open_keep_lot(&mut self, env: &mut Env) {
        let is_due = self.awaits_annex() && self.online.attempt.annex.mask.is_none();
        if let Some(keeps) = self.keeps().filter(|_| is_due) {
            let dealt = masks_for(env.committee, keeps.columns.iter().copied());
            self.online.attempt.annex.mask = Some(env.record.next_id.id());
            self.open_lot(env, LotUse::Keep, dealt);
        }
    }

    /// A lot is planned for the dealers that are likely to deal, as spares cost far more with fewer. If it
    /// falls short, one more is planned for a quorum, which cannot.
    pub(crate) fn open_pad_lots(&mut self, env: &mut Env) {
        for part in 0..if self.awaits_annex() { self.terms.parts.len() } else { 0 } {
            let wanted = self.unpadded(env.committee, part).unwrap_or_default();
            if wanted.is_empty() {
                continue;
            }
            let is_first = self.pad_lots_of(part).next().is_none();
            let dealers = if is_first { enough_dealers(env) } else { env.committee.quorum() };
            let randoms = pad::dealt(env.committee, dealers, &wanted);
            self.online.attempt.annex.lots.push(env.record.next_id.id());
            self.open_lot(env, LotUse::Pad(part), Dealt { randoms, zeros: Vec::new() });
        }
    }

    pub(crate) fn apply_annex(
        &mut self,
        env: &Env,
        author: Party,
        Motion::Saved(attempt, contents, time): Motion,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.is_sealed() && self.awaits_annex())?;
        Rejected::Malformed.unless(contents.parts.len() == self.terms.parts.len())?;
        Rejected::Malformed
            .unless(contents.kept.map(|z| z.len) == self.keeps().map(|it| it.bytes()))?;
        self.online.attempt.named(attempt)?;
        let is_masked = self.keep_lot().is_some_and(|lot| lot.phase() != LotPhase::Dealing);
        Rejected::WrongPhase.unless(contents.kept.is_none() || is_masked)?;
        let AnnexAttempt { saved, times, .. } = &mut self.online.attempt.annex;
        Rejected::Repeated.unless(!saved.contains_key(&author))?;
        saved.insert(author, contents.clone());
        times.push(time);
        let alike = saved.iter().filter(|(_, other)| **other == contents);
        let holders: PartySet = alike.map(|(voter, _)| *voter).collect();
        if holders.len() >= env.committee.quorum() {
            (self.annex.fixed, self.annex.holders) = (Some(contents), holders);
        }
        Ok(())
    }

    /// Counts a bank's decision to forget the annex, or its ending.
    pub(crate) fn note_forgetter(&mut self, committee: Committee, party: Party, stands: bool) {
        if !stands {
            return self.annex.forgets.remove(party);
        }
        self.annex.forgets.insert(party);
        if self.annex.forgets.len() >= committee.quorum() {
            self.annex.fixed.get_or_insert_default();
        }
    }

    pub(crate) fn check_annex(&self) -> Result<(), &'static str> {
        let lots = self.preprocessing.lots.values();
        let pads = lots.filter(|lot| lot.is_pad()).map(|lot| &lot.id);
        // So no pad lot outlives its attempt, and none is dropped or burnt within it.
        ensure!(pads.eq(&self.online.attempt.annex.lots));
        let lots = self.preprocessing.lots.values();
        let masks = lots.filter(|lot| matches!(lot.usage, LotUse::Keep));
        ensure!(masks.map(|lot| lot.id).eq(self.online.attempt.annex.mask));
        ensure!(
            self.annex_lots().all(|lot| lot.phase() <= LotPhase::Reducing && lot.cut().is_none())
        );
        ensure!((0..self.terms.parts.len()).all(|part| self.pad_lots_of(part).count() <= 2));
        ensure!(self.annex.fixed.is_none() || self.is_sealed());
        Ok(())
    }
}

impl Ledger {
    /// Whether a session of this name [awaits its annex](Session::awaits_annex).
    pub fn awaits_annex(&self, name: &str) -> bool {
        self.session_named(name).is_some_and(Session::awaits_annex)
    }

    /// Lists the annexes that this commit has fixed.
    pub(crate) fn list_annexes(&mut self, roster: &Roster) {
        let fixed = self.sessions.values().filter(|session| session.annex.fixed.is_some());
        self.annexes.extend(fixed.filter_map(|session| place_of(roster, session)));
    }
}

/// Where a sealed session of this roster stands.
pub(crate) fn place_of(roster: &Roster, session: &Session) -> Option<Place> {
    Some(Place { roster: roster.id(), sequence: session.sequence()? })
}
