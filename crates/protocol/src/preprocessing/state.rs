//! A lot as the ledger has it.

use crate::{BlobId, DealingId, LotId, SessionId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_algebra::ring::Demand;
use tidewater_base::{Digest, Party, PartySet};
use tidewater_sharing::reduction::{Dealt, Dropped, Layout, Stage};

/// A session's lots.
#[derive(Clone, Serialize, Deserialize)]
pub struct Preprocessing {
    /// The live lots.
    pub lots: BTreeMap<LotId, Lot>,
    /// Every lot below this id is decided, but for lots of masks.
    pub recent_from: LotId,
    /// The attempts that a conviction or a stranded party has tainted.
    pub condemned_attempts: u32,
    /// Whether other sessions have all the places or need its disk, so that no lot of stock opens.
    pub is_queued: bool,
    /// Whether its window has given back the disk that long books had lent it.
    pub is_narrowed: bool,
    /// Who has voted that later sessions should give their stock up for this one.
    pub wants_way: PartySet,
    /// The next attempt's stock, if that is made beside this one's.
    pub refill: Option<Refill>,
    /// The disk for one stock.
    pub room: StockRoom,
    /// Whether a lot that is due does not fit that.
    pub is_cramped: bool,
}

/// The bytes within which the ledger keeps its count of a stock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct StockRoom {
    /// For the lots that are yet to be used. A cold session's replay may have what they leave.
    pub for_lots: u64,
    /// For the checkpoints that are never dropped, and their stock.
    pub for_replay: u64,
    /// Whether the first holds the whole stock, used or not.
    pub holds_all: bool,
}

impl StockRoom {
    /// Both.
    pub fn bytes(self) -> u64 {
        self.for_lots.saturating_add(self.for_replay)
    }
}

impl Preprocessing {
    pub(crate) fn new(session: SessionId) -> Self {
        let recent_from = LotId(session.0);
        Self {
            lots: BTreeMap::new(),
            recent_from,
            condemned_attempts: 0,
            is_queued: false,
            is_narrowed: false,
            wants_way: PartySet::default(),
            refill: None,
            room: StockRoom::default(),
            is_cramped: false,
        }
    }
}

/// The stock of the next attempt.
#[derive(Clone, Serialize, Deserialize)]
pub struct Refill {
    /// The lots from this id on are its own.
    pub from: LotId,
    /// The items of those that are decided.
    pub made: BTreeMap<LotId, Demand>,
}

/// A batch of random sharings to which every party contributes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lot {
    /// Its id.
    pub id: LotId,
    /// What its sharings are for.
    pub usage: LotUse,
    /// What each dealer deals.
    pub dealt: Dealt,
    /// With this many dealers it makes all that it is meant to.
    pub enough: usize,
    /// Whom each dealer must seed, while it is dealt.
    pub seeded: BTreeMap<Party, PartySet>,
    /// Each dealer's dealing. Once sealed, exactly those that count, and none once it is [stripped](Lot::is_stripped).
    pub dealings: BTreeMap<Party, DealingId>,
    /// How far it has come.
    pub state: LotState,
}

/// What a lot's sharings are for.
#[derive(Clone, Serialize, Deserialize)]
pub enum LotUse {
    /// About this many candidates for stock.
    Stock(Demand),
    /// A few candidates that are never kept. It is burnt to name the liars that kings have corrected.
    Trial(Demand),
    /// Masks for repairing this party's shares of these inputs. It has no kings and no audit.
    Repair(Party, Vec<DealingId>),
    /// Masks for the filers' total in one fold, likewise. Once it is a base, it holds every receipted book.
    Mask,
    /// Some of the pad of the reader's part of this number, likewise. Its dealers choose their secrets.
    Pad(usize),
    /// Masks for the arrays that the session keeps, likewise. With its annex it becomes a base's `Mask`.
    Keep,
}

