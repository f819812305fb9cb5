//! Makes text of files, workbooks and Parquet alike.

use super::{Text, fold};
use crate::{
    Error, MAX_FILE_BYTES, Source,
    cells::FieldKinds,
    parquet,
    workbook::{self, SheetText},
};
use std::{borrow::Cow, collections::BTreeMap, sync::Arc};
use tidewater_program::Declarations;

/// As [`decode`], for any program. Its language tells `d` from `D`, so its files must too.
pub(crate) fn decode_for<'a>(
    declared: &Declarations,
    files: &'a [Source],
    columns: &[&str],
) -> Result<Vec<Text<'a>>, Error> {
    let inputs = declared.inputs.iter().chain(&declared.filer_inputs).map(|input| &input.array);
    let names = (inputs.chain(&declared.params).map(|array| &array.name))
        .chain(declared.maps.iter().map(|map| &map.name))
        .chain(declared.axes.iter().map(|axis| &axis.name));
    let mut seen = BTreeMap::new();
    let has_twin = |name: &&str| *seen.entry(fold(name)).or_insert(name.to_string()) != *name;
    let names = names.map(String::as_str).chain(columns.iter().copied());
    let twins: Arc<[_]> = names.filter(has_twin).map(fold).collect();
    let texts = decode(files, columns)?.into_iter();
    let secret = declared.secret_axis().map(|axis| Arc::from(axis.name));
    Ok(texts.map(|text| Text { twins: twins.clone(), secret: secret.clone(), ..text }).collect())
}

/// Decodes files, and checks that their options name only these columns.
pub(crate) fn decode<'a>(files: &'a [Source], columns: &[&str]) -> Result<Vec<Text<'a>>, Error> {
    let mut texts = Vec::new();
    let mut unpacked = 0;
    for source in files {
        let known = |name: &&String| columns.iter().any(|column| fold(column) == fold(name));
        if let Some(name) = source.reading.columns.keys().find(|name| !known(name)) {
            let known = columns.join(",");
            return Err(source.error(format!("--column names {name:?}, which is not in `{known}`")));
        }
        let is_unfit = |symbol: &String| {
            symbol.contains(|c: char| c.is_numeric() || "()+-".contains(c))
                || symbol.trim_matches(['.', ',', ' ']).is_empty()
        };
        if source.reading.symbol.as_ref().is_some_and(is_unfit) {
            return Err(source.error("--symbol takes a currency's sign or code, such as $"));
        }
        let typed = |content: String, kinds| Text {
            source,
            sheet: None,
            content: content.into(),
            is_typed: true,
            kinds,
            is_whole: true,
            control: None,
            other_controls: Vec::new(),
            hidden: Arc::default(),
            twins: Arc::default(),
            secret: None,
            outer_columns: Vec::new(),
        };
        if workbook::is_workbook(&source.bytes) {
            let sheets = workbook::sheets(source)?;
            let hidden: Arc<[_]> = sheets.hidden.into();
            let text = |SheetText { name, text, kinds }| Text {
                sheet: Some(name),
                hidden: hidden.clone(),
                ..typed(text, kinds)
            };
            unpacked += sheets.unpacked_len;
            texts.extend(sheets.texts.into_iter().map(text));
        } else if parquet::is_parquet(&source.bytes) {
            let (content, kinds, lost) = parquet::table(source, MAX_FILE_BYTES)?;
            unpacked += content.len();
            // The note of a single file may be left from before a column was dropped.
            let outer_columns = if files.len() > 1 { lost } else { Vec::new() };
            texts.push(Text { outer_columns, ..typed(content, kinds) });
        } else {
            let content = with_plain_ends(source.text()?);
            unpacked += content.len();
            let is_whole = content.ends_with(['\n', '\r']);
            let blank = typed(String::new(), FieldKinds::default());
            texts.push(Text { content, is_typed: false, is_whole, ..blank });
        }
        // All are held at once, and a small request can bring any number of packed files.
        if unpacked > MAX_FILE_BYTES && files.len() > 1 {
            let limit = MAX_FILE_BYTES >> 20;
            return Err(
                source.error(format!("takes the files over their limit of {limit} MiB in all"))
            );
        }
    }
    Ok(texts)
}

/// Mainframes end a line with NEL, and DOS a file with Ctrl-Z. Where lines end in the usual way, a
/// NEL is part of a field.
fn with_plain_ends(mut text: Cow<str>) -> Cow<str> {
    const ENDS: [char; 3] = ['\u{85}', '\u{2028}', '\u{2029}'];
    if text.ends_with('\u{1a}') {
        text = text.trim_end_matches('\u{1a}').to_owned().into();
    }
    if !text.trim_end().contains(['\n', '\r']) && text.contains(ENDS) {
        text = text.replace(ENDS, "\n").into();
    }
    text
}
