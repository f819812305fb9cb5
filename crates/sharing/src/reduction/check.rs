//! The check of a lot's products, and the tests that drop its candidates.
//!
//! A slice's claims `a*b = c` are laid out in m rows. Column k of `a` and of `b` give polynomials
//! `P_k` and `B_k` through the rows, at m *nodes*. Let `A_k = w_k*P_k + h_k*V`, where the weight `w_k`
//! is hashed from the king's products, `h_k` is a random sharing, and `V` vanishes on the rows.
//!
//! `H = sum(A_k * B_k)` has degree below 2m. The claims give its values on the rows, and the king
//! reduces those at m more. The first opening shows each `A_k(x)`, for an x hashed from all that
//! the lot's kings posted. Then `H(x) - sum(A_k(x) * B_k(x))` is linear, and the second opening
//! shows whether it is zero.
//!
//! The weights, x, `h_k` and the pad of `H` lie in the extension. `H` has the slice's top
//! precision, to which narrower terms are raised.
//!
//! A candidate's test u is multiplied by a fresh random factor, with a triple and the same two
//! openings. The product is zero if the candidate is dropped, and otherwise says nothing of u.
//!
//! **Source.** Fully linear proofs of degree-two statements on shared data.
//!
//! **Departures.** Nobody knows the values, so the proof is itself computed on shares, by a second
//! reduction. Products of matrices are checked by Freivalds' method, with sacrificed rows that hide
//! what it opens.

use super::{
    Candidates, Dropped, Layout, Shares,
    layout::{CandidatesOfKind, ClaimGroup, Run},
    matrices::Remainder,
    nodes::nodes,
    recipe::ProductClaim,
};
use rayon::prelude::*;
use tidewater_algebra::ring::{Column, ColumnView, Draws, Ext, ExtColumn, Matrix, Modulus};
use tidewater_base::Digest;

/// A slice as the log has fixed it, with this party's part in it.
pub struct Published<'a> {
    /// The slice's place in the lot.
    pub place: usize,
    /// Names the slice and the king's products.
    pub name: Digest,
    /// The king's products.
    pub products: Vec<ColumnView<'a>>,
    /// What the king posted for the check. It has the layout's length, and may hold anything.
    pub posted: &'a [u8],
    /// What this party makes of the products.
    pub candidates: &'a Candidates,
}

/// What a check found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grade {
    /// Whether each slice is good.
    pub good: Vec<bool>,
    /// The candidates that the good slices drop.
    pub dropped: Dropped,
}

/// One party's side of the two openings that decide a lot.
pub struct Check {
    first: Vec<Column>,
    slices: Vec<Pending>,
}

/// What one slice needs for the second opening.
struct Pending {
    at_point: AtPoint,
    matrices: Vec<Remainder>,
    tests: Vec<Test>,
    /// The candidates that lack a sign, or another unit.
    unitless: Vec<usize>,
}

/// Shares of a slice's polynomials at x.
struct AtPoint {
    /// `H(x)`.
    sum: Ext,
    /// Each group's `B_k(x)`.
    rights: Vec<ExtColumn>,
}

/// Shares of the triples that test the candidates of one kind.
struct Test {
    /// The first candidate's number in the lot.
    first: usize,
    factor: Column,
    product: Column,
}

/// The weights that take values at the nodes to the value at x.
struct Point {
    /// From the rows, for a polynomial of degree below m.
    factors: Matrix,
    /// From the rows and from the nodes beyond them, for `H`.
    claims: Matrix,
    beyond: ExtColumn,
    vanishing: Ext,
}

impl Check {
    /// Prepares the check of at least one slice. Panics if the lot has no claims.
    pub fn new(shares: &Shares, slices: &[Published]) -> Self {
        let layout = shares.layout();
        let top = layout.groups.last().expect("only products are checked").modulus;
        let point =
            Point::new(top, layout.rows, slices.iter().map(|slice| (slice.name, slice.posted)));
        let prepared = slices.par_iter().map(|published| {
            Slice { layout, published, randoms: &shares.slice(published.place) }.prepare(&point)
        });
        let (opened, slices): (Vec<_>, _) = prepared.unzip();
        Self { first: joined(&opened), slices }
    }

    /// The shares to open first.
    pub fn first(&mut self) -> Vec<Column> {
        std::mem::take(&mut self.first)
    }

