//! Spells a Parquet column's values exactly, or marks them as unreadable.

use super::{Allowance, Fault, pages::Chunk};
use crate::{
    MAX_ROW_BYTES,
    cells::{FieldKind, append, quote, spell_float},
    decimal::with_point,
    unreadable,
};
use ethnum::I256;
use jiff::{
    SignedDuration,
    civil::{DateTime, Time, date},
    tz::TimeZone,
};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit, Type},
    column::reader::{ColumnReader, ColumnReaderImpl},
    data_type::{AsBytes, DataType},
    schema::types::ColumnDescriptor,
};

/// From here on neighbouring floats of 32 bits, and of 16, are more than a cent apart.
const COARSE_F32: f32 = (1 << 17) as f32;
const COARSE_F16: f32 = (1 << 4) as f32;
/// No decimal type has more places.
const MAX_SCALE: i32 = 76;
const DAY_NANOS: i128 = 86_400_000_000_000;
/// The Julian day of 1 January 1970.
const EPOCH_DAY: i128 = 2_440_588;

pub(super) fn kind(column: &ColumnDescriptor) -> FieldKind {
    match column.physical_type() {
        Type::FLOAT | Type::DOUBLE => FieldKind::Number(0),
        Type::INT32 | Type::INT64 => FieldKind::Exact,
        _ if column.converted_type() == ConvertedType::DECIMAL => FieldKind::Exact,
        _ if column.logical_type_ref() == Some(&LogicalType::Float16) => FieldKind::Number(0),
        _ => FieldKind::Text,
    }
}

/// The next rows of a column.
pub(super) struct Batch<'a> {
    pub column: &'a ColumnDescriptor,
    /// The zone that the file names for its times.
    pub zone: Option<&'a TimeZone>,
    pub rows: usize,
    /// What is left for all the table's fields.
    pub room: &'a mut Allowance,
}

impl Batch<'_> {
    /// Gives a CSV field on each line.
    pub fn read(self, chunk: &mut Chunk) -> Result<String, Fault> {
        let (column, zone) = (self.column, self.zone);
        let step = if chunk.copies { 1 } else { self.rows };
        let is_unsigned =
            matches!(column.converted_type(), ConvertedType::UINT_32 | ConvertedType::UINT_64);
        let whole = |signed: i128, unsigned: i128, out: &mut String| {
            integer(if is_unsigned { unsigned } else { signed }, column, zone, out)
        };
        match &mut chunk.reader {
            ColumnReader::BoolColumnReader(own) => {
                self.spell(own, step, |it, out| append(out, format_args!("{it}")))
            }
            ColumnReader::Int32ColumnReader(own) => {
                self.spell(own, step, |it, out| whole((*it).into(), it.cast_unsigned().into(), out))
            }
            ColumnReader::Int64ColumnReader(own) => {
                self.spell(own, step, |it, out| whole((*it).into(), it.cast_unsigned().into(), out))
            }
            ColumnReader::Int96ColumnReader(own) => self.spell(own, step, |it, out| {
                let [low, high, day] = [0, 1, 2].map(|at| i128::from(it.data()[at]));
                // This type does not say whether it is in UTC.
                moment((day - EPOCH_DAY) * DAY_NANOS + (high << 32 | low), zone, out)
            }),
            ColumnReader::FloatColumnReader(own) => {
                self.spell(own, step, |it, out| narrow_float(*it, COARSE_F32, out))
            }
            ColumnReader::DoubleColumnReader(own) => {
                self.spell(own, step, |it, out| spell_float(*it, out))
            }
            ColumnReader::ByteArrayColumnReader(own) => {
                self.spell(own, step, |it, out| bytes(it.data(), column, out))
            }
            ColumnReader::FixedLenByteArrayColumnReader(own) => {
                self.spell(own, step, |it, out| bytes(it.data(), column, out))
            }
        }
    }

    /// `step` values are unpacked at once.
    fn spell<T: DataType>(
        self,
        reader: &mut ColumnReaderImpl<T>,
        step: usize,
        spell: impl Fn(&T::T, &mut String),
    ) -> Result<String, Fault> {
        let (mut levels, mut values, mut out) = (Vec::new(), Vec::new(), String::new());
        for _ in 0..self.rows / step {
            levels.clear();
            if reader.read_records(step, Some(&mut levels), None, &mut values)?.0 != step {
                return Err(Fault::Damaged);
            }
            let mut values = values.drain(..);
            for row in 0..step {
                let (start, mut stored_len) = (out.len(), 0);
                // A lower level is a null, which has no value.
                if levels.get(row).is_none_or(|level| *level == self.column.max_def_level()) {
                    let value = values.next().ok_or(Fault::Damaged)?;
                    stored_len = value.as_bytes().len();
                    if stored_len > MAX_ROW_BYTES {
                        return Err(Fault::Over(MAX_ROW_BYTES >> 20, "MiB a row"));
                    }
                    spell(&value, &mut out);
                }
                out.push('\n');
                // Rows may all name one long entry of a dictionary, which is slow even to refuse.
                self.room.take((out.len() - start).max(stored_len / size_of::<I256>()))?;
            }
        }
        Ok(out)
    }
}

