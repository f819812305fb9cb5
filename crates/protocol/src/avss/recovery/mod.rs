//! Regaining shares of an accepted input without its dealer.
//!
//! [Exposure](exposure) serves a cheat's victim. *Repair* serves a party that lost its disk: the
//! holders send their shares under fresh masks, of which it knows only its own share. A long input is
//! asked for and decoded a few pieces at a time, in [stages](super::repair) that each have masks of their own.

mod exposure;
mod holders;
mod long_exposure;

pub(crate) use exposure::{gather_exposed, serve_exposed_piece, serve_exposure};

use super::{
    Motion, Topic, Whole, download::window, holdings::Holdings, piles::Use, receiver::Receiver,
};
use crate::{
    DealingId, LotId,
    context::{
        cx::{Cx, Timer},
        pleas::Pleas,
        serving::Serve,
        view::View,
        waits::Wait,
    },
    ledger::{Dealing, Lot, LotPhase, LotUse, Session},
    preprocessing::stock::Stockroom,
    require,
};
use exposure::{Exposure, spoilt_masks};
use std::{collections::BTreeMap, ops::Range};
use tidewater_algebra::ring::{self, Column, Joined, point};
use tidewater_base::{Committee, Party};
use tidewater_sharing::decode::Decoder;

/// A party whose pieces keep coming gets this many times as long as its own link needs for all books.
const SLOWEST_DOWNLOAD: usize = 4;

/// The wait for one missing input or mask.
#[derive(Default)]
struct MissingShares {
    /// Runs while the dealer is known to be of no use.
    hopeless: Timer,
    /// Runs while nothing comes.
    overdue: Timer,
    /// The pieces that had come of a long Δ when that wait began.
    pieces: usize,
    /// Runs from the start, so that a dealer cannot put the repair off by a trickle of pieces.
    trickle: Timer,
    exposure: Exposure,
}

/// The repair that this party is decoding.
struct Mending {
    /// The repair's latest lot.
    lot: LotId,
    inputs: Vec<DealingId>,
    /// The repaired shares: each column of each input in turn.
    shares: Vec<Column>,
    /// The answers that are awaited, by number. Short inputs all come in one, and long ones in a piece each.
    decoders: BTreeMap<usize, Decoder>,
    /// How many have been asked for.
    asked: usize,
}

#[derive(Default)]
pub(crate) struct Recovery {
    lacks: BTreeMap<DealingId, MissingShares>,
    repair: Option<Mending>,
    pleas: Pleas,
}

