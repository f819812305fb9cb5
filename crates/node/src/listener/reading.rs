//! Gives a reader a result whose terms name it, and its own part.

use super::{
    download::download,
    rations::Costly,
    reception::Guest,
    results::{Readable, check_not_passed_over, damaged, place},
};
use crate::{
    api::{Code, Problem},
    filing::Signed,
    hub::blocking,
};
use axum::{Extension, Json, body::Body, extract::Path};
use serde::Deserialize;
use std::sync::Arc;
use tidewater_base::PublicKey;
use tidewater_protocol::{
    Annexed, Attested, Refusal, Verdict,
    archive::{self, Place},
};

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Document {
    Terms,
    Outcome,
    Part,
}

/// A result that the guest may read.
struct Granted {
    result: Arc<Readable>,
    place: Place,
    /// The guest's exchange key, if it is owed a part.
    owed: Option<PublicKey>,
}

pub(super) async fn signed(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Json<Signed>, Problem> {
    let Granted { result, place, owed } = grant(&guest, &name).await?;
    let annex = match owed {
        Some(_) => Some(annex(&guest, place).await?),
        None => None,
    };
    Ok(Json(Signed { certificate: result.certificate.clone(), annex }))
}

pub(super) async fn give(
    Extension(guest): Extension<Guest>,
    Path((name, document)): Path<(String, Document)>,
) -> Result<Body, Problem> {
    let Granted { result, place, owed } = grant(&guest, &name).await?;
    let (what, bytes) = match document {
        Document::Terms => (Costly::Proposal, result.proposal.clone()),
        Document::Outcome => (Costly::Outcome, result.outcome.clone()),
        Document::Part => {
            let none = || Problem::new(Code::NotFound, "that result has no part for this reader");
            let key = owed.ok_or_else(none)?;
            let named = annex(&guest, place).await?.statement.part_for(key).ok_or_else(none)?;
            let hub = &guest.desk.hub;
            let _turn = guest.desk.results.reading.lock().await;
            let read =
                move |disk: &mut dyn tidewater_base::Disk| archive::part(disk, place, named.digest);
            let part = hub.with_archive(move |hub| hub.archive.transact(read)).await?;
            (Costly::Part, part.ok_or_else(|| damaged(hub, &name, place))?)
        }
    };
    download(&guest, result.certificate.statement.proposal, what, bytes)
}

async fn grant(guest: &Guest, name: &str) -> Result<Granted, Problem> {
    let desk = &guest.desk;
    let unnamed = || {
        Problem::new(
            Code::Forbidden,
            format_args!("this key is no reader's in the terms of {name}"),
        )
    };
    let is_known = desk.readers.borrow().keys.contains(&guest.key);
    if !is_known && !desk.nights.borrow().has_former_reader(guest.key) {
        return Err(unnamed());
    }
    check_not_passed_over(&desk.hub, name).await?;
    let (hub, own) = (desk.hub.clone(), name.to_owned());
    let place = blocking(move || place(&hub, &own)).await?;
    if !is_known {
        // The result may have come since the gate looked.
        let is_new = desk.readers.borrow().results < desk.hub.view().results.len() as u64;
        let may_be_named = is_new || desk.readers.borrow().keys.contains(&guest.key);
        return Err(if may_be_named { Refusal::CatchingUp.into() } else { unnamed() });
    }
    let (hub, own) = (desk.hub.clone(), name.to_owned());
    let result = desk.results.get(name, move || Readable::read(&hub, &own, place)).await?;
    let listed = result.readers.iter().find(|(key, _)| key.signing == guest.key);
    let &(key, has_outputs) = listed.ok_or_else(unnamed)?;
    let is_owed = has_outputs && result.certificate.statement.outcome != Verdict::abandoned();
    Ok(Granted { result, place, owed: is_owed.then_some(key.exchange) })
}

async fn annex(guest: &Guest, place: Place) -> Result<Attested<Annexed>, Problem> {
    let hub = guest.desk.hub.clone();
    let annex = blocking(move || hub.transact(|disk| archive::annex(disk, place))).await?;
    let view = guest.desk.hub.view();
    if annex.is_none() && view.service()?.query(move |it, _| it.has_lost_annex(place)).await? {
        let cause = "this member has the result, but no member has this reader's part any more";
        return Err(Problem::new(Code::NotFound, cause));
    }
    let cause = "this member has the result, and this reader's part is still to come";
    annex.ok_or_else(|| Problem::new(Code::Unavailable, cause))
}
