//! What a job must meet before it is put to a new use, wherever it comes from.
//!
//! [`compile`](crate::compile) asks less, since it also serves results that are certified already.

use crate::build::Grosses;
use crate::kept::NIGHT_AXIS;
use crate::limits::{
    MAX_BANKS_BOOK_BYTES, MAX_BOOK_BYTES, MAX_EFFORT, MAX_ENTRIES, MAX_LABEL_BYTES,
};
use crate::plan::{build, has_gross};
use crate::{Allowance, Declarations, Error, Filer, Job, Plan, declarations};
use foldhash::fast::RandomState;
use std::collections::HashSet;
use std::hash::BuildHasher;
use std::sync::Arc;
use tidewater_algebra::ring::{self, Modulus};
use tidewater_algebra::statement::Statement;

/// The built-in axes, which have a position for each member.
pub const MEMBER_AXES: [&str; 2] = ["bank", "peer"];
/// A job with a table over the members lists their names as the labels of this axis. The table has
/// only positions, which another roster would give to other banks.
const MEMBERS: &str = MEMBER_AXES[0];

/// Checks a whole job for these members, and compiles it with bounded time and memory. The plan is
/// the one that [`compile_within`](crate::compile_within) gives.
pub fn admit(job: Arc<Job>, members: &[String], allowance: Allowance) -> Result<Plan, Error> {
    let declared = declarations(&job.source)?;
    let refuse = |cause| Error::new(1, cause);
    if let Some((kind, name)) = undeclared(&job, &declared).next() {
        let name = shortened(name);
        return Err(refuse(format!(
            "the job has {kind} {name:?}, which the program does not take"
        )));
    }
    check_members(&job, &declared, members).map_err(refuse)?;
    // A twin has the labels of its original, which the compiler checks.
    for axis in declared.axes.iter().filter(|axis| axis.like.is_none()) {
        let labels = job.axes.get(&axis.name).map_or(&[][..], Vec::as_slice);
        check_labels(&axis.name, labels, &declared).map_err(refuse)?;
    }
    if let Some(nights) = job.axes.get(NIGHT_AXIS).filter(|_| !declared.kept.is_empty()) {
        check_labels(NIGHT_AXIS, nights, &declared).map_err(refuse)?;
    }
    let plan = build_wholly_proven(&job, members.len(), allowance)?;
    if plan.shared().is_empty() && !declared.is_query() {
        return Err(refuse("a session needs a quorum of banks' books: give them an input".into()));
    }
    let filers = plan.for_filers().map(|theirs| (theirs, MAX_BOOK_BYTES));
    for (side, most) in [(plan.clone(), MAX_BANKS_BOOK_BYTES)].into_iter().chain(filers) {
        let bytes = ring::bytes(&side.committed().0.concat()).max(side.part_bytes());
        if bytes > most {
            return Err(refuse(format!(
                "one book and its proof would take {} MiB, and the limit is {}; \
                 use shorter inputs, or tighter bounds",
                bytes.div_ceil(1 << 20),
                most >> 20
            )));
        }
    }
    Ok(plan)
}

/// Compiles a job with the whole proof of each gross, and says so if only those have no room.
fn build_wholly_proven(job: &Arc<Job>, banks: usize, allowance: Allowance) -> Result<Plan, Error> {
    let attempt =
        |grosses| build(job.clone(), banks, allowance, Modulus::ring(1), MAX_EFFORT, grosses);
    attempt(Grosses::Whole).map_err(|mut error| {
        if has_gross(job) && attempt(Grosses::Partial).is_ok() {
            error.cause.insert_str(
                0,
                "the proof of a gross has no room: lower it, shorten its input, or bound the \
                 entries with `in`. With that proof, ",
            );
        }
        error
    })
}

/// The members that a job's tables were made for, if it has such tables and names them.
pub fn members_of<'a>(job: &'a Job, declared: &Declarations) -> Option<&'a [String]> {
    job.axes.get(MEMBERS).filter(|_| declared.table_over_members().is_some()).map(Vec::as_slice)
}

/// Says that any tables over the members are for these.
pub fn name_members(job: &mut Job, declared: &Declarations, members: &[String]) {
    if declared.table_over_members().is_some() {
        job.axes.insert(MEMBERS.into(), members.to_vec());
    }
}

/// The job without the entries that its program does not take, if it has any.
pub fn without_undeclared(job: &Job) -> Option<Job> {
    let declared = declarations(&job.source).ok()?;
    undeclared(job, &declared).next().is_some().then(|| {
        let mut job = job.clone();
        job.axes.retain(|name, _| declared.takes_labels(name));
        job.maps.retain(|name, _| declared.takes_map(name));
        job.params.retain(|name, _| declared.takes_param(name));
        job
    })
}

/// The kind and the name of each such entry.
fn undeclared<'a>(
    job: &'a Job,
    declared: &Declarations,
) -> impl Iterator<Item = (&'static str, &'a String)> {
    let axes = job.axes.keys().filter(|name| !declared.takes_labels(name));
    let maps = job.maps.keys().filter(|name| !declared.takes_map(name));
    let is_bound = |name: &str| name == crate::kept::BOUNDS && !declared.kept.is_empty();
    let params = job.params.keys().filter(move |it| !declared.takes_param(it) && !is_bound(it));
    (axes.map(|name| ("labels for the axis", name)))
        .chain(maps.map(|name| ("the map", name)))
        .chain(params.map(|name| ("the parameter", name)))
}

fn check_members(job: &Job, declared: &Declarations, members: &[String]) -> Result<(), String> {
    let Some(table) = declared.table_over_members() else { return Ok(()) };
    let fault = match members_of(job, declared) {
        Some(named) if named == members => return Ok(()),
        Some(_) => "was given for other members",
        None => "does not say which members it was given for",
    };
    Err(format!(
        "the table of `{table}` {fault}; give it again, with a row for each present member"
    ))
}

