//! A publisher: one who signs a series' tables, and hands them to members' listeners.
//!
//! A listener may post a publication and keep its tables, so all of them get it. What they say of it is
//! unsigned, so the publisher goes by most of them.

use super::{Carrier, FilingError, Outsider, Role, Wishes, setbacks::not_yet};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{Code, Problem, PublisherCard, SeriesState, names::check_name};
use tidewater_base::{Digest, Roster, Secrets, codec, fresh_entropy};
use tidewater_client::{ClientError, escape, parse};
use tidewater_folder::Error;
use tidewater_protocol::series::{Document, Publication, Signed};

/// How often a listener is asked what has come of a publication, before it is sent again.
const POLLS: usize = 30;
/// A listener takes one request a second.
const SPACING: Duration = Duration::from_secs(1);
/// How long the other listeners have after the first has answered, unless more than t agree.
const GRACE: Duration = Duration::from_secs(30);

/// A publisher's folder.
pub struct Publisher(pub Outsider);

#[derive(Serialize, Deserialize)]
struct PublisherPins {
    roster: Digest,
}

/// What has come of a publication, in one listener's words.
type Outcome = Result<SeriesState, Problem>;

impl Publisher {
    /// Makes a new folder, and the card that banks name in their orders.
    pub fn create(path: &Path, name: &str, roster: Digest) -> Result<PublisherCard, FilingError> {
        check_name(name).map_err(FilingError::Invalid)?;
        let secrets = Secrets::from_seed(fresh_entropy());
        let made = Outsider::create(path, Role::Publisher, &PublisherPins { roster }, &secrets)?;
        Ok(PublisherCard { publisher: name.into(), key: made.secrets().public_key() })
    }

