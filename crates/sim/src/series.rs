//! A series under the banks' standing orders, through a change of roster. It may have a lying publisher, lying
//! banks and lost disks.
//!
//! A night is cancelled once every honest bank has joined it. The last of the first roster may be left open instead,
//! and must then open again under the second.

use crate::{
    Breach, Dice, Loss, Mix, Program, Promise, Report, Scenario, Step, Traffic, World,
    check::series::Auditor,
    epochs::{Epoch, archive_of, successors},
    ms,
    network::up_to,
    orders::{self, CUTOFF_HOUR, PREFIX, night as name},
    plot::Plot,
    set,
};
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};
use tidewater_base::{Digest, Party, Revision, Secrets};
use tidewater_program::{
    Job,
    library::{self, Disclosure},
};
use tidewater_protocol::{
    Command, Ledger,
    decisions::{Decision, Subject, Value},
    membership::Change,
    orders::StandingOrder,
    series::{self, *},
};

pub(crate) const PERCENT: usize = 10;
/// What a night may take to open, and an honest publication to come into force.
const PATIENCE: Duration = ms(900_000);

/// How a run goes.
#[derive(Clone, Copy, Debug)]
pub struct Story {
    /// How many nights there are under each of the two rosters.
    pub nights: usize,
    /// Whether it has a publisher. Otherwise the tables are part of its terms.
    pub has_publisher: bool,
    /// Whether the last night of the first roster is open at the switch.
    pub carries: bool,
    /// Whether the publisher publishes every second, while t honest members are a minute behind.
    pub floods: bool,
    /// Whether it may add cells.
    pub adds_cells: bool,
}

/// Each cell's group and limit.
type Rows = BTreeMap<u32, (u32, i128)>;

struct Run {
    story: Story,
    dice: Dice,
    key: Secrets,
    terms: StandingTerms,
    order: Arc<StandingOrder>,
    /// The faults of the first night, in place of those that it would draw.
    faults: Vec<Vec<Step>>,
    revision: u64,
    /// All tables that anybody has made, by their digests.
    tables: BTreeMap<Digest, Rows>,
    /// The day that comes next, and when it does at each bank that it has yet to come to.
    dawn: (usize, BTreeMap<Party, Duration>),
    auditor: Auditor,
}

/// The run that a seed draws.
pub fn drawn(seed: u64, sizes: RangeInclusive<usize>) -> Result<Report, Breach> {
    let Scenario { committee, corrupt, weather, .. } = Scenario::draw(seed, Mix::All, sizes);
    let scenario =
        Scenario { corrupt, weather, ..Scenario::calm(committee.n, seed, &[Program::default()]) };
    let (floods, adds_cells) = (seed.is_multiple_of(3), seed % 4 != 1);
    run(scenario, Story { nights: 3, has_publisher: true, carries: false, floods, adds_cells })
}

/// The run that a seed draws with the liars and the faults of a mix, as far as those need no night with books.
pub fn under_faults(seed: u64, mix: Mix, sizes: RangeInclusive<usize>) -> Result<Report, Breach> {
    let Scenario { committee, corrupt, lies, weather, plots, .. } =
        Scenario::draw(seed, mix, sizes);
    let mut dice = Dice::seed_from_u64(seed);
    let mut adapt = |step| match step {
        Step::Until(..) => Some(Step::Wait(up_to(&mut dice, ms(30_000)))),
        Step::Wait(_)
        | Step::Lie(_)
        | Step::Crash(_)
        | Step::CrashInWrite(..)
        | Step::Restart(_)
        | Step::Backup(_)
        | Step::Lose(..)
        | Step::Joined(_)
        | Step::CaughtUp(_)
        | Step::Recovery(_)
        | Step::Starve(..)
        | Step::Deafen(..)
        | Step::Gag(..)
        | Step::Feed(_)
        | Step::Silence(_)
        | Step::Throttle(..)
        | Step::Reset(_) => Some(step),
        _ => None,
    };
    let plots = plots.into_iter().map(|plot| plot.into_iter().filter_map(&mut adapt).collect());
    let calm = Scenario::calm(committee.n, seed, &[Program::default()]);
    let scenario = Scenario { corrupt, lies, weather, plots: plots.collect(), ..calm };
    let (has_publisher, carries) = (dice.random(), dice.random_ratio(3, 4));
    run(scenario, Story { nights: 2, has_publisher, carries, floods: false, adds_cells: true })
}

