//! Sends a request over HTTP, and says why it failed. Filers' clients use this too.

use crate::{
    logins::answer_in,
    proxy::{self, Proxy},
    trust::Trusting,
};
use serde::{Deserialize, de::DeserializeOwned};
use std::{
    io::{BufRead, BufReader, Read},
    net::IpAddr,
    time::Duration,
};
use tidewater_api::{Code, Problem, VERSION};
use tidewater_base::ProxyAnswer;
use ureq::{
    http::{Request, Response, StatusCode, Uri, header::CONTENT_TYPE},
    tls::{RootCerts, TlsConfig},
    unversioned::{
        resolver::DefaultResolver,
        transport::{Connector, RustlsConnector},
    },
};

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No answer came. The request may have taken effect, and is safe to send again.
    #[error(
        "no answer from the node at {url}: {cause}; start the node, or check that it is running"
    )]
    Unreachable {
        /// Where the client looked.
        url: String,
        /// What went wrong.
        cause: String,
    },
    /// TLS failed, so nothing was sent.
    #[error(
        "cannot trust {url}: {cause}; check the address, and give --ca the node's api.crt or its authority"
    )]
    Untrusted {
        /// Where the client looked.
        url: String,
        /// What went wrong.
        cause: String,
    },
    /// The proxy will not connect to this listener, so nothing was sent.
    #[error("the proxy {proxy} does not connect to {url}: {advice}")]
    ProxyRefused {
        /// The proxy's `host:port`.
        proxy: String,
        /// The listener.
        url: String,
        /// The proxy's answer, and what to do about that.
        advice: String,
    },
    /// The node refused.
    #[error(transparent)]
    Refused(Problem),
    /// The answer is not of this API.
    #[error("the answer is not that of a Tidewater node of this release: {0}")]
    Malformed(String),
    /// The node names another version, and its answer cannot be read.
    #[error(
        "the node runs version {0} of Tidewater, and this is {VERSION}; use the binary of the \
         node's version until the node is upgraded"
    )]
    OtherRelease(String),
}

impl ClientError {
    /// The kind of refusal, if the node refused.
    pub fn code(&self) -> Option<Code> {
        if let Self::Refused(problem) = self { Some(problem.code) } else { None }
    }

    /// Whether the same request may succeed if it is sent again later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable { .. })
            || matches!(self, Self::Refused(it) if it.may_count == Some(tidewater_api::Doubt::Passing))
            || matches!(self.code(), Some(Code::Unavailable | Code::Pending | Code::NotYet))
    }
}

pub(super) type Result<T> = std::result::Result<T, ClientError>;

/// The answer that the API describes for a request. Any other is no success, as a proxy may have given it.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    /// 200, with JSON that the caller parses.
    Json,
    /// 200, with a file of this media type.
    File(&'static str),
    /// This status, with no body.
    Bare(StatusCode),
}

impl Expected {
    fn check(self, response: &Response<ureq::Body>) -> Result<()> {
        let kind = response.headers().get(CONTENT_TYPE).and_then(|kind| kind.to_str().ok());
        let (status, kind) = (response.status(), kind.unwrap_or("no type"));
        let is_met = match self {
            Self::Json => status == StatusCode::OK,
            Self::File(own) => status == StatusCode::OK && kind.starts_with(own),
            Self::Bare(own) => status == own,
        };
        let cause = || format!("it is {status}, with {kind}; check any proxy in front of the node");
        is_met.then_some(()).ok_or_else(|| ClientError::Malformed(cause()))
    }
}

/// Sends a request, and reads its answer. `patience` is for all of that, and `silence` for each read and
/// write. `takes` is told the length of each piece that comes, and can break off.
pub fn exchange(
    agent: &ureq::Agent,
    url: &str,
    request: Request<impl ureq::AsSendBody>,
    expected: Expected,
    patience: Duration,
    silence: Duration,
    takes: &mut dyn FnMut(usize) -> bool,
) -> Result<Vec<u8>> {
    let unreachable = |cause| no_answer(url.into(), agent.config().proxy().map(proxy::name), cause);
    let request = agent.configure_request(request).timeout_global(Some(patience));
    let silence = Some(silence.min(patience));
    let connect = agent.config().timeouts().connect.or(silence);
    let request =
        request.timeout_per_read(silence).timeout_per_write(silence).timeout_connect(connect);
    let mut response = agent.run(request.build()).map_err(unreachable)?;
    let body = read_body(response.body_mut().as_reader(), takes).map_err(unreachable)?;
    if response.status().is_success() {
        return expected.check(&response).map(|()| body);
    }
    Err(ClientError::Refused(match (parse::<Problem>(&body), of_a_proxy(response.status())) {
        // A gateway's refusal may have our form, and a word of ours that means something else.
        (Ok(own), Some(proxys)) if own.code == proxys.code || own.code == Code::Pending => own,
        (_, Some(proxys)) => proxys,
        (own, None) => own?,
    }))
}

