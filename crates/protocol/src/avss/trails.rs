//! The banks' trails in the ledger and in transfers. A bank files before its session opens, and may
//! withdraw its approval and give it again. So each is kept from its first word on a name until the seal.

use super::state::{LastWord, Trail};
use crate::{Ledger, MAX_MARKS, NameTag, Rejected, Term, limits::MAX_BEQUEATHED};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap};
use tidewater_base::{Party, codec};

/// One bank's trails in a transfer.
type Bequeathed = Vec<(NameTag, Fitted)>;

#[derive(Serialize, Deserialize)]
enum Fitted {
    Whole(Trail),
    /// Only its stamp, from which a node that has lost the trail knows as much.
    Stamp(u64),
}

impl From<Fitted> for Trail {
    fn from(fitted: Fitted) -> Self {
        match fitted {
            Fitted::Whole(trail) => trail,
            Fitted::Stamp(stamp) => Self { stamp, lacks_keys: true, ..Self::default() },
        }
    }
}

impl Ledger {
    /// What a bank has posted of its submissions to a name.
    pub fn trail(&self, name: &str, bank: Party) -> Option<&Trail> {
        self.record.trails.get(name)?.get(&bank)
    }

    /// Whether the ledger would now keep a trail of this bank's under a name. The trails no longer
    /// change once a successor is chosen, as the transfer has them.
    pub(crate) fn takes_trail(&self, name: &str, bank: Party) -> bool {
        let is_open = || self.session_named(name).is_some_and(|session| !session.is_sealed());
        self.successor.is_none() && (self.word_of(bank, name).is_some() || is_open())
    }

    pub(crate) fn post_trail(
        &mut self,
        author: Party,
        name: String,
        trail: Trail,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_trail(&name, author))?;
        Rejected::Malformed.unless(trail.marks.len() <= MAX_MARKS)?;
        let posted = self.trail(&name, author).map_or(0, |posted| posted.serial);
        Rejected::Repeated.unless(trail.serial > posted)?;
        self.record.trails.entry(name).or_default().insert(author, trail);
        Ok(())
    }

    pub(crate) fn drop_trails(&mut self) {
        if self.successor.is_some() {
            return;
        }
        let mut all = std::mem::take(&mut self.record.trails);
        all.retain(|name, trails| {
            trails.retain(|bank, _| self.takes_trail(name, *bank));
            !trails.is_empty()
        });
        self.record.trails = all;
    }

    /// Each bank's trails for the transfer, encoded. They depend on nothing that may still change.
    pub(crate) fn bequeathed_trails(&self) -> BTreeMap<Party, Vec<u8>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (name, trails) in &self.record.trails {
            for (bank, trail) in trails {
                // The book must be read again under the next roster, so its key may bring other figures.
                let last = trail.last.map(|last| LastWord { figures: None, ..last });
                let own = (NameTag::of(name), Trail { last, ..trail.clone() });
                all.entry(*bank).or_default().push(own);
            }
        }
        let fitted = |(bank, mut own): (Party, Vec<(_, Trail)>)| {
            own.sort_by_key(|(_, trail)| Reverse(trail.arrived));
            (bank, codec::encode(&fit(own, MAX_BEQUEATHED / self.words.len())))
        };
        all.into_iter().map(fitted).collect()
    }
}

/// Fits trails into so many bytes: first their stamps, and then whole ones. The first are preferred.
fn fit(trails: Vec<(NameTag, Trail)>, room: usize) -> Bequeathed {
    let size = |own: &(NameTag, Fitted)| codec::encode(own).len();
    let mut left = room;
    let mut take = |bytes| left.checked_sub(bytes).map(|rest| left = rest).is_some();
    let stamps = trails.iter().map(|(name, trail)| (*name, Fitted::Stamp(trail.stamp)));
    let mut fitted: Bequeathed = stamps.take_while(|own| take(size(own))).collect();
    for (own, (name, trail)) in fitted.iter_mut().zip(trails) {
        let whole = (name, Fitted::Whole(trail));
        if take(size(&whole) - size(own)) {
            *own = whole;
        }
    }
    fitted
}

/// This bank's newest trail for each name, in the transfers before the roster.
#[derive(Default)]
pub(crate) struct EarlierTrails(BTreeMap<NameTag, Trail>);

impl EarlierTrails {
    pub fn of(past: &[Term]) -> Self {
        let lists =
            past.iter().filter_map(|term| codec::decode::<Bequeathed>(term.trails.as_ref()?));
        Self(lists.flatten().map(|(name, own)| (name, own.into())).collect())
    }

    pub fn get(&self, name: &str) -> Option<&Trail> {
        self.0.get(&NameTag::of(name))
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Bequeathed>("bequeathed-trails"));

#[cfg(test)]
mod tests {
    use super::*;
    use crate::avss::Mark;
    use tidewater_base::MAX_PARTIES;

    fn trail(at: u64, marks: usize) -> (NameTag, Trail) {
        let marks = vec![Mark { filed: Some((1, u64::MAX)), key: Some(u64::MAX) }; marks];
        let trail = Trail { serial: 1, stamp: u64::MAX - at, marks, ..Trail::default() };
        (NameTag::of(&at.to_string()), trail)
    }

    #[test]
    fn a_trail_that_does_not_fit_a_transfer_says_that_it_lacks_keys() {
        let room = MAX_BEQUEATHED / MAX_PARTIES;
        let whole = vec![trail(0, MAX_MARKS), trail(1, 2), trail(2, MAX_MARKS)];
        let fitted = fit(whole.clone(), room);
        let fitted: Vec<Trail> = fitted.into_iter().map(|(_, own)| own.into()).collect();
        assert_eq!(fitted[1], whole[1].1);
        for at in [0, 2] {
            assert!(fitted[at].lacks_keys && fitted[at].stamp == whole[at].1.stamp);
        }
        let crowd = fit((0..1000).map(|at| trail(at, MAX_MARKS)).collect(), room);
        assert!(crowd.len() > crate::MAX_APPROVALS && codec::encode(&crowd).len() <= room + 2);
    }
}
