//! Ends the tokens whose time is over.
//!
//! An expiry on which t+1 clocks agree becomes an ending in the ledger, as a revocation does. So neither a clock
//! that is set back nor a restore revives the token. This host's clock alone may be wrong, and only suspends it.

use crate::{
    api::Problem,
    hub::{Hub, unix_ms},
    schedule::agreed_unix_ms,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::MutexGuard, time::Duration};
use tidewater_base::Revision;
use tidewater_protocol::decisions::{Command, Subject};

/// How long a request waits for the engine to save an ending.
const PATIENCE: Duration = Duration::from_secs(5);

/// When a token ends.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub unix_s: u64,
    /// The period that was asked for, by which a repeat of the request is known.
    pub lifetime_s: u64,
    /// The token's revision, so that a backup's token ends no later one of its name.
    pub revision: Revision,
}

fn seen(hub: &Hub) -> MutexGuard<'_, BTreeMap<(String, Revision), bool>> {
    hub.expired_tokens.lock().expect("the lock is not poisoned")
}

impl Expiry {
    /// Whether the token of this name has expired. Call [`save_seen`] before anyone is told that it has.
    pub fn has_passed(self, hub: &Hub, name: &str) -> bool {
        let is_over = |now_ms: u64| self.unix_s <= now_ms / 1000;
        let is_agreed = agreed_unix_ms(&hub.view()).is_some_and(is_over);
        let (mut all, token) = (seen(hub), (name.to_owned(), self.revision));
        if is_agreed {
            all.entry(token.clone()).or_default();
        }
        all.contains_key(&token) || is_over(unix_ms())
    }
}

/// Gives the engine the ending of each token that was seen to expire. It saves one even while it catches up.
pub(crate) async fn save_seen(hub: &Hub) {
    let mut unsaved = seen(hub).clone();
    unsaved.retain(|_, is_saved| !*is_saved);
    for (name, revision) in unsaved.into_keys() {
        let Some(service) = hub.view().service else { return };
        let end = Command::EndRevision(Subject::Token(name.clone()), revision);
        let answer = tokio::time::timeout(PATIENCE, service.command(end.into())).await;
        // Any other refusal means that it is saved for later, or that the token has ended already.
        if answer.is_ok_and(|answer| answer.err() != Some(Problem::interrupted())) {
            tracing::info!(name, %revision, "a token has expired");
            seen(hub).insert((name, revision), true);
        }
    }
}
