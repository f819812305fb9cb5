//! Hearing complaints: repeat the complainer's check with its revealed key, and vote on it.

use super::{
    Motion, Topic,
    check::{Finding, check, dispersed_delta},
    headers::Headers,
};
use crate::{
    DealingId, Halt,
    dispersal::blobs::Blobs,
    ledger::Session,
    runtime::context::{Cx, one},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::Party;
use tidewater_sharing::dealing::Key;

/// The complaints that this party is hearing, by complainer and dealing.
#[derive(Default)]
pub(crate) struct Judge(BTreeMap<(Party, DealingId), Hearing>);

enum Hearing {
    /// Evidence that is late is not false, so this may last.
    Open,
    /// Whether the dealer cheated.
    Decided(bool),
}

impl Judge {
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        headers: &mut Headers,
        blobs: &mut Blobs,
    ) {
        if cx.changed {
            self.follow_ledger(cx, session);
        }
        let mut refuted = None;
        for (&(complainer, dealing), hearing) in &mut self.0 {
            // One false complaint ends all of its author's.
            if matches!(hearing, Hearing::Open)
                && refuted != Some(complainer)
                && let Some(upheld) = hear(cx, session, headers, blobs, (complainer, dealing))
            {
                *hearing = Hearing::Decided(upheld);
            }
            if let Hearing::Decided(upheld) = *hearing {
                cx.motion(session, Motion::Judge { dealing, complainer, upheld });
                refuted = if upheld { refuted } else { Some(complainer) };
            }
        }
    }

    /// Each complainer has its own few places, so one without evidence holds up only itself.
    fn follow_ledger(&mut self, cx: &Cx, session: &Session) {
        let mut before = std::mem::take(&mut self.0);
        let mut places = vec![cx.limits.tuning.hearings_at_once; cx.committee.n];
        for (key @ (complainer, _), complaint) in &session.avss.complaints {
            let has_voted = (complaint.upholders | complaint.rejecters).contains(cx.me);
            if !has_voted && places[*complainer] > 0 {
                places[*complainer] -= 1;
                self.0.insert(*key, before.remove(key).unwrap_or(Hearing::Open));
            }
        }
    }
}

/// Whether the dealer cheated the complainer, once the header and the evidence are here.
fn hear(
    cx: &mut Cx,
    session: &Session,
    headers: &mut Headers,
    blobs: &mut Blobs,
    (complainer, id): (Party, DealingId),
) -> Option<bool> {
    let dealing = &session.avss.dealings[&id];
    headers.seek(cx, session, dealing, dealing.acks | one(complainer), false);
    if !headers.has(id) {
        return None;
    }
    let shape = session.shape_of(dealing);
    let (delta, is_dispersed) = if dealing.seeded.contains(complainer) {
        (Bytes::new(), false)
    } else {
        match cx.fetch(session, Topic::Evidence(id), complainer, shape.delta_len(cx.committee)) {
            Some(evidence) => (evidence, false),
            None => (dispersed_delta(cx, session, blobs, dealing, complainer)?, true),
        }
    };
    let (header, reveal) =
        (headers.get(cx.disk, id)?, &session.avss.complaints[&(complainer, id)].reveal);
    let Some(key) = Key::from_reveal(&cx.identity.roster, &shape, &header, complainer, reveal)
    else {
        return Some(false);
    };
    match check(cx.committee, (&shape, &header), (complainer, &key), &delta) {
        Finding::Good => Some(false),
        Finding::Bad => Some(true),
        Finding::Uncommitted if is_dispersed => Some(true),
        Finding::Uncommitted => {
            cx.again();
            None
        }
        Finding::Unsteady => {
            cx.halt(Halt::UnsteadyCheck);
            None
        }
    }
}
