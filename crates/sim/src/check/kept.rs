//! A kept night stays until it may go, is read exactly, shows only under fresh masks, and leaves nothing behind.

use super::{Breach, Promise, Tally};
use crate::{Machine, Scenario, Step, keeping, node::Node};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{self, Column, Matrix, point};
use tidewater_base::{Digest, Disk, Party, PartySet};
use tidewater_protocol::{
    DealingId, Ledger, LotId, Motion, Vote, annex,
    decisions::{self, Subject},
    kept::{KeptNight, store},
    ledger::{LotPhase, LotUse},
};

/// The arrays of each night that has had a result, by its name.
type Arrays = BTreeMap<String, [Vec<i128>; 2]>;

#[derive(Clone, Default)]
pub(crate) struct KeptCheck {
    pub arrays: Arrays,
    /// The banks that each of those nights counted.
    pub counted: BTreeMap<String, PartySet>,
    /// Whether each sealed session that reads found all its nights there.
    found: BTreeMap<String, bool>,
    /// The night and the dealings of each sealed mask lot.
    lots: BTreeMap<LotId, (String, BTreeMap<Party, DealingId>)>,
    /// The attempt of each that was dealt with a night's stock.
    attempts: BTreeMap<LotId, tidewater_protocol::AttemptId>,
    /// Which banks were told to forget each night in earlier epochs. A vote in a closed one is posted in the next.
    told: BTreeMap<String, PartySet>,
    /// The banks that have voted so in this epoch, or whose decisions have come into its ledger.
    forgetters: BTreeMap<String, PartySet>,
    /// The nights that have had a base.
    nights: BTreeMap<String, KeptNight>,
    /// Each z that an honest party has saved for an annex, in any attempt, and those of earlier epochs' folds.
    pub opened: BTreeMap<Digest, Vec<Column>>,
}

fn add(banks: &mut BTreeMap<String, PartySet>, night: &str, more: PartySet) {
    let banks = banks.entry(night.into()).or_default();
    *banks = *banks | more;
}

impl KeptCheck {
    /// What the next epoch's check starts from, after these values were opened in `folds`.
    pub fn crossing(&self, s: &Scenario, folds: Vec<Vec<Column>>) -> Self {
        let named =
            |z: Vec<Column>| (Digest::of("tidewater 1 simulated fold", &ring::encode(&z)), z);
        let opened = self.opened.clone().into_iter().chain(folds.into_iter().map(named)).collect();
        let (arrays, counted) = (self.arrays.clone(), self.counted.clone());
        Self { arrays, counted, opened, told: self.told(s), ..Self::default() }
    }

    fn told(&self, s: &Scenario) -> BTreeMap<String, PartySet> {
        let mut told = self.told.clone();
        for step in s.plots.iter().flatten() {
            if let Step::Forget(night, by) = step {
                add(&mut told, &Scenario::name(*night), *by);
            }
        }
        told
    }

    /// Whether the banks that were told to forget a night, and voted so, make a quorum with the liars.
    fn is_voted_out(&self, s: &Scenario, name: &str) -> bool {
        let of = |banks: &BTreeMap<String, PartySet>| banks.get(name).copied().unwrap_or_default();
        ((of(&self.told(s)) & of(&self.forgetters)) | s.corrupt).len() >= s.committee.quorum()
    }

