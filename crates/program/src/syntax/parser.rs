//! Parses statements.

use super::lexer::{PlacedToken, Token, tokens};
use super::{
    Decimal, Function, InputStatement, KeepStatement, OutputStatement, Statement, StatementKind,
};
use crate::circuit::Author;
use crate::error::Span;
use crate::keys::KeyKind;
use crate::limits::{MAX_NESTING, MAX_SCALE};
use crate::{ArrayDeclaration, AxisDeclaration, Error, InputDeclaration, MapDeclaration};
use crate::{KeptDeclaration, RowRules};
use tidewater_algebra::ring::Modulus;

const KEYWORDS: [&str; 13] = [
    "axis", "map", "param", "input", "output", "private", "let", "repeat", "when", "in", "and",
    "or", "not",
];

/// The MiB of stock that a cold session may make ahead. The least is the default.
pub const WINDOW_MIB: std::ops::RangeInclusive<u32> = 352..=65_536;

/// Parses a whole program.
pub(crate) fn parse(source: &str) -> Result<Vec<Statement>, Error> {
    let mut parser = Parser { tokens: tokens(source)?, at: 0, depth: 0 };
    let mut statements = Vec::new();
    while parser.peek() != Token::End {
        if parser.peek() == Token::Text("currency") && !statements.is_empty() {
            return Err(Error::new(parser.line(), "`currency` stands once, before all else"));
        }
        if let Some(Statement { line, kind: StatementKind::Window(_), .. }) = statements.last() {
            return Err(Error::new(*line, "`window` stands once, after all else"));
        }
        statements.push(parser.statement()?);
    }
    Ok(statements)
}

/// Whether two programs differ at most in their comments, the lines that compute nothing, and the numbers of their
/// declarations and of `repeat`.
pub(crate) fn have_one_outline(one: &str, other: &str) -> bool {
    fn outline(source: &str) -> Option<Vec<Option<Token<'_>>>> {
        use StatementKind::{AllowLookalikes, Currency, Window};
        let mut settings = parse(source).ok()?;
        let formulas = formulas_of(&settings);
        settings.retain(|it| matches!(it.kind, AllowLookalikes | Currency(_) | Window(_)));
        let mut tokens = tokens(source).ok()?;
        tokens.retain(|own| settings.iter().all(|it| !it.span.contains(&own.span.start)));
        let is_fixed = |own: &PlacedToken<'_>| {
            !matches!(own.token, Token::Number(_))
                || formulas.iter().any(|it| it.contains(&own.span.start))
        };
        Some(tokens.iter().map(|own| is_fixed(own).then_some(own.token)).collect())
    }
    outline(one).is_some_and(|own| outline(other) == Some(own))
}

/// Where these statements compute their values.
fn formulas_of(statements: &[Statement]) -> Vec<Span> {
    let mut spans = Vec::new();
    for Statement { kind, span, .. } in statements {
        match kind {
            StatementKind::Axis(_) | StatementKind::Param(_) | StatementKind::Input(_) => {}
            StatementKind::Repeat(_, body) => spans.extend(formulas_of(body)),
            StatementKind::Output(output) => spans.push(output.value.span.start..span.end),
            _ => spans.push(span.clone()),
        }
    }
    spans
}

/// Every label that a program has in quotes.
pub(crate) fn labels(source: &str) -> Vec<String> {
    let mut parser = Parser { tokens: tokens(source).unwrap_or_default(), at: 0, depth: 0 };
    let places = 0..parser.tokens.len();
    let label_at = |at| {
        parser.at = at;
        parser.label()
    };
    places.filter_map(label_at).collect()
}

pub(super) struct Parser<'a> {
    tokens: Vec<PlacedToken<'a>>,
    at: usize,
    depth: usize,
}

