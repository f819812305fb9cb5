//! Chooses a report's rows, counts them and explains them.

use super::{load, member::WholeReport};
use crate::{api::*, hub::Hub};
use std::{cmp::Reverse, collections::HashSet};
use tidewater_base::Committee;
use tidewater_program::Status;
use tidewater_report::{Line, Lines};
use tidewater_tables::format_decimal;

impl WholeReport {
    /// The lines that match, and those of them that are asked for.
    pub fn select(&self, wanted: &Selection) -> (usize, Lines<'_>) {
        let shown = |line: &&Line| match wanted.show.unwrap_or_default() {
            Show::Breaches => line.breach || line.change.is_some(),
            Show::Own => (line.breach || line.change.is_some()) && is_own(line),
            Show::Changes => line.change.is_some_and(|change| change != Change::Continuing),
            Show::Groups => line.level() == Level::Group,
            Show::All => true,
        };
        let search = Search::new(wanted);
        let lines = self.kept.lines.iter().filter(shown);
        let mut lines: Vec<_> = lines.filter(|line| search.finds_line(line)).collect();
        let size = |value: Option<i128>| Reverse(value.map(i128::unsigned_abs));
        match wanted.sort {
            None => {}
            Some(Sort::Name) => lines.sort_by_key(|line| (&line.group, &line.cell)),
            Some(Sort::Limit) => lines.sort_by_key(|line| Reverse(line.limit)),
            Some(Sort::Own) => lines.sort_by_key(|line| size(line.own)),
            Some(Sort::Use) => lines.sort_by_cached_key(|line| size(line.limit_use())),
            Some(Sort::Net) => lines.sort_by_key(|line| size(line.net.ok())),
        }
        let part =
            lines.iter().skip(wanted.offset.unwrap_or(0)).take(wanted.limit.unwrap_or(usize::MAX));
        (lines.len(), Lines(part.copied().collect()))
    }

    pub fn part(&self, hub: &Hub, wanted: &Selection) -> Result<Report, Problem> {
        let (matching, Lines(lines)) = self.select(wanted);
        let is_searched = self.brief.is_clearing && !Search::new(wanted).0.is_empty();
        Ok(Report {
            summary: self.summary.clone(),
            bank: self.bank.clone(),
            contribution: self.brief.own,
            previous: self.kept.previous.clone(),
            missing_since_previous: self.kept.missing.clone(),
            joined_since_previous: self.joined.clone(),
            notes: self.notes(),
            tally: self.brief.is_clearing.then(|| self.tally()),
            matching: matching as u64,
            elsewhere: is_searched.then(|| self.elsewhere(hub, wanted, matching)).transpose()?,
            rows: lines.into_iter().map(row).collect(),
        })
    }

    fn tally(&self) -> Tally {
        let count =
            |is: &dyn Fn(&Line) -> bool| self.kept.lines.iter().filter(|l| is(l)).count() as u64;
        let changed = |change| count(&|line| line.change == Some(change));
        Tally {
            groups: count(&|line| line.breach && line.level() == Level::Group),
            cells: count(&|line| line.breach && line.level() == Level::Cell),
            own: self.kept.has_positions.then(|| count(&|line| line.breach && is_own(line))),
            new: changed(Change::New),
            cured: changed(Change::Cured),
            unconfirmed: changed(Change::Unconfirmed),
            limit_raised: changed(Change::LimitRaised),
            removed: changed(Change::Removed),
        }
    }

    /// Tells a cell that is within its limit from a slip of the keyboard.
    fn elsewhere(&self, hub: &Hub, wanted: &Selection, shown: usize) -> Result<Elsewhere, Problem> {
        let search = Search::new(wanted);
        let found: Vec<_> = self.kept.lines.iter().filter(|line| search.finds_line(line)).collect();
        let mut others: HashSet<_> = found.iter().filter_map(|line| line.cell.as_deref()).collect();
        let loaded = load(hub, &self.summary)?;
        let night = loaded.night();
        others.extend(night.iter().flat_map(|night| night.suppressed(Level::Cell)));
        let cells = loaded.record.proposal.job.axes.get("cell").into_iter().flatten();
        let within_limit =
            cells.filter(|cell| search.finds(cell) && !others.contains(cell.as_str()));
        Ok(Elsewhere {
            other_rows: (found.len() - shown) as u64,
            cells_within_limit: within_limit.count() as u64,
        })
    }

