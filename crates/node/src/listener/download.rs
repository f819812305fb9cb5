//! Gives a filer a night's terms and its report, which can be megabytes.

use super::{ended::EndedNight, places::Place, rations::Costly, reception::Guest};
use crate::api::{Code, Problem};
use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::Path,
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::{
    convert::Infallible,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tidewater_base::Digest;
use tidewater_program::Status;
use tidewater_protocol::filers::Leaf;

const PIECE_BYTES: usize = 32 << 10;

pub(super) async fn give(
    Extension(guest): Extension<Guest>,
    Path(proposal): Path<Digest>,
) -> Result<Body, Problem> {
    let (night, _) = guest.night(proposal)?;
    download(&guest, proposal, Costly::Proposal, night.for_filing()?.proposal)
}

/// A folder that lacks them needs them to compare its figures with the book that counted.
pub(super) async fn give_ended(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Body, Problem> {
    let (night, _) = own_ended(&guest, &name).await?;
    let proposal = guest.desk.ended.proposal(&guest.desk.hub, &night).await?;
    let proposal =
        proposal.ok_or_else(|| guest.desk.nights.borrow().doubt().unwrap_or_else(unkept))?;
    download(&guest, night.prover.root().proposal, Costly::Proposal, proposal)
}

/// Every filer gets the whole, so that its request shows nothing of its cells.
pub(super) async fn give_report(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Body, Problem> {
    let (night, leaf) = own_ended(&guest, &name).await?;
    let root = night.prover.root();
    if root.report.is_none() || leaf.seat.is_none_or(|book| book.status != Status::Counted) {
        return Err(Problem::new(Code::Forbidden, "that night has no report for this filer"));
    }
    let report = guest.desk.ended.report(&guest.desk.hub, &night).await?;
    if leaf.position as usize >= report.seats {
        let cause = "that night has no report for this filer, whom the banks had yet to review";
        return Err(Problem::new(Code::Forbidden, cause));
    }
    download(&guest, root.proposal, Costly::Outcome, report.encoded)
}

/// A night that has ended with a seat for the guest, and that seat.
async fn own_ended(guest: &Guest, name: &str) -> Result<(Arc<EndedNight>, Leaf), Problem> {
    let (hub, own) = (&guest.desk.hub, name.to_owned());
    let service = hub.view().service()?.clone();
    if !service.query(move |engine, _| engine.has_seats(&own)).await? {
        return Err(unkept());
    }
    let night = guest.desk.ended.night(hub, name).await?;
    let leaf = night.prover.prove(guest.key).leaf.ok_or_else(unkept)?;
    Ok((night, leaf))
}

fn unkept() -> Problem {
    Problem::new(Code::NotFound, "this member has no terms of that night for you")
}

pub(super) fn download(
    guest: &Guest,
    proposal: Digest,
    what: Costly,
    unsent: Bytes,
) -> Result<Body, Problem> {
    // All copies share one buffer, but for the few readers' parts, so they need no room.
    let place = guest.place(proposal, what, unsent.len() as u64, u64::MAX)?;
    Ok(Body::new(Download { unsent, place }))
}

/// An answer whose progress keeps its place.
pub(super) struct Download {
    pub unsent: Bytes,
    pub place: Place,
}

impl HttpBody for Download {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let len = self.unsent.len().min(PIECE_BYTES);
        self.place.advance(len);
        let piece = self.unsent.split_to(len);
        Poll::Ready((len > 0).then(|| Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unsent.len() as u64)
    }
}
