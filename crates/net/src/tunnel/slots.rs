//! Bounds the tasks that any one caller can keep running.

use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use tokio::task::AbortHandle;

/// Tasks by whom they serve. A new task ends its caller's oldest, since that may be for a connection
/// which has died unnoticed.
pub(super) struct Slots<K>(Mutex<BTreeMap<K, VecDeque<AbortHandle>>>);

impl<K> Default for Slots<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Slots<K> {
    /// Starts a task, and leaves its caller at most `limit`.
    pub fn spawn<T: Send + 'static>(
        &self,
        caller: K,
        limit: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) {
        let mut all = self.0.lock();
        all.retain(|_, tasks| {
            tasks.retain(|task| !task.is_finished());
            !tasks.is_empty()
        });
        let tasks = all.entry(caller).or_default();
        tasks.push_back(tokio::spawn(task).abort_handle());
        tasks.drain(..tasks.len().saturating_sub(limit)).for_each(|task| task.abort());
    }

    /// If more than `total` run, ends the oldest task of the caller that has the most.
    pub fn trim(&self, total: usize) {
        let mut all = self.0.lock();
        if all.values().map(VecDeque::len).sum::<usize>() > total {
            // Ties are broken by chance, so that no address is always the one to lose.
            let most = all.values_mut().max_by_key(|tasks| (tasks.len(), rand::random::<u32>()));
            most.and_then(VecDeque::pop_front).inspect(|task| task.abort());
        }
    }

    /// Ends the tasks of all callers but these.
    pub fn retain(&self, stays: impl Fn(&K) -> bool) {
        let mut all = self.0.lock();
        let ended = all.extract_if(.., |caller, _| !stays(caller));
        ended.flat_map(|(_, tasks)| tasks).for_each(|task| task.abort());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn a_flood_pushes_out_its_own_tasks_and_no_others() {
        let slots = Slots::default();
        let start = |caller: &'static str| {
            let (alive, ended) = oneshot::channel::<()>();
            slots.spawn(caller, 8, async move {
                let _alive = alive;
                std::future::pending::<()>().await
            });
            slots.trim(8);
            ended
        };
        let mut all = Vec::from_iter(["member"].into_iter().chain(["flood"; 20]).map(start));
        for ended in all.drain(1..14) {
            assert!(ended.await.is_err());
        }
        assert!(
            all.iter_mut()
                .all(|ended| ended.try_recv() == Err(oneshot::error::TryRecvError::Empty))
        );
    }
}
