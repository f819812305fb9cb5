//! Who gives a bank that has left its records and its copies.
//!
//! It has links only under its last roster, whose members may all have gone. So today's members answer in their places.

use tidewater_base::{Card, Party, PartySet, Roster};

/// The members of `newest` that answer under `old`, each with one of its `places`. One that had such a place keeps
/// it, and those that have joined since share the rest.
pub fn stand_ins<'a>(old: &Roster, places: PartySet, newest: &'a Roster) -> Vec<(Party, &'a Card)> {
    let (mut seated, mut vacant) = (Vec::new(), Vec::new());
    let is_same = |a: &Card, b: &Card| a.name == b.name || a.link_key == b.link_key;
    for place in places.iter() {
        match newest.cards().iter().find(|it| is_same(it, &old.cards()[place])) {
            Some(card) => seated.push((place, card)),
            None => vacant.push(place),
        }
    }
    let is_new = |card: &&Card| !old.cards().iter().any(|it| is_same(it, card));
    seated.extend(vacant.into_iter().cycle().zip(newest.cards().iter().filter(is_new)));
    seated
}
