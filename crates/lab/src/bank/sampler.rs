//! Reads one node's metrics all night, to learn where its time goes.

use super::{Event, clerk::Clerk};
use crate::{
    board::{Time, lock, now, seconds},
    profile::{Activity, Interval},
    run::Run,
    usage::host_cpu_s,
};
use anyhow::Result;
use std::{fs::File, io::Write, time::Duration};

const PERIOD: Duration = Duration::from_millis(100);
/// A host with many nodes reads each less often, so that reading takes little of it.
const PERIOD_PER_NODE: Duration = Duration::from_millis(10);
const ENGINE: &str = "{thread=\"engine\"}";

/// A page of metrics, with what the operating system said at that time.
struct Sample {
    at: Time,
    /// The page, which is empty while the node is down.
    page: String,
    cpu_s: f64,
    host_cpu_s: f64,
}

impl Sample {
    /// The sum of a metric's values over all that begins so.
    fn sum(&self, start: &str) -> f64 {
        let lines = self.page.lines().filter_map(|it| it.strip_prefix("tidewater_"));
        let values = lines.filter(|line| line.starts_with(start));
        values.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
    }

    fn is_in(&self, phase: &str) -> bool {
        self.page.contains(&format!("phase=\"{phase}\""))
    }

    /// What the node waits for, whenever it does nothing.
    fn awaited(&self, run: &Run) -> Activity {
        let timetable = run.board.timetable();
        if self.page.is_empty() {
            Activity::Down
        } else if self.is_in("certifying") {
            Activity::Signatures
        } else if self.is_in("evaluating") {
            if self.sum("session_awaits_stock{") > 0.0 {
                Activity::Stock
            } else {
                Activity::Openings
            }
        } else if !self.is_in("open") {
            if timetable.cutoff_at.is_some() { Activity::Others } else { Activity::Approvals }
        } else if timetable.cutoff_at.is_some_and(|cutoff| cutoff <= self.at) {
            Activity::Seal
        } else if timetable.cutoff_at.is_some() {
            Activity::Cutoff
        } else if timetable.is_stocked || self.sum("session_own_filed{") == 0.0 {
            Activity::Books
        } else {
            Activity::Stock
        }
    }

    fn since(&self, last: &Self, run: &Run) -> Interval {
        // A restarted node counts from zero again.
        let growth = |metric: &str| (self.sum(metric) - last.sum(metric)).max(0.0);
        let bytes_sent = growth("sent_bytes_total");
        let uplink = self.sum("uplink_bits_per_second");
        Interval {
            end: self.at,
            length_s: seconds(last.at, self.at),
            computing_s: growth(&format!("compute_seconds_total{ENGINE}")),
            disk_s: growth(&format!("commit_seconds_total{ENGINE}")),
            link_s: if uplink > 0.0 { 8.0 * bytes_sent / uplink } else { 0.0 },
            awaited: self.awaited(run),
            cpu_s: (self.cpu_s - last.cpu_s).max(0.0),
            host_cpu_s: self.host_cpu_s - last.host_cpu_s,
            bytes_sent,
        }
    }
}

/// Fills the trace until the run ends, and writes each interval to a file beside the node's log.
pub(super) fn work(clerk: &Clerk) -> Result<()> {
    let Clerk { run, place, switchboard, trace, .. } = clerk;
    let nodes = run.hosts.banks(run.committee().n).count() as u32;
    let take = || {
        let page = switchboard.line().and_then(|line| line.metrics().ok()).unwrap_or_default();
        let at = now();
        Some(Sample {
            at,
            page,
            cpu_s: clerk.ask(Event::MeasureCpu).ok()?,
            host_cpu_s: host_cpu_s(),
        })
    };
    let mut file = File::create(place.trace())?;
    writeln!(file, "{},step,stock,demand,uplink_bit_s", Interval::COLUMNS)?;
    let has_begun = run.board.wait(|agenda| agenda.night.as_ref().map(drop)).ok();
    let mut last = has_begun.and_then(|()| take());
    while let Some(before) = last.filter(|_| !run.board.has_ended()) {
        run.board.sleep(PERIOD.max(PERIOD_PER_NODE * nodes));
        last = take();
        let Some(sample) = &last else { break };
        let interval = sample.since(&before, run);
        let [step, stock, demand] =
            ["step", "stock", "demand"].map(|name| sample.sum(&format!("session_{name}{{")));
        let uplink = sample.sum("uplink_bits_per_second");
        file.write_all(format!("{interval},{step},{stock},{demand},{uplink}\n").as_bytes())?;
        lock(trace).push(interval);
    }
    Ok(())
}
