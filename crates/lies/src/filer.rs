//! Filers that cheat. Their packets are signed and well formed, so an honest carrier takes them.

use crate::forgery::{Flaws, exceed};
use tidewater_base::{Digest, PartySet, Secrets};
use tidewater_protocol::filers::{Entry, Form, Packet};

/// How a filer cheats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cheat {
    /// The filer's first figure is far past the bounds.
    OutOfRange,
    /// One figure is so much larger that its gross is this many units past the bound.
    OverBy(i128),
    /// These members' shares are bad.
    InconsistentDealing(PartySet),
    /// The filer proves its book, and shares one that differs in a top digit.
    OtherBook,
    /// The filer's proof is true, but some members cannot tell.
    BadSlips {
        /// The members whose slips are bad.
        slips: PartySet,
        /// And these members' shares.
        shares: PartySet,
    },
}

impl Cheat {
    /// Whether its proof is false, so that its book must never count.
    pub fn is_false(self) -> bool {
        matches!(self, Self::OutOfRange | Self::OverBy(_) | Self::OtherBook)
    }

    /// The packet that such a filer makes of these figures.
    pub fn deal(
        self,
        form: &Form,
        secrets: &Secrets,
        entry: Entry,
        seeded: PartySet,
        figures: &[i128],
    ) -> Packet {
        let mut figures = figures.to_vec();
        let mut flaws = Flaws::default();
        match self {
            Self::OutOfRange => figures[0] = form.plan().inputs()[0].max.saturating_mul(2) + 1,
            Self::OverBy(excess) => {
                let place = usize::from_le_bytes(*entry.key.0.first_chunk().expect("it is longer"));
                exceed(form.plan(), &mut figures, place, excess)
            }
            Self::InconsistentDealing(victims) => flaws.shares = victims,
            Self::OtherBook => flaws.shares_another = true,
            Self::BadSlips { slips, shares } => flaws = Flaws { slips, shares, ..flaws },
        }
        let label = Digest::of("tidewater 1 cheat's label", &figures);
        let shape = form.shape(&entry);
        let dealt = flaws.book(form.roster(), secrets, &shape, seeded, (form.plan(), &figures));
        Packet::new(form.docket(secrets, entry, dealt.header.clone(), label), dealt)
    }
}
