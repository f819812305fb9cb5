//! What a night keeps, and what a session reads, as far as its job says.

use crate::Plan;
use crate::kept::{Last, Period, Read};
use crate::lineage::trace;
use crate::syntax::parse;
use tidewater_base::Committee;

impl Plan {
    pub(super) fn describe_reads(&self) -> Vec<String> {
        let (declared, reads) = (self.declarations(), Read::all_of(self.job()));
        if declared.kept.is_empty() {
            return Vec::new();
        }
        let last = Last::of(self.job());
        let mut lines = vec![match &last {
            Some(Last { count, series }) => format!("It reads the last {count} of {series:?}:"),
            None => {
                let names = Vec::from_iter(reads.iter().map(|read| format!("{:?}", read.night)));
                format!("It reads what {} kept:", names.join(", "))
            }
        }];
        lines.extend(declared.kept.iter().map(|it| format!("  {}", self.describe(&it.array))));
        let notes = [
            (
                true,
                "Two answers can be subtracted. Two harmless queries can give one bank's figure.",
            ),
            (last.is_some(), "A bank that misses one night shows in the change between two."),
            (
                last.is_some(),
                "A series takes a night for missing if it would read groups that were not reviewed.",
            ),
            (true, "If a night is missing, every output that depends on any of them is blank."),
            (
                reads.iter().all(|read| read.description.is_none()),
                "No night is there to take the ranges from, so the cost is that of blanks.",
            ),
        ];
        lines.extend(notes.iter().filter(|note| note.0).map(|note| format!("  {}", note.1)));
        lines
    }

    pub(super) fn describe_keeps(&self, until: Option<String>) -> Vec<String> {
        let declared = self.declarations();
        let Some(period) = declared.keep_seconds.and_then(Period::new) else { return Vec::new() };
        let mut lines = vec![format!("Kept as shares for {period}:")];
        let traced = parse(&self.job().source).ok().and_then(|it| trace(&it, self.job()));
        for (at, (array, keep)) in declared.keeps.iter().zip(&self.circuit().keeps).enumerate() {
            let is_single = traced.as_ref().is_none_or(|it| it.keeps[at].1.may_single_out());
            let single = if is_single { ": has single banks' figures" } else { "" };
            lines.push(format!("  {}{single} (line {})", self.describe(array), keep.line));
            if traced.as_ref().is_some_and(|it| it.keeps[at].1.picks_through_peers()) {
                lines.push(format!("    WARNING: {}", super::verdict::THROUGH_PEERS));
            }
        }
        let until = until.unwrap_or_else(|| format!("{period} after the night"));
        let quorum = Committee { n: self.banks() }.quorum();
        lines.push(format!(
            "  Until {until}, any {quorum} banks can run any program on these arrays, without this bank."
        ));
        lines
    }
}