impl<'a> Parser<'a> {
    pub fn peek(&self) -> Token<'a> {
        self.tokens[self.at].token
    }

    pub fn line(&self) -> u32 {
        self.tokens[self.at].line
    }

    /// Where the next token starts.
    pub fn start(&self) -> usize {
        self.tokens[self.at].span.start
    }

    /// From `start` to the end of the token just read.
    pub fn since(&self, start: usize) -> Span {
        start..self.tokens[self.at - 1].span.end
    }

    pub fn label(&mut self) -> Option<String> {
        let Token::Label(label) = self.peek() else { return None };
        self.at += 1;
        Some(label.replace("\"\"", "\""))
    }

    /// Takes the next token if it is this text, and says whether it was.
    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.peek() == Token::Text(text);
        self.at += usize::from(found);
        found
    }

    pub fn expect(&mut self, text: &str) -> Result<(), Error> {
        if self.eat(text) { Ok(()) } else { Err(self.expected(&format!("`{text}`"))) }
    }

    pub fn expected(&self, what: &str) -> Error {
        Error::new(self.line(), format!("expected {what}, found {}", self.peek()))
            .within(&self.tokens[self.at].span)
    }

    /// An error about the token just read.
    pub fn refuse(&self, cause: impl Into<String>) -> Error {
        let last = &self.tokens[self.at.saturating_sub(1)];
        Error::new(last.line, cause).within(&last.span)
    }

    pub fn too_deep(&self) -> Error {
        self.refuse(format!("this nests deeper than {MAX_NESTING} levels: split it with `let`"))
    }

    /// Parses one level further in.
    pub fn nested<T>(
        &mut self,
        parse: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        if self.depth == MAX_NESTING {
            return Err(self.too_deep());
        }
        self.depth += 1;
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }

    /// Items separated by commas, up to and including `close`.
    pub fn list<T>(
        &mut self,
        close: &str,
        item: fn(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        self.expect(close)?;
        Ok(items)
    }

    pub fn number(&mut self) -> Result<Decimal, Error> {
        let Token::Number(number) = self.peek() else { return Err(self.expected("a number")) };
        self.at += 1;
        Ok(number)
    }

    pub fn name(&mut self) -> Result<String, Error> {
        let name = self.dotted_name()?;
        if name.contains('.') {
            return Err(self.refuse("only an output's name may contain a dot"));
        }
        Ok(name)
    }

    fn dotted_name(&mut self) -> Result<String, Error> {
        match self.peek() {
            Token::Text(text)
                if text.starts_with(char::is_alphabetic) && !KEYWORDS.contains(&text) =>
            {
                self.at += 1;
                Ok(text.into())
            }
            _ => Err(self.expected("a name")),
        }
    }

    fn count<T: TryFrom<i128>>(&mut self) -> Result<T, Error> {
        let number = self.number()?;
        (number.units.try_into().ok().filter(|_| number.scale == 0))
            .ok_or_else(|| self.refuse(format!("`{number}` is too large or not a whole number")))
    }

    fn statement(&mut self) -> Result<Statement, Error> {
        let line = self.line();
        let start = self.start();
        let kind = match self.peek() {
            Token::Text("currency") => StatementKind::Currency(self.after_keyword(Self::currency)?),
            Token::Text("window") => StatementKind::Window(self.after_keyword(Self::window)?),
            Token::Text("allow") => {
                self.after_keyword(|parser| parser.expect("lookalikes"))?;
                StatementKind::AllowLookalikes
            }
            Token::Text("axis") => StatementKind::Axis(self.after_keyword(Self::axis)?),
            Token::Text("function") => StatementKind::Function(self.after_keyword(Self::function)?),
            Token::Text("map") => StatementKind::Map(self.after_keyword(Self::map)?),
            Token::Text("param") => StatementKind::Param(self.after_keyword(Self::param)?),
            Token::Text("input") => StatementKind::Input(self.after_keyword(Self::input)?),
            Token::Text("reader") => StatementKind::Reader(self.after_keyword(Self::reader)?),
            Token::Text("keep") => self.after_keyword(Self::keep)?,
            Token::Text("kept") => StatementKind::Kept(self.after_keyword(Self::kept)?),
            Token::Text("output" | "private") => StatementKind::Output(self.output()?),
            _ => return self.computation(false),
        };
        Ok(Statement { line, span: self.since(start), kind })
    }

    /// Parses what follows the next token.
    fn after_keyword<T>(&mut self, parse: fn(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        self.at += 1;
        parse(self)
    }

    /// A statement that may stand in a loop.
    fn computation(&mut self, in_loop: bool) -> Result<Statement, Error> {
        let line = self.line();
        let start = self.start();
        let kind = if self.eat("let") {
            let name = self.name()?;
            self.expect("=")?;
            StatementKind::Let(name, self.expression()?)
        } else if self.eat("repeat") {
            StatementKind::Repeat(self.expression()?, self.nested(Self::block)?)
        } else if in_loop {
            let name = self.name().map_err(|_| self.expected("`let`, an assignment or `}`"))?;
            self.expect("=")?;
            StatementKind::Assign(name, self.expression()?)
        } else {
            return Err(self.expected("axis, map, param, input, function, let, repeat or output"));
        };
        Ok(Statement { line, span: self.since(start), kind })
    }

    fn block(&mut self) -> Result<Vec<Statement>, Error> {
        self.expect("{")?;
        let mut body = Vec::new();
        while !self.eat("}") {
            body.push(self.computation(true)?);
        }
        Ok(body)
    }

    fn function(&mut self) -> Result<Function, Error> {
        let name = self.name()?;
        self.expect("(")?;
        let parameters = self.list(")", Self::name)?;
        let mut body = Vec::new();
        if self.eat("=") {
            return Ok(Function { name, parameters, body, result: self.expression()? });
        }
        self.expect("{").map_err(|_| self.expected("`=` or `{`"))?;
        while matches!(self.peek(), Token::Text("let" | "repeat")) {
            body.push(self.computation(false)?);
        }
        self.expect("return").map_err(|_| self.expected("`let`, `repeat` or `return`"))?;
        let result = self.expression()?;
        self.expect("}")?;
        Ok(Function { name, parameters, body, result })
    }

    fn currency(&mut self) -> Result<String, Error> {
        let code = Some(self.name()?).filter(|code| crate::is_currency_code(code));
        code.ok_or_else(|| self.refuse("a currency is three capitals, such as USD"))
    }

    fn window(&mut self) -> Result<u32, Error> {
        let mib = Some(self.count()?).filter(|mib| WINDOW_MIB.contains(mib));
        let (least, most) = WINDOW_MIB.into_inner();
        mib.ok_or_else(|| self.refuse(format!("a window has from {least} to {most} MiB")))
    }

    fn axis(&mut self) -> Result<AxisDeclaration, Error> {
        let mut axis = AxisDeclaration { name: self.name()?, len: None, like: None, secret: None };
        if self.eat("secret") {
            axis.len = Some(self.count()?);
            let kinds = [("lei", KeyKind::Lei), ("iban", KeyKind::Iban)];
            let named = kinds.into_iter().find(|(word, _)| self.eat(word));
            axis.secret = Some(named.map_or(KeyKind::Text, |(_, kind)| kind));
        } else if self.eat("=") {
            match self.peek() {
                Token::Number(_) => axis.len = Some(self.count()?),
                _ => {
                    axis.like = Some(self.name().map_err(|_| self.expected("a length or an axis"))?)
                }
            }
        }
        Ok(axis)
    }

    fn map(&mut self) -> Result<MapDeclaration, Error> {
        let name = self.name()?;
        self.expect(":")?;
        let from = self.name()?;
        self.expect("->")?;
        Ok(MapDeclaration { name, from, to: self.name()? })
    }

    /// The axes and type that follow a name, and whether the type is `field`.
    fn array(&mut self, name: String) -> Result<(ArrayDeclaration, bool), Error> {
        let axes = self.axes()?;
        self.typed(name, axes)
    }

    fn axes(&mut self) -> Result<Vec<String>, Error> {
        if self.eat("[") { self.list("]", Self::name) } else { Ok(Vec::new()) }
    }

    fn author(&mut self) -> Result<Author, Error> {
        if !self.eat("from") {
            return Ok(Author::Bank);
        }
        self.expect(crate::FILER_AXIS)?;
        Ok(Author::Filer)
    }

    fn typed(
        &mut self,
        name: String,
        axes: Vec<String>,
    ) -> Result<(ArrayDeclaration, bool), Error> {
        self.expect(":")?;
        let wrapping = self.peek() == Token::Text("field");
        let scale = match self.peek() {
            Token::Text("field" | "integer") => self.after_keyword(|_| Ok(0))?,
            _ => self.decimal_type()?,
        };
        Ok((ArrayDeclaration { name, axes, scale }, wrapping))
    }

    fn decimal_type(&mut self) -> Result<u32, Error> {
        self.expect("decimal").map_err(|_| self.expected("integer, decimal(places) or field"))?;
        self.expect("(")?;
        let scale = self.count()?;
        if scale > MAX_SCALE {
            return Err(self.refuse(format!("a decimal has at most {MAX_SCALE} places")));
        }
        self.expect(")")?;
        Ok(scale)
    }

    fn param(&mut self) -> Result<ArrayDeclaration, Error> {
        let name = self.name()?;
        match self.array(name)? {
            (array, false) => Ok(array),
            _ => Err(self.refuse("a parameter is an integer or a decimal")),
        }
    }

    fn input(&mut self) -> Result<InputStatement, Error> {
        let name = self.name()?;
        let axes = self.axes()?;
        let author = self.author()?;
        let (array, wrapping) = self.typed(name, axes)?;
        if wrapping {
            let max = Modulus::F61.prime() as i128 - 1;
            let rows = self.row_rules();
            let declaration = InputDeclaration { array, min: 0, max, gross: None, rows };
            return Ok(InputStatement { declaration, author, wrapping, each_bounded: false });
        }
        let each = if self.eat("in") { Some(self.interval(array.scale)?) } else { None };
        let gross = if self.eat("gross") { Some(self.bound(array.scale)?) } else { None };
        let (min, max) = each.or(gross.map(|gross| (-gross, gross))).ok_or_else(|| {
            self.refuse("an input needs bounds: add `in LOW .. HIGH`, `gross TOTAL` or both")
        })?;
        // `min.max(-max)` is the least size that an entry can have.
        if min >= max || gross.is_some_and(|gross| gross <= 0 || gross < min.max(-max)) {
            return Err(self.refuse("these bounds leave a bank no choice of figure"));
        }
        let rows = self.row_rules();
        let declaration = InputDeclaration { array, min, max, gross, rows };
        Ok(InputStatement { declaration, author, wrapping, each_bounded: each.is_some() })
    }

    /// `unique` and `required`, in either order.
    fn row_rules(&mut self) -> RowRules {
        let required_first = self.eat("required");
        let unique = self.eat("unique");
        let required_last = self.eat("required");
        RowRules { unique, required: required_first || required_last }
    }

    fn interval(&mut self, scale: u32) -> Result<(i128, i128), Error> {
        let min = self.bound(scale)?;
        self.expect("..")?;
        Ok((min, self.bound(scale)?))
    }

    fn bound(&mut self, scale: u32) -> Result<i128, Error> {
        let sign = if self.eat("-") { -1 } else { 1 };
        let number = self.number()?;
        (scale.checked_sub(number.scale))
            .and_then(|missing| number.units.checked_mul(sign * 10i128.pow(missing)))
            .ok_or_else(|| self.refuse(format!("`{number}` does not fit this input's type")))
    }

    fn output(&mut self) -> Result<OutputStatement, Error> {
        let private = self.eat("private");
        self.expect("output")?;
        let name = self.dotted_name()?;
        let (array, wrapping) = self.array(name)?;
        self.expect("=")?;
        let value = self.expression()?;
        let when = if self.eat("when") { Some(self.expression()?) } else { None };
        let has_audience = self.eat("to");
        if has_audience && private {
            return Err(
                self.refuse("a private output is for its own bank alone, and takes no `to`")
            );
        }
        let to_filers = has_audience && self.eat("filers");
        let mut readers = Vec::new();
        while has_audience && !to_filers && (readers.is_empty() || self.eat(",")) {
            readers.push(self.reader()?);
        }
        if has_audience && self.eat("when") {
            return Err(self.refuse("`when` comes before `to`"));
        }
        Ok(OutputStatement { array, wrapping, private, value, when, to_filers, readers })
    }

    fn keep(&mut self) -> Result<StatementKind, Error> {
        let name = self.name()?;
        if name == "for" && matches!(self.peek(), Token::Number(_)) {
            let count: u64 = self.count()?;
            let unit = self.name().map_err(|_| self.expected("seconds, minutes, hours or days"))?;
            let period = format!("{count} {unit}").parse();
            return period.map(StatementKind::KeepFor).map_err(|cause| self.refuse(cause));
        }
        let array = self.kept_array(name)?;
        self.expect("=")?;
        let value = self.expression()?;
        let room = if self.eat("room") { self.count()? } else { 1 };
        if room == 0 {
            return Err(self.refuse("`room` is a factor of at least 1"));
        }
        Ok(StatementKind::Keep(KeepStatement { array, value, room }))
    }

    fn kept(&mut self) -> Result<KeptDeclaration, Error> {
        let name = self.name()?;
        let array = self.kept_array(name)?;
        Ok(KeptDeclaration { array, alias: self.eat("as").then(|| self.name()).transpose()? })
    }

    fn kept_array(&mut self, name: String) -> Result<ArrayDeclaration, Error> {
        match self.array(name)? {
            (array, false) => Ok(array),
            _ => Err(self.refuse("a kept array is an integer or a decimal")),
        }
    }

    /// A reader's name, which may be in quotes.
    fn reader(&mut self) -> Result<String, Error> {
        if self.eat("filers") {
            return Err(self.refuse("`to filers` stands alone, and no reader has that name"));
        }
        self.label().map_or_else(|| self.name(), Ok)
    }
}
