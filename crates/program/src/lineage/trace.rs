//! Follows the [`Lineage`] of each value through a program's statements.

use super::{BANK, FILER, Lineage, PEER, Strand};
use crate::circuit::Author;
use crate::kept::{Last, NIGHT_AXIS, Read, stored_origin};
use crate::limits::{MAX_NESTING, MAX_OPERATIONS};
use crate::origin::Origin;
use crate::scope::Scope;
use crate::syntax::{
    Expression, ExpressionKind, Function, Operator, Statement, StatementKind, Subscript,
};
use crate::{Declarations, FILER_AXIS, Job, KeptDeclaration};
use std::collections::{BTreeMap, BTreeSet};

/// Four times the most that a program may take to compile, since a loop is followed until nothing changes.
const MAX_WORK: usize = 16 * MAX_OPERATIONS;

/// What a program reveals and keeps.
#[derive(Default)]
pub(crate) struct Traced {
    /// The value and any condition of each output, by its name.
    pub outputs: BTreeMap<String, (Lineage, Option<Lineage>)>,
    /// With their names, in the order of the source.
    pub keeps: Vec<(String, Lineage)>,
}

#[derive(Clone, Copy)]
enum Binding<'a> {
    Axis(usize),
    /// The axis of the register.
    Filers,
    Map(usize, usize),
    Value(Lineage),
    /// With the number of the program's names that its body can see.
    Function(&'a Function, usize),
}

struct Tracer<'a> {
    job: &'a Job,
    has_filers: bool,
    /// How many nights it reads.
    nights: usize,
    names: Scope<'a, Binding<'a>>,
    axes: usize,
    /// The axes that have labels, as bits. `bank` and `peer` have none.
    labelled: u64,
    arrays_read: usize,
    traced: Traced,
    work: usize,
    depth: usize,
}

/// Traces a job's statements, which needs none of its tables. It gives nothing for a program that is faulty, or
/// too long to follow.
pub(crate) fn trace(statements: &[Statement], job: &Job) -> Option<Traced> {
    let declared = Declarations::of(statements);
    let mut tracer = Tracer {
        job,
        has_filers: !declared.filer_inputs.is_empty(),
        nights: Read::all_of(job).len().max(Last::of(job).map_or(0, |last| last.count)),
        names: Scope::default(),
        axes: 0,
        labelled: 0,
        arrays_read: 0,
        traced: Traced::default(),
        work: 0,
        depth: 0,
    };
    tracer.built_in(&declared)?;
    tracer.block(statements)?;
    Some(tracer.traced)
}

/// The names to which a loop gives new values.
fn assigned<'a>(body: &'a [Statement], names: &mut BTreeSet<&'a str>) {
    for statement in body {
        match &statement.kind {
            StatementKind::Assign(name, _) => _ = names.insert(name),
            StatementKind::Repeat(_, inner) => assigned(inner, names),
            _ => {}
        }
    }
}

impl<'a> Tracer<'a> {
    fn built_in(&mut self, declared: &Declarations) -> Option<()> {
        crate::MEMBER_AXES.into_iter().try_for_each(|name| self.add_axis(name))?;
        ["n", "t"].into_iter().try_for_each(|name| self.define_value(name, Lineage::default()))?;
        let mut counted = Lineage::default();
        if !declared.kept.is_empty() {
            // A bank that did not count has only zeros, so those flags tell no banks apart, unless the program
            // has figures of another session to set them against.
            if self.nights != 1 || !declared.is_query() {
                counted.along[BANK] = Strand::named();
            }
            let axes = Origin::bit(self.axes);
            self.labelled = axes;
            self.add_axis(NIGHT_AXIS)?;
            self.define_value("was_counted", Lineage { axes, kept: true, ..counted })?;
        }
        self.define_value("counted", counted)
    }

    fn define(&mut self, name: &'a str, binding: Binding<'a>) -> Option<()> {
        self.names.define(name, binding).then_some(())
    }

    fn define_value(&mut self, name: &'a str, value: Lineage) -> Option<()> {
        self.define(name, Binding::Value(value))
    }

    fn add_axis(&mut self, name: &'a str) -> Option<()> {
        self.axes += 1;
        self.define(name, Binding::Axis(self.axes - 1))
    }

    fn axis(&self, name: &str) -> Option<usize> {
        if let Binding::Axis(axis) = self.names.get(name)? { Some(*axis) } else { None }
    }

    fn axes(&self, names: &[String]) -> Option<Vec<usize>> {
        names.iter().map(|name| self.axis(name)).collect()
    }

    fn value(&self, name: &str) -> Option<Lineage> {
        if let Binding::Value(value) = self.names.get(name)? { Some(*value) } else { None }
    }

    fn assign(&mut self, name: &str, value: Lineage) -> Option<()> {
        self.names.get_mut(name).map(|binding| *binding = Binding::Value(value))
    }

