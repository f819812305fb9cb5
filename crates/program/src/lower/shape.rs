//! Lines up axes and decimal places, and sums along axes.

use super::{Axis, BANK, Binding, Lowering, Map, Value};
use crate::build::Resize;
use crate::circuit::{Author, Class, Mapping, NodeId};
use crate::limits::MAX_SCALE;
use crate::origin::Origin;
use crate::{Error, FILER_AXIS};

/// The [`spread`](Origin::spread) of a value that is made from these, entry by entry.
pub(super) fn spread_of(values: &[Value]) -> u64 {
    let axes = |value: &Value| value.axes.iter().fold(0, |all, &axis| all | Origin::bit(axis));
    let all = values.iter().fold(0, |all, value| all | axes(value));
    let own = values.iter().filter(|value| value.origin.is_own());
    let varied = own.map(|value| axes(value) & !value.origin.spread).reduce(|a, b| a | b);
    varied.map_or(0, |varied| all & !varied)
}

impl Lowering<'_> {
    /// The axis of the register, once that is declared.
    fn filer_axis(&self) -> Option<Axis> {
        self.axes.iter().position(|axis| self.has_filers && axis.name == FILER_AXIS)
    }

    /// A value's axes, with `bank` or `filer` even where that is implied.
    pub fn all_axes(&self, value: &Value) -> Vec<Axis> {
        let implied = value.row_of.and_then(|author| match author {
            Author::Bank => Some(BANK),
            Author::Filer => self.filer_axis(),
        });
        implied.into_iter().chain(value.axes.iter().copied()).collect()
    }

    pub fn axis_named(&self, name: &str) -> Result<Axis, Error> {
        match self.names.get(name) {
            Some(&Binding::Axis(axis)) => Ok(axis),
            _ => self.refuse(format!("`{name}` is not an axis")),
        }
    }

    pub fn axes_named(&self, names: &[String]) -> Result<Vec<Axis>, Error> {
        let mut axes = Vec::new();
        for name in names {
            axes.push(self.axis_named(name)?);
            self.check_distinct(&axes)?;
        }
        Ok(axes)
    }

    pub fn check_distinct(&self, axes: &[Axis]) -> Result<(), Error> {
        match axes.iter().find(|axis| axes.iter().filter(|other| other == axis).count() > 1) {
            Some(&axis) => {
                self.refuse(format!("an array would have axis `{}` twice", self.axes[axis].name))
            }
            None => self.len(axes).map(drop),
        }
    }

    /// The number of entries along these axes.
    pub fn len(&self, axes: &[Axis]) -> Result<usize, Error> {
        if axes.len() > crate::limits::MAX_AXES {
            return self.refuse(format!("an array has at most {} axes", crate::limits::MAX_AXES));
        }
        if self.filer_axis().is_some_and(|filer| axes.contains(&filer)) {
            return self
                .refuse("no array has the axis `filer`: only sum(value, filer) may name it");
        }
        self.build.size(axes.iter().map(|&axis| self.axes[axis].len))
    }

    /// The same value as one array over all banks.
    pub fn stacked(&mut self, value: Value) -> Result<Value, Error> {
        match value.row_of {
            None => return Ok(value),
            Some(Author::Filer) => return Err(self.build.unpooled()),
            Some(Author::Bank) => {}
        }
        let node = self.build.stack(value.node, self.axes[BANK].len)?;
        Ok(Value { node, axes: self.all_axes(&value), row_of: None, ..value })
    }

    /// A value for an operation that moves entries along these axes. If `bank` is among them, it is stacked.
    pub fn across(&mut self, value: Value, axes: &[Axis]) -> Result<Value, Error> {
        if !axes.contains(&BANK) {
            return Ok(value);
        }
        self.keep_banks_apart(&value)?;
        self.stacked(value)
    }

    /// A value's entries along `axes`, which include all of its own. It repeats along the others.
    pub fn arrange(&mut self, value: &Value, axes: &[Axis]) -> Result<NodeId, Error> {
        self.len(axes)?;
        if value.axes == axes {
            return Ok(value.node);
        }
        let mut dimensions = Vec::new();
        for axis in axes {
            // An axis's stride is the entries of the axes inside it. One that the value lacks has
            // the stride 0.
            let inside =
                value.axes.iter().position(|own| own == axis).map(|at| &value.axes[at + 1..]);
            dimensions
                .push((self.axes[*axis].len, inside.map_or(Ok(0), |inside| self.len(inside))?));
        }
        self.build.view(value.node, 0, dimensions)
    }

    /// Who could work out a function of these alone: each bank, each filer, or nobody.
    pub fn sole_author(&self, values: &[Value]) -> Option<Author> {
        let author = values.iter().find_map(|value| value.row_of)?;
        let knows = |value: &Value| {
            value.row_of == Some(author)
                || (value.row_of.is_none()
                    && self.build.class(value.node) == Class::Static
                    && !value.axes.contains(&BANK))
        };
        values.iter().all(knows).then_some(author)
    }

    /// Gives operands the same axes, except that single numbers stay single. The result stays one
    /// author's row if that author could work it out alone.
    pub fn align<const N: usize>(&mut self, mut values: [Value; N]) -> Result<[Value; N], Error> {
        let row_of = self.sole_author(&values);
        let spread = spread_of(&values);
        let mut axes = Vec::new();
        for value in &mut values {
            if row_of.is_none() {
                *value = self.stacked(value.clone())?;
            }
            let new: Vec<Axis> =
                value.axes.iter().copied().filter(|axis| !axes.contains(axis)).collect();
            axes.extend(new);
        }
        for value in &mut values {
            let node = if value.axes.is_empty() { value.node } else { self.arrange(value, &axes)? };
            let origin = Origin { spread, ..value.origin };
            *value = Value { node, axes: axes.clone(), row_of, origin, ..*value };
        }
        Ok(values)
    }

    pub fn checked_scale(&self, scale: u32) -> Result<u32, Error> {
        if scale > MAX_SCALE {
            return self.refuse(format!("this has more than {MAX_SCALE} decimal places"));
        }
        Ok(scale)
    }

    /// The same number with at least this many decimal places.
    pub fn rescale(&mut self, value: &Value, scale: u32) -> Result<Value, Error> {
        if self.checked_scale(scale)? <= value.scale {
            return Ok(value.clone());
        }
        self.build.range(value.node)?;
        let node = self.build.times(value.node, 10i128.pow(scale - value.scale))?;
        Ok(value.with(node, scale))
    }

    /// Gives two operands the same decimal places.
    pub fn level(&mut self, [a, b]: [Value; 2]) -> Result<[Value; 2], Error> {
        Ok([self.rescale(&a, b.scale)?, self.rescale(&b, a.scale)?])
    }

    /// Where an axis is in a value, and how many entries each of its positions spans.
    pub fn locate(&self, value: &Value, axis: Axis) -> Result<(usize, usize), Error> {
        self.len(&[axis])?;
        let Some(at) = value.axes.iter().position(|&own| own == axis) else {
            return self.refuse(format!("this value has no axis `{}`", self.axes[axis].name));
        };
        Ok((at, self.len(&value.axes[at + 1..])?))
    }

    pub fn sum_along(&mut self, mut value: Value, axis: Axis) -> Result<Value, Error> {
        value.origin = value.origin.summed(axis);
        if axis == BANK && value.row_of == Some(Author::Bank) {
            let node = self.build.total(value.node, self.axes[BANK].len)?;
            return Ok(Value { node, row_of: None, ..value });
        }
        if Some(axis) == self.filer_axis() {
            if value.row_of != Some(Author::Filer) {
                return self.refuse("this value comes from no input of the filers'");
            }
            let node = self.build.pool(value.node, self.axes[axis].len)?;
            let origin = Origin { filers: true, ..value.origin };
            return Ok(Value { node, row_of: None, origin, ..value });
        }
        let (at, inner) = self.locate(&value, axis)?;
        let resize = Resize { from: self.axes[axis].len, to: 1, inner };
        value.node = self.build.scatter(value.node, None, resize)?;
        value.axes.remove(at);
        Ok(value)
    }

    /// Sums along the axis, or into the groups of the map, that has this name.
    pub fn sum_over(&mut self, value: Value, name: &str) -> Result<Value, Error> {
        let Some(&Binding::Map(Map { name, from, to, fan_in })) = self.names.get(name) else {
            return self.sum_along(value, self.axis_named(name)?);
        };
        let mut value = self.across(value, &[from, to])?;
        let (at, inner) = self.locate(&value, from)?;
        value.axes[at] = to;
        value.origin = value.origin.mapped(from, to);
        self.check_distinct(&value.axes)?;
        let resize = Resize { from: self.axes[from].len, to: self.axes[to].len, inner };
        value.node =
            self.build.scatter(value.node, Some((Mapping::Named(name.into()), fan_in)), resize)?;
        Ok(value)
    }
}
