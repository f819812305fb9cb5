//! What the engine is told about the network.

use crate::service::Service;
use std::time::{Duration, Instant};
use tidewater_net::{Lane, Network};
use tidewater_protocol::{Link, Links, Urgency};

/// Rates change slowly, and reading them takes a lock.
const RATES_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct LinkReadings {
    pub links: Links,
    rates_read: Option<Instant>,
}

pub(super) fn lane(urgency: Urgency) -> Lane {
    match urgency {
        Urgency::Prompt => Lane::Prompt,
        Urgency::Filing => Lane::Filing,
        Urgency::Bulk => Lane::Bulk,
        Urgency::Dealing => Lane::Spare,
        Urgency::Carried => Lane::Carried,
    }
}

impl LinkReadings {
    pub fn read(&mut self, service: &Service) {
        let network = &service.network;
        if self.rates_read.is_none_or(|when| when.elapsed() >= RATES_EVERY) {
            let known = |mbit_s: f64| (mbit_s > 0.0).then_some(mbit_s);
            let link = |peer: tidewater_net::PeerStatus| Link {
                incoming_mbit_s: peer.incoming_mbit_s.and_then(known),
                rtt: peer.rtt,
                silent: peer.silent,
                ..Link::default()
            };
            let peers = network.peers().into_iter().map(link).collect();
            let behind_in_log = service.log_view().status.behind();
            self.links = Links {
                uplink_mbit_s: known(network.uplink_mbit_s()),
                peers,
                behind_in_log,
                is_clock_doubted: !service.clock_agrees(),
                clock_skews_ms: service.clock_skews_ms(),
                vacancy: self.links.vacancy,
            };
            self.rates_read = Some(Instant::now());
        }
        read_queues(&mut self.links, network);
    }
}

pub(super) fn read_queues(links: &mut Links, network: &Network) {
    for (peer, link) in links.peers.iter_mut().enumerate() {
        link.queued = Urgency::ALL.map(|urgency| network.backlog_in(peer, lane(urgency)));
    }
}