    pub fn notes(&self) -> Vec<String> {
        let Self { summary, bank, brief, kept, gaps, .. } = self;
        if summary.abandoned {
            return vec!["A quorum abandoned this session, so it has no result.".into()];
        }
        let mut notes = Vec::new();
        let left_out =
            |why| format!("{bank} was NOT counted: {why}. No figure here includes its book.");
        match brief.own {
            Contribution::Counted => {}
            Contribution::Absent => notes.push(left_out("it had no accepted book at the cut-off")),
            Contribution::OutOfRange => {
                notes.push(left_out("its book failed the proof of its bounds"))
            }
        }
        let mut others =
            [Status::Absent, Status::OutOfRange].map(|s| brief.banks_that_are(s)).concat();
        others.retain(|other| other != bank);
        if !others.is_empty() {
            notes.push(format!("These banks were not counted: {}.", others.join(", ")));
        }
        if !brief.is_clearing {
            notes.push("This is not the clearing job, so its tables are the whole result.".into());
            return notes;
        }
        if let absent @ 1.. = gaps.filers - gaps.counted_filers {
            let all = gaps.filers;
            notes.push(format!(
                "{absent} of the {all} filers were not counted: see the table `filers`."
            ));
        }
        if let Some(previous) = &kept.previous {
            notes.extend(subjects(&kept.missing, &gaps.missing).map(|who| {
                format!(
                    "{who} counted in {previous} and not here, so a breach that no longer shows is \
                     unconfirmed, not cured."
                )
            }));
            notes.extend(subjects(&self.joined, &gaps.joined).map(|who| {
                format!(
                    "{who} counted here and not in {previous}, so a breach may be new or cured \
                     although no book has changed."
                )
            }));
        }
        for (count, what) in [(gaps.suppressed_groups, "groups"), (gaps.suppressed_cells, "cells")]
        {
            if count > 0 {
                notes.push(format!(
                    "The program suppresses the alerts of {count} of the {what}, so any of them may \
                     be in breach. Those that have a row are unconfirmed."
                ));
            }
        }
        if gaps.is_remade {
            notes.push(
                "This node's disk damaged the saved report, so this one was made again from the \
                 result. Only a backup has the first, with the bank's positions."
                    .into(),
            );
        }
        if self.is_converted {
            notes.push(
                "Own positions are unknown: this program does not net the amounts as they are \
                 filed, so they cannot be set against its limits."
                    .into(),
            );
        } else if brief.own == Contribution::Counted && !kept.has_positions {
            notes.push(
                "Own positions are blank: this node has no copy of the book, as after a lost disk \
                 or with keep_positions = false."
                    .into(),
            );
        }
        notes.extend(self.blank_nets());
        let holders = if gaps.filers == 0 { "banks'" } else { "banks' and filers'" };
        notes.push(format!(
            "A group is concentrated if the Herfindahl index of the {holders} positions in it is \
             above 1/4, as it always is with one to three holders."
        ));
        notes
    }

    fn blank_nets(&self) -> Vec<String> {
        let hidden = |level, why| {
            let present = self.kept.lines.iter().filter(|l| l.change != Some(Change::Removed));
            present.filter(|line| line.level() == level && line.net == Err(why)).count()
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
        for (level, what) in [(Level::Group, "group"), (Level::Cell, "cell")] {
            if hidden(level, Hidden::NotDisclosed) > 0 {
                notes.push(format!("This session's disclosure level publishes no {what}'s net."));
            }
        }
        notes
    }
}

/// Some banks and some filers, each as the subject of a sentence unless there are none.
fn subjects(banks: &[String], filers: &[String]) -> impl Iterator<Item = String> {
    const NAMED: usize = 10;
    let filers = match filers {
        [] => None,
        [one] => Some(format!("The filer {one}")),
        few if few.len() <= NAMED => Some(format!("The filers {}", few.join(", "))),
        many => {
            Some(format!("The filers {} and {} more", many[..NAMED].join(", "), many.len() - NAMED))
        }
    };
    (!banks.is_empty()).then(|| banks.join(", ")).into_iter().chain(filers)
}

/// The text to look for, in lower case.
struct Search(String);

impl Search {
    fn new(wanted: &Selection) -> Self {
        Self(wanted.search.as_deref().unwrap_or_default().trim().to_lowercase())
    }

    fn finds(&self, label: &str) -> bool {
        self.0.is_empty() || label.to_lowercase().contains(&self.0)
    }

    fn finds_line(&self, line: &Line) -> bool {
        line.cell.iter().chain([&line.group]).any(|label| self.finds(label))
    }
}

fn is_own(line: &Line) -> bool {
    line.own.is_some_and(|own| own != 0)
}

fn row(line: &Line) -> ReportRow {
    let money = |cents| format_decimal(cents, 2);
    let percent = |tenths| format_decimal(tenths, 1);
    ReportRow {
        level: line.level(),
        group: line.group.clone(),
        cell: line.cell.clone(),
        breach: line.breach,
        change: line.change,
        concentrated: line.concentrated,
        limit: money(line.limit),
        own: line.own.map(money),
        use_percent: line.limit_use().map(percent),
        net: line.net.ok().map(money),
        share_percent: line.share().map(percent),
        net_hidden: line.net.err(),
    }
}
