//! The names of the unfinished sessions with filers, kept where the next release can read them.
//!
//! An upgrade must not void filers' receipts unasked. It cannot read this release's ledger, and a
//! bank's own approvals will not do: it may have given none, or lost them with its disk.

use crate::{Verdict, context::cx::Cx, ledger::Session};
use std::collections::BTreeSet;
use tidewater_base::{Disk, Table};

const NAMES: Table<(), BTreeSet<String>> = Table::public("sessions-with-filers", 1);

pub(crate) fn load(disk: &mut dyn Disk) -> BTreeSet<String> {
    NAMES.get(disk, &()).unwrap_or_default()
}

/// What the disk has, once it has been read.
#[derive(Default)]
pub(super) struct UnfinishedNames(Option<BTreeSet<String>>);

impl UnfinishedNames {
    pub fn follow(&mut self, cx: &mut Cx, delivered: &[Verdict]) {
        let is_unfinished = |session: &&Session| {
            let is_delivered = session.sequence().is_some_and(|at| at < delivered.len() as u64);
            session.terms.filers.is_some() && !is_delivered
        };
        let sessions = cx.ledger.sessions.values().filter(is_unfinished);
        let names = BTreeSet::from_iter(sessions.map(|session| session.terms.name.clone()));
        let saved = self.0.get_or_insert_with(|| load(cx.disk));
        if *saved == names {
            return;
        }
        if names.is_empty() {
            NAMES.remove(cx.disk, &());
        } else {
            NAMES.put(cx.disk, &(), &names);
        }
        *saved = names;
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(NAMES));
