//! Kept arrays that need consent, although their descriptions have no mark for that.

use super::nights::description;
use crate::{
    api::{Code, Problem},
    hub::Hub,
};
use tidewater_program::{
    Job, declarations,
    kept::{Description, Read},
    unmarked_keeps,
};

/// The arrays that a job reads of a night, and that tell banks apart in a way that only the night's program shows.
pub(super) fn unmarked(job: &Job, night: &Description) -> Vec<String> {
    let read = declarations(&job.source).unwrap_or_default().kept;
    unmarked_keeps(&night.job).filter(|name| read.iter().any(|it| it.array.name == *name)).collect()
}

/// Whether a job reads such an array of any night.
pub(crate) fn reads_unmarked(hub: &Hub, job: &Job) -> Result<bool, Problem> {
    let lacking = || Problem::new(Code::Unavailable, "a night's description has yet to come");
    for digest in Read::all_of(job).iter().filter_map(|read| read.description) {
        let is_kept = || hub.view().engine.kept.iter().any(|it| it.description == digest);
        match description(hub, digest) {
            Some(night) if !unmarked(job, &night).is_empty() => return Ok(true),
            None if is_kept() => return Err(lacking()),
            _ => {}
        }
    }
    Ok(false)
}
