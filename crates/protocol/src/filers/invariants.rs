//! What holds of a session's filers after every commit, whatever was voted.

use crate::{
    Limits, Purpose,
    ledger::{BlobKind, LotPhase, LotUse, Session},
};
use tidewater_base::Committee;

impl Session {
    pub(crate) fn check_filers(
        &self,
        committee: Committee,
        limits: &Limits,
    ) -> Result<(), &'static str> {
        let filers = &self.filers;
        let dealings = &self.avss.dealings;
        let lots = &self.preprocessing.lots;
        let of_books =
            dealings.values().filter(|dealing| dealing.purpose == Purpose::Book(dealing.id));
        ensure!(of_books.map(|dealing| dealing.id).eq(filers.dealings()));
        ensure!(filers.books.is_empty() || self.takes_books());
        // Every carrier may complete its books after a tranche is full.
        let most = self.full_tranche(limits) + committee.n * limits.filers.places(committee.n);
        let in_tranche = filers.tranche.as_ref().map_or(0, |tranche| tranche.books.len());
        ensure!(in_tranche <= limits.filers.tranches_per_cut * self.full_tranche(limits));
        ensure!(filers.books.len() - in_tranche <= most);
        ensure!(filers.carried.values().flatten().count() == filers.books.len());
        ensure!(filers.complete.values().all(|id| filers.books.contains_key(id)));
        for (&id, book) in &filers.books {
            ensure!(filers.carried_by(dealings[&id].dealer).any(|carried| carried == id));
            ensure!(filers.is_complete(id) == book.dealings(id).all(|id| dealings[&id].complete));
            let seat = filers.seats.get(&book.entry.seat);
            ensure!(book.entry.replaces == seat.map(|seat| seat.book));
            ensure!(seat.is_none_or(|seat| seat.revision < book.entry.revision));
            ensure!(book.undo.is_some() == self.needs_undo(&book.entry));
            ensure!(filers.is_in_tranche(id) || !self.is_condemned(id));
        }
        let mut cut = filers.tranche.iter().flat_map(|tranche| &tranche.books);
        ensure!(cut.all(|id| filers.books.contains_key(id) && filers.is_complete(*id)));

        // They are in order and distinct, so no mask serves twice.
        let masks = lots.values().filter(|lot| matches!(lot.usage, LotUse::Mask));
        ensure!(masks.map(|lot| lot.id).eq(filers.mask_lots()));
        let is_sealed = |lot| lots[&lot].phase() != LotPhase::Dealing;
        ensure!(filers.mask_lots().all(|lot| is_sealed(lot) || filers.spare == Some(lot)));
        let mut bases =
            Vec::from_iter([filers.evaluated_base(), filers.base].into_iter().flatten());
        bases.dedup();
        let blobs = self.blobs.iter().filter(|(_, blob)| blob.kind == BlobKind::Base);
        ensure!(blobs.map(|(id, _)| *id).eq(bases.iter().map(|base| base.blob)));
        ensure!(filers.seats.is_empty() || filers.evaluated_base().is_some());
        ensure!(filers.evaluated.map(|(id, _)| id).is_none_or(|id| id == self.online.attempt.id));
        Ok(())
    }
}
