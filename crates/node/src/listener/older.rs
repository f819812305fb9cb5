//! The results before the latest few. Their registers are too many to keep at hand, so the listener
//! keeps only who was in any, and reads a night again when one of those asks about it.

use crate::{api::Problem, hub::Hub, proposals};
use std::{
    collections::{BTreeMap, HashSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tidewater_base::{Digest, PublicKey};
use tidewater_protocol::archive::{Place, is_absent};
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
    /// Those whose proposals were not on the disk, in the order in which they are tried again.
    missing: VecDeque<Missing>,
    /// Those that are at hand, and since when.
    recalled: VecDeque<(Digest, Instant)>,
}

#[derive(Clone, Copy)]
struct Missing {
    proposal: Digest,
    /// Whether it is discarded or passed over. Otherwise it is damaged, and soon back.
    may_last: bool,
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

    /// Whether it knows every key, but for those of results that may never be here.
    pub fn is_whole(&self) -> bool {
        let absent = self.missing.iter().filter(|it| it.may_last).map(|it| it.proposal);
        let absent: HashSet<_> = absent.collect();
        self.places.keys().all(|proposal| self.read.contains(proposal) || absent.contains(proposal))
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
        self.read_one(results, |digest, place| {
            let stored = proposals::stored(hub, digest)?;
            Ok(match stored {
                Some(proposal) => {
                    Ok(Register::of(&proposal.job).0.iter().map(|it| it.key).collect())
                }
                None => Err(hub.transact(|disk| is_absent(disk, place))?),
            })
        })?;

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

    /// Reads the newest register that has not been tried, or else one that was missing. `keys_of` gives
    /// its keys, or whether it may stay missing.
    fn read_one(
        &mut self,
        results: Vec<(Digest, Place)>,
        keys_of: impl FnOnce(Digest, Place) -> Result<Result<Vec<PublicKey>, bool>, Problem>,
    ) -> Result<(), Problem> {
        let tried: HashSet<_> = self.missing.iter().map(|it| it.proposal).collect();
        let mut digests = results.iter().map(|(proposal, _)| *proposal);
        let new = digests.find(|it| !self.read.contains(it) && !tried.contains(it));
        self.places = results.into_iter().collect();
        let next = new.or_else(|| Some(self.missing.pop_front()?.proposal));
        let Some((&proposal, &place)) = next.and_then(|it| self.places.get_key_value(&it)) else {
            return Ok(());
        };
        match keys_of(proposal, place)? {
            Ok(keys) => {
                Arc::make_mut(&mut self.keys).extend(keys);
                Arc::make_mut(&mut self.read).insert(proposal);
            }
            Err(may_last) => self.missing.push_back(Missing { proposal, may_last }),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Identity;

    #[test]
    fn a_register_that_was_missing_is_read_once_it_is_here_and_holds_up_no_other() {
        let keys = Identity::for_tests(4, 0)[0]
            .roster
            .cards()
            .iter()
            .map(|it| it.signing_key)
            .collect::<Vec<_>>();
        let place = |sequence| Place { roster: Digest::default(), sequence };
        let results = Vec::from_iter((0..2).map(|at| (Digest([at as u8; 32]), place(at))));
        for may_last in [false, true] {
            let mut older = Older::default();
            let mut follow = |has_first: bool| {
                for _ in 0..3 {
                    let read = older.read_one(results.clone(), |_, Place { sequence, .. }| {
                        let is_here = has_first || sequence > 0;
                        Ok(is_here.then(|| vec![keys[sequence as usize]]).ok_or(may_last))
                    });
                    read.unwrap();
                }
                (older.knows(&keys[0]), older.knows(&keys[1]), older.is_whole())
            };
            assert_eq!(follow(false), (false, true, may_last));
            assert_eq!(follow(true), (true, true, true));
        }
    }
}
