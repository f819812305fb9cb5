//! When a wide window gives its disk back.
//!
//! A member's disk has room for the corrections and fragments of long books, of which few nights use much. So a night
//! that is cold by itself may keep part of its stock there, and need not make that after the cut-off. Once the
//! books may need the room, the stock is dropped, and the window stays without that part. This happens at most
//! once in a session, and costs only time.
//!
//! Even the least window may lie in the room for corrections, which ends at the seal. A session that has given
//! that back makes no stock until then.

use crate::{
    Limits,
    ledger::{Env, Session},
};

impl Session {
    /// The MiB of stock that it makes ahead now, if it is cold.
    pub(super) fn window_mib(&self) -> u32 {
        let lent = if self.preprocessing.is_narrowed { self.terms.disk.lent_mib } else { 0 };
        self.terms.window_mib.saturating_sub(lent)
    }

    /// Whether it has given back the disk of its least window too, and the corrections may still need that.
    pub(super) fn has_no_window(&self, limits: &Limits) -> bool {
        self.preprocessing.is_narrowed && self.window_mib() < limits.window_mib && !self.is_sealed()
    }

    pub(crate) fn narrow_window(&mut self, env: &mut Env) {
        if self.terms.disk.lent_mib == 0 || self.preprocessing.is_narrowed || !self.needs_room(env)
        {
            return;
        }
        self.preprocessing.is_narrowed = true;
        let attempt = &self.online.attempt;
        let used = attempt.checkpoints.last().map_or(0, |newest| newest.used.bytes());
        let coming = self.expected_stock(env.committee, env.limits, env.record).bytes();
        // An evaluation that has used most of its stock goes on.
        let fits =
            coming.saturating_sub(used) <= env.limits.windows * self.window_bytes(env.limits);
        if !fits || self.has_no_window(env.limits) {
            self.begin_attempt(env.record, attempt.number);
        }
    }

    /// Whether the books have more corrections and fragments than have room beside the stock. No party saves
    /// either before the ledger has named it.
    fn needs_room(&self, env: &Env) -> bool {
        let of_bank = |bank: &usize| {
            let inputs = self.inputs_of(*bank);
            let is_corrected = inputs.iter().all(Option::is_some);
            let blobs: usize = inputs.iter().flatten().map(|input| input.dispersed.len()).sum();
            blobs + usize::from(is_corrected) * (env.committee.t() + 1)
        };
        self.filings.keys().map(of_bank).sum::<usize>()
            > self.terms.disk.fragments_beside_lent as usize
    }
}

impl crate::Terms {
    /// The same terms, with a window that [borrows more](Limits::borrowed_mib), and so leaves the books a quarter of their room.
    pub(crate) fn borrowing(mut self, limits: &Limits) -> Self {
        let mib = limits.borrowed_mib;
        self.window_mib += mib - mib % limits.window_mib;
        self.disk.lent_mib += mib;
        self.disk.fragments_beside_lent /= if mib > 0 { 4 } else { 1 };
        self
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        Purpose, avss,
        bench::{Bench, set},
    };
    use tidewater_base::{Digest, Party, Revision};

    /// Seven banks have filed long books for a cold session, whose window is eight times the least. It leaves
    /// room for one correction and one fragment.
    fn wide(lent_mib: u32) -> Bench {
        let mut bench = Bench::cold(1 << 20);
        let session = bench.ledger.sessions.values_mut().next().unwrap();
        (session.terms.window_mib, session.terms.disk.lent_mib) = (8 * 352, lent_mib);
        session.terms.disk.fragments_beside_lent = 4;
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
        (bench.session().window_mib(), !bench.session().online.attempt.tape.is_empty())
    }

    #[test]
    fn stock_in_lent_room_goes_once_corrections_need_that_and_only_then() {
        for (lent_mib, after) in [(7 * 352, (352, false)), (0, (8 * 352, true))] {
            let mut bench = wide(lent_mib);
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
    fn a_session_that_has_lent_its_least_window_too_makes_no_stock_until_its_seal() {
        for (lent_mib, goes_on) in [(7 * 352, true), (7 * 352 + 1, false)] {
            let mut bench = wide(lent_mib);
            (0..2).for_each(|bank| begin_correction(&mut bench, bank));
            let due = bench.session().due_stock(bench.committee, &bench.limits);
            assert_eq!(bench.session().lots_in_flight().next().is_some(), goes_on);
            assert_eq!(due.bytes() > 0, goes_on);
            bench.cast(0..5, crate::session::Motion::Seal(crate::Cutoff::Manual));
            assert!(
                bench.session().is_sealed() && bench.session().lots_in_flight().next().is_some()
            );
        }
    }

    #[test]
    fn it_goes_as_soon_as_the_log_names_a_blob_that_has_no_room() {
        let mut bench = wide(7 * 352);
        begin_correction(&mut bench, 0);
        let correction = bench.session().pending_of(0).unwrap().id;
        for (party, after) in [(5, (8 * 352, true)), (6, (352, false))] {
            let disperse = avss::Motion::Disperse(correction, vec![(party, Digest::default())]);
            assert_eq!(bench.cast([0], disperse), None);
            assert_eq!(state(&bench), after);
        }
    }
}
