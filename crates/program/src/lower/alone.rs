//! What a value can be when only one bank has any figure but zero.
//!
//! That tells whether a `when` asks for several holders. It follows only counting and logic, and leaves
//! all else its usual range, so it errs towards a warning.

use super::{BANK, Lowering, PEER, Value, scope::Binding};
use crate::build::Interval;
use crate::syntax::{ExpressionKind, Operator};

const ZERO: Interval = Interval { low: 0, high: 0 };

impl Lowering<'_> {
    /// The [`alone`](crate::origin::Origin::alone) of an expression with this value and these operands.
    pub fn alone(
        &self,
        kind: &ExpressionKind,
        value: &Value,
        operands: &[Value],
    ) -> Option<Interval> {
        let known = |value: &Value| value.origin.alone.or(self.build.range(value.node).ok());
        let is_zero = |value: &Value| known(value) == Some(ZERO);
        let has_rows = |value: &Value| !value.origin.along[BANK].own.is_empty();
        if operands.iter().any(|operand| !operand.origin.along[PEER].own.is_empty()) {
            return None;
        }
        match (kind, operands) {
            (ExpressionKind::Name(_), _) => value.origin.alone,
            (ExpressionKind::Call(name, _), _)
                if matches!(self.names.get(name), Some(Binding::Function { .. })) =>
            {
                value.origin.alone
            }
            (ExpressionKind::Call(name, arguments), [operand]) if is_zero(operand) => match &**name
            {
                "abs" => Some(ZERO),
                "sum" if has_rows(value) || !has_rows(operand) => Some(ZERO),
                // The one bank's entry is all that is left, unless its entries were added up too.
                // A map would do that and leave as many axes, so no more than one may be named.
                "sum"
                    if arguments.len() <= 2
                        && self.all_axes(operand).len() == self.all_axes(value).len() + 1 =>
                {
                    Some(self.build.range(operand.node).ok()?.with_zero())
                }
                _ => None,
            },
            (ExpressionKind::Not(_), [operand]) => {
                Interval { low: 1, high: 1 }.minus(known(operand)?).ok()
            }
            (ExpressionKind::Binary(operator, _), [a, b]) => {
                let scale = a.scale.max(b.scale);
                let scaled = |value: &Value| {
                    let unit = 10i128.checked_pow(scale - value.scale)?;
                    known(value)?.times(Interval { low: unit, high: unit }).ok()
                };
                match operator {
                    Operator::Multiply | Operator::And => {
                        (is_zero(a) || is_zero(b)).then_some(ZERO)
                    }
                    Operator::Or => (is_zero(a) && is_zero(b)).then_some(ZERO),
                    Operator::Add => scaled(a)?.plus(scaled(b)?).ok(),
                    _ => from_difference(*operator, scaled(a)?.minus(scaled(b)?).ok()?),
                }
            }
            _ => None,
        }
    }
}

/// A subtraction or a comparison, from the range of its operands' difference.
fn from_difference(operator: Operator, difference: Interval) -> Option<Interval> {
    let holds: fn(i128) -> bool = match operator {
        Operator::Subtract => return Some(difference),
        Operator::Less => |sign| sign < 0,
        Operator::AtMost => |sign| sign <= 0,
        Operator::Greater => |sign| sign > 0,
        Operator::AtLeast => |sign| sign >= 0,
        Operator::Equal => |sign| sign == 0,
        Operator::Unequal => |sign| sign != 0,
        Operator::Add | Operator::Multiply | Operator::And | Operator::Or => return None,
    };
    let signs = difference.low.signum()..=difference.high.signum();
    Some(Interval::spanning(signs.map(|sign| holds(sign).into())))
}
