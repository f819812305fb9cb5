//! Opens one attempt's annex piece by piece, saves it and votes.

use super::{Contents, Motion, rules::place_of};
use crate::{
    Batch,
    archive::PARTS,
    context::{cx::Cx, serving::Serve},
    kept::store,
    ledger::Session,
    online::opener::{Opener, Subscription},
    preprocessing::stock::Stockroom,
    require,
};
use std::ops::Range;
use tidewater_algebra::ring::{self, Column};
use tidewater_base::{Digest, Party, codec};
use tidewater_evidence::NamedPart;
use tidewater_program::Plan;
use tidewater_sharing::{blob, pad::Draft};

/// A piece has at most this part of a full step. With many dealers absent, an annex is several steps.
const PIECES_PER_STEP: usize = 8;
/// The pieces that are on the links at once. With fewer, an annex takes more round trips than steps of its size.
const PIECES_ABREAST: usize = PIECES_PER_STEP;

/// This party's shares of each reader's outputs, and of the kept arrays.
pub(crate) type AnnexShares = (Vec<Vec<Column>>, Vec<Column>);

/// This party's work on the annex of one attempt. It serves every piece until that work is dropped.
#[derive(Default)]
pub(crate) struct AnnexOpening {
    /// Each reader's part, from the start until all is opened.
    drafts: Vec<Draft>,
    /// Likewise the kept arrays, under their masks.
    kept: Vec<Column>,
    /// Into how many pieces each of their columns is cut. It is 0 until the start.
    pieces: usize,
    openers: Vec<Opener>,
    /// How many of those are done.
    pub opened: usize,
    /// What it has saved, and when.
    contents: Option<(Contents, u64)>,
    /// Whether the disk has a z of the session's.
    has_kept: bool,
    /// The digests of the session's parts on the disk.
    saved: Vec<Digest>,
}

impl AnnexOpening {
    pub fn new(cx: &mut Cx, session: &Session) -> Self {
        let place = place_of(&cx.identity.roster, session).filter(|_| session.awaits_annex());
        let saved = place.map(|place| PARTS.keys_under(cx.disk, &place));
        let has_kept = place.is_some() && store::has_opened(cx.disk, &session.terms.name);
        Self { saved: saved.unwrap_or_default(), has_kept, ..Self::default() }
    }

    /// Whether this party has voted for an annex that it no longer has.
    pub fn is_owed(&self, me: Party, session: &Session) -> bool {
        let voted = session.online.attempt.annex.saved.get(&me);
        voted.is_some_and(|it| {
            it.kept.is_some() && !self.has_kept && session.awaits_annex()
                || it.parts.iter().any(|part| !self.saved.contains(&part.digest))
        })
    }

