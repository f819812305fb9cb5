//! What a filer's daily job asks of the listeners: which night is today's, and whether it has ended.
//!
//! One listener must not name the night, since a liar could put today's book into tomorrow's. So the name
//! comes from the signed [bulletins](Bulletin) of more members than can be faulty.

use super::{Carrier, Filer, FilingError, Heard, Stage, Wishes, round::Round};
use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{
    Code,
    filing::{Bulletin, SeriesDay, SignedBulletin, State},
};
use tidewater_base::{Committee, Roster, Secrets};
use tidewater_client::parse;

/// The pause between two looks at a night is a tenth of the wait so far, within these bounds.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
/// How often a pause looks at the timeout.
const TICK: Duration = Duration::from_millis(250);

/// A day's change reaches every listener well within this time.
const DISPUTE: Duration = Duration::from_secs(15);
/// How wrong a clock may be that the listeners still accept.
const SKEW: Duration = Duration::from_secs(5 * 60);

/// When a daily job began.
#[derive(Clone, Copy)]
pub struct Began {
    /// What the host's clock showed when this run did. No member has checked that.
    pub unix: Duration,
    /// The same moment on the monotonic clock.
    pub instant: Instant,
    /// How long before that the job's first run began.
    pub ago: Duration,
}

impl Began {
    /// The earliest and the latest second that it may have been, if members have accepted the time `now`.
    ///
    /// The monotonic clock gives the latest. It stands still while the host sleeps, so an earlier reading of the
    /// host's clock may be right too.
    fn bounds(self, now: Duration, slack: Duration) -> [u64; 2] {
        let latest = now.saturating_sub(self.instant.elapsed());
        let bounds = [latest.min(self.unix).saturating_sub(slack), latest + slack];
        bounds.map(|bound| bound.saturating_sub(self.ago).as_secs())
    }
}

/// The newest fresh bulletin of each member that some listener has shown.
#[derive(Default)]
struct Word(BTreeMap<String, Bulletin>);

impl Word {
    fn hear(&mut self, roster: &Roster, bulletins: Vec<SignedBulletin>, now: Duration) {
        let is_fresh = |signed: &SignedBulletin| {
            Duration::from_millis(signed.bulletin.issued_unix_ms).abs_diff(now)
                < Bulletin::FRESHNESS
        };
        let bulletins = bulletins.into_iter().take(roster.cards().len()).filter(is_fresh);
        for new in bulletins.filter_map(|signed| signed.verified(roster)) {
            if self.0.get(&new.bank).is_none_or(|old| old.issued_unix_ms < new.issued_unix_ms) {
                self.0.insert(new.bank.clone(), new);
            }
        }
        self.0.retain(|bank, _| roster.cards().iter().any(|card| card.name == *bank));
    }

    /// Whether more members than can lie were on another day than this time's when they last spoke.
    fn disputes(&self, committee: Committee, prefix: &str, now_s: u64) -> bool {
        let mark = Bulletin::mark(prefix);
        let differs = |own: &&Bulletin| {
            let today = own.series.get(&mark).and_then(|it| day_of(it, own.issued_unix_ms / 1000));
            today.is_some_and(|day| !(day.starts_unix_s..day.ends_unix_s).contains(&now_s))
        };
        self.0.values().filter(differs).count() > committee.t()
    }

