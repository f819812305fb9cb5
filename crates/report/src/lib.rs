//! What a clearing night means for one member.
//!
//! A report's lines follow from the results alone, so any node can make them again. Only the
//! [`Positions`] come from the member's own book.

mod changes;
mod line;
mod named;
mod night;
mod positions;

pub use changes::{Absence, Before, Changes, Comparison, Recollection, Sighting};
pub use line::{Change, Hidden, Level, Line, sort_lines};
pub use night::{Contributors, Night};
pub use positions::Positions;
