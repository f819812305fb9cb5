//! The engine's thread.

use super::{
    chores::ChoreThreads,
    disk::EngineDisk,
    gauge::LinkReadings,
    memory::Thrift,
    outbox::TurnOutbox,
    pace::{Spacing, backlog},
    space::SpaceReadings,
    throttle::MessageThrottle,
};
use crate::{
    Error, archive,
    hooks::Hooks,
    hub::{Hub, unix_ms},
    logs,
    schedule::{self, OrderFeed},
    service::{Answer, EngineWork as Work, Query, Service},
};
use std::{
    sync::{Arc, mpsc::Receiver},
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError, Identity, fresh_entropy};
use tidewater_net::Permit;
use tidewater_protocol::{
    Clock, Command, Conduct, Effects, Engine, Input, Message, Refusal, Reply, SessionStatus,
};
use tidewater_store::{Durable, WriteBehind};

/// The status is published at most this often, since a busy engine takes thousands of turns a second.
const THROTTLE: Duration = Duration::from_millis(50);
/// A status lists every session, however many are parked. This keeps its share of the thread from growing with them.
const THROTTLE_PER_SESSION: Duration = Duration::from_micros(50);
/// An idle engine still takes a turn this often, to age its status and to notice a clock that jumps.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// How often the disk is measured, so that the budget follows it with no command.
const MEASURING: Duration = Duration::from_secs(10);

/// The engine with its disk and clock.
pub(crate) struct EngineSeat {
    conduct: Box<dyn Conduct + Send>,
    disk: EngineDisk<WriteBehind>,
    start: Instant,
    gauge: LinkReadings,
    space: SpaceReadings,
    outbox: TurnOutbox,
    throttle: MessageThrottle<(Input, Option<Permit>)>,
}

/// What a batch holds back until its turn is committed.
#[derive(Default)]
struct FedBatch {
    /// Whether a command may lead to stock or a book being dealt.
    brings_transfers: bool,
    inputs: usize,
    replies: Vec<(Answer, Result<Reply, Refusal>)>,
    queries: Vec<Query>,
}

impl EngineSeat {
    pub(super) fn new(
        identity: &Identity,
        mut disk: EngineDisk<WriteBehind>,
        hub: &Hub,
        hooks: &mut Hooks,
    ) -> Self {
        let (limits, policy) = (hooks.limits.clone(), hub.config.policy.clone());
        let mut engine =
            Engine::within(hub.headroom(), identity.clone(), limits, fresh_entropy(), &mut disk);
        engine.deal_books_only_if(move |job| policy.objection_to(job).is_none());
        let conduct = match &mut hooks.conduct {
            Some(wrap) => wrap(engine, identity),
            None => Box::new(engine),
        };
        Self {
            conduct,
            disk,
            start: Instant::now(),
            gauge: LinkReadings::default(),
            space: SpaceReadings::default(),
            outbox: TurnOutbox::new(identity.committee()),
            throttle: MessageThrottle::new(identity.committee().n),
        }
    }

    fn clock(&self) -> Clock {
        Clock { now: self.start.elapsed(), unix: tidewater_clock::unix() }
    }

    /// Feeds the engine a batch. Returns nothing if the batch says to stop.
    fn feed(&mut self, works: impl Iterator<Item = Work>) -> Option<FedBatch> {
        let mut held = FedBatch::default();
        for (input, _permit) in self.throttle.release(self.start.elapsed()) {
            self.handle(&mut held, input);
        }
        for work in works {
            let clock = self.clock();
            match work {
                Work::Input(input, permit) => {
                    let admitted = self.admit(clock.now, input, permit);
                    if let Some((input, _permit)) = admitted {
                        self.handle(&mut held, input);
                    }
                }
                Work::Log(event) => self.handle(&mut held, Input::Log(event)),
                Work::Command(command, rider, answer) => {
                    held.brings_transfers |= matches!(
                        command,
                        Command::Approve(..) | Command::ApproveByOrder(..) | Command::Submit { .. }
                    );
                    let reply = self.conduct.command(clock, &mut self.disk, command);
                    if let Ok(reply) = &reply {
                        rider(reply, self.conduct.engine(), &mut self.disk);
                    }
                    held.replies.push((answer, reply));
                }
                Work::Query(query) => held.queries.push(query),
                Work::Stop => return None,
            }
        }
        Some(held)
    }

