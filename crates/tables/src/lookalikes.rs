//! Identifiers that differ to a computer and not to a person.

use foldhash::{HashMap, HashSet};
use tidewater_program::{Declarations, Job, MEMBER_AXES, Plan};
use unicode_normalization::UnicodeNormalization;

/// More warnings than this would hide the rest of a preview.
const MAX_WARNINGS: usize = 10;

/// Refuses groups that differ only in case, spacing, a final period or their Unicode form, unless the
/// program allows them. A group is made by merely naming it, so a slip of the keyboard splits one in
/// two and hides its breach.
///
/// `in_force` gives the jobs or tables that these would follow. A pair that one of them has stays.
pub fn check_lookalikes(
    declared: &Declarations,
    tables: &Job,
    in_force: impl FnOnce() -> Vec<Job>,
) -> Result<(), String> {
    let mut pairs = pairs(declared, tables).peekable();
    if declared.allows_lookalikes || pairs.peek().is_none() {
        return Ok(());
    }
    let in_force = in_force();
    let labels = in_force.iter().flat_map(|job| &job.axes);
    let known: HashSet<_> =
        labels.flat_map(|(axis, own)| own.iter().map(move |label| [axis, label])).collect();
    let is_new = |&[axis, one, other]: &Pair| {
        !known.contains(&[axis, one]) || !known.contains(&[axis, other])
    };
    let new: Vec<_> = pairs.filter(is_new).take(MAX_WARNINGS).map(describe).collect();
    if new.is_empty() {
        return Ok(());
    }
    Err(format!(
        "{}; spell each one way. If they are two, all banks' terms must say so, by \
         --allow-lookalikes or a program's line `allow lookalikes`",
        new.join("; ")
    ))
}

/// Warnings of the first few such groups, in a job that may have them.
pub fn lookalikes(plan: &Plan) -> Vec<String> {
    pairs(plan.declarations(), plan.job()).take(MAX_WARNINGS).map(describe).collect()
}

/// An axis, and two of its labels that look alike.
type Pair<'a> = [&'a String; 3];

fn pairs<'a>(declared: &'a Declarations, job: &'a Job) -> impl Iterator<Item = Pair<'a>> {
    let is_group =
        |axis: &str| !MEMBER_AXES.contains(&axis) && declared.maps.iter().any(|map| map.to == axis);
    job.axes.iter().filter(move |(axis, _)| is_group(axis)).flat_map(|(axis, labels)| {
        let mut seen = HashMap::default();
        labels.iter().filter_map(move |label| Some([axis, seen.insert(look(label), label)?, label]))
    })
}

fn describe([axis, one, other]: Pair) -> String {
    format!("{axis} {one:?} and {axis} {other:?} look alike, but count as two")
}

/// What is left of a label without the differences that a reader would miss.
pub(crate) fn look(label: &str) -> String {
    let invisible = |c: &char| {
        c.is_whitespace()
            || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
            || matches!(c, '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    };
    let mut look: String = match label.bytes().all(|byte| byte.is_ascii_graphic()) {
        true => label.to_ascii_lowercase(),
        false => label.nfkc().filter(|c| !invisible(c)).flat_map(char::to_lowercase).collect(),
    };
    look.truncate(look.trim_end_matches('.').len());
    look
}