    /// The shares to open second, given the first opening.
    pub fn second(&self, opened: &[Column]) -> Vec<Column> {
        let count = self.slices.len();
        let shares = self.slices.par_iter().enumerate().map(|(index, slice)| {
            let own: Vec<_> = opened.iter().map(|all| share_of(all, index, count)).collect();
            // Each `A_k(x)` is public now, so `H(x) - sum(A_k(x) * B_k(x))` is linear in the
            // shares.
            let mut difference = slice.at_point.sum;
            let rights = &slice.at_point.rights;
            for (right, left) in rights.iter().zip(&own) {
                difference -=
                    right.dot(&ExtColumn::from_flat(left.to_column())).raise(difference.modulus());
            }
            let (folded, masked) = own[rights.len()..].split_at(slice.matrices.len());
            let matrices =
                slice.matrices.iter().zip(folded).map(|(rest, own)| rest.difference(*own));
            let tests = slice.tests.iter().zip(masked).map(|(test, masked)| {
                // With the triple (a, f, a*f) and u + a open, u*f is (u + a)*f - a*f.
                let mut product = test.product.clone();
                product.negate();
                product.mul_add(masked, &test.factor);
                product
            });
            let difference = ExtColumn::from_exts(difference.modulus(), &[difference]).into_flat();
            [difference].into_iter().chain(matrices).chain(tests).collect()
        });
        joined(&shares.collect::<Vec<_>>())
    }

    /// Reads the second opening.
    pub fn grade(&self, opened: &[Column]) -> Grade {
        let count = self.slices.len();
        let mut dropped = Dropped::default();
        let good = self.slices.iter().enumerate().map(|(index, slice)| {
            let mut own = opened.iter().map(|all| share_of(all, index, count));
            // The polynomial's difference comes first, then each matrix's, and then the tests.
            let is_good = own.by_ref().take(1 + slice.matrices.len()).all(ColumnView::is_zero);
            if !is_good {
                return false;
            }
            for (test, products) in slice.tests.iter().zip(own) {
                zeros(products).for_each(|at| dropped.insert(test.first + at));
            }
            slice.unitless.iter().for_each(|number| dropped.insert(*number));
            true
        });
        Grade { good: good.collect(), dropped }
    }
}

/// Each slice's first column, then each one's second, and so on.
fn joined(slices: &[Vec<Column>]) -> Vec<Column> {
    let column = |(at, first): (usize, &Column)| {
        Column::concat(first.modulus(), slices.iter().map(|columns| &columns[at]))
    };
    slices.first().into_iter().flatten().enumerate().map(column).collect()
}

/// One slice's part of a [`joined`] column.
fn share_of(all: &Column, index: usize, slices: usize) -> ColumnView<'_> {
    let len = all.len() / slices;
    all.part(index * len..(index + 1) * len)
}

/// The places of the zeros in a column of one digit.
fn zeros(values: ColumnView<'_>) -> impl Iterator<Item = usize> {
    // A digit is one 16-bit word in the ring, and four in the field.
    let digits = values.plane(0).chunks(values.modulus().bytes() / 2).enumerate();
    digits.filter(|(_, words)| words.iter().all(|word| *word == 0)).map(|(at, _)| at)
}

/// One slice of the check, with this party's random sharings of it.
struct Slice<'a> {
    layout: &'a Layout,
    published: &'a Published<'a>,
    randoms: &'a [ColumnView<'a>],
}

