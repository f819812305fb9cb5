//! A consortium through several epochs, each of which is a [`World`] with faults of its own.
//!
//! A party takes its archive into the next epoch at its own moment: with its own certificate, or as soon as
//! any party has one, as a node does that hears of it. The old world runs on regardless, as it would for
//! laggards and liars, and is tempted to serve. All along, operators grant and end tokens, and repeat old jobs.

use crate::{
    Breach, Dice, Fate, Machine, Mix, Night, Promise, Report, Scenario, Step, Tally, World,
    founding::{founded, rehearsed},
    handover::end_epoch,
    ms,
    network::up_to,
    set,
    upgraders::Upgraders,
};
use rand::{Rng, SeedableRng};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};
use tidewater_base::{
    Digest, Disk, Identity, Manifest, MemoryDisk, Party, PartySet, Revision, Roster, Upgrade,
};
use tidewater_lies::How;
use tidewater_log::coin::Dealt;
use tidewater_protocol::{
    Command, Cutoff, EpochChange, Input, Ledger, PART_BYTES, PastEpoch, Proposal, RELEASE, Reply,
    Statement, archive,
    decisions::{self, Decision, Subject, UpgradeTerms, Value},
    kept,
    ledger::Lasting,
    membership::{Change, HandoverPhase, Key},
};

/// What a world starts from.
pub(crate) struct Epoch {
    pub members: Vec<Identity>,
    /// Each member's disk for its engine.
    pub disks: Vec<MemoryDisk>,
    pub ledger: Ledger,
    /// The key that the last epoch has left for the log's coin.
    pub coin: Option<Dealt>,
    /// Each earlier roster with its end, oldest first.
    pub past: Vec<(Arc<Roster>, EpochChange)>,
    /// The parties that lied under each of those, by its fingerprint.
    pub liars: BTreeMap<Digest, PartySet>,
    /// The banks that have flooded their peers with records under one of those. Their caps may still be full.
    pub flooders: BTreeSet<String>,
    /// The members that lost a disk under one of those, and come without some of their kept shares.
    pub restored: PartySet,
    /// What the nights of those have kept, and opened of that.
    pub kept: crate::check::kept::KeptCheck,
}

impl Epoch {
    pub fn first(n: usize) -> Self {
        let members = Vec::from_iter(founded(n).iter().map(|(own, _)| own.clone()));
        let ledger = Ledger::new(members[0].committee());
        Self {
            members,
            disks: vec![MemoryDisk::default(); n],
            ledger,
            coin: None,
            past: Vec::new(),
            liars: BTreeMap::new(),
            flooders: BTreeSet::new(),
            restored: PartySet::default(),
            kept: Default::default(),
        }
    }

    /// The epoch after a world's, which `end` has ended.
    fn after(
        world: &World,
        members: Vec<Identity>,
        mut disks: Vec<MemoryDisk>,
        end: EpochChange,
    ) -> Self {
        let (old, roster) = (&world.epoch, world.identity(0).roster.clone());
        let lasting = Lasting::decode(&world.ledger().lasting().expect("it is closed").encode());
        let mut liars = old.liars.clone();
        liars.insert(roster.id(), world.scenario.corrupt);
        let lasting = lasting.expect("it decodes");
        let coin = lasting.coin.clone();
        let ledger = Ledger::starting_from(&members[0].roster, lasting);
        let floods = world.scenario.lies.iter().filter(|(_, how)| *how == How::LyingKeeper);
        let flooders = floods.map(|(liar, _)| bank(world, *liar)).chain(old.flooders.clone());
        let lacks =
            |it: &Party| ledger.kept.nights.iter().any(|night| lacks(&mut disks[*it], night));
        Self {
            flooders: flooders.collect(),
            restored: world.restored().iter().filter(lacks).collect(),
            coin,
            ledger,
            members,
            disks,
            liars,
            kept: world.checkers.kept.crossing(&world.scenario, world.under_lots()),
            past: [&old.past[..], &[(roster, end)]].concat(),
        }
    }

    /// Whether a member is among the `flooders`.
    pub fn has_flooded(&self, party: Party) -> bool {
        self.flooders.contains(&self.members[party].roster.cards()[party].name)
    }

