//! A filer's side: its folder, and how it files a book through members' listeners.
//!
//! A [`Filer`] first [finds](Filer::find) a [`Night`], which it checks against its own pins and a
//! quorum's signatures. Only that gives it a plan to read its book by. It then [files](Filer::file).

mod carrier;
mod due;
mod find;
mod folder;
mod night;
mod race;
mod rosters;
mod setbacks;
mod submit;

pub use carrier::Carrier;
pub use due::Unnamed;
pub use folder::{Filer, Pins};
pub use night::Night;
pub use submit::{Stage, Wishes};

use tidewater_client::ClientError;
use tidewater_protocol::filers::Unfit;

/// Why a filer has no receipt.
#[derive(Debug, thiserror::Error)]
pub enum FilingError {
    /// Its folder cannot be used.
    #[error(transparent)]
    Folder(#[from] tidewater_folder::Error),
    /// A member could not be reached, or refused.
    #[error(transparent)]
    Carrier(#[from] ClientError),
    /// What a member sent does not fit the filer's pins, or lacks a quorum's signatures.
    #[error("{0}; the book was not sent")]
    Untrusted(String),
    /// A member does not show that it comes from the pinned roster.
    #[error("{0}; the book was not sent")]
    Foreign(String),
    /// The book or the night does not fit.
    #[error(transparent)]
    Unfit(#[from] Unfit),
    /// The night is not open yet, or no listener offers it.
    #[error("{0}")]
    NoNight(String),
    /// The book may be meant for another night than the one that is due.
    #[error("name the night with --session; {0}")]
    Ambiguous(String),
    /// The night's roster has handed over, and the next may have opened it again.
    #[error("that night's roster has handed over, so the book was not sent; run this again")]
    HandedOver,
    /// This book cannot count.
    #[error("{0}")]
    Refused(String),
    /// The listeners cannot say whether the book counts.
    #[error(
        "the listeners cannot say whether the book counts ({news}); ask the members, or run this again with --session {night}"
    )]
    Unknown {
        /// The night's name.
        night: String,
        /// What the listeners last said.
        news: String,
    },
    /// The wait has ended before a night was found.
    #[error("the members have not said in time which night is due ({0}); the book was not sent")]
    Unsent(String),
    /// The wait has ended.
    #[error(
        "there is no receipt yet ({news}). The book may still come to count: run this again with --session {night}"
    )]
    Timeout {
        /// The night's name.
        night: String,
        /// What a listener last said.
        news: String,
    },
}