/// The error for a request that got no answer, through the proxy of this name if it had one.
fn no_answer(url: String, proxy: Option<String>, cause: ureq::Error) -> ClientError {
    match (cause, proxy) {
        (ureq::Error::Io(cause), _) if cause.kind() == std::io::ErrorKind::InvalidData => {
            ClientError::Untrusted { url, cause: cause.to_string() }
        }
        (ref cause, Some(proxy))
            if let Some((ProxyAnswer::WantsLogin, status)) = answer_in(cause) =>
        {
            let advice = format!(
                "it answered {status}, so it wants another user or password; give them as in \
                 http://user:password@proxy.example:3128"
            );
            ClientError::ProxyRefused { proxy, url, advice }
        }
        (ref cause, Some(proxy))
            if let Some((ProxyAnswer::Forbidden, status)) = answer_in(cause) =>
        {
            let advice =
                format!("it answered {status}; have it allow CONNECT to that host and port");
            ClientError::ProxyRefused { proxy, url, advice }
        }
        (cause, Some(proxy)) => {
            ClientError::Unreachable { url, cause: format!("through the proxy {proxy}: {cause}") }
        }
        (cause, None) => ClientError::Unreachable { url, cause: cause.to_string() },
    }
}

fn read_body(
    source: impl Read,
    takes: &mut dyn FnMut(usize) -> bool,
) -> std::result::Result<Vec<u8>, ureq::Error> {
    let (mut source, mut body) = (BufReader::with_capacity(64 << 10, source), Vec::new());
    while let piece @ [_, ..] = source.fill_buf()? {
        let len = piece.len();
        if !takes(len) {
            return Err(ureq::Error::BodyExceedsLimit(body.len() as u64));
        }
        body.extend_from_slice(piece);
        source.consume(len);
    }
    Ok(body)
}

/// An agent for a server on another host. `line` connects to that, or to the proxy. Plain HTTP is refused
/// beyond loopback.
pub fn remote_agent(
    url: &str,
    ca: Option<&[u8]>,
    proxy: &Proxy,
    line: impl Connector,
) -> Result<ureq::Agent> {
    let invalid = |cause: &str| ClientError::Refused(Problem::invalid(cause));
    let parsed = url.parse::<Uri>().unwrap_or_default();
    let proxy = proxy.for_listener(&parsed);
    let is_local = is_loopback(parsed.host().unwrap_or_default())
        && proxy.as_ref().is_none_or(|proxy| is_loopback(proxy.host()));
    let is_private = match parsed.scheme_str() {
        Some("https") => true,
        Some("http") => is_local,
        _ => false,
    };
    if !is_private {
        return Err(invalid("give an address like https://host:7401; http:// is for loopback"));
    }
    let (config, resolver) = (settings().proxy(proxy).build(), DefaultResolver::default());
    Ok(match ca.map(Trusting::new).transpose().map_err(invalid)? {
        None => ureq::Agent::with_parts(config, line.chain(RustlsConnector::default()), resolver),
        Some(trusting) => ureq::Agent::with_parts(config, line.chain(trusting), resolver),
    })
}

/// Whether a URL's host is this very machine.
pub fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

pub(super) fn config() -> ureq::config::Config {
    settings().build()
}

/// No redirect is followed, and no proxy is used unless the caller names one.
fn settings() -> ureq::config::ConfigBuilder<ureq::typestate::AgentScope> {
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::PlatformVerifier)
        .unversioned_rustls_crypto_provider(crate::ciphers::ciphers());
    ureq::Agent::config_builder()
        .tls_config(tls.build())
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_await_100(Some(Duration::from_secs(10)))
        .timeout_connect(Some(Duration::from_secs(10)))
}

/// What a proxy in front of the node means by a refusal of its own.
fn of_a_proxy(status: StatusCode) -> Option<Problem> {
    let (code, advice) = match status.as_u16() {
        413 => (Code::TooLarge, "raise its limit on bodies to 256 MiB"),
        429 | 502..=504 => (Code::Unavailable, "check that the node is running"),
        _ => return None,
    };
    Some(Problem::new(code, format_args!("a proxy answered {status}; {advice}")))
}

/// Reads an answer's JSON.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    /// Every release has this in its status.
    #[derive(Deserialize)]
    struct Named {
        release: String,
    }
    serde_json::from_slice(body).map_err(|cause| match serde_json::from_slice(body) {
        Ok(Named { release }) if release != VERSION => ClientError::OtherRelease(release),
        _ => ClientError::Malformed(cause.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_api::Status;

    #[test]
    fn the_status_of_another_release_is_called_so() {
        let refusal = |release: &str| {
            let body = format!(r#"{{"release": "{release}", "bank": "a"}}"#);
            parse::<Status>(body.as_bytes()).unwrap_err().to_string()
        };
        assert!(refusal("0.2.0").starts_with("the node runs version 0.2.0"));
        assert!(refusal(VERSION).contains("missing field"));
    }
}
