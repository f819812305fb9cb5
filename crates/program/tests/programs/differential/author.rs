//! Writes random programs. The compiler is asked only which statements it refuses.

use super::case::{Case, Input, Output, pick};
use super::reference::{Axis, Map, SECRET, WRAP, World};
use super::tree::{COMPARISONS, ROUNDINGS, Tree, apply, brackets, decimal, type_of, whole, word};
use crate::harness::rng;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_program::compile;

/// The sizes in bits that one program's numbers have. Each set lies round a limit of some modulus.
const POOLS: [&[u32]; 8] = [
    &[1, 2, 3, 4],
    &[1, 3, 8, 13, 14, 15, 16, 20],
    &[2, 27, 28, 29, 30, 31, 32],
    &[1, 4, 44, 45, 46, 47, 48],
    &[1, 2, 54, 55, 56, 57, 58, 59],
    &[1, 3, 40, 59, 60, 61, 62, 63, 64],
    &[1, 2, 30, 78, 79, 80, 94, 95, 96],
    &[1, 2, 30, 100, 111, 112, 118, 120, 121, 122, 123, 124],
];
/// A statement that takes a program past these is left out, to keep the test quick.
const MAX_MULTIPLICATIONS: u64 = 100_000;
const MAX_PROVED: u64 = 30_000;

pub struct Author {
    pub rng: ChaCha8Rng,
    pub case: Case,
    pool: &'static [u32],
    /// Whether it writes mostly products of shared values, which go into bundles.
    dense: bool,
    /// The values when every bank is absent, which show each name's axes and type.
    blank: World,
    /// The names to draw from: any, those that are 0 or 1, and public ones that are not negative.
    names: Vec<String>,
    conditions: Vec<String>,
    divisors: Vec<String>,
}

