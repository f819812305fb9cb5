//! The status page, which `tidewater page` serves to one user's browser.
//!
//! A browser cannot tell who has a port, so it is given no token. It gets an address with a secret
//! instead, which is worth nothing once this process has ended and another can take its port.
//! Each answer has a second secret, the *seal*, by which the page knows that the port is still this process's.

use crate::{
    Client, ClientError, Error,
    accept::{Caller, accept, by_address},
    api::{Code, Problem},
    hub::blocking,
    server::{BOUNDS, finish, is_for_tokens},
};
use axum::{
    Extension, Router,
    extract::State,
    http::{Uri, header::CONTENT_TYPE},
    middleware::map_response,
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use std::{net::Ipv4Addr, sync::Arc};
use subtle::ConstantTimeEq;
use tokio::{
    net::TcpListener,
    runtime::{self, Runtime},
};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../page/page.css")),
    ("/api.js", SCRIPT, include_str!("../page/api.js")),
    ("/details.js", SCRIPT, include_str!("../page/details.js")),
    ("/findings.js", SCRIPT, include_str!("../page/findings.js")),
    ("/page.js", SCRIPT, include_str!("../page/page.js")),
    ("/proposals.js", SCRIPT, include_str!("../page/proposals.js")),
    ("/report.js", SCRIPT, include_str!("../page/report.js")),
    ("/shared.js", SCRIPT, include_str!("../page/shared.js")),
    ("/status.js", SCRIPT, include_str!("../page/status.js")),
    ("/tonight.js", SCRIPT, include_str!("../page/tonight.js")),
];

/// The status page, on a port of loopback. Dropping it ends the page and its secret.
pub struct Page {
    url: String,
    runtime: Option<Runtime>,
}

struct Visit {
    secret: String,
    seal: String,
    node: Client,
}

impl Page {
    /// Serves the page in the background. It reads what `node` may read, and changes nothing. With
    /// `port` 0 it takes any that is free.
    pub fn serve(node: Client, port: u16) -> Result<Self, Error> {
        let runtime = runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(Error::start)?;
        let taken = |cause| Error::start(format_args!("cannot listen on port {port}: {cause}"));
        let port =
            runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port))).map_err(taken)?;
        let [secret, seal] = [(); 2].map(|()| hex::encode(&tidewater_base::fresh_entropy()[..16]));
        let url = format!("http://{}/{secret}/", port.local_addr().map_err(Error::start)?);
        let app = Router::new().fallback(get(answer)).layer(map_response(finish));
        let app = app.with_state(Arc::new(Visit { secret, seal, node }));
        runtime.spawn(async move { accept(port, None, by_address, &app, BOUNDS).await });
        Ok(Self { url, runtime: Some(runtime) })
    }

    /// The address to open, which holds the secret.
    pub fn url(&self) -> &str {
        &self.url
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

async fn answer(
    State(visit): State<Arc<Visit>>,
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<Response, Problem> {
    let rest = uri.path().strip_prefix('/').and_then(|it| it.split_at_checked(visit.secret.len()));
    let rest = rest.filter(|(secret, _)| secret.as_bytes().ct_eq(visit.secret.as_bytes()).into());
    let Some((_, path)) = rest else {
        let advice = "open the whole address that `tidewater page` printed";
        return Err(Problem::new(Code::Unauthorized, advice));
    };
    caller.trust();
    let seal = [("tidewater-page", visit.seal.clone())];
    Ok((seal, part(visit, path, uri.query().unwrap_or_default()).await).into_response())
}

async fn part(visit: Arc<Visit>, path: &str, query: &str) -> Result<Response, Problem> {
    // The page names its files relative to a folder.
    if path.is_empty() {
        return Ok(Redirect::temporary(&format!("/{}/", visit.secret)).into_response());
    }
    if let Some((_, kind, text)) = FILES.iter().find(|(own, ..)| *own == path) {
        return Ok(([(CONTENT_TYPE, *kind)], *text).into_response());
    }
    if !path.starts_with("/v1/") || !is_for_tokens(path) {
        return Err(Problem::new(Code::NotFound, "the status page has no such part"));
    }
    let target = format!("{path}?{query}");
    let relay = move || {
        visit.node.relay(&target).map_err(|error| match error {
            ClientError::Refused(problem) => problem,
            ClientError::Unreachable { url, .. } => {
                let cause = format!("it is not running, or cannot be reached at {url}");
                Problem::new(Code::Unavailable, cause)
            }
            other => Problem::new(Code::Unavailable, other),
        })
    };
    Ok(blocking(relay).await?.into_response())
}
