//! Starting and stopping a node.

use crate::{
    Error, Exit, Folder, archive::Archive, files::exists, folder::private_folder,
    handover::Supervisor, handover::staging, handover::upgrade, hooks::Hooks, hub::Hub,
    listener::Listener, schedule, scrub, server,
};
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};
use tidewater_protocol::this_release;
use tokio::{
    runtime::{self, Runtime},
    signal::unix::{SignalKind, signal},
    time::timeout,
};

/// How long a node that stops waits for the changes that are under way.
const CHANGES_PATIENCE: Duration = Duration::from_secs(10);

/// Runs a bank's node until SIGTERM or SIGINT, a switch to another release, or a failure. In a new
/// folder it first waits for the roster.
pub fn run(folder: &Folder) -> Result<Exit, Error> {
    folder.config()?;
    // A folder that has served must not lose its roster unnoticed.
    if !exists(&folder.roster_path())? && !exists(&folder.archive_path())? {
        tracing::warn!("this folder has no roster.json, so the node waits for `tidewater join`");
        if !await_roster(folder).map_err(Error::start)? {
            return Ok(Exit::Stopped);
        }
        // `join` gives the folder to the release that the consortium runs.
        let joined = tidewater_folder::release::of(folder.path());
        if let Some(other) = joined.filter(|it| *it != tidewater_protocol::release_number()) {
            return Ok(Exit::Upgraded(other));
        }
    }
    Node::launch(folder, Hooks::default(), true)?.wait()
}

/// Says whether the roster came before a signal to stop, which a container's first process would otherwise ignore.
fn await_roster(folder: &Folder) -> std::io::Result<bool> {
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        while !folder.roster_path().try_exists()? {
            tokio::select! {
                _ = terminate.recv() => return Ok(false),
                _ = interrupt.recv() => return Ok(false),
                () = tokio::time::sleep(Duration::from_millis(200)) => {}
            }
        }
        Ok(true)
    })
}

/// A node that runs in the background of this process. Dropping it stops it.
pub struct Node {
    hub: Arc<Hub>,
    api_address: Option<SocketAddr>,
    filers_address: Option<SocketAddr>,
    supervisor: Option<JoinHandle<Result<Exit, Error>>>,
}

impl Node {
    /// Starts a bank's node. It returns once its sockets are open, without waiting for peers.
    ///
    /// The node has its own threads, so async code may call this too. It blocks while the data
    /// folder opens, as [`Node::stop`] and [`Client`](crate::Client) do: see the crate's example.
    pub fn start(folder: &Folder) -> Result<Self, Error> {
        Self::launch_aside(folder, Hooks::default())
    }

    /// Like [`Node::start`], with a test harness's faults.
    #[cfg(feature = "hooks")]
    pub fn start_with(folder: &Folder, hooks: Hooks) -> Result<Self, Error> {
        Self::launch_aside(folder, hooks)
    }

    fn launch_aside(folder: &Folder, hooks: Hooks) -> Result<Self, Error> {
        // On a thread of its own, since Tokio forbids blocking on one runtime from within another.
        let launched =
            thread::scope(|scope| scope.spawn(|| Self::launch(folder, hooks, false)).join());
        launched.unwrap_or(Err(Error::Panic("starting")))
    }

    pub(crate) fn hub(&self) -> &Hub {
        &self.hub
    }

    /// Where its API's port listens, if it has one.
    pub fn api_address(&self) -> Option<SocketAddr> {
        self.api_address
    }

    /// Where it listens for filers, if it does.
    pub fn filers_address(&self) -> Option<SocketAddr> {
        self.filers_address
    }

    /// Stops it after the turns that are under way.
    pub fn stop(self) -> Result<Exit, Error> {
        self.hub.end(Ok(()));
        self.wait()
    }

    /// Waits until it ends by itself.
    pub fn wait(mut self) -> Result<Exit, Error> {
        let supervisor = self.supervisor.take().expect("only this and drop take it");
        supervisor.join().unwrap_or(Err(Error::Panic("supervisor")))
    }

