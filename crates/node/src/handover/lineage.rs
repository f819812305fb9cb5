//! The rosters that a node knows of, each with the proof that the one before handed over to it.

use crate::{
    Error, Folder,
    api::{Epoch, verify_lineage},
};
use std::sync::Arc;
use tidewater_base::{Card, Digest, Identity, Party, Roster};
use tidewater_protocol::{AnyTransfer, membership::Readers, records::stand_ins};

/// Every roster that this node knows of, ending with the one in service.
pub(super) struct Lineage {
    pub epochs: Vec<Epoch>,
    pub rosters: Vec<Arc<Roster>>,
    /// Whether the folder's history goes further, as it does when `data/` is from a backup.
    pub is_behind: bool,
}

impl Lineage {
    /// Reads the rosters of epochs, whose proofs the caller has checked or will.
    pub fn of(epochs: Vec<Epoch>) -> Result<Self, String> {
        let rosters = epochs.iter().map(|epoch| epoch.roster.roster().map(Arc::new));
        Ok(Self { rosters: rosters.collect::<Result<_, _>>()?, epochs, is_behind: false })
    }

    pub fn current(&self) -> &Arc<Roster> {
        self.rosters.last().expect("there is an epoch")
    }

    /// Each earlier roster, with the epoch that followed it.
    pub fn past(&self) -> impl Iterator<Item = (&Arc<Roster>, &Epoch)> {
        self.rosters.iter().zip(&self.epochs[1..])
    }

    /// This bank's place in the last roster that it holds a key of.
    pub fn last_place(&self, folder: &Folder) -> Result<Option<Identity>, Error> {
        let mut places = self.rosters.iter().rev().map(|roster| folder.identity_in(roster.clone()));
        Ok(places.find_map(Result::transpose).transpose()?)
    }

    /// Whether the roster in service names the bank that had this place.
    pub fn names(&self, place: &Identity) -> bool {
        self.current().cards().iter().any(|card| card.name == place.roster.cards()[place.me].name)
    }

    /// The first roster, if it has a predecessor. Peers are then asked for the epochs before it.
    pub fn open_end(&self) -> Option<Digest> {
        self.rosters[0].predecessor().map(|_| self.rosters[0].id())
    }

    /// Whether some handover on the way to the roster in service is not proven here, so that the
    /// node could neither trust its roster nor know all its results.
    pub fn awaits_transfer(&self) -> bool {
        let mut upgrades = self.rosters[1..].iter().filter_map(|roster| roster.upgrade());
        self.open_end().is_some() && !upgrades.any(tidewater_upgrade::lost_earlier_rosters)
    }

    /// The epochs up to this roster's, if there is one before it.
    pub fn leading_to(&self, roster: Digest) -> Option<&[Epoch]> {
        let at = self.rosters.iter().position(|known| known.id() == roster)?;
        (at > 0).then(|| &self.epochs[..=at])
    }

    /// All epochs, if `earlier` proves some that lead to the first.
    pub fn extended(&self, mut earlier: Vec<Epoch>) -> Option<Vec<Epoch>> {
        let first = self.open_end().filter(|_| earlier.len() > 1)?;
        // Nothing vouches for it, since the roster before it is not there.
        earlier[0].succession = None;
        verify_lineage(&earlier).ok().filter(|ids| ids.ends_with(&[first]))?;
        Some([&earlier, &self.epochs[1..]].concat())
    }

    /// The release of the roster in service, if a transfer names it.
    pub fn release(&self) -> Option<u32> {
        match &self.epochs.last()?.succession.as_ref()?.statement {
            AnyTransfer::Epoch(change) => Some(change.release),
            AnyTransfer::Earlier(_) => None,
        }
    }

    /// The rosters that a member who is behind may call under.
    pub fn retirements(&self) -> Vec<Retirement> {
        let retirement = |(at, (roster, next)): (usize, (&Arc<Roster>, &Epoch))| Retirement {
            roster: roster.clone(),
            news: next.clone(),
            readers: self.leavers(at),
            newest: self.current().clone(),
        };
        self.past().enumerate().map(retirement).collect()
    }

    /// The parties of a roster that the next one dropped, each with the rosters whose results it may read.
    /// A key that its bank has replaced may have been stolen. So one that has joined again gets none.
    pub fn leavers(&self, at: usize) -> Readers {
        let (so_far, later) = self.rosters.split_at(at + 1);
        let leaver = |(party, card): (Party, &Card)| {
            let seat = |roster: &Roster| roster.cards().iter().position(|it| it.name == card.name);
            let has_it = |roster: &&Arc<Roster>| seat(roster).is_some();
            let is_back = later.iter().find(has_it).is_some();
            let own =
                so_far.iter().filter(|_| !is_back).filter_map(|it| Some((it.id(), seat(it)?)));
            later.first().filter(has_it).is_none().then(|| (party, own.collect()))
        };
        self.rosters[at].cards().iter().enumerate().filter_map(leaver).collect()
    }
}

/// A roster that does not serve, and what its callers are told.
pub(super) struct Retirement {
    pub roster: Arc<Roster>,
    /// What followed it.
    pub news: Epoch,
    /// The callers that may also fetch results, and of which rosters.
    pub readers: Readers,
    /// The roster in service.
    newest: Arc<Roster>,
}

impl Retirement {
    /// The place in which this bank answers those readers with its present key, if it has any.
    pub fn stand_in(&self, folder: &Folder) -> Result<Option<(Party, Identity)>, Error> {
        if self.readers.is_empty() {
            return Ok(None);
        }
        let places = self.roster.committee().all() - self.readers.keys().copied().collect();
        let all = stand_ins(&self.roster, places, &self.newest);
        Ok(folder.identity_in(self.newest.clone())?.and_then(|own| {
            Some((all.iter().find(|it| *it.1 == own.roster.cards()[own.me])?.0, own))
        }))
    }
}
