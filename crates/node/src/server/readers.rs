//! Keeps the memory that readers of results take within bounds.
//!
//! A part of a large result renders to hundreds of megabytes. So one is rendered at a time, readers
//! of the same part share its bytes, and the bytes that wait to be sent have a budget.

use crate::{
    api::{Code, Problem},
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
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc},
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
pub(super) struct Readers {
    hub: Arc<Hub>,
    /// The answers that are being sent. Whoever holds this may render another.
    sending: Mutex<HashMap<Key, Weak<Answer>>>,
    room: Arc<Semaphore>,
}

/// A request's path and query, and the number of results, on which `latest` depends.
type Key = (String, usize);

struct Answer {
    status: StatusCode,
    headers: HeaderMap,
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl Readers {
    pub fn new(hub: Arc<Hub>) -> Arc<Self> {
        Arc::new(Self { hub, sending: Mutex::default(), room: Arc::new(Semaphore::new(BUDGET)) })
    }
}

/// Makes the requests whose answers grow with a result take turns.
pub(super) async fn ration(
    State(readers): State<Arc<Readers>>,
    request: Request,
    next: Next,
) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let is_part = route.strip_prefix("/v1/results/{name}/").is_some_and(|it| it != "certificate");
    if !is_part && route != "/v1/sessions/{name}/proof" {
        return next.run(request).await;
    }
    // A correction changes a proof, so that is never shared.
    let is_shared = is_part && request.method() == Method::GET;
    let mut sending = readers.sending.lock().await;
    let key = is_shared.then(|| (request.uri().to_string(), readers.hub.view().results.len()));
    sending.retain(|_, answer| answer.strong_count() > 0);
    if let Some(answer) = key.as_ref().and_then(|key| sending.get(key)?.upgrade()) {
        return send(answer);
    }
    let response = next.run(request).await;
    if response.body().size_hint().lower() <= PIECE as u64 {
        return response;
    }
    match hold(&readers.room, response).await {
        Ok(answer) => {
            sending.extend(key.map(|key| (key, Arc::downgrade(&answer))));
            send(answer)
        }
        Err(problem) => problem.into_response(),
    }
}

/// Waits until the budget has room for an answer.
async fn hold(room: &Arc<Semaphore>, response: Response) -> Result<Arc<Answer>, Problem> {
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| Problem::interrupted())?;
    let wanted = room.clone().acquire_many_owned(bytes.len().min(BUDGET) as u32);
    let Ok(Ok(_room)) = timeout(ROOM_PATIENCE, wanted).await else {
        let cause = "other large results are still being read; try again shortly";
        return Err(Problem::new(Code::Unavailable, cause));
    };
    Ok(Arc::new(Answer { status: head.status, headers: head.headers, bytes, _room }))
}

/// The pieces are copies, so that a reader which has stopped holds only those.
fn send(answer: Arc<Answer>) -> Response {
    let (feed, pieces) = mpsc::channel(1);
    let body = Body::new(Pieces { pieces, left: answer.bytes.len() });
    let response = (answer.status, answer.headers.clone(), body).into_response();
    tokio::spawn(async move {
        for piece in answer.bytes.chunks(PIECE) {
            if feed.send_timeout(Bytes::copy_from_slice(piece), READER_PATIENCE).await.is_err() {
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

    #[tokio::test(start_paused = true)]
    async fn an_answer_waits_for_room_which_a_stopped_reader_gives_up() {
        let bytes: Vec<u8> = (0..10 * PIECE).map(|at| (at % 251) as u8).collect();
        let room = Arc::new(Semaphore::new(15 * PIECE));
        let answer = || hold(&room, bytes.clone().into_response());
        let stopped = send(answer().await.unwrap());
        let began = tokio::time::Instant::now();
        let next = send(answer().await.unwrap());
        assert!(began.elapsed() >= READER_PATIENCE);
        assert_eq!(to_bytes(next.into_body(), usize::MAX).await.unwrap(), bytes);
        assert!(to_bytes(stopped.into_body(), usize::MAX).await.is_err(), "it must not seem whole");
    }
}
