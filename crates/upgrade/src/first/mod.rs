//! The first release, which wrote storage format 2. Its values are not in tables, and it kept the
//! results of the roster in service on the engine's disk.

mod folder;
pub mod formats;
mod pads;
mod results;

pub use folder::Released;
pub use pads::unpad;
pub use results::Copied;