/// Runs a story with this scenario's banks, liars and weather. Its plots begin with the first night.
pub fn run(mut scenario: Scenario, story: Story) -> Result<Report, Breach> {
    scenario.nights[0].banks.fill(Default::default());
    let key = Secrets::from_seed([5; 32]);
    let publishing = Publishing {
        name: "secretariat".into(),
        key: Some(key.public_key()),
        allow: ["limits".into()]
            .into_iter()
            .chain(story.adds_cells.then(|| "cells".into()))
            .collect(),
        max_change_percent: PERCENT as u32,
        max_holidays: 0,
    };
    let first = Rows::from_iter((0..20).map(|cell| (cell, (cell / 4, 100))));
    let (job, publishing) = match story.has_publisher {
        true => (split(&job_of(&first)).0, Some(publishing)),
        false => (job_of(&first), None),
    };
    let terms = StandingTerms { prefix: PREFIX.into(), job: job.into(), cold: false, publishing };
    let (order, faults) = (orders::daily(&terms, 0), std::mem::take(&mut scenario.plots));
    let (dice, (tables, dawn, auditor)) = (Dice::seed_from_u64(scenario.seed), Default::default());
    let mut run =
        Run { story, dice, key, terms, order, faults, revision: 0, tables, dawn, auditor };
    let first = run.remember(first).digest();

    let mut world = World::new(scenario.clone());
    run.epoch(&mut world, first, 0)?;
    scenario.founding = true;
    // The same banks lie, and each has moved up one place.
    let n = scenario.committee.n;
    scenario.corrupt = set(scenario.corrupt.iter().map(|liar| (liar + n - 1) % n));
    scenario.lies.iter_mut().for_each(|(liar, _)| *liar = (*liar + n - 1) % n);
    run.auditor.seen.clear();
    run.count_losses(&world);
    let mut world = World::starting(scenario, hand_over(&mut world)?.into());
    run.epoch(&mut world, first, story.nights)?;
    run.count_losses(&world);
    let (took, tally, trace) = (world.now(), run.auditor.tally, Digest::default());
    Ok(Report { took, after_faults: Duration::ZERO, turns: 0, writes: 0, trace, tally })
}

fn job_of(rows: &Rows) -> Job {
    let mut groups = Vec::new();
    let mut place = |group| {
        groups.extend((!groups.contains(&group)).then_some(group));
        groups.iter().position(|it| *it == group).expect("it is there") as u32
    };
    let (group_of, limits) = rows.values().map(|(group, limit)| (place(*group), *limit)).unzip();
    let cells = rows.keys().map(|it| format!("c{it}")).collect();
    let groups = groups.iter().map(|it| format!("g{it}")).collect();
    library::clearing(Disclosure::Alerts, cells, groups, group_of, limits)
}

/// Replaces the first member by a newcomer, whose disk is empty.
fn hand_over(world: &mut World) -> Result<Epoch, Breach> {
    let (all, members) =
        (world.scenario.committee.all(), successors(&world.epoch.members, true, false));
    let change = loop {
        world.operate(Change::to(members[0].roster.id(), None), all)?;
        if let Some(change) = world.certified_end() {
            break change;
        }
    };
    let disks =
        all.iter().skip(1).map(|party| archive_of(world, party)).chain([Default::default()]);
    Ok(Epoch {
        ledger: Ledger::starting_from(
            &members[0].roster,
            world.ledger().lasting().expect("it is closed"),
        ),
        disks: disks.collect(),
        members,
        past: vec![(world.identity(0).roster.clone(), change)],
        ..Epoch::first(all.len())
    })
}

fn series_of(world: &World) -> Arc<Series> {
    world.ledger().series.get(PREFIX).cloned().unwrap_or_default()
}

fn tell(world: &mut World, party: Party, command: impl Into<Command>) {
    // A node that is down or catching up is told again.
    drop(world.command(party, command.into()));
}

