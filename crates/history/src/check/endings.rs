//! The promises about how a night ends: sealed, late, extended, parked, cancelled or abandoned.

use super::{
    Records,
    report::{Promise::*, Report},
    signatures::is_abandoned,
};
use crate::{
    event::{Delivery, Entry, Event, Fate, Note, Vote, extension_s},
    night_name,
};

/// How far the hosts' clocks may differ.
pub(super) const SKEW_MS: u64 = 250;
/// How long a late night waits for the remaining books.
const LATECOMERS_MS: u64 = 5 * 60 * 1000;
/// The most that a vote to seal comes ahead of a timed cut-off.
const EARLY_MS: u64 = 1000;

pub(super) fn check(records: &Records, night: usize, report: &mut Report) {
    let name = night_name(night);
    let calendar = &records.plan.calendar;
    let result = records.result(&name);
    if calendar.cancelled.contains(&night) {
        report.expect(Cancellation, result.is_none(), || {
            format!("{name} was cancelled, and has a result")
        });
        let voters = Callers::of_vote(records, night, Vote::Cancel);
        let ended =
            records.about(night).any(|entry| matches!(entry.event, Event::Cancelled { .. }));
        report.expect(Cancellation, ended && voters.quorum_ms.is_some(), || {
            let fate = if ended { "was cancelled" } else { "never ended" };
            format!("{name} {fate}, and {} honest banks voted to cancel it", voters.count)
        });
        return check_closure(records, night, voters.quorum_ms, report);
    }
    if calendar.reprieved.contains(&night) {
        report.expect(Cancellation, result.is_some(), || {
            format!("{name} has no result, although votes to cancel it were taken back")
        });
    }
    let Some(result) = result.filter(|_| !calendar.is_query(night)) else { return };
    if calendar.is_timed(night) {
        let due_s = check_extension(records, night, report);
        check_closure(records, night, due_s.map(|due_s| due_s * 1000 - EARLY_MS), report);
        check_lateness(records, night, due_s, result, report);
    } else {
        let callers = Callers::of_cut_off(records, night);
        report.expect(CutOff, callers.quorum_ms.is_some(), || {
            format!("{name} was sealed when {} honest banks had called its cut-off", callers.count)
        });
        check_closure(records, night, callers.quorum_ms, report);
    }
    check_abandonment(records, night, result, report);
    if calendar.parked.contains(&night) {
        let said = records.about(night).any(|entry| matches!(entry.event, Event::Parked { .. }));
        report.expect(Parking, said, || format!("no node said that {name} was parked"));
    }
}

/// The honest banks that made some call.
pub(super) struct Callers {
    count: usize,
    /// When they became a quorum with the liars, who may vote without their clients.
    pub quorum_ms: Option<u64>,
}

impl Callers {
    fn new(records: &Records, night: usize, first_call: impl Fn(usize) -> Option<u64>) -> Self {
        let mut times = Vec::from_iter(records.honest().filter_map(first_call));
        times.sort_unstable();
        let needed = records.plan.quorum(night) - records.plan.liars().count();
        Self { count: times.len(), quorum_ms: times.get(needed - 1).copied() }
    }

    fn of_cut_off(records: &Records, night: usize) -> Self {
        Self::new(records, night, |bank| {
            let is_call = |entry: &&Entry| matches!(entry.event, Event::CuttingOff { .. });
            records.of_night(bank, night).find(is_call).map(|entry| entry.ms)
        })
    }

    /// A vote without an answer may count. One that the node refused may not.
    pub fn of_vote(records: &Records, night: usize, wanted: Vote) -> Self {
        Self::new(records, night, |bank| {
            let mut casts = Vec::new();
            for Entry { ms, event } in records.of_night(bank, night) {
                match event {
                    Event::Voting { vote, .. } if *vote == wanted => casts.push(*ms),
                    Event::Voted { vote, refused: true, .. } if *vote == wanted => _ = casts.pop(),
                    _ => {}
                }
            }
            casts.first().copied()
        })
    }
}

/// The time that the first bank chose for a night's cut-off.
pub(super) fn cut_off_time(records: &Records, night: usize) -> Option<u64> {
    records.about(night).find_map(|entry| match entry.event {
        Event::Timed { unix_s, .. } => Some(unix_s),
        _ => None,
    })
}

