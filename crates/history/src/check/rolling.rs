//! The promises about a series that reads another's kept nights.

use super::{
    Records,
    report::{Promise::*, Report},
    series::{check_copies, counted, nets},
};
use crate::{
    event::{Delivery, Entry, Event},
    plan::tolerated,
    series::{self, KEEP_S, PREFIX, READ, ROLLING, Series},
};
use tidewater_oracle::decimal;

/// A night is exact over the very nights that the timetable has before it. It is blank only if one of those is missing.
pub(super) fn check(records: &Records, series: &Series, cutoff: u64, report: &mut Report) {
    let name = series::name(ROLLING, cutoff);
    let Some(result) = records.result(&name) else {
        let is_late = records.result(&series::name(PREFIX, cutoff - 60)).is_none();
        return report.expect(Queries, is_late, || format!("{name} has no result"));
    };
    check_copies(records, result, report);
    let load = &records.plan.load;
    let read = series.cutoffs.iter().rev().filter(|it| **it < cutoff).take(READ);
    let read = read.filter_map(|it| Some((*it, records.result(&series::name(PREFIX, *it))?)));
    let read = Vec::from_iter(read);
    let books = Vec::from_iter(read.iter().flat_map(|(it, night)| counted(load, *it, night)));
    let table = |is_blank: bool| {
        let row = |(cell, net)| match is_blank {
            true => format!("c{cell},\n"),
            false => format!("c{cell},{}\n", decimal(net, 2)),
        };
        format!("cell,total\n{}", String::from_iter(nets(load, &books, 1).enumerate().map(row)))
    };
    let is_gone = read.len() < READ || read.iter().any(|(it, _)| it + KEEP_S + 60 < cutoff);
    let may_be_gone = read.iter().any(|(it, night)| may_be_missing(records, *it, night, result));
    let given = result.tables.get("total");
    let is_right = given == Some(&table(is_gone)) || may_be_gone && given == Some(&table(true));
    report.expect(Queries, is_right, || match given == Some(&table(true)) {
        true => format!("{name} is blank, although its nights were kept"),
        false => format!("{name} is not the sum of the nights before it"),
    });
}

/// Whether a night expired, lost its members or lacked books at its cut-off, before `reader` had its result.
fn may_be_missing(records: &Records, cutoff: u64, night: &Delivery, reader: &Delivery) -> bool {
    let entries = |bank: usize| records.histories[bank].iter();
    let was_read_in_time = records.honest().flat_map(entries).any(|Entry { ms, event }| {
        matches!(event, Event::Delivered { result, .. } if result.session == reader.session)
            && ms / 1000 < cutoff + KEEP_S
    });
    let has_filed = |bank: &usize| {
        entries(*bank).any(|Entry { ms, event }| {
            matches!(event, Event::SeriesFiled { session, .. } if *session == night.session)
                && ms / 1000 < cutoff
        })
    };
    let members =
        |it: &Delivery| records.era(it).map(|era| records.plan.rosters[era].members.len());
    let n = members(night).unwrap_or(1);
    let was_in_time = (0..n).filter(has_filed).count() >= n - tolerated(n);
    !was_read_in_time || !was_in_time || members(night) != members(reader)
}
