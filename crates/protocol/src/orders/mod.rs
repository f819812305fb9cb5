//! Standing orders: a bank's word to approve one session for each cut-off of a timetable.
//!
//! **Guarantee.** An order approves only while the ledger names it, and only the terms that its bank or a
//! quorum's orders stand for. It overrules no person and no quorum. It keeps nothing on disk: the ledger says
//! what is approved, so a restart, a lost disk and a change of roster need no code here.
//!
//! `task` goes through the orders in rounds, `due` says which nights need the bank's word, and `night` attends to
//! one of them. `sources` gives a night its job, and `reads` the kept nights that it reads. `missed` tells the ledger of
//! nights that never opened. `view` has what the node's API asks too. What only a node can do reaches the task through
//! an [`OrderHost`].

mod api;
mod calendar;
mod due;
mod earlier;
mod late;
mod memo;
mod missed;
mod names;
mod newest;
mod night;
mod order;
mod reads;
mod sorting;
mod sources;
mod task;
mod view;

pub use api::{OrderApproval, OrderHost, Orders, OrdersStatus, Remark, Setback};
pub use calendar::{Calendar, PlannedNight};
pub use late::is_waiting_book;
pub(crate) use late::say_book_waits;
pub use names::{NightName, date_in, is_night_of, session_name, utc_date, was_night_of};
pub use order::{LATEST_JOIN_S, LOOK_BACK_S, StandingOrder};
pub use reads::{bind_nights, undescribed};
pub use sorting::{Rank, Timing};
pub use sources::{SeriesDocuments, Source};
pub(crate) use task::OrderTask;
pub use view::{Delivered, OrderView};
