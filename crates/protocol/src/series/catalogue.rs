//! The clearing job's tables, from a publisher's and the reviewed ones.
//!
//! No kind of change to the groups is safe: a new cell beside matched trades leaks as a moved one does, and
//! so does a group that loses all other cells. So reviewed cells and filers stay as they were reviewed,
//! and whatever is added is marked for the [guard](tidewater_program::reviews).

use super::publishing::Publishing;
use std::collections::{HashMap, HashSet};
use tidewater_program::{
    FILER_AXIS, Filer, Job,
    reviews::{GROUP_REVIEWED, REVIEWED, REVIEWED_FILERS},
};

pub(super) const GROUP_LIMIT: &str = "group_limit";

#[derive(Clone, Copy, PartialEq)]
struct Row<'a> {
    cell: &'a str,
    group: &'a str,
    limit: i128,
}

/// Tables of the right shape. The maps are only looked up, so their order decides nothing.
pub(super) struct Catalogue<'a> {
    rows: Vec<Row<'a>>,
    by_cell: HashMap<&'a str, Row<'a>>,
    group_limits: Option<HashMap<&'a str, i128>>,
    filers: Vec<Filer>,
}

impl<'a> Catalogue<'a> {
    /// Reads tables that may be a liar's.
    pub fn of(tables: &'a Job) -> Result<Self, String> {
        Self::read(tables).ok_or_else(|| "its tables are no catalogue and register".into())
    }

    fn read(tables: &'a Job) -> Option<Self> {
        let (cells, groups) = (tables.axes.get("cell")?, tables.axes.get("group")?);
        let sizes = |values: &'a Vec<i128>, len| {
            (values.len() == len && values.iter().all(|value| *value >= 0)).then_some(values)
        };
        let group_of = tables.maps.get("group_of").filter(|it| it.len() == cells.len())?;
        let limits = sizes(tables.params.get("limit")?, cells.len())?;
        let rows = cells.iter().zip(group_of).zip(limits).map(|((cell, at), limit)| {
            Some(Row { cell, group: groups.get(*at as usize)?, limit: *limit })
        });
        let rows: Vec<_> = rows.collect::<Option<_>>()?;
        let by_cell = HashMap::from_iter(rows.iter().map(|row| (row.cell, *row)));
        let group_limits = match tables.params.get(GROUP_LIMIT) {
            Some(limits) => {
                let limits = sizes(limits, groups.len())?.iter().copied();
                Some(groups.iter().map(String::as_str).zip(limits).collect())
            }
            None => None,
        };
        let labels = tables.axes.get(FILER_AXIS).into_iter().flatten();
        let filers = labels.map(|label| Filer::from_label(label)).collect::<Option<_>>()?;
        (by_cell.len() == rows.len()).then_some(Self { rows, by_cell, group_limits, filers })
    }

    fn group_limit(&self, group: &str) -> Option<i128> {
        self.group_limits.as_ref()?.get(group).copied()
    }

    /// The groups whose limit is the sum of their cells', as it is where the file leaves it blank.
    fn summed_groups(&self) -> HashSet<&'a str> {
        let sums = sums(&self.rows).into_iter();
        sums.filter(|(group, sum)| self.group_limit(group) == Some(*sum)).map(|it| it.0).collect()
    }

    /// Its rows whose cells the other lacks.
    fn beyond(&self, other: &Self) -> impl Iterator<Item = &Row<'a>> {
        self.rows.iter().filter(|row| !other.by_cell.contains_key(row.cell))
    }

    /// Its filers that share neither a name nor a key with any of the other's.
    fn filers_beyond(&self, other: &Self) -> impl Iterator<Item = &Filer> {
        let names = HashSet::<_>::from_iter(other.filers.iter().map(|it| &it.name));
        let keys = HashSet::<_>::from_iter(other.filers.iter().map(|it| it.key));
        self.filers.iter().filter(move |it| !names.contains(&it.name) && !keys.contains(&it.key))
    }

    /// How many groups have a limit in both, and not the same.
    fn other_group_limits(&self, other: &Self) -> usize {
        let limits = self.group_limits.iter().flatten();
        limits.filter(|(group, own)| other.group_limit(group).is_some_and(|it| it != **own)).count()
    }
}

