//! No commit lowers a revision or undoes an ending, and sessions count exactly the decisions that stand.

use super::{Breach, Promise};
use tidewater_base::{PartySet, Roster};
use tidewater_protocol::{
    Ledger, MAX_IDLE_DECISIONS,
    decisions::{Decision, Decisions, Subject},
};

/// Holds the ledger after a commit against the decisions before it. This goes for liars' too.
pub(super) fn follow(roster: &Roster, before: &Decisions, ledger: &Ledger) -> Result<(), Breach> {
    for (bank, row) in before.rows() {
        let now = ledger.decisions.of(bank);
        let is_full = now.iter().count() >= MAX_IDLE_DECISIONS;
        for (subject, old) in row.iter() {
            let rank = |it: Decision| (it.revision, it.ended, it.serial);
            let is_over =
                |name| ledger.names.contains(name) && ledger.session_named(name).is_none();
            let holds = match (subject, now.get(subject)) {
                // These go with the terms that they were on, which a liar may change twice in a commit.
                (Subject::Cutoff(_) | Subject::Extension(_), _) => true,
                (_, Some(new)) => new == old || rank(new) > rank(old) || is_full,
                (_, None) => {
                    is_full || ledger.successor.is_some() || subject.night().is_some_and(is_over)
                }
            };
            let why = || format!("{bank}'s {subject} went from {old:?} to {:?}", now.get(subject));
            Promise::Decisions.require(holds, why)?;
        }
    }
    let those = |subject: Subject, wanted: &dyn Fn(Decision) -> bool| -> PartySet {
        let cards = roster.cards().iter().enumerate();
        let meant = cards
            .filter(|(_, card)| ledger.decisions.get(&card.name, &subject).is_some_and(wanted));
        meant.map(|(party, _)| party).collect()
    };
    for (terms, by) in &ledger.approvals {
        let approves = |it: Decision| it.value.digest() == Some(terms.proposal);
        let holds = (*by - those(Subject::Approval(terms.name.clone()), &approves)).is_empty();
        Promise::Decisions
            .require(holds, || format!("{} has an approver that withdrew", terms.name))?;
    }
    ledger.sessions.values().try_for_each(|session| {
        let name = &session.terms.name;
        let abandons = those(Subject::Abandonment(name.clone()), &|it| !it.ended);
        let holds = session.cancels == those(Subject::Approval(name.clone()), &|it| it.ended)
            && (session.outcome.is_some() || session.abandons == abandons);
        Promise::Decisions.require(holds, || format!("{name} counts other votes than stand"))
    })
}
