//! The promises about kept nights and their queries.

use super::{
    Records,
    endings::{Callers, SKEW_MS},
    identity::place,
    nights::Night,
    report::{Promise::*, Report},
};
use crate::{
    event::{Delivery, Entry, Event, Tables, Vote},
    night_name,
};
use tidewater_oracle::decimal;

pub(super) fn check_query(records: &Records, query: usize, result: &Delivery, report: &mut Report) {
    report.expect(Queries, answer(records, query).as_ref() == Some(&result.tables), || {
        format!("{}: the answer is not that of its nights' counted books", night_name(query))
    });
}

/// The tables of `query.tw`, over the books whose marks each night's own result shows.
fn answer(records: &Records, query: usize) -> Option<Tables> {
    let mut contributors = "night,bank,status\n".to_owned();
    let mut net = "night,cell,net\n".to_owned();
    let mut largest = "night,group,largest\n".to_owned();
    // They come in the order of their seals.
    let mut nights = Vec::from_iter(records.plan.calendar.read_by(query));
    nights.sort_by_key(|night| {
        records.result(&night_name(*night)).and_then(|result| place(records, result))
    });
    for index in nights {
        let night = Night::read(records, index, records.result(&night_name(index))?)?;
        let Night { name, catalogue, marked, result, .. } = &night;
        let books = night.counted_books();
        let rows = result.tables.get("contributors")?.lines().skip(1);
        contributors.extend(rows.map(|row| format!("{name},{row}\n")));
        for (cell, sum) in catalogue.cells.iter().zip(books.nets()) {
            net += &format!("{name},{},{}\n", cell.name, decimal(sum, 2));
        }
        let counted = books.banks.iter().zip(marked).filter(|(_, marks)| !marks.is_empty());
        let positions = Vec::from_iter(counted.map(|(book, _)| catalogue.by_group(book)));
        for (group, label) in catalogue.groups.iter().enumerate() {
            let most = positions.iter().map(|own| own[group]).max()?;
            largest += &format!("{name},{label},{}\n", decimal(most, 2));
        }
    }
    let tables = [("contributors", contributors), ("net", net), ("largest", largest)];
    Some(tables.map(|(name, text)| (name.to_owned(), text)).into())
}

/// A kept night goes when a quorum forgets it or the members change, and no restart or restore brings it back.
pub(super) fn check_end(records: &Records, night: usize, report: &mut Report) {
    let (name, calendar) = (night_name(night), &records.plan.calendar);
    if calendar.last_query(night).is_none() {
        return;
    }
    let quorum_ms = Callers::of_vote(records, night, Vote::Forget).quorum_ms;
    let heirs = calendar.handover.filter(|first| *first > night).map(|first| calendar.era(first));
    for bank in records.plan.honest_in(night) {
        let mut is_gone = false;
        for Entry { ms, event } in records.of_night(bank, night) {
            match event {
                Event::Keeps { is_kept: true, .. } => {
                    report
                        .expect(Forgetting, !is_gone, || format!("bank {bank} keeps {name} again"));
                }
                Event::Keeps { era, .. } => {
                    is_gone = true;
                    let is_due = quorum_ms.is_some_and(|quorum_ms| ms + SKEW_MS >= quorum_ms)
                        || heirs.is_some_and(|heirs| *era >= heirs);
                    report.expect(Forgetting, is_due, || {
                        format!("bank {bank} lost {name} before a quorum had forgotten it")
                    });
                }
                Event::Requeried { is_accepted, .. } => {
                    report.expect(Forgetting, !is_accepted, || {
                        format!("bank {bank} approved a query on {name} after its end")
                    });
                }
                _ => {}
            }
        }
        report.expect(Forgetting, is_gone, || format!("bank {bank} never forgot {name}"));
    }
}