    /// The name of a series' night on the day of a job's start, which lies within these bounds, or why it has none.
    /// There is no verdict while too few members agree.
    ///
    /// An honest member may have another time zone or a holiday of its own, and t liars could side with it. So
    /// more than 2t members must not dispute the date, and as many must agree that it has no night.
    fn night(
        &self,
        committee: Committee,
        prefix: &str,
        [earliest_s, unix_s]: [u64; 2],
    ) -> Option<Result<String, FilingError>> {
        let mark = Bulletin::mark(prefix);
        let orders = Vec::from_iter(self.0.values().filter_map(|own| own.series.get(&mark)));
        if self.0.len() - orders.len() >= committee.n - committee.t() {
            return Some(Err(FilingError::Invalid(format!(
                "the members have no standing order for {prefix:?}, so no night is today's; name one \
                 with --session"
            ))));
        }
        let has_passed =
            |days: &&&Vec<SeriesDay>| days.len() > 1 && earliest_s < days[0].starts_unix_s;
        if orders.iter().filter(has_passed).count() > committee.t() {
            return Some(Err(FilingError::Refused(
                "the day on which this job began has passed, by this host's clock, so nothing was sent".into(),
            )));
        }
        let todays = Vec::from_iter(orders.iter().filter_map(|days| day_of(days, unix_s)));
        if todays.iter().filter(|day| earliest_s < day.starts_unix_s).count() > committee.t() {
            return Some(Err(FilingError::Invalid(
                "this host's clock leaves in doubt on which day this job began, so nothing was sent; name \
                 the night with --session".into(),
            )));
        }
        let mut camps = BTreeMap::new();
        for day in &todays {
            *camps.entry((&day.date, &day.nights)).or_insert(0) += 1;
        }
        let (t, without_order) = (committee.t(), self.0.len() - orders.len());
        // A member that has lost its order disputes no date, and vouches for no holiday.
        let unsure =
            orders.iter().filter(|it| it.len() < 2 && day_of(it, unix_s).is_none()).count();
        camps.retain(|(date, nights), members| {
            let undisputing =
                without_order + unsure + todays.iter().filter(|day| day.date == **date).count();
            let backers = if nights.is_empty() { without_order + *members } else { undisputing };
            *members > t && backers > 2 * t
        });
        // Honest members may differ for a while, as when they change their timetable.
        let ((date, nights), _) = camps.pop_first().filter(|_| camps.is_empty())?;
        Some(match &nights[..] {
            [night] => Ok(format!("{prefix}{night}")),
            [] => Err(FilingError::Refused(format!(
                "the series {prefix:?} has no night on {date}, a holiday or a day off"
            ))),
            several => Err(FilingError::Invalid(format!(
                "the series {prefix:?} has several nights today, so name one with --session: {}",
                Vec::from_iter(several.iter().map(|night| format!("{prefix}{night}"))).join(", ")
            ))),
        })
    }
}

fn day_of(days: &[SeriesDay], unix_s: u64) -> Option<&SeriesDay> {
    days.iter().find(|day| (day.starts_unix_s..day.ends_unix_s).contains(&unix_s))
}

impl Filer {
    /// The name of the night of the day on which a job `began`, in the series' time zone. The folder also
    /// learns the members' listeners.
    pub fn tonight(
        &self,
        via: &[Carrier],
        began: Began,
        wishes: Wishes,
    ) -> Result<String, FilingError> {
        let prefix = &self.pins()?.series();
        let (mut disputed_since, mut slack) = (None, Duration::ZERO);
        self.read_bulletins(via, (true, wishes), |word, committee| {
            // Fresh bulletins show that this clock is now nearly right. Around midnight that is not enough.
            let now = tidewater_clock::unix();
            if word.disputes(committee, prefix, now.as_secs()) {
                if disputed_since.get_or_insert_with(Instant::now).elapsed() > DISPUTE {
                    slack = SKEW;
                }
                return None;
            }
            word.night(committee, prefix, began.bounds(now, slack))
        })?
    }

    /// Learns the members' listeners from the first listeners that answer.
    pub fn learn_listeners(&self, via: &[Carrier], wishes: Wishes) -> Result<(), FilingError> {
        let is_enough =
            |word: &Word, all: Committee| (word.0.len() >= all.n - all.t()).then_some(());
        self.read_bulletins(via, (false, wishes), is_enough)
    }

    /// Collects bulletins from one listener after another, until they give a verdict.
    fn read_bulletins<T>(
        &self,
        via: &[Carrier],
        how: (bool, Wishes),
        mut verdict: impl FnMut(&Word, Committee) -> Option<T>,
    ) -> Result<T, FilingError> {
        let mut word = Word::default();
        let ask = |carrier: &Carrier, own: &Secrets| match carrier.get(own, "/v1/bulletins") {
            Err(cause) if cause.code() == Some(Code::NotFound) => Ok(None),
            answer => parse(&answer?).map(Some),
        };
        self.seek(via, how, ask, |Heard { answer, roster, .. }| {
            // A listener of the release before has no bulletins.
            word.hear(&roster, answer.ok_or(FilingError::Ahead)?, tidewater_clock::unix());
            self.change_listeners(|known| known.learn(&roster, word.0.values()))?;
            verdict(&word, roster.committee()).ok_or_else(|| {
                FilingError::NotYet("too few members agree on which night is today's".into())
            })
        })
    }
}

