//! Which results' records need no further look, so that a night's work is not that of all earlier ones.

use crate::{api::ResultSummary, service::Service};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, Weak},
};
use tidewater_protocol::archive::Place;

/// The results of which the node has learnt more, since their records were last looked over.
#[derive(Default)]
pub(crate) struct Unsettled(Mutex<Marks>);

#[derive(Default)]
struct Marks {
    all: bool,
    names: BTreeSet<String>,
}

impl Unsettled {
    pub fn mark(&self, name: &str) {
        self.0.lock().expect("the lock is not poisoned").names.insert(name.to_owned());
    }

    pub fn mark_all(&self) {
        self.0.lock().expect("the lock is not poisoned").all = true;
    }
}

/// It only saves work, and holds for one engine. Another may lack what the last was told, or may be a leaver's,
/// which has other records to make.
#[derive(Default)]
pub(super) struct Settled {
    service: Weak<Service>,
    /// How many results have been listed.
    listed: usize,
    /// The indexes of those that are not settled.
    open: BTreeSet<usize>,
    /// Those that are not settled either, but gain nothing from a look while the obstacles stay as they are.
    parked: BTreeSet<usize>,
    obstacles: Obstacles,
    /// The engine's count of changes, when the records of positions were last looked over.
    pub positions: Option<u64>,
}

/// What changes when a record that could not be made may have become possible.
#[derive(Default, PartialEq)]
pub(super) struct Obstacles {
    /// The engine's count of changes, which rises with a discard and with a new recovery key.
    pub changes: u64,
    /// The results that no member has served yet.
    pub passed_over: Vec<Place>,
}

impl Settled {
    /// Opens every result, unless this engine is the one that has settled them.
    pub fn follow(&mut self, service: &Arc<Service>) {
        let service = Arc::downgrade(service);
        if !self.service.ptr_eq(&service) {
            *self = Self { service, ..Self::default() };
        }
    }

    /// Opens the parked results, if the obstacles have changed.
    pub fn meet(&mut self, obstacles: Obstacles) {
        if self.obstacles != obstacles {
            self.obstacles = obstacles;
            self.open.append(&mut self.parked);
        }
    }

    /// Opens the results that are marked.
    pub fn take(
        &mut self,
        unsettled: &Unsettled,
        results: impl FnOnce() -> Arc<Vec<ResultSummary>>,
    ) {
        let marks = std::mem::take(&mut *unsettled.0.lock().expect("the lock is not poisoned"));
        if marks.all {
            *self = Self::default();
        } else if !marks.names.is_empty() {
            let results = results();
            let is_marked = |index: &usize| marks.names.contains(&results[*index].name);
            self.open.extend((0..self.listed).filter(is_marked));
        }
    }

    /// The indexes of the open ones among so many results, newest first.
    pub fn open(&mut self, count: usize) -> Vec<usize> {
        self.open.extend(self.listed..count);
        self.listed = self.listed.max(count);
        self.open.range(..count).rev().copied().collect()
    }

    pub fn settle(&mut self, index: usize) {
        self.open.remove(&index);
        self.parked.remove(&index);
    }

    pub fn park(&mut self, index: usize) {
        self.open.remove(&index);
        self.parked.insert(index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Digest;
    use tidewater_protocol::archive::Listed;

    #[test]
    fn only_new_and_marked_results_are_looked_at_again() {
        let result = |sequence| {
            let place = Place { roster: Digest::default(), sequence };
            let listed = Listed { name: format!("n{sequence}"), place, abandoned: false };
            crate::archive::summary(sequence, &listed, 0)
        };
        let results = Arc::new(Vec::from_iter((0..5).map(result)));
        let (mut settled, unsettled) = (Settled::default(), Unsettled::default());
        let mut look = |count| {
            settled.take(&unsettled, || results.clone());
            let open = settled.open(count);
            // The look at the second fails.
            open.iter().filter(|index| **index != 1).for_each(|index| settled.settle(*index));
            open
        };
        assert_eq!([look(3), look(4), look(4)], [vec![2, 1, 0], vec![3, 1], vec![1]]);
        unsettled.mark("n2");
        assert_eq!(look(5), [4, 2, 1]);
        unsettled.mark_all();
        assert_eq!(look(5), [4, 3, 2, 1, 0]);
    }

    #[test]
    fn a_parked_result_is_looked_at_again_once_room_is_made_or_a_result_comes() {
        let place = Place { roster: Digest::default(), sequence: 0 };
        let mut settled = Settled::default();
        let mut look = |changes, passed_over: &[Place]| {
            settled.meet(Obstacles { changes, passed_over: passed_over.into() });
            let open = settled.open(1);
            settled.park(0);
            open.len()
        };
        assert_eq!([look(0, &[place]), look(0, &[place]), look(1, &[place])], [1, 0, 1]);
        assert_eq!([look(1, &[]), look(1, &[])], [1, 0]);
    }
}