    /// Takes one step, unless the program is too long or too deep.
    fn within<T>(&mut self, step: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        (self.work, self.depth) = (self.work + 1, self.depth + 1);
        let fits = self.work <= MAX_WORK && self.depth <= 4 * MAX_NESTING;
        let done = if fits { step(self) } else { None };
        self.depth -= 1;
        done
    }

    fn block(&mut self, statements: &'a [Statement]) -> Option<()> {
        statements.iter().try_for_each(|it| self.within(|this| this.statement(&it.kind)))
    }

    fn statement(&mut self, kind: &'a StatementKind) -> Option<()> {
        match kind {
            StatementKind::AllowLookalikes
            | StatementKind::Currency(_)
            | StatementKind::Window(_)
            | StatementKind::Reader(_)
            | StatementKind::KeepFor(_) => Some(()),
            StatementKind::Axis(axis) if self.has_filers && axis.name == FILER_AXIS => {
                self.define(&axis.name, Binding::Filers)
            }
            StatementKind::Axis(axis) => {
                let twin = axis.like.as_ref().and_then(|it| self.axis(it)).map(Origin::bit);
                if axis.len.is_none() && twin.is_none_or(|twin| self.labelled & twin != 0) {
                    self.labelled |= Origin::bit(self.axes);
                }
                self.add_axis(&axis.name)
            }
            StatementKind::Map(map) => {
                self.define(&map.name, Binding::Map(self.axis(&map.from)?, self.axis(&map.to)?))
            }
            StatementKind::Param(array) => {
                self.define_value(&array.name, Lineage::table(&self.axes(&array.axes)?))
            }
            StatementKind::Input(input) => {
                let array = &input.declaration.array;
                let author = if input.author == Author::Bank { BANK } else { FILER };
                self.define_value(&array.name, Lineage::input(author, &self.axes(&array.axes)?))
            }
            StatementKind::Kept(kept) => self.kept(kept),
            StatementKind::Function(function) => {
                self.define(&function.name, Binding::Function(function, self.names.len()))
            }
            StatementKind::Let(name, value) => {
                let value = self.expression(value)?;
                self.define_value(name, value)
            }
            StatementKind::Assign(name, value) => {
                let value = self.expression(value)?;
                self.assign(name, value)
            }
            StatementKind::Repeat(_, body) => self.repeat(body),
            StatementKind::Keep(keep) => {
                let value = self.expression(&keep.value)?;
                self.traced.keeps.push((keep.array.name.clone(), value));
                Some(())
            }
            StatementKind::Output(output) => {
                let value = self.expression(&output.value)?;
                let when = match &output.when {
                    Some(condition) => Some(self.expression(condition)?),
                    None => None,
                };
                let earlier = self.traced.outputs.insert(output.array.name.clone(), (value, when));
                earlier.is_none().then_some(())
            }
        }
    }

    fn kept(&mut self, kept: &'a KeptDeclaration) -> Option<()> {
        let axes = self.axes(&kept.array.axes)?;
        let night = self.axis(NIGHT_AXIS)?;
        let own_axes = axes.iter().copied().filter(|axis| *axis != night);
        // Only whether any bank is in a set matters here, so one stands for all.
        let origin = match stored_origin(self.job, self.arrays_read) {
            Some(bits) => Origin::from_bits(bits, 1, own_axes),
            None => Origin::of_missing(1, axes.contains(&BANK)),
        };
        self.arrays_read += 1;
        let name = kept.alias.as_ref().unwrap_or(&kept.array.name);
        self.define_value(name, Lineage::kept(origin, &axes))
    }

    /// A table may give the number of turns, so each name gets what it could hold after any number.
    fn repeat(&mut self, body: &'a [Statement]) -> Option<()> {
        let mut names = BTreeSet::new();
        assigned(body, &mut names);
        // The others are the loop's own.
        names.retain(|name| self.names.get_mut(name).is_some());
        loop {
            let before = Vec::from_iter(names.iter().filter_map(|it| Some((it, self.value(it)?))));
            self.work += names.len();
            self.block(body)?;
            for statement in body {
                if let StatementKind::Let(name, _) = &statement.kind {
                    self.names.forget(name);
                }
            }
            let mut is_steady = true;
            for (name, old) in before {
                let either = old.plus(self.value(name)?);
                is_steady &= either == old;
                self.assign(name, either)?;
            }
            if is_steady {
                return Some(());
            }
        }
    }

