//! The log's thread.

use super::pace::time_until;
use crate::{
    hooks::LogFilter,
    service::{EngineWork, LogWork as Work, Service},
};
use bytes::Bytes;
use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError, PartySet, fresh_entropy};
use tidewater_dkg::{FoundedLog, Purpose};
use tidewater_log::{Config, Input};
use tidewater_net::{Lane, Network};
use tidewater_protocol::membership::Key;

/// Runs the log until it is stopped or its disk fails. Unless it `may_serve`, it only rehearses
/// the founding, and so the engine stays inactive.
pub(super) fn drive(
    service: &Service,
    mut disk: impl Disk,
    mut filter: Option<LogFilter>,
    may_serve: bool,
    inbox: &Receiver<Work>,
) -> Result<(), DiskError> {
    let coin = match may_serve.then(|| await_first_state(inbox)) {
        None => None,
        Some(Work::Begin(coin)) => coin,
        Some(_) => return Ok(()),
    };
    let start = Instant::now();
    let purpose = if may_serve { Purpose::Service } else { Purpose::Rehearsal };
    let identity = service.identity.clone();
    let (config, entropy) = (Config::default(), fresh_entropy());
    let mut log = match coin {
        Some(dealt) => {
            tracing::info!("the last epoch has left this log its coin, so it needs no founding");
            FoundedLog::heir(identity, &dealt, config, entropy, &mut disk)
        }
        None => FoundedLog::for_purpose(identity, purpose, config, entropy, &mut disk),
    };
    let mut owes_key = may_serve;
    let mut wake = Some(Duration::ZERO);
    loop {
        std::thread::sleep(log.slack().min(time_until(start, wake)));
        // All that waits, or a slow log would never see how far behind it is. The permits bound that,
        // and the log itself puts off the blocks that one turn has no time for.
        let first = inbox.recv_timeout(time_until(start, wake));
        let works = Vec::from_iter(first.into_iter().chain(inbox.try_iter()));
        let began = Instant::now();
        let mut heard = Vec::new();
        for work in works {
            let (input, _permit) = match work {
                Work::Input(input, permit) => (input, permit),
                Work::Begin(_) => continue,
                Work::Stop => return Ok(()),
            };
            if filter.is_some() {
                heard.extend(input.message());
            }
            log.handle(start.elapsed(), &mut disk, input);
        }
        // A Mbit is 125,000 bytes.
        let uplink = (service.network.uplink_mbit_s() * 125_000.0) as u64;
        log.handle(start.elapsed(), &mut disk, Input::Uplink(uplink));
        let effects = log.turn(start.elapsed(), &mut disk);
        service.log_meter.commit(began, || disk.commit())?;

        let sends = match &mut filter {
            Some(filter) => filter(&heard, effects.sends),
            None => effects.sends,
        };
        send_all(&service.network, sends);
        if owes_key && let Some(dealt) = log.dealt() {
            owes_key = false;
            service.tell(tidewater_protocol::Input::Key(Key::Present(dealt)));
        }
        // Before the events, so that an active engine is never seen beside an unfounded log.
        let status = log.status();
        service.log_view().advance(status);
        for event in effects.events {
            service.tell_engine(EngineWork::Log(event));
        }
        wake = effects.wake;
    }
}

/// Drops the inputs until then, as a log asks its peers to repeat themselves when it starts.
fn await_first_state(inbox: &Receiver<Work>) -> Work {
    inbox.iter().find(|work| !matches!(work, Work::Input(..))).unwrap_or(Work::Stop)
}

/// Sends each of a log's messages to its recipients.
pub(super) fn send_all(network: &Network, sends: Vec<(PartySet, Bytes)>) {
    for (parties, bytes) in sends {
        for party in parties.iter() {
            network.send(party, Lane::Log, Bytes::new(), bytes.clone());
        }
    }
}
