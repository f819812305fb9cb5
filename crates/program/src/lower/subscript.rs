//! Picks a position on an axis, looks up through a map, and renames an axis.

use super::scope::{Binding, Map};
use super::{Axis, AxisInfo, Lowering, PEER, Value};
use crate::Error;
use crate::build::Resize;
use crate::circuit::Mapping;
use crate::syntax::{Position, Subscript};

impl Lowering<'_> {
    pub fn subscript(&mut self, value: Value, subscript: &Subscript) -> Result<Value, Error> {
        match subscript {
            Subscript::Label(label) => {
                let axis = self.axis_with_label(&value, label)?;
                self.pick(value, axis, self.position_of(axis, label)?)
            }
            Subscript::At(axis, position) => {
                let axis = self.axis_named(axis)?;
                let position = match position {
                    Position::Label(label) => self.position_of(axis, label)?,
                    Position::Number(number) => {
                        self.whole_number(number, "a position", 0..self.axes[axis].len)?
                    }
                };
                self.pick(value, axis, position)
            }
            Subscript::Map(name) => match self.names.get(name) {
                Some(&Binding::Map(map)) => self.look_up(value, map),
                _ => self.refuse(format!(
                    "`{name}` is not a map: write [map], [\"label\"] or [axis = position]"
                )),
            },
        }
    }

    fn position_of(&self, axis: Axis, label: &str) -> Result<usize, Error> {
        let name = self.axes[axis].name;
        let labels = self.axes[axis].labels;
        if labels.is_empty() {
            return self.refuse(format!(
                "axis `{name}` has no labels here: write [{name} = 0] for its first position"
            ));
        }
        let position = labels.iter().position(|own| own == label);
        self.build.exert(position.unwrap_or(labels.len()))?;
        position.map_or_else(|| self.refuse(format!("axis `{name}` has no label {label:?}")), Ok)
    }

    /// The value's only axis that has labels, or else its only one with this label.
    fn axis_with_label(&self, value: &Value, label: &str) -> Result<Axis, Error> {
        let mut axes = value.axes.clone();
        axes.retain(|&axis| !self.axes[axis].labels.is_empty());
        if axes.len() > 1 {
            self.build.exert(axes.iter().map(|&axis| self.axes[axis].labels.len()).sum())?;
            axes.retain(|&axis| self.axes[axis].labels.iter().any(|own| own == label));
        }
        match axes[..] {
            [axis] => Ok(axis),
            [] => self.refuse(format!("no axis of this value has the label {label:?}")),
            [axis, ..] => self.refuse(format!(
                "several axes have this label: write [{} = {label:?}]",
                self.axes[axis].name
            )),
        }
    }

    fn pick(&mut self, value: Value, axis: Axis, position: usize) -> Result<Value, Error> {
        self.require_positions(axis)?;
        let mut value = self.across(value, &[axis])?;
        let (at, inner) = self.locate(&value, axis)?;
        let span = self.axes[axis].len * inner;
        let dimensions = vec![(self.build.len(value.node) / span, span), (inner, 1)];
        value.node = self.build.view(value.node, position * inner, dimensions)?;
        value.axes.remove(at);
        value.origin = value.origin.at(axis, position);
        Ok(value)
    }

    /// For each position on the map's source axis, the value's entry at its target.
    fn look_up(&mut self, value: Value, Map { name, from, to, .. }: Map) -> Result<Value, Error> {
        let mut value = self.across(value, &[from, to])?;
        let (at, inner) = self.locate(&value, to)?;
        value.axes[at] = from;
        self.check_distinct(&value.axes)?;
        let resize = Resize { from: self.axes[to].len, to: self.axes[from].len, inner };
        value.node = self.build.look_up(value.node, Mapping::Named(name.into()), resize)?;
        value.origin = value.origin.mapped(to, from);
        Ok(value)
    }

    pub fn rename(&mut self, mut value: Value, from: Axis, to: Axis) -> Result<Value, Error> {
        let AxisInfo { name: old, len: old_len, .. } = self.axes[from];
        let AxisInfo { name: new, len: new_len, .. } = self.axes[to];
        if from.min(to) <= PEER {
            return self.refuse("`bank` and `peer` cannot be renamed: use swap");
        }
        self.require_positions(from).and(self.require_positions(to))?;
        self.build.exert(self.axes[from].labels.len())?;
        if old_len != new_len || self.axes[from].labels != self.axes[to].labels {
            return self.refuse(format!(
                "axes `{old}` and `{new}` have different positions: declare `axis {new} = {old}`"
            ));
        }
        let (at, _) = self.locate(&value, from)?;
        value.axes[at] = to;
        value.origin = value.origin.renamed(from, to);
        self.check_distinct(&value.axes)?;
        Ok(value)
    }
}