/// The sum of the limits in each group.
fn sums<'a>(rows: &[Row<'a>]) -> HashMap<&'a str, i128> {
    let mut sums = HashMap::<_, i128>::new();
    for row in rows {
        let sum = sums.entry(row.group).or_default();
        *sum = sum.saturating_add(row.limit);
    }
    sums
}

/// The limits of these groups of merged rows. A publication's sums are over its own groups, in which
/// reviewed cells may have moved, so they are taken again.
fn group_limits<'a>(
    by: &Publishing,
    [published, reviewed]: [&Catalogue<'a>; 2],
    rows: &[Row<'a>],
    groups: &[String],
) -> Vec<i128> {
    let (sums, [are_sums, were_sums]) =
        (sums(rows), [published, reviewed].map(Catalogue::summed_groups));
    let limit = |group: &str| match (reviewed.group_limit(group), published.group_limit(group)) {
        (Some(old), _) if !by.allows("limits") => old,
        (Some(old), new) if !were_sums.contains(group) => new.unwrap_or(old),
        (_, Some(new)) if !are_sums.contains(group) => new,
        _ => sums[group],
    };
    groups.iter().map(|group| limit(group)).collect()
}

/// The reviewed tables, with what the publisher may change or add. Reviewed rows come first, in their order.
pub(super) fn merge<'a>(
    by: &Publishing,
    published: &Catalogue<'a>,
    reviewed: &Catalogue<'a>,
) -> Job {
    let limits = if by.allows("limits") { published } else { reviewed };
    let kept = reviewed.rows.iter().map(|row| Row {
        limit: limits.by_cell.get(row.cell).map_or(row.limit, |it| it.limit),
        ..*row
    });
    let added = published.beyond(reviewed).copied().filter(|_| by.allows("cells"));
    let rows = Vec::from_iter(kept.chain(added));

    let (mut places, mut group_of) = (HashMap::new(), Vec::new());
    let (mut groups, mut group_reviewed) = (Vec::new(), Vec::new());
    for (at, Row { group, .. }) in rows.iter().enumerate() {
        let place = *places.entry(group).or_insert_with(|| {
            groups.push(group.to_string());
            group_reviewed.push(1);
            groups.len() - 1
        });
        group_reviewed[place] &= i128::from(at < reviewed.rows.len());
        group_of.push(place as u32);
    }
    let cells = rows.iter().map(|row| row.cell.to_owned()).collect();
    let mut job = Job {
        axes: [("cell".into(), cells), ("group".into(), groups)].into(),
        maps: [("group_of".into(), group_of)].into(),
        params: [("limit".into(), rows.iter().map(|row| row.limit).collect())].into(),
        ..Job::default()
    };
    if reviewed.group_limits.is_some() {
        let limits = group_limits(by, [published, reviewed], &rows, &job.axes["group"]);
        job.params.insert(GROUP_LIMIT.into(), limits);
    } else if !by.allows("limits") {
        // A group has the sum of its cells' limits, which a new cell must not raise.
        let (old, new) = (sums(&reviewed.rows), sums(&rows));
        if old.iter().any(|(group, sum)| new[group] != *sum) {
            let limit = |group: &String| *old.get(&**group).unwrap_or(&new[&**group]);
            job.params.insert(GROUP_LIMIT.into(), job.axes["group"].iter().map(limit).collect());
        }
    }
    if by.allows("cells") {
        let cells = (0..rows.len()).map(|at| i128::from(at < reviewed.rows.len())).collect();
        job.params.extend([(REVIEWED.into(), cells), (GROUP_REVIEWED.into(), group_reviewed)]);
    }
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
    let has_other_limit =
        |row: &Row| reviewed.by_cell.get(row.cell).is_some_and(|it| it.limit != row.limit);
    let limits = published.rows.iter().filter(|row| has_other_limit(row)).count();
    let cells = published.beyond(reviewed).count();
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
    let changed = new.rows.iter().filter(|row| old.by_cell.get(row.cell) != Some(row)).count();
    let changes = changed + old.beyond(new).count() + new.other_group_limits(old);
    by.ration(changes, "changes to last night's", old.rows.len())?;
    // Otherwise the job would grow by its share every night, without end.
    by.ration(cells, "cells beyond the reviewed", reviewed.rows.len())?;
    by.ration(filers, "filers beyond the reviewed", reviewed.filers.len())
}
