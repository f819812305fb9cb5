//! A job's public data: as files again, and against another job's.

use crate::{
    Field, Grid,
    job::{columns, map_columns},
    labels_of,
    register::Register,
    to_csv,
};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use similar::{ChangeTag, TextDiff};
use std::{borrow::Cow, time::Duration};
use tidewater_program::{Declarations, Job, MEMBER_AXES, READER_AXIS, declarations, members_of};
use utoipa::ToSchema;

/// How many cases of each kind of difference are named.
const EXAMPLES: usize = 10;

/// One kind of difference between two sessions' terms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    /// What differs, such as `cell added` or `limit changed`.
    pub what: String,
    /// In how many cases.
    pub count: u64,
    /// The first ten of them.
    pub examples: Vec<String>,
}

/// A job whose program compiles.
struct Data<'a> {
    job: &'a Job,
    declared: Declarations,
    banks: &'a [String],
}

/// A map or a parameter.
struct Array<'a> {
    name: &'a str,
    /// The array's axes, then the column of its values.
    header: Vec<&'a str>,
    values: Values<'a>,
}

enum Values<'a> {
    Labels(&'a [u32], Cow<'a, [String]>),
    Numbers(&'a [i128], u32),
}

impl<'a> Data<'a> {
    fn new(job: &'a Job, banks: &'a [String]) -> Self {
        let declared = declarations(&job.source).unwrap_or_default();
        Self { job, banks: members_of(job, &declared).unwrap_or(banks), declared }
    }

    /// The declared axes that have labels.
    fn listed_axes(&self) -> impl Iterator<Item = &str> {
        self.declared.axes.iter().filter(|axis| axis.len.is_none()).map(|axis| &*axis.name)
    }

    fn labels(&self, axis: &str) -> Cow<'_, [String]> {
        labels_of(self.job, &self.declared, self.banks, axis)
    }

    fn table<'b>(&'b self, axes: Vec<&'b str>, is_clearing: bool) -> ArrayTable<'b> {
        let name = match &axes[..] {
            [] => "parameters".into(),
            ["cell"] if is_clearing => "catalogue".into(),
            _ => axes.join("-"),
        };
        let labels = axes.iter().map(|axis| self.labels(axis)).collect();
        ArrayTable { name, labels, axes, arrays: Vec::new() }
    }

    fn arrays(&self) -> Vec<Array<'_>> {
        let maps = self.declared.maps.iter().filter_map(|map| {
            let values = Values::Labels(self.job.maps.get(&map.name)?, self.labels(&map.to));
            Some(Array { name: &map.name, header: map_columns(map, &self.declared).into(), values })
        });
        let params = self.declared.params.iter().filter_map(|param| {
            let values = Values::Numbers(self.job.params.get(&param.name)?, param.scale);
            Some(Array { name: &param.name, header: columns(param), values })
        });
        maps.chain(params).collect()
    }
}

impl Array<'_> {
    fn axes(&self) -> &[&str] {
        &self.header[..self.header.len() - 1]
    }

    fn column(&self) -> &str {
        self.header[self.header.len() - 1]
    }

    fn get(&self, at: usize) -> Field<'_> {
        let field = match &self.values {
            Values::Labels(places, labels) => {
                places.get(at).and_then(|at| labels.get(*at as usize)).map(|l| Field::Text(l))
            }
            Values::Numbers(values, scale) => values.get(at).map(|v| Field::Number(*v, *scale)),
        };
        field.unwrap_or(Field::Blank)
    }
}

/// The place along each axis of a flat position, with the last axis running fastest.
fn places<'a>(at: usize, axes: &'a [Cow<[String]>]) -> impl Iterator<Item = usize> + 'a {
    let stride = |axis: usize| axes[axis + 1..].iter().map(|l| l.len()).product::<usize>();
    (0..axes.len()).map(move |axis| at / stride(axis) % axes[axis].len())
}

