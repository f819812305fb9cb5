//! Chooses the layout of a book that comes with none.
//!
//! The order may have a new layout since an earlier book of the same revision was read, and the same file may then
//! give other figures. So a repeat and a resent book get the layout in that book's record. If the node cannot tell
//! which of the two is meant, it refuses the book.

use super::{BookRecord, BookRecords, OwnBooks, ReadWith};
use crate::{
    api::{Problem, Resent},
    hub::NodeView,
    layouts::{NAME, fits, is_approved_by_hand, of_series, order_revision},
};
use tidewater_base::{Digest, Revision};
use tidewater_program::Declarations;
use tidewater_protocol::Submission;
use tidewater_tables::Layout;

/// What has become of an earlier book of the same revision.
#[derive(Clone, Copy, Default)]
pub(crate) enum Earlier {
    /// There was none.
    #[default]
    Nothing,
    /// The earlier book counts or is being dealt, or its correction counts. So this one is not
    /// filed.
    Standing(Revision),
    /// The earlier book was interrupted, withdrawn or lost with a disk, so this one is filed anew.
    Lapsed {
        revision: Revision,
        /// What its job knows of it.
        resent: Resent,
        is_withdrawn: bool,
    },
}

impl OwnBooks {
    pub fn earlier(&self, revision: Revision, resent: Resent) -> Earlier {
        let last = self.engine.of_revision(revision).next_back();
        let is_corrected =
            self.engine.counted.as_ref().is_some_and(|counted| counted.revision > Some(revision));
        if is_corrected || self.engine.stands(revision) {
            Earlier::Standing(revision)
        } else if resent != Resent::No || last.is_some() || self.engine.decided == Some(revision) {
            let is_withdrawn = last.is_some_and(|own| own.state == Submission::Withdrawn);
            Earlier::Lapsed { revision, resent, is_withdrawn }
        } else {
            Earlier::Nothing
        }
    }
}

/// The layout for a session's book under these terms. `request` is as in the book's record.
pub(crate) fn choose_layout(
    view: &NodeView,
    session: &str,
    (terms, declared): (Digest, &Declarations),
    records: &BookRecords,
    (earlier, request): (Earlier, Option<Digest>),
) -> Result<Option<Layout>, Problem> {
    let present = of_series(view, session);
    let mut chosen = records.0.iter().filter(|record| record.layout != ReadWith::Own);
    match earlier {
        Earlier::Standing(revision) => {
            let is_repeated =
                |record: &&BookRecord| (record.terms, record.revision) == (terms, revision);
            if let Some(repeated) = chosen.clone().rfind(is_repeated) {
                return layout_of(repeated);
            }
        }
        // A sealed night files nothing.
        _ if view.is_sealed(session) => {}
        Earlier::Nothing => {}
        Earlier::Lapsed { revision, resent, is_withdrawn } => {
            let is_resent = resent == Resent::Same;
            let Some(first) = records.of_revision(revision) else {
                let present = present?;
                let cause = "this disk has lost the layout that first read it, and the order has changed \
                             since it was first set. Run `tidewater recover` if you have not";
                let is_unchanged = |order: Revision| match resent {
                    Resent::Restarted(Some(then)) => order.get() == then,
                    // A bank that approved the night by hand may have had no order when it filed.
                    _ => order <= Revision::FIRST && !is_approved_by_hand(view, session),
                };
                let is_known =
                    present.is_none() || order_revision(view, session).is_some_and(is_unchanged);
                return if is_known { Ok(present) } else { Err(unclear(revision, cause)) };
            };
            let text = match &first.layout {
                ReadWith::Own => return present,
                ReadWith::Nothing => None,
                ReadWith::Order(text) => Some(text),
            };
            // A bank withdraws a book in order to file it in another way.
            let is_taken_back = is_withdrawn && first.terms == terms;
            let is_same_job = is_resent || request.is_some() && request == first.request;
            if is_same_job && !is_taken_back && text.is_none_or(|text| fits(text, declared)) {
                return layout_of(first);
            }
            let present = present?;
            let is_unchanged = present.as_ref().map(Layout::to_string).as_ref() == text;
            return match is_unchanged || is_taken_back && !is_resent {
                true => Ok(present),
                false => Err(unclear(
                    revision,
                    "it was first read with a layout that the order no longer has",
                )),
            };
        }
    }
    match present {
        // The order is gone, and only a repeat can succeed.
        Ok(None) | Err(_) if view.result(session).is_some() => {
            chosen.rfind(|record| record.layout != ReadWith::Nothing).map_or(Ok(None), layout_of)
        }
        present => present,
    }
}

fn layout_of(record: &BookRecord) -> Result<Option<Layout>, Problem> {
    match &record.layout {
        ReadWith::Order(text) => Ok(Some(Layout::parse(NAME, text)?)),
        ReadWith::Own | ReadWith::Nothing => Ok(None),
    }
}

/// The refusal for a book that two layouts could read.
fn unclear(revision: Revision, cause: &str) -> Problem {
    Problem::invalid(format_args!(
        "revision {revision} of this book was filed before and came to nothing, and {cause}. Give --layout \
         with the book, or a higher --revision to have the order's present layout read it"
    ))
}
