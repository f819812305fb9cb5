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
    let compile = |allowance| no_deeper_than_needed(allowance, &compile);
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
    Ok(with_widest_window(plan, allowance.usual_disk))
}

/// A cold plan with no screens, whose window holds all its stock, waits for no lot after the cut-off. Users
/// would then feel only its layers, so it is not thrifty.
fn no_deeper_than_needed(
    allowance: Allowance,
    compile: impl Fn(Allowance) -> Result<Plan, Error>,
) -> Result<Plan, Error> {
    let is_all_ahead = |plan: &Plan| {
        let window = u64::from(plan.window_mib()) << 20;
        plan.is_cold() && !plan.has_screens() && plan.cost().demand.bytes() <= window
    };
    let plan = compile(allowance)?;
    if !allowance.is_thrifty || !is_all_ahead(&plan) {
        return Ok(plan);
    }
    Ok(compile(Allowance { is_thrifty: false, ..allowance })
        .ok()
        .filter(is_all_ahead)
        .unwrap_or(plan))
}

/// The plan with the least window that holds all its stock ahead, or else with the widest that `disk` bytes
/// have room for. It borrows long books' spare room only for what it cannot reserve, and leaves them a quarter
/// of that, so that a few corrections or slow members cost no stock.
fn with_widest_window(plan: Plan, disk: u64) -> Plan {
    let (least, most) = WINDOW_MIB.into_inner();
    let ahead = plan.stock_ahead().bytes().div_ceil(1 << 20);
    let further = ahead.clamp(least.into(), most.into()) - u64::from(least);
    let (least_disk, each) = (plan.footprint().disk_to_approve(), plan.disk_for_further_mib());
    let to_lend = plan.disk_to_lend() * 3 / 4 / each;
    // If the least window does not fit, it too borrows. It can wait for the seal, but no longer.
    let for_least = plan.disk_free_after_seal().min(plan.disk_needs(true).run) / each;
    let for_least = least_disk.saturating_sub(disk).div_ceil(each).min(for_least).min(to_lend);
    let reserved = further.min(disk.saturating_sub(least_disk) / each);
    let lent = (further - reserved).min(to_lend - for_least);
    plan.with_window(least + (reserved + lent) as u32, (lent + for_least) as u32)
}
