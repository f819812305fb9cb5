//! Refuses an order that has long tables for no purpose, or beyond its bank's room.
//!
//! Members keep an order's long tables once for all banks, if those are its terms or its review. Tables that
//! review nothing any more would be in the bank's own record, and every member stores every bank's records.

use crate::{api::Problem, hub::NodeView, standing::Standing};
use tidewater_base::codec;
use tidewater_program::Job;

/// The most that all banks' copies of such tables may take of each member's disk.
const MAX_BYTES: usize = 2 << 30;

/// Tables that the record of the bank's present order has already stay.
pub(super) fn check_copies(view: &NodeView, order: &Standing) -> Result<(), Problem> {
    if order.deposit().is_some() {
        return order.check_room(&view.engine.series.deposits, view.service()?.bank());
    }
    let present = view
        .given_orders()
        .remove(&order.timetable.prefix)
        .filter(|present| present.deposit().is_none());
    let members = view.service()?.banks().len();
    check(&order.job, present.as_ref().map(|it| &*it.job), members).map_err(Problem::invalid)
}

fn check(job: &Job, present: Option<&Job>, members: usize) -> Result<(), String> {
    let bytes = members * codec::encode(job).len();
    let has_them = |it: &Job| (&it.maps, &it.params) == (&job.maps, &job.params);
    if bytes <= MAX_BYTES || present.is_some_and(has_them) {
        return Ok(());
    }
    Err(format!(
        "the order has had these tables before, so they review nothing. Each member would store them once for \
         every bank, which takes {} MiB, and the limit is {}. Set the order with its terms and no tables",
        bytes >> 20,
        MAX_BYTES >> 20
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_tables_that_review_nothing_are_refused_among_many_banks_unless_a_record_has_them() {
        let job = |limit| Job {
            axes: [("cell".into(), vec!["x".repeat(255); 100_000])].into(),
            params: [("limit".into(), vec![limit; 100_000])].into(),
            ..Job::default()
        };
        assert_eq!(check(&job(1), None, 7), Ok(()));
        assert!(check(&job(1), Some(&job(2)), 100).unwrap_err().contains("takes 2460 MiB"));
        assert_eq!(check(&job(1), Some(&job(1)), 100), Ok(()));
    }
}
