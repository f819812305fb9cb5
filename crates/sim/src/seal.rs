//! Stands in for the recovery key. The real seal draws on the system's randomness, which no seed replays.

use crate::Scenario;
use std::sync::Arc;
use tidewater_base::{Digest, Identity, codec};
use tidewater_program::Job;
use tidewater_protocol::{
    Input,
    records::{Amounts, Content, Sealer},
};

pub(crate) struct Seal;

/// Whether the banks are about to lose most of their roster, so that each seals its results too.
pub(crate) fn seals_results(scenario: &Scenario) -> bool {
    scenario.seed % 4 == 2
}

/// What a driver tells its engine about records, at each start.
pub(crate) fn preamble(scenario: &Scenario, own: &Identity) -> Vec<Input> {
    let mut cards = own.roster.cards().to_vec();
    cards.iter_mut().for_each(|card| card.name += "'s heir");
    let strangers = tidewater_base::Roster::new(own.roster.name(), Some(own.roster.id()), cards);
    let strangers = strangers.ok().filter(|_| seals_results(scenario));
    let successor = strangers.map(|roster| Input::Successor(roster.into()));
    [Input::Sealer(Arc::new(Seal))].into_iter().chain(successor).collect()
}

impl Seal {
    pub fn open(sealed: &[u8]) -> Option<Content> {
        codec::decode(&Self.seal(sealed))
    }
}

impl Sealer for Seal {
    fn key(&self) -> Digest {
        Digest::default()
    }

    fn seal(&self, plain: &[u8]) -> Vec<u8> {
        plain.iter().map(|byte| !byte).collect()
    }

    /// Every figure is a group of its own, so that some records have several pieces.
    fn groups(&self, _: &Job, figures: &[i128]) -> Option<Amounts> {
        Some(Amounts::new(figures.iter().copied().take(100).collect(), i128::MAX))
    }
}
