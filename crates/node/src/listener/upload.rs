//! Takes a packet. All that can be refused is refused before the body, and the rest as it is read.

use super::{
    places::Place,
    rations::Costly,
    reception::{Guest, refusal},
    space::Space,
};
use crate::{
    api::{Code, Problem},
    filing::{Layout, check_head},
    hub::blocking,
    service::Service,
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
use tidewater_base::{Digest, PublicKey, Revision};
use tidewater_protocol::{
    Input, SessionId,
    filers::{Entry, Form},
};

/// The most of a part that an upload holds in memory. Only the few workers ever hold a whole one.
const PIECE_BYTES: usize = 512 << 10;
/// How often an upload is checked to be of use still. It may be a spare, whose book is folded meanwhile.
const RECHECK: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
pub(super) struct Follows {
    revision: Revision,
    replaces: Option<Digest>,
}

pub(super) async fn take(
    Extension(guest): Extension<Guest>,
    Path((proposal, book)): Path<(Digest, Digest)>,
    Query(Follows { revision, replaces }): Query<Follows>,
    body: Body,
) -> Result<StatusCode, Problem> {
    let (night, seat) = guest.night(proposal)?;
    let counter = night.for_filing()?.counter;
    let service = guest.desk.hub.view().service()?.clone();
    let form = counter.form;
    let entry = Entry { seat, key: guest.key, revision, replaces };
    let mut admission = Admission {
        service: service.clone(),
        session: form.session(),
        entry,
        checked: Instant::now(),
    };
    admission.check().await?;
    if !counter.is_open || form.roster().id() != service.identity.roster.id() {
        return Err(Problem::new(Code::Closed, "this member carries no books; use another"));
    }
    let books = Vec::from_iter([book].into_iter().chain(replaces));
    let len = books.len() as u64 * Layout::of(&form).len();
    if body.size_hint().exact() != Some(len) {
        return Err(Problem::invalid(format_args!("this upload must state a length of {len}")));
    }
    if len > guest.desk.spool_bytes {
        let mib = len.div_ceil(1 << 20);
        let message = format!("this member's `spool_mib` leaves no room for {mib} MiB");
        return Err(Problem::new(Code::Unavailable, message));
    }

    let (desk, own) = (guest.desk.clone(), service.clone());
    let room = blocking(move || Ok(Space::measure(&desk, &own).room())).await?;
    let place = guest.place(proposal, Costly::Upload(replaces), len, room)?;
    let spool = service.spool.clone();
    let mut file = blocking(move || spool.begin().map_err(unwritten)).await?;
    let mut source = Source { body, place, admission, unread: Bytes::new() };
    for book in books {
        file = copy_packet(&mut source, file, &form, book, guest.key).await?;
    }
    let place = source.place;
    blocking(move || {
        service.tell(Input::Upload(file.finish().map_err(unwritten)?.into()));
        // Its room is reserved until the spool counts it, even if the filer has gone.
        drop(place);
        Ok(StatusCode::ACCEPTED)
    })
    .await
}

/// Checks the docket as every member will, and then each part against it.
async fn copy_packet(
    source: &mut Source,
    file: Incoming,
    form: &Form,
    book: Digest,
    key: PublicKey,
) -> Result<Incoming, Problem> {
    let layout = Layout::of(form);
    let file = source.copy(layout.head_len(), file).await?;
    let own = form.clone();
    let check = move |head: &[u8]| check_head(&own, key, book, head).map_err(Problem::invalid);
    let (mut file, docket) = check_tail(file, layout.head_len(), check).await?;
    let docket = Arc::new(docket);
    for (part, len) in layout.parts(docket.header.seeded) {
        file = source.copy(len, file).await?;
        let form = form.clone();
        let docket = docket.clone();
        (file, _) = check_tail(file, len, move |bytes| {
            let is_committed = form.is_committed(&docket, part, bytes);
            is_committed.then_some(()).ok_or_else(|| Problem::invalid("the packet is damaged"))
        })
        .await?;
    }
    Ok(file)
}

/// Has a worker read back the last bytes of a file, and check them.
async fn check_tail<T: Send + 'static>(
    mut file: Incoming,
    len: usize,
    check: impl FnOnce(&[u8]) -> Result<T, Problem> + Send + 'static,
) -> Result<(Incoming, T), Problem> {
    blocking(move || {
        let found = check(&file.tail(len).map_err(unwritten)?)?;
        Ok((file, found))
    })
    .await
}

/// Whether the ledger would take a book.
struct Admission {
    service: Arc<Service>,
    session: SessionId,
    entry: Entry,
    checked: Instant,
}

impl Admission {
    async fn check(&mut self) -> Result<(), Problem> {
        let Self { session, entry, .. } = *self;
        let admitted = self.service.query(move |engine, _| engine.admits(session, &entry)).await?;
        self.checked = Instant::now();
        admitted.map_err(refusal)
    }
}

/// A request's body, whose progress keeps its place.
struct Source {
    body: Body,
    place: Place,
    admission: Admission,
    unread: Bytes,
}

impl Source {
    /// Appends the next bytes to a file.
    async fn copy(&mut self, len: usize, mut file: Incoming) -> Result<Incoming, Problem> {
        for start in (0..len).step_by(PIECE_BYTES) {
            let piece = self.read(PIECE_BYTES.min(len - start)).await?;
            if self.admission.checked.elapsed() > RECHECK {
                self.admission.check().await?;
            }
            file = blocking(move || file.write(&piece).map(|()| file).map_err(unwritten)).await?;
        }
        Ok(file)
    }

    async fn read(&mut self, len: usize) -> Result<Vec<u8>, Problem> {
        let mut piece = Vec::with_capacity(len);
        while piece.len() < len {
            if self.unread.is_empty() {
                let frame = poll_fn(|cx| Pin::new(&mut self.body).poll_frame(cx)).await;
                let data = frame.and_then(|frame| frame.ok()?.into_data().ok());
                self.unread = data.ok_or_else(|| Problem::invalid("the upload broke off"))?;
                self.place.advance(self.unread.len());
            }
            let taken = self.unread.split_to(self.unread.len().min(len - piece.len()));
            piece.extend_from_slice(&taken);
        }
        Ok(piece)
    }
}

fn unwritten(cause: io::Error) -> Problem {
    tracing::warn!(%cause, "a filer's packet could not be saved");
    Problem::new(Code::Unavailable, "this member could not save the packet; use another")
}
