//! Verifiable sharing of long vectors, with hashes and a random linear check.
//!
//! Party j's shares are `PRG(key_j) + delta_j`, where only j and the dealer know `key_j`. The delta
//! of a *seeded* party is zero and is never sent. The others are padded, so they may be public.
//!
//! A dealing has one or more *sections*, and the secrets of each may depend on a challenge that
//! commits the dealer to the sections before it. For each section the [`Header`] holds the digests
//! of the deltas, and then check polynomials `h = g + sum(theta_k * f_k)`. The weights `theta` are
//! hashed from those digests. The random polynomials `g` are dealt at the end of the section, and
//! keep `h` from revealing anything. Share vectors that leave this module omit them.
//!
//! A random dealing may end in a section of *zeros*, whose polynomials have degree 2t and vanish at
//! zero, as do its check polynomials. Those who pass the check therefore hold shares of zero.
//!
//! A receiver calls [`Header::is_well_formed`], [`Header::matches`] and [`Key::check`], in that
//! order. Each relies on the ones before it.

mod dealer;
mod header;
mod key;
mod polynomials;
#[cfg(test)]
mod privacy;

pub use dealer::{Dealer, Dealing, Source, deal, redeal};
pub use header::{Header, Shape};
pub use key::{Key, Reveal};
pub use polynomials::Polynomials;
