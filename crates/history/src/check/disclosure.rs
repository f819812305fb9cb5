//! What the default level shows of a group, worked out from the manual and not from the oracle.

use crate::books::Catalogue;

/// The counted books of a night.
pub(super) struct Books {
    pub banks: Vec<Vec<i128>>,
    pub filers: Vec<Vec<i128>>,
}

impl Books {
    /// Each cell's net, over banks and filers.
    pub fn nets(&self) -> Vec<i128> {
        let net = |cell: usize| self.banks.iter().chain(&self.filers).map(|book| book[cell]).sum();
        (0..self.banks[0].len()).map(net).collect()
    }
}

/// A group's totals. `None` is blank.
pub(super) struct Shown {
    pub concentrated: Option<i128>,
    pub net: Option<i128>,
    pub sum_squares: Option<i128>,
}

/// Each group's totals, where `t` banks may collude.
pub(super) fn groups(
    catalogue: &Catalogue,
    books: &Books,
    t: usize,
    floor: Option<i128>,
) -> Vec<Shown> {
    let positions = |books: &[Vec<i128>]| {
        let mut by_group = vec![vec![0; books.len()]; catalogue.groups.len()];
        for (author, book) in books.iter().enumerate() {
            for (cell, figure) in catalogue.cells.iter().zip(book) {
                by_group[cell.group][author] += figure;
            }
        }
        by_group
    };
    let both = positions(&books.banks).into_iter().zip(positions(&books.filers));
    both.map(|(banks, filers)| group(&banks, &filers, t, floor)).collect()
}

fn group(banks: &[i128], filers: &[i128], t: usize, floor: Option<i128>) -> Shown {
    let all = [banks, filers].concat();
    let is_widely_held = banks.iter().filter(|position| **position != 0).count() >= t + 3;
    // The Herfindahl index must be small, among the banks alone too.
    let is_spread = |parts| has_small_index(banks, parts) && has_small_index(&all, parts);
    let is_large = |floor| all.iter().any(|position| position.abs() > floor);
    let is_notable = floor.is_none_or(is_large) || is_widely_held;
    // All but two digits of the sum of squares are zero.
    let exact = sum_squares(&all);
    let unit = 10i128.pow(exact.checked_ilog10().unwrap_or(0).saturating_sub(1));
    let rounded = exact - exact % unit;
    Shown {
        concentrated: is_notable.then(|| (!has_small_index(&all, 4)).into()),
        net: (is_widely_held && is_spread(2)).then(|| all.iter().sum()),
        sum_squares: (is_widely_held && is_spread(4)).then_some(rounded),
    }
}

/// Whether the Herfindahl index is at most one in `parts`.
fn has_small_index(positions: &[i128], parts: i128) -> bool {
    let gross: i128 = positions.iter().map(|position| position.abs()).sum();
    parts * sum_squares(positions) <= gross.pow(2)
}

fn sum_squares(positions: &[i128]) -> i128 {
    positions.iter().map(|position| position.pow(2)).sum()
}
