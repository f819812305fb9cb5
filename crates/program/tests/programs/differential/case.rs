//! A program, books for it, and the check of its results against the reference.

use super::reference::{Axis, SECRET, World};
use super::tree::{Tree, brackets, type_of};
use crate::harness::{Books, Setup, pad_seed, run};
use crate::keys::some_numbers;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use tidewater_program::{Job, Outcome, Plan, Status, keys};

pub fn pick<T: Clone>(rng: &mut ChaCha8Rng, choices: &[T]) -> T {
    choices.choose(rng).unwrap().clone()
}

#[derive(Clone)]
pub struct Input {
    pub name: String,
    pub axes: Vec<Axis>,
    pub scale: u32,
    pub wraps: bool,
    pub low: i128,
    pub high: i128,
    pub gross: Option<i128>,
}

pub struct Output {
    pub axes: Vec<Axis>,
    pub scale: u32,
    pub value: Tree,
    pub when: Option<Tree>,
    pub private: bool,
}

#[derive(Default)]
pub struct Case {
    /// The axes, maps and parameters.
    pub world: World,
    pub lines: Vec<String>,
    pub params: BTreeMap<String, Vec<i128>>,
    pub inputs: Vec<Input>,
    /// Every definition and assignment in turn, with loops unrolled.
    pub steps: Vec<(String, Tree)>,
    pub outputs: Vec<Output>,
}

impl Input {
    fn allows(&self, figures: &[i128]) -> bool {
        let gross = figures.iter().fold(0, |sum: i128, figure| sum.saturating_add(figure.abs()));
        figures.iter().all(|figure| (self.low..=self.high).contains(figure))
            && self.gross.is_none_or(|bound| gross <= bound)
    }

    /// Figures at and beside the bounds, zero and the `landmarks`. A liar's may be past the bounds.
    fn figures(
        &self,
        len: usize,
        landmarks: &[i128],
        lies: bool,
        rng: &mut ChaCha8Rng,
    ) -> Vec<i128> {
        let low = self.low;
        let high = self.high;
        let style = rng.random_range(0..5);
        let mut figure = |_| {
            let [any, other] = [(); 2].map(|()| rng.random_range(low..=high));
            let mark = landmarks.choose(rng).copied().unwrap_or(15);
            // Multiples of the ring's prime have no inverse in it.
            let multiple = any - any % 65521i128.pow(rng.random_range(1..4));
            let choices =
                [low, high, low + 1, high - 1, 0, 1, -1, 5, -5, any, other, mark, multiple];
            choices[if style < 2 { style } else { rng.random_range(0..choices.len()) }]
                .clamp(low, high)
        };
        let mut figures: Vec<i128> = (0..len).map(&mut figure).collect();
        if let Some(gross) = self.gross {
            let mut left = gross.saturating_mul(if lies { pick(rng, &[1, 2, 2, 3]) } else { 1 });
            let cap = pick(rng, &[gross, gross, gross / 2 + 1, gross / len as i128 + 1]);
            let mut order: Vec<&mut i128> = figures.iter_mut().collect();
            order.shuffle(rng);
            for figure in order {
                *figure = figure.signum() * figure.abs().min(left).min(cap);
                left -= figure.abs();
            }
        }
        if lies && !self.wraps && rng.random_ratio(1, 3) {
            // A figure far out of bounds could have a valid one's residue, and would then be that one.
            let most = self.gross.unwrap_or(i128::MAX);
            figures[rng.random_range(0..len)] =
                pick(rng, &[low.max(-most) - 1, high.min(most) + 1]);
        }
        figures
    }
}

impl Output {
    pub fn line(&self, nth: usize, wraps: bool) -> String {
        let axes = brackets(&self.axes);
        let kind = type_of(self.scale, wraps);
        let when = self.when.as_ref().map(|when| format!(" when {when}")).unwrap_or_default();
        let private = if self.private { "private " } else { "" };
        format!("{private}output o{nth}{axes}: {kind} = {}{when}", self.value)
    }
}

impl Case {
    pub fn param(&mut self, name: &str, axes: Vec<Axis>, scale: u32, values: Vec<i128>) {
        self.lines.push(format!("param {name}{}: {}", brackets(&axes), type_of(scale, false)));
        let entry = |place: &_| values[self.world.offset(&axes, place)];
        let array = self.world.make(axes.clone(), scale, false, entry).unwrap();
        self.world.values.insert(name.into(), array);
        self.params.insert(name.into(), values);
    }

    pub fn banks(&self) -> usize {
        self.world.len("bank")
    }

    /// The length of the secret axis, if there is one.
    pub fn rows(&self) -> Option<usize> {
        self.world.axes.iter().find(|axis| axis.0 == SECRET).map(|axis| axis.1)
    }

    /// The job so far, with more lines.
    pub fn job(&self, more: &str) -> Job {
        let maps = self.world.maps.iter().map(|(&name, map)| (name.into(), map.targets.clone()));
        let source = format!("{}\n{more}", self.lines.join("\n"));
        Job { source, maps: maps.collect(), params: self.params.clone(), ..Job::default() }
    }