/// How `new` differs from `old`. Entries are matched by their labels. Only equal jobs have no
/// difference. Both must compile.
pub fn differences(old: &Job, new: &Job, banks: &[String]) -> Vec<Difference> {
    let old = Data::new(old, banks);
    let new = Data::new(new, banks);
    let mut found = Differences::default();
    // Past the timeout it lists more lines than it must, and never fewer.
    let lines = TextDiff::configure()
        .timeout(Duration::from_secs(5))
        .diff_lines(&old.job.source, &new.job.source);
    for (what, tag) in [("removed", ChangeTag::Delete), ("added", ChangeTag::Insert)] {
        let changed = lines.iter_all_changes().filter(|it| it.tag() == tag);
        found.add(format!("program line {what}"), changed, |it| {
            it.value().trim_end_matches('\n').into()
        });
    }
    let mut origins = HashMap::default();
    let members = found.axis(MEMBER_AXES[0], old.banks, new.banks);
    origins.extend(MEMBER_AXES.map(|axis| (axis, members.clone())));
    for axis in new.listed_axes() {
        let was_listed = old.listed_axes().any(|own| own == axis);
        let earlier = if was_listed { old.labels(axis) } else { Cow::default() };
        origins.insert(axis, found.axis(axis, &earlier, &new.labels(axis)));
    }
    let [were, are] = [old.job, new.job].map(|job| job.axes.get(READER_AXIS).cloned());
    origins.insert(
        READER_AXIS,
        found.axis("reader", &were.unwrap_or_default(), &are.unwrap_or_default()),
    );
    // Only a job of an earlier release has these.
    let is_spare = |axis: &str| !MEMBER_AXES.contains(&axis) && !origins.contains_key(axis);
    for (axis, labels) in new.job.axes.iter().filter(|(axis, _)| is_spare(axis)) {
        found.axis(axis, old.job.axes.get(axis).map_or(&[], Vec::as_slice), labels);
    }
    let earlier = old.arrays();
    for array in new.arrays() {
        let is_same = |other: &&Array| other.name == array.name && other.header == array.header;
        let Some(before) = earlier.iter().find(is_same) else { continue };
        let axes: Vec<_> = array.axes().iter().map(|axis| new.labels(axis)).collect();
        let maps: Vec<_> =
            array.axes().iter().map(|a| (origins.get(a), old.labels(a).len())).collect();
        // The entry's flat position in the old job, if that has all its labels. An axis that the
        // job does not list keeps its places.
        let origin = |at| {
            places(at, &axes).zip(&maps).try_fold(0, |outer, (place, (map, old_len))| {
                let old_place = map.map_or(Some(place), |map| map[place])?;
                (old_place < *old_len).then_some(outer * old_len + old_place)
            })
        };
        let pairs =
            (0..axes.iter().map(|l| l.len()).product()).filter_map(|at| Some((origin(at)?, at)));
        let changed = pairs.filter(|(was, at)| before.get(*was) != array.get(*at));
        found.add(format!("{} changed", array.column()), changed, |(was, at)| {
            let key: Vec<_> =
                places(at, &axes).zip(&axes).map(|(at, labels)| &*labels[at]).collect();
            format!("{}: {} to {}", key.join(", "), spell(before.get(was)), spell(array.get(at)))
        });
    }
    if found.0.is_empty() && old.job != new.job {
        found.add("other entries of the job changed".into(), 0..1, |_| String::new());
    }
    found.0
}

fn spell(field: Field) -> String {
    field.spell(&mut String::new()).unwrap_or_default().into()
}

#[derive(Default)]
struct Differences(Vec<Difference>);

impl Differences {
    fn add<T>(
        &mut self,
        what: String,
        mut cases: impl Iterator<Item = T>,
        spell: impl Fn(T) -> String,
    ) {
        let mut examples: Vec<_> = cases.by_ref().take(EXAMPLES).map(spell).collect();
        let count = (examples.len() + cases.count()) as u64;
        examples.retain(|example| !example.is_empty());
        self.0.extend((count > 0).then_some(Difference { what, count, examples }));
    }

