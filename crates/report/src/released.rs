//! Reads the comparisons that release 5 saved. The layouts here are its own, and never change.

use crate::{
    Absence, Change, Contributors,
    changes::{Breach, Recollection, Sighting},
};
use tidewater_base::{Digest, codec};

/// Banks, and filers.
type Who = (Vec<String>, Vec<String>);
/// A group, and perhaps a cell.
type Place = (String, Option<String>);
/// Each `u32` is the variant of an enum.
type Line = (Place, bool, Option<bool>, Option<u32>, i128, Option<i128>, Result<i128, u32>);
type Seen = (String, Who, Vec<(Place, i128, Option<Digest>)>);
/// The night before, the lines, the absences, those that joined, and the unconfirmed breaches.
type Head = (Option<String>, Vec<Line>, Vec<(String, Who)>, Who, Vec<Seen>);

const CHANGES: [Change; 7] = {
    use Change::*;
    [New, Continuing, Cured, Unconfirmed, LimitRaised, Removed, Regrouped]
};

/// What such a comparison knew of earlier nights. The terms of its unconfirmed breaches are unknown, so none is
/// ever called cured.
pub fn recollect(saved: &[u8]) -> Option<Recollection> {
    let ((previous, lines, absences, joined, unconfirmed), _) =
        codec::decode_prefix::<Head>(saved)?;
    let who = |(banks, filers)| Contributors { banks, filers };
    let change = |((group, cell), _, _, change, limit, ..): Line| {
        let breach = Breach { group, cell, limit: Some(limit), cells: None };
        Some((breach, *CHANGES.get(change? as usize)?))
    };
    let breach = |((group, cell), _, cells)| Breach { group, cell, limit: None, cells };
    let sighting = |(night, counted, breaches): Seen| Sighting {
        night,
        counted: who(counted),
        terms: Default::default(),
        breaches: breaches.into_iter().map(breach).collect(),
    };
    Some(Recollection {
        previous,
        changes: lines.into_iter().filter_map(change).collect(),
        absences: absences.into_iter().map(|(night, it)| Absence { night, who: who(it) }).collect(),
        joined: who(joined),
        unconfirmed: unconfirmed.into_iter().map(sighting).collect(),
    })
}
