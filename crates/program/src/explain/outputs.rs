//! Who learns each output, whose inputs it comes from, and what that can give away.

use crate::keys::LIST_DIGEST;
use crate::origin::{Origin, Shown};
use crate::{OutputDeclaration, Plan, library};
use tidewater_base::PartySet;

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

const ONE_HOLDER: &str = "may hold where only one bank has a figure, and the output then shows that \
                          bank's data. Ask for enough holders, as in `sum(x != 0, bank) >= t + 3`.";

impl Plan {
    /// The warnings of [`Plan::explain`], each with the name of its output.
    pub fn warnings(&self) -> Vec<String> {
        let named = self.all_outputs().flat_map(|(output, shown)| {
            self.warnings_of(output, shown)
                .map(|warning| format!("output {}: {warning}", output.array.name))
        });
        named.collect()
    }

    /// The names of the outputs that are not aggregated: their values or conditions show a single bank's data to
    /// another party. Those that only may do so are left to [`Plan::warnings`].
    pub fn unaggregated(&self) -> Vec<String> {
        let exposed = self.all_outputs().filter(|(output, shown)| {
            exposure(shown.value, output.private).is_some()
                || shown.condition.is_some_and(|condition| exposure(condition, false).is_some())
        });
        exposed.map(|(output, _)| output.array.name.clone()).collect()
    }

    /// An output's warnings. The clearing job's `concentrated` has none: its floor is meant to admit a single
    /// large holder, and its [meaning](library::meaning) says so.
    fn warnings_of(
        &self,
        output: &OutputDeclaration,
        shown: &Shown,
    ) -> impl Iterator<Item = String> {
        let is_explained = output.array.name == "groups.concentrated"
            && library::ClearingText::of_source(&self.job().source).is_some();
        warnings(output, shown).filter(move |_| !is_explained)
    }

    /// The members' outputs and the readers' own, each with where it comes from.
    fn all_outputs(&self) -> impl Iterator<Item = (&OutputDeclaration, &Shown)> {
        let outputs = self.declarations().outputs.iter().zip(&self.circuit().origins);
        let withheld = self.circuit().withheld.iter().map(|held| &held.origins);
        outputs.chain(self.declarations().reader_outputs.iter().zip(withheld))
    }

    pub(super) fn describe_outputs(&self) -> Vec<String> {
        let circuit = self.circuit();
        let mut lines = Vec::new();
        let outputs = self.declarations().outputs.iter().zip(&circuit.outputs);
        for ((output, reveal), shown) in outputs.zip(&circuit.origins) {
            if output.array.name == LIST_DIGEST {
                lines.push("  to each bank, a digest of its own list of keys".into());
                continue;
            }
            let array = self.describe(&output.array);
            let audience = audience(output, shown);
            lines.push(format!("  {array}: {audience} (line {})", reveal.line));
            if let Some(meaning) = library::meaning(&self.job().source, &output.array.name) {
                lines.push(format!("    {meaning}"));
            }
            lines.push(format!("    {}", self.sources(shown.value, output.private)));
            lines.extend(
                self.warnings_of(output, shown).map(|warning| format!("    WARNING: {warning}")),
            );
        }
        let suppresses = circuit.origins.iter().any(has_real_condition);
        lines.push(format!("  {}", if suppresses { SUPPRESSED } else { UNSUPPRESSED }));
        let mut origins = circuit
            .origins
            .iter()
            .flat_map(|shown| shown.condition.into_iter().chain([shown.value]));
        let has_comparison = origins.any(|origin| origin.compared);
        if has_comparison {
            lines.push(format!("  {PROBING}"));
        }
        if !self.register().is_empty() {
            lines.push(format!("  {FILERS}"));
        }
        lines
    }

