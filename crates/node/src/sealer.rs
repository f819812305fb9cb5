//! Seals the bank's records to its recovery keys, for the engine.

use crate::{Config, Error, Folder};
use tidewater_base::Digest;
use tidewater_folder::RecoveryKeys;
use tidewater_program::{Job, declarations, nets_plain_amounts};
use tidewater_protocol::records::{Amounts, Sealer};
use tidewater_tables::{by_group, is_clearing};

/// The most groups in a catalogue for which a bank's records have its position in every group. Every member stores
/// every bank's records, so beyond this they have only the groups that are or were in breach.
pub(crate) const MAX_RECORDED_GROUPS: usize = 4096;

pub(crate) struct AgeSealer {
    keys: RecoveryKeys,
    name: Digest,
    keeps_positions: bool,
}

impl AgeSealer {
    /// Makes a recovery key if the folder has none, as one from an earlier release has not.
    pub fn new(folder: &Folder, config: &Config) -> Result<Self, Error> {
        let keys = folder.ensure_recovery_keys()?;
        if let Some(advice) = folder.recovery_advice()? {
            tracing::warn!("{advice}");
        }
        Ok(Self { name: keys.digest(), keys, keeps_positions: config.keep_positions })
    }
}

/// The public bound on a position in a clearing job. Other jobs have no positions.
pub(crate) fn position_bound(job: &Job) -> Option<i128> {
    let declared = declarations(&job.source).ok().filter(is_clearing)?;
    nets_plain_amounts(&job.source).then(|| declared.inputs[0].gross.unwrap_or(i128::MAX))
}

impl Sealer for AgeSealer {
    fn key(&self) -> Digest {
        self.name
    }

    fn seal(&self, plain: &[u8]) -> Vec<u8> {
        self.keys.seal(plain)
    }

    fn groups(&self, job: &Job, figures: &[i128]) -> Option<Amounts> {
        let bound = position_bound(job).filter(|_| self.keeps_positions)?;
        let count =
            Some(job.axes.get("group")?.len()).filter(|count| *count <= MAX_RECORDED_GROUPS)?;
        let groups = by_group(count, job.maps.get("group_of")?, figures);
        Some(Amounts::new(groups, bound))
    }
}
