//! What the node keeps of a book beside the engine. It is saved in one commit, before the book itself is.

use super::{
    noted::{note_filed, note_key, note_layout},
    own::keep_book,
};
use crate::{
    api::{Problem, Submission},
    hub::Hub,
};
use std::sync::atomic::Ordering::Relaxed;
use tidewater_base::{Digest, Revision};
use tidewater_protocol::{Offer, Sender};
use tidewater_tables::{Totals, is_clearing};

pub(crate) struct Enclosures {
    roster: Digest,
    /// The figures, if a report will need them.
    copy: Option<Vec<i128>>,
    /// The key of a sender that needs it to repeat the book.
    key: Option<[u8; 16]>,
    totals: Vec<Totals>,
    /// The order's layout, if that has read the book, with the book's terms and revision.
    layout: Option<((Digest, Revision), String)>,
}

impl Enclosures {
    pub fn of(
        hub: &Hub,
        session: &str,
        offer: &Offer,
        totals: Vec<Totals>,
        layout: Option<String>,
    ) -> Self {
        let view = hub.view();
        let plan = view.plans.get(session);
        let is_reported = plan.is_some_and(|(_, plan)| is_clearing(plan.declarations()));
        // A repeat after the result gives a report the positions that a lost disk took.
        let is_reported = is_reported || view.result(session).is_some();
        Self {
            roster: offer.roster,
            copy: (is_reported && hub.config.keep_positions).then(|| offer.figures.clone()),
            key: offer.key.filter(|_| offer.sender == Sender::Blind),
            totals,
            layout: layout.map(|text| ((offer.proposal, offer.revision), text)),
        }
    }

    pub fn save(self, hub: &Hub, session: &str, book: &Submission) -> Result<(), Problem> {
        let Self { roster, copy, key, totals, layout } = self;
        if copy.is_some() {
            // A node needs the most memory from here until the stock is made.
            drop(hub.recent.result.try_lock().map(|mut last| last.take()));
        }
        hub.transact(|disk| {
            note_filed(disk, session, book, &totals);
            if let Some(key) = key {
                note_key(disk, session, book, key);
            }
            if let Some((name, text)) = layout {
                note_layout(disk, session, name, text);
            }
            if let Some(copy) = copy {
                keep_book(disk, session, roster, book.version, &copy);
            }
        })?;
        // After a lost disk, the book may come again once its result is here.
        hub.recent.has_new_positions.fetch_or(hub.view().result(session).is_some(), Relaxed);
        Ok(())
    }
}
