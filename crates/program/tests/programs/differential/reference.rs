//! What `docs/reference/language.md` says that each expression means, in integers of any size.
//!
//! It shares no code with the compiler, and knows nothing of ranges, circuits or shares.

use super::tree::Tree;
use num_bigint::BigInt;
use num_integer::Integer;
use std::collections::BTreeMap;

/// The modulus of `field` values.
pub const WRAP: i128 = (1 << 61) - 1;
/// Larger arrays and numbers only make the test slow.
const MAX_ENTRIES: usize = 1500;
const MAX_BITS: u64 = 600;

/// The axis that is secret, in a program that has one.
pub const SECRET: Axis = "s";

pub type Axis = &'static str;
/// A position on each of some axes.
pub type Place = BTreeMap<Axis, usize>;

#[derive(Clone)]
pub struct Array {
    pub axes: Vec<Axis>,
    pub scale: u32,
    pub wraps: bool,
    /// Row-major, in units of the last decimal place.
    units: Vec<BigInt>,
}

#[derive(Clone)]
pub struct Map {
    pub from: Axis,
    pub to: Axis,
    pub targets: Vec<u32>,
}

/// Everything that has a name. An expression that has no meaning, or is too large, gives `None`.
#[derive(Clone, Default)]
pub struct World {
    /// In the order of their declaration.
    pub axes: Vec<(Axis, usize)>,
    pub maps: BTreeMap<&'static str, Map>,
    pub values: BTreeMap<String, Array>,
    pub counted: Vec<bool>,
    /// Each bank's key at each position of the secret axis, which is 0 in a blank row.
    pub keys: Vec<Vec<i128>>,
}

pub fn ten_to(power: u32) -> BigInt {
    BigInt::from(10).pow(power)
}

/// The rounded quotient, and 0 for a divisor of 0.
pub fn divided(a: &BigInt, b: &BigInt, rounding: &str) -> BigInt {
    if *b == BigInt::ZERO {
        return BigInt::ZERO;
    }
    let (a, b) = if *b < BigInt::ZERO { (-a, -b) } else { (a.clone(), b.clone()) };
    let (floor, rest) = a.div_mod_floor(&b);
    let twice = &rest * 2;
    let up = match rounding {
        "floor" => false,
        "ceiling" => rest != BigInt::ZERO,
        "half_up" => twice >= b,
        "half_even" => twice > b || (twice == b && floor.is_odd()),
        _ => panic!("no rounding `{rounding}`"),
    };
    floor + u8::from(up)
}

impl World {
    pub fn len(&self, axis: &str) -> usize {
        self.axes.iter().find(|known| known.0 == axis).unwrap().1
    }

    pub fn size(&self, axes: &[Axis]) -> usize {
        axes.iter().map(|axis| self.len(axis)).product()
    }

    /// Every place on these axes, row-major.
    pub fn places(&self, axes: &[Axis]) -> impl Iterator<Item = Place> {
        (0..self.size(axes)).map(move |mut rest| {
            let position = |&axis: &Axis| {
                let at = rest % self.len(axis);
                rest /= self.len(axis);
                (axis, at)
            };
            axes.iter().rev().map(position).collect()
        })
    }

    pub fn offset(&self, axes: &[Axis], place: &Place) -> usize {
        axes.iter().fold(0, |offset, axis| offset * self.len(axis) + place[axis])
    }

    /// An entry, in units of the given decimal place.
    pub fn at(&self, array: &Array, place: &Place, scale: u32) -> BigInt {
        &array.units[self.offset(&array.axes, place)] * ten_to(scale - array.scale)
    }

    pub fn make<T: Into<BigInt>>(
        &self,
        axes: Vec<Axis>,
        scale: u32,
        wraps: bool,
        entry: impl Fn(&Place) -> T,
    ) -> Option<Array> {
        let repeats = (1..axes.len()).any(|at| axes[..at].contains(&axes[at]));
        if repeats || self.size(&axes) > MAX_ENTRIES || scale > 30 {
            return None;
        }
        let wrapped = |units: BigInt| if wraps { units.mod_floor(&WRAP.into()) } else { units };
        let units: Vec<_> = self.places(&axes).map(|place| wrapped(entry(&place).into())).collect();
        let small = units.iter().all(|units| units.bits() <= MAX_BITS);
        small.then_some(Array { axes, scale, wraps, units })
    }

    /// Entry by entry, with operands lined up by their axes and each at the scale that it comes with.
    fn zip<const N: usize, T: Into<BigInt>>(
        &self,
        operands: [(&Array, u32); N],
        scale: u32,
        entry: impl Fn([BigInt; N]) -> T,
    ) -> Option<Array> {
        let has = |axis: &Axis| operands.iter().any(|(array, _)| array.axes.contains(axis));
        let axes = self.axes.iter().map(|axis| axis.0).filter(has).collect();
        let wraps = operands.iter().any(|(array, _)| array.wraps);
        self.make(axes, scale, wraps, |place| {
            entry(operands.map(|(array, scale)| self.at(array, place, scale)))
        })
    }

