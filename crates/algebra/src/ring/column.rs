//! Vectors, parts of them, and the operations that only move their digits.

use super::modulus::Prime;
use super::planes::Planes;
use super::{Extent, Modulus, Scalar};
use crate::mersenne::F61;
use bytemuck::{cast_slice, cast_slice_mut};
use std::{fmt, ops::Range};

/// A vector with its modulus. Its digits are always canonical.
///
/// `Debug` hides the values, which may be shares.
#[derive(Clone, PartialEq, Eq)]
pub struct Column {
    modulus: Modulus,
    len: usize,
    /// The planes, one after the other. The type aligns them for the widest digit.
    blocks: Vec<u64>,
}

/// Some of a column's elements, or their lower digits.
#[derive(Clone, Copy)]
pub struct ColumnView<'a> {
    modulus: Modulus,
    len: usize,
    words: &'a [u16],
    /// The words from one plane to the next.
    stride: usize,
}

/// Some of a column's elements, to be changed.
pub struct ColumnViewMut<'a> {
    modulus: Modulus,
    len: usize,
    pub(super) planes: Planes<'a>,
}

impl Column {
    /// Fresh pages stay untouched, for the threads that fill them.
    pub fn zeros(modulus: Modulus, len: usize) -> Self {
        let blocks = bytemuck::zeroed_vec((len * modulus.bytes()).div_ceil(size_of::<u64>()));
        Self { modulus, len, blocks }
    }

    /// `len` copies of `value`.
    pub fn filled(value: Scalar, len: usize) -> Self {
        let mut column = Self::zeros(value.modulus(), len);
        column.view_mut().fill(value);
        column
    }

    /// A column of these elements, each cut to `modulus`.
    pub fn from_scalars(modulus: Modulus, values: impl ExactSizeIterator<Item = Scalar>) -> Self {
        let mut column = Self::zeros(modulus, values.len());
        let mut target = column.view_mut();
        values.enumerate().for_each(|(index, value)| target.set(index, value));
        column
    }

    /// The residues of `values`.
    pub fn from_i128s(modulus: Modulus, values: &[i128]) -> Self {
        const USUAL: i64 = Modulus::ring(1).prime() as i64;
        let is_short = |&value: &i128| i64::try_from(value).is_ok();
        if modulus.base() != Modulus::ring(1) || !values.iter().all(is_short) {
            return Self::from_scalars(modulus, values.iter().map(|&value| modulus.scalar(value)));
        }
        // Dividing a word by a constant is several times quicker than making a scalar.
        let mut column = Self::zeros(modulus, values.len());
        let words = column.words_mut();
        for (at, &value) in values.iter().enumerate() {
            // The digits of -1 - x are p - 1 less those of x.
            let sign = value as i64 >> 63;
            let mut rest = (value as i64 ^ sign) as u64;
            for plane in 0..modulus.digits() {
                let digit = (rest % USUAL as u64) as i64;
                words[plane * values.len() + at] = ((digit ^ sign) + (USUAL & sign)) as u16;
                rest /= USUAL as u64;
            }
        }
        column
    }

    /// A column of these elements modulo 2^61 - 1.
    pub(super) fn from_field(values: &[F61]) -> Self {
        let mut column = Self::zeros(Modulus::F61, values.len());
        column.words_mut().copy_from_slice(cast_slice(values));
        column
    }