    /// Opens a folder.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Outsider::open(path, Role::Publisher).map(Self)
    }

    /// The newest roster that the pinned one is proven to have handed over to.
    pub fn roster(&self, via: &[Carrier], wishes: (bool, Wishes)) -> Result<Roster, FilingError> {
        self.0.seek(via, wishes, |_, _| Ok(()), |heard| Ok(heard.roster))
    }

    /// Publishes tables, and waits until they are in force. It is safe to repeat.
    pub fn publish(
        &self,
        via: &[Carrier],
        prefix: &str,
        (publication, tables): &(Publication, Document),
        wishes: Wishes,
    ) -> Result<SeriesState, FilingError> {
        let (revision, digests) = (publication.revision, publication.digests(tables));
        let attempt = |roster: Roster| {
            let signature = self.0.secrets().sign(publication.statement(roster.id(), prefix));
            let signed =
                Signed { publication: publication.clone(), roster: roster.id(), signature };
            let (body, prefix) =
                ([&codec::encode(&signed)[..], &tables.0].concat(), prefix.to_owned());
            let is_taken = Arc::new(AtomicBool::new(false));
            let note = is_taken.clone();
            let hand = move |it: &Carrier, own: &Secrets| {
                hand_over(it, own, &prefix, &body, |it| it.outcome(revision, &digests), &note)
            };
            let enough = roster.committee().t() + 1;
            let all = self.ask_all(via, wishes, hand, |all| in_force(all).count() >= enough);
            judge(all, is_taken.load(Relaxed))
        };
        let outcome = self.0.seek(via, (true, wishes), |_, _| Ok(()), |it| attempt(it.roster))?;
        Ok(outcome.map_err(ClientError::Refused)?)
    }

    /// What each listener says of a series, with this night or else the last that has been due.
    pub fn status(
        &self,
        via: &[Carrier],
        prefix: &str,
        session: Option<&str>,
        missing: bool,
    ) -> Vec<Result<SeriesState, FilingError>> {
        let night = session.map(|name| format!("&session={}", escape(name))).unwrap_or_default();
        let path = format!("/v1/series/{}?missing={missing}{night}", escape(prefix));
        self.ask_all(via, Wishes::default(), move |it, own| get(it, own, &path), |_| false)
    }

    /// The currency of a series' terms in force, if they name one, as most listeners have it.
    pub fn currency(
        &self,
        via: &[Carrier],
        prefix: &str,
        wishes: Wishes,
    ) -> Result<Option<String>, FilingError> {
        let attempt = |roster: Roster| {
            let path = format!("/v1/series/{}/currency", escape(prefix));
            let ask = move |it: &Carrier, own: &Secrets| get::<Option<String>>(it, own, &path);
            let is_enough =
                |all: &[_]| usual(all).is_some_and(|(count, _)| count > roster.committee().t());
            let all = self.ask_all(via, wishes, ask, is_enough);
            match usual(&all) {
                Some((count, code)) if 2 * count > all.iter().flatten().count() => {
                    Ok(Ok(code.clone()))
                }
                Some(_) => {
                    let cause =
                        "the listeners differ on the series' currency, so add more to --via";
                    Ok(Err(Problem::new(Code::Unavailable, cause)))
                }
                None => Err(first_failure(all)),
            }
        };
        let said = self.0.seek(via, (true, wishes), |_, _| Ok(()), |it| attempt(it.roster))?;
        Ok(said.map_err(ClientError::Refused)?)
    }

    /// Asks all listeners at once, and gives their answers in their order.
    fn ask_all<T: Send + 'static>(
        &self,
        via: &[Carrier],
        wishes: Wishes,
        ask: impl Fn(&Carrier, &Secrets) -> Result<T, ClientError> + Send + Sync + 'static,
        is_enough: impl Fn(&[Result<T, FilingError>]) -> bool,
    ) -> Vec<Result<T, FilingError>> {
        let ((tell, told), ask) = (mpsc::channel(), Arc::new(ask));
        for (at, carrier) in via.iter().cloned().enumerate() {
            let (tell, ask, secrets) = (tell.clone(), ask.clone(), self.0.secrets().clone());
            thread::spawn(move || drop(tell.send((at, ask(&carrier, &secrets)))));
        }
        drop(tell);
        // Even the last try gets time to hear why it fails.
        let start = Instant::now();
        let is_late = || wishes.has_given_up() && start.elapsed() > 2 * SPACING;
        let silent =
            |it: &Carrier| Err(FilingError::NotYet(format!("no answer from {}", it.url())));
        let (mut all, mut first) = (Vec::from_iter(via.iter().map(silent)), None::<Instant>);
        while !is_enough(&all) && !is_late() && first.is_none_or(|it| it.elapsed() < GRACE) {
            match told.recv_timeout(SPACING / 10) {
                Ok((at, answer)) => {
                    first = first.or(answer.is_ok().then(Instant::now));
                    all[at] = answer.map_err(not_yet);
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
        }
        all
    }
}

fn get<T: DeserializeOwned>(
    carrier: &Carrier,
    secrets: &Secrets,
    path: &str,
) -> Result<T, ClientError> {
    match carrier.get(secrets, path) {
        // A publication may have had the last of this second's requests.
        Err(cause) if cause.code() == Some(Code::Unavailable) => {
            thread::sleep(SPACING);
            parse(&carrier.get(secrets, path)?)
        }
        answer => parse(&answer?),
    }
}

/// The answer that most listeners give, after their number.
fn usual<T: Ord>(all: &[Result<T, FilingError>]) -> Option<(usize, &T)> {
    let said = || all.iter().flatten();
    said().map(|own| (said().filter(|it| *it == own).count(), own)).max()
}

/// Gives one listener a publication, and asks for a while what has come of it.
fn hand_over(
    carrier: &Carrier,
    secrets: &Secrets,
    prefix: &str,
    body: &[u8],
    outcome: impl Fn(&SeriesState) -> Option<Result<(), Problem>>,
    is_taken: &AtomicBool,
) -> Result<Option<Outcome>, ClientError> {
    let path = format!("/v1/series/{}", escape(prefix));
    let mut is_sent = false;
    for _ in 0..POLLS {
        let answer = match is_sent {
            false => {
                carrier.put_bytes(secrets, &format!("{path}/publication"), body).map(|()| None)
            }
            true => carrier.get(secrets, &path).and_then(|it| parse::<SeriesState>(&it)).map(Some),
        };
        match answer {
            Ok(None) => {
                is_sent = true;
                is_taken.store(true, Relaxed);
            }
            Ok(Some(state)) if let Some(it) = outcome(&state) => {
                return Ok(Some(it.map(|()| state)));
            }
            Err(cause) if cause.code() != Some(Code::Unavailable) => return Err(cause),
            _ => {}
        }
        thread::sleep(SPACING);
    }
    Ok(None)
}

fn in_force(all: &[Result<Option<Outcome>, FilingError>]) -> impl Iterator<Item = &SeriesState> {
    all.iter().flatten().flatten().flatten()
}

/// The outcome that most listeners have, of those that have any. Without one the publisher tries again.
fn judge(
    all: Vec<Result<Option<Outcome>, FilingError>>,
    is_taken: bool,
) -> Result<Outcome, FilingError> {
    let taken = Vec::from_iter(in_force(&all));
    let refused = Vec::from_iter(all.iter().flatten().flatten().filter_map(|it| it.as_ref().err()));
    match (taken.first(), refused.first()) {
        (Some(state), _) if taken.len() > refused.len() => Ok(Ok((*state).clone())),
        (_, Some(cause)) if refused.len() > taken.len() => Ok(Err((*cause).clone())),
        (_, Some(cause)) => {
            let cause =
                format!("the listeners differ, so add more to --via. Half say: {}", cause.message);
            Ok(Err(Problem::new(Code::Unavailable, cause)))
        }
        // A listener that has taken it may still be asked when the publisher's time is up.
        _ if is_taken || all.iter().any(Result::is_ok) => {
            Err(FilingError::NotYet("a quorum has yet to check it".into()))
        }
        _ => Err(first_failure(all)),
    }
}

fn first_failure<T>(all: Vec<Result<T, FilingError>>) -> FilingError {
    match all.into_iter().find_map(Result::err).expect("there is a listener") {
        FilingError::Carrier(cause) if cause.code() == Some(Code::NotYet) => {
            FilingError::NotYet(cause.to_string())
        }
        cause => cause,
    }
}
