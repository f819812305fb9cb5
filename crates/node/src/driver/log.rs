//! The log's thread.

use super::pace::batch;
use crate::{
    hooks::LogFilter,
    service::{EngineWork, LogWork as Work, Service},
    upgrade::Trial,
};
use bytes::Bytes;
use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};
use tidewater_base::{Disk, DiskError, fresh_entropy};
use tidewater_dkg::FoundedLog;
use tidewater_log::{Config, Event, Input};
use tidewater_net::Lane;

/// Runs the log until it is stopped or its disk fails. Unless it `may_serve`, the engine is never
/// told that it has caught up, and so stays inactive.
pub(super) fn drive(
    service: &Service,
    mut disk: impl Disk,
    mut filter: Option<LogFilter>,
    may_serve: bool,
    trial: &Trial,
    inbox: &Receiver<Work>,
) -> Result<(), DiskError> {
    let start = Instant::now();
    let mut log =
        FoundedLog::new(service.identity.clone(), Config::default(), fresh_entropy(), &mut disk);
    let mut wake = Some(Duration::ZERO);
    loop {
        let until_wake = |at: Duration| at.saturating_sub(start.elapsed());
        std::thread::sleep(log.slack().min(wake.map_or(Duration::MAX, until_wake)));
        let works = batch(inbox, wake.map_or(Duration::MAX, until_wake));
        let began = Instant::now();
        let mut heard = Vec::new();
        for work in works {
            let Work::Input(input, _permit) = work else { return Ok(()) };
            heard.extend(filter.as_ref().and_then(|_| input.message()));
            log.handle(start.elapsed(), &mut disk, input);
        }
        let uplink = (service.network.uplink_mbit_s() * 125_000.0) as u64;
        log.handle(start.elapsed(), &mut disk, Input::Uplink(uplink));
        let effects = log.turn(start.elapsed(), &mut disk);
        service.log_meter.commit(began, || disk.commit())?;

        let sends = match &mut filter {
            Some(filter) => filter(&heard, effects.sends),
            None => effects.sends,
        };
        for (parties, bytes) in sends {
            for party in parties.iter() {
                service.network.send(party, Lane::Log, Bytes::new(), bytes.clone());
            }
        }
        // Before the events, so that an active engine is never seen beside an unfounded log.
        let status = log.status();
        service.log_view().advance(status);
        for event in
            effects.events.into_iter().filter(|event| may_serve || *event != Event::CaughtUp)
        {
            // The engine casts no vote until it has caught up.
            if event == Event::CaughtUp {
                trial.end()?;
            }
            service.tell_engine(EngineWork::Log(event));
        }
        wake = effects.wake;
    }
}