    fn admit(
        &mut self,
        now: Duration,
        input: Input,
        permit: Option<Permit>,
    ) -> Option<(Input, Option<Permit>)> {
        match input {
            Input::Message { from, ref bytes } => {
                return self.throttle.admit(now, from, Message::weight(bytes), (input, permit));
            }
            Input::LinkDown(peer) => self.throttle.link_ended(peer),
            _ => {}
        }
        Some((input, permit))
    }

    fn handle(&mut self, held: &mut FedBatch, input: Input) {
        let clock = self.clock();
        self.conduct.handle(clock, &mut self.disk, input);
        held.inputs += 1;
    }

    fn turn(&mut self, hub: &Hub, service: &Service) -> Effects {
        self.gauge.read(service);
        let writes = self.disk.writes();
        self.gauge.links.vacancy = self.space.read(hub, &service.identity.roster, writes);
        self.outbox.add_to(&mut self.gauge.links);
        let clock = self.clock();
        self.conduct.turn(clock, &mut self.disk, &self.gauge.links)
    }

    /// Makes new results durable and shows them at once, ahead of the rest of the turn's commit.
    /// Says whether there were any.
    fn deliver(&mut self, hub: &Hub) -> Result<bool, DiskError> {
        let listing = self.conduct.engine().listing();
        let known = hub.view().results.len();
        if listing.len() == known {
            return Ok(false);
        }
        self.disk.commit_new_entries()?;
        let now = unix_ms();
        let new = (known..listing.len()).map(|at| archive::summary(at as u64, &listing[at], now));
        let new: Vec<_> = new.collect();
        hub.update(|view| Arc::make_mut(&mut view.results).extend_from_slice(&new));
        hub.archive.note_delivery_times(&new)?;
        Ok(true)
    }

    /// Takes the state, which has all inputs until `as_of`. The result publishes it, once that state is durable.
    fn status(
        &self,
        hub: Arc<Hub>,
        service: Arc<Service>,
        as_of: Instant,
    ) -> impl FnOnce() + use<> {
        let engine = self.conduct.engine();
        let mut status = engine.status(self.clock());
        let plan =
            |name: &String| Some((name.clone(), engine.approved(name).zip(engine.plan(name))?));
        let crate::hub::NodeView { engine: before, plans, .. } = hub.view();
        let is_alike = |(old, new): (&SessionStatus, &SessionStatus)| {
            (old.proposal, old.approved) == (new.proposal, new.approved)
                && (new.approved || new.parked)
                // Terms that were damaged get their plan only once they have come again.
                && (!new.approved || plans.contains_key(&new.name))
        };
        let are_alike = before.sessions.len() == status.sessions.len()
            && before.sessions.iter().zip(&status.sessions).all(is_alike);
        let plans = if are_alike {
            plans
        } else {
            Arc::new(status.sessions.iter().filter_map(|session| plan(&session.name)).collect())
        };
        move || {
            logs::changes(&service.identity.roster, &hub.view().engine, &status);
            hub.update(|view| {
                if status.active {
                    view.confirmed = Some(status.decisions.clone());
                }
                // The ledger in service is then one that this engine will never see.
                if view.release.needed.is_some() {
                    (status.active, status.caught_up) = (false, false);
                }
                view.engine = status.into();
                view.published = Some(as_of);
                view.plans = plans;
            });
        }
    }
}

