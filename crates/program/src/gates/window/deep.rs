//! The window that takes more rounds, and two thirds of the bytes.
//!
//! It opens the same c and ends in a V of the same kind. Between those, it compares r with only one of
//! the ends A and B, and finds a product that is zero where the other window finds a flag.
//!
//! **The end.** The ends are public, and so is the highest leaf in which they differ: there they *part*. If
//! the interval wraps, they have parted above the window. The flag σ says that r is on A's side: its leaf is
//! below B's where they part, or else its top leaf is above B's. That is a look-up.
//!
//! A leaf of r is *inside* if the ends have parted by then, and it is above A's, or for the other end below
//! B's. The lowest is inside too if it equals B's. So r is within the window's interval exactly if, for
//! the end that σ picks, some leaf is inside and all higher ones equal that end's.
//!
//! **The factors.** Let m be 0 for a leaf that is inside, 1 for one that equals the end's, and otherwise 2. For
//! three leaves in a row, take
//!
//! ```text
//! u = 4·(how many higher leaves differ) + 2·m₂ + m₁ + [m₀ ≠ 0]
//! ```
//!
//! One of the three decides for the inside exactly if u is below 4. So u·(u − 1)·(u − 2)·(u − 3) is a factor
//! that is zero just then. The top leaf has a factor of its own, which is a look-up. With Z for the product of
//! all factors, and the [norm](super) N of the high digits' gaps,
//!
//! ```text
//! V = μ·(Z² − g·N²)
//! ```
//!
//! | Round | It finds | And beside that |
//! | --- | --- | --- |
//! | 0 | Each u for both ends, from c | The gaps |
//! | 1 | Each u for the end that σ picks | N |
//! | 2 | The factors | N² |
//! | Then | Their products, two at a time | |
//! | The last | V | |
//!
//! All that it opens after c is a number plus a fresh mask, which is uniform whatever the number is.
//!
//! **Source.** A comparison as a product of one small number for each bit, which is zero if that bit
//! decides, as in the protocol of Damgård, Geisler and Krøigaard.
//!
//! **Departures.** A factor covers nine or ten bits, and both ends of an interval share one product.

use super::{Blinding, Frame, UPPER, WindowSize, plus, times_power};
use crate::circuit::NodeId;
use crate::gates::forest::not;
use crate::gates::multiply::finish_product;
use crate::gates::{GateTurn, Price, Rounds};
use tidewater_algebra::Pattern;
use tidewater_algebra::ring::{Column, ColumnView, Item, Modulus};

/// The leaves that one factor covers.
const ROW: usize = 3;
/// The values of u at which its factor is zero.
const ROOTS: u8 = 1 << (ROW - 1);

/// The most leaves in a window, so that no u wraps. Each row is below at least one leaf, and its own part of u is
/// below 2·[`ROOTS`].
pub(super) fn most_leaves(base: Modulus) -> usize {
    ((base.prime() - 4) / u128::from(ROOTS)).min(u8::MAX.into()) as usize
}

pub(in crate::gates) struct DeepWindow {
    frame: Frame,
    /// The window's two blinds are for N² and for Z.
    blinding: Blinding,
    /// The rows of leaves below the top one.
    rows: usize,
}

/// What one round between the first and the last works on. The columns that are held have the gaps or what
/// has become of them, and then the top leaf's factor or what has become of that.
#[derive(Clone, Copy)]
enum Round {
    /// Then come σ, and for each row B's u, and A's less that.
    Picking,
    /// Then comes each row's 2u − 3.
    Factors,
    /// Then come the other factors, which makes so many.
    Joining(usize),
    Blinding,
}

impl DeepWindow {
    pub fn new(operands: [NodeId; 2], base: Modulus, size: WindowSize) -> Self {
        let frame = Frame::new(operands, base, size, true);
        let rows = (frame.leaves() - 1).div_ceil(ROW);
        Self { frame, blinding: Blinding { modulus: base, degree: 1, paired: false }, rows }
    }

    /// The rounds after the first.
    fn rounds(&self) -> impl Iterator<Item = Round> {
        let halved = |&factors: &usize| (factors > 2).then(|| factors.div_ceil(2));
        let joins = std::iter::successors(Some(self.rows + 1), halved).map(Round::Joining);
        [Round::Picking, Round::Factors].into_iter().chain(joins).chain([Round::Blinding])
    }

    fn round(&self, turn: &GateTurn) -> Option<Round> {
        self.rounds().nth(turn.round.checked_sub(1)?)
    }

    fn gaps(&self) -> usize {
        1 + usize::from(self.frame.has_two_high())
    }