fn check_labels(axis: &str, labels: &[String], declared: &Declarations) -> Result<(), String> {
    if labels.len() > MAX_ENTRIES {
        return Err(format!(
            "the axis `{axis}` has {} labels, and the limit is {MAX_ENTRIES}",
            labels.len()
        ));
    }
    let may_be_blank = declared.may_be_blank(axis);
    let is_register = declared.is_register(axis);
    // Only a list that is refused needs the set, which says where.
    let mut seen = (!are_distinct(labels)).then(HashSet::new);
    for label in labels {
        let filer = is_register.then(|| Filer::from_label(label)).flatten();
        let name = filer.as_ref().map_or(label, |filer| &filer.name);
        let fault = match label_fault(name) {
            Some(fault) => fault,
            None if name.is_empty() && !may_be_blank => "is blank".into(),
            None if seen.as_mut().is_some_and(|seen| !seen.insert(label)) => {
                "is listed twice".into()
            }
            None => continue,
        };
        return Err(format!("the {axis} {:?} {fault}", shortened(name)));
    }
    Ok(())
}

/// Whether no label is there twice. Sorting their hashes takes a fraction of the time of a set, which misses the cache
/// for each label.
pub fn are_distinct(labels: &[String]) -> bool {
    let hasher = RandomState::default();
    let mut hashes = Vec::from_iter(labels.iter().map(|label| hasher.hash_one(label)));
    hashes.sort_unstable();
    hashes.is_sorted_by(|one, next| one < next)
        || HashSet::<_, RandomState>::from_iter(labels).len() == labels.len()
}

/// Why this text can be no label, as the end of a sentence.
pub fn label_fault(label: &str) -> Option<String> {
    if label.len() > MAX_LABEL_BYTES {
        return Some(format!("is longer than {MAX_LABEL_BYTES} bytes"));
    }
    label.contains(char::is_control).then(|| "holds a line break or other control character".into())
}

fn shortened(text: &str) -> String {
    format!("{text:.64}")
}

impl Declarations {
    /// Whether the labels of this axis are a register.
    pub fn is_register(&self, axis: &str) -> bool {
        axis == crate::FILER_AXIS && !self.filer_inputs.is_empty()
    }

    /// A key of several parts may leave one blank, as a risk that has no bucket does.
    pub fn may_be_blank(&self, axis: &str) -> bool {
        let arrays = self.params.iter().chain(self.inputs.iter().map(|input| &input.array));
        let over: Vec<_> =
            arrays.filter(|array| array.axes.iter().any(|own| own == axis)).collect();
        !over.is_empty()
            && over.iter().all(|array| array.axes.len() > 1)
            && !self.maps.iter().any(|map| map.from == axis || map.to == axis)
    }

    /// The name of the first map or parameter that has the axis `bank` or `peer`.
    pub fn table_over_members(&self) -> Option<&str> {
        let is_members = |axis: &String| MEMBER_AXES.contains(&axis.as_str());
        let map = self.maps.iter().find(|map| is_members(&map.from) || is_members(&map.to));
        let param = self.params.iter().find(|param| param.axes.iter().any(is_members));
        map.map(|map| &*map.name).or(param.map(|param| &*param.name))
    }

    fn takes_labels(&self, name: &str) -> bool {
        self.axes.iter().any(|axis| axis.name == name && axis.len.is_none())
            || name == crate::READER_AXIS
            || (!self.kept.is_empty() && crate::kept::NOTES.contains(&name))
            || (name == MEMBERS && self.table_over_members().is_some())
    }

    fn takes_map(&self, name: &str) -> bool {
        self.maps.iter().any(|map| map.name == name)
    }

    /// Whether the program declares this parameter.
    pub fn takes_param(&self, name: &str) -> bool {
        self.params.iter().any(|param| param.name == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::library::{Disclosure, EXAMPLES, clearing_source};

    /// A job with axes of these lengths, and whatever tables its source asks for.
    fn filled(source: String, banks: usize, length: impl Fn(&str) -> usize) -> Job {
        let declared = declarations(&source).unwrap();
        let length = |name: &str| match declared.axes.iter().find(|axis| axis.name == name) {
            Some(axis) => axis.len.unwrap_or(length(axis.like.as_ref().unwrap_or(&axis.name))),
            None => banks,
        };
        let mut job = Job { source, ..Job::default() };
        for axis in declared.axes.iter().filter(|axis| axis.len.is_none()) {
            let labels = (0..length(&axis.name)).map(|at| format!("{at} {at:064x}"));
            job.axes.insert(axis.name.clone(), labels.collect());
        }
        for map in &declared.maps {
            let targets = (0..length(&map.to) as u32).cycle().take(length(&map.from));
            job.maps.insert(map.name.clone(), targets.collect());
        }
        for param in &declared.params {
            let len = param.axes.iter().map(|axis| length(axis)).product();
            // Limits of every size, so that each kind of window is used.
            job.params.insert(param.name.clone(), (0..len).map(|at| 1 << (at % 40)).collect());
        }
        job
    }

    #[test]
    fn the_shipped_programs_are_far_within_the_budget() {
        let night = |axis: &str| if axis == "cell" { 200_000 } else { 20_000 };
        let nights = Disclosure::ALL.map(|level| filled(clearing_source(level, true), 100, night));
        let examples = EXAMPLES.map(|(_, source)| filled(source.into(), 100, |_| 3));
        for job in nights.into_iter().chain(examples) {
            let (base, effort) = (Modulus::ring(1), MAX_EFFORT / 10);
            build(job.into(), 100, Allowance::default(), base, effort, Grosses::Whole).unwrap();
        }
    }
}
