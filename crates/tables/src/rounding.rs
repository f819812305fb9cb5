//! Sums that keep their extra places until they are rounded.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How many places beyond the declared ones count. Any further ones are dropped.
pub(crate) const EXTRA_PLACES: u32 = 37;
const UNIT: i128 = 10i128.pow(EXTRA_PLACES);
/// The parts of a unit in [`Unrounded::fine`].
pub(crate) const FINE: i128 = 1_000_000;

/// How to round, as in the language's `divide`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rounding {
    /// Down.
    Floor,
    /// Up.
    Ceiling,
    /// To the nearest, and a half up.
    HalfUp,
    /// To the nearest, and a half to the even one.
    HalfEven,
}

/// A count of units, and a part of one more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Unrounded {
    pub units: i128,
    /// From 0 up to 10^[`EXTRA_PLACES`].
    pub rest: i128,
}

impl From<i128> for Unrounded {
    fn from(units: i128) -> Self {
        Self { units, rest: 0 }
    }
}

impl Unrounded {
    /// The sum in small parts of a unit, for comparing sums. It wraps around if it is huge.
    pub fn fine(self) -> i128 {
        let parts = if self.rest == 0 { 0 } else { self.rest / (UNIT / FINE) };
        self.units.wrapping_mul(FINE).wrapping_add(parts)
    }

    pub fn negated(self) -> Self {
        match self.rest {
            0 => (-self.units).into(),
            // The rest is never negative, so it borrows a unit.
            rest => Self { units: -self.units - 1, rest: UNIT - rest },
        }
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        let carry = self.rest + other.rest >= UNIT;
        let units = self.units.checked_add(other.units)?.checked_add(carry.into())?;
        Some(Self { units, rest: self.rest + other.rest - i128::from(carry) * UNIT })
    }

    pub fn round(self, way: Rounding) -> Option<i128> {
        self.units.checked_add(i128::from(match way {
            Rounding::Floor => false,
            Rounding::Ceiling => self.rest > 0,
            Rounding::HalfUp => self.rest >= UNIT / 2,
            // An odd count tips exactly a half over, and changes nothing else.
            Rounding::HalfEven => self.rest + (self.units & 1) > UNIT / 2,
        }))
    }
}
