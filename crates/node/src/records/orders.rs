//! The records of the bank's standing orders.
//!
//! Each prefix has two. The engine votes for a new order only once a quorum has its record, and the one that
//! stands keeps its own until then. Long tables are in no record, but in a deposit that all banks share.

use crate::{
    api::{Code, Problem},
    hub::{Hub, NodeView, blocking},
    schedule,
    service::Service,
    standing::Standing,
};
use std::{sync::Arc, time::Duration};
use tidewater_base::{Digest, codec};
use tidewater_protocol::{
    Input, Refusal,
    decisions::{Decision, Subject, Value},
    records::{Bucket, Content, Kind, Tagged},
    series::{self, Deposit, Document, Series},
};
use tokio::time::{Instant, sleep};

/// A layout takes this much of a record, or a multiple if it is longer.
const LAYOUT_BYTES: usize = 64 << 10;

fn record(prefix: &str, slot: usize, order: Digest) -> Tagged {
    (Bucket::ORDERS, Kind::Order(Digest::of("tidewater 1 order's record", &(prefix, slot))), order)
}

/// Between two looks at what no change of the view announces.
pub(super) const PAUSE: Duration = Duration::from_secs(5);
/// Between two looks at whether a quorum has stored a record.
pub(super) const POLL: Duration = Duration::from_millis(20);

/// An order in a length that shows nothing of its layout, whose range would give the size of the book away.
fn padded(order: &Standing) -> Vec<u8> {
    let bare = codec::encode(&Standing { layout: None, ..order.clone() }).len();
    let mut encoded = codec::encode(order);
    let layout = (encoded.len() - bare).next_multiple_of(LAYOUT_BYTES).max(LAYOUT_BYTES);
    encoded.resize(bare + layout, 0);
    encoded
}

/// What an order's record holds, with its length. It leaves out the tables that are in this `deposit`.
fn content(order: &Standing, deposit: Option<Digest>) -> (Content, usize) {
    let encoded = padded(&deposit.map_or_else(|| order.clone(), |_| order.bare()));
    let len = encoded.len();
    match deposit {
        Some(digest) => (Content::BareOrder(digest, encoded.into()), len),
        None => (Content::Order(encoded.into()), len),
    }
}

/// Gives the engine an order's long tables, unless it has them.
async fn deposit(service: &Service, order: &Arc<Standing>) -> Result<(), Problem> {
    let Some(digest) = order.deposit() else { return Ok(()) };
    if !service.query(move |_, disk| series::DOCUMENTS.contains(disk, &digest)).await? {
        let order = order.clone();
        let document = blocking(move || Ok(order.document_of_tables())).await?;
        service.command(series::Command::Keep(document).into()).await?;
    }
    Ok(())
}

/// Takes the tables of a request, if they are those of an order that this disk has lost. No member may have got them,
/// and `recover` can then put that order together again.
pub(crate) async fn regain_tables(hub: &Hub, request: &Standing) {
    let (view, prefix) = (hub.view(), &request.timetable.prefix);
    if let Some(Value::Order(named)) = view.decision_on(prefix).map(|decision| decision.value)
        && request.deposit().is_some_and(|digest| named.deposit() == Some(digest))
        && view.lost_orders().contains(prefix)
        && let Some(service) = view.service.clone()
    {
        // Apart from the request, whose line in the audit log must not say that it took effect.
        let request = Arc::new(request.clone());
        drop(tokio::spawn(async move { deposit(&service, &request).await }).await);
    }
}

/// Which of a prefix's records holds this order.
async fn slot_of(service: &Service, prefix: &str, order: Digest) -> Result<Option<usize>, Problem> {
    let records = [0, 1].map(|slot| record(prefix, slot, order));
    service.query(move |engine, _| records.iter().position(|it| engine.records().has(*it))).await
}