/// A wait for the end of a night. It asks one listener at a time, and ever more seldom, since thousands of
/// filers may wait for hours.
pub struct Vigil {
    began: Instant,
    looks: usize,
    /// The listeners whose news has not been borne out since all were last believed.
    doubted: Vec<String>,
}

impl Default for Vigil {
    fn default() -> Self {
        Self { began: Instant::now(), looks: 0, doubted: Vec::new() }
    }
}

impl Vigil {
    /// Returns once a listener says that the night no longer runs. That is only its word, so the caller
    /// must file again for a verdict, and may then wait on.
    pub fn keep(
        &mut self,
        filer: &Filer,
        via: &[Carrier],
        name: &str,
        wishes: Wishes,
    ) -> Result<(), FilingError> {
        let via = filer.in_own_order(via);
        let news = format!("the book has its receipt, and {name} has no result yet");
        while wishes.goes_on(Stage::Finding(&news)) {
            let wakes = Instant::now() + (self.began.elapsed() / 10).clamp(PAUSES[0], PAUSES[1]);
            while Instant::now() < wakes && !wishes.has_given_up() {
                thread::sleep(TICK);
            }
            let in_turn = (0..via.len()).map(|nth| (self.looks + nth) % via.len());
            let believed = |at: &usize| !self.doubted.iter().any(|url| url == via[*at].url());
            let (places, own) = (Vec::from_iter(in_turn.filter(believed)), name.to_owned());
            let ask =
                move |carrier: &Carrier, key: &Secrets| carrier.standing(key, &own, None, false);
            let gives_up = &|| wishes.has_given_up();
            let mut answers = Round::new(&via, places, filer.secrets(), gives_up, ask);
            self.looks += 1;
            match answers.find_map(|(at, answer)| Some((at, answer.ok()?.state))) {
                Some((_, State::Running { .. })) => {}
                Some((at, _)) => {
                    self.doubted.push(via[at].url().into());
                    return Ok(());
                }
                // Filing again finds out why none answers, and reports it if that lasts.
                None if self.doubted.is_empty() && !wishes.has_given_up() => return Ok(()),
                None => self.doubted.clear(),
            }
        }
        Err(FilingError::Timeout(news))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Identity;

    const NOW: Duration = Duration::from_secs(1_000_000);

    /// What a filer makes of seven members' words on today's nights. A `-` says nothing, a `0` has no order, a
    /// `h` has a holiday, a `2` has two nights, and any other letter names that night. A capital does
    /// so for another date.
    fn verdict(words: &str, change: impl Fn(usize, &mut SignedBulletin)) -> Option<String> {
        let members = Identity::for_tests(7, 0);
        let signed =
            words.chars().enumerate().filter(|(_, word)| *word != '-').map(|(at, word)| {
                let nights = match word {
                    'h' => Vec::new(),
                    '2' => vec!["-early".into(), "-late".into()],
                    night => vec![format!("-{night}")],
                };
                let (starts_unix_s, ends_unix_s) = (NOW.as_secs(), NOW.as_secs() + 1);
                let date = if word.is_uppercase() { "tomorrow" } else { "today" }.into();
                let today = SeriesDay { date, starts_unix_s, ends_unix_s, nights };
                let past =
                    SeriesDay { starts_unix_s: 0, ends_unix_s: starts_unix_s, ..today.clone() };
                let days = vec![SeriesDay { nights: vec!["-past".into()], ..past }, today];
                let bulletin = Bulletin {
                    bank: members[0].roster.cards()[at].name.clone(),
                    issued_unix_ms: NOW.as_millis() as u64,
                    listener: None,
                    series: (word != '0')
                        .then(|| (Bulletin::mark("n"), days))
                        .into_iter()
                        .collect(),
                };
                let mut signed = bulletin.sign(&members[at].secrets);
                change(at, &mut signed);
                signed
            });
        let (mut word, roster) = (Word::default(), &members[0].roster);
        word.hear(roster, signed.collect(), NOW);
        let night = word.night(roster.committee(), "n", [NOW.as_secs(); 2])?;
        Some(night.unwrap_or_else(|cause| cause.to_string()))
    }

    #[test]
    fn more_members_than_can_lie_must_name_the_night() {
        let of = |words| verdict(words, |_, _| ());
        assert_eq!(of("bbaaa--").unwrap(), "n-a");
        for undecided in ["bb-----", "bbaa---", "hh-----", "0000---", "aaabbb-"] {
            assert_eq!(of(undecided), None, "{undecided}");
        }
        assert!(of("hhhhhaa").unwrap().contains("holiday"));
        assert!(of("22222--").unwrap().ends_with("n-early, n-late"));
        assert!(of("00000aa").unwrap().contains("no standing order"));
    }

    #[test]
    fn liars_gain_nothing_from_honest_members_with_another_timetable() {
        let of = |words| verdict(words, |_, _| ());
        // A lying listener shows only the bulletins that suit it.
        for undecided in ["BBB----", "BBBBaa-", "hhh----", "hhhhaa-"] {
            assert_eq!(of(undecided), None, "{undecided}");
        }
        // Members with a holiday or with no order still help to name the night when t others are down.
        for decided in ["aaahh--", "aaa00--", "aaaaaBB", "hhhaaaa"] {
            assert_eq!(of(decided).unwrap(), "n-a", "{decided}");
        }
    }

    #[test]
    fn members_that_have_lost_their_order_help_to_name_a_night_and_deny_none() {
        let members = Identity::for_tests(7, 0);
        let with_lost = |words, lost: usize| {
            verdict(words, |at, signed| {
                let mut bulletin = signed.bulletin.clone();
                bulletin.series.values_mut().filter(|_| at < lost).for_each(Vec::clear);
                *signed = bulletin.sign(&members[at].secrets);
            })
        };
        assert_eq!(with_lost("aaaaa--", 2).unwrap(), "n-a");
        assert_eq!((with_lost("aaaaaaa", 5), with_lost("hhhhh--", 2)), (None, None));
    }

    #[test]
    fn a_clock_that_is_a_little_past_the_members_midnight_is_disputed() {
        let day = |starts_unix_s: u64| SeriesDay {
            date: String::new(),
            starts_unix_s,
            ends_unix_s: starts_unix_s + 1000,
            nights: Vec::new(),
        };
        let bulletin = |bank: &str| Bulletin {
            bank: bank.into(),
            issued_unix_ms: 1_900_000,
            listener: None,
            series: [(Bulletin::mark("n"), [0, 1000, 2000].map(day).into())].into(),
        };
        let word = Word(["a", "b"].map(|bank| (bank.into(), bulletin(bank))).into());
        let committee = Identity::for_tests(4, 0)[0].roster.committee();
        assert!(word.disputes(committee, "n", 2100) && !word.disputes(committee, "n", 1999));
        let doubt = word.night(committee, "n", [1800, 2400]).unwrap().unwrap_err();
        assert!(doubt.to_string().contains("--session"), "{doubt}");
    }

    #[test]
    fn a_bulletin_that_is_forged_repeated_or_old_has_no_say() {
        let members = Identity::for_tests(7, 0);
        let third_is = |change: &dyn Fn(&mut SignedBulletin)| {
            verdict("aaaaa", |at, signed| {
                if at == 2 {
                    change(signed)
                }
            })
        };
        let issued = |by: usize, name: usize, off_ms: i64| {
            third_is(&|signed| {
                let mut bulletin = signed.bulletin.clone();
                bulletin.bank = members[0].roster.cards()[name].name.clone();
                bulletin.issued_unix_ms = bulletin.issued_unix_ms.strict_add_signed(off_ms);
                *signed = bulletin.sign(&members[by].secrets);
            })
        };
        assert_eq!(issued(2, 2, -500_000).unwrap(), "n-a");
        for (by, name, off_ms) in [(1, 2, 0), (1, 1, 1), (2, 2, -600_000), (2, 2, 600_000)] {
            assert_eq!(issued(by, name, off_ms), None);
        }
    }
}
