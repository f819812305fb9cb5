//! The QUIC endpoint and its connections, which all the rosters on a port share.
//!
//! A node can serve several rosters on its port, each with its own keys and links and all within
//! one rate. A call names its roster in its first connection id. A retired roster dials nobody, but
//! still answers members that call. Members of any release may also ask for the notice there.

use crate::{
    link::{Link, Wire},
    links::Links,
    settings,
    twin::RunId,
};
use quinn_proto::{ConnectionHandle, Endpoint, EndpointEvent};
use std::{collections::HashMap, net::SocketAddr, time::Instant};

pub(crate) struct Switchboard {
    pub endpoint: Endpoint,
    pub links: Links,
    /// The authenticated connections, by the peer's address and the tag on their frames.
    pub chosen: HashMap<(SocketAddr, u32), usize>,
    pub wire: Wire,
    /// Where the endpoint builds a packet that belongs to no connection.
    pub reply: Vec<u8>,
    pub run: RunId,
}

impl Switchboard {
    pub fn new(wire: Wire, run: RunId) -> Self {
        Self {
            endpoint: Endpoint::new(settings::endpoint(), None, true, None),
            links: Links::default(),
            chosen: HashMap::new(),
            wire,
            reply: Vec::new(),
            run,
        }
    }

    /// Closes a connection and forgets it. Should the peer miss that, its next packet draws a reset.
    pub fn hang_up(&mut self, now: Instant, id: usize, reason: &str) -> Option<Box<Link>> {
        let mut link = self.links.remove(id)?;
        link.close(now, reason, &mut self.wire);
        self.endpoint.handle_event(ConnectionHandle(id), EndpointEvent::drained());
        self.chosen.retain(|_, chosen| *chosen != id);
        Some(link)
    }
}
