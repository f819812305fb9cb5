//! Which lineage a node goes on with, when its archive, `roster.json` and its history may each be from
//! another day. This only decides, and [`settle`](super::settle::settle) does what follows.

use super::lineage::Lineage;
use crate::{
    Error, RosterFile,
    api::{Epoch, ResultSummary, verify_lineage},
};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_base::{Digest, DiskError, Roster};

/// This bank's name in a roster, if it has a key of that roster.
pub(super) type NameIn<'a> = &'a dyn Fn(&Arc<Roster>) -> Result<Option<String>, Error>;

/// What a folder holds, beside the archive's epochs.
pub(super) struct Found<'a> {
    /// The roster in `roster.json`.
    pub written: Arc<Roster>,
    /// The epochs in the history's file, of which nothing is proven yet.
    pub history: Vec<Epoch>,
    /// The bank whose results the archive has.
    pub keeper: Option<String>,
    pub results: &'a [ResultSummary],
    /// The rosters that have a store.
    pub stores: BTreeSet<Digest>,
    pub name_in: NameIn<'a>,
}

/// What a node goes on with.
pub(super) struct Reconciled {
    pub lineage: Lineage,
    /// The next roster, if the history proves it.
    pub next: Option<Epoch>,
    /// Whether `roster.json` and the history's file may be newer than the lineage, and so must stay.
    pub is_older_than_files: bool,
}

/// Why a folder cannot serve.
pub(super) enum Misfit {
    /// A key or a stored roster cannot be read.
    Unreadable(Error),
    /// No key of the bank's is in `roster.json`, or in a roster that it has left.
    NoCard,
    /// The archive is this other member's.
    Keeper(String),
    /// The archive ends with this roster, which has nothing to do with `roster.json`.
    Roster(Arc<Roster>),
}

impl From<Error> for Misfit {
    fn from(cause: Error) -> Self {
        Self::Unreadable(cause)
    }
}

fn lineage_of(epochs: Vec<Epoch>) -> Result<Lineage, Error> {
    Ok(Lineage::of(epochs).map_err(DiskError)?)
}

impl Found<'_> {
    /// Decides from the archive's epochs.
    pub fn reconcile(&self, mut epochs: Vec<Epoch>) -> Result<Reconciled, Misfit> {
        if epochs.is_empty() || self.is_dropped(&epochs) {
            epochs = self.first_epochs()?;
        }
        // Each turn but the last takes an epoch from the history, or starts anew from `roster.json`.
        loop {
            let later = self.later_epochs(&epochs);
            let lineage = Lineage { is_behind: !later.is_empty(), ..lineage_of(epochs)? };
            self.check_keeper(&lineage)?;
            let next = later.into_iter().next();
            let current = lineage.current();
            let is_member = (self.name_in)(current)?.is_some();
            // A store that it cannot open is another bank's, or has receipts that need the key of their day.
            let is_passed = !is_member && !self.stores.contains(&current.id());
            let is_ahead = self.is_ahead(&lineage);
            epochs = match next {
                // On its way from a backup it passes the rosters that it was not in, or whose keys it has erased.
                Some(next) if is_passed => [lineage.epochs, vec![next]].concat(),
                // Without the history it starts from `roster.json`, as an empty disk does, and keeps its results.
                _ if is_passed
                    && is_ahead
                    && self.has_key(&lineage)?
                    && (self.name_in)(&self.written)?.is_some() =>
                {
                    self.alone()
                }
                // A backup from before a handover follows it again, if the key of its day is still here.
                _ if self.is_in(&lineage) || is_member && self.may_follow(current) => {
                    let is_older_than_files = lineage.is_behind || is_ahead;
                    return Ok(Reconciled { lineage, next, is_older_than_files });
                }
                _ => return Err(Misfit::Roster(current.clone())),
            };
        }
    }

    fn alone(&self) -> Vec<Epoch> {
        vec![Epoch { roster: RosterFile::from(&*self.written), succession: None }]
    }

    fn is_in(&self, lineage: &Lineage) -> bool {
        lineage.rosters.iter().any(|roster| roster.id() == self.written.id())
    }

    fn may_follow(&self, roster: &Roster) -> bool {
        self.written.predecessor().is_some() && self.written.name() == roster.name()
    }

    fn has_key(&self, lineage: &Lineage) -> Result<bool, Error> {
        let mut names = lineage.rosters.iter().rev().map(self.name_in);
        Ok(names.find_map(Result::transpose).transpose()?.is_some())
    }

    /// The epochs of an empty archive: `roster.json`, after those that the history proves to lead to it.
    /// A bank that has left has nobody to ask for those.
    fn first_epochs(&self) -> Result<Vec<Epoch>, Misfit> {
        let alone = lineage_of(self.alone())?;
        let history = Lineage::of(self.history.clone()).ok();
        let earlier = history.as_ref().and_then(|history| history.leading_to(self.written.id()));
        let whole = earlier.and_then(|earlier| Lineage::of(alone.extended(earlier.to_vec())?).ok());
        let lineage = whole.unwrap_or(alone);
        // A roster without this bank is a mistake, which must not claim the data folder, unless it has left.
        if self.has_key(&lineage)? { Ok(lineage.epochs) } else { Err(Misfit::NoCard) }
    }

    /// Refuses another bank's archive. All banks share a lineage, and one that has left has no store to
    /// tell by. A bank that was renamed still has a key of the earlier name.
    fn check_keeper(&self, lineage: &Lineage) -> Result<(), Misfit> {
        let Some(keeper) = &self.keeper else { return Ok(()) };
        let names = lineage.rosters.iter().chain([&self.written]).map(self.name_in);
        let names: Vec<_> = names.filter_map(Result::transpose).collect::<Result<_, _>>()?;
        // A folder that has no key of any is refused for that.
        if names.is_empty() || names.contains(keeper) {
            Ok(())
        } else {
            Err(Misfit::Keeper(keeper.clone()))
        }
    }

    /// Whether `roster.json` may come after the whole lineage, as it does beside an old backup of `data/`.
    /// An upgrade that was given up, or the change that it followed, does not.
    fn is_ahead(&self, lineage: &Lineage) -> bool {
        let (written, current) = (&self.written, lineage.current());
        let near = [Some(written.id()), written.predecessor()];
        self.may_follow(current)
            && written.id() != current.id()
            && !written.is_upgrade()
            && lineage.past().all(|(old, _)| !near.contains(&Some(old.id())))
    }

    /// Whether the archive has only a roster that this bank joined, that was never handed over to as far as
    /// it knows, and that it has since left for another.
    fn is_dropped(&self, epochs: &[Epoch]) -> bool {
        let is_written =
            |epoch: &Epoch| epoch.roster.roster().is_ok_and(|it| it.id() == self.written.id());
        let first = &epochs[0].roster;
        first.predecessor.is_some()
            && first.name == self.written.name()
            && epochs.iter().all(|epoch| epoch.succession.is_none() && !is_written(epoch))
            && self.results.is_empty()
    }

    /// The epochs that the history proves to follow the archive's.
    fn later_epochs(&self, epochs: &[Epoch]) -> Vec<Epoch> {
        let last = epochs.last().expect("there is an epoch");
        let id = last.roster.roster().ok().map(|roster| roster.id());
        let later = self.history.iter().skip_while(|epoch| epoch.roster.predecessor != id);
        let later = Vec::from_iter(later.take_while(|epoch| epoch.succession.is_some()).cloned());
        let is_proven = verify_lineage(&[std::slice::from_ref(last), &later].concat()).is_ok();
        if is_proven { later } else { Vec::new() }
    }
}