/// Keeps the orders' records up to date, for as long as the node runs.
pub(super) async fn keep(hub: Arc<Hub>) {
    loop {
        let view = hub.view();
        if let Ok(service) = view.service()
            && !service.has_left
            && service.query(|engine, _| engine.records().is_current()).await == Ok(true)
        {
            // What fails now is tried again at the next turn.
            drop(tend(&hub).await);
        }
        let state = |view: &NodeView| (view.engine.active, view.engine.caught_up);
        let has_news = |now: &NodeView| {
            state(now) != state(&view) || now.engine.decisions != view.engine.decisions
        };
        hub.view_when(PAUSE, has_news).await;
    }
}

/// Makes the records agree with the bank's decisions.
pub(super) async fn tend(hub: &Hub) -> Result<(), Problem> {
    // Two of these at once could take the same record for different orders.
    let _alone = hub.recent.sealing_orders.lock().await;
    let view = hub.view();
    for (subject, _) in view.engine.decisions.all().filter(|_| view.engine.active) {
        if let Subject::Order(prefix) = subject {
            tend_prefix(&view, prefix).await?;
        }
    }
    Ok(())
}

async fn tend_prefix(view: &NodeView, prefix: &str) -> Result<(), Problem> {
    let (service, subject) = (view.service()?, Subject::Order(prefix.to_owned()));
    let decisions =
        [view.engine.decisions.logged(&subject), view.engine.decisions.pending(&subject)];
    let (mut free, mut unkept) = (vec![0, 1], Vec::new());
    for order in decisions.into_iter().flatten().filter_map(Decision::in_force) {
        if let Some(order) = view.orders.documents.get(&order) {
            deposit(service, order).await?;
        }
        match slot_of(service, prefix, order).await? {
            Some(slot) => {
                free.retain(|it| *it != slot);
                seal(view, record(prefix, slot, order)).await?;
            }
            None => unkept.push(order),
        }
    }
    for order in unkept.iter().filter(|digest| view.orders.documents.contains_key(digest)) {
        seal(view, record(prefix, free.remove(0), *order)).await?;
    }
    // A record that seems spent may hold a lost order, sealed to an earlier recovery key.
    for slot in free.into_iter().filter(|_| unkept.is_empty()) {
        service.tell(Input::Keep(record(prefix, slot, Digest::default()), None));
    }
    Ok(())
}

/// Makes an order's record, if it is due and this disk has the order.
async fn seal(view: &NodeView, tagged @ (.., order): Tagged) -> Result<(), Problem> {
    let service = view.service()?;
    let Some(order) = view.orders.documents.get(&order).cloned() else { return Ok(()) };
    // A record that is sealed again may have been whole, and so the only sure copy of the tables.
    let is_secure = deposit_of(view, &order).is_some_and(|deposit| deposit.is_secure);
    let deposit = order.deposit();
    let due = service.query(move |engine, _| {
        let own = engine.records();
        own.is_due(tagged).then(|| deposit.filter(|_| is_secure || !own.has(tagged)))
    });
    if let Some(deposit) = due.await? {
        let content = blocking(move || Ok(content(&order, deposit).0)).await?;
        service.tell(Input::Keep(tagged, Some(content.into())));
    }
    Ok(())
}

/// Discards the records of the prefixes that the ledger has forgotten, as it does a leaver's.
pub(super) async fn discard_forgotten(hub: &Hub) -> Result<(), Problem> {
    let _alone = hub.recent.sealing_orders.lock().await;
    let view = hub.view();
    let service = view.service()?;
    let is_known = |kind| {
        view.engine.decisions.all().any(|(subject, _)| {
            let Subject::Order(prefix) = subject else { return false };
            [0, 1].iter().any(|slot| record(prefix, *slot, Digest::default()).1 == kind)
        })
    };
    for head in service.query(|engine, _| engine.records().sealed_in(Bucket::ORDERS)).await? {
        if matches!(head.name.kind, Kind::Order(_))
            && view.engine.active
            && !is_known(head.name.kind)
        {
            service.tell(Input::Keep((Bucket::ORDERS, head.name.kind, Digest::default()), None));
        }
    }
    Ok(())
}

