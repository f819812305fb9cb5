//! The listener's port, which may stand behind load balancers.
//!
//! Strangers are counted by their address, and behind a balancer they would all have the same one. So a
//! balancer must start each connection with a PROXY protocol header, which names the true caller. Nobody
//! else's header is believed.

use super::entrance::{Connection, Entrance};
use axum::serve::Listener;
use ipnet::IpNet;
use ppp::{HeaderResult, PartialResult, v1, v2};
use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, BufReader},
    task::JoinSet,
    time::timeout,
};

/// How long a balancer may take over its header. It sends that as soon as it has connected.
const PATIENCE: Duration = Duration::from_secs(5);
/// The most connections whose header is awaited. Further ones wait in the kernel's queue.
const MAX_AWAITED: usize = 256;
/// The longest header, with room for the fields that cloud balancers add.
const MAX_HEADER_BYTES: usize = 2 << 10;
/// The least time between two warnings of a missing header.
const WARNING_GAP: Duration = Duration::from_secs(60);

type Stream = BufReader<Box<dyn Connection>>;

/// An entrance that gives each connection with its true caller's address.
pub(super) struct Port {
    entrance: Entrance,
    balancers: Vec<IpNet>,
    /// Balancers' connections whose header is being read, each with the balancer's address.
    awaited: JoinSet<(Stream, SocketAddr, Header)>,
    warned_at: Option<Instant>,
}

/// How a balancer's connection starts.
#[derive(Debug, PartialEq, Eq)]
enum Header {
    /// The header names this caller.
    From(SocketAddr),
    /// The balancer calls for itself, as in a check of health.
    Own,
    /// The connection ended or fell silent first, which is how many balancers check a port.
    Absent,
    /// The connection starts with something else.
    Malformed,
}

impl Port {
    pub fn new(entrance: Entrance, balancers: Vec<IpNet>) -> Self {
        Self { entrance, balancers, awaited: JoinSet::new(), warned_at: None }
    }

    fn is_balancer(&self, address: SocketAddr) -> bool {
        self.balancers.iter().any(|range| range.contains(&address.ip().to_canonical()))
    }

    fn warn_of(&mut self, balancer: SocketAddr) {
        if self.warned_at.is_none_or(|then| then.elapsed() >= WARNING_GAP) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                balancer = %balancer.ip(),
                "a balancer sent no PROXY protocol header, so its connection was closed; turn the \
                 protocol on there, or remove its address from `balancers` in [filers]"
            );
        }
    }
}

