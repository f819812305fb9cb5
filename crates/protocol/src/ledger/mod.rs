//! The ledger: the deterministic state machine over the log.
//!
//! It counts votes by distinct authors, and says which sessions, dealings, lots and slices exist
//! and in what state. Votes only record; [`Ledger::apply`] draws the consequences once per commit.
//! A vote that makes no sense, from a liar or merely late, is ignored.

mod attempt;
mod dealing;
mod lot;
mod recent;
mod repair;
mod session;
mod window;

pub use attempt::{Attempt, TapeEntry};
pub use dealing::{Blob, BlobKind, Complaint, Dealing};
pub use lot::{Lot, LotPhase, LotUse, Slice, SliceState};
pub use session::{Filing, Session};

use crate::{Id, Limits, MAX_APPROVALS, MAX_NAME, MAX_SESSIONS, Terms, Vote};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Committee, Digest, Party, PartySet, Roster, codec};

/// The version of the snapshot format.
const FORMAT: u32 = 2;
/// The most sections that an input has.
const MAX_SECTIONS: usize = 4;

/// Everything that the parties agree on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    /// Proposals that have not opened, oldest first, with their approvers.
    pub approvals: Vec<(Terms, PartySet)>,
    /// The name of every session that ever opened.
    pub names: BTreeSet<String>,
    /// The sessions that a quorum has neither delivered nor cancelled.
    pub sessions: BTreeMap<Id, Session>,
    /// What outlives sessions.
    pub record: Record,
    /// Each party's newest choice of a successor roster.
    pub handovers: BTreeMap<Party, Digest>,
    /// The successor that a quorum chose. No session opens after that.
    pub successor: Option<Digest>,
}

/// Counters and reputations that outlive sessions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// Every id given out is below this.
    pub next_id: Id,
    /// The sessions sealed so far.
    pub sealed: u64,
    /// Dealers proven to cheat, each with the complainer and the dealing's digest.
    pub convicts: BTreeMap<Party, (Party, Digest)>,
    /// Parties whose complaint was rejected, each with the dealing's digest.
    pub false_complainers: BTreeMap<Party, Digest>,
    /// Dealers whose last dealing was not complete in time. Lots do not wait for them.
    pub late_dealers: PartySet,
    /// Kings whose last slice was not ready in time. Lots do not wait for them.
    pub late_kings: PartySet,
    /// Kings whose last slice was not good. They get small slices.
    pub bad_kings: PartySet,
    /// For each party, the kings whose audits found that it lied.
    pub blames: BTreeMap<Party, PartySet>,
    /// The grace before closing a lot is doubled this many times.
    pub patience: u32,
    /// The dealers of the last sealed lot, from which new lots are sized.
    pub dealers: usize,
}

impl Record {
    /// The parties that t+1 kings blame. One of those is honest, so its proof serves every king.
    pub fn blamed(&self, committee: Committee) -> PartySet {
        let proven = self.blames.iter().filter(|(_, kings)| kings.len() > committee.t());
        proven.map(|(party, _)| *party).collect()
    }

    fn take_id(&mut self) -> Id {
        self.next_id += 1;
        self.next_id - 1
    }
}

/// What a session's rules may consult and change beyond the session.
struct Env<'a> {
    roster: &'a Roster,
    committee: Committee,
    limits: &'a Limits,
    record: &'a mut Record,
}

impl Ledger {
    /// The ledger of an empty log.
    pub fn new(committee: Committee) -> Self {
        Self {
            approvals: Vec::new(),
            names: BTreeSet::new(),
            sessions: BTreeMap::new(),
            record: Record { dealers: committee.n, ..Record::default() },
            handovers: BTreeMap::new(),
            successor: None,
        }
    }

    /// The bytes that [`Ledger::restore`] reads.
    pub fn snapshot(&self) -> Bytes {
        codec::encode(&(FORMAT, self)).into()
    }

    /// Reads a snapshot, unless it is in an unknown format.
    pub fn restore(bytes: &[u8]) -> Option<Self> {
        let (format, rest) = codec::decode_prefix::<u32>(bytes)?;
        (format == FORMAT).then(|| codec::decode(rest))?
    }

    /// The open session of this name.
    pub fn session_named(&self, name: &str) -> Option<&Session> {
        self.sessions.values().find(|session| session.terms.name == name)
    }

    /// Applies one commit of the log.
    pub fn apply(&mut self, roster: &Roster, limits: &Limits, votes: &[(Party, Bytes)]) {
        let committee = roster.committee();
        for (author, bytes) in votes {
            match Vote::decode(bytes) {
                Some(Vote::Approve(terms)) => self.approve(*author, terms),
                Some(Vote::Cancel(name)) => self.cancel(*author, &name),
                Some(Vote::HandOver(successor)) => self.hand_over(committee, *author, successor),
                Some(Vote::In(id, motion)) => {
                    if let Some(session) = self.sessions.get_mut(&id) {
                        let mut env = Env { roster, committee, limits, record: &mut self.record };
                        session.apply(&mut env, *author, motion);
                    }
                }
                None => {}
            }
        }
        self.open_sessions(roster);
        let mut env = Env { roster, committee, limits, record: &mut self.record };
        self.sessions.retain(|_, session| !session.is_over(committee));
        self.sessions.values_mut().for_each(|session| session.settle(&mut env));
    }

    fn approve(&mut self, author: Party, terms: Terms) {
        let too_big = terms.name.len() > MAX_NAME || terms.sections.len() > MAX_SECTIONS;
        if too_big || self.names.contains(&terms.name) {
            return;
        }
        self.withdraw(author, &terms.name);
        let own: Vec<_> = self.approvals.iter().filter(|(_, by)| by.contains(author)).collect();
        if own.len() >= MAX_APPROVALS {
            let oldest = own[0].0.name.clone();
            self.withdraw(author, &oldest);
        }
        match self.approvals.iter_mut().find(|(known, _)| *known == terms) {
            Some((_, by)) => _ = by.insert(author),
            None => self.approvals.push((terms, [author].into_iter().collect())),
        }
    }

    fn withdraw(&mut self, author: Party, name: &str) {
        self.approvals.retain_mut(|(terms, by)| {
            if terms.name == name {
                by.remove(author);
            }
            !by.is_empty()
        });
    }

    fn cancel(&mut self, author: Party, name: &str) {
        self.withdraw(author, name);
        if let Some(session) = self.sessions.values_mut().find(|s| s.terms.name == name) {
            session.cancels.insert(author);
        }
    }

    fn hand_over(&mut self, committee: Committee, author: Party, successor: Digest) {
        self.handovers.insert(author, successor);
        if self.handovers.values().filter(|choice| **choice == successor).count()
            >= committee.quorum()
        {
            self.successor.get_or_insert(successor);
        }
    }

    fn open_sessions(&mut self, roster: &Roster) {
        let quorum = roster.committee().quorum();
        while self.sessions.len() < MAX_SESSIONS
            && self.successor.is_none()
            && let Some((terms, _)) = self.approvals.iter().find(|(_, by)| by.len() >= quorum)
        {
            let session = Session::new(roster, &mut self.record, terms.clone());
            self.approvals.retain(|(other, _)| other.name != session.terms.name);
            self.names.insert(session.terms.name.clone());
            self.sessions.insert(session.id, session);
        }
    }
}

#[cfg(test)]
mod tests;
