//! The secret axis, `matched` and `key`, and the rules that keep different banks' rows apart.
//!
//! One position on that axis is another key at each bank. So only `matched` may cross from bank to bank.

use super::{Axis, BANK, Lowering, Value};
use crate::build::Interval;
use crate::circuit::{Author, NodeId, Op};
use crate::keys::MOST_NUMBER;
use crate::origin::{Grain, Origin, Shown};
use crate::syntax::{Expression, Statement, StatementKind};
use crate::{Declarations, Error};

/// The offsets of a bank's numbers and of their digest, until all other inputs are known.
const UNPLACED: [usize; 2] = [usize::MAX - 1, usize::MAX];

/// The secret axis, and a bank's figures for it.
#[derive(Clone, Copy)]
pub(super) struct Keys {
    axis: Axis,
    numbers: NodeId,
    /// 1 where a row has a key.
    is_listed: NodeId,
    digest: NodeId,
}

/// Refuses the declarations that do not go with a secret axis.
pub(super) fn check(statements: &[Statement]) -> Result<(), Error> {
    use StatementKind::*;
    let declared = Declarations::of(statements);
    let Some(secret) = declared.secret_axis().map(|axis| axis.name) else { return Ok(()) };
    let has = |axes: &[String]| axes.iter().any(|axis| axis == secret);
    let is_listed = declared.inputs.iter().any(|input| has(&input.array.axes));
    let public = || format!("`{secret}` is secret, so it has no parameter, map or twin");
    for statement in statements {
        let cause = match &statement.kind {
            Axis(axis) if axis.secret.is_some() && axis.name != secret => {
                "a program has at most one secret axis".into()
            }
            Axis(axis) if axis.secret.is_some() && !is_listed => {
                format!("no input has the axis `{secret}`, so no bank could list a key")
            }
            Axis(axis) if has(axis.like.as_slice()) => public(),
            Param(array) if has(&array.axes) => public(),
            Map(map) if map.from == secret || map.to == secret => public(),
            Keep(_) | Kept(_) => {
                "a program with a secret axis neither keeps nor reads: a key has another number \
                 each night"
                    .into()
            }
            Input(input) if input.author == Author::Filer => {
                "a program with a secret axis has no filers: only banks' rows can be matched".into()
            }
            Input(input) if has(&input.declaration.array.axes) => {
                let it = &input.declaration;
                if !it.rows.required && (it.min..=it.max).contains(&0) {
                    continue;
                }
                format!(
                    "the rows of `{secret}` that a bank leaves blank are 0, so this input must \
                     allow 0 and cannot be `required`"
                )
            }
            Output(it) if has(&it.array.axes) && !it.private && it.readers.is_empty() => format!(
                "only a private output or a reader's may have the axis `{secret}`, since a \
                 position tells how many keys a bank has"
            ),
            _ => continue,
        };
        return Err(Error::new(statement.line, cause).within(&statement.span));
    }
    Ok(())
}

