//! Reading results, and what the node works out from them for its own bank.

mod brief;
mod comparisons;
mod counted;
mod cutoffs;
mod expiry;
mod explanation;
mod facts;
mod member;
mod noted;
mod own;
pub(crate) mod positions;
mod read;
mod recovered;
mod rows;
pub(crate) mod sealed_books;
mod showing;
mod warnings;

pub(crate) use self::{
    brief::{brief, night_before},
    comparisons::recover_notes,
    counted::Counted,
    cutoffs::cutoff,
    expiry::{discard_old, missed},
    noted::{
        book_records, book_times, forget_replaced, known_edition, mark_lost_notes, note_book,
        note_delivery, note_edition, note_refused, notes_to_seal, replaced_notes, serials_of_book,
    },
    own::{BookCopy, mark_lost_positions},
    read::{certificate, load, undecodable},
    showing::{choose, no_report},
    warnings::{publication, warnings},
};

use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, NodeView, blocking},
    loaded::Brief,
};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_protocol::Missing;

/// Fewer digits after an `@` are part of a name.
const MIN_ROSTER_DIGITS: usize = 8;
/// How long a bank that has left keeps a book readable for the report on a result that it lacks. Those who could
/// serve that may all be gone, and nothing would tell it so.
const LAST_RESULTS: Duration = Duration::from_secs(15);
/// How long it waits for its next result before it says that none comes.
const NEXT_RESULT: Duration = Duration::from_secs(30);
/// How long a result stays in memory. A client asks for its parts one after another.
const LINGER: Duration = Duration::from_secs(20);

impl NodeView {
    /// The result that a client means by a name, or by `NAME@ROSTER` with the start of a roster's fingerprint.
    ///
    /// A name from before an upgrade is used again if too few members knew of it. Neither result may
    /// then pass for the other.
    pub fn named_result(&self, name: &str) -> Result<Option<&ResultSummary>, Problem> {
        let mut found = Vec::from_iter(self.results.iter().filter(|result| result.name == name));
        if let Some((name, roster)) = name.rsplit_once('@').filter(|_| found.is_empty()) {
            let is_of = |result: &ResultSummary| result.roster.to_string().starts_with(roster);
            let is_meant = |result: &&ResultSummary| result.name == name && is_of(result);
            found.extend(
                self.results.iter().filter(is_meant).filter(|_| roster.len() >= MIN_ROSTER_DIGITS),
            );
        }
        let is_running = found.first().is_some_and(|it| {
            let serving = self.service.as_ref().map(|service| service.identity.roster.id());
            it.name == name
                && serving.is_some_and(|serving| serving != it.roster)
                && self.has_opened(name)
        });
        if found.len() < 2 && !is_running {
            return Ok(found.pop());
        }
        let choices =
            found.iter().map(|it| format!("{}@{}", it.name, &it.roster.to_string()[..16]));
        let message = format!(
            "more than one roster has run a session named {:?}; say which result you mean: {}",
            found[0].name,
            Vec::from_iter(choices).join(" or ")
        );
        Err(Problem::new(Code::Conflict, message))
    }

    /// The same, and `latest` is the newest, unless a session has that name.
    pub fn result_or_latest(&self, name: &str) -> Result<Option<&ResultSummary>, Problem> {
        let is_latest = name == "latest" && self.session(name).is_none();
        Ok(self
            .named_result(name)?
            .or(self.latest().filter(|_| is_latest && self.knows_the_latest())))
    }

    pub fn knows_the_latest(&self) -> bool {
        let lacks_one = self.engine.lacks.iter().any(|lack| lack.what == Missing::Results);
        (self.engine.active || self.engine.caught_up)
            && !lacks_one
            && !self.engine.has_left_without_last
    }

    /// The refusal for a name that is neither a result's nor a session's.
    pub fn no_result(&self, name: &str) -> Problem {
        match name {
            "latest" if self.knows_the_latest() => {
                Problem::new(Code::NotYet, "no result has been delivered yet")
            }
            "latest" if self.has_left() => self.behind(),
            "latest" => Problem::new(
                Code::Unavailable,
                "this node is still catching up, so it cannot tell which result is the latest; \
                 try again shortly, or name the session",
            ),
            _ => self.missing(name),
        }
    }

    /// The newest result in brief, a moment after it is delivered.
    pub fn last_brief(&self) -> Option<&Brief> {
        let (index, brief) = self.last_brief.as_ref()?;
        (self.latest()?.index == *index).then_some(brief)
    }

