//! The names that can be seen from some place in a program.

use super::{Axis, Value};
use std::collections::BTreeMap;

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

/// The program's names, and those of each function that is being called.
#[derive(Default)]
pub(super) struct Scope<'a> {
    /// Each has the number of names that came before it.
    program: BTreeMap<&'a str, (usize, Binding<'a>)>,
    calls: Vec<Call<'a>>,
}

struct Call<'a> {
    own: BTreeMap<&'a str, Binding<'a>>,
    horizon: usize,
}

impl<'a> Scope<'a> {
    pub fn len(&self) -> usize {
        self.program.len()
    }

    pub fn in_function(&self) -> bool {
        !self.calls.is_empty()
    }

    /// A function's own names hide the program's.
    pub fn get(&self, name: &str) -> Option<&Binding<'a>> {
        let call = self.calls.last();
        call.and_then(|call| call.own.get(name)).or_else(|| {
            let (before, binding) = self.program.get(name)?;
            call.is_none_or(|call| *before < call.horizon).then_some(binding)
        })
    }

    /// A function can change only its own names.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut Binding<'a>> {
        match self.calls.last_mut() {
            Some(call) => call.own.get_mut(name),
            None => self.program.get_mut(name).map(|(_, binding)| binding),
        }
    }

    /// Returns whether the name is new.
    pub fn define(&mut self, name: &'a str, binding: Binding<'a>) -> bool {
        match self.calls.last_mut() {
            Some(call) => call.own.insert(name, binding).is_none(),
            None => self.program.insert(name, (self.program.len(), binding)).is_none(),
        }
    }

    pub fn forget(&mut self, name: &str) {
        match self.calls.last_mut() {
            Some(call) => drop(call.own.remove(name)),
            None => drop(self.program.remove(name)),
        }
    }

    pub fn enter(&mut self, horizon: usize) {
        self.calls.push(Call { own: BTreeMap::new(), horizon });
    }

    pub fn leave(&mut self) {
        self.calls.pop();
    }
}
