//! A Parquet file's footer: bounded before the library reads it, and then held against the file.

use super::{
    Fault,
    thrift::{ELEMENT, Value, walk},
};
use memchr::memmem;
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader,
};
use std::ops::Range;

/// The longest footer. The library takes about twenty times its length.
const MAX_BYTES: usize = 8 << 20;
/// The most columns, and groups of them. Each has a decompressor of its own.
const MAX_COLUMNS: usize = 2048;
/// How deep groups may nest. The library recurses, and copies each column's whole path.
const MAX_NESTING: usize = 32;
const MAX_NAME_BYTES: usize = 1024;

/// The metadata of a file that is one whole table.
pub(super) fn read(file: &[u8]) -> Result<ParquetMetaData, Fault> {
    let (body, footer) = split(file).ok_or(Fault::Damaged)?;
    if footer.len() > MAX_BYTES {
        return Err(Fault::Over(MAX_BYTES >> 20, "MiB for its footer; write larger row groups"));
    }
    check_schema(footer)?;
    // Given the first schema, the library passes over any further one.
    let options =
        ParquetMetaDataOptions::new().with_schema(ParquetMetaDataReader::decode_schema(footer)?);
    let metadata = ParquetMetaDataReader::decode_metadata_with_options(footer, Some(&options))?;
    let rows: i128 = metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    // Some writers leave the file's own count at zero.
    if ![0, rows].contains(&metadata.file_metadata().num_rows().into()) {
        return Err(Fault::Damaged);
    }
    check_gaps(body, &metadata)?;
    Ok(metadata)
}

/// Where a column's pages are in the file.
pub(super) fn span(chunk: &ColumnChunkMetaData) -> Option<Range<usize>> {
    let start = dictionary_offset(chunk).unwrap_or(chunk.data_page_offset());
    let start = usize::try_from(start).ok()?;
    Some(start..start.checked_add(chunk.compressed_size().try_into().ok()?)?)
}

/// Where a column's dictionary is. Some Java writers state 0 if it is absent, or is its first page.
pub(super) fn dictionary_offset(chunk: &ColumnChunkMetaData) -> Option<i64> {
    chunk.dictionary_page_offset().filter(|offset| *offset != 0)
}

/// What comes before the footer, and the footer.
fn split(file: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, len) = file.strip_suffix(b"PAR1")?.split_last_chunk()?;
    rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*len) as usize)?)
}

fn check_schema(mut footer: &[u8]) -> Result<(), Fault> {
    let mut fault = Fault::Damaged;
    // For each group that the walk is in, how many of its members are yet to come.
    let mut groups: Vec<i32> = Vec::new();
    let walked = walk(&mut footer, &mut |path, value| {
        let mut bound = |found: usize, most: usize, what| {
            if found > most {
                fault = Fault::Over(most, what);
            }
            (found <= most).then_some(())
        };
        match (path, value) {
            ([2], Value::List(len)) => bound(len.checked_sub(1)?, MAX_COLUMNS, "columns"),
            ([2], _) => None,
            ([2, ELEMENT], _) => {
                while groups.pop_if(|left| *left <= 0).is_some() {}
                groups.last_mut().into_iter().for_each(|left| *left -= 1);
                bound(groups.len(), MAX_NESTING, "levels of nested columns")
            }
            ([2, ELEMENT, 4], Value::Bytes(len)) => bound(len, MAX_NAME_BYTES, "bytes a name"),
            ([2, ELEMENT, 5], Value::Integer(members)) => {
                members.try_into().ok().map(|members| groups.push(members))
            }
            ([2, ELEMENT, field @ ..], _) => has_its_type(field, value).then_some(()),
            _ => Some(()),
        }
    });
    walked.ok_or(fault)
}

/// The library reads a schema's field by its number alone. One of another type would let it see
/// other columns than were counted.
fn has_its_type(field: &[i16], value: Value) -> bool {
    match field {
        [1..=3 | 5..=9] | [10, 5, 1 | 2] | [10, 18, 2] => matches!(value, Value::Integer(_)),
        [4] | [10, 17 | 18, 1] => matches!(value, Value::Bytes(_)),
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => value == Value::Struct,
        [10, 7 | 8, 1] | [10, 10, 2] => value == Value::Flag,
        [10, 10 | 16, 1] => value == Value::Byte,
        [10, ..] => false,
        _ => true,
    }
}

/// Between and after the columns lie indexes and padding. Another file must not begin there: the
/// last of several that were joined would describe the first one's pages.
fn check_gaps(body: &[u8], metadata: &ParquetMetaData) -> Result<(), Fault> {
    let chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
    let mut spans: Vec<_> = chunks.map(span).collect::<Option<_>>().ok_or(Fault::Damaged)?;
    spans.retain(|span| !span.is_empty());
    spans.sort_unstable_by_key(|span| span.start);
    spans.push(body.len()..body.len());
    let mut end = 1;
    for span in spans {
        if has_a_start(body.get(end..span.start).ok_or(Fault::Damaged)?) {
            return Err(Fault::Joined);
        }
        end = span.end;
    }
    Ok(())
}

/// Whether a file begins in these bytes: right after another's end, or with a page's header.
pub(super) fn has_a_start(bytes: &[u8]) -> bool {
    memmem::find_iter(bytes, b"PAR1").any(|at| {
        matches!(bytes[at + 4..], [b'P', b'A', b'R', b'1', ..] | [0x15, 0 | 4 | 6, 0x15, ..])
    })
}
