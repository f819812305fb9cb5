//! Items of stock in the clear, for tests to share out.

use std::ops::Range;
use tidewater_algebra::ring::{Column, Draws, Item, Leaves, Modulus};

/// What the digits of masks are.
#[derive(Clone, Copy)]
pub enum Masks {
    Random,
    /// The greatest that they can be, so that nearly every sum wraps.
    Highest,
    /// Each digit of precision j is digit j − 1 of this number.
    Fixed(u128),
    /// The masks are random, but of each batch of products the one at this place has zeros for its
    /// masks.
    ZeroAt(usize),
}

/// The columns of `count` items.
pub fn items(item: Item, count: usize, masks: Masks, draws: &mut Draws) -> Vec<Column> {
    let product = |a: &Column, b: &Column| {
        let mut product = a.clone();
        product.mul(b);
        product
    };
    match item {
        Item::Products { modulus, pattern } => {
            let mut columns: Vec<_> =
                (0..pattern.masks()).map(|_| draws.column(modulus, count)).collect();
            if let Masks::ZeroAt(place) = masks {
                let others = Vec::from_iter((0..count).map(|at| u8::from(at != place)));
                columns.iter_mut().for_each(|it| it.mul(&Column::from_small(modulus, &others)));
            }
            pattern.pairs().for_each(|[a, b]| columns.push(product(&columns[a], &columns[b])));
            columns
        }
        Item::Matrices { modulus, shape } => {
            let matrices = |_| {
                let [left, right, _] = shape.lens().map(|len| draws.column(modulus, len));
                let product = shape.multiply(left.view(), right.view());
                [left, right, product]
            };
            let parts: Vec<_> = (0..count / item.unit()).flat_map(matrices).collect();
            vec![Column::concat(modulus, &parts)]
        }
        Item::Random(modulus) => vec![draws.column(modulus, count)],
        Item::Powers { modulus, degree } => {
            let root = draws.column(modulus, count);
            let powers =
                std::iter::successors(Some(root.clone()), |power| Some(product(power, &root)));
            powers.take(degree.into()).collect()
        }
        Item::Multiples { modulus, degree } => {
            let powers = items(Item::Powers { modulus, degree }, count, masks, draws);
            let factor = draws.column(modulus, count);
            let multiples: Vec<_> = powers.iter().map(|power| product(power, &factor)).collect();
            [powers, vec![factor], multiples].concat()
        }
        Item::Blinded { modulus, degree, paired } => {
            let units = digits(modulus, modulus.prime() - 1, count, Masks::Random, draws);
            let mut unit = Column::from_i128s(modulus, &units);
            unit.add_scalar(modulus.one());
            let mut columns = vec![unit.clone()];
            for blind in Item::blinds(degree, paired) {
                let masks =
                    Vec::from_iter((0..blind.masks()).map(|_| draws.column(modulus, count)));
                columns.extend(masks.iter().cloned());
                columns.extend(blind.multiples().map(|multiple| {
                    let powers = masks.iter().zip(&multiple.0[1..]);
                    let factors = powers.flat_map(|(mask, &power)| vec![mask; power.into()]);
                    factors.fold(unit.clone(), |all, mask| product(&all, mask))
                }));
            }
            columns
        }
        Item::Digit(modulus) | Item::NarrowDigit(modulus) => {
            let digits = digits(modulus, modulus.prime(), count, masks, draws);
            let leaves = if let Item::Digit(_) = item { Leaves::Wide } else { Leaves::Narrow };
            tabled(modulus, &digits, leaves.bits(modulus).zip(leaves.tables(modulus)))
        }
        Item::Bare(modulus) => {
            let digits = digits(modulus, modulus.prime(), count, masks, draws);
            let tops: Vec<_> =
                digits.iter().map(|digit| digit >> (modulus.digit_bits() - 1)).collect();
            [digits, tops].map(|values| Column::from_i128s(modulus, &values)).into()
        }
        Item::Parity(modulus) => {
            let digits = digits(modulus, modulus.prime(), count, masks, draws);
            let bit = |at| Vec::from_iter(digits.iter().map(|digit| digit >> at & 1));
            let bits =
                [0, modulus.digit_bits() - 1].map(|at| Column::from_i128s(modulus, &bit(at)));
            bits.into_iter().chain([Column::from_i128s(modulus.base(), &digits)]).collect()
        }
        Item::Decimal(modulus) => {
            tabled(modulus, &digits(modulus, 10, count, masks, draws), [(0..4, 9)])
        }
    }
}

fn digits(
    modulus: Modulus,
    base: u128,
    count: usize,
    masks: Masks,
    draws: &mut Draws,
) -> Vec<i128> {
    let random = draws.column(Modulus::F61, count);
    let digit = |at| match masks {
        Masks::Random | Masks::ZeroAt(_) => random.get(at).digit(0) % base,
        Masks::Highest => base - 1,
        Masks::Fixed(number) => (1..modulus.digits()).fold(number, |rest, _| rest / base) % base,
    };
    (0..count).map(|at| digit(at) as i128).collect()
}

/// The digits, and then a table for each leaf, by its bits and its size.
fn tabled(
    modulus: Modulus,
    digits: &[i128],
    tables: impl IntoIterator<Item = (Range<u32>, usize)>,
) -> Vec<Column> {
    let mut columns = vec![Column::from_i128s(modulus, digits)];
    for (bits, size) in tables {
        let leaf = |digit: &i128| (digit >> bits.start) as u8 % (1 << bits.len());
        let leaves: Vec<u8> = digits.iter().map(leaf).collect();
        for value in 0..size as u8 {
            let above: Vec<u8> = leaves.iter().map(|&leaf| (leaf > value).into()).collect();
            columns.push(Column::from_small(modulus.base(), &above));
        }
    }
    columns
}
