//! What secret keys hide, and what a bank that guesses them can learn.

use crate::Plan;
use crate::keys::{KeyKind, MOST_NUMBER};
use crate::lineage::Lineage;
use crate::origin::{Grain, Origin};

const GUESSED: &str = "a bank can list any key that it can guess, and so learn this output for it. \
                       Banks that work together can meet a count of holders, and so learn whether \
                       a single other bank has that key.";
const STEERED: &str = "a bank can list any key that it can guess, and so make this output depend \
                       on whether other banks have that key.";
const FIGURE: &str = "if one other bank holds a key, this may show its figure.";
const SIGNED: &str = "it matches figures that may be negative. One bank can offset the others' \
                      total for a key, which hides an alert from its holders and tests the key \
                      unseen.";
const NAMED: &str = "its reader can work out these keys, sees which bank lists each, and sees \
                     roughly how many keys that bank has.";

/// The warnings of an output that has this lineage, and this origin in a plan.
pub(super) fn warnings(
    lineage: Lineage,
    origin: Origin,
    private: bool,
) -> impl Iterator<Item = String> {
    [
        (lineage.matched, if private { GUESSED } else { STEERED }),
        (lineage.matched && origin.grain != Grain::Flag, FIGURE),
        (origin.matched_signed, SIGNED),
        (lineage.names_keys, NAMED),
    ]
    .into_iter()
    .filter(|(applies, _)| *applies)
    .map(|(_, warning)| warning.into())
}

impl Plan {
    /// The lines on a bank's keys, among what it submits.
    pub(super) fn describe_keys(&self) -> Vec<String> {
        let Some(axis) = self.declarations().secret_axis() else { return Vec::new() };
        let kind = match axis.kind {
            KeyKind::Text => "",
            KeyKind::Lei => ", each an LEI",
            KeyKind::Iban => ", each an IBAN",
        };
        let all = (axis.rows * self.banks()) as i128;
        let odds = (2 * MOST_NUMBER / (all * all)).max(1);
        let odds = match odds.ilog10() {
            ..6 => odds.to_string(),
            6..9 => format!("{} million", odds / 1_000_000),
            9..12 => format!("{} billion", odds / 1_000_000_000),
            _ => "a trillion or more".into(),
        };
        vec![
            format!(
                "  up to {} secret keys of `{}`{kind}. Nobody learns them, or how many there are, \
                 but from the outputs below.",
                axis.rows, axis.name
            ),
            format!("    Among {all} keys, two are taken for one with a chance of 1 in {odds}."),
        ]
    }
}
