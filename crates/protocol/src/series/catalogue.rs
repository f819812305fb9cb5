//! The clearing job's tables, from a publisher's and the reviewed ones.
//!
//! No kind of change to the groups is safe: a new cell beside matched trades leaks as a moved one does, and
//! so does a group that loses all other cells. So reviewed cells and filers stay as they were reviewed,
//! and whatever is added is marked for the [guard](tidewater_program::reviews).

use super::publishing::Publishing;
use crate::require;
use foldhash::{HashMap, HashMapExt, HashSet};
use tidewater_program::{
    FILER_AXIS, Filer, Job, are_distinct,
    reviews::{GROUP_REVIEWED, REVIEWED, REVIEWED_FILERS},
};

pub(super) const GROUP_LIMIT: &str = "group_limit";
const NO_CATALOGUE: &str = "its tables are no catalogue and register";

#[derive(Clone, Copy, PartialEq)]
struct CatalogueRow<'a> {
    cell: &'a str,
    group: &'a str,
    limit: i128,
}

/// Tables of the right shape. The maps are only looked up, so their order decides nothing.
pub(super) struct Catalogue<'a> {
    cells: &'a [String],
    groups: &'a [String],
    group_of: &'a [u32],
    limits: &'a [i128],
    group_limits: Option<HashMap<&'a str, i128>>,
    filers: Vec<Filer>,
}

impl<'a> Catalogue<'a> {
    /// Reads tables that may be a liar's.
    pub fn of(tables: &'a Job) -> Result<Self, String> {
        let catalogue = Self::read(tables).filter(|catalogue| are_distinct(catalogue.cells));
        catalogue.ok_or_else(|| NO_CATALOGUE.into())
    }

    /// Reads tables that [`merge`] has made or taken, and so have no cell twice.
    pub fn of_merged(tables: &'a Job) -> Result<Self, String> {
        Self::read(tables).ok_or_else(|| NO_CATALOGUE.into())
    }

    fn read(tables: &'a Job) -> Option<Self> {
        let (cells, groups) = (tables.axes.get("cell")?, tables.axes.get("group")?);
        let sizes = |values: &'a Vec<i128>, len| {
            (values.len() == len && values.iter().all(|value| *value >= 0)).then_some(values)
        };
        let group_of = tables.maps.get("group_of").filter(|it| it.len() == cells.len())?;
        let limits = sizes(tables.params.get("limit")?, cells.len())?;
        require(group_of.iter().all(|at| (*at as usize) < groups.len()))?;
        let group_limits = match tables.params.get(GROUP_LIMIT) {
            Some(limits) => {
                let limits = sizes(limits, groups.len())?.iter().copied();
                Some(groups.iter().map(String::as_str).zip(limits).collect())
            }
            None => None,
        };
        let labels = tables.axes.get(FILER_AXIS).into_iter().flatten();
        let filers = labels.map(|label| Filer::from_label(label)).collect::<Option<_>>()?;
        Some(Self { cells, groups, group_of, limits, group_limits, filers })
    }

    fn row(&self, at: usize) -> CatalogueRow<'a> {
        let group = &self.groups[self.group_of[at] as usize];
        CatalogueRow { cell: &self.cells[at], group, limit: self.limits[at] }
    }

    fn rows(&self) -> impl Iterator<Item = CatalogueRow<'a>> {
        (0..self.cells.len()).map(|at| self.row(at))
    }

    /// For each of its cells, that cell's place in the other. Two days' tables have nearly the same order, so
    /// the place after the last one is tried first, and only the cells after the first difference are indexed.
    fn places_in(&self, other: &Self) -> impl Iterator<Item = Option<usize>> {
        let (mut next, mut places) = (0, None);
        self.cells.iter().map(move |cell| {
            if other.cells.get(next) != Some(cell) {
                let rest = other.cells.iter().map(String::as_str).zip(0u32..).skip(next);
                next =
                    *places.get_or_insert_with(|| HashMap::from_iter(rest)).get(&**cell)? as usize;
            }
            next += 1;
            Some(next - 1)
        })
    }

    /// Each of its rows, with the other's for the same cell.
    fn beside(
        &self,
        other: &Self,
    ) -> impl Iterator<Item = (CatalogueRow<'a>, Option<CatalogueRow<'a>>)> {
        self.rows().zip(self.places_in(other).map(|at| Some(other.row(at?))))
    }

    fn group_limit(&self, group: &str) -> Option<i128> {
        self.group_limits.as_ref()?.get(group).copied()
    }

    /// The groups whose limit is the sum of their cells', as it is where the file leaves it blank.
    fn summed_groups(&self) -> HashSet<&'a str> {
        let sums = self.group_limits.iter().flat_map(|_| sums(self.rows()));
        sums.filter(|(group, sum)| self.group_limit(group) == Some(*sum)).map(|it| it.0).collect()
    }

    /// The places of its cells that the other lacks.
    fn beyond(&self, other: &Self) -> impl Iterator<Item = usize> {
        self.places_in(other).enumerate().filter(|(_, there)| there.is_none()).map(|(at, _)| at)
    }

    /// Its filers that share neither a name nor a key with any of the other's.
    fn filers_beyond(&self, other: &Self) -> impl Iterator<Item = &Filer> {
        let names = HashSet::from_iter(other.filers.iter().map(|it| &it.name));
        let keys = HashSet::from_iter(other.filers.iter().map(|it| it.key));
        self.filers.iter().filter(move |it| !names.contains(&it.name) && !keys.contains(&it.key))
    }

    /// How many groups have a limit in both, and not the same.
    fn other_group_limits(&self, other: &Self) -> usize {
        let limits = self.group_limits.iter().flatten();
        limits.filter(|(group, own)| other.group_limit(group).is_some_and(|it| it != **own)).count()
    }
}

