//! Turns statements into a circuit: resolves names, lines up axes and decimal places, and checks
//! the job's public data against the declarations.

mod alone;
mod expression;
mod function;
mod grain;
mod kept;
mod keys;
mod known;
mod matrices;
mod order;
mod output;
mod scope;
mod shape;
mod subscript;

use crate::build::{Builder, Interval};
use crate::circuit::{Author, Circuit, NodeId, Op};
use crate::error::Span;
use crate::limits::{MAX_NESTING, MAX_OPERATIONS};
use crate::origin::Origin;
use crate::syntax::{InputStatement, Statement, StatementKind};
use crate::{ArrayDeclaration, AxisDeclaration, Error, FILER_AXIS, Job, MapDeclaration};
use scope::{Binding, Map, Scope};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Committee;

/// An index into [`Lowering::axes`].
type Axis = usize;
const BANK: Axis = 0;
const PEER: Axis = 1;

/// What is known of an axis.
#[derive(Clone, Copy)]
struct AxisInfo<'a> {
    name: &'a str,
    len: usize,
    /// There are none if the job does not give them.
    labels: &'a [String],
}

/// An array with named axes.
#[derive(Clone)]
struct Value {
    node: NodeId,
    /// The node's axes, outermost first.
    axes: Vec<Axis>,
    /// Whose row the node is, if anyone's. The value then has `bank` or `filer` as a further axis.
    row_of: Option<Author>,
    scale: u32,
    origin: Origin,
}

struct Lowering<'a> {
    job: &'a Job,
    build: Builder,
    axes: Vec<AxisInfo<'a>>,
    names: Scope<'a>,
    /// The `let` names that an output reveals whole. They are public from their definition on.
    revealed: BTreeSet<&'a str>,
    output_names: BTreeSet<&'a str>,
    /// The readers that are declared so far. They have names of their own kind.
    readers: BTreeSet<&'a str>,
    /// The names of the arrays that are kept so far, and the number of those that are read.
    kept_names: BTreeSet<&'a str>,
    arrays_read: usize,
    /// Whether the expression under way has named anything of a kept night.
    has_read: bool,
    /// Whether the program has an input from filers, so that its axis `filer` is the register.
    has_filers: bool,
    has_inputs: bool,
    /// The secret axis, once that is declared.
    keys: Option<keys::Keys>,
    /// Whether the statement under way is an output for readers.
    is_for_readers: bool,
    /// Counts the work done, since a loop can turn without adding nodes.
    work: usize,
    /// The entries that have been computed to find thresholds.
    entries_read: usize,
    /// How many expressions and statements are under way, through all calls.
    depth: usize,
    /// The first values of the expressions that stand directly within the one under way.
    operands: Vec<Value>,
}

/// The circuit, and the length of every axis.
pub(crate) fn lower(
    statements: &[Statement],
    job: &Job,
    banks: usize,
    build: Builder,
) -> Result<(Circuit, BTreeMap<String, usize>), Error> {
    let mut lowering = Lowering {
        job,
        build,
        axes: ["bank", "peer"].map(|name| AxisInfo { name, len: banks, labels: &[] }).into(),
        names: Scope::default(),
        revealed: output::revealed_names(statements),
        output_names: BTreeSet::new(),
        readers: BTreeSet::new(),
        kept_names: BTreeSet::new(),
        arrays_read: 0,
        has_read: false,
        has_inputs: statements.iter().any(|it| matches!(it.kind, StatementKind::Input(_))),
        has_filers: statements.iter().any(is_from_filers),
        keys: None,
        is_for_readers: false,
        work: 0,
        entries_read: 0,
        depth: 0,
        operands: Vec::new(),
    };
    lowering.build.circuit.readers =
        crate::readers::checked(job).map_err(|cause| Error::new(1, cause))?;
    keys::check(statements)?;
    kept::check(statements, lowering.build.base)?;
    lowering.built_in_values(statements, banks)?;
    statements.iter().try_for_each(|statement| lowering.statement(statement))?;
    if lowering.output_names.is_empty() {
        return Err(lowering.build.error("the program has no output"));
    }
    lowering.finish_keys(statements)?;
    let axes = lowering.axes.iter().map(|axis| (axis.name.into(), axis.len)).collect();
    Ok((lowering.build.finish(), axes))
}

fn is_from_filers(statement: &Statement) -> bool {
    matches!(&statement.kind, StatementKind::Input(input) if input.author == Author::Filer)
}

impl Value {
    fn scalar(node: NodeId, scale: u32) -> Self {
        Self { node, axes: Vec::new(), row_of: None, scale, origin: Origin::default() }
    }

