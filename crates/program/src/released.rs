//! The plans of releases 1 to 3, which had no whole proof of a gross.
//!
//! A result opens only if its program compiles, and its certificate covers that program's text. So no
//! migration can rewrite one that lacks room for the proof. No such program is admitted, so none runs.

use crate::{Error, Job, Plan, build::Grosses, plan::has_gross};

/// The plan of a job that has failed to compile with `error`, if only the whole proof is at fault.
pub(crate) fn recompile(
    job: &Job,
    error: Error,
    attempt: impl FnOnce(Grosses) -> Result<Plan, Error>,
) -> Result<Plan, Error> {
    if has_gross(job) { attempt(Grosses::Partial) } else { Err(error) }
}

/// The plan that version 0.2.0 ran. Tests hold the footprint against its measured runs.
#[cfg(feature = "hooks")]
pub fn compile_partly_proven(job: std::sync::Arc<Job>, banks: usize) -> Result<Plan, Error> {
    let base = tidewater_algebra::ring::Modulus::ring(1);
    let allowance = crate::Allowance { encryption: crate::Encryption::Never, ..Default::default() };
    crate::plan::build(job, banks, allowance, base, usize::MAX, Grosses::Partial)
}
