//! A run must have each kind of event about as often as its plan says. Otherwise it would pass with faults that
//! never struck, or with nights too small to reach the protocol that they are meant for.

use super::Records;
use crate::{
    event::{Event, Fate, Note},
    plan::{Job, Plan},
};
use std::collections::BTreeMap;
use tidewater_lab::{
    Path,
    fault::{DiskState, Kind},
};

/// Filers encrypt among this many members, if the catalogue has so many cells.
const ENCRYPTING: (usize, usize) = (16, 5000);
/// A book travels in pieces if its shares take over 4 MiB. A summary counts its proof with them.
const LONG_MB: f64 = 4.6;
/// The number of a register's groups from which its books travel in pieces.
const LONG_GROUPS: usize = 80_000;

/// How often a kind of event was seen, and the fewest that pass.
pub(super) struct Occasion {
    pub kind: &'static str,
    pub seen: usize,
    pub least: usize,
}

/// Each kind that the plan has. Half of the planned number is needed.
pub(super) fn count(records: &Records) -> Vec<Occasion> {
    let (planned, seen) = (planned(&records.plan), seen(records));
    let occasion = |(kind, planned): (_, usize)| Occasion {
        kind,
        seen: seen.get(kind).copied().unwrap_or(0),
        least: planned.div_ceil(2),
    };
    planned.into_iter().filter(|(_, planned)| *planned > 0).map(occasion).collect()
}

type Counts = BTreeMap<&'static str, usize>;

const LIES: &str = "lies told";
const SCREENED: &str = "approvals with screens";
const LONG: &str = "receipts of long books";
const ENCRYPTED: &str = "receipts of encrypted books";
const CORRECTED: &str = "receipts of filers' corrections";
const KEYED: &str = "receipts of books with secret keys";
const FORBIDDEN: &str = "forbidden nights tried";

fn of_fault(kind: Kind) -> Option<&'static str> {
    match kind {
        Kind::Restarted(restart) => Some(match restart.disk {
            DiskState::Kept => "kills",
            DiskState::Empty => "empty disks",
            DiskState::Old => "old disks",
        }),
        Kind::Slow(_) => Some("pauses"),
        Kind::CutOff { .. } => Some("cuts"),
        Kind::Crashed | Kind::Lying { .. } | Kind::BackedUp | Kind::Late => None,
    }
}

/// The kind of event in which a bank uses its route, and the paths that a status then shows.
fn of_route(route: Path) -> Option<(&'static str, &'static str)> {
    match route {
        Path::Udp => None,
        Path::Gateway => Some(("banks behind gateways", "gateway")),
        Path::Proxy => Some(("banks behind proxies", "tcp")),
        Path::Tcp => Some(("banks with only a door", "tcp")),
    }
}

fn planned(plan: &Plan) -> Counts {
    let Plan { calendar, load, faults, .. } = plan;
    let mut counts = Counts::new();
    let mut add = |kind, count| *counts.entry(kind).or_default() += count;
    faults.iter().filter_map(|fault| of_fault(fault.kind)).for_each(|kind| add(kind, 1));
    // Many a lie has no occasion in its night.
    add(LIES, faults.iter().filter(|fault| fault.kind.lie().is_some()).count() / 3);
    let routes = (0..load.banks).filter_map(|bank| of_route(plan.route(bank)));
    routes.for_each(|(kind, _)| add(kind, 1));
    add(FORBIDDEN, calendar.forbidden.len());
    for night in 0..load.nights {
        let counted = plan.quorum(night) - plan.liars().count();
        let job = calendar.job(night);
        match job {
            Job::Register => {
                add(SCREENED, counted);
                add(LONG, if load.groups >= LONG_GROUPS { counted } else { 0 });
            }
            Job::Keys => add(KEYED, counted),
            _ => {}
        }
        // Filers race with a timed cut-off.
        let filers = if calendar.is_timed(night) { 0 } else { plan.filers(night).len() };
        add(CORRECTED, filers / 2);
        let is_long = job == Job::Register || load.cells >= ENCRYPTING.1;
        let is_current =
            plan.upgrade().is_none_or(|step| step.from >= 7) || calendar.is_last_era(night);
        if is_long && is_current && plan.members(night) >= ENCRYPTING.0 {
            add(ENCRYPTED, filers);
        }
    }
    counts
}

fn seen(records: &Records) -> Counts {
    let plan = &records.plan;
    let mut counts = Counts::new();
    let mut add = |kind| *counts.entry(kind).or_default() += 1;
    let summaries = Vec::from_iter((0..plan.load.nights).map(|night| summary(records, night)));
    for bank in 0..plan.load.banks {
        let is_honest = !plan.is_liar(bank);
        for event in records.events(bank) {
            let summary =
                event.night().and_then(|night| summaries.get(night).copied()).unwrap_or("");
            match event {
                Event::Struck { fault } => {
                    plan.faults.get(*fault).and_then(|fault| of_fault(fault.kind)).map(&mut add);
                }
                Event::Lied => add(LIES),
                _ if !is_honest => {}
                Event::Forbidden { answers: [_, filed], .. }
                    if filed.as_deref() == Some("policy") =>
                {
                    add(FORBIDDEN)
                }
                Event::Note(Note::Approved { explanation, .. })
                    if explanation.contains("only where flags are 1") =>
                {
                    add(SCREENED)
                }
                Event::Note(Note::Settled { night, fate: Fate::Accepted(_), .. }) => {
                    if plan.calendar.keys.contains(night) {
                        add(KEYED);
                    }
                    if has_long_books(summary) {
                        add(LONG);
                    }
                }
                Event::FilerReceipted { book, .. } => {
                    if *book > 0 {
                        add(CORRECTED);
                    }
                    if summary.contains("A filer encrypts its book") {
                        add(ENCRYPTED);
                    }
                }
                _ => {}
            }
        }
        if let Some((kind, path)) = of_route(plan.route(bank)) {
            let uses =
                |event: &Event| matches!(event, Event::Linked { paths } if paths.contains(path));
            records.events(bank).any(uses).then(|| add(kind));
        }
    }
    counts
}

/// What the first honest bank's node said of a night at its approval.
fn summary(records: &Records, night: usize) -> &str {
    let said = records.about(night).find_map(|entry| match &entry.event {
        Event::Note(Note::Approved { explanation, .. }) => Some(explanation.as_str()),
        _ => None,
    });
    said.unwrap_or_default()
}

fn has_long_books(summary: &str) -> bool {
    let size = || {
        let mut words = summary.split_once("its input is ")?.1.split(' ');
        words.next()?.parse::<f64>().ok().filter(|_| words.next() == Some("MB"))
    };
    size().is_some_and(|megabytes| megabytes >= LONG_MB)
}
