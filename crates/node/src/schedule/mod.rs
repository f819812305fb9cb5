//! The node's side of the standing orders: it reads them from requests, saves them, and says how they stand.
//!
//! The engine [approves their sessions](tidewater_protocol::orders), with the help of `host`.

mod clocks;
mod consent;
mod copies;
mod endings;
pub(crate) mod floor;
mod host;
mod inherited;
mod keeping;
mod lookalikes;
mod orders;
mod replacing;
mod request;
mod resolved;
mod sources;
mod status;
mod summary;

pub(crate) use clocks::agreed_unix_ms;
pub(crate) use consent::{check_book, check_night};
pub(crate) use host::{OrderFeed, audit};
pub(crate) use inherited::as_night;
pub(crate) use lookalikes::check_groups;
pub(crate) use orders::{save, set, tell_of_missed};
pub(crate) use request::{JobSource, read_order};
pub(crate) use resolved::changed;
pub(crate) use sources::{build, job_of, next_night, register, standing_terms, tables};
pub(crate) use summary::{check_consent, explain, likely_job, preview, reviewed_job};

use crate::hub::{Hub, NodeView};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_secs(1);

/// Erases spent orders, saves how sessions have ended and logs new tables, for as long as the node runs.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let mut versions = BTreeMap::new();
    let mut is_first = true;
    loop {
        // A failed disk has stopped the node.
        drop(orders::erase_spent(&hub).await);
        let view = hub.view();
        drop(endings::save(&hub, &view, std::mem::take(&mut is_first)).await);
        log_versions(&view, &mut versions);
        let has_news = |new: &NodeView| {
            new.engine.last_ended != view.engine.last_ended
                || new.engine.decisions != view.engine.decisions
                || new.engine.active != view.engine.active
                || new.engine.series.all != view.engine.series.all
        };
        hub.view_when(PAUSE, has_news).await;
    }
}

/// The revisions in force and reviewed, and whether a later one needs reviews.
type Progress = (Option<[u64; 2]>, bool);

/// Logs each change of that.
fn log_versions(view: &NodeView, logged: &mut BTreeMap<String, Progress>) {
    for (prefix, series) in view.engine.series.all.iter().filter(|_| view.engine.active) {
        let version = series.in_force();
        let revisions =
            version.map(|it| [&it.publication, &it.reviewed].map(|it| it.revision.get()));
        let now @ (_, needs_reviews) =
            (revisions, view.engine.series.objections.contains_key(prefix));
        if logged.insert(prefix.clone(), now) != Some(now)
            && let Some([in_force, reviewed]) = revisions
        {
            tracing::info!(prefix, in_force, reviewed, needs_reviews, "the tables of a series");
        }
    }
}
