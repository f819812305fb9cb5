//! Explains a report.

use super::member::WholeReport;
use crate::api::*;
use tidewater_base::Committee;
use tidewater_program::Status;
use tidewater_report::{Absence, Contributors};

/// How many nights' absences are told.
const ABSENCES: usize = 5;

impl WholeReport {
    /// What a reader must know, beside the warnings.
    pub fn notes(&self) -> Vec<String> {
        let Self { bank, brief, kept, own, .. } = self;
        let mut notes = Vec::new();
        let mut others =
            [Status::Absent, Status::OutOfRange].map(|s| brief.banks_that_are(s)).concat();
        others.retain(|other| other != bank);
        if !others.is_empty() {
            notes.push(format!("These banks were not counted: {}.", others.join(", ")));
        }
        let new = self.publication.filter(|it| it.age == 0);
        notes.extend(new.map(|edition| format!("This night ran on {edition}.")));
        if !brief.is_clearing {
            notes.push("This is not the clearing job, so its tables are the whole result.".into());
            return notes;
        }
        if let absent @ 1.. = kept.filers - kept.counted_filers {
            let all = kept.filers;
            notes.push(format!(
                "{absent} of the {all} filers were not counted: see the table `filers`."
            ));
        }
        for Absence { night, who } in kept.comparison.absences.iter().take(ABSENCES) {
            notes.extend(subjects(who).map(|who| {
                format!(
                    "{who} counted in {night} and not here, so a breach that no longer shows is \
                     unconfirmed, not cured."
                )
            }));
        }
        notes.extend(self.lost_previous.iter().map(|night| {
            format!(
                "The night before, {night}, is gone, so it is unknown which breaches are new or cured. \
                 After a lost disk, `tidewater recover` may bring that back."
            )
        }));
        if let Some(previous) = &kept.previous {
            notes.extend(subjects(&kept.comparison.joined).map(|who| {
                format!(
                    "{who} counted here and not in {previous}, so a breach may be new or cured \
                     although no book has changed."
                )
            }));
        }
        for (count, what) in [(kept.suppressed_groups, "groups"), (kept.suppressed_cells, "cells")]
        {
            if count > 0 {
                notes.push(format!(
                    "The program suppresses the alerts of {count} of the {what}, so any of them may \
                     be in breach. Those that have a row are unconfirmed."
                ));
            }
        }
        if own.was_damaged {
            notes.push(
                "This node's disk damaged the bank's saved positions. A backup has them, or run \
                 `tidewater recover` and submit the same book again."
                    .into(),
            );
        }
        if kept.is_converted {
            notes.push(
                "Own positions are unknown: this program does not net the amounts as they are \
                 filed, so they cannot be set against its limits."
                    .into(),
            );
        } else if brief.own == Contribution::Counted && !own.positions.has_any() {
            notes.push(
                "Own positions are blank: this node has no copy of the book, as after a lost disk \
                 or with keep_positions = false."
                    .into(),
            );
        }
        notes.extend(self.blank_nets());
        let holders = if kept.filers == 0 { "banks'" } else { "banks' and filers'" };
        notes.push(format!(
            "A group is concentrated if the Herfindahl index of the {holders} positions in it is \
             above 1/4, as it always is with one to three holders."
        ));
        let flags = brief.alerts.iter().find(|it| it.output == "groups.concentrated");
        if let Some(blank @ 1..) = flags.map(|it| it.unknown) {
            notes.push(format!(
                "That flag is blank, which is no 0, for {blank} of the groups. Such a group is not \
                 reviewed, or the terms have a floor, and no position in it is above that."
            ));
        }
        notes
    }

    fn blank_nets(&self) -> Vec<String> {
        let hidden = |level, why| {
            if level == Level::Group {
                return self.facts.blank_nets(why);
            }
            let present =
                self.kept.comparison.lines.iter().filter(|l| l.change != Some(Change::Removed));
            present.filter(|line| line.level() == level && line.net == Err(why)).count() as u64
        };
        let mut notes = Vec::new();
        if let few @ 1.. = hidden(Level::Group, Hidden::FewHolders) {
            // The standard job asks for three holders beyond the t that may work together.
            let holders = Committee { n: self.brief.members() }.t() + 3;
            notes.push(format!(
                "A group's net is published only if enough banks hold it, {holders} in the standard \
                 job, and none of them dominates it. So it is blank for {few} of the groups."
            ));
        }
        if let new @ 1.. = hidden(Level::Group, Hidden::Unreviewed) {
            notes.push(format!(
                "Of the groups, {new} have cells that too few banks have reviewed, and so show only \
                 their alerts: see `tidewater schedule review`."
            ));
        }
        for (level, what) in [(Level::Group, "group"), (Level::Cell, "cell")] {
            if hidden(level, Hidden::NotDisclosed) > 0 {
                notes.push(format!("This session's disclosure level publishes no {what}'s net."));
            }
        }
        notes
    }
}

/// Some banks and some filers, each as the subject of a sentence unless there are none.
fn subjects(Contributors { banks, filers }: &Contributors) -> impl Iterator<Item = String> {
    const NAMED: usize = 10;
    let filers = match &filers[..] {
        [] => None,
        [one] => Some(format!("The filer {one}")),
        few if few.len() <= NAMED => Some(format!("The filers {}", few.join(", "))),
        many => {
            Some(format!("The filers {} and {} more", many[..NAMED].join(", "), many.len() - NAMED))
        }
    };
    (!banks.is_empty()).then(|| banks.join(", ")).into_iter().chain(filers)
}