    /// The parts one after the other, each cut to `modulus`.
    pub fn concat<'a>(
        modulus: Modulus,
        parts: impl IntoIterator<Item: Into<ColumnView<'a>>>,
    ) -> Self {
        let parts: Vec<ColumnView> = parts.into_iter().map(Into::into).collect();
        let mut column = Self::zeros(modulus, parts.iter().map(|part| part.len).sum());
        let mut rest = column.view_mut();
        parts.into_iter().for_each(|part| rest.split_off(part.len).copy_from(part));
        column
    }

    /// All of it.
    pub fn view(&self) -> ColumnView<'_> {
        ColumnView::of_words(self.modulus, self.len, self.words())
    }

    /// All of it, to be changed.
    pub fn view_mut(&mut self) -> ColumnViewMut<'_> {
        ColumnViewMut::of_words(self.modulus, self.len, self.words_mut())
    }

    /// The elements in a range, to be changed.
    pub fn part_mut(&mut self, range: Range<usize>) -> ColumnViewMut<'_> {
        self.view_mut().into_part(range)
    }

    /// One plane of a small prime's column. The caller must leave every digit below the prime.
    pub fn plane_mut(&mut self, index: usize) -> &mut [u16] {
        let words = self.len * self.modulus.width();
        &mut self.words_mut()[index * words..][..words]
    }

    /// Overwrites one element with `value`, cut to this precision.
    pub fn set(&mut self, index: usize, value: Scalar) {
        self.view_mut().set(index, value);
    }

    pub(super) fn words(&self) -> &[u16] {
        &cast_slice(&self.blocks)[..self.len * self.modulus.bytes() / 2]
    }

    pub(super) fn words_mut(&mut self) -> &mut [u16] {
        &mut cast_slice_mut(&mut self.blocks)[..self.len * self.modulus.bytes() / 2]
    }
}

/// Defines methods of a [`ColumnView`], and the same for a [`Column`].
macro_rules! reading {
    ($($(#[$note:meta])* pub fn $name:ident($this:ident $(, $arg:ident: $kind:ty)*) -> $out:ty $body:block)*) => {
        impl<'a> ColumnView<'a> {
            $($(#[$note])* #[inline] #[track_caller] pub fn $name($this $(, $arg: $kind)*) -> $out $body)*
        }
        #[allow(clippy::needless_lifetimes)]
        impl Column {
            $($(#[$note])* #[inline] #[track_caller]
            pub fn $name<'a>(&'a self $(, $arg: $kind)*) -> $out {
                self.view().$name($($arg),*)
            })*
        }
    };
}
pub(super) use reading;

reading! {
    /// The ring that the elements lie in.
    pub fn modulus(self) -> Modulus {
        self.modulus
    }

    /// The number of elements.
    pub fn len(self) -> usize {
        self.len
    }

    /// Whether there are no elements.
    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    /// The modulus and the length.
    pub fn extent(self) -> Extent {
        Extent { modulus: self.modulus, len: self.len }
    }

    /// The remainders modulo a lower power. Of shares, they are shares of the remainders.
    pub fn cut(self, modulus: Modulus) -> ColumnView<'a> {
        assert!(self.modulus.covers(modulus), "{} cannot be cut to {modulus}", self.modulus);
        ColumnView { modulus, ..self }
    }

    /// The digits of these weights, as numbers of their own. Of shares, they are no shares.
    pub fn digits(self, range: Range<usize>) -> ColumnView<'a> {
        assert!(range.end <= self.modulus.digits(), "no such digits");
        let words = &self.words[range.start * self.stride..];
        ColumnView { modulus: self.modulus.with_digits(range.len()), words, ..self }
    }

    /// The elements in a range.
    pub fn part(self, range: Range<usize>) -> ColumnView<'a> {
        assert!(range.start <= range.end && range.end <= self.len, "no such elements");
        ColumnView { len: range.len(), words: &self.words[range.start * self.modulus.width()..], ..self }
    }

    /// Consecutive parts of `len` elements. The last may be shorter.
    pub fn chunks(self, len: usize) -> Vec<ColumnView<'a>> {
        (0..self.len).step_by(len).map(|at| self.part(at..self.len.min(at + len))).collect()
    }

    /// Every element's digit of weight p^`index`. A digit of 2^61 - 1 takes four words.
    pub fn plane(self, index: usize) -> &'a [u16] {
        assert!(index < self.modulus.digits(), "no such digit");
        &self.words[index * self.stride..][..self.len * self.modulus.width()]
    }

    /// One element.
    pub fn get(self, index: usize) -> Scalar {
        assert!(index < self.len, "no such element");
        let mut value = self.modulus.zero();
        match self.modulus.width() {
            1 => (value.words[..self.modulus.digits()].iter_mut().enumerate())
                .for_each(|(plane, digit)| *digit = self.words[plane * self.stride + index]),
            width => value.words[..width].copy_from_slice(&self.words[index * width..][..width]),
        }
        value
    }

    /// The representatives nearest to zero, if all of them fit.
    pub fn to_i128s(self) -> Option<Vec<i128>> {
        (0..self.len).map(|index| self.get(index).to_i128()).collect()
    }

    /// Whether every element is 0.
    pub fn is_zero(self) -> bool {
        self.planes().all(|plane| plane.iter().fold(0, |any, word| any | word) == 0)
    }

    /// The elements at these places.
    pub fn gather(self, places: &[usize]) -> Column {
        fn copy<T: bytemuck::Pod>(to: &mut [u16], from: &[u16], places: &[usize]) {
            let to = cast_slice_mut::<_, T>(to);
            let from = cast_slice::<_, T>(from);
            to.iter_mut().zip(places).for_each(|(to, &place)| *to = from[place]);
        }
        let mut column = Column::zeros(self.modulus, places.len());
        if !places.is_empty() {
            for (to, from) in column.view_mut().planes.iter_mut().zip(self.planes()) {
                match self.modulus.prime {
                    Prime::Small(_) => copy::<u16>(to, from, places),
                    Prime::Mersenne61 => copy::<F61>(to, from, places),
                }
            }
        }
        column
    }

    /// The products with the power of p that gives them this higher precision.
    pub fn raise(self, modulus: Modulus) -> Column {
        self.placed(modulus, modulus.digits().saturating_sub(self.modulus.digits()))
    }

    /// The same digits at a higher precision. Shares that are widened are no shares any more.
    pub fn widen(self, modulus: Modulus) -> Column {
        self.placed(modulus, 0)
    }
}

