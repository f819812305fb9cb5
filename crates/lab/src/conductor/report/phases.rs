//! Each phase of a night: when the honest nodes finished it, what they did until nine in ten had, and why
//! the last were last.

use super::{super::barriers::Tonight, round};
use crate::{
    board::{NightFacts, Span, Time, Timetable, seconds},
    profile::{Activity, Point, Tally},
};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use tidewater_base::Party;
use tidewater_node::api::word;

/// A node that needs this many times the median's bytes or busy time is late for that reason.
const MUCH_MORE: f64 = 1.25;
/// Less than this, in seconds or megabytes, explains nothing.
const LEAST_MORE: f64 = 0.1;

/// When each honest node passed a point, in order.
fn times<'a>(
    tonight: &Tonight<'a>,
    timetable: &Timetable,
    point: Point,
) -> Vec<(Time, Party, &'a NightFacts)> {
    let passed = |(bank, night)| Some((point.passed(night, timetable.cutoff_at)?, bank, night));
    let mut times = Vec::from_iter(tonight.honest().filter_map(passed));
    times.sort_unstable_by_key(|(time, ..)| *time);
    times
}

/// How many nodes are nine in ten of these.
fn most_of(nodes: usize) -> usize {
    (9 * nodes).div_ceil(10)
}

/// Cuts the night at the times by which nine in ten nodes had passed each point. The books and the stock
/// are made side by side, so whichever ends first is the earlier phase.
pub(in crate::conductor) fn spans(tonight: &Tonight, timetable: &Timetable) -> Vec<Span> {
    let ends = Point::ALL.into_iter().filter_map(|point| {
        let times = times(tonight, timetable, point);
        Some((times.get(most_of(times.len()).checked_sub(1)?)?.0, point))
    });
    let mut ends = Vec::from_iter(ends);
    ends.sort_unstable();
    let mut last = timetable.opens_at.unwrap_or_default();
    let span = |(to, point)| Span { point, from: std::mem::replace(&mut last, to), to };
    ends.into_iter().map(span).collect()
}

#[derive(Clone, Serialize)]
pub(super) struct PhaseReport {
    name: Point,
    half_s: f64,
    most_s: f64,
    last_s: f64,
    /// These are means over the nodes, from the last phase's `most_s` to this one's.
    percent: BTreeMap<Activity, f64>,
    cores: f64,
    host_cores: f64,
    sent_mb_s: f64,
    /// The nodes that finished after `most_s`, the last first.
    last: Vec<Laggard>,
}

