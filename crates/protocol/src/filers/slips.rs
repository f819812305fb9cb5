//! A carrier's slips of one dealing: it mixes each member's, and in time shows judges a complainer's.
//!
//! A carrier shows the judges a slip only if the book is not proven eight trips after a quorum's
//! slips have left. So a false complaint about one costs no bytes.

use super::packet::{Packet, PacketPart};
use crate::{
    Urgency,
    context::cx::{Cx, Timer},
};
use bytes::Bytes;
use tidewater_base::{Committee, Party, PartySet};
use tidewater_sharing::dealing::{Mixer, Shape};

/// The trips through the log in which a true book gets its acks, once a quorum's slips have left.
const TRIPS: u32 = 8;

/// The slips that a carrier serves of one dealing. They last until the dealing is proven.
pub(super) struct Slips {
    mixer: Mixer,
    served: PartySet,
    patience: Timer,
    /// Whether judges get a slip. Otherwise a liar could have n more sent of every book, while a
    /// quorum's acks were about to erase its complaint.
    pub is_overdue: bool,
}

impl Slips {
    /// Nothing, if the packet is damaged.
    pub fn new(committee: Committee, shape: &Shape, packet: &Packet) -> Option<Self> {
        let answers = packet.parts.read(PacketPart::Answers)?;
        let mixer = Mixer::new(shape, committee, &packet.docket.header, &answers)?;
        Some(Self {
            mixer,
            served: PartySet::default(),
            patience: Timer::default(),
            is_overdue: false,
        })
    }

    pub fn advance(&mut self, cx: &mut Cx) {
        let unsent = cx.links.backlog(cx.committee, Urgency::Prompt..=Urgency::Carried);
        self.is_overdue = cx.after(&mut self.patience, unsent + cx.io.log_delay * TRIPS);
    }

    /// Notes that a member is sent its own.
    pub fn note_served(&mut self, committee: Committee, member: Party) {
        if self.served.len() < committee.quorum() && self.served.insert(member) {
            (self.patience, self.is_overdue) = Default::default();
        }
    }

    /// The slip that the header names for a member, unless the packet is damaged.
    pub fn of(&self, packet: &Packet, member: Party) -> Option<Bytes> {
        self.mixer.slip(member, &packet.parts.read(PacketPart::Columns(member))?)
    }
}
