//! Fetching the kings' products of one lot: from the kings, or else from fragments.

use super::{Lot, LotPhase, Topic};
use crate::{
    BlobId, Offence, Request,
    context::{
        cx::{Cx, one},
        lull::{Lull, Patience},
        waits::Wait,
    },
    dispersal::blobs::Blobs,
    ledger::Session,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};
use tidewater_sharing::reduction::Stage;

#[derive(Default)]
pub(super) struct Products {
    /// The kings whose products are saved.
    here: PartySet,
    /// The kings whose products the log had named by the last turn.
    named: PartySet,
    /// Products that wait, unread, for this party's ledger to name them.
    parked: BTreeMap<Party, Bytes>,
    /// The kings whose drafts were not what the log named. They are asked for that.
    redrafted: PartySet,
    /// The kings that served something else even then.
    refused: PartySet,
    /// The products that have come from their kings, and the wait for more.
    served: usize,
    lull: Lull,
}

impl Products {
    /// Whether this party has the products of every live king. Those that it lacks are sought.
    pub fn obtain(&mut self, cx: &mut Cx, session: &Session, lot: &Lot, blobs: &mut Blobs) -> bool {
        let Some(cut) = lot.cut() else { return false };
        let length = cut.length(Stage::Product);
        let lacking = lot.live_kings() - self.here;
        if lacking.is_empty() || length == 0 {
            return true;
        }
        let drafts = Request::In(session.id, Topic::Draft(lot.id).into());
        let finals = Request::In(session.id, Topic::Product(lot.id).into());
        for (king, bytes) in [&drafts, &finals].into_iter().flat_map(|it| cx.io.asking.take(it)) {
            self.parked.insert(king, bytes);
            self.served += 1;
        }
        let due = lacking - self.just_named(cx, lot);
        let named: Vec<_> =
            due.iter().filter_map(|king| Some((king, lot.product(king)?))).collect();
        let arrived = named.iter().filter(|(king, _)| self.parked.contains_key(king));
        if cx.takes_step(cut.bytes_in(arrived.count())) {
            self.adopt(cx, session, &named, blobs);
        }

        let committee = cx.committee;
        let askable = (cx.others() & cx.io.reachable) - self.refused;
        let overdue = named.iter().filter(|(king, blob)| {
            !blobs.wholes.has(*blob)
                && !self.parked.contains_key(king)
                && session.blobs[blob].is_available(committee)
        });
        // A product is small, so its rebuilding is not worth a longer wait for the last t.
        let wait = cx.wait(Wait::Product);
        let patience = Patience { each: wait, last: wait };
        // The wait runs only while a king that could answer owes a product that could be rebuilt.
        let is_late = overdue.clone().any(|(king, _)| askable.contains(*king))
            && self.lull.is_over(cx, self.served, lacking.len(), patience);
        let rebuilt: Vec<_> = overdue
            .filter(|(king, _)| is_late || !askable.contains(*king))
            .map(|it| it.1)
            .collect();
        blobs.obtain_each(cx, session, rebuilt);
        let saved = named.iter().filter(|(_, blob)| blobs.wholes.has(*blob));
        self.here = self.here | saved.map(|(king, _)| *king).collect();

        let wanted =
            lacking - self.here - self.refused - one(cx.me) - self.parked.keys().copied().collect();
        cx.io.asking.want(drafts, wanted - self.redrafted, length);
        cx.io.asking.want(finals, wanted & self.redrafted, length);
        lacking.is_subset(self.here)
    }

    /// The kings whose products are left for the next turn. This one answers their checks, and those
    /// answers would wait until the products were encoded and on the disk.
    fn just_named(&mut self, cx: &mut Cx, lot: &Lot) -> PartySet {
        let before = self.named;
        self.named = lot.products().map(|(king, _)| king).collect();
        let new = self.named - before;
        if new.is_empty() || lot.phase() != LotPhase::Reducing {
            return PartySet::default();
        }
        cx.again();
        new
    }

    /// Saves the parked products that are what the log has named.
    fn adopt(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        named: &[(Party, BlobId)],
        blobs: &mut Blobs,
    ) {
        let (claims, offers): (Vec<_>, _) = (named.iter())
            .filter_map(|(king, blob)| Some(((*king, *blob), (*blob, self.parked.remove(king)?))))
            .unzip();
        blobs.adopt(cx, session, offers);
        for (king, blob) in claims.into_iter().filter(|(_, blob)| !blobs.wholes.has(*blob)) {
            // A king that lost its disk may have drafted twice, so only its final word is proof.
            if !self.redrafted.contains(king) {
                self.redrafted.insert(king);
                continue;
            }
            self.refused.insert(king);
            let root = session.blobs[&blob].root.digest;
            cx.accuse(
                king,
                Offence::WrongData,
                format_args!("it served other bytes for its product {root}"),
            );
        }
    }
}
