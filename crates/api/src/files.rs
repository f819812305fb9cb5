//! Files in requests.

use super::Problem;
use base64::prelude::*;
use serde::{Deserialize, Serialize};
use tidewater_tables::{Reading, Source};
use utoipa::ToSchema;

/// A file in a request. It has no `Debug`, since it may be a book.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextFile {
    /// Its name, which errors quote.
    pub name: String,
    /// Its contents, as text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// Or its bytes: gzip, xlsx, or text that is not UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<String>,
    /// How to read it.
    #[serde(flatten)]
    pub reading: Reading,
}

impl TextFile {
    /// A file that needs no options.
    pub fn new(name: impl Into<String>, text: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            text: Some(text.into()),
            base64: None,
            reading: Reading::default(),
        }
    }
}

impl From<&Source> for TextFile {
    fn from(Source { name, bytes, reading }: &Source) -> Self {
        // Only the node knows the order's layout, and so the encoding. All read these bytes alike.
        let is_plain = |byte: &u8| matches!(byte, b' '..=b'~' | b'\t' | b'\n' | b'\r');
        let is_plain = reading.encoding.is_none() && bytes.iter().all(is_plain);
        let text = str::from_utf8(bytes).ok().filter(|_| is_plain);
        let base64 = text.is_none().then(|| BASE64_STANDARD.encode(bytes));
        Self { name: name.clone(), text: text.map(Into::into), base64, reading: reading.clone() }
    }
}

impl TryFrom<TextFile> for Source {
    type Error = Problem;

    fn try_from(TextFile { name, text, base64, mut reading }: TextFile) -> Result<Self, Problem> {
        let bytes = match (text, base64) {
            (Some(text), None) => {
                // Not none, which a layout would fill in.
                reading.encoding = Some("utf-8".into());
                Some(text.into_bytes())
            }
            (None, Some(base64)) => BASE64_STANDARD.decode(base64).ok(),
            _ => None,
        };
        let refuse =
            || Problem::invalid(format_args!("{name}: give either `text` or valid `base64`"));
        Ok(Self { bytes: bytes.ok_or_else(refuse)?, name, reading })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_program::{compile, library::Disclosure};
    use tidewater_tables::{read_book, read_catalogue};

    #[test]
    fn text_is_not_decoded_again_by_its_layout() {
        let catalogue = Source::new("catalogue", "cell,group,limit\nZ\u{fc}rich,g,5\n");
        let job = read_catalogue(&catalogue, Disclosure::Cells).unwrap();
        let mut book = TextFile::new("book", "cell,amount\nZ\u{fc}rich,20\n");
        book.reading.layout = Some("gross = 1..99\nencoding = windows-1252\n".into());
        let read = read_book(&compile(job.into(), 4).unwrap(), &[], &[book.try_into().unwrap()]);
        assert_eq!(read.unwrap().totals[0].net, "20.00");
    }

    #[test]
    fn bytes_that_happen_to_be_utf8_are_left_to_the_layouts_encoding() {
        // UTF-16, ISO-2022-JP and GBK.
        for bytes in [&b"a\0,\0"[..], b"\x1b$B;3ED\x1b(B", b"\xc3\xa9\xcc\xa8"] {
            let arrived = Source::try_from(TextFile::from(&Source::new("book", bytes))).unwrap();
            assert_eq!((&*arrived.bytes, arrived.reading.encoding), (bytes, None));
        }
    }
}