/// How far a lot has come, with all that the ledger keeps of that step.
#[derive(Clone, Serialize, Deserialize)]
pub enum LotState {
    /// Parties deal.
    Dealing {
        /// Who has stopped waiting for more dealings.
        seals: PartySet,
    },
    /// The dealings of a lot of masks are sealed. It stays here.
    Masks,
    /// The dealings are sealed, and kings reduce their slices.
    Reducing {
        /// Its slices.
        cut: Cut,
        /// How far each king has come, if it has said anything.
        slices: BTreeMap<Party, Slice>,
        /// Who has stopped waiting for more slices.
        closes: PartySet,
    },
    /// The slices that were ready share one check.
    Checking {
        /// Its slices.
        cut: Cut,
        /// The blob of each ready king's products, and its proof.
        ready: BTreeMap<Party, (BlobId, Bytes)>,
        /// The kings that gave up.
        foul: PartySet,
        /// The digest of each party's grade, until t+1 agree.
        #[serde(rename = "verdicts")]
        grades: BTreeMap<Party, Digest>,
    },
    /// The lot's good slices are on the tape. The others are never used and never revealed.
    Decided {
        /// Its slices.
        cut: Cut,
        /// The kings of the good ones, each with the blob of its products if the lot has any.
        good: BTreeMap<Party, Option<BlobId>>,
        /// The candidates that they drop.
        dropped: Dropped,
    },
    /// None of it is ever used, so all of it may be revealed.
    Burnt {
        /// The seed that each dealer has confessed.
        seeds: BTreeMap<Party, [u8; 32]>,
        /// For each dealer, who has found that its seed does not give its dealing.
        refutations: BTreeMap<Party, PartySet>,
    },
}

/// How far a lot has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LotPhase {
    /// Parties deal.
    Dealing,
    /// The dealings are sealed.
    Reducing,
    /// The slices that were ready share one check.
    Checking,
    /// The lot is on the tape, or burnt.
    Decided,
}

/// How a sealed lot is cut into slices, which are all alike.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    /// The slices' kings, in the order of their places.
    pub kings: PartySet,
    /// What each makes.
    pub candidates: Demand,
    /// The length of what a king publishes in each stage.
    lengths: [usize; 2],
}

/// What a king has said of its slice. The first word ordered at each step counts.
#[derive(Clone, Serialize, Deserialize)]
pub enum Slice {
    /// This blob holds its products.
    Named(BlobId),
    /// And these are the public values of their check.
    Proven(BlobId, Bytes),
    /// The king got wrong answers that it cannot correct.
    Foul,
}

impl Slice {
    /// The blob of its products.
    pub fn product(&self) -> Option<BlobId> {
        match self {
            Self::Named(blob) | Self::Proven(blob, _) => Some(*blob),
            Self::Foul => None,
        }
    }
}

impl Cut {
    pub(super) fn new(kings: PartySet, candidates: Demand) -> Self {
        let layout = Layout::new(&candidates);
        let lengths = [Stage::Product, Stage::Check].map(|stage| layout.answer_bytes(stage));
        Self { kings, candidates, lengths }
    }

    /// The place of a king's slice.
    pub fn place(&self, king: Party) -> usize {
        self.kings.iter().take_while(|other| *other < king).count()
    }

    /// The bytes of the candidates in so many slices, which measure the work on them.
    pub(super) fn bytes_in(&self, slices: usize) -> usize {
        self.candidates.bytes() as usize * slices
    }

    /// The length of an answer in this stage, and of what the king publishes.
    pub fn length(&self, stage: Stage) -> usize {
        self.lengths[stage as usize]
    }
}

impl Lot {
    /// How far it has come.
    pub fn phase(&self) -> LotPhase {
        match self.state {
            LotState::Dealing { .. } => LotPhase::Dealing,
            LotState::Masks | LotState::Reducing { .. } => LotPhase::Reducing,
            LotState::Checking { .. } => LotPhase::Checking,
            LotState::Decided { .. } | LotState::Burnt { .. } => LotPhase::Decided,
        }
    }

    /// Whether it only gives masks, and so has no kings and is never decided.
    pub fn is_masks(&self) -> bool {
        matches!(self.usage, LotUse::Repair(..) | LotUse::Mask) || self.is_of_annex()
    }

