//! Misbehaviour in the log, as a filter on what an honest log sends.

use crate::{How, Switch};
use bytes::Bytes;
use tidewater_base::{Identity, PartySet};

type Sends = Vec<(PartySet, Bytes)>;

/// Rewrites the messages of one turn of a log.
pub type LogFilter = Box<dyn FnMut(Sends) -> Sends + Send>;

/// The part of a behaviour that concerns the log.
pub fn log_filter(_identity: Identity, _how: How, _switch: Switch) -> LogFilter {
    Box::new(|sends| sends)
}
