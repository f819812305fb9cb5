//! The records of terms that only this bank has approved, by hand. The ledger has only their digest.

use crate::{api::Problem, hub::Hub, series::is_night_of};
use std::time::{Duration, Instant};
use tidewater_base::{Digest, PartySet};
use tidewater_protocol::{
    Input,
    archive::PROPOSALS,
    decisions::Subject,
    records::{Bucket, Content, Kind, Tagged},
};

/// Banks mostly approve together, and each would otherwise send its catalogue to all.
const ALONE_FOR: Duration = Duration::from_secs(10);

fn record(terms: Digest) -> Tagged {
    (Bucket::ORDERS, Kind::Terms(terms), terms)
}

/// Makes those records, and discards them once the session has opened or the approval has ended.
pub(super) async fn tend(hub: &Hub) -> Result<(), Problem> {
    let view = hub.view();
    if !view.engine.active {
        return Ok(());
    }
    let (service, decisions) = (view.service()?, &view.engine.decisions);
    let only_own = PartySet::from_iter([service.identity.me]);
    let asked = service.query(move |engine, _| {
        let ledger = engine.ledger();
        let lone = ledger.approvals.iter().filter(|(_, by)| *by == only_own);
        let open = ledger.sessions.values().map(|session| session.terms.proposal);
        let lone = lone.map(|(terms, _)| (terms.name.clone(), terms.proposal));
        (Vec::from_iter(lone), Vec::from_iter(open), engine.records().sealed())
    });
    let (mut lone, open, sealed) = asked.await?;
    // An order gives its nights' terms again.
    lone.retain(|(name, _)| {
        !decisions.all().any(|(subject, decision)| {
            matches!(subject, Subject::Order(it) if is_night_of(name, it))
                && decision.in_force().is_some()
        })
    });
    let mut wanted = {
        let mut since = hub.recent.lone_terms.lock().expect("the lock is not poisoned");
        let began = |terms| since.get(&terms).copied().unwrap_or_else(Instant::now);
        *since = lone.into_iter().map(|(_, terms)| (terms, began(terms))).collect();
        Vec::from_iter(since.iter().filter(|it| it.1.elapsed() >= ALONE_FOR).map(|it| *it.0))
    };
    for head in sealed {
        let Kind::Terms(terms) = head.name.kind else { continue };
        if open.contains(&terms) || decisions.approvals().all(|(_, it)| it != terms) {
            service.tell(Input::Keep(record(terms), None));
        } else {
            wanted.push(terms);
        }
    }
    for terms in wanted {
        let due = service.query(move |engine, disk| {
            engine.records().is_due(record(terms)).then(|| PROPOSALS.salvage_bytes(disk, &terms))?
        });
        if let Some(encoded) = due.await? {
            service.tell(Input::Keep(record(terms), Some(Content::Terms(encoded).into())));
        }
    }
    Ok(())
}
