//! The second release, which wrote storage format 3. Its archive is in tables, and is copied as it
//! is. Only its engine's disk and its pads need a reader.

mod engine;
mod pads;

pub use engine::estate;
pub use pads::unpad;