impl Run {
    fn remember(&mut self, rows: Rows) -> Document {
        let document = Document::of(&split(&job_of(&rows)).1);
        self.auditor.tables.insert(document.digest(), job_of(&rows));
        self.tables.insert(document.digest(), rows);
        document
    }

    /// Adds a world's lost disks to the tally.
    fn count_losses(&mut self, world: &World) {
        for what in ["empty disks", "old disks"] {
            self.auditor.tally.add(what, world.tally().of(what));
        }
    }

    /// One roster's nights. Before and after them the publisher behaves, and must get its way.
    fn epoch(&mut self, world: &mut World, first: Digest, from: usize) -> Result<(), Breach> {
        let Story { nights, has_publisher, carries, .. } = self.story;
        // A switch comes on the day of the last night before it.
        world.begin_day(from.saturating_sub(1));
        if from > 0 {
            let noon = orders::hour(from - 1, 12);
            world.scenario.committee.all().iter().for_each(|party| world.set_time(party, noon));
        }
        self.until(world, "no terms come into force", |_, world| {
            !world.ledger().series.is_empty()
        })?;
        if from == 0 && has_publisher {
            self.publish_honestly(world, first)?;
        }
        if from > 0 && carries {
            self.open(world, &name(from - 1))?;
            self.cancel(world, &name(from - 1))?;
            self.auditor.tally.count("nights that opened again");
        }
        for day in from..from + nights {
            let spread = ms(*[1000, 30_000].iter().choose(&mut self.dice).expect("a choice"));
            let dawn = |party| (party, world.now() + ms(10_000) + up_to(&mut self.dice, spread));
            self.dawn = (day, world.scenario.committee.all().iter().map(dawn).collect());
            self.plot(world);
            self.open(world, &name(day))?;
            if !(carries && day + 1 == nights) {
                self.cancel(world, &name(day))?;
            }
            self.auditor.tally.count("nights of a series");
        }
        if has_publisher {
            let reviewed = series_of(world).reviewed.as_ref().map_or(first, |it| it.tables);
            self.publish_honestly(world, reviewed)?;
        }
        let has_caught_up =
            |world: &World, party| world.status(party).is_some_and(|it| it.caught_up);
        self.until(world, "a member lacks tables", |_, it| {
            it.present().iter().all(|p| has_caught_up(it, p))
        })
    }

    /// Runs until a night has opened on the terms that the orders approve, and every honest bank has joined it.
    fn open(&mut self, world: &mut World, name: &str) -> Result<(), Breach> {
        self.until(world, "a night does not open", |run, world| {
            if run.story.has_publisher {
                run.misbehave(world);
            }
            world.ledger().names.contains(name)
        })?;
        let has_joined =
            |world: &World, party| world.status(party).is_some_and(|own| own.has_approved(name));
        self.until(world, "a bank does not join an open night", |run, world| {
            run.dawn.1.is_empty()
                && world.plots.is_empty()
                && world.present().iter().all(|party| has_joined(world, party))
        })?;
        let opened = world.ledger().session_named(name).map(|session| &session.terms.proposal);
        let why = || format!("{name} has opened on other terms than the orders'");
        Promise::Series.require(opened == self.auditor.proposals.get(name), why)
    }

    fn cancel(&mut self, world: &mut World, name: &str) -> Result<(), Breach> {
        self.until(world, "a night cannot be cancelled", |_, world| {
            for party in world.present().iter() {
                tell(world, party, Command::cancel(name.into()));
            }
            world.ledger().sessions.is_empty()
        })
    }

    /// Lets the orders act until `done`, which is asked every second.
    fn until(
        &mut self,
        world: &mut World,
        otherwise: &str,
        mut done: impl FnMut(&mut Self, &mut World) -> bool,
    ) -> Result<(), Breach> {
        let deadline = world.now() + PATIENCE;
        while !done(self, world) {
            Promise::Series.require(world.now() < deadline, || otherwise.into())?;
            let (day, now) = (self.dawn.0, world.now());
            for (party, _) in self.dawn.1.extract_if(.., |_, dawn| *dawn <= now) {
                world.set_time(party, orders::hour(day, CUTOFF_HOUR - 12));
            }
            world.present().iter().try_for_each(|party| self.operate(world, party))?;
            let end = world.now() + ms(1000);
            let mut verdict = Ok(());
            world.run_until(|world| {
                verdict = self.auditor.follow(world);
                verdict.is_err() || world.now() >= end
            })?;
            verdict?;
            self.auditor.follow_orders(world)?;
        }
        Ok(())
    }

