//! Which outputs need a bank's consent, and which only get a warning.
//!
//! Consent goes by the [`Lineage`] alone. A plan's [origins](Origin) know the tables and the ranges, and so can add
//! a warning, and can tell that a condition guards an output or that an output is too small to hold an amount.

use crate::keys::LIST_DIGEST;
use crate::library::EXAMPLES;
use crate::lineage::{Lineage, trace};
use crate::origin::{Grain, Origin, Shown};
use crate::syntax::{have_one_outline, parse};
use crate::{Declarations, Job, OutputDeclaration};

/// The most counts and flags that may stand side by side, since more could spell an amount out.
const MOST_TALLIES: usize = 3;
const MOST_COUNTS: usize = 1;

const UNTRACED: &str = "is not known to be aggregated: the program is too long to follow.";
const PEERS: &str = "hands each bank data of single other banks, which is not aggregated.";
const STEERED: &str = "is not aggregated: a bank chooses by its own input whose data it shows.";
pub(super) const THROUGH_PEERS: &str = "it is not aggregated: it tells banks apart by an input over \
                                        `peer`, so a query of it can show a single bank's data.";
const PROBED: &str = "a bank that invents a debt or a payment can tell from this, once a night, how \
                      the bank that it names would fare.";
const ROWS: &str = "is not aggregated: it shows everyone data of each single bank.";
const ONE_BANK: &str = "is not aggregated: it gives away data of that one bank.";
const BY_NAME: &str = "is not aggregated: the program, its tables or a kept night tell the banks \
                       apart, so it can give away data of a single one.";
const STEPS: &str = "is not aggregated: it picks banks and counts the steps that their figures \
                     reach, which spells a single bank's figure out.";
const PICKS: &str = "may not be aggregated: it weights, groups or picks banks, so it can give \
                     away data of a single one.";
const BINS: &str = "may not be aggregated: it sets each bank's or filer's figure against a range \
                    of values, as a histogram does. If those are close together, it shows single \
                    figures.";
const ONE_HOLDER: &str = "may hold where only one bank has a figure, and the output then shows that \
                          bank's data. Ask for enough holders, as in `sum(x != 0, bank) >= t + 3`.";
const ONE_FILER: &str = "may hold where only one filer has a figure, and the output then shows that \
                         filer's data. Ask for enough holders, as in `sum(x != 0, filer) >= 5`.";

/// The names of the outputs that are not aggregated: their values or conditions go by single banks, or combine banks
/// that anything but their figures tells apart. A bank approves those only with its express consent. The job needs
/// no tables, and none change the answer. The nights that it reads can.
pub fn unaggregated(job: &Job) -> Vec<String> {
    let exposed = judge(job, []).into_iter().filter(Judged::needs_consent);
    exposed.map(|it| it.output.array.name).chain(unmarked_keeps(job)).collect()
}

/// The arrays that a job keeps and that tell banks apart in a way that their description cannot say. Their night needs
/// consent, and so does a session that reads them.
pub fn unmarked_keeps(job: &Job) -> impl Iterator<Item = String> {
    let traced = parse(&job.source).ok().and_then(|statements| trace(&statements, job));
    let keeps = traced.unwrap_or_default().keeps.into_iter();
    keeps.filter(|(_, value)| value.picks_through_peers()).map(|(name, _)| name)
}

pub(super) fn warnings_of_keeps(job: &Job) -> impl Iterator<Item = String> {
    unmarked_keeps(job).map(|name| format!("keep {name}: {THROUGH_PEERS}"))
}

/// The [warnings](crate::Plan::warnings) that a job's text gives by itself.
pub fn warnings_without_tables(job: &Job) -> Vec<String> {
    judge(job, []).iter().flat_map(Judged::named).chain(warnings_of_keeps(job)).collect()
}

/// An output, and what it is made from.
pub(super) struct Judged {
    pub output: OutputDeclaration,
    pub value: Lineage,
    condition: Option<Lineage>,
    is_traced: bool,
    /// The same in a plan, if there is one.
    pub compiled: Option<Shown>,
    /// Whether it is one count or flag, which has no room for an amount, but which a single bank may decide.
    pub is_tally: bool,
    /// Whether it is an output of a [cascade](is_cascade) that the banks' inputs over `peer` sway.
    can_be_probed: bool,
}

/// A job's outputs and then its readers', given their origins in its plan.
pub(super) fn judge(job: &Job, compiled: impl IntoIterator<Item = Shown>) -> Vec<Judged> {
    // A text that does not parse is refused for that.
    let statements = parse(&job.source).unwrap_or_default();
    let (declared, traced) = (Declarations::of(&statements), trace(&statements, job));
    let (traced, mut compiled) = (traced.unwrap_or_default(), compiled.into_iter());
    let judged = |output: OutputDeclaration| {
        let found = traced.outputs.get(&output.array.name).copied();
        let is_traced = found.is_some() || output.array.name == LIST_DIGEST;
        let ((value, condition), compiled) = (found.unwrap_or_default(), compiled.next());
        let is_alike = is_single_and_alike(&output, value) && !value.steered;
        let is_small = compiled.is_some_and(|shown| shown.value.grain != Grain::Amount);
        let is_tally = value.picks && is_alike && is_small;
        Judged { output, value, condition, is_traced, compiled, is_tally, can_be_probed: false }
    };
    let mut all =
        Vec::from_iter(declared.outputs.into_iter().chain(declared.reader_outputs).map(judged));
    if all.iter().any(|it| it.value.swayed) && is_cascade(&job.source) {
        all.iter_mut().for_each(|it| it.can_be_probed = std::mem::take(&mut it.value.swayed));
    }
    let tallies = Vec::from_iter(all.iter_mut().filter(|it| it.is_tally));
    let counts = tallies.iter().filter(|it| it.origins()[0].grain == Grain::Count).count();
    if tallies.len() > MOST_TALLIES || counts > MOST_COUNTS {
        tallies.into_iter().for_each(|it| it.is_tally = false);
    }
    all
}

