//! When a failed check may become a complaint.
//!
//! A complaint publishes this party's share before anyone has judged it. Against an honest dealer
//! that hands t parties the share that they lack. So a party first rules out that the fault is its
//! own, and stops if it cannot.

use super::{
    Grounds, Motion, Slot,
    check::{Finding, check},
    holdings::Holdings,
};
use crate::{
    BlobId, DealingId, Halt,
    context::{
        cx::{Cx, Timer, one},
        waits::Wait,
    },
    ledger::{Dealing, Session},
};
use std::collections::BTreeMap;
use tidewater_algebra::ring::{Column, Draws};
use tidewater_base::{Party, PartySet};
use tidewater_sharing::dealing::{self, Key, Reveal, Shape};

/// The dealings whose shares failed this party's check.
#[derive(Default)]
pub(super) struct Complaints {
    failures: BTreeMap<DealingId, FailedCheck>,
    /// Whether the check has passed for a book that this party dealt itself.
    is_rehearsed: bool,
}

struct FailedCheck {
    /// `None` for a book. Any number of filers may cheat, and their carriers cannot tell.
    dealer: Option<Party>,
    phase: ComplaintPhase,
}

enum ComplaintPhase {
    Held(Timer),
    Lodged(Grounds),
}

impl Complaints {
    pub fn retain(&mut self, live: impl Fn(DealingId) -> bool) {
        self.failures.retain(|id, _| live(*id));
    }

    /// Notes a failed check, and halts if it cannot be the dealer's fault.
    pub fn note(&mut self, cx: &mut Cx, dealing: &Dealing) {
        let dealer = (!dealing.is_book()).then_some(dealing.dealer);
        let failure = FailedCheck { dealer, phase: ComplaintPhase::Held(Timer::default()) };
        self.failures.entry(dealing.id).or_insert(failure);
        let dealers: PartySet =
            self.failures.values().filter_map(|failure| failure.dealer).collect();
        if dealers.len() > cx.committee.t() {
            cx.halt(Halt::FailsTooManyDealers(dealers.len()));
        } else if dealing.acks.contains(cx.me) {
            cx.halt(Halt::UnsteadyCheck);
        }
    }

    /// Notes that a book's carrier has dispersed other bytes. That says nothing against the filer, so
    /// this party keeps its key.
    pub fn note_junk(&mut self, book: DealingId, blob: BlobId) {
        let failure =
            FailedCheck { dealer: None, phase: ComplaintPhase::Lodged(Grounds::Blob(blob)) };
        self.failures.entry(book).or_insert(failure);
    }

    /// Lodges each complaint once that is safe. One convicts, so a dealer's others wait for it,
    /// which spares this party sending everyone the evidence of each.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, holdings: &Holdings) {
        let record = &cx.ledger.record;
        if !self.failures.is_empty() && record.false_complainers.contains_key(&cx.me) {
            return cx.halt(Halt::ComplaintRejected);
        }
        let lodged =
            self.failures.values().filter(|it| matches!(it.phase, ComplaintPhase::Lodged(_)));
        let mut accused: PartySet = lodged.filter_map(|failure| failure.dealer).collect();
        for (id, failure) in &mut self.failures {
            let Some(dealing) = session.avss.dealings.get(id) else { continue };
            if session.check_complaint(cx.limits, cx.me, dealing).is_err() {
                continue;
            }
            let is_queued =
                |dealer| accused.contains(dealer) && !record.convicts.contains_key(&dealer);
            if let ComplaintPhase::Held(hold) = &mut failure.phase
                && cx.after(hold, cx.wait(Wait::ComplaintHold))
                && !failure.dealer.is_some_and(is_queued)
                && let Some(header) = holdings.headers.get(cx.disk, *id)
            {
                if dealing.is_book() && !self.is_rehearsed {
                    self.is_rehearsed = passes_own_book(cx, &session.shape_of(dealing));
                    if !self.is_rehearsed {
                        return cx.halt(Halt::UnsteadyCheck);
                    }
                }
                if dealing.is_book() || is_check_proven(cx, session, dealing, holdings) {
                    let reveal = Reveal::new(cx.identity, &session.shape_of(dealing), &header);
                    failure.phase = ComplaintPhase::Lodged(Grounds::Key(Box::new(reveal)));
                    accused = accused | failure.dealer.into_iter().collect();
                }
            }
            let ComplaintPhase::Lodged(grounds) = &failure.phase else { continue };
            // A logged loss may have taken a holder off the blob.
            let is_ripe = match grounds {
                Grounds::Key(_) => true,
                Grounds::Blob(blob) => {
                    session.blobs.get(blob).is_some_and(|it| it.is_available(cx.committee))
                }
            };
            if is_ripe {
                cx.motion_on(session, dealing, Motion::Complain(*id, grounds.clone()));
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
        Slot::Book(_) => Vec::new(),
    };
    let passed = alike.into_iter().filter(|id| holdings.has_checked(*id));
    let dealers: PartySet = passed.map(|id| session.avss.dealings[&id].dealer).collect();
    ((dealers & cx.others()) - one(dealing.dealer)).len() >= cx.committee.t()
}

/// Stands in for a prover: each section is drawn from its challenge.
pub(crate) fn dummy_secrets(shape: &Shape) -> impl FnMut([u8; 32]) -> Vec<Column> {
    let mut sections = shape.sections.iter();
    move |challenge| {
        let mut draws = Draws::new(challenge);
        let columns = sections.next().into_iter().flatten();
        columns.map(|extent| draws.column(extent.modulus, extent.len)).collect()
    }
}

/// Whether the check passes for a dummy of a book's shape. No other book need ever pass, as all
/// filers may cheat.
fn passes_own_book(cx: &Cx, shape: &Shape) -> bool {
    let mut secrets = dummy_secrets(shape);
    let seeded = cx.others().iter().take(shape.seeded_count(cx.committee)).collect();
    let seed = cx.fresh("tidewater 1 dummy book", &shape.context).expose();
    let dealt = dealing::deal(&cx.identity.roster, shape, seeded, seed, Some(&mut secrets));
    let key = Key::own(cx.identity, shape, &dealt.header);
    check(cx.committee, shape, &dealt.header, cx.me, &key, &dealt.deltas[&cx.me]) == Finding::Good
}