/// The sum of the limits in each group.
fn sums<'a>(rows: impl Iterator<Item = CatalogueRow<'a>>) -> HashMap<&'a str, i128> {
    let mut sums = HashMap::<_, i128>::new();
    for row in rows {
        let sum = sums.entry(row.group).or_default();
        *sum = sum.saturating_add(row.limit);
    }
    sums
}

/// The limits of these merged groups, whose cells' limits have these sums. A publication's sums are over its own
/// groups, in which reviewed cells may have moved.
fn group_limits<'a>(
    by: &Publishing,
    [published, reviewed]: [&Catalogue<'a>; 2],
    groups: &[&str],
    sums: &[i128],
) -> Vec<i128> {
    let [are_sums, were_sums] = [published, reviewed].map(Catalogue::summed_groups);
    let limit = |(&group, &sum): (&&str, &i128)| match (
        reviewed.group_limit(group),
        published.group_limit(group),
    ) {
        (Some(old), _) if !by.allows("limits") => old,
        (Some(old), new) if !were_sums.contains(group) => new.unwrap_or(old),
        (_, Some(new)) if !are_sums.contains(group) => new,
        _ => sum,
    };
    groups.iter().zip(sums).map(limit).collect()
}

/// Rows of several catalogues. Groups go by name, in the order of their first cells.
#[derive(Default)]
struct Merged<'a> {
    cells: Vec<String>,
    group_of: Vec<u32>,
    limits: Vec<i128>,
    groups: Vec<&'a str>,
    /// The sum of the limits in each group.
    sums: Vec<i128>,
    places: HashMap<&'a str, u32>,
}

impl<'a> Merged<'a> {
    fn with_room_for(from: &Catalogue) -> Self {
        Self {
            cells: Vec::with_capacity(from.cells.len()),
            places: HashMap::with_capacity(from.groups.len()),
            ..Self::default()
        }
    }

    /// Adds a catalogue's cells at these places, with these limits.
    fn add(&mut self, from: &Catalogue<'a>, cells: impl Iterator<Item = (usize, i128)>) {
        // Each of its groups is looked up by name only once.
        let mut known = vec![None; from.groups.len()];
        for (at, limit) in cells {
            let own = from.group_of[at] as usize;
            let group = *known[own].get_or_insert_with(|| self.place_of(&from.groups[own]));
            self.cells.push(from.cells[at].clone());
            self.group_of.push(group);
            self.limits.push(limit);
            self.sums[group as usize] = self.sums[group as usize].saturating_add(limit);
        }
    }

    fn place_of(&mut self, group: &'a str) -> u32 {
        *self.places.entry(group).or_insert_with(|| {
            self.groups.push(group);
            self.sums.push(0);
            self.groups.len() as u32 - 1
        })
    }
}