impl Recovery {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        receiver: &Receiver,
        holdings: &mut Holdings,
        stock: &Stockroom,
    ) {
        for (party, _) in self.pleas.due(cx, session.pleas_for_repairs()) {
            cx.motion(session, Motion::Second(party));
        }
        // Shares that it has not sought yet are not missing.
        let missing = receiver.missing_inputs().filter(|_| !receiver.yields_to_own_book);
        let missing = missing.map(|id| &session.avss.dealings[&id]);
        let missing: Vec<_> =
            missing.filter(|input| input.complete && holdings.headers.has(input.id)).collect();
        let masks = Vec::from_iter(spoilt_masks(session).filter(|mask| !holdings.holds(mask.id)));
        self.lacks.retain(|id, _| missing.iter().chain(&masks).any(|dealing| dealing.id == *id));
        for mask in masks {
            let lack = self.lacks.entry(mask.id).or_default();
            if holdings.headers.has(mask.id)
                && let Some(shares) = lack.exposure.advance(cx, session, holdings, mask)
            {
                holdings.restore(cx, session, mask, &ring::views(&shares));
            }
        }
        let mut needy = Vec::new();
        // An exposure brings every party's shares, and t cheats' inputs may all need one.
        let each = cx.committee.n * ring::bytes(&session.dealt());
        // The memory has room for the pieces of one long book.
        let room = if session.piece_bytes.is_some() { 0 } else { cx.limits.tuning.exposed_bytes };
        let mut places = (room / each.max(1)).max(1);
        for input in missing {
            let lack = self.lacks.entry(input.id).or_default();
            if input.upheld && places > 0 {
                if let Some(shares) = lack.exposure.advance(cx, session, holdings, input) {
                    holdings.restore(cx, session, input, &ring::views(&shares));
                    continue;
                }
                places -= 1;
            }
            let useless = receiver.is_refused(input.id) || !cx.io.reachable.contains(input.dealer);
            let hopeless = useless
                && input.acks.contains(cx.me)
                && cx.after(&mut lack.hopeless, cx.wait(Wait::Hopeless));
            // A long Δ that is dispersed is sure to come, for a small part of a repair's cost. Only an ack frees its
            // blob, whose place its dealer may need for a correction, and repaired shares are never acked.
            let is_coming = session.piece_bytes.is_some()
                && input.dispersed.contains_key(&cx.me)
                && !input.upheld;
            // Shares that only await this party's own check are not missing.
            if !is_coming
                && (hopeless || lack.is_overdue(cx, holdings, input, each))
                && !receiver.is_checking(input)
            {
                needy.push(input.id);
            }
        }
        // Those within the ration do not wait for the others.
        let has_ration = |id: &_| session.may_repair(cx.me, session.avss.dealings[id].dealer);
        if needy.iter().any(has_ration) {
            needy.retain(has_ration);
        }
        if let Some(lot) = session.repair_of(cx.me) {
            self.repair(cx, session, holdings, stock, lot);
        } else if !needy.is_empty() && !session.avss.repairs.asked.contains_key(&cx.me) {
            needy.sort_unstable();
            needy.truncate(session.repair_batch(cx.limits));
            cx.motion(session, Motion::Repair(needy));
        }
    }

    fn repair(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &mut Holdings,
        stock: &Stockroom,
        lot: &Lot,
    ) -> Option<()> {
        let LotUse::Repair(_, inputs) = &lot.usage else { return None };
        require(lot.phase() != LotPhase::Dealing)?;
        if inputs.iter().all(|id| holdings.holds(*id)) {
            self.repair = None;
            cx.motion(session, Motion::Repaired(lot.id));
            return None;
        }
        let stage = session.repair_stage(cx.committee, cx.me);
        let goes_on = |mending: &Mending| {
            stage.start > 0 && mending.inputs == *inputs && mending.has_decoded(stage.start)
        };
        self.repair.take_if(|mending| mending.lot != lot.id && !goes_on(mending));
        if self.repair.is_none() && stage.start > 0 {
            // A restart has taken the earlier stages, so it ends this repair and asks for another.
            cx.motion(session, Motion::Repaired(lot.id));
            return None;
        }
        let masks = masks(cx.committee, session, stock, (lot.id, cx.me), inputs.len())?;
        require(inputs.iter().all(|id| holdings.headers.has(*id)))?;
        let mending = self.repair.get_or_insert_with(|| {
            let extents = session.dealt().repeat(inputs.len());
            let (inputs, shares) =
                (inputs.clone(), extents.iter().map(|extent| extent.zeros()).collect());
            Mending { lot: lot.id, inputs, shares, decoders: BTreeMap::new(), asked: 0 }
        });
        mending.lot = lot.id;
        mending.advance(cx, session, stage.clone(), &masks)?;
        if stage.end < session.repaired_pieces(cx.committee).len() {
            cx.motion(session, Motion::NextStage(lot.id));
            return None;
        }
        let shares = self.repair.take()?.shares;
        for (id, own) in inputs.iter().zip(shares.chunks(shares.len() / inputs.len())) {
            holdings.restore(cx, session, &session.avss.dealings[id], &ring::views(own));
        }
        Some(())
    }
}

impl MissingShares {
    /// Whether an input has been awaited for too long. All books together have `all_bytes` of shares.
    fn is_overdue(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        input: &Dealing,
        all_bytes: usize,
    ) -> bool {
        let pieces = holdings.piles.count((input.id, Use::Own));
        if std::mem::replace(&mut self.pieces, pieces) < pieces {
            self.overdue = Timer::default();
        }
        // This party's own link is the one whose rate no dealer can understate.
        let longest = cx.wait(Wait::Overdue) + cx.links.time_for(SLOWEST_DOWNLOAD * all_bytes);
        cx.after(&mut self.overdue, cx.wait(Wait::Overdue)) || cx.after(&mut self.trickle, longest)
    }
}

impl Mending {
    /// Whether it has decoded exactly so many answers, and awaits none.
    fn has_decoded(&self, count: usize) -> bool {
        self.asked == count && self.decoders.is_empty()
    }

