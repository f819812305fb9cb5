//! Whether an adapted clearing job still nets the amounts as they are filed, against the same limits.
//!
//! A bank's report sets its own amounts beside the limits and the nets. That is false for a program
//! that converts or weights them first, so this errs towards a no.

use crate::{
    Declarations,
    library::ClearingText,
    syntax::{Expression, ExpressionKind, Operator, Statement, StatementKind, parse},
};
use std::collections::HashMap;

/// What the input `amount` has been summed over.
#[derive(Clone, Copy, Default, PartialEq)]
struct Summed {
    banks: bool,
    groups: bool,
    /// Whether the same sum of the filers' input has been added.
    filers: bool,
}

/// What an expression is known to be.
#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    Sum(Summed),
    /// The same of the filers' input `held`.
    Held(Summed),
    /// The absolute value of a sum.
    Size(Summed),
    /// Whether that is above something.
    Alert(Summed),
}

/// Whether the alerts and nets of cells and groups are those of the plain sums of `amount`.
pub fn nets_plain_amounts(source: &str) -> bool {
    nets_plainly(source, true)
}

/// The same, and if it has filers, each of those sums includes their `held`.
pub fn nets_every_book(source: &str) -> bool {
    nets_plainly(source, false)
}

/// The statements to judge a program by. The long clearing text has the alerts and nets of the short one.
/// There are none if it hides a built-in function that is known here by its name.
fn statements(source: &str) -> Option<Vec<Statement>> {
    let long = ClearingText::of_source(source).filter(|text| text.is_long);
    let all = parse(long.map(|text| text.simplest().source()).as_deref().unwrap_or(source)).ok()?;
    let hides = |statement: &Statement| match &statement.kind {
        StatementKind::Function(own) => matches!(&*own.name, "abs" | "sum"),
        _ => false,
    };
    (!all.iter().any(hides)).then_some(all)
}

fn nets_plainly(source: &str, may_omit_filers: bool) -> bool {
    let Some(statements) = statements(source) else { return false };
    let mut known = HashMap::from([("amount", Meaning::Sum(Summed::default()))]);
    let filer_inputs = Declarations::of(&statements).filer_inputs;
    if filer_inputs.iter().any(|input| input.array.name == "held") {
        known.insert("held", Meaning::Held(Summed::default()));
    }
    for statement in &statements {
        if let StatementKind::Let(name, value) = &statement.kind {
            let found = meaning(value, &known);
            known.extend(found.map(|meaning| (name.as_str(), meaning)));
        } else if let StatementKind::Output(output) = &statement.kind
            && output.readers.is_empty()
        {
            let (kind, groups): (fn(Summed) -> Meaning, _) = match output.array.name.as_str() {
                "cells.alert" => (Meaning::Alert, false),
                "cells.net" => (Meaning::Sum, false),
                "groups.alert" => (Meaning::Alert, true),
                "groups.net" => (Meaning::Sum, true),
                _ => continue,
            };
            let found = meaning(&output.value, &known);
            let is = |filers| found == Some(kind(Summed { banks: true, groups, filers }));
            if !(is(!filer_inputs.is_empty()) || may_omit_filers && is(false)) {
                return false;
            }
        } else {
            forget_assigned(statement, &mut known);
        }
    }
    true
}

/// What an expression has to do with the catalogue's limits.
#[derive(Clone, Copy, PartialEq)]
enum Limit {
    OfCells,
    Summed,
    OfGroups,
}

/// What raises an alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Threshold {
    /// More than the limit.
    Above,
    /// The limit, or more.
    AtLeast,
}

/// A limit, and how the expression holds something against it, unless it is that limit.
type Bound = (Limit, Option<Threshold>);

/// How the cells' alerts, and the groups', hold something against the catalogue's very limit, if they do.
pub fn alerts_on_limits(source: &str) -> [Option<Threshold>; 2] {
    let Some(statements) = statements(source) else { return [None; 2] };
    let mut known = HashMap::from([("limit", (Limit::OfCells, None))]);
    let is_given = Declarations::of(&statements).takes_param("group_limit");
    known.extend(is_given.then_some(("group_limit", (Limit::OfGroups, None))));
    let mut outputs = HashMap::new();
    for statement in &statements {
        match &statement.kind {
            StatementKind::Let(name, value) => {
                let found = bound(value, &known);
                known.extend(found.map(|bound| (name.as_str(), bound)));
            }
            StatementKind::Output(output) if output.readers.is_empty() => {
                outputs.extend(bound(&output.value, &known).map(|it| (&*output.array.name, it)));
            }
            _ => forget_assigned(statement, &mut known),
        }
    }
    let of_groups = if is_given { Limit::OfGroups } else { Limit::Summed };
    [("cells.alert", Limit::OfCells), ("groups.alert", of_groups)]
        .map(|(name, limit)| outputs.get(name).filter(|it| it.0 == limit)?.1)
}

