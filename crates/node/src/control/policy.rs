//! Holds approvals and books to the bank's [`Policy`].
//!
//! Every approval passes [`check`], whether a person or a standing order gives it. An approval or a saved book
//! may be older than the policy, so the engine asks again just before it deals a book.

use crate::{
    Policy,
    api::{Code, Problem},
};
use tidewater_program::Job;

/// Refuses a job that the policy forbids. `name` is that of its session or series.
pub(crate) fn check(policy: &Policy, name: &str, job: &Job) -> Result<(), Problem> {
    policy.objection_to(job).map_or(Ok(()), |cause| {
        let message = format!("this bank's [policy] in node.toml forbids {name:?}: {cause}");
        Err(Problem::new(Code::Policy, message))
    })
}

/// Refuses a new token that would last longer than the policy allows.
pub(super) fn check_lifetime(policy: &Policy, lifetime_s: Option<u64>) -> Result<(), Problem> {
    match policy.token_days {
        Some(days) if lifetime_s.is_none_or(|asked| asked > u64::from(days) * 86_400) => {
            let cause = format!(
                "this bank's [policy] in node.toml lets a new token last {days} days at most; give \
                 `--expires {days}d` or less"
            );
            Err(Problem::new(Code::Policy, cause))
        }
        _ => Ok(()),
    }
}
