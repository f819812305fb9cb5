//! A thin uplink, on which an engine's messages leave one after another, the most urgent first.
//! The log's are small and go before them all, so they are not held up.

use crate::Packet;
use std::{collections::VecDeque, time::Duration};
use tidewater_base::Party;
use tidewater_protocol::{Link, Links, Message, Urgency};

/// A long message gives way to a more urgent one after this many bytes, as on a real link.
const BURST: usize = 16 << 10;

pub(crate) struct Uplink {
    bytes_per_s: u64,
    /// Each packet with the ticket that it answers.
    lanes: [VecDeque<(Packet, Option<u64>)>; Urgency::ALL.len()],
    /// How much of the first packet in each lane has left.
    sent: [usize; Urgency::ALL.len()],
    /// The bytes that filers' books may send ahead of the stock. As on a real link, they get a fifth.
    owed: usize,
    /// A burst is leaving.
    pub is_busy: bool,
}

impl Uplink {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s,
            lanes: Default::default(),
            sent: Default::default(),
            owed: 0,
            is_busy: false,
        }
    }

    pub fn push(&mut self, packet: Packet) {
        let (urgency, ticket) = match Message::decode(packet.bytes.clone()) {
            Some(Message::Part(part, _)) => (part.urgency, Some(part.ticket)),
            _ => (Urgency::Prompt, None),
        };
        self.lanes[urgency as usize].push_back((packet, ticket));
    }

    /// The packet that the next burst ends, if any, and how long that burst takes.
    pub fn pop(&mut self) -> Option<(Option<Packet>, Duration)> {
        let mut order = Urgency::ALL;
        if self.owed >= BURST {
            order[Urgency::Bulk as usize..].rotate_right(1);
        }
        let urgency =
            order.into_iter().find(|urgency| !self.lanes[*urgency as usize].is_empty())?;
        let (lane, sent) = (&mut self.lanes[urgency as usize], &mut self.sent[urgency as usize]);
        let left = lane[0].0.bytes.len() - *sent;
        self.owed = match urgency {
            Urgency::Prompt | Urgency::Filing => self.owed,
            Urgency::Bulk | Urgency::Dealing => BURST.min(self.owed + left.min(BURST) / 4),
            Urgency::Carried => self.owed.saturating_sub(left.min(BURST)),
        };
        let time = Duration::from_micros(left.min(BURST) as u64 * 1_000_000 / self.bytes_per_s);
        *sent = if left > BURST { *sent + BURST } else { 0 };
        Some((lane.pop_front_if(|_| left <= BURST).map(|(packet, _)| packet), time))
    }

    /// Takes an answer back, and returns the bytes that this saves.
    pub fn withdraw(&mut self, to: Party, ticket: u64) -> usize {
        self.drop_where(|packet, of| packet.to == to && of == Some(ticket))
    }

    /// Drops what is queued for a link that has broken.
    pub fn sever(&mut self, to: Party) {
        self.drop_where(|packet, _| packet.to == to);
    }

    fn drop_where(&mut self, doomed: impl Fn(&Packet, Option<u64>) -> bool) -> usize {
        let mut bytes = 0;
        for (lane, sent) in self.lanes.iter_mut().zip(&mut self.sent) {
            if lane.front().is_some_and(|(packet, ticket)| doomed(packet, *ticket)) {
                *sent = 0;
            }
            lane.retain(|(packet, ticket)| {
                bytes += if doomed(packet, *ticket) { packet.bytes.len() } else { 0 };
                !doomed(packet, *ticket)
            });
        }
        bytes
    }

    pub fn links(&self, n: usize) -> Links {
        let mut peers = vec![Link::default(); n];
        for (urgency, lane) in self.lanes.iter().enumerate() {
            lane.iter()
                .for_each(|(packet, _)| peers[packet.to].queued[urgency] += packet.bytes.len());
        }
        Links { uplink_mbit_s: Some(self.bytes_per_s as f64 * 8e-6), peers, ..Links::default() }
    }
}