    /// Decodes what has come, and asks for more. It returns something once all under these `masks` is decoded.
    fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        stage: Range<usize>,
        masks: &[ring::ColumnView],
    ) -> Option<()> {
        let (pieces, count) = (session.repaired_pieces(cx.committee), stage.end.max(1));
        while self.asked < count && self.decoders.len() < window(cx.limits, cx.committee) {
            let extents = match pieces.get(self.asked) {
                Some(piece) => vec![piece.extent()],
                None => ring::extents(&self.shares),
            };
            let seed = cx.fresh("tidewater 1 repair decoding", &(self.lot, self.asked));
            self.decoders.insert(self.asked, Decoder::new(cx.committee, extents.into(), seed));
            self.asked += 1;
        }
        self.decoders.retain(|&index, decoder| {
            let (topic, max_len) = match pieces.get(index) {
                Some(piece) => {
                    (Topic::Piece(Whole::Repair(self.lot), index as u32), piece.bytes().len())
                }
                None => (Topic::Repair(self.lot), ring::bytes(&ring::extents(&self.shares))),
            };
            for (holder, bytes) in cx.gather_in(session, topic, cx.others(), max_len) {
                decoder.add(holder, &bytes);
            }
            let Some(row) = decoder.decode(&[point(cx.me)]).and_then(|mut rows| rows.pop()) else {
                return true;
            };
            // The holders send shares of input plus mask. At this party's point that polynomial gives
            // its own share plus its share of the mask, which it knows.
            let mut own = row.to_columns();
            let masks = &masks[index - stage.start..];
            own.iter_mut().zip(masks).for_each(|(shares, masks)| shares.sub(*masks));
            match pieces.get(index) {
                Some(piece) => {
                    self.shares[piece.column()].part_mut(piece.entries.clone()).copy_from(&own[0])
                }
                None => self.shares = own,
            }
            cx.again();
            false
        });
        require(self.has_decoded(count))
    }
}

/// This party's shares of the masks in a party's repair lot: one for each piece of the stage, or for each column
/// of each of so many short `inputs`.
fn masks<'a>(
    committee: Committee,
    session: &Session,
    stock: &'a Stockroom,
    (lot, owner): (LotId, Party),
    inputs: usize,
) -> Option<Vec<ring::ColumnView<'a>>> {
    let mut rests = ring::views(stock.masks(lot)?);
    let each = session.repaired_columns(committee, owner, 1);
    let mut next = || -> Vec<_> {
        rests.iter_mut().zip(&each).map(|(rest, extent)| rest.split_off(extent.len)).collect()
    };
    Some((0..inputs).flat_map(|_| next()).collect())
}

/// The ledger gives a repair lot's masks to one party, for one list of inputs, once. A long input is served only by
/// the `index` of a piece in the lot's stage, and short ones only whole.
pub(crate) fn serve_repair(
    view: &mut View,
    session: &Session,
    holdings: &Holdings,
    stock: &Stockroom,
    (id, index): (LotId, Option<usize>),
    asker: Party,
) -> Serve {
    let Some(lot) = session.preprocessing.lots.get(&id) else { return view.absent(id) };
    let inputs = match &lot.usage {
        LotUse::Repair(party, inputs) if *party == asker => inputs,
        _ => return Serve::Never,
    };
    let pieces = session.repaired_pieces(view.committee);
    let stage = session.repair_stage(view.committee, asker);
    if !index.map_or(pieces.is_empty(), |index| stage.contains(&index)) {
        return Serve::Never;
    }
    let mut masked = || {
        let ready =
            lot.phase() != LotPhase::Dealing && inputs.iter().all(|input| holdings.holds(*input));
        let masks =
            ready.then(|| masks(view.committee, session, stock, (id, asker), inputs.len()))??;
        if let Some(index) = index {
            let dealing = &session.avss.dealings[&inputs[0]];
            let mut shares =
                holdings.shares_in(view, (session, dealing), (index, &pieces[index]))?;
            shares.add(masks[index - stage.start]);
            return Some(shares.into_bytes());
        }
        let shares = inputs
            .iter()
            .map(|input| holdings.shares(view, session, &session.avss.dealings[input]));
        let mut shares = Joined::of(shares.collect::<Option<Vec<_>>>()?.iter().flatten());
        shares.views_mut().iter_mut().zip(masks).for_each(|(shares, masks)| shares.add(masks));
        Some(shares.into_bytes())
    };
    masked().into()
}
