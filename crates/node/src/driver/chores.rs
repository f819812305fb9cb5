//! The threads that do the engine's chores.

use super::thread::spawn;
use crate::{Error, hub::Hub, service::Service};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;
use tidewater_protocol::{Chore, ChoreKind, Input};

/// Each thread has a stack and a heap of its own, which count towards a cap on memory.
const MOST_THREADS: usize = 8;

/// A pool for each kind of chore, from its first use.
///
/// A thread that waits for a part of its task takes up any other of its pool, and finishes that first. So in one
/// pool a turn would wait behind chores, and the bank's own book behind the checks of all others.
#[derive(Default)]
pub(super) struct ChoreThreads {
    own: Option<Arc<ThreadPool>>,
    checks: Option<Arc<ThreadPool>>,
}

impl ChoreThreads {
    /// Starts a chore, and has the engine told when it is done.
    pub fn begin(
        &mut self,
        hub: &Arc<Hub>,
        service: &Arc<Service>,
        chore: Chore,
    ) -> Result<(), Error> {
        let (pool, name) = match chore.kind {
            ChoreKind::Own => (&mut self.own, "chore"),
            ChoreKind::Check => (&mut self.checks, "check"),
        };
        let pool = match pool {
            Some(pool) => pool.clone(),
            None => pool.insert(new_pool(name)?).clone(),
        };
        // A node that stops does not wait for it.
        let service = Arc::downgrade(service);
        let body = move || {
            let is_own = matches!(chore.kind, ChoreKind::Own);
            pool.install(|| chore.run());
            if is_own {
                pool.spawn_broadcast(|_| tidewater_base::wipe_deep_stack());
            }
            service.upgrade().inspect(|service| service.tell(Input::ChoreDone));
            Ok::<_, Error>(())
        };
        spawn("chore", hub, body).map(drop)
    }
}

fn new_pool(name: &'static str) -> Result<Arc<ThreadPool>, Error> {
    let pool = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads().min(MOST_THREADS));
    pool.thread_name(move |index| format!("{name}-{index}"))
        .build()
        .map(Arc::new)
        .map_err(Error::start)
}
