//! What a party can spare for a session, held against what a plan needs.

use crate::{Headroom, MAX_DOCUMENT};
use std::collections::BTreeSet;
use tidewater_program::Footprint;

/// The most array entries that a node computes for one session: some minutes of a core. Results
/// are delivered in order, so much more would hold up every later night.
const MAX_WORK: u64 = 1 << 36;

/// A bank may keep nights off its node by allowing them less memory than this. The node still reads their terms.
const LEAST_HEADROOM: u64 = 512 << 20;

/// What a party can spare for a session.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Resources {
    /// The bytes of memory that it may use, if that is known.
    pub memory: Option<u64>,
    /// The bytes of memory that its host allows it in all, if that is known.
    pub host_memory: Option<u64>,
    /// The part of its memory which t liars can fill with what they send, whatever the session.
    pub for_liars: u64,
    /// The bytes of disk that its sessions may use, if that is known.
    pub disk: Option<u64>,
    /// The bytes that they could take before its disk is full, if that is known.
    pub host_disk: Option<u64>,
    /// The sessions that it is to do no work for, whatever they cost.
    pub held: BTreeSet<String>,
}

impl Resources {
    /// A node that passes its limit dies, so it leaves room for what liars can send.
    fn with_liars(&self, memory: u64) -> u64 {
        memory.saturating_add(self.for_liars)
    }

    /// The memory in which it works on results, terms and tables.
    pub fn headroom(&self) -> Headroom {
        let allowed = self.memory.map(|memory| memory.max(LEAST_HEADROOM));
        allowed.into_iter().chain(self.host_memory).min().map(Headroom).unwrap_or_default()
    }

    /// Whether it has the memory for sessions that may take so much together, with faults.
    pub(crate) fn has_memory_for(&self, estimate: u64) -> bool {
        self.memory.is_none_or(|has| self.with_liars(estimate) <= has)
    }

    /// Why this party cannot run, or no party could fetch, a plan with these needs.
    pub fn shortfall(&self, needs: &Footprint) -> Option<String> {
        let lacks = |need: u64, has: Option<u64>| {
            has.filter(|has| need > *has).map(|has| (need.div_ceil(1 << 20), has >> 20))
        };
        let memory = self.with_liars(needs.memory_with_faults());
        Some(if let Some((need, most)) = lacks(needs.result, Some(MAX_DOCUMENT as u64)) {
            format!("its result could take {need} MiB, and a node can fetch {most}; output less")
        } else if needs.work > MAX_WORK {
            let work = needs.work as f64;
            let most = MAX_WORK as f64;
            format!("it computes {work:.1e} array entries, and the limit is {most:.1e}")
        } else if let Some((need, has)) = lacks(memory, self.memory) {
            format!("with liars it needs up to {need} MiB of memory, and this node may use {has}")
        } else {
            let (need, has) = lacks(needs.disk_to_approve(), self.disk)?;
            format!("it needs about {need} MiB of disk, and this node has {has}; free some")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    #[test]
    fn a_job_with_its_faults_may_take_what_liars_leave_of_the_memory() {
        let resources =
            Resources { memory: Some(3000 << 20), for_liars: 1000 << 20, ..Resources::default() };
        let needing = |mib: u64| Footprint {
            memory: mib << 20,
            for_faults: mib << 20,
            ..Footprint::default()
        };
        assert_eq!(resources.shortfall(&needing(1000)), None);
        assert!(resources.shortfall(&needing(1001)).unwrap().contains("up to 3002 MiB of memory"));
    }

    #[test]
    fn the_estimate_for_a_cold_session_has_the_ledgers_sizes() {
        let limits = Limits::default();
        assert_eq!((Footprint::WINDOW, Footprint::WINDOWS), (limits.window_bytes, limits.windows));
    }

    #[test]
    fn the_estimate_has_the_ledgers_lots_in_flight() {
        let Limits { lot_bytes, lots_at_once, window_bytes, sizing, .. } = Limits::default();
        let dealt = lot_bytes * lots_at_once as u64;
        // A lot is held twice while it is dealt, as all of a first round may be.
        assert_eq!(Footprint::MOST_IN_LOTS, 2 * dealt * sizing.first_round_per_dealt as u64);
        assert_eq!(Footprint::MOST_IN_COLD_LOTS, 2 * dealt * sizing.in_flight_per_dealt as u64);
        assert_eq!(Footprint::MOST_RESIDENT, window_bytes + lot_bytes);
    }

    #[test]
    fn the_estimate_has_the_evaluations_pace() {
        let Limits { step_bytes, steps_abreast, .. } = Limits::default();
        let flights = [1, steps_abreast].map(|abreast| (abreast * step_bytes) as u64);
        assert_eq!(flights, [Footprint::STEP, Footprint::FLIGHT]);
    }
}