    /// Compares an axis's labels, and gives each new one's old place.
    fn axis(&mut self, axis: &str, old: &[String], new: &[String]) -> Vec<Option<usize>> {
        if old == new {
            return (0..new.len()).map(Some).collect();
        }
        // Labels are mostly added at the end, so those before the first difference need no index.
        let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let places: HashMap<_, _> = old.iter().zip(0..).skip(same).collect();
        let rest = new[same..].iter().map(|label| places.get(label).copied());
        let origins: Vec<_> = (0..same).map(Some).chain(rest).collect();
        let mut stays = vec![false; old.len()];
        origins.iter().flatten().for_each(|place: &usize| stays[*place] = true);
        let added = new.iter().zip(&origins).filter(|(_, origin)| origin.is_none());
        self.add(format!("{axis} added"), added, |(label, _)| label.clone());
        let removed = old.iter().zip(stays).filter(|(_, stays)| !stays);
        self.add(format!("{axis} removed"), removed, |(label, _)| label.clone());
        if !origins.iter().flatten().is_sorted() {
            self.add(format!("{axis} order changed"), 0..1, |_| String::new());
        }
        origins
    }
}

/// The arrays over the same axes, as one table.
struct ArrayTable<'a> {
    name: String,
    axes: Vec<&'a str>,
    labels: Vec<Cow<'a, [String]>>,
    /// Each column, and the map through which its array is looked up if it is a coarser one.
    arrays: Vec<(&'a Array<'a>, Option<&'a [u32]>)>,
}

impl Grid for ArrayTable<'_> {
    fn name(&self) -> &str {
        &self.name
    }

    fn header(&self) -> Vec<&str> {
        self.axes
            .iter()
            .copied()
            .chain(self.arrays.iter().map(|(array, _)| array.column()))
            .collect()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        let mut row = Vec::new();
        for at in 0..self.labels.iter().map(|labels| labels.len()).product() {
            row.clear();
            row.extend(
                places(at, &self.labels).zip(&self.labels).map(|(at, l)| Field::Text(&l[at])),
            );
            for (array, map) in &self.arrays {
                row.push(array.get(map.map_or(at, |map| map[at] as usize)));
            }
            visit(&row);
        }
    }
}

/// A job's program and tables, by file name. The clearing job's one table is `catalogue.csv`.
pub fn job_files(job: &Job, banks: &[String]) -> Vec<(String, Vec<u8>)> {
    let data = Data::new(job, banks);
    let arrays = data.arrays();
    let is_clearing = crate::is_clearing(&data.declared);
    let mut tables: Vec<ArrayTable> = Vec::new();
    let table = |axes| data.table(axes, is_clearing);
    for array in &arrays {
        let by_cell = job.maps.get("group_of").filter(|_| is_clearing && array.axes() == ["group"]);
        let axes = if by_cell.is_some() { &["cell"][..] } else { array.axes() };
        let place = tables.iter().position(|table| table.axes == axes).unwrap_or_else(|| {
            tables.push(table(axes.to_vec()));
            tables.len() - 1
        });
        tables[place].arrays.push((array, by_cell.map(Vec::as_slice)));
    }
    for axis in data.listed_axes().filter(|axis| !data.declared.is_register(axis)) {
        let is_target = data.declared.maps.iter().any(|map| map.to == axis);
        if !is_target && !tables.iter().any(|table| table.header().contains(&axis)) {
            tables.push(table(vec![axis]));
        }
    }
    let tables = tables.iter().map(|table| (format!("{}.csv", table.name), to_csv(table)));
    let register = (!data.declared.filer_inputs.is_empty())
        .then(|| ("register.csv".into(), to_csv(&Register::of(job))));
    let readers = Some(crate::ReaderList::of(job)).filter(|list| !list.0.is_empty());
    let readers = readers.map(|list| ("readers.csv".into(), to_csv(&list)));
    let program = ("program.tw".into(), job.source.clone().into());
    [program].into_iter().chain(tables).chain(register).chain(readers).collect()
}
