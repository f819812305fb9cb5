//! What holds of the ledger after every commit, whatever was voted.
//!
//! Tasks index its maps without checking, and every honest party has the same ledger. So one id that
//! dangled would stop them all, and again at each restart.

use super::{BlobKind, Dealing, Ledger, Lot, LotPhase, LotState, Session};
use crate::{Limits, Purpose, session::NightPhase};
use std::collections::BTreeSet;
use tidewater_base::Committee;
use tidewater_program::Demand;

impl Ledger {
    /// The first invariant that is broken, if any.
    ///
    /// The simulator, the fuzz targets and the engine of a debug build call it after each commit, and panic.
    /// It visits everything, so a release build calls it only at a snapshot. That raises an alert and goes on,
    /// since a false alarm would otherwise stop all honest parties at once.
    pub fn check(&self, committee: Committee, limits: &Limits) -> Result<(), &'static str> {
        for party in committee.all().iter() {
            ensure!(self.listed_by(party).count() <= crate::MAX_LISTED_APPROVALS);
        }
        // Lots are sized from this, by its distance to either end.
        ensure!((committee.quorum()..=committee.n).contains(&self.record.dealers));
        // Each place in the delivery order is given once.
        let places: Vec<_> =
            self.sessions.values().filter_map(|session| session.sequence()).collect();
        ensure!(places.iter().all(|place| *place < self.record.sealed));
        ensure!(places.iter().collect::<BTreeSet<_>>().len() == places.len());
        let open = self.names.phases().filter(|(_, phase)| matches!(phase, NightPhase::Open(_)));
        ensure!(open.count() == self.sessions.len());
        ensure!(self.names.opened().count() == self.names.count_opened());
        for (id, session) in &self.sessions {
            ensure!(session.id == *id);
            ensure!(self.names.phase(&session.terms.name) == Some(NightPhase::Open(*id)));
            ensure!(session.avss.dealings.keys().all(|id| *id < self.record.next_id));
            ensure!(session.blobs.keys().all(|id| *id < self.record.next_id));
            ensure!(session.preprocessing.lots.keys().all(|id| *id < self.record.next_id));
            ensure!(!session.is_parked() || session.books() < committee.quorum());
            ensure!(session.is_sealed() || session.abandons.is_empty());
            ensure!(session.is_sealed() || session.computed.is_empty());
            ensure!(session.outcome.is_none() || session.abandons.is_empty());
            ensure!(session.is_abandoned() == (session.abandons.len() >= committee.quorum()));
            session.check_inputs(committee)?;
            session.check_annex()?;
        }
        self.check_kept()?;
        for session in self.all_sessions() {
            session.avss.dealings.values().try_for_each(|d| session.check_dealing(committee, d))?;
            session
                .preprocessing
                .lots
                .values()
                .try_for_each(|lot| session.check_lot(committee, lot))?;
            session.check_attempt(limits)?;
            session.check_remedies(committee, limits)?;
            session.check_filers(committee, limits)?;
        }
        Ok(())
    }
}

