//! The rules of folds: their mask lots, their tranches, and the base that each makes.

use super::state::{Base, Book, Tranche};
use crate::{
    DealingId, Limits, LotId, Rejected,
    avss::repair::masks_for,
    ledger::{Blob, BlobKind, Env, LotPhase, LotUse, Session},
};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_evidence::{FoldedBook, Status};
use tidewater_sharing::blob::Root;

impl Session {
    pub(crate) fn call_cut(&mut self, author: Party, lot: LotId) -> Result<(), Rejected> {
        Rejected::NoLot.unless(self.filers.spare == Some(lot))?;
        let is_new = self.filers.cuts.insert(author);
        Rejected::Repeated.unless(is_new)
    }

    /// A quorum alike has t+1 honest members, who have computed z and hold its fragments.
    pub(crate) fn folded(
        &mut self,
        env: &Env,
        author: Party,
        lot: LotId,
        root: Root,
    ) -> Result<(), Rejected> {
        let tranche = self.filers.tranche.as_mut().filter(|tranche| tranche.next.lot == lot);
        let tranche = tranche.ok_or(Rejected::NoLot)?;
        Rejected::Repeated.unless(!tranche.votes.contains_key(&author))?;
        let word = Digest::of("tidewater 1 fold", &root);
        tranche.votes.insert(author, word);
        let alike = tranche.votes.iter().filter(|(_, other)| **other == word);
        let holders: PartySet = alike.map(|(voter, _)| *voter).collect();
        if holders.len() < env.committee.quorum() {
            return Ok(());
        }

        let Tranche { next, books, .. } = self.filers.tranche.take().expect("it was just seen");
        for id in books {
            let entry = self.filers.books[&id].entry;
            self.filers.seats.insert(entry.seat, self.as_folded(id));
            self.filers.receipted.insert(entry.key);
            self.drop_book(id);
        }
        self.blobs.insert(next.blob, Blob { root, kind: BlobKind::Base, holders });
        let old = self.filers.base.replace(next);
        self.release(old);
        Ok(())
    }

    /// What its seat keeps of a live book once that is folded.
    pub(super) fn as_folded(&self, id: DealingId) -> FoldedBook {
        let Book { entry, label, .. } = self.filers.books[&id];
        FoldedBook {
            book: self.avss.dealings[&id].digest,
            revision: entry.revision,
            label,
            count: self.filers.seats.get(&entry.seat).map_or(0, |seat| seat.count) + 1,
            status: Status::Counted,
        }
    }

    /// Removes a base, unless it is still in use.
    fn release(&mut self, base: Option<Base>) {
        if let Some(Base { lot, blob }) = base
            && base != self.filers.base
            && base != self.filers.evaluated_base()
        {
            self.blobs.remove(&blob);
            self.remove_mask_lot(lot);
        }
    }

    /// Follows the seal and the attempt, and takes the folds of books on.
    pub(crate) fn settle_folds(&mut self, env: &mut Env) {
        if self.terms.filers.is_none() {
            return;
        }
        if !self.takes_books() {
            self.close_books();
        }
        if self.is_sealed() {
            self.keep_base();
        }
        self.settle_tranche(env, true);
    }

    /// Makes a cut that is called for, and opens the next mask lot if it may.
    pub(crate) fn settle_tranche(&mut self, env: &mut Env, may_open: bool) {
        self.cut(env);
        let waiting = self.filers.complete.values().filter(|id| !self.filers.is_in_tranche(**id));
        let weight: usize = waiting.map(|id| self.weight_of(env.limits, *id)).sum();
        self.filers.is_full = weight >= self.full_tranche(env.limits);
        if may_open && self.filers.spare.is_none() && self.wants_fold() && !self.is_abandoned() {
            self.open_spare(env);
        }
    }

    /// The seal takes the base as it stands. Later folds are empty.
    fn close_books(&mut self) {
        if let Some(tranche) = self.filers.tranche.take_if(|tranche| !tranche.books.is_empty()) {
            self.remove_mask_lot(tranche.next.lot);
        }
        self.drop_live_books();
    }