    pub fn delivered(&self, name: &str) -> Result<ResultSummary, Problem> {
        let not_yet = |cause| Problem::new(Code::NotYet, cause);
        self.result_or_latest(name)?.cloned().ok_or_else(|| match self.session(name) {
            Some(_) => {
                not_yet(format!("session {name:?} has no result yet; wait until it is delivered"))
            }
            None => self.no_result(name),
        })
    }
}

/// The result that a request for a report means. `latest` passes over those that have none, such as a daily query's.
pub(crate) async fn reported(hub: &Arc<Hub>, name: String) -> Result<String, Problem> {
    if name != "latest" || hub.view().delivered(&name)?.name == name {
        return Ok(name);
    }
    let hub = hub.clone();
    blocking(move || {
        let last = brief::last_with_report(&hub)?;
        // Its own name may be one that two rosters have used.
        let is_older = |it: &ResultSummary| hub.view().latest() != Some(it);
        Ok(last.filter(is_older).map_or(name, |it| format!("{}@{}", it.name, it.roster)))
    })
    .await
}

/// [`with_verdict`] for what only a session that was not abandoned has.
pub(crate) async fn with<T: Send + 'static>(
    hub: &Arc<Hub>,
    name: &str,
    work: impl FnOnce(&Arc<Hub>, ResultSummary) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    with_verdict(hub, name, |hub, summary| {
        if summary.abandoned {
            let message =
                format!("a quorum abandoned session {:?}, so it has no result", summary.name);
            return Err(Problem::new(Code::Closed, message));
        }
        work(hub, summary)
    })
    .await
}

/// Works on the result of this name, off the runtime's threads.
pub(crate) async fn with_verdict<T: Send + 'static>(
    hub: &Arc<Hub>,
    name: &str,
    work: impl FnOnce(&Arc<Hub>, ResultSummary) -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let summary = hub.view().delivered(name)?;
    let hub = hub.clone();
    blocking(move || {
        read::check_is_here(&hub, &summary)?;
        work(&hub, summary)
    })
    .await
}

/// Prepares each new result's summary and report, and erases the books that are done with.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let (mut left_since, mut news, mut noted) = (None, Instant::now(), 0);
    loop {
        let own = hub.clone();
        left_since = left_since.or(hub.view().has_left().then(Instant::now));
        let has_given_up = left_since.is_some_and(|since: Instant| since.elapsed() >= LAST_RESULTS);
        let seen = hub.view().results.len();
        // A result that cannot be read now is tried again at the next turn.
        drop(blocking(move || tend(&own, has_given_up)).await);
        let (own, view) = (hub.clone(), hub.view());
        if view.engine.active && std::mem::replace(&mut noted, view.results.len()) != noted {
            drop(
                blocking(move || {
                    note_publications(&own, &view);
                    Ok(())
                })
                .await,
            );
        }
        let view = hub.view_when(LINGER / 2, |view| view.results.len() != seen).await;
        if view.results.len() != seen || left_since.is_none() {
            news = Instant::now();
        }
        let is_unanswered = !view.engine.caught_up && news.elapsed() >= NEXT_RESULT;
        if is_unanswered != view.is_unanswered {
            hub.update(|view| view.is_unanswered = is_unanswered);
        }
    }
}

/// Notes the publications of the nights that this bank has been away for, since the ledger keeps only the last nights'.
fn note_publications(hub: &Hub, view: &NodeView) {
    let opened = view.engine.series.all.values().flat_map(|series| &series.opened);
    for result in opened.filter_map(|night| view.result(&night.name)) {
        if !result.abandoned && read::has_expired(hub, result) == Ok(false) {
            drop(publication(hub, result));
        }
    }
}

fn tend(hub: &Arc<Hub>, has_given_up: bool) -> Result<(), Problem> {
    let view = hub.view();
    let recent = hub.recent.result.lock();
    drop(recent.expect("the lock is not poisoned").take_if(|last| last.at.elapsed() > LINGER));
    if let Some(last) = view.latest()
        && view.last_brief().is_none()
    {
        let made = brief(hub, last);
        if let Ok(brief) = made {
            let is_clearing = brief.is_clearing;
            let with_books = brief::last_with_books(hub, &view).ok().flatten().map(Arc::new);
            hub.update(|view| {
                view.last_brief = Some((last.index, Arc::new(brief)));
                view.last_with_books = with_books;
            });
            // While the night before is still kept. If this fails, the first reader makes it.
            if is_clearing && view.knows_the_latest() {
                drop(comparisons::kept(hub, last));
                drop(facts::facts(hub, last));
            }
        }
    }
    own::settle_books(hub, has_given_up)?;
    noted::forget_ended(hub)
}
