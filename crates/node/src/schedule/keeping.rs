//! Whether all the nights of an order can be kept for as long as its terms say.
//!
//! The ledger decides that for each night as it opens, and a night without room runs and keeps nothing. An order
//! whose timetable must lead to that is refused when it is set.

use super::summary::{likely_job, reviewed_job};
use crate::{
    api::Problem,
    hub::{Hub, NodeView, unix_ms},
    standing::Standing,
};
use std::sync::Arc;
use tidewater_program::{DiskNeeds, Footprint, Job, declarations};
use tidewater_protocol::{Limits, Proposal};

/// How far ahead timetables are followed. A year has both changes of the clocks.
const HORIZON_S: u64 = 366 * 86_400;

/// The room that one night takes, from its approval until it expires.
#[derive(Clone, Copy)]
struct Stay {
    from_s: u64,
    until_s: u64,
    bytes: u64,
}

/// Refuses an order whose nights do not fit beside the kept nights, and beside those of the bank's other orders.
pub(super) fn check_room(hub: &Hub, order: &Standing, view: &NodeView) -> Result<(), Problem> {
    let now_s = unix_ms() / 1000;
    let (mut stays, own_needs) = nights_of(order, reviewed_job(hub, order, view), view, now_s)?;
    let Some(first_s) = stays.first().map(|stay| stay.from_s) else { return Ok(()) };
    let mut night_disk = own_needs.whole();
    let mut others = view.given_orders();
    others.remove(&order.timetable.prefix);
    for other in others.values() {
        let (theirs, needs) = nights_of(other, likely_job(hub, other, view), view, now_s)?;
        stays.extend(theirs);
        night_disk = night_disk.max(needs.whole());
    }
    // The period of a night with a manual cut-off has yet to begin, so it is counted for now only.
    stays.extend(view.engine.kept.iter().map(|night| Stay {
        from_s: 0,
        until_s: night.until.unwrap_or(now_s),
        bytes: night.bytes,
    }));
    let (nights, bytes) = peak(&stays, first_s.max(now_s));
    let (limits, mib) = (Limits::default().kept, |bytes: u64| bytes.div_ceil(1 << 20));
    let disk = bytes.saturating_mul(Footprint::DISK_PER_KEPT_BYTE).saturating_add(night_disk);
    let cause = match view.engine.disk_budget {
        _ if nights > limits.nights => format!("at most {} can be", limits.nights),
        _ if bytes > limits.bytes => {
            format!(
                "they have {} MiB of shares, and at most {} can be",
                mib(bytes),
                mib(limits.bytes)
            )
        }
        Some(budget) if disk > budget => format!(
            "with a night that runs they need {} MiB of disk at a quorum, whose budget is {} MiB",
            mib(disk),
            budget >> 20
        ),
        _ => return Ok(()),
    };
    Err(Problem::invalid(format_args!(
        "there is no room to keep all of this order's nights: with those of other orders and sessions, \
         {nights} would be kept at once, but {cause}. Keep them for a shorter time, or keep less"
    )))
}

/// The coming nights of an order that keeps, and the disk that each needs to run. Until a publisher's tables are
/// known, the nights count but have no size.
fn nights_of(
    order: &Standing,
    job: Arc<Job>,
    view: &NodeView,
    now_s: u64,
) -> Result<(Vec<Stay>, DiskNeeds), Problem> {
    let keep_s = declarations(&job.source).ok().and_then(|declared| declared.keep_seconds);
    let Some(keep_s) = keep_s else { return Ok(Default::default()) };
    let banks = view.service()?.banks();
    let night = Proposal { job, ..order.proposal(&order.next(now_s)) };
    let plan = Limits::default().compile(&night, banks.len()).ok();
    let description = plan.as_ref().and_then(|plan| plan.description(&banks));
    let bytes = description.map_or(0, |description| description.bytes() as u64);
    let nights = order.due_between(now_s, order.next(now_s).cutoff_unix_s + HORIZON_S).into_iter();
    let stays = nights.filter(|night| view.kept(&night.name).is_none()).map(|night| Stay {
        from_s: night.approval_unix_s,
        until_s: night.cutoff_unix_s.saturating_add(keep_s),
        bytes,
    });
    Ok((stays.collect(), plan.map(|plan| plan.disk_needs(order.cold)).unwrap_or_default()))
}

/// The most nights, and the most bytes, that are kept at once from this time on. A night that expires just as
/// another is approved has not been erased by then.
fn peak(stays: &[Stay], since_s: u64) -> (usize, u64) {
    let stays = stays.iter().filter(|stay| stay.until_s >= since_s);
    let mut changes = Vec::from_iter(stays.flat_map(|stay| {
        [(stay.from_s.max(since_s), false, stay.bytes), (stay.until_s, true, stay.bytes)]
    }));
    changes.sort_unstable();
    let (mut now, mut most) = ((0, 0), (0, 0));
    for (_, expires, bytes) in changes {
        now = if expires { (now.0 - 1, now.1 - bytes) } else { (now.0 + 1, now.1 + bytes) };
        most = (most.0.max(now.0), most.1.max(now.1));
    }
    most
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_night_takes_its_room_from_its_approval_until_it_expires() {
        let daily = |lead_h: u64, keep_h: u64| {
            let night = |day: u64| Stay {
                from_s: day * 24 - lead_h,
                until_s: day * 24 + keep_h,
                bytes: 10,
            };
            Vec::from_iter((1..30).map(night))
        };
        assert_eq!(peak(&daily(12, 11), 0), (1, 10));
        assert_eq!(peak(&daily(12, 12), 0), (2, 20));
        assert_eq!(peak(&daily(12, 7 * 24), 0), (8, 80));

        let beside =
            |until_s| [daily(12, 11), vec![Stay { from_s: 0, until_s, bytes: 500 }]].concat();
        assert_eq!(peak(&beside(11), 12), (1, 10));
        assert_eq!(peak(&beside(13), 12), (2, 510));
    }
}