    /// What a member's driver tells its engine of the earlier epochs, at each start.
    pub fn preamble(&self, party: Party) -> Vec<Input> {
        let Some((_, change)) = self.past.last() else { return Vec::new() };
        let past_epoch = |(roster, end): &(Arc<Roster>, EpochChange)| {
            let Identity { roster, me, secrets, .. } =
                Identity::new(roster.clone(), self.members[party].secrets.clone())?;
            Some(PastEpoch {
                roster,
                me,
                secrets: Some(secrets),
                last: Some(end.last),
                unpad: None,
            })
        };
        let past = self.past.iter().filter_map(past_epoch).collect();
        let rosters = self.past.iter().map(|(roster, _)| roster).chain([&self.members[0].roster]);
        let lineage = Input::Lineage(rosters.cloned().collect());
        vec![lineage, Input::Past(past), Input::Begin(change.clone().into())]
    }
}

/// The operators of all banks, and what the checks remember from one epoch to the next.
struct Operators {
    dice: Dice,
    /// How many tokens' names each bank uses.
    names: usize,
    /// The least length of each.
    name_bytes: usize,
    /// How many commands each gives at a look.
    pace: usize,
    /// By bank, how many it has given.
    given: BTreeMap<String, usize>,
    /// The last that any ledger has had of each bank's decisions.
    logged: BTreeMap<(String, Subject), Decision>,
    /// The endings that nodes have taken, and whose disks have not been lost since.
    ended: BTreeMap<(String, Subject), Revision>,
    /// By bank, its archive as it was when it left the present epoch.
    archives: BTreeMap<String, MemoryDisk>,
    tally: Tally,
}

/// What a seed draws: three changes of roster, with the faults of `mix`. One replaces a member, and with
/// an even seed another is an upgrade.
pub fn drawn(seed: u64, mix: Mix, sizes: RangeInclusive<usize>) -> Result<Report, Breach> {
    let n = Scenario::draw(seed, mix, sizes).committee.n;
    let scenarios = (0..4).map(|epoch| Scenario::draw(4 * seed + epoch, mix, n..=n));
    run(scenarios.collect(), (4, 0), 1).map(|(report, _)| report)
}

/// Runs each scenario as an epoch, and returns the last ledger too. Each bank decides on so many
/// `names` of that length in the first, at this `pace`, and on the same again in the others.
pub fn run(
    scenarios: Vec<Scenario>,
    (names, name_bytes): (usize, usize),
    pace: usize,
) -> Result<(Report, Ledger), Breach> {
    let (n, count) = (scenarios[0].committee.n, scenarios.len());
    let (replaces_at, dice) = first_draw(scenarios[0].seed, count);
    let upgrades = scenarios[0].seed.is_multiple_of(8) && count > 2;
    let (given, logged, ended, archives, tally) = Default::default();
    let mut operators =
        Operators { dice, names, name_bytes, pace, given, logged, ended, archives, tally };
    let (mut epoch, mut nights) = (Epoch::first(n), Vec::new());
    for (number, scenario) in scenarios.into_iter().enumerate() {
        let mut scenario = operators.after(scenario, &nights, number > 0);
        let given_up = give_up_lost_nights(&mut scenario, &mut epoch);
        operators.tally.add("kept nights with a lost disk beside t faults", given_up.len() as u64);
        nights = scenario.nights.clone();
        let epoch_now = Arc::new(epoch);
        let mut world = World::starting(scenario, epoch_now.clone());
        if number + 1 == count {
            let mut report = world.finish()?;
            operators.check(&mut world)?;
            operators.check_endings(&world)?;
            operators.add(&report.tally);
            report.tally = operators.tally;
            return Ok((report, world.ledger().clone()));
        }
        let is_upgrade = upgrades && number == (replaces_at + 1) % (count - 1);
        let members = successors(&epoch_now.members, number == replaces_at, is_upgrade);
        epoch = operators.hand_over(&mut world, &epoch_now, members, &given_up)?;
    }
    unreachable!("there is a last epoch")
}

