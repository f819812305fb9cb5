//! When a failed check may become a complaint.
//!
//! A complaint publishes this party's share before anyone has judged it. Against an honest dealer
//! that hands t parties the share that they lack. So a party first rules out that the fault is its
//! own, and stops if it cannot.
//!
//! A party does two things before it complains.
//!
//! - It repeats the check with other code, which does not use the processor's vector instructions.
//! - It waits until the check has passed for t other dealers' dealings of the same kind and size. A
//!   dealing is only ever used together with a quorum of such dealings, so enough honest ones come.
//!
//! The whole node halts, and says why, on any sign that the fault is its own.
//!
//! - The dealings of more than t parties fail its check. They cannot all be cheats.
//! - A dealing fails that it has acked before.
//! - A dealing fails after this party has been silenced. It can no longer complain, and has been
//!   wrong before.
//!
//! It also halts if it is offered a quorum's certificate that follows another result than its own
//! last. That takes more than t liars.
//!
//! These counts are of the roster's parties. Filers have another rule.

use super::{
    Grounds, Motion, Slot,
    check::{Finding, check, check_slip},
    holdings::Holdings,
};
use crate::{
    BlobId, DealingId, Halt,
    context::{
        chores::ChoreResult,
        cx::{Cx, Timer, one},
        waits::Wait,
    },
    ledger::{Dealing, Session},
};
use std::collections::BTreeMap;
use tidewater_base::{Identity, Party, PartySet};
use tidewater_program::Plan;
use tidewater_sharing::dealing::{self, Dealing as Dealt, Key, Mixer, Reveal, Shape};

/// The dealings whose shares or slips failed this party's check.
#[derive(Default)]
pub(super) struct Complaints {
    failures: BTreeMap<DealingId, FailedCheck>,
    /// This party's check of a book that it dealt itself.
    rehearsal: Option<Rehearsal>,
}

enum Rehearsal {
    Running(ChoreResult<bool>),
    Passed,
}

struct FailedCheck {
    /// `None` for a book. Any number of filers may cheat, and their carriers cannot tell.
    dealer: Option<Party>,
    is_of_slip: bool,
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

    /// Notes that the slip which a book's header names is bad.
    pub fn note_slip(&mut self, book: DealingId) {
        let phase = ComplaintPhase::Held(Timer::default());
        self.failures.entry(book).or_insert(FailedCheck { dealer: None, is_of_slip: true, phase });
    }

    /// A dealing's slip no longer matters.
    pub fn forget_slip(&mut self, id: DealingId) {
        if self.failures.get(&id).is_some_and(|failure| failure.is_of_slip) {
            self.failures.remove(&id);
        }
    }

    /// Notes a failed check, and halts if it cannot be the dealer's fault.
    pub fn note(&mut self, cx: &mut Cx, dealing: &Dealing) {
        let dealer = (!dealing.is_book()).then_some(dealing.dealer);
        let failure = FailedCheck {
            dealer,
            is_of_slip: false,
            phase: ComplaintPhase::Held(Timer::default()),
        };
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
        let failure = FailedCheck {
            dealer: None,
            is_of_slip: false,
            phase: ComplaintPhase::Lodged(Grounds::Blob(blob)),
        };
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
            if failure.is_of_slip && dealing.proven
                || session.check_complaint(cx.limits, cx.me, dealing).is_err()
            {
                continue;
            }
            let is_queued =
                |dealer| accused.contains(dealer) && !record.convicts.contains_key(&dealer);
            if let ComplaintPhase::Held(hold) = &mut failure.phase
                && cx.after(hold, cx.wait(Wait::ComplaintHold))
                && !failure.dealer.is_some_and(is_queued)
                && match (dealing.is_book(), &holdings.headers.plan) {
                    (true, Some(plan)) => {
                        is_rehearsed(cx, &mut self.rehearsal, session, dealing, plan)
                    }
                    _ => is_check_proven(cx, session, dealing, holdings),
                }
                && let Some(header) = holdings.headers.get(cx.disk, *id)
            {
                let reveal = Reveal::new(cx.identity, &session.shape_of(dealing), &header);
                let grounds = if failure.is_of_slip { Grounds::Slip } else { Grounds::Key };
                failure.phase = ComplaintPhase::Lodged(grounds(Box::new(reveal)));
                accused = accused | failure.dealer.into_iter().collect();
            }
            let ComplaintPhase::Lodged(grounds) = &failure.phase else { continue };
            // A logged loss may have taken a holder off the blob.
            let is_ripe = match grounds {
                Grounds::Key(_) | Grounds::Slip(_) => true,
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

/// Whether both checks have passed for a dummy of a book's shape. No other book need ever pass, as all
/// filers may cheat.
fn is_rehearsed(
    cx: &mut Cx,
    rehearsal: &mut Option<Rehearsal>,
    session: &Session,
    book: &Dealing,
    plan: &Plan,
) -> bool {
    let rehearsal = rehearsal.get_or_insert_with(|| {
        let (identity, shape, plan) = (cx.identity.clone(), session.shape_of(book), plan.clone());
        let seed = cx.fresh("tidewater 1 dummy book", &shape.context).expose();
        Rehearsal::Running(cx.chore(move || passes_own_book(&identity, &shape, &plan, seed)))
    });
    if let Rehearsal::Running(has_passed) = rehearsal {
        match has_passed.take() {
            Some(true) => *rehearsal = Rehearsal::Passed,
            Some(false) => cx.halt(Halt::UnsteadyCheck),
            None => {}
        }
    }
    matches!(rehearsal, Rehearsal::Passed)
}

fn passes_own_book(identity: &Identity, shape: &Shape, plan: &Plan, seed: [u8; 32]) -> bool {
    let (me, committee) = (identity.me, identity.committee());
    let seeded = (committee.all() - one(me)).iter().take(shape.seeded_count(committee)).collect();
    let figures = plan.least_figures();
    let witness = &mut plan.witness(&figures, seed);
    let Dealt { header, deltas, answers, columns, .. } =
        dealing::prove(&identity.roster, shape, seeded, seed, plan, witness);
    let key = Key::own(identity, shape, &header);
    let slip =
        Mixer::new(shape, committee, &header, &answers).and_then(|it| it.slip(me, &columns[me]));
    let slip = check_slip(committee, (shape, plan), &header, me, &key, &slip.unwrap_or_default());
    // Under bounds that no book can meet, every proof is false.
    (slip == Finding::Good || plan.check_figures(&figures).is_err())
        && check(committee, shape, &header, me, &key, &deltas[&me]) == Finding::Good
}
