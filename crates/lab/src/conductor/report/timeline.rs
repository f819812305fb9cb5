//! Where a night's time went: its phases at the nodes, and the lab's own waits.

use super::super::barriers::Tonight;
use crate::{
    board::{Time, Timetable, now, seconds},
    profile,
};
use serde::Serialize;

/// The longest gap between two points of a timeline.
const PERIOD_S: f64 = 2.0;

/// The session over time, as the honest node that is furthest sees it.
#[derive(Default, Serialize)]
pub(in crate::conductor) struct Timeline(Vec<TimelinePoint>);

#[derive(Serialize)]
struct TimelinePoint {
    at_s: f64,
    phase: &'static str,
    filed: usize,
    stock: u64,
    step: u64,
}

impl Timeline {
    pub fn sample(&mut self, tonight: &Tonight, timetable: &Timetable) {
        let at_s = seconds(timetable.opens_at.unwrap_or_default(), now());
        let phase = tonight.phase(timetable);
        let view = tonight.view();
        let is_news = |last: &TimelinePoint| {
            last.phase != phase || last.step != view.step || at_s - last.at_s >= PERIOD_S
        };
        if self.0.last().is_none_or(is_news) {
            self.0.push(TimelinePoint {
                at_s,
                phase,
                filed: view.filed,
                stock: view.stock,
                step: view.step,
            });
        }
    }
}

/// When the measured nodes came to one point of the night, in seconds from its opening.
#[derive(Clone, Serialize)]
pub(super) struct Milestone {
    name: profile::Point,
    first_s: f64,
    median_s: f64,
    last_s: f64,
}

/// The points that any measured node was seen to reach, in their usual order.
pub(super) fn milestones(tonight: &Tonight, opened: Time, cutoff: Time) -> Vec<Milestone> {
    let measured = tonight.measured();
    let of = |name: profile::Point| {
        let passed = measured.iter().filter_map(|(_, night)| name.passed(night, Some(cutoff)));
        let mut times: Vec<_> = passed.collect();
        times.sort_unstable();
        let at = |index| times.get(index).map(|&time| seconds(opened, time));
        let first_s = at(0)?;
        let median_s = at(times.len() / 2)?;
        Some(Milestone { name, first_s, median_s, last_s: at(times.len() - 1)? })
    };
    profile::Point::ALL.into_iter().filter_map(of).collect()
}

/// How long the lab put off the cut-off once the measured nodes were ready for it, by cause.
#[derive(Clone, Serialize)]
pub(super) struct LabWaits {
    /// For the receipts of honest banks that a fault had struck.
    pub faulted_banks_s: f64,
    /// Then for liars.
    pub liars_s: f64,
    /// Then to tell every host, or until a timed cut-off.
    pub barrier_s: f64,
}

impl LabWaits {
    pub fn new(tonight: &Tonight, timetable: &Timetable) -> Self {
        let [opened, decided, cutoff] =
            [timetable.opens_at, timetable.cutoff_decided_at, timetable.cutoff_at]
                .map(Option::unwrap_or_default);
        let before = |time: Option<Time>| time.filter(|&time| time <= decided);
        let measured = tonight.measured().into_iter().flat_map(|(_, night)| {
            [night.filed_at, night.stocked_at.filter(|_| !tonight.run.cold)]
        });
        let filers = tonight.banks().map(|(_, night)| night.filers.done_at);
        let ready = measured.chain(filers).filter_map(before).fold(opened, Time::max);
        let honest = tonight.honest().filter_map(|(_, night)| before(night.filed_at));
        let honest = honest.fold(ready, Time::max);
        let has_liars = tonight.honest().count() < tonight.banks().count();
        let liars = if has_liars { decided } else { honest };
        Self {
            faulted_banks_s: seconds(ready, honest),
            liars_s: seconds(honest, liars),
            barrier_s: seconds(liars, cutoff),
        }
    }

    pub fn total_s(&self) -> f64 {
        self.faulted_banks_s + self.liars_s + self.barrier_s
    }
}