impl World {
    /// Has these parties approve a new roster of the same members, until `is_time` or the epoch's end.
    pub fn renew(&mut self, by: PartySet, is_time: impl Fn(&Self) -> bool) -> Result<(), Breach> {
        let change = Change::to(successors(&self.epoch.members, false, false)[0].roster.id(), None);
        while !is_time(self) && self.certified_end().is_none() {
            self.operate(change, by)?;
        }
        Ok(())
    }

    /// The world of that roster, to which every party switches now. Its nights follow this one's.
    pub fn renewed(&self, mut scenario: Scenario) -> Self {
        scenario.nights.splice(..0, self.scenario.nights.iter().map(over));
        let members = successors(&self.epoch.members, false, false);
        let disks = (0..members.len()).map(|party| archive_of(self, party)).collect();
        let next =
            Epoch::after(self, members, disks, self.certified_end().expect("the epoch has ended"));
        Self::starting(Scenario { founding: true, ..scenario }, next.into())
    }

    /// What ends the epoch, once any party has its certificate.
    pub(crate) fn certified_end(&self) -> Option<EpochChange> {
        self.scenario.committee.all().iter().find_map(|party| match self.stage(party)? {
            HandoverPhase::Certified(signed) => Some(signed.statement),
            _ => None,
        })
    }
}

/// A night of an earlier epoch, for which nobody does anything.
fn over(night: &Night) -> Night {
    Night {
        fate: Fate::Cancelled(set(0..night.banks.len()), ms(0)),
        banks: vec![Default::default(); night.banks.len()],
        filers: Vec::new(),
        ..night.clone()
    }
}

/// Whether a disk lacks its shares of a night's base.
fn lacks(disk: &mut MemoryDisk, night: &kept::KeptNight) -> bool {
    night.base.is_some_and(|base| !kept::store::has_shares(disk, &night.name, base))
}

/// A member whose disk was lost counts among the t until it has its kept shares again. Each epoch's faults are drawn
/// apart, so with this one's they may be more than t. The operators forget such a night after a while. Returns their names.
fn give_up_lost_nights(scenario: &mut Scenario, epoch: &mut Epoch) -> Vec<String> {
    let mut names = Vec::new();
    let mut faulty = scenario.committee.all() - scenario.honest();
    for plot in &scenario.plots {
        let mut down = PartySet::default();
        for step in plot {
            match *step {
                Step::Crash(parties) => down = down | parties,
                Step::Restart(parties) => down = down - parties,
                Step::Silence(parties) => faulty = faulty | parties,
                Step::Lose(party, _) => _ = faulty.insert(party),
                _ => {}
            }
        }
        faulty = faulty | down;
    }
    for night in 0..scenario.nights.len() {
        let name = Scenario::name(night);
        let Some(kept) = epoch.ledger.kept.named(&name) else { continue };
        let lacks = |it: &Party| lacks(&mut epoch.disks[*it], kept);
        let restored: PartySet = epoch.restored.iter().filter(lacks).collect();
        let sound = scenario.committee.all() - faulty - restored;
        if !restored.is_empty() && sound.len() < scenario.committee.quorum() {
            let forget = Step::Forget(night, scenario.committee.all());
            scenario.plots.push([Step::Wait(ms(150_000)), forget].repeat(4));
            names.push(name);
        }
    }
    names
}

/// After which of so many epochs this seed replaces a member.
pub fn replacement(seed: u64, epochs: usize) -> usize {
    first_draw(seed, epochs).0
}

fn first_draw(seed: u64, epochs: usize) -> (usize, Dice) {
    let mut dice = Dice::seed_from_u64(seed);
    (dice.random_range(0..epochs - 1), dice)
}

/// The members of the next roster. If one is replaced it is the first, so that every position moves.
pub(crate) fn successors(old: &[Identity], replaces: bool, is_upgrade: bool) -> Vec<Identity> {
    let (roster, n) = (&old[0].roster, old.len());
    let newcomer = Identity::for_tests(n + 1, 0).pop().filter(|_| replaces);
    let members = Vec::from_iter(old[usize::from(replaces)..].iter().cloned().chain(newcomer));
    let cards = members.iter().map(|own| own.roster.cards()[own.me].clone()).collect();
    let next = Arc::new(match is_upgrade {
        true => roster.upgraded(Upgrade { from: RELEASE, to: RELEASE + 1 }),
        false => Roster::new(roster.name(), Some(roster.id()), cards).expect("distinct cards"),
    });
    members
        .into_iter()
        .map(|own| Identity::new(next.clone(), own.secrets).expect("a member"))
        .collect()
}

