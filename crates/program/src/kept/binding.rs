//! How a job names the nights that it reads, with all that the compiler needs of them.
//!
//! No program can declare these entries of a job, as a name has no space.

use super::{Description, KeptArray, NIGHT_AXIS};
use crate::limits::MAX_NIGHTS;
use crate::origin::Origin;
use crate::{Job, declarations};
use std::collections::BTreeSet;
use tidewater_base::Digest;

/// For each night, its description's digest and the count of earlier queries.
const READS: &str = "nights read";
/// The count and the series that the nights were chosen by.
const LAST: &str = "last nights";
/// The axes that had no table.
const BORROWED: &str = "borrowed axes";
/// The lists that a reading job may have beside its declared axes.
pub(crate) const NOTES: [&str; 4] = [NIGHT_AXIS, READS, LAST, BORROWED];
/// The parameter that has the [`Bounds`] of each `kept` line in each night.
pub(crate) const BOUNDS: &str = "kept bounds";

/// The range, the digits and the origin of an array. A missing night has zeros.
pub(crate) type Bounds = [i128; 4];

/// One night that a job reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// The session's name.
    pub night: String,
    /// The digest of the night's description, unless it was known to be missing.
    pub description: Option<Digest>,
    /// How many queries had opened on it. A series' night names no count.
    pub earlier: Option<u32>,
}

impl Read {
    /// The nights that a job reads, oldest first.
    pub fn all_of(job: &Job) -> Vec<Self> {
        let list = |name| job.axes.get(name).into_iter().flatten();
        let read = |(night, note): (&String, &String)| {
            let (description, earlier) = note.split_once(' ').unwrap_or_default();
            let description = hex::FromHex::from_hex(description).ok().map(Digest);
            Self { night: night.clone(), description, earlier: earlier.parse().ok() }
        };
        list(NIGHT_AXIS).zip(list(READS)).map(read).collect()
    }

    /// Stands for a night that a series has not had. No session has such a name.
    pub fn none(number: usize) -> Self {
        Self { night: format!("(no night {})", number + 1), description: None, earlier: None }
    }

    fn note(&self) -> String {
        let text = |it: Option<String>| it.unwrap_or_else(|| "-".into());
        let description = text(self.description.map(|it| it.to_string()));
        format!("{description} {}", text(self.earlier.map(|it| it.to_string())))
    }
}

/// The rule by which each night of a series chooses what it reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Last {
    /// How many of the newest nights.
    pub count: usize,
    /// The prefix of their series.
    pub series: String,
}

impl Last {
    /// The entry of a job's axes that holds it. It belongs to the program, and not to its tables.
    pub const AXIS: &str = LAST;

    /// The rule of a job, if it has one.
    pub fn of(job: &Job) -> Option<Self> {
        let (count, series) = job.axes.get(LAST)?.first()?.split_once(' ')?;
        let count = count.parse().ok().filter(|count| (1..=MAX_NIGHTS).contains(count))?;
        Some(Self { count, series: series.into() })
    }

    /// Makes it the job's.
    pub fn put(&self, job: &mut Job) {
        job.axes.insert(LAST.into(), vec![format!("{} {}", self.count, self.series)]);
    }
}

/// Lets a series' job compile before its nights are known, by having it read missing ones.
pub fn stand_in(job: &mut Job) -> Result<(), String> {
    let Some(Last { count, .. }) = Last::of(job) else { return Ok(()) };
    bind(job, &Vec::from_iter((0..count).map(|number| (Read::none(number), None))))
}

/// The [bits](Origin::bits) that the nights have for a job's `kept` line, unless all are missing.
pub(crate) fn stored_origin(job: &Job, line: usize) -> Option<u8> {
    let all: &[Bounds] = job.params.get(BOUNDS)?.as_chunks().0;
    let nights = all.chunks_exact(Read::all_of(job).len().max(1)).nth(line)?;
    let described = nights.iter().filter(|[_, _, digits, _]| *digits > 0);
    described.map(|&[.., origin]| origin as u8).reduce(Origin::joint_bits)
}

