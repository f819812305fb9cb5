//! A session and a book stay what they are, across restarts, restores and rosters.

use super::{
    Records,
    report::{Promise::*, Report},
};
use crate::{
    event::{Delivery, Event, Fate, Note},
    night_name,
};
use std::collections::BTreeSet;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    let mut receipted = BTreeSet::new();
    let mut delivered = BTreeSet::new();
    // The nights whose receipts one disk held until the result, so that the other members have copies.
    let mut copied = BTreeSet::new();
    // The nights, of those and of the last roster, whose receipts the bank's last disk still lacks.
    let mut lacking = BTreeSet::new();
    let last_disk = records.events(bank).filter(|event| records.loses_disk(event)).count();
    let calendar = &records.plan.calendar;
    for event in records.events(bank) {
        match event {
            Event::Note(Note::Settled { disk, fate: Fate::Accepted(receipt), .. }) => {
                receipted.insert((*disk, &receipt.statement.input));
            }
            Event::Delivered { disk, result } => {
                delivered.insert((*disk, place(records, result)));
            }
            Event::Vouched { night, disk, counts, input } => {
                let name = night_name(*night);
                let inputs = records.result(&name).map(|it| &it.certificate.statement.inputs);
                let certified = inputs.and_then(|inputs| inputs.get(bank)?.as_ref());
                // A disk shows the receipt that it gave, and another may lack it until the others have signed it.
                let is_held = certified.is_some_and(|input| receipted.contains(&(*disk, input)));
                let is_right = input.as_ref() == certified || input.is_none() && !is_held;
                report.expect(Identity, is_right && *counts == certified.is_some(), || {
                    format!("{name}: bank {bank}'s node does not vouch for the book that counts")
                });
                if is_held {
                    copied.insert(night);
                }
                if *disk == last_disk && (calendar.is_last_era(*night) || copied.contains(night)) {
                    lacking.remove(&name);
                    lacking.extend((certified.is_some() && input.is_none()).then_some(name));
                }
            }
            Event::Reused { night, answer } => {
                let is_refused = matches!(answer.as_deref(), Some("closed" | "conflict"));
                report.expect(Identity, is_refused, || {
                    format!("bank {bank} approved night {night} again, and got {answer:?}")
                });
            }
            Event::Latest { disk, session } => {
                let latest = records.result(session).and_then(|result| place(records, result));
                let mut known = delivered.iter().filter(|(giver, _)| giver == disk);
                report.expect(Order, known.all(|(_, place)| *place <= latest), || {
                    format!("bank {bank} calls {session} the latest, and has a later result")
                });
            }
            Event::Evaluating { night, unsealed, .. } => {
                let name = night_name(*night);
                let Some(sealed) = records.result(&name) else { continue };
                for later in unsealed.iter().filter_map(|other| records.result(other)) {
                    report.expect(Order, place(records, sealed) < place(records, later), || {
                        format!("{} comes before {name}, and was sealed after it", later.session)
                    });
                }
            }
            _ => {}
        }
    }
    report.expect(Identity, lacking.is_empty(), || {
        format!("bank {bank} never got its receipts of {lacking:?} back")
    });
}

/// A result's era, and its place in that roster's chain.
pub(super) fn place(records: &Records, result: &Delivery) -> Option<(usize, usize)> {
    Some((records.era(result)?, result.certificate.statement.sequence))
}