    pub(super) fn sources(&self, origin: Origin, private: bool) -> String {
        let owners = [if private { "its own bank" } else { "the bank in its row" }, "its peer"];
        let own = origin.along.iter().zip(owners).filter(|(strand, _)| !strand.own.is_empty());
        let mut sources: Vec<String> = own.map(|(_, owner)| owner.into()).collect();
        if !origin.pooled.is_empty() {
            let by_key = if origin.matched { ", matched by key" } else { "" };
            sources.push(self.describe_banks(origin.pooled) + by_key);
        }
        if origin.filers {
            sources.push("whichever filers are counted".into());
        }
        match &sources[..] {
            [] => "It depends on no bank's input.".into(),
            _ => format!(
                "Each entry depends on the input of {}.{}",
                sources.join(", and of "),
                if origin.is_tally { TALLY } else { "" }
            ),
        }
    }

    fn describe_banks(&self, banks: PartySet) -> String {
        let positions: Vec<String> = banks.iter().map(|bank| bank.to_string()).collect();
        match banks.len() {
            count if count == self.banks() => "every counted bank".into(),
            1 => format!("only the bank whose index is {}", positions[0]),
            ..=MAX_LISTED => format!("only the banks whose indexes are {}", positions.join(", ")),
            count => format!("only {count} of the banks"),
        }
    }
}

/// A condition that no figure can change says nothing of how many banks hold a value.
fn has_real_condition(shown: &Shown) -> bool {
    shown.condition.is_some_and(|condition| condition.filers || !condition.banks().is_empty())
}

/// Whether an output that gets credit for its condition may be shown for a single holder.
fn admits_one_holder(shown: &Shown) -> bool {
    let is_barred = shown.condition.and_then(|origin| origin.alone).is_some_and(|it| it.high == 0);
    has_real_condition(shown) && !shown.value.pooled.is_empty() && !is_barred
}

fn audience(output: &OutputDeclaration, shown: &Shown) -> &'static str {
    match (output.private, output.conditional) {
        (true, _) => "each row only to its own bank",
        (false, false) => "to all",
        _ if has_real_condition(shown) => {
            "to all where its condition holds, and the condition itself"
        }
        _ => "to all, under a condition that no bank's figures can change",
    }
}

pub(super) fn warnings(output: &OutputDeclaration, shown: &Shown) -> impl Iterator<Item = String> {
    let condition = shown.condition.and_then(|origin| warning(origin, false));
    let condition = condition.or(admits_one_holder(shown).then_some(ONE_HOLDER));
    let whom = if output.readers.is_empty() { "everyone" } else { "its reader" };
    [("it", warning(shown.value, output.private)), ("its condition", condition)]
        .into_iter()
        .filter_map(move |(what, it)| Some(format!("{what} {}", it?.replace("everyone", whom))))
        .chain(super::keys::warnings(
            shown.condition.map_or(shown.value, |it| Origin {
                grain: shown.value.grain,
                ..shown.value.plus(it)
            }),
            output.private,
        ))
}

/// How a value shows a single bank's data to another party, if it surely does.
fn exposure(origin: Origin, private: bool) -> Option<&'static str> {
    let [of_bank, of_peer] = origin.along.map(|strand| !strand.own.is_empty());
    if private && of_peer {
        Some("hands each bank data of single other banks, which is not aggregated.")
    } else if !private && (of_bank || of_peer) {
        Some("is not aggregated: it shows everyone data of each single bank.")
    } else if origin.singles_out && origin.pooled.len() == 1 {
        Some("is not aggregated: it gives away data of that one bank.")
    } else {
        None
    }
}

fn warning(origin: Origin, private: bool) -> Option<&'static str> {
    if let Some(sure) = exposure(origin, private) {
        Some(sure)
    } else if origin.singles_out {
        Some(
            "may not be aggregated: it weights, groups or picks banks, so it can give away data of a single one.",
        )
    } else if origin.bins != 0 && !origin.pooled.is_empty() {
        Some(
            "may not be aggregated: it sets each bank's figure against a range of values, as a histogram does. If those are close together, it shows single figures.",
        )
    } else {
        None
    }
}
