//! Deposits: the long tables of standing orders, which every member keeps once for all banks.
//!
//! An order's [record](crate::records) must bring it back after a lost disk, and every member stores every bank's.
//! So the record of an order with long tables names them by their digest. Members keep that document for as long as
//! any order names it, and say so in the log. Once a quorum has, no party is caught up without it.

use super::state::Order;
use crate::{Rejected, decisions::Decisions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, PartySet, Roster};

/// A shorter document goes in each bank's record.
pub const MIN_DEPOSIT: usize = 1 << 20;

/// The documents that have the orders' tables, long or not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposits {
    /// By the orders' prefix and the document's digest.
    pub(super) all: BTreeMap<(String, Digest), Deposit>,
    /// How many there have been.
    count: u64,
}

/// One document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Deposit {
    /// Its name in votes. Members drop a document that no order names, so their word must not count once it is named again.
    pub number: u64,
    /// The banks whose orders name it.
    pub owners: PartySet,
    /// The members that have saved it, if it is long.
    pub holders: PartySet,
}

impl Order {
    /// The digest of the document that has its tables: those that came with it, or else terms without a publisher.
    pub fn deposit(&self) -> Option<Digest> {
        self.tables.or(self.terms.publisher.is_none().then_some(self.terms.digest))
    }
}

impl Deposits {
    /// The members that have saved a document for the orders of this prefix.
    pub fn holders(&self, prefix: &str, digest: Digest) -> PartySet {
        self.all.get(&(prefix.into(), digest)).map(|deposit| deposit.holders).unwrap_or_default()
    }

    pub(super) fn note_holder(&mut self, holder: Party, number: u64) -> Result<(), Rejected> {
        let deposit = self.all.values_mut().find(|deposit| deposit.number == number);
        Rejected::Repeated.unless(deposit.ok_or(Rejected::WrongPhase)?.holders.insert(holder))
    }

    /// Makes those of a prefix the ones that its orders name.
    pub(super) fn follow(&mut self, decisions: &Decisions, roster: &Roster, prefix: &str) {
        let mut named = BTreeMap::<Digest, PartySet>::new();
        for (bank, _, order) in decisions.orders(prefix) {
            let owner = roster.cards().iter().position(|card| card.name == bank);
            if let Some((digest, owner)) = order.deposit().zip(owner) {
                named.entry(digest).or_default().insert(owner);
            }
        }
        let Self { all, count } = self;
        all.retain(|(own, digest), _| own != prefix || named.contains_key(digest));
        for (digest, owners) in named {
            let new = || {
                *count += 1;
                Deposit { number: *count, owners, holders: PartySet::default() }
            };
            all.entry((prefix.into(), digest)).or_insert_with(new).owners = owners;
        }
    }
}
