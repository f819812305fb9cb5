//! Exposure, which gives a cheat's victim its shares. The holders reveal theirs, and only the cheat's own
//! figures become known.
//!
//! The victim takes t+1 holders' shares, each checked against the header, and interpolates its own. Those of a
//! [long](super::long_exposure) dealing come in pieces.

use super::{
    holders::{at_own_point, gather_keys},
    long_exposure::LongExposure,
};
use crate::avss::{Slot, holdings::Holdings, piles::Use};
use crate::{
    DealingId,
    context::{cx::Cx, serving::Serve, view::View},
    ledger::{Dealing, Session},
    require,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_algebra::ring::{Column, Joined};
use tidewater_base::{Party, codec};
use tidewater_sharing::dealing::{Header, Key, Reveal};

/// The exposure of one dealing.
#[derive(Default)]
pub(super) struct Exposure {
    /// The checked shares of each holder of a short dealing.
    shares: BTreeMap<Party, Joined>,
    long: Option<LongExposure>,
}

impl Exposure {
    /// This party's shares, once they are known. It must have the header.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &Holdings,
        dealing: &Dealing,
    ) -> Option<Vec<Column>> {
        let (shape, committee) = (session.shape_of(dealing), cx.committee);
        if shape.is_long() {
            if self.long.is_none() {
                let header = holdings.headers.get(cx.disk, dealing.id)?;
                self.long = LongExposure::new(committee, shape, header);
            }
            let shares = self.long.as_mut()?.advance(cx, session, holdings, dealing)?;
            self.long = None;
            return Some(shares);
        }
        for (holder, key, delta) in gather_exposed(cx, session, holdings, dealing) {
            self.shares.insert(holder, Joined::of(&key.shares(committee, &shape, &delta)));
        }
        require(self.shares.len() > committee.t())?;
        Some(at_own_point(cx, &self.shares)?.to_columns())
    }
}

/// Keeps asking everyone to expose its shares of a short dealing, and returns the key and Δ of each holder
/// whose answer has just come and passes the header's check.
pub(crate) fn gather_exposed(
    cx: &mut Cx,
    session: &Session,
    holdings: &Holdings,
    dealing: &Dealing,
) -> Vec<(Party, Key, Bytes)> {
    let (shape, committee) = (session.shape_of(dealing), cx.committee);
    let checked = |(holder, key, delta, header): (Party, Key, Bytes, Arc<Header>)| {
        require(header.matches(&shape, committee, holder, &delta))?;
        key.verifies(committee, &shape, &header, &delta).then_some((holder, key, delta))
    };
    gather_keys(cx, session, holdings, dealing).into_par_iter().filter_map(checked).collect()
}

/// Whether a dealing holds no secret of an honest party's that is ever used. The ledger keeps an
/// upheld input only if it is sealed, and its dealer is a proven cheat. A burnt lot is on no tape.
fn is_exposable(session: &Session, dealing: &Dealing) -> bool {
    let is_burnt = |lot| session.preprocessing.lots[&lot].is_burnt();
    let mut of_cheats = session.accepted().chain(spoilt_masks(session));
    matches!(dealing.slot(), Slot::Lot(lot) if is_burnt(lot))
        || dealing.upheld && of_cheats.any(|other| other.id == dealing.id)
}

/// The dealings of folds' and annexes' lots against which a complaint was upheld. Such a lot cannot be
/// retired, so they are exposed. That shows only a cheat's own randomness.
pub(super) fn spoilt_masks(session: &Session) -> impl Iterator<Item = &Dealing> {
    let lots = session.filers.mask_lots().map(|lot| &session.preprocessing.lots[&lot]);
    let lots = lots.chain(session.annex_lots());
    let dealings = lots.flat_map(|lot| lot.dealings.values().map(|id| &session.avss.dealings[id]));
    dealings.filter(|dealing| dealing.upheld)
}

/// This party's key to a dealing, followed by its Δ, or by the list of a long one.
pub(crate) fn serve_exposure(
    view: &mut View,
    session: &Session,
    holdings: &Holdings,
    id: DealingId,
) -> Serve {
    let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
    if !is_exposable(session, dealing) {
        return Serve::Later;
    }
    let Some((header, saved)) = holdings.first_answer(view, session, dealing) else {
        return Serve::Later;
    };
    let reveal = Reveal::new(view.identity, &session.shape_of(dealing), &header);
    Serve::Now([&codec::encode(&reveal), &saved[..]].concat().into())
}

/// One piece of this party's Δ of a long dealing.
pub(crate) fn serve_exposed_piece(
    view: &mut View,
    session: &Session,
    holdings: &Holdings,
    (id, index): (DealingId, usize),
) -> Serve {
    let Some(dealing) = session.avss.dealings.get(&id) else { return view.absent(id) };
    if !is_exposable(session, dealing) || !holdings.holds(id) {
        return Serve::Later;
    }
    holdings.serve_piece(view, (session, dealing), Use::Own, index)
}
