//! The promises about a publisher and its series.

use super::{
    Records, jobs,
    report::{Promise::*, Report},
    rolling,
};
use crate::{
    bank_name,
    event::{Delivery, Entry, Event, Tables},
    filer_name,
    plan::{Load, tolerated},
    series::{self, Author, Edition, Filing, LEAD_S, PREFIX, REVISIONS},
};
use std::collections::BTreeMap;
use tidewater_oracle::decimal;

/// What the publisher did with one edition.
#[derive(Default)]
struct Fate<'a> {
    /// When it was told that this is in force.
    confirmed_ms: Option<u64>,
    refusal: Option<&'a String>,
}

type Fates<'a> = BTreeMap<Edition, Fate<'a>>;

pub(super) fn check(records: &Records, report: &mut Report) {
    let Some(series) = &records.plan.series else { return };
    let mut fates = Fates::new();
    for Entry { ms, event } in &records.histories[0] {
        match event {
            Event::Publishing { edition } => _ = fates.entry(*edition).or_default(),
            Event::Published { edition, refusal } => {
                let confirmed_ms = refusal.is_none().then_some(*ms);
                fates.insert(*edition, Fate { confirmed_ms, refusal: refusal.as_ref() });
            }
            _ => {}
        }
    }
    check_answers(&fates, report);
    check_in_force(records, &fates, report);
    for cutoff in &series.cutoffs {
        check_night(records, *cutoff, &fates, report);
    }
    series.rolling().into_iter().for_each(|cutoff| rolling::check(records, series, cutoff, report));
}

/// Of a revision's editions just one comes into force, and none if it needs reviews.
fn check_answers(fates: &Fates, report: &mut Report) {
    for (edition, fate) in fates {
        let rival = fates.get(&Edition { is_rival: !edition.is_rival, ..*edition });
        if fate.confirmed_ms.is_some() {
            let is_alone = rival.is_none_or(|it| it.confirmed_ms.is_none());
            report.expect(Publications, is_alone && !edition.oversteps(), || {
                format!("{edition:?} came into force beside its rival, or without reviews")
            });
        }
        if let Some(message) = fate.refusal {
            let has_lost = rival.is_some_and(|it| it.refusal.is_none());
            report.expect(Publications, has_lost || edition.oversteps(), || {
                format!("{edition:?} was refused: {message}")
            });
        }
    }
}

/// The editions that may have been in force.
fn eligible(fates: &Fates) -> impl Iterator<Item = Edition> {
    let open = fates.iter().filter(|(it, fate)| fate.refusal.is_none() && !it.oversteps());
    open.map(|(edition, _)| *edition)
}

/// All nodes have the same publication under a revision, and none goes back to an earlier one.
fn check_in_force(records: &Records, fates: &Fates, report: &mut Report) {
    let mut digests = BTreeMap::new();
    for bank in records.honest() {
        let mut highest = None;
        for event in records.events(bank) {
            let Event::InForce { revision, digest } = event else { continue };
            report.expect(Publications, *revision >= highest, || {
                format!("bank {bank} went back from revision {highest:?} to {revision:?}")
            });
            highest = highest.max(*revision);
            let Some(revision) = *revision else { continue };
            let is_same = digest.iter().all(|it| *digests.entry(revision).or_insert(it) == it);
            let is_sound = eligible(fates).any(|edition| edition.revision == revision);
            report.expect(Publications, is_same && is_sound, || {
                format!("bank {bank} has a revision {revision} in force that it should not")
            });
        }
    }
}

/// A night runs if it is due after the first publication, on one that is no older than the last before that.
fn check_night(records: &Records, cutoff: u64, fates: &Fates, report: &mut Report) {
    let plan = &records.plan;
    let is_earlier =
        |fate: &Fate| fate.confirmed_ms.is_some_and(|ms| ms / 1000 + LEAD_S + 1 < cutoff);
    let least = fates.iter().filter(|(_, fate)| is_earlier(fate)).map(|(it, _)| it.revision).max();
    let name = &series::name(PREFIX, cutoff);
    let first = records.result(name);
    report.expect(Publications, first.is_some() || least.is_none(), || {
        format!("the series has no night for its cut-off {cutoff}")
    });
    let Some(result) = first else { return jobs::check(records, cutoff, &[], &[], report) };
    let counted = counted(&plan.load, cutoff, result);
    let is_once = counted.windows(2).all(|pair| pair[0].author != pair[1].author);
    report.expect(Once, is_once, || format!("{name} counts two books of one author"));
    let edition = eligible(fates).find(|edition| is_exact(&plan.load, &counted, *edition, result));
    report.expect(Publications, edition.is_some(), || {
        format!("{name} is not its contributors' books under any publication in force")
    });
    report.expect(Publications, edition.is_none_or(|it| Some(it.revision) >= least), || {
        format!("{name} ran on {edition:?}, although {least:?} was in force when it became due")
    });
    let inputs = &result.certificate.statement.inputs;
    let contributors = inputs.iter().flatten().count();
    report.expect(Contributors, inputs.len() - contributors <= tolerated(inputs.len()), || {
        format!("{name} has {contributors} contributors")
    });
    let book_of = |bank| counted.iter().find(|it| it.author == Author::Bank(bank));
    for (bank, input) in inputs.iter().enumerate() {
        report.expect(Contributors, input.is_some() == book_of(bank).is_some(), || {
            format!("{name}: its tables and its certificate disagree on whether bank {bank} counts")
        });
    }
    check_copies(records, result, report);
    for bank in (0..inputs.len()).filter(|bank| !plan.is_liar(*bank)) {
        let stands = book_of(bank).filter(|_| inputs[bank].is_some());
        let is_kept = records.events(bank).all(|event| match event {
            Event::SeriesFiled { session, revision } if session == name => {
                stands.is_some_and(|it| it.revision >= *revision)
            }
            _ => true,
        });
        report
            .expect(Receipts, is_kept, || format!("{name}: bank {bank}'s receipt does not count"));
    }
    let seated = (0..plan.load.filers)
        .filter(|it| edition.is_some_and(|edition| edition.seats(&plan.load, *it)));
    let owed = Vec::from_iter((0..inputs.len()).map(Author::Bank).chain(seated.map(Author::Filer)));
    jobs::check(records, cutoff, &counted, &owed, report);
    if plan.load.readers {
        (0..inputs.len()).for_each(|bank| check_readings(records, bank, result, report));
    }
}