impl Session {
    fn check_inputs(&self, committee: Committee) -> Result<(), &'static str> {
        ensure!(self.input_ids().all(|id| self.avss.dealings.contains_key(&id)));
        for bank in self.filings.keys() {
            let [accepted, pending] = self.inputs_of(*bank);
            ensure!(accepted.is_none_or(|input| input.complete));
            ensure!(pending.is_none_or(|input| !input.complete && self.takes_books()));
            ensure!(accepted.zip(pending).is_none_or(|(old, new)| old.version() < new.version()));
            ensure!(accepted.zip(pending).is_none_or(|(old, new)| old.revision() < new.revision()));
        }
        let needs_books = self.is_sealed() && !self.terms.kept.is_query;
        ensure!(!needs_books || self.accepted().count() >= committee.quorum());
        Ok(())
    }

    fn check_dealing(&self, committee: Committee, dealing: &Dealing) -> Result<(), &'static str> {
        ensure!(
            self.dealing_in(dealing.slot(), dealing.dealer).is_some_and(|d| d.id == dealing.id)
        );
        ensure!(dealing.seeded.len() == self.shape_of(dealing).seeded_count(committee));
        let unacked = dealing.unacked(committee);
        for (party, blob) in &dealing.dispersed {
            let kind = self.blobs.get(blob).map(|blob| blob.kind);
            ensure!(unacked.contains(*party) && kind == Some(BlobKind::Delta(dealing.id, *party)));
        }
        let is_available = |blob| self.blobs[blob].is_available(committee);
        let is_covered =
            unacked.iter().all(|party| dealing.dispersed.get(&party).is_some_and(is_available));
        let is_covered = is_covered || self.is_burnt(dealing);
        ensure!(dealing.complete == (is_covered && dealing.acks.len() >= committee.quorum()));
        // Exposure publishes an upheld input, which is harmless only for a convict's sealed one.
        let is_input = matches!(dealing.purpose, Purpose::Input { .. });
        ensure!(!(dealing.upheld && is_input) || self.is_sealed());
        Ok(())
    }

    fn check_lot(&self, committee: Committee, lot: &Lot) -> Result<(), &'static str> {
        ensure!(lot.dealings.values().all(|id| self.avss.dealings.contains_key(id)));
        ensure!(lot.products().all(|(_, blob)| self.blobs.contains_key(&blob)));
        ensure!(lot.is_burnt() == self.online.attempt.setbacks.burnt.contains(&lot.id));
        // A burnt lot is public.
        let places = self.online.attempt.tape.iter().filter(|entry| entry.lot == lot.id).count();
        let places = places + usize::from(self.is_refilled(lot.id));
        ensure!(places == usize::from(matches!(lot.state, LotState::Decided { .. })));
        if lot.phase() != LotPhase::Dealing {
            ensure!(lot.dealings.len() >= committee.quorum() || lot.is_stripped());
            ensure!(lot.dealings.values().all(|id| self.avss.dealings[id].complete));
        }
        ensure!(
            lot.phase() == LotPhase::Decided
                || self.recent_lots().any(|recent| recent.id == lot.id)
        );
        Ok(())
    }

    fn check_attempt(&self, limits: &Limits) -> Result<(), &'static str> {
        let attempt = &self.online.attempt;
        // The spans of each kind follow each other exactly, so no gate shares an item or lacks one.
        let mut stock = Demand::default();
        for (&item, span) in attempt.tape.iter().flat_map(|entry| &entry.spans) {
            ensure!(span.start == stock.get(item) && span.start <= span.end);
            stock.add(item, span.end - span.start);
        }
        ensure!(stock == attempt.stock);
        let mut named = attempt.wants.values().chain([&attempt.wanted]).flat_map(Demand::iter);
        ensure!(named.all(|(item, count)| count <= self.terms.demand.get(item)));
        if let Some(refill) = &self.preprocessing.refill {
            // No lot is in both stocks, and the old one is whole.
            ensure!(self.is_stocked() && attempt.tape.iter().all(|entry| entry.lot < refill.from));
            ensure!(self.preprocessing.lots.range(..refill.from).all(|(id, lot)| {
                lot.is_masks() || attempt.tape.iter().any(|entry| entry.lot == *id)
            }));
            ensure!(refill.made.keys().all(|id| self.preprocessing.lots.contains_key(id)));
        }
        let stable = attempt.checkpoints.len();
        ensure!(attempt.dropped <= stable && (self.terms.cold || attempt.dropped == 0));
        let mut replayable = (attempt.dropped..stable).map(|index| attempt.checkpoint_blob(index));
        ensure!(replayable.all(|blob| self.blobs.contains_key(&blob)));
        let ahead = stable..stable + limits.checkpoints_ahead;
        ensure!(attempt.reached.keys().all(|index| ahead.contains(index)));
        Ok(())
    }

    fn check_remedies(&self, committee: Committee, limits: &Limits) -> Result<(), &'static str> {
        for (id, blob) in &self.blobs {
            if let BlobKind::Delta(dealing, party) = blob.kind {
                ensure!(
                    self.avss.dealings.get(&dealing).and_then(|d| d.dispersed.get(&party))
                        == Some(id)
                );
            }
        }
        for correction in self.filings.keys().filter_map(|bank| self.pending_of(*bank)) {
            let of_draft = self.dispersed_for_draft(correction.dealer, correction.slot());
            ensure!(correction.dispersed.len() + of_draft.len() <= committee.t());
        }
        for (party, id) in self.avss.complaints.keys() {
            ensure!(
                self.avss.dealings.get(id).is_some_and(|d| !d.upheld && !d.acks.contains(*party))
            );
        }
        let of_books = self.filers.dealings().count();
        ensure!(self.avss.complaints.len() <= committee.n * limits.complaints_at_once + of_books);
        for input in self.avss.repairs.asked.values().flatten() {
            ensure!(self.accepted().any(|accepted| accepted.id == *input));
        }
        let dealt = self.repair_lots().filter(|lot| lot.phase() == LotPhase::Dealing);
        ensure!(dealt.count() <= limits.repairs_at_once);
        ensure!(
            self.repair_lots().count() <= tidewater_program::LongBooks::open_repairs(committee)
        );
        Ok(())
    }
}