impl Author {
    /// The program of this seed. It may have no output. A `keyed` one has a secret axis.
    pub fn write(seed: u64, dense: bool, keyed: bool) -> Self {
        let mut rng = rng(seed);
        let pool =
            if dense { &[1, 1, 2] } else { pick(&mut rng, &POOLS[..if keyed { 4 } else { 8 }]) };
        let names = |names: &[&str]| names.iter().map(|&name| name.into()).collect();
        let mut author = Self {
            rng,
            case: Case::default(),
            pool,
            dense,
            blank: World::default(),
            names: names(&["n", "t", "counted", "p0", "p1"]),
            conditions: names(&["counted"]),
            divisors: names(&["n", "p0", "p0"]),
        };
        author.axes_and_maps();
        keyed.then(|| author.secret_axis());
        ["p0", "p1"].into_iter().for_each(|name| author.param(name));
        (0..author.rng.random_range(1..4)).for_each(|nth| author.input(format!("x{nth}")));
        author.blank = author.case.reference(&vec![None; author.case.banks()]).unwrap();
        for nth in 0..author.rng.random_range(if dense { 10..40 } else { 3..15 }) {
            author.definition(nth);
        }
        let mut last = author.names.clone();
        last.dedup();
        last.iter().rev().take(3).for_each(|name| _ = author.output(name));
        author
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(&mut self.rng, choices)
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    /// A positive number at or beside a power of 2, 10 or 65521, or anywhere below it.
    fn large(&mut self) -> i128 {
        let bits = self.pick(self.pool);
        let power = 1i128 << bits;
        let any = self.rng.random_range(1..=power);
        let ring = 65521i128.pow(bits / 16);
        let choices =
            [power, power - 1, power + 1, any, 10i128.pow(power.ilog10()), ring, ring / 2];
        self.pick(&choices).max(1)
    }

    fn accepts(&self, lines: &str) -> bool {
        compile(self.case.job(lines).into(), self.case.banks()).is_ok_and(|plan| {
            plan.cost().multiplications() < MAX_MULTIPLICATIONS && plan.cost().proved < MAX_PROVED
        })
    }

    fn axes_and_maps(&mut self) {
        let banks = self.pick(&[1, 2, 3, 4, 4, 5, 7]);
        let a = self.pick(&[1, 2, 3, 5, 5, 17, 130]);
        let b = self.pick(&[1, 2, 3]);
        self.case.world.axes = vec![("bank", banks), ("peer", banks), ("a", a), ("b", b)];
        self.case.lines.push(format!("axis a = {a}  axis b = {b}"));
        for (name, from, to, percent) in
            [("m", "a", "b", 100), ("k", "bank", "b", 30), ("o", "a", "a", 20)]
        {
            if self.chance(percent) {
                let [sources, ends] = [from, to].map(|axis| self.case.world.len(axis));
                let targets = (0..sources).map(|_| self.rng.random_range(0..ends as u32)).collect();
                self.case.world.maps.insert(name, Map { from, to, targets });
                self.case.lines.push(format!("map {name}: {from} -> {to}"));
            }
        }
    }

    fn secret_axis(&mut self) {
        let (rows, most) = (self.pick(&[1, 2, 3, 5, 8]), self.large());
        self.case.world.axes.push((SECRET, rows));
        self.case
            .lines
            .push(format!("axis s secret {rows}  input y[s]: integer in -{most} .. {most}"));
        let (name, axes) = ("y".into(), vec![SECRET]);
        self.case.inputs.push(Input {
            name,
            axes,
            scale: 0,
            wraps: false,
            low: -most,
            high: most,
            gross: None,
        });
        self.names.extend(vec!["y".into(); 12]);
    }

    fn param(&mut self, name: &str) {
        let axes = self.pick::<&[Axis]>(&[&[], &["a"], &["b"], &["bank"], &["a", "b"]]).to_vec();
        let scale = self.pick(&[0, 0, 1, 2]);
        let high = self.large();
        let low = if name == "p0" { self.pick(&[0, 1]) } else { -high };
        let values = (0..self.case.world.size(&axes)).map(|_| {
            let any = self.rng.random_range(low..=high);
            self.pick(&[low, high, high.min(2), any])
        });
        let values = values.collect();
        self.case.param(name, axes, scale, values);
    }

    fn input(&mut self, name: String) {
        let axes =
            self.pick::<&[Axis]>(&[&[], &["a"], &["a"], &["b"], &["peer"], &["b", "a"]]).to_vec();
        let scale = self.pick(&[0, 0, 0, 1, 2]);
        let m = self.large();
        let gross = self.large();
        let above = m + self.pick(&[1, 7, m]);
        let (low, high) =
            self.pick(&[(0, m), (-m, m), (-m, 0), (-m - 1, m), (m, above), (-m - 3, -m), (-1, m)]);
        let each = |low, high| format!("in {} .. {}", decimal(low, scale), decimal(high, scale));
        let total = format!("gross {}", decimal(gross, scale));
        let plain = Input { name, axes, scale, wraps: false, low, high, gross: None };
        let (bounds, input) = match self.rng.random_range(0..20) {
            0 => (String::new(), Input { scale: 0, wraps: true, low: 0, high: WRAP - 1, ..plain }),
            1..7 => (total, Input { low: -gross, high: gross, gross: Some(gross), ..plain }),
            7..10 => {
                let low = low.min(0);
                let high = high.max(0);
                (
                    format!("{} {total}", each(low, high)),
                    Input { low, high, gross: Some(gross), ..plain },
                )
            }
            _ => (each(low, high), plain),
        };
        let kind = type_of(input.scale, input.wraps);
        let line = format!("input {}{}: {kind} {bounds}", input.name, brackets(&input.axes));
        let small = self.case.world.size(&input.axes) * self.case.banks() < 1500;
        if small && self.accepts(&format!("{line} output z: integer = 1")) {
            self.case.lines.push(line);
            self.names.extend(vec![input.name.clone(); 4]);
            self.case.inputs.push(input);
        }
    }

    /// Adds a `let`, and perhaps a loop that changes it, unless it has no meaning or is refused.
    fn definition(&mut self, nth: usize) -> Option<()> {
        let name = format!("v{nth}");
        let depth = self.pick(&[1, 1, 2]);
        let tree = if self.dense { self.shared_product(nth) } else { self.expression(depth) };
        let mut line = format!("let {name} = {tree}");
        let mut steps = vec![tree];
        if self.chance(15) {
            let me = || word(&name);
            let other = self.expression(1);
            let leaf = self.leaf();
            let body = self.pick(&[
                apply("*", [me(), other.clone()]),
                apply("+", [apply("*", [me(), other.clone()]), leaf]),
                apply("max", [me(), other.clone()]),
                apply("divide", [me(), whole(3), whole(0), word("half_even")]),
                apply("-", [other, me()]),
            ]);
            let turns = self.rng.random_range(0..5);
            line += &format!(" repeat {turns} {{ let w = {body} {name} = w }}");
            steps.extend(vec![body; turns]);
        }
        let mut world = self.blank.clone();
        for step in &steps {
            let value = world.evaluate(step)?;
            world.values.insert(name.clone(), value);
        }
        let value = &world.values[&name];
        let mut axes = value.axes.clone();
        let private = if axes.contains(&SECRET) { "private" } else { "" };
        axes.sort_by_key(|&axis| !private.is_empty() && axis != "bank");
        let axes = brackets(&axes);
        let kind = type_of(value.scale, value.wraps);
        self.accepts(&format!("{line} {private} output z{axes}: {kind} = {name} + 0"))
            .then_some(())?;
        if steps.len() == 1 && steps[0].is_condition() {
            self.conditions.extend(vec![name.clone(); 2]);
        }
        self.blank = world;
        self.case.lines.push(line);
        self.case.steps.extend(steps.into_iter().map(|step| (name.clone(), step)));
        self.names.extend(vec![name.clone(); 3]);
        self.chance(45).then(|| self.output(&name))?
    }

    fn output(&mut self, name: &str) -> Option<()> {
        let value = self.blank.values[name].clone();
        let mut axes = value.axes;
        axes.shuffle(&mut self.rng);
        let private = axes.contains(&SECRET) || (axes.contains(&"bank") && self.chance(35));
        axes.sort_by_key(|&axis| private && axis != "bank");
        let scale = value.scale + u32::from(!value.wraps && self.chance(25));
        let when = (!private && self.chance(25)).then(|| self.condition(1));
        when.iter().try_for_each(|when| self.blank.evaluate(when).map(drop))?;
        // A name that is revealed whole becomes public.
        let bare = self.chance(25);
        let tree = if bare { word(name) } else { apply("+", [word(name), whole(0)]) };
        let output = Output { axes, scale, value: tree, when, private };
        let line = output.line(self.case.outputs.len(), value.wraps);
        self.accepts(&line).then_some(())?;
        if bare && !private && output.when.is_none() {
            self.divisors.extend(vec![name.to_string(); 2]);
        }
        self.case.lines.push(line);
        self.case.outputs.push(output);
        Some(())
    }

    fn shared_product(&mut self, nth: usize) -> Tree {
        if let Some(input) = self.case.inputs.get(nth) {
            return apply("sum", [word(&input.name), word("bank")]);
        }
        let mut shared = self.names.clone();
        shared.retain(|name| name.starts_with('v') || name == "n");
        let [a, b, c] = [(); 3].map(|()| word(&self.pick(&shared)));
        match self.rng.random_range(0..7) {
            0 | 1 => apply("*", [a, b]),
            2 => apply("+", [apply("*", [a, b]), c]),
            3 => apply("select", [self.condition(0), a, b]),
            4 => apply("<", [a, b]),
            5 => apply("min", [a, b]),
            _ => self.expression(1),
        }
    }

    fn any_axis(&mut self) -> Tree {
        word(self.pick(&["bank", "peer", "a", "b"]))
    }

    fn any_map(&mut self) -> Tree {
        word(self.pick(&Vec::from_iter(self.case.world.maps.keys().copied())))
    }

    fn leaf(&mut self) -> Tree {
        match self.rng.random_range(0..100) {
            0..18 => {
                let choices = [0, 1, -1, 2, 3, 5, self.large(), -self.large()];
                Tree::Number(self.pick(&choices), self.pick(&[0, 0, 0, 1]))
            }
            18..22 => apply("index", [self.any_axis()]),
            _ => word(&pick(&mut self.rng, &self.names)),
        }
    }

    fn condition(&mut self, depth: u32) -> Tree {
        match if depth == 0 { 0 } else { self.rng.random_range(0..100) } {
            0..20 => word(&pick(&mut self.rng, &self.conditions)),
            20..30 => {
                apply(self.pick(&["and", "or"]), [self.condition(depth), self.condition(depth - 1)])
            }
            30..35 => apply("not", [self.condition(depth)]),
            _ => {
                let left = self.expression(depth - 1);
                let left = if self.chance(20) { apply("abs", [left]) } else { left };
                apply(self.pick(&COMPARISONS), [left, self.expression(depth - 1)])
            }
        }
    }

    fn divisor(&mut self) -> Tree {
        let name = word(&pick(&mut self.rng, &self.divisors));
        let large = self.large();
        let number = Tree::Number(self.pick(&[0, 1, 2, 4, 3, 10, large]), self.pick(&[0, 0, 1]));
        let count = apply("sum", [word("counted")]);
        let index = apply("index", [word("b")]);
        self.pick(&[apply("abs", [name.clone()]), name, count, index, number])
    }

    /// An expression that is shallower than `depth`.
    fn operand(&mut self, depth: u32) -> Tree {
        let depth = self.rng.random_range(0..depth);
        self.expression(depth)
    }

    fn expression(&mut self, depth: u32) -> Tree {
        if depth == 0 {
            return self.leaf();
        }
        let a = self.operand(depth);
        let axes = self.blank.evaluate(&a).map(|array| array.axes).filter(|axes| !axes.is_empty());
        let axis = word(self.pick(&axes.unwrap_or(vec!["bank"])));
        if self.case.rows().is_some() && self.chance(30) {
            return apply("matched", [a, word(SECRET)]);
        }
        match self.rng.random_range(0..40) {
            0..7 => {
                apply(self.pick(&["+", "-", "*", "*", "*", "min", "max"]), [a, self.operand(depth)])
            }
            7..11 => apply(self.pick(&["-", "abs", "abs", "swap"]), [a]),
            11..13 => apply(self.pick(&["min", "max"]), [a, axis]),
            13..16 => self.condition(depth),
            16 => apply("select", [self.condition(depth - 1), a, self.operand(depth)]),
            17..20 => {
                let places = self.pick(&[0, 0, 1, 2]);
                let rounding = self.pick(&ROUNDINGS);
                apply("divide", [a, self.divisor(), whole(places), word(rounding)])
            }
            20 => apply("spread", [a, self.any_axis()]),
            26 => apply("significant", [a, whole(self.pick(&[1, 2, 2, 3, 9]))]),
            27..30 => apply("[map]", [a, self.any_map()]),
            30 => apply("[at]", [a, axis, whole(self.pick(&[0, 1, 2]))]),
            31..33 => apply(self.pick(&["median", "rank"]), [a, axis]),
            33..35 => {
                let count = apply("sum", [word("counted")]);
                let k = self.pick(&[
                    whole(0),
                    whole(1),
                    whole(2),
                    whole(3),
                    word("n"),
                    word("t"),
                    count,
                ]);
                apply(self.pick(&["nth", "top"]), [a, axis, k])
            }
            35 => apply("sqrt", [a, whole(self.pick(&[0, 0, 1, 3]))]),
            36..38 => apply(
                "divide",
                [a, self.operand(depth), whole(self.pick(&[0, 0, 2])), word(self.pick(&ROUNDINGS))],
            ),
            38..40 => apply("cumsum", [a, axis]),
            21 => apply("dot", [a, self.operand(depth), axis]),
            _ => {
                let map = self.any_map();
                let bank = || word("bank");
                let over = [
                    vec![],
                    vec![axis.clone()],
                    vec![axis],
                    vec![bank()],
                    vec![map],
                    vec![word("m"), bank()],
                ];
                Tree::Apply("sum", [vec![a], self.pick(&over)].concat())
            }
        }
    }
}
