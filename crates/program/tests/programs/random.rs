//! Random expressions, which test the range analysis: a range too narrow makes a comparison wrong
//! or an honest proof fail.

use crate::harness::{Books, both_ways, job, rng, shown, values};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewater_program::compile;

const BANKS: usize = 3;
const LEN: usize = 4;
const DECLARATIONS: &str = "axis k = 4  param p[k]: integer
    input x[k]: integer in -8 .. 7  input y[k]: integer gross 20";

/// An expression's text, and its value for each bank and position.
#[derive(Clone)]
struct Term {
    text: String,
    values: Vec<i128>,
}

type Form = (&'static str, fn(i128, i128) -> Option<i128>);

const FORMS: [Form; 12] = [
    ("(A + B)", i128::checked_add),
    ("(A - B)", i128::checked_sub),
    ("(A * B)", i128::checked_mul),
    ("(abs(A) - B)", |a, b| a.abs().checked_sub(b)),
    ("(abs(A) > B)", |a, b| Some((a.abs() > b).into())),
    ("(A <= B)", |a, b| Some((a <= b).into())),
    ("(A != B)", |a, b| Some((a != b).into())),
    ("min(A, B)", |a, b| Some(a.min(b))),
    ("max(A, B)", |a, b| Some(a.max(b))),
    ("select(A > 1, B, -4)", |a, b| Some(if a > 1 { b } else { -4 })),
    ("divide(A, 5, 0, half_up)", |a, _| Some((a + 2).div_euclid(5))),
    ("divide(A, 4, 0, floor)", |a, _| Some(a >> 2)),
];

/// The sum along an axis, repeated along it again. Adding `0 * x` gives the term both axes first.
fn summed(term: &Term, axis: &str) -> Term {
    let same_line =
        |a: usize, b: usize| if axis == "bank" { a % LEN == b % LEN } else { a / LEN == b / LEN };
    let sum = |at| {
        (0..BANKS * LEN).filter(|&other| same_line(at, other)).map(|other| term.values[other]).sum()
    };
    Term {
        text: format!("sum({} + 0 * x, {axis})", term.text),
        values: (0..BANKS * LEN).map(sum).collect(),
    }
}

fn term(leaves: &[Term], depth: u32, rng: &mut ChaCha8Rng) -> Term {
    if depth == 0 || rng.random_ratio(1, 6) {
        return leaves[rng.random_range(0..leaves.len())].clone();
    }
    let (a, b) = (term(leaves, depth - 1, rng), term(leaves, depth - 1, rng));
    let Some((text, plain)) = FORMS.get(rng.random_range(0..FORMS.len() + 4)) else {
        return summed(&a, ["bank", "k"][rng.random_range(0..2)]);
    };
    let values = a.values.iter().zip(&b.values).map(|(&a, &b)| plain(a, b).unwrap()).collect();
    Term { text: text.replace('A', &a.text).replace('B', &b.text), values }
}

#[test]
fn random_expressions_match_plain_arithmetic() {
    let mut rng = rng(1);
    let (p, ys) = ([-3, 0, 2, 9], [[20, 0, 0, 0], [0, -20, 0, 0], [-5, 5, 9, -1], [5; 4]]);
    for round in 0..1500 {
        let book = |bank| {
            let x = [(); LEN].map(|()| [-8, 7, 0, rng.random_range(-8..8)][rng.random_range(0..4)]);
            (bank != round % 5).then(|| [x, ys[rng.random_range(0..4)]].concat())
        };
        let books: Books = (0..BANKS).map(book).collect();
        let leaf = |text: &str, value: &dyn Fn(usize, usize) -> i128| Term {
            text: text.into(),
            values: (0..BANKS * LEN).map(|at| value(at / LEN, at % LEN)).collect(),
        };
        let figure = |bank: usize, at: usize| books[bank].as_ref().map_or(0, |book| book[at]);
        let leaves = [
            leaf("x", &figure),
            leaf("y", &|bank, at| figure(bank, LEN + at)),
            leaf("sum(y, k)", &|bank, _| (LEN..2 * LEN).map(|at| figure(bank, at)).sum()),
            leaf("p", &|_, at| p[at]),
            leaf("counted", &|bank, _| books[bank].is_some().into()),
            leaf("3", &|_, _| 3),
        ];
        let term = term(&leaves, 4, &mut rng);
        let mut job =
            job(&format!("{DECLARATIONS}  output o[bank, k]: integer = {} + 0 * x", term.text));
        job.params.insert("p".into(), p.into());
        let plan =
            compile(job.into(), BANKS).unwrap_or_else(|error| panic!("{}: {error}", term.text));
        assert_eq!(values(&both_ways(&plan, &books), "o"), shown(term.values), "{}", term.text);
    }
}
