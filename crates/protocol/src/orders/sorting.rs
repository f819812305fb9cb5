//! The order of a series' nights. Names give it, but for a day on which the timetable has changed.

use super::names::NightName;
use std::collections::BTreeMap;

/// What is known of when a night ran.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// Its cut-off, if that is timed.
    pub cutoff_s: Option<u64>,
    /// That, or the time of its result if its cut-off is manual.
    pub time_s: Option<u64>,
    /// Its place among the seals, which is the last if it has yet to run.
    pub seal: Option<usize>,
}

/// What sorts a night among those of its series. A rerun has its night's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank<'a> {
    date: Option<&'a str>,
    /// Its cut-off, if those of all its day's nights are known.
    cutoff_s: Option<u64>,
    /// The time in its name. If it has none, the latest among those that it follows.
    time: Option<&'a str>,
    is_untimed: bool,
}

impl Timing {
    /// If nothing tells, the night that has no time comes last: it is not kept, and no other may pass for it.
    fn precedes(self, other: Self) -> bool {
        let by_time = self.time_s.zip(other.time_s).map(|(own, theirs)| own <= theirs);
        let by_seal = self.seal.zip(other.seal).map(|(own, theirs)| own < theirs);
        by_time.or(by_seal).unwrap_or(other.time_s.is_none())
    }
}

impl<'a> NightName<'a> {
    /// The rank of each of these sessions. `timing` takes a position in the list. It is asked only about the first
    /// session of each night, and only on a day that has several nights.
    pub fn ranks(all: &[Self], timing: impl Fn(usize) -> Timing) -> Vec<Rank<'a>> {
        let mut days = BTreeMap::<_, BTreeMap<_, usize>>::new();
        for (at, session) in all.iter().enumerate() {
            days.entry(session.date).or_default().entry(session.time).or_insert(at);
        }
        let mut ranks = BTreeMap::new();
        for (date, nights) in days {
            let known = |at| if nights.len() > 1 { timing(at) } else { Timing::default() };
            let day = Vec::from_iter(nights.iter().map(|(time, at)| (*time, known(*at))));
            let has_cutoffs = day.iter().all(|(_, night)| night.cutoff_s.is_some());
            for &(time, own) in &day {
                let earlier = day.iter().filter(|(_, other)| other.precedes(own));
                let rank = Rank {
                    date,
                    cutoff_s: own.cutoff_s.filter(|_| has_cutoffs),
                    time: time.or_else(|| earlier.filter_map(|(time, _)| *time).max()),
                    is_untimed: time.is_none(),
                };
                ranks.insert((date, time), rank);
            }
        }
        all.iter().map(|session| ranks[&(session.date, session.time)]).collect()
    }

    /// The same for sessions that are listed in the order of their seals, if no more is known of them.
    pub fn cutoffs(all: impl IntoIterator<Item = Self>) -> Vec<Rank<'a>> {
        Self::ranks(&Vec::from_iter(all), |at| Timing { seal: Some(at), ..Timing::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sorted(nights: &[(&'static str, Timing)]) -> Vec<&'static str> {
        let names = Vec::from_iter(nights.iter().map(|night| format!("n-2030-01-{}", night.0)));
        let series = Vec::from_iter(names.iter().map(|name| NightName::of(name)));
        let ranks = NightName::ranks(&series, |at| nights[at].1);
        let ranked = BTreeMap::from_iter(ranks.into_iter().zip(nights));
        ranked.into_values().map(|night| night.0).collect()
    }

    #[test]
    fn a_days_nights_go_by_their_times_and_a_missing_one_is_never_passed_over() {
        let gone = Timing::default();
        let at = |time| Timing { cutoff_s: Some(time), time_s: Some(time), ..gone };
        let by_hand = |time| Timing { time_s: Some(time), ..gone };
        let sealed = |place, timing| Timing { seal: Some(place), ..timing };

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
