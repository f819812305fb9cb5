//! A standing order, and the sessions that it stands for.

mod calendar;
mod consent;
mod deposit;
pub(crate) mod former;
pub(crate) mod publishing;
pub(crate) mod store;

pub(crate) use consent::{Consent, mark_of};

use crate::api::{Scheduled, Timetable};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::Digest;
use tidewater_program::{Job, library::level, reviews::guards};
use tidewater_protocol::{
    Cutoff, MIN_DEPOSIT, Proposal,
    decisions::Value,
    ledger::Ended,
    orders::{Calendar, LOOK_BACK_S, Orders, PlannedNight, StandingOrder, date_in, was_night_of},
    series::{Day, Document, Order, StandingTerms, split},
};

/// A line that no layout has.
pub(crate) const BETWEEN_LAYOUTS: &str = "\n\0\n";
/// What the [note on earlier layouts](former) starts with. No layout has this character.
const NOTE: &str = "\0";

/// A bank's standing orders, by their prefixes.
pub(crate) type StandingOrders = BTreeMap<String, Arc<Standing>>;

/// The orders on a disk, by their digests.
pub(crate) type Documents = BTreeMap<Digest, Arc<Standing>>;

/// The orders, and how they are getting on.
#[derive(Clone, Default)]
pub(crate) struct OrdersView {
    pub documents: Arc<Documents>,
    /// The same, as the engine has them.
    pub for_engine: Arc<Orders>,
    /// The last sessions to end unsealed, each with the fingerprint of its roster.
    pub ended: Arc<Vec<(Digest, Ended)>>,
}

/// A schedule whose timetable is valid.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub timetable: Timetable,
    /// When the bank set it.
    pub set_unix_ms: u64,
    /// Since when the prefix has had these cut-offs. A night is missing only after that.
    pub since_unix_ms: u64,
    /// With a publisher it may have no tables.
    pub job: Arc<Job>,
    pub cold: bool,
    /// Whether its tables are the bank's review, or its publication.
    pub gives_tables: bool,
    /// What stands for them in an order that an upgrade found. A backup has another, so the digest leaves it out.
    pub last_night: Option<Arc<Job>>,
    /// The standing terms that it also keeps to, while those are in force.
    pub previous: Option<Digest>,
    /// The text of the [layouts](Self::layouts) of the bank's books. It is the bank's secret, and no part of the terms.
    pub layout: Option<String>,
    /// The digest of what the sender gave under this revision, by which a repeat is known after an amendment.
    pub request: Digest,
    /// Every member sees the digest. This keeps them from testing guesses at the order. It also has the [`Consent`].
    pub salt: [u8; 32],
    /// What the ledger knows it by. It is the key in the store.
    #[serde(skip)]
    pub digest: Digest,
    /// What the ledger is told of it.
    #[serde(skip)]
    pub named: Order,
    /// The length of its tables, if members keep those as a deposit.
    #[serde(skip)]
    pub deposit_len: Option<usize>,
    /// The holidays that its series has beside the timetable's.
    #[serde(skip)]
    pub published_holidays: BTreeSet<Day>,
}

impl Standing {
    pub fn new(timetable: Timetable, job: Arc<Job>, cold: bool) -> Result<Self, String> {
        calendar::check_zone(&calendar::read(&timetable)?)?;
        let order = Self::stored(timetable, job, cold)?;
        order.terms().check_allowances().map(|()| order)
    }

    /// The same without the checks for likely slips, which an order that has been running has outlived.
    pub fn stored(timetable: Timetable, job: Arc<Job>, cold: bool) -> Result<Self, String> {
        calendar::read(&timetable)?;
        publishing::of(&timetable)?;
        let (layout, request, salt, digest, named, published_holidays) = Default::default();
        Ok(Self {
            timetable,
            set_unix_ms: 0,
            since_unix_ms: 0,
            job,
            cold,
            gives_tables: false,
            last_night: None,
            previous: None,
            named,
            deposit_len: None,
            published_holidays,
            layout,
            request,
            salt,
            digest,
        })
    }

