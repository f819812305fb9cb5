//! Reads public arrays while compiling.

use super::{Lowering, Value};
use crate::Error;
use crate::circuit::{Class, NodeId, Op};
use crate::compute::compute;
use crate::limits::MAX_SCALE;
use crate::origin::Origin;
use crate::syntax::Expression;
use crate::wire::Wire;
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_base::MAX_PARTIES;

/// The most operations behind an array that is worth reading.
const MAX_STEPS: usize = 64;
/// The most entries that one program computes to find its thresholds.
const MAX_THRESHOLD_ENTRIES: usize = 1 << 25;

impl Lowering<'_> {
    /// The origin of `value`, without the banks at which the public `weight` is zero.
    pub fn weighted_by(&self, value: &Value, weight: &Value) -> Origin {
        let mut origin = value.origin;
        if let [axis] = weight.axes[..]
            && let Some(strand) = origin.along.get_mut(axis)
            && let Some(weights) = self.known(weight.node)
        {
            strand.own = strand.own.iter().filter(|&bank| weights[bank] != 0).collect();
        }
        origin
    }

    /// A single whole number that the job fixes, such as `3`, `n - t` or a parameter.
    pub fn whole_number(
        &mut self,
        expression: &Expression,
        what: &str,
        allowed: Range<usize>,
    ) -> Result<usize, Error> {
        let value = self.expression(expression)?;
        let is_whole = self.all_axes(&value).is_empty() && value.scale == 0;
        let range = self.build.range(value.node).ok().filter(|range| range.low == range.high);
        let number = range.map(|range| range.low).or_else(|| Some(self.known(value.node)?[0]));
        let number = number.and_then(|number| usize::try_from(number).ok());
        if let Some(number) = number.filter(|number| is_whole && allowed.contains(number)) {
            return Ok(number);
        }
        let start = allowed.start;
        let end =
            if allowed.end == usize::MAX { "up".into() } else { format!("to {}", allowed.end - 1) };
        let cause = format!(
            "{what} must be a whole number from {start} {end}, and known when the program is \
             approved"
        );
        Err(Error::new(expression.line, cause).within(&expression.span))
    }

    pub fn places(&mut self, expression: &Expression) -> Result<u32, Error> {
        Ok(self.whole_number(expression, "the decimal places", 0..MAX_SCALE as usize + 1)? as u32)
    }

    /// A short node's entries, if the job alone fixes them and they take little work.
    fn known(&self, node: NodeId) -> Option<Vec<i128>> {
        let steps = self.static_steps(node)?;
        steps.iter().all(|&id| self.build.len(id) <= MAX_PARTIES).then(|| self.compute(&steps))
    }

    /// The same for a node of any length, until the program has read too much.
    pub fn thresholds(&mut self, node: NodeId) -> Option<Vec<i128>> {
        let steps = self.static_steps(node)?;
        let nodes = &self.build.circuit.nodes;
        // Every other operation's work is in proportion to its entries and its operands'.
        let has_matrices = steps.iter().any(|&id| matches!(nodes[id].op, Op::Matrices(..)));
        let total = self.entries_read + steps.iter().map(|&id| nodes[id].len).sum::<usize>();
        if has_matrices || total > MAX_THRESHOLD_ENTRIES {
            return None;
        }
        self.entries_read = total;
        Some(self.compute(&steps))
    }

    /// A static node and all that it is computed from, if those are few.
    fn static_steps(&self, node: NodeId) -> Option<BTreeSet<NodeId>> {
        let nodes = &self.build.circuit.nodes;
        let mut steps = BTreeSet::new();
        let mut stack = vec![node];
        while let Some(id) = stack.pop() {
            if nodes[id].class != Class::Static || steps.len() >= MAX_STEPS {
                return None;
            }
            let is_new = steps.insert(id);
            if is_new {
                stack.extend(nodes[id].op.operands());
            }
        }
        Some(steps)
    }

    /// The entries of the last of these nodes.
    fn compute(&self, steps: &BTreeSet<NodeId>) -> Vec<i128> {
        let last = *steps.last().expect("there is a node");
        // An empty wire takes far less time than an entry.
        let empty = self.build.counted_nodes(last) / 16;
        self.build.tire(empty + steps.iter().map(|&id| self.build.len(id)).sum::<usize>());
        let mut wires = vec![Wire::Empty; last + 1];
        for &id in steps {
            wires[id] = compute(&self.build.circuit.nodes[id], self.job, &wires);
        }
        wires[last].clear().to_vec()
    }
}