/// When a bank first saw that a night takes no more books.
fn closed_ms(records: &Records, bank: usize, night: usize) -> Option<u64> {
    let shows_end = |entry: &&Entry| match &entry.event {
        Event::Delivered { result, .. } => result.session == night_name(night),
        Event::Evaluating { .. }
        | Event::Cancelled { .. }
        | Event::Note(Note::Settled { fate: Fate::Late, .. })
        | Event::Note(Note::Refused { closed: true, .. })
        | Event::FilerRefused { closed: true, .. } => entry.event.night() == Some(night),
        _ => false,
    };
    records.histories[bank].iter().filter(shows_end).map(|entry| entry.ms).min()
}

/// Nobody sees a night ended, or is turned away from it, before it is due.
fn check_closure(records: &Records, night: usize, due_ms: Option<u64>, report: &mut Report) {
    for bank in records.plan.honest_in(night) {
        let Some(seen_ms) = closed_ms(records, bank, night) else { continue };
        report.expect(CutOff, due_ms.is_some_and(|due_ms| seen_ms + SKEW_MS >= due_ms), || {
            format!("bank {bank} saw {} closed before its time", night_name(night))
        });
    }
}

/// A cut-off moves only by a quorum's votes, and no further than they all name. Returns the one in force.
fn check_extension(records: &Records, night: usize, report: &mut Report) -> Option<u64> {
    let name = night_name(night);
    let is_extended = records.plan.calendar.extended.contains(&night);
    let more_s = if is_extended { extension_s(&records.plan.load) } else { 0 };
    let due_s = cut_off_time(records, night).map(|first| first + more_s);
    let quorum_ms = Callers::of_vote(records, night, Vote::Extend).quorum_ms;
    for Entry { ms, event } in records.about(night) {
        let Event::Extended { unix_s, .. } = event else { continue };
        let is_voted = quorum_ms.is_some_and(|quorum_ms| ms + SKEW_MS >= quorum_ms);
        report.expect(Extension, is_voted && Some(*unix_s) <= due_s, || {
            format!("{name} was extended to {unix_s}, which no quorum had voted for")
        });
    }
    let has = |bank, wanted: fn(&Event) -> bool| {
        records.of_night(bank, night).any(|it| wanted(&it.event))
    };
    let is_vote =
        |it: &Event| matches!(it, Event::Voted { vote: Vote::Extend, refused: false, .. });
    if records.honest().filter(|bank| has(*bank, is_vote)).count() >= records.plan.quorum(night) {
        let has_moved =
            records.honest().any(|bank| has(bank, |it| matches!(it, Event::Extended { .. })));
        report.expect(Extension, has_moved, || {
            format!("{name} was not extended by a quorum's votes")
        });
    }
    due_s
}

/// A late night shuts out no honest bank within five minutes. No bank calls its cut-off before all have filed.
fn check_lateness(
    records: &Records,
    night: usize,
    due_s: Option<u64>,
    result: &Delivery,
    report: &mut Report,
) {
    let name = night_name(night);
    let is_overdue = |entry: &Entry| matches!(entry.event, Event::Overdue { unix_s, .. } if Some(unix_s) == due_s);
    let was_late = records.about(night).any(is_overdue);
    if records.plan.calendar.late.contains(&night) {
        report.expect(Lateness, was_late, || format!("no node said that {name} was late"));
    }
    let Some(due_s) = due_s.filter(|_| was_late) else { return };
    let sealed_ms = records.honest().filter_map(|bank| closed_ms(records, bank, night)).min();
    let has_waited = sealed_ms.is_some_and(|ms| ms + SKEW_MS >= due_s * 1000 + LATECOMERS_MS);
    for bank in records.plan.honest_in(night) {
        let is_in = result.certificate.statement.inputs.get(bank).is_some_and(Option::is_some);
        report.expect(Lateness, is_in || has_waited, || {
            format!("{name} was late, and did not wait for bank {bank}")
        });
    }
}

fn check_abandonment(records: &Records, night: usize, result: &Delivery, report: &mut Report) {
    let name = night_name(night);
    if is_abandoned(&result.certificate.statement) || result.tables.is_empty() {
        let voters = Callers::of_vote(records, night, Vote::Abandon);
        report.expect(Abandonment, voters.quorum_ms.is_some(), || {
            format!("{name} was abandoned when {} honest banks had voted for that", voters.count)
        });
        let bare = is_abandoned(&result.certificate.statement) && result.tables.is_empty();
        report.expect(Abandonment, bare, || {
            format!("{name}: its certificate and its tables disagree")
        });
    }
}
