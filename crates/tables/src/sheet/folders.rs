//! The columns that a partitioned table keeps in its folders' names, as in
//! `book/side=Short/part-0.parquet`. Its files often leave those columns out.

use super::{SEPARATORS, Text, fields_of, fold};
use crate::{
    Error, MAX_FILE_BYTES,
    cells::{FieldKind, quote},
    rows::reader,
};
use csv::ByteRecord;
use percent_encoding::percent_decode_str;

/// What Hive, Spark and Arrow name the folder of the rows that have no value.
const NO_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

/// The name and value of each folder in a path that is called `NAME=VALUE`.
pub(crate) fn folder_columns(path: &str) -> Vec<(String, String)> {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let folders = path.rsplit(['/', '\\']).skip(1).filter_map(|folder| folder.split_once('='));
    let mut columns: Vec<(String, String)> = Vec::new();
    for (name, value) in folders.filter(|(name, _)| !name.is_empty()) {
        let value = if value == NO_VALUE { String::new() } else { decode(value) };
        // Of two folders with one name, the inner one holds.
        if columns.iter().all(|(known, _)| fold(known) != fold(&decode(name))) {
            columns.insert(0, (decode(name), value));
        }
    }
    columns
}

impl Text<'_> {
    /// Puts those of its folders' columns before each row that are `wanted`, or that an option reads.
    /// The others are noted, since they need a role too.
    pub fn take_folders(&mut self, wanted: &[&str]) -> Result<(), Error> {
        let mut columns = folder_columns(&self.source.name);
        self.outer_columns.retain(|name| columns.iter().all(|(own, _)| fold(own) != fold(name)));
        columns
            .retain(|(name, _)| !self.headers().any(|line| line.names.contains(&self.key(name))));
        let reading = &self.source.reading;
        let parts =
            reading.columns.values().flat_map(|parts| parts.split(['+', '-']).chain([&**parts]));
        let named = reading.named_columns().map(|(_, name)| name);
        let kept = wanted
            .iter()
            .copied()
            .filter(|name| reading.columns.keys().all(|own| fold(own) != fold(name)));
        let read: Vec<_> = kept.chain(parts).chain(named).map(fold).collect();
        let (read, others): (Vec<_>, Vec<_>) =
            columns.into_iter().partition(|(name, _)| read.contains(&fold(name)));
        self.outer_columns.extend(others.into_iter().map(|(name, _)| name));
        match read.first() {
            None => Ok(()),
            Some((name, _)) if self.sheet.is_some() => Err(self.source.error(format!(
                "has the column {name:?} only in its folder's name, which is read for CSV and \
                 Parquet; put that column into the workbook"
            ))),
            Some(_) => self.prepend(&read),
        }
    }

    /// The first line is the header in every partitioned table.
    fn prepend(&mut self, columns: &[(String, String)]) -> Result<(), Error> {
        let header = self.content.trim_start().split(['\n', '\r']).next().unwrap_or_default();
        let widest = SEPARATORS.into_iter().rev().max_by_key(|own| fields_of(header, *own).len());
        let separator = widest.filter(|_| !self.is_typed).unwrap_or(b',');
        let [mut names, mut values] = [String::new(), String::new()];
        for (name, value) in columns {
            for (field, line) in [(name, &mut names), (value, &mut values)] {
                quote(field, line);
                line.push(separator.into());
            }
        }
        let mut rows = reader(self.content.as_bytes(), separator);
        let (mut record, mut text, mut start) = (ByteRecord::new(), String::new(), 0);
        let mut before = &names;
        while text.len() <= MAX_FILE_BYTES && rows.read_byte_record(&mut record).unwrap_or(false) {
            let end = rows.position().byte() as usize;
            let whole = &self.content[start..end];
            let row = whole.trim_start_matches(['\n', '\r']);
            let is_blank = record.as_slice().trim_ascii().is_empty();
            text.extend([
                &whole[..whole.len() - row.len()],
                if is_blank { "" } else { before },
                row,
            ]);
            before = if is_blank { before } else { &values };
            start = end;
        }
        text += &self.content[start..];
        self.source.check_size(text.len())?;
        self.content = text.into();
        if self.is_typed {
            self.kinds.prepend(columns.len(), FieldKind::Text);
        }
        Ok(())
    }
}
