//! The bank's control over what its node agrees to. None of it is a rule of the ledger.
//!
//! - `policy`: Which jobs the bank takes part in.
//! - `expiry`, `clocks`: End the tokens whose time is over.
//! - `gate`, `persons`: Make a change wait until enough persons have agreed to it.
//! - `changes`: What those persons are shown of each kind of change, and what their word is bound to.
//! - `waiting`: The changes that wait for them, on the disk.
//! - `awaiting`, `heard`: What the other members have approved, and this bank has not.
//! - `timetables`: Where their timetables differ from this bank's.

pub(crate) mod awaiting;
pub(crate) mod changes;
pub(crate) mod clocks;
pub(crate) mod expiry;
pub(crate) mod gate;
pub(crate) mod heard;
pub(crate) mod persons;
pub(crate) mod policy;
mod series;
pub(crate) mod timetables;
mod waiting;

use crate::{
    hub::{Hub, blocking},
    tokens,
};
use std::{sync::Arc, time::Duration};

/// How often the node looks for what has expired.
const PERIOD: Duration = Duration::from_secs(1);

/// Ends the tokens and the waiting changes whose time is over, and writes what the logs lack, for as long as the node runs.
pub(crate) async fn keep(hub: Arc<Hub>) {
    let mut logged = Default::default();
    loop {
        awaiting::log_warnings(&hub.view(), &mut logged);
        // Listing the tokens finds those that have expired unused. A file that cannot be read admits none.
        let own = hub.clone();
        let sweep = move || {
            own.audit.catch_up();
            tokens::list(&own)
        };
        drop(blocking(sweep).await);
        expiry::save_seen(&hub).await;
        persons::drop_lapsed(&hub).await;
        tokio::time::sleep(PERIOD).await;
    }
}
