//! Every honest member can give each reader its exact outputs, and none ever holds or sends them.

use super::{Breach, Promise, Tally};
use crate::{Fetched, Machine, Scenario, epochs::Epoch, node::Node, reader};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{Column, Modulus};
use tidewater_base::{Digest, Disk, Party, codec};
use tidewater_program::Outcome;
use tidewater_protocol::{
    AttemptId, Batch, DealingId, Delivery, Ledger, LotId, Motion, Request, SessionId, Topic, Vote,
    annex,
    archive::{self, CERTIFICATES, PARTS},
    ledger::{LotPhase, LotUse},
    session,
};
use tidewater_sharing::pad::Part;

/// So many bytes of a reader's values, in a row, are no chance.
const RUN: usize = 8;

#[derive(Default)]
pub(crate) struct Readers {
    /// The attempt and the part of each sealed pad lot, and its dealings.
    lots: BTreeMap<LotId, (AttemptId, usize, BTreeMap<Party, DealingId>)>,
    /// The sessions of whose annexes an honest party has sent anything.
    opened: BTreeSet<SessionId>,
    /// The values in each part that an honest party has saved, in any attempt.
    pub parts: BTreeMap<Digest, Vec<Column>>,
    /// What honest parties have sent while an annex was awaited, and what they held when they saved one.
    haystack: Vec<(Party, Bytes)>,
    /// Runs of readers' values, as outcomes and as columns encode them.
    needles: BTreeSet<[u8; RUN]>,
}

impl Readers {
    pub fn follow(&mut self, ledger: &Ledger, tally: &mut Tally) -> Result<(), Breach> {
        for session in ledger.sessions.values() {
            let attempt = session.online.attempt.id;
            for lot in session.pad_lots().filter(|lot| lot.phase() != LotPhase::Dealing) {
                let LotUse::Pad(part) = lot.usage else { unreachable!("it is a pad lot") };
                if !self.lots.contains_key(&lot.id) {
                    let is_second = self.lots.values().any(|it| (it.0, it.1) == (attempt, part));
                    tally.add("second pad lots", is_second.into());
                    tally.add("pad lots after an outcome", session.outcome.is_some().into());
                }
                let usage = (attempt, part, lot.dealings.clone());
                let is_same = *self.lots.entry(lot.id).or_insert(usage.clone()) == usage;
                let why = || format!("pad lot {} is burnt, or has another use or dealer", lot.id);
                Promise::Privacy.require(is_same && !lot.is_burnt(), why)?;
            }
        }
        Ok(())
    }

    /// Takes note of an honest party's answer.
    pub fn answered(&mut self, ledger: &Ledger, from: Party, request: &Request, answer: &Bytes) {
        if let Request::In(session, Topic::Opening { batch: Batch::Annex(..), .. }) = request {
            self.opened.insert(*session);
        }
        if ledger.sessions.values().any(|it| it.is_sealed() && it.awaits_annex()) {
            self.haystack.push((from, answer.clone()));
        }
    }

    /// Holds an honest party's vote against its disk.
    pub fn voted(&mut self, ledger: &Ledger, node: &mut Node, vote: &Vote) -> Result<(), Breach> {
        let (party, disk) = (node.identity.me, &mut node.disks[Machine::Engine as usize]);
        match vote {
            Vote::In(_, Motion::Annex(annex::Motion::Saved(_, contents, _))) => {
                for named in &contents.parts {
                    let key = PARTS.keys(disk).into_iter().find(|(_, it)| *it == named.digest);
                    let part = key.and_then(|key| Part::decode(&PARTS.salvage_bytes(disk, &key)?));
                    let why = format!("party {party} votes for a part that it has not saved");
                    let part = part.ok_or(Promise::Completion.breach(why))?;
                    self.parts.insert(named.digest, part.values().cloned().collect());
                }
                self.search_later(party, disk);
                Ok(())
            }
            Vote::In(id, Motion::Session(session::Motion::Done)) => {
                let is_early = ledger.sessions.get(id).is_some_and(|it| it.awaits_annex());
                Promise::Completion
                    .require(!is_early, || format!("party {party} is done before the annex"))
            }
            _ => Ok(()),
        }
    }

    fn search_later(&mut self, party: Party, disk: &mut dyn Disk) {
        self.haystack.extend(disk.keys("").iter().filter_map(|key| Some((party, disk.get(key)?))));
    }

