//! What a program keeps, and what it reads of earlier nights.

use super::{Axis, AxisInfo, BANK, Binding, Lowering, PEER, Value};
use crate::build::Interval;
use crate::circuit::{Keep, Nights, NodeId, Op, Reading};
use crate::gates::truncate;
use crate::kept::{BOUNDS, Bounds, NIGHT_AXIS, Read, stored_origin};
use crate::limits::{MAX_KEPT_BYTES, MAX_NIGHTS};
use crate::origin::Origin;
use crate::syntax::{KeepStatement, Statement, StatementKind};
use crate::{Error, KeptDeclaration};
use tidewater_algebra::ring::{Extent, MAX_DIGITS, Modulus};

/// In a program that reads, it follows the other built-in axes.
const NIGHT: Axis = PEER + 1;

/// Refuses statements that cannot stand in one program.
pub(super) fn check(statements: &[Statement], base: Modulus) -> Result<(), Error> {
    use StatementKind::*;
    let lines = |is: fn(&StatementKind) -> bool| {
        statements.iter().filter(move |it| is(&it.kind)).map(|it| it.line)
    };
    let refuse = |line: Option<u32>, cause| line.map_or(Ok(()), |at| Err(Error::new(at, cause)));
    let period = lines(|it| matches!(it, KeepFor(_))).next();
    let keep = lines(|it| matches!(it, Keep(_))).next();
    let kept = lines(|it| matches!(it, Kept(_))).next();
    refuse(lines(|it| matches!(it, KeepFor(_))).nth(1), "`keep for` stands once")?;
    refuse(keep.filter(|_| period.is_none()), "say for how long, as in `keep for 7 days`")?;
    refuse(period.filter(|_| keep.is_none()), "the program keeps no array")?;
    let cause = "a program with `field` inputs neither keeps nor reads";
    refuse(keep.or(kept).filter(|_| base == Modulus::F61), cause)?;
    let mut over_nights = lines(|kind| {
        let has = |axes: &[String]| axes.iter().any(|axis| axis == NIGHT_AXIS);
        match kind {
            Param(array) => has(&array.axes),
            Input(input) => has(&input.declaration.array.axes),
            Map(map) => map.from == NIGHT_AXIS || map.to == NIGHT_AXIS,
            Axis(axis) => has(axis.like.as_slice()),
            _ => false,
        }
    });
    let cause = "no table, input or other axis goes by `night`: weigh nights with index(night)";
    refuse(kept.and(over_nights.next()), cause)
}

impl<'a> Lowering<'a> {
    /// Defines `night` and `was_counted`. Only a program that reads has them, so in any other they are free names.
    pub fn nights(&mut self) -> Result<(), Error> {
        let len = Read::all_of(self.job).len();
        let labels = self.job.axes.get(NIGHT_AXIS).map_or(&[][..], Vec::as_slice);
        if !(1..=MAX_NIGHTS).contains(&len) || labels.len() != len {
            return self.refuse("say which nights this reads, with --read or --read-last");
        }
        let banks = self.axes[BANK].len;
        self.axes.push(AxisInfo { name: NIGHT_AXIS, len, labels });
        self.define(NIGHT_AXIS, Binding::Axis(NIGHT))?;
        let mut read =
            |what, len, high| self.build.node(Op::Read(what), len, Some(Interval { low: 0, high }));
        let present = read(Reading::Present, 1, 1)?;
        let statuses = read(Reading::Statuses, len * banks, 2)?;
        let in_all = read(Reading::CountedInAll, banks, 1)?;
        let in_each = read(Reading::WasCounted, len * banks, 1)?;
        self.build.circuit.nights = Some(Nights { present, statuses, in_each, in_all });
        let origin = Origin { kept: true, ..Origin::default() };
        let value = Value { axes: vec![NIGHT, BANK], origin, ..Value::scalar(in_each, 0) };
        self.define_flags("was_counted", value)
    }

    /// Defines who counted. A bank that did not has only zeros, so those flags tell no banks apart, unless the
    /// program has figures of another session to set them against.
    pub fn define_flags(&mut self, name: &'a str, mut flags: Value) -> Result<(), Error> {
        if self.build.circuit.nights.is_some() && (self.has_inputs || self.axes[NIGHT].len > 1) {
            flags.origin = flags.origin.uneven(BANK);
        }
        self.define_value(name, flags)
    }

    /// The banks whose rows of a value count: those that counted wherever the rows come from. In a query
    /// that has nothing to do with who deals pads, and no bank takes a kept row out by staying away.
    pub fn counted_in(&mut self, value: &Value) -> Result<Value, Error> {
        let (filed, rows) = (self.counted()?, value.origin.along[BANK]);
        let Some(nights) = self.build.circuit.nights.filter(|_| rows.is_kept || !self.has_inputs)
        else {
            return Ok(filed);
        };
        let (node, axes) = match value.axes.contains(&NIGHT) {
            true => (nights.in_each, vec![NIGHT, BANK]),
            false => (nights.in_all, vec![BANK]),
        };
        let origin = Origin { kept: true, ..Origin::default() };
        let mut counted = Value { axes, origin, ..Value::scalar(node, 0) };
        if rows.is_filed {
            let filed = self.arrange(&filed, &counted.axes)?;
            counted.node = self.build.multiply(filed, node)?;
        }
        Ok(counted)
    }