/// Widened, a narrow float's 0.1 would be 0.10000000149. One that has lost its cents gets an
/// exponent, which is refused unless it may be rounded.
fn narrow_float(value: f32, coarse: f32, out: &mut String) {
    if value.abs() < coarse {
        append(out, format_args!("{value}"))
    } else {
        append(out, format_args!("{:e}", f64::from(value)))
    }
}

fn integer(value: i128, column: &ColumnDescriptor, zone: Option<&TimeZone>, out: &mut String) {
    use ConvertedType::*;
    static UTC: TimeZone = TimeZone::UTC;
    let zone = zone.or(Some(&UTC));
    let nanos = |unit: &TimeUnit| match unit {
        TimeUnit::MILLIS => value * 1_000_000,
        TimeUnit::MICROS => value * 1000,
        TimeUnit::NANOS => value,
    };
    match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(it)), _) => {
            moment(nanos(&it.unit), zone.filter(|_| it.is_adjusted_to_u_t_c), out)
        }
        (Some(LogicalType::Time(it)), _) => time_of_day(nanos(&it.unit), out),
        (Some(LogicalType::_Unknown { .. }), _) => {
            unreadable::mark("a value of an unknown type", out)
        }
        (_, TIMESTAMP_MILLIS) => moment(nanos(&TimeUnit::MILLIS), zone, out),
        (_, TIMESTAMP_MICROS) => moment(nanos(&TimeUnit::MICROS), zone, out),
        (_, TIME_MILLIS) => time_of_day(nanos(&TimeUnit::MILLIS), out),
        (_, TIME_MICROS) => time_of_day(nanos(&TimeUnit::MICROS), out),
        (_, DATE) => moment(value * DAY_NANOS, None, out),
        (_, DECIMAL) => decimal(itoa::Buffer::new().format(value), column, out),
        _ => out.push_str(itoa::Buffer::new().format(value)),
    }
}

fn since_1970(nanos: i128) -> Option<DateTime> {
    date(1970, 1, 1).at(0, 0, 0, 0).checked_add(SignedDuration::try_from_nanos_i128(nanos)?).ok()
}

/// A time that came from a zone is in UTC. Midnight in no zone is how programs write a day.
fn moment(nanos: i128, zone: Option<&TimeZone>, out: &mut String) {
    match since_1970(nanos) {
        _ if zone.is_some_and(TimeZone::is_unknown) => {
            unreadable::mark("a time in an unknown zone", out)
        }
        Some(it) if zone.is_some() => append(out, format_args!("{} {} UTC", it.date(), it.time())),
        Some(it) if it.time() == Time::MIN => append(out, format_args!("{}", it.date())),
        Some(it) => append(out, format_args!("{} {}", it.date(), it.time())),
        None => unreadable::mark("a date outside the calendar", out),
    }
}

fn time_of_day(nanos: i128, out: &mut String) {
    match since_1970(nanos).filter(|_| (0..DAY_NANOS).contains(&nanos)) {
        Some(it) => append(out, format_args!("{}", it.time())),
        None => unreadable::mark("a time outside the day", out),
    }
}

fn bytes(value: &[u8], column: &ColumnDescriptor, out: &mut String) {
    use ConvertedType::*;
    match (column.logical_type_ref(), column.converted_type(), value) {
        (_, DECIMAL, [first, ..]) if value.len() <= 32 => {
            let mut wide = [if first.cast_signed() < 0 { 0xff } else { 0 }; 32];
            wide[32 - value.len()..].copy_from_slice(value);
            decimal(&I256::from_be_bytes(wide).to_string(), column, out)
        }
        (Some(LogicalType::Float16), _, &[low, high]) => {
            narrow_float(half::f16::from_le_bytes([low, high]).into(), COARSE_F16, out)
        }
        (Some(LogicalType::Uuid), ..) => {
            for (at, byte) in value.iter().enumerate() {
                let dash = if [4, 6, 8, 10].contains(&at) { "-" } else { "" };
                append(out, format_args!("{dash}{byte:02x}"));
            }
        }
        (None, NONE, _) | (_, UTF8 | ENUM | JSON, _) => match str::from_utf8(value) {
            Ok(text) => quote(text, out),
            Err(_) => unreadable::mark("bytes that are not UTF-8", out),
        },
        _ => unreadable::mark("a value of an unknown type", out),
    }
}

fn decimal(units: &str, column: &ColumnDescriptor, out: &mut String) {
    match column.type_scale() {
        scale @ 0..=MAX_SCALE => *out += with_point(units, scale as u32, &mut String::new()),
        _ => unreadable::mark("a decimal of too many places", out),
    }
}
