//! An ending that a node has confirmed outlasts every rerun, restore and change of roster.

use super::{
    Records,
    report::{Promise::Decisions, Report},
};
use crate::{
    event::{Event, Vote},
    night_name,
};
use std::collections::BTreeMap;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    // For each night that the bank has cancelled, whether that vote must stand, if that is known.
    let mut stances = BTreeMap::new();
    let mut has_cleared = false;
    for event in records.events(bank) {
        match *event {
            Event::Voted { night, vote: Vote::Cancel, refused: false, .. } => {
                stances.insert(night, Some(true));
            }
            Event::Voting { night, vote: Vote::Reprieve } => _ = stances.insert(night, None),
            Event::Voted { night, vote: Vote::Reprieve, .. } => {
                _ = stances.insert(night, Some(false))
            }
            Event::ApprovalReran { night, cancels, is_accepted } => {
                let Some(stance) = stances.get(&night) else { continue };
                let name = night_name(night);
                report.expect(Decisions, !is_accepted, || {
                    format!(
                        "{name}: bank {bank}'s first approval ran again, and took its cancel back"
                    )
                });
                report.expect(Decisions, stance.zip(cancels).is_none_or(|(own, shown)| own == shown), || {
                    format!("{name}: bank {bank}'s node shows another vote to cancel than it has confirmed")
                });
            }
            Event::OrderCleared => has_cleared = true,
            Event::OrderReran { is_listed, is_accepted } if has_cleared => {
                report.expect(Decisions, !is_listed && !is_accepted, || {
                    format!("bank {bank}'s order is back, although it was cleared")
                });
            }
            _ => {}
        }
    }
}