    /// Two bases share one total by two polynomials, so an attempt keeps the one that it began with.
    /// A newer one means that some member may have lost its part of that.
    fn keep_base(&mut self) {
        let attempt = self.online.attempt.id;
        if self.filers.evaluated.is_none_or(|(kept_by, _)| kept_by != attempt) {
            let old = self.filers.evaluated_base();
            self.filers.evaluated = Some((attempt, self.filers.base));
            self.release(old);
        }
        let kept = self.filers.evaluated_base();
        self.online.attempt.tainted |= kept.is_some() && kept != self.filers.base;
    }

    /// Whether a member may lack a share of the tranche for good.
    pub(crate) fn is_tranche_spoilt(&self) -> bool {
        let mut books = self.filers.tranche.iter().flat_map(|tranche| &tranche.books);
        books.any(|id| self.is_condemned(*id))
    }

    /// Whether a further fold has anything to do.
    pub(crate) fn wants_fold(&self) -> bool {
        let filers = &self.filers;
        let is_refolding =
            filers.tranche.as_ref().is_some_and(|tranche| !filers.is_written_off(tranche.next.lot));
        filers.waiting() > 0 || self.is_tranche_spoilt() || filers.is_refold_due() && !is_refolding
    }

    /// A quorum's call stands until it can take effect.
    fn cut(&mut self, env: &mut Env) {
        let is_sealed = |lot: &LotId| self.preprocessing.lots[lot].phase() != LotPhase::Dealing;
        let Some(lot) = self.filers.spare.filter(is_sealed) else { return };
        if self.filers.cuts.len() < env.committee.quorum() {
            return;
        }
        let mut recuts = self.filers.tranche.as_ref().map_or(0, |spoilt| spoilt.recuts + 1);
        let mut books = if self.is_tranche_spoilt() { self.survivors() } else { BTreeSet::new() };
        if self.filers.tranche.is_some() {
            return;
        }
        if books.is_empty() {
            (books, recuts) = (self.oldest_complete(env.limits), 0);
        }
        if books.is_empty() && !self.filers.is_refold_due() {
            return;
        }
        let next = Base { lot, blob: env.record.take_id() };
        self.filers.tranche = Some(Tranche { next, books, recuts, votes: BTreeMap::new() });
        self.filers.spare = None;
        self.filers.cuts = PartySet::default();
    }

    /// Whether a lot has the next fold's mask, and that is for the keys of encrypted books. It is then short.
    pub(crate) fn masks_keys(&self, lot: LotId) -> bool {
        self.filers.spare == Some(lot) && self.cipher().is_some()
    }

    /// The weight of the books for which a fold waits at most.
    pub(super) fn full_tranche(&self, limits: &Limits) -> usize {
        let is_encrypted =
            self.terms.filers.as_ref().is_some_and(|terms| !terms.encrypted.is_empty());
        if is_encrypted { limits.filers.full_encrypted_tranche } else { limits.filers.full_tranche }
    }

    /// The books of a new tranche. Those that it leaves keep their carriers' places, so the ledger never
    /// has two rounds of every carrier's books.
    fn oldest_complete(&self, limits: &Limits) -> BTreeSet<DealingId> {
        let mut room = limits.filers.tranches_per_cut * self.full_tranche(limits);
        let fits = |id: &DealingId| {
            let left = room.saturating_sub(self.weight_of(limits, *id));
            std::mem::replace(&mut room, left) > 0
        };
        let complete = self.filers.books.keys().copied().filter(|id| self.filers.is_complete(*id));
        complete.take_while(fits).collect()
    }

    /// Ends the tranche, and returns its books that are not condemned. They alone make the next, so
    /// fresh cheats cannot spoil that too. The mask may have hidden a value already, and is thrown away.
    fn survivors(&mut self) -> BTreeSet<DealingId> {
        let tranche = self.filers.tranche.take().expect("a spoilt tranche is there");
        self.remove_mask_lot(tranche.next.lot);
        let (condemned, survivors): (BTreeSet<_>, _) =
            tranche.books.into_iter().partition(|id| self.is_condemned(*id));
        condemned.into_iter().for_each(|id| self.drop_book(id));
        survivors
    }

    fn open_spare(&mut self, env: &mut Env) {
        let of_filers = self.terms.filers.as_ref().map(|terms| &terms.totals);
        let totals = of_filers.or(self.terms.kept.keeps.as_ref().map(|keeps| &keeps.columns));
        let dealt = masks_for(env.committee, totals.into_iter().flatten().copied());
        self.filers.spare = Some(env.record.next_id.id());
        self.open_lot(env, LotUse::Mask, dealt);
    }
}
