//! Folding: computes each fold from this member's saved shares.
//!
//! A fold is the opening of z, which its mask lot names. Nothing is carried from one fold to the next
//! but the base, so a restart computes a fold again.
//!
//! If the books are encrypted, z hides the sum of their keys. The members then also open the sum of the
//! tranche's ciphertexts from their strips, and the base has the sum of all ciphertexts after z.

use super::{
    Motion,
    cutter::Cutter,
    state::{Base, Tranche},
};
use crate::{
    Batch, DealingId, Halt, LotId,
    avss::holdings::{HeldShares, Holdings},
    context::{cx::Cx, serving::Serve, view::View},
    dispersal::blobs::{Blobs, Wholeness},
    ledger::Session,
    online::opener::{Opener, Subscription},
    preprocessing::stock::Stockroom,
    require,
};
use std::collections::BTreeSet;
use tidewater_algebra::cipher::Strips;
use tidewater_algebra::ring::{self, Column, Extent};
use tidewater_program::Plan;
use tidewater_sharing::blob;

/// Where a fold finds its shares.
pub(crate) struct Sources<'a> {
    pub holdings: &'a Holdings,
    pub stock: &'a Stockroom,
    pub blobs: &'a mut Blobs,
}

/// Gives this member's shares of the base that a fold starts from, once it has them.
pub(crate) type OldShares<'a> = &'a dyn Fn(&mut Cx, &mut Sources) -> Option<Vec<Column>>;

#[derive(Default)]
pub(crate) struct Folder {
    fold: Option<Fold>,
    /// The opening of the books that wait, by its mask lot. To ask for its rows before the cut saves a hop.
    ahead: Option<(LotId, Openers)>,
    cutter: Cutter,
}

/// This member's work on the tranche.
struct Fold {
    next: Base,
    /// The dealings that have yet to go into `sums`.
    unread: BTreeSet<DealingId>,
    /// This member's shares of the books less those of the undos, and then the same of their
    /// strips.
    sums: Vec<Column>,
    openers: Openers,
    /// z, once it is open.
    z: Option<Vec<Column>>,
    /// The old base's sum of ciphertexts, if there is one. The tranche's is added once that is open.
    text: Option<Column>,
    lacks_text: bool,
    phase: FoldPhase,
}

struct Openers {
    total: Opener,
    /// The opener of the ciphertexts with their code, if the books are encrypted.
    text: Option<(Strips, Opener)>,
}

enum FoldPhase {
    /// The fold needs the shares of the books, of the base and of the mask.
    Summing,
    Opening,
    /// This member's fragment of z is saved.
    Done(blob::Root),
}

impl Folder {
    /// `plan` is the filers' side.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, plan: &Plan, from: &mut Sources) {
        // A member that has slept needs z, and has until the seal to fetch it.
        for base in [session.filers.base, session.filers.evaluated_base()].into_iter().flatten() {
            from.blobs.obtain(cx, session, base.blob);
        }
        let totals = plan.dealt();
        let old = |cx: &mut Cx, from: &mut Sources| {
            base_shares(cx, session, session.filers.base, &base_columns(session, plan), from)
        };
        self.follow_tranche(cx, session, &totals, from, &old);
        let has_folded =
            self.fold.as_ref().is_some_and(|it| matches!(it.phase, FoldPhase::Done(_)));
        self.cutter.advance(cx, session, has_folded);
    }

    /// Computes the fold in flight, of a base with these columns.
    pub fn follow_tranche(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        totals: &[Extent],
        from: &mut Sources,
        old: OldShares,
    ) {
        let tranche = session.filers.tranche.as_ref();
        self.fold.take_if(|fold| tranche.is_none_or(|tranche| tranche.next != fold.next));
        let (filers, ahead) = (&session.filers, self.ahead.take());
        let openers = |cx: &Cx, lot| match ahead {
            Some((its, openers)) if its == lot => openers,
            _ => Openers::new(cx, session, lot, totals),
        };
        if let Some(tranche) = tranche {
            let begin = || Fold::new(session, tranche, totals, openers(cx, tranche.next.lot));
            self.fold.get_or_insert_with(begin).advance(cx, session, from, old);
        } else if let Some(lot) = filers.spare.filter(|_| filers.waiting() > 0) {
            let (_, Openers { total, text }) = self.ahead.insert((lot, openers(cx, lot)));
            total.subscribe(cx, session);
            text.iter_mut().for_each(|(_, text)| text.subscribe(cx, session));
        }
    }

    pub fn serve(
        &mut self,
        view: &View,
        session: &Session,
        batch: Batch,
        wanted: Subscription,
    ) -> Serve {
        let (Batch::FoldTotal(lot) | Batch::FoldText(lot)) = batch else { return Serve::Never };
        match self.fold.as_mut().filter(|fold| fold.next.lot == lot).map(|fold| &mut fold.openers) {
            Some(Openers { total, .. }) if batch == Batch::FoldTotal(lot) => total.serve(wanted),
            Some(Openers { text, .. }) => {
                text.as_mut().map_or(Serve::Never, |(_, text)| text.serve(wanted))
            }
            None if session.preprocessing.lots.contains_key(&lot) => Serve::Later,
            None => view.absent(lot),
        }
    }
}

impl Openers {
    fn new(cx: &Cx, session: &Session, lot: LotId, totals: &[Extent]) -> Self {
        let text = |code| (code, Opener::of_strips(cx, Batch::FoldText(lot), code));
        Self {
            total: Opener::new(cx, Batch::FoldTotal(lot), ring::bytes(totals)),
            text: session.strips(cx.committee).map(text),
        }
    }
}

