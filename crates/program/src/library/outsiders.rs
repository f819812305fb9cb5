//! What the clearing job gives to filers, to readers and to later sessions.

use super::{split_window, with_window};
use crate::{Job, Reader, declarations, kept::Period, name_readers};
use serde::{Deserialize, Serialize};

const TO_FILERS: &str = " to filers\n";
const NETS: &str = "\n# Only these readers learn the exact nets.\n";
/// The output with the cells' exact nets.
pub(crate) const CELL_NETS: &str = "nets.net";
const KEEPS: &str = "keep cell_net[cell]: decimal(2) = cell_net\n\
                     keep position[bank, group]: decimal(2) = position room 1_000_000_000_000\n";
const ALERTS: [&str; 3] = ["cells.alert[", "groups.alert[", "groups.concentrated["];

/// What a reader of the clearing job gets. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Gets {
    /// What every bank does.
    Public,
    /// Also the exact net of each group.
    GroupNets,
    /// Also that of each cell.
    Nets,
}

impl Gets {
    /// Each, from the least revealing.
    pub const ALL: [Self; 3] = [Self::Public, Self::GroupNets, Self::Nets];

    /// How a list of readers spells it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Public => "public",
            Self::GroupNets => "group-nets",
            Self::Nets => "nets",
        }
    }
}

/// What the clearing job reports to each counted filer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FilerReport {
    /// Nothing.
    #[default]
    None,
    /// What the banks learn at the level `alerts`.
    Alerts,
    /// All the outputs that the banks learn.
    Public,
}

/// What a clearing job's text gives to those who run no node, and to later sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outsiders {
    /// The readers that get exact nets, each with which.
    pub nets: Vec<(String, Gets)>,
    /// What the filers get.
    pub report: FilerReport,
    /// For how long it keeps the cells' nets and the banks' positions.
    pub keep: Option<Period>,
}

/// A clearing job's text with these outputs, in place of any that this function gave it.
pub fn with_outsiders(source: &str, outsiders: &Outsiders) -> String {
    extended(&split_outsiders(source).0, outsiders)
}

/// Undoes [`with_outsiders`]. Filers pin what is left, so a text that differs in any other way stays whole.
pub fn split_outsiders(source: &str) -> (String, Outsiders) {
    let (text, window) = split_window(source);
    let (text, nets) = match text.split_once(NETS) {
        Some((text, _)) => (text, readers_of_nets(source)),
        None => (text, Vec::new()),
    };
    let kept = text.strip_suffix(KEEPS).and_then(|text| text.rsplit_once("\nkeep for "));
    let (text, keep) = kept.map_or((text, None), |(text, it)| (text, it.trim_end().parse().ok()));
    let bare = with_window(&text.replace(TO_FILERS, "\n"), window);
    let levels = [FilerReport::None, FilerReport::Alerts, FilerReport::Public].into_iter();
    let mut guesses = levels.map(|report| Outsiders { nets: nets.clone(), report, keep });
    match guesses.find(|guess| extended(&bare, guess) == source) {
        Some(outsiders) => (bare, outsiders),
        None => (source.into(), Outsiders::default()),
    }
}

fn readers_of_nets(source: &str) -> Vec<(String, Gets)> {
    let declared = declarations(source).unwrap_or_default();
    let of_cells = declared.reader_outputs.iter().find(|output| output.array.name == CELL_NETS);
    let gets = |name| match of_cells.is_some_and(|output| output.readers.contains(name)) {
        true => Gets::Nets,
        false => Gets::GroupNets,
    };
    declared.readers.iter().map(|name| (name.clone(), gets(name))).collect()
}

fn extended(bare: &str, Outsiders { nets, report, keep }: &Outsiders) -> String {
    let (bare, window) = split_window(bare);
    let is_reported = |output: &str| match report {
        FilerReport::None => false,
        FilerReport::Alerts => ALERTS.iter().any(|name| output.starts_with(name)),
        FilerReport::Public => true,
    };
    let line = |line: &str| match line.strip_prefix("output ").is_some_and(is_reported) {
        true => line.replace('\n', TO_FILERS),
        false => line.into(),
    };
    let mut text = String::from_iter(bare.split_inclusive('\n').map(line));
    text.extend(keep.map(|period| format!("\nkeep for {period}\n{KEEPS}")));
    if !nets.is_empty() {
        let that_get = |least: Gets| {
            let names = nets.iter().filter(|(_, gets)| *gets >= least);
            Vec::from_iter(names.map(|(name, _)| format!("\"{}\"", name.replace('"', "\"\""))))
        };
        let (all, of_cells) = (that_get(Gets::GroupNets), that_get(Gets::Nets));
        let [cells, groups] = crate::reviews::conditions(bare);
        text += NETS;
        text.extend(all.iter().map(|name| format!("reader {name}\n")));
        if !of_cells.is_empty() {
            let to = of_cells.join(", ");
            text += &format!("output {CELL_NETS}[cell]: decimal(2) = cell_net{cells} to {to}\n");
        }
        let to = all.join(", ");
        text += &format!("output group_nets.net[group]: decimal(2) = net{groups} to {to}\n");
    }
    with_window(&text, window)
}

/// The clearing job `job`, with these readers in place of its own.
pub fn with_readers(mut job: Job, readers: &[(Reader, Gets)]) -> Job {
    let with_nets = readers.iter().filter(|(_, gets)| *gets != Gets::Public);
    let mut nets = Vec::from_iter(with_nets.map(|(reader, gets)| (reader.name.clone(), *gets)));
    nets.sort();
    let (bare, outsiders) = split_outsiders(&job.source);
    job.source = extended(&bare, &Outsiders { nets, ..outsiders });
    name_readers(&mut job, &Vec::from_iter(readers.iter().map(|(reader, _)| reader.clone())));
    job
}

/// The clearing job `job`, with this report in place of its own.
pub fn with_report(mut job: Job, report: FilerReport) -> Job {
    let (bare, outsiders) = split_outsiders(&job.source);
    job.source = extended(&bare, &Outsiders { report, ..outsiders });
    job
}

/// The clearing job `job`, kept for this long in place of its own time.
pub fn with_keep(mut job: Job, keep: Option<Period>) -> Job {
    let (bare, outsiders) = split_outsiders(&job.source);
    job.source = extended(&bare, &Outsiders { keep, ..outsiders });
    job
}
