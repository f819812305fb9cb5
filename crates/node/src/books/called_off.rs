//! Nights that so many banks have cancelled that they do not open.

use crate::{
    api::{Code, Problem, Right, cutoff_unix_s},
    authorization,
    filing::Bulletin,
    hub::{Hub, NodeView, unix_ms},
    service::Service,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tidewater_base::Digest;
use tidewater_protocol::{
    Command, Phase,
    decisions::{Decision, Subject},
    orders::date_in,
};

/// How long the banks have to approve a cancelled night again that has no known cut-off, once a filer waits for it.
const SECOND_THOUGHTS_S: u64 = 600;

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

/// The same for a filer, which has sent no book for a night that has not opened. Banks that have a holiday on its date
/// count like those that have cancelled it.
pub(crate) async fn check_may_still_open(hub: &Hub, name: &str) -> Result<(), Problem> {
    let view = hub.view();
    let service = view.service()?;
    let planned = view.given_orders().values().find_map(|order| order.named(name));
    let proposed = || cutoff_unix_s(view.session(name)?.cutoff);
    let (cutoff_s, now_s) =
        (planned.map(|it| it.cutoff_unix_s).or_else(proposed), unix_ms() / 1000);
    if cutoff_s.is_some_and(|cutoff_s| now_s < cutoff_s)
        || view.engine.carried.contains_key(name)
        || !service.clock_agrees()
    {
        return Ok(());
    }
    let mut against = BTreeSet::from_iter(cancellers(service, name, None).await?);
    against.extend(on_holiday(hub, &view, name).filter(|_| cutoff_s.is_some()));
    let mut known = hub.recent.called_off.lock().expect("nothing panics under this lock");
    if against.len() <= service.identity.committee().t() {
        known.remove(name);
        return Ok(());
    }
    if cutoff_s.is_none() && now_s < *known.entry(name.into()).or_insert(now_s) + SECOND_THOUGHTS_S
    {
        return Ok(());
    }
    let cause = format!(
        "{name} has not opened in time, as too many banks have cancelled it or have a holiday"
    );
    Err(Problem::new(Code::Closed, cause))
}

/// The banks whose bulletins give a night's date no night, and that have not approved it all the same.
fn on_holiday(hub: &Hub, view: &NodeView, name: &str) -> impl Iterator<Item = String> {
    let dated =
        |prefix: String| Some((Bulletin::mark(&prefix), date_in(name, &prefix)?.to_string()));
    let series = view.given_orders().into_keys().find_map(dated);
    let all = view.service.as_ref().map(|it| hub.bulletins.of(&it.identity.roster));
    let subject = Subject::Approval(name.to_owned());
    let is_off = move |own: &Bulletin| {
        let day = series
            .as_ref()
            .and_then(|(mark, date)| own.series.get(mark)?.iter().find(|it| it.date == *date));
        let approval = view.engine.series.decisions.get(&own.bank, &subject);
        day.is_some_and(|it| it.nights.is_empty()) && approval.is_none()
    };
    all.into_iter().flatten().map(|signed| signed.bulletin).filter(is_off).map(|own| own.bank)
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
