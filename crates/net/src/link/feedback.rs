//! The reports that a link sends its peer, and what the peer's reports say of the peer itself.

use super::{clocks::Clocks, outages::Outages};
use crate::{
    parity::Reception,
    rate::{Report, Reporter},
};
use std::time::Instant;

pub(super) struct Feedback {
    pub reporter: Reporter,
    /// When we last asked for a report.
    pub asked: Instant,
    pub outages: Outages,
    pub clocks: Clocks,
    /// The bytes a second at which the peer says that it may send.
    pub incoming_rate: Option<f64>,
}

impl Feedback {
    pub fn new(now: Instant) -> Self {
        Self {
            reporter: Reporter::new(now),
            asked: now,
            outages: Outages::default(),
            clocks: Clocks::new(now),
            incoming_rate: None,
        }
    }

    pub fn hear(&mut self, now: Instant, report: &Report) {
        if report.asks {
            self.reporter.owe(now);
        }
        self.incoming_rate = Some(report.rate as f64);
        self.outages.hear(now, report.unreached);
        if let Some(theirs) = report.unix_ms {
            self.clocks.hear(now, theirs);
        }
    }

    /// Our next report. `rate` is this link's, and `intake` the whole node's, in bytes a second.
    pub fn report(&mut self, now: Instant, progress: Reception, rate: f64, intake: f64) -> Report {
        let report = self.reporter.report(now, progress, rate);
        let unix_ms = self.clocks.take();
        Report { unreached: self.outages.take(), unix_ms, intake: intake as u64, ..report }
    }
}
