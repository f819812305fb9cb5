//! An order's publisher, between the API's options and the standing terms.

use crate::api::{DEFAULT_MAX_CHANGE_PERCENT, DEFAULT_MAX_HOLIDAYS, PublisherCard, Timetable};
use tidewater_program::{Job, library::level};
use tidewater_protocol::{
    HOLIDAY_NOTICE_DAYS,
    series::{Publishing, StandingTerms},
};

/// The publisher and the limits that a timetable names. Options that say the same give the same.
pub(super) fn of(timetable: &Timetable) -> Result<Option<Publishing>, String> {
    let Timetable { follow, publisher, allow, max_change_percent, max_holidays, .. } = timetable;
    let (name, key) = match (follow, publisher) {
        (Some(member), None) => (member.clone(), None),
        (None, Some(card)) => (card.publisher.clone(), Some(card.key)),
        (Some(_), Some(_)) => return Err("give `follow` or `publisher`, and not both".into()),
        (None, None) if allow.is_some() || max_change_percent.or(*max_holidays).is_some() => {
            return Err("allow, max_change_percent and max_holidays need a publisher".into());
        }
        (None, None) => return Ok(None),
    };
    let allow = allow.clone().unwrap_or(vec!["limits".into()]);
    let mut publishing = Publishing {
        name,
        key,
        allow: allow.into_iter().filter(|name| !name.is_empty()).collect(),
        max_change_percent: max_change_percent.unwrap_or(DEFAULT_MAX_CHANGE_PERCENT),
        max_holidays: 0,
    };
    if publishing.allows("holidays") {
        publishing.max_holidays = max_holidays.unwrap_or(DEFAULT_MAX_HOLIDAYS);
    }
    Ok(Some(publishing))
}

/// A timetable that names this publisher and these limits.
pub(crate) fn naming(timetable: Timetable, it: &Publishing) -> Timetable {
    Timetable {
        follow: it.key.is_none().then(|| it.name.clone()),
        publisher: it.key.map(|key| PublisherCard { publisher: it.name.clone(), key }),
        allow: timetable.allow.or(Some(it.allow.iter().cloned().collect())),
        max_change_percent: timetable.max_change_percent.or(Some(it.max_change_percent)),
        max_holidays: timetable.max_holidays.or(Some(it.max_holidays)),
        ..timetable
    }
}

/// A timetable that has these rights over a job's tables wherever it names none. Rights that are the default stay
/// unnamed, so that a request which is sent again gives the same timetable.
pub(crate) fn with_rights(timetable: Timetable, it: &Publishing, job: &Job) -> Timetable {
    let names = Vec::from_iter(it.allow.iter().cloned());
    let is_default = if level(job).is_some() { names == ["limits"] } else { names.is_empty() };
    let allow = timetable.allow.or((!is_default).then_some(names));
    let has_holidays = it.allows("holidays") && allow.iter().flatten().any(|it| it == "holidays");
    let percent = Some(it.max_change_percent).filter(|it| *it != DEFAULT_MAX_CHANGE_PERCENT);
    let holidays = Some(it.max_holidays).filter(|it| has_holidays && *it != DEFAULT_MAX_HOLIDAYS);
    Timetable {
        allow,
        max_change_percent: timetable.max_change_percent.or(percent),
        max_holidays: timetable.max_holidays.or(holidays),
        ..timetable
    }
}

/// What a bank lets the publisher do, if there is one, and what to warn it of.
pub(crate) fn summary(terms: &StandingTerms) -> Option<(String, Option<String>)> {
    let it @ Publishing { name, max_change_percent: percent, max_holidays, .. } =
        terms.publishing.as_ref()?;
    let who =
        it.key.map_or(format!("the member {name}"), |key| format!("{name}, whose key is {key}"));
    let mut powers = Vec::new();
    let mut warning = None;
    let tables = Vec::from_iter(it.allow.iter().map(String::as_str).filter(|it| *it != "holidays"));
    if level(&terms.job).is_some() {
        let all = [
            (
                "limits",
                "Change limits. It can so hide a breach, or probe a net if it sees the alerts.",
            ),
            (
                "cells",
                "Add cells and groups. Those get alerts, so it can probe any cell that banks set aside, \
                 twice a night. Their groups' totals are blank until a review.",
            ),
            ("filers", "Add filers, whose books count. They get no report until a review."),
        ];
        powers.extend(all.iter().filter(|(name, _)| it.allows(name)).map(|it| it.1.to_owned()));
    } else if !tables.is_empty() {
        let tables = tables.join(", ");
        powers.push(format!("Change {tables}."));
        warning = Some(format!(
            "{name} may change {tables} with no review, and may so weight one bank and show its figures"
        ));
    }
    if !powers.is_empty() {
        powers.push(format!(
            "All that in at most {percent}% of the rows from one night to the next."
        ));
    }
    if it.allows("holidays") {
        powers.push(format!(
            "Give {max_holidays} holidays in 365 days, each {HOLIDAY_NOTICE_DAYS} days ahead."
        ));
    }
    let powers = String::from_iter(powers.iter().map(|power| format!("\n  - {power}")));
    let powers = if powers.is_empty() { " change nothing.".into() } else { format!(":{powers}") };
    let text = format!(
        "The tables come from {who}. On its word alone it may{powers}\n\
         Anything else waits until more banks than can be faulty have reviewed it."
    );
    Some((text, warning))
}
