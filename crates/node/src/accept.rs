//! Accepts connections, and keeps their number within what a node can afford.
//!
//! Anyone can connect, so connections that have not shown who they are are few, and the oldest makes
//! way for a new one.

use crate::{
    api::Problem,
    tls::{Certified, renewed},
};
use axum::{Router, serve::Listener};
use hyper::{Request, server::conn::http1, service::Service};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::{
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
    time::{Instant, timeout_at},
};
use tokio_rustls::TlsAcceptor;

/// The longest head on a public port.
const PUBLIC_HEAD_BYTES: usize = 8 << 10;
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 0x16;

#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub connections: usize,
    /// How many of them may have yet to show who they are.
    pub strangers: usize,
    pub strangers_from_one_host: usize,
    /// How long a connection may be idle, or take over a request's head.
    pub head_patience: Duration,
    /// Whether even known callers may be hostile. A connection then has one request with a small
    /// head, and lasts only as long as its handler [allows](Caller::allow).
    pub is_public: bool,
}

/// The connection that a request came on.
#[derive(Clone)]
pub(crate) struct Caller {
    pub address: String,
    trusted: Arc<AtomicBool>,
    deadline: watch::Sender<Instant>,
}

impl Caller {
    /// Notes that it has shown who it is.
    pub fn trust(&self) {
        self.trusted.store(true, Ordering::Relaxed);
    }

    /// Gives a public connection this long from now.
    pub fn allow(&self, time: Duration) {
        self.deadline.send_replace(Instant::now() + time);
    }

    fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    async fn outstays(&self) {
        let mut deadline = self.deadline.subscribe();
        loop {
            let until = *deadline.borrow_and_update();
            if timeout_at(until, deadline.changed()).await.is_err() {
                return;
            }
        }
    }
}

pub(crate) async fn accept<L: Listener>(
    mut listener: L,
    tls: Option<&Mutex<Certified>>,
    name: fn(&L::Addr) -> String,
    app: &Router,
    bounds: Bounds,
) {
    let places = Arc::new(Semaphore::new(bounds.connections));
    let mut strangers: Vec<(Caller, AbortHandle)> = Vec::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        let (stream, address) = listener.accept().await;
        let deadline = watch::Sender::new(Instant::now() + bounds.head_patience);
        let caller = Caller { address: name(&address), trusted: Arc::default(), deadline };
        make_way(&mut strangers, &caller, bounds);
        let (tls, app, own) = (tls.map(|tls| renewed(tls).acceptor()), app.clone(), caller.clone());
        let task = tokio::spawn(async move {
            match tls {
                None => converse(stream, app, own, bounds).await,
                Some(tls) => _ = converse_securely(stream, tls, app, own, bounds).await,
            }
            drop(place);
        });
        strangers.push((caller, task.abort_handle()));
        // Lets it show who it is before a burst of others can push it out.
        tokio::task::yield_now().await;
    }
}

/// Ends the oldest stranger from the newcomer's host if that has its share, or else the oldest of all.
fn make_way(strangers: &mut Vec<(Caller, AbortHandle)>, newcomer: &Caller, bounds: Bounds) {
    strangers
        .retain(|(caller, task)| !caller.trusted.load(Ordering::Relaxed) && !task.is_finished());
    let is_alike = |at: &usize| strangers[*at].0.host() == newcomer.host();
    let alike = Vec::from_iter((0..strangers.len()).filter(is_alike));
    if alike.len() >= bounds.strangers_from_one_host {
        strangers.remove(alike[0]).1.abort();
    } else if strangers.len() >= bounds.strangers {
        strangers.remove(0).1.abort();
    }
}

/// A client that speaks plain HTTP is told so, and its request is not served.
async fn converse_securely(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    tls: TlsAcceptor,
    app: Router,
    caller: Caller,
    bounds: Bounds,
) -> Option<()> {
    let (mut stream, deadline) = (BufReader::new(stream), *caller.deadline.borrow());
    let first = *timeout_at(deadline, stream.fill_buf()).await.ok()?.ok()?.first()?;
    if first == TLS_HANDSHAKE {
        let secured = timeout_at(deadline, tls.accept(stream)).await.ok()?.ok()?;
        converse(secured, app, caller, bounds).await;
    } else {
        let refuse = async || Problem::invalid("this port speaks TLS; use https://");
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
        http.keep_alive(false).max_buf_size(PUBLIC_HEAD_BYTES);
    }
    // A client that goes away is no event.
    tokio::select! {
        _ = http.serve_connection(TokioIo::new(stream), service) => {}
        () = caller.outstays(), if bounds.is_public => {}
    }
}
