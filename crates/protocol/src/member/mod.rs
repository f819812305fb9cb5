//! A member's own side of its sessions: what its bank asked for, its books, and its room for them.

mod admission;
pub(crate) mod desk;
pub(crate) mod filing;
pub(crate) mod heft;
pub(crate) mod portion;
pub(crate) mod proposals;
pub(crate) mod resources;
pub(crate) mod room;
pub(crate) mod spare;
pub(crate) mod stalls;
