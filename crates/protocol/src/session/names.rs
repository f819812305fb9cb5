//! The names that sessions have used up, in any epoch. None is ever used again.

use super::Ending;
use crate::{NameTag, Usage, UsedNames};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The names that earlier epochs used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierNames {
    /// Each with what became of its session.
    pub plain: BTreeMap<String, Usage>,
    /// Those that are known only as digests, from the transfers before the first lasting state.
    pub hashed: UsedNames,
}

impl EarlierNames {
    /// What became of the session of this name, if there was one.
    pub fn usage(&self, name: &str) -> Option<Usage> {
        self.plain.get(name).or_else(|| self.hashed.get(&NameTag::of(name))).copied()
    }
}

/// Every used name. A clone shares its maps, so the status can have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The sessions that have opened in this epoch, with the ending of each that had no seal.
    opened: Arc<BTreeMap<String, Option<Ending>>>,
    earlier: Arc<EarlierNames>,
}

impl Names {
    pub(crate) fn after(earlier: EarlierNames) -> Self {
        Self { opened: Arc::default(), earlier: Arc::new(earlier) }
    }

    /// Whether a session of this name has opened, in any epoch.
    pub fn contains(&self, name: &str) -> bool {
        self.has_opened(name) || self.earlier.usage(name).is_some()
    }

    /// Whether one has opened in this epoch.
    pub fn has_opened(&self, name: &str) -> bool {
        self.opened.contains_key(name)
    }

    /// The names of all those.
    pub fn opened(&self) -> impl ExactSizeIterator<Item = &String> {
        self.opened.keys()
    }

    /// Whether this is a clone of that, and neither has changed since. It looks at no name.
    pub(crate) fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.opened, &other.opened) && Arc::ptr_eq(&self.earlier, &other.earlier)
    }

    /// Those of earlier epochs.
    pub fn earlier(&self) -> &EarlierNames {
        &self.earlier
    }

    /// How the session of this name ended, if it did before its seal.
    pub fn ending(&self, name: &str) -> Option<Ending> {
        self.opened.get(name).copied().unwrap_or_else(|| Ending::of(self.earlier.usage(name)?))
    }

    /// Every session that ended before its seal, and whose name is known.
    pub fn ended(&self) -> impl Iterator<Item = (&String, Ending)> {
        let earlier = self.earlier.plain.iter().map(|(name, usage)| (name, Ending::of(*usage)));
        let opened = self.opened.iter().map(|(name, ending)| (name, *ending));
        earlier.chain(opened).filter_map(|(name, ending)| Some((name, ending?)))
    }

    pub(crate) fn take(&mut self, name: &str) {
        Arc::make_mut(&mut self.opened).insert(name.to_owned(), None);
    }

    pub(crate) fn end(&mut self, name: String, ending: Ending) {
        Arc::make_mut(&mut self.opened).insert(name, Some(ending));
    }

    /// Frees the name of a session that has promised nothing.
    pub(crate) fn release(&mut self, name: &str) {
        Arc::make_mut(&mut self.opened).remove(name);
    }

    /// What the next epoch has as its earlier names. No session may be open.
    pub(crate) fn all(&self) -> EarlierNames {
        let mut all = EarlierNames::clone(&self.earlier);
        let usage = |ending: &Option<Ending>| ending.map_or(Usage::Sealed, Usage::from);
        all.plain.extend(self.opened.iter().map(|(name, ending)| (name.clone(), usage(ending))));
        all
    }
}
