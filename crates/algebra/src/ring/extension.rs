//! The ring in which challenges lie, large enough that an adversary cannot grind them.
//!
//! It adjoins a root X of X^d - c, which is irreducible modulo p. So modulo p it is a field, and a
//! non-zero polynomial has few roots that differ modulo p.

use super::scalar::derived_operators;
use super::{MAX_DIGITS, Modulus, Scalar};
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

const MAX_DEGREE: usize = 8;

/// An element of the extension. An operation on two has the precision of the narrower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ext([Scalar; MAX_DEGREE]);

impl Ext {
    /// The element with `coefficient(i)` at X^i, for each i below the degree.
    pub fn from_fn(modulus: Modulus, mut coefficient: impl FnMut(usize) -> Scalar) -> Self {
        let mut coefficients = [modulus.zero(); MAX_DEGREE];
        for (index, slot) in coefficients[..modulus.degree()].iter_mut().enumerate() {
            *slot = coefficient(index).cut(modulus);
        }
        Self(coefficients)
    }

    /// The ring of its coefficients.
    pub fn modulus(self) -> Modulus {
        self.0[0].modulus()
    }

    /// The coefficients, from the lowest power.
    pub fn coefficients(&self) -> &[Scalar] {
        &self.0[..self.modulus().degree()]
    }

    /// The element's remainder modulo a lower power.
    pub fn cut(self, modulus: Modulus) -> Self {
        Self::from_fn(modulus, |index| self.0[index])
    }

    /// The element's product with the power of p that gives it this higher precision.
    pub fn raise(self, modulus: Modulus) -> Self {
        Self::from_fn(modulus, |index| self.0[index].raise(modulus))
    }

    /// The same digits at a higher precision. A share that is widened is no share any more.
    pub fn widen(self, modulus: Modulus) -> Self {
        Self::from_fn(modulus, |index| self.0[index].widen(modulus))
    }

    /// The inverse, unless p divides `self`.
    pub fn inverse(self) -> Option<Self> {
        let (m, q) = self.minimal_polynomial();
        // At T = 0, m = q * (T - self) says that m(0) = -q(0) * self.
        Some(q[0] * -m[0].inverse()?)
    }

    /// The coefficients, lowest first, of a polynomial m over the base ring that has `self` as a
    /// root, and of q = m / (T - self). It is the characteristic polynomial, by Faddeev and
    /// LeVerrier, so m(i) is a unit whenever i - self is.
    pub(super) fn minimal_polynomial(self) -> (Vec<Scalar>, Vec<Self>) {
        let modulus = self.modulus();
        let degree = self.modulus().degree();
        let mut m = vec![modulus.one()];
        let mut q = vec![Self::from(modulus.one())];
        let steps: Vec<_> = (1..=degree as i128).collect();
        let inverses = super::Column::from_i128s(modulus, &steps).inverses();
        // Both are found from the leading coefficient down. Step k gives m the coefficient
        // -trace(q_(k-1) * self) / k, and q that product plus this coefficient.
        for step in 0..degree {
            let product = q[step] * self;
            // Multiplying by X^i leaves no basis element in place unless i is 0, so only the
            // constant term has a trace.
            let trace = product.0[0] * modulus.unsigned(degree as u128);
            m.push(-(trace * inverses.get(step)));
            q.push(product + m[step + 1].into());
        }
        // The last is m(self), which is zero.
        q.pop();
        m.reverse();
        q.reverse();
        (m, q)
    }

    /// The sum of `term(i, j)` times X^(i+j), for all i and j below the degree.
    pub(super) fn folded(modulus: Modulus, term: impl Fn(usize, usize) -> Scalar) -> Self {
        let degree = modulus.degree();
        let wrap = modulus.scalar(modulus.non_square());
        let sum = |terms: &mut dyn Iterator<Item = Scalar>| terms.fold(modulus.zero(), Add::add);
        Self::from_fn(modulus, |power| {
            // A term lands on X^power if i + j is that power, or d more, since X^d = c.
            let plain = sum(&mut (0..=power).map(|i| term(i, power - i)));
            plain + sum(&mut (power + 1..degree).map(|i| term(i, degree + power - i))) * wrap
        })
    }
}

impl From<Scalar> for Ext {
    fn from(value: Scalar) -> Self {
        let modulus = value.modulus();
        Self::from_fn(modulus, |index| if index == 0 { value } else { modulus.zero() })
    }
}

impl Add for Ext {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self::from_fn(self.modulus().min(other.modulus()), |index| self.0[index] + other.0[index])
    }
}

impl Neg for Ext {
    type Output = Self;
    fn neg(self) -> Self {
        Self::from_fn(self.modulus(), |index| -self.0[index])
    }
}

impl Mul for Ext {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        let modulus = self.modulus().min(other.modulus());
        if modulus.width() > 1 {
            return Self::folded(modulus, |i, j| self.0[i] * other.0[j]);
        }
        assert_eq!(self.modulus().base(), other.modulus().base(), "the primes differ");
        // The same sum as in `folded`, but the digits are carried only once for each coefficient.
        let wrap = modulus.non_square() as u64;
        Self::from_fn(modulus, |power| {
            let sums = &mut [0; MAX_DIGITS][..modulus.digits()];
            for (i, left) in self.0.iter().enumerate() {
                let right = &other.0[(MAX_DEGREE + power - i) % MAX_DEGREE];
                Scalar::add_product(sums, right, left, if i > power { wrap } else { 1 });
            }
            Scalar::carried(modulus, sums)
        })
    }
}

impl Mul<Scalar> for Ext {
    type Output = Self;
    fn mul(self, factor: Scalar) -> Self {
        Self::from_fn(self.modulus().min(factor.modulus()), |index| self.0[index] * factor)
    }
}

derived_operators!(Ext);
