//! A smaller job of the same kind, for a test run.
//!
//! The node that starts a test run gives it ten minutes for all series, and a register's night alone takes about as
//! long. So only this job must end in that time.

use std::collections::BTreeMap;
use tidewater_program::{Job, declarations};

/// The most labels that an axis keeps. A night of so many cells takes half a minute among 100 banks.
const MOST_LABELS: usize = 250_000;
/// The same for one that a map leads to, as a group costs as much as many cells. It is still enough for screens.
const MOST_TARGETS: usize = 40_000;

/// The job with only the first labels of its long axes, unless it has none.
pub(super) fn shortened(job: &Job, banks: usize) -> Option<Job> {
    shortened_to(job, banks, MOST_LABELS, MOST_TARGETS)
}

fn shortened_to(job: &Job, banks: usize, most_labels: usize, most_targets: usize) -> Option<Job> {
    let declared = declarations(&job.source).ok()?;
    // Each axis's length, and what it keeps of that.
    let mut lens = BTreeMap::<&str, (usize, usize)>::new();
    for axis in &declared.axes {
        let is_target = declared.maps.iter().any(|map| map.to == axis.name);
        let most = if is_target { most_targets } else { most_labels };
        let listed = job.axes.get(&axis.name).map(|labels| (labels.len(), labels.len().min(most)));
        let twin = axis.like.as_ref().and_then(|like| lens.get(&**like).copied());
        let own = twin.or(axis.len.map(|len| (len, len))).or(listed);
        lens.extend(own.map(|own| (&*axis.name, own)));
    }
    lens.retain(|_, (len, _)| *len > 0);
    if lens.values().all(|(len, kept)| len == kept) {
        return None;
    }
    let kept = |axis: &str| lens.get(axis).map_or(usize::MAX, |(_, kept)| *kept);
    let mut short = Job { source: job.source.clone(), ..Job::default() };
    for (name, labels) in &job.axes {
        short.axes.insert(name.clone(), labels.iter().take(kept(name)).cloned().collect());
    }
    for map in &declared.maps {
        let targets = job.maps.get(&map.name)?.iter().take(kept(&map.from));
        let targets = targets.map(|target| (*target as usize % kept(&map.to)) as u32);
        short.maps.insert(map.name.clone(), targets.collect());
    }
    for param in &declared.params {
        let values = job.params.get(&param.name)?;
        let is_kept = |mut at: usize| {
            param.axes.iter().rev().all(|axis| {
                // Any other axis has one position for each member.
                let (len, kept) = lens.get(&**axis).copied().unwrap_or((banks, banks));
                let own = at % len;
                at /= len;
                own < kept
            })
        };
        let values = values.iter().enumerate().filter(|(at, _)| is_kept(*at));
        short.params.insert(param.name.clone(), values.map(|(_, value)| *value).collect());
    }
    Some(short)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_program::{
        compile,
        library::{ClearingText, Disclosure, clearing},
    };

    fn labels(count: usize) -> Vec<String> {
        (0..count).map(|at| format!("label-{at}")).collect()
    }

    #[test]
    fn a_register_keeps_its_text_and_a_usual_catalogue_stays_whole() {
        let job = |cells: usize, groups: usize| {
            let group_of = (0..cells).rev().map(|cell| (cell % groups) as u32).collect();
            clearing(Disclosure::Groups, labels(cells), labels(groups), group_of, vec![100; cells])
        };
        assert_eq!(shortened(&job(200_000, 2000), 4), None);
        let short = shortened(&job(400_000, 200_000), 4).unwrap();
        assert_eq!([short.axes["cell"].len(), short.axes["group"].len()], [250_000, 40_000]);
        assert!(ClearingText::of(&short).unwrap().is_long);
        compile(short.into(), 4).unwrap();
    }

    #[test]
    fn each_entry_of_a_table_stays_with_its_labels() {
        let source = "axis firm  axis year = 2\nparam weight[bank, firm, year]: integer\n\
                      input x[firm]: integer in 0 .. 9\noutput y: integer = sum(x * weight)\n";
        let job = Job {
            source: source.into(),
            axes: [("firm".into(), labels(3))].into(),
            params: [("weight".into(), (0..12).collect())].into(),
            ..Job::default()
        };
        assert_eq!(shortened_to(&job, 2, 2, 1).unwrap().params["weight"], [0, 1, 2, 3, 6, 7, 8, 9]);
    }
}
