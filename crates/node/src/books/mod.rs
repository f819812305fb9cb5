//! This bank's own books, from their filing to their verdict.

mod called_off;
mod doubts;
mod filing;
mod listing;

pub(crate) use self::{
    called_off::{cancellers, check_not_called_off},
    doubts::Evidence,
    filing::submit,
    listing::{OwnBooks, abandoned},
};
