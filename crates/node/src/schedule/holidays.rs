//! The holidays that each series has had. A publisher's next list may leave out those that have passed, and their
//! days must not then pass for missing nights.

use crate::{api::Problem, hub::Hub, standing::store::SEEN_HOLIDAYS};
use std::{sync::Arc, time::Duration};
use tidewater_protocol::{orders::LOOK_BACK_S, series::Day};

/// Saves the holidays that each order has now, as far back as a night can be missing. A holiday that is withdrawn
/// before its day is thus forgotten.
pub(super) async fn save(hub: &Arc<Hub>) -> Result<(), Problem> {
    let view = hub.view();
    // A wrong date would forget them.
    let Some(now_ms) = super::agreed_unix_ms(&view).filter(|_| view.engine.active) else {
        return Ok(());
    };
    let first = Day::at(Duration::from_secs((now_ms / 1000).saturating_sub(2 * LOOK_BACK_S)));
    let before = &view.orders.for_engine.seen_holidays;
    let mut all = before.clone();
    for (prefix, order) in view.order_view().given() {
        if view.order_view().followed(&order).is_some() {
            all.insert(prefix, view.order_view().published_holidays(&order));
        }
    }
    all.values_mut().for_each(|days| *days = days.split_off(&first));
    all.retain(|_, days| !days.is_empty());
    if all != *before {
        let saved = all.clone();
        hub.with_archive(move |hub| {
            hub.archive.transact(|disk| SEEN_HOLIDAYS.put(disk, &(), &saved))
        })
        .await?;
        hub.update(|view| Arc::make_mut(&mut view.orders.for_engine).seen_holidays = all);
    }
    Ok(())
}
