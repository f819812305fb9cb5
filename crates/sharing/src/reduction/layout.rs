//! Where the items of a slice lie among its random sharings and its king's products.

use super::matrices::{Matrices, extended};
use super::nodes::Extension;
use super::recipe::Recipe;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, sync::OnceLock};
use tidewater_algebra::ring::{self, Column, ColumnView, Demand, Extent, Item, Modulus};

/// More rows make the check open less, but compute more for each product and post more in the log.
const ROWS_PER_DEGREE: usize = 16;

/// One of a slice's two reductions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// Makes the products.
    Product,
    /// Makes the polynomial that checks them.
    Check,
}

/// Some elements of one of a list of columns.
#[derive(Clone, Copy)]
pub(super) struct Region {
    column: usize,
    start: usize,
    len: usize,
}

impl Region {
    pub fn of<'a>(self, columns: &[ColumnView<'a>]) -> ColumnView<'a> {
        columns[self.column].part(self.start..self.start + self.len)
    }
}

/// The candidates of one kind.
pub(super) struct CandidatesOfKind {
    pub item: Item,
    pub recipe: Recipe,
    /// Their numbers among the slice's candidates.
    pub numbers: Range<usize>,
    /// Where each of the recipe's random sharings lies.
    pub randoms: Vec<Region>,
    /// Where each of its claims lies in what the king publishes.
    pub products: Vec<Region>,
    pub matrices: Option<Matrices>,
}

/// The claims that make one column of what the king publishes.
pub(super) struct ClaimGroup {
    pub modulus: Modulus,
    /// Squares have half the work.
    pub are_squares: bool,
    pub runs: Vec<Run>,
    /// The check lays the claims out in rows of this length.
    pub width: usize,
    /// The random term of each of those columns, in the extension.
    pub hiding: Region,
}

/// One claim of a recipe, for every candidate of its kind. Each region is among the random
/// sharings.
#[derive(Clone)]
pub(super) struct Run {
    pub left: Region,
    pub right: Region,
    pub pad: Option<Region>,
}

/// The shape that all the slices of a lot share.
pub struct Layout {
    pub(super) parts: Vec<CandidatesOfKind>,
    pub(super) groups: Vec<ClaimGroup>,
    pub(super) rows: usize,
    /// Hides the check's polynomial from the king. There is none without a claim.
    pub(super) check_pad: Option<Region>,
    randoms: Vec<Extent>,
    products: Vec<Extent>,
    extension: OnceLock<Extension>,
}

/// Gives out the elements of columns, one column for each key.
struct Columns<K>(BTreeMap<K, (usize, Extent)>);

impl<K: Ord> Columns<K> {
    fn new(keys: impl Iterator<Item = (K, Modulus)>) -> Self {
        let sorted = keys.collect::<BTreeMap<_, _>>().into_iter().enumerate();
        Self(sorted.map(|(at, (key, modulus))| (key, (at, Extent { modulus, len: 0 }))).collect())
    }

    fn take(&mut self, key: K, len: usize) -> Region {
        let (column, extent) = self.0.get_mut(&key).expect("every key was named");
        extent.len += len;
        Region { column: *column, start: extent.len - len, len }
    }

    fn extents(&self) -> Vec<Extent> {
        self.0.values().map(|(_, extent)| *extent).collect()
    }
}

impl Layout {
    /// The layout of a slice with these candidates, which all have one prime.
    pub fn new(candidates: &Demand) -> Self {
        let recipes: Vec<_> = candidates.iter().map(|(item, _)| Recipe::of(item)).collect();
        let group =
            |claim: &super::recipe::ProductClaim| (claim.modulus, claim.left == claim.right);
        let mut randoms = Columns::new(recipes.iter().flat_map(|r| &r.randoms).map(|m| (*m, *m)));
        let mut products =
            Columns::new(recipes.iter().flat_map(|r| &r.claims).map(|c| (group(c), c.modulus)));
        let mut parts = Vec::<CandidatesOfKind>::new();
        let mut runs = vec![Vec::new(); products.0.len()];
        for ((item, count), recipe) in candidates.iter().zip(recipes) {
            let first = parts.last().map_or(0, |part| part.numbers.end);
            let count = count as usize;
            let numbers = first..first + count;
            // Matrices are placed below. Their recipe's one claim is made once for the slice.
            let count = if item.unit() > 1 { 1 } else { count };
            let own: Vec<_> = recipe.randoms.iter().map(|m| randoms.take(*m, count)).collect();
            let places = recipe.claims.iter().map(|claim| {
                let place = products.take(group(claim), count);
                let pad = claim.pad.map(|pad| own[pad]);
                runs[place.column].push(Run {
                    left: own[claim.left],
                    right: own[claim.right],
                    pad,
                });
                place
            });
            let products = places.collect();
            parts.push(CandidatesOfKind {
                item,
                recipe,
                numbers,
                randoms: own,
                products,
                matrices: None,
            });
        }
        let rows = cheapest_rows(&products.extents());
        let groups =
            products.0.iter().zip(runs).map(|((&(modulus, are_squares), (_, all)), runs)| {
                let width = all.len.div_ceil(rows);
                // One element of the extension for each column of the grid.
                let hiding = randoms.take(modulus, width * modulus.degree());
                ClaimGroup { modulus, are_squares, runs, width, hiding }
            });
        let groups: Vec<_> = groups.collect();
        // One element of the extension for each value of H that the king posts.
        let check_pad =
            groups.last().map(|top| randoms.take(top.modulus, rows * top.modulus.degree()));
        let mut products = products.extents();
        // Each shape of matrices gets a column of its own in what the king publishes.
        for part in &mut parts {
            let Item::Matrices { modulus, shape } = part.item else { continue };
            let count = part.numbers.len() / part.item.unit();
            let made = extended(modulus, shape);
            let column = products.len();
            let len = count * made.lens()[2];
            products.push(Extent { modulus, len });
            let randoms = randoms.take(modulus, count * made.elements());
            let products = Region { column, start: 0, len };
            part.matrices = Some(Matrices { modulus, shape, count, randoms, products });
        }
        let randoms = randoms.extents();
        Self { parts, groups, rows, check_pad, randoms, products, extension: OnceLock::new() }
    }

