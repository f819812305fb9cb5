//! How the breaches have changed.
//!
//! A breach that no longer shows is held against the night on which it last did, however long ago
//! that was. It has ended only if the books that made it could have made it again: everybody who
//! counted then counts now, on the same cells, and under no higher limit. Where a program
//! compares anything but the plain net with the limit, its whole job must be the same.

use crate::{Change, Contributors, Hidden, Level, Line, Night, night::is_raised};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use tidewater_base::Digest;

/// The breaches that last showed on one night. Peers keep these in records, so the layout stays.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub(crate) night: String,
    pub(crate) counted: Contributors,
    /// What else its alerts rested on, at each level.
    pub(crate) terms: [Digest; 2],
    pub(crate) breaches: Vec<Breach>,
}

/// A breach, as the catalogue had it on its night.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Breach {
    pub group: String,
    pub cell: Option<String>,
    pub limit: Option<i128>,
    /// For a group, the digest of its cells' names.
    pub cells: Option<Digest>,
}

/// The night before.
pub struct Before<'a> {
    /// The name of that night's session.
    pub name: &'a str,
    /// That night's result.
    pub night: &'a Night<'a>,
    /// What its own [`Comparison`] left unconfirmed.
    pub unconfirmed: &'a [Sighting],
}

/// The banks and filers that counted on an earlier night, and do not now.
#[derive(Clone, Serialize, Deserialize)]
pub struct Absence {
    /// The earlier night's name.
    pub night: String,
    /// The banks and filers that are missing.
    pub who: Contributors,
}

/// A night, held against those before it.
#[derive(Default, Serialize, Deserialize)]
pub struct Comparison {
    /// The groups and the cells that are or were in breach, and the groups whose alerts are suppressed, in the
    /// catalogue's order. The result alone gives any other's line.
    pub lines: Vec<Line>,
    /// Who is missing since the night before, and since each night whose breaches are still unconfirmed.
    pub absences: Vec<Absence>,
    /// The banks and filers that count now, and did not on the night before.
    pub joined: Contributors,
    /// For each night on which breaches that are now cured last showed, their places in `lines`.
    pub cures: Vec<(String, Vec<u32>)>,
    /// The breaches that the next night must still account for.
    pub unconfirmed: Vec<Sighting>,
}

/// What is still known of the nights before one, once those are gone.
#[derive(Default, Serialize, Deserialize)]
pub struct Recollection {
    /// The night before, if it is known how the breaches have changed since.
    pub previous: Option<String>,
    /// The changes of the breaches, as an earlier release gave them.
    pub(crate) changes: Vec<(Breach, Change)>,
    pub(crate) absences: Vec<Absence>,
    pub(crate) joined: Contributors,
    /// What the night left unconfirmed.
    pub unconfirmed: Vec<Sighting>,
}

/// How a night's breaches had changed, exactly as its report said. Peers keep these in records, so the layout stays.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    previous: String,
    changes: Vec<(Breach, Change)>,
    absences: Vec<Absence>,
    joined: Contributors,
    cures: Vec<(String, Vec<u32>)>,
}

impl Changes {
    /// The name of the night before.
    pub fn previous(&self) -> &str {
        &self.previous
    }
}

impl Comparison {
    /// The same without the lines that the result alone gives. Release 6 saved those of all groups, and counted
    /// them in the places of its cures.
    pub fn trimmed(mut self) -> Self {
        self.lines.retain(|line| line.breach || line.change.is_some());
        let cured = (0..).zip(&self.lines).filter(|(_, line)| line.change == Some(Change::Cured));
        let mut places = Vec::from_iter(self.cures.iter().flat_map(|it| &it.1).copied());
        places.sort_unstable();
        let moved = HashMap::from_iter(places.into_iter().zip(cured.map(|(at, _)| at)));
        for (_, places) in &mut self.cures {
            *places = places.iter().filter_map(|place| moved.get(place).copied()).collect();
        }
        self
    }

    /// What only the night before, which has this name, could tell again.
    pub fn changes(&self, previous: String) -> Changes {
        let change = |line: &Line| {
            let change = line.change?;
            let (group, cell) = (line.group.clone(), line.cell.clone());
            Some((Breach { group, cell, limit: line.limit, cells: None }, change))
        };
        Changes {
            previous,
            changes: self.lines.iter().filter_map(change).collect(),
            absences: self.absences.clone(),
            joined: self.joined.clone(),
            cures: self.cures.clone(),
        }
    }
}

