//! Sums of products in which each factor has an axis that the other lacks: products of matrices.

use super::{Axis, BANK, Lowering, Value};
use crate::Error;
use tidewater_algebra::ring::Shape;

impl Lowering<'_> {
    /// The sum of a·b along an axis, if that is best done as a product of matrices.
    pub fn matrix_product(
        &mut self,
        mut pair: [Value; 2],
        axis: Axis,
    ) -> Result<Option<Value>, Error> {
        let [a, b] = &pair;
        let origin = self.product_origin(a, b).summed(axis);
        let row_of = self.sole_author(&pair);
        if row_of.is_none() {
            pair = [self.stacked(a.clone())?, self.stacked(b.clone())?];
        }
        let [a, b] = pair;
        let axes = |own: &Value, other: &Value, common: bool| -> Vec<Axis> {
            let is_wanted = |own: &Axis| *own != axis && other.axes.contains(own) == common;
            own.axes.iter().copied().filter(is_wanted).collect()
        };
        let common = axes(&a, &b, true);
        let rows = axes(&a, &b, false);
        let columns = axes(&b, &a, false);
        if !a.axes.contains(&axis)
            || !b.axes.contains(&axis)
            || rows.is_empty()
            || columns.is_empty()
        {
            return Ok(None);
        }
        let shape = Shape {
            rows: self.len(&rows)?,
            inner: self.axes[axis].len,
            columns: self.len(&columns)?,
        };
        let left = self.arrange(&a, &[&common[..], &rows, &[axis]].concat())?;
        let right = self.arrange(&b, &[&common[..], &[axis], &columns].concat())?;
        let axes = [common, rows, columns].concat();
        let scale = self.checked_scale(a.scale + b.scale)?;
        self.len(&axes)?;
        let Some(node) = self.build.matrix_products([left, right], shape, self.axes[BANK].len)?
        else {
            return Ok(None);
        };
        if scale > 0 {
            self.build.range(node)?;
        }
        Ok(Some(Value { node, axes, row_of, scale, origin }))
    }
}