impl Fold {
    fn new(session: &Session, tranche: &Tranche, totals: &[Extent], mut openers: Openers) -> Self {
        let filers = &session.filers;
        tracing::info!(session = session.terms.name, books = tranche.books.len(), "folding");
        openers.text.take_if(|_| tranche.books.is_empty());
        let strip = openers.text.as_ref().map(|(code, _)| code.extent());
        Self {
            next: tranche.next,
            unread: tranche.books.iter().flat_map(|id| filers.books[id].dealings(*id)).collect(),
            sums: totals.iter().copied().chain(strip).map(Extent::zeros).collect(),
            openers,
            z: None,
            text: None,
            lacks_text: strip.is_some(),
            phase: FoldPhase::Summing,
        }
    }

    fn advance(&mut self, cx: &mut Cx, session: &Session, from: &mut Sources, old: OldShares) {
        self.read(cx, session, from.holdings);
        if matches!(self.phase, FoldPhase::Summing) && self.unread.is_empty() {
            self.open_total(cx, from, old);
        }
        self.z = self.openers.total.advance(cx, session).or(self.z.take());
        if let Some((code, opener)) = &mut self.openers.text
            && let Some(slots) = opener.advance(cx, session)
        {
            let text = self.text.as_mut().expect("the old base came before the opening");
            text.add(&code.join(&ring::views(&slots)));
            self.lacks_text = false;
        }
        if let Some(z) = self.z.take_if(|_| !self.lacks_text) {
            let base = ring::encode(z.iter().chain(&self.text.take()));
            let (root, fragment) = blob::encode_for(cx.committee, &base, cx.me);
            from.blobs.fragments.put(cx.disk, self.next.blob, fragment);
            from.blobs.wholes.put(cx.disk, self.next.blob, base.into());
            self.phase = FoldPhase::Done(root);
        }
        let has_voted = session.filers.tranche.iter().any(|it| it.votes.contains_key(&cx.me));
        if let FoldPhase::Done(root) = self.phase
            && !has_voted
        {
            cx.motion(session, Motion::Folded { lot: self.next.lot, root });
        }
    }

    /// Reads a few dealings that are held, and adds or subtracts their shares and their strips.
    fn read(&mut self, cx: &mut Cx, session: &Session, holdings: &Holdings) {
        if self.unread.is_empty() {
            return;
        }
        let strip = self.openers.text.as_ref().map(|(code, _)| code.extent());
        let ready =
            self.unread.iter().copied().filter(|id| strip.is_none() || holdings.has_strip(*id));
        let each = ring::bytes(&ring::extents(&self.sums));
        let held = holdings.read_some(cx, session, ready, each, |held| held);
        for HeldShares { dealing, mut shares } in held {
            shares.extend(strip.and_then(|extent| holdings.strip(cx.disk, dealing.id, extent)));
            if shares.len() != self.sums.len() {
                return cx.halt(Halt::MissingShares);
            }
            let is_undo = !session.filers.books.contains_key(&dealing.id);
            for (sum, column) in self.sums.iter_mut().zip(&shares) {
                if is_undo { sum.sub(column) } else { sum.add(column) }
            }
            self.unread.remove(&dealing.id);
            cx.again();
        }
    }

    /// Starts to open z′ = (z − g) + books + g′. Nothing is sent before every book is in the sums, as a
    /// row without one would be a second value under the same mask.
    fn open_total(&mut self, cx: &mut Cx, from: &mut Sources, old: OldShares) -> Option<()> {
        let masks = from.stock.masks(self.next.lot)?;
        let mut shares = old(cx, from)?;
        let mut sums = std::mem::take(&mut self.sums);
        if let Some((code, opener)) = &mut self.openers.text {
            opener.start_strips(cx, *code, sums.pop().expect("the strips come last"));
        }
        self.text = shares.split_off(sums.len()).pop();
        for ((shares, masks), books) in shares.iter_mut().zip(masks).zip(&sums) {
            shares.add(masks.part(0..shares.len()));
            shares.add(books);
        }
        self.openers.total.start(cx, shares);
        self.phase = FoldPhase::Opening;
        Some(())
    }
}

/// The columns of a session's base: those of z, and then any sum of ciphertexts.
fn base_columns(session: &Session, plan: &Plan) -> Vec<Extent> {
    plan.dealt().into_iter().chain(session.cipher().map(|cipher| cipher.text())).collect()
}

/// This member's shares of the [totals](Plan::totals) of the filers' side, as they stand in a base.
pub(crate) fn total_shares(
    cx: &mut Cx,
    session: &Session,
    base: Option<Base>,
    plan: &Plan,
    from: &mut Sources,
) -> Option<Vec<Column>> {
    let shares = base_shares(cx, session, base, &base_columns(session, plan), from)?;
    let Some(cipher) = session.cipher() else { return Some(shares) };
    let [key, text] = shares.try_into().expect("it has a key and a ciphertext");
    Some(cipher.unlock(text, key.view()))
}

/// This member's shares of the total that a base stands for, once it has z and its shares of g. A sum
/// of ciphertexts has no mask, and follows them as it is.
pub(crate) fn base_shares(
    cx: &mut Cx,
    session: &Session,
    base: Option<Base>,
    totals: &[Extent],
    from: &mut Sources,
) -> Option<Vec<Column>> {
    let Some(Base { lot, blob }) = base else {
        return Some(totals.iter().map(|extent| extent.zeros()).collect());
    };
    let masks = from.stock.masks(lot)?;
    let whole = from.blobs.obtain(cx, session, blob);
    require(whole == Wholeness::Here)?;
    let mut shares = from.blobs.wholes.read(cx.disk, blob, |z| ring::decode(totals, &z))?;
    // z is public, so z less a share of g is a share of the total z - g.
    for (shares, masks) in shares.iter_mut().zip(masks) {
        shares.sub(masks.part(0..shares.len()));
    }
    Some(shares)
}
