//! Where one node's time goes.
//!
//! Each moment counts once. The node is *computing* while its engine takes a turn, and on *disk* while the
//! engine waits for a commit. Of the time that is left, it is *sending* for the part that its uplink is in
//! use. Otherwise it waits, and its session's status says for what.

use crate::board::{NightFacts, Time, seconds};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};
use tidewater_node::api::{Phase, word};

/// What a node does, or else what it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Activity {
    Computing,
    Disk,
    Sending,
    Approvals,
    Books,
    Stock,
    Cutoff,
    Seal,
    Openings,
    Signatures,
    /// The node has its result.
    Others,
    Down,
}

/// A point of a night that each node passes. A *phase* is the way to it from the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Point {
    Open,
    Filed,
    Stocked,
    Cutoff,
    Sealed,
    Computed,
    Delivered,
}

impl Point {
    /// All, in their usual order.
    pub const ALL: [Self; 7] = [
        Self::Open,
        Self::Filed,
        Self::Stocked,
        Self::Cutoff,
        Self::Sealed,
        Self::Computed,
        Self::Delivered,
    ];

    /// When a node was seen to pass it.
    pub fn passed(self, night: &NightFacts, cutoff: Option<Time>) -> Option<Time> {
        match self {
            Self::Open => night.entered(Phase::Open),
            Self::Filed => night.filed_at,
            Self::Stocked => {
                night.stocked_at.filter(|at| cutoff.is_none_or(|cutoff| *at <= cutoff))
            }
            Self::Cutoff => cutoff,
            Self::Sealed => night.entered(Phase::Evaluating),
            Self::Computed => night.entered(Phase::Certifying),
            Self::Delivered => night.delivered_at,
        }
    }
}

/// The time between two readings of a node.
pub(crate) struct Interval {
    pub end: Time,
    pub length_s: f64,
    /// These two are of the turns that ended in it, which may have begun long before.
    pub computing_s: f64,
    pub disk_s: f64,
    /// How long its bytes take at the rate that the uplink has carried.
    pub link_s: f64,
    pub awaited: Activity,
    pub cpu_s: f64,
    pub host_cpu_s: f64,
    pub bytes_sent: f64,
}

impl Interval {
    pub const COLUMNS: &str =
        "end_unix_ms,length_s,computing_s,disk_s,link_s,awaited,cpu_s,host_cpu_s,bytes_sent";
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { end, length_s, computing_s, disk_s, link_s, cpu_s, host_cpu_s, .. } = self;
        let (awaited, bytes) = (word(self.awaited), self.bytes_sent);
        write!(f, "{end},{length_s},{computing_s:.3},{disk_s:.3},{link_s:.3},{awaited},")?;
        write!(f, "{cpu_s:.2},{host_cpu_s:.2},{bytes}")
    }
}

/// What a node did in some stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub seconds: BTreeMap<Activity, f64>,
    /// The processor time of all its threads, and that of all on its host.
    pub cpu_s: f64,
    pub host_cpu_s: f64,
    pub bytes_sent: f64,
}

impl Tally {
    pub fn busy_s(&self) -> f64 {
        self.seconds.range(..=Activity::Disk).map(|(_, seconds)| seconds).sum()
    }
}

/// A node's intervals in one night, oldest first.
#[derive(Default)]
pub(crate) struct Trace(Vec<Interval>);

impl Trace {
    pub fn push(&mut self, interval: Interval) {
        self.0.push(interval);
    }

    pub fn tally(&self, from: Time, to: Time) -> Tally {
        let mut tally = Tally::default();
        // A turn is counted when it ends, so what does not fit its interval belongs to earlier ones.
        let (mut computing_s, mut disk_s) = (0.0, 0.0);
        for interval in self.0.iter().rev().filter(|it| it.length_s > 0.0) {
            let mut left = interval.length_s;
            let mut fit = |owed: &mut f64, more: f64| {
                let fitting = left.min(*owed + more);
                *owed += more - fitting;
                left -= fitting;
                fitting
            };
            let disk = fit(&mut disk_s, interval.disk_s);
            let computing = fit(&mut computing_s, interval.computing_s);
            let sending = left * (interval.link_s / interval.length_s).min(1.0);
            let outside = seconds(to, interval.end);
            let inside = seconds(from, interval.end).min(interval.length_s) - outside;
            let part = inside / interval.length_s;
            if part <= 0.0 {
                continue;
            }
            for (activity, seconds) in [
                (Activity::Computing, computing),
                (Activity::Disk, disk),
                (Activity::Sending, sending),
                (interval.awaited, left - sending),
            ] {
                *tally.seconds.entry(activity).or_default() += part * seconds;
            }
            tally.cpu_s += part * interval.cpu_s;
            tally.host_cpu_s += part * interval.host_cpu_s;
            tally.bytes_sent += part * interval.bytes_sent;
        }
        tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(end_s: Time, computing_s: f64, link_s: f64, awaited: Activity) -> Interval {
        let (length_s, cpu_s, host_cpu_s, bytes_sent) = (1.0, 2.0, 3.0, 100.0);
        let (end, disk_s) = (1000 * end_s, 0.0);
        Interval {
            end,
            length_s,
            computing_s,
            disk_s,
            link_s,
            awaited,
            cpu_s,
            host_cpu_s,
            bytes_sent,
        }
    }

    #[test]
    fn each_moment_counts_once_and_a_long_turn_counts_while_it_ran() {
        let trace = Trace(vec![
            second(1, 0.0, 0.25, Activity::Books),
            second(2, 0.0, 0.0, Activity::Stock),
            second(3, 1.5, 1.0, Activity::Stock),
        ]);
        let spent = |from, to| {
            let seconds = trace.tally(from, to).seconds;
            Vec::from_iter(seconds.into_iter().filter(|(_, seconds)| *seconds > 0.0))
        };
        use Activity::{Books, Computing, Sending, Stock};
        assert_eq!(
            spent(0, 3000),
            [(Computing, 1.5), (Sending, 0.25), (Books, 0.75), (Stock, 0.5)]
        );
        assert_eq!(spent(1000, 2000), [(Computing, 0.5), (Stock, 0.5)]);
        assert_eq!(spent(2250, 2500), [(Computing, 0.25)]);
        assert_eq!(trace.tally(500, 2000).bytes_sent, 150.0);
    }
}
