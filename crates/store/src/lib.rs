//! A party's data folder.
//!
//! ```text
//! owner             the format version, the consortium, the member, the release and its rulebook
//! lock              held by the process that has the folder open
//! <disk>.made       says that the disk exists, so that a lost one is never made anew
//! <disk>/index      a redb database: every key, the small values, and where the others lie
//! <disk>/index.mirror  a second copy of that, if the disk outlives rosters
//! <disk>/<n>.pack   the large and the secret values of one commit
//! ```
//!
//! The store commits in two phases: it syncs the new pages, and then the header that names them. So
//! damage to the newest commit never passes for a torn write. It cannot take the node
//! back. An index is opened from the device, since after a failed sync the system's cache holds
//! pages that the device never got.

mod behind;
mod chunks;
mod disk;
mod error;
mod files;
mod folder;
mod full;
mod index;
mod mirror;
mod packs;
mod pages;
mod plain;
pub mod released;

pub use behind::{Durable, WriteBehind};
pub use chunks::CHUNK;
pub use disk::StoreDisk;
pub use error::{StoreError, tells_of_damage};
pub use folder::{Owner, Store};
pub use full::{full_for, wait_for_space};
pub use packs::DAMAGE_MET;
