//! The bank's own positions in each result.
//!
//! The engine erases a book when its session ends. So the node keeps a copy of each clearing book
//! until the result is here, saves the positions of the one that counted, and erases them all.

use super::{
    counted::Counted,
    read::{has_expired, is_discarded, load},
    recovered::{self, RECOVERED},
    sealed_books::{self, BOOKS},
};
use crate::{
    api::{Problem, ResultSummary},
    hub::Hub,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Disk, Mendable, Table};
use tidewater_program::{Status, nets_plain_amounts};
use tidewater_protocol::{Offer, archive::listing, name_digest};
use tidewater_report::Positions;
use tidewater_tables::is_clearing;

/// By the result's index.
pub(crate) const POSITIONS: Table<u64, Own, Mendable> = Table::secret("positions", 1);

/// What takes the place of those that could not be read. They lie apart, as the next start may read those again.
pub(super) const STAND_INS: Table<u64, Own, Mendable> = Table::secret("stand-in-positions", 1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Own {
    pub positions: Positions,
    /// Whether these take the place of some that the disk has damaged.
    pub was_damaged: bool,
}

/// The figures of a book, which its report will need.
pub(crate) struct BookCopy {
    roster: Digest,
    figures: Vec<i128>,
}

impl BookCopy {
    /// There is none unless the bank keeps positions, and the session has a report.
    pub fn of(hub: &Hub, session: &str, offer: &Offer) -> Option<Self> {
        let view = hub.view();
        let plan = view.plans.get(session);
        let is_reported = plan.is_some_and(|(_, plan)| is_clearing(plan.declarations()));
        // A repeat after the result gives a report the positions that a lost disk took.
        let is_reported = is_reported || view.result(session).is_some();
        (is_reported && hub.config.keep_positions)
            .then(|| Self { roster: offer.roster, figures: offer.figures.clone() })
    }

    /// Saves it before the engine saves the book. A crash may have left the copy of another, which never got that version.
    pub fn save(self, hub: &Hub, session: &str, version: u32) -> Result<(), Problem> {
        // A node needs the most memory from here until the stock is made.
        drop(hub.recent.result.try_lock().map(|mut last| last.take()));
        let Digest(submission) = Digest::of("tidewater 1 kept book", &(self.roster, version));
        let number = submission.first_chunk().expect("a digest is longer than a number");
        let key = (name_digest(session), u64::from_le_bytes(*number));
        hub.transact(|disk| BOOKS.put(disk, &key, &self.figures))
    }
}

/// Erases the books of sessions that have ended, once any positions are saved or the node `has_given_up`.
pub(super) fn settle_books(hub: &Hub, has_given_up: bool) -> Result<(), Problem> {
    if !hub.config.keep_positions {
        return hub.transact(|disk| {
            BOOKS.clear(disk);
            POSITIONS.clear(disk);
            STAND_INS.clear(disk);
            RECOVERED.clear(disk);
            sealed_books::SEALED_BOOKS.clear(disk);
        });
    }
    // Listed first, so that the view knows every session that they are for.
    let books = hub.transact(|disk| BOOKS.keys(disk))?;
    let view = hub.view();
    let is_sure = view.engine.caught_up && view.engine.awaited.is_empty();
    for key @ (session, _) in books {
        let is_named = |name: &str| name_digest(name) == session;
        if view.engine.sessions.iter().any(|own| is_named(&own.name)) {
            continue;
        }
        match view.results.iter().rfind(|result| is_named(&result.name)) {
            Some(result) if result.abandoned || is_discarded(hub, result)? => {}
            // It was passed over, and may yet come. Its certificate tells the drafts already.
            Some(result) if has_expired(hub, result)? => {
                let copy = hub.transact(|disk| BOOKS.salvage(disk, &key))?.unwrap_or_default();
                let may_count = |it: Counted| it.opening.is_none() || it.has(&copy);
                if Counted::in_result(hub, result)?.is_some_and(may_count) {
                    continue;
                }
            }
            Some(result) => {
                // Only the opening tells a draft. It may be back at the next start, or with `recover`.
                if !positions(hub, result)?.positions.is_whole()
                    && Counted::in_result(hub, result)?.is_some_and(|it| it.opening.is_none())
                {
                    continue;
                }
            }
            None if is_sure => {}
            None if has_given_up => sealed_books::seal(hub, key)?,
            None => continue,
        }
        let _alone = hub.recent.positions.lock().expect("the lock is not poisoned");
        // One that could not be read just now is looked at again after the next start.
        hub.transact(|disk| BOOKS.contains(disk, &key).then(|| BOOKS.remove(disk, &key)))?;
    }
    sealed_books::erase_spent(hub, &view, is_sure)
}

/// Marks the positions that a copy of the archive lacks, as they or their book were damaged.
pub(crate) fn mark_lost_positions(original: &mut dyn Disk, copy: &mut dyn Disk) {
    let books = BOOKS.keys(original).into_iter().filter(|key| !BOOKS.contains(copy, key));
    let sessions = Vec::from_iter(books.map(|(session, _)| session));
    for (index, result) in (0..).zip(listing(copy)) {
        let were_known =
            POSITIONS.contains(original, &index) || sessions.contains(&name_digest(&result.name));
        if were_known && !POSITIONS.contains(copy, &index) {
            POSITIONS.put(copy, &index, &Own { was_damaged: true, ..Own::default() });
        }
    }
}

/// What is known of the positions in a result. It takes them from a copy of the book, or from the bank's records.
pub(super) fn positions(hub: &Hub, summary: &ResultSummary) -> Result<Own, Problem> {
    if !hub.config.keep_positions {
        return Ok(Own::default());
    }
    let _alone = hub.recent.positions.lock().expect("the lock is not poisoned");
    let index = &summary.index;
    let mut own = hub.transact(|disk| {
        let was_saved = POSITIONS.contains(disk, index);
        POSITIONS.salvage(disk, index).or_else(|| STAND_INS.salvage(disk, index)).unwrap_or_else(
            || {
                let own = Own { was_damaged: was_saved, ..Own::default() };
                if was_saved {
                    STAND_INS.put(disk, index, &own);
                }
                own
            },
        )
    })?;
    if !own.positions.is_whole() {
        let name = name_digest(&summary.name);
        let copies = || hub.transact(|disk| BOOKS.keys_under(disk, &name).len());
        let before = copies()?;
        if let Some(positions) = of_counted_book(hub, summary)? {
            own = Own { positions, was_damaged: false };
            hub.transact(|disk| POSITIONS.put(disk, index, &own))?;
        } else if copies()? < before {
            // Reading a damaged copy removes it.
            own.was_damaged = true;
            hub.transact(|disk| save_part(disk, index, &own))?;
        }
    }
    let used = recovered::add_to(hub, summary, &mut own.positions)?;
    if !used.is_empty() {
        own.was_damaged = false;
        hub.transact(|disk| {
            save_part(disk, index, &own);
            used.iter().for_each(|key| RECOVERED.remove(disk, key));
        })?;
    }
    Ok(own)
}

fn save_part(disk: &mut dyn Disk, index: &u64, own: &Own) {
    let is_unread = !POSITIONS.contains(disk, index) && STAND_INS.contains(disk, index);
    if is_unread { STAND_INS } else { POSITIONS }.put(disk, index, own);
}

/// The positions in the copy that opens the commitment of the input that the certificate counts.
fn of_counted_book(hub: &Hub, summary: &ResultSummary) -> Result<Option<Positions>, Problem> {
    let name = name_digest(&summary.name);
    let copies: Vec<u64> = hub.transact(|disk| BOOKS.keys_under(disk, &name))?;
    if copies.is_empty() {
        return Ok(None);
    }
    let Some(counted) = Counted::in_result(hub, summary)?.filter(|it| it.opening.is_some()) else {
        return Ok(None);
    };
    let loaded = load(hub, summary)?;
    let status = loaded.me.and_then(|me| loaded.record.outcome.statuses.get(me));
    let is_plain = nets_plain_amounts(&loaded.record.proposal.job.source);
    let night = loaded.night().filter(|_| is_plain && status == Some(&Status::Counted));
    let Some(night) = night else { return Ok(None) };
    for number in copies {
        let copy = hub.transact(|disk| BOOKS.salvage(disk, &(name, number)))?;
        if let Some(copy) = copy.filter(|copy| counted.has(copy)) {
            return Ok(Some(Positions::of_book(&night, &copy)));
        }
    }
    Ok(None)
}

#[cfg(test)]
tidewater_golden::pin!(table(BOOKS), table(POSITIONS), table(STAND_INS));