    /// Whether it is for its attempt's annex. It is then never burnt, and its sealed dealers never change.
    pub fn is_of_annex(&self) -> bool {
        matches!(self.usage, LotUse::Pad(_) | LotUse::Keep)
    }

    /// Whether it is for a reader.
    pub fn is_pad(&self) -> bool {
        matches!(self.usage, LotUse::Pad(_))
    }

    /// Whether none of it is ever used.
    pub fn is_burnt(&self) -> bool {
        matches!(self.state, LotState::Burnt { .. })
    }

    /// Whether the ledger has forgotten what it was made from. Every party that is not left behind has its items.
    pub fn is_stripped(&self) -> bool {
        self.phase() == LotPhase::Decided && self.dealings.is_empty()
    }

    /// The parties that this dealer must seed.
    pub fn seeded_by(&self, dealer: Party) -> PartySet {
        self.seeded.get(&dealer).copied().unwrap_or_default()
    }

    /// The lot's slices, from its seal on, unless it is burnt.
    pub fn cut(&self) -> Option<&Cut> {
        match &self.state {
            LotState::Reducing { cut, .. }
            | LotState::Checking { cut, .. }
            | LotState::Decided { cut, .. } => Some(cut),
            LotState::Dealing { .. } | LotState::Masks | LotState::Burnt { .. } => None,
        }
    }

    /// The kings whose slices are on the tape or may yet be.
    pub fn live_kings(&self) -> PartySet {
        match &self.state {
            LotState::Reducing { cut, .. } => cut.kings - self.foul_kings(),
            LotState::Checking { ready, .. } => ready.keys().copied().collect(),
            LotState::Decided { good, .. } => good.keys().copied().collect(),
            LotState::Dealing { .. } | LotState::Masks | LotState::Burnt { .. } => {
                PartySet::default()
            }
        }
    }

    /// The kings of an undecided lot that have given up.
    pub fn foul_kings(&self) -> PartySet {
        match &self.state {
            LotState::Reducing { slices, .. } => slices
                .iter()
                .filter(|(_, slice)| slice.product().is_none())
                .map(|(king, _)| *king)
                .collect(),
            LotState::Checking { foul, .. } => *foul,
            LotState::Dealing { .. }
            | LotState::Masks
            | LotState::Decided { .. }
            | LotState::Burnt { .. } => PartySet::default(),
        }
    }

    /// The blob of a live king's products, once the log has named it.
    pub fn product(&self, king: Party) -> Option<BlobId> {
        match &self.state {
            LotState::Reducing { slices, .. } => slices.get(&king)?.product(),
            LotState::Checking { ready, .. } => Some(ready.get(&king)?.0),
            LotState::Decided { good, .. } => *good.get(&king)?,
            LotState::Dealing { .. } | LotState::Masks | LotState::Burnt { .. } => None,
        }
    }

    /// Each such blob, with its king.
    pub fn products(&self) -> impl Iterator<Item = (Party, BlobId)> {
        self.live_kings().iter().filter_map(|king| Some((king, self.product(king)?)))
    }
}

/// What liars have done to an attempt's lots.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setbacks {
    /// The rounds of lots that were thin: some slice failed, and more than t kings lost theirs.
    pub count: u32,
    /// Lots below this id were sealed before the last of those, and do not count as another.
    pub counted_at: LotId,
    /// The burnt lots.
    pub burnt: Vec<LotId>,
    /// Lots below this id were sealed before the last lot of stock was burnt.
    pub burnt_at: LotId,
    /// How many parties were blamed by then, if one was.
    pub blamed_at_burn: Option<usize>,
    /// The kings that have had to correct an answer.
    pub doubts: PartySet,
    /// Whether the attempt has had its one trial.
    pub is_tried: bool,
    /// Whether a dealer of a lot on the tape was convicted for it, or some party has said that it
    /// cannot regain its shares.
    pub needs_new_stock: bool,
    /// Who has voted to make that beside the old.
    pub wants_refill: PartySet,
}
