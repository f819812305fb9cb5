//! Plain HTTP to a port of this host, which any local user can take while the node is down.
//!
//! The kernel knows which user has accepted a connection, so nothing is sent until it has named one who
//! could read the token and the book anyway. A proxy may accept only once data come, so one that is slow
//! to accept gets the first letter of the request's method.

use crate::socket::SocketTransport;
use std::{
    env, fs,
    io::{self, BufRead, BufReader, Write},
    net::{IpAddr, SocketAddr, TcpStream},
    os::unix::fs::MetadataExt,
    thread,
    time::{Duration, Instant},
};
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, NextTimeout, Transport};

/// Names the node's user by number, where that is not the package's.
const NODE_UID: &str = "TIDEWATER_NODE_UID";
/// The package's node has its folder here. Only root can make it.
const PACKAGED: &str = "/var/lib/tidewater";
const DIAL: Duration = Duration::from_secs(10);
const LOOK_AGAIN: Duration = Duration::from_millis(20);
const PROMPT: Duration = Duration::from_millis(250);

/// Why a port is not trusted.
#[derive(Debug, thiserror::Error)]
pub(super) enum Stranger {
    #[error(
        "user {0} answers on that port, so nothing was sent; if the node runs as that user, set \
         {NODE_UID}={0}"
    )]
    User(u32),
    #[error("nothing was sent, as /proc/net/tcp does not say who answers ({0}); use https://")]
    Unknown(io::Error),
}

/// Connects only to this user, to root and to the node's user.
#[derive(Debug)]
pub(super) struct Wary;

impl Connector for Wary {
    type Out = Unchecked;

    fn connect(
        &self,
        to: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<Unchecked>, ureq::Error> {
        let dial = |address| TcpStream::connect_timeout(address, DIAL.min(*to.timeout.after));
        let mut tries = to.addrs.iter().map(dial);
        let first = tries.next().ok_or(ureq::Error::HostNotFound)?;
        let stream = first.or_else(|cause| tries.flatten().next().ok_or(cause))?;
        stream.set_nodelay(true)?;
        let transport = SocketTransport::new(stream.try_clone()?.into(), to);
        Ok(Some(Unchecked { transport, stream: Some(stream), patience: to.timeout }))
    }
}

/// A connection whose other end is checked when there is first something to send.
#[derive(Debug)]
pub(super) struct Unchecked {
    transport: SocketTransport,
    /// Until it has passed.
    stream: Option<TcpStream>,
    patience: NextTimeout,
}

impl Transport for Unchecked {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.transport.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        let mut sent = 0;
        if let Some(stream) = &self.stream {
            let output = &mut self.transport.buffers().output()[..amount];
            sent = check(stream, &output[..amount.min(1)], self.patience)?;
            output.copy_within(sent.., 0);
            self.stream = None;
        }
        self.transport.transmit_output(amount - sent, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.transport.await_input(timeout)
    }

    fn is_open(&mut self) -> bool {
        self.transport.is_open()
    }
}

/// Waits until a trusted user has accepted the connection. Returns how much of `first` that took.
fn check(
    mut stream: &TcpStream,
    first: &[u8],
    patience: NextTimeout,
) -> Result<usize, ureq::Error> {
    let (theirs, own) = (stream.peer_addr()?, stream.local_addr()?);
    let start = Instant::now();
    let mut sent = 0;
    let user = loop {
        match acceptor(theirs, own).map_err(|it| io::Error::other(Stranger::Unknown(it)))? {
            Some(user) => break user,
            None if patience.not_zero().is_some_and(|after| start.elapsed() >= *after) => {
                return Err(ureq::Error::Timeout(patience.reason));
            }
            None if sent < first.len() && start.elapsed() >= PROMPT => {
                sent = stream.write(first)?
            }
            None => wait_while_open(stream)?,
        }
    };
    let named = env::var(NODE_UID).ok().and_then(|text| text.parse().ok());
    let packaged = fs::metadata(PACKAGED).ok().map(|folder| folder.uid());
    if ![Some(0), Some(rustix::process::geteuid().as_raw()), named, packaged].contains(&Some(user))
    {
        return Err(io::Error::other(Stranger::User(user)).into());
    }
    Ok(sent)
}

/// Waits a moment, and fails if the other end has gone.
fn wait_while_open(stream: &TcpStream) -> io::Result<()> {
    thread::sleep(LOOK_AGAIN);
    stream.set_nonblocking(true)?;
    match stream.peek(&mut [0]) {
        Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => stream.set_nonblocking(false),
        Err(cause) => Err(cause),
        Ok(_) => Err(io::ErrorKind::ConnectionReset.into()),
    }
}

/// The user that holds the other end of a connection, once one has accepted it.
fn acceptor(theirs: SocketAddr, own: SocketAddr) -> io::Result<Option<u32>> {
    let v6 = |ip| match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    };
    // A listener on IPv6 can take calls from IPv4 too.
    for (table, len) in [("/proc/net/tcp", 4), ("/proc/net/tcp6", 16)] {
        let rows = match fs::File::open(table) {
            _ if len == 4 && theirs.ip().to_canonical().is_ipv6() => continue,
            Err(cause) if len == 16 && cause.kind() == io::ErrorKind::NotFound => continue,
            file => BufReader::new(file?).lines(),
        };
        let [theirs, own] = [theirs, own].map(|end| {
            let ip = v6(end.ip());
            let words = ip[16 - len..].as_chunks().0.iter().map(|word| u32::from_ne_bytes(*word));
            format!("{}:{:04X}", String::from_iter(words.map(|it| format!("{it:08X}"))), end.port())
        });
        for row in rows {
            // A socket that no process holds has no inode, and may show as root's.
            if let [_, local, remote, _, _, _, _, user, _, inode, ..] =
                Vec::from_iter(row?.split_whitespace())[..]
                && (local, remote) == (&theirs, &own)
                && inode != "0"
            {
                return Ok(user.parse().ok());
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn a_connection_has_a_user_only_once_it_is_accepted() {
        for (listen, call) in
            [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::ffff:127.0.0.1", "127.0.0.1")]
        {
            let port = match TcpListener::bind((listen, 0)) {
                // The host may have no IPv6.
                Err(_) if listen.contains(':') => continue,
                port => port.unwrap(),
            };
            let stream = TcpStream::connect((call, port.local_addr().unwrap().port())).unwrap();
            let user =
                || acceptor(stream.peer_addr().unwrap(), stream.local_addr().unwrap()).unwrap();
            assert_eq!(user(), None);
            let _accepted = port.accept().unwrap();
            // The table is no snapshot, so one reading can miss a row.
            let found = (0..100).find_map(|_| user());
            assert_eq!(found, Some(rustix::process::geteuid().as_raw()), "{listen}");
        }
    }
}
