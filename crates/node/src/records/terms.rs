//! The records of terms that only this bank has approved, by hand. The ledger has only their digest.

use super::orders::{POLL, sealed_len};
use crate::{
    api::{Code, Problem},
    hub::Hub,
};
use std::time::{Duration, Instant};
use tidewater_base::{Digest, Revision};
use tidewater_protocol::{
    Engine, Input, Refusal,
    archive::PROPOSALS,
    decisions::Subject,
    records::{Bucket, Content, Kind, Tagged},
};

fn record(terms: Digest) -> Tagged {
    (Bucket::ORDERS, Kind::Terms(terms), terms)
}

/// The terms that only this bank has approved. Of banks that approve together, only the first in
/// the log ever has any.
fn lone(engine: &Engine) -> Vec<Digest> {
    let (ledger, own) = (engine.ledger(), engine.decisions());
    let is_lone = |(name, terms): &(&str, Digest)| {
        let subject = Subject::Approval((*name).into());
        let all = ledger.decisions.rows().filter_map(|(_, row)| row.get(&subject));
        let mut alike = all.filter(|it| it.value.digest() == Some(*terms));
        // An order gives its nights' terms again.
        alike
            .next()
            .is_some_and(|it| Some(it) == own.logged(&subject) && it.revision != Revision::BY_ORDER)
            && alike.next().is_none()
            && ledger.session_named(name).is_none()
    };
    own.approvals().filter(is_lone).map(|(_, terms)| terms).collect()
}

/// Waits until terms that the bank has approved would outlast its disk.
pub(crate) async fn secure_terms(hub: &Hub, terms: Digest, wait: Duration) -> Result<(), Problem> {
    let start = Instant::now();
    // A change of roster fails a query, and the next engine has the answer.
    while is_secure(hub, terms).await != Ok(true) {
        hub.view().check_membership()?;
        if start.elapsed() >= wait || hub.has_ended() {
            let cause = "the approval stands, but a quorum has yet to store its terms, so a lost disk \
                         would lose them. This node goes on trying; repeat the request to be sure of it";
            return Err(Problem::new(Code::Pending, cause));
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

async fn is_secure(hub: &Hub, terms: Digest) -> Result<bool, Problem> {
    let view = hub.view();
    let asked = view.service()?.query(move |engine, disk| {
        let (own, tagged) = (engine.records(), record(terms));
        if !lone(engine).contains(&terms) || own.is_kept(tagged) {
            return (true, false);
        }
        if !own.is_current() || !own.is_due(tagged) {
            return (false, false);
        }
        // A bank that can make no record files no book either, and is told so then. Others may need its approval.
        let len = PROPOSALS.salvage_bytes(disk, &terms).map_or(0, |it| it.len());
        let checked = own.check_key().and_then(|()| own.check_room(tagged.1, sealed_len(len)));
        (matches!(checked, Err(Refusal::Conflict(_))), checked.is_ok())
    });
    let (is_secure, is_due) = asked.await?;
    if is_due {
        tend(hub).await?;
    }
    Ok(is_secure && view.engine.active)
}

/// Makes those records, and discards them once the session has opened or the approval has ended.
pub(super) async fn tend(hub: &Hub) -> Result<(), Problem> {
    let view = hub.view();
    if !view.engine.active {
        return Ok(());
    }
    let service = view.service()?;
    let asked = service.query(move |engine, _| {
        let open = engine.ledger().sessions.values().map(|session| session.terms.proposal);
        let sealed = engine.records().sealed_in(Bucket::ORDERS);
        (lone(engine), Vec::from_iter(open), sealed, engine.decisions())
    });
    let (mut wanted, open, sealed, decisions) = asked.await?;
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