impl<'a> ColumnView<'a> {
    /// A copy.
    pub fn to_column(self) -> Column {
        self.widen(self.modulus)
    }

    /// The elements modulo 2^61 - 1.
    #[track_caller]
    pub(crate) fn field(self) -> &'a [F61] {
        assert_eq!(self.modulus, Modulus::F61);
        if self.len == 0 { &[] } else { cast_slice(self.plane(0)) }
    }

    /// Removes the first `len` elements, and returns them.
    #[track_caller]
    pub fn split_off(&mut self, len: usize) -> Self {
        let head = self.part(0..len);
        *self = self.part(len..self.len);
        head
    }

    /// Each plane, from the lowest.
    pub fn planes(self) -> impl Iterator<Item = &'a [u16]> {
        (0..self.modulus.digits()).map(move |index| self.plane(index))
    }

    /// The words must be canonical, and aligned for a digit.
    pub(super) fn of_words(modulus: Modulus, len: usize, words: &'a [u16]) -> Self {
        Self { modulus, len, words, stride: len * modulus.width() }
    }

    #[track_caller]
    fn placed(self, modulus: Modulus, lowest: usize) -> Column {
        assert!(modulus.covers(self.modulus), "{} cannot be widened to {modulus}", self.modulus);
        let mut column = Column::zeros(modulus, self.len);
        for (index, plane) in self.planes().enumerate() {
            column.plane_mut(lowest + index).copy_from_slice(plane);
        }
        column
    }
}

impl<'a> ColumnViewMut<'a> {
    /// The ring that the elements lie in.
    pub fn modulus(&self) -> Modulus {
        self.modulus
    }

