//! A king's side of its slice. It asks twice, for the products and then for their check, and
//! publishes what it decodes each time.
//!
//! Nothing rests on a king: a wrong result fails the check, and a late one is left out.
//!
//! A dealer whose last slice was not good is no king. One in 32 of them gets a slice all the same,
//! so that it can clear its name.
//!
//! A king asks 2t+1 prompt parties and a few spares for whole answers, and the others for digests.
//! If those disagree, it asks everyone, and then tries without the parties that it trusts least.
//! While a lot that it gave up is undecided or being audited, it keeps its later slices waiting,
//! and decodes them once the liars are named.

use super::{
    Cut, Lot, LotState, Motion, Slice,
    reduction::{Conclusion, Reduction},
};
use crate::{
    LotId,
    context::{cx::Cx, storage::Shelf},
    ledger::Session,
};
use bytes::Bytes;
use tidewater_base::PartySet;
use tidewater_sharing::{
    blob::{self, Root},
    reduction::{Audit, Layout, Stage},
};

#[derive(Default)]
pub(super) struct King {
    phase: KingPhase,
    layout: Option<Layout>,
    /// What it was answered.
    pub audit: Option<Audit>,
    /// Whether it has corrected an answer.
    pub has_doubts: bool,
    /// The parties whose answers it lacked where they might have settled a question.
    pub missed: PartySet,
    /// Whether it keeps asking when it cannot correct its answers, as liars are about to be named.
    pub awaits_audit: bool,
    /// Whether it could not correct its answers, and has given its slice up.
    pub has_given_up: bool,
}

#[derive(Default)]
enum KingPhase {
    #[default]
    Idle,
    Asking(Reduction),
    /// The king's products are saved, and it asks for their check ahead of the log.
    Naming(Root, Reduction),
    Proving(Bytes),
    GivingUp,
}

impl King {
    /// Whether it has answers to wait for and decode.
    pub fn is_asking(&self) -> bool {
        matches!(self.phase, KingPhase::Asking(_) | KingPhase::Naming(..))
    }

    /// `drafts` holds this party's products, by lot, until the log has named them.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        drafts: &mut Shelf<LotId>,
    ) {
        let (cut, slice) = match &lot.state {
            LotState::Dealing { .. } if lot.dealings.contains_key(&cx.me) => {
                return self.question(cx, session, lot, Stage::Product).ask(cx, session, lot);
            }
            LotState::Reducing { cut, slices, .. } if cut.kings.contains(cx.me) => {
                (cut, slices.get(&cx.me))
            }
            _ => return self.phase = KingPhase::Idle,
        };
        match (slice, &self.phase) {
            (Some(Slice::Proven(..) | Slice::Foul), _) => self.phase = KingPhase::Idle,
            (_, KingPhase::GivingUp) => cx.motion(session, Motion::Foul(lot.id)),
            (Some(Slice::Named(_)), KingPhase::Proving(proof)) => {
                cx.motion(session, Motion::Proof(lot.id, proof.clone()))
            }
            (Some(Slice::Named(_)), _) => {
                if let Some(proof) = self.reduce(cx, session, lot, cut, Stage::Check) {
                    self.phase = KingPhase::Proving(proof);
                }
            }
            (None, KingPhase::Naming(root, check)) => {
                check.ask(cx, session, lot);
                cx.motion(session, Motion::Product(lot.id, *root));
            }
            (None, _) => {
                let saved = drafts.get(cx.disk, lot.id);
                if let Some(products) =
                    saved.or_else(|| self.reduce(cx, session, lot, cut, Stage::Product))
                {
                    let (root, _) = blob::encode_for(cx.committee, &products, cx.me);
                    // It is saved before it is named, or a restart of all kings would strand the lot.
                    drafts.put(cx.disk, lot.id, products);
                    self.phase =
                        KingPhase::Naming(root, Reduction::new(cx, session, lot, Stage::Check));
                    cx.again();
                }
            }
        }
    }

    /// The king's question in this stage. An earlier incarnation's products may have been named
    /// meanwhile.
    fn question(&mut self, cx: &Cx, session: &Session, lot: &Lot, stage: Stage) -> &mut Reduction {
        self.phase = KingPhase::Asking(match std::mem::take(&mut self.phase) {
            KingPhase::Asking(begun) | KingPhase::Naming(_, begun) if begun.stage() == stage => {
                begun
            }
            _ => Reduction::new(cx, session, lot, stage),
        });
        let KingPhase::Asking(reduction) = &mut self.phase else { unreachable!("it was just set") };
        reduction
    }

    /// What to publish in this stage, once it is known. If it never will be, the king gives up.
    fn reduce(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        cut: &Cut,
        stage: Stage,
    ) -> Option<Bytes> {
        let question = session.question(lot, cx.me, stage)?;
        let layout = self.layout.take().unwrap_or_else(|| Layout::new(&cut.candidates));
        let may_fail = !self.awaits_audit;
        let asking = self.question(cx, session, lot, stage);
        let conclusion = asking.advance(cx, session, lot, &layout, may_fail);
        self.layout = Some(layout);
        let conclusion = conclusion?;
        let KingPhase::Asking(reduction) = std::mem::replace(&mut self.phase, KingPhase::GivingUp)
        else {
            return None;
        };
        let tally = reduction.tally()?;
        let audit = self.audit.get_or_insert_with(|| {
            let layout = Layout::new(&cut.candidates);
            let dealers = lot.dealings.len();
            let seed = cx.fresh("tidewater 1 audit", &lot.id);
            Audit::new(cx.committee, layout, lot.dealt.clone(), dealers, cut.place(cx.me), seed)
        });
        audit.record(question, tally);
        cx.again();
        // 2t+1 answers define the result, and more than t/2 others that agree settle it. With fewer,
        // those who kept theirs back may have helped a lie through.
        let t = cx.committee.t();
        let could_settle = tally.heard().len() > 2 * t + 1 + t / 2;
        if conclusion == Conclusion::Foul || !could_settle {
            self.missed = self.missed | (cx.committee.all() - tally.heard());
        }
        let Conclusion::Decoded { basis, dissenters } = conclusion else {
            self.has_given_up = true;
            return None;
        };
        tracing::debug!(
            lot = %lot.id,
            ?stage,
            whole = tally.whole().len(),
            ?dissenters,
            "decoded as king"
        );
        cx.io.reputation.dissenters = cx.io.reputation.dissenters | dissenters;
        self.has_doubts |= !dissenters.is_empty() || reduction.has_guessed();
        Some(tally.secrets(basis).into_bytes())
    }
}