    fn axis(&self, name: &Tree) -> Option<Axis> {
        self.axes.iter().map(|axis| axis.0).find(|&axis| axis == name.to_string())
    }

    /// The entries on the line through `place` along `axis`, at the positions that `keep` likes.
    fn line(
        &self,
        a: &Array,
        place: &Place,
        axis: Axis,
        keep: impl Fn(usize) -> bool,
    ) -> Vec<BigInt> {
        let mut place = place.clone();
        let entry = |at| {
            place.insert(axis, at);
            self.at(a, &place, a.scale)
        };
        (0..self.len(axis)).filter(|&at| keep(at)).map(entry).collect()
    }

    /// Does away with an axis, by a function of each line along it.
    fn fold(&self, a: &Array, axis: Axis, line: impl Fn(&Place) -> BigInt) -> Option<Array> {
        let rest: Vec<Axis> = a.axes.iter().copied().filter(|&own| own != axis).collect();
        (rest.len() < a.axes.len()).then(|| self.make(rest, a.scale, a.wraps, line))?
    }

    fn takes_part(&self, axis: Axis, position: usize) -> bool {
        axis != "bank" || self.counted[position]
    }

    /// Like `fold`, for a function of the sorted entries that take part.
    fn order(
        &self,
        a: &Array,
        axis: Axis,
        pick: impl Fn(Vec<BigInt>) -> Option<BigInt>,
    ) -> Option<Array> {
        self.fold(a, axis, |place| {
            let mut line = self.line(a, place, axis, |at| self.takes_part(axis, at));
            line.sort();
            pick(line).unwrap_or_default()
        })
    }

    fn sum(&self, a: Array, over: &str) -> Option<Array> {
        let Some(Map { from, to, targets }) = self.maps.get(over) else {
            let axis = self.axis(&Tree::Word(over.into()))?;
            return self.fold(&a, axis, |place| self.line(&a, place, axis, |_| true).iter().sum());
        };
        a.axes.contains(from).then_some(())?;
        let axes = a.axes.iter().map(|axis| if axis == from { *to } else { axis }).collect();
        self.make(axes, a.scale, a.wraps, |place| {
            self.line(&a, place, from, |at| targets[at] as usize == place[to])
                .iter()
                .sum::<BigInt>()
        })
    }

    fn look_up(&self, a: &Array, Map { from, to, targets }: &Map) -> Option<Array> {
        a.axes.contains(to).then_some(())?;
        let axes = a.axes.iter().map(|axis| if axis == to { *from } else { axis }).collect();
        self.make(axes, a.scale, a.wraps, |place| {
            let mut target = place.clone();
            target.insert(to, targets[place[from]] as usize);
            self.at(a, &target, a.scale)
        })
    }

    fn matched(&self, a: &Array) -> Option<Array> {
        let axes = vec!["bank", SECRET];
        a.axes.iter().all(|axis| axes.contains(axis)).then_some(())?;
        let key = |place: &Place| self.keys[place["bank"]][place[SECRET]];
        let mut totals = BTreeMap::<i128, BigInt>::new();
        for place in self.places(&axes).filter(|place| key(place) != 0) {
            *totals.entry(key(&place)).or_default() += self.at(a, &place, a.scale);
        }
        self.make(axes, a.scale, a.wraps, |place| {
            totals.get(&key(place)).cloned().unwrap_or_default()
        })
    }

    fn spread(&self, a: &Array, onto: Axis) -> Option<Array> {
        let order: Vec<Axis> =
            self.axes.iter().map(|axis| axis.0).filter(|axis| a.axes.contains(axis)).collect();
        let flat: Vec<BigInt> =
            self.places(&order).map(|place| self.at(a, &place, a.scale)).collect();
        self.make(vec![onto], a.scale, a.wraps, |place| {
            flat.iter().skip(place[onto]).step_by(self.len(onto)).sum::<BigInt>()
        })
    }