    /// Has every reader fetch every result from a node that has nothing left to do.
    pub fn close(
        &mut self,
        (scenario, epoch): (&Scenario, &Epoch),
        ids: &BTreeMap<String, SessionId>,
        node: &mut Node,
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        let (party, disk) = (node.identity.me, &mut node.disks[Machine::Engine as usize]);
        let mut parts = 0;
        for place in CERTIFICATES.keys(disk) {
            let Some(delivery) = archive::delivery(disk, place) else { continue };
            let name = &delivery.proposal.name;
            let night = (0..scenario.nights.len()).find(|night| Scenario::name(*night) == *name);
            let Some(night) = night.filter(|night| scenario.nights[*night].readers > 0) else {
                continue;
            };
            if delivery.certified == Outcome::ABANDONED {
                let is_opened = ids.get(name).is_some_and(|id| self.opened.contains(id));
                Promise::Privacy
                    .require(!is_opened, || format!("{name} has an annex and no result"))?;
                continue;
            }
            let past = epoch.past.iter().map(|it| &it.0).find(|it| it.id() == place.roster);
            for reader in 0..scenario.nights[night].readers {
                let roster = past.unwrap_or(&node.identity.roster);
                let fetched = reader::fetch(disk, roster, place.sequence, reader);
                let why = || format!("party {party} gives reader {reader} of {name} {fetched:?}");
                let Fetched::Outputs(outputs, cheats) = &fetched else {
                    Promise::Completion.require(fetched == Fetched::Forgotten, why)?;
                    tally.count("forgotten parts");
                    continue;
                };
                parts += 1;
                if past.is_some() {
                    tally.count("parts of earlier rosters");
                    continue;
                }
                let expected = reader::outputs(reader, &books(scenario, night, &delivery));
                Promise::Correctness.require(*outputs == expected, why)?;
                Promise::Fairness.require(cheats.is_subset(scenario.corrupt), why)?;
                tally.count("parts read");
                tally.add("false pads named", cheats.len() as u64);
                self.add_needles(&outputs[1]);
            }
        }
        if parts > 0 {
            self.search_later(party, disk);
        }
        let why = || format!("party {party} keeps a part that no annex names");
        Promise::Erasure.require(PARTS.keys(disk).len() == parts, why)
    }

    fn add_needles(&mut self, values: &[Option<i128>]) {
        let plain = Vec::from_iter(values.iter().flatten().copied());
        let lowest_digits = Column::from_i128s(Modulus::ring(1), &plain).as_bytes().to_vec();
        for bytes in [codec::encode(values), codec::encode(&plain), lowest_digits] {
            self.needles
                .extend(bytes.windows(RUN).map(|run| <[u8; RUN]>::try_from(run).expect("a run")));
        }
    }

    /// `opened` has what the evaluations opened.
    pub fn conclude(
        &self,
        opened: impl FnOnce() -> Vec<Column>,
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        if self.needles.is_empty() {
            return Ok(());
        }
        let find = |bytes: &[u8]| bytes.windows(RUN).position(|run| self.needles.contains(run));
        let is_public = opened().iter().any(|column| find(column.as_bytes()).is_some());
        Promise::Privacy.require(!is_public, || "an evaluation opened a reader's values".into())?;
        let mut searched = BTreeSet::new();
        for (party, bytes) in self.haystack.iter().filter(|(_, bytes)| searched.insert(&bytes[..]))
        {
            tally.add("bytes searched for readers' values", bytes.len() as u64);
            if let Some(at) = find(bytes) {
                let (run, before) = (&bytes[at..at + RUN], &bytes[at.saturating_sub(2 * RUN)..at]);
                let why = format!("party {party} has a reader's values: {run:?} after {before:?}");
                return Err(Promise::Privacy.breach(why));
            }
        }
        Ok(())
    }
}

/// The books that a result says it counted.
fn books(scenario: &Scenario, night: usize, delivery: &Delivery) -> Vec<Vec<i128>> {
    let night = &scenario.nights[night];
    let counted = night.banks.iter().zip(super::results::tags(delivery));
    let counted = counted.map(|(bank, tag)| bank.books.get(tag.wrapping_sub(1)));
    counted
        .map(|it| it.map_or(vec![0; night.program.lanes + 1], |(_, book)| book.clone()))
        .collect()
}
