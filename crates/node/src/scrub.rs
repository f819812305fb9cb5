//! Reads every result, every night's seats and the tables that nights rest on now and then, so that damage is mended while peers still have good copies.

use crate::{
    api::Problem,
    hub::{Hub, NodeView, blocking},
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, Mendable, Table};
use tidewater_protocol::{Input, filers::SeatProver, kept::store::DESCRIPTIONS, series::DOCUMENTS};
use tokio::time::{Instant, sleep};

/// The time between two passes. There is also one at each start and each change of roster.
const PERIOD: Duration = Duration::from_secs(24 * 3600);
/// After each result the scrub rests this many times as long as it took.
const REST: u32 = 10;

pub(crate) async fn keep(hub: Arc<Hub>) {
    let roster =
        |view: &NodeView| view.service.as_ref().map(|service| service.identity.roster.id());
    let can_mend = |view: &NodeView| view.engine.active || view.has_left();
    let is_quiet = |view: &NodeView| can_mend(view) && view.is_quiet();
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
        // It fails only if the node is stopping or changing roster, and that starts another pass.
        drop(read_seats(&hub).await);
        drop(read_all(&hub, DESCRIPTIONS).await);
        drop(read_all(&hub, DOCUMENTS).await);
        hub.view_when(PERIOD, |now| roster(now) != roster(&view)).await;
    }
}

/// Has the engine look again at what the archive holds, whenever any reader has met damage.
pub(crate) async fn relay_surprises(hub: Arc<Hub>) {
    loop {
        hub.archive.surprises.notified().await;
        // The next engine looks at its start.
        if let Some(service) = &hub.view().service {
            service.tell(Input::Recount);
        }
    }
}

async fn read_all<V: 'static>(
    hub: &Arc<Hub>,
    table: Table<Digest, V, Mendable>,
) -> Result<(), Problem> {
    for key in hub.with_archive(move |hub| hub.archive.transact(|disk| table.keys(disk))).await? {
        let (began, hub) = (Instant::now(), hub.clone());
        blocking(move || hub.transact(|disk| drop(table.salvage_bytes(disk, &key)))).await?;
        sleep(began.elapsed() * REST).await;
    }
    Ok(())
}

async fn read_seats(hub: &Arc<Hub>) -> Result<(), Problem> {
    let service = hub.view().service()?.clone();
    for name in service.query(|engine, _| engine.ledger().seats_roots.clone()).await?.into_keys() {
        let (began, hub, own) = (Instant::now(), hub.clone(), name.clone());
        if blocking(move || hub.transact(|disk| SeatProver::read(disk, &own).is_none())).await? {
            service.tell(Input::DamagedSeats(name));
        }
        sleep(began.elapsed() * REST).await;
    }
    Ok(())
}
