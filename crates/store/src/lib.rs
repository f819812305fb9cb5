//! A party's data folder.
//!
//! ```text
//! owner             the format version, the consortium, the member, the release and its rulebook
//! lock              held by the process that has the folder open
//! <disk>.made       says that the disk exists, so that a lost one is never made anew
//! <disk>/index      a redb database: every key, the small values, and where the others lie
//! <disk>/<n>.pack   the large and the secret values of one commit
//! ```

mod behind;
mod disk;
mod error;
mod files;
mod folder;
mod index;
mod packs;
mod pages;
pub mod released;

pub use behind::{Durable, WriteBehind};
pub use disk::StoreDisk;
pub use error::StoreError;
pub use folder::{Owner, Store};
