//! An outsider's connections to one listener, made directly or through its proxy.

use crate::{proxy::Proxy, transport::SocketTransport};
use socket2::Socket;
use std::{
    io,
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};
use tidewater_base::dialable;
use ureq::{
    http::Uri,
    unversioned::transport::{ConnectProxyConnector, ConnectionDetails, Connector, Transport},
};

/// The kernel takes no more while this much is unsent. So what an upload has written is about what has left,
/// even towards a proxy nearby, where buffers would grow to megabytes.
#[cfg(target_os = "linux")]
const UNSENT: u32 = 64 << 10;
/// The time for all of a name's addresses, if the request sets none.
const CONNECTING: Duration = Duration::from_secs(10);

/// Who has named a listener.
#[derive(Clone, Debug)]
pub enum NamedBy {
    /// The user.
    User,
    /// Only its member, who must not send the outsider into its own network. These URLs are the user's.
    Member(Arc<[String]>),
}

/// Connects to one listener.
pub struct Line {
    proxy: Proxy,
    url: Uri,
    named_by: NamedBy,
}

impl std::fmt::Debug for Line {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.url.fmt(out)
    }
}

impl Line {
    /// The line to the listener at this URL.
    pub fn new(url: &str, proxy: &Proxy, named_by: NamedBy) -> Self {
        Self { proxy: proxy.clone(), url: url.parse().unwrap_or_default(), named_by }
    }

    /// Those of the listener's addresses that may be dialled, unless there is none.
    fn allowed(&self, found: &[SocketAddr]) -> io::Result<Vec<SocketAddr>> {
        let NamedBy::Member(given) = &self.named_by else { return Ok(found.into()) };
        let resolve = |url: &String| address_of(&url.parse().unwrap_or_default()).to_socket_addrs();
        let own = || given.iter().flat_map(resolve).flatten().collect();
        Some(dialable(found.iter().copied(), own)).filter(|left| !left.is_empty()).ok_or_else(
            || {
                io::Error::other(
                    "it lies in a private network; if that is meant, name it with --via",
                )
            },
        )
    }
}

impl Connector for Line {
    type Out = Box<dyn Transport>;

    fn connect(
        &self,
        to: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        if to.config.proxy().is_some() {
            // The proxy looks a name up itself.
            let address = address_of(&self.url);
            address.parse().map_or(Ok(Vec::new()), |literal| self.allowed(&[literal]))?;
            let join = || ConnectProxyConnector::default().connect(to, None::<()>);
            let is_given = matches!(self.named_by, NamedBy::User);
            return Ok(self.proxy.logins.attempt(&address, is_given, join)?.map(Transport::boxed));
        }
        let is_to_proxy = self.proxy.for_listener(&self.url).is_some();
        let addresses = if is_to_proxy { to.addrs.to_vec() } else { self.allowed(&to.addrs)? };
        let patience = SocketTransport::left(to.timeout)?.unwrap_or(CONNECTING);
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in &addresses {
            outcome = outcome.or_else(|_| {
                TcpStream::connect_timeout(address, patience / addresses.len() as u32)
            });
        }
        let socket = Socket::from(outcome?);
        socket.set_tcp_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(UNSENT)?;
        Ok(Some(SocketTransport::new(socket, to).boxed()))
    }
}

/// A URL's `host:port`.
pub fn address_of(url: &Uri) -> String {
    let usual_port = if url.scheme_str() == Some("http") { 80 } else { 443 };
    format!("{}:{}", url.host().unwrap_or_default(), url.port_u16().unwrap_or(usual_port))
}