fn bound(expression: &Expression, known: &HashMap<&str, Bound>) -> Option<Bound> {
    let tested =
        |side, how| bound(side, known).filter(|it| it.1.is_none()).map(|it| (it.0, Some(how)));
    match &expression.kind {
        ExpressionKind::Name(name) => known.get(name.as_str()).copied(),
        ExpressionKind::Call(function, arguments) if function == "sum" => {
            let [value, over] = &arguments[..] else { return None };
            (over.name()? == "group_of" && bound(value, known)? == (Limit::OfCells, None))
                .then_some((Limit::Summed, None))
        }
        ExpressionKind::Binary(Operator::Greater, sides) => tested(&sides[1], Threshold::Above),
        ExpressionKind::Binary(Operator::Less, sides) => tested(&sides[0], Threshold::Above),
        ExpressionKind::Binary(Operator::AtLeast, sides) => tested(&sides[1], Threshold::AtLeast),
        ExpressionKind::Binary(Operator::AtMost, sides) => tested(&sides[0], Threshold::AtLeast),
        _ => None,
    }
}

fn forget_assigned<T>(statement: &Statement, known: &mut HashMap<&str, T>) {
    if let StatementKind::Assign(name, _) = &statement.kind {
        known.remove(name.as_str());
    } else if let StatementKind::Repeat(_, body) = &statement.kind {
        body.iter().for_each(|inner| forget_assigned(inner, known));
    }
}

fn meaning(expression: &Expression, known: &HashMap<&str, Meaning>) -> Option<Meaning> {
    match &expression.kind {
        ExpressionKind::Name(name) => known.get(name.as_str()).copied(),
        ExpressionKind::Call(function, arguments) => {
            let (value, over) = arguments.split_first()?;
            let sum = |summed| over.iter().try_fold(summed, sum_over).filter(|_| !over.is_empty());
            match (function.as_str(), meaning(value, known)?) {
                ("abs", Meaning::Sum(summed)) => Some(Meaning::Size(summed)),
                ("sum", Meaning::Sum(summed)) => sum(summed).map(Meaning::Sum),
                ("sum", Meaning::Held(summed)) => sum(summed).map(Meaning::Held),
                _ => None,
            }
        }
        ExpressionKind::Binary(Operator::Add, sides) => {
            let Meaning::Sum(summed) = meaning(&sides[0], known)? else { return None };
            (summed.banks && meaning(&sides[1], known)? == Meaning::Held(summed))
                .then_some(Meaning::Sum(Summed { filers: true, ..summed }))
        }
        ExpressionKind::Binary(Operator::Greater | Operator::AtLeast, sides) => {
            let Meaning::Size(summed) = meaning(&sides[0], known)? else { return None };
            Some(Meaning::Alert(summed))
        }
        _ => None,
    }
}

fn sum_over(summed: Summed, over: &Expression) -> Option<Summed> {
    match over.name()? {
        "bank" | "filer" => Some(Summed { banks: true, ..summed }),
        "group_of" => Some(Summed { groups: true, ..summed }),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::library::{Disclosure, clearing_source, clearing_source_with_filers};

    #[test]
    fn every_level_of_the_clearing_job_is_plain() {
        for level in Disclosure::ALL {
            for is_plain in [nets_plain_amounts, nets_every_book] {
                assert!(is_plain(&clearing_source(level, false)));
                assert!(is_plain(&clearing_source(level, true)));
                assert!(is_plain(&clearing_source_with_filers(level, false)));
            }
        }
    }

    #[test]
    fn only_the_catalogues_own_limits_pass_for_the_thresholds() {
        let above = Some(Threshold::Above);
        for (level, given) in Disclosure::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            assert_eq!(alerts_on_limits(&clearing_source(level, given)), [above; 2]);
            assert_eq!(alerts_on_limits(&clearing_source_with_filers(level, given)), [above; 2]);
        }
        let source = clearing_source(Disclosure::Alerts, false);
        assert_eq!(alerts_on_limits(&source.replace("> limit", "> 2 * limit")), [None, above]);
        assert_eq!(alerts_on_limits(&source.replace("sum(limit, group_of)", "cap")), [above, None]);
    }

    #[test]
    fn a_programs_own_function_does_not_pass_for_the_built_in_one() {
        let with = |line| format!("{line}\n{}", clearing_source(Disclosure::Alerts, false));
        assert!(nets_every_book(&with("function size(v) = max(v, 0)")));
        for line in ["function abs(v) = max(v, 0)", "function sum(v, over) = 2 * v"] {
            assert!(!nets_plain_amounts(&with(line)) && alerts_on_limits(&with(line)) == [None; 2]);
        }
    }

    #[test]
    fn a_changed_threshold_is_plain_and_a_converted_amount_is_not() {
        let adapted = |lines: &str| {
            let alert = "output groups.alert[group]: integer = abs(net) > 2 * sum(limit, group_of)";
            nets_plain_amounts(&format!("{lines}\n{alert}"))
        };
        assert!(adapted("let net = sum(amount, group_of, bank)"));
        assert!(!adapted("let net = sum(amount * rate, group_of, bank)"));
        assert!(!adapted("let net = sum(abs(amount), group_of, bank)"));
        assert!(!adapted("let net = sum(amount, group_of, bank)\nrepeat 2 { net = 2 * net }"));
    }
}
