//! Deposits: the long tables of standing orders, which every member keeps once for all banks.
//!
//! An order's [record](crate::records) must bring it back after a lost disk, and every member stores every bank's.
//! So the record of an order with long tables names them by their digest. Its bank states their length in the log,
//! within its room. Members keep that document for as long as the order names it, and say so in the log. Once a quorum
//! has, it is *secure*: no party that starts later is caught up without it.
//!
//! A bank deposits the tables of its next order while the last one stands, and replaces that only once members have
//! them. So a lost disk never leaves the ledger naming an order that nobody can put together.
//!
//! Deposits outlast rosters, so they know banks by their names.

use super::state::Order;
use crate::{
    MAX_DEPOSITED, MAX_TABLES, MIN_DEPOSIT, Rejected,
    decisions::{Decisions, Subject, Value},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Committee, Digest, Roster};

/// All deposits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposits {
    /// By their numbers, which votes name. Members drop a document that is no deposit any more, so their word must
    /// not count once it is one again.
    pub(super) all: BTreeMap<u64, Arc<Deposit>>,
    /// The last number.
    pub(super) count: u64,
    /// How many of the holders may lie.
    pub(super) t: usize,
}

/// The tables of some orders of one prefix.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposit {
    pub(super) prefix: String,
    pub(super) digest: Digest,
    /// The length that its owners have stated. A liar's other length for the same tables makes another deposit.
    pub(super) len: usize,
    /// The banks whose room it takes.
    pub(super) owners: BTreeSet<String>,
    /// The members that have saved it, and found it of that length.
    pub holders: BTreeSet<String>,
    /// The members that have had no room for it.
    pub(super) decliners: BTreeSet<String>,
    /// Whether a quorum has saved it, and every roster since has kept an honest holder.
    pub is_secure: bool,
}

impl Deposit {
    /// Whether a quorum has saved it or has no room for it. Liars can neither hold that up, nor bring it about before
    /// more than t honest members that have room have saved it.
    pub(super) fn is_answered(&self, committee: Committee) -> bool {
        self.is_secure || self.holders.union(&self.decliners).count() >= committee.quorum()
    }
}

impl Order {
    /// The digest of the document that has its tables: those that came with it, or else terms without a publisher.
    pub fn deposit(&self) -> Option<Digest> {
        self.tables.or(self.terms.publisher.is_none().then_some(self.terms.digest))
    }
}

impl Decisions {
    /// A bank's order, unless it has ended.
    pub(super) fn order_of(&self, bank: &str, prefix: &str) -> Option<Order> {
        let decision = self.get(bank, &Subject::Order(prefix.to_owned()))?;
        match decision.value {
            Value::Order(order) if !decision.ended => Some(order),
            _ => None,
        }
    }
}

impl Deposits {
    /// None, in a first roster.
    pub(crate) fn new(committee: Committee) -> Self {
        Self { t: committee.t(), ..Self::default() }
    }

    fn owned_by(&self, bank: &str) -> impl Iterator<Item = &Deposit> {
        self.all.values().map(Arc::as_ref).filter(move |deposit| deposit.owners.contains(bank))
    }

    /// The deposit of a bank's order, if it has one with this digest.
    pub fn of(&self, bank: &str, prefix: &str, digest: Digest) -> Option<&Deposit> {
        self.owned_by(bank).find(|deposit| deposit.prefix == prefix && deposit.digest == digest)
    }

    /// The members that have saved these tables, for any bank's order.
    pub fn holders_of(&self, digest: Digest) -> impl Iterator<Item = &String> {
        self.all.values().filter(move |it| it.digest == digest).flat_map(|it| &it.holders)
    }

    /// The bytes that a bank's other orders leave for the tables of this prefix.
    pub fn room(&self, bank: &str, prefix: &str) -> usize {
        let others = self.owned_by(bank).filter(|deposit| deposit.prefix != prefix);
        MAX_DEPOSITED.saturating_sub(others.map(|deposit| deposit.len).sum())
    }

