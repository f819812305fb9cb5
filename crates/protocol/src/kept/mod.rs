//! Kept values: arrays that stay shared after their night, for later sessions to read.
//!
//! **Guarantee.** A session reads exactly what the night computed, or finds the night missing. Nothing
//! of it is opened but under a fresh mask. It stays until it expires or a quorum forgets it, and every
//! honest member then erases it.
//!
//! **Source.** The [filers'](crate::filers) base and empty fold: a public z = x + g, where a mask lot
//! shares g. Plain shares would not do, as only t+1 honest members may have them at the certificate.
//!
//! **Departures.** z is opened in the [annex](crate::annex). In the next epoch a fold makes a base
//! of the plain shares again. A change of members forgets every night.
//!
//! | File | Does |
//! | --- | --- |
//! | `state`, `keeper` | The ledger's part |
//! | `rules`, `votes` | A night's life: its first base, folds, crossing and end |
//! | `former` | A base that outlasts its epoch, for late members |
//! | `room` | Whether a night may keep |
//! | `reading` | Counts reads, and fixes the bases that an attempt reads |
//! | `store`, `first_lot` | What a member saves, and erases |
//!
//! A member votes to seal a query once all of these hold.
//!
//! - Any timed cut-off has come, and the stock is full, unless only the seal would win it the disk or a place.
//! - It has its shares of the nights. It waits up to ten minutes for them.
//! - If there are private outputs, the members that are up have dealt their pads, or a quorum has
//!   10 s ago. Each node deals its own, as a book of no figures.
//! - One night whose cut-off was within two minutes has sealed, since results come in the order of
//!   their seals.

pub(crate) mod first_lot;
mod former;
mod keeper;
mod reading;
pub(crate) mod released;
mod room;
mod rules;
pub(crate) mod state;
pub mod store;
#[cfg(test)]
mod tests;
mod votes;

pub use keeper::{Former, Keeper};
pub use room::KeptRoom;
pub use rules::Motion;
pub use state::{BaseId, DealtBase, Keeps, Kept, KeptNight, KeptTerms, ReadTerms, Reading};