    /// What an honest bank's operator does: it sets the order, and recovers it after a lost disk.
    fn operate(&mut self, world: &mut World, party: Party) -> Result<(), Breach> {
        let Some(status) = world.status(party).filter(|it| it.active) else { return Ok(()) };
        let version = status.series.all.get(PREFIX).and_then(|it| it.version.as_ref());
        let lacks = version
            .is_some_and(|it| Document::load(world.disk(party), it.reviewed.tables).is_none());
        Promise::Series.require(!(lacks && status.caught_up), || {
            format!("party {party} has caught up without its tables")
        })?;
        // So a newcomer, and a bank that has lost its disk, must get the terms from their peers.
        if status.caught_up {
            match status.decisions.latest(&self.order.subject()) {
                Some(_) => world.save_order(party, &self.order),
                None => _ = world.set_order(party, &self.order, 1),
            }
        }
        Ok(())
    }

    /// Draws a night's faults.
    fn plot(&mut self, world: &mut World) {
        if !self.faults.is_empty() {
            let since = world.now();
            let plots = self.faults.drain(..).map(|steps| Plot { steps: steps.into(), since });
            return world.plots.extend(plots);
        }
        let (honest, t) = (world.present(), world.scenario.committee.t());
        let party = honest.iter().choose(&mut self.dice).expect("a party");
        let (one, pause) = (set([party]), Step::Wait(up_to(&mut self.dice, ms(20_000))));
        let loss = if self.dice.random() { Loss::Empty } else { Loss::Old };
        let steps = if self.story.floods {
            let slow = set(honest.iter().choose_multiple(&mut self.dice, t));
            vec![Step::Starve(slow, Traffic::All), Step::Wait(ms(60_000)), Step::Feed(slow)]
        } else if world.nodes.len() - honest.len() < t {
            let lose = [
                Step::Crash(one),
                Step::Lose(party, loss),
                Step::Restart(one),
                Step::CaughtUp(party),
            ];
            [Step::Backup(party), pause].into_iter().chain(lose).collect()
        } else {
            vec![pause, Step::Crash(one), pause, Step::Restart(one)]
        };
        world.plots.push(Plot { steps: steps.into(), since: world.now() });
    }

    fn sign(&self, world: &World, revision: u64, tables: Digest) -> Signed {
        let revision = Revision::new(revision.max(1)).expect("it is small");
        let (publication, roster) =
            (Publication { revision, tables, holidays: [].into() }, world.identity(0).roster.id());
        Signed {
            signature: self.key.sign(publication.statement(roster, PREFIX)),
            publication,
            roster,
        }
    }

    /// A lying carrier keeps the tables to itself.
    fn carry(&mut self, world: &mut World, carrier: Party, signed: Signed) {
        let rows = self.tables.get(&signed.publication.tables).cloned();
        if let Some(rows) = rows.filter(|_| world.scenario.honest().contains(carrier)) {
            tell(world, carrier, series::Command::Keep(self.remember(rows)));
        } else {
            self.auditor.tally.count("tables withheld");
        }
        tell(world, carrier, series::Command::Cast(PREFIX.into(), Vote::Publish(signed)));
    }

    /// An honest node reviews only tables that it has.
    fn review(&mut self, world: &mut World, party: Party, publication: &Publication) {
        if world.scenario.honest().contains(party) {
            if Document::load(world.disk(party), publication.tables).is_none() {
                return tell(world, party, series::Command::Seek(publication.tables));
            }
            self.auditor.reviewed.insert(publication.digest());
        }
        tell(
            world,
            party,
            series::Command::Cast(
                PREFIX.into(),
                Vote::Review { terms: self.terms.id().digest, publication: publication.digest() },
            ),
        );
    }

