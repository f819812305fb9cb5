//! A night as a filer has it.

use super::FilingError;
use tidewater_api::filing::Offered;
use tidewater_base::{Digest, PartySet};
use tidewater_program::Plan;
use tidewater_protocol::filers::Form;

/// A session that a quorum has opened, and that fits a filer's pins.
#[derive(Clone)]
pub struct Night {
    pub(super) offered: Offered,
    pub(super) form: Form,
}

impl Night {
    /// Its name.
    pub fn name(&self) -> &str {
        &self.offered.opened.statement.session
    }

    /// The digest of its terms.
    pub fn proposal(&self) -> Digest {
        self.offered.opened.statement.proposal
    }

    /// What its packets must fit.
    pub fn form(&self) -> &Form {
        &self.form
    }

    /// Whether a book can be sent for it. The receipt of another release's night holds all the same.
    pub(super) fn check_release(&self) -> Result<(), FilingError> {
        self.form.check_release().map_err(|cause| FilingError::Untrusted(cause.to_string()))
    }

    /// What to read a book by.
    pub fn plan(&self) -> &Plan {
        self.form.plan()
    }

    /// The members that get no Δ. Any t will do, so a listener's hint needs no trust.
    pub fn seeded(&self) -> PartySet {
        let committee = self.form.roster().committee();
        let hinted = self.offered.hint.iter().copied().filter(|member| *member < committee.n);
        let mut seeded = PartySet::default();
        for member in hinted.chain(0..committee.n) {
            if seeded.len() < committee.t() {
                seeded.insert(member);
            }
        }
        seeded
    }
}