/// A node, and what it did from the start of a phase until it finished that.
#[derive(Clone, Serialize)]
struct Laggard {
    bank: Party,
    at_s: f64,
    cause: Cause,
    busy_s: f64,
    median_busy_s: f64,
    sent_mb: f64,
    median_sent_mb: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Cause {
    Fault,
    MoreWork,
    SlowerMachine,
    /// For other nodes, or for packets that were lost.
    Waiting,
}

impl Cause {
    /// Each pair has a node's own figure, and the median's.
    fn of(is_struck: bool, sent_mb: [f64; 2], busy_s: [f64; 2]) -> Self {
        let is_more = |[own, usual]: [f64; 2]| own > (MUCH_MORE * usual).max(usual + LEAST_MORE);
        match (is_struck, is_more(sent_mb), is_more(busy_s)) {
            (true, ..) => Self::Fault,
            (_, true, true) => Self::MoreWork,
            (_, false, true) => Self::SlowerMachine,
            (.., false) => Self::Waiting,
        }
    }
}

pub(super) fn phases(tonight: &Tonight, timetable: &Timetable) -> Vec<PhaseReport> {
    let spans = timetable.spans.iter().enumerate();
    spans.filter_map(|(index, span)| PhaseReport::new(tonight, timetable, index, span)).collect()
}

impl PhaseReport {
    fn new(tonight: &Tonight, timetable: &Timetable, index: usize, span: &Span) -> Option<Self> {
        let opened = timetable.opens_at?;
        let times = times(tonight, timetable, span.point).into_iter();
        let nodes = Vec::from_iter(times.filter_map(|(time, bank, night)| {
            Some((time, bank, night, night.closing.as_ref()?.tallies.get(index)?))
        }));
        let sum = |of: &dyn Fn(&Tally) -> f64| nodes.iter().map(|it| of(&it.3[0])).sum::<f64>();
        let all_s = sum(&|it| it.seconds.values().sum()).max(f64::MIN_POSITIVE);
        let mut percent = BTreeMap::new();
        for (activity, seconds) in nodes.iter().flat_map(|it| &it.3[0].seconds) {
            *percent.entry(*activity).or_default() += 100.0 * seconds / all_s;
        }
        percent.values_mut().for_each(|percent| *percent = round(*percent));
        let median = |of: fn(&Tally) -> f64| {
            let mut all = Vec::from_iter(nodes.iter().map(|it| of(&it.3[1])));
            all.sort_by(f64::total_cmp);
            all.get(all.len() / 2).copied().map(round)
        };
        let mb = |tally: &Tally| tally.bytes_sent / 1e6;
        let (median_busy_s, median_sent_mb) = (median(Tally::busy_s)?, median(mb)?);
        let late = nodes.iter().rev().take_while(|(time, ..)| *time > span.to);
        let last = late.map(|&(time, bank, night, [_, own])| {
            let (busy_s, sent_mb) = (round(own.busy_s()), round(mb(own)));
            let is_struck = night.fired.values().any(|at| *at < time);
            let cause = Cause::of(is_struck, [sent_mb, median_sent_mb], [busy_s, median_busy_s]);
            let at_s = seconds(opened, time);
            Laggard { bank, at_s, cause, busy_s, median_busy_s, sent_mb, median_sent_mb }
        });
        Some(Self {
            name: span.point,
            half_s: seconds(opened, nodes[(nodes.len() - 1) / 2].0),
            most_s: seconds(opened, span.to),
            last_s: seconds(opened, nodes.last()?.0),
            percent,
            cores: round(sum(&|it| it.cpu_s) / all_s),
            host_cores: round(sum(&|it| it.host_cpu_s) / all_s),
            sent_mb_s: round(sum(&mb) / all_s),
            last: last.collect(),
        })
    }

    pub const HEADING: &str = "phase            half     90%    last  cores  MB/s  until 90%; then why the last were last";
}

/// One line under [`PhaseReport::HEADING`].
impl fmt::Display for PhaseReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { half_s, most_s, last_s, cores, sent_mb_s, .. } = self;
        let name = word(self.name);
        let shares = self.percent.iter().filter(|(_, percent)| **percent >= 1.0);
        let shares = Vec::from_iter(shares.map(|(it, part)| format!("{} {part:.0}%", word(it))));
        write!(f, "  {name:<11}{half_s:8.2}{most_s:8.2}{last_s:8.2}{cores:7.1}{sent_mb_s:6.0}")?;
        write!(f, "  {}", shares.join(", "))?;
        let mut causes = BTreeMap::<_, usize>::new();
        self.last.iter().for_each(|node| *causes.entry(node.cause).or_default() += 1);
        causes.into_iter().try_for_each(|(cause, nodes)| write!(f, "; {nodes} {}", word(cause)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_slower_only_if_it_takes_longer_for_as_much() {
        let (usual, more) = ([10.0, 10.0], [20.0, 10.0]);
        assert_eq!(Cause::of(false, usual, more), Cause::SlowerMachine);
        assert_eq!(Cause::of(false, more, more), Cause::MoreWork);
        assert_eq!(Cause::of(false, usual, [0.02, 0.01]), Cause::Waiting);
        assert_eq!(Cause::of(true, more, more), Cause::Fault);
    }
}
