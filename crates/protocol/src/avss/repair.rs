//! Repairs in the ledger: who may have a lot of masks, for which inputs, how often, and when.
//!
//! Nobody can tell a true loss from a false one, and each repair costs every party three times the
//! inputs. So only a few are dealt at once, and the party that has had the fewest goes first. A
//! party that has used up its ration for a bank's input needs t+1 parties' [leave](crate::context::pleas).
//! So does one that has used up its ration over all sessions, until the seal: then the night may need it.
//!
//! Only its owner can say that a lot has served, so each liar can keep one on every disk. Lots are therefore small.
//! A long input is repaired in *stages*, each with a lot for a few of its pieces. Of short inputs, all open
//! lots together cover one batch, and one more input each.

use super::state::Repairs;
use crate::{
    DealingId, Limits, LotId, MAX_SESSIONS, RATION, Rejected,
    ledger::{Env, Lot, LotPhase, LotUse, Session},
};
use std::ops::Range;
use tidewater_algebra::ring::{self, Extent};
use tidewater_base::{Committee, Party, PartySet};
use tidewater_program::LongBooks;
use tidewater_sharing::{dealing::Piece, reduction::Dealt};

/// What each dealer deals, so that any quorum of them gives a mask for each of these entries.
pub(crate) fn masks_for(committee: Committee, columns: impl Iterator<Item = Extent>) -> Dealt {
    // Up to t of the dealers may be liars, so each dealt entry gives quorum - t that nobody knows.
    let extracted = committee.quorum() - committee.t();
    let part = |Extent { modulus, len }| Extent { modulus, len: len.div_ceil(extracted) };
    Dealt { randoms: columns.map(part).collect(), zeros: Vec::new() }
}

fn has_ration(env: &Env, party: Party, inputs: usize, most: u64) -> bool {
    env.record.repairs.allows(party, env.record.sealed, inputs as u64, most)
}

impl Session {
    /// The repair lot of this party.
    pub fn repair_of(&self, party: Party) -> Option<&Lot> {
        self.preprocessing.lots.get(self.avss.repairs.lots.get(&party)?)
    }

    /// The repair lots. Their owners close them, so a liar's may stay for good.
    pub fn repair_lots(&self) -> impl Iterator<Item = &Lot> {
        self.avss.repairs.lots.values().filter_map(|lot| self.preprocessing.lots.get(lot))
    }

    /// The repairs that are asked for or under way: each party, with the inputs that it says it lacks.
    pub(crate) fn wanted_repairs(&self) -> impl Iterator<Item = (Party, &[DealingId])> {
        let asked = self.avss.repairs.asked.iter().map(|(party, inputs)| (*party, &inputs[..]));
        asked.chain(self.repair_lots().filter_map(|lot| match &lot.usage {
            LotUse::Repair(party, inputs) => Some((*party, &inputs[..])),
            _ => None,
        }))
    }

    /// The parties of those repairs.
    pub(crate) fn awaiting_repair(&self) -> PartySet {
        self.wanted_repairs().map(|(party, _)| party).collect()
    }

    /// Whether a party has any of its ration left for repairs of this bank's input.
    pub fn may_repair(&self, party: Party, bank: Party) -> bool {
        self.repairs_of(party, bank) < RATION
    }

    fn repairs_of(&self, party: Party, bank: Party) -> u8 {
        self.filings.get(&bank).and_then(|filing| filing.repairs.get(&party)).map_or(0, |it| *it)
    }

    /// The most repairs that a party has had of any input that it asks for.
    fn repeats(&self, party: Party) -> u8 {
        let inputs = self.avss.repairs.asked.get(&party).into_iter().flatten();
        let banks = inputs.filter_map(|id| self.avss.dealings.get(id)).map(|input| input.dealer);
        banks.map(|bank| self.repairs_of(party, bank)).max().unwrap_or(0)
    }

    /// The requests that need leave: each party and its repeats, with who has seconded it.
    pub(super) fn pleas_for_repairs(&self) -> impl Iterator<Item = ((Party, u8), PartySet)> {
        let Repairs { asked, seconds, .. } = &self.avss.repairs;
        asked
            .keys()
            .filter_map(|party| Some(((*party, self.repeats(*party)), *seconds.get(party)?)))
    }