fn bank(world: &World, party: Party) -> String {
    world.identity(party).roster.cards()[party].name.clone()
}

/// Tells the engines what their drivers would, if restores in turn had split the successor between two charters.
fn show_keys(world: &mut World, successor: &Roster, keys: &[Dealt; 2]) {
    for party in world.scenario.committee.all().iter() {
        if world.status(party).and_then(|it| it.handover).is_some_and(|it| !it.is_confirmed) {
            let stays = successor.cards().iter().any(|card| card.name == bank(world, party));
            let own = stays.then(|| Key::Rehearsed(keys[party % 2].clone()));
            let shown = keys.iter().map(|key| Key::Shown(key.outline()));
            shown.chain(own).for_each(|key| world.tell(party, Input::Key(key)));
        }
    }
}

/// Whether a decision is as late as another.
fn reaches(now: Decision, before: Decision) -> bool {
    (now.revision, now.ended) >= (before.revision, before.ended)
}

impl Operators {
    fn add(&mut self, tally: &Tally) {
        tally.0.iter().for_each(|(what, count)| self.tally.add(what, *count));
    }

    /// A scenario whose nights come after those that are over, and whose parties arrive one by one.
    fn after(&mut self, mut scenario: Scenario, earlier: &[Night], is_later: bool) -> Scenario {
        let all = scenario.committee.all();
        scenario.nights.splice(..0, earlier.iter().map(over));
        for step in scenario.plots.iter_mut().flatten() {
            if let Step::Until(night, _)
            | Step::Cancel(night, _)
            | Step::Relent(night, _)
            | Step::Relented(night, _)
            | Step::Abandon(night, _)
            | Step::Forget(night, _)
            | Step::Resume(night, _) = step
            {
                *night += earlier.len();
            }
        }
        scenario.founding = is_later || scenario.seed % 8 == 4;
        // Those jobs forget all at the end of a world.
        scenario.decides = false;
        for party in all.iter().filter(|_| is_later) {
            let (own, late) = (set([party]), up_to(&mut self.dice, ms(10_000)));
            scenario.plots.push(vec![Step::Crash(own), Step::Wait(late), Step::Restart(own)]);
        }
        scenario
    }

    /// Runs an epoch to its end, and returns the next.
    fn hand_over(
        &mut self,
        world: &mut World,
        old: &Epoch,
        members: Vec<Identity>,
        given_up: &[String],
    ) -> Result<Epoch, Breach> {
        let (roster, next) = (old.members[0].roster.clone(), members[0].roster.clone());
        let mut signed: Option<EpochChange> = None;
        let at = self.dice.random_ratio(1, 3).then(|| self.dice.random_range(0..240));
        self.tally.add("changes with a time", at.is_some().into());
        let upgrade = next.upgrade().map(|step| UpgradeTerms {
            to: Manifest { release: step.to, ..Manifest::default() },
            need: roster.committee().quorum(),
            test_only: false,
        });
        let approved = Change { successor: next.id(), at: at.or(upgrade.map(|_| 240)), upgrade };
        let mut upgraders = Upgraders::default();
        let keys = upgrade.is_none().then(|| [0x40, 0x80].map(|salt| rehearsed(&members, salt)));
        let report = end_epoch(world, approved, &mut |world| {
            keys.iter().for_each(|keys| show_keys(world, &next, keys));
            upgraders.look(world, approved, &mut self.dice, &mut self.tally);
            self.check(world)?;
            self.decide(world);
            self.follow(world, &mut signed)?;
            // A closed epoch takes no vote to forget.
            let mut nights = given_up.iter().filter_map(|name| world.ledger().kept.named(name));
            Ok(nights.all(|night| night.readable().is_some())
                && self.given.values().all(|given| *given >= self.names || self.pace == 1))
        })?;
        self.add(&report.tally);
        self.follow(world, &mut signed)?;
        let change = signed.expect("the epoch has ended");
        if let Some(terms) = upgrade {
            let passed = world.ledger().test_run.as_ref().map_or(0, |run| run.passed().len());
            Promise::Agreement
                .require(change.manifest() == terms.to && passed >= terms.need, || {
                    "a release was chosen that too few had tested".into()
                })?;
            self.tally.count("upgrades");
        }
        let is_large = change.state_bytes as usize > PART_BYTES;
        self.tally.add("states of several parts", is_large.into());
        world.scenario.committee.all().iter().for_each(|party| self.switch(world, party));
        tempt(world, &change)?;

        let mut archives = std::mem::take(&mut self.archives);
        let disks = next.cards().iter().map(|card| archives.remove(&card.name).unwrap_or_default());
        let disks = Vec::from_iter(disks);
        let stays = |bank: &String| next.cards().iter().any(|card| card.name == *bank);
        self.logged.retain(|(bank, _), _| stays(bank));
        self.ended.retain(|(bank, _), _| stays(bank));
        let epoch = Epoch::after(world, members, disks, change);
        let is_sound = |coin| keys.as_ref().is_none_or(|keys| keys.contains(coin));
        let unsound = || "the epoch has left no sound key for the next log".into();
        Promise::Agreement.require(epoch.coin.as_ref().is_some_and(is_sound), unsound)?;
        Ok(epoch)
    }