    /// Publishes through the liars first, and then through anybody. Banks review it only if it needs that.
    fn publish_honestly(&mut self, world: &mut World, tables: Digest) -> Result<(), Breach> {
        self.revision += 1;
        let signed = self.sign(world, self.revision, tables);
        self.until(world, "a liar cannot post a publication", |run, world| {
            // One that lies in other ways too may never get a vote into the log.
            let is_willing = |liar: &Party| {
                world.status(*liar).is_some()
                    && world.scenario.lies.iter().all(|lie| lie.0 != *liar)
            };
            let liars = set((world.scenario.corrupt - world.silent).iter().filter(is_willing));
            liars.iter().for_each(|liar| run.carry(world, liar, signed.clone()));
            liars.is_empty() || series_of(world).newest() == Some(&signed.publication)
        })?;
        self.until(world, "a publication does not come into force", |run, world| {
            let party = world.present().iter().choose(&mut run.dice).expect("a party");
            run.carry(world, party, signed.clone());
            let is_refused = world.status(party).is_some_and(|it| !it.series.objections.is_empty());
            if is_refused || series_of(world).reviewed.is_none() {
                run.review(world, party, &signed.publication);
            }
            series_of(world).version.as_ref().is_some_and(|it| it.publication == signed.publication)
        })
    }

    /// One second of the publisher's and the liars' doings, and of honest banks' reviews.
    fn misbehave(&mut self, world: &mut World) {
        let (series, floods) = (series_of(world), self.story.floods);
        let anybody = self.dice.random_range(0..world.nodes.len());
        if floods || self.dice.random_ratio(1, 6) {
            let in_force = series.version.as_ref().expect("there is one").publication.tables;
            let base =
                series.last.as_ref().filter(|_| floods).map_or(in_force, |it| it.publication.1);
            let base = if floods && series.last.is_none() {
                series.reviewed.as_ref().map_or(base, |it| it.tables)
            } else {
                base
            };
            let mut rows = self.tables[&base].clone();
            for _ in 0..if floods { 1 } else { self.dice.random_range(1..4) } {
                let (cell, group) = (self.dice.random_range(0..24), self.dice.random_range(0..7));
                match self.dice.random_range(0..if floods { 1 } else { 4 }) {
                    0 | 1 => _ = rows.entry(cell).and_modify(|row| row.1 += 1),
                    2 => _ = rows.insert(cell, (group, 100)),
                    _ => _ = rows.remove(&cell),
                }
            }
            let tables = match self.dice.random_range(0..if floods { 1 } else { 12 }) {
                1 => Digest(self.dice.random()),
                2 => *self.tables.keys().choose(&mut self.dice).expect("the first are there"),
                _ => self.remember(rows).digest(),
            };
            // Now and then it signs one revision twice.
            self.revision += u64::from(self.dice.random_ratio(7, 8));
            self.carry(world, anybody, self.sign(world, self.revision, tables));
        }
        let Some(listed) = series.publications.iter().choose(&mut self.dice).filter(|_| !floods)
        else {
            return;
        };
        if self.dice.random_ratio(1, 8) {
            self.review(world, anybody, &listed.publication);
        }
        let tables = self.tables.keys().choose(&mut self.dice).copied();
        let (terms, revision) =
            (self.terms.id(), Revision::new(world.now().as_secs() + 2).expect("it is small"));
        let decide = |subject, value| {
            tidewater_protocol::Vote::decide(subject, Decision::start(revision, value))
        };
        let lie = match self.dice.random_range(0..12) {
            0 => tidewater_protocol::Vote::Series(
                PREFIX.into(),
                Vote::Review { terms: terms.digest, publication: listed.publication.digest() },
            ),
            1 => decide(
                Subject::Order(PREFIX.into()),
                Value::Order(Order { terms, tables, ..Order::default() }),
            ),
            2 => decide(
                Subject::Due(name(self.dice.random_range(0..9))),
                Value::Digest(terms.digest),
            ),
            _ => return,
        };
        world.scenario.corrupt.iter().for_each(|liar| world.cast(liar, &lie));
    }
}