impl Night<'_> {
    /// The night's lines, each with its change.
    pub fn compare(&self, before: Option<&Before>) -> Comparison {
        self.compare_with(before, before.map_or(&[], |before| before.unconfirmed))
    }

    /// The comparison that gave these changes and left these breaches unconfirmed, once the night before is gone.
    pub fn restore(&self, changes: Changes, unconfirmed: Vec<Sighting>) -> Comparison {
        let Changes { changes, absences, joined, cures, .. } = changes;
        let lines = self.lines_with(&changes, |_, _, said| said);
        Comparison { lines, absences, joined, cures, unconfirmed }.trimmed()
    }

    /// The same from what an earlier release knew, or from the unconfirmed breaches alone.
    pub fn recall(&self, known: Recollection) -> Comparison {
        let comparison = self.compare_with(None, &known.unconfirmed);
        if known.previous.is_none() {
            return comparison;
        }
        // That release saw no alert above 1, and called a breach cured without asking whether the job had changed.
        let mut lines =
            self.lines_with(&known.changes, |level, is_breach, said| match (is_breach, said) {
                (true, Change::New) => Change::New,
                (true, _) => Change::Continuing,
                (false, _) if self.is_plain(level) && said != Change::Cured => said,
                (false, _) => Change::Unconfirmed,
            });
        for line in lines.iter_mut().filter(|line| line.change == Some(Change::Removed)) {
            line.limit = line.limit.filter(|_| self.is_plain(line.level()));
        }
        Comparison { lines, absences: known.absences, joined: known.joined, ..comparison }.trimmed()
    }

    /// The night's lines with known changes. `amend` gets each change with its level, and whether
    /// its line is a breach.
    fn lines_with(
        &self,
        changes: &[(Breach, Change)],
        amend: impl Fn(Level, bool, Change) -> Change,
    ) -> Vec<Line> {
        let mut lines = Vec::new();
        for level in [Level::Group, Level::Cell] {
            let of_level = changes.iter().filter(|(breach, _)| breach.level() == level);
            let mut said: HashMap<_, _> =
                of_level.clone().map(|(breach, change)| (breach.label(), *change)).collect();
            for (at, label) in self.labels(level).iter().enumerate() {
                let (said, alert) = (said.remove(&**label), self.alerts(level)[at]);
                if !is_raised(alert) && said.is_none() {
                    continue;
                }
                let change = said.map(|said| amend(level, is_raised(alert), said));
                lines.push(Line { change, ..self.line(level, at) });
            }
            let gone = of_level.filter(|(breach, _)| said.contains_key(breach.label()));
            lines.extend(gone.map(|(breach, _)| breach.removed()));
        }
        lines
    }

    fn compare_with(&self, before: Option<&Before>, older: &[Sighting]) -> Comparison {
        let last = before.map(|before| before.night.sighting(before.name));
        let sightings: Vec<_> = last.iter().chain(older).collect();
        let (counted, invited) = (self.counted(), self.invited());
        let missing: Vec<_> = sightings.iter().map(|it| it.counted.without(&counted)).collect();
        // One that has left the roster or the register will not count again, so none waits for it.
        let left: Vec<_> = missing.iter().map(|who| who.without(&invited)).collect();
        let mut open = vec![Vec::new(); sightings.len()];
        let members = LazyCell::new(|| self.members());
        let mut cures = vec![Vec::new(); sightings.len()];
        let terms = self.terms();
        let mut lines = Vec::new();
        for level in [Level::Group, Level::Cell] {
            let seen = || {
                let all = sightings.iter().enumerate();
                let all = all.flat_map(|(at, it)| it.breaches.iter().map(move |one| (at, one)));
                all.filter(|(_, breach)| breach.level() == level)
            };
            let mut old: HashMap<_, _> = seen().map(|seen| (seen.1.label(), seen)).collect();
            let unknown: HashSet<_> =
                before.iter().flat_map(|before| before.night.suppressed(level)).collect();
            for (at, (label, alert)) in
                self.labels(level).iter().zip(self.alerts(level)).enumerate()
            {
                let was = old.remove(&**label);
                let is_unknown_group = level == Level::Group && alert.is_none();
                if !is_raised(*alert) && was.is_none() && !is_unknown_group {
                    continue;
                }
                let line = self.line(level, at);
                let change = match (line.breach, was) {
                    (true, Some(_)) => Some(Change::Continuing),
                    (true, None) => {
                        before.filter(|_| !unknown.contains(&**label)).map(|_| Change::New)
                    }
                    (false, None) => alert.is_none().then_some(Change::Unconfirmed),
                    (false, Some((on, breach))) => {
                        if alert.is_none() || missing[on] != left[on] {
                            open[on].push(breach.clone());
                        }
                        let is_comparable =
                            sightings[on].terms[level as usize] == terms[level as usize];
                        Some(if alert.is_none() || !missing[on].is_empty() || !is_comparable {
                            Change::Unconfirmed
                        } else if line.limit > breach.limit {
                            Change::LimitRaised
                        } else if breach.cells.is_some_and(|cells| cells != members.digest(at)) {
                            Change::Regrouped
                        } else {
                            cures[on].push(lines.len() as u32);
                            Change::Cured
                        })
                    }
                };
                lines.push(Line { change, ..line });
            }
            let gone = seen().filter(|(_, breach)| old.contains_key(breach.label()));
            lines.extend(gone.map(|(_, breach)| breach.removed()));
        }
        let joined = last.as_ref().map(|last| counted.without(&last.counted)).unwrap_or_default();
        let cures = sightings.iter().map(|it| it.night.clone()).zip(cures);
        let cures = cures.filter(|(_, places)| !places.is_empty()).collect();
        let mut comparison = Comparison { lines, joined, cures, ..Comparison::default() };
        for (at, (who, breaches)) in missing.into_iter().zip(open).enumerate() {
            let night = sightings[at].night.clone();
            if !who.is_empty() && (at == 0 || !breaches.is_empty()) {
                comparison.absences.push(Absence { night: night.clone(), who });
            }
            if !breaches.is_empty() {
                let counted = sightings[at].counted.without(&left[at]);
                comparison.unconfirmed.push(Sighting {
                    night,
                    counted,
                    terms: sightings[at].terms,
                    breaches,
                });
            }
        }
        comparison
    }

    fn sighting(&self, name: &str) -> Sighting {
        let members = self.members();
        let mut breaches = Vec::new();
        for level in [Level::Group, Level::Cell] {
            for (at, _) in self.alerts(level).iter().enumerate().filter(|(_, it)| is_raised(**it)) {
                let Line { group, cell, limit, .. } = self.line(level, at);
                let cells = cell.is_none().then(|| members.digest(at));
                breaches.push(Breach { group, cell, limit, cells });
            }
        }
        Sighting { night: name.to_owned(), counted: self.counted(), terms: self.terms(), breaches }
    }

    fn members(&self) -> Members<'_> {
        let mut cells = Vec::from_iter(self.group_of.iter().copied().zip(0..));
        cells.sort_unstable();
        Members { labels: self.labels(Level::Cell), cells }
    }
}

