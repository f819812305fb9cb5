//! The exposure of a long dealing, which takes no disk.
//!
//! Only t+1 honest holders are certain, and t liars may stall, so a victim that saved what it fetches would need
//! room for 2t+1 Δ. It fetches them twice instead. First each holder's pieces pass by the header's check, and are
//! dropped. Then it takes each piece from any t+1 holders that have passed, and interpolates its own. A holder's list
//! fixes its pieces, so the second time gives the bytes that were checked.

use super::holders::{at_own_point, gather_keys};
use crate::{
    avss::{
        Whole,
        download::{Download, window},
        holdings::Holdings,
    },
    context::cx::Cx,
    ledger::{Dealing, Session},
    require,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_algebra::ring::{Column, Joined};
use tidewater_base::{Committee, Party};
use tidewater_sharing::dealing::{Header, Key, Piece, PieceCheck, Shape};

pub(super) struct LongExposure {
    check: PieceCheck,
    /// All pieces of a Δ. Those of the secrets come first.
    pieces: Vec<Piece>,
    /// The holders that have shown their keys, and have not failed the check.
    holders: BTreeMap<Party, ExposedHolder>,
    /// This party's shares, as far as they are known.
    shares: Vec<Column>,
    /// The pieces of them that are not, each with the unseeded holders' pieces that have come for it.
    unknown: BTreeMap<usize, BTreeMap<Party, Bytes>>,
}

struct ExposedHolder {
    key: Key,
    download: Download,
    /// The pieces that have yet to pass by the check.
    unchecked: BTreeSet<usize>,
    /// The sum of the others' terms.
    sum: Option<Column>,
    /// Whether its Δ has passed, and a turn has since asked it for nothing. Until then it counts as having
    /// answered the requests for its last pieces, and would not be asked for those again.
    is_good: bool,
}

impl ExposedHolder {
    /// A seeded holder has no pieces to fetch.
    fn is_seeded(&self) -> bool {
        self.download.pieces().is_empty()
    }
}

impl LongExposure {
    pub fn new(committee: Committee, shape: Shape, header: Header) -> Option<Self> {
        let secrets = 0..shape.pieces_of_secrets(committee).len();
        Some(Self {
            pieces: shape.pieces(committee),
            holders: BTreeMap::new(),
            shares: shape.columns.iter().map(|extent| extent.zeros()).collect(),
            unknown: secrets.map(|index| (index, BTreeMap::new())).collect(),
            check: PieceCheck::new(committee, shape, header)?,
        })
    }

    /// This party's shares, once they are known.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &Holdings,
        dealing: &Dealing,
    ) -> Option<Vec<Column>> {
        let shape = session.shape_of(dealing);
        for (party, key, list, header) in gather_keys(cx, session, holdings, dealing) {
            let source = (Whole::Exposed(dealing.id), party);
            if let Some(download) = Download::new(cx, (&shape, &header), (party, list), source) {
                let unchecked = (0..self.pieces.len()).collect();
                let holder = ExposedHolder { key, download, unchecked, sum: None, is_good: false };
                self.holders.entry(party).or_insert(holder);
            }
        }
        self.interpolate(cx, session);
        for holder in self
            .holders
            .values_mut()
            .filter(|holder| !holder.is_good && holder.unchecked.is_empty())
        {
            holder.is_good = true;
            cx.again();
        }
        self.check_holders(cx, session);
        require(self.unknown.is_empty())?;
        Some(std::mem::take(&mut self.shares))
    }

    /// Takes each holder's check a few pieces on. That goes on after t+1 have passed, as those may stall.
    fn check_holders(&mut self, cx: &mut Cx, session: &Session) {
        let mut come = Vec::new();
        for (&party, holder) in
            self.holders.iter_mut().filter(|(_, holder)| !holder.unchecked.is_empty())
        {
            let unchecked = holder.unchecked.iter().copied();
            let pieces = match holder.is_seeded() {
                true => unchecked.take(1).map(|index| (index, Bytes::new())).collect(),
                false => holder.download.fetch(cx, session, unchecked).0,
            };
            come.extend(pieces.into_iter().map(|piece| (party, piece)));
        }
        let term = |(party, (index, bytes)): (Party, (usize, Bytes))| {
            (party, index, self.check.term(&self.holders[&party].key, &self.pieces[index], &bytes))
        };
        for (party, index, mut sum) in come.into_par_iter().map(term).collect::<Vec<_>>() {
            let Some(holder) = self.holders.get_mut(&party) else { continue };
            holder.sum.iter().for_each(|earlier| sum.add(earlier));
            holder.unchecked.remove(&index);
            if holder.unchecked.is_empty() && !self.check.passes(&holder.key, &sum) {
                self.holders.remove(&party);
            } else {
                holder.sum = Some(sum);
            }
            cx.again();
        }
    }

    /// Asks the good holders for the first unknown pieces, and interpolates those that t+1 of them have given.
    fn interpolate(&mut self, cx: &mut Cx, session: &Session) {
        let good = self.holders.iter_mut().filter(|(_, holder)| holder.is_good);
        let mut good = Vec::from_iter(good);
        if good.len() <= cx.committee.t() {
            return;
        }
        let wanted =
            Vec::from_iter(self.unknown.keys().copied().take(window(cx.limits, cx.committee)));
        for (party, holder) in good.iter_mut().filter(|(_, holder)| !holder.is_seeded()) {
            let lacking =
                wanted.iter().copied().filter(|index| !self.unknown[index].contains_key(party));
            for (index, bytes) in holder.download.fetch(cx, session, lacking).0 {
                self.unknown.entry(index).or_default().insert(**party, bytes);
            }
        }
        for index in wanted {
            let (piece, come) = (&self.pieces[index], &self.unknown[&index]);
            let given = good
                .iter()
                .filter(|(party, holder)| holder.is_seeded() || come.contains_key(party));
            let given = Vec::from_iter(given.take(cx.committee.t() + 1));
            if given.len() <= cx.committee.t() {
                continue;
            }
            let rows = given.into_par_iter().map(|(party, holder)| {
                let bytes = come.get(party).map_or(&[][..], |bytes| bytes);
                (**party, Joined::of([&holder.key.shares_in(piece, bytes)]))
            });
            let Some(own) = at_own_point(cx, &rows.collect()) else { continue };
            self.shares[piece.column()].part_mut(piece.entries.clone()).copy_from(own.views()[0]);
            self.unknown.remove(&index);
            cx.again();
        }
    }
}