    fn expression(&mut self, expression: &Expression) -> Option<Lineage> {
        self.within(|this| match &expression.kind {
            ExpressionKind::Number(_) => Some(Lineage::default()),
            ExpressionKind::Name(name) => this.value(name),
            ExpressionKind::Negate(operand) | ExpressionKind::Not(operand) => {
                this.expression(operand)
            }
            ExpressionKind::Binary(operator, pair) => {
                let (a, b) = (this.expression(&pair[0])?, this.expression(&pair[1])?);
                Some(match operator {
                    Operator::Add | Operator::Subtract => a.plus(b),
                    Operator::Multiply | Operator::And => a.times(b),
                    _ => a.plus(b).compared(),
                })
            }
            ExpressionKind::Subscript(pair) => {
                let value = this.expression(&pair.0)?;
                match &pair.1 {
                    Subscript::Label(_) => Some(value.labelled(this.labelled)),
                    Subscript::At(axis, _) => Some(value.picked(this.axis(axis)?)),
                    Subscript::Map(name) => match this.names.get(name)? {
                        Binding::Map(from, to) => Some(value.mapped(*to, *from)),
                        _ => None,
                    },
                }
            }
            ExpressionKind::Call(name, arguments) => match this.names.get(name) {
                Some(&Binding::Function(function, horizon)) => {
                    this.apply(function, horizon, arguments)
                }
                _ => this.call(name, arguments),
            },
        })
    }

    fn apply(
        &mut self,
        function: &'a Function,
        horizon: usize,
        arguments: &[Expression],
    ) -> Option<Lineage> {
        let argument = |it: &Expression| match it.name() {
            Some(name) => self.names.get(name).copied(),
            None => self.expression(it).map(Binding::Value),
        };
        let bindings = arguments.iter().map(argument).collect::<Option<Vec<_>>>()?;
        self.names.enter(horizon);
        let value = (function.parameters.iter().zip(bindings))
            .try_for_each(|(parameter, binding)| self.define(parameter, binding))
            .and_then(|()| self.block(&function.body))
            .and_then(|()| self.expression(&function.result));
        self.names.leave();
        value
    }

    /// A built-in function.
    fn call(&mut self, function: &str, arguments: &[Expression]) -> Option<Lineage> {
        let axis = |at: usize| self.axis(arguments.get(at)?.name()?);
        let (first, second, third) = (axis(0), axis(1), axis(2));
        match function {
            "index" => return Some(Lineage::table(&[first?])),
            "key" => return Some(Lineage { names_keys: true, ..Lineage::input(BANK, &[first?]) }),
            _ => {}
        }
        let (value, rest) = arguments.split_first()?;
        let value = self.expression(value)?;
        Some(match (function, rest) {
            ("sum", []) => value.total(),
            ("sum", over) => over.iter().try_fold(value, |value, it| self.sum(value, it))?,
            ("dot", [other, over]) => {
                let product = value.times(self.expression(other)?);
                self.sum(product, over)?
            }
            ("abs" | "sqrt" | "significant", _) => value.bent(),
            ("min" | "max" | "median", [_]) if second.is_some() => {
                self.among(value, second?).ordered(second?)
            }
            ("min" | "max" | "divide", [other, ..]) => value.plus(self.expression(other)?).bent(),
            ("nth" | "top", [_, k]) => {
                self.among(value, second?).plus(self.expression(k)?).ordered(second?)
            }
            ("rank", [_]) => {
                value.plus(self.among(value, second?).flagged().without(second?)).compared()
            }
            ("select", [yes, no]) => value.times(self.expression(yes)?.plus(self.expression(no)?)),
            ("cumsum", [_]) => value.plus(value.mapped(second?, second?)),
            ("rename", [_, _]) => value.mapped(second?, third?),
            ("swap", []) => value.swapped(),
            ("spread", [_]) => {
                value.picked(PEER).picked(BANK).total().plus(Lineage::table(&[second?]))
            }
            ("matched", [_]) => {
                let listed = value.times(Lineage::input(BANK, &[second?]));
                Lineage { matched: true, ..listed.plus(listed.without(BANK)).flagged() }
            }
            _ => return None,
        })
    }

    /// The entries that take part in an order along an axis. Along `bank`, that leaves out a bank that did not count,
    /// which tells it apart if it did count in the session that some of these figures are from.
    fn among(&self, value: Lineage, axis: usize) -> Lineage {
        let rows = value.along[BANK];
        let is_mixed = rows.is_kept && rows.is_filed || rows.has_lost_night && self.nights != 1;
        if axis == BANK && is_mixed { value.times(Lineage::table(&[BANK])) } else { value }
    }

    /// The sum along an axis, or into the groups of a map.
    fn sum(&self, value: Lineage, over: &Expression) -> Option<Lineage> {
        match *self.names.get(over.name()?)? {
            Binding::Axis(axis) => Some(value.summed(axis)),
            Binding::Filers => Some(value.of_all_filers()),
            Binding::Map(from, to) => Some(value.mapped(from, to)),
            Binding::Value(_) | Binding::Function(..) => None,
        }
    }
}
