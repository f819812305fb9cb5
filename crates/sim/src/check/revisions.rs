//! No commit lowers the revision of a bank's accepted book, or puts another book under it.

use super::{Breach, Promise};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Revision};
use tidewater_protocol::Ledger;

/// The accepted book of each bank, liars too, by the session's name.
#[derive(Default)]
pub(crate) struct Revisions(BTreeMap<(String, Party), (Option<Revision>, Digest)>);

impl Revisions {
    pub fn follow(&mut self, ledger: &Ledger) -> Result<(), Breach> {
        for session in ledger.sessions.values() {
            for input in session.accepted() {
                let (name, bank) = (&session.terms.name, input.dealer);
                let now = (input.revision(), input.digest);
                let before = self.0.insert((name.clone(), bank), now).unwrap_or(now);
                Promise::Acceptance.require(now == before || now.0 > before.0, || {
                    format!("in {name}, bank {bank} has gone from {before:?} to {now:?}")
                })?;
            }
        }
        Ok(())
    }
}
