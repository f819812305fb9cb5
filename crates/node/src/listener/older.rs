//! The results before the latest few. Their registers are too many to keep at hand, so the listener
//! keeps only who was in any, and reads a night again when one of those asks about it.

use crate::{api::Problem, hub::Hub, proposals};
use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};
use tidewater_protocol::archive::Place;
use tidewater_tables::Register;

/// So many are at hand at once, each for at least so long. That bounds what filers can have read.
const RECALLED: usize = 8;
const STAY: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub(super) struct Older {
    /// By proposal.
    places: BTreeMap<Digest, Place>,
    /// Those whose registers have been read, and all the keys in them.
    read: Arc<HashSet<Digest>>,
    keys: Arc<HashSet<PublicKey>>,
    /// Those that are at hand, and since when.
    recalled: VecDeque<(Digest, Instant)>,
}

/// The nights that filers wait for, in order. Each filer has one place.
#[derive(Default)]
pub(super) struct Wanted(Mutex<VecDeque<(PublicKey, Digest)>>);

impl Wanted {
    pub fn join(&self, key: PublicKey, proposal: Digest) {
        let mut line = self.line();
        if line.iter().all(|(other, _)| *other != key) {
            line.push_back((key, proposal));
        }
    }

    fn line(&self) -> MutexGuard<'_, VecDeque<(PublicKey, Digest)>> {
        self.0.lock().expect("the line's lock is not poisoned")
    }
}

impl Older {
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.keys.contains(key)
    }

    /// Whether it knows every key.
    pub fn is_whole(&self) -> bool {
        self.places.keys().all(|proposal| self.read.contains(proposal))
    }

    /// Whether this is a night that would have to be read again.
    pub fn is_shelved(&self, proposal: Digest) -> bool {
        self.places.contains_key(&proposal) && self.recalled.iter().all(|it| it.0 != proposal)
    }

    /// Those that should be at hand.
    pub fn recalled(&self) -> impl Iterator<Item = (Digest, Place)> {
        self.recalled.iter().filter_map(|(it, _)| Some((*it, *self.places.get(it)?)))
    }

    /// Takes the results as they are now, newest first. It reads one register, and recalls one night.
    pub fn follow(
        &mut self,
        hub: &Hub,
        results: Vec<(Digest, Place)>,
        wanted: &Wanted,
    ) -> Result<(), Problem> {
        if let Some(&(digest, _)) = results.iter().find(|(it, _)| !self.read.contains(it)) {
            if let Some(proposal) = proposals::stored(hub, digest)? {
                let keys = Register::of(&proposal.job).0.into_iter().map(|filer| filer.key);
                Arc::make_mut(&mut self.keys).extend(keys);
            }
            Arc::make_mut(&mut self.read).insert(digest);
        }
        self.places = results.into_iter().collect();

        let mut line = wanted.line();
        line.retain(|(_, proposal)| self.is_shelved(*proposal));
        if !line.is_empty() && self.recalled.len() == RECALLED {
            self.recalled.pop_front_if(|(_, since)| since.elapsed() >= STAY);
        }
        if self.recalled.len() < RECALLED {
            self.recalled.extend(line.pop_front().map(|(_, proposal)| (proposal, Instant::now())));
        }
        Ok(())
    }
}
