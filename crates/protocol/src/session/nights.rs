//! One entry for each night that a quorum has agreed on, which says how far it has come.
//!
//! ```text
//!           opens        is delivered
//! Approved ──────► Open ─────────────► Sealed
//!    │    ◄──────   │
//!    │    a switch  │ is cancelled, or lapses
//!    └──────────────┴────────────────► Ended
//! ```
//!
//! A night mostly gets its entry as it opens. What fewer than a quorum say of a name is no part of it: liars can name
//! any, so that is in the banks' own [rows](crate::decisions), which bound it. From `Open` on the name is *used*, and
//! only a switch frees it again.

use super::Ending;
use crate::{NameTag, SessionId, Usage, UsedNames};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::Digest;

/// The names that earlier epochs used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierNames {
    /// Each with what became of its session.
    pub plain: BTreeMap<String, Usage>,
    /// The names that are known only as digests, from the transfers before the first lasting state.
    pub hashed: UsedNames,
}

impl EarlierNames {
    /// What became of the session of this name, if there was one.
    pub fn usage(&self, name: &str) -> Option<Usage> {
        self.plain.get(name).or_else(|| self.hashed.get(&NameTag::of(name))).copied()
    }
}

/// How far a night has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NightPhase {
    /// A quorum had approved it at a switch, and it has not opened since.
    Approved(CarriedNight),
    /// The night's session is in the ledger, sealed or not.
    Open(SessionId),
    /// A quorum has delivered its verdict.
    Sealed,
    /// The night has ended with no verdict.
    Ended(Ending),
}

/// What a night takes across a switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedNight {
    /// The digest of its proposal.
    pub proposal: Digest,
    /// Whether a quorum still stands by that. Without one the entry stays only for its extension.
    pub has_quorum: bool,
    /// The time to which a quorum has moved its cut-off, in seconds since the Unix epoch.
    pub extended_to: Option<u64>,
}

/// The nights of all epochs, by name. A clone shares its maps, so the status can have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nights {
    /// The nights of this epoch.
    phases: Arc<BTreeMap<String, NightPhase>>,
    /// How many of those have used their names.
    opened: usize,
    earlier: Arc<EarlierNames>,
}

impl NightPhase {
    fn has_opened(self) -> bool {
        !matches!(self, Self::Approved(_))
    }

    fn ending(self) -> Option<Ending> {
        if let Self::Ended(ending) = self { Some(ending) } else { None }
    }
}

impl Nights {
    /// The nights that an epoch starts from: the used names, and the unopened proposals with their extensions.
    pub(crate) fn after(earlier: EarlierNames, extended: BTreeMap<String, (Digest, u64)>) -> Self {
        let unused = extended.into_iter().filter(|(name, _)| earlier.usage(name).is_none());
        let phases = BTreeMap::from_iter(unused.map(|(name, (proposal, time))| {
            let night = CarriedNight { proposal, has_quorum: false, extended_to: Some(time) };
            (name, NightPhase::Approved(night))
        }));
        Self { phases: phases.into(), opened: 0, earlier: earlier.into() }
    }

    /// The same two for the next epoch. No session may be open.
    pub(crate) fn lasting(&self) -> (EarlierNames, BTreeMap<String, (Digest, u64)>) {
        let (mut used, mut extended) = (EarlierNames::clone(&self.earlier), BTreeMap::new());
        for (name, phase) in self.phases.iter() {
            if let NightPhase::Approved(night) = phase {
                extended
                    .extend(night.extended_to.map(|time| (name.clone(), (night.proposal, time))));
            } else {
                used.plain.insert(name.clone(), phase.ending().map_or(Usage::Sealed, Usage::from));
            }
        }
        (used, extended)
    }

    /// The phase of a night that has an entry in this epoch.
    pub fn phase(&self, name: &str) -> Option<NightPhase> {
        self.phases.get(name).copied()
    }

    /// Every such night.
    pub(crate) fn phases(&self) -> impl Iterator<Item = (&String, NightPhase)> {
        self.phases.iter().map(|(name, phase)| (name, *phase))
    }

    /// Moves a night to a phase, or takes its entry away.
    pub(super) fn enter(&mut self, name: &str, phase: Option<NightPhase>) {
        let old = self.phase(name);
        // Every status has a clone, so a change copies the map.
        if old != phase {
            let [was, is] = [old, phase].map(|phase| phase.is_some_and(NightPhase::has_opened));
            self.opened = self.opened + usize::from(is) - usize::from(was);
            let phases = Arc::make_mut(&mut self.phases);
            match phase {
                Some(phase) => phases.insert(name.to_owned(), phase),
                None => phases.remove(name),
            };
        }
    }

    /// Whether a session of this name has opened, in any epoch.
    pub fn contains(&self, name: &str) -> bool {
        self.has_opened(name) || self.earlier.usage(name).is_some()
    }

    /// Whether one has opened in this epoch.
    pub fn has_opened(&self, name: &str) -> bool {
        self.phase(name).is_some_and(NightPhase::has_opened)
    }

    /// The names of all those.
    pub fn opened(&self) -> impl Iterator<Item = &String> {
        self.phases().filter(|(_, phase)| phase.has_opened()).map(|(name, _)| name)
    }

    /// How many they are. It looks at no name.
    pub fn count_opened(&self) -> usize {
        self.opened
    }

    /// The nights that have crossed a switch, and have yet to open.
    pub(crate) fn waiting(&self) -> impl Iterator<Item = (&String, CarriedNight)> {
        let waiting = self.phases().filter_map(|(name, phase)| match phase {
            NightPhase::Approved(night) => Some((name, night)),
            _ => None,
        });
        waiting.take(self.phases.len() - self.opened)
    }

    /// The one of this name, if it has this proposal.
    pub(super) fn waiting_on(&self, name: &str, proposal: Digest) -> Option<CarriedNight> {
        let NightPhase::Approved(night) = self.phase(name)? else { return None };
        (night.proposal == proposal).then_some(night)
    }

    /// The waiting nights that a quorum stands by, with their proposals' digests.
    pub fn carried(&self) -> impl Iterator<Item = (&String, Digest)> {
        self.waiting()
            .filter(|(_, night)| night.has_quorum)
            .map(|(name, night)| (name, night.proposal))
    }

    /// Whether this is one.
    pub fn is_carried(&self, name: &str) -> bool {
        matches!(self.phase(name), Some(NightPhase::Approved(night)) if night.has_quorum)
    }

    /// Whether this is a clone of that, and neither has changed since. It looks at no name.
    pub(crate) fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.phases, &other.phases) && Arc::ptr_eq(&self.earlier, &other.earlier)
    }

    /// The names that earlier epochs have used.
    pub fn earlier(&self) -> &EarlierNames {
        &self.earlier
    }

    /// How the session of this name ended, if it did before its seal.
    pub fn ending(&self, name: &str) -> Option<Ending> {
        self.phase(name).map_or_else(|| Ending::of(self.earlier.usage(name)?), NightPhase::ending)
    }

    /// Every session that ended before its seal, and whose name is known.
    pub fn ended(&self) -> impl Iterator<Item = (&String, Ending)> {
        let earlier = self.earlier.plain.iter().map(|(name, usage)| (name, Ending::of(*usage)));
        let own = self.phases().map(|(name, phase)| (name, phase.ending()));
        earlier.chain(own).filter_map(|(name, ending)| Some((name, ending?)))
    }
}