    pub fn kept(&mut self, kept: &'a KeptDeclaration) -> Result<(), Error> {
        let axes = self.axes_named(&kept.array.axes)?;
        let (len, nights) = (self.len(&axes)?, self.axes[NIGHT].len);
        if nights > 1 && !axes.contains(&NIGHT) {
            return self
                .refuse(format!("the job reads {nights} nights, so this needs the axis `night`"));
        }
        let number = self.arrays_read;
        self.arrays_read += 1;
        let all: &[Bounds] = self.job.params.get(BOUNDS).map_or(&[], |all| all.as_chunks().0);
        let unfit = || self.build.error("the job does not describe this array in each night");
        // Nights with the same digits are read together, and widened together if need be.
        let mut ranges = std::collections::BTreeMap::new();
        for &[low, high, digits, _] in all.chunks_exact(nights).nth(number).ok_or_else(unfit)? {
            let range = Interval::new(low, high).map_err(|_| unfit())?.with_zero();
            let digits = usize::try_from(digits).map_err(|_| unfit())?;
            if digits > 0 {
                let hull: &mut Interval = ranges.entry(digits).or_insert(range);
                *hull = hull.hull(range);
                if !(truncate::digits(self.build.base, *hull)..=MAX_DIGITS).contains(&digits) {
                    return Err(unfit());
                }
            }
        }
        let banks = self.axes[BANK].len;
        let own_axes = axes.iter().copied().filter(|axis| *axis != NIGHT);
        let origin = match stored_origin(self.job, number) {
            Some(bits) => Origin::from_bits(bits, banks, own_axes),
            None => Origin::of_missing(banks, axes.contains(&BANK)),
        };
        if ranges.is_empty() {
            // Nothing is computed from a missing night, so any range would do.
            ranges.insert(MAX_DIGITS, Interval::BIT);
        }
        let mut node = self.build.constant(0)?;
        let mut hull = Interval { low: 0, high: 0 };
        for (digits, range) in ranges {
            let read = Op::Read(Reading::Array { number, digits });
            let shares = self.build.node(read, len, Some(range))?;
            let widened = self.build.widened(shares)?;
            hull = hull.hull(range);
            // Each entry is zero in all but one of the terms.
            node = self.build.add(widened, node)?;
            self.build.narrow(node, hull);
        }
        // As with an input, nothing but their own figures tells single banks' rows apart.
        let is_own = |axis: usize| origin.along.get(axis).is_some_and(|it| !it.own.is_empty());
        let others = axes.iter().filter(|&&axis| !is_own(axis));
        let origin = others.fold(origin, |origin, &axis| origin.uneven(axis));
        let mut origin = Origin { kept: true, ..origin };
        for (axis, rows) in origin.along.iter_mut().enumerate() {
            (rows.is_filed, rows.is_kept) = (false, axes.contains(&axis));
        }
        let value = Value { axes, origin, ..Value::scalar(node, kept.array.scale) };
        self.define_value(kept.alias.as_ref().unwrap_or(&kept.array.name), value)
    }

    pub fn keep(&mut self, keep: &'a KeepStatement) -> Result<(), Error> {
        let KeepStatement { array, value, room } = keep;
        if !self.kept_names.insert(&array.name) {
            return self.refuse(format!("`{}` is kept already", array.name));
        }
        if array.axes.iter().any(|axis| axis == NIGHT_AXIS) {
            return self.refuse("a kept array has no axis `night`: its readers give it one");
        }
        let value = self.shaped(array, false, value)?;
        if value.origin.kept {
            return self.refuse("this depends on a kept night, and would outlast it");
        }
        let range = self.build.range(value.node)?;
        let size = range.magnitude();
        let roomy = Interval { low: -size, high: size }.times(Interval { low: *room, high: *room });
        let digits = truncate::digits(self.build.base, self.build.fit(roomy)?);
        if digits > MAX_DIGITS {
            return self.refuse(format!("a share has at most {MAX_DIGITS} digits"));
        }
        if self.build.is_secret(value.node) {
            self.build.require(value.node, digits)?;
        }
        let (modulus, len) = (self.build.base.with_digits(digits), self.build.len(value.node));
        let (extent, line) = (Extent { modulus, len }, self.build.line);
        let keeps = &mut self.build.circuit.keeps;
        keeps.push(Keep { node: value.node, extent, range, origin: value.origin, line });
        if keeps.iter().map(|keep| keep.extent.bytes()).sum::<usize>() > MAX_KEPT_BYTES {
            return self.refuse(format!("a session keeps at most {} MiB", MAX_KEPT_BYTES >> 20));
        }
        Ok(())
    }

    /// The same value, with a node that a missing night blanks. Ranges alone may have decided all that the
    /// source reads of the nights, and those of a missing one are made up.
    pub fn tied(&mut self, value: Value) -> Result<Value, Error> {
        let circuit = &self.build.circuit;
        match circuit.nights {
            Some(nights) if value.origin.kept && !circuit.from_nights.contains(&value.node) => {
                Ok(Value { node: self.build.multiply(nights.present, value.node)?, ..value })
            }
            _ => Ok(value),
        }
    }

    /// Where an output is shown, given where it would be if no night could be missing.
    pub fn shown(&mut self, value: NodeId, shown: Option<NodeId>) -> Result<Option<NodeId>, Error> {
        let circuit = &self.build.circuit;
        let Some(nights) = circuit.nights.filter(|_| circuit.from_nights.contains(&value)) else {
            return Ok(shown);
        };
        match shown {
            Some(shown) => self.build.multiply(nights.present, shown).map(Some),
            None => self.build.expand(nights.present, self.build.len(value)).map(Some),
        }
    }
}
