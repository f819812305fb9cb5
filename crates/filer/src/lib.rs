//! The side of an [`Outsider`], who has a key and no node, and works through members' listeners.
//!
//! A [`Filer`] first [finds](Filer::find) a [`Night`], which it checks against its own pins and a
//! quorum's signatures. Only that gives it a plan to read its book by. It then [files](Filer::file).

mod allowed;
mod carrier;
mod drafts;
mod evidence;
mod find;
mod floors;
mod folder;
mod keeping;
mod labels;
mod listeners;
mod lookout;
mod night;
mod outsider;
mod packets;
mod publisher;
mod race;
mod reader;
mod released;
mod releases;
mod report;
mod rosters;
mod round;
mod setbacks;
mod submit;
mod tonight;
mod transfer;
mod upload;
mod wishes;

pub use carrier::Carrier;
pub use evidence::{Accepted, Evidence};
pub use folder::{Filer, Pins};
pub use listeners::{KnownListener, Listeners};
pub use night::Night;
pub use outsider::{Heard, Outsider, Role};
pub use publisher::Publisher;
pub use reader::{Fetched, Reader, ReaderProof, Readout};
pub use setbacks::{RESPITE, SILENCE};
pub use tonight::{Began, Vigil};
pub use wishes::{Stage, Wishes};

use tidewater_base::Revision;
use tidewater_client::ClientError;
use tidewater_protocol::filers::Unfit;

/// Why an outsider lacks what it came for.
#[derive(Debug, thiserror::Error)]
pub enum FilingError {
    /// The outsider's folder cannot be used.
    #[error(transparent)]
    Folder(#[from] tidewater_folder::Error),
    /// A member could not be reached, or refused.
    #[error("{}", of_listener(.0))]
    Carrier(ClientError),
    /// What a member sent does not fit the filer's pins, or lacks a quorum's signatures.
    #[error("{0}")]
    Untrusted(String),
    /// A member does not show that it comes from the pinned roster.
    #[error("{0}; nothing was sent")]
    Foreign(String),
    /// A quorum has switched to this release, which does not serve the filer's.
    #[error(
        "the consortium runs release {}, which does not serve this one; install version {} or later",
        .0.release, .0.version
    )]
    Outdated(tidewater_base::Manifest),
    /// A quorum has opened the night under an earlier release, which takes no packet of this one.
    #[error(
        "the members have yet to switch to this release; until they do, file with the wheel, which has theirs too"
    )]
    Ahead,
    /// The book or the night does not fit.
    #[error(transparent)]
    Unfit(#[from] Unfit),
    /// The filer's pins allow no night of that name.
    #[error("{0}")]
    Invalid(String),
    /// The night is not open to this filer yet.
    #[error("{0}")]
    NotYet(String),
    /// The night's roster has handed over, and the next may have opened it again.
    #[error("that night's roster has handed over, so the book was not sent; run this again")]
    HandedOver,
    /// This book cannot count.
    #[error("{0}")]
    Refused(String),
    /// A higher revision stands, or other figures under the same one.
    #[error("{message}")]
    Taken {
        /// The one that stands.
        revision: Revision,
        /// What to tell the filer.
        message: String,
    },
    /// The night of this name has no signed root, and the folder has no receipt that a member bears out.
    #[error(
        "{0} is from before version 0.4.0 and has no signed root, so this filer cannot know whether its book counted; ask a member to look in that result's filers.csv"
    )]
    Unprovable(String),
    /// A book of this revision counted in the night of this name, and may be this one.
    #[error(
        "revision {1} of this filer's book is in the result of {0}, but these figures cannot be compared with it, as neither this folder nor these listeners have that night's terms; use the folder that filed it, or add a member of that time to --via"
    )]
    Uncompared(String, Revision),
    /// Listeners give no proof of a book of version 0.4.0 in the night of this name, as the folder cannot name it.
    #[error(
        "listeners say that the result of {0} has a book of this filer's, and this folder has no trace of it. As version 0.4.0 filed it, they prove it only to the folder that did; restore that, or ask a member to look in that result's filers.csv"
    )]
    Withheld(String),
    /// The accepted book's label has the salt of another folder.
    #[error(
        "revision {1} of this filer's book is accepted for {0}, but these figures cannot be compared with it, as this folder lacks the filer.salt that it was filed with; restore that file, or use the folder that filed it. If version 0.4.0 filed it, the figures differ"
    )]
    OtherSalt(String, Revision),
    /// The listeners cannot say how things stand, and last said this.
    #[error("the listeners cannot say how this filer stands ({0}); run this again")]
    Unknown(String),
    /// The wait has ended, and a listener last said this.
    #[error("no listener has shown whether this book counts ({0}); run this again")]
    Timeout(String),
}

impl From<ClientError> for FilingError {
    fn from(cause: ClientError) -> Self {
        Self::Carrier(cause)
    }
}

/// The client's own advice is for a bank, which can start its node.
fn of_listener(cause: &ClientError) -> String {
    match cause {
        ClientError::Unreachable { url, cause } => format!("no answer from {url}: {cause}"),
        cause => cause.to_string(),
    }
}