/// Whether a program is one of the two examples that follow debts from bank to bank, with any sizes and bounds.
///
/// A bank that invents a debt tests its creditor in those, as it must in any such model. They show only a few counts and
/// flags, and need no consent. No rule on a program's form tells them from one that is made for such tests.
fn is_cascade(source: &str) -> bool {
    let mut cascades = EXAMPLES.iter().filter(|(name, _)| ["gridlock", "contagion"].contains(name));
    cascades.any(|(_, shipped)| have_one_outline(shipped, source))
}

/// Whether each who learns an output gets one entry of this value, which treats all banks and positions alike.
fn is_single_and_alike(output: &OutputDeclaration, value: Lineage) -> bool {
    output.array.axes.len() == usize::from(output.private)
        && !(value.has_positions || value.by_name || value.kept || value.counts_steps)
}

impl Judged {
    fn needs_consent(&self) -> bool {
        !self.is_traced
            || exposure(self.value, self.output.private).is_some()
            || self.condition.is_some_and(|condition| exposure(condition, false).is_some())
    }

    /// All that it reveals.
    pub fn with_condition(&self) -> Lineage {
        self.value.plus(self.condition.unwrap_or_default())
    }

    /// Those of its value and of its condition. Without a plan they say nothing.
    fn origins(&self) -> [Origin; 2] {
        let shown = self.compiled.map(|it| [it.value, it.condition.unwrap_or_default()]);
        shown.unwrap_or_default()
    }

    /// A condition that no figure can change says nothing of how many banks hold a value.
    pub fn has_real_condition(&self) -> bool {
        let [_, condition] = self.origins();
        condition.filers || !condition.banks().is_empty()
    }

    /// The warning that it gets credit for its condition, and that an entry may be shown for a single holder.
    fn one_holder(&self) -> Option<&'static str> {
        let [_, condition] = self.origins();
        let (alone, warning) = match (self.value.pooled, self.value.filers) {
            (true, _) => (condition.alone, ONE_HOLDER),
            (false, true) => (condition.filer_alone, ONE_FILER),
            (false, false) => return None,
        };
        let is_barred = alone.is_some_and(|it| it.high == 0) && condition.repeats == 0;
        (self.has_real_condition() && !is_barred).then_some(warning)
    }

    /// Its warnings, each with its name.
    pub fn named(&self) -> Vec<String> {
        let name = &self.output.array.name;
        Vec::from_iter(self.warnings().iter().map(|warning| format!("output {name}: {warning}")))
    }

    pub fn warnings(&self) -> Vec<String> {
        let [value, condition] = self.origins();
        let of_value = warning(self.value, value, self.output.private, self.is_tally);
        let of_value = if self.is_traced { of_value } else { Some(UNTRACED) };
        let of_condition = self.condition.and_then(|it| warning(it, condition, false, false));
        let of_condition = of_condition.or(self.one_holder());
        let whom = if self.output.readers.is_empty() { "everyone" } else { "its reader" };
        let signed = value.matched_signed || condition.matched_signed;
        [("it", of_value), ("its condition", of_condition)]
            .into_iter()
            .filter_map(|(what, it)| Some(format!("{what} {}", it?.replace("everyone", whom))))
            .chain(self.can_be_probed.then(|| PROBED.into()))
            .chain(super::keys::warnings(
                self.with_condition(),
                Origin { matched_signed: signed, ..value },
                self.output.private,
            ))
            .collect()
    }
}

/// Why a value needs consent, if it does.
fn exposure(value: Lineage, private: bool) -> Option<&'static str> {
    let causes = [
        (private && value.shows_peers(), PEERS),
        (!private && value.goes_by_banks(), ROWS),
        (value.by_name, BY_NAME),
        (value.steered || value.swayed, STEERED),
        (value.picks && value.counts_steps, STEPS),
    ];
    causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
}

fn warning(value: Lineage, origin: Origin, private: bool, is_tally: bool) -> Option<&'static str> {
    let has_bins = value.is_histogram() || origin.bins != 0 && !origin.pooled.is_empty();
    match exposure(value, private) {
        Some(BY_NAME) if origin.pooled.len() == 1 => Some(ONE_BANK),
        Some(cause) => Some(cause),
        None if (value.picks || origin.singles_out) && !is_tally => Some(PICKS),
        None => has_bins.then_some(BINS),
    }
}
