//! Reads a Parquet file as CSV, so that one reader has all the rules. Its names are line 1.

use crate::{
    Error, Source,
    cells::{FieldKind, FieldKinds, append, quote, spell_float},
    decimal::with_point,
};
use ethnum::I256;
use jiff::{
    SignedDuration,
    civil::{Time, date},
};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit, Type},
    column::{
        page::Page,
        reader::{ColumnReader, ColumnReaderImpl},
    },
    data_type::DataType,
    file::reader::{FileReader, RowGroupReader, SerializedFileReader},
    schema::types::ColumnDescriptor,
};
use std::{cell::Cell, panic::catch_unwind};

/// How many rows of each column are unpacked at once.
const BATCH: usize = 1024;
/// From here on neighbouring 32-bit floats are more than a cent apart.
const COARSE_F32: f32 = (1 << 17) as f32;
/// No decimal type has more places.
const MAX_SCALE: i32 = 76;

pub(crate) fn is_parquet(bytes: &[u8]) -> bool {
    bytes.starts_with(b"PAR1") && bytes.get(4).is_none_or(|next| !next.is_ascii_graphic())
}

thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });

/// Whether a panic of this thread is the library's way to refuse a damaged file, and will be caught.
/// A program's panic hook must then neither abort nor print the message, which may quote a value.
pub fn is_decoding_parquet() -> bool {
    IS_DECODING.get()
}

pub(crate) fn table(source: &Source) -> Result<(String, FieldKinds), Error> {
    IS_DECODING.set(true);
    let decoded = catch_unwind(|| decode(source));
    IS_DECODING.set(false);
    decoded.unwrap_or_else(|_| Err(damaged(source)))
}

/// The library's own messages may quote a value.
fn damaged(source: &Source) -> Error {
    source.error(
        "is no sound Parquet file, or has another compression than Snappy, Zstandard, gzip or LZ4; \
         it may be cut short",
    )
}

/// The library makes room for as many entries as a dictionary claims, so that claim is checked first.
fn has_sound_dictionary(group: &dyn RowGroupReader, column: usize) -> bool {
    let first = group.get_column_page_reader(column).and_then(|mut pages| pages.get_next_page());
    first.is_ok_and(|page| match page {
        Some(Page::DictionaryPage { buf, num_values, .. }) => num_values as usize <= buf.len(),
        _ => true,
    })
}

fn decode(source: &Source) -> Result<(String, FieldKinds), Error> {
    let damaged = || damaged(source);
    let file = SerializedFileReader::new(bytes::Bytes::from(source.bytes.clone()));
    let file = file.map_err(|_| damaged())?;
    let columns = file.metadata().file_metadata().schema_descr().columns();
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
    text.pop().ok_or_else(damaged)?;
    text.push('\n');
    let mut unpacked = 0usize;
    for (index, group) in file.metadata().row_groups().iter().enumerate() {
        for chunk in group.columns() {
            unpacked = unpacked.saturating_add(chunk.uncompressed_size() as usize);
            source.check_size(unpacked)?;
        }
        let reader = file.get_row_group(index).map_err(|_| damaged())?;
        let open =
            |at| reader.get_column_reader(at).ok().filter(|_| has_sound_dictionary(&*reader, at));
        let mut readers: Vec<_> =
            (0..columns.len()).map(open).collect::<Option<_>>().ok_or_else(damaged)?;
        let mut left = usize::try_from(group.num_rows()).map_err(|_| damaged())?;
        while left > 0 {
            let rows = left.min(BATCH);
            let mut batches = Vec::new();
            let mut len = text.len();
            for (reader, column) in readers.iter_mut().zip(columns) {
                let batch = batch(reader, column, rows).ok_or_else(damaged)?;
                len += batch.len();
                source.check_size(len)?;
                batches.push(batch);
            }
            let mut fields: Vec<_> = batches.iter().map(|batch| batch.split('\n')).collect();
            for _ in 0..rows {
                for column in &mut fields {
                    text.extend([column.next().unwrap_or_default(), ","]);
                }
                text.pop();
                // An empty line would be no row.
                text += if text.ends_with('\n') { "\"\"\n" } else { "\n" };
            }
            left -= rows;
        }
    }
    Ok((text, FieldKinds::of_columns(columns.iter().map(|column| kind(column)).collect())))
}

fn kind(column: &ColumnDescriptor) -> FieldKind {
    match column.physical_type() {
        Type::FLOAT | Type::DOUBLE => FieldKind::Number(0),
        Type::INT32 | Type::INT64 => FieldKind::Exact,
        _ if column.converted_type() == ConvertedType::DECIMAL => FieldKind::Exact,
        _ => FieldKind::Text,
    }
}

