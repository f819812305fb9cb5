//! Vectors modulo a power of a prime, and Shamir sharing over them.
//!
//! Bounded integers are shared modulo 65521^j, where the *precision* j is a run-time value. Shamir
//! sharing works there as in a field, because the differences of the parties' points are units. A
//! party lowers a share's precision alone, by dropping digits, and can never raise it.
//!
//! A [`Column`] holds each base-p digit in a *plane* of its own, so that one loop serves every
//! precision. The field of 2^61 - 1 elements is the case of one wide digit.
//!
//! **Source.** Shamir sharing over Z/p^k.
//!
//! **Departures.** The prime exceeds n, so shares need no extension and only challenges use one.
//! Each wire has its own k.

mod arithmetic;
mod blinds;
mod column;
pub mod combinations;
mod encoding;
mod ext_column;
mod extension;
mod forms;
mod indexing;
mod interpolation;
mod inverses;
mod items;
mod joined;
mod kernel;
mod lazy;
mod matrix;
mod modulus;
mod planes;
mod reed_solomon;
mod resample;
mod scalar;
mod shamir;
mod shape;
mod stream;
mod subsets;
mod transpose;

pub use blinds::{Blind, Monomial};
pub use column::{Column, ColumnView, ColumnViewMut};
pub use encoding::{Extent, Held, borrow, bytes, decode, encode, extents, views, widest};
pub use ext_column::ExtColumn;
pub use extension::Ext;
pub use forms::Forms;
pub use items::{Demand, Item, Leaves, Stock};
pub use joined::Joined;
pub use kernel::Kernels;
pub(crate) use kernel::{DEGREE, negacyclic};
pub use lazy::Lazy;
pub use matrix::Matrix;
pub use modulus::{MAX_DIGITS, Modulus};
pub use reed_solomon::locate_errors;
pub use resample::Way;
pub use scalar::Scalar;
pub use shamir::{Extractor, point, reconstruct, share};
pub use shape::Shape;
pub use stream::{Draws, Stream, mask};
pub use subsets::Subsets;
