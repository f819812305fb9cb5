//! Reads every result now and then, so that damage is mended while peers still have good copies.

use crate::hub::{Hub, View};
use std::{sync::Arc, time::Duration};
use tidewater_protocol::Phase;
use tokio::time::{Instant, sleep};

/// The time between two passes. There is also one at each start and each change of roster.
const PERIOD: Duration = Duration::from_secs(24 * 3600);
/// After each result the scrub rests this many times as long as it took.
const REST: u32 = 10;

pub(crate) async fn keep(hub: Arc<Hub>) {
    let roster = |view: &View| view.service.as_ref().map(|service| service.identity.roster.id());
    let can_mend = |view: &View| view.engine.active || view.has_left();
    let is_quiet = |view: &View| {
        can_mend(view) && view.engine.sessions.iter().all(|session| session.phase <= Phase::Open)
    };
    loop {
        let view = hub.view_when(Duration::MAX, can_mend).await;
        for index in 0..view.results.len() as u64 {
            hub.view_when(Duration::from_secs(60), is_quiet).await;
            let began = Instant::now();
            let found = hub.with_archive(move |hub| hub.archive.find_damage(index)).await;
            if let Ok(Some(place)) = found
                && let Some(service) = &hub.view().service
            {
                service.mend(&view.results[index as usize].name, place);
            }
            sleep(began.elapsed() * REST).await;
        }
        hub.view_when(PERIOD, |now| roster(now) != roster(&view)).await;
    }
}
