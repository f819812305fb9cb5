//! Refusals, and where in the source they belong.

use annotate_snippets::{AnnotationKind, Group, Level, Renderer, Snippet};
use std::ops::Range;

/// Some bytes of the source.
pub(crate) type Span = Range<usize>;

/// Why a program or a bank's figures were refused. It never quotes a secret figure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct Error {
    /// The source line at fault, from 1.
    pub line: u32,
    /// What is wrong there. For a fault in the text, the column and an excerpt follow.
    pub cause: String,
    span: Option<Span>,
}

impl Error {
    /// A fault on this line, or on the first if it is in the job as a whole.
    pub fn new(line: u32, cause: impl Into<String>) -> Self {
        Self { line, cause: cause.into(), span: None }
    }

    /// Puts the fault in this part of the source, unless a smaller part has it already.
    pub(crate) fn within(mut self, span: &Span) -> Self {
        self.span.get_or_insert(span.clone());
        self
    }

    /// Adds the column and an excerpt. A fault that has only a line takes all of that line.
    pub(crate) fn quoting(self, source: &str) -> Self {
        let mut lines = source.split_inclusive('\n');
        let start: usize = lines.by_ref().take(self.line as usize - 1).map(str::len).sum();
        let text = lines.next().unwrap_or_default().trim_end();
        let indent = text.len() - text.trim_start().len();
        let marked = self.span.as_ref().map_or(indent..text.len(), |span| {
            let [from, to] =
                [span.start, span.end].map(|at| at.saturating_sub(start).min(text.len()));
            from.max(indent)..to.max(indent)
        });
        let column = text[..marked.start].trim_start_matches('\u{feff}').chars().count() + 1;
        let snippet = Snippet::source(text)
            .line_start(self.line as usize)
            .annotation(AnnotationKind::Primary.span(marked));
        let excerpt = Renderer::plain().render(&[Group::with_level(Level::ERROR).element(snippet)]);
        Self { cause: format!("{} (column {column})\n{excerpt}", self.cause), ..self }
    }
}
