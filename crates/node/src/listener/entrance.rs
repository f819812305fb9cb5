//! Where the listener's connections come from: a TCP socket of its own, or the bank's gateways.

use crate::{Error, hub::Hub};
use std::net::SocketAddr;
use tidewater_net::Visit;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::mpsc,
};

/// The connections from gateways that wait to be accepted.
const BACKLOG: usize = 16;

/// A caller's bytes, both ways.
pub(super) trait Connection: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Connection for T {}

pub(super) enum Entrance {
    Socket(TcpListener),
    Gateways(mpsc::Receiver<Visit>),
}

impl Entrance {
    /// Opens the socket if there is one, and returns its address too.
    pub async fn open(
        hub: &Hub,
        listen: Option<SocketAddr>,
    ) -> Result<(Self, Option<SocketAddr>), Error> {
        let Some(listen) = listen else {
            let (visitors, visits) = mpsc::channel(BACKLOG);
            hub.visitors.get_or_init(|| visitors);
            return Ok((Self::Gateways(visits), None));
        };
        let refuse = |cause| {
            Error::Start(format!(
                "cannot listen on TCP {listen}: {cause}; see [filers] in node.toml"
            ))
        };
        let socket = TcpListener::bind(listen).await.map_err(refuse)?;
        let address = socket.local_addr().map_err(refuse)?;
        Ok((Self::Socket(socket), Some(address)))
    }

    /// The next connection, and its caller's address. Cancelling this loses none.
    pub async fn next(&mut self) -> (Box<dyn Connection>, SocketAddr) {
        match self {
            Self::Socket(socket) => {
                let (stream, address) = axum::serve::Listener::accept(socket).await;
                drop(stream.set_nodelay(true));
                (Box::new(stream), address)
            }
            Self::Gateways(visits) => match visits.recv().await {
                Some((stream, address)) => (Box::new(stream), address),
                None => std::future::pending().await,
            },
        }
    }
}