impl Listener for Port {
    type Io = Stream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Stream, SocketAddr) {
        loop {
            tokio::select! {
                (stream, address) = self.entrance.next(), if self.awaited.len() < tidewater_net::affordable(MAX_AWAITED) => {
                    let mut stream = BufReader::with_capacity(MAX_HEADER_BYTES, stream);
                    if !self.is_balancer(address) {
                        return (stream, address);
                    }
                    self.awaited.spawn(async move {
                        let header = timeout(PATIENCE, read_header(&mut stream)).await;
                        (stream, address, header.unwrap_or(Header::Absent))
                    });
                }
                Some(read) = self.awaited.join_next() => match read {
                    Ok((stream, _, Header::From(caller)) | (stream, caller, Header::Own)) => {
                        return (stream, caller);
                    }
                    Ok((_, balancer, Header::Malformed)) => self.warn_of(balancer),
                    Ok((_, _, Header::Absent)) | Err(_) => {}
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        match &self.entrance {
            Entrance::Socket(socket) => socket.local_addr(),
            Entrance::Gateways(_) => Err(io::ErrorKind::AddrNotAvailable.into()),
        }
    }
}

/// Reads byte by byte, so that it takes nothing of the TLS handshake that follows.
async fn read_header(stream: &mut (impl AsyncRead + Unpin)) -> Header {
    let mut bytes = Vec::new();
    while bytes.len() < MAX_HEADER_BYTES {
        let Ok(byte) = stream.read_u8().await else { return Header::Absent };
        bytes.push(byte);
        if let Some(header) = parse(&bytes) {
            return header;
        }
    }
    Header::Malformed
}

/// What these first bytes are, unless it takes more to tell.
fn parse(bytes: &[u8]) -> Option<Header> {
    let from = |address: SocketAddr| Some(Header::From(address));
    // The library takes some beginnings of a line for malformed, so it gets only whole ones.
    if bytes.starts_with(b"P") && !bytes.ends_with(b"\n") {
        return None;
    }
    match HeaderResult::parse(bytes) {
        HeaderResult::V1(Ok(header)) => match header.addresses {
            v1::Addresses::Tcp4(ends) => from((ends.source_address, ends.source_port).into()),
            v1::Addresses::Tcp6(ends) => from((ends.source_address, ends.source_port).into()),
            v1::Addresses::Unknown => Some(Header::Own),
        },
        HeaderResult::V2(Ok(header)) => match header.addresses {
            _ if header.command == v2::Command::Local => Some(Header::Own),
            v2::Addresses::IPv4(ends) => from((ends.source_address, ends.source_port).into()),
            v2::Addresses::IPv6(ends) => from((ends.source_address, ends.source_port).into()),
            _ => Some(Header::Own),
        },
        HeaderResult::V2(unfinished) if unfinished.is_incomplete() => None,
        _ => Some(Header::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    const TEXT: &[u8] = b"PROXY TCP4 192.0.2.7 192.0.2.1 4711 443\r\n";

    fn binary(command: v2::Command) -> Vec<u8> {
        let [caller, own]: [SocketAddr; 2] =
            ["[2001:db8::7]:4711", "[2001:db8::1]:443"].map(|end| end.parse().unwrap());
        v2::Builder::with_addresses(v2::Version::Two | command, v2::Protocol::Stream, (caller, own))
            .write_tlv(v2::Type::NoOp, &[0; 40])
            .and_then(v2::Builder::build)
            .unwrap()
    }

    #[tokio::test]
    async fn both_versions_name_the_caller_and_leave_what_follows() {
        let from = |caller: &str| Header::From(caller.parse().unwrap());
        let cases = [
            (TEXT.to_vec(), from("192.0.2.7:4711")),
            (b"PROXY TCP6 2001:db8::7 2001:db8::1 1 443\r\n".to_vec(), from("[2001:db8::7]:1")),
            (b"PROXY UNKNOWN\r\n".to_vec(), Header::Own),
            (binary(v2::Command::Proxy), from("[2001:db8::7]:4711")),
            (binary(v2::Command::Local), Header::Own),
        ];
        for (header, meaning) in cases {
            let sent = [&header[..], b"\x16rest"].concat();
            let mut unread = &sent[..];
            assert_eq!(read_header(&mut unread).await, meaning);
            assert_eq!(unread, b"\x16rest");
            assert_eq!(read_header(&mut &header[..header.len() - 1]).await, Header::Absent);
        }
        for other in [&b"\x16\x03\x01"[..], b"PUT / HTTP/1.1\r\n", &[b'P'; 3000]] {
            assert_eq!(read_header(&mut &*other).await, Header::Malformed);
        }
    }

    #[tokio::test]
    async fn a_damaged_header_is_read_no_further_than_the_limit() {
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..2000 {
            let mut sent = if round % 2 == 0 { TEXT.to_vec() } else { binary(v2::Command::Proxy) };
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..sent.len());
                sent[at] = random.random();
            }
            sent.resize(2 * MAX_HEADER_BYTES, 0);
            let mut unread = &sent[..];
            assert_ne!(read_header(&mut unread).await, Header::Absent);
            assert!(unread.len() >= MAX_HEADER_BYTES);
        }
    }

    #[tokio::test]
    async fn only_a_balancer_is_believed_and_a_silent_connection_holds_up_no_other() {
        for (range, is_believed) in [("127.0.0.0/8", true), ("192.0.2.0/24", false)] {
            let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut port = Port::new(Entrance::Socket(socket), vec![range.parse().unwrap()]);
            let address = port.local_addr().unwrap();
            let mut others = Vec::new();
            for start in [&b""[..], b"\x16"].into_iter().filter(|_| is_believed) {
                others.push(TcpStream::connect(address).await.unwrap());
                others.last_mut().unwrap().write_all(start).await.unwrap();
            }
            let mut caller = TcpStream::connect(address).await.unwrap();
            caller.write_all(&[TEXT, b"!"].concat()).await.unwrap();
            let (mut stream, named) = port.accept().await;
            assert_eq!(named.ip().to_string() == "192.0.2.7", is_believed);
            assert_eq!(stream.read_u8().await.unwrap(), if is_believed { b'!' } else { b'P' });
            assert_eq!(port.awaited.is_empty(), !is_believed);
        }
    }
}