    pub fn follow(&mut self, ledger: &Ledger, tally: &mut Tally) -> Result<(), Breach> {
        for session in ledger.all_sessions() {
            let (name, attempt) = (&session.terms.name, session.online.attempt.id);
            if session.is_sealed() && !session.terms.kept.reads.is_empty() {
                let is_whole = session.reading.iter().all(|night| night.is_some());
                let is_same = *self.found.entry(name.clone()).or_insert(is_whole) == is_whole;
                Promise::Correctness
                    .require(is_same, || format!("{name} reads other nights than at its seal"))?;
            }
            let is_keeper = ledger.keeper(session.id).is_some();
            for lot in session.preprocessing.lots.values() {
                let is_first = matches!(lot.usage, LotUse::Keep);
                if lot.phase() == LotPhase::Dealing || !is_keeper && !is_first {
                    continue;
                }
                let usage = (name.clone(), lot.dealings.clone());
                let is_same = *self.lots.entry(lot.id).or_insert(usage.clone()) == usage
                    && (!is_first || *self.attempts.entry(lot.id).or_insert(attempt) == attempt);
                let why = || format!("mask lot {} is burnt, or has another use or dealer", lot.id);
                Promise::Privacy.require(is_same && !lot.is_burnt(), why)?;
            }
        }
        for night in ledger.kept.nights.iter().filter(|night| night.base.is_some()) {
            add(&mut self.forgetters, &night.name, ledger.keepers[&night.name].forgets);
            match self.nights.insert(night.name.clone(), night.clone()).and_then(|it| it.base) {
                None if night.epoch == 0 => tally.count("nights kept"),
                Some(old) if Some(old) != night.base => tally.count(if old.epoch < night.epoch {
                    "kept nights crossed"
                } else {
                    "kept nights folded"
                }),
                _ => {}
            }
        }
        Ok(())
    }

    /// Notes an honest party's vote to forget, or takes the z of its vote on an annex from its disk.
    pub fn voted(&mut self, ledger: &Ledger, node: &mut Node, vote: &Vote) -> Result<(), Breach> {
        if let Vote::Decision(decisions::Vote::Decide(Subject::Forget(night), it)) = vote
            && !it.ended
        {
            self.forgetters.entry(night.clone()).or_default().insert(node.identity.me);
        }
        let Vote::In(id, Motion::Annex(annex::Motion::Saved(_, contents, _))) = vote else {
            return Ok(());
        };
        let night = ledger.sessions.get(id).and_then(|it| ledger.kept.named(&it.terms.name));
        let Some((night, root)) = night.zip(contents.kept) else { return Ok(()) };
        let z = store::opened(&mut node.disks[Machine::Engine as usize], &night.name);
        let z = z.and_then(|z| ring::decode(&night.keeps.columns, &z));
        let why = format!("party {} votes for a z that it has not saved", node.identity.me);
        let z = z.ok_or(Promise::Completion.breach(why))?;
        let is_bare = z[0].to_i128s().is_some_and(|all| all.iter().any(|it| it.abs() < 1 << 20));
        self.opened.insert(root.digest, z);
        Promise::Privacy.require(!is_bare, || format!("{} is opened without a mask", night.name))
    }

    /// What a night's reads should add to its outputs.
    pub fn outputs(
        &self,
        s: &Scenario,
        night: usize,
        owner: Option<Party>,
    ) -> Vec<Vec<Option<i128>>> {
        let crate::Night { kept, program, .. } = &s.nights[night];
        if kept.reads.is_empty() {
            return Vec::new();
        }
        let read = |back: &usize| &self.arrays[&Scenario::name(night - back)];
        let nights =
            self.found[&Scenario::name(night)].then(|| kept.reads.iter().map(read).collect());
        let counted = |back: &usize| self.counted.get(&Scenario::name(night - back));
        let owner = owner.filter(|bank| {
            kept.reads.iter().all(|back| counted(back).is_some_and(|it| it.contains(*bank)))
        });
        let all = keeping::outputs(nights, (program.lanes, s.committee.n), owner);
        all[..2 + usize::from(kept.is_query && program.private)].into()
    }

