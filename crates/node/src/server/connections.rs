//! The API's two sockets, and its port if it has one.
//!
//! The owner is whoever runs as the node's user, or as root, and opens `admin.sock`. So the owner has no
//! secret for a restore to revive. `api.sock` takes only tokens, so a proxy may stand in front of it.
//!
//! Anyone on the host can connect to the port, so connections that have not shown a token are few,
//! and the oldest makes way for a new one. Each socket has an allowance of its own.

use crate::{
    Config, Error, Folder,
    accept::{Bounds, accept, by_address},
    hub::Hub,
    socket,
    tls::{Certified, watch_certificate},
};
use axum::{Router, serve::ListenerExt};
use std::{
    fs, net::SocketAddr, os::unix::fs::PermissionsExt, path::PathBuf, sync::Mutex, time::Duration,
};
use tokio::net::{TcpListener, UnixListener, UnixStream};

/// For the port, and again for each socket.
pub(crate) const BOUNDS: Bounds = Bounds {
    connections: 192,
    strangers: 64,
    trial: Duration::ZERO,
    head_patience: Duration::from_secs(30),
    is_public: false,
};

/// The API's sockets and port.
pub(crate) struct Listeners {
    admin: (UnixListener, SocketFile),
    tokens: (UnixListener, SocketFile),
    port: Option<ApiPort>,
}

struct ApiPort {
    address: SocketAddr,
    listener: TcpListener,
    tls: Option<Mutex<Certified>>,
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
        let port = match config.api {
            Some(api) => Some(ApiPort::open(folder, config, api).await?),
            None => None,
        };
        // A group that was let into the folder, such as a proxy's, may use the socket that asks for a token.
        let admits_group =
            fs::metadata(folder.path()).is_ok_and(|it| it.permissions().mode() & 0o010 != 0);
        let admin = bind(folder.admin_socket_path(), 0o600)?;
        let tokens = bind(folder.socket_path(), if admits_group { 0o660 } else { 0o600 })?;
        Ok(Self { admin, tokens, port })
    }

    /// Where the port listens.
    pub fn address(&self) -> Option<SocketAddr> {
        self.port.as_ref().map(|port| port.address)
    }

    /// Serves for as long as the runtime lives.
    pub(super) async fn serve(self, app: Router, hub: &Hub) {
        let Self { admin: (admin, _admin_file), tokens: (tokens, _tokens_file), port, .. } = self;
        let port = async {
            let Some(ApiPort { listener, tls, .. }) = port else { return };
            let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
            tokio::join!(
                watch_certificate(tls.as_ref(), hub, |view| &mut view.api_certificate),
                accept(listener, tls.as_ref(), by_address, &app, BOUNDS)
            );
        };
        tokio::join!(
            port,
            accept(admin, None, |peer, _| ("socket".into(), is_owner(peer)), &app, BOUNDS),
            accept(tokens, None, |_, _| ("socket".into(), false), &app, BOUNDS)
        );
    }
}

impl ApiPort {
    async fn open(folder: &Folder, config: &Config, api: SocketAddr) -> Result<Self, Error> {
        let tls = match &config.tls {
            _ if config.plain => None,
            Some(given) => Some(Certified::open(folder, given)?),
            None => Some(Certified::self_made(folder, api.ip())?),
        };
        let tls = match (tls, &config.policy.client_ca) {
            (Some(tls), Some(staff)) => Some(tls.asking_clients(&folder.path().join(staff))?),
            (tls, _) => tls,
        };
        let refuse = |cause| {
            Error::Start(format!("cannot listen on TCP {api}: {cause}; change `api` in node.toml"))
        };
        let listener = TcpListener::bind(api).await.map_err(refuse)?;
        let address = listener.local_addr().map_err(refuse)?;
        folder.set_endpoint(address)?;
        Ok(Self { address, listener, tls: tls.map(Mutex::new) })
    }
}

fn bind(path: PathBuf, mode: u32) -> Result<(UnixListener, SocketFile), Error> {
    drop(fs::remove_file(&path));
    let failed = |cause| Error::io(&path, cause);
    let socket = socket::reach(&path, |path| UnixListener::bind(path)).map_err(failed)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(mode)).map_err(failed)?;
    Ok((socket, SocketFile(path)))
}

/// The kernel names the peer, so no change of the socket's mode makes another user the owner.
fn is_owner(peer: &UnixStream) -> bool {
    let own = rustix::process::geteuid().as_raw();
    peer.peer_cred().is_ok_and(|peer| [0, own].contains(&peer.uid()))
}
