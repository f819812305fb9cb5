//! Whether a candidate may come into force. It reads no clock or disk, so honest members all find the same.

use super::{
    day::Day, documents::Document, publishing::Publishing, state::Candidate, terms::StandingTerms,
};
use crate::{Cutoff, HOLIDAY_NOTICE_DAYS, Limits, MAX_HOLIDAYS, Proposal, orders::session_name};
use jiff::civil::{Date, Time};
use std::collections::BTreeSet;
use tidewater_program::{Footprint, Job};

const YEAR_DAYS: i32 = 365;

/// What was found of a candidate, or why it needs a review or cannot run.
pub(super) type Checked = Result<CandidateFinding, String>;

pub(super) struct CandidateFinding {
    pub granted: BTreeSet<Day>,
    /// What a night on its publication needs. A review may come without that publication.
    pub needs: Option<Footprint>,
}

impl Candidate {
    /// Checks it, given its [documents](Self::documents).
    pub fn check(&self, documents: [Document; 6], limits: &Limits, members: &[String]) -> Checked {
        let [terms, earlier, published, reviewed, opened, due] = documents;
        let as_reviewed = reviewed.clone();
        let (terms, reviewed) = (terms.read::<StandingTerms>()?, reviewed.tables()?);
        if let Some(carried) = self.carried {
            terms.inherit(&earlier.read()?, carried.is_contested)?;
        }
        let needs = |job: Job| {
            // No night of the series has a longer name or cut-off.
            let name = session_name(&terms.prefix, Date::MAX, Some(Time::MAX));
            let cutoff = Cutoff::At(u64::MAX);
            let night = Proposal { name, job: job.into(), cutoff, cold: terms.cold };
            let plan = limits.admit(&night, members);
            let plan = plan.map_err(|error| format!("its job cannot run: {}", error.cause))?;
            Ok::<_, String>(plan.footprint().when(terms.cold))
        };
        let measured = || {
            let published = published.tables()?;
            if !self.is_review {
                terms.check_shape(&published)?;
            }
            let due = (self.baselines[0] != self.baselines[1]).then_some(due);
            let job = terms.build(&published, &reviewed)?;
            for baseline in [opened].into_iter().chain(due) {
                let other = (baseline.0 != as_reviewed.0).then(|| baseline.tables()).transpose()?;
                terms
                    .measure([&published, &reviewed, other.as_ref().unwrap_or(&reviewed)], &job)?;
            }
            drop(published);
            needs(job)
        };
        let is_reviewed = self.version.publication == self.version.reviewed;
        let needs = match (!is_reviewed).then(measured) {
            Some(Ok(needs)) => Some(needs),
            Some(Err(cause)) if !self.is_review => return Err(cause),
            _ => terms.build(&reviewed, &reviewed).and_then(needs).map(|_| None).map_err(
                |cause| {
                    format!(
                        "the last review, of revision {}, is of no use: {cause}",
                        self.version.reviewed.revision
                    )
                },
            )?,
        };
        let by = terms.publishing.as_ref().ok_or("it has no publisher")?;
        Ok(CandidateFinding { granted: self.grant(&terms.prefix, by)?, needs })
    }

    /// The holidays that stand on the publisher's word.
    fn grant(&self, prefix: &str, by: &Publishing) -> Result<BTreeSet<Day>, String> {
        let (published, reviewed) =
            (&self.version.publication.holidays, &self.version.reviewed.holidays);
        let last = self.last_night.as_ref().and_then(|name| Day::of_night(prefix, name));
        let is_past = |day: &Day| last.is_some_and(|last| *day <= last);
        let mut granted = &self.granted - reviewed;
        granted.retain(|day| last.is_none_or(|last| last.since(*day) < YEAR_DAYS));
        let most = if by.allows("holidays") { by.max_holidays as usize } else { 0 };
        // Past ones may be from terms that allowed more.
        let is_crowded = |granted: &BTreeSet<Day>| {
            let is_over =
                |run: &[&Day]| run[most].since(*run[0]) < YEAR_DAYS && !is_past(run[most]);
            Vec::from_iter(granted).windows(most.saturating_add(1)).any(is_over)
        };
        if self.is_review {
            if is_crowded(&granted) {
                granted.retain(is_past);
            }
            return Ok(granted);
        }
        let mut new = published.difference(reviewed).filter(|day| !is_past(day)).peekable();
        if let Some(day) = new.peek().filter(|_| !by.allows("holidays")) {
            return Err(format!("it has a new holiday, {day}, and --allow does not name holidays"));
        }
        granted.extend(
            new.filter(|day| last.is_some_and(|it| day.since(it) >= HOLIDAY_NOTICE_DAYS.into())),
        );
        if granted.len() > MAX_HOLIDAYS || is_crowded(&granted) {
            return Err(format!(
                "it comes to more than {most} unreviewed holidays in {YEAR_DAYS} days"
            ));
        }
        Ok(granted)
    }
}
