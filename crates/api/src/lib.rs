//! The requests and answers of the HTTP API, shared by the node and its clients.
//!
//! Banks are named as on their cards. Amounts are decimal text, never floating point.

mod access;
mod awaiting;
mod books;
mod common;
mod control;
mod decisions;
mod edition;
pub mod exact;
mod files;
pub mod filing;
mod formats;
mod forms;
mod kept;
pub mod names;
mod notice;
mod private;
mod records;
mod reports;
#[cfg(feature = "server")]
mod response;
mod results;
mod rosters;
mod schedule;
mod series;
mod sessions;
mod status;
mod terms;
mod upgrade;
mod warnings;

pub use access::*;
pub use awaiting::*;
pub use books::*;
pub use common::*;
pub use control::*;
pub use decisions::*;
pub use edition::*;
pub use files::*;
pub use formats::RosterFile;
pub use formats::{FORMAT, UPGRADE_FORMAT, check_format};
pub use forms::{BareOutcome, CertificateForm, ReceiptForm, SuccessionForm};
pub use kept::*;
pub use notice::*;
pub use private::*;
pub use records::*;
pub use reports::*;
pub use results::*;
pub use rosters::*;
pub use schedule::*;
pub use series::*;
pub use sessions::*;
pub use status::*;
pub use terms::*;
pub use upgrade::*;
pub use warnings::*;

/// This build's version.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
