//! The program's own functions. Each call is written out in full, with its arguments' axes and types.

use super::scope::Binding;
use super::{Lowering, Value};
use crate::Error;
use crate::syntax::{Expression, Function};

impl<'a> Lowering<'a> {
    pub fn apply(
        &mut self,
        function: &'a Function,
        horizon: usize,
        arguments: &[Expression],
    ) -> Result<Value, Error> {
        let Function { name, parameters, body, result } = function;
        if arguments.len() != parameters.len() {
            return self.refuse(format!("write {name}({})", parameters.join(", ")));
        }
        let bindings: Vec<_> =
            arguments.iter().map(|argument| self.argument(argument)).collect::<Result<_, _>>()?;
        let line = self.build.line;
        self.names.enter(horizon);
        let value = (parameters.iter().zip(bindings))
            .try_for_each(|(parameter, binding)| self.define(parameter, binding))
            .and_then(|()| body.iter().try_for_each(|statement| self.statement(statement)))
            .and_then(|()| self.expression(result));
        self.names.leave();
        self.build.line = line;
        value.map_err(|mut error| {
            if !self.names.in_function() && error.line != line {
                error.cause += &format!(", in the call of `{name}` on line {line}");
            }
            error
        })
    }

    /// An argument is a value, or the name of an axis or a map.
    fn argument(&mut self, argument: &Expression) -> Result<Binding<'a>, Error> {
        match argument.name().and_then(|name| self.names.get(name)) {
            Some(binding @ (Binding::Axis(_) | Binding::Map(_))) => Ok(binding.clone()),
            _ => Ok(Binding::Value { value: self.expression(argument)?.into(), assignable: false }),
        }
    }
}
