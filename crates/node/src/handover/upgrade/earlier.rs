//! The folder that an upgrade comes from.

use crate::Folder;
use tidewater_upgrade::fourth::Logged;

/// What a migration may read, beside the archive.
pub(super) struct Earlier<'a> {
    pub folder: &'a Folder,
    /// What the old ledger listed for this bank.
    pub logged: Logged,
}
