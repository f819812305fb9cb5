//! The names that can be seen from some place in a program.

use std::collections::BTreeMap;

/// The program's names, and those of each function that is being called.
pub(crate) struct Scope<'a, B> {
    /// Each has the number of names that came before it.
    program: BTreeMap<&'a str, (usize, B)>,
    calls: Vec<Call<'a, B>>,
}

struct Call<'a, B> {
    own: BTreeMap<&'a str, B>,
    horizon: usize,
}

impl<B> Default for Scope<'_, B> {
    fn default() -> Self {
        Self { program: BTreeMap::new(), calls: Vec::new() }
    }
}

impl<'a, B> Scope<'a, B> {
    pub fn len(&self) -> usize {
        self.program.len()
    }

    pub fn in_function(&self) -> bool {
        !self.calls.is_empty()
    }

    /// A function's own names hide the program's.
    pub fn get(&self, name: &str) -> Option<&B> {
        let call = self.calls.last();
        call.and_then(|call| call.own.get(name)).or_else(|| {
            let (before, binding) = self.program.get(name)?;
            call.is_none_or(|call| *before < call.horizon).then_some(binding)
        })
    }

    /// A function can change only its own names.
    pub fn get_mut(&mut self, name: &str) -> Option<&mut B> {
        match self.calls.last_mut() {
            Some(call) => call.own.get_mut(name),
            None => self.program.get_mut(name).map(|(_, binding)| binding),
        }
    }

    /// Returns whether the name is new.
    pub fn define(&mut self, name: &'a str, binding: B) -> bool {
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
