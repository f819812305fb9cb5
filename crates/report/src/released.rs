//! Reads the comparisons that release 5 saved. The layouts here are its own, and never change.

use crate::{
    Contributors,
    changes::{Breach, Sighting},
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

/// The breaches that such a comparison left unconfirmed. Their terms are unknown, so none is ever called cured.
pub fn unconfirmed_in(saved: &[u8]) -> Option<Vec<Sighting>> {
    let ((.., unconfirmed), _) = codec::decode_prefix::<Head>(saved)?;
    let breach = |((group, cell), _, cells)| Breach { group, cell, limit: None, cells };
    let today = |(night, (banks, filers), breaches): Seen| Sighting {
        night,
        counted: Contributors { banks, filers },
        terms: Default::default(),
        breaches: breaches.into_iter().map(breach).collect(),
    };
    Some(unconfirmed.into_iter().map(today).collect())
}
