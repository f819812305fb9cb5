//! What gets opened.

use super::{BANK, Lowering, Value};
use crate::circuit::{NodeId, Op, Reveal, Withheld};
use crate::origin::Shown;
use crate::syntax::{
    Expression, ExpressionKind, Operator, OutputStatement, Statement, StatementKind,
};
use crate::{ArrayDeclaration, Error};
use std::collections::BTreeSet;

/// The names whose first and only value an output reveals whole to the banks, as its value or its condition.
pub(super) fn revealed_names(statements: &[Statement]) -> BTreeSet<&str> {
    let mut names = BTreeSet::new();
    for statement in statements {
        if let StatementKind::Output(output @ OutputStatement { private: false, .. }) =
            &statement.kind
            && output.readers.is_empty()
        {
            names.extend(output.when.as_ref().unwrap_or(&output.value).name());
            names.extend(zero_where_blank(statements, output));
        }
    }
    for statement in statements {
        if let StatementKind::Repeat(_, body) = &statement.kind {
            remove_loop_names(body, &mut names);
        }
    }
    names
}

/// The value of `v when c`, if that is defined as `c and …`. Where it is blank it is 0, so all of it is known.
fn zero_where_blank<'a>(statements: &[Statement], output: &'a OutputStatement) -> Option<&'a str> {
    let (value, condition) = (output.value.name()?, output.when.as_ref()?.name()?);
    let (mut steady, mut is_implied) = (BTreeSet::from([condition]), false);
    for statement in statements {
        match &statement.kind {
            StatementKind::Let(name, it) if name == value => {
                is_implied = matches!(&it.kind, ExpressionKind::Binary(Operator::And, both) if both[0].name() == Some(condition));
            }
            StatementKind::Repeat(_, body) => remove_loop_names(body, &mut steady),
            _ => {}
        }
    }
    (is_implied && !steady.is_empty()).then_some(value)
}

fn remove_loop_names(body: &[Statement], names: &mut BTreeSet<&str>) {
    for statement in body {
        match &statement.kind {
            StatementKind::Let(name, _) | StatementKind::Assign(name, _) => {
                names.remove(name.as_str());
            }
            StatementKind::Repeat(_, inner) => remove_loop_names(inner, names),
            _ => {}
        }
    }
}

impl<'a> Lowering<'a> {
    pub fn open(&mut self, value: Value) -> Result<Value, Error> {
        let value = self.stacked(value).and_then(|value| self.tied(value))?;
        Ok(value.with(self.open_whole(value.node)?, value.scale))
    }

    /// Opens every entry to all. Only this may use a window gate, which has no secret result.
    fn open_whole(&mut self, node: NodeId) -> Result<NodeId, Error> {
        let Some(outside) = self.build.windowed(node) else { return self.build.open(node) };
        match self.thresholds(outside.threshold) {
            Some(thresholds) => self.build.open_outside(node, outside, &thresholds),
            None => self.build.open(node),
        }
    }

    pub fn output(&mut self, output: &'a OutputStatement) -> Result<(), Error> {
        let name = &output.array.name;
        let is_new = self.output_names.insert(name);
        if !is_new {
            return self.refuse(format!("there is already an output `{name}`"));
        }
        // A condition screens only the gates that come after it. Its nodes are found again below.
        let is_opened = !output.private && output.readers.is_empty();
        if let Some(condition) = &output.when
            && is_opened
            && self.build.has_screens()
        {
            let condition = self.condition(condition)?;
            self.open(condition)?;
        }
        self.is_for_readers = !output.readers.is_empty();
        let value = self.shaped(&output.array, output.wrapping, &output.value)?;
        if std::mem::take(&mut self.is_for_readers) {
            return self.withhold(output, &value);
        }
        if output.to_filers && !self.has_filers {
            return self.refuse(
                "a report to filers needs a register, and this job has no input from filers",
            );
        }
        let mut origins = Shown { value: value.origin, condition: None };
        let (value, shown) = match (&output.when, output.private) {
            (None, false) => (self.open_whole(value.node)?, None),
            (None, true) => self.padded(&value)?,
            (Some(condition), false) => {
                let condition = self.condition_of(&value, condition)?;
                origins.condition = Some(condition.origin);
                let condition = self.open(condition)?;
                let shown = self.arrange(&condition, &value.axes)?;
                (self.build.open_where(value.node, shown)?, Some(shown))
            }
            (Some(_), true) => {
                return self
                    .refuse("a private output takes no `when`, which all would see: use select");
            }
        };
        self.reveal(value, shown, output.wrapping, origins)
    }

