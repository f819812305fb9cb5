//! The endpoint that tells a daily job its session.

use crate::{
    api::{Code, EarlierBooks, Problem, Tonight},
    hub::{Hub, NodeView, blocking, unix_ms},
    results::book_times,
    schedule::agreed_unix_ms,
    standing::Standing,
};
use axum::{
    Json,
    extract::{Path, Query, State},
};
use jiff::{Timestamp, tz::offset};
use std::{collections::BTreeSet, sync::Arc};
use tidewater_protocol::{
    Refusal,
    orders::{date_in, is_night_of},
};
use utoipa::IntoParams;

#[derive(serde::Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Began {
    /// How many seconds ago the job began. One that has waited past midnight keeps its night.
    ago_s: Option<u64>,
}

/// Name the session of today's date in an order's time zone, even if it is sealed.
#[utoipa::path(get, path = "/v1/tonight/{prefix}", params(("prefix" = String, Path), Began),
    responses((status = OK, body = Tonight, description = "It may be yet to open.")))]
pub(super) async fn tonight(
    State(hub): State<Arc<Hub>>,
    Path(prefix): Path<String>,
    Query(began): Query<Began>,
) -> Result<Json<Tonight>, Problem> {
    let view = hub.view();
    // Until then the order may be a backup's.
    if !view.engine.active && !view.has_left() {
        return Err(Refusal::CatchingUp.into());
    }
    // A wrong date would put the book into another day's night. A leaver files none, and may have no peers.
    let now_ms = agreed_unix_ms(&view).or(view.has_left().then(unix_ms)).ok_or_else(|| {
        let cause =
            "too few peers' clocks confirm today's date; wait for them, or name the session";
        Problem::new(Code::Unavailable, cause)
    })?;
    let began_s = (now_ms / 1000).saturating_sub(began.ago_s.unwrap_or(0));
    let order = view.newest_order(&prefix).ok_or_else(|| {
        if view.given_orders().get(&prefix).is_some_and(|order| view.is_pending(order)) {
            let cause = format!("the order {prefix:?} waits until more members have upgraded");
            return Problem::new(Code::NotYet, cause);
        }
        if view.decision_on(&prefix).is_some_and(|decision| !decision.ended) {
            let cause = format!("this disk lacks the order {prefix:?}; run `tidewater recover`");
            return Problem::new(Code::NotYet, cause);
        }
        // Without the order its zone is unknown, and a guess could put a book into another day's night.
        let near = nights_near(&view, &prefix, began_s);
        if !near.is_empty() || view.may_lack_a_night() {
            let names = Vec::from_iter(near).join(" or ");
            return Problem::invalid(format_args!(
                "this node has no standing order for {prefix:?}, so it cannot tell which night is \
                 today's; name the session{}{names}",
                if names.is_empty() { "" } else { ", such as " }
            ));
        }
        let cause = format!(
            "this node has no standing order for {prefix:?}; see `tidewater schedule list`, or name \
             the session"
        );
        Problem::new(Code::NotFound, cause)
    })?;
    let (date, names) = view.nights_on(order, began_s);
    match &names[..] {
        [name] => {
            let earlier = earlier_books(hub, &view, order, began_s).await?;
            Ok(Json(Tonight { name: name.clone(), now_unix_s: Some(now_ms / 1000), earlier }))
        }
        [] => Err(Problem::new(
            Code::NotFound,
            format_args!("the order {prefix:?} has no night on {date}, a holiday or a day off"),
        )),
        several => Err(Problem::invalid(format_args!(
            "the order {prefix:?} has several sessions today, so name one: {}",
            several.join(", ")
        ))),
    }
}

/// The books that came for yesterday's night before the day of this moment. Later ones have named their night.
async fn earlier_books(
    hub: Arc<Hub>,
    view: &NodeView,
    order: &Arc<Standing>,
    unix_s: u64,
) -> Result<Option<EarlierBooks>, Problem> {
    let Some(&(yesterday_s, today_s)) = order.days_around(unix_s).first() else { return Ok(None) };
    let Some(name) = view.nights_on(order, yesterday_s).1.pop() else { return Ok(None) };
    blocking(move || {
        let times = book_times(&hub, &name)?.into_iter().map(|unix_ms| unix_ms / 1000);
        let times = BTreeSet::from_iter(times.filter(|came_s| *came_s < today_s));
        let both = times.first().zip(times.last());
        Ok(both.map(|(first, last)| EarlierBooks { name, came_unix_s: [*first, *last] }))
    })
    .await
}

/// The sessions and results with this prefix whose date it is at that time, in some zone.
fn nights_near<'a>(view: &'a NodeView, prefix: &str, unix_s: u64) -> BTreeSet<&'a str> {
    let now = Timestamp::from_second(unix_s as i64).unwrap_or_default();
    let [first, last] = [-12, 14].map(|hours| Some(offset(hours).to_datetime(now).date()));
    let sessions = view.engine.sessions.iter().map(|it| &*it.name);
    // After a restore, the ledger knows them before their results are here.
    let earlier = view.engine.names.earlier().plain.keys().filter(|it| view.ran_earlier(it));
    let opened = view.engine.names.opened().filter(|it| view.ending(it).is_none());
    let results = view.results.iter().map(|it| &it.name).chain(earlier).chain(opened);
    let names = sessions.chain(results.map(|it| &**it));
    names
        .filter(|it| is_night_of(it, prefix) && (first..=last).contains(&date_in(it, prefix)))
        .collect()
}
