//! When a failed check may become a complaint.
//!
//! A complaint publishes this party's share before anyone has judged it. Against an honest dealer
//! that hands t parties the share that they lack. So a party first rules out that the fault is its
//! own, and stops if it cannot.

use super::{Motion, Slot, holdings::Holdings};
use crate::{
    DealingId, Halt,
    ledger::{Dealing, Session},
    runtime::{
        context::{Cx, Timer},
        waits::Wait,
    },
};
use std::collections::BTreeMap;
use tidewater_base::{Party, PartySet};
use tidewater_sharing::dealing::Reveal;

/// The dealings whose shares failed this party's check.
#[derive(Default)]
pub(super) struct Complaints(BTreeMap<DealingId, Failure>);

struct Failure {
    dealer: Party,
    phase: Phase,
}

enum Phase {
    Held(Timer),
    Lodged(Box<Reveal>),
}

impl Complaints {
    pub fn retain(&mut self, live: impl Fn(DealingId) -> bool) {
        self.0.retain(|id, _| live(*id));
    }

    /// Notes a failed check, and halts if it cannot be the dealer's fault.
    pub fn note(&mut self, cx: &mut Cx, dealing: &Dealing) {
        let failure = Failure { dealer: dealing.dealer, phase: Phase::Held(Timer::default()) };
        self.0.entry(dealing.id).or_insert(failure);
        let dealers: PartySet = self.0.values().map(|failure| failure.dealer).collect();
        if dealers.len() > cx.committee.t() {
            cx.halt(Halt::FailsTooManyDealers(dealers.len()));
        } else if dealing.acks.contains(cx.me) {
            cx.halt(Halt::UnsteadyCheck);
        }
    }

    /// Lodges each complaint once that is safe. One convicts, so a dealer's others wait for it,
    /// which spares this party sending everyone the evidence of each.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, holdings: &Holdings) {
        let record = &cx.ledger.record;
        if !self.0.is_empty() && record.false_complainers.contains_key(&cx.me) {
            return cx.halt(Halt::ComplaintRejected);
        }
        let lodged = self.0.values().filter(|failure| matches!(failure.phase, Phase::Lodged(_)));
        let mut accused: PartySet = lodged.map(|failure| failure.dealer).collect();
        for (id, failure) in &mut self.0 {
            let Some(dealing) = session.avss.dealings.get(id) else { continue };
            if session.check_complaint(cx.limits, cx.me, dealing).is_err() {
                continue;
            }
            if let Phase::Held(hold) = &mut failure.phase
                && cx.after(hold, cx.wait(Wait::ComplaintHold))
                && (!accused.contains(dealing.dealer)
                    || record.convicts.contains_key(&dealing.dealer))
                && is_check_proven(cx, session, dealing, holdings)
                && let Some(header) = holdings.headers.get(cx.disk, *id)
            {
                let reveal = Reveal::new(cx.identity, &session.shape_of(dealing), &header);
                failure.phase = Phase::Lodged(Box::new(reveal));
                accused.insert(dealing.dealer);
            }
            if let Phase::Lodged(reveal) = &failure.phase {
                cx.motion(session, Motion::Complain(*id, reveal.clone()));
            }
        }
    }
}

/// Whether the check has passed for t other dealers' dealings of the same shape. Any quorum that
/// a dealing is sealed with has t honest ones beside this party's, so a victim never waits for ever.
fn is_check_proven(cx: &Cx, session: &Session, dealing: &Dealing, holdings: &Holdings) -> bool {
    let alike: Vec<DealingId> = match dealing.slot() {
        Slot::Input(_) => session.input_ids().collect(),
        Slot::Lot(lot) => session.preprocessing.lots[&lot].dealings.values().copied().collect(),
    };
    let passed = alike.into_iter().filter(|id| holdings.holds(*id));
    let dealers: PartySet = passed.map(|id| session.avss.dealings[&id].dealer).collect();
    (dealers & cx.others()).len() >= cx.committee.t()
}
