//! The promises to filers.

use super::{
    Records,
    nights::{ABSENT, COUNTED, Night},
    report::{Promise::*, Report},
    signatures::{STATUSES, filed_digest},
};
use crate::{
    event::{Delivery, Event, Seat, SeatStatus},
    filer_name, night_name,
};
use std::collections::BTreeMap;

/// Each receipt is a quorum's, on the approved terms, whatever becomes of its night.
pub(super) fn check_receipts(records: &Records, night: usize, report: &mut Report) {
    let name = night_name(night);
    let approved = records.proposal(night);
    // After a handover the new roster signs.
    let rosters = &records.signers[records.plan.calendar.era(night)..];
    for entry in records.about(night) {
        match &entry.event {
            Event::FilerReceipted { filer, book, receipt, .. }
            | Event::FilerRepeated { filer, book, receipt: Some(receipt), .. } => {
                let said = &receipt.statement;
                let digest = filed_digest(said);
                let signed = rosters.iter().any(|signers| signers.vouch_for(receipt, &digest));
                let own = said.session == name
                    && Some(&said.proposal) == approved
                    && said.position == *filer
                    && usize::from(said.seat.count) == book + 1
                    && said.seat.status == SeatStatus::Counted;
                report.expect(Filers, signed && own, || {
                    format!("{name}: filer {filer}'s receipt for book {book} does not verify")
                });
            }
            Event::FilerRefused { filer, closed, message, .. } => {
                report.expect(Filers, *closed, || format!("{name}, filer {filer}: {message}"));
            }
            _ => {}
        }
    }
}

/// Once a night is over, a repeated book succeeds if the result lists it, and only then.
/// So it never does in a night that was cancelled or abandoned.
pub(super) fn check_repeats(records: &Records, night: usize, report: &mut Report) {
    let name = night_name(night);
    let seats = records.result(&name).map(seats).unwrap_or_default();
    for entry in records.about(night) {
        let Event::FilerRepeated { filer, book, receipt, .. } = &entry.event else { continue };
        let listed = seats.get(filer).filter(|seat| usize::from(seat.count) == book + 1);
        match receipt {
            Some(receipt) => report.expect(Filers, listed == Some(&receipt.statement.seat), || {
                format!("{name}: filer {filer} is told that book {book} counts, and it does not")
            }),
            None => report.expect(Filers, listed.is_none(), || {
                format!("{name}: filer {filer}'s book {book} counts, and it is told otherwise")
            }),
        }
    }
}

/// Any one filer may be too late. If all are, in every night or in a late one, their promises were not kept or not tried.
pub(super) fn check_progress(records: &Records, report: &mut Report) {
    let plan = &records.plan;
    let has_receipt = |night: usize| {
        records.about(night).any(|entry| matches!(entry.event, Event::FilerReceipted { .. }))
    };
    if plan.load.filers > 0 {
        let has_any = (0..plan.load.nights).any(has_receipt);
        report.expect(Filers, has_any, || "no filer ever got a receipt".into());
    }
    for night in plan.calendar.late.iter().filter(|night| !plan.filers(**night).is_empty()) {
        report.expect(Filers, has_receipt(*night), || {
            format!("{} was late, and took no filer's book", night_name(*night))
        });
    }
}

impl Night<'_> {
    /// A book with a receipt counts, unless the filer's next one does. The evidence names the same.
    pub(super) fn check_filers(&self, report: &mut Report) {
        let name = &self.name;
        let seats = seats(self.result);
        for (filer, marked) in self.filers_marked.iter().enumerate() {
            let counted = marked.first().copied();
            report.expect(Once, marked.len() <= 1, || {
                format!("{name}: books {marked:?} of filer {filer} all count")
            });
            let seat = seats.get(&filer);
            let listed = seat.filter(|seat| seat.status == SeatStatus::Counted);
            let listed = listed.map(|seat| usize::from(seat.count));
            report.expect(Filers, listed == counted.map(|book| book + 1), || {
                format!("{name}: the evidence does not list the book of filer {filer} that counts")
            });
            let mut was_sent = counted.is_none();
            for event in self.events(self.records.plan.patron(filer)) {
                match event {
                    Event::FilerSent { filer: author, book, .. } if *author == filer => {
                        was_sent |= counted == Some(*book);
                    }
                    Event::FilerReceipted { filer: author, book, receipt, .. }
                        if *author == filer =>
                    {
                        let is_named = seat == Some(&receipt.statement.seat);
                        let kept = counted > Some(*book) || counted == Some(*book) && is_named;
                        report.expect(Filers, kept, || {
                            format!("{name}: filer {filer} has a receipt for book {book}, and {counted:?} counts")
                        });
                    }
                    _ => {}
                }
            }
            report.expect(Filers, was_sent, || {
                format!("{name}: a book of filer {filer} counts that was never sent")
            });
        }
    }

    /// `filers.csv`, if the night has one. No filer here is ever out of range.
    pub(super) fn filers_table(&self) -> Option<String> {
        let row = |(filer, marked): (usize, &Vec<usize>)| {
            let status = if marked.is_empty() { ABSENT } else { COUNTED };
            format!("{},{}\n", filer_name(filer), STATUSES[status])
        };
        let rows = String::from_iter(self.filers_marked.iter().enumerate().map(row));
        (!rows.is_empty()).then(|| format!("filer,status\n{rows}"))
    }
}

/// The evidence gives five numbers for a seat: its position, its count, 1 if it is counted, and
/// the halves of its book's digest.
fn seats(result: &Delivery) -> BTreeMap<usize, Seat> {
    let seat = |&[position, count, is_counted, low, high]: &[Option<i128>; 5]| {
        let book = hex::encode([low?.to_le_bytes(), high?.to_le_bytes()].concat());
        let status = if is_counted? == 1 { SeatStatus::Counted } else { SeatStatus::OutOfRange };
        Some((position?.try_into().ok()?, Seat { book, count: count?.try_into().ok()?, status }))
    };
    super::numbers(&result.seats).as_chunks().0.iter().filter_map(seat).collect()
}
