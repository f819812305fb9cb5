//! The filers' listener. It faces the internet, so it has a port, a thread and allowances of its
//! own, and shares none with the API. Its requests are those of [`filing`](crate::filing).
//!
//! # Allowances
//!
//! - Callers: Only keys in the register of some night so far. Each request is signed for this
//!   address, and for five minutes.
//! - Connections: 512. When they run out, the idlest is ended.
//! - Strangers: 256 of those, with 10 s and 8 kB for a request's head. The address that has the
//!   most makes way.
//! - Transfers: 64 uploads at once, within the spool, and 64 copies of the terms. None may stand
//!   still for 30 s.
//! - An upload: Exactly the night's length, checked as it is read.
//! - One filer: A request a second, and one transfer of each kind at a time. After 8 tries of one,
//!   a pause of 10 s that doubles with each further try.
//!
//! Packets also take at most half of the free disk that the running nights with filers are
//! estimated to leave, or an eighth of all that is free if that is more.
//!
//! No link is too slow while there is room. When there is none, a newcomer ends the transfer of the
//! filer that has had most tonight, or else the slowest.

mod at_hand;
mod balancers;
mod copies;
mod download;
mod ended;
mod entrance;
mod nights;
mod places;
mod rations;
mod reading;
mod reception;
mod report;
mod results;
mod routes;
mod seats;
mod series;
mod space;
mod unreviewed;
mod upload;

use crate::{
    Error, FilersConfig,
    accept::{Bounds, accept},
    hub::Hub,
    tls::{Certified, watch_certificate},
};
use entrance::Entrance;
use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::runtime::{self, Runtime};

pub(crate) const BOUNDS: Bounds = Bounds {
    connections: 512,
    strangers: 256,
    trial: Duration::from_secs(2),
    head_patience: Duration::from_secs(10),
    is_public: true,
};
/// The uploads at once, and likewise the copies of terms. With the strangers they leave a quarter of the
/// connections to short requests.
const PLACES: usize = 64;
/// The threads that hash and write what is uploaded.
const WORKERS: usize = 4;

/// A running listener. Dropping it stops it.
pub(crate) struct Listener {
    /// The listener's socket, unless filers come through a gateway.
    pub address: Option<SocketAddr>,
    runtime: Option<Runtime>,
}

impl Listener {
    pub fn start(hub: &Arc<Hub>, config: &FilersConfig) -> Result<Self, Error> {
        let tls = config.tls.as_ref().map(|tls| Certified::open(&hub.folder, tls)).transpose()?;
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(WORKERS)
            .thread_name("filers")
            .enable_all()
            .build()
            .map_err(Error::start)?;
        let (entrance, address) = runtime.block_on(Entrance::open(hub, config.listen))?;
        let named = FilersConfig { listen: address, ..config.clone() }.public_address();
        let named = named.expect("the settings have been checked");
        let scheme = if tls.is_some() { "https" } else { "http" };
        hub.update(|view| view.listener_url = Some(format!("{scheme}://{named}")));
        let desk = Arc::new(reception::Reception {
            hub: hub.clone(),
            address: named,
            spool_bytes: config.spool_mib.saturating_mul(1 << 20),
            nights: Default::default(),
            ended: Default::default(),
            readers: Default::default(),
            results: Default::default(),
            rations: Default::default(),
            publishers: Default::default(),
            echoes: Default::default(),
            uploads: places::Places::new(PLACES),
            downloads: places::Places::new(PLACES),
            copies: places::Places::new(PLACES / 8),
            waiters: tokio::sync::Semaphore::new(PLACES),
        });
        runtime.spawn(reception::keep(desk.clone()));
        runtime.spawn(results::learn_readers(hub.clone(), desk.readers.clone()));
        let port = balancers::Port::new(entrance, config.balancers.clone());
        let app = routes::router(desk);
        let (hub, tls) = (hub.clone(), tls.map(Mutex::new));
        runtime.spawn(async move {
            tokio::join!(
                watch_certificate(tls.as_ref(), &hub, |view| &mut view.filers_certificate),
                accept(port, tls.as_ref(), crate::accept::by_address, &app, BOUNDS)
            );
        });
        tracing::info!(address = address.map(tracing::field::display), "listening for filers");
        Ok(Self { address, runtime: Some(runtime) })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_timeout(Duration::from_secs(2));
        }
    }
}
