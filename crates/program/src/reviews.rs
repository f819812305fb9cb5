//! The guard in the clearing job of a series whose publisher may add cells or filers.
//!
//! A cell that one bank holds, put beside matched trades, is that group's net. So a group that is new, or
//! has a new cell, opens only its alert until banks have reviewed it. The guard is a public factor, and so
//! costs no layer.

use crate::{Job, library::Floor};

/// The parameter that is 1 for each cell that banks have reviewed.
pub const REVIEWED: &str = "reviewed";
/// The same for each group, if all its cells are.
pub const GROUP_REVIEWED: &str = "group_reviewed";
/// How many of the register's first seats they have reviewed.
pub const REVIEWED_FILERS: &str = "reviewed_filers";

/// The parameters of all guards.
pub fn guards() -> impl Iterator<Item = &'static str> {
    [REVIEWED, GROUP_REVIEWED, REVIEWED_FILERS].into_iter()
}

/// Pieces of the plain text, each with what the guard makes of it.
type Edits = [(&'static str, &'static str)];

const FOR_CELLS: &Edits = &[(
    "\ninput amount[cell]",
    "param reviewed[cell]: integer\nparam group_reviewed[group]: integer\n\n\
         # A group that is new, or has a new cell, shows only its alert until banks have reviewed it.\n\
         let is_reviewed = group_reviewed == 1\n\ninput amount[cell]",
)];
/// A text with a floor has one condition for all that a group shows besides its alert.
const WITH_FLOOR: &Edits = &[("let notable = ", "let notable = is_reviewed and ")];
const WITHOUT_FLOOR: &Edits = &[
    ("let concentrated = ", "let concentrated = is_reviewed and "),
    ("let widely_held = ", "let widely_held = is_reviewed and "),
    ("integer = concentrated", "integer = concentrated when is_reviewed"),
];
const COLUMNS: &str = "output cells.reviewed[cell]: integer = reviewed\n\
                       output groups.reviewed[group]: integer = group_reviewed\n";
const FOR_FILERS: &Edits = &[("axis filer\n", "axis filer\nparam reviewed_filers: integer\n")];

/// The clearing job's text, with the guards whose parameters this job has.
pub(crate) fn guarded(mut source: String, job: &Job) -> String {
    let edit = |text: String, (plain, guarded): &(&str, &str)| text.replace(plain, guarded);
    if job.params.contains_key(REVIEWED) {
        let conditions = if Floor::of(&source) == Floor::None { WITHOUT_FLOOR } else { WITH_FLOOR };
        source = FOR_CELLS.iter().chain(conditions).fold(source, edit) + COLUMNS;
    }
    if job.params.contains_key(REVIEWED_FILERS) {
        source = FOR_FILERS.iter().fold(source, edit);
    }
    source
}

/// What must follow the value of a further output over cells, and of one over groups.
pub(crate) fn conditions(source: &str) -> [&'static str; 2] {
    if source.contains(COLUMNS) { [" when reviewed == 1", " when is_reviewed"] } else { [""; 2] }
}

/// The text that this one is with guards added, which reveals no less. Any other text is its own.
pub fn unguarded(source: &str) -> String {
    let undo = |text: String, (plain, guarded): &(&str, &str)| text.replace(guarded, plain);
    let edits = [FOR_CELLS, WITH_FLOOR, WITHOUT_FLOOR, FOR_FILERS].into_iter().flatten();
    let plain = edits.fold(source.replace(COLUMNS, ""), undo);
    let named = guards().filter(|name| {
        source.contains(&format!("param {name}[")) || source.contains(&format!("param {name}:"))
    });
    let job =
        Job { params: named.map(|name| (name.into(), Vec::new())).collect(), ..Job::default() };
    if guarded(plain.clone(), &job) == source { plain } else { source.to_owned() }
}

/// How many of the first seats banks have reviewed, if a publisher may have added others.
pub fn reviewed_filers(job: &Job) -> Option<usize> {
    let count = job.params.get(REVIEWED_FILERS)?.first();
    Some(count.and_then(|count| usize::try_from(*count).ok()).unwrap_or(0))
}
