//! The votes on what the first epoch inherits.

use super::{Name, inherits};
use crate::{Certificate, Ledger, Limits, MAX_INHERITED_NAMES, MAX_NAME, Rejected, Usage};
use serde::{Deserialize, Serialize};
use tidewater_base::{Committee, Party, Roster};

/// What the author brings from before the upgrade.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// The last certificate that it holds of the old roster.
    Last(Option<Box<Certificate>>),
    /// Names that sessions have used.
    Names(Vec<(Name, Usage)>),
}

impl Ledger {
    pub(crate) fn apply_inheritance(
        &mut self,
        roster: &Roster,
        limits: &Limits,
        author: Party,
        vote: Vote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(inherits(roster) && !self.is_closed())?;
        let names = match vote {
            Vote::Last(last) => return self.heritage.take_last(roster, author, last),
            Vote::Names(names) => names,
        };
        let fits = |name: &Name| !matches!(name, Name::Plain(name) if name.len() > MAX_NAME);
        Rejected::Malformed
            .unless(names.len() <= MAX_INHERITED_NAMES && names.iter().all(|it| fits(&it.0)))?;
        Rejected::Rationed.unless(names.len() <= self.heritage.room(limits, author))?;
        for (name, usage) in names {
            if self.wants_name(author, &name) {
                self.witness(roster.committee(), author, name, usage);
            }
        }
        let names = &self.names;
        self.approvals.retain(|(terms, _)| !names.contains(&terms.name));
        Ok(())
    }

    /// Whether it would be news that this member knows of this name.
    pub(super) fn wants_name(&self, party: Party, name: &Name) -> bool {
        let earlier = self.names.earlier();
        let is_known = match name {
            Name::Plain(name) => earlier.plain.contains_key(name) || self.names.has_opened(name),
            Name::Hashed(tag) => earlier.hashed.contains_key(tag),
        };
        !is_known && self.heritage.names.get(&party).is_none_or(|own| !own.contains_key(name))
    }

    /// One of t+1 witnesses is honest, so liars can use no name up.
    fn witness(&mut self, committee: Committee, author: Party, name: Name, usage: Usage) {
        let all = &mut self.heritage.names;
        all.entry(author).or_default().insert(name.clone(), usage);
        if all.values().filter(|own| own.get(&name) == Some(&usage)).count() > committee.t() {
            all.values_mut().for_each(|own| _ = own.remove(&name));
            let earlier = self.names.earlier_mut();
            match name {
                Name::Plain(name) => earlier.plain.insert(name, usage),
                Name::Hashed(tag) => earlier.hashed.insert(tag, usage),
            };
        }
    }
}
