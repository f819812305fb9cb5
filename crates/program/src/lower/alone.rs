//! What a value can be when only one bank, or only one filer, has any figure but zero.
//!
//! That tells whether a `when` asks for several holders. It follows only counting and logic, and leaves
//! all else its usual range, so it errs towards a warning.

use super::{BANK, Lowering, PEER, Value, scope::Binding};
use crate::build::Interval;
use crate::circuit::Author;
use crate::origin::Origin;
use crate::syntax::{ExpressionKind, Operator};

const ZERO: Interval = Interval { low: 0, high: 0 };

impl Lowering<'_> {
    /// The origin of an expression with this value and these operands, with what it can be for a single holder.
    pub fn with_one_holder(
        &self,
        kind: &ExpressionKind,
        value: &Value,
        operands: &[Value],
    ) -> Origin {
        let [alone, filer_alone] =
            [Author::Bank, Author::Filer].map(|who| self.alone(who, kind, value, operands));
        Origin { alone, filer_alone, repeats: self.repeats(kind, value, operands), ..value.origin }
    }

    /// Whether an expression only hands on a value that has been worked out before.
    fn is_handed_on(&self, kind: &ExpressionKind) -> bool {
        match kind {
            ExpressionKind::Call(name, _) => {
                matches!(self.names.get(name), Some(Binding::Function { .. }))
            }
            _ => matches!(kind, ExpressionKind::Name(_)),
        }
    }

    /// Its [`repeats`](Origin::repeats).
    fn repeats(&self, kind: &ExpressionKind, value: &Value, operands: &[Value]) -> u64 {
        if self.is_handed_on(kind) {
            return value.origin.repeats;
        }
        let is_total = |it: &&Value| it.origin.filers || !it.origin.pooled.is_empty();
        let is_barred =
            |it: &&Value| [it.origin.alone, it.origin.filer_alone].contains(&Some(ZERO));
        let is_product =
            matches!(kind, ExpressionKind::Binary(Operator::And | Operator::Multiply, _));
        let totals = operands.iter().filter(is_total);
        // One factor that is zero is enough.
        let best = totals.clone().filter(|it| is_product && is_barred(it));
        let best = best.map(|it| it.repeats_in(value)).min_by_key(|axes| axes.count_ones());
        best.unwrap_or_else(|| totals.fold(0, |all, it| all | it.repeats_in(value)))
    }

    /// Its [`alone`](Origin::alone), for a bank or for a filer.
    fn alone(
        &self,
        who: Author,
        kind: &ExpressionKind,
        value: &Value,
        operands: &[Value],
    ) -> Option<Interval> {
        let is_bank = who == Author::Bank;
        let own = |it: &Value| if is_bank { it.origin.alone } else { it.origin.filer_alone };
        let known = |value: &Value| own(value).or(self.build.range(value.node).ok());
        let is_zero = |value: &Value| known(value) == Some(ZERO);
        let has_rows = |value: &Value| match who {
            Author::Bank => !value.origin.along[BANK].own.is_empty(),
            Author::Filer => value.row_of == Some(who),
        };
        if operands.iter().any(|operand| !operand.origin.along[PEER].own.is_empty()) {
            return None;
        }
        match (kind, operands) {
            _ if self.is_handed_on(kind) => own(value),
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

impl Value {
    /// The axes of a larger value along which this one is only repeated, or rests on a total that is.
    pub fn repeats_in(&self, whole: &Value) -> u64 {
        let axes = |it: &Value| it.axes.iter().fold(0, |all, &axis| all | Origin::bit(axis));
        axes(whole) & (self.origin.repeats | !axes(self))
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
