//! When a wide window gives its disk back.
//!
//! A member's disk has room for the corrections and fragments of long books, of which few nights use much. So a large
//! cold night may keep part of its stock there, and need not make that after the cut-off. What the
//! books take of it, no new lot gets. Once they need more than that, the stock is dropped, and only the least window stays. This happens at most
//! once in a session, and costs only time.

use super::Reserve;
use crate::{
    Limits,
    ledger::{Env, Session},
};
use tidewater_algebra::ring;
use tidewater_base::Committee;
use tidewater_program::DiskNeeds;
use tidewater_sharing::blob::fragment_len;

impl Session {
    /// The MiB of stock that it makes ahead now, if it is cold.
    pub(super) fn window_mib(&self, limits: &Limits) -> u32 {
        if self.preprocessing.is_narrowed { limits.window_mib } else { self.terms.window_mib }
    }

    pub(crate) fn narrow_window(&mut self, env: &mut Env) {
        let is_pressed = !self.preprocessing.is_narrowed && self.given_back(env.committee) > 0;
        if is_pressed && !self.fits_disk(env.committee, None) {
            self.preprocessing.is_narrowed = true;
            self.begin_attempt(env.record, self.online.attempt.number);
        }
    }

    /// The part of the lent room that its stock cannot have now. No party saves a correction or a fragment before the
    /// ledger has named it.
    pub(super) fn given_back(&self, committee: Committee) -> u64 {
        let DiskNeeds { lent, beside_lent, .. } = self.terms.disk;
        if lent == 0 || self.preprocessing.is_narrowed {
            return lent;
        }
        self.passing_books(committee).saturating_sub(beside_lent).min(lent)
    }

    /// The bytes of the banks' pending corrections, and of the fragments of their books.
    fn passing_books(&self, committee: Committee) -> u64 {
        let delta = ring::bytes(&self.terms.shared) as u64;
        let of_bank = |bank: &usize| {
            let inputs = self.inputs_of(*bank);
            let is_corrected = inputs.iter().all(Option::is_some);
            let blobs: usize = inputs.iter().flatten().map(|input| input.dispersed.len()).sum();
            (blobs * fragment_len(committee, delta)) as u64 + u64::from(is_corrected) * delta
        };
        self.filings.keys().map(of_bank).sum()
    }
}

impl crate::Terms {
    /// The same terms, with a window that [borrows more](Limits::borrowed_mib), and leaves the books none of their room.
    pub(crate) fn borrowing(mut self, committee: Committee, limits: &Limits) -> Self {
        let mib = limits.borrowed_mib;
        if mib > 0 && self.cold {
            let for_lots = |terms: &Self| Reserve::of(committee, limits, terms).room().for_lots;
            let before = for_lots(&self);
            self.window_mib += mib;
            self.disk.lent += for_lots(&self).saturating_sub(before);
            self.disk.beside_lent = 0;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        Purpose, avss,
        bench::{Bench, INPUT, set},
    };
    use tidewater_base::{Digest, Party, Revision};
    use tidewater_sharing::blob::fragment_len;

    /// Seven banks have filed long books for a cold session, whose window is eight times the least. It leaves
    /// them room for one correction and one fragment, and has so many bytes `for_lots`.
    fn wide(lends: bool, for_lots: u64) -> Bench {
        let mut bench = Bench::cold(1 << 20);
        let session = bench.ledger.sessions.values_mut().next().unwrap();
        session.terms.window_mib = 8 * 352;
        session.preprocessing.room.for_lots = for_lots;
        let delta = INPUT.bytes() as u64;
        session.terms.disk.lent = if lends { 1 << 20 } else { 0 };
        session.terms.disk.beside_lent = delta + fragment_len(bench.committee, delta) as u64;
        session.piece_bytes = Some(16);
        // The lots that the ledger opens are never dealt here, so the tape is as if they had been.
        let (item, _) = session.terms.demand.iter().next().unwrap();
        session.extend_tape(crate::LotId(0), &[(item, 10_000)].into_iter().collect());
        bench.file("night", 0..7);
        bench
    }

    fn begin_correction(bench: &mut Bench, bank: Party) {
        let [header, label] = [Digest::default(); 2];
        let (purpose, seeded) = (Purpose::Input { version: 2 }, set(0..2));
        let revision = Revision::new(2).unwrap();
        let deal = avss::Motion::Deal { purpose, seeded, header, label, revision };
        assert_eq!(bench.cast([bank], deal), None);
    }

    /// The session's window in MiB, and whether it has its first stock.
    fn state(bench: &Bench) -> (u32, bool) {
        (bench.session().window_mib(&bench.limits), !bench.session().online.attempt.tape.is_empty())
    }

    #[test]
    fn stock_in_lent_room_goes_once_corrections_need_that_and_only_then() {
        let (narrow, wide_still) = ((352, false), (8 * 352, true));
        for (lends, for_lots, after) in
            [(true, 0, narrow), (true, 1 << 30, wide_still), (false, 0, wide_still)]
        {
            let mut bench = wide(lends, for_lots);
            begin_correction(&mut bench, 0);
            assert_eq!(state(&bench), (8 * 352, true));
            begin_correction(&mut bench, 1);
            assert_eq!(state(&bench), after);
            let attempt = bench.session().online.attempt.id;
            begin_correction(&mut bench, 2);
            assert_eq!(bench.session().online.attempt.id, attempt);
        }
    }

    #[test]
    fn it_goes_as_soon_as_the_log_names_a_blob_that_has_no_room() {
        let mut bench = wide(true, 0);
        begin_correction(&mut bench, 0);
        let correction = bench.session().pending_of(0).unwrap().id;
        for (party, after) in [(5, (8 * 352, true)), (6, (352, false))] {
            let disperse = avss::Motion::Disperse(correction, vec![(party, Digest::default())]);
            assert_eq!(bench.cast([0], disperse), None);
            assert_eq!(state(&bench), after);
        }
    }
}