    /// The finished document, with its digest.
    pub fn salted(self, entropy: [u8; 32]) -> Self {
        Self { salt: self.consent().marking(entropy), ..self }.hashed()
    }

    /// The bank's consent to outputs that are not aggregated.
    pub fn consent(&self) -> Consent {
        Consent::marked_in(self.salt)
    }

    /// A decoded document, with its digest.
    pub fn hashed(self) -> Self {
        let digest =
            Digest::of("tidewater 1 standing order", &Self { last_night: None, ..self.clone() });
        let document = self.document_of_tables();
        let tables = self.gives_tables.then(|| document.digest());
        let named = Order { document: digest, terms: self.terms().id(), tables };
        let may_deposit = named.deposit().is_some() && self.last_night.is_none();
        let deposit_len = Some(document.0.len()).filter(|len| may_deposit && *len >= MIN_DEPOSIT);
        Self { digest, named, deposit_len, ..self }
    }

    /// An order from a record, which anybody could have written. Its digest leaves `last_night` out, so that stays
    /// only with the order's own program, and with the tables of the decision that the ledger has.
    pub fn vouched_by(self, decided: Option<Value>) -> Self {
        let is_vouched = |last: &Arc<Job>| {
            let [own, program] = [&self.job, last].map(|job| split(job).0);
            let has_own_guards = guards().all(|it| last.params.get(it) == self.job.params.get(it));
            self.gives_tables && decided == Some(self.value()) && own == program && has_own_guards
        };
        match self.last_night.as_ref().is_none_or(is_vouched) {
            true => self,
            false => Self { last_night: None, ..self }.hashed(),
        }
    }

    /// The decision that puts it in force.
    pub fn value(&self) -> Value {
        Value::Order(self.named)
    }

    /// As much of it as says what to approve.
    pub fn for_engine(&self) -> StandingOrder {
        let mut publishing = publishing::of(&self.timetable).expect("it was valid when it was set");
        // Only the clearing job has limits that are known to be harmless.
        if self.timetable.allow.is_none() && level(&self.job).is_none() {
            publishing.iter_mut().for_each(|it| it.allow.clear());
        }
        StandingOrder {
            named: self.named,
            calendar: self.calendar(),
            set_unix_ms: self.set_unix_ms,
            since_unix_ms: self.since_unix_ms,
            job: self.job.clone(),
            cold: self.cold,
            publishing,
            gives_tables: self.gives_tables,
            last_night: self.last_night.clone(),
            previous: self.previous,
        }
    }

    pub fn terms(&self) -> StandingTerms {
        self.for_engine().terms()
    }

    /// The tables that it reviews or publishes.
    pub fn tables(&self) -> Option<Document> {
        self.for_engine().tables()
    }

    /// The same order, with the holidays added and removed that make `before` into `after`.
    pub fn with_holidays(&self, before: &[String], after: &[String]) -> Result<Self, String> {
        let [own, before, after] =
            [&self.timetable.holidays, before, after].map(BTreeSet::from_iter);
        let holidays = &(&own - &(&before - &after)) | &(&after - &before);
        if holidays == own {
            return Ok(self.clone());
        }
        let timetable = Timetable {
            holidays: holidays.into_iter().cloned().collect(),
            ..self.timetable.clone()
        };
        calendar::read(&timetable)?;
        Ok(Self { timetable, ..self.clone() }.hashed())
    }

    /// The same order, as set at this time in place of any earlier one of its prefix.
    pub fn set_at(self, now_unix_ms: u64, earlier: Option<&Self>) -> Self {
        let alike = earlier.filter(|earlier| {
            let old = &earlier.timetable;
            let new = &self.timetable;
            old.cutoff == new.cutoff && old.days == new.days
        });
        let since_unix_ms = alike.map_or(now_unix_ms, |it| it.since_unix_ms.min(now_unix_ms));
        // A holiday that has passed stays one, although the new list lacks it.
        let now_s = now_unix_ms / 1000;
        let past = self.due_between(now_s.saturating_sub(LOOK_BACK_S), now_s).into_iter();
        let mut past = past.filter(|night| night.cutoff_unix_s <= now_s);
        let holiday = past.rfind(|night| alike.is_some_and(|it| it.named(&night.name).is_none()));
        let since_unix_ms = since_unix_ms.max(holiday.map_or(0, |it| it.cutoff_unix_s * 1000));
        Self { set_unix_ms: now_unix_ms, since_unix_ms, ..self }
    }