/// Every honest member of its roster gets a result, and the same.
pub(super) fn check_copies(records: &Records, result: &Delivery, report: &mut Report) {
    let name = &result.session;
    let members = records.era(result).map_or(0, |era| records.plan.rosters[era].members.len());
    for bank in records.honest().filter(|bank| *bank < members) {
        let copies = || records.deliveries(bank).filter(|copy| copy.session == *name);
        report.expect(Completion, copies().next().is_some(), || {
            format!("bank {bank} never gets {name}")
        });
        report.expect(Agreement, copies().all(|copy| copy.public() == result.public()), || {
            format!("{name}: bank {bank} differs")
        });
    }
}

/// A reader gets the banks' tables from every honest member, and no others from a liar.
fn check_readings(records: &Records, bank: usize, result: &Delivery, report: &mut Report) {
    let (name, is_liar) = (&result.session, records.plan.is_liar(bank));
    let mut was_served = false;
    for event in records.events(bank) {
        let Event::SeriesRead { session, answer, .. } = event else { continue };
        if session == name {
            let is_right = answer.as_ref().map_or(is_liar, |reading| {
                reading.certificate.statement == result.certificate.statement
                    && result
                        .tables
                        .iter()
                        .all(|(table, csv)| reading.tables.get(table) == Some(csv))
            });
            report.expect(Readers, is_right, || {
                format!("{name}: bank {bank} gives a reader no such result")
            });
            was_served = true;
        }
    }
    report
        .expect(Readers, was_served || is_liar, || format!("{name}: bank {bank} served no reader"));
}

/// The books whose marks a night's nets show, by author.
pub(super) fn counted(load: &Load, cutoff: u64, result: &Delivery) -> Vec<Filing> {
    let rows =
        Vec::from_iter(result.tables.get("cells").map_or("", String::as_str).lines().skip(1));
    let is_marked = |filing: &Filing| {
        rows.get(filing.mark(load)).is_some_and(|row| row.split(',').nth(2) != Some("0.00"))
    };
    let books = |author| REVISIONS.map(|revision| Filing { cutoff, author, revision });
    Author::all(load).flat_map(books).filter(is_marked).collect()
}

/// For each cell, the sum of a power of these books' cents.
pub(super) fn nets(
    load: &Load,
    books: &[Filing],
    power: u32,
) -> impl Iterator<Item = i128> + use<> {
    let books = Vec::from_iter(books.iter().map(|filing| filing.book(load)));
    (0..series::cells(load))
        .map(move |cell| books.iter().map(|book| (100 * book[cell]).pow(power)).sum())
}

fn is_exact(load: &Load, counted: &[Filing], edition: Edition, result: &Delivery) -> bool {
    let status = |author| match counted.iter().any(|it| it.author == author) {
        true => "counted",
        false => "absent",
    };
    let members = 0..result.certificate.statement.inputs.len();
    let contributors =
        members.map(|bank| format!("{},{}\n", bank_name(bank), status(Author::Bank(bank))));
    // New filers come after the reviewed ones.
    let mut seated = Vec::from_iter((0..load.filers).filter(|filer| edition.seats(load, *filer)));
    seated.sort_by_key(|filer| filer % 2);
    let filers =
        seated.iter().map(|it| format!("{},{}\n", filer_name(*it), status(Author::Filer(*it))));
    let sums = nets(load, counted, 1).zip(nets(load, counted, 2));
    let cells =
        sums.zip(edition.alerts(load)).enumerate().map(|(cell, ((net, squares), is_zero))| {
            format!(
                "c{cell},{},{},{}\n",
                u8::from(is_zero && net > 0),
                decimal(net, 2),
                decimal(squares, 4)
            )
        });
    let mut exact = Tables::from([
        ("contributors".into(), format!("bank,status\n{}", String::from_iter(contributors))),
        ("cells".into(), format!("cell,alert,net,sum_squares\n{}", String::from_iter(cells))),
    ]);
    if load.filers > 0 {
        exact.insert("filers".into(), format!("filer,status\n{}", String::from_iter(filers)));
    }
    exact.iter().all(|(name, text)| result.tables.get(name) == Some(text))
}