/// The reviewed tables, with what the publisher may change or add. Reviewed rows come first, in their order.
pub(super) fn merge<'a>(
    by: &Publishing,
    published: &Catalogue<'a>,
    reviewed: &Catalogue<'a>,
) -> Job {
    let mut merged = Merged::with_room_for(reviewed);
    let source = if by.allows("limits") { published } else { reviewed };
    let limit = |(at, there): (usize, Option<usize>)| {
        (at, there.map_or(reviewed.limits[at], |there| source.limits[there]))
    };
    merged.add(reviewed, reviewed.places_in(source).enumerate().map(limit));
    // The sums of the groups that have reviewed cells, before any cell is added.
    let (old_cells, old_sums) = (merged.cells.len(), merged.sums.clone());
    if by.allows("cells") {
        merged.add(published, published.beyond(reviewed).map(|at| (at, published.limits[at])));
    }
    let Merged { cells, group_of, limits, groups, mut sums, .. } = merged;

    let mut job = Job::default();
    if reviewed.group_limits.is_some() {
        job.params
            .insert(GROUP_LIMIT.into(), group_limits(by, [published, reviewed], &groups, &sums));
    } else if !by.allows("limits") && !sums.starts_with(&old_sums) {
        // A group has the sum of its cells' limits, which a new cell must not raise.
        sums[..old_sums.len()].copy_from_slice(&old_sums);
        job.params.insert(GROUP_LIMIT.into(), sums);
    }
    if by.allows("cells") {
        let mut group_reviewed = vec![1; groups.len()];
        group_of[old_cells..].iter().for_each(|group| group_reviewed[*group as usize] = 0);
        let cells = (0..cells.len()).map(|at| i128::from(at < old_cells)).collect();
        job.params.extend([(REVIEWED.into(), cells), (GROUP_REVIEWED.into(), group_reviewed)]);
    }
    job.axes =
        [("cell".into(), cells), ("group".into(), groups.into_iter().map(String::from).collect())]
            .into();
    job.maps.insert("group_of".into(), group_of);
    job.params.insert("limit".into(), limits);
    if !reviewed.filers.is_empty() {
        let added = published.filers_beyond(reviewed).filter(|_| by.allows("filers"));
        let register = reviewed.filers.iter().chain(added).map(Filer::to_string);
        job.axes.insert(FILER_AXIS.into(), register.collect());
        if by.allows("filers") {
            job.params.insert(REVIEWED_FILERS.into(), vec![reviewed.filers.len() as i128]);
        }
    }
    job
}

/// Why published tables need a review, if they do. `old` and `new` are what [`merge`] makes of the last
/// night's publication and of this one.
pub(super) fn measure<'a>(
    by: &Publishing,
    [published, reviewed]: [&Catalogue<'a>; 2],
    [old, new]: [&Catalogue<'a>; 2],
) -> Result<(), String> {
    if published.group_limits.is_some() != reviewed.group_limits.is_some() {
        return Err("it adds or drops the column group_limit".into());
    }
    if reviewed.filers.is_empty() && !published.filers.is_empty() {
        return Err("it has the first register".into());
    }
    let (mut limits, mut cells) = (0, 0);
    for (row, old) in published.beside(reviewed) {
        limits += usize::from(old.is_some_and(|old| old.limit != row.limit));
        cells += usize::from(old.is_none());
    }
    let filers = published.filers_beyond(reviewed).count();
    for (what, how, count) in [
        ("limits", "changed", limits + published.other_group_limits(reviewed)),
        ("cells", "new", cells),
        ("filers", "new", filers),
    ] {
        if count > 0 && !by.allows(what) {
            return Err(format!("it has {how} {what} ({count}), which --allow does not name"));
        }
    }
    // Tables do not say whether such a limit was stated or left blank.
    let [were_sums, are_sums, stay_sums] = [reviewed, published, new].map(Catalogue::summed_groups);
    let is_unclear = |group: &&&str| {
        let limits = reviewed.group_limit(group).zip(published.group_limit(group));
        !were_sums.contains(*group) && limits.is_some_and(|(old, new)| old != new)
    };
    if let Some(group) = are_sums.difference(&stay_sums).filter(is_unclear).min() {
        return Err(format!(
            "it changes the cells of {group:.64?}, and gives it a limit that may be their sum"
        ));
    }
    let (mut changed, mut gone) = (0, old.cells.len());
    for (row, before) in new.beside(old) {
        changed += usize::from(Some(row) != before);
        gone -= usize::from(before.is_some());
    }
    let changes = changed + gone + new.other_group_limits(old);
    by.ration(changes, "changes to last night's", old.cells.len())?;
    // Otherwise the job would grow by its share every night, without end.
    by.ration(cells, "cells beyond the reviewed", reviewed.cells.len())?;
    by.ration(filers, "filers beyond the reviewed", reviewed.filers.len())
}
