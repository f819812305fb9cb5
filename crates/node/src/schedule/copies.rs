//! Refuses an order whose tables would fill the members' disks.
//!
//! An order's record holds its tables, and every member stores every bank's records. A publisher's tables are
//! stored once.

use crate::{api::Problem, hub::NodeView, standing::Standing};
use tidewater_base::codec;
use tidewater_program::Job;

/// The most that all banks' copies of one order's tables may take of each member's disk.
const MAX_BYTES: usize = 2 << 30;

/// Tables that the bank's present order has already stay.
pub(crate) fn check_copies(view: &NodeView, order: &Standing) -> Result<(), Problem> {
    let present = view.given_orders().remove(&order.timetable.prefix);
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
        "each member would store these tables once for every bank, which takes {} MiB, and the limit is {}. \
         Set the order with --publisher and no tables, and give them with `publish` and `schedule review`",
        bytes >> 20,
        MAX_BYTES >> 20
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_tables_need_a_publisher_among_many_banks_unless_the_order_has_them() {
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
