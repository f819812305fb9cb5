//! The disk that a session's books take of this party, and whether they complete without it.

use crate::{
    DealingId,
    avss::holdings::Holdings,
    dispersal::blobs::Blobs,
    ledger::Session,
    runtime::{
        context::{Cx, Timer},
        waits::Wait,
    },
};
use std::collections::BTreeSet;
use tidewater_algebra::ring::{self, Extent};
use tidewater_program::Footprint;
use tidewater_sharing::blob;

/// The trips through the log in which a book completes, if some parties give no ack.
const TRIPS: u32 = 6;

/// What a party has saved of a session that it works for.
pub(crate) type Saved<'a> = (&'a Holdings, &'a Blobs);

/// The books that the log has named for one session.
#[derive(Clone, Copy, Default)]
pub(super) struct Books {
    /// The disk for the shares and fragments that this party has, or is taking.
    pub held: u64,
    /// The same for those that it lacks.
    pub lacking: u64,
    /// The most that the banks which have yet to file will add, if none is at fault.
    pub to_come: u64,
    /// The oldest incomplete book of which it lacks something.
    pub wanted: Option<DealingId>,
    /// The book with which a quorum of banks had filed.
    pub filled: Option<DealingId>,
}

/// Whether a session's books complete without this party.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// This one has not, since the timer started.
    Awaits(DealingId, Timer),
    Shown,
}

impl Books {
    pub fn of(cx: &Cx, session: &Session, saved: Option<Saved>) -> Self {
        let size = |sections: &[Vec<Extent>]| -> u64 {
            sections.iter().map(|columns| ring::bytes(columns) as u64).sum()
        };
        let each = size(&session.terms.sections);
        let of_banks = session.input_ids().map(|id| (id, each));
        let of_filers = session.terms.filers.iter().map(|terms| size(&terms.sections));
        let of_filers =
            of_filers.flat_map(|each| session.filers.dealings().map(move |id| (id, each)));
        let mut books = Self::default();
        for (id, bytes) in of_banks.chain(of_filers) {
            let dealing = &session.avss.dealings[&id];
            let shares = Footprint::stored(bytes);
            let fragment = Footprint::stored(blob::fragment_len(cx.committee, bytes) as u64);
            let before = books.lacking;
            if dealing.seeded.contains(cx.me) {
                // Its stream is its shares.
            } else if dealing.acks.contains(cx.me) || saved.is_some_and(|it| it.0.holds(id)) {
                books.held += shares;
            } else {
                books.lacking += shares;
            }
            for blob in dealing.dispersed.values() {
                if saved.is_none_or(|it| it.1.fragments.has(*blob)) {
                    books.held += fragment;
                } else if !dealing.complete {
                    books.lacking += fragment;
                }
            }
            if books.lacking > before && !dealing.complete {
                books.wanted = Some(books.wanted.map_or(id, |oldest| oldest.min(id)));
            }
        }
        let filed = session.filings.values().filter_map(|it| it.accepted.or(it.pending));
        let filed = BTreeSet::from_iter(filed);
        books.filled = filed.iter().nth(cx.committee.quorum() - 1).copied();
        if !session.is_sealed() {
            books.to_come = (cx.committee.n - filed.len()) as u64 * Footprint::stored(each);
        }
        books
    }
}

impl Need {
    /// What is known now that the `wanted` book is the oldest which may need this party.
    pub fn after(known: Option<Self>, cx: &mut Cx, wanted: Option<DealingId>) -> Option<Self> {
        let mut timer = match known {
            Some(Self::Shown) => return known,
            Some(Self::Awaits(book, timer)) if Some(book) == wanted => timer,
            _ => Timer::default(),
        };
        let book = wanted?;
        let has_waited = cx.after(&mut timer, cx.wait(Wait::Needed).max(cx.io.log_delay * TRIPS));
        Some(if has_waited { Self::Shown } else { Self::Awaits(book, timer) })
    }
}
