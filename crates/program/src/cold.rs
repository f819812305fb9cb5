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
use crate::{Allowance, Error, Footprint, Plan, WINDOW_MIB};

/// The choice of a plan leaves out so much of the disk for short books' repairs.
const UNCOUNTED_REPAIRS: u64 = 64 << 20;
/// A session that has given back all that it borrowed keeps one part in so many of a least window's room for lots.
const KEPT_ONE_IN: u64 = 4;

/// What a ledger reserves for one session's stock and evaluation, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// All of it.
    pub bytes: u64,
    /// The room without which it is only slower.
    pub spare: u64,
}

/// What a plan is charged for that.
#[derive(Clone, Copy, Default)]
pub(crate) struct Runs {
    pub warm: u64,
    pub cold: u64,
    /// The room for a cold session's lots that long books lend it.
    pub lent: u64,
}

/// The plan that `compile` gives with this allowance, or else the cold one that takes its place.
pub(crate) fn fitting(
    allowance: Allowance,
    compile: impl Fn(Allowance) -> Result<Plan, Error>,
) -> Result<Plan, Error> {
    let compile = |allowance| no_deeper_than_needed(allowance, &compile);
    let plan = compile(allowance)?;
    // Nobody chose the clearing job's cost. The author of any other program knows the members' disks.
    let is_ours = || ClearingText::of_source(&plan.job().source).is_some();
    if plan.is_cold() || !is_ours() || rough_disk(&plan) <= allowance.usual_disk {
        return Ok(plan);
    }
    drop(plan);
    let plan = compile(allowance.when_cold())?;
    Ok(if plan.declarations().window_mib.is_some() { plan } else { plan.fitted() })
}

/// The disk by which a warm plan is judged. Filers of earlier releases reckon the same.
fn rough_disk(plan: &Plan) -> u64 {
    let repairs = if plan.has_long_books() { 0 } else { plan.repairs_disk() };
    plan.footprint().disk_to_approve() - repairs.min(UNCOUNTED_REPAIRS)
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

impl Plan {
    /// The same plan, with the disk that a ledger reserves for its `run`. That is cold if it is given a window's MiB.
    ///
    /// What a cold run takes beyond the `usual_disk` it borrows from long books. It leaves them a little of their
    /// spare room, so that a few corrections or slow members cost no stock. A plan that is cold by itself gets the least
    /// window that holds all its stock ahead, or else the widest that has room.
    pub fn with_reserve(self, usual_disk: u64, run: impl Fn(Option<u32>) -> Run) -> Self {
        let (least, most) = WINDOW_MIB.into_inner();
        let mut mib = self.window_mib();
        let without_run = self.clone().with_runs(mib, Runs::default()).footprint();
        let free = usual_disk.saturating_sub(without_run.disk_to_approve());
        let to_lend = self.disk_to_lend() / 8 * 7;
        let kept = run(Some(least)).spare / KEPT_ONE_IN;
        let wanted = |run: Run| run.bytes.saturating_sub(free).min(run.spare.saturating_sub(kept));
        if self.is_fitted() {
            let ahead = self.stock_ahead().bytes().div_ceil(1 << 20);
            let wider = Vec::from_iter(least + 1..=ahead.min(most.into()) as u32);
            mib = least + wider.partition_point(|mib| wanted(run(Some(*mib))) <= to_lend) as u32;
        }
        let cold = run(Some(mib));
        let lent = wanted(cold).min(to_lend);
        let runs = Runs { warm: run(None).bytes, cold: cold.bytes - Footprint::stored(lent), lent };
        self.with_runs(mib, runs)
    }
}
