//! What all endpoints share: waits, JSON and the form of refusals.

use super::bodies::measure;
use crate::{
    api::{Code, DECISION_WAIT_S, MAX_WAIT_S, Problem},
    hub::Hub,
    resources::too_heavy,
};
use axum::{
    Json,
    body::to_bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;
use tidewater_base::{Digest, Revision};
use tidewater_protocol::{Headroom, Heft};
use tidewater_tables::MAX_ENTRIES;
use utoipa::IntoParams;

/// The page may load its own script and style and call its own node, and nothing else. With
/// trusted types required and no policy allowed, no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Gives the framework's own refusals our form, and every answer its protective headers.
pub(crate) async fn finish(mut response: Response) -> Response {
    let kind = response.headers().get(header::CONTENT_TYPE);
    if response.status().is_client_error() && kind.is_none_or(|kind| kind != "application/json") {
        let (mut head, body) = response.into_parts();
        let problem = match head.status {
            StatusCode::PAYLOAD_TOO_LARGE => Problem::too_large(crate::api::MAX_BODY),
            StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED => {
                Problem::new(Code::NotFound, "there is no such endpoint; see /v1/openapi.json")
            }
            _ => Problem::invalid(String::from_utf8_lossy(
                &to_bytes(body, 1 << 16).await.unwrap_or_default(),
            )),
        };
        head.headers.remove(header::CONTENT_TYPE);
        head.headers.remove(header::CONTENT_LENGTH);
        response = (head.status, head.headers, Json(problem)).into_response();
    }
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// A response, with another refusal in place of its own if `amend` gives one.
pub(super) async fn amend_refusal(
    response: Response,
    amend: impl FnOnce(Problem) -> Option<Problem>,
) -> Response {
    if !response.status().is_client_error() {
        return response;
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    match serde_json::from_slice(&body).ok().and_then(amend) {
        Some(other) => other.into_response(),
        None => Response::from_parts(head, body.into()),
    }
}

/// The length of a long poll.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How long to wait, in seconds: 0 by default, and 300 at most.
    wait_s: Option<f64>,
}

impl Wait {
    pub fn duration(&self) -> Result<Duration, Problem> {
        match self.wait_s.unwrap_or_default() {
            seconds if (0.0..=MAX_WAIT_S as f64).contains(&seconds) => {
                Ok(Duration::from_secs_f64(seconds))
            }
            _ => Err(Problem::invalid(format_args!("wait_s must be 0 to {MAX_WAIT_S}"))),
        }
    }
}

/// How long a request waits for the ledger.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct LedgerWait {
    /// How long to wait for the ledger, in seconds: 20 by default, and 300 at most. The code is then `pending`.
    wait_s: Option<f64>,
}

impl LedgerWait {
    pub fn duration(&self) -> Result<Duration, Problem> {
        Wait { wait_s: self.wait_s.or(Some(DECISION_WAIT_S as f64)) }.duration()
    }
}

/// The sender's number for a book or a decision.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Numbered {
    /// 1 by default. Only a higher one replaces what stands, or follows an ending. Those above 2^52 are the owner's.
    revision: Option<u64>,
}

impl Numbered {
    pub fn revision(&self) -> Result<Revision, Problem> {
        let revision = self.revision.map_or(Ok(Revision::FIRST), Revision::new);
        crate::authorization::check_revision(revision.map_err(Problem::invalid)?)
    }
}

/// The revision that a cut-off or an ending is about.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Meant {
    /// The revision that is meant. If a later one stands, the request is a `conflict` and changes nothing.
    revision: Option<u64>,
}

impl Meant {
    pub fn revision(&self) -> Result<Option<Revision>, Problem> {
        let read = |number| match number {
            0 => Ok(Revision::IMPORTED),
            _ => Numbered { revision: Some(number) }.revision(),
        };
        self.revision.map(read).transpose()
    }
}

/// The roster under which an approval of the next one was given.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Under {
    /// The fingerprint of the roster in service. `revision` needs it, as each roster numbers its approvals afresh.
    #[param(value_type = Option<String>)]
    pub under: Option<Digest>,
}

/// Parses a request that holds no secret.
pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    parse_within(Headroom::default(), body)
}

/// The same for one that may have a job, unless the node lacks the memory to work on that.
pub(super) fn parse_job<T: DeserializeOwned>(hub: &Hub, body: &[u8]) -> Result<T, Problem> {
    parse_within(hub.headroom(), body)
}

fn parse_within<T: DeserializeOwned>(headroom: Headroom, body: &[u8]) -> Result<T, Problem> {
    // A clearing job has up to five arrays of the greatest length.
    let values = measure(body, MAX_ENTRIES, 5 * MAX_ENTRIES + 1024)?;
    // Not every value is a label, but a table's first column is.
    headroom.admit(Heft::of_text(body.len() / 3 * 2, values / 2)).map_err(too_heavy)?;
    serde_json::from_slice(body).map_err(|cause| {
        Problem::invalid(format_args!("the body is not as /v1/openapi.json describes it: {cause}"))
    })
}

/// Encodes an answer now, on the caller's thread.
pub(super) fn json(value: &impl Serialize) -> Response {
    Json(value).into_response()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ConsentQuery {
    /// Approve even if an output shows a single bank's data to another party, as the preview's `unaggregated` says.
    #[serde(default)]
    #[param(required = false)]
    pub allow_unaggregated: bool,
}
