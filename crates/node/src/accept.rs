//! Accepts connections, and keeps their number within what a node can afford.
//!
//! Anyone can connect, so connections that have not shown who they are are few, and the host with the most
//! of them makes way for a new one. On a public port known callers make way too, unless their handler keeps them.
//! On any other that is full, the token with the most connections does.

use crate::{
    api::Problem,
    ciphers::{subject, validity},
    tls::{Certified, renewed},
};
use axum::{Router, serve::Listener};
use hyper::{Request, server::conn::http1, service::Service};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::{
    cmp::Reverse,
    collections::HashMap,
    net::SocketAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader},
    sync::{Semaphore, watch},
    task::AbortHandle,
    time::{Instant, sleep_until, timeout_at},
};
use tokio_rustls::{TlsAcceptor, rustls::pki_types::CertificateDer};

/// The longest head on a public port.
const PUBLIC_HEAD_BYTES: usize = 8 << 10;
/// The most that is read from a public connection at once.
const PUBLIC_BUFFER_BYTES: usize = 128 << 10;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 0x16;

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub connections: usize,
    /// How many of them may have yet to show who they are.
    pub strangers: usize,
    /// How long one of those is safe from newcomers of its own host. A crowd behind one address would
    /// otherwise push each other out before any has been through a handshake.
    pub trial: Duration,
    /// How long a connection may be idle, or take over a request's head.
    pub head_patience: Duration,
    /// Whether even known callers may be hostile. A request then has a small head, and a
    /// connection lasts only as long as its handlers [allow](Caller::allow).
    pub is_public: bool,
}

/// What a client's certificate says.
#[derive(Clone)]
pub(crate) struct Shown {
    pub subject: String,
    pub expires_unix_s: u64,
}

impl Shown {
    /// It lasts as long as its issuers do. One that has expired already played no part in the handshake.
    fn of(chain: &[CertificateDer]) -> Option<Self> {
        let (own, issuers) = chain.split_first()?;
        let ends = issuers.iter().filter_map(|issuer| Some(*validity(issuer)?.end()));
        let ends = ends.filter(|end| *end >= tidewater_clock::unix().as_secs());
        Some(Self {
            subject: subject(own)?,
            expires_unix_s: ends.fold(*validity(own)?.end(), u64::min),
        })
    }
}

/// The connection that a request came on.
#[derive(Clone)]
pub(crate) struct Caller {
    pub address: String,
    /// Whether it is of the node's own user, on the owner's socket.
    pub is_owner: bool,
    /// Its client certificate, if the port has asked for one and found it valid.
    pub certificate: Option<Shown>,
    trusted: Arc<AtomicBool>,
    /// The name of the token that it showed last.
    token: Arc<Mutex<Option<String>>>,
    kept: Arc<AtomicBool>,
    deadline: watch::Sender<Instant>,
    ended: watch::Sender<bool>,
}

impl Caller {
    fn new(address: String, patience: Duration) -> Self {
        Self {
            address,
            is_owner: false,
            certificate: None,
            trusted: Arc::default(),
            token: Arc::default(),
            kept: Arc::default(),
            deadline: watch::Sender::new(Instant::now() + patience),
            ended: watch::Sender::new(false),
        }
    }

    /// Notes that it has shown who it is.
    pub fn trust(&self) {
        self.trusted.store(true, Ordering::Relaxed);
    }

    /// Notes that it has shown this token.
    pub fn show(&self, token: &str) {
        *self.token.lock().expect("the lock is not poisoned") = Some(token.into());
        self.trust();
    }

    /// Says whether a public connection is spared when newcomers need its place. Handlers must keep
    /// fewer than the port has places for known callers.
    pub fn keep(&self, is_kept: bool) {
        self.kept.store(is_kept, Ordering::Relaxed);
    }

    /// Gives a public connection this long from now.
    pub fn allow(&self, time: Duration) {
        self.deadline.send_replace(Instant::now() + time);
    }

    /// Ends a public connection, whatever it is allowed later.
    pub fn end(&self) {
        self.ended.send_replace(true);
    }

    fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    async fn outstays(&self) {
        let mut deadline = self.deadline.subscribe();
        let mut ended = self.ended.subscribe();
        loop {
            let until = *deadline.borrow_and_update();
            tokio::select! {
                _ = deadline.changed() => {}
                () = sleep_until(until) => return,
                _ = ended.wait_for(|has_ended| *has_ended) => return,
            }
        }
    }
}

struct OpenConnection {
    caller: Caller,
    task: AbortHandle,
    since: Instant,
}

/// `name` gives a caller's address, and whether it is the owner.
pub(crate) async fn accept<L: Listener>(
    mut listener: L,
    tls: Option<&Mutex<Certified>>,
    name: fn(&L::Io, &L::Addr) -> (String, bool),
    app: &Router,
    bounds: Bounds,
) {
    let places = Arc::new(Semaphore::new(bounds.connections));
    let mut open: Vec<OpenConnection> = Vec::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        let (stream, address) = listener.accept().await;
        let (address, is_owner) = name(&stream, &address);
        let caller = Caller { is_owner, ..Caller::new(address, bounds.head_patience) };
        open.retain(|connection| !connection.task.is_finished());
        match who_makes_way(&open, &caller, bounds) {
            Some(at) if at == open.len() => continue,
            Some(at) => open.remove(at).task.abort(),
            None => {}
        }
        let tls = tls.map(|tls| renewed(tls).acceptor());
        let app = app.clone();
        let own = caller.clone();
        let task = tokio::spawn(async move {
            match tls {
                None => converse(stream, app, own, bounds).await,
                Some(tls) => _ = converse_securely(stream, tls, app, own, bounds).await,
            }
            drop(place);
        });
        open.push(OpenConnection { caller, task: task.abort_handle(), since: Instant::now() });
        // Lets it show who it is before a burst of others can push it out.
        tokio::task::yield_now().await;
    }
}

