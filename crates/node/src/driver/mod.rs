//! One roster's network, log and engine, running.
//!
//! The log and the engine each have a thread and a disk. Both loops drain a batch of inputs, take a
//! turn, commit, and only then release what the turn produced. So nothing is sent, and no request
//! is answered, on the strength of state that a power loss could undo. The engine's commits are
//! large, so a third thread makes them and releases each turn, while the engine takes the next.
//!
//! Turns are released in order, also those that wrote nothing. The engine waits only while 128 MiB
//! are not yet synced. After a failed commit no later turn is released.

mod candidate;
mod chores;
mod disk;
mod engine;
mod gauge;
mod host;
mod library;
mod log;
mod memory;
mod outbox;
mod pace;
mod past;
mod space;
mod thread;
mod throttle;

pub(crate) use self::{
    candidate::CandidateRoster,
    engine::EngineSeat,
    host::{Host, member, port_settings},
    library::{Call, start_library},
};

use crate::{
    Error,
    handover::notice::{RosterEar, is_notice},
    hub::Hub,
    service::{EngineWork, LogWork, Service},
    spool::Spool,
};
use std::{
    sync::{Arc, mpsc},
    thread::JoinHandle,
};
use thread::spawn;
use tidewater_base::{Disk, Identity, PartySet};
use tidewater_net::{Event, Lane};
use tidewater_protocol::Input;
use tidewater_store::WriteBehind;
use tokio::runtime::Handle;

/// What a bank is to a roster.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Member,
    /// The bank has left, and these parties give it nothing. No log runs, so the engine only
    /// fetches its last results.
    Left(PartySet),
}

/// A service with its threads.
pub(crate) struct RunningRoster {
    pub service: Arc<Service>,
    engine: JoinHandle<Option<EngineSeat>>,
    log: Option<JoinHandle<Option<()>>>,
}

impl RunningRoster {
    /// Opens the roster's store, joins its network and starts both threads.
    pub fn start(
        hub: &Arc<Hub>,
        host: &mut Host,
        identity: Identity,
        part: Part,
        ear: RosterEar,
    ) -> Result<Self, Error> {
        let roster = identity.roster.id();
        let store = host.store(&hub.folder, &identity)?;
        let mut engine_disk = store.disk("engine");
        let mut log_disk = store.disk("log");
        // A disk that did not open says so at its first commit.
        engine_disk.commit().and(log_disk.commit())?;
        let compute = rayon::ThreadPoolBuilder::new()
            .num_threads(host.config.compute_threads)
            .thread_name(|index| format!("compute-{index}"))
            .build()
            .map_err(Error::start)?;
        let engine_disk =
            disk::EngineDisk::new(WriteBehind::new(engine_disk)?, hub.archive.clone())
                .keeping_in(hub.kept.open()?);
        let seat =
            compute.install(|| EngineSeat::new(&identity, engine_disk, hub, &mut host.hooks));
        let (to_engine, engine_inbox) = mpsc::channel();
        let (to_log, log_inbox) = mpsc::channel();
        let (spool, uploads) = Spool::open(hub.folder.store_path(roster).join("spool"))?;
        let service = Arc::new(connect(identity, host, part, ear, spool, to_engine, to_log)?);
        // Before the log speaks, or the engine would take these packets for lost.
        uploads.into_iter().for_each(|upload| service.tell(Input::Upload(upload.into())));
        service.tell(Input::Past(past::epochs(hub, &service.identity, service.has_left)?));
        service.tell(Input::Lineage(past::lineage(hub)?));
        service.tell(Input::Sealer(hub.sealer()));
        if let Part::Left(leavers) = part {
            service.tell(Input::Left(leavers));
        }
        if let Some(change) = past::change_into(hub, &service.identity.roster)? {
            service.tell(Input::Begin(change.into()));
        }
        service.tell(Input::Resources(hub.resources(&service.identity.roster)));
        hub.update(|view| view.service = Some(service.clone()));

        let filter = host.hooks.log_filter.as_mut().map(|make| make(&service.identity));
        let shared = service.clone();
        let may_serve = !hub.view().awaits_transfer;
        let body = move || log::drive(&shared, log_disk, filter, may_serve, &log_inbox);
        let log = (!service.has_left).then(|| spawn("log", hub, body)).transpose()?;
        let shared = service.clone();
        let own_hub = hub.clone();
        // The loop runs on the pool itself, so that a pool of one thread costs no hand-offs.
        let engine = spawn("engine", hub, move || {
            compute.install(move || engine::drive(&own_hub, &shared, seat, &engine_inbox))
        })?;
        Ok(Self { service, engine, log })
    }

    /// Lets both threads finish their turn, then closes the links. Returns the engine unless it
    /// failed.
    pub fn stop(self, hub: &Hub, runtime: &Handle) -> Option<EngineSeat> {
        hub.update(|view| view.service = None);
        self.service.tell_log(LogWork::Stop);
        self.service.tell_engine(EngineWork::Stop);
        drop(self.log.map(JoinHandle::join));
        let seat = self.engine.join();
        runtime.block_on(self.service.network.close());
        hub.update(|view| {
            view.engine = Arc::default();
            view.published = None;
            view.plans = Arc::default();
        });
        seat.ok().flatten()
    }
}

fn connect(
    identity: Identity,
    host: &Host,
    part: Part,
    ear: RosterEar,
    spool: Arc<Spool>,
    engine: mpsc::Sender<EngineWork>,
    log: mpsc::Sender<LogWork>,
) -> Result<Service, Error> {
    let roster = &identity.roster;
    let addresses = host.addresses(roster);
    let has_left = matches!(part, Part::Left(_));
    let (own, to_engine, to_log) = (identity.clone(), engine.clone(), log.clone());
    let sink = move |event| route(&own, &ear, &to_engine, &to_log, event);
    let network = host.join(roster, identity.me, identity.secrets.link_key(), sink)?;
    Ok(Service::new(identity, has_left, addresses, network, spool, engine, log))
}

/// Hands a network event to the thread that it concerns.
fn route(
    identity: &Identity,
    ear: &RosterEar,
    engine: &mpsc::Sender<EngineWork>,
    log: &mpsc::Sender<LogWork>,
    event: Event,
) {
    let to_engine = |input, permit| drop(engine.send(EngineWork::Input(input, permit)));
    let to_log = |input, permit| drop(log.send(LogWork::Input(input, permit)));
    let name = |party: usize| identity.roster.cards()[party].name.as_str();
    match event {
        Event::Up(party) => {
            tracing::info!(peer = name(party), "link up");
            to_log(tidewater_log::Input::LinkUp(party), None);
            to_engine(Input::LinkUp(party), None);
            ear.link_up(party);
        }
        Event::Down(party) => {
            tracing::info!(peer = name(party), "link down");
            to_engine(Input::LinkDown(party), None);
        }
        Event::Message { from, lane: Lane::Log, bytes, permit } if is_notice(&bytes) => {
            ear.notice(from, bytes, permit);
        }
        Event::Message { from, lane: Lane::Log, bytes, permit } => {
            to_log(tidewater_log::Input::Message { from, bytes }, Some(permit));
        }
        Event::Message { from, bytes, permit, .. } => {
            to_engine(Input::Message { from, bytes }, Some(permit));
        }
    }
}
