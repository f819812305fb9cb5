//! Takes a packet. All that can be refused is refused before the body, and the rest as it is read.

use super::{
    desk::{Guest, refusal},
    rations::Costly,
};
use crate::{
    accept::Caller,
    api::{Code, Problem},
    filing::{Layout, time_for},
    hub::blocking,
    spool::Incoming,
};
use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::{Path, Query},
    http::StatusCode,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::Digest;
use tidewater_protocol::{
    Input,
    filers::{Entry, Form},
};

/// How long an upload may stand still, or wait for this node's disk.
const STALL: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
pub(super) struct Follows {
    replaces: Option<Digest>,
}

pub(super) async fn take(
    Extension(guest): Extension<Guest>,
    Path((proposal, book)): Path<(Digest, Digest)>,
    Query(Follows { replaces }): Query<Follows>,
    body: Body,
) -> Result<StatusCode, Problem> {
    let (desk, (night, seat)) = (&guest.desk, guest.night(proposal)?);
    let (_, counter) = night.for_filing()?;
    let service = desk.hub.view().service()?.clone();
    let (form, entry) = (counter.form, Entry { seat, key: guest.key, replaces });
    let session = form.session();
    let admitted = service.query(move |engine, _| engine.admits(session, &entry)).await?;
    let needs_undo = admitted.map_err(refusal)?;
    if !counter.is_open || form.roster().id() != service.identity.roster.id() {
        return Err(Problem::new(Code::Closed, "this member carries no books; use another"));
    }
    let books = Vec::from_iter([book].into_iter().chain(replaces.filter(|_| needs_undo)));
    let len = Layout::of(&form).len() * books.len() as u64;
    if body.size_hint().exact() != Some(len) {
        return Err(Problem::invalid(format_args!("this upload must state a length of {len}")));
    }

    let full = || Problem::new(Code::Unavailable, "this member has no room for a packet just now");
    let _turns =
        (desk.rations.turn_to_upload(guest.key)?, desk.uploads.try_acquire().map_err(|_| full())?);
    let (spool, most) = (service.spool.clone(), desk.spool_bytes);
    let mut file =
        blocking(move || spool.begin(len, most).map_err(unwritten)?.ok_or_else(full)).await?;
    desk.rations.spend(proposal, guest.key, Costly::Upload)?;

    let mut source = Source {
        body,
        caller: &guest.caller,
        unread: Bytes::new(),
        began: Instant::now(),
        bytes: 0,
    };
    for book in books {
        file = copy_packet(&mut source, file, &form, (entry, book)).await?;
    }
    guest.caller.allow(STALL);
    blocking(move || {
        service.tell(Input::Upload(file.finish().map_err(unwritten)?.into()));
        Ok(StatusCode::ACCEPTED)
    })
    .await
}

/// Checks the docket as every member will, and then each Δ against it.
async fn copy_packet(
    source: &mut Source<'_>,
    mut file: Incoming,
    form: &Form,
    (entry, book): (Entry, Digest),
) -> Result<Incoming, Problem> {
    let (layout, own) = (Layout::of(form), form.clone());
    let head = source.read(layout.head_len()).await?;
    let docket;
    (file, docket) = blocking(move || {
        let docket =
            layout.docket_in(&head).filter(|it| it.entry.key == entry.key && it.digest() == book);
        let docket =
            docket.ok_or_else(|| Problem::invalid("this is not the packet that was named"))?;
        own.check(&docket).map_err(Problem::invalid)?;
        file.write(&head).map_err(unwritten)?;
        Ok((file, Arc::new(docket)))
    })
    .await?;
    for member in (form.roster().committee().all() - docket.header.seeded).iter() {
        let (delta, form, docket) =
            (source.read(layout.delta).await?, form.clone(), docket.clone());
        file = blocking(move || {
            if !form.is_committed(&docket, member, &delta) {
                return Err(Problem::invalid("the packet is damaged"));
            }
            file.write(&delta).map(|()| file).map_err(unwritten)
        })
        .await?;
    }
    Ok(file)
}

/// A request's body, whose connection is ended if it stalls or falls behind.
struct Source<'a> {
    body: Body,
    caller: &'a Caller,
    unread: Bytes,
    began: Instant,
    bytes: u64,
}

impl Source<'_> {
    async fn read(&mut self, len: usize) -> Result<Vec<u8>, Problem> {
        let mut part = Vec::with_capacity(len);
        while part.len() < len {
            if self.unread.is_empty() {
                let left = time_for(self.bytes).saturating_sub(self.began.elapsed());
                self.caller.allow(left.min(STALL));
                let frame = poll_fn(|cx| Pin::new(&mut self.body).poll_frame(cx)).await;
                let data = frame.and_then(|frame| frame.ok()?.into_data().ok());
                self.unread = data.ok_or_else(|| Problem::invalid("the upload broke off"))?;
                self.bytes += self.unread.len() as u64;
            }
            part.extend_from_slice(&self.unread.split_to(self.unread.len().min(len - part.len())));
        }
        Ok(part)
    }
}

fn unwritten(cause: io::Error) -> Problem {
    tracing::warn!(%cause, "a filer's packet could not be saved");
    Problem::new(Code::Unavailable, "this member could not save the packet; use another")
}
