//! What tables mean. Their values are bare numbers by position, so only a program's declarations say that.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use tidewater_program::{Declarations, Job, MEMBER_AXES};
use unicode_normalization::UnicodeNormalization;

/// The declarations of a program's maps and parameters, one on each line. Tables carry those that read them.
pub(super) fn shape(declared: &Declarations) -> String {
    let axis = |name: &String| match fixed_len(declared, name) {
        Some(len) => format!("{name} = {len}"),
        None => name.clone(),
    };
    let maps = declared.maps.iter();
    let maps = maps.map(|it| format!("map {}: {} -> {}\n", it.name, axis(&it.from), axis(&it.to)));
    let params = declared.params.iter().map(|it| {
        let axes = Vec::from_iter(it.axes.iter().map(axis)).join(", ");
        let kind = if it.scale == 0 { "integer".into() } else { format!("decimal({})", it.scale) };
        format!("param {}[{axes}]: {kind}\n", it.name)
    });
    BTreeSet::from_iter(maps.chain(params)).into_iter().collect()
}

/// Refuses tables that were read by other declarations than these.
pub(super) fn check(tables: &Job, declared: &Declarations) -> Result<(), String> {
    let (own, wanted) = (&tables.source, &shape(declared));
    if own == wanted {
        return Ok(());
    }
    if own.is_empty() {
        let cause = "its tables do not say which program has read them; give them again with \
                     --program, a higher revision, and version 0.5.0 or later";
        return Err(cause.into());
    }
    let mut lacking = BTreeSet::from_iter(wanted.lines());
    own.lines().for_each(|line| _ = lacking.remove(line));
    let how = lacking.first().map_or("with more tables".into(), |line| format!("without `{line}`"));
    Err(format!("its tables were read by a program {how}; give them again with the banks' program"))
}

/// A new label that is a reviewed one's text in another Unicode form. Books that spell it so would move to it.
pub(super) fn respelled<'a>(reviewed: &Job, new: &'a Job) -> Option<&'a String> {
    new.axes.iter().find_map(|(axis, labels)| {
        let known =
            HashSet::<_>::from_iter(reviewed.axes.get(axis)?.iter().filter(|it| !it.is_ascii()));
        let texts = HashSet::<String>::from_iter(known.iter().map(|it| it.nfc().collect()));
        let mut added = labels.iter().filter(|it| !it.is_ascii() && !known.contains(it));
        added.find(|it| texts.contains(&String::from_iter(it.nfc())))
    })
}

fn fixed_len(declared: &Declarations, axis: &str) -> Option<usize> {
    declared.axes.iter().find(|it| it.name == axis)?.len
}

/// A table that differs.
pub(super) struct ChangedTable<'a> {
    pub name: &'a str,
    /// In how many entries.
    pub count: usize,
    /// Its old and its new length.
    pub lens: [usize; 2],
}

/// One axis of two jobs.
enum Axis {
    /// It has no labels, or the same in both.
    Same(usize),
    /// Its old length, and the old place of each label that it has now.
    Other(usize, Vec<Option<usize>>),
}

impl Axis {
    fn of(name: &str, jobs: [&Job; 2], declared: &Declarations) -> Self {
        let mut name = name;
        for twin in declared.axes.iter().rev() {
            name = twin.like.as_deref().filter(|_| twin.name == name).unwrap_or(name);
        }
        let name = if MEMBER_AXES.contains(&name) { MEMBER_AXES[0] } else { name };
        let labels = jobs.map(|job| job.axes.get(name).map_or(&[][..], Vec::as_slice));
        fixed_len(declared, name).map_or_else(|| Self::between(labels), Self::Same)
    }

    fn between([old, new]: [&[String]; 2]) -> Self {
        if old == new {
            return Self::Same(new.len());
        }
        let mut places = HashMap::<_, _>::from_iter(old.iter().zip(0..));
        Self::Other(old.len(), new.iter().map(|label| places.remove(label)).collect())
    }

    fn lens(&self) -> [usize; 2] {
        match self {
            Self::Same(len) => [*len; 2],
            Self::Other(old, places) => [*old, places.len()],
        }
    }

    fn origin(&self, at: usize) -> Option<usize> {
        match self {
            Self::Same(_) => Some(at),
            Self::Other(_, places) => *places.get(at)?,
        }
    }

    /// How many labels both have, and in the same place among those.
    fn unmoved(&self) -> usize {
        let places = Vec::from_iter((0..self.lens()[1]).filter_map(|at| self.origin(at)));
        places
            .iter()
            .zip(BTreeSet::from_iter(&places))
            .filter(|(own, sorted)| own == sorted)
            .count()
    }
}

/// The old place of the entry with the same labels, in an array over these axes.
fn origin(mut at: usize, axes: &[Axis]) -> Option<usize> {
    let (mut place, mut stride) = (0usize, 1usize);
    for axis in axes.iter().rev() {
        let [old, new] = axis.lens();
        place = place.checked_add(axis.origin(at.checked_rem(new)?)?.checked_mul(stride)?)?;
        (at, stride) = (at / new, stride.checked_mul(old)?);
    }
    (at == 0).then_some(place)
}

/// Each table that differs. Entries are compared by their labels, and the new tables may be a liar's.
pub(super) fn changes<'a>(jobs: [&'a Job; 2], declared: &Declarations) -> Vec<ChangedTable<'a>> {
    /// `same` counts the entries of one table that both have alike.
    fn of<'a, T>(
        tables: [&'a BTreeMap<String, Vec<T>>; 2],
        same: impl Fn(&str, [&[T]; 2]) -> usize,
    ) -> impl Iterator<Item = ChangedTable<'a>> {
        let names = BTreeSet::from_iter(tables.into_iter().flat_map(|it| it.keys()));
        names.into_iter().filter_map(move |name| {
            let both = tables.map(|all| all.get(name).map_or(&[][..], Vec::as_slice));
            let lens = both.map(<[T]>::len);
            let count = lens[0].max(lens[1]) - same(name, both);
            let is_in_both = tables.iter().all(|all| all.contains_key(name));
            (count > 0 || !is_in_both).then_some(ChangedTable { name, count, lens })
        })
    }
    let axis = |name: &String| Axis::of(name, jobs, declared);
    let axes = of(jobs.map(|it| &it.axes), |_, labels| Axis::between(labels).unmoved());
    let maps = of(jobs.map(|it| &it.maps), |name, [old, new]| {
        let Some(map) = declared.maps.iter().find(|it| it.name == name) else { return 0 };
        let (from, to) = (axis(&map.from), axis(&map.to));
        let is_same =
            |at| Some(*old.get(from.origin(at)?)? as usize == to.origin(new[at] as usize)?);
        (0..new.len()).filter(|at| is_same(*at) == Some(true)).count()
    });
    let params = of(jobs.map(|it| &it.params), |name, [old, new]| {
        let Some(param) = declared.params.iter().find(|it| it.name == name) else { return 0 };
        let axes = Vec::from_iter(param.axes.iter().map(axis));
        let before = |at| old.get(origin(at, &axes)?);
        new.iter().enumerate().filter(|(at, value)| before(*at) == Some(value)).count()
    });
    axes.chain(maps).chain(params).collect()
}
