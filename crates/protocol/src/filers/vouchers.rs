//! How a member signs for a result that it lacks, as it has joined since or has discarded it.
//!
//! Those who have the result *vouch* for the statement. One of t+1 is honest, and a certified result
//! never changes. Their signatures on the statement itself would not do: those may be about a session
//! that is still open, for which each signer must speak from its own ledger.

use super::{Question, Request};
use crate::{
    context::{
        cx::{Cx, Timer},
        view::View,
        waits::Wait,
    },
    results::Signatures,
};
use serde::Serialize;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party};

/// A delivered result bears out the statement with this digest.
#[derive(Serialize)]
pub(super) struct Voucher(pub Digest);

impl crate::Statement for Voucher {
    const DOMAIN: &'static str = "tidewater 1 voucher for a filer's seat";
}

/// The statements that others have asked this member to sign, and that it cannot check.
#[derive(Default)]
pub(super) struct Vouchers {
    sought: BTreeMap<(Question, Digest), Sought>,
    /// Whether one has come since the last turn.
    pub has_new: bool,
}

struct Sought {
    asker: Party,
    vouchers: Signatures,
    patience: Timer,
}

impl Vouchers {
    /// Whether enough members have vouched for a statement. If not, they are asked to.
    pub fn take(&mut self, view: &View, asker: Party, question: Question, claimed: Digest) -> bool {
        let key = (question, claimed);
        if let Some(sought) = self.sought.get(&key) {
            let is_vouched = sought.vouchers.count() > view.committee.t();
            return is_vouched && self.sought.remove(&key).is_some();
        }
        let asked = self.sought.values().filter(|sought| sought.asker == asker).count();
        if asked < 2 * view.limits.tuning.receipts_at_once {
            let (vouchers, patience) = Default::default();
            self.sought.insert(key, Sought { asker, vouchers, patience });
            self.has_new = true;
        }
        false
    }

    pub fn advance(&mut self, cx: &mut Cx) {
        self.has_new = false;
        self.sought.retain(|&(question, claimed), sought| {
            let request = Request::Voucher(question, claimed);
            sought.vouchers.collect(cx, request.into(), Voucher(claimed));
            !cx.after(&mut sought.patience, cx.wait(Wait::Receipt))
        });
    }
}
