//! The standing terms and the publications that await this bank.

use crate::{
    api::{ProposedOrder, UnreviewedPublication},
    hub::NodeView,
    service::Service,
};
use std::{cmp::Reverse, collections::BTreeMap};
use tidewater_protocol::decisions::{Subject, Value};

/// The standing terms that others' orders name and this bank's does not, with most votes first.
pub(super) fn orders(view: &NodeView, service: &Service) -> Vec<ProposedOrder> {
    let decisions = &view.engine.series.decisions;
    let mut camps = BTreeMap::<_, Vec<String>>::new();
    for (bank, row) in decisions.rows() {
        for (subject, decision) in row.iter() {
            if let (Subject::Order(prefix), Value::Order(order), false) =
                (subject, decision.value, decision.ended)
            {
                camps.entry((prefix, order.terms.digest)).or_default().push(bank.into());
            }
        }
    }
    camps.retain(|_, banks| banks.iter().all(|bank| bank != service.bank()));
    let mut all =
        Vec::from_iter(camps.into_iter().map(|((prefix, terms), approved_by)| ProposedOrder {
            prefix: prefix.clone(),
            approved_by,
            in_force: view.series(prefix).is_some_and(|series| series.terms.digest == terms),
            has_own: decisions.orders(prefix).any(|(bank, ..)| bank == service.bank()),
        }));
    all.sort_by_key(|order| Reverse(order.approved_by.len()));
    all
}

/// Each series' newest publication, if it waits for reviews and lacks this bank's.
pub(super) fn publications(view: &NodeView, service: &Service) -> Vec<UnreviewedPublication> {
    let needed = service.identity.committee().t() + 1;
    let awaited = |prefix: &String| {
        let mut state = view.series_state(prefix).ok()?;
        let (newest, objection) = (state.publications.pop()?, state.objection?);
        let (revision, reviewed_by) = (newest.revision, newest.reviewed_by);
        let is_awaited =
            reviewed_by.len() < needed && reviewed_by.iter().all(|bank| bank != service.bank());
        let prefix = prefix.clone();
        is_awaited.then_some(UnreviewedPublication {
            prefix,
            revision,
            reviewed_by,
            needed,
            objection,
        })
    };
    view.engine.series.all.keys().filter_map(awaited).collect()
}
