//! Reads what the first releases signed or shipped, and no conversion could rewrite.
//!
//! The binary of release 6 converts their folders. Their results stay as they were certified, with those
//! releases' pads, and a member that has lost its disk fetches them again. A session that their flag day
//! interrupted still has its program's old text.

mod first_pads;
mod programs;
mod second_pads;

pub use programs::renewed;

use tidewater_base::Upgrade;
use tidewater_protocol::Unpad;

/// Whether nobody may have all the rosters before this step. The first release kept none from before a
/// member's own.
pub fn lost_earlier_rosters(step: Upgrade) -> bool {
    step.from == 1
}

/// How to take a bank's pads off the results of an earlier release, if today's compiler cannot say:
/// for the first two, it may open an output modulo another number.
pub fn unpad(release: u32) -> Option<Unpad> {
    match release {
        1 => Some(first_pads::unpad),
        2 => Some(second_pads::unpad),
        _ => None,
    }
}
