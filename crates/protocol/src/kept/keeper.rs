//! The session that stays in the ledger for a kept night.

use crate::{
    SessionId,
    ledger::{Counters, Session},
};
use serde::{Deserialize, Serialize};
use tidewater_base::PartySet;

/// This epoch's part of a night that has had a base.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keeper {
    /// A session with no more than the base and its folds. It has no place, and no result.
    pub session: Session,
    /// The night's own session, in which the first mask lot was dealt.
    pub origin: Option<SessionId>,
    /// The night's base of an earlier epoch, while it is crossing and some member may lack its
    /// shares.
    pub former: Option<Former>,
    /// The banks that have decided to forget it.
    pub forgets: PartySet,
    /// The members by whose clocks it has expired.
    pub expired: PartySet,
    /// The members that say that they have saved their shares of its base.
    pub holders: PartySet,
}

/// A base of an earlier epoch, in this epoch's ledger.
#[derive(Clone, Serialize, Deserialize)]
pub struct Former {
    /// A session with nothing else.
    pub session: Session,
    /// The findings on its complaints. What was done with an old key convicts nobody now.
    pub(super) findings: Counters,
}
