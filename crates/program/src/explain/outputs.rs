//! Who learns each output, whose inputs it comes from, and what that can give away.

use super::verdict::{Judged, judge, warnings_of_keeps};
use crate::keys::LIST_DIGEST;
use crate::origin::Origin;
use crate::{Plan, library};

/// The most banks that are listed one by one.
const MAX_LISTED: usize = 8;

const UNSUPPRESSED: &str =
    "Nothing is suppressed: a value that few banks contribute to can give their figures away.";
const SUPPRESSED: &str = "A value that few banks contribute to can give their figures away. A \
                          condition prevents that only for its own output, and only if it asks \
                          for enough banks. Banks that file false figures can meet a condition: \
                          they can pad a count of holders, or dilute a dominant holder and then \
                          subtract what they filed.";
const PROBING: &str = "A bank can probe the threshold of an alert, or of any comparison, with its \
                       own figure. Night after night, that narrows down the other banks' total.";

const FILERS: &str = "A sum over filers is no aggregate: any number of them may be absent, so it \
                      can be one filer's figures alone. One filer's false figures, within its \
                      bounds, can change every output that depends on filers.";

const TALLY: &str =
    " It is one count or flag and no amount, but a single bank's figures can decide it.";

impl Plan {
    /// The warnings of [`Plan::explain`], each with the name of its output.
    pub fn warnings(&self) -> Vec<String> {
        let outputs = self.judged().into_iter().filter(|it| !self.is_explained(it));
        outputs.flat_map(|it| it.named()).chain(warnings_of_keeps(self.job())).collect()
    }

    /// The names of the outputs that [are not aggregated](super::unaggregated).
    pub fn unaggregated(&self) -> Vec<String> {
        super::unaggregated(self.job())
    }

    /// Whether an output is the clearing job's `concentrated`, which has no warning. Its floor is meant to admit a
    /// single large holder, and its [meaning](library::meaning) says so.
    fn is_explained(&self, it: &Judged) -> bool {
        it.output.array.name == "groups.concentrated"
            && library::ClearingText::of_source(&self.job().source).is_some()
    }

    /// The members' outputs, and then the readers' own.
    pub(super) fn judged(&self) -> Vec<Judged> {
        let withheld = self.circuit().withheld.iter().map(|held| &held.origins);
        judge(self.job(), self.circuit().origins.iter().chain(withheld).copied())
    }

    /// The part of [`Plan::explain`] on who learns what.
    pub fn explain_outputs(&self) -> String {
        let parts = [self.describe_outputs(), self.describe_report(), self.describe_readers()];
        parts.concat().join("\n")
    }

    fn describe_outputs(&self) -> Vec<String> {
        let (mut lines, mut all) = (Vec::new(), self.judged());
        all.truncate(self.circuit().outputs.len());
        for (it @ Judged { output, .. }, reveal) in all.iter().zip(&self.circuit().outputs) {
            if output.array.name == LIST_DIGEST {
                lines.push("  to each bank, a digest of its own list of keys".into());
                continue;
            }
            let array = self.describe(&output.array);
            lines.push(format!("  {array}: {} (line {})", audience(it), reveal.line));
            if let Some(meaning) = library::meaning(&self.job().source, &output.array.name) {
                lines.push(format!("    {meaning}"));
            }
            lines.push(format!("    {}", self.sources(it)));
            if !self.is_explained(it) {
                lines.extend(it.warnings().iter().map(|it| format!("    WARNING: {it}")));
            }
        }
        let suppresses = all.iter().any(Judged::has_real_condition);
        lines.push(format!("  {}", if suppresses { SUPPRESSED } else { UNSUPPRESSED }));
        if all.iter().any(|it| it.with_condition().compared) {
            lines.push(format!("  {PROBING}"));
        }
        if !self.register().is_empty() || self.judged().iter().any(|it| it.value.filers) {
            lines.push(format!("  {FILERS}"));
        }
        lines
    }

    pub(super) fn sources(&self, it: &Judged) -> String {
        let row = if it.output.private { "its own bank" } else { "the bank in its row" };
        let own = it.value.has_own().into_iter().zip([row, "its peer"]).filter(|own| own.0);
        let mut sources: Vec<String> = own.map(|(_, owner)| owner.into()).collect();
        if it.value.pooled {
            let by_key = if it.value.matched { ", matched by key" } else { "" };
            let origin = it.compiled.map(|shown| shown.value).unwrap_or_default();
            sources.push(self.describe_banks(it.value.by_name, origin) + by_key);
        }
        if it.value.filers {
            sources.push("whichever filers are counted".into());
        }
        match &sources[..] {
            [] => "It depends on no bank's input.".into(),
            _ => format!(
                "Each entry depends on the input of {}.{}",
                sources.join(", and of "),
                if it.is_tally { TALLY } else { "" }
            ),
        }
    }

    fn describe_banks(&self, by_name: bool, Origin { pooled: banks, .. }: Origin) -> String {
        let positions: Vec<String> = banks.iter().map(|bank| bank.to_string()).collect();
        match banks.len() {
            _ if !by_name => "every counted bank".into(),
            count if count == 0 || count == self.banks() => {
                "the banks that the program picks, which may be a single one".into()
            }
            1 => format!("only the bank whose index is {}", positions[0]),
            ..=MAX_LISTED => format!("only the banks whose indexes are {}", positions.join(", ")),
            count => format!("only {count} of the banks"),
        }
    }
}

fn audience(it: &Judged) -> &'static str {
    match (it.output.private, it.output.conditional) {
        (true, _) => "each row only to its own bank",
        (false, false) => "to all",
        _ if it.has_real_condition() => {
            "to all where its condition holds, and the condition itself"
        }
        _ => "to all, under a condition that no bank's figures can change",
    }
}