    /// Why a bank's word on the tables of its order, or of its next, would not count.
    pub(super) fn admit(
        &self,
        decisions: &Decisions,
        (bank, prefix): (&str, &str),
        (digest, len): (Digest, usize),
    ) -> Result<(), Rejected> {
        Rejected::Malformed.unless((MIN_DEPOSIT..=MAX_TABLES).contains(&len))?;
        Rejected::WrongPhase.unless(decisions.order_of(bank, prefix).is_some())?;
        Rejected::Repeated.unless(self.of(bank, prefix, digest).is_none())?;
        Rejected::Full.unless(len <= self.room(bank, prefix))
    }

    pub(super) fn note_owner(
        &mut self,
        decisions: &Decisions,
        (bank, prefix): (&str, &str),
        (digest, len): (Digest, usize),
    ) -> Result<(), Rejected> {
        self.admit(decisions, (bank, prefix), (digest, len))?;
        // It has only one next order.
        self.follow(decisions, bank, prefix);
        let is_alike = |it: &Deposit| (&*it.prefix, it.digest, it.len) == (prefix, digest, len);
        let alike = self.all.iter().find_map(|(number, it)| is_alike(it).then_some(*number));
        self.count += u64::from(alike.is_none());
        let new = || Deposit { prefix: prefix.into(), digest, len, ..Deposit::default() }.into();
        let deposit = self.all.entry(alike.unwrap_or(self.count)).or_insert_with(new);
        Arc::make_mut(deposit).owners.insert(bank.to_owned());
        Ok(())
    }

    pub(super) fn note_holder(
        &mut self,
        (bank, committee): (&str, Committee),
        number: u64,
    ) -> Result<(), Rejected> {
        let deposit = Arc::make_mut(self.all.get_mut(&number).ok_or(Rejected::WrongPhase)?);
        Rejected::Repeated.unless(deposit.holders.insert(bank.to_owned()))?;
        deposit.is_secure |= deposit.holders.len() >= committee.quorum();
        Ok(())
    }

    pub(super) fn note_decliner(&mut self, bank: &str, number: u64) -> Result<(), Rejected> {
        let deposit = Arc::make_mut(self.all.get_mut(&number).ok_or(Rejected::WrongPhase)?);
        Rejected::Repeated.unless(deposit.decliners.insert(bank.to_owned()))
    }

    /// Takes back a holder's word. A secure deposit keeps its holders, since they can all fetch it again.
    pub(super) fn drop_holder(&mut self, bank: &str, number: u64) -> Result<(), Rejected> {
        let deposit = self.all.get_mut(&number).filter(|it| !it.is_secure);
        let deposit = deposit.ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless(Arc::make_mut(deposit).holders.remove(bank))
    }

    /// Drops the banks that have left.
    ///
    /// Since 2t+1 members stay, so do over t of any quorum. Fewer holders could all be liars, and nobody must wait for those.
    pub(super) fn begin(&mut self, roster: &Roster) {
        let members = BTreeSet::from_iter(roster.names());
        for deposit in self.all.values_mut().map(Arc::make_mut) {
            deposit.owners.retain(|bank| members.contains(bank));
            deposit.holders.retain(|bank| members.contains(bank));
            deposit.decliners.clear();
            deposit.is_secure &= deposit.holders.len() > self.t;
            // Those who have said so already do not say it again.
            deposit.is_secure |= deposit.holders.len() >= roster.committee().quorum();
        }
        self.all.retain(|_, deposit| !deposit.owners.is_empty());
        self.t = roster.committee().t();
    }

    /// Takes a bank off the deposits of this prefix that its order does not name.
    pub(crate) fn follow(&mut self, decisions: &Decisions, bank: &str, prefix: &str) {
        let named = decisions.order_of(bank, prefix).and_then(|order| order.deposit());
        for deposit in self.all.values_mut() {
            if deposit.prefix == prefix && Some(deposit.digest) != named {
                Arc::make_mut(deposit).owners.remove(bank);
            }
        }
        self.all.retain(|_, deposit| !deposit.owners.is_empty());
    }
}
