//! Splits the source into tokens.

use super::Decimal;
use crate::Error;
use crate::error::Span;
use crate::limits::{MAX_NAME_BYTES, MAX_SCALE, MAX_SOURCE_BYTES};

/// Longer symbols come first, so that they win over their prefixes.
const SYMBOLS: [&str; 20] = [
    "->", "..", "<=", ">=", "==", "!=", "<", ">", "=", "+", "-", "*", "(", ")", "[", "]", "{", "}",
    ",", ":",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Token<'a> {
    /// A name, keyword or symbol.
    Text(&'a str),
    Number(Decimal),
    /// What stood between quotes, in which a doubled quote stands for one.
    Label(&'a str),
    End,
}

impl std::fmt::Display for Token<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Text(text) => write!(f, "`{text}`"),
            Self::Number(number) => write!(f, "`{number}`"),
            Self::Label(label) => write!(f, "\"{label}\""),
            Self::End => f.write_str("the end of the program"),
        }
    }
}

/// A token, and where it stands.
pub(super) struct PlacedToken<'a> {
    pub token: Token<'a>,
    pub line: u32,
    pub span: Span,
}

/// The last token is always [`Token::End`].
pub(super) fn tokens(source: &str) -> Result<Vec<PlacedToken<'_>>, Error> {
    if source.len() > MAX_SOURCE_BYTES {
        return Err(Error::new(1, format!("the source is longer than {MAX_SOURCE_BYTES} bytes")));
    }
    let mut tokens = Vec::new();
    let text = source.trim_start_matches('\u{feff}');
    let mut start = source.len() - text.len();
    for (line, (whole, text)) in (1..).zip(text.split_inclusive('\n').zip(text.lines())) {
        if let Some((at, hidden)) = text.char_indices().find(|&(_, c)| misleads(c)) {
            let error = Error::new(line, format!("{hidden:?} could hide text from a reviewer"));
            return Err(error.within(&(start + at..start + at)));
        }
        let mut rest = text.trim_ascii_start();
        while !rest.is_empty() && !rest.starts_with('#') {
            let at = start + text.len() - rest.len();
            let (token, len) = token(rest)
                .map_err(|cause| Error::new(line, cause).within(&(at..at + word(rest).len())))?;
            tokens.push(PlacedToken { token, line, span: at..at + len });
            rest = rest[len..].trim_ascii_start();
        }
        start += whole.len();
    }
    let (line, end) = tokens.last().map_or((1, 0), |last| (last.line, last.span.end));
    tokens.push(PlacedToken { token: Token::End, line, span: end..end });
    Ok(tokens)
}

/// Terminal controls, other line breaks and direction overrides make a comment look like code.
fn misleads(c: char) -> bool {
    (c.is_control() && c != '\t') || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn token(text: &str) -> Result<(Token<'_>, usize), String> {
    if let Some(symbol) = SYMBOLS.into_iter().find(|symbol| text.starts_with(symbol)) {
        return Ok((Token::Text(symbol), symbol.len()));
    }
    if text.starts_with('"') {
        return label(text);
    }
    let word = word(text);
    match text.chars().next().unwrap_or_default() {
        '0'..='9' => Ok((Token::Number(number(word)?), word.len())),
        'a'..='z' | 'A'..='Z' if word.len() <= MAX_NAME_BYTES => {
            Ok((Token::Text(word), word.len()))
        }
        'a'..='z' | 'A'..='Z' => Err(format!("a name is longer than {MAX_NAME_BYTES} bytes")),
        '/' => Err("there is no `/`: write divide(a, b, places, rounding)".into()),
        other => Err(format!("unexpected character {other:?}")),
    }
}

fn label(text: &str) -> Result<(Token<'_>, usize), String> {
    let mut end = 0;
    // A doubled quote reads as one quoted piece straight after another.
    while text[end..].starts_with('"') {
        end += 2 + text[end + 1..].find('"').ok_or("this label has no closing quote")?;
    }
    Ok((Token::Label(&text[1..end - 1]), end))
}

/// The leading letters, digits and underscores, with at most one dot inside them.
fn word(text: &str) -> &str {
    let run =
        |text: &str| text.bytes().take_while(|&b| b.is_ascii_alphanumeric() || b == b'_').count();
    let head = run(text);
    let tail = text[head..].strip_prefix('.').map_or(0, run);
    &text[..if tail > 0 { head + 1 + tail } else { head }]
}

fn number(word: &str) -> Result<Decimal, String> {
    let digits = word.replace('_', "");
    let scale = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len()) as u32;
    if scale > MAX_SCALE {
        return Err(format!("a number has more than {MAX_SCALE} decimal places"));
    }
    if digits.contains(char::is_alphabetic) {
        return Err("a number has only digits: write it out, as in 1_000_000.00".into());
    }
    let units = digits.replace('.', "").parse().map_err(|_| {
        format!("`{}` is not a number of at most 38 digits", &word[..word.len().min(50)])
    })?;
    Ok(Decimal { units, scale })
}
