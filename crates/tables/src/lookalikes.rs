//! Identifiers that differ to a computer and not to a person.

use foldhash::HashMap;
use tidewater_program::{MEMBER_AXES, Plan};
use unicode_normalization::UnicodeNormalization;

/// More warnings than this would hide the rest of a preview.
const MAX_WARNINGS: usize = 10;

/// Warnings of groups that differ only in case, spacing, a final period or their Unicode form.
///
/// Identifiers are opaque, so such a job is valid. But a group is made by merely naming it, so a
/// slip of the keyboard splits one in two and hides its breach. Only the first few are reported.
pub fn lookalikes(plan: &Plan) -> Vec<String> {
    let mut warnings = Vec::new();
    for (axis, labels) in &plan.job().axes {
        if MEMBER_AXES.contains(&&**axis)
            || !plan.declarations().maps.iter().any(|map| map.to == *axis)
        {
            continue;
        }
        let mut seen = HashMap::default();
        for label in labels {
            let earlier = seen.insert(look(label), label);
            if let Some(twin) = earlier {
                warnings.push(format!(
                    "{axis} {twin:?} and {axis} {label:?} look alike, but count as two"
                ));
            }
            if warnings.len() == MAX_WARNINGS {
                return warnings;
            }
        }
    }
    warnings
}

/// What is left of a label without the differences that a reader would miss.
pub(crate) fn look(label: &str) -> String {
    let invisible = |c: &char| {
        c.is_whitespace()
            || matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
            || matches!(c, '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
    };
    let mut look: String =
        label.nfkc().filter(|c| !invisible(c)).flat_map(char::to_lowercase).collect();
    look.truncate(look.trim_end_matches('.').len());
    look
}
