//! How the rest of the node reaches the threads that serve a roster.

mod receipts;
mod views;

pub(crate) use receipts::Receipts;
pub(crate) use views::{CandidateView, LogView, TurnMeter};

use crate::{
    api::{Code, Problem},
    authorization,
    spool::Spool,
};
use std::sync::{Arc, Mutex, mpsc};
use tidewater_base::{Disk, Identity, Party};
use tidewater_net::{Network, Permit};
use tidewater_protocol::{
    Command, Engine, Input, Refusal, Reply, TOLERATED_SKEW_MS, archive::Place, series,
};
use tidewater_store::Durable;
use tokio::sync::oneshot;

pub(crate) type Answer = oneshot::Sender<Result<Reply, Refusal>>;
/// Reads the engine, and returns what answers once all that it may have read is durable.
pub(crate) type Query = Box<dyn FnOnce(&Engine, &mut dyn Disk) -> Durable + Send>;
/// Runs once the engine has taken a command, and before any of that is committed.
pub(crate) type Rider = Box<dyn FnOnce(&Reply, &Engine, &mut dyn Disk) + Send>;

/// What the engine's thread is asked to do.
pub(crate) enum EngineWork {
    Input(Input, Option<Permit>),
    Log(tidewater_log::Event),
    Command(Command, Rider, Answer),
    Query(Query),
    Stop,
}

/// What the log's thread is asked to do.
pub(crate) enum LogWork {
    /// The epoch's first state is here, with this key for the coin or with none.
    Begin(Option<tidewater_log::coin::Dealt>),
    Input(tidewater_log::Input, Option<Permit>),
    Stop,
}

/// A handle on a running roster.
pub(crate) struct Service {
    pub identity: Identity,
    /// Whether this roster has handed over to one that the bank is not in.
    pub has_left: bool,
    /// The address dialled for each member.
    pub addresses: Vec<String>,
    pub network: Network,
    pub spool: Arc<Spool>,
    pub receipts: Receipts,
    pub engine_meter: TurnMeter,
    pub log_meter: TurnMeter,
    log_view: Mutex<LogView>,
    // The network's permits bound what peers put in these queues, the log pauses for a slow engine,
    // and the engine casts no vote twice while it is unordered.
    engine: mpsc::Sender<EngineWork>,
    log: mpsc::Sender<LogWork>,
}

impl Service {
    pub fn new(
        identity: Identity,
        has_left: bool,
        addresses: Vec<String>,
        network: Network,
        spool: Arc<Spool>,
        engine: mpsc::Sender<EngineWork>,
        log: mpsc::Sender<LogWork>,
    ) -> Self {
        Self {
            identity,
            has_left,
            addresses,
            network,
            spool,
            receipts: Receipts::default(),
            engine_meter: TurnMeter::default(),
            log_meter: TurnMeter::default(),
            log_view: Mutex::default(),
            engine,
            log,
        }
    }

    /// This bank's name.
    pub fn bank(&self) -> &str {
        &self.identity.roster.cards()[self.identity.me].name
    }

    /// The members' names.
    pub fn banks(&self) -> Vec<String> {
        self.identity.roster.cards().iter().map(|card| card.name.clone()).collect()
    }

    /// Refuses what only a member can do or know.
    pub fn check_membership(&self) -> Result<(), Problem> {
        let left = "this bank has left the roster, so its node only serves the results that it has";
        if self.has_left { Err(Problem::new(Code::Conflict, left)) } else { Ok(()) }
    }

    /// Tells the engine something that needs no answer.
    pub fn tell(&self, input: Input) {
        self.tell_engine(EngineWork::Input(input, None));
    }

    /// Gives the engine a command. The answer comes once its effect is on disk.
    pub async fn command(&self, command: Command) -> Result<Reply, Problem> {
        self.command_with(command, Box::new(|_, _, _| ())).await
    }

    /// The same, with work that is saved in the same commit.
    pub async fn command_with(&self, command: Command, rider: Rider) -> Result<Reply, Problem> {
        self.check_membership()?;
        // Fetching a document and an echo change nothing, and are needed to show a change to a second person.
        let is_change = !matches!(
            command,
            Command::Series(
                series::Command::Seek(_) | series::Command::Cast(_, series::Vote::Echo(_))
            )
        );
        if is_change {
            authorization::exercise().await?;
        }
        let ((answer, answered), is_ending) = (oneshot::channel(), command.ending().is_some());
        self.tell_engine(EngineWork::Command(command, rider, answer));
        let answer =
            answered.await.inspect_err(|_| authorization::note(authorization::UNCONFIRMED));
        if is_ending && matches!(answer, Ok(Err(Refusal::CatchingUp))) {
            authorization::note("it is saved until the node has caught up");
        }
        let reply = answer.map_err(|_| Problem::interrupted())??;
        match reply {
            Reply::Posted(..) => {
                authorization::note("it is saved, and the ledger has not answered")
            }
            _ if is_change => authorization::note(authorization::EFFECTIVE),
            _ => {}
        }
        Ok(reply)
    }

    /// How far each linked peer's clock is ahead of this node's.
    pub fn clock_skews_ms(&self) -> Vec<i64> {
        self.network.peers().into_iter().filter_map(|peer| peer.clock_skew_ms()).collect()
    }

    /// Whether t+1 peers' clocks, and so an honest one, agree with this node's.
    pub fn clock_agrees(&self) -> bool {
        let skews = self.clock_skews_ms().into_iter();
        let agreeing = skews.filter(|skew| skew.unsigned_abs() <= TOLERATED_SKEW_MS).count();
        agreeing > self.identity.committee().t()
    }

    /// This bank's card.
    pub fn card(&self) -> &tidewater_base::Card {
        &self.identity.roster.cards()[self.identity.me]
    }

    /// Has the engine fetch a damaged result again.
    pub fn mend(&self, session: &str, place: Place) {
        tracing::warn!(session, "a result is damaged on this disk, and is being fetched again");
        self.tell_engine(EngineWork::Input(Input::Damaged(place), None));
    }

    /// Reads the engine between two turns. The answer comes once that state is on disk.
    pub async fn query<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Engine, &mut dyn Disk) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (answer, answered) = oneshot::channel();
        self.tell_engine(EngineWork::Query(Box::new(move |engine, disk| {
            let value = read(engine, disk);
            Box::new(move || drop(answer.send(value)))
        })));
        answered.await.map_err(|_| Problem::interrupted())
    }

    pub fn log_view(&self) -> std::sync::MutexGuard<'_, LogView> {
        self.log_view.lock().expect("the view's lock is not poisoned")
    }

    // A thread that has ended has also ended the node, so work for it may be dropped.
    pub fn tell_engine(&self, work: EngineWork) {
        drop(self.engine.send(work));
    }

    pub fn tell_log(&self, work: LogWork) {
        drop(self.log.send(work));
    }
}

pub(crate) fn names(service: &Service, parties: impl Iterator<Item = Party>) -> Vec<String> {
    let cards = service.identity.roster.cards();
    parties.filter_map(|party| Some(cards.get(party)?.name.clone())).collect()
}