    /// Adds an output to the banks, from its opened nodes.
    pub fn reveal(
        &mut self,
        value: NodeId,
        shown: Option<NodeId>,
        wrapping: bool,
        origins: Shown,
    ) -> Result<(), Error> {
        let (shown, line) = (self.shown(value, shown)?, self.build.line);
        self.build.circuit.outputs.push(Reveal { value, shown, wrapping, line });
        self.build.circuit.origins.push(origins);
        Ok(())
    }

    pub fn reader(&mut self, name: &'a str) -> Result<(), Error> {
        if !self.build.circuit.readers.iter().any(|reader| reader.name == name) {
            return self.refuse(format!("the reader `{name}` has no key: list it in --readers"));
        }
        let is_new = self.readers.insert(name);
        if is_new { Ok(()) } else { self.refuse(format!("there is already a reader `{name}`")) }
    }

    /// Leaves an output for readers on shares, and its condition too.
    fn withhold(&mut self, output: &OutputStatement, value: &Value) -> Result<(), Error> {
        if let Some(name) = output.readers.iter().find(|it| !self.readers.contains(it.as_str())) {
            return self.refuse(format!("declare `reader {name}` first"));
        }
        let mut origins = Shown { value: value.origin, condition: None };
        let (mut node, mut shown) = (value.node, None);
        if let Some(condition) = &output.when {
            let condition = self.condition_of(value, condition)?;
            origins.condition = Some(condition.origin);
            let condition = self.stacked(condition).and_then(|it| self.tied(it))?;
            let flags = self.arrange(&condition, &value.axes)?;
            node = self.build.multiply(flags, node)?;
            shown = Some(flags);
        }
        let shown = self.shown(node, shown)?.map(|it| self.build.withhold(it)).transpose()?;
        let (value, line) = (self.build.withhold(node)?, self.build.line);
        self.build.circuit.withheld.push(Withheld { value, shown, origins, line });
        Ok(())
    }

    fn condition_of(&mut self, value: &Value, condition: &Expression) -> Result<Value, Error> {
        let mut condition = self.condition(condition)?;
        condition.origin.repeats = condition.repeats_in(value);
        if !self.all_axes(&condition).iter().all(|axis| value.axes.contains(axis)) {
            return self.refuse("the condition has an axis that the output lacks");
        }
        Ok(condition)
    }

    /// An expression, in its declared shape and type.
    pub fn shaped(
        &mut self,
        array: &ArrayDeclaration,
        wrapping: bool,
        value: &Expression,
    ) -> Result<Value, Error> {
        let axes = self.axes_named(&array.axes)?;
        let value = self.expression(value)?;
        let value = self.stacked(value).and_then(|value| self.tied(value))?;
        if value.axes.len() != axes.len() || !axes.iter().all(|axis| value.axes.contains(axis)) {
            let names: Vec<&str> = value.axes.iter().map(|&axis| self.axes[axis].name).collect();
            return self.refuse(format!(
                "the value's axes are [{}], not those declared",
                names.join(", ")
            ));
        }
        if self.build.wraps(value.node) != wrapping {
            return self.refuse("an output has the type `field` exactly when its value does");
        }
        if value.scale > array.scale {
            let cause = format!(
                "the value has {} decimal places: declare them, or round with divide",
                value.scale
            );
            return self.refuse(cause);
        }
        let value = self.rescale(&value, array.scale)?;
        Ok(Value { node: self.arrange(&value, &axes)?, axes, ..value })
    }

    /// Each bank's row, opened under its own pad, and the rows that are opened: those of the banks that count.
    pub fn padded(&mut self, value: &Value) -> Result<(NodeId, Option<NodeId>), Error> {
        let [BANK, row @ ..] = &value.axes[..] else {
            return self.refuse("the first axis of a private output must be `bank`");
        };
        let banks = self.axes[BANK].len;
        let row = self.len(row)?;
        let pad = self.build.node(Op::Pad(self.build.circuit.outputs.len()), row, None)?;
        let pads = self.build.stack(pad, banks)?;
        let counted = match self.build.circuit.nights.filter(|_| !self.has_inputs) {
            // Every node deals pads for a query, whether or not its bank counted in the nights.
            Some(nights) => {
                let has_pads = self.counted()?.node;
                self.build.multiply(has_pads, nights.in_all)?
            }
            None => self.build.node(Op::Counted, banks, None)?,
        };
        let shown = self.build.view(counted, 0, vec![(banks, 1), (row, 0)])?;
        Ok((self.build.open_padded(value.node, pads, shown)?, Some(shown)))
    }
}
