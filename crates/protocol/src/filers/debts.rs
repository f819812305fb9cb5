//! What a member has vouched for of the filers' books and folds, and lacks.
//!
//! It counts among the t faulty until it owes nothing. A complete book leaves the ledger by itself.
//! For anything else it logs a loss, which takes its votes off the incomplete books and has the base
//! folded again under a new mask lot. Repairing its own share would not do: that would leave out its
//! fragments of what slow members still need.

use super::Motion;
use crate::{
    BlobId, LotId,
    avss::holdings::Holdings,
    context::{cx::Cx, pleas::Pleas},
    dispersal::blobs::Blobs,
    ledger::{Dealing, Session},
};

#[derive(Default)]
pub(crate) struct Debts {
    /// Whether it owed anything at the last look.
    pub are_open: bool,
    has_looked: bool,
    pleas: Pleas,
}

impl Debts {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        holdings: &Holdings,
        blobs: &Blobs,
        has_lost_packet: bool,
    ) {
        let filers = &session.filers;
        let open =
            filers.pleas.iter().map(|(it, seconds)| ((*it, filers.losses_of(*it)), *seconds));
        for (member, before) in self.pleas.due(cx, open) {
            cx.motion(session, Motion::Second(member, before));
        }
        // Only the ledger can show a member that owed nothing that it does.
        if self.has_looked && !self.are_open && !cx.thorough && !has_lost_packet {
            return;
        }
        let me = cx.me;
        let owes_fragment = |id: BlobId| {
            let voted = filers.tranche.as_ref().filter(|tranche| tranche.next.blob == id);
            let has_vouched = session.blobs.get(&id).is_some_and(|blob| blob.holders.contains(me))
                || voted.is_some_and(|tranche| tranche.votes.contains_key(&me));
            has_vouched && !blobs.fragments.has(id)
        };
        let owes = |dealing: &Dealing| {
            holdings.has_lost(me, dealing)
                || dealing.acks.contains(me) && holdings.lacks_strip(session, dealing)
                || dealing.dispersed.values().copied().any(owes_fragment)
        };
        let owes_of_lot = |lot: &LotId| {
            let mut bases = filers.base.into_iter().chain(filers.tranche.iter().map(|it| it.next));
            let mut dealings = session.preprocessing.lots[lot].dealings.values();
            dealings.any(|id| owes(&session.avss.dealings[id]))
                || bases.any(|base| base.lot == *lot && owes_fragment(base.blob))
        };
        let lots = Vec::from_iter(filers.mask_lots().filter(owes_of_lot));
        let owed = filers.dealings().filter(|id| owes(&session.avss.dealings[id]));
        let books = Vec::from_iter(owed.map(|id| filers.book_of(id).0));
        self.are_open = has_lost_packet || !lots.is_empty() || !books.is_empty();
        self.has_looked = true;

        let would_last = has_lost_packet
            || lots.iter().any(|lot| !filers.is_written_off(*lot))
            || books.iter().any(|id| !filers.is_complete(*id));
        if would_last && session.hears_loss(me) {
            cx.motion(session, Motion::Lost(filers.losses_of(me)));
        }
    }
}
