//! A session in the ledger: its inputs, its seal, and the routing of its votes.

use super::{Attempt, Blob, Dealing, Env, Lot, Record};
use crate::{Id, Motion, Terms, require};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Digest, Party, PartySet, Roster};

/// An open session.
#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    /// Its id.
    pub id: Id,
    /// What the quorum approved.
    pub terms: Terms,
    /// Binds the roster, the proposal and the id. Every key derived in the session hashes it.
    pub context: Digest,
    /// Each bank's inputs.
    pub filings: BTreeMap<Party, Filing>,
    /// Who says that the cut-off has come.
    pub seals: PartySet,
    /// Its place in the delivery order, once sealed. The accepted inputs never change after that.
    pub sequence: Option<u64>,
    /// The live dealings, of inputs and lots alike.
    pub dealings: BTreeMap<Id, Dealing>,
    /// The live blobs.
    pub blobs: BTreeMap<Id, Blob>,
    /// The live lots.
    pub lots: BTreeMap<Id, Lot>,
    /// Every lot below this id is decided.
    pub recent_from: Id,
    /// The current attempt at evaluating it.
    pub attempt: Attempt,
    /// The disk losses that each party has logged.
    pub losses: BTreeMap<Party, u8>,
    /// Who wants it cancelled.
    pub cancels: PartySet,
    /// Who has delivered its result.
    pub done: PartySet,
}

/// One bank's inputs to a session.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Filing {
    /// The newest complete dealing.
    pub accepted: Option<Id>,
    /// A newer one that is not complete.
    pub pending: Option<Id>,
    /// The headers that the bank has posted.
    pub headers: u32,
    /// How often each party's shares of them were repaired.
    pub repairs: BTreeMap<Party, u8>,
}

impl Session {
    pub(super) fn new(roster: &Roster, record: &mut Record, terms: Terms) -> Self {
        let id = record.take_id();
        Self {
            id,
            context: Digest::of("tidewater 1 session", &(roster.id(), terms.proposal, id)),
            terms,
            filings: BTreeMap::new(),
            seals: PartySet::default(),
            sequence: None,
            dealings: BTreeMap::new(),
            blobs: BTreeMap::new(),
            lots: BTreeMap::new(),
            recent_from: id,
            attempt: Attempt::new(record, 0),
            losses: BTreeMap::new(),
            cancels: PartySet::default(),
            done: PartySet::default(),
        }
    }

    /// The accepted inputs, in bank order. Once sealed, these are the contributors.
    pub fn accepted(&self) -> impl Iterator<Item = &Dealing> + Clone {
        self.filings.values().filter_map(|filing| filing.accepted).map(|id| &self.dealings[&id])
    }

    /// A bank's newest complete input.
    pub fn accepted_of(&self, bank: Party) -> Option<&Dealing> {
        Some(&self.dealings[&self.filings.get(&bank)?.accepted?])
    }

    /// A newer input of the bank's that is not complete.
    pub fn pending_of(&self, bank: Party) -> Option<&Dealing> {
        Some(&self.dealings[&self.filings.get(&bank)?.pending?])
    }

    /// A bank's accepted and pending inputs.
    pub fn inputs_of(&self, bank: Party) -> [Option<&Dealing>; 2] {
        [self.accepted_of(bank), self.pending_of(bank)]
    }

    /// The field elements that a bank deals for one input, its proof included.
    pub fn dealt_len(&self) -> usize {
        self.terms.sections.iter().sum()
    }

    pub(super) fn is_over(&self, committee: Committee) -> bool {
        let votes = if self.sequence.is_some() { self.done } else { self.cancels };
        votes.len() >= committee.quorum()
    }

    pub(super) fn apply(&mut self, env: &mut Env, author: Party, motion: Motion) -> Option<()> {
        match motion {
            Motion::Deal(purpose, header) => self.post_header(env, author, purpose, header)?,
            Motion::Ack(dealing) => self.ack(author, dealing)?,
            Motion::Disperse { dealing, party, root } => {
                self.disperse(env, author, dealing, party, root)?
            }
            Motion::Hold(blob) => _ = self.blobs.get_mut(&blob)?.holders.insert(author),
            Motion::Complain(dealing, reveal) => self.complain(env, author, dealing, *reveal)?,
            Motion::Judge { dealing, complainer, upheld } => {
                self.judge(env, author, dealing, complainer, upheld)?
            }
            Motion::Seal => _ = self.seals.insert(author),
            Motion::Keys(lot, keys) => self.lots.get_mut(&lot)?.post_keys(env, author, keys),
            Motion::SealLot(lot) => _ = self.lots.get_mut(&lot)?.seals.insert(author),
            Motion::Product(lot, root) => self.post_product(env, author, lot, root)?,
            Motion::Proof(lot, values) => self.lots.get_mut(&lot)?.post_proof(author, &values)?,
            Motion::CloseLot(lot) => _ = self.lots.get_mut(&lot)?.closes.insert(author),
            Motion::Verdict(lot, good) => self.post_verdict(env, author, lot, good)?,
            Motion::Audited(lot) => {
                self.attempt.audits.retain(|king, of| (*king, *of) != (author, lot))
            }
            Motion::Blame(party) => {
                require(party < env.committee.n)?;
                env.record.blames.entry(party).or_default().insert(author);
            }
            Motion::Checkpoint(attempt, index, checkpoint) => {
                self.attempt.named(attempt)?.post_checkpoint(author, index, checkpoint)
            }
            Motion::Need(attempt, demand) => {
                _ = self.attempt.named(attempt)?.needs.insert(author, demand)
            }
            Motion::DiskLoss(attempt) => self.log_disk_loss(author, attempt)?,
            Motion::Stalled(attempt, moves) => {
                let attempt = self.attempt.named(attempt)?;
                require(attempt.moves == moves)?;
                attempt.stalls.insert(author);
            }
            Motion::Repair(inputs) => self.open_repair(env, author, inputs)?,
            Motion::Repaired(lot) => self.close_repair(author, lot)?,
            Motion::Done => _ = self.done.insert(author),
        }
        Some(())
    }

    /// Draws the consequences of the votes so far.
    pub(super) fn settle(&mut self, env: &mut Env) {
        self.drop_convicts(env);
        self.complete_dealings(env);
        self.seal(env);
        self.settle_lots(env);
        self.settle_attempt(env);
        self.pass_decided_lots(env.record);
    }

    /// The common subset: a quorum of seal votes, and every input complete by then.
    fn seal(&mut self, env: &mut Env) {
        let quorum = env.committee.quorum();
        if self.sequence.is_some() || self.seals.len() < quorum || self.accepted().count() < quorum
        {
            return;
        }
        self.sequence = Some(env.record.sealed);
        env.record.sealed += 1;
        let late: Vec<_> = self.filings.values().filter_map(|filing| filing.pending).collect();
        late.into_iter().for_each(|id| self.remove_dealing(id));
        let contributors: PartySet = self.accepted().map(|input| input.dealer).collect();
        let filers: PartySet = self.filings.keys().copied().collect();
        env.record.late_dealers = (env.record.late_dealers | filers) - contributors;
    }
}
