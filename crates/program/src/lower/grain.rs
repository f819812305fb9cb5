//! Whether a value is a flag, a count or an amount. It follows only sums and products of flags, and takes all else
//! for an amount, so it errs towards a warning.

use super::{Lowering, Value, scope::Binding};
use crate::build::Interval;
use crate::origin::Grain;
use crate::syntax::{ExpressionKind, Operator};
use tidewater_base::MAX_PARTIES;

/// A longer count could spell an amount out.
const COUNTS: Interval = Interval { low: 0, high: MAX_PARTIES as i128 };

impl Lowering<'_> {
    /// The [`Grain`] of an expression with this value and these operands.
    pub fn grain(&self, kind: &ExpressionKind, value: &Value, operands: &[Value]) -> Grain {
        let is_within = |range| self.build.range(value.node).is_ok_and(|own| own.is_within(range));
        let grains = || operands.iter().map(|operand| operand.origin.grain);
        let is_own = |name| matches!(self.names.get(name), Some(Binding::Function { .. }));
        // A count of the steps that one figure is above would be that figure.
        let are_banks = operands.iter().all(|operand| operand.origin.is_own());
        match kind {
            _ if is_within(Interval::BIT) => Grain::Flag,
            ExpressionKind::Name(_) => value.origin.grain,
            ExpressionKind::Call(name, _) if is_own(name) || name == "key" => value.origin.grain,
            ExpressionKind::Call(name, _) if name == "sum" && is_within(COUNTS) && are_banks => {
                grains().fold(Grain::Count, Grain::max)
            }
            ExpressionKind::Binary(Operator::Multiply, _)
                if grains().any(|it| it == Grain::Flag) =>
            {
                grains().fold(Grain::Flag, Grain::max)
            }
            _ => Grain::Amount,
        }
    }
}
