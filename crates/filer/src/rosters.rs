//! Whose signatures an outsider believes: the pinned roster's, and those of each that it hands over to.

use super::{Carrier, FilingError, Outsider};
use tidewater_api::{Code, Epoch, Problem, outdating, verify_lineage};
use tidewater_base::{Digest, Roster};
use tidewater_client::ClientError;
use tidewater_folder::{
    Error,
    files::{exists, read_roster, write_roster},
};

impl Outsider {
    /// Pins the newest roster that the pinned one has handed over to, step by step, and returns it.
    pub fn follow(&self, carrier: &Carrier, epochs: &[Epoch]) -> Result<Roster, FilingError> {
        let pin = self.pinned()?;
        let is_pinned = |epoch: &Epoch| epoch.roster.roster().is_ok_and(|it| it.id() == pin);
        let Some(pinned) = epochs.iter().position(is_pinned) else {
            return Err(self.without_pinned(carrier, epochs, pin)?);
        };
        if let Some(release) = outdating(epochs, pin, tidewater_protocol::release_number()) {
            return Err(FilingError::Outdated(release));
        }
        verify_lineage(&epochs[pinned..]).map_err(FilingError::Untrusted)?;
        let mut rosters = Vec::new();
        for epoch in &epochs[pinned..] {
            rosters.push(epoch.roster.roster().map_err(FilingError::Untrusted)?);
        }
        // Each names its predecessor. A filer that was pinned anew needs those for its earlier nights.
        for earlier in epochs[..pinned].iter().rev().map_while(|epoch| epoch.roster.roster().ok()) {
            if rosters[0].predecessor() == Some(earlier.id()) {
                rosters.insert(0, earlier);
            }
        }
        rosters.iter().try_for_each(|roster| self.keep_roster(roster))?;
        let newest = rosters.pop().expect("the pinned one is among them");
        if newest.id() != pin {
            // Another command may have followed further meanwhile.
            let _alone = self.lock_pins()?;
            if self.heir(&newest, self.pinned()?)?.is_none() {
                self.pin(newest.id())?;
            }
        }
        Ok(newest)
    }

    /// What to make of a carrier whose rosters lack the pinned one. An honest one may not have followed yet.
    fn without_pinned(
        &self,
        carrier: &Carrier,
        epochs: &[Epoch],
        pinned: Digest,
    ) -> Result<FilingError, Error> {
        let url = carrier.url();
        let is_behind = match epochs.last().and_then(|epoch| epoch.roster.roster().ok()) {
            Some(newest) => self.heir(&newest, pinned)?.is_some(),
            None => false,
        };
        Ok(if is_behind {
            let cause = format!("{url} has yet to follow a change of roster");
            ClientError::Refused(Problem::new(Code::Unavailable, cause)).into()
        } else {
            FilingError::Foreign(format!("{url} does not come from the pinned roster {pinned}"))
        })
    }

    /// The roster with this fingerprint, if that is the pinned one or that comes from it.
    pub fn trusted(&self, id: Digest) -> Result<Option<Roster>, Error> {
        let Some(roster) = self.kept_roster(id)? else { return Ok(None) };
        Ok(self.heir(&roster, self.pinned()?)?.and(Some(roster)))
    }

    /// The pinned roster and those before it, newest first, as far as the folder has them.
    pub fn lineage(&self) -> Result<Vec<Roster>, Error> {
        let (mut lineage, mut wanted) = (Vec::new(), Some(self.pinned()?));
        while let Some(roster) = wanted.map(|id| self.kept_roster(id)).transpose()?.flatten() {
            wanted = roster.predecessor();
            lineage.push(roster);
        }
        Ok(lineage)
    }

    pub(super) fn keep_roster(&self, roster: &Roster) -> Result<(), Error> {
        match self.kept_roster(roster.id())? {
            Some(_) => Ok(()),
            None => write_roster(&self.roster_path(roster.id()), roster),
        }
    }

    /// A damaged copy counts as none, since any listener gives it again.
    fn kept_roster(&self, id: Digest) -> Result<Option<Roster>, Error> {
        let path = self.roster_path(id);
        let roster = exists(&path)?.then(|| read_roster(&path).ok()).flatten();
        Ok(roster.filter(|roster| roster.id() == id))
    }

    /// The roster with this fingerprint, if that is `ancestor` or comes from it.
    pub(super) fn heir(&self, ancestor: &Roster, id: Digest) -> Result<Option<Roster>, Error> {
        if id == ancestor.id() {
            return Ok(Some(ancestor.clone()));
        }
        let Some(roster) = self.kept_roster(id)? else { return Ok(None) };
        match roster.predecessor() {
            Some(predecessor) => Ok(self.heir(ancestor, predecessor)?.and(Some(roster))),
            None => Ok(None),
        }
    }
}