    /// An array whose entries may differ along each of its axes.
    fn array(node: NodeId, axes: Vec<Axis>, scale: u32, origin: Origin) -> Self {
        let origin = axes.iter().fold(origin, |all, &axis| all.uneven(axis));
        Self { node, axes, row_of: None, scale, origin }
    }

    fn with(&self, node: NodeId, scale: u32) -> Self {
        Self { node, scale, ..self.clone() }
    }
}

impl<'a> Lowering<'a> {
    fn built_in_values(&mut self, statements: &[Statement], banks: usize) -> Result<(), Error> {
        self.define("bank", Binding::Axis(BANK))?;
        self.define("peer", Binding::Axis(PEER))?;
        for (name, number) in [("n", banks), ("t", Committee { n: banks }.t())] {
            let node = self.build.constant(number as i128)?;
            self.define_value(name, Value::scalar(node, 0))?;
        }
        let filed = self.counted()?;
        if let Some(first) = statements.iter().find(|it| matches!(it.kind, StatementKind::Kept(_)))
        {
            self.build.line = first.line;
            self.nights()?;
        }
        let counted = self.counted_in(&filed)?;
        self.define_flags("counted", counted)
    }

    fn refuse<T>(&self, cause: impl Into<String>) -> Result<T, Error> {
        Err(self.build.error(cause))
    }

    fn spend(&mut self) -> Result<(), Error> {
        self.work += 1;
        if self.work > 4 * MAX_OPERATIONS {
            Err(self.build.too_long())
        } else {
            self.build.exert(1)
        }
    }

    fn define(&mut self, name: &'a str, binding: Binding<'a>) -> Result<(), Error> {
        let is_new = self.names.define(name, binding);
        if is_new { Ok(()) } else { self.refuse(format!("`{name}` is already defined")) }
    }

    fn define_value(&mut self, name: &'a str, value: Value) -> Result<(), Error> {
        self.define(name, Binding::Value { value: value.into(), assignable: false })
    }

    /// Lowers a part of the program, to which any fault then belongs.
    fn within<T>(
        &mut self,
        span: &Span,
        lower: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.depth += 1;
        let lowered = match self.depth > 4 * MAX_NESTING {
            true => self
                .refuse(format!("these calls nest deeper than {} levels in all", 4 * MAX_NESTING)),
            false => self.spend().and_then(|()| lower(self)),
        };
        self.depth -= 1;
        lowered.map_err(|error| error.within(span))
    }

    fn statement(&mut self, statement: &'a Statement) -> Result<(), Error> {
        self.build.line = statement.line;
        self.within(&statement.span, |this| this.statement_of(&statement.kind))
    }

    fn statement_of(&mut self, kind: &'a StatementKind) -> Result<(), Error> {
        match kind {
            StatementKind::Function(function) => self
                .define(&function.name, Binding::Function { function, horizon: self.names.len() }),
            StatementKind::AllowLookalikes
            | StatementKind::Currency(_)
            | StatementKind::Window(_)
            | StatementKind::KeepFor(_) => Ok(()),
            StatementKind::Keep(keep) => self.keep(keep),
            StatementKind::Kept(kept) => self.kept(kept),
            StatementKind::Axis(axis) => self.axis(axis),
            StatementKind::Map(map) => self.map(map),
            StatementKind::Param(param) => self.param(param),
            StatementKind::Input(input) => self.input(input),
            StatementKind::Reader(name) => self.reader(name),
            StatementKind::Output(output) => self.output(output),
            StatementKind::Let(name, expression) => {
                let mut value = self.expression(expression)?;
                if self.revealed.contains(name.as_str()) && !self.names.in_function() {
                    value = self.open(value)?;
                }
                self.define(name, Binding::Value { value: value.into(), assignable: true })
            }
            StatementKind::Assign(name, expression) => {
                let new = self.expression(expression)?;
                let Some(Binding::Value { value, assignable: true }) = self.names.get_mut(name)
                else {
                    return self.refuse(format!("`{name}` was not defined by `let`"));
                };
                **value = new;
                Ok(())
            }
            StatementKind::Repeat(count, body) => {
                let count = self.whole_number(count, "the number of turns", 0..usize::MAX)?;
                (0..count).try_for_each(|_| self.turn(body))
            }
        }
    }

    /// One turn of a loop. Its own `let` names end with it.
    fn turn(&mut self, body: &'a [Statement]) -> Result<(), Error> {
        self.spend()?;
        body.iter().try_for_each(|statement| self.statement(statement))?;
        for statement in body {
            if let StatementKind::Let(name, _) = &statement.kind {
                self.names.forget(name);
            }
        }
        Ok(())
    }

