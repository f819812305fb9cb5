//! Made-up tables, with which a program compiles before its own are known.

use crate::limits::MAX_ENTRIES;
use crate::{Error, FILER_AXIS, Filer, Job, MEMBER_AXES, declarations, kept, syntax};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::PublicKey;

/// The labels of an axis, beside those that the program quotes.
const LABELS: usize = 4;

/// A job of this program, with a few labels on each axis and 1 in each parameter. Its plan can
/// say who learns each output. It says nothing of the costs, and some programs do not compile with it.
pub fn with_sample_tables(job: &Job, banks: usize) -> Result<Job, Error> {
    let (declared, mut job) = (declarations(&job.source)?, job.clone());
    let quoted = syntax::labels(&job.source).into_iter().filter(|label| !label.is_empty());
    let labels = BTreeSet::from_iter(quoted.chain((0..LABELS).map(|at| format!("sample-{at}"))));
    let mut lens = BTreeMap::from(MEMBER_AXES.map(|axis| (axis, banks)));
    for axis in &declared.axes {
        if axis.len.is_none() && axis.like.is_none() {
            let label = |(at, name): (usize, &String)| match axis.name == FILER_AXIS {
                true => Filer { name: name.clone(), key: PublicKey([at as u8; 32]) }.to_string(),
                false => name.clone(),
            };
            job.axes.insert(axis.name.clone(), labels.iter().enumerate().map(label).collect());
        }
        lens.insert(&axis.name, axis.len.unwrap_or(labels.len()));
    }
    let entries = |axes: &[String]| {
        let mut lens = axes.iter().map(|axis| lens.get(&**axis).copied().unwrap_or(0));
        let entries = lens.try_fold(1, usize::checked_mul).filter(|len| *len <= MAX_ENTRIES);
        entries.ok_or_else(|| Error::new(1, "its tables are too large to be made up"))
    };
    for map in &declared.maps {
        let targets = vec![0; entries(std::slice::from_ref(&map.from))?];
        job.maps.insert(map.name.clone(), targets);
    }
    for param in &declared.params {
        job.params.insert(param.name.clone(), vec![1; entries(&param.axes)?]);
    }
    kept::stand_in(&mut job).map_err(|cause| Error::new(1, cause))?;
    Ok(job)
}
