//! How fast a link may send, and which of its lanes must wait, by what the peer reports.

use super::{hold::Hold, settings::LinkSettings};
use crate::{
    Lane,
    pacer::Pacer,
    parity::LossRuns,
    rate::{BudgetChange, Cap, Gauge, Sample, UplinkBallot},
};
use std::time::{Duration, Instant};

/// A peer whose report is this late has stalled, or else the path is swamped.
pub(super) const STALL: Duration = Duration::from_millis(250);

/// The frames of a transfer that may be unreported on a swamped path. Finding its rate takes several
/// cuts, and all that is sent too fast meanwhile must be sent again. This many still draw a report.
const SWAMPED_FLIGHT: u32 = 32;

/// Parity against runs of losses may take this share of the node's budget, split evenly among its links, and
/// half of any link's rate. A peer can claim runs that it does not have, and a thin link has nothing to spare.
const RUN_PARITY: f64 = 0.25;
/// How far parity against runs may be ahead of its share of the budget.
const RUN_PARITY_LEAD: Duration = Duration::from_secs(1);

pub(crate) struct Flow {
    /// Paces the link at its cap.
    pub pacer: Pacer,
    /// What the link has to say of the node's uplink.
    pub ballot: UplinkBallot,
    pub(super) gauge: Gauge,
    pub(super) cap: Cap,
    /// See [`Hold::first_flight`].
    first_flight: usize,
    /// The last run of frames that was long enough to tell was nearly all lost. After less loss, a hold
    /// would only blur the estimate of the rate.
    is_swamped: bool,
    hold: Hold,
    peers: usize,
    /// Paces the parity of a link that has runs of losses.
    run_parity: Pacer,
}

impl Flow {
    pub(super) fn new(now: Instant, settings: LinkSettings) -> Self {
        let cap = Cap::new(now, settings.budget, settings.members - 1);
        Self {
            pacer: Pacer::new(now, cap.rate),
            ballot: UplinkBallot::default(),
            gauge: Gauge::new(now),
            cap,
            first_flight: Hold::first_flight(settings.members),
            is_swamped: false,
            hold: Hold::Nothing,
            peers: settings.members - 1,
            run_parity: Pacer::new(now, settings.budget),
        }
    }

    /// Bytes a second, under the node's `budget`.
    pub(super) fn rate(&self, budget: f64) -> f64 {
        self.cap.rate.min(budget)
    }

    /// The runs of losses that parity should outlast, unless that has lately cost too much.
    pub(super) fn runs_to_outlast(&self, now: Instant) -> LossRuns {
        let is_affordable = self.run_parity.free_at <= now + RUN_PARITY_LEAD;
        if is_affordable { self.gauge.runs() } else { LossRuns::default() }
    }

    /// Notes so many bytes of parity against those.
    pub(super) fn pay_for_runs(&mut self, now: Instant, bytes: usize, budget: f64) {
        self.run_parity.rate = (RUN_PARITY * budget / self.peers as f64).min(self.cap.rate / 2.0);
        self.run_parity.pay(now, bytes);
    }

    pub(super) fn has_stalled(&self, now: Instant, round_trip: Duration) -> bool {
        self.gauge.overdue(now, round_trip) > STALL
    }

    /// Whether the lane must wait for a report.
    pub(super) fn stops(&self, lane: Lane) -> bool {
        self.hold.stops(lane)
    }

    /// Notes whether the path is swamped.
    pub(super) fn note_loss(&mut self, sample: &Sample) {
        self.is_swamped = sample.is_swamped().unwrap_or(self.is_swamped);
    }

    /// Decides that afresh for each lane.
    pub(super) fn review_hold(&mut self, now: Instant, round_trip: Duration, frame_len: usize) {
        let unreported = self.gauge.unreported() as usize * frame_len;
        let is_at_risk = (self.is_swamped || self.gauge.is_sounding(now))
            && self.gauge.unreported() > SWAMPED_FLIGHT;
        self.hold = if is_at_risk || self.has_stalled(now, round_trip) {
            Hold::Transfers
        } else if unreported > self.first_flight && !self.gauge.is_tried(now) {
            Hold::Bulk
        } else {
            Hold::Nothing
        };
    }

    /// Forgets the rates that it has learnt from the sources before `next`.
    pub(super) fn start_afresh(&mut self, now: Instant, next: u32) {
        self.ballot.renew(next, BudgetChange::Rose);
        self.cap.start_afresh(now, next);
        self.pacer.rate = self.cap.rate;
        self.gauge.untry();
    }

    /// Starts afresh under a new budget, on the sources from `next` on.
    pub(super) fn rebudget(&mut self, now: Instant, next: u32, change: BudgetChange) {
        self.ballot.renew(next, change);
        if change == BudgetChange::Stalled {
            self.gauge.expect_stalls(now);
        }
        // What made the budget fall was not this link's fault, so neither were its own recent cuts.
        if change != BudgetChange::Rose {
            self.cap.pardon(now, next);
            self.pacer.rate = self.cap.rate;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Config,
        lateness::Lateness,
        rate::{Burst, Report},
        settings,
        shared::MeshId,
    };

    #[test]
    fn a_book_waits_for_reports_while_the_path_loses_most_frames() {
        let now = Instant::now();
        let round_trip = Duration::from_millis(100);
        let listen = ([127, 0, 0, 1], 1).into();
        let config =
            Config { listen, members: 4, mbit_s: 1000, mtu: None, access: Default::default() };
        let mut flow = Flow::new(now, settings::link(&config, MeshId(0), 4));
        let mut sent = 0;
        let mut arrived = 0;
        // Sends 40 frames, says whether more must wait, and then hears that these many got through.
        let flight = |through: u32| {
            sent += 40;
            arrived += through;
            let [link, node] = Default::default();
            flow.gauge.sent(Burst {
                end: sent,
                at: now,
                is_data: true,
                is_open: false,
                spells: Default::default(),
                link,
                node,
            });
            flow.review_hold(now, round_trip, 1472);
            let waits = flow.stops(Lane::Filing);
            assert!(!flow.stops(Lane::Prompt));
            let report = Report { passed: sent, arrived, ..Report::default() };
            let sample = flow.gauge.take(now, &report, round_trip, &Lateness::default()).unwrap();
            flow.note_loss(&sample);
            waits
        };
        assert_eq!([39, 10, 5, 20, 39].map(flight), [false, false, true, true, false]);
    }
}
