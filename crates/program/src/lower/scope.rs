//! What a name can stand for.

use super::{Axis, Value};

pub(super) type Scope<'a> = crate::scope::Scope<'a, Binding<'a>>;

#[derive(Clone)]
pub(super) enum Binding<'a> {
    Axis(Axis),
    Map(Map<'a>),
    Value {
        value: Box<Value>,
        assignable: bool,
    },
    /// `horizon` counts the program's names that its body can see, which leaves out its own.
    Function {
        function: &'a crate::syntax::Function,
        horizon: usize,
    },
}

#[derive(Clone, Copy)]
pub(super) struct Map<'a> {
    /// The map's name in the job.
    pub name: &'a str,
    pub from: Axis,
    pub to: Axis,
    /// The most positions that go to one.
    pub fan_in: usize,
}
