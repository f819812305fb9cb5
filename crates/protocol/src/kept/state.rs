//! Kept nights as the ledger has them.

use crate::{
    AttemptId, BlobId, Cutoff, DealingId, LotId, SessionId,
    ledger::{Base, Blob, Dealing},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tidewater_algebra::ring::{self, Extent};
use tidewater_base::Digest;
use tidewater_program::{Job, Plan, kept::Read};
use tidewater_sharing::reduction::Dealt;

/// What the lasting state keeps of a base that some member lacks. Its ids and positions are that epoch's.
#[derive(Serialize, Deserialize)]
pub struct DealtBase {
    /// The roster whose keys open it.
    pub roster: Digest,
    /// The keeper's session, on whose shelves it lies.
    pub keeper: SessionId,
    /// The `origin` of the keeper's session.
    pub origin: Option<SessionId>,
    pub(super) context: Digest,
    pub(super) base: Base,
    pub(super) dealt: Dealt,
    pub(super) dealings: BTreeMap<DealingId, Dealing>,
    pub(super) blobs: BTreeMap<BlobId, Blob>,
}

/// What the ledger needs to know of what a session keeps and reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptTerms {
    /// What it keeps, if anything.
    pub keeps: Option<Keeps>,
    /// The nights that it reads, in the order of its job.
    pub reads: Vec<ReadTerms>,
    /// Whether it has no inputs. Its only books are then pads, and it seals without them.
    pub is_query: bool,
}

/// What one session keeps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeps {
    /// For how long.
    pub seconds: u64,
    /// One for each array.
    pub columns: Vec<Extent>,
    /// The digest of their description.
    pub description: Digest,
}

/// A night that a session reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTerms {
    /// The night's [`ReadTerms::tag`].
    pub night: Digest,
    /// The same without its description.
    pub name: Digest,
    /// How many sessions the approvers know to have read it. A series names no count.
    pub earlier: Option<u32>,
}

/// Names a base among all of a night's, which it orders. Shares of two bases lie on two polynomials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseId {
    /// How many epochs the night had left when it was made.
    pub epoch: u64,
    /// The base's mask lot in that epoch.
    pub lot: LotId,
}

/// The kept nights. This outlasts the epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Kept {
    /// Each from its opening on, in that order.
    pub nights: Vec<KeptNight>,
    /// The digest of the names of the members that share them, by position.
    pub(super) members: Digest,
    /// The last nights to go, for a bank whose vote to forget comes after a quorum's.
    pub(super) gone: VecDeque<String>,
    /// Every session that had no room to keep, newest first. Nothing else records that, and its result warns of it.
    pub denied: VecDeque<String>,
}

/// A session that keeps arrays.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptNight {
    /// Its name.
    pub name: String,
    /// Its proposal's digest.
    pub proposal: Digest,
    /// The roster under which it opened. It tells it from another consortium's night of that name.
    pub roster: Digest,
    /// The cut-off of its terms.
    pub cutoff: Cutoff,
    /// What it keeps.
    pub keeps: Keeps,
    /// The name and proposal of every session that has opened on it. It only grows, as terms name its length.
    pub reads: Arc<Vec<(String, Digest)>>,
    /// How many epochs it has left.
    pub epoch: u64,
    /// The night's newest base. The fields below are set with the first.
    pub base: Option<BaseId>,
    /// How that was dealt, if its epoch has closed before all members had their shares.
    pub former: Option<Arc<DealtBase>>,
    /// Whether each member's book counted.
    pub counted: Vec<bool>,
    /// When it expires, in seconds since the Unix epoch.
    pub until: Option<u64>,
    /// Whether it stays only for sealed sessions that read it. That is final.
    pub is_forgotten: bool,
}

/// What a session reads, in the order of its terms.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The nights that counted its read when it opened. Any other is missing for good.
    pub nights: Vec<Option<String>>,
    /// The bases that the present attempt reads, or would if the seal came now.
    pub bases: Vec<Option<BaseId>>,
    /// The present attempt, from the seal on.
    pub(super) attempt: Option<AttemptId>,
}

impl KeptTerms {
    /// The kept terms of a job with this plan, among members of these names.
    pub fn of(job: &Job, plan: &Plan, members: &[String]) -> Self {
        let keeps = plan.description(members).map(|description| Keeps {
            seconds: description.seconds,
            columns: plan.keeps(),
            description: description.digest(),
        });
        let read = |Read { night, description, earlier }| ReadTerms {
            night: ReadTerms::tag(&night, description),
            name: ReadTerms::tag(&night, None),
            earlier,
        };
        let reads = Read::all_of(job).into_iter().map(read).collect();
        Self { keeps, reads, is_query: plan.declarations().is_query() }
    }
}

impl ReadTerms {
    /// Names a night with its description, so that one which is described otherwise is missing.
    pub fn tag(night: &str, description: Option<Digest>) -> Digest {
        Digest::of("tidewater 1 night read", &(night, description))
    }

    pub(crate) fn names(&self, night: &str) -> bool {
        self.name == Self::tag(night, None)
    }
}

impl Keeps {
    /// The bytes of one member's shares.
    pub fn bytes(&self) -> u64 {
        ring::bytes(&self.columns) as u64
    }

    /// What it is charged of the disk budget.
    pub fn charge(&self) -> u64 {
        self.bytes().saturating_mul(crate::limits::DISK_PER_KEPT_BYTE)
    }
}

impl Kept {
    /// The night of this name.
    pub fn named(&self, name: &str) -> Option<&KeptNight> {
        self.nights.iter().find(|night| night.name == name)
    }

    pub(super) fn named_mut(&mut self, name: &str) -> &mut KeptNight {
        self.nights.iter_mut().find(|night| night.name == name).expect("the night is listed")
    }

    /// Whether a night of this name is kept, or was lately.
    pub(crate) fn knows(&self, name: &str) -> bool {
        self.named(name).is_some() || self.gone.iter().any(|gone| gone == name)
    }

    /// What all are charged of the disk budget.
    pub(crate) fn charge(&self) -> u64 {
        self.nights
            .iter()
            .filter(|night| !night.is_forgotten)
            .map(|night| night.keeps.charge())
            .fold(0, u64::saturating_add)
    }
}

impl KeptNight {
    /// The base that a session would read if it were sealed now.
    pub fn readable(&self) -> Option<BaseId> {
        self.base.filter(|base| base.epoch == self.epoch && !self.is_forgotten)
    }

    /// The base that this mask lot of the present epoch makes.
    pub fn base_under(&self, lot: LotId) -> BaseId {
        BaseId { epoch: self.epoch, lot }
    }
}

impl Reading {
    /// For each night, its name and base unless it is missing.
    pub fn iter(&self) -> impl Iterator<Item = Option<(&str, BaseId)>> {
        self.nights.iter().zip(&self.bases).map(|(name, base)| name.as_deref().zip(*base))
    }
}
