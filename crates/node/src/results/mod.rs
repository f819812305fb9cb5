//! Reading results, and what the node works out from them for its own bank.

mod brief;
mod counted;
mod expiry;
mod member;
mod read;
mod showing;

pub(crate) use self::{
    brief::{brief, night_before},
    expiry::discard_old,
    member::{keep_book, report},
    read::{certificate, load},
};

use crate::{
    api::{Code, Problem, ResultSummary},
    hub::{Hub, View, blocking},
    loaded::Brief,
};
use std::{sync::Arc, time::Duration};
use tidewater_protocol::Missing;

/// How long a result stays in memory. A client asks for its parts one after another.
const LINGER: Duration = Duration::from_secs(20);

impl View {
    /// The result of this name. `latest` is the newest, unless a session has that name.
    pub fn result_or_latest(&self, name: &str) -> Option<&ResultSummary> {
        let is_latest = name == "latest" && self.session(name).is_none();
        self.result(name).or(self.latest().filter(|_| is_latest && self.knows_the_latest()))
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
                Problem::new(Code::NotFound, "no result has been delivered yet")
            }
            "latest" if self.engine.has_left_without_last => Problem::new(
                Code::Conflict,
                "this bank has left the roster, and no member gives this node its last result; name the session",
            ),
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
        let not_yet = |cause| Problem::new(Code::NotFound, cause);
        self.result_or_latest(name).cloned().ok_or_else(|| match self.session(name) {
            Some(_) => {
                not_yet(format!("session {name:?} has no result yet; wait until it is delivered"))
            }
            None => self.no_result(name),
        })
    }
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
        if read::has_expired(&hub, &summary)? {
            let name = &summary.name;
            let message = match read::is_discarded(&hub, &summary)? {
                true => {
                    format!("the result of {name:?} is no longer kept; only its certificate is")
                }
                false => format!(
                    "the result of {name:?} is no longer kept by any member that has answered; \
                     this node has its certificate, and goes on asking"
                ),
            };
            return Err(Problem::new(Code::NotFound, message));
        }
        work(&hub, summary)
    })
    .await
}

/// Prepares each new result's summary and report, and erases the books that are done with.
pub(crate) async fn keep(hub: Arc<Hub>) {
    loop {
        let own = hub.clone();
        let seen = hub.view().results.len();
        // A result that cannot be read now is tried again at the next turn.
        drop(blocking(move || tend(&own)).await);
        hub.view_when(LINGER / 2, |view| view.results.len() != seen).await;
    }
}

fn tend(hub: &Arc<Hub>) -> Result<(), Problem> {
    let view = hub.view();
    let recent = hub.recent.result.lock();
    drop(recent.expect("the lock is not poisoned").take_if(|last| last.at.elapsed() > LINGER));
    if let Some(last) = view.latest()
        && view.last_brief().is_none()
    {
        let made = brief(hub, last);
        if let Ok(brief) = made {
            hub.update(|view| view.last_brief = Some((last.index, Arc::new(brief))));
        }
    }
    member::settle_books(hub)
}