/// The labels of an axis, if they come from the job's own tables.
pub(super) fn own_labels<'a>(job: &'a Job, axis: &str) -> Option<&'a [String]> {
    let is_borrowed = job.axes.get(BORROWED).is_some_and(|all| all.iter().any(|it| it == axis));
    job.axes.get(axis).filter(|_| !is_borrowed).map(Vec::as_slice)
}

/// Undoes [`bind`].
pub fn unbound(mut job: Job) -> Job {
    if job.axes.remove(READS).is_some() {
        let borrowed = job.axes.remove(BORROWED).unwrap_or_default();
        job.axes.retain(|name, _| name != NIGHT_AXIS && !borrowed.contains(name));
        job.params.remove(BOUNDS);
    }
    job
}

/// Has a job read these nights, oldest first, in place of any that it did.
pub fn bind(job: &mut Job, nights: &[(Read, Option<&Description>)]) -> Result<(), String> {
    let declared = declarations(&job.source).map_err(|error| error.to_string())?;
    if declared.kept.is_empty() {
        return Err("the program has no `kept` line, so it reads no night".into());
    }
    if !(1..=MAX_NIGHTS).contains(&nights.len()) {
        return Err(format!("a program with a `kept` line reads from 1 to {MAX_NIGHTS} nights"));
    }
    for (at, (Read { night, .. }, description)) in nights.iter().enumerate() {
        let is_repeated = nights[..at].iter().any(|(earlier, _)| earlier.night == *night);
        let fault = description.and_then(|it| it.fault_for(&declared));
        if let Some(fault) = fault.or(is_repeated.then(|| "is named twice".into())) {
            return Err(format!("the night {night:?} {fault}"));
        }
    }
    let currencies = BTreeSet::from_iter(nights.iter().filter_map(|night| night.1?.currency()));
    if currencies.len() > 1 {
        return Err(format!(
            "the nights have amounts in {}",
            Vec::from_iter(currencies).join(" and ")
        ));
    }
    *job = unbound(std::mem::take(job));
    let mut borrowed = Vec::new();
    for axis in declared.axes.iter().filter(|it| it.len.is_none()) {
        let labels = match &axis.like {
            _ if job.axes.contains_key(&axis.name) => None,
            Some(like) => job.axes.get(like).filter(|_| borrowed.contains(like)).cloned(),
            None if declared.may_borrow(&axis.name) => {
                let newest = nights.iter().rev().find_map(|night| night.1?.labels(&axis.name));
                Some(newest.map_or_else(|| made_up_labels(&job.source), Vec::from))
            }
            None => None,
        };
        borrowed.extend(labels.is_some().then(|| axis.name.clone()));
        job.axes.extend(labels.map(|labels| (axis.name.clone(), labels)));
    }
    job.axes.extend((!borrowed.is_empty()).then(|| (BORROWED.into(), borrowed)));
    job.axes.insert(NIGHT_AXIS.into(), nights.iter().map(|it| it.0.night.clone()).collect());
    job.axes.insert(READS.into(), nights.iter().map(|it| it.0.note()).collect());
    let mut bounds = Vec::new();
    for wanted in &declared.kept {
        let of = |it: &Description| Some(it.arrays[it.find(wanted, &declared).ok()?].bounds());
        bounds.extend(nights.iter().flat_map(|night| night.1.and_then(of).unwrap_or_default()));
    }
    job.params.insert(BOUNDS.into(), bounds);
    Ok(())
}

/// What an axis borrows if every night is missing. The program may pick any label that it quotes.
fn made_up_labels(source: &str) -> Vec<String> {
    let quoted = crate::syntax::labels(source).into_iter().filter(|it| !it.is_empty());
    BTreeSet::from_iter(quoted.chain(["(no night)".into()])).into_iter().collect()
}

impl KeptArray {
    pub(super) fn bounds(&self) -> Bounds {
        [self.range[0], self.range[1], self.digits as i128, self.origin.into()]
    }
}
