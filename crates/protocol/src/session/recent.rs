//! The part of a session that can still move. Decided lots stay in the ledger for laggards, so work
//! that is done on every turn or commit must not visit them.

use crate::{
    DealingId,
    ledger::{Counters, Dealing, Lot, LotPhase, Session},
};

impl Session {
    /// The lots from the oldest undecided lot of stock or trial on, after the lots of masks that are older.
    pub fn recent_lots(&self) -> impl Iterator<Item = &Lot> {
        self.older_masks().chain(
            self.preprocessing.lots.range(self.preprocessing.recent_from..).map(|(_, lot)| lot),
        )
    }

    /// A lot of masks is never decided, and must not keep all later lots recent.
    fn older_masks(&self) -> impl Iterator<Item = &Lot> {
        let of_folds = self.filers.mask_lots().filter_map(|lot| self.preprocessing.lots.get(&lot));
        self.repair_lots()
            .chain(of_folds)
            .chain(self.annex_lots())
            .filter(|lot| lot.id < self.preprocessing.recent_from)
    }

    /// The ids of the accepted and pending inputs.
    pub fn input_ids(&self) -> impl Iterator<Item = DealingId> {
        self.filings.values().flat_map(|filing| [filing.accepted, filing.pending]).flatten()
    }

    /// The inputs, the live books, and the dealings of the lots that are still dealt. All others are complete.
    pub fn recent_dealings(&self) -> impl Iterator<Item = &Dealing> {
        let dealt = self.recent_lots().filter(|lot| lot.phase() == LotPhase::Dealing);
        let of_lots = dealt.flat_map(|lot| lot.dealings.values().copied());
        self.input_ids()
            .chain(self.filers.dealings())
            .chain(of_lots)
            .map(|id| &self.avss.dealings[&id])
    }

    pub(crate) fn pass_decided_lots(&mut self, record: &Counters) {
        let undecided =
            self.recent_lots().find(|lot| lot.phase() != LotPhase::Decided && !lot.is_masks());
        self.preprocessing.recent_from = undecided.map_or(record.next_id.id(), |lot| lot.id);
    }
}
