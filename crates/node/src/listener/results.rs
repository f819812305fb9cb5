//! The results that outsiders ask for. They come from the archive alone, so a node with no quorum serves them.

use crate::{
    api::{Code, Problem},
    books::cancellers,
    hub::{Hub, NodeView, blocking},
    known_readers::{KnownReaders, learn},
    resources,
    results::undecodable,
};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};
use tidewater_base::{Disk, codec};
use tidewater_program::{Reader, ReaderKey, declarations};
use tidewater_protocol::{
    Certificate, Delivery, Missing, Proposal, Refusal,
    archive::{self, LISTING, Place, Stored},
};
use tokio::sync::watch;

/// How often the terms that were missing are looked for again.
const RETRY: Duration = Duration::from_secs(10);

/// Keeps the known readers current.
pub(super) async fn learn_readers(hub: Arc<Hub>, known: watch::Sender<KnownReaders>) {
    loop {
        let own = hub.clone();
        let Ok(learnt) = blocking(move || learn(&own)).await else { return };
        let seen = learnt.results;
        known.send_replace(learnt);
        hub.view_when(RETRY, |view| view.results.len() as u64 > seen).await;
    }
}

/// A result as its readers get it.
pub(super) struct Readable {
    pub certificate: Certificate,
    /// Each with whether it has outputs of its own.
    pub readers: Vec<(ReaderKey, bool)>,
    pub proposal: Bytes,
    /// As certified, so that a bank's private outputs are under its pads.
    pub outcome: Bytes,
}

impl Readable {
    pub fn read(hub: &Hub, name: &str, place: Place) -> Result<Self, Problem> {
        let Stored { certificate, proposal, outcome, .. } = stored(hub, name, place)?;
        let Proposal { job, .. } = codec::decode(&proposal).ok_or_else(undecodable)?;
        let declared = declarations(&job.source).unwrap_or_default();
        let readers = Reader::all_of(&job);
        Ok(Self {
            certificate,
            readers: readers.map(|it| (it.key, declared.has_outputs_for(&it.name))).collect(),
            proposal,
            outcome,
        })
    }
}

/// Where the result of this name is, or why this member has none to give.
pub(super) fn place(hub: &Hub, name: &str) -> Result<Place, Problem> {
    let view = hub.view();
    let summary = view.result(name).ok_or_else(|| no_result(&view, name))?;
    let kept = |disk: &mut dyn Disk| {
        let place = LISTING.get(disk, &summary.index)?.place;
        (!archive::is_absent(disk, place)).then_some(place)
    };
    let gone = || Problem::new(Code::NotFound, "this member no longer keeps that result");
    hub.transact(kept)?.ok_or_else(gone)
}

/// Refuses a night that a quorum has cancelled before it opened.
pub(super) async fn check_not_passed_over(hub: &Hub, name: &str) -> Result<(), Problem> {
    let view = hub.view();
    if view.engine.active
        && !view.engine.names.contains(name)
        && let Some(service) = &view.service
        && cancellers(service, name, None).await?.len() >= service.identity.committee().quorum()
    {
        let cause = format!("a quorum cancelled {name} before it opened");
        return Err(Problem::new(Code::Closed, cause));
    }
    Ok(())
}

fn no_result(view: &NodeView, name: &str) -> Problem {
    let engine = &view.engine;
    let lacks = |what| engine.lacks.iter().any(|lack| lack.what == what);
    let is_behind = !engine.active
        || !engine.awaited.is_empty() && view.ran_earlier(name)
        || lacks(Missing::Records) && view.ran_earlier(name)
        || lacks(Missing::Results);
    if view.release.needed.is_some() {
        let cause =
            "this member has yet to follow the others to a new release; add another to --via";
        Problem::new(Code::Pending, cause)
    } else if is_behind {
        Problem::new(Code::Unavailable, "this member is catching up")
    } else if let Some(ending) = view.ending(name) {
        Refusal::Ended(name.into(), ending).into()
    } else if view.ran_earlier(name) {
        let cause = "this member joined after that night, and has no result of it; add an older one to --via";
        Problem::new(Code::NotFound, cause)
    } else {
        Problem::new(Code::NotYet, format_args!("{name} has no result yet"))
    }
}

pub(super) fn read(hub: &Hub, name: &str, place: Place) -> Result<Delivery, Problem> {
    let stored = stored(hub, name, place)?;
    resources::check_result(stored.weight())?;
    stored.decode().ok_or_else(undecodable)
}

fn stored(hub: &Hub, name: &str, place: Place) -> Result<Stored, Problem> {
    hub.transact(|disk| Stored::read(disk, place))?.ok_or_else(|| damaged(hub, name, place))
}

/// Has a result fetched again, and gives the refusal until then.
pub(super) fn damaged(hub: &Hub, name: &str, place: Place) -> Problem {
    hub.view().service.inspect(|service| service.mend(name, place));
    Problem::new(Code::Unavailable, "this member is fetching that result again")
}
