//! The functions that depend on the order of entries along an axis. Along `bank`, only the counted
//! banks take part.

use super::{Axis, BANK, Lowering, Value};
use crate::Error;
use crate::build::{Along, Among, Builder, Built, Rounding};
use crate::circuit::NodeId;
use crate::syntax::Expression;

type Choice = fn(&mut Builder, Along, Among, NodeId) -> Built;

impl Lowering<'_> {
    /// The value in a form that has the axis, and what takes part along it.
    fn along(&mut self, value: Value, axis: Axis) -> Result<(Value, Along, Among), Error> {
        let value = self.across(value, &[axis])?;
        let (_, inner) = self.locate(&value, axis)?;
        let len = self.axes[axis].len;
        self.build.range(value.node)?;
        let among = if axis == BANK {
            let counted = self.counted_in(&value)?;
            let flags = self.arrange(&counted, &value.axes)?;
            let count = self.sum_along(counted, BANK)?;
            let others = Vec::from_iter(value.axes.iter().copied().filter(|&own| own != BANK));
            let count =
                if count.axes.is_empty() { count.node } else { self.arrange(&count, &others)? };
            Among { flags, count }
        } else {
            let one = self.build.constant(1)?;
            let flags = self.build.expand(one, self.build.len(value.node))?;
            Among { flags, count: self.build.constant(len as i128)? }
        };
        Ok((value.clone(), Along { node: value.node, len, inner }, among))
    }

    /// A value with this node, and without the axis.
    fn reduced(mut value: Value, axis: Axis, node: NodeId) -> Value {
        value.axes.retain(|&own| own != axis);
        Value { node, origin: value.origin.bent().chosen(axis), ..value }
    }

    pub fn extreme_along(
        &mut self,
        value: Value,
        axis: Axis,
        greatest: bool,
    ) -> Result<Value, Error> {
        let (value, along, among) = self.along(value, axis)?;
        if axis != BANK {
            return Ok(Self::reduced(value, axis, self.build.extreme(along, greatest)?));
        }
        let range = self.build.range(along.node)?;
        // A bank that is not counted gets the worst value there is. If none is counted the result
        // is 0.
        let loser = self.build.constant(if greatest { range.low } else { range.high })?;
        let node = self.build.select(among.flags, along.node, loser)?;
        let extreme = self.build.extreme(Along { node, ..along }, greatest)?;
        let one = self.build.constant(1)?;
        let any = self.build.at_least(among.count, one)?;
        Ok(Self::reduced(value, axis, self.build.multiply(any, extreme)?))
    }

    /// `nth` or `top`. Without a k, it is the place of the median.
    pub fn chosen(
        &mut self,
        value: &Expression,
        axis: &Expression,
        k: Option<&Expression>,
        choice: Choice,
    ) -> Result<Value, Error> {
        let mut value = self.expression(value)?;
        let axis = self.axis_argument(axis)?;
        let k = k.map(|k| self.place(k)).transpose()?;
        // A bank proves things of its own figures before it can know what is opened.
        if k.as_ref().is_some_and(|k| !self.build.is_static(k.node) || k.axes.contains(&BANK)) {
            value = self.stacked(value)?;
        }
        if let Some(k) = &k {
            value = self.repeated_for(value, k)?;
        }
        let (mut value, along, among) = self.along(value, axis)?;
        let k = if let Some(k) = k {
            value.origin = value.origin.plus(k.origin);
            let others: Vec<Axis> = value.axes.iter().copied().filter(|&own| own != axis).collect();
            if !k.axes.iter().all(|axis| others.contains(axis)) {
                return self.refuse("k cannot vary along the axis that is being ordered");
            }
            if k.axes.is_empty() { k.node } else { self.arrange(&k, &others)? }
        } else {
            let two = self.build.constant(2)?;
            self.build.divide([among.count, two], 0, Rounding::Ceiling)?
        };
        Ok(Self::reduced(value, axis, choice(&mut self.build, along, among, k)?))
    }

    /// The value once for each of several ranks: along the axes that only `k` has.
    fn repeated_for(&mut self, value: Value, k: &Value) -> Result<Value, Error> {
        let added = k.axes.iter().filter(|axis| !value.axes.contains(axis));
        let axes: Vec<Axis> = value.axes.iter().chain(added).copied().collect();
        let node = self.arrange(&value, &axes)?;
        Ok(Value { node, axes, ..value })
    }

    fn place(&mut self, expression: &Expression) -> Result<Value, Error> {
        let k = self.expression(expression)?;
        self.build.range(k.node)?;
        if k.scale > 0 || self.build.is_secret(k.node) {
            let cause = "k must be a whole number, and public";
            return Err(self.build.error(cause).within(&expression.span));
        }
        Ok(k)
    }

    pub fn rank(&mut self, value: &Expression, axis: &Expression) -> Result<Value, Error> {
        let value = self.expression(value)?;
        let axis = self.axis_argument(axis)?;
        let (value, along, among) = self.along(value, axis)?;
        let origin = value.origin.plus(value.origin.bent().summed(axis)).bent();
        Ok(Value { node: self.build.rank(along, among)?, scale: 0, origin, ..value })
    }
}