    /// Has each honest bank that is still in this epoch give its next commands.
    fn decide(&mut self, world: &mut World) {
        for party in world.scenario.honest().iter() {
            let bank = bank(world, party);
            for _ in 0..self.pace {
                let given = self.given.entry(bank.clone()).or_default();
                // An idle log must end a run whose nights have stalled.
                let is_due = *given < self.names
                    || world.ledger().successor.is_some()
                    || self.dice.random_ratio(1, 50);
                if !is_due || self.archives.contains_key(&bank) {
                    break;
                }
                let name = format!("token-{}", *given % self.names);
                let subject = Subject::Token(format!("{name:_<0$}", self.name_bytes));
                // A number that is drawn afresh is as often an old job's as a new one's.
                let revision = Revision::new(self.dice.random_range(1..=2 + *given as u64 / 8));
                let grant = Value::Digest(Digest::of("tidewater 1 simulated token", given));
                let command = match self.dice.random_bool(0.5) && *given % self.names < 8 {
                    true => decisions::Command::Start(subject, revision.expect("not 0"), grant),
                    false => decisions::Command::End(subject),
                };
                match world.command(party, command.into()) {
                    Ok(Reply::Posted(subject, posted)) => {
                        *given += 1;
                        if posted.ended && world.keeps_disk(party) {
                            let revision = self.ended.entry((bank.clone(), subject)).or_default();
                            *revision = posted.revision.max(*revision);
                            self.tally.add(
                                "endings in a closed epoch",
                                world.ledger().is_closed().into(),
                            );
                        }
                    }
                    Err(tidewater_protocol::Refusal::Overruled(..)) => {
                        self.tally.count("old jobs refused")
                    }
                    Ok(_) | Err(_) => {}
                }
            }
        }
    }

    /// No ledger lowers a revision or undoes an ending, and no node that takes commands shows less than the last epoch had.
    fn check(&mut self, world: &mut World) -> Result<(), Breach> {
        // A liar's engine is its own business.
        self.ended.retain(|(whose, _), _| {
            world.scenario.corrupt.iter().all(|it| bank(world, it) != *whose)
        });
        self.logged.retain(|(whose, _), _| {
            world.scenario.corrupt.iter().all(|it| bank(world, it) != *whose)
        });
        let decisions = &world.ledger().decisions;
        for ((bank, subject), before) in &self.logged {
            let is_kept = decisions.get(bank, subject).is_some_and(|now| reaches(now, *before));
            Promise::Agreement
                .require(is_kept, || format!("the {subject} of {bank} is lower than {before:?}"))?;
        }
        for party in world.scenario.honest().iter() {
            let bank = bank(world, party);
            let tokens = decisions.of(&bank);
            let tokens = tokens.iter().filter(|(subject, _)| matches!(subject, Subject::Token(_)));
            self.logged.extend(tokens.map(|(subject, it)| ((bank.clone(), subject.clone()), it)));
            if !world.keeps_disk(party) {
                self.ended.retain(|(whose, _), _| *whose != bank);
            }
            let Some(status) = world.status(party).filter(|status| status.active) else { continue };
            let first = world.epoch.ledger.decisions.of(&bank);
            for (subject, before) in first.iter().filter(|(it, _)| matches!(it, Subject::Token(_)))
            {
                let is_kept =
                    status.decisions.logged(subject).is_some_and(|now| reaches(now, before));
                Promise::Agreement
                    .require(is_kept, || format!("party {party} has lost its {subject}"))?;
            }
        }
        Ok(())
    }

