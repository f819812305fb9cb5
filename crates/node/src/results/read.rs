//! Reads a result from the archive.

use crate::{
    api::{Code, Problem, ResultSummary},
    hub::Hub,
    loaded::{LastRead, Loaded},
    resources,
};
use std::{sync::Arc, time::Instant};
use tidewater_base::{Disk, Roster};
use tidewater_protocol::{
    Certificate,
    archive::{CERTIFICATES, EXPIRED, LISTING, Place, TOO_LONG, is_absent},
};

pub(crate) fn load(hub: &Hub, summary: &ResultSummary) -> Result<Arc<Loaded>, Problem> {
    let mut recent = hub.recent.result.lock().expect("the lock is not poisoned");
    // Any other result is dropped first, so that two are never held at once.
    let same = recent.take().filter(|last| last.index == summary.index);
    let loaded = match same {
        Some(last) => last.loaded,
        None => Arc::new(read(hub, summary)?),
    };
    // The engine may be about to take its pads off.
    if !loaded.record.needs_key {
        *recent =
            Some(LastRead { index: summary.index, at: Instant::now(), loaded: loaded.clone() });
    }
    Ok(loaded)
}

pub(super) fn read(hub: &Hub, summary: &ResultSummary) -> Result<Loaded, Problem> {
    let view = hub.view();
    let failed = |cause| hub.disk_failed(cause);
    let service = view.service()?;
    let lost = || {
        let cause = "this node's disk lost that result, and it is being fetched again";
        Problem::new(Code::Unavailable, format_args!("{cause}; try again shortly"))
    };
    let is_signer = |roster: Roster| roster.id() == summary.roster;
    let mut rosters =
        hub.archive.epochs().map_err(failed)?.into_iter().rev().map(|epoch| epoch.roster);
    let roster = rosters.find(|file| file.roster().is_ok_and(is_signer)).ok_or_else(lost)?;
    check_is_here(hub, summary)?;
    let stored = hub.archive.result(summary.index).map_err(failed)?.ok_or_else(lost)?;
    let stored = stored.map_err(|place| {
        service.mend(&summary.name, place);
        lost()
    })?;
    resources::check_result(stored.weight())?;
    let record = stored.decode().ok_or_else(undecodable)?;
    let banks: Vec<_> = roster.members.iter().map(|card| card.name.clone()).collect();
    let me = banks.iter().position(|bank| *bank == service.bank());
    Ok(Loaded { roster, banks, me, record })
}

/// The refusal for a result or terms whose bytes are undamaged, and make no sense.
pub(crate) fn undecodable() -> Problem {
    Problem::new(Code::Conflict, "a stored value does not decode; restore this node from a backup")
}

/// Whether only a result's certificate is here: the bank has discarded it, or no member served it.
pub(super) fn has_expired(hub: &Hub, summary: &ResultSummary) -> Result<bool, Problem> {
    holds_of_its_place(hub, summary, is_absent)
}

/// Whether the bank has discarded a result, which is then gone for good.
pub(super) fn is_discarded(hub: &Hub, summary: &ResultSummary) -> Result<bool, Problem> {
    holds_of_its_place(hub, summary, |disk, place| EXPIRED.contains(disk, &place))
}

fn holds_of_its_place(
    hub: &Hub,
    summary: &ResultSummary,
    holds: impl FnOnce(&mut dyn Disk, Place) -> bool,
) -> Result<bool, Problem> {
    hub.transact(|disk| LISTING.get(disk, &summary.index).is_some_and(|own| holds(disk, own.place)))
}

/// Fails, and says why, if only a result's certificate is here.
pub(super) fn check_is_here(hub: &Hub, summary: &ResultSummary) -> Result<(), Problem> {
    let absence = hub.transact(|disk| {
        let place = LISTING.get(disk, &summary.index)?.place;
        is_absent(disk, place)
            .then(|| (EXPIRED.contains(disk, &place), TOO_LONG.salvage(disk, &place)))
    })?;
    let name = &summary.name;
    let (code, cause) = match absence {
        None => return Ok(()),
        Some((true, _)) => (
            Code::NotFound,
            format!("the result of {name:?} is no longer kept; only its certificate is"),
        ),
        Some((false, None)) => (
            Code::NotFound,
            format!(
                "the result of {name:?} is no longer kept by any member that has answered; \
                 this node has its certificate, and goes on asking"
            ),
        ),
        Some((false, Some(longest))) => {
            let resources = hub.resources(&hub.view().service()?.identity.roster);
            let (code, cause) = match resources.headroom().longest_document() as u64 > longest {
                true => (Code::Unavailable, "is fetching that result; try again shortly"),
                false => (
                    Code::TooLarge,
                    "has too little memory to fetch that result; start it with more",
                ),
            };
            (code, format!("this node {cause}"))
        }
    };
    Err(Problem::new(code, cause))
}

/// The certificate of a result, which is all that is left once it has expired.
pub(crate) fn certificate(
    hub: &Hub,
    summary: &ResultSummary,
) -> Result<Option<Certificate>, Problem> {
    hub.transact(|disk| {
        let place = LISTING.get(disk, &summary.index)?.place;
        CERTIFICATES.get(disk, &place)
    })
}