/// Refuses an order that could get no record, as the recovery key is in doubt or the bank is at its cap.
pub(crate) async fn admit_order(hub: &Hub, order: &Standing) -> Result<(), Problem> {
    // Between two engines nobody can say, and `secure_order` asks the next.
    let Some(service) = hub.view().service.clone() else { return Ok(()) };
    let order = order.clone();
    let records = [0, 1].map(|slot| record(&order.timetable.prefix, slot, order.digest));
    let len = blocking(move || Ok(content(&order, order.deposit()).1)).await?;
    let checked = service.query(move |engine, _| {
        let own = engine.records();
        own.check_key()?;
        let is_made = records.iter().any(|it| own.has(*it) && !own.is_due(*it));
        if is_made { Ok(()) } else { own.check_room(records[0].1, sealed_len(len)) }
    });
    match checked.await {
        Ok(Err(refusal @ Refusal::Conflict(_))) => Err(refusal.into()),
        _ => Ok(()),
    }
}

/// At least what so many bytes take once they are sealed, to as many keys as a bank can have.
pub(super) fn sealed_len(len: usize) -> usize {
    len + len / 1024 + (64 << 10)
}

/// Waits until a quorum has stored the record of an order that the ledger has taken.
pub(crate) async fn secure_order(
    hub: &Hub,
    order: &Standing,
    wait: Duration,
) -> Result<(), Problem> {
    let start = Instant::now();
    loop {
        match is_secure(hub, order).await {
            Ok(true) => return Ok(()),
            // The doubt, or the lack of room, has come up since the order was admitted.
            Err(doubt) if doubt.code == Code::Conflict => {
                let cause = format!("the order stands, but a lost disk would lose it, as {doubt}");
                return Err(Problem::new(Code::Conflict, cause));
            }
            // A change of roster fails a query, and the next engine has the answer.
            Ok(false) | Err(_) => {}
        }
        if start.elapsed() >= wait || hub.has_ended() {
            let mut cause = "the order stands, but a quorum has yet to store its record, so a lost disk \
                             would lose it. This node goes on trying; repeat the request to be sure of it"
                .to_owned();
            if order.deposit().is_some() {
                cause += ". Members with little spare disk store long tables only once more banks have set them";
            }
            return Err(Problem::new(Code::Pending, cause));
        }
        sleep(POLL).await;
    }
}

async fn is_secure(hub: &Hub, order: &Standing) -> Result<bool, Problem> {
    let view = hub.view();
    let service = view.service()?;
    if !view.engine.active || !service.query(|engine, _| engine.records().is_current()).await? {
        return Ok(false);
    }
    service.query(|engine, _| engine.records().check_key()).await??;
    tend(hub).await?;
    let prefix = &order.timetable.prefix;
    let Some(slot) = slot_of(service, prefix, order.digest).await? else {
        // It needs none if a later order has replaced it.
        return match view.is_outdated(order) {
            true => Ok(true),
            false => admit_order(hub, order).await.map(|()| false),
        };
    };
    let tagged = record(prefix, slot, order.digest);
    if order.deposit().is_some() && !view.is_outdated(order) {
        order.check_room(&view.engine.series.deposits, service.bank())?;
        let quorum = service.identity.committee().quorum();
        if deposit_of(&view, order).is_none_or(|deposit| deposit.holders.len() < quorum) {
            return Ok(false);
        }
    }
    service.query(move |engine, _| engine.records().is_kept(tagged)).await
}

/// An order's deposit, once the ledger has it.
fn deposit_of<'a>(view: &'a NodeView, order: &Standing) -> Option<&'a Deposit> {
    let bank = view.service().ok()?.bank();
    view.engine.series.deposits.of(bank, &order.timetable.prefix, order.deposit()?)
}

