//! Which of a session's votes a keeper takes.

use super::rules::Motion;
use crate::{Ledger, Limits, Rejected, SessionId, filers, ledger::Env, preprocessing};
use tidewater_base::{Committee, Party, PartySet};

impl Ledger {
    /// Counts a vote within a keeper's session.
    pub(crate) fn apply_to_keeper(
        &mut self,
        (committee, limits): (Committee, &Limits),
        author: Party,
        id: SessionId,
        motion: crate::Motion,
    ) -> Result<(), Rejected> {
        use crate::Motion::{Avss, Dispersal, Filers, Kept, Preprocessing};
        let mut formers = self.keepers.values_mut().flat_map(|keeper| &mut keeper.former);
        if let Some(former) = formers.find(|former| former.session.id == id) {
            return former.apply((committee, limits), author, motion);
        }
        let name = self.keeper(id).ok_or(Rejected::NoSession)?.session.terms.name.clone();
        let may_last = matches!(motion, Kept(Motion::Lost(_) | Motion::Expired(_)) | Filers(_));
        Rejected::WrongPhase.unless(!(may_last && self.is_closed()))?;
        let keeper = self.keepers.get_mut(&name).expect("it was just seen");
        let env = &mut Env { committee, limits, record: &mut self.record };
        match motion {
            Kept(Motion::Lost(lot)) => return self.log_kept_loss(limits, author, &name, lot),
            Kept(Motion::Expired(true)) => _ = keeper.expired.insert(author),
            Kept(Motion::Expired(false)) => keeper.expired.remove(author),
            Kept(Motion::Holds(lot, holds)) => {
                Rejected::NoLot.unless(keeper.session.filers.base_lot() == Some(lot))?;
                match holds {
                    true => _ = keeper.holders.insert(author),
                    false => keeper.holders.remove(author),
                }
                return Ok(());
            }
            Avss(motion) => return keeper.session.apply_avss(env, author, motion),
            Dispersal(motion) => return keeper.session.apply_dispersal(author, motion),
            Preprocessing(motion @ preprocessing::Motion::SealLot(_)) => {
                return keeper.session.apply_preprocessing(env, author, motion);
            }
            Filers(filers::Motion::Cut(lot)) => keeper.session.call_cut(author, lot)?,
            Filers(filers::Motion::Folded { lot, root }) => {
                keeper.session.folded(env, author, lot, root)?;
                if keeper.session.filers.base_lot() == Some(lot) {
                    (keeper.holders, keeper.former) = (PartySet::default(), None);
                    let night = self.kept.named_mut(&name);
                    (night.base, night.former) = (Some(night.base_under(lot)), None);
                }
            }
            _ => return Err(Rejected::WrongPhase),
        }
        self.count_forgetters(committee, &name);
        Ok(())
    }
}