impl Slice<'_> {
    /// This party's shares for the first opening, and what the second needs.
    fn prepare(&self, point: &Point) -> (Vec<Column>, Pending) {
        let mut opened = Vec::new();
        let at_point = self.at_point(point, &mut opened);
        let mut draws =
            Draws::new(Digest::of("tidewater 1 matrix weights", &self.published.name).0);
        let products = &self.published.products;
        let (folded, matrices): (Vec<_>, _) = self
            .layout
            .matrices()
            .flat_map(|part| part.prepare(self.randoms, products, &mut draws))
            .unzip();
        opened.extend(folded);
        let mut pending = Pending { at_point, matrices, tests: Vec::new(), unitless: Vec::new() };
        for (part, conditions) in
            self.layout.parts.iter().zip(&self.published.candidates.conditions)
        {
            let first = self.published.place * self.layout.candidates() + part.numbers.start;
            let unitless = conditions.unit.iter().flat_map(|unit| zeros(unit.view()));
            pending.unitless.extend(unitless.map(|at| first + at));
            if let Some((number, test)) = part.recipe.number.as_ref().zip(conditions.test.as_ref())
            {
                let (masked, test) = self.test(part, number.test, test, first);
                opened.push(masked);
                pending.tests.push(test);
            }
        }
        (opened, pending)
    }

    /// Shares of the tests under the triple's mask, to be opened, and the rest of the triple.
    fn test(
        &self,
        part: &CandidatesOfKind,
        claim: usize,
        test: &Column,
        first: usize,
    ) -> (Column, Test) {
        let ProductClaim { left, right, pad, .. } = part.recipe.claims[claim];
        let random = |index: usize| part.randoms[index].of(self.randoms);
        let mut masked = test.clone();
        let mut product = part.products[claim].of(&self.published.products).to_column();
        masked.add(random(left));
        pad.iter().for_each(|pad| product.sub(random(*pad)));
        (masked, Test { first, factor: random(right).to_column(), product })
    }

    /// Evaluates the polynomials at x, and appends each group's shares of `A_k(x)` to `opened`.
    fn at_point(&self, point: &Point, opened: &mut Vec<Column>) -> AtPoint {
        let Self { layout, published, randoms } = *self;
        let pad = layout.check_pad.expect("a slice with claims has a pad").of(randoms);
        // `H(x)` is interpolated from 2m values. Those beyond the rows are what the king posted,
        // less the pad.
        let mut beyond =
            Column::from_bytes(pad.modulus(), published.posted).expect("its length fits");
        beyond.sub(pad);
        let mut at_x = ExtColumn::from_flat(beyond).dot(&point.beyond);
        let mut factors = Vec::new();
        let weights = weights(layout, published.name);
        for ((group, weights), products) in
            layout.groups.iter().zip(weights).zip(&published.products)
        {
            let at = |matrix, grid: &Column| ExtColumn::applying(matrix, &grid.chunks(group.width));
            // On a row V is zero, so there H is the sum of the claimed products under the weights.
            let claimed = at(&point.claims, &claimed(group, layout.rows, randoms, *products));
            at_x += claimed.dot(&weights).raise(pad.modulus());

            let (left, right) = group.factors(layout.rows, randoms);
            let right = at(&point.factors, &right);
            let mut left = left.map_or_else(|| right.clone(), |left| at(&point.factors, &left));
            // `A_k(x) = w_k*P_k(x) + h_k*V(x)`.
            left.mul(&weights.widen(group.modulus));
            let mut hiding = ExtColumn::from_flat(group.hiding.of(randoms).to_column());
            hiding.scale(point.vanishing.cut(group.modulus));
            left.add(&hiding);
            opened.push(left.into_flat());
            factors.push(right);
        }
        AtPoint { sum: at_x, rights: factors }
    }
}

/// The grid of the shares that the king's products claim.
fn claimed(
    group: &ClaimGroup,
    rows: usize,
    randoms: &[ColumnView],
    products: ColumnView,
) -> Column {
    let mut grid = group.grid(rows, [products].into_iter());
    let mut rest = grid.view_mut();
    for Run { left, pad, .. } in &group.runs {
        let mut run = rest.split_off(left.of(randoms).len());
        pad.iter().for_each(|pad| run.sub(pad.of(randoms)));
    }
    grid
}

/// Shares of degree 2t of `H` beyond the rows, plus their pad.
pub(super) fn padded_polynomial(layout: &Layout, name: Digest, randoms: &[ColumnView]) -> Column {
    let pad = layout.check_pad.expect("a slice with claims has a pad").of(randoms);
    let rows = layout.rows;
    let top = pad.modulus();
    let extension = layout.extension(top);
    let groups = layout.groups.par_iter().zip(weights(layout, name));
    let terms = groups.map(|(group, weights)| {
        let extend = |grid: Column| extension.apply(grid.view());
        let (left, right) = group.factors(rows, randoms);
        let right = extend(right);
        let mut products = left.map_or_else(|| right.clone(), extend);
        products.mul(&right);
        // `H = V*sum(h_k*B_k) + sum(w_k*P_k*B_k)`. Each term multiplies two sharings, since V and
        // the weights are public.
        let mut sum = weigh_rows(&right, group.hiding.of(randoms));
        sum.mul_base(extension.vanishing.view());
        sum.add(&weigh_rows(&products, weights.flat().view()));
        sum
    });
    let mut polynomial = pad.to_column();
    terms.collect::<Vec<_>>().iter().for_each(|term| polynomial.add_raised(term.flat()));
    polynomial
}