    /// Call it only once the session has a certified result. `outputs` is there
    /// from the end of its evaluation until they are taken here.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        plan: &Plan,
        stock: &Stockroom,
        outputs: &mut Option<AnnexShares>,
    ) {
        self.pad(cx, session, plan, stock, outputs);
        if self.openers.len() < self.pieces.min(self.opened + PIECES_ABREAST) {
            self.start_piece(cx, session);
        }
        for (piece, opener) in self.openers.iter_mut().enumerate() {
            let Some(values) = opener.advance(cx, session) else { continue };
            for (column, values) in columns(&mut self.drafts, &mut self.kept).zip(values) {
                column.part_mut(range(column, piece, self.pieces)).copy_from(&values);
            }
            self.opened += 1;
            cx.again();
        }
        if self.opened == self.pieces && self.pieces > 0 && self.contents.is_none() {
            self.save(cx, session, stock);
        }
        let attempt = &session.online.attempt;
        if let Some((contents, time)) = &self.contents
            && !attempt.annex.saved.contains_key(&cx.me)
        {
            cx.motion(session, Motion::Saved(attempt.id, contents.clone(), *time));
        }
    }

    fn pad(
        &mut self,
        cx: &Cx,
        session: &Session,
        plan: &Plan,
        stock: &Stockroom,
        outputs: &mut Option<AnnexShares>,
    ) -> Option<()> {
        require(outputs.is_some() && session.is_padded(cx.committee))?;
        let lots_of = |part| session.pad_lots_of(part).map(|lot| stock.pad(lot.id)).collect();
        let lots: Vec<Vec<_>> = (0..plan.parts().len()).map(lots_of).collect::<Option<_>>()?;
        let masks = masks(session, stock)?;
        let (outputs, mut kept) = outputs.take()?;
        kept.retain(|_| session.keeps().is_some());
        assert_eq!(kept.len(), masks.len(), "every kept array has a mask");
        kept.iter_mut().zip(masks).for_each(|(x, g)| x.add(g.part(0..x.len())));
        self.kept = kept;
        for ((layout, outputs), lots) in plan.parts().iter().zip(outputs).zip(lots) {
            let reader = layout.reader.key.exchange;
            self.drafts.push(Draft::new(reader, codec::encode(layout), outputs, &lots));
        }
        let columns = columns(&mut self.drafts, &mut self.kept);
        let bytes: usize = columns.map(|column| column.extent().bytes()).sum();
        self.pieces = bytes.div_ceil(cx.limits.step_bytes / PIECES_PER_STEP).max(1);
        tracing::info!(session = session.terms.name, bytes, "opening the annex");
        Some(())
    }

    fn start_piece(&mut self, cx: &mut Cx, session: &Session) {
        let piece = self.openers.len();
        let columns = columns(&mut self.drafts, &mut self.kept);
        let shares =
            Vec::from_iter(columns.map(|it| it.part(range(it, piece, self.pieces)).to_column()));
        let batch = Batch::Annex(session.online.attempt.id, piece as u32);
        let mut opener = Opener::new(cx, batch, ring::bytes(&ring::extents(&shares)));
        opener.start(cx, shares);
        self.openers.push(opener);
        cx.again();
    }

    /// The parts of an earlier attempt can no longer be fixed.
    fn save(&mut self, cx: &mut Cx, session: &Session, stock: &Stockroom) {
        let place = place_of(&cx.identity.roster, session).expect("it has a result");
        self.saved.drain(..).for_each(|old| PARTS.remove(cx.disk, &(place, old)));
        let kept = self.save_kept(cx, session, stock);
        let contents = (Contents { parts: Vec::new(), kept }, cx.clock.unix.as_secs());
        let (contents, _) = self.contents.insert(contents);
        for part in self.drafts.drain(..).map(Draft::finish) {
            let bytes = part.encode();
            let named = NamedPart::of(part.reader, &bytes);
            PARTS.put_bytes(cx.disk, &(place, named.digest), bytes.into());
            self.saved.push(named.digest);
            contents.parts.push(named);
        }
    }

    /// Saves z, and the shares that it gives, in case this becomes the base.
    fn save_kept(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        stock: &Stockroom,
    ) -> Option<blob::Root> {
        let (night, lot) =
            cx.ledger.kept.named(&session.terms.name).zip(session.online.attempt.annex.mask)?;
        let mut shares = std::mem::take(&mut self.kept);
        let z = ring::encode(&shares);
        let (root, _) = blob::encode_for(cx.committee, &z, cx.me);
        shares.iter_mut().zip(masks(session, stock)?).for_each(|(z, g)| z.sub(g.part(0..z.len())));
        store::note(cx.disk, night, night.epoch, cx.me);
        store::save_opened(cx.disk, &night.name, z.into());
        store::save_shares(cx.disk, night, night.base_under(lot), &shares);
        self.has_kept = true;
        Some(root)
    }

    pub fn serve(&mut self, piece: u32, wanted: Subscription) -> Serve {
        self.openers.get_mut(piece as usize).map_or(Serve::Later, |opener| opener.serve(wanted))
    }
}

/// This party's shares of the masks of the kept arrays: a column for each.
fn masks<'a>(session: &Session, stock: &'a Stockroom) -> Option<&'a [Column]> {
    match session.keeps() {
        Some(_) => stock.masks(session.online.attempt.annex.mask?),
        None => Some(&[]),
    }
}

/// All that is opened.
fn columns<'a>(
    drafts: &'a mut [Draft],
    kept: &'a mut [Column],
) -> impl Iterator<Item = &'a mut Column> {
    drafts.iter_mut().flat_map(Draft::columns).chain(kept)
}

/// The elements of a column that lie in one of so many pieces.
fn range(column: &Column, piece: usize, pieces: usize) -> Range<usize> {
    column.len() * piece / pieces..column.len() * (piece + 1) / pieces
}
