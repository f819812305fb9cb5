//! Nights that so many banks have cancelled that they do not open.

use crate::{
    api::{Code, Problem, Right, cutoff_unix_s},
    authorization,
    hub::{Hub, NodeView, unix_ms},
    service::Service,
};
use std::{sync::Arc, time::Duration};
use tidewater_base::Digest;
use tidewater_protocol::{
    Command, Phase,
    decisions::{Decision, Subject},
};

/// Refuses to go on waiting for a night that so many banks have cancelled that it did not open by its
/// cut-off. Nothing else ends such a night, since votes end only one that has opened. Those banks may yet
/// approve it again, so the book is withdrawn first, and only one who may file is refused.
pub(crate) async fn check_not_called_off(hub: &Arc<Hub>, name: &str) -> Result<(), Problem> {
    let view = hub.view();
    let waiting = view.session(name).filter(|it| it.phase == Phase::Approving);
    // One that a change of roster carries had opened, and opens again whatever those votes say.
    let waiting = waiting.filter(|_| !view.engine.carried.contains_key(name));
    let cutoff_s = waiting.and_then(|it| cutoff_unix_s(it.cutoff));
    if !view.engine.active || cutoff_s.is_none_or(|cutoff_s| unix_ms() / 1000 < cutoff_s) {
        return Ok(());
    }
    let service = view.service()?;
    let cancelled = cancellers(service, name, waiting.map(|it| it.proposal)).await?;
    if cancelled.len() <= service.identity.committee().t()
        || !authorization::has_any(&[Right::File])
        || !service.clock_agrees()
    {
        return Ok(());
    }
    // Otherwise the night has opened after all, or the ledger has yet to say.
    if hub.decide(Command::WithdrawBook(name.to_owned()), Duration::from_secs(5)).await.is_err() {
        return Ok(());
    }
    // The audit log has the first if the request is refused for this, and otherwise the second.
    let effect = "the book is withdrawn, as its night did not open";
    authorization::note(effect);
    authorization::describe(effect);
    let message = format!(
        "{name:?} has not opened by its cut-off, and cannot while these banks have cancelled it: {}. \
         The book is withdrawn",
        cancelled.join(", ")
    );
    Err(Problem::new(Code::Closed, message))
}

/// The same for a filer. It has sent no book for a night that has not opened, and knows no cut-off but that
/// of this member's order.
pub(crate) async fn check_may_still_open(view: &NodeView, name: &str) -> Result<(), Problem> {
    let service = view.service()?;
    let night = view.given_orders().values().find_map(|order| order.named(name));
    let is_due = night.is_some_and(|night| night.cutoff_unix_s <= unix_ms() / 1000);
    if !is_due || view.engine.carried.contains_key(name) || !service.clock_agrees() {
        return Ok(());
    }
    if cancellers(service, name, None).await?.len() <= service.identity.committee().t() {
        return Ok(());
    }
    let cause =
        format!("{name} has not opened by its cut-off, as too many banks have cancelled it");
    Err(Problem::new(Code::Closed, cause))
}

/// The banks whose last word on a night is `cancel`, but for those that voted so while it was open on this proposal.
/// They still stand by that, so after a change of roster they help it to open again.
pub(crate) async fn cancellers(
    service: &Service,
    name: &str,
    proposal: Option<Digest>,
) -> Result<Vec<String>, Problem> {
    let subject = Subject::Approval(name.to_owned());
    let cancelled = service.query(move |engine, _| {
        let rows = engine.ledger().decisions.rows();
        let counts =
            |it: Decision| it.ended && (proposal.is_none() || it.value.digest() != proposal);
        let ended = rows.filter(|(_, row)| row.get(&subject).is_some_and(counts));
        Vec::from_iter(ended.map(|(bank, _)| bank.to_owned()))
    });
    cancelled.await
}