    /// How many of the first columns a round squares, and the places of the two columns in each of its products.
    fn work(&self, round: Round) -> (usize, Vec<[usize; 2]>) {
        match round {
            Round::Picking => {
                let (gaps, side) = (self.gaps(), self.gaps() + 1);
                let picks = (1..=self.rows).map(|row| [side, side + 2 * row]).collect();
                (if gaps == 1 { 0 } else { gaps }, picks)
            }
            Round::Factors => (1, Vec::new()),
            Round::Joining(factors) => {
                (0, (1..=factors / 2).map(|at| [2 * at - 1, 2 * at]).collect())
            }
            Round::Blinding => (0, Vec::new()),
        }
    }

    /// How many of the last columns a round takes to a factor.
    fn quartics(&self, round: Round) -> usize {
        if let Round::Factors = round { self.rows } else { 0 }
    }

    fn powers(&self, degree: u8) -> Item {
        Item::Powers { modulus: self.frame.base(), degree }
    }

    fn triple(&self) -> Item {
        Item::Products { modulus: self.frame.base(), pattern: Pattern::TRIPLE }
    }

    /// What [`Round::Picking`] starts from.
    fn look_up(&self, turn: &mut GateTurn, opened: ColumnView) -> Vec<Column> {
        let (frame, base) = (&self.frame, self.frame.base());
        let masks = frame.mask.draw(turn);
        let ends = frame.ends(turn, opened);
        let public = |flags: &[u8]| Column::from_small(base, flags);
        let wraps = ends.differ(frame.size.low);
        let mut has_parted = wraps.clone();
        let mut side = Column::zeros(base, turn.len());
        let mut held = Vec::new();
        // For each end, how many leaves have differed so far, and each row's u.
        let mut differing = [side.clone(), side.clone()];
        let mut numbers = [Vec::<Column>::new(), Vec::new()];

        for (from_top, leaf) in (0..frame.leaves()).rev().enumerate() {
            let values = ends.0.each_ref().map(|end| masks.leaf_of(end.view(), leaf));
            let [[reaches_lower, above_lower], [reaches_upper, above_upper]] =
                values.each_ref().map(|values| Column::steps(masks.table(leaf), values));
            let parts = values[0].iter().zip(&values[1]).zip(&mut has_parted);
            let parts = parts.map(|((lower, upper), has_parted)| {
                let parts_here = u8::from(lower != upper) & !*has_parted;
                *has_parted |= parts_here;
                parts_here
            });
            let parts_here = public(&Vec::from_iter(parts));
            let mut equal = [reaches_lower, reaches_upper.clone()];
            equal[0].sub(&above_lower);
            equal[1].sub(&above_upper);
            let mut inside = [above_lower, not(reaches_upper)];
            side.mul_add(&inside[UPPER], &parts_here);

            let Some(place) = from_top.checked_sub(1).map(|below| below % ROW) else {
                // Unless the interval wraps, the top leaf is inside only between the two ends'.
                side.mul_add(&above_upper, &public(&wraps));
                let [mut between, below_upper] = inside;
                between.add(&below_upper);
                between.sub(&not(public(&wraps)));
                between.mul(&public(&has_parted));
                held = frame.gaps(turn, &ends, &above_upper);
                held.push(not(between));
                differing = equal.map(not);
                continue;
            };
            let has_parted = public(&has_parted);
            inside.iter_mut().for_each(|inside| inside.mul(&has_parted));
            if leaf == 0 {
                // No lower leaf could decide, so a tie does.
                inside[UPPER].add(&equal[UPPER]);
                equal.iter_mut().for_each(|equal| equal.scale(base.zero()));
            }
            for (end, (inside, equal)) in inside.into_iter().zip(equal).enumerate() {
                if place == 0 {
                    let mut higher = differing[end].clone();
                    higher.scale(base.scalar(ROOTS.into()));
                    numbers[end].push(higher);
                }
                // m is 2·(1 − inside) − equal.
                let [of_not_inside, of_equal] = [[4, -2], [2, -1], [1, 0]][place];
                let number = numbers[end].last_mut().expect("the row has begun");
                number.add_scaled(&not(inside), base.scalar(of_not_inside));
                number.add_scaled(&equal, base.scalar(of_equal));
                differing[end].add(&not(equal));
            }
        }
        held.push(side);
        let [of_lower, of_upper] = numbers;
        for (mut difference, upper) in of_lower.into_iter().zip(of_upper) {
            difference.sub(&upper);
            held.extend([upper, difference]);
        }
        held
    }

