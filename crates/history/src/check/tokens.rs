//! A token works until its owner begins to end it, and never after that has succeeded.

use super::{
    Records,
    report::{Promise::Tokens, Report},
};
use crate::event::{Event, TokenStep};
use std::collections::BTreeMap;

pub(super) fn check(records: &Records, bank: usize, report: &mut Report) {
    let mut furthest = BTreeMap::new();
    for event in records.events(bank) {
        // The bank must make a token again that its backup lacks.
        if records.plan.whole_folders && records.loses_disk(event) {
            let next = furthest.values().filter(|step| **step == TokenStep::Ended).count();
            furthest.insert(next, TokenStep::Ending);
        }
        let Event::Token { number, step } = *event else { continue };
        let reached = furthest.entry(number).or_insert(TokenStep::Made);
        match (step, *reached) {
            (TokenStep::Made | TokenStep::Ending | TokenStep::Ended, _) => {
                *reached = step.max(*reached)
            }
            (_, TokenStep::Ending) => {}
            (tried, reached) => {
                let is_kept = (tried == TokenStep::Works) == (reached == TokenStep::Made);
                report.expect(Tokens, is_kept, || {
                    format!("bank {bank}'s token {number}: {tried:?} after {reached:?}")
                });
            }
        }
    }
}
