//! Sessions that read kept nights: which nights those are, and what their approvers are told.

mod choice;
mod nights;
mod summary;
mod unmarked;

pub(crate) use choice::{check, name_nights, name_series, resolved, resolved_by_hand};
pub(crate) use nights::list;
pub(crate) use summary::inform;
pub(crate) use unmarked::reads_unmarked;
