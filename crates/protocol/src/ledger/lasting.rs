//! The part of the ledger that outlives its epoch.
//!
//! It is fixed in the commit that closes the epoch. A quorum signs its digest, and the next epoch's
//! ledger starts from it. It never names a [`Party`](tidewater_base::Party), which is only a position
//! in one roster. Shares, lots and convictions are bound to the epoch's keys, and stay behind.

use super::{Ledger, released};
use crate::{
    archive::Place,
    decisions::Decisions,
    kept::Kept,
    series::{Deposits, state::Series},
    session::{EarlierNames, Nights},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, Roster, codec};
use tidewater_log::coin::Dealt;

/// The version of the encoding. A later release reads this one's. So once this one is out, any change
/// of a type within needs a higher version, and a reader for the old one.
const FORMAT: u32 = 4;

/// All that one epoch's ledger leaves to the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lasting {
    /// The key of the next log's coin. Without one, its members found that first. It is the first field in
    /// every format.
    pub coin: Option<Dealt>,
    /// Every name that a session has used, with what became of it.
    pub names: EarlierNames,
    /// Each bank's decisions, by its name.
    pub decisions: Decisions,
    /// The sessions with a signed root over their filers' seats, each with the signers' roster.
    pub seats_roots: BTreeMap<String, Digest>,
    /// The results whose annexes are fixed or forgotten.
    pub annexes: BTreeSet<Place>,
    /// The nights that keep arrays.
    pub kept: Kept,
    /// The series, by their prefixes.
    pub series: BTreeMap<String, Arc<Series>>,
    /// By name, the unopened proposals whose cut-offs a quorum has moved, with the new times.
    pub extended: BTreeMap<String, (Digest, u64)>,
    /// Who has saved the standing orders' long tables.
    pub deposits: Deposits,
}

impl Lasting {
    /// The hash domain of its encoding.
    pub const DOMAIN: &'static str = "tidewater 1 lasting state";

    /// The bytes whose digest a quorum signs. Equal states give equal bytes.
    pub fn encode(&self) -> Bytes {
        codec::encode(&(FORMAT, self)).into()
    }

    /// Reads those, or those of the release before this one, unless they are in an unknown format.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (format, rest) = codec::decode_prefix::<u32>(bytes)?;
        match format {
            FORMAT => codec::decode(rest),
            released::FORMAT => codec::decode::<released::Lasting>(rest).map(Into::into),
            _ => None,
        }
    }

    /// Whether an encoded state is in a format that is older than any which this release reads.
    pub fn is_too_old(encoded: &[u8]) -> bool {
        codec::decode_prefix::<u32>(encoded).is_some_and(|(format, _)| format < released::FORMAT)
    }

    /// The digest of an encoded state.
    pub fn digest_of(encoded: &[u8]) -> Digest {
        Digest::of_bytes(Self::DOMAIN, &Self::abridge(encoded))
    }

    /// An encoded state with only the digests of its key's dealings, which take megabytes among many members.
    ///
    /// It keeps the state's own format, since the release before this one has signed its digest.
    pub fn abridge(encoded: &[u8]) -> Vec<u8> {
        let head = codec::decode_prefix::<(u32, Option<Dealt>)>(encoded);
        let Some(((format, Some(mut coin)), rest)) = head else { return encoded.to_vec() };
        for dealing in &mut coin.dealings {
            *dealing = Dealt::digest_of(dealing).0.to_vec().into();
        }
        [&codec::encode(&(format, Some(coin))), rest].concat()
    }

    /// The decisions in an abridged state, if it is that of the state with this digest.
    pub fn decisions_in(abridged: &[u8], state: Digest) -> Option<Decisions> {
        crate::require(Digest::of_bytes(Self::DOMAIN, abridged) == state)?;
        Some(Self::decode(abridged)?.decisions)
    }
}

impl From<released::Lasting> for Lasting {
    fn from(old: released::Lasting) -> Self {
        let place = |released::Place { roster, sequence }| Place { roster, sequence };
        let series = old.series.into_iter().map(|(prefix, own)| (prefix, Arc::new(own.into())));
        Self {
            coin: old.coin,
            names: EarlierNames { plain: old.names.plain, hashed: old.names.hashed },
            decisions: old.decisions.into(),
            seats_roots: old.seats_roots,
            annexes: old.annexes.into_iter().map(place).collect(),
            kept: old.kept.into(),
            series: series.collect(),
            extended: old.extended,
            deposits: old.deposits.into(),
        }
    }
}

impl Ledger {
    /// Whether the epoch is over: a successor is chosen, and the last session has ended. No vote
    /// changes the lasting state from then on.
    pub fn is_closed(&self) -> bool {
        self.successor.is_some()
            && self.sessions.is_empty()
            && self.record.unsigned_endings.is_empty()
    }

    /// What it leaves to the next epoch, once it is closed.
    pub fn lasting(&self) -> Option<Lasting> {
        self.is_closed().then(|| self.lasting_so_far())
    }

    /// What it would leave if it closed now.
    pub fn lasting_so_far(&self) -> Lasting {
        let mut decisions = self.decisions.clone();
        decisions.end_epoch();
        let (names, extended) = self.names.lasting();
        Lasting {
            names,
            decisions,
            seats_roots: self.seats_roots.clone(),
            annexes: self.annexes.clone(),
            kept: self.kept.clone(),
            series: self.series.clone(),
            extended,
            deposits: self.deposits.clone(),
            coin: self.successor.and_then(|it| self.next_coin.of(it)).cloned(),
        }
    }

    /// The ledger of an empty log, in the epoch of `roster`.
    pub fn starting_from(roster: &Roster, lasting: Lasting) -> Self {
        let Lasting {
            coin: _,
            names,
            mut decisions,
            seats_roots,
            annexes,
            kept,
            extended,
            series,
            deposits,
        } = lasting;
        decisions.keep_members(roster);
        let mut ledger = Self {
            names: Nights::after(names, extended),
            decisions,
            seats_roots,
            annexes,
            series,
            kept,
            deposits,
            ..Self::new(roster.committee())
        };
        ledger.carry(roster.committee());
        ledger.cross(roster);
        ledger.begin_series(roster);
        ledger
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Lasting>("lasting-state"));