    /// Whether it has another's timetable, job and layout.
    pub fn says_the_same(&self, other: &Self) -> bool {
        (&self.timetable, &self.job, self.cold) == (&other.timetable, &other.job, other.cold)
            && self.layouts().next() == other.layouts().next()
    }

    /// The order's layout, and then any that it keeps for nights under its earlier terms.
    pub fn layouts(&self) -> impl Iterator<Item = &str> {
        let entries = self.layout.iter().flat_map(|all| all.split(BETWEEN_LAYOUTS));
        entries.filter(|entry| !entry.starts_with(NOTE))
    }

    fn calendar(&self) -> Calendar {
        let mut calendar = calendar::read(&self.timetable).expect("it was valid when it was set");
        calendar.holidays.extend(self.published_holidays.iter().map(|day| day.date()));
        calendar
    }

    /// One of its sessions as the API shows it.
    fn scheduled(&self, night: PlannedNight) -> Scheduled {
        let PlannedNight { name, approval_unix_s, cutoff_unix_s } = night;
        Scheduled {
            prefix: self.timetable.prefix.clone(),
            name,
            approval_unix_s,
            cutoff_unix_s,
            note: None,
            error: None,
            missing: None,
            ended: None,
            differing: Vec::new(),
        }
    }

    /// The session with the first cut-off after `unix_s`.
    pub fn next(&self, unix_s: u64) -> Scheduled {
        self.first(unix_s, |_| true)
    }

    /// The same, among those that are wanted.
    pub fn first(&self, unix_s: u64, is_wanted: impl Fn(&str) -> bool) -> Scheduled {
        self.scheduled(self.calendar().first(unix_s, is_wanted))
    }

    /// [`Calendar::today`].
    pub fn today(&self, unix_s: u64) -> (jiff::civil::Date, bool, Vec<String>) {
        self.calendar().today(unix_s)
    }

    /// [`Calendar::days_around`].
    pub fn days_around(&self, unix_s: u64) -> Vec<(u64, u64)> {
        self.calendar().days_around(unix_s)
    }

    /// The sessions on its calendar whose cut-offs are after `from_s`, and that are due by `until_s`.
    pub fn due_between(&self, from_s: u64, until_s: u64) -> Vec<Scheduled> {
        let nights = self.calendar().due_between(from_s, until_s);
        nights.into_iter().map(|night| self.scheduled(night)).collect()
    }

    /// The session of this name, if the order stands for it.
    pub fn named(&self, name: &str) -> Option<Scheduled> {
        Some(self.scheduled(self.calendar().named(name)?))
    }

    /// Whether the session of this name and cut-off is one of this order's nights. A time that the
    /// timetable lacks must be that of an earlier one, or it is some suffix of a session by hand.
    pub fn is_night(&self, name: &str, cutoff_unix_s: Option<u64>) -> bool {
        let prefix = &self.timetable.prefix;
        // The earlier timetable's lead is not known, as that order may have been cleared or lost.
        let latest_s = self.since_unix_ms / 1000 + calendar::MAX_LEAD_S;
        let is_earlier = cutoff_unix_s.filter(|cutoff_s| *cutoff_s <= latest_s);
        date_in(name, prefix).is_some_and(|date| self.calendar().has_time_of(name, date))
            || was_night_of(name, prefix, is_earlier)
    }

