//! Nights that no bank has approved by their cut-offs, as after an outage or an upgrade's test run.
//!
//! Such a night opens late, on its own terms, once more than t banks have a book waiting for it. So neither liars
//! nor one bank's token open a night that nobody has work for. A bank says so by calling the night due under a
//! digest that no terms have, which the ledger stores and draws nothing from.

use super::order::StandingOrder;
use crate::{
    context::cx::Cx,
    decisions::{Command, Decision, Decisions, Subject, Value},
};
use tidewater_base::{Digest, Revision};
use tidewater_program::declarations;

/// Whether a bank's word that a night is due says no more than that it has a book waiting.
pub fn is_waiting_book(due: Decision) -> bool {
    due.in_force() == Some(waiting_book())
}

fn waiting_book() -> Digest {
    Digest::of("tidewater 1 waiting book", &())
}

/// Says that this bank has a book for the night, unless it has called that due already.
pub(crate) fn say_book_waits(cx: &mut Cx, night: String) {
    let subject = Subject::Due(night);
    if cx.decisions().latest(&subject).is_none() {
        // It is refused if the night has run meanwhile.
        drop(cx.decide(Command::Start(subject, Revision::FIRST, Value::Digest(waiting_book()))));
    }
}

/// Whether an honest bank has a book waiting for the night.
pub(super) fn is_wanted(decisions: &Decisions, night: &str, t: usize) -> bool {
    let subject = Subject::Due(night.to_owned());
    decisions.rows().filter(|(_, row)| row.get(&subject).is_some_and(is_waiting_book)).count() > t
}

impl StandingOrder {
    /// Whether its nights only read kept ones.
    pub fn is_query(&self) -> bool {
        declarations(&self.job.source).is_ok_and(|declared| declared.is_query())
    }
}