    /// Every ending that a node took is in the ledger, once that node has nothing left to do.
    fn check_endings(&self, world: &World) -> Result<(), Breach> {
        let present = Vec::from_iter(world.present().iter().map(|party| bank(world, party)));
        self.ended.iter().filter(|((bank, _), _)| present.contains(bank)).try_for_each(
            |((bank, subject), revision)| {
                let logged = world.ledger().decisions.get(bank, subject);
                let has_it = logged.is_some_and(|now| reaches(now, Decision::end(*revision)));
                Promise::Acceptance
                    .require(has_it, || format!("{bank} ended its {subject}, which is {logged:?}"))
            },
        )
    }

    /// Checks that every certificate is for the closed ledger's state, and lets parties follow one.
    fn follow(
        &mut self,
        world: &mut World,
        signed: &mut Option<EpochChange>,
    ) -> Result<(), Breach> {
        for party in world.scenario.committee.all().iter() {
            let has_own = match world.stage(party) {
                Some(HandoverPhase::Certified(own)) => {
                    let first = signed.get_or_insert_with(|| own.statement.clone());
                    let is_same = first.digest() == own.statement.digest();
                    Promise::Agreement.require(is_same, || "an epoch has two ends".into())?;
                    true
                }
                _ => false,
            };
            if signed.is_some() && self.dice.random_ratio(if has_own { 2 } else { 1 }, 3) {
                self.switch(world, party);
            }
        }
        signed.as_ref().map_or(Ok(()), |change| check_closed(world, change))
    }

    /// Copies a party's archive, unless it has switched already.
    fn switch(&mut self, world: &mut World, party: Party) {
        let bank = bank(world, party);
        if self.archives.contains_key(&bank) {
            return;
        }
        let mut archive = archive_of(world, party);
        let own = world.identity(party).roster.id();
        let has_state =
            tidewater_protocol::membership::STATES.keys(&mut archive).iter().any(|it| it.0 == own);
        self.tally.add("switches without the state", (!has_state).into());
        self.archives.insert(bank, archive);
    }
}

/// What outlives the epoch on a party's disk.
pub(crate) fn archive_of(world: &World, party: Party) -> MemoryDisk {
    let mut old = world.nodes[party].disks[Machine::Engine as usize].clone();
    old.crash();
    let mut archive = MemoryDisk::default();
    let lasts = |key: &String| archive::holds(key) || key.starts_with(kept::store::PREFIX);
    for key in old.keys("").into_iter().filter(lasts) {
        archive.put(&key, old.get(&key).expect("it is listed"));
    }
    archive.commit().expect("memory does not fail");
    archive
}

/// From its first certificate on, an epoch has no session, and its lasting state is the signed one.
fn check_closed(world: &World, change: &EpochChange) -> Result<(), Breach> {
    let state = world.ledger().lasting().map(|state| Lasting::digest_of(&state.encode()));
    Promise::Agreement.require(state == Some(change.state), || "two epochs serve".into())
}