    pub fn proposal(&self, night: &Scheduled) -> Proposal {
        Proposal {
            name: night.name.clone(),
            job: self.job.clone(),
            cutoff: Cutoff::At(night.cutoff_unix_s),
            cold: self.cold,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::{codec, fresh_entropy};

    fn order(cutoff: &str) -> Result<Standing, String> {
        let cutoff = cutoff.into();
        let timetable = Timetable { prefix: "night".into(), cutoff, ..Timetable::default() };
        Standing::new(timetable, Arc::default(), false)
    }

    #[test]
    fn nights_that_are_not_wanted_are_passed_over() {
        let daily = order("18:00 UTC").unwrap();
        let first = daily.next(0);
        assert_eq!([first.approval_unix_s, first.cutoff_unix_s], [6 * 3600, 18 * 3600]);
        let second = daily.next(first.cutoff_unix_s);
        let third = daily.next(second.cutoff_unix_s);
        assert_eq!(daily.named(&second.name), Some(second.clone()));
        assert_eq!(daily.first(0, |name| name != first.name), second);
        assert_eq!(daily.first(0, |name| name != first.name && name != second.name), third);
    }

    #[test]
    fn a_record_brings_back_no_last_night_that_the_ledger_does_not_vouch_for() {
        let job = |source: &str, limit| {
            let params = [("limit".into(), vec![limit])].into();
            Arc::new(Job { source: source.into(), params, ..Job::default() })
        };
        let with = |last, gives_tables| {
            let own = order("18:00 UTC").unwrap();
            Standing { job: job("# own", 1), last_night: Some(last), gives_tables, ..own }.hashed()
        };
        for gives_tables in [true, false] {
            let sound = with(job("# own", 2), gives_tables);
            let decided = Some(sound.value());
            for forged in [job("# own", 3), job("# other", 2)] {
                let restored = with(forged, gives_tables).vouched_by(decided);
                assert!(restored.digest == sound.digest && restored.last_night.is_none());
            }
            assert_eq!(sound.vouched_by(decided).last_night.is_some(), gives_tables);
        }
    }

    #[test]
    fn consent_outlasts_storage_and_amendments_and_a_random_salt_has_none() {
        let order = order("18:00 UTC").unwrap();
        assert!(!order.consent().own && !Consent::marked_in([7; 32]).own);
        for own in [false, true] {
            let consent = Consent { own, earlier: mark_of("# an earlier program") };
            let set = Standing { salt: consent.marking([0; 32]), ..order.clone() };
            let stored = codec::encode(&set.salted(fresh_entropy()));
            let read = codec::decode::<Standing>(&stored).unwrap();
            assert_eq!(read.with_holidays(&[], &["2030-01-01".into()]).unwrap().consent(), consent);
        }
    }

    const HOUR_S: u64 = 3600;

    fn set_at_hour(order: Standing, hour: u64, earlier: Option<&Standing>) -> Standing {
        order.set_at(hour * HOUR_S * 1000, earlier)
    }

    #[test]
    fn a_time_in_a_nights_name_is_the_timetables_or_that_of_an_earlier_one() {
        let twice = set_at_hour(order("10:00,14:00 Europe/Paris").unwrap(), 48, None);
        let is_night = |name: &str, hour: Option<u64>| {
            twice.is_night(&format!("night-1970-01-{name}"), hour.map(|hour| hour * HOUR_S))
        };
        assert!(is_night("01", None) && is_night("05-1400", None));
        // An earlier timetable had a cut-off at 17:00 in India, and none at 20:08 anywhere.
        let india_s = Some(11 * HOUR_S + 1800);
        assert!(twice.is_night("night-1970-01-01-1700", india_s));
        assert!(!twice.is_night("night-1970-01-01-2008", india_s));
        assert!(!is_night("01-1700", None) && !is_night("01-0100", Some(17)));
        assert!(!is_night("05-1700", Some(4 * 24 + 16)));
        // Its lead may have been a whole day.
        assert!(is_night("04-0000", Some(72)) && !is_night("04-0100", Some(73)));
    }

    #[test]
    fn a_zone_whose_sign_is_backwards_is_refused() {
        for zone in ["Etc/GMT+1", "etc/gmt-5"] {
            assert!(order(&format!("17:00 {zone}")).err().unwrap().contains("sign"));
        }
        assert!(order("17:00 Etc/UTC").is_ok());
    }
}
