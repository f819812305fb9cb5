//! Catches the panics with which the libraries for Parquet and workbooks meet some damaged files.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });

/// Whether a panic of this thread is a library's way to refuse a damaged file, and will be caught.
/// A program's panic hook must then neither abort nor print the message, which may quote a value.
pub fn is_decoding() -> bool {
    IS_DECODING.get()
}

/// Gives nothing if `decode` panics. The caller must then drop all that it was changing.
pub(crate) fn guarded<T>(decode: impl FnOnce() -> T) -> Option<T> {
    let was_decoding = IS_DECODING.replace(true);
    let decoded = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(was_decoding);
    decoded.ok()
}
