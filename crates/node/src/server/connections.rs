//! The API's port and socket.
//!
//! Anyone on the host can connect to the port, so connections that have not shown a token are few,
//! and the oldest makes way for a new one. The folder's socket has an allowance of its own.

use crate::{
    Config, Error, Folder,
    accept::{Bounds, accept},
    hub::Hub,
    socket,
    tls::{Certified, renewed},
};
use axum::Router;
use std::{
    fs,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};
use tokio::{
    net::{TcpListener, UnixListener},
    time::sleep,
};

/// For the port, and again for the socket.
const BOUNDS: Bounds = Bounds {
    connections: 192,
    strangers: 64,
    strangers_from_one_host: 64,
    head_patience: Duration::from_secs(30),
    is_public: false,
};
/// How often the certificate's files are looked at while nobody connects.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);

/// The API's port and socket.
pub(crate) struct Listeners {
    pub address: SocketAddr,
    /// No request has reached this process before then.
    pub opened: Instant,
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
        let api = config.api;
        let path = folder.socket_path();
        let tls = config.tls.as_ref().map(|tls| Certified::open(folder, tls)).transpose()?;
        if !api.ip().is_loopback() && tls.is_none() {
            tracing::warn!(%api, "the API is plain HTTP beyond loopback; set [tls] in node.toml");
        }
        let refuse = |cause| {
            Error::Start(format!("cannot listen on TCP {api}: {cause}; change `api` in node.toml"))
        };
        let opened = Instant::now();
        let port = TcpListener::bind(api).await.map_err(refuse)?;
        let address = port.local_addr().map_err(refuse)?;
        folder.set_endpoint(address)?;
        drop(fs::remove_file(&path));
        let socket = socket::reach(&path, |path| UnixListener::bind(path))
            .and_then(|socket| {
                fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).map(|()| socket)
            })
            .map_err(|cause| Error::file(&path, cause))?;
        Ok(Self { address, opened, port, tls, socket, file: SocketFile(path) })
    }

    /// Serves for as long as the runtime lives.
    pub(super) async fn serve(self, app: Router, hub: &Hub) {
        use axum::serve::ListenerExt;
        let _file = self.file;
        let port = self.port.tap_io(|stream| drop(stream.set_nodelay(true)));
        let tls = self.tls.map(Mutex::new);
        tokio::join!(
            watch_certificate(tls.as_ref(), hub),
            accept(port, tls.as_ref(), ToString::to_string, &app, BOUNDS),
            accept(self.socket, None, |_| "socket".into(), &app, BOUNDS)
        );
    }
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