/// Has every party that is left in an ended epoch approve a night and end a token there.
fn tempt(world: &mut World, change: &EpochChange) -> Result<(), Breach> {
    let night = world.scenario.proposal(world.scenario.nights.len() - 1);
    let night = Proposal { name: "too late".into(), cutoff: Cutoff::Manual, ..night };
    let ending = (Subject::Token("too late".into()), Decision::end(Revision::FIRST));
    for party in world.scenario.committee.all().iter() {
        drop(world.command(party, Command::Approve(night.clone(), Revision::FIRST)));
        // A liar does not ask whether the ledger still takes decisions.
        world.cast(party, &decisions::Vote::Decide(ending.0.clone(), ending.1).into());
    }
    world.play([Step::Wait(ms(20_000))])?;
    check_closed(world, change)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Program;
    use tidewater_protocol::{LotId, Motion, SessionId, Vote, preprocessing::Motion::Confess};

    /// Runs a night until a liar has had a lot burnt, and returns the seeds that its honest dealers publish.
    fn burn(world: &mut World) -> BTreeMap<(SessionId, LotId, Party), [u8; 32]> {
        world.run_until(|world| world.tally().of("burnt lots") > 0).unwrap();
        world.play([Step::Wait(ms(5000))]).unwrap();
        let honest = world
            .commits()
            .iter()
            .flatten()
            .filter(|(by, _)| world.scenario.honest().contains(*by));
        let seed = |(dealer, vote): &(Party, bytes::Bytes)| match Vote::decode(vote)? {
            Vote::In(night, Motion::Preprocessing(Confess(lot, seed))) => {
                Some(((night, lot, *dealer), seed))
            }
            _ => None,
        };
        honest.filter_map(seed).collect()
    }

    #[test]
    fn a_mask_that_hid_another_value_in_an_earlier_epoch_is_caught() {
        use tidewater_algebra::ring::Column;
        let mut scenario = Scenario::calm(4, 1, &[Program { lanes: 3, ..Program::default() }]);
        scenario.nights[0].kept.seconds = Some(1000);
        let mut world = World::new(scenario.clone());
        world.finish().unwrap();
        let mut z = world.checkers.kept.opened.values().next().unwrap()[0].clone();
        z.add(&Column::from_i128s(z.modulus(), &vec![1; z.len()]));
        let kept =
            Epoch::first(4).kept.crossing(&scenario, vec![vec![z]]).crossing(&scenario, Vec::new());
        let mut again = World::starting(scenario, Epoch { kept, ..Epoch::first(4) }.into());
        assert_eq!(again.finish().unwrap_err().promise, Promise::Privacy);
    }

    #[test]
    fn a_night_that_an_upgrade_drops_reopens_without_the_seeds_that_an_audit_published() {
        let mut scenario =
            Scenario::calm(7, 1, &[Program { lanes: 600, products: true, ..Program::default() }]);
        let (liars, night) = (set(5..7), &mut scenario.nights[0]);
        night.cutoff = Cutoff::At(600);
        night.banks.iter_mut().for_each(|bank| bank.books[0].0 = ms(500_000));
        (scenario.corrupt, scenario.weather.quick) = (liars, liars);
        scenario.lies =
            liars.iter().map(|liar| (liar, tidewater_lies::How::ThinSpoiling)).collect();
        scenario.plots.push(vec![Step::Lie(liars)]);
        let first = Arc::new(Epoch::first(7));
        let mut world = World::starting(scenario.clone(), first.clone());
        let published = burn(&mut world);

        let members = successors(&first.members, false, true);
        let upgrade = Some(UpgradeTerms { to: Manifest::default(), need: 5, test_only: false });
        let change = Change { successor: members[0].roster.id(), at: Some(0), upgrade };
        let (mut upgraders, mut dice) = (Upgraders::default(), Dice::seed_from_u64(0));
        let end = loop {
            upgraders.look(&mut world, change, &mut dice, &mut Tally::default());
            world.operate(change, set(0..7)).unwrap();
            if let Some(HandoverPhase::Certified(signed)) = world.stage(0) {
                break signed.statement;
            }
        };
        let ledger = Ledger::starting_from(&members[0].roster, world.ledger().lasting().unwrap());
        let (old, disks) =
            (first.members[0].roster.clone(), (0..7).map(|it| archive_of(&world, it)).collect());
        let next = Epoch {
            members,
            disks,
            ledger,
            liars: [(old.id(), liars)].into(),
            past: vec![(old, end)],
            ..Epoch::first(7)
        };
        let again =
            burn(&mut World::starting(Scenario { founding: true, ..scenario }, next.into()));
        assert!(again.keys().any(|ids| published.contains_key(ids)), "no lot has the same ids");
        assert!(again.values().all(|seed| published.values().all(|old| old != seed)));
    }
}
