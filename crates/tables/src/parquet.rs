//! Reads a Parquet file as CSV, so that one reader has all the rules. Its names are line 1.
//!
//! The library trusts the sizes that a file states, so each is bounded before it gets there.

mod footer;
mod pages;
mod thrift;
mod values;
mod zones;

use crate::{
    Error, Source,
    cells::{FieldKinds, quote},
    guard::guarded,
    source::JOINED,
    unreadable,
};
use bytes::Bytes;
use jiff::tz::TimeZone;
use parquet::{errors::ParquetError, file::metadata::RowGroupMetaData};
use std::sync::Arc;
use values::Batch;

/// How many rows of each column are unpacked at once.
const BATCH: usize = 1024;

pub(crate) fn is_parquet(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PAR1") && bytes.get(4).is_none_or(|next| !next.is_ascii_graphic())
}

/// Why a file is refused.
enum Fault {
    Damaged,
    Joined,
    /// A limit, and what it counts.
    Over(usize, &'static str),
}

/// The library's own messages may quote a value.
impl From<ParquetError> for Fault {
    fn from(_: ParquetError) -> Self {
        Self::Damaged
    }
}

/// What is left of a limit on bytes.
#[derive(Clone, Copy)]
struct Allowance {
    limit: usize,
    used: usize,
}

impl Allowance {
    fn take(&mut self, len: usize) -> Result<(), Fault> {
        self.used = self.used.saturating_add(len);
        if self.used > self.limit { Err(Fault::Over(self.limit >> 20, "MiB")) } else { Ok(()) }
    }
}

/// A Parquet file's table as CSV, unless it unpacks to more than `limit` bytes.
pub fn parquet_as_csv(source: &Source, limit: usize) -> Result<String, Error> {
    table(source, limit).map(|(text, ..)| text)
}

/// A table's text, its types, and the columns that pandas lists although the file lacks them.
type Decoded = (String, FieldKinds, Vec<String>);

pub(crate) fn table(source: &Source, limit: usize) -> Result<Decoded, Error> {
    let decoded = guarded(|| decode(&source.bytes, Allowance { limit, used: 0 }));
    decoded.unwrap_or(Err(Fault::Damaged)).map_err(|fault| match fault {
        Fault::Over(limit, what) => source.error(format!("is over the limit of {limit} {what}")),
        Fault::Damaged if !source.bytes.get(1..).is_some_and(footer::has_a_start) => source.error(
            "is no sound Parquet file: it is damaged or cut short, fails its own checksums, or has \
             another compression than Snappy, Zstandard, gzip or LZ4",
        ),
        Fault::Damaged | Fault::Joined => source.error(JOINED),
    })
}

/// The size that a file's footer states.
pub(crate) fn extent(file: &[u8]) -> Option<crate::Extent> {
    let metadata = guarded(|| footer::read(file))?.ok()?;
    let sum = |of: fn(&RowGroupMetaData) -> i64| {
        let each =
            metadata.row_groups().iter().map(|group| usize::try_from(of(group)).unwrap_or(0));
        each.fold(0, usize::saturating_add).min(crate::source::MAX_FILE_BYTES)
    };
    let rows = sum(RowGroupMetaData::num_rows);
    Some(crate::Extent { bytes: sum(RowGroupMetaData::total_byte_size), rows })
}

fn decode(file: &[u8], room: Allowance) -> Result<Decoded, Fault> {
    let metadata = footer::read(file)?;
    let columns = metadata.file_metadata().schema_descr().columns();
    let rows: i128 = metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    let rows = usize::try_from(rows).map_err(|_| Fault::Damaged)?;
    // Each field takes a byte at least.
    { room }.take(rows.saturating_mul(columns.len()))?;
    let mut text = String::new();
    for column in columns {
        let path = column.path().parts();
        let name = path[..if column.max_rep_level() > 0 { 1 } else { path.len() }].join(".");
        // A first name may start with the `#` of a header, which must then start the line.
        match name.contains([',', '"', '\n', '\r']) {
            true => quote(&name, &mut text),
            false => text += &name,
        }
        text.push(',');
    }
    text.pop().ok_or(Fault::Damaged)?;
    text.push('\n');
    let file = Arc::new(Bytes::copy_from_slice(file));
    let zones = zones::read(metadata.file_metadata());
    let mut table = DecodingTable { file, zones, text, pages: room, fields: room };
    for group in metadata.row_groups().iter().filter(|group| group.num_rows() != 0) {
        table.add(group, room)?;
    }
    let mut kinds = FieldKinds::of_columns(columns.iter().map(|it| values::kind(it)).collect());
    kinds.zones = table.zones;
    Ok((table.text, kinds, zones::lost_columns(metadata.file_metadata())))
}

/// A table while its row groups are read.
struct DecodingTable {
    file: Arc<Bytes>,
    zones: Vec<Option<TimeZone>>,
    text: String,
    /// The room for all unpacked pages.
    pages: Allowance,
    /// The room for the text.
    fields: Allowance,
}

impl DecodingTable {
    /// `indexes` is the room for what the library holds beside the group's pages.
    fn add(&mut self, group: &RowGroupMetaData, mut indexes: Allowance) -> Result<(), Fault> {
        let mut left = usize::try_from(group.num_rows()).map_err(|_| Fault::Damaged)?;
        let mut chunks = Vec::new();
        for chunk in group.columns() {
            let open = || pages::open(&self.file, chunk, left, &mut self.pages, &mut indexes);
            // Nothing of a list is read.
            chunks.push((chunk.column_descr().max_rep_level() == 0).then(open).transpose()?);
        }
        let mut list = String::new();
        unreadable::mark("a list\n", &mut list);
        while left > 0 {
            let rows = left.min(BATCH);
            let mut batches = Vec::new();
            let columns = group.schema_descr().columns().iter().zip(&self.zones);
            for (chunk, (column, zone)) in chunks.iter_mut().zip(columns) {
                batches.push(match chunk {
                    Some(chunk) => {
                        Batch { column, zone: zone.as_ref(), rows, room: &mut self.fields }
                            .read(chunk)?
                    }
                    None => self.fields.take(list.len() * rows).map(|()| list.repeat(rows))?,
                });
            }
            let mut fields: Vec<_> = batches.iter().map(|batch| batch.split('\n')).collect();
            for _ in 0..rows {
                for column in &mut fields {
                    self.text.extend([column.next().unwrap_or_default(), ","]);
                }
                self.text.pop();
                // An empty line would be no row.
                if self.text.ends_with('\n') {
                    self.fields.take(2)?;
                    self.text += "\"\"";
                }
                self.text.push('\n');
            }
            left -= rows;
        }
        Ok(())
    }
}
