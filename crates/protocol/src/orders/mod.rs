//! Standing orders.

mod names;
mod sorting;

pub use names::{NightName, date_in, is_night_of, session_name, utc_date, was_night_of};
pub use sorting::{Rank, Timing};