    /// The number of elements.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no elements.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The elements in a range.
    pub fn part_mut(&mut self, range: Range<usize>) -> ColumnViewMut<'_> {
        ColumnViewMut { planes: self.planes.above(0), ..*self }.into_part(range)
    }

    /// Removes the first `len` elements, and returns them.
    #[track_caller]
    pub fn split_off(&mut self, len: usize) -> Self {
        self.len = self.len.checked_sub(len).expect("no such elements");
        Self { planes: self.planes.split_off(len * self.modulus.width()), len, ..*self }
    }

    /// Consecutive parts of `len` elements, which threads can share out. The last may be shorter.
    pub fn chunks_mut(mut self, len: usize) -> Vec<Self> {
        (0..self.len.div_ceil(len)).map(|_| self.split_off(len.min(self.len))).collect()
    }

    /// One plane of a small prime's column. The caller must leave every digit below the prime.
    pub fn plane_mut(&mut self, index: usize) -> &mut [u16] {
        &mut self.planes[index]
    }

    /// The elements modulo 2^61 - 1.
    #[track_caller]
    pub(crate) fn field_mut(&mut self) -> &mut [F61] {
        assert_eq!(self.modulus, Modulus::F61);
        if self.len == 0 { &mut [] } else { cast_slice_mut(&mut self.planes[0]) }
    }

    /// Overwrites one element with `value`, cut to this precision.
    #[inline]
    #[track_caller]
    pub fn set(&mut self, index: usize, value: Scalar) {
        assert!(value.modulus().covers(self.modulus), "the value has too few digits");
        match self.modulus.width() {
            1 => self.planes.iter_mut().zip(value.words).for_each(|(to, digit)| to[index] = digit),
            width => {
                self.planes[0][index * width..][..width].copy_from_slice(&value.words[..width])
            }
        }
    }

    /// Overwrites every element with `value`, cut to this precision.
    pub fn fill(&mut self, value: Scalar) {
        let value = value.cut(self.modulus);
        match self.modulus.prime {
            Prime::Small(_) => {
                self.planes.iter_mut().zip(value.words).for_each(|(to, digit)| to.fill(digit))
            }
            Prime::Mersenne61 => self.field_mut().fill(value.field()),
        }
    }

    /// The words must be canonical, and aligned for a digit.
    pub(super) fn of_words(modulus: Modulus, len: usize, words: &'a mut [u16]) -> Self {
        let planes = Planes::new(&mut words[..len * modulus.bytes() / 2], modulus.digits());
        Self { modulus, len, planes }
    }

    /// The column's highest `digits` digits. Adding to those adds a multiple of a power of p to the
    /// whole.
    pub(super) fn top(&mut self, digits: usize) -> ColumnViewMut<'_> {
        let planes = self.planes.above(self.planes.len() - digits);
        ColumnViewMut { modulus: self.modulus.with_digits(digits), len: self.len, planes }
    }

    #[track_caller]
    fn into_part(mut self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.len, "no such elements");
        self.split_off(range.start);
        self.split_off(range.len())
    }
}

impl<'a> From<&'a Column> for ColumnView<'a> {
    fn from(column: &'a Column) -> Self {
        column.view()
    }
}

impl<'a> From<&ColumnView<'a>> for ColumnView<'a> {
    fn from(view: &Self) -> Self {
        *view
    }
}

impl<'a> From<&'a mut Column> for ColumnViewMut<'a> {
    fn from(column: &'a mut Column) -> Self {
        column.view_mut()
    }
}

impl<'a> From<&'a mut ColumnViewMut<'_>> for ColumnViewMut<'a> {
    fn from(view: &'a mut ColumnViewMut<'_>) -> Self {
        view.part_mut(0..view.len)
    }
}

impl PartialEq for ColumnView<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.extent() == other.extent() && self.planes().eq(other.planes())
    }
}

impl fmt::Debug for ColumnView<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} mod {}]", self.len, self.modulus)
    }
}

impl fmt::Debug for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(f)
    }
}
