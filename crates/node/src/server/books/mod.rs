//! The endpoints for the bank's books.
//!
//! | File | Does |
//! | --- | --- |
//! | `options` | Takes a file's options from the query and the header |
//! | `reading` | Finds a session's terms, and reads a request's body with them |
//! | `filing` | Checks and submits books |
//! | `receipts` | Says what has become of them, and gives their receipts and proofs |

pub(super) mod filing;
pub(super) mod options;
pub(super) mod reading;
pub(super) mod receipts;
