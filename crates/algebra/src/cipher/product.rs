//! Products modulo X^4096 + 1 and p^6.

use super::KEY;
use crate::ring::{Column, ColumnView, negacyclic};

/// The product of two polynomials, given by their coefficients from the lowest.
pub fn product(left: ColumnView, right: ColumnView) -> Column {
    let mut product = KEY.zeros();
    negacyclic(&mut product.view_mut(), left, right);
    product
}