/// For each row of `grid`, its sum under `weights`, which are a flat vector over the extension.
fn weigh_rows(grid: &Column, weights: ColumnView) -> ExtColumn {
    let degree = grid.modulus().degree();
    let width = weights.len() / degree;
    // A flat vector has all its first coefficients, then all its second ones, and so on. The grid
    // is in the base ring, so each coefficient is a row of a matrix on the grid's columns.
    let columns = Column::transposed(&grid.chunks(width));
    ExtColumn::from_flat(Matrix::new(degree, width, weights.to_column()).times(columns.view()))
}

/// The weights of each group's columns. One digit is enough, as an error that is a multiple of p^k
/// is a unit times p^k. Each group has its own, or errors at two precisions could cancel.
fn weights(layout: &Layout, name: Digest) -> Vec<ExtColumn> {
    let mut draws = Draws::new(Digest::of("tidewater 1 check weights", &name).0);
    layout.groups.iter().map(|group| draws.ext_column(group.modulus.base(), group.width)).collect()
}

impl Point {
    fn new<'a>(
        top: Modulus,
        rows: usize,
        slices: impl Iterator<Item = (Digest, &'a [u8])>,
    ) -> Self {
        let mut draws = Draws::new(point_seed(slices));
        Self::first_off_nodes(rows, || draws.ext(top.base()).widen(top))
    }

    /// At a row modulo p, `A_k` would show the lowest digit of an item's secret.
    fn first_off_nodes(rows: usize, mut draw: impl FnMut() -> Ext) -> Self {
        let nodes = nodes(rows);
        loop {
            let x = draw();
            let [short, long] =
                [rows, 2 * rows].map(|len| ExtColumn::lagrange_at(&nodes[..len], x));
            // Interpolation fails exactly if x differs from some node by no unit.
            let Some((short, long)) = short.zip(long) else { continue };
            let node = |node: &usize| Ext::from(x.modulus().unsigned(*node as u128));
            let one = Ext::from(x.modulus().one());
            return Self {
                factors: short.matrix(),
                claims: long.part(0..rows).matrix(),
                beyond: long.part(rows..2 * rows),
                vanishing: nodes[..rows].iter().fold(one, |product, at| product * (x - node(at))),
            };
        }
    }
}

fn point_seed<'a>(slices: impl Iterator<Item = (Digest, &'a [u8])>) -> [u8; 32] {
    let posted = |bytes| Digest::of_bytes("tidewater 1 check posting", bytes);
    let all: Vec<_> = slices.map(|(name, bytes)| (name, posted(bytes))).collect();
    Digest::of("tidewater 1 check point", &all).0
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_algebra::ring::Item;

    #[test]
    fn challenges_fill_the_extension_and_bind_what_came_before() {
        let items = [(Item::Digit(Modulus::ring(2)), 3)].into_iter().collect();
        let layout = Layout::new(&items);
        let [one, two] = [1, 2].map(|byte| Digest([byte; 32]));
        let drawn = [one, two].map(|name| weights(&layout, name));
        let firsts: Vec<_> = drawn.iter().flatten().map(|weights| weights.get(0)).collect();
        for (index, weight) in firsts.iter().enumerate() {
            assert!(!weight.coefficients()[7].is_zero() && !firsts[..index].contains(weight));
        }
        let lasts = [(one, &[0][..]), (two, &[0]), (one, &[1])];
        let seeds = lasts.map(|last| point_seed([(two, &[][..]), last].into_iter()));
        assert!((0..seeds.len()).all(|index| !seeds[..index].contains(&seeds[index])));
    }

    #[test]
    fn the_point_is_never_a_node_modulo_the_prime() {
        let modulus = Modulus::power(13, 2);
        let mut draws = (14..).map(|value| Ext::from(modulus.scalar(value)));
        Point::first_off_nodes(4, || draws.next().unwrap());
        assert_eq!(draws.next(), Some(modulus.scalar(13 + 10).into()));
    }
}