    /// The random sharings that a slice consumes: one column for each precision, from the lowest.
    pub(super) fn randoms(&self) -> &[Extent] {
        &self.randoms
    }

    /// The columns of a party's answer, and of what the king publishes.
    pub fn answer(&self, stage: Stage) -> Vec<Extent> {
        match stage {
            Stage::Product => self.products.clone(),
            Stage::Check => Vec::from_iter(
                self.check_pad
                    .map(|pad| Extent { modulus: self.randoms[pad.column].modulus, len: pad.len }),
            ),
        }
    }

    /// The length of those columns' encoding.
    pub fn answer_bytes(&self, stage: Stage) -> usize {
        ring::bytes(&self.answer(stage))
    }

    /// The columns of both of a party's answers.
    pub(super) fn answers(&self) -> Vec<Extent> {
        [self.answer(Stage::Product), self.answer(Stage::Check)].concat()
    }

    /// The most bytes that a slice adds to either opening of its check.
    pub fn opened_bytes(&self) -> usize {
        // Each group opens one `A_k(x)` for each `h_k`, and a test is one digit for each candidate.
        let hidden = self.groups.iter().map(|group| group.hiding.len * group.modulus.bytes());
        let tested = self.parts.iter().filter(|part| part.recipe.number.is_some());
        let tests = tested.map(|part| part.numbers.len() * part.recipe.randoms[0].base().bytes());
        let matrices = self.matrices().map(|matrices| matrices.opened() * matrices.modulus.bytes());
        hidden.chain(tests).chain(matrices).sum()
    }

    /// The parts that are products of matrices. Their columns come last in what the king publishes.
    pub(super) fn matrices(&self) -> impl Iterator<Item = &Matrices> {
        self.parts.iter().filter_map(|part| part.matrices.as_ref())
    }

    /// The candidates in a slice.
    pub(super) fn candidates(&self) -> usize {
        self.parts.last().map_or(0, |part| part.numbers.end)
    }

    /// Takes a polynomial's values on the rows to those beyond.
    pub(super) fn extension(&self, top: Modulus) -> &Extension {
        self.extension.get_or_init(|| Extension::new(top, self.rows))
    }
}

/// A column of the check is dealt and opened, and a row is dealt, reduced and posted at the top
/// precision. Each comes to about three elements of the extension on the wire.
fn cheapest_rows(products: &[Extent]) -> usize {
    let Some(top) = products.last().map(|extent| extent.modulus) else { return 1 };
    // The check needs 2m nodes that are distinct modulo p.
    let nodes = usize::try_from((top.prime() - 1) / 2).unwrap_or(usize::MAX);
    let most = nodes.min(ROWS_PER_DEGREE * top.degree().max(2));
    // N products, counted at the top precision, make m rows and N/m columns. The sum of the two is
    // least at m = √N.
    (ring::bytes(products) / top.bytes()).isqrt().clamp(1, most)
}

impl ClaimGroup {
    /// A grid of these runs, one after the other, and zeros to fill the last of `rows` rows.
    pub fn grid<'a>(&self, rows: usize, runs: impl Iterator<Item = ColumnView<'a>>) -> Column {
        let mut grid = Column::zeros(self.modulus, rows * self.width);
        let mut rest = grid.view_mut();
        runs.for_each(|run| rest.split_off(run.len()).copy_from(run));
        grid
    }

    /// The grids of the left and the right factors. Squares have no left one.
    pub fn factors(&self, rows: usize, randoms: &[ColumnView]) -> (Option<Column>, Column) {
        let left = self.runs.iter().map(|run| run.left.of(randoms));
        let right = self.runs.iter().map(|run| run.right.of(randoms));
        ((!self.are_squares).then(|| self.grid(rows, left)), self.grid(rows, right))
    }
}