    fn axis(
        &mut self,
        AxisDeclaration { name, len, like, secret }: &'a AxisDeclaration,
    ) -> Result<(), Error> {
        let given = self.job.axes.get(name).map(Vec::as_slice);
        let (len, labels) = match (*len, like, given) {
            (Some(len), ..) => (len, &[][..]),
            (_, Some(like), _) => match self.axis_named(like)? {
                BANK | PEER => return self.refuse("`peer` is the second axis of the banks"),
                twin if given.is_some_and(|given| given != self.axes[twin].labels) => {
                    return self
                        .refuse(format!("the job gives `{name}` other labels than `{like}`"));
                }
                twin => (self.axes[twin].len, self.axes[twin].labels),
            },
            (.., Some(labels)) => (labels.len(), labels),
            _ => return self.refuse(format!("the job has no labels for axis `{name}`")),
        };
        if self.build.size([len])? == 0 {
            return self.refuse(format!("axis `{name}` is empty"));
        }
        if self.has_filers && name == FILER_AXIS {
            let register = crate::register::read(labels);
            self.build.circuit.register = register.map_err(|cause| self.build.error(cause))?;
        }
        self.axes.push(AxisInfo { name, len, labels });
        secret.iter().try_for_each(|_| self.list_keys())?;
        self.define(name, Binding::Axis(self.axes.len() - 1))
    }

    fn map(&mut self, MapDeclaration { name, from, to }: &'a MapDeclaration) -> Result<(), Error> {
        let from = self.axis_named(from)?;
        let to = self.axis_named(to)?;
        let targets = self.given("map", name, &self.job.maps, self.axes[from].len)?;
        let AxisInfo { name: to_name, len: to_len, .. } = self.axes[to];
        let mut sorted = targets.to_vec();
        sorted.sort_unstable();
        if sorted.last().is_some_and(|&target| target as usize >= to_len) {
            return self.refuse(format!("map `{name}` points past the end of axis `{to_name}`"));
        }
        let fan_in = sorted.chunk_by(u32::eq).map(<[u32]>::len).max().unwrap_or(0);
        self.define(name, Binding::Map(Map { name, from, to, fan_in }))
    }

    /// The job's data for a declaration.
    fn given<T>(
        &self,
        kind: &str,
        name: &str,
        data: &'a BTreeMap<String, Vec<T>>,
        len: usize,
    ) -> Result<&'a [T], Error> {
        let values = data.get(name).map_or(&[][..], Vec::as_slice);
        if values.len() != len {
            let given = values.len();
            return self
                .refuse(format!("{kind} `{name}` needs {len} values, and the job has {given}"));
        }
        Ok(values)
    }

    fn param(&mut self, array: &'a ArrayDeclaration) -> Result<(), Error> {
        let axes = self.axes_named(&array.axes)?;
        let values = self.given("parameter", &array.name, &self.job.params, self.len(&axes)?)?;
        let Interval { low, high } = Interval::spanning(values.iter().copied());
        let range = self.build.fit(Interval::new(low, high))?;
        let node = self.build.node(Op::Param(array.name.clone()), values.len(), Some(range))?;
        self.define_value(&array.name, Value::array(node, axes, array.scale, Origin::default()))
    }

    fn input(&mut self, input: &'a InputStatement) -> Result<(), Error> {
        let bounds = &input.declaration;
        let array = &input.declaration.array;
        let axes = self.axes_named(&array.axes)?;
        if axes.contains(&BANK) {
            return self
                .refuse("every input has the axis `bank` already: use `peer` for the others");
        }
        let len = self.len(&axes)?;
        let earlier = self.build.circuit.inputs_of(input.author).iter();
        let offset = earlier.map(|&node| self.build.len(node)).sum();
        let (node, origin) = match input.author {
            Author::Bank => {
                let node = self.build.node(Op::Input(offset), len, None)?;
                self.build.circuit.inputs.push(node);
                (node, Origin::input((0..self.axes[BANK].len).collect()))
            }
            Author::Filer if self.build.circuit.register.is_empty() => {
                return self.refuse("declare `axis filer` first: its labels are the register");
            }
            Author::Filer => {
                let node = self.build.node(Op::Filed(offset), len, None)?;
                self.build.circuit.filer_inputs.push(node);
                let filer_alone = Some(Interval { low: 0, high: 0 });
                (node, Origin { filers: true, filer_alone, ..Origin::default() })
            }
        };
        let each = input.each_bounded.then_some(Interval { low: bounds.min, high: bounds.max });
        self.build.prove_input(node, each, bounds.gross)?;
        let value = Value::array(node, axes, array.scale, origin);
        self.define_value(&array.name, Value { row_of: Some(input.author), ..value })
    }
}
