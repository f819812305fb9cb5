//! Finds where this bank's timetables differ from the other members'.
//!
//! A night opens only on a quorum's cut-off. So a bank misses it if more members than can be faulty have another.

use crate::{
    api::{OtherTimetable, Scheduled, Timetable},
    hub::{NodeView, unix_ms},
    service::{Service, names},
    standing::Standing,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::Party;

/// How far ahead two timetables are compared. Two zones may differ for only a few weeks of the year.
const HORIZON_S: u64 = 366 * 86_400;
/// How many of its coming holidays a bank tells the others.
const MAX_HOLIDAYS: usize = 64;

/// What the members must agree on in an order's timetable.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SharedTimetable {
    prefix: String,
    cutoff: String,
    days: Vec<String>,
    /// The next ones, in order.
    holidays: Vec<String>,
}

impl SharedTimetable {
    fn of(timetable: &Timetable, now_s: u64) -> Self {
        let Timetable { prefix, cutoff, days, mut holidays, .. } = timetable.clone();
        // It may still be yesterday in the order's zone.
        let yesterday = jiff::Timestamp::from_second(now_s as i64 - 86_400).unwrap_or_default();
        let yesterday = yesterday.strftime("%F").to_string();
        holidays.retain(|day| *day >= yesterday);
        holidays.sort();
        holidays.dedup();
        holidays.truncate(MAX_HOLIDAYS);
        Self { prefix, cutoff, days, holidays }
    }

    /// Whether it is no larger than an honest member's.
    pub fn is_small(&self) -> bool {
        let mut words = self.days.iter().chain(&self.holidays).chain([&self.prefix]);
        self.cutoff.len() <= 512
            && self.days.len() + self.holidays.len() <= 7 + MAX_HOLIDAYS
            && words.all(|word| word.len() <= 128)
    }

    /// The names and cut-offs of the nights that an order would have under it.
    fn nights(&self, order: &Standing, now_s: u64) -> Option<Vec<(u64, String)>> {
        let Self { cutoff, days, holidays, .. } = self.clone();
        let timetable = Timetable { cutoff, days, holidays, ..order.timetable.clone() };
        let mut other = Standing::stored(timetable, order.job.clone(), order.cold).ok()?;
        other.published_holidays = order.published_holidays.clone();
        let nights = other.due_between(now_s, now_s + HORIZON_S).into_iter();
        Some(nights.map(|Scheduled { cutoff_unix_s, name, .. }| (cutoff_unix_s, name)).collect())
    }
}

/// The timetables of this bank's orders.
pub(crate) fn own(view: &NodeView) -> Vec<SharedTimetable> {
    let (orders, now_s) = (view.given_orders(), unix_ms() / 1000);
    orders.values().map(|order| SharedTimetable::of(&order.timetable, now_s)).collect()
}

/// For each order, a timetable that gives other nights, and that more members have than can be faulty.
pub(crate) fn differing(
    view: &NodeView,
    service: &Service,
    of_peers: &BTreeMap<Party, Vec<SharedTimetable>>,
) -> Vec<OtherTimetable> {
    let (t, now_s) = (service.identity.committee().t(), unix_ms() / 1000);
    let of_order = |order: &Standing| {
        let (other, parties, first_night) = rival(order, of_peers, t, now_s)?;
        let SharedTimetable { prefix, cutoff, days, .. } = other;
        let banks = names(service, parties.into_iter());
        Some(OtherTimetable { prefix, cutoff, days, banks, first_night })
    };
    view.given_orders().values().filter_map(|order| of_order(order)).collect()
}

/// Such a timetable, with those who have it and the first night that differs.
fn rival(
    order: &Standing,
    of_peers: &BTreeMap<Party, Vec<SharedTimetable>>,
    t: usize,
    now_s: u64,
) -> Option<(SharedTimetable, Vec<Party>, String)> {
    let own = SharedTimetable::of(&order.timetable, now_s);
    // Banks that agree on another cut-off count together even if their holidays differ.
    let mut camps = BTreeMap::<_, Vec<Party>>::new();
    for (party, all) in of_peers {
        let Some(theirs) = all.iter().find(|theirs| theirs.prefix == own.prefix) else { continue };
        let with_own_holidays =
            SharedTimetable { holidays: own.holidays.clone(), ..theirs.clone() };
        if with_own_holidays != *theirs {
            camps.entry(theirs.clone()).or_default().push(*party);
        }
        camps.entry(with_own_holidays).or_default().push(*party);
    }
    camps.retain(|other, parties| parties.len() > t && *other != own);
    camps.into_iter().find_map(|(other, parties)| {
        let mut pairs = own.nights(order, now_s)?.into_iter().zip(other.nights(order, now_s)?);
        let (ours, theirs) = pairs.find(|(ours, theirs)| ours != theirs)?;
        Some((other, parties, ours.min(theirs).1))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Noon of 2030-01-10, a Thursday.
    const NOW_S: u64 = 1_894_276_800;

    fn timetable(cutoff: &str, holidays: &[&str]) -> Timetable {
        let holidays = holidays.iter().map(|day| day.to_string()).collect();
        Timetable {
            prefix: "night".into(),
            cutoff: cutoff.into(),
            holidays,
            ..Timetable::default()
        }
    }

    /// The first night in which two or more of these peers differ from a bank in London.
    fn first_night(peers: &[Timetable]) -> Option<String> {
        let order =
            Standing::stored(timetable("17:00 Europe/London", &[]), Default::default(), false);
        let shared = peers.iter().map(|timetable| vec![SharedTimetable::of(timetable, NOW_S)]);
        rival(&order.unwrap(), &shared.enumerate().collect(), 1, NOW_S).map(|found| found.2)
    }

    #[test]
    fn only_other_nights_at_more_members_than_can_be_faulty_count() {
        let twice = |cutoff, holidays| [timetable(cutoff, holidays), timetable(cutoff, holidays)];
        assert_eq!(first_night(&[timetable("17:00 Europe/Paris", &[])]), None);
        assert_eq!(first_night(&twice("17:00 Europe/Lisbon", &["2029-12-25"])), None);
        assert_eq!(first_night(&twice("no time at all", &[])), None);
        assert_eq!(first_night(&twice("17:00 UTC", &[])).unwrap(), "night-2030-03-31");
        let easter = twice("17:00 Europe/London", &["2030-04-19"]);
        assert_eq!(first_night(&easter).unwrap(), "night-2030-04-19");
        let paris = ["2030-05-01", "2030-05-08"].map(|day| timetable("17:00 Europe/Paris", &[day]));
        assert_eq!(first_night(&paris).unwrap(), "night-2030-01-10");
    }
}
