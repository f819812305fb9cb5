//! Splits the source into tokens.

use super::Decimal;
use crate::Error;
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
    End,
}

impl std::fmt::Display for Token<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Text(text) => write!(f, "`{text}`"),
            Self::Number(number) => write!(f, "`{number}`"),
            Self::End => f.write_str("the end of the program"),
        }
    }
}

/// The tokens with their lines. The last is always [`Token::End`].
pub(super) fn tokens(source: &str) -> Result<Vec<(u32, Token<'_>)>, Error> {
    if source.len() > MAX_SOURCE_BYTES {
        return Err(Error::new(1, format!("the source is longer than {MAX_SOURCE_BYTES} bytes")));
    }
    let mut tokens = Vec::new();
    for (line, text) in (1..).zip(source.trim_start_matches('\u{feff}').lines()) {
        if let Some(hidden) = text.chars().find(|&c| misleads(c)) {
            return Err(Error::new(line, format!("{hidden:?} could hide text from a reviewer")));
        }
        let mut rest = text.trim_ascii_start();
        while !rest.is_empty() && !rest.starts_with('#') {
            let (token, len) = token(rest).map_err(|cause| Error::new(line, cause))?;
            tokens.push((line, token));
            rest = rest[len..].trim_ascii_start();
        }
    }
    tokens.push((tokens.last().map_or(1, |last| last.0), Token::End));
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
    let units = digits.replace('.', "").parse().map_err(|_| {
        format!("`{}` is not a number of at most 38 digits", &word[..word.len().min(50)])
    })?;
    Ok(Decimal { units, scale })
}