/// Each group's cells.
struct Members<'a> {
    labels: &'a [String],
    /// The places of each cell's group and of itself, in order.
    cells: Vec<(u32, u32)>,
}

impl Members<'_> {
    /// The digest of the names of a group's cells. It does not depend on the order of the catalogue's rows.
    fn digest(&self, group: usize) -> Digest {
        let rest = &self.cells[self.cells.partition_point(|it| (it.0 as usize) < group)..];
        let own = rest.iter().take_while(|it| it.0 as usize == group);
        let mut sorted = Vec::from_iter(own.map(|it| &*self.labels[it.1 as usize]));
        sorted.sort_unstable();
        Digest::of("tidewater 1 a group's cells", &sorted)
    }
}

impl Breach {
    fn level(&self) -> Level {
        if self.cell.is_some() { Level::Cell } else { Level::Group }
    }

    fn label(&self) -> &str {
        self.cell.as_ref().unwrap_or(&self.group)
    }

    /// What is known of it once it has left the catalogue.
    fn removed(&self) -> Line {
        Line {
            group: self.group.clone(),
            cell: self.cell.clone(),
            breach: false,
            concentrated: None,
            change: Some(Change::Removed),
            limit: self.limit,
            own: None,
            net: Err(Hidden::NotDisclosed),
        }
    }
}
