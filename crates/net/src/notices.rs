//! The one exchange that every release speaks on the peers' port, so it never changes.
//!
//! It is plain QUIC, version 1, with none of a link's framing. The caller's first connection id starts
//! with [`MARK`], and its handshake names [`PROTOCOL`] and proves a link key. It opens one stream, sends
//! its roster's fingerprint, and reads the notice to the stream's end. A notice carries its own proof, so
//! the caller takes it from any key: the member may have rotated its own meanwhile.

use crate::{
    api::{NoticeBoard, Question, Reply},
    switchboard::Switchboard,
    tls::{Credentials, peer_key},
    udp::Route,
};
use bytes::Bytes;
use quinn_proto::{
    ClientConfig, Connection, ConnectionHandle, ConnectionId, Dir, EndpointEvent, Incoming,
    ReadError, ServerConfig, StreamId, Transmit, TransportConfig, WriteError,
};
use rand::seq::IteratorRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};

const MARK: &[u8; 10] = b"the notice";
const PROTOCOL: &[u8] = b"tidewater notice";
const MAX_QUESTION: usize = 1 << 10;
const MAX_NOTICE: usize = 2 << 20;
/// How long one exchange may take.
const PATIENCE: Duration = Duration::from_secs(20);
/// A key gets at most one answer in this time, since answers are outside the rate budget.
const SPACING: Duration = Duration::from_millis(500);

/// How many refused callers are remembered.
const MAX_REFUSED: usize = 256;

struct Posted {
    own: Credentials,
    server: Arc<ServerConfig>,
    notice: Box<dyn Fn(Digest) -> Bytes + Send>,
    answered: BTreeMap<PublicKey, Instant>,
}

struct Exchange {
    connection: Connection,
    /// The local address that it sends from.
    local: Option<IpAddr>,
    ends: Instant,
    stream: Option<StreamId>,
    heard: Vec<u8>,
    /// What is left to send, once that is known.
    unsent: Option<Bytes>,
    /// The caller has one.
    reply: Option<Reply>,
    is_proven: bool,
}

/// A port's board, and the exchanges that are under way.
#[derive(Default)]
pub(crate) struct Notices {
    posted: Option<Posted>,
    exchanges: BTreeMap<usize, Exchange>,
    /// The addresses that have called for an unknown roster since one of them was last asked.
    refused: BTreeSet<Route>,
}

fn transport() -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(1u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .mtu_discovery_config(None);
    Arc::new(transport)
}

impl Notices {
    pub fn post(&mut self, NoticeBoard { link_key, readers, notice, .. }: NoticeBoard) {
        let own = Credentials::new(&link_key, PROTOCOL.into());
        let mut server = ServerConfig::with_crypto(own.server(readers));
        server.transport_config(transport()).migration(false);
        self.posted =
            Some(Posted { own, server: server.into(), notice, answered: BTreeMap::new() });
    }

    /// Such a caller may be a member that has gone on, and that this node can reach only on the flow of that call.
    pub fn note_refused(&mut self, caller: Route) {
        if self.refused.len() < MAX_REFUSED {
            self.refused.insert(caller);
        }
    }

    /// Up to half of the questions go to refused callers instead. So strangers draw no more packets than were due anyway.
    pub fn ask(&mut self, now: Instant, question: Question, board: &mut Switchboard) {
        let Some(posted) = &self.posted else { return };
        let tunnels = &board.wire.socket.tunnels;
        let local = tunnels.ways_out().into_iter().choose(&mut rand::rng()).flatten();
        let mut route = Route { remote: question.address, local };
        tunnels.list(route, true);
        if rand::random() {
            let caller = std::mem::take(&mut self.refused).into_iter().choose(&mut rand::rng());
            route = caller.unwrap_or(route);
        }
        let first_id = [*MARK, rand::random()].concat();
        let mut config = ClientConfig::new(posted.own.client(None));
        config.transport_config(transport());
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&first_id)));
        if let Ok((id, call)) = board.endpoint.connect(now, config, route.remote, "tidewater") {
            let (unsent, reply) = (Some(question.roster.0.to_vec().into()), Some(question.reply));
            self.exchanges.insert(
                id.0,
                Exchange { unsent, reply, local: route.local, ..Exchange::new(call, now) },
            );
        }
    }

    /// Whether the caller asks for a notice, and there is one.
    pub fn is_called(&self, call: &Incoming) -> bool {
        self.posted.is_some() && call.orig_dst_cid().starts_with(MARK)
    }

    /// Answers such a caller. Any reply is left in the switchboard.
    pub fn accept(
        &mut self,
        now: Instant,
        call: Incoming,
        board: &mut Switchboard,
    ) -> Option<Transmit> {
        let (is_proven, server) =
            (call.remote_address_validated(), self.posted.as_ref()?.server.clone());
        match board.endpoint.accept(call, now, &mut board.reply, Some(server)) {
            Ok((id, call)) => {
                self.exchanges.insert(id.0, Exchange { is_proven, ..Exchange::new(call, now) });
                None
            }
            Err(refusal) => refusal.response,
        }
    }

    pub fn connection(&mut self, id: usize) -> Option<&mut Connection> {
        Some(&mut self.exchanges.get_mut(&id)?.connection)
    }

    /// Each caller's address, where it was proved.
    pub fn callers(&self) -> impl Iterator<Item = Option<IpAddr>> {
        let calls = self.exchanges.values().filter(|exchange| exchange.reply.is_none());
        calls.map(|call| call.is_proven.then(|| call.connection.remote_address().ip()))
    }

    /// Takes every exchange as far as it goes, and says when there is more to do.
    pub fn turn(&mut self, now: Instant, board: &mut Switchboard) -> Option<Instant> {
        let posted = self.posted.as_mut()?;
        self.exchanges.retain(|id, exchange| {
            let goes_on = now < exchange.ends && exchange.advance(now, posted).is_some();
            exchange.flush(now, ConnectionHandle(*id), goes_on, board);
            goes_on
        });
        self.exchanges.values_mut().filter_map(|it| it.connection.poll_timeout()).min()
    }
}