    pub(super) fn second_repair(&mut self, author: Party, party: Party) -> Result<(), Rejected> {
        let Repairs { asked, seconds, .. } = &mut self.avss.repairs;
        let seconds = seconds.get_mut(&party).filter(|_| asked.contains_key(&party));
        Rejected::Repeated.unless(seconds.ok_or(Rejected::WrongPhase)?.insert(author))
    }

    /// How many inputs one repair may cover.
    pub fn repair_batch(&self, limits: &Limits) -> usize {
        let batch = limits.long_books.repair_batch(ring::bytes(&self.dealt()));
        if self.piece_bytes.is_some() { 1 } else { batch }
    }

    /// The pieces of a long input's shares. A short input has none.
    pub fn repaired_pieces(&self, committee: Committee) -> Vec<Piece> {
        self.input_shape(0).pieces_of_secrets(committee)
    }

    /// The numbers of those that this party's repair covers in its present stage.
    pub fn repair_stage(&self, committee: Committee, party: Party) -> Range<usize> {
        let pieces = self.repaired_pieces(committee).len();
        let start = self.avss.repairs.stages.get(&party).map_or(0, |piece| *piece as usize);
        start..pieces.min(start + LongBooks::pieces_in_stage(committee, pieces))
    }

    pub(super) fn ask_repair(
        &mut self,
        env: &Env,
        party: Party,
        inputs: Vec<DealingId>,
    ) -> Result<(), Rejected> {
        let is_open =
            self.avss.repairs.asked.contains_key(&party) || self.repair_of(party).is_some();
        Rejected::Repeated.unless(!is_open)?;
        let sized = (1..=self.repair_batch(env.limits)).contains(&inputs.len());
        Rejected::Malformed.unless(sized && inputs.is_sorted_by(|a, b| a < b))?;
        for id in &inputs {
            let bank = self.avss.dealings.get(id).ok_or(Rejected::NoDealing)?.dealer;
            Rejected::WrongPhase
                .unless(self.accepted_of(bank).is_some_and(|input| input.id == *id))?;
        }
        self.avss.repairs.seconds.remove(&party);
        self.avss.repairs.stages.remove(&party);
        self.avss.repairs.asked.insert(party, inputs);
        Ok(())
    }

    /// Opens lots for the repairs that wait. Honest parties alone take a lot past its dealing, so no
    /// liar can keep a place among those that are dealt, and only t among the open. The ledger has so many `sessions` with books.
    pub(crate) fn open_repairs(&mut self, env: &mut Env, sessions: usize) {
        // One lost disk may need every input of every session repaired, as banks that lost theirs
        // before it have no figures left. This is a little over n for each session.
        let each = u64::from(RATION) * (env.committee.t() as u64 + 1);
        let most = each * sessions.min(MAX_SESSIONS) as u64;
        for (party, inputs) in &self.avss.repairs.asked {
            if self.needs_leave(env, *party, inputs.len(), most) {
                self.avss.repairs.seconds.entry(*party).or_default();
            }
        }
        let being_dealt = |session: &Self| {
            session.repair_lots().filter(|lot| lot.phase() == LotPhase::Dealing).count()
        };
        while being_dealt(self) < env.limits.repairs_at_once
            && self.repair_lots().count() < LongBooks::open_repairs(env.committee)
            && let Some(party) = self.next_to_repair(env, most)
        {
            let mut inputs = self.avss.repairs.asked.remove(&party).expect("the next has asked");
            inputs.truncate(self.room_for_repair(env.limits));
            if !self.is_past_first_stage(party) && has_ration(env, party, inputs.len(), most) {
                env.record.repairs.spend(party, env.record.sealed, inputs.len() as u64);
            }
            let columns = self.repaired_columns(env.committee, party, inputs.len());
            let dealt = masks_for(env.committee, columns.into_iter());
            self.avss.repairs.lots.insert(party, env.record.next_id.id());
            self.open_lot(env, LotUse::Repair(party, inputs), dealt);
        }
    }