    /// Looks at the honest parties that are `present` once they have nothing left to do, at this time. Those that are
    /// `behind` say that they lack shares, which the next epoch must give them.
    pub fn close(
        &self,
        (s, ledger, now): (&Scenario, &Ledger, u64),
        nodes: &mut [Node],
        (present, behind): (PartySet, PartySet),
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        tally.add("kept shares left to the next epoch", behind.len() as u64);
        for is_whole in self.found.values() {
            tally.count(if *is_whole { "reads of kept nights" } else { "reads of missing nights" });
        }
        for (name, night) in self.nights.iter().filter(|(name, _)| !ledger.is_kept(name)) {
            let may_forget = self.is_voted_out(s, name);
            let has_expired =
                present.iter().any(|it| night.until <= Some(now + nodes[it].skew.as_secs() + 1));
            tally.count(if has_expired { "kept nights expired" } else { "kept nights forgotten" });
            Promise::Acceptance
                .require(has_expired || may_forget, || format!("{name} is no longer kept"))?;
        }
        for party in present.iter() {
            let keys = nodes[party].disks[Machine::Engine as usize].keys(store::PREFIX);
            let nights =
                BTreeSet::from_iter(keys.iter().filter_map(|key| key.split(['/', '@']).nth(3)));
            let shares = keys.iter().filter(|key| key.starts_with("secret/kept/shares/")).count();
            let folds = ledger.keepers.values().filter(|it| !it.is_quiet()).count();
            let kept = ledger.kept.nights.len();
            let why = || format!("party {party} has {keys:?} of {kept} kept nights");
            Promise::Erasure.require(nights.len() <= kept && shares <= kept + folds, why)?;
        }
        for night in &ledger.kept.nights {
            let is_overdue = night.until.is_some_and(|until| until + 30 < now);
            let can_vote = present.len() >= s.committee.quorum() && !ledger.is_closed();
            Promise::Erasure.require(!(is_overdue && can_vote), || {
                format!("{} outlives its time", night.name)
            })?;
            self.check_shares(s, night, nodes, (present, behind))?;
        }
        Ok(())
    }

    /// Every run of t+1 parties has shares of the night's very arrays.
    fn check_shares(
        &self,
        s: &Scenario,
        night: &KeptNight,
        nodes: &mut [Node],
        (present, behind): (PartySet, PartySet),
    ) -> Result<(), Breach> {
        let Some(base) = night.readable() else { return Ok(()) };
        let mut held = Vec::new();
        for party in present.iter() {
            let shares =
                store::shares(&mut nodes[party].disks[Machine::Engine as usize], night, base);
            if shares.is_none() && behind.contains(party) {
                continue;
            }
            let why = format!("party {party} lacks its shares of {}", night.name);
            held.push((point(party), shares.ok_or(Promise::Completion.breach(why))?));
        }
        for run in held.windows(s.committee.t() + 1) {
            let points = Vec::from_iter(run.iter().map(|(point, _)| *point));
            for (at, expected) in self.arrays[&night.name].iter().enumerate() {
                let known = ring::views(run.iter().map(|(_, shares)| &shares[at]));
                let values =
                    Matrix::lagrange(night.keeps.columns[at].modulus, &points, &[0]).apply(&known);
                let why =
                    || format!("the shares of {} at {points:?} are of other values", night.name);
                Promise::Correctness
                    .require(values[0].to_i128s().as_ref() == Some(expected), why)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Program, World, set};

    #[test]
    fn a_night_that_goes_without_a_quorums_orders_and_votes_is_caught() {
        let mut s = Scenario::calm(4, 1, &[Program { lanes: 3, ..Program::default() }]);
        s.nights[0].kept.seconds = Some(1000);
        let mut world = World::new(s.clone());
        world.finish().unwrap();
        let without = Ledger::new(s.committee);
        for (told, voted, may_go) in [(3, 3, true), (2, 3, false), (3, 2, false)] {
            let mut kept = world.checkers.kept.clone();
            add(&mut kept.told, &Scenario::name(0), set(0..told));
            add(&mut kept.forgetters, &Scenario::name(0), set(0..voted));
            let end =
                kept.close((&s, &without, 0), &mut [], Default::default(), &mut Tally::default());
            assert_eq!(end.err().map(|it| it.promise), (!may_go).then_some(Promise::Acceptance));
        }
    }
}
