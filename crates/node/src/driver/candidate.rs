//! The rehearsal of the founding of a roster that does not serve yet, on a thread and in a store of its own.

use super::{
    host::Host,
    log::send_all,
    pace::{batch, time_until},
    thread::spawn,
};
use crate::{
    Error,
    handover::notice::RosterEar,
    hub::Hub,
    service::{CandidateView, LogWork as Work},
};

use std::{
    sync::{Arc, Mutex, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError, Identity, fresh_entropy};
use tidewater_dkg::{Founding, Purpose};
use tidewater_log::{Config, Input};
use tidewater_net::{Event, Lane, Network};
use tokio::runtime::Handle;

pub(crate) struct CandidateRoster {
    network: Network,
    inbox: mpsc::Sender<Work>,
    thread: JoinHandle<Option<()>>,
}

impl CandidateRoster {
    /// Rehearses a founding in the store that the roster will serve from. `ear` is told of its charter.
    pub fn start(
        hub: &Arc<Hub>,
        host: &Host,
        identity: Identity,
        ear: RosterEar,
    ) -> Result<Self, Error> {
        let roster = identity.roster.clone();
        let store = host.store(&hub.folder, &identity)?;
        let (inbox, works) = mpsc::channel();
        let sender = inbox.clone();
        let sink = move |event| {
            let work = match event {
                Event::Up(peer) => Work::Input(Input::LinkUp(peer), None),
                Event::Message { from, lane: Lane::Log, bytes, permit } => {
                    Work::Input(Input::Message { from, bytes }, Some(permit))
                }
                Event::Down(_) | Event::Message { .. } => return,
            };
            drop(sender.send(work));
        };
        let network = host.join(&roster, identity.me, identity.secrets.link_key(), sink)?;
        let view = Arc::new(CandidateView {
            roster,
            me: identity.me,
            network: network.clone(),
            waiting_for: Mutex::default(),
        });
        hub.update(|whole| whole.candidate = Some(view.clone()));
        let links = network.clone();
        let body = move || drive(identity, store.disk("log"), &links, &works, &view, ear);
        Ok(Self { network, inbox, thread: spawn("founding", hub, body)? })
    }

    /// Closes its links and its store, which stays on the disk.
    pub fn stop(self, hub: &Hub, runtime: &Handle) {
        drop(self.inbox.send(Work::Stop));
        drop(self.thread.join());
        runtime.block_on(self.network.close());
        hub.update(|view| view.candidate = None);
    }
}

fn drive(
    identity: Identity,
    mut disk: impl Disk,
    network: &Network,
    inbox: &mpsc::Receiver<Work>,
    view: &CandidateView,
    ear: RosterEar,
) -> Result<(), DiskError> {
    let mut founding =
        Founding::new(identity, Purpose::Rehearsal, Config::default(), fresh_entropy(), &mut disk);
    let start = Instant::now();
    let mut wake = Some(Duration::ZERO);
    let mut ear = Some(ear);
    loop {
        for work in batch(inbox, time_until(start, wake)) {
            let Work::Input(input, _permit) = work else { return Ok(()) };
            founding.handle(start.elapsed(), &mut disk, input);
        }
        let effects = founding.turn(start.elapsed(), &mut disk);
        disk.commit()?;
        send_all(network, effects.sends);
        *view.waiting_for.lock().expect("the view's lock is not poisoned") = founding.waiting_for();
        if let Some(charter) = founding.charter()
            && let Some(ear) = ear.take()
            && let Some(dealt) = founding.dealt()
        {
            ear.founded(charter.clone(), dealt);
        }
        wake = effects.wake;
    }
}
