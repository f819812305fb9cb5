//! Where filers stand in delivered results, of any age.

use crate::{
    MAX_SESSIONS, Verdict,
    archive::{OUTCOMES, Place},
    context::view::View,
    results::Results,
};
use std::collections::{BTreeMap, btree_map::Entry};
use tidewater_base::Digest;
use tidewater_evidence::Seat;

/// The seats of the results that were last asked about.
#[derive(Default)]
pub(super) struct Archived {
    read: BTreeMap<Place, Read>,
    turn: u64,
}

struct Read {
    /// An abandoned result lists none.
    seats: Option<BTreeMap<u32, Seat>>,
    /// The turn in which they were last used.
    used: u64,
}

fn find(results: &Results, proposal: Digest) -> Option<(Place, &Verdict)> {
    results.newest_first().find(|(_, verdict)| verdict.proposal == proposal)
}

fn is_latest(results: &Results, place: Place) -> bool {
    results.latest().any(|(latest, _)| latest == place)
}

impl Archived {
    /// The name and the seats of the result with this proposal, if this member has it.
    pub fn seats(
        &mut self,
        view: &mut View,
        results: &Results,
        proposal: Digest,
    ) -> Option<(String, &BTreeMap<u32, Seat>)> {
        let (place, verdict) = find(results, proposal)?;
        let read = match self.read.entry(place) {
            Entry::Occupied(kept) => kept.into_mut(),
            // One that is missing or damaged may be fetched again.
            Entry::Vacant(free) => {
                free.insert(Read { seats: OUTCOMES.salvage(view.disk, &place)?.seats(), used: 0 })
            }
        };
        read.used = self.turn;
        Some((verdict.session.clone(), read.seats.as_ref()?))
    }

    /// Whether that would read an outcome which may soon be dropped, and so be read again and again.
    pub fn is_dear(&self, view: &mut View, results: &Results, proposal: Digest) -> bool {
        find(results, proposal).is_some_and(|(place, _)| {
            !self.read.contains_key(&place)
                && !is_latest(results, place)
                && OUTCOMES.contains(view.disk, &place)
        })
    }

    /// Ends a turn. It keeps the latest results, those that the turn has used, and a few more.
    pub fn tidy(&mut self, results: &Results) {
        let is_idle =
            |(place, read): &(&Place, &Read)| read.used < self.turn && !is_latest(results, **place);
        let idle = self.read.iter().filter(is_idle);
        let mut idle = Vec::from_iter(idle.map(|(place, read)| (read.used, *place)));
        idle.sort();
        idle.iter().rev().skip(MAX_SESSIONS).for_each(|(_, place)| _ = self.read.remove(place));
        self.turn += 1;
    }
}
