//! Random histories of approvals, cancellations and extensions, through switches to more members and to fewer.

use super::{Motion, NightPhase};
use crate::{
    Cutoff, Ending, Ledger, Limits, Terms, Vote,
    bench::Bench,
    decisions::{Decision, Subject, Value},
    ledger::Lasting,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Identity, Party, Revision};

const PROPOSAL: Digest = Digest([1; 32]);
const CUTOFF_S: u64 = 100;
/// The party that may approve other terms too. All others approve only [`PROPOSAL`].
const LIAR: Party = 0;

struct History {
    bench: Bench,
    dice: ChaCha8Rng,
    terms: Terms,
    /// Each step has a higher revision, and asks for a later cut-off.
    step: u64,
    /// The cut-offs that a quorum had settled at a switch, while some bank has stood by their nights since.
    extended: BTreeMap<String, u64>,
    cancelled: BTreeSet<String>,
    seen: BTreeSet<&'static str>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut bench = Bench::among(4, Limits::tiny(), Default::default());
        let terms = Terms { cutoff: Cutoff::At(CUTOFF_S), ..bench.session().terms.clone() };
        bench.cancel("night", 0..4);
        let (dice, (extended, cancelled, seen)) =
            (ChaCha8Rng::seed_from_u64(seed), Default::default());
        Self { bench, dice, terms, step: CUTOFF_S, extended, cancelled, seen }
    }

    /// Each bank's decision on a subject that names the proposal.
    fn words(&self, subject: Subject) -> Vec<Decision> {
        let all = self.bench.ledger.decisions.rows().filter_map(|(_, row)| row.get(&subject));
        all.filter(|word| word.value == Value::Digest(PROPOSAL)).collect()
    }

    /// Has most banks, or a few, say one thing of one night.
    fn speak(&mut self, names: &[String]) {
        self.step += 1;
        let name = names[self.dice.random_range(0..names.len())].clone();
        let share = if self.dice.random() { 0.9 } else { 0.3 };
        let banks = (0..self.bench.committee.n).filter(|_| self.dice.random_bool(share));
        let (banks, revision) = (Vec::from_iter(banks), Revision::new(self.step).unwrap());
        let word = Decision::start(revision, Value::Digest(PROPOSAL));
        let (approval, ledger) = (Subject::Approval(name.clone()), &self.bench.ledger);
        let is_carried = ledger.names.is_carried(&name);
        let is_agreed = is_carried || ledger.session_named(&name).is_some();
        match self.dice.random_range(0..10) {
            0..3 => _ = self.bench.decide(banks, approval, word),
            3..5 => {
                let terms = Vote::Terms(Terms { name, proposal: PROPOSAL, ..self.terms.clone() });
                self.bench.commit(banks.into_iter().map(|bank| (bank, terms.clone())));
            }
            5..8 => _ = self.bench.decide(banks, Subject::Extension(name), word),
            8 => {
                let value = if is_agreed { word.value } else { Value::Nothing };
                if is_carried && banks.len() >= self.bench.committee.quorum() {
                    self.cancelled.insert(name);
                    self.seen.insert("a carried night is cancelled");
                }
                self.bench.decide(banks, approval, Decision { ended: true, value, ..word });
            }
            _ => {
                let other = Decision::start(revision, Value::Digest(Digest([2; 32])));
                self.bench.decide([LIAR], approval, other);
            }
        }
        self.check();
    }

    fn check(&mut self) {
        let ledger = &self.bench.ledger;
        assert!(
            self.cancelled.iter().all(|name| ledger.names.ending(name) == Some(Ending::Cancelled))
        );
        for (name, time) in self.extended.clone() {
            if let Some(session) = ledger.session_named(&name) {
                assert!(matches!(session.closing.cutoff, Cutoff::At(own) if own >= time), "{name}");
                self.seen.insert("an extended night opens");
            } else if self.words(Subject::Approval(name.clone())).is_empty() {
                self.extended.remove(&name);
            }
        }
    }

    /// Chooses a successor, and notes what the old quorum has settled by then.
    fn switch(&mut self, names: &[String]) {
        let (n, quorum) = (self.bench.committee.n, self.bench.committee.quorum());
        let mut carried = Vec::new();
        for name in names {
            let open = self.bench.ledger.session_named(name).map(|session| session.closing.cutoff);
            if let Some(cutoff @ Cutoff::At(time)) = open {
                // A switch waits for a cut-off that has been moved.
                self.bench.cast_in(name, 0..n, Motion::Seal(cutoff));
                self.extended.extend((time > CUTOFF_S).then(|| (name.clone(), time)));
            }
            let approvals = self.words(Subject::Approval(name.clone()));
            if approvals.len() < quorum {
                continue;
            }
            if self.bench.ledger.decisions.refusers(name) >= quorum {
                self.cancelled.insert(name.clone());
                continue;
            }
            let asked = self.words(Subject::Extension(name.clone()));
            let times = asked.iter().map(|word| word.revision.get());
            let has_quorum =
                |time: &u64| times.clone().filter(|other| other >= time).count() >= quorum;
            let time = times.clone().filter(has_quorum).max().max(self.extended.get(name).copied());
            self.extended.extend(time.map(|time| (name.clone(), time)));
            self.seen.insert(if open.is_some() {
                "an open night crosses"
            } else {
                "an unopened one"
            });
            carried.push(name);
        }
        self.bench.choose_successor();
        let ledger = &self.bench.ledger;
        assert!(ledger.names.carried().map(|(name, _)| name).eq(carried));
        let lasting = Lasting::decode(&ledger.lasting().unwrap().encode()).unwrap();

        self.bench.members = Identity::for_tests(self.dice.random_range(4..=7), 1);
        self.bench.committee = self.bench.members[0].committee();
        self.bench.ledger = Ledger::starting_from(&self.bench.members[0].roster, lasting);
        self.check();
        let mut phases = self.bench.ledger.names.phases().map(|(_, phase)| phase);
        if phases.any(|phase| matches!(phase, NightPhase::Approved(night) if !night.has_quorum)) {
            self.seen.insert("an extension outlasts its quorum");
        }
    }
}

#[test]
fn what_a_quorum_has_settled_of_a_night_outlasts_any_switches() {
    let names = ["a", "b", "c"].map(String::from);
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let mut history = History::new(seed);
        for _ in 0..4 {
            (0..12).for_each(|_| history.speak(&names));
            history.switch(&names);
        }
        seen.extend(history.seen);
    }
    assert_eq!(seen.len(), 5, "{seen:?}");
}
