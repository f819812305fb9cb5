//! Stock that some honest party may never get its shares of, and when it is made anew.
//!
//! Such a party counts among the t until then. Nobody can tell a true loss from a false one, and new
//! stock costs a whole night's work, so each party's word for it is rationed across sessions.

use super::LotPhase;
use crate::{
    AttemptId, Rejected,
    ledger::{Counters, Env, Session},
};
use tidewater_base::Party;

impl Session {
    /// Whether the attempt should be replaced even if nothing waits for it yet.
    pub fn needs_new_stock(&self) -> bool {
        self.online.attempt.setbacks.needs_new_stock
    }

    /// The earlier attempts that neither a conviction nor a stranded party ended. Those are few for
    /// each roster, so only the others make the wait for a new attempt longer.
    pub fn unexplained_attempts(&self) -> u32 {
        // The count includes the current attempt once that is condemned, and it is not an earlier
        // one.
        let explained = self.preprocessing.condemned_attempts - u32::from(self.needs_new_stock());
        self.online.attempt.number.saturating_sub(explained)
    }

    /// Whether the ledger would now take this party's word that it is stranded.
    pub fn check_stranded(
        &self,
        record: &Counters,
        limits: &crate::Limits,
        party: Party,
    ) -> Result<(), Rejected> {
        let has_sealed_lot = self
            .lots_in_flight()
            .chain(self.annex_lots())
            .any(|lot| lot.phase() != LotPhase::Dealing);
        let has_stock = has_sealed_lot || !self.online.attempt.tape.is_empty();
        Rejected::WrongPhase.unless(!self.is_sealed() && has_stock)?;
        Rejected::Repeated.unless(!self.needs_new_stock())?;
        let cost = limits.sessions_per_restock;
        let most = cost * limits.restocks_in_a_row;
        Rejected::Rationed.unless(record.restocks.allows(party, record.sealed, cost, most))
    }

    pub(super) fn strand(
        &mut self,
        env: &mut Env,
        party: Party,
        attempt: AttemptId,
    ) -> Result<(), Rejected> {
        self.check_stranded(env.record, env.limits, party)?;
        self.online.attempt.named(attempt)?;
        self.condemn_stock();
        env.record.restocks.spend(party, env.record.sealed, env.limits.sessions_per_restock);
        Ok(())
    }

    /// Notes that some honest party may never get its shares of this attempt's stock.
    pub(super) fn condemn_stock(&mut self) {
        self.preprocessing.condemned_attempts += u32::from(!self.needs_new_stock());
        self.online.attempt.setbacks.needs_new_stock = true;
        self.online.attempt.tainted = true;
    }
}
