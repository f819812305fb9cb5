//! Gives a filer a night's terms, which can be megabytes.

use super::{desk::Guest, places::Place, rations::Costly};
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
    task::{Context, Poll},
};
use tidewater_base::Digest;

const PIECE_BYTES: usize = 32 << 10;

pub(super) async fn give(
    Extension(guest): Extension<Guest>,
    Path(proposal): Path<Digest>,
) -> Result<Body, Problem> {
    let (night, _) = guest.night(proposal)?;
    download(&guest, proposal, night.for_filing()?.proposal)
}

/// A folder that lacks them needs them to compare its figures with the book that counted.
pub(super) async fn give_ended(
    Extension(guest): Extension<Guest>,
    Path(name): Path<String>,
) -> Result<Body, Problem> {
    let (hub, own) = (&guest.desk.hub, name.clone());
    let service = hub.view().service()?.clone();
    let unkept = || Problem::new(Code::NotFound, "this member has no terms of that night for you");
    if !service.query(move |engine, _| engine.has_seats(&own)).await? {
        return Err(unkept());
    }
    let night = guest.desk.ended.night(hub, &name).await?;
    night.prover.prove(guest.key).leaf.ok_or_else(unkept)?;
    let proposal = guest.desk.ended.proposal(hub, &night).await?;
    let proposal =
        proposal.ok_or_else(|| guest.desk.nights.borrow().doubt().unwrap_or_else(unkept))?;
    download(&guest, night.prover.root().proposal, proposal)
}

fn download(guest: &Guest, proposal: Digest, unsent: Bytes) -> Result<Body, Problem> {
    // All copies share one buffer, so they need no room.
    let place = guest.place(proposal, Costly::Proposal, unsent.len() as u64, u64::MAX)?;
    Ok(Body::new(Download { unsent, place }))
}

/// An answer whose progress keeps its place.
struct Download {
    unsent: Bytes,
    place: Place,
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