/// The next rows of a column, as a CSV field on each line.
fn batch(reader: &mut ColumnReader, column: &ColumnDescriptor, rows: usize) -> Option<String> {
    if column.max_rep_level() > 0 {
        return Some("(a list)\n".repeat(rows));
    }
    let is_unsigned =
        matches!(column.converted_type(), ConvertedType::UINT_32 | ConvertedType::UINT_64);
    let rows = Batch { column, rows };
    match reader {
        ColumnReader::BoolColumnReader(own) => {
            rows.spell(own, |it, out| append(out, format_args!("{it}")))
        }
        ColumnReader::Int32ColumnReader(own) => rows.spell(own, |it, out| {
            integer(if is_unsigned { it.cast_unsigned().into() } else { (*it).into() }, column, out)
        }),
        ColumnReader::Int64ColumnReader(own) => rows.spell(own, |it, out| {
            integer(if is_unsigned { it.cast_unsigned().into() } else { (*it).into() }, column, out)
        }),
        ColumnReader::Int96ColumnReader(own) => {
            rows.spell(own, |it, out| moment(i128::from(it.to_millis()) * 1_000_000, "", out))
        }
        // Widened, a narrow float's 0.1 would be 0.10000000149. One that has lost its cents gets an
        // exponent, which is refused unless it may be rounded.
        ColumnReader::FloatColumnReader(own) => {
            rows.spell(own, |it, out| match it.abs() < COARSE_F32 {
                true => append(out, format_args!("{it}")),
                false => append(out, format_args!("{:e}", f64::from(*it))),
            })
        }
        ColumnReader::DoubleColumnReader(own) => rows.spell(own, |it, out| spell_float(*it, out)),
        ColumnReader::ByteArrayColumnReader(own) => {
            rows.spell(own, |it, out| bytes(it.data(), column, out))
        }
        ColumnReader::FixedLenByteArrayColumnReader(own) => {
            rows.spell(own, |it, out| bytes(it.data(), column, out))
        }
    }
}

struct Batch<'a> {
    column: &'a ColumnDescriptor,
    rows: usize,
}

impl Batch<'_> {
    fn spell<T: DataType>(
        &self,
        reader: &mut ColumnReaderImpl<T>,
        spell: impl Fn(&T::T, &mut String),
    ) -> Option<String> {
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        let (read, ..) =
            reader.read_records(self.rows, Some(&mut levels), None, &mut values).ok()?;
        let mut values = values.iter();
        let mut out = String::new();
        for row in 0..read {
            // A lower level is a null, which has no value.
            if levels.get(row).is_none_or(|level| *level == self.column.max_def_level()) {
                spell(values.next()?, &mut out);
            }
            out.push('\n');
            // Rows may all name one long entry of a dictionary. The caller refuses this length.
            if out.len() > crate::MAX_FILE_BYTES {
                return Some(out);
            }
        }
        (read == self.rows).then_some(out)
    }
}

fn integer(value: i128, column: &ColumnDescriptor, out: &mut String) {
    let (nanos, is_utc) = match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(stamp)), _) => match stamp.unit {
            TimeUnit::MILLIS => (1_000_000, stamp.is_adjusted_to_u_t_c),
            TimeUnit::MICROS => (1000, stamp.is_adjusted_to_u_t_c),
            TimeUnit::NANOS => (1, stamp.is_adjusted_to_u_t_c),
        },
        (_, ConvertedType::TIMESTAMP_MILLIS) => (1_000_000, true),
        (_, ConvertedType::TIMESTAMP_MICROS) => (1000, true),
        (_, ConvertedType::DATE) => (86_400_000_000_000, false),
        (_, ConvertedType::DECIMAL) => {
            return decimal(itoa::Buffer::new().format(value), column, out);
        }
        _ => return out.push_str(itoa::Buffer::new().format(value)),
    };
    moment(value * nanos, if is_utc { " UTC" } else { "" }, out)
}

/// A day, with its time and zone unless it is midnight. Parquet keeps no zone but UTC.
fn moment(nanos: i128, zone: &str, out: &mut String) {
    let since = SignedDuration::try_from_nanos_i128(nanos);
    match since.and_then(|since| date(1970, 1, 1).at(0, 0, 0, 0).checked_add(since).ok()) {
        Some(it) if it.time() == Time::MIN => append(out, format_args!("{}", it.date())),
        Some(it) => append(out, format_args!("{} {}{zone}", it.date(), it.time())),
        None => out.push('?'),
    }
}

fn bytes(value: &[u8], column: &ColumnDescriptor, out: &mut String) {
    match (column.converted_type(), value) {
        (ConvertedType::DECIMAL, [first, ..]) if value.len() <= 32 => {
            let mut wide = [if first.cast_signed() < 0 { 0xff } else { 0 }; 32];
            wide[32 - value.len()..].copy_from_slice(value);
            decimal(&I256::from_be_bytes(wide).to_string(), column, out)
        }
        (ConvertedType::DECIMAL, _) => out.push('?'),
        _ if column.logical_type_ref() == Some(&LogicalType::Float16) => out.push('?'),
        _ => quote(&String::from_utf8_lossy(value), out),
    }
}

fn decimal(units: &str, column: &ColumnDescriptor, out: &mut String) {
    match column.type_scale() {
        scale @ 0..=MAX_SCALE => *out += with_point(units, scale as u32, &mut String::new()),
        _ => out.push('?'),
    }
}