impl Exchange {
    fn new(connection: Connection, now: Instant) -> Self {
        let (stream, heard, unsent, reply, is_proven) = Default::default();
        Self {
            local: connection.local_ip(),
            connection,
            ends: now + PATIENCE,
            stream,
            heard,
            unsent,
            reply,
            is_proven,
        }
    }

    /// Returns nothing once the exchange is over.
    fn advance(&mut self, now: Instant, posted: &mut Posted) -> Option<()> {
        self.connection.handle_timeout(now);
        while self.connection.poll().is_some() {}
        if self.connection.is_closed() {
            return None;
        }
        if self.stream.is_none() && !self.connection.is_handshaking() {
            self.stream = match self.reply {
                Some(_) => self.connection.streams().open(Dir::Bi),
                None => self.connection.streams().accept(Dir::Bi),
            };
        }
        let Some(stream) = self.stream else { return Some(()) };
        if self.reply.is_some() && self.read(stream, MAX_NOTICE)? {
            let key = peer_key(self.connection.crypto_session())?;
            self.reply.as_ref()?(std::mem::take(&mut self.heard).into(), key);
            return None;
        }
        if self.unsent.is_none() && self.read(stream, MAX_QUESTION)? {
            let before = posted.answered.insert(peer_key(self.connection.crypto_session())?, now);
            if before.is_some_and(|at| now < at + SPACING) {
                return None;
            }
            self.unsent = Some((posted.notice)(Digest(*self.heard.first_chunk()?)));
        }
        self.write(stream)
    }

    /// Says whether the other end has said all, unless that is too much or it has broken off.
    fn read(&mut self, stream: StreamId, most: usize) -> Option<bool> {
        let mut stream = self.connection.recv_stream(stream);
        let mut chunks = stream.read(true).ok()?;
        loop {
            match chunks.next(most) {
                Ok(Some(chunk)) if self.heard.len() + chunk.bytes.len() <= most => {
                    self.heard.extend(chunk.bytes)
                }
                Ok(None) => return Some(true),
                Err(ReadError::Blocked) => return Some(false),
                Ok(Some(_)) | Err(_) => return None,
            }
        }
    }

    fn write(&mut self, stream: StreamId) -> Option<()> {
        let Some(unsent) = self.unsent.as_mut().filter(|it| !it.is_empty()) else {
            return Some(());
        };
        let mut stream = self.connection.send_stream(stream);
        match stream.write(unsent) {
            Ok(written) => drop(unsent.split_to(written)),
            Err(WriteError::Blocked) => {}
            Err(_) => return None,
        }
        if unsent.is_empty() { stream.finish().ok() } else { Some(()) }
    }

    /// Sends what is due. An exchange that is over says goodbye once, and the endpoint forgets it.
    fn flush(
        &mut self,
        now: Instant,
        id: ConnectionHandle,
        goes_on: bool,
        board: &mut Switchboard,
    ) {
        let Switchboard { endpoint, wire, reply: packet, .. } = board;
        while let Some(event) = self.connection.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(answer) = endpoint.handle_event(id, event)
            {
                self.connection.handle_event(answer);
            }
        }
        if !goes_on {
            self.connection.close(now, 0u8.into(), Bytes::new());
            endpoint.handle_event(id, EndpointEvent::drained());
        }
        packet.clear();
        while let Some(transmit) = self.connection.poll_transmit(now, 1, packet) {
            let route = Route { remote: transmit.destination, local: self.local };
            wire.socket.push(route, &[], &packet[..transmit.size]);
            packet.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_golden_names_and_sizes_hold() {
        let [mark, protocol] = [&MARK[..], PROTOCOL].map(String::from_utf8_lossy);
        let now = format!(
            "first id: {mark}\nprotocol: {protocol}\nquestion: {MAX_QUESTION}\nnotice: {MAX_NOTICE}\n"
        );
        let golden =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/peers-port.txt");
        assert_eq!(now, std::fs::read_to_string(golden).unwrap());
    }
}
