//! The thread that gives the banks that have left a roster their last results.

use super::{disk::EngineDisk, gauge::read_queues, outbox::send, pace::batch, thread::spawn};
use crate::{Error, hub::Hub};
use std::{
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError, MemoryDisk, Roster, fresh_entropy};
use tidewater_net::{Event, Network};
use tidewater_protocol::{
    Input, Limits, Link, Links,
    membership::{Library, Readers},
};

/// How often requests that wait are looked at again, since this member may yet fetch what they want.
const POLL: Duration = Duration::from_secs(1);
/// The thread rests this many times as long as it has worked, so callers get only a part of one
/// core.
const REST: u32 = 3;

/// What the thread hears. None stops it.
pub(crate) type Call = Option<Event>;

/// Serves each reader the results of its rosters, until it is stopped.
pub(crate) fn start_library(
    hub: &Arc<Hub>,
    network: Network,
    roster: Arc<Roster>,
    readers: Readers,
    calls: mpsc::Receiver<Call>,
) -> Result<JoinHandle<Option<()>>, Error> {
    let (archive, own) = (hub.archive.clone(), hub.clone());
    spawn("library", hub, move || -> Result<(), DiskError> {
        let committee = roster.committee();
        let [a, b, c, d, ..] = fresh_entropy();
        let mut library =
            Library::new(roster, Limits::default(), readers, u32::from_le_bytes([a, b, c, d]));
        let mut links = Links { peers: vec![Link::default(); committee.n], ..Links::default() };
        let (start, mut patience) = (Instant::now(), POLL);
        loop {
            let calls = batch(&calls, patience);
            let began = Instant::now();
            for call in calls {
                match call {
                    Some(Event::Message { from, bytes, .. }) => library.receive(from, bytes),
                    Some(Event::Up(peer) | Event::Down(peer)) => library.lose_link(peer),
                    None => return Ok(()),
                }
            }
            read_queues(&mut links, &network);
            let mut disk = EngineDisk::new(MemoryDisk::default(), archive.clone());
            let effects = library.turn(start.elapsed(), &mut disk, &links);
            disk.failure().map_or(Ok(()), Err)?;
            effects.withdrawn.iter().for_each(|(party, ticket)| network.withdraw(*party, *ticket));
            effects.sends.iter().for_each(|(party, message)| send(&network, *party, message));
            let pieces = library.take_fetched();
            if let Some(service) = own.view().service.as_ref().filter(|_| !pieces.is_empty()) {
                service.tell(Input::Parting(pieces));
            }
            thread::sleep(began.elapsed() * REST);
            patience = effects.wake.map_or(POLL, |at| at.saturating_sub(start.elapsed()).min(POLL));
        }
    })
}