    fn launch(folder: &Folder, hooks: Hooks, obey_signals: bool) -> Result<Self, Error> {
        tidewater_net::seed_tls();
        let config = folder.config()?;
        let release = hooks.release.map_or_else(this_release, Ok)?;
        // A folder that this release cannot take is refused before anything in it changes.
        upgrade::earlier_release(folder, release)?;
        folder.token_if_any()?;
        private_folder(&folder.data_path())?;
        upgrade::succeed(folder, release, &|known| crate::handover::ask_around(folder, known))?;
        if obey_signals {
            tidewater_store::wait_for_space(true);
        }
        let archive = Archive::open(&folder.archive_path(), release)?;
        folder.exclude_group();
        let hub = Arc::new(Hub::new(folder.clone(), archive)?);
        let is_checking = exists(&folder.staged_path())?;
        hub.update(|view| {
            (view.release.own, view.release.is_checking) = (release.number, is_checking)
        });
        staging::erase_scratch(folder);
        crate::mending::erase_doomed(folder)?;
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("api")
            .enable_all()
            .build()
            .map_err(Error::start)?;
        let is_signalled = Arc::new(AtomicBool::new(false));
        if obey_signals {
            stop_on_signals(&runtime, &hub, &is_signalled).map_err(Error::start)?;
        }
        let listeners = runtime.block_on(server::Listeners::open(folder, &hub.config))?;
        let api_address = listeners.address();
        let filers = config.filers.as_ref().map(|own| Listener::start(&hub, own)).transpose()?;
        let filers_address = filers.as_ref().and_then(|listener| listener.address);
        let rosters = Supervisor::start(&hub, config, hooks, release, runtime.handle())?;
        tracing::info!(api = api_address.map(tracing::field::display), "listening");
        runtime.spawn(server::serve(listeners, hub.clone()));
        runtime.spawn(hub.clone().offer_first_token());
        runtime.spawn(schedule::keep(hub.clone()));
        runtime.spawn(crate::results::keep(hub.clone()));
        runtime.spawn(crate::results::discard_old(hub.clone()));
        runtime.spawn(upgrade::interrupted::tend(hub.clone()));
        runtime.spawn(crate::records::keep(hub.clone()));
        runtime.spawn(crate::control::keep(hub.clone()));
        runtime.spawn(scrub::keep(hub.clone()));
        runtime.spawn(scrub::relay_surprises(hub.clone()));
        runtime.spawn(staging::keep(hub.clone()));

        let (changes, own) = (hub.changes.clone(), hub.clone());
        let supervisor = thread::Builder::new().name("supervisor".to_owned()).spawn(move || {
            let exit = rosters.run();
            // After a switch, requests that wait for the ledger are to ask the next release.
            own.end(Ok(()));
            drop((filers, own));
            // So that the audit log can say what each change did.
            let ended = async { timeout(CHANGES_PATIENCE, changes.ended(None)).await };
            runtime.block_on(ended).unwrap_or_default();
            drop(changes);
            runtime.shutdown_timeout(Duration::from_secs(2));
            let exit = exit.map(|exit| match exit {
                Exit::Upgraded(_) if is_signalled.load(Ordering::Relaxed) => Exit::Stopped,
                exit => exit,
            });
            match &exit {
                Ok(exit) => tracing::info!(?exit, "stopped"),
                Err(cause) => tracing::error!(%cause, "stopped"),
            }
            crate::flush_logs();
            exit
        });
        Ok(Self {
            hub,
            api_address,
            filers_address,
            supervisor: Some(supervisor.map_err(Error::start)?),
        })
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Some(supervisor) = self.supervisor.take() {
            self.hub.end(Ok(()));
            drop(supervisor.join());
        }
    }
}

fn stop_on_signals(
    runtime: &Runtime,
    hub: &Arc<Hub>,
    is_signalled: &Arc<AtomicBool>,
) -> std::io::Result<()> {
    let _context = runtime.enter();
    // A write that waits for space would keep the node from stopping.
    let own = hub.clone();
    runtime.spawn(async move {
        own.ended().await;
        tidewater_store::wait_for_space(false);
    });
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signals = signal(kind)?;
        let (hub, is_signalled) = (hub.clone(), is_signalled.clone());
        runtime.spawn(async move {
            signals.recv().await;
            is_signalled.store(true, Ordering::Relaxed);
            hub.end(Ok(()));
        });
    }
    Ok(())
}
