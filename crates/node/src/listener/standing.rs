//! Tells a filer where it stands.

use super::desk::Guest;
use crate::{
    api::{Code, Problem},
    filing::Standing,
    service::Service,
};
use axum::{
    Extension, Json,
    extract::{Path, Query},
};
use serde::Deserialize;
use std::time::Duration;
use tidewater_base::{Digest, Disk};
use tidewater_protocol::{
    Attested, Engine, Input,
    filers::{Agenda, Barred, Confirmation, Entry, FilerReceipt, Inquiry, Question},
};

/// How long a request waits for a quorum's signatures.
const GATHERING: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
pub(super) struct About {
    book: Option<Digest>,
}

pub(super) async fn seat(
    Extension(guest): Extension<Guest>,
    Path(proposal): Path<Digest>,
    Query(About { book }): Query<About>,
) -> Result<Json<Standing>, Problem> {
    let key = guest.key;
    let (night, position) = guest.night(proposal)?;
    let service = guest.desk.hub.view().service()?.clone();
    // A packet goes only after its fold, so if it is gone here, the seat below shows that.
    let is_held = book.is_some_and(|book| service.spool.holds(book));
    let read = move |engine: &Engine, _: &mut dyn Disk| {
        let session = engine.ledger().sessions.values().find(|it| it.terms.proposal == proposal)?;
        let seat = session.filers.seats.get(&position).copied();
        let next = Entry { seat: position, key, replaces: seat.map(|seat| seat.book) };
        Some((seat, engine.admits(session.id, &next).err()))
    };
    let (seat, barred) = match night.listed {
        Some(seats) => (seats.get(&position).copied(), Some(Barred::Closed)),
        // If it has just left the ledger, the next refresh will find out how it ended.
        None => service.query(read).await?.ok_or_else(|| {
            Problem::new(Code::Unavailable, "this member does not know yet how that night ended")
        })?,
    };
    let receipt = match seat {
        Some(seat) => Some(receipt(&service, proposal, position, seat.count).await?),
        None => None,
    };
    let barred = barred.map(|cause| cause.to_string());
    Ok(Json(Standing { roster: service.identity.roster.id(), receipt, barred, is_held }))
}

async fn receipt(
    service: &Service,
    proposal: Digest,
    seat: u32,
    count: u8,
) -> Result<FilerReceipt, Problem> {
    // One that is kept may be from before a correction.
    let is_newest = |receipt: &FilerReceipt| receipt.statement.seat.count >= count;
    let kept = |wait| service.receipts.filed.wait((proposal, seat), is_newest, wait);
    if let Some(receipt) = kept(Duration::ZERO).await {
        return Ok(receipt);
    }
    service.tell(Input::SeekReceipt { proposal, seat });
    kept(GATHERING).await.ok_or_else(unsigned)
}

pub(super) async fn confirmation(
    Extension(guest): Extension<Guest>,
    Path((proposal, challenge)): Path<(Digest, Digest)>,
) -> Result<Json<Confirmation>, Problem> {
    let (_, seat) = guest.night(proposal)?;
    let service = guest.desk.hub.view().service()?.clone();
    let is_answer = |kept: &Confirmation| kept.statement.challenge == challenge;
    let kept = |wait| service.receipts.confirmed.wait((proposal, seat), is_answer, wait);
    if let Some(confirmation) = kept(Duration::ZERO).await {
        return Ok(Json(confirmation));
    }
    service.tell(Input::Confirm(Question { proposal, seat, challenge }));
    kept(GATHERING).await.map(Json).ok_or_else(unsigned)
}

pub(super) async fn agenda(
    Extension(guest): Extension<Guest>,
    Path(challenge): Path<Digest>,
) -> Result<Json<Attested<Agenda>>, Problem> {
    let nights = guest.desk.nights.borrow().clone();
    if !nights.is_current(&guest.key) {
        let former = || Problem::new(Code::Unauthorized, "no recent night has that key");
        return Err(nights.doubt().unwrap_or_else(former));
    }
    let service = guest.desk.hub.view().service()?.clone();
    let is_answer = |kept: &Attested<Agenda>| kept.statement.challenge == challenge;
    let kept = |wait| service.receipts.agendas.wait(guest.key, is_answer, wait);
    if let Some(agenda) = kept(Duration::ZERO).await {
        return Ok(Json(agenda));
    }
    service.tell(Input::Inquire(Inquiry { filer: guest.key, challenge }));
    kept(GATHERING).await.map(Json).ok_or_else(unsigned)
}

fn unsigned() -> Problem {
    Problem::new(Code::Unavailable, "the members are still signing their answer")
}
