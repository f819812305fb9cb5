//! A filer's requests to one member's listener.

use super::Night;
use crate::{
    ClientError,
    api::Problem,
    client::{exchange, parse, remote_agent},
    filing::{Layout, Offer, Pass, Standing, encode, time_for},
};
use std::{
    io::{self, Read},
    time::Duration,
};
use tidewater_base::{Digest, Secrets};
use tidewater_protocol::{MAX_DOCUMENT, filers::Upload};
use ureq::{
    SendBody,
    http::{Method, Request, Uri, request::Builder},
};

/// The longest answer but a proposal, and how long it may take.
const SMALL: (u64, Duration) = (16 << 20, Duration::from_secs(15));
const PROPOSAL_PATIENCE: Duration = Duration::from_secs(120);

type Result<T> = std::result::Result<T, ClientError>;

/// A member's listener. Nothing that it says is taken on trust.
#[derive(Clone)]
pub struct Carrier {
    agent: ureq::Agent,
    url: String,
    /// Its `host:port`.
    address: String,
}

impl Carrier {
    /// The listener at `url`, whose certificate one in `ca` vouches for, or else one of the system's.
    pub fn new(url: &str, ca: Option<&[u8]>) -> Result<Self> {
        let (agent, parsed) = (remote_agent(url, ca)?, url.parse::<Uri>().unwrap_or_default());
        let usual_port = if parsed.scheme_str() == Some("http") { 80 } else { 443 };
        let (host, port) = (parsed.host().unwrap_or_default(), parsed.port_u16());
        let address = format!("{host}:{}", port.unwrap_or(usual_port));
        Ok(Self { agent, url: url.trim_end_matches('/').into(), address })
    }

    /// Its address.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Hands over a packet. That is no receipt.
    pub fn upload(&self, secrets: &Secrets, night: &Night, upload: &Upload) -> Result<()> {
        let (form, docket) = (night.form(), &upload.book.docket);
        let query =
            docket.entry.replaces.map(|book| format!("?replaces={book}")).unwrap_or_default();
        let path = format!("/v1/nights/{}/books/{}{query}", night.proposal(), docket.digest());
        let len = Layout::of(form).len() * upload.packets().count() as u64;
        let mut body: Box<dyn Read> = Box::new(io::empty());
        for packet in upload.packets() {
            body = Box::new(body.chain(encode(form, packet)));
        }
        let request = self.request(secrets, Method::PUT, &path);
        let request = request.header("content-length", len).header("expect", "100-continue");
        self.send(request, SendBody::from_reader(&mut body), (SMALL.0, time_for(len) + SMALL.1))
            .map(drop)
    }

    pub(super) fn offer(&self, secrets: &Secrets) -> Result<Offer> {
        parse(&self.get(secrets, "/v1/nights", SMALL)?)
    }

    pub(super) fn proposal(&self, secrets: &Secrets, digest: Digest) -> Result<Vec<u8>> {
        self.get(
            secrets,
            &format!("/v1/nights/{digest}"),
            (MAX_DOCUMENT as u64 + 1, PROPOSAL_PATIENCE),
        )
    }

    pub(super) fn standing(
        &self,
        secrets: &Secrets,
        proposal: Digest,
        book: Option<Digest>,
    ) -> Result<Standing> {
        let query = book.map(|book| format!("?book={book}")).unwrap_or_default();
        parse(&self.get(secrets, &format!("/v1/nights/{proposal}/seat{query}"), SMALL)?)
    }

    fn get(&self, secrets: &Secrets, path: &str, bounds: (u64, Duration)) -> Result<Vec<u8>> {
        self.send(self.request(secrets, Method::GET, path), SendBody::none(), bounds)
    }

    fn request(&self, secrets: &Secrets, method: Method, path: &str) -> Builder {
        let now = tidewater_clock::unix().as_secs();
        let pass = Pass::header(secrets, (&self.address, method.as_str(), path), now);
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        request.header("authorization", pass)
    }

    fn send(
        &self,
        request: Builder,
        body: SendBody,
        (most, patience): (u64, Duration),
    ) -> Result<Vec<u8>> {
        let request =
            request.body(body).map_err(|it| ClientError::Refused(Problem::invalid(it)))?;
        exchange((&self.agent, &self.url), request, patience, most)
    }
}