    /// The inputs that the next lot may cover: one, and what the open lots leave of a batch.
    fn room_for_repair(&self, limits: &Limits) -> usize {
        let beyond_one = |lot: &Lot| match &lot.usage {
            LotUse::Repair(_, inputs) => inputs.len() - 1,
            _ => 0,
        };
        self.repair_batch(limits).saturating_sub(self.repair_lots().map(beyond_one).sum()).max(1)
    }

    /// The columns that a party's lot masks: each piece of its stage, or each column of so many short inputs.
    pub(super) fn repaired_columns(
        &self,
        committee: Committee,
        party: Party,
        inputs: usize,
    ) -> Vec<Extent> {
        if self.piece_bytes.is_some() {
            let (pieces, stage) =
                (self.repaired_pieces(committee), self.repair_stage(committee, party));
            return pieces[stage].iter().map(Piece::extent).collect();
        }
        let times = |Extent { modulus, len }| Extent { modulus, len: inputs * len };
        self.dealt().into_iter().map(times).collect()
    }

    /// Rations and leave are for a whole repair, so they concern only its first stage.
    fn is_past_first_stage(&self, party: Party) -> bool {
        self.avss.repairs.stages.contains_key(&party)
    }

    fn needs_leave(&self, env: &Env, party: Party, inputs: usize, most: u64) -> bool {
        !self.is_past_first_stage(party)
            && (self.repeats(party) >= RATION
                || !self.is_sealed() && !has_ration(env, party, inputs, most))
    }

    fn next_to_repair(&self, env: &Env, most: u64) -> Option<Party> {
        let Repairs { asked, seconds, .. } = &self.avss.repairs;
        let is_due = |&(party, inputs): &(Party, usize)| {
            !self.needs_leave(env, party, inputs, most)
                || seconds.get(&party).is_some_and(|it| it.len() > env.committee.t())
        };
        let due = asked.iter().map(|(party, inputs)| (*party, inputs.len())).filter(is_due);
        let rank = |&(party, inputs): &(Party, usize)| {
            (!has_ration(env, party, inputs, most), self.repaired(party))
        };
        due.min_by_key(rank).map(|(party, _)| party)
    }

    /// How many inputs have been repaired for a party.
    fn repaired(&self, party: Party) -> usize {
        self.filings
            .values()
            .filter_map(|filing| filing.repairs.get(&party))
            .map(|count| usize::from(*count))
            .sum()
    }

    /// The inputs of a party's lot, if that has this id and is sealed.
    fn masked_inputs(&self, party: Party, id: LotId) -> Result<Vec<DealingId>, Rejected> {
        let lot = self.repair_of(party).filter(|lot| lot.id == id).ok_or(Rejected::NoLot)?;
        Rejected::WrongPhase.unless(lot.phase() != LotPhase::Dealing)?;
        let LotUse::Repair(_, inputs) = lot.usage.clone() else { return Err(Rejected::NoLot) };
        Ok(inputs)
    }

    /// Ends a stage's lot. The repair then waits for the next as a new one would.
    pub(super) fn next_stage(
        &mut self,
        committee: Committee,
        party: Party,
        id: LotId,
    ) -> Result<(), Rejected> {
        let inputs = self.masked_inputs(party, id)?;
        let next = self.repair_stage(committee, party).end;
        Rejected::WrongPhase.unless(next < self.repaired_pieces(committee).len())?;
        self.remove_lots(|lot| lot.id == id);
        let Repairs { asked, seconds, stages, .. } = &mut self.avss.repairs;
        seconds.remove(&party);
        stages.insert(party, next as u32);
        asked.insert(party, inputs);
        Ok(())
    }

    /// Only a finished repair uses up the ration, so a cheating dealer cannot exhaust it.
    pub(crate) fn close_repair(&mut self, party: Party, id: LotId) -> Result<(), Rejected> {
        for input in self.masked_inputs(party, id)? {
            let bank = self.avss.dealings.get(&input).ok_or(Rejected::NoDealing)?.dealer;
            let filing = self.filings.get_mut(&bank).ok_or(Rejected::NoDealing)?;
            let count = filing.repairs.entry(party).or_default();
            *count = count.saturating_add(1);
        }
        self.remove_lots(|lot| lot.id == id);
        Ok(())
    }
}
