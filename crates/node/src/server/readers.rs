//! Keeps the memory that readers of results take within bounds.
//!
//! A part of a large result renders to hundreds of megabytes. So one is rendered at a time, beside one workbook, readers
//! of the same part share its bytes, and the bytes that wait to be sent have a budget.

use super::reports::may_read_books;
use crate::{
    api::{Code, Problem},
    authorization,
    hub::Hub,
};
use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::{MatchedPath, Request, State},
    http::{HeaderMap, Method, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::{
    collections::HashMap,
    io,
    pin::Pin,
    sync::{Arc, Mutex, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    sync::{OnceCell, OwnedSemaphorePermit, Semaphore, mpsc},
    time::timeout,
};

/// The most that large answers hold while they are sent. A still larger one is sent alone.
const BUDGET: usize = 512 << 20;
/// An answer up to this size is left to its connection, and a larger one is sent in such pieces.
const PIECE: usize = 128 << 10;
/// How long a reader may take over one piece.
const READER_PATIENCE: Duration = Duration::from_secs(30);
/// How long an answer waits for earlier ones to make room.
const ROOM_PATIENCE: Duration = Duration::from_secs(120);

/// What a node's readers share.
pub(super) struct ResultReaders {
    hub: Arc<Hub>,
    /// The answers that are awaited or being sent.
    shared: Mutex<HashMap<AnswerKey, Weak<AnswerSlot>>>,
    /// Held from the start of rendering until the budget has taken the answer.
    turn: Semaphore,
    /// The same for workbooks. A register's takes ten seconds, for which a page or a daily job need not wait.
    workbooks_turn: Semaphore,
    room: Arc<Semaphore>,
}

/// A request's path and query, the number of results, on which `latest` depends, and whether it may get a
/// report's positions in every cell.
type AnswerKey = (String, usize, bool);

/// Which readers of a route get one answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sharing {
    /// All that ask before it has been sent, since a certified part never changes.
    Certified,
    /// The readers that ask before its rendering begins. A report gains warnings, so a later reader
    /// needs a newer one.
    Waiting,
    /// None.
    Alone,
}

/// The first of its readers to get a turn fills it.
type AnswerSlot = OnceCell<LargeAnswer>;

struct LargeAnswer {
    status: StatusCode,
    headers: HeaderMap,
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl ResultReaders {
    pub fn new(hub: Arc<Hub>) -> Arc<Self> {
        let room = Arc::new(Semaphore::new(BUDGET));
        let [turn, workbooks_turn] = [1, 1].map(Semaphore::new);
        Arc::new(Self { hub, shared: Mutex::default(), turn, workbooks_turn, room })
    }

    fn slot_for(&self, request: &Request, sharing: Sharing) -> Arc<AnswerSlot> {
        if sharing == Sharing::Alone || request.method() != Method::GET {
            return Arc::default();
        }
        let shows_book = sharing == Sharing::Waiting && may_read_books(&self.hub);
        let key = (request.uri().to_string(), self.hub.view().results.len(), shows_book);
        let mut shared = self.shared.lock().expect("the lock is not poisoned");
        shared.retain(|_, slot| slot.strong_count() > 0);
        let slot = shared.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        shared.insert(key, Arc::downgrade(&slot));
        slot
    }

    /// Gives a large answer, or else a response that needs no budget. The slot `to_close` takes no more readers
    /// once the work begins.
    async fn render(
        &self,
        (request, next): (Request, Next),
        to_close: Option<&Arc<AnswerSlot>>,
    ) -> Result<LargeAnswer, Response> {
        let is_workbook = request.uri().path().ends_with("/report.xlsx");
        let _turn = if is_workbook { &self.workbooks_turn } else { &self.turn }.acquire().await;
        if let Some(slot) = to_close {
            let mut shared = self.shared.lock().expect("the lock is not poisoned");
            shared.retain(|_, other| other.as_ptr() != Arc::as_ptr(slot));
        }
        let response = next.run(request).await;
        if response.body().size_hint().lower() <= PIECE as u64 {
            return Err(response);
        }
        hold(&self.room, response).await.map_err(Problem::into_response)
    }
}

/// Makes the requests whose answers grow with a result or the audit log take turns.
pub(super) async fn ration(
    State(readers): State<Arc<ResultReaders>>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let Some(sharing) = sharing(route) else { return next.run(request).await };
    let slot = readers.slot_for(&request, sharing);
    let to_close = (sharing == Sharing::Waiting).then_some(&slot);
    match slot.get_or_try_init(|| readers.render((request, next), to_close)).await {
        Ok(_) => send(slot),
        Err(response) => response,
    }
}

/// For a route whose answers may be large, which of its readers share one.
fn sharing(route: &str) -> Option<Sharing> {
    match route.strip_prefix("/v1/results/{name}/") {
        Some("certificate") => None,
        Some("tables" | "tables/{table}" | "columns" | "outcome" | "evidence") => {
            Some(Sharing::Certified)
        }
        Some("report" | "report.csv" | "report.xlsx") => Some(Sharing::Waiting),
        Some(_) => Some(Sharing::Alone),
        None => {
            ["/v1/sessions/{name}/proof", "/v1/audit"].contains(&route).then_some(Sharing::Alone)
        }
    }
}

/// Waits until the budget has room for an answer.
async fn hold(room: &Arc<Semaphore>, response: Response) -> Result<LargeAnswer, Problem> {
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| Problem::interrupted())?;
    let wanted = room.clone().acquire_many_owned(bytes.len().min(BUDGET) as u32);
    let Ok(Ok(_room)) = timeout(ROOM_PATIENCE, wanted).await else {
        let cause = "other large results are still being read; try again shortly";
        return Err(Problem::new(Code::Unavailable, cause));
    };
    Ok(LargeAnswer { status: head.status, headers: head.headers, bytes, _room })
}

/// The pieces are copies, so that a reader which has stopped holds only those.
fn send(slot: Arc<AnswerSlot>) -> Response {
    let answer = slot.get().expect("the slot is filled");
    let (feed, pieces) = mpsc::channel(1);
    let body = Body::new(Pieces { pieces, left: answer.bytes.len() });
    let response = (answer.status, answer.headers.clone(), body).into_response();
    let (bytes, has_token_ended) = (answer.bytes.clone(), authorization::watch_token());
    tokio::spawn(async move {
        let _held = slot;
        for piece in bytes.chunks(PIECE) {
            let sent = feed.send_timeout(Bytes::copy_from_slice(piece), READER_PATIENCE).await;
            if sent.is_err() || has_token_ended() {
                return;
            }
        }
    });
    response
}

struct Pieces {
    pieces: mpsc::Receiver<Bytes>,
    left: usize,
}

impl HttpBody for Pieces {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Some(piece) = ready!(self.pieces.poll_recv(cx)) else {
            return Poll::Ready((self.left > 0).then(|| Err(io::ErrorKind::TimedOut.into())));
        };
        self.left -= piece.len();
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_audit_log_is_rationed_like_a_result_and_never_shared() {
        let routes = ["/v1/audit", "/v1/results/{name}/evidence", "/v1/status"];
        assert_eq!(routes.map(sharing), [Some(Sharing::Alone), Some(Sharing::Certified), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_waits_for_room_which_a_stopped_reader_gives_up() {
        let bytes: Vec<u8> = (0..10 * PIECE).map(|at| (at % 251) as u8).collect();
        let room = Arc::new(Semaphore::new(15 * PIECE));
        let answer = || hold(&room, bytes.clone().into_response());
        let stopped = send(Arc::new(answer().await.unwrap().into()));
        let began = tokio::time::Instant::now();
        let next = send(Arc::new(answer().await.unwrap().into()));
        assert!(began.elapsed() >= READER_PATIENCE);
        assert_eq!(to_bytes(next.into_body(), usize::MAX).await.unwrap(), bytes);
        assert!(to_bytes(stopped.into_body(), usize::MAX).await.is_err(), "it must not seem whole");
    }
}