impl Lowering<'_> {
    /// Makes the axis that was just declared the secret one.
    pub fn list_keys(&mut self) -> Result<(), Error> {
        let axis = self.axes.len() - 1;
        let numbers = self.build.node(Op::Input(UNPLACED[0]), self.axes[axis].len, None)?;
        self.build.prove_input(numbers, Some(Interval { low: 0, high: MOST_NUMBER }), None)?;
        let is_listed = self.build.prove_rising(numbers)?;
        let digest = self.build.node(Op::Input(UNPLACED[1]), 1, None)?;
        self.keys = Some(Keys { axis, numbers, is_listed, digest });
        Ok(())
    }

    /// Puts the keys after all other figures, and the digest of each bank's list after all other outputs.
    pub fn finish_keys(&mut self, statements: &[Statement]) -> Result<(), Error> {
        let Some(Keys { numbers, digest, .. }) = self.keys else { return Ok(()) };
        let circuit = &mut self.build.circuit;
        for node in [numbers, digest] {
            let offset = circuit.inputs.iter().map(|&input| circuit.nodes[input].len).sum();
            circuit.nodes[node].op = Op::Input(offset);
            circuit.inputs.push(node);
        }
        if Declarations::of(statements).has_rows_by_key() {
            let own = self.stacked(self.own(digest, Vec::new()))?;
            let (value, shown) = self.padded(&own)?;
            self.reveal(value, shown, true, Shown { value: own.origin, condition: None })?;
        }
        Ok(())
    }

    /// An array of each bank's own.
    fn own(&self, node: NodeId, axes: Vec<Axis>) -> Value {
        let origin = Origin::input((0..self.axes[BANK].len).collect());
        Value { row_of: Some(Author::Bank), ..Value::array(node, axes, 0, origin) }
    }

    fn keys_along(&self, axis: &Expression) -> Result<Keys, Error> {
        let axis = self.axis_argument(axis)?;
        let name = self.axes[axis].name;
        let cause = || format!("`{name}` is not secret: declare it as `axis {name} secret 1000`");
        self.keys.filter(|keys| keys.axis == axis).ok_or_else(|| self.build.error(cause()))
    }

    /// Refuses a value that has the secret axis, and has lost `bank` or never had it.
    pub fn check_rows_by_key(&self, value: &Value) -> Result<(), Error> {
        if self.all_axes(value).contains(&BANK) { Ok(()) } else { self.keep_banks_apart(value) }
    }

    /// Refuses a value with the secret axis, where it would go from one bank's rows to another's.
    pub fn keep_banks_apart(&self, value: &Value) -> Result<(), Error> {
        let Some(keys) = self.keys.filter(|keys| value.axes.contains(&keys.axis)) else {
            return Ok(());
        };
        let name = self.axes[keys.axis].name;
        self.refuse(format!(
            "one position on `{name}` is another key at each bank, so only \
             matched(value, {name}) can bring banks' rows together"
        ))
    }

    /// Refuses the secret axis, where something would go by its positions.
    pub fn require_positions(&self, axis: Axis) -> Result<(), Error> {
        if self.keys.is_none_or(|keys| keys.axis != axis) {
            return Ok(());
        }
        let name = self.axes[axis].name;
        self.refuse(format!("`{name}` is secret, and its positions mean nothing"))
    }

    /// For each of a bank's rows, the total of the value over all banks' rows with that key.
    pub fn matched(&mut self, value: &Expression, axis: &Expression) -> Result<Value, Error> {
        let Keys { axis, numbers, is_listed, .. } = self.keys_along(axis)?;
        let value = self.expression(value)?;
        if let Some(&other) = value.axes.iter().find(|own| ![BANK, axis].contains(own)) {
            return self.refuse(format!(
                "`matched` takes one figure for each key: sum along `{}` first, or pick from it",
                self.axes[other].name
            ));
        }
        let is_signed = self.build.range(value.node)?.low < 0;
        // The blank rows share the number 0, and a liar could put amounts there.
        let value = self.product([self.own(is_listed, vec![axis]), value])?;
        let value = self.stacked(value)?;
        let banks = Interval { low: 0, high: self.axes[BANK].len as i128 };
        let range = self.build.fit(self.build.range(value.node)?.times(banks))?;
        if range.magnitude() >= 1 << 60 {
            return self.refuse(
                "this could overflow: a total by key must stay below 2^60 units of its last \
                 decimal place; tighten the inputs' bounds",
            );
        }
        let numbers = self.stacked(self.own(numbers, vec![axis]))?;
        let node = self.build.total_by_key(value.node, numbers.node, range)?;
        let mut origin = value.origin.plus(value.origin.summed(BANK)).bent();
        origin.matched_signed |= is_signed;
        Ok(Value { node, origin, ..value })
    }

    /// The number of each row's key, and 0 in blank rows.
    pub fn key(&mut self, axis: &Expression) -> Result<Value, Error> {
        let Keys { axis, numbers, .. } = self.keys_along(axis)?;
        if !self.is_for_readers {
            return self.refuse(
                "`key` stands only in the line of a reader's output: a key can be guessed from its \
                 number, so no bank's result holds one",
            );
        }
        let mut value = self.own(numbers, vec![axis]);
        value.origin.grain = Grain::Flag;
        Ok(value)
    }
}
