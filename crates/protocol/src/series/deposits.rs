//! Deposits: the long tables of standing orders, which every member keeps once for all banks.
//!
//! An order's [record](crate::records) must bring it back after a lost disk, and every member stores every bank's.
//! So the record of an order with long tables names them by their digest. Members keep that document for as long as
//! any order names it, and say so in the log. Once a quorum has, it is *secure*: no party is caught up without it.
//! Deposits outlast rosters, so they know banks by their names.

use super::state::Order;
use crate::{Rejected, decisions::Decisions};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Digest, Roster};

/// A shorter document goes in each bank's record.
pub const MIN_DEPOSIT: usize = 1 << 20;

/// The documents that have the orders' tables, long or not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposits {
    /// By the orders' prefix and the document's digest.
    pub(super) all: BTreeMap<(String, Digest), Deposit>,
    /// How many there have been.
    count: u64,
    /// How many of the holders may lie.
    t: usize,
}

/// One document.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deposit {
    /// Its name in votes. Members drop a document that no order names, so their word must not count once it is named again.
    pub number: u64,
    /// The banks whose orders name it.
    pub owners: BTreeSet<String>,
    /// The members that have saved it, if it is long.
    pub holders: BTreeSet<String>,
    /// Whether a quorum has saved it, and every roster since has kept an honest holder.
    pub is_secure: bool,
}

impl Order {
    /// The digest of the document that has its tables: those that came with it, or else terms without a publisher.
    pub fn deposit(&self) -> Option<Digest> {
        self.tables.or(self.terms.publisher.is_none().then_some(self.terms.digest))
    }
}

impl Deposits {
    /// None, in a first roster.
    pub(crate) fn new(committee: Committee) -> Self {
        Self { t: committee.t(), ..Self::default() }
    }

    /// How many members have saved a document for the orders of this prefix.
    pub fn holders(&self, prefix: &str, digest: Digest) -> usize {
        self.all.get(&(prefix.into(), digest)).map_or(0, |deposit| deposit.holders.len())
    }

    /// Whether no party is caught up without that document.
    pub fn is_secure(&self, prefix: &str, digest: Digest) -> bool {
        self.all.get(&(prefix.into(), digest)).is_some_and(|deposit| deposit.is_secure)
    }

    pub(super) fn note_holder(
        &mut self,
        (bank, committee): (&str, Committee),
        number: u64,
    ) -> Result<(), Rejected> {
        let deposit = self.all.values_mut().find(|deposit| deposit.number == number);
        let deposit = deposit.ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless(deposit.holders.insert(bank.to_owned()))?;
        deposit.is_secure |= deposit.holders.len() >= committee.quorum();
        Ok(())
    }

    /// Drops the banks that have left.
    ///
    /// Since 2t+1 members stay, so do over t of any quorum. Fewer holders could all be liars, and nobody must wait for those.
    pub(super) fn begin(&mut self, roster: &Roster) {
        let is_member = |bank: &String| roster.names().any(|name| name == *bank);
        for deposit in self.all.values_mut() {
            deposit.owners.retain(is_member);
            deposit.holders.retain(is_member);
            deposit.is_secure &= deposit.holders.len() > self.t;
            // Those who have said so already do not say it again.
            deposit.is_secure |= deposit.holders.len() >= roster.committee().quorum();
        }
        self.all.retain(|_, deposit| !deposit.owners.is_empty());
        self.t = roster.committee().t();
    }

    /// Makes those of a prefix the ones that its orders name.
    pub(super) fn follow(&mut self, decisions: &Decisions, prefix: &str) {
        let mut named = BTreeMap::<Digest, BTreeSet<String>>::new();
        for (bank, _, order) in decisions.orders(prefix) {
            if let Some(digest) = order.deposit() {
                named.entry(digest).or_default().insert(bank.to_owned());
            }
        }
        let Self { all, count, .. } = self;
        all.retain(|(own, digest), _| own != prefix || named.contains_key(digest));
        for (digest, owners) in named {
            let new = || {
                *count += 1;
                Deposit { number: *count, ..Deposit::default() }
            };
            all.entry((prefix.into(), digest)).or_insert_with(new).owners = owners;
        }
    }
}
