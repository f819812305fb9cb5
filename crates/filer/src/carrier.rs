//! An outsider's requests to one member's listener.

use super::transfer::{Meter, Metered, Transfer};
use std::{
    io::Read,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{
    Code, Problem,
    filing::{Asked, Offer, Pass, STALL, Standing, State},
};
use tidewater_base::{Digest, PublicKey, Secrets};
use tidewater_client::{
    ClientError, Expected, Line, NamedBy, Proxy, address_of, exchange, parse, remote_agent,
};
use ureq::{
    SendBody,
    http::{Method, Request, request::Builder},
    unversioned::transport::Connector,
};

/// How long an answer may be, and how long it may take.
#[derive(Clone, Copy)]
struct Bounds {
    bytes: usize,
    patience: Duration,
}

const SMALL: Bounds = Bounds { bytes: 16 << 20, patience: Duration::from_secs(15) };
/// A race watches its pace, and no link is too thin.
const UPLOAD: Bounds = Bounds { patience: Duration::from_secs(24 * 60 * 60), ..SMALL };

/// How long an invitation is taken for the filer's present standing.
const INVITED_FOR: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, ClientError>;

/// A member's listener. Nothing that it says is taken on trust.
#[derive(Clone)]
pub struct Carrier {
    agent: ureq::Agent,
    url: String,
    /// The listener's `host:port`.
    address: String,
    /// Whether it has yet to answer the last request.
    is_silent: Arc<AtomicBool>,
    has_answered: Arc<AtomicBool>,
    invitations: Arc<Mutex<Invitations>>,
    /// The digests of the filer's books that it is shown, with dots between.
    knows: String,
    is_spare: bool,
}

#[derive(Default)]
struct Invitations {
    /// When its last offer came, and for whom.
    offered: Option<(Instant, PublicKey)>,
    nights: Vec<(String, Standing)>,
    /// One was taken up, so the next upload does not wait to hear whether it is refused.
    is_awaited: bool,
}

impl Carrier {
    /// The listener at `url`, whose certificate one in `ca` vouches for, or else one of the system's.
    pub fn new(url: &str, ca: Option<&[u8]>) -> Result<Self> {
        Self::through(url, ca, &Proxy::default(), NamedBy::User)
    }

    /// The same, through a proxy.
    pub fn through(url: &str, ca: Option<&[u8]>, proxy: &Proxy, named_by: NamedBy) -> Result<Self> {
        let line = Line::new(url, proxy, named_by);
        Ok(Self::with_agent(url, remote_agent(url, ca, proxy, line)?))
    }

    /// The listener at `url`, over the connections that `line` makes.
    pub fn over(url: &str, ca: Option<&[u8]>, line: impl Connector) -> Result<Self> {
        Ok(Self::with_agent(url, remote_agent(url, ca, &Proxy::default(), line)?))
    }

    fn with_agent(url: &str, agent: ureq::Agent) -> Self {
        let address = address_of(&url.parse().unwrap_or_default());
        Self {
            agent,
            url: url.trim_end_matches('/').into(),
            address,
            is_silent: Arc::default(),
            has_answered: Arc::default(),
            invitations: Arc::default(),
            knows: String::new(),
            is_spare: false,
        }
    }

    /// The same listener, for a filer that has dealt these books.
    pub(super) fn knowing(&self, books: &[Digest]) -> Self {
        Self {
            knows: Vec::from_iter(books.iter().map(Digest::to_string)).join("."),
            ..self.clone()
        }
    }

    /// The same listener, which may be a second address of a member that has another among those asked.
    /// Its refusal then does not count towards the t+1 that a filer believes.
    pub fn spare(self, is_spare: bool) -> Self {
        Self { is_spare, ..self }
    }

    pub(super) fn is_spare(&self) -> bool {
        self.is_spare
    }

    /// The listener's URL.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub(super) fn offer(&self, secrets: &Secrets) -> Result<Offer> {
        let mut offer: Offer = parse(&self.get(secrets, "/v1/nights")?)?;
        let offered = Some((Instant::now(), secrets.public_key()));
        let nights = std::mem::take(&mut offer.invitations);
        *self.invitations() = Invitations { offered, nights, is_awaited: false };
        Ok(offer)
    }

    /// Takes up a fresh invitation to the night of this name, once.
    pub(super) fn invitation(&self, secrets: &Secrets, name: &str) -> Option<Standing> {
        let mut invitations = self.invitations();
        let (came, key) = invitations.offered.take()?;
        let offered = std::mem::take(&mut invitations.nights);
        let stands = came.elapsed() < INVITED_FOR && key == secrets.public_key();
        let (_, standing) = offered.into_iter().find(|(its, _)| stands && its == name)?;
        invitations.is_awaited = true;
        Some(standing)
    }

    fn invitations(&self) -> MutexGuard<'_, Invitations> {
        self.invitations.lock().expect("nothing panics under this lock")
    }

    pub(super) fn notice(&self, secrets: &Secrets, since: Digest) -> Result<tidewater_api::Notice> {
        parse(&self.get(secrets, &format!("/v1/notice?since={since}"))?)
    }

    /// Whether any request to it has succeeded.
    pub fn has_answered(&self) -> bool {
        self.has_answered.load(Relaxed)
    }

    pub(super) fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }

    /// The download of a document, which fails unless that `is_its`.
    pub(super) fn download(
        &self,
        secrets: &Secrets,
        (path, bytes): (&str, usize),
        is_its: impl Fn(&[u8]) -> bool + Send + 'static,
    ) -> Transfer<Vec<u8>> {
        let [first, again] = [(); 2].map(|()| self.request(secrets, Method::GET, path));
        let (carrier, bounds) = (self.clone(), Bounds { bytes, ..UPLOAD });
        Box::new(move |meter| {
            let get = |request| carrier.send(request, SendBody::none(), bounds, Some(&meter));
            let encoded = match get(first) {
                // The offer may have had the last of this second's requests.
                Err(cause) if cause.code() == Some(Code::Unavailable) => {
                    thread::sleep(Duration::from_secs(1));
                    get(again)?
                }
                answer => answer?,
            };
            let other = || ClientError::Malformed("another document".into());
            is_its(&encoded).then_some(encoded).ok_or_else(other)
        })
    }

    pub(super) fn standing(
        &self,
        secrets: &Secrets,
        name: &str,
        book: Option<Digest>,
        waits: bool,
    ) -> Result<Standing> {
        self.seat(secrets, name, book.map(|book| format!("book={book}&waits={waits}")))
    }

    fn seat(&self, secrets: &Secrets, name: &str, about: Option<String>) -> Result<Standing> {
        let about = about.map(|it| it + "&").unwrap_or_default();
        let ask = |books: &str| {
            parse(&self.get(secrets, &format!("/v1/seats/{name}?{about}knows={books}"))?)
        };
        match ask("")? {
            Standing { state: State::Withheld, .. } if !self.knows.is_empty() => {
                // That may have been the last of this second's requests.
                thread::sleep(Duration::from_secs(1));
                ask(&self.knows)
            }
            standing => Ok(standing),
        }
    }

    /// The same, with a quorum's answer to a challenge.
    pub(super) fn challenge(
        &self,
        secrets: &Secrets,
        name: &str,
        challenge: Digest,
    ) -> Result<Standing> {
        self.seat(secrets, name, Some(format!("challenge={challenge}")))
    }

    /// The upload of a body of this length.
    pub(super) fn put(
        &self,
        secrets: &Secrets,
        path: &str,
        len: u64,
        body: impl Read + Send + 'static,
    ) -> Transfer<()> {
        let request = self.request(secrets, Method::PUT, path);
        let mut request = request.header("content-length", len);
        if !std::mem::take(&mut *self.invitations()).is_awaited {
            request = request.header("expect", "100-continue");
        }
        let carrier = self.clone();
        Box::new(move |meter| {
            carrier
                .send(request, SendBody::from_reader(&mut Metered(body, meter)), UPLOAD, None)
                .map(drop)
        })
    }

    /// A signed `PUT`, which the listener answers with 202.
    pub fn put_bytes(&self, secrets: &Secrets, path: &str, mut body: &[u8]) -> Result<()> {
        let request = self.request(secrets, Method::PUT, path);
        let request = request.header("content-length", body.len()).header("expect", "100-continue");
        self.send(request, SendBody::from_reader(&mut body), UPLOAD, None).map(drop)
    }

    /// A signed `GET` of a small answer.
    pub fn get(&self, secrets: &Secrets, path: &str) -> Result<Vec<u8>> {
        self.send(self.request(secrets, Method::GET, path), SendBody::none(), SMALL, None)
    }

    fn request(&self, secrets: &Secrets, method: Method, path: &str) -> Builder {
        let now = tidewater_clock::unix().as_secs();
        let asked = Asked { address: &self.address, method: method.as_str(), path };
        let pass = Pass::header(secrets, asked, now);
        let request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        request.header("authorization", pass)
    }

    fn send(
        &self,
        request: Builder,
        body: SendBody,
        bounds: Bounds,
        meter: Option<&Meter>,
    ) -> Result<Vec<u8>> {
        let request =
            request.body(body).map_err(|it| ClientError::Refused(Problem::invalid(it)))?;
        let expected = match request.method().is_safe() {
            true => Expected::File(""),
            false => Expected::Bare(ureq::http::StatusCode::ACCEPTED),
        };
        let mut len = 0;
        let takes = &mut |more| {
            len += more;
            len <= bounds.bytes && meter.is_none_or(|meter| meter.advance(more))
        };
        self.is_silent.store(true, Relaxed);
        // The limit on silence only ends the thread of a transfer that was left.
        let answer =
            exchange(&self.agent, &self.url, request, expected, bounds.patience, 2 * STALL, takes);
        self.is_silent.store(matches!(answer, Err(ClientError::Unreachable { .. })), Relaxed);
        self.has_answered.fetch_or(answer.is_ok(), Relaxed);
        answer
    }
}
