//! A column's pages, whose claims are checked before the library makes room for them.

use super::{
    Allowance, Fault, footer,
    thrift::{Value, varint, walk},
};
use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding},
    column::{
        page::{Page, PageMetadata, PageReader},
        reader::{ColumnReader, get_column_reader},
    },
    data_type::ByteArray,
    errors::{ParquetError, Result},
    file::{metadata::ColumnChunkMetaData, serialized_reader::SerializedPageReader},
};
use std::{
    io::{self, Read},
    sync::Arc,
};

/// The format's numbers for kinds of page.
const DATA_PAGES: [usize; 2] = [0, 3];
const DICTIONARY_PAGE: usize = 2;
/// The format's numbers for the encodings that list all their lengths first. The second shares
/// prefixes.
const WITH_LENGTHS: [usize; 2] = [6, 7];

/// What a page's header claims.
#[derive(Default)]
struct Claims {
    kind: usize,
    unpacked_len: usize,
    packed_len: usize,
    values: usize,
    encoding: usize,
    /// The lengths of the levels at its start, if those are not packed.
    levels_len: [usize; 2],
}

impl Claims {
    /// The library reads a field by its number alone, so each must have the type that it expects.
    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut claims = Self::default();
        let mut has_details = false;
        walk(bytes, &mut |path, value| {
            let claim = match path {
                [1] => &mut claims.kind,
                [2] => &mut claims.unpacked_len,
                [3] => &mut claims.packed_len,
                [5 | 7 | 8, 1] => &mut claims.values,
                [5 | 7, 2] | [8, 4] => &mut claims.encoding,
                [8, field @ (5 | 6)] => &mut claims.levels_len[usize::from(*field == 6)],
                [4] | [5, 3 | 4] | [8, 2 | 3] => {
                    return matches!(value, Value::Integer(_)).then_some(());
                }
                [5..=8] => {
                    let is_first = !std::mem::replace(&mut has_details, true);
                    return (is_first && value == Value::Struct).then_some(());
                }
                _ => return Some(()),
            };
            let Value::Integer(number @ 0..=0x7fff_ffff) = value else { return None };
            *claim = number as usize;
            Some(())
        })?;
        Some(claims)
    }

    /// The memory that the library takes for its values, beside the page itself.
    fn index_len(&self) -> usize {
        match self.kind {
            DICTIONARY_PAGE => self.values * size_of::<ByteArray>(),
            _ if WITH_LENGTHS.contains(&self.encoding) => self.values * size_of::<[i32; 2]>(),
            _ => 0,
        }
    }
}

/// A column of one row group, ready to be read.
pub(super) struct Chunk {
    pub reader: ColumnReader,
    /// Whether a few bytes of a page can make each value a long copy.
    pub copies: bool,
}

/// Opens a column that must have so many rows. Its pages count against `unpacked`, and what the
/// library builds from them against `indexes`.
pub(super) fn open(
    file: &Arc<Bytes>,
    chunk: &ColumnChunkMetaData,
    rows: usize,
    unpacked: &mut Allowance,
    indexes: &mut Allowance,
) -> Result<Chunk, Fault> {
    let mut rest = footer::span(chunk).and_then(|span| file.get(span)).ok_or(Fault::Damaged)?;
    let column = chunk.column_descr_ptr();
    let fixed_len = usize::try_from(column.type_length()).unwrap_or(0);
    indexes.take(fixed_len)?;
    let (mut values, mut copies) = (0, fixed_len > size_of::<ByteArray>());
    while !rest.is_empty() {
        let claims = Claims::take(&mut rest).ok_or(Fault::Damaged)?;
        let packed = rest.split_off(..claims.packed_len).ok_or(Fault::Damaged)?;
        unpacked.take(claims.unpacked_len)?;
        indexes.take(claims.index_len())?;
        let packed = packed.get(claims.levels_len.iter().sum()..).ok_or(Fault::Damaged)?;
        if unpacks_past(packed, chunk.compression(), claims.unpacked_len) {
            return Err(Fault::Damaged);
        }
        values += if DATA_PAGES.contains(&claims.kind) { claims.values } else { 0 };
        copies |= claims.encoding == WITH_LENGTHS[1];
    }
    if values != rows {
        return Err(Fault::Damaged);
    }
    let offset = footer::dictionary_offset(chunk);
    let chunk = chunk.clone().into_builder().set_dictionary_page_offset(offset).build()?;
    let pages = SerializedPageReader::new(file.clone(), &chunk, rows, None)?;
    let pages = Counted { pages, max_level: column.max_def_level() };
    Ok(Chunk { reader: get_column_reader(column, Box::new(pages)), copies })
}

/// The library unpacks these two streams to their end, whatever length the header gave.
fn unpacks_past(packed: &[u8], compression: Compression, len: usize) -> bool {
    let stream: Box<dyn Read> = match compression {
        Compression::GZIP(_) => Box::new(flate2::bufread::MultiGzDecoder::new(packed)),
        Compression::LZ4 => Box::new(lz4_flex::frame::FrameDecoder::new(packed)),
        _ => return false,
    };
    let mut stream = stream.take(len as u64 + 1);
    // Whether a fault matters is the library's to say: a page may be packed in another way.
    let _ = io::copy(&mut stream, &mut io::sink());
    stream.limit() == 0
}

/// Pages that list no more lengths than their headers claim.
struct Counted {
    pages: SerializedPageReader<Bytes>,
    /// The level of a value that is not null.
    max_level: i16,
}

impl Counted {
    fn check(&self, page: &Page) -> Option<()> {
        let lists = match page.encoding() {
            Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
            Encoding::DELTA_BYTE_ARRAY => 2,
            _ => return Some(()),
        };
        let levels_len = match page {
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
                *def_levels_byte_len as usize + *rep_levels_byte_len as usize
            }
            _ if self.max_level == 0 => 0,
            Page::DataPage { def_level_encoding: Encoding::RLE, buf, .. } => {
                4 + u32::from_le_bytes(*buf.first_chunk()?) as usize
            }
            _ => return None,
        };
        let mut rest = page.buffer().get(levels_len..)?;
        (0..lists).try_for_each(|_| skip_lengths(&mut rest, page.num_values().into()))
    }
}

/// Takes a list of at most so many lengths off `bytes`. It is packed as blocks of differences.
fn skip_lengths(bytes: &mut &[u8], most: u64) -> Option<()> {
    let (block, parts) = (varint(bytes)?, varint(bytes)?);
    let count = varint(bytes).filter(|count| *count <= most)?;
    let part = block.checked_div(parts).filter(|part| (1..=1 << 32).contains(part))?;
    // The first length, and later each block's least difference.
    varint(bytes)?;
    let mut left = count.saturating_sub(1);
    while left > 0 {
        varint(bytes)?;
        for width in bytes.split_off(..usize::try_from(parts).ok()?)? {
            let len = if left == 0 { 0 } else { u64::from(*width) * part / 8 };
            bytes.split_off(..len as usize)?;
            left = left.saturating_sub(part);
        }
    }
    Some(())
}

impl PageReader for Counted {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        match self.pages.get_next_page()? {
            Some(page) if self.check(&page).is_none() => {
                Err(ParquetError::General("a page lists too many lengths".into()))
            }
            page => Ok(page),
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }
}

impl Iterator for Counted {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
