//! The forms of the clearing job's text.
//!
//! The *long* form gives the same outputs as the short one. It has more layers, and leaves most of a
//! group's work behind screens, so it suits a catalogue of very many groups. See `journal/screens.md`.

use super::{
    ALLOW_LOOKALIKES, Disclosure, Floor, floor, split_currency, split_outsiders, split_window,
    with_currency, with_lookalikes, with_outsiders, with_window, without_heading,
};
use crate::{FILER_AXIS, Job, reviews};

/// A catalogue of so many groups takes the long form.
pub const LONG_GROUPS: usize = 200_000;

const LIMIT: &str = "param limit[cell]: decimal(2)\n";
const ALERT: &str = "let alert = abs(net) > sum(limit, group_of)\n";
/// The first line of the part on concentration, which follows the totals.
const CONCENTRATION: &str = "# The Herfindahl index is above a quarter.\n";

/// One form of the clearing job's text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClearingText {
    /// What it reveals.
    pub level: Disclosure,
    /// Whether a group's limit is the parameter `group_limit`, and not the sum of its cells' limits.
    pub has_group_limit: bool,
    /// Whether it has a register.
    pub has_filers: bool,
    /// Whether it is the long form. The level `cells` has none.
    pub is_long: bool,
    /// The floor under `concentrated`. The level `cells` has none.
    pub floor: Floor,
}

impl ClearingText {
    /// The form that fits a job's tables at this level, with the floor that the job has.
    pub fn fitting(level: Disclosure, job: &Job) -> Self {
        Self {
            level,
            has_group_limit: job.params.contains_key("group_limit"),
            has_filers: job.axes.contains_key(FILER_AXIS),
            is_long: job.axes.get("group").is_some_and(|groups| groups.len() >= LONG_GROUPS),
            floor: Floor::of(&job.source),
        }
    }

    /// The form of a job that has the shipped clearing program. Either length goes with any catalogue,
    /// since earlier releases had only the short one.
    pub fn of(job: &Job) -> Option<Self> {
        Self::all_like(Self::fitting(Disclosure::default(), job))
            .find(|text| text.source_for(job) == job.source)
    }

    /// The form of a clearing job's text, whatever options and guards it has besides.
    pub fn of_source(source: &str) -> Option<Self> {
        let (bare, floor) = (without_options(source), Floor::of(source));
        let tables = [(false, false), (true, false), (false, true), (true, true)];
        let forms = tables.into_iter().flat_map(|(has_group_limit, has_filers)| {
            Self::all_like(Self { has_group_limit, has_filers, floor, ..Self::default() })
        });
        forms.into_iter().find(|text| text.source() == bare)
    }

    /// The same form at each level and length, the short ones first.
    fn all_like(self) -> impl Iterator<Item = Self> {
        let at_length = move |is_long| Disclosure::ALL.map(|level| Self { level, is_long, ..self });
        [false, true].into_iter().flat_map(at_length)
    }

    /// The short form of the same level and tables, with no floor.
    pub fn simplest(self) -> Self {
        Self { is_long: false, floor: Floor::None, ..self }
    }

    /// The text with the options and guards that this job has.
    pub fn source_for(self, job: &Job) -> String {
        let source = reviews::guarded(self.source(), job);
        let source = with_outsiders(&source, &split_outsiders(&job.source).1);
        let source = with_window(&source, split_window(&job.source).1);
        let (currency, rest) = split_currency(&job.source);
        with_lookalikes(&with_currency(&source, currency), rest.starts_with(ALLOW_LOOKALIKES))
    }

    /// The text alone, without a job's options and guards.
    pub fn source(self) -> String {
        let text = if self.level == Disclosure::Cells { self.simplest() } else { self };
        let all = match text.has_filers {
            true => include_str!("../../programs/clearing-filers.tw"),
            false => include_str!("../../programs/clearing.tw"),
        };
        let (totals, concentration) =
            all.split_at(all.find(CONCENTRATION).expect("it has that part"));
        let mut totals = totals.replace(ALERT, &text.alert());
        if text.has_group_limit {
            totals =
                totals.replace(LIMIT, &format!("{LIMIT}param group_limit[group]: decimal(2)\n"));
        }
        totals + &text.with_floor(text.outputs(concentration))
    }

    /// The statements that give a group's alert.
    fn alert(self) -> String {
        let limit = if self.has_group_limit { "group_limit" } else { "sum(limit, group_of)" };
        if !self.is_long {
            return format!("let alert = abs(net) > {limit}\n");
        }
        let or_tighter =
            if self.has_group_limit { " or group_limit < sum(limit, group_of)" } else { "" };
        format!(
            "\n# A group can be over the sum of its cells' limits only if one of its cells is over its own.\n\
             let may_breach = sum(cell_alert, group_of) > 0{or_tighter}\n\
             let alert = may_breach and abs(net) > {limit}\n"
        )
    }

    /// All that follows the totals. `concentration` is the short form's part on that.
    fn outputs(self, concentration: &str) -> String {
        let outputs = match (self.level, self.has_filers) {
            (Disclosure::Groups, false) if self.is_long => {
                return include_str!("../../programs/clearing-long-groups.tw").into();
            }
            (Disclosure::Groups, true) if self.is_long => {
                return include_str!("../../programs/clearing-long-filers-groups.tw").into();
            }
            (Disclosure::Groups, false) => include_str!("../../programs/clearing-groups.tw"),
            (Disclosure::Groups, true) => include_str!("../../programs/clearing-filers-groups.tw"),
            (Disclosure::Alerts, _) => include_str!("../../programs/clearing-alerts.tw"),
            (Disclosure::Cells, _) => include_str!("../../programs/clearing-cells.tw"),
        };
        format!("{concentration}\n{outputs}")
    }

    /// The text of the outputs, with any floor. A group that shows a total is widely held, and so
    /// notable. Its conditions name `notable` all the same, which makes that their screen.
    fn with_floor(self, outputs: String) -> String {
        if self.floor == Floor::None {
            return outputs;
        }
        let of_filers =
            if self.has_filers { " + sum(abs(holding) > notable_above, filer)" } else { "" };
        let (or_widely_held, notable) = match self.level {
            Disclosure::Groups => (
                ", or if t + 3 banks hold it",
                "sum(position != 0, bank) + (t + 3) * large >= t + 3",
            ),
            Disclosure::Alerts | Disclosure::Cells => ("", "large > 0"),
        };
        let mut source = format!(
            "# A group is notable if some position in it is above this amount in size{or_widely_held}.\n\
             # Only a notable group gets the flag `concentrated`.{}{}\n\
             let large = sum(abs(position) > notable_above, bank){of_filers}\n\
             let notable = {notable}\n\n",
            floor::STATEMENT,
            self.floor,
        );
        for line in outputs.lines() {
            source += &match line.split_once(" = ") {
                Some((
                    name @ ("let concentrated" | "let shows_net" | "let shows_squares"),
                    value,
                )) if !value.starts_with("shows_net and ") => {
                    format!("{name} = notable and ({value})\n")
                }
                Some((_, "concentrated")) => format!("{line} when notable\n"),
                _ => format!("{line}\n"),
            };
        }
        source
    }
}

/// A text without its currency, its window, its guards, and what the clearing job gives to outsiders or keeps.
pub fn without_options(source: &str) -> String {
    reviews::unguarded(split_window(without_heading(&split_outsiders(source).0)).0)
}
