//! This bank's own books, from their filing to their verdict.
//!
//! Each book has one [record](BookRecord) of how it was read, and the engine gives the one
//! [verdict](tidewater_protocol::OwnBooks::verdict) on whether it counts.
//!
//! | File | Does |
//! | --- | --- |
//! | `record` | What is kept of how a book was read |
//! | `layout` | Chooses the layout of a book that may have been read before |
//! | `filing` | Hands a book and its record to the engine |
//! | `verdict` | Puts the engine's verdict into the API's words |
//! | `listing` | Lists a session's books, and describes the one that counts |
//! | `called_off` | Finds the nights that so many banks have cancelled that they do not open |

mod called_off;
mod filing;
mod layout;
mod listing;
mod record;
mod verdict;

pub(crate) use self::{
    called_off::{cancellers, check_may_still_open, check_not_called_off},
    filing::submit,
    layout::{Choice, Purpose, choose_layout},
    listing::{OwnBooks, abandoned},
    record::{BookReading, BookRecord, BookRecords, ReadWith, SetAside},
};