/// Runs the engine until it is stopped, it halts, or its disk fails.
///
/// All that a batch produces goes to the disk's thread with its commit, so the next batch is
/// computed while this one is synced.
pub(super) fn drive(
    hub: &Arc<Hub>,
    service: &Arc<Service>,
    mut seat: EngineSeat,
    inbox: &Receiver<Work>,
) -> Result<EngineSeat, Error> {
    let mut chores = ChoreThreads::default();
    let mut due = Duration::ZERO;
    let mut published = None;
    let mut thrift = Thrift::new();
    let mut spacing = Spacing::default();
    let mut nights = [0; 2];
    let (mut measured, mut host_disk) = (Instant::now(), None);
    let mut has_begun = false;
    let mut orders = OrderFeed::default();
    loop {
        if measured.elapsed() >= MEASURING {
            measured = Instant::now();
            let resources = hub.resources(&service.identity.roster);
            // Each new offer is a vote, and free space changes all the time.
            let offered = hub.view().engine.disk_offered.unwrap_or(0);
            let has_moved =
                |now: Option<u64>, from: u64| now.is_some_and(|it| it.abs_diff(from) > from / 64);
            // Other banks' shares follow the host's disk, even while `disk_mib` fixes the offer.
            let is_capped = resources.disk < resources.host_disk;
            if has_moved(resources.disk, offered)
                || is_capped && has_moved(resources.host_disk, host_disk.unwrap_or(0))
            {
                host_disk = resources.host_disk;
                service.tell(Input::Resources(resources));
            }
        }
        spacing.wait(due.saturating_sub(seat.start.elapsed()));
        let until = seat.throttle.due().map_or(due, |parked| parked.min(due));
        let works = backlog(inbox, until.saturating_sub(seat.start.elapsed()));
        let began = Instant::now();
        let news = orders.news(hub).map(|input| Work::Input(input, None));
        let Some(held) = seat.feed(news.into_iter().chain(works)) else {
            seat.disk.drain()?;
            return Ok(seat);
        };
        let engine = seat.conduct.engine();
        if !engine.awaits_first_state() && !std::mem::replace(&mut has_begun, true) {
            service.tell_log(crate::service::LogWork::Begin(engine.coin().cloned()));
        }
        // A night makes stock whether this bank has approved it or not.
        let ledger = seat.conduct.engine().ledger();
        let before =
            std::mem::replace(&mut nights, [ledger.approvals.len(), ledger.sessions.len()]);
        if held.brings_transfers || nights[0] > before[0] || nights[1] > before[1] {
            service.network.expect_transfers();
        }
        let mut when_durable: Vec<Durable> = Vec::new();
        // A query alone takes no turn, or a long poll would keep waking itself.
        if held.inputs > 0 || !held.replies.is_empty() || seat.start.elapsed() >= due {
            let fed = Instant::now();
            let mut effects = seat.turn(hub, service);
            if let Some(halt) = effects.halt {
                // A failed disk reads as empty, so it is then the cause.
                return Err(seat.disk.failure().map_or(halt.into(), Error::from));
            }
            spacing.note(fed.elapsed());
            effects.chores.drain(..).try_for_each(|chore| chores.begin(hub, service, chore))?;
            for approval in effects.ordered.drain(..) {
                service.network.expect_transfers();
                let hub = hub.clone();
                when_durable.push(Box::new(move || schedule::audit(&hub, approval)));
            }
            let delivered = seat.deliver(hub)?;
            let wake = effects.wake;
            when_durable.push(Box::new(seat.outbox.hold(service.clone(), effects)));

            let now = seat.start.elapsed();
            let allowed =
                published.map_or(now, |at| at + THROTTLE + THROTTLE_PER_SESSION * nights[1] as u32);
            // A client must see its own command in the status that it asks for next.
            let next = if now >= allowed || delivered || !held.replies.is_empty() {
                when_durable.push(Box::new(seat.status(hub.clone(), service.clone(), began)));
                published = Some(now);
                now + HEARTBEAT
            } else {
                allowed
            };
            due = wake.map_or(next, |wake| wake.min(next));
        }
        for (answer, reply) in held.replies {
            when_durable.push(Box::new(move || drop(answer.send(reply))));
        }
        for query in held.queries {
            when_durable.push(query(seat.conduct.engine(), &mut seat.disk));
        }
        let release = Box::new(move || when_durable.into_iter().for_each(|step| step()));
        service.engine_meter.commit(began, || seat.disk.commit_then(release))?;
        thrift.follow(seat.conduct.engine().ledger().sessions.len());
    }
}
