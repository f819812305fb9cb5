//! The way from the release before this one: a handover to a roster with the same cards.
//!
//! That release [stages](crate::handover::staging) this one. It runs this one's [`probe()`] and [`test_run()`],
//! and its ledger chooses the handover. The node then only has to [`succeed`] it.
//!
//! A folder from before the [converter](tidewater_folder::release::CONVERTER) is refused, with the step that
//! brings it this far. The sessions that such a conversion [interrupted] may still be waiting.

mod conditions;
mod copy;
mod earlier;
pub(crate) mod interrupted;
mod jobs;
mod migrations;
mod probe;
mod sample;
mod scratch;
mod succession;
mod test_run;

pub(crate) use earlier::{earlier_release, erase_converted, erase_earlier_stores};
pub(crate) use jobs::as_it_ran;
pub use probe::probe;
pub(crate) use succession::succeed;
pub use test_run::test_run;
