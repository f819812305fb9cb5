//! Accepts connections, and keeps their number within what a node can afford.
//!
//! Anyone on the host can connect to the port, so connections that have not shown a token are few,
//! and the oldest makes way for a new one. The folder's socket has an allowance of its own.

use super::tls::Certified;
use crate::{
    Config, Error, Folder,
    api::Problem,
    hub::{Hub, unix_ms},
    socket,
};
use axum::{Router, serve::Listener};
use hyper::{Request, server::conn::http1, service::Service};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::{
    collections::VecDeque,
    fs,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader},
    net::{TcpListener, UnixListener},
    sync::Semaphore,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

/// The most connections to the port, and the most to the socket.
const MAX_CONNECTIONS: usize = 192;
/// How many of them may be without a token.
const MAX_STRANGERS: usize = 64;
/// How long a connection may be idle, or take over a request's head.
const HEAD_PATIENCE: Duration = Duration::from_secs(30);
/// How often the certificate's files are looked at while nobody connects.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 0x16;

/// The connection that a request came on.
#[derive(Clone)]
pub(super) struct Caller {
    pub address: String,
    trusted: Arc<AtomicBool>,
}

impl Caller {
    /// Notes that it has shown a token.
    pub fn trust(&self) {
        self.trusted.store(true, Ordering::Relaxed);
    }
}

/// The API's port and socket.
pub(crate) struct Listeners {
    pub address: SocketAddr,
    port: TcpListener,
    tls: Option<Certified>,
    socket: UnixListener,
    file: SocketFile,
}

/// Removes the socket when the node stops, since not every backup tool can copy one.
struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        drop(fs::remove_file(&self.0));
    }
}

impl Listeners {
    /// The caller holds the data folder's lock, so an existing socket is a dead node's.
    pub async fn open(folder: &Folder, config: &Config) -> Result<Self, Error> {
        let (api, path) = (config.api, folder.socket_path());
        let tls = config.tls.as_ref().map(|tls| Certified::open(folder, tls)).transpose()?;
        if !api.ip().is_loopback() && tls.is_none() {
            tracing::warn!(%api, "the API is plain HTTP beyond loopback; set [tls] in node.toml");
        }
        let refuse = |cause| {
            Error::Start(format!("cannot listen on TCP {api}: {cause}; change `api` in node.toml"))
        };
        let port = TcpListener::bind(api).await.map_err(refuse)?;
        let address = port.local_addr().map_err(refuse)?;
        folder.set_endpoint(address)?;
        drop(fs::remove_file(&path));
        let socket = socket::reach(&path, |path| UnixListener::bind(path))
            .and_then(|socket| {
                fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).map(|()| socket)
            })
            .map_err(|cause| Error::file(&path, cause))?;
        Ok(Self { address, port, tls, socket, file: SocketFile(path) })
    }

    /// Serves for as long as the runtime lives.
    pub(super) async fn serve(self, app: Router, hub: &Hub) {
        use axum::serve::ListenerExt;
        let _file = self.file;
        let port = self.port.tap_io(|stream| drop(stream.set_nodelay(true)));
        let tls = self.tls.map(Mutex::new);
        tokio::join!(
            watch_certificate(tls.as_ref(), hub),
            accept(port, tls.as_ref(), ToString::to_string, &app),
            accept(self.socket, None, |_| "socket".into(), &app)
        );
    }
}

fn renewed(tls: &Mutex<Certified>) -> MutexGuard<'_, Certified> {
    let mut tls = tls.lock().expect("the lock is not poisoned");
    tls.renew(unix_ms() / 1000);
    tls
}

/// Keeps the status true of the certificate in service.
async fn watch_certificate(tls: Option<&Mutex<Certified>>, hub: &Hub) {
    let Some(tls) = tls else { return };
    loop {
        let report = Some(renewed(tls).report());
        if hub.view().api_certificate != report {
            hub.update(|view| view.api_certificate = report);
        }
        sleep(RENEWAL_PERIOD).await;
    }
}

async fn accept<L: Listener>(
    mut listener: L,
    tls: Option<&Mutex<Certified>>,
    name: fn(&L::Addr) -> String,
    app: &Router,
) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut strangers: VecDeque<(Caller, AbortHandle)> = VecDeque::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        let (stream, address) = listener.accept().await;
        strangers.retain(|(caller, task)| {
            !caller.trusted.load(Ordering::Relaxed) && !task.is_finished()
        });
        if strangers.len() == MAX_STRANGERS
            && let Some((_, oldest)) = strangers.pop_front()
        {
            oldest.abort();
        }
        let caller = Caller { address: name(&address), trusted: Arc::default() };
        let tls = tls.map(|tls| renewed(tls).acceptor());
        let app = app.clone();
        let own = caller.clone();
        let task = tokio::spawn(async move {
            match tls {
                None => converse(stream, app, own).await,
                Some(tls) => _ = converse_securely(stream, tls, app, own).await,
            }
            drop(place);
        });
        strangers.push_back((caller, task.abort_handle()));
        // Lets it show its token before a burst of others can push it out.
        tokio::task::yield_now().await;
    }
}

/// A client that speaks plain HTTP is told so, and its request is not served.
async fn converse_securely(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    tls: TlsAcceptor,
    app: Router,
    caller: Caller,
) -> Option<()> {
    let mut stream = BufReader::new(stream);
    let first = *timeout(HEAD_PATIENCE, stream.fill_buf()).await.ok()?.ok()?.first()?;
    if first == TLS_HANDSHAKE {
        let secured = timeout(HEAD_PATIENCE, tls.accept(stream)).await.ok()?.ok()?;
        converse(secured, app, caller).await;
    } else {
        let refuse = async || Problem::invalid("this port speaks TLS; use https://");
        converse(stream, Router::new().fallback(refuse), caller).await;
    }
    Some(())
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, app: Router, caller: Caller) {
    let app = TowerToHyperService::new(app);
    let service = hyper::service::service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(caller.clone());
        app.call(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE);
    // A client that goes away is no event.
    drop(http.serve_connection(TokioIo::new(stream), service).await);
}
