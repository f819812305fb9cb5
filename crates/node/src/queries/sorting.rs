//! The order of a series' nights. Names give it, but for a day on which the timetable has changed.

use crate::series::{date_in, has_time};
use std::collections::BTreeSet;

/// What is known of when a night ran.
#[derive(Clone, Copy, Default)]
pub(super) struct Facts {
    pub cutoff_s: Option<u64>,
    /// That, or the time of its result if its cut-off is manual.
    pub time_s: Option<u64>,
    /// Its place among the seals, which is the last if it has yet to run.
    pub seal: Option<usize>,
}

impl Facts {
    /// If nothing tells, the night that has no time comes last: it is not kept, and no other may pass for it.
    fn precedes(self, other: Self) -> bool {
        let by_time = self.time_s.zip(other.time_s).map(|(own, theirs)| own <= theirs);
        let by_seal = self.seal.zip(other.seal).map(|(own, theirs)| own < theirs);
        by_time.or(by_seal).unwrap_or(other.time_s.is_none())
    }
}

/// Oldest first, and each once.
pub(super) fn in_order<'a>(
    nights: impl Iterator<Item = &'a String>,
    prefix: &str,
    facts: impl Fn(&str) -> Facts,
) -> Vec<&'a String> {
    let mut nights = Vec::from_iter(BTreeSet::from_iter(nights));
    let days = nights.chunk_by_mut(|a, b| date_in(a, prefix) == date_in(b, prefix));
    for day in days.filter(|day| day.len() > 1) {
        if day.iter().all(|it| facts(it).cutoff_s.is_some()) {
            day.sort_by_cached_key(|it| facts(it).cutoff_s);
        } else if !has_time(day[0], prefix) {
            let untimed = facts(day[0]);
            let last = day[1..].iter().rposition(|it| facts(it).precedes(untimed));
            day[..last.map_or(1, |at| at + 2)].rotate_left(1);
        }
    }
    nights
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sorted(nights: &[(&str, Facts)]) -> Vec<String> {
        let names = Vec::from_iter(nights.iter().map(|it| format!("n-2030-01-{}", it.0)));
        let facts = |name: &str| nights[names.iter().position(|it| it == name).unwrap()].1;
        in_order(names.iter(), "n", facts).into_iter().map(|it| it[10..].into()).collect()
    }

    #[test]
    fn a_days_nights_go_by_their_times_and_a_missing_one_is_never_passed_over() {
        let gone = Facts::default();
        let at = |time| Facts { cutoff_s: Some(time), time_s: Some(time), ..gone };
        let by_hand = |time| Facts { time_s: Some(time), ..gone };
        let sealed = |place, facts| Facts { seal: Some(place), ..facts };

        let known = [("30", gone), ("31", at(2)), ("31-0900", at(1)), ("31-1700", at(3))];
        assert_eq!(sorted(&known), ["30", "31-0900", "31", "31-1700"]);
        assert_eq!(sorted(&[("31-0900", at(2)), ("31-1700", at(1))]), ["31-1700", "31-0900"]);
        for morning in [gone, by_hand(2)] {
            assert_eq!(sorted(&[("31-0900", morning), ("31-1700", at(1))]), ["31-0900", "31-1700"]);
        }
        assert_eq!(sorted(&[("31", by_hand(2)), ("31-0900", at(1))]), ["31-0900", "31"]);
        let unkept = [("31", sealed(0, gone)), ("31-1700", sealed(1, at(1)))];
        assert_eq!(sorted(&unkept), ["31", "31-1700"]);
        assert_eq!(sorted(&[("31", gone), ("31-0900", at(1))]), ["31-0900", "31"]);
        assert_eq!(sorted(&[("31", at(1)), ("31-0900", gone)]), ["31", "31-0900"]);
    }
}
