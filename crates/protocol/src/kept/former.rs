//! A base of an earlier epoch, from which a late member can still get its shares.
//!
//! A base may have only t+1 honest holders when its epoch ends, and the fold that crosses it needs 2t+1. Its dealings
//! are complete, though. So they outlast the epoch until that fold, and members go on with them under their old keys.

use super::{
    keeper::{Former, Keeper},
    state::{DealtBase, KeptNight},
};
use crate::{
    Ledger, Limits, Motion, Rejected, SessionId, avss,
    ledger::{Counters, Env, Lot, LotState, LotUse},
};
use std::collections::BTreeMap;
use tidewater_base::{Committee, Party, Roster};

impl DealtBase {
    fn of(roster: &Roster, Keeper { session, origin, .. }: &Keeper) -> Option<Self> {
        let base = session.filers.base?;
        let lot = &session.preprocessing.lots[&base.lot];
        let dealings = lot.dealings.values().map(|id| (*id, session.avss.dealings[id].clone()));
        let dealings = BTreeMap::from_iter(dealings);
        let blobs = dealings.values().flat_map(|it| it.dispersed.values()).chain([&base.blob]);
        Some(Self {
            roster: roster.id(),
            keeper: session.id,
            origin: *origin,
            context: session.context,
            base,
            dealt: lot.dealt.clone(),
            blobs: blobs.map(|id| (*id, session.blobs[id].clone())).collect(),
            dealings,
        })
    }
}

impl Former {
    pub(super) fn of(roster: &Roster, record: &mut Counters, night: &KeptNight) -> Option<Self> {
        let DealtBase { context, base, dealt, dealings, blobs, .. } = night.former.as_deref()?;
        let mut session = Keeper::new(roster, record, night).session;
        let lot = Lot {
            id: base.lot,
            usage: LotUse::Mask,
            dealt: dealt.clone(),
            enough: dealings.len(),
            seeded: Default::default(),
            dealings: dealings.values().map(|it| (it.dealer, it.id)).collect(),
            state: LotState::Masks,
        };
        session.preprocessing.lots.insert(lot.id, lot);
        (session.context, session.filers.base) = (*context, Some(*base));
        (session.avss.dealings, session.blobs) = (dealings.clone(), blobs.clone());
        Some(Self { session, findings: Counters::default() })
    }

    pub(super) fn apply(
        &mut self,
        (committee, limits): (Committee, &Limits),
        author: Party,
        motion: Motion,
    ) -> Result<(), Rejected> {
        use avss::Motion::{Ack, Acks, Complain, Judge};
        let Motion::Avss(motion @ (Ack(_) | Acks(..) | Complain(..) | Judge { .. })) = motion
        else {
            return Err(Rejected::WrongPhase);
        };
        let env = &mut Env { committee, limits, record: &mut self.findings };
        self.session.apply_avss(env, author, motion)
    }
}

impl Ledger {
    /// The keeper whose former base has this session.
    pub fn keeper_of_former(&self, id: SessionId) -> Option<&Keeper> {
        self.keepers.values().find(|it| it.former.iter().any(|former| former.session.id == id))
    }

    /// Call it in the commit that closes the epoch. Later acks and complaints must not change the lasting state.
    pub(crate) fn leave_bases(&mut self, roster: &Roster) {
        for (name, keeper) in &self.keepers {
            if keeper.holders != roster.committee().all()
                && let Some(base) = DealtBase::of(roster, keeper)
            {
                self.kept.named_mut(name).former = Some(base.into());
            }
        }
    }
}
