//! Which results' records need no further look, so that a night's work is not that of all earlier ones.

use crate::api::ResultSummary;
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};
use tidewater_base::Digest;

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

#[derive(Default)]
pub(super) struct Settled {
    /// How many results have been listed.
    listed: usize,
    /// The indexes of those that are not settled.
    open: BTreeSet<usize>,
    /// The roster, and its engine's count of changes, when the records of positions were last looked over.
    pub positions: Option<(Digest, u64)>,
}

impl Settled {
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
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_protocol::archive::{Listed, Place};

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
}
