//! A data folder of the first release: `archive/node`, and `<fingerprint>/engine` for its roster.

use super::formats::{Orders, Reputation, Standing};
use crate::shared::{Figures, Term};
use serde::de::DeserializeOwned;
use std::{path::Path, sync::Arc};
use tidewater_base::{Disk, DiskError, Roster, codec};
use tidewater_evidence::Certificate;
use tidewater_protocol::{
    inheritance::{Estate, Unfinished},
    name_digest,
};
use tidewater_store::{StoreDisk, released};

/// A data folder in storage format 2. Nothing here changes it.
///
/// A value that is damaged or does not decode reads as absent, and [`Released::verdict`] then fails.
pub struct Released {
    pub(crate) archive: StoreDisk,
    /// Each roster that the node served, oldest first.
    pub rosters: Vec<Arc<Roster>>,
    /// The engines' disks that are still there. All but the last were about to be erased.
    pub(crate) engines: Vec<(Arc<Roster>, StoreDisk)>,
}

pub(crate) fn load<T: DeserializeOwned>(disk: &mut dyn Disk, key: &str) -> Option<T> {
    let value = codec::decode(&disk.get(key)?);
    if value.is_none() {
        disk.fail(DiskError(format!("the first release's value {key} does not decode")));
    }
    value
}

impl Released {
    /// Opens the data folder, whose archive must be in format 2.
    pub fn open(data: &Path) -> Result<Self, DiskError> {
        let mut archive = released::read(&data.join("archive"), "node");
        let mut rosters = Vec::new();
        let mut engines = Vec::new();
        let terms = load::<Vec<Term>>(&mut archive, "terms").unwrap_or_default();
        for (at, term) in terms.iter().enumerate() {
            let roster =
                term.roster().ok_or_else(|| DiskError("a stored roster is invalid".into()));
            let roster = Arc::new(roster?);
            let store = data.join(roster.id().to_string());
            let has = |name| released::has(&store, name).map_err(|it| DiskError(it.to_string()));
            // That release left no mark of a disk, but made the engine's before the log's. An
            // earlier roster's store may be half erased.
            if has("engine")? || (at + 1 == terms.len() && has("log")?) {
                engines.push((roster.clone(), released::read(&store, "engine")));
            }
            rosters.push(roster);
        }
        let released = Self { archive, rosters, engines };
        released.verdict().map(|()| released)
    }

    /// Whether all that has been read so far was sound.
    pub fn verdict(&self) -> Result<(), DiskError> {
        let mut disks = self.engines.iter().map(|(_, disk)| disk).chain([&self.archive]);
        disks.find_map(Disk::failure).map_or(Ok(()), Err)
    }

    /// The engine's disk of the roster in service.
    fn engine(&mut self) -> Option<&mut StoreDisk> {
        let ((roster, disk), present) = self.engines.last_mut().zip(self.rosters.last())?;
        (roster.id() == present.id()).then_some(disk)
    }

    fn orders(&mut self) -> Orders {
        self.engine().and_then(|engine| load(engine, "desk")).unwrap_or_default()
    }

    /// Each roster that the node served, oldest first, with the succession that led to it.
    pub fn terms(&mut self) -> Vec<Term> {
        load(&mut self.archive, "terms").unwrap_or_default()
    }

    /// The roster that the bank last approved.
    pub fn approved(&mut self) -> Option<Term> {
        load(&mut self.archive, "approved")
    }

    /// The standing order.
    pub fn standing_order(&mut self) -> Option<Standing> {
        load(&mut self.archive, "schedule")
    }

    /// The sessions that the bank had approved, and had no result of.
    fn unfinished(&mut self) -> Vec<Unfinished> {
        let mut approvals = self.orders().approvals;
        let Some(engine) = self.engine() else { return Vec::new() };
        let certificate =
            |sequence| load::<Certificate>(engine, &format!("result/{sequence}/certificate"));
        (0u64..)
            .map_while(certificate)
            .for_each(|had| drop(approvals.remove(&had.statement.session)));
        let unfinished = approvals.into_iter().filter_map(|(name, terms)| {
            let figures =
                load::<Figures>(engine, &format!("session/figures/{}", name_digest(&name)));
            let proposal = load(engine, &format!("proposal/{}", terms.proposal))?;
            Some(Unfinished { proposal, figures: figures.map(|figures| figures.values) })
        });
        unfinished.collect()
    }

    fn has_uncertified_outcome(&mut self) -> bool {
        let keys = self.engine().map(|engine| engine.keys("result/")).unwrap_or_default();
        let mut results = keys.iter().filter_map(|key| key.strip_suffix("/outcome"));
        results.any(|result| !keys.contains(&format!("{result}/certificate")))
    }

    /// What is left of the roster in service. Its submissions come with [`Released::copy_results`].
    pub fn estate(&mut self) -> Estate {
        let saved = self.engine().and_then(|engine| load::<Reputation>(engine, "reputation"));
        let accusations = saved.unwrap_or_default().accusations;
        Estate {
            submissions: Vec::new(),
            unfinished: self.unfinished(),
            with_filers: Default::default(),
            holds_shares: self.engine().is_some_and(|engine| {
                ["session/shares/", "public/"].iter().any(|shelf| !engine.keys(shelf).is_empty())
            }),
            has_uncertified_outcome: self.has_uncertified_outcome(),
            accusations: accusations.into_iter().map(Into::into).collect(),
            approved: self.orders().handover,
            has_voted: self.orders().handover.is_some(),
            succession: self
                .engine()
                .and_then(|engine| load::<tidewater_evidence::Succession>(engine, "succession"))
                .map(Into::into),
        }
    }
}
