//! Keeps the memory that request bodies take within bounds.
//!
//! A body grows when it is parsed: two bytes of JSON can become sixteen, and a small gzip file a
//! large one. So each lane takes in few large bodies at a time, few are parsed at once, and JSON is measured
//! before anything is built from it.

use crate::{
    api::{Code, MAX_BODY, Problem, Right},
    authorization,
    hub::{
        Hub,
        lanes::{BOOKS, CHANGES, LOOKS, Lane, Turn},
    },
    resources::too_heavy,
};
use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::{future::poll_fn, pin::Pin, sync::Arc, time::Duration};
use tidewater_protocol::{Headroom, Heft};
use tokio::time::{Instant, timeout_at};

/// A larger body waits for its turn.
const SMALL_BODY: usize = 1 << 20;
/// How long a client may pause within a body.
const PAUSE: Duration = Duration::from_secs(30);
/// The bytes a second that a body must keep up on the whole, after one such pause.
const LEAST_RATE: usize = 16 << 10;
/// The most objects, arrays and fields in a request. A roster of 256 members has a few thousand.
const MAX_PARTS: usize = 1 << 15;

/// A request's lane, and the most that its body may have.
fn sort(method: &Method, route: &str) -> (&'static Lane, usize) {
    let sends = matches!(*method, Method::POST | Method::PUT);
    match route.split('/').skip(2).collect::<Vec<_>>()[..] {
        ["sessions", _, "submissions" | "check"] | ["layout"] | ["results", ..] if sends => {
            (&BOOKS, MAX_BODY)
        }
        ["sessions" | "schedule" | "rosters" | "records"] if sends => (&CHANGES, MAX_BODY),
        ["schedule", "preview"] | ["series", _, "publications"] if sends => (&CHANGES, MAX_BODY),
        // Whoever approves or sets an order looks first.
        ["preview"] | ["sessions", _, "terms"] if sends => {
            (if authorization::has_any(&[Right::Approve]) { &CHANGES } else { &LOOKS }, MAX_BODY)
        }
        _ if sends => (&CHANGES, SMALL_BODY),
        _ => (&LOOKS, SMALL_BODY),
    }
}

/// Receives a request's body, and answers it in its lane.
pub(super) async fn receive(State(hub): State<Arc<Hub>>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    let (lane, most) = sort(request.method(), route);
    let (head, body) = request.into_parts();
    // A job is weighed once it is here, so it must not end the node by its length alone.
    let is_short = body.size_hint().upper().is_some_and(|len| len <= SMALL_BODY as u64);
    let is_weighed = !is_short && !std::ptr::eq(lane, &BOOKS);
    let headroom = if is_weighed { hub.headroom() } else { Headroom::default() };
    match collect(body, lane, most, headroom).await {
        Ok((bytes, _turn)) => lane.run(next.run(Request::from_parts(head, bytes.into()))).await,
        Err(problem) => problem.into_response(),
    }
}

/// The body, and the turn that it takes from the moment that it is known to be large.
async fn collect(
    mut body: Body,
    lane: &Lane,
    most: usize,
    headroom: Headroom,
) -> Result<(Vec<u8>, Option<Turn<'_>>), Problem> {
    let broken = || Problem::invalid("the body broke off or came too slowly; send it again");
    let stated = body.size_hint().lower() as usize;
    let mut bytes = Vec::new();
    let mut turn = None;
    let mut began = Instant::now();
    loop {
        let size = bytes.len().max(stated);
        if size > most {
            return Err(Problem::too_large(most));
        }
        headroom.admit(Heft(2 * size as u64)).map_err(too_heavy)?;
        if size > SMALL_BODY && turn.is_none() {
            turn = Some(lane.turn(authorization::token()).await);
            began = Instant::now();
        }
        bytes.reserve_exact(size - bytes.len());
        let earned = Duration::from_secs((bytes.len() / LEAST_RATE) as u64);
        let deadline = Instant::now().min(began + earned) + PAUSE;
        let frame = timeout_at(deadline, poll_fn(|cx| Pin::new(&mut body).poll_frame(cx))).await;
        let Some(frame) = frame.map_err(|_| broken())? else { return Ok((bytes, turn)) };
        let data = frame.map_err(|_| broken())?.into_data().unwrap_or_default();
        if bytes.len() + data.len() > most {
            return Err(Problem::too_large(most));
        }
        bytes.extend_from_slice(&data);
    }
}

/// Refuses JSON with an array of more than `longest` values, or with more than `most` in all. Gives about how many
/// it has.
pub(super) fn measure(json: &[u8], longest: usize, most: usize) -> Result<usize, Problem> {
    let mut lengths = vec![1];
    let mut values = 0;
    let mut parts = 0;
    let mut bytes = json.iter();
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => skip_string(&mut bytes),
            b'[' | b'{' => {
                lengths.push(1);
                parts += 1;
            }
            b']' | b'}' => {
                lengths.pop();
            }
            b':' => parts += 1,
            b',' => {
                if let Some(length) = lengths.last_mut() {
                    *length += 1;
                }
                values += 1;
            }
            _ => continue,
        }
        if parts > MAX_PARTS || values > most || lengths.last() > Some(&longest) {
            let cause = "the body has more values than this request can take";
            return Err(Problem::new(Code::Invalid, cause));
        }
    }
    Ok(values)
}

/// Reads on past the quote that ends a string.
fn skip_string(bytes: &mut std::slice::Iter<u8>) {
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => return,
            // What it escapes may be a quote.
            b'\\' => {
                bytes.next();
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A body that never ends, and has a byte every ten seconds.
    struct Trickle(tokio::time::Interval);

    impl HttpBody for Trickle {
        type Data = bytes::Bytes;
        type Error = std::io::Error;

        fn poll_frame(
            mut self: Pin<&mut Self>,
            cx: &mut std::task::Context,
        ) -> std::task::Poll<Option<std::io::Result<hyper::body::Frame<Self::Data>>>> {
            self.0.poll_tick(cx).map(|_| Some(Ok(hyper::body::Frame::data("x".into()))))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_trickles_is_cut_off() {
        let body = Body::new(Trickle(tokio::time::interval(Duration::from_secs(10))));
        let ended =
            tokio::time::timeout(2 * PAUSE, collect(body, &LOOKS, MAX_BODY, Headroom::default()))
                .await;
        assert!(ended.unwrap().unwrap_err().message.contains("too slowly"));
    }

    #[test]
    fn only_values_outside_strings_count() {
        assert!(measure(br#"{"a": [1, 2, 3], "b,,": ["\",,,,\\", ",,,,"]}"#, 3, 4).is_ok());
        assert!(measure(b"[[1, 2, 3, 4]]", 3, 99).is_err());
        assert!(measure(b"[[1, 2, 3], [1, 2, 3]]", 3, 4).is_err());
        assert!(measure(&[b'['; MAX_PARTS + 1], 3, 4).is_err());
    }
}