    /// Some banks are absent, and some lie about their bounds.
    pub fn books(&self, rng: &mut ChaCha8Rng) -> Books {
        let landmarks: Vec<i128> = self.params.values().flatten().copied().collect();
        let mut book = |_| {
            let absent = rng.random_ratio(1, 6);
            let lies = rng.random_ratio(1, 5);
            let figures = self.inputs.iter().flat_map(|input| {
                input.figures(self.world.size(&input.axes), &landmarks, lies, rng)
            });
            let mut figures: Vec<i128> = (!absent).then(|| figures.collect())?;
            if let Some(rows) = self.rows() {
                figures.extend(keys::figures(&some_numbers(rows, rng)));
            }
            Some(figures)
        };
        (0..self.banks()).map(&mut book).collect()
    }

    fn is_honest(&self, mut book: &[i128]) -> bool {
        (self.inputs.iter())
            .all(|input| input.allows(book.split_off(..self.world.size(&input.axes)).unwrap()))
    }

    /// Every name's last value, when these books are counted.
    pub fn reference(&self, books: &Books) -> Option<World> {
        let mut world = self.world.clone();
        world.counted = books.iter().map(Option::is_some).collect();
        let banks = self.banks() as i128;
        let mut start = 0;
        let counted = world.make(vec!["bank"], 0, false, |place| world.counted[place["bank"]])?;
        world.values.insert("counted".into(), counted);
        for Input { name, axes, scale, wraps, .. } in &self.inputs {
            let value = world.make([&["bank"], &axes[..]].concat(), *scale, *wraps, |place| {
                let book = books[place["bank"]].as_ref();
                book.map_or(0, |book| book[start + world.offset(axes, place)])
            })?;
            start += world.size(axes);
            world.values.insert(name.clone(), value);
        }
        let rows = self.rows().unwrap_or(0);
        let keys = |book: &Option<Vec<_>>| {
            book.as_ref().map_or(vec![0; rows], |it| it[start..][..rows].into())
        };
        world.keys = books.iter().map(keys).collect();
        let built_in = [("n", banks), ("t", (banks - 1) / 3)]
            .map(|(name, number)| (name.to_string(), Tree::Number(number, 0)));
        for (name, tree) in built_in.iter().chain(&self.steps) {
            let value = world.evaluate(tree)?;
            world.values.insert(name.clone(), value);
        }
        Some(world)
    }

    /// Runs the plan in the clear and on shares, and panics unless both agree with the reference.
    /// Returns the statuses on shares.
    pub fn check(&self, plan: &Plan, books: &Books, setup: &Setup) -> Vec<Status> {
        let _shown_on_failure = Witness(plan);
        self.compare(&plan.evaluate(books), books, "in the clear");
        let shared = unpadded(plan, run(plan, books, setup).outcome);
        self.compare(&shared, books, "on shares");
        shared.statuses
    }

    fn compare(&self, outcome: &Outcome, books: &Books, how: &str) {
        let story = || format!("{how}:\n{}\n{:?}\n{books:?}", self.lines.join("\n"), self.params);
        let mut counted = books.clone();
        for (book, &status) in counted.iter_mut().zip(&outcome.statuses) {
            match book {
                None => assert_eq!(status, Status::Absent, "{}", story()),
                Some(book) if self.is_honest(book) => {
                    assert_eq!(status, Status::Counted, "{}", story())
                }
                // A proof need not catch a small lie. The result must then be exact with it.
                Some(_) => *book = book.take().filter(|_| status == Status::Counted),
            }
        }
        let world = self.reference(&counted).unwrap_or_else(|| panic!("too large {}", story()));
        let declared = outcome.outputs.iter().filter(|output| output.name != keys::LIST_DIGEST);
        assert_eq!(declared.count(), self.outputs.len());
        for (output, got) in self.outputs.iter().zip(&outcome.outputs) {
            let value = world.evaluate(&output.value).unwrap();
            let when = output.when.as_ref().map(|when| world.evaluate(when).unwrap());
            let wanted = world.places(&output.axes).map(|place| {
                let holds = when.as_ref().is_none_or(|when| world.at(when, &place, 0) == 1.into());
                let shown = holds && (!output.private || world.counted[place["bank"]]);
                shown.then(|| world.at(&value, &place, output.scale))
            });
            let wanted: Vec<_> = wanted.collect();
            let values: Vec<_> = got.values.iter().map(|value| value.map(Into::into)).collect();
            assert_eq!(values, wanted, "`{}` {}", got.name, story());
        }
    }
}

/// Prints the program if the compiler's own checks panic.
struct Witness<'a>(&'a Plan);

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{} banks, modulo {}:\n{}",
                self.0.banks(),
                self.0.base(),
                self.0.job().source
            );
        }
    }
}

/// The outcome with each private row as its own bank sees it.
fn unpadded(plan: &Plan, padded: Outcome) -> Outcome {
    let mut all = padded.clone();
    for bank in 0..plan.banks() {
        let mut own = padded.clone();
        plan.unpad(&mut own, bank, pad_seed(bank));
        for (all, own) in all.outputs.iter_mut().zip(own.outputs).filter(|(all, _)| all.private) {
            let row = all.values.len() / plan.banks();
            all.values[bank * row..][..row].copy_from_slice(&own.values[bank * row..][..row]);
        }
    }
    all
}