/// Which of the open connections, oldest first and followed by the newcomer, must end. If strangers have
/// their share, it is the oldest one of the host that has the most.
fn who_makes_way(open: &[OpenConnection], newcomer: &Caller, bounds: Bounds) -> Option<usize> {
    let is_stranger = |at: &usize| !open[*at].caller.trusted.load(Ordering::Relaxed);
    let strangers = Vec::from_iter((0..open.len()).filter(is_stranger));
    if strangers.len() >= bounds.strangers {
        let mut hosts = HashMap::new();
        for at in strangers {
            hosts.entry(open[at].caller.host()).or_insert((0, Reverse(at))).0 += 1;
        }
        let (host, (_, Reverse(oldest))) = hosts.into_iter().max_by_key(|(_, rank)| *rank)?;
        let is_spared = host == newcomer.host() && open[oldest].since.elapsed() < bounds.trial;
        Some(if is_spared { open.len() } else { oldest })
    } else if bounds.is_public && open.len() + 1 >= bounds.connections {
        // The last place stays free, or known callers that dawdle could stop the port from accepting.
        let unkept = (0..open.len()).filter(|at| !open[*at].caller.kept.load(Ordering::Relaxed));
        unkept.min_by_key(|at| *open[*at].caller.deadline.borrow())
    } else if open.len() + 1 >= bounds.connections {
        let mut tokens = HashMap::new();
        for (at, connection) in open.iter().enumerate() {
            if let Some(token) = &*connection.caller.token.lock().expect("the lock is not poisoned")
            {
                tokens.entry(token.clone()).or_insert((0, Reverse(at))).0 += 1;
            }
        }
        tokens.into_values().max().map(|(_, Reverse(oldest))| oldest)
    } else {
        None
    }
}

/// Names the caller on a TCP port, who is never the owner.
pub(crate) fn by_address<Io>(_: &Io, address: &SocketAddr) -> (String, bool) {
    (address.to_string(), false)
}

/// A client that speaks plain HTTP is told so, and its request is not served.
async fn converse_securely(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    tls: TlsAcceptor,
    app: Router,
    caller: Caller,
    bounds: Bounds,
) -> Option<()> {
    let mut stream = BufReader::new(stream);
    let deadline = *caller.deadline.borrow();
    let first = *timeout_at(deadline, stream.fill_buf()).await.ok()?.ok()?.first()?;
    if first == TLS_HANDSHAKE {
        let secured = timeout_at(deadline, tls.accept(stream)).await.ok()?.ok()?;
        let chain = secured.get_ref().1.peer_certificates().unwrap_or_default();
        let certificate = Shown::of(chain);
        converse(secured, app, Caller { certificate, ..caller }, bounds).await;
    } else {
        let advice = match bounds.is_public {
            true => "this port speaks TLS; use https://",
            false => {
                "this port speaks TLS; use https://, and trust the file api.crt in the node's folder \
                 unless node.toml names another certificate. For the status page, run `tidewater page`"
            }
        };
        let refuse = async move || Problem::invalid(advice);
        converse(stream, Router::new().fallback(refuse), caller, bounds).await;
    }
    Some(())
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    app: Router,
    caller: Caller,
    bounds: Bounds,
) {
    let app = TowerToHyperService::new(app);
    let service = hyper::service::service_fn(|mut request: Request<_>| {
        request.extensions_mut().insert(caller.clone());
        app.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(bounds.head_patience);
    if bounds.is_public {
        http.max_header_size(PUBLIC_HEAD_BYTES).max_buf_size(PUBLIC_BUFFER_BYTES);
    }
    // A client that goes away is no event.
    tokio::select! {
        _ = http.serve_connection(TokioIo::new(stream), service) => {}
        () = caller.outstays(), if bounds.is_public => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caller(host: usize, is_trusted: bool, is_kept: bool) -> Caller {
        let caller = Caller::new(format!("{host}:1"), Duration::ZERO);
        caller.trusted.store(is_trusted, Ordering::Relaxed);
        caller.keep(is_kept);
        caller
    }

    #[tokio::test]
    async fn known_callers_cannot_fill_a_public_port_and_those_that_are_kept_stay() {
        let bounds = Bounds {
            connections: 8,
            strangers: 3,
            trial: Duration::from_secs(3600),
            head_patience: Duration::ZERO,
            is_public: true,
        };
        let connection = |caller| OpenConnection {
            caller,
            task: tokio::spawn(async {}).abort_handle(),
            since: Instant::now(),
        };
        let known = Vec::from_iter((0..7).map(|nth| connection(caller(nth, true, nth < 2))));
        let newcomer = caller(9, false, false);
        assert_eq!(who_makes_way(&known[..6], &newcomer, bounds), None);
        assert_eq!(who_makes_way(&known, &newcomer, bounds), Some(2));
        assert_eq!(who_makes_way(&known, &newcomer, Bounds { is_public: false, ..bounds }), None);

        let strangers = [1, 2, 2].map(|host| connection(caller(host, false, false)));
        let for_one_from =
            |host, bounds| who_makes_way(&strangers, &caller(host, false, false), bounds);
        assert_eq!([1, 2, 3].map(|host| for_one_from(host, bounds)), [1, 3, 1].map(Some));
        assert_eq!(for_one_from(2, Bounds { trial: Duration::ZERO, ..bounds }), Some(1));
    }
}