    /// Shares of z² and of z⁴, as far as `degree` goes, from z under the mask of a fresh item.
    fn even_powers(&self, turn: &mut GateTurn, masked: ColumnView, degree: u8) -> Vec<Column> {
        let ones = Column::filled(self.frame.base().one(), turn.len());
        let powers = [vec![ones.view()], turn.take(self.powers(degree))].concat();
        (2..=degree.into()).step_by(2).map(|power| times_power(masked, &powers[..=power])).collect()
    }

    /// The shares of V.
    fn blind(&self, turn: &mut GateTurn, opened: &[ColumnView]) -> Column {
        let blinds = self.blinding.take(turn);
        let mut value = times_power(opened[1], &blinds[1].by_first(2, 0));
        value.add_scaled(&times_power(opened[0], &blinds[0].by_first(1, 0)), -self.frame.nonsquare);
        value
    }
}

impl Rounds for DeepWindow {
    fn prices(&self) -> Vec<Price> {
        let base = self.frame.base();
        let price = |round| {
            if let Round::Blinding = round {
                return self.blinding.price();
            }
            let (squares, products) = self.work(round);
            let items = [
                (self.powers(2), 1, squares),
                (self.triple(), 2, products.len()),
                (self.powers(ROOTS), 1, self.quartics(round)),
            ];
            let each =
                items.into_iter().flat_map(|(item, masks, count)| vec![(item, masks); count]);
            each.fold(Price::default(), |price, (item, masks)| {
                price.taking(item).opening(base, masks)
            })
        };
        [self.frame.price()].into_iter().chain(self.rounds().map(price)).collect()
    }

    fn send(&self, turn: &mut GateTurn, held: &[Column]) -> Vec<Column> {
        let round = match self.round(turn) {
            None => return vec![self.frame.masked(turn)],
            Some(Round::Blinding) => return self.blinding.send(turn, held),
            Some(round) => round,
        };
        let (squares, products) = self.work(round);
        let mut masked = Vec::new();
        masked.extend(held[..squares].iter().map(|gap| plus(gap, turn.take(self.powers(2))[0])));
        for places in products {
            masked.extend(places.into_iter().zip(turn.take(self.triple())).map(|(at, mask)| {
                let mut factor = held[at].clone();
                factor.sub(mask);
                factor
            }));
        }
        let rows = &held[held.len() - self.quartics(round)..];
        masked.extend(rows.iter().map(|row| plus(row, turn.take(self.powers(ROOTS))[0])));
        masked
    }

    fn receive(
        &self,
        turn: &mut GateTurn,
        held: Vec<Column>,
        opened: &[ColumnView],
    ) -> Vec<Column> {
        let base = self.frame.base();
        let round = match self.round(turn) {
            None => return self.look_up(turn, opened[0]),
            Some(Round::Blinding) => return vec![self.blind(turn, opened)],
            Some(round) => round,
        };
        let (squares, products) = self.work(round);
        let (squared, opened) = opened.split_at(squares);
        let (factors, rows) = opened.split_at(2 * products.len());
        let mut squares =
            Vec::from_iter(squared.iter().flat_map(|&masked| self.even_powers(turn, masked, 2)));
        let products = Vec::from_iter(factors.chunks(2).map(|masked| {
            let triple = turn.take(self.triple());
            let mut product = triple[2].to_column();
            finish_product(product.view_mut(), [triple[0], triple[1]], [masked[0], masked[1]]);
            product
        }));

        let mut norm = squares.pop().unwrap_or_else(|| held[0].clone());
        squares.iter().for_each(|lower| norm.add_scaled(lower, -self.frame.nonsquare));
        let mut next = vec![norm];
        match round {
            Round::Picking => {
                let mut held = held.into_iter().skip(self.gaps());
                next.extend(held.next());
                next.extend(products.into_iter().zip(held.skip(1).step_by(2)).map(
                    |(mut u, upper)| {
                        u.add(&upper);
                        u.scale(base.scalar(2));
                        u.add_scalar(base.scalar(-3));
                        u
                    },
                ));
            }
            Round::Factors => {
                next.extend(held.into_iter().nth(1));
                // With v = 2u − 3, 16 times the factor is (v² − 1)·(v² − 9).
                next.extend(rows.iter().map(|&masked| {
                    let mut powers = self.even_powers(turn, masked, ROOTS);
                    let mut factor = powers.pop().expect("it has the fourth");
                    factor.add_scaled(&powers[0], base.scalar(-10));
                    factor.add_scalar(base.scalar(9));
                    factor
                }));
            }
            Round::Joining(_) | Round::Blinding => {
                let unpaired = held.into_iter().skip(1 + 2 * products.len());
                next.extend(products.into_iter().chain(unpaired));
            }
        }
        next
    }
}
