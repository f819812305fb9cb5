//! The small programs of simulated nights, and their results in plain integer arithmetic.

use tidewater_base::Party;
use tidewater_program::Job;

/// The rows of the secret axis.
pub(crate) const KEY_ROWS: usize = 2;

/// A program, made of the parts that are switched on.
///
/// A book is a tag and then one figure from −3 to 3 for each lane. The tags are revealed, so a
/// result says which of a bank's submissions it counted. With secret keys, a 1 for each row follows, and then
/// their numbers and digest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Program {
    /// The length of its arrays, from 1 to 1,200.
    pub lanes: usize,
    /// Declares bounds that need many digits.
    pub wide: bool,
    /// Two layers of products, which take triples. Beside `squares`, one shares a bundle.
    pub products: bool,
    /// Squares of totals, which take square pairs, and of figures, which banks prove.
    pub squares: bool,
    /// Seven layers of products with one common operand, which take bundles. Not with `wide`.
    pub powers: bool,
    /// A product of two matrices, which takes whole matrices of stock. For at most 50 lanes.
    pub matrices: bool,
    /// A comparison, which takes digits and powers.
    pub comparison: bool,
    /// Alerts against a limit far below their range, which take the window gate.
    pub alerts: bool,
    /// Flags, a comparison where they are 1, and a rounded value where that holds. A cold night has
    /// two screens in a row for these.
    pub screens: bool,
    /// Reads several rows of every book, and opens only a number. So its disk is mostly books.
    pub bulky: bool,
    /// An output that only its own bank may read.
    pub private: bool,
    /// Each bank lists secret keys, and learns the sum of their holders' tags. All is then shared modulo 2^61−1.
    /// Not with `wide`, filers or kept values.
    pub keys: bool,
}

impl Program {
    /// The job that banks approve.
    pub fn job(&self) -> Job {
        let gross = if self.wide { "10_000_000_000" } else { "4000" };
        let mut source = format!(
            "axis lane = {}
             input tag: integer in 0 .. 63
             input x[lane]: integer gross {gross}
             let a = sum(x, bank)
             output tags[bank]: integer = tag\n",
            self.lanes
        );
        // Products share a bundle only if they have one precision.
        let square = if self.squares { "+ 0 * (a * a)" } else { "" };
        let cubes =
            format!("output cubes[lane]: integer = a * (a + index(lane)) * (a + 1) {square}");
        let parts = [
            (self.products, cubes.trim_end()),
            (self.squares, "output squares[lane]: integer = a * a + sum(x * x, bank)"),
            (self.powers, "let p = a  repeat 7 { p = p * a }  output power[lane]: integer = p"),
            (
                self.matrices,
                "axis i = 8  axis j = 8  output gram[i, j]: integer = dot(a + index(i), a * index(j), lane)",
            ),
            (self.comparison, "output positive: integer = sum(a, lane) > 0"),
            (self.alerts, "output alert[lane]: integer = abs(a * 1_000_000_000) > 1_500_000_000"),
            (
                self.bulky,
                "let m = 0  let k = 0  repeat 4 { k = k + 1  m = m + sum(sum(x * (x + k), bank), lane) }  output bulk: integer = m",
            ),
            (
                self.screens,
                "let is_up = a > 0  output up[lane]: integer = is_up
                 let is_far = is_up and a * (a + 2) > 8  output far[lane]: integer = is_far
                 output rough[lane]: integer = significant(37 * abs(a), 1) when is_far",
            ),
            (self.private, "private output own[bank]: integer = sum(x, lane) * sum(a, lane) + 7"),
            (
                self.keys,
                &format!(
                    "axis row secret {KEY_ROWS}  input listed[row]: integer in 0 .. 1
                     private output met[bank]: integer = sum(matched(tag * listed, row), row)"
                ),
            ),
        ];
        for (_, line) in parts.iter().filter(|(on, _)| *on) {
            source += &format!("{line}\n");
        }
        Job { source, ..Job::default() }
    }

    /// The figures in a book.
    pub(crate) fn book_len(&self) -> usize {
        1 + self.lanes + if self.keys { 2 * KEY_ROWS + 1 } else { 0 }
    }

    /// The outputs as `reader` should see them. A bank that is not counted has a book of zeros, and
    /// the reader is `None` if it was absent.
    pub fn outputs(&self, books: &[Vec<i128>], reader: Option<Party>) -> Vec<Vec<Option<i128>>> {
        let over_banks = |lane: usize, power| books.iter().map(move |b| b[lane + 1].pow(power));
        let a: Vec<i128> = (0..self.lanes).map(|lane| over_banks(lane, 1).sum()).collect();
        let total: i128 = a.iter().sum();
        let lanes = |each: &dyn Fn(usize) -> i128| (0..self.lanes).map(each).map(Some).collect();
        let own = |bank: Party| {
            (reader == Some(bank))
                .then(|| books[bank][1..=self.lanes].iter().sum::<i128>() * total + 7)
        };
        let keys = |bank: Party| {
            books[bank]
                .iter()
                .skip(1 + self.lanes + KEY_ROWS)
                .take(KEY_ROWS)
                .filter(|key| **key != 0)
        };
        let tags = |key| {
            (0..books.len())
                .filter(move |bank| keys(*bank).any(|own| own == key))
                .map(|bank| books[bank][0])
        };
        let met = |bank: Party| (reader == Some(bank)).then(|| keys(bank).flat_map(tags).sum());
        let parts = [
            (true, books.iter().map(|book| Some(book[0])).collect()),
            (self.products, lanes(&|k| a[k] * (a[k] + k as i128) * (a[k] + 1))),
            (self.squares, lanes(&|k| a[k] * a[k] + over_banks(k, 2).sum::<i128>())),
            (self.powers, lanes(&|k| a[k].pow(8))),
            (
                self.matrices,
                (0..64)
                    .map(|at| Some(a.iter().map(|a| (a + at / 8) * a * (at % 8)).sum()))
                    .collect(),
            ),
            (self.comparison, vec![Some((total > 0).into())]),
            (self.alerts, lanes(&|k| (a[k].abs() > 1).into())),
            (
                self.bulky,
                vec![Some(
                    10 * total + 4 * (0..self.lanes).flat_map(|k| over_banks(k, 2)).sum::<i128>(),
                )],
            ),
            (self.screens, lanes(&|k| (a[k] > 0).into())),
            (self.screens, lanes(&|k| (a[k] > 2).into())),
            (self.screens, a.iter().map(|&a| (a > 2).then(|| leading_digit(37 * a))).collect()),
            (self.private, (0..books.len()).map(own).collect()),
            (self.keys, (0..books.len()).map(met).collect()),
            // A result with secret keys says that they had the second cleaning.
            (self.keys, vec![Some(2)]),
        ];
        parts.into_iter().filter(|(on, _)| *on).map(|(_, values)| values).collect()
    }
}

/// A positive number with all but its first digit set to zero.
fn leading_digit(number: i128) -> i128 {
    number - number % 10i128.pow(number.ilog10())
}
