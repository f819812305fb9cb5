//! Dealing ahead, for a rush so steep that its filers would take the nodes' cores.
//!
//! Each filer runs its client until its packet is about to leave, and is held there. The rush begins once
//! every host holds all that it has room for. A filer then goes on at its arrival, plus the time that it
//! had taken so far.

use super::{Crowd, ROOM_BYTES, allowance::Portion, is_over};
use crate::{
    board::{Time, now},
    run::Run,
};
use anyhow::Result;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

/// A core deals packets at about this rate.
const BYTES_PER_CORE_S: f64 = 50e6;
/// The same if they are encrypted. They are shorter, and take as long.
const ENCRYPTED_BYTES_PER_CORE_S: f64 = 5e6;
/// So many are under way for each core, since most of their time goes on round trips.
const PER_CORE: u64 = 4;
const POLL: Duration = Duration::from_millis(20);

/// Whether the filers of a rush would keep over half a core of each host busy. Its peak is nearly twice that.
pub(super) fn deals_ahead(run: &Run) -> bool {
    let plan = run.workload.plan();
    let is_encrypted = plan.for_filers().is_some_and(|theirs| theirs.is_encrypted());
    let rate = if is_encrypted { ENCRYPTED_BYTES_PER_CORE_S } else { BYTES_PER_CORE_S };
    let bytes = run.seats() as u64 * plan.packet_bytes();
    let core_s = bytes as f64 / rate / run.hosts.names.len() as f64;
    run.workload.rush().is_some_and(|rush| 2.0 * core_s > rush.as_secs_f64())
}

impl<'a> Crowd<'a> {
    /// Starts the last honest filers of those `coming`, who make the peak, and returns the others.
    pub(super) fn deal_ahead(
        &'a self,
        mut coming: Vec<usize>,
        start: impl Fn(usize, Portion<'a>) -> Result<()>,
    ) -> Result<Vec<usize>> {
        let wait_for = |most| {
            while self.unheld.load(Relaxed) > most && !self.is_over() {
                self.run.board.sleep(POLL);
            }
        };
        let each = self.needs.rest + self.needs.packet;
        // Those that are not held come first, and must not wait for the room of those that are.
        let has_room = || self.room.has(each + ROOM_BYTES / 4);
        while let Some(at) = coming.iter().rposition(|it| self.run.filers[*it].oddity.is_none()) {
            wait_for(PER_CORE * super::cores(self.run) - 1);
            // A packet that is dealt takes less room than its estimate.
            while !has_room() && self.unheld.load(Relaxed) > 0 && !self.is_over() {
                self.run.board.sleep(POLL);
            }
            if !has_room() || self.is_over() {
                break;
            }
            self.unheld.fetch_add(1, Relaxed);
            start(coming.remove(at), self.room.take(each))?;
        }
        wait_for(0);
        self.run.board.night(self.bank, |night| night.filers.is_dealt = true);
        let begins = self.run.board.wait(|agenda| agenda.night.as_ref()?.rush_at)?;
        self.start.get_or_init(|| begins);
        Ok(coming)
    }

    /// Holds a filer that has taken so long, until that long after its arrival.
    pub(super) fn hold(&self, seat: usize, taken: Time) {
        let board = self.run.board;
        board.night(self.bank, |night| night.filers.dealt_ahead += 1);
        self.unheld.fetch_sub(1, Relaxed);
        let Ok(begins) = board.wait(|agenda| agenda.night.as_ref()?.rush_at) else { return };
        self.start.get_or_init(|| begins);
        let wait = Duration::from_millis((self.arrival(seat) + taken).saturating_sub(now()));
        board.wait_at_most(wait, |agenda| is_over(agenda, self.index).then_some(()));
    }
}
