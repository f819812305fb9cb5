//! The source text and its tree.

mod expression;
mod lexer;
mod parser;

pub use parser::WINDOW_MIB;
pub(crate) use parser::{have_one_outline, labels, parse};

use crate::circuit::Author;
use crate::error::Span;
use crate::{ArrayDeclaration, AxisDeclaration, InputDeclaration, MapDeclaration};

/// An exact decimal: `units` divided by ten to the `scale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Decimal {
    pub units: i128,
    pub scale: u32,
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let sign = if self.units < 0 { "-" } else { "" };
        let scale = self.scale as usize;
        let digits = format!("{:01$}", self.units.unsigned_abs(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        write!(f, "{sign}{whole}{}{fraction}", if scale > 0 { "." } else { "" })
    }
}

pub(crate) struct Statement {
    pub line: u32,
    pub span: Span,
    pub kind: StatementKind,
}

pub(crate) enum StatementKind {
    Currency(String),
    Window(u32),
    AllowLookalikes,
    Axis(AxisDeclaration),
    Map(MapDeclaration),
    Param(ArrayDeclaration),
    Input(InputStatement),
    Reader(String),
    Output(OutputStatement),
    KeepFor(crate::kept::Period),
    Keep(KeepStatement),
    Kept(crate::KeptDeclaration),
    Let(String, Expression),
    Assign(String, Expression),
    Repeat(Expression, Vec<Statement>),
    Function(Function),
}

pub(crate) struct Function {
    pub name: String,
    pub parameters: Vec<String>,
    pub body: Vec<Statement>,
    pub result: Expression,
}

pub(crate) struct InputStatement {
    pub declaration: InputDeclaration,
    pub author: Author,
    /// Whether it has the type `field`.
    pub wrapping: bool,
    /// Whether the source bounds each entry, rather than only the gross.
    pub each_bounded: bool,
}

pub(crate) struct OutputStatement {
    pub array: ArrayDeclaration,
    pub wrapping: bool,
    pub private: bool,
    pub value: Expression,
    pub when: Option<Expression>,
    pub to_filers: bool,
    /// If there are any, nobody else learns the value or the condition.
    pub readers: Vec<String>,
}

pub(crate) struct KeepStatement {
    pub array: ArrayDeclaration,
    pub value: Expression,
    /// How many times its range the kept array's shares hold.
    pub room: i128,
}

pub(crate) struct Expression {
    pub line: u32,
    pub span: Span,
    /// The height of this tree, which bounds every recursion over it.
    pub height: usize,
    pub kind: ExpressionKind,
}

pub(crate) enum ExpressionKind {
    Number(Decimal),
    Name(String),
    Binary(Operator, Box<[Expression; 2]>),
    Negate(Box<Expression>),
    Not(Box<Expression>),
    Call(String, Vec<Expression>),
    Subscript(Box<(Expression, Subscript)>),
}

/// What stands in square brackets after a value.
pub(crate) enum Subscript {
    Label(String),
    /// An axis, and a position on it.
    At(String, Position),
    Map(String),
}

pub(crate) enum Position {
    Label(String),
    Number(Expression),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operator {
    Or,
    And,
    Less,
    AtMost,
    Greater,
    AtLeast,
    Equal,
    Unequal,
    Add,
    Subtract,
    Multiply,
}

impl Expression {
    /// The name, if this is nothing more than one.
    pub fn name(&self) -> Option<&str> {
        match &self.kind {
            ExpressionKind::Name(name) => Some(name),
            _ => None,
        }
    }
}