    pub fn evaluate(&self, tree: &Tree) -> Option<Array> {
        let (name, operands) = match tree {
            Tree::Number(units, scale) => return self.make(vec![], *scale, false, |_| *units),
            Tree::Word(name) => return self.values.get(name).cloned(),
            Tree::Apply(name, operands) => (*name, &operands[..]),
        };
        if name == "index" {
            let axis = self.axis(&operands[0])?;
            return self.make(vec![axis], 0, false, |place| place[axis]);
        }
        let a = self.evaluate(&operands[0])?;
        match (name, &operands[1..]) {
            ("sum", []) => a.axes.clone().into_iter().try_fold(a, |a, axis| self.sum(a, axis)),
            ("sum", over) => over.iter().try_fold(a, |a, over| self.sum(a, &over.to_string())),
            ("dot", [b, over]) => {
                self.sum(self.binary("*", &a, &self.evaluate(b)?)?, &over.to_string())
            }
            ("select", [yes, no]) => {
                let yes = self.evaluate(yes)?;
                let no = self.evaluate(no)?;
                let scale = yes.scale.max(no.scale);
                self.zip([(&a, a.scale), (&yes, scale), (&no, scale)], scale, |[c, yes, no]| {
                    if c == BigInt::ZERO { no } else { yes }
                })
            }
            ("divide", [b, Tree::Number(places, 0), Tree::Word(rounding)]) => {
                let b = self.evaluate(b)?;
                let places = *places as u32;
                let scale = a.scale.max(b.scale);
                self.zip([(&a, scale + places), (&b, scale)], places, |[a, b]| {
                    divided(&a, &b, rounding)
                })
            }
            ("significant", [Tree::Number(digits, 0)]) => {
                self.zip([(&a, a.scale)], a.scale, |[a]| {
                    let unit =
                        ten_to((a.magnitude().to_string().len() as i128 - digits).max(0) as u32);
                    a / &unit * unit
                })
            }
            ("sqrt", [Tree::Number(places, 0)]) => {
                let places = *places as u32;
                let scale = a.scale.max(2 * places);
                self.zip([(&a, scale)], places, |[a]| {
                    (a / ten_to(scale - 2 * places)).max(BigInt::ZERO).sqrt()
                })
            }
            ("nth" | "top", [axis, k]) => {
                let k = usize::try_from(self.evaluate(k)?.units.first()?).unwrap_or(0);
                self.order(&a, self.axis(axis)?, |line| match name {
                    "nth" => line.get(k.checked_sub(1)?).cloned(),
                    _ => Some(line.iter().rev().take(k).sum()),
                })
            }
            ("[map]", [Tree::Word(map)]) => self.look_up(&a, &self.maps[&**map]),
            ("[at]", [axis, Tree::Number(at, 0)]) => {
                let axis = self.axis(axis)?;
                let at = *at as usize;
                self.fold(&a, axis, |place| {
                    self.line(&a, place, axis, |own| own == at).iter().sum()
                })
            }
            (_, []) => self.unary(name, a),
            (_, [b]) => match self.axis(b) {
                Some(axis) => self.along(name, &a, axis),
                None => self.binary(name, &a, &self.evaluate(b)?),
            },
            _ => panic!("the reference has no {tree}"),
        }
    }

    fn unary(&self, name: &str, mut a: Array) -> Option<Array> {
        let operand = [(&a, a.scale)];
        match name {
            "-" => self.zip(operand, a.scale, |[a]| -a),
            "not" => self.zip(operand, 0, |[a]| a == BigInt::ZERO),
            "abs" => self.zip(operand, a.scale, |[a]| a.into_parts().1),
            "swap" => {
                for axis in &mut a.axes {
                    *axis = match *axis {
                        "bank" => "peer",
                        "peer" => "bank",
                        other => other,
                    };
                }
                Some(a)
            }
            _ => panic!("the reference has no `{name}`"),
        }
    }

    fn along(&self, name: &str, a: &Array, axis: Axis) -> Option<Array> {
        match name {
            "min" => self.order(a, axis, |line| line.into_iter().next()),
            "max" => self.order(a, axis, |line| line.into_iter().next_back()),
            "median" => {
                self.order(a, axis, |line| line.get(line.len().checked_sub(1)? / 2).cloned())
            }
            "rank" if !a.axes.contains(&axis) => None,
            "rank" => self.make(a.axes.clone(), 0, false, |place| {
                let line = self.line(a, place, axis, |at| self.takes_part(axis, at));
                line.into_iter().filter(|other| *other < self.at(a, place, a.scale)).count()
            }),
            "cumsum" if !a.axes.contains(&axis) => None,
            "cumsum" => self.make(a.axes.clone(), a.scale, a.wraps, |place| {
                self.line(a, place, axis, |at| at <= place[axis]).iter().sum::<BigInt>()
            }),
            "matched" => self.matched(a),
            "spread" => self.spread(a, axis),
            _ => panic!("the reference has no `{name}` along an axis"),
        }
    }

    fn binary(&self, name: &str, a: &Array, b: &Array) -> Option<Array> {
        let scale = a.scale.max(b.scale);
        let level = [(a, scale), (b, scale)];
        match name {
            "*" => self.zip([(a, a.scale), (b, b.scale)], a.scale + b.scale, |[a, b]| a * b),
            "+" => self.zip(level, scale, |[a, b]| a + b),
            "-" => self.zip(level, scale, |[a, b]| a - b),
            "min" => self.zip(level, scale, |[a, b]| a.min(b)),
            "max" => self.zip(level, scale, |[a, b]| a.max(b)),
            _ => self.zip(level, 0, |[a, b]| match name {
                "<" => a < b,
                "<=" => a <= b,
                ">" => a > b,
                ">=" => a >= b,
                "==" => a == b,
                "!=" => a != b,
                "and" => a != BigInt::ZERO && b != BigInt::ZERO,
                "or" => a != BigInt::ZERO || b != BigInt::ZERO,
                _ => panic!("the reference has no `{name}`"),
            }),
        }
    }
}