/// Saves an order from a record, if it is the one that stands. Its tables may be in a `deposit`.
pub(super) async fn restore(
    hub: &Arc<Hub>,
    encoded: bytes::Bytes,
    deposit: Option<Digest>,
) -> Result<(), Problem> {
    let refusal = || Problem::invalid("the record holds no order that this release reads");
    let ended = || Problem::new(Code::Closed, "that order no longer stands");
    let order = blocking(move || {
        codec::decode_prefix::<Standing>(&encoded).map(|(order, _)| order).ok_or_else(refusal)
    });
    let mut order = order.await?;
    let view = hub.view_when(PAUSE, |view| view.engine.active || view.has_left()).await;
    if let Some(digest) = deposit {
        let named = view.decision_on(&order.timetable.prefix).filter(|decision| !decision.ended);
        let named = named.map(|decision| decision.value);
        let is_named =
            matches!(named, Some(Value::Order(named)) if named.deposit() == Some(digest));
        if view.has_left() || view.engine.active && !is_named {
            return Err(ended());
        }
        let document = await_deposit(hub, digest).await?;
        order = blocking(move || order.with_deposit(&document).map_err(Problem::invalid)).await?;
    }
    let order = blocking(move || Ok(order.hashed())).await?;
    if view.has_left() || view.is_outdated(&order) {
        return Err(ended());
    }
    let decided = view.decision_on(&order.timetable.prefix).map(|decision| decision.value);
    let order = blocking(move || Ok(order.vouched_by(decided))).await?;
    let _turn = hub.ordering.lock().await;
    schedule::save(hub, order.into()).await
}

/// The tables that a record names. A restored node fetches them as it catches up.
async fn await_deposit(hub: &Arc<Hub>, digest: Digest) -> Result<Document, Problem> {
    hub.view().service()?.command(series::Command::Seek(digest).into()).await?;
    let start = Instant::now();
    loop {
        let own = hub.clone();
        if let Some(document) =
            blocking(move || own.transact(|disk| Document::load(disk, digest))).await?
        {
            return Ok(document);
        }
        if start.elapsed() >= PAUSE || hub.has_ended() {
            return Err(match may_come(&hub.view(), digest)? {
                true => Problem::new(
                    Code::Unavailable,
                    "a standing order's tables have yet to come from another member",
                ),
                false => Problem::new(Code::Conflict, "no other member has that order's tables"),
            });
        }
        sleep(POLL).await;
    }
}

/// Whether the ledger may show another member that has these tables. The disk may have gone before any had fetched them.
fn may_come(view: &NodeView, digest: Digest) -> Result<bool, Problem> {
    let (bank, series) = (view.service()?.bank(), &view.engine.series);
    let is_in_use = |it: &Series| {
        it.terms.digest == digest
            || it.version.as_ref().is_some_and(|it| it.tables().contains(&digest))
    };
    Ok(!view.engine.active
        || series.deposits.holders_of(digest).any(|holder| holder != bank)
        || series.all.values().any(|it| is_in_use(it)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_orders_length_shows_nothing_of_its_layout() {
        let timetable =
            serde_json::from_str(r#"{"prefix": "night", "cutoff": "18:00 UTC"}"#).unwrap();
        let order = Standing::stored(timetable, Arc::default(), false).unwrap();
        let lengths = [None, Some(3), Some(12), Some(4000)].map(|digits| {
            let layout = digits.map(|digits| format!("gross = 1..{}", "9".repeat(digits)));
            let order = Standing { layout, ..order.clone() }.hashed();
            let encoded = padded(&order);
            let (decoded, _) = codec::decode_prefix::<Standing>(&encoded).unwrap();
            assert_eq!(decoded.hashed().digest, order.digest);
            encoded.len()
        });
        assert_eq!(lengths, [lengths[0]; 4]);
    }
}
