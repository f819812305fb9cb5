//! When the clearing job is cold by itself, and how much stock it then makes ahead.
//!
//! A warm plan makes all its stock before the cut-off, for every group of the catalogue. If that would not
//! fit a member's usual disk, the night is cold, and so has screens. Users feel only the wait after the
//! cut-off, so its window takes as much of the sure stock as that disk allows.
//!
//! Both follow from the job and the number of banks, and from no member's own disk. So every member and
//! filer finds the same plan, and a series can outgrow its warm plan with no new terms. See
//! `journal/screens.md`.

use crate::library::ClearingText;
use crate::{Allowance, Error, Plan, WINDOW_MIB};

/// The plan that `compile` gives with this allowance, or else the cold one that takes its place.
pub(crate) fn fitting(
    allowance: Allowance,
    compile: impl Fn(Allowance) -> Result<Plan, Error>,
) -> Result<Plan, Error> {
    let plan = compile(allowance)?;
    // Nobody chose the clearing job's cost. The author of any other program knows the members' disks.
    let is_ours = || ClearingText::of_source(&plan.job().source).is_some();
    if plan.is_cold() || !is_ours() || plan.footprint().disk_to_approve() <= allowance.usual_disk {
        return Ok(plan);
    }
    drop(plan);
    let plan = compile(allowance.when_cold())?;
    if plan.declarations().window_mib.is_some() {
        return Ok(plan);
    }
    let mib = widest_window(&plan, allowance.usual_disk);
    Ok(plan.with_window(mib))
}

/// The least window that holds the sure stock and the head starts, or else the widest that `disk` bytes have room for.
fn widest_window(plan: &Plan, disk: u64) -> u32 {
    let (least, most) = WINDOW_MIB.into_inner();
    let ahead = plan.stock_ahead().bytes().div_ceil(1 << 20);
    let room = disk.saturating_sub(plan.footprint().disk_to_approve()) + plan.disk_lent_to_stock();
    let affordable = u64::from(least) + room / plan.disk_for_further_mib();
    ahead.min(affordable).clamp(least.into(), most.into()) as u32
}
