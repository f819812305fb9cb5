//! The zones of a file's times. Parquet keeps times in UTC, and Arrow's writers note their zones
//! in a schema of their own, which is a FlatBuffer.

use base64::prelude::*;
use jiff::{fmt::temporal::DateTimeParser, tz::TimeZone};
use parquet::file::metadata::FileMetaData;

/// Arrow's number for the type.
const TIMESTAMP: u8 = 10;

/// Each column's zone, if it has one.
pub(super) fn read(file: &FileMetaData) -> Vec<Option<TimeZone>> {
    let note = file.key_value_metadata().into_iter().flatten().find(|it| it.key == "ARROW:schema");
    let message = note.and_then(|it| BASE64_STANDARD.decode(it.value.as_ref()?).ok());
    let message = message.unwrap_or_default();
    let schema = file.schema_descr();
    let zone = |column| {
        let name = name_of_zone(&message, schema.get_column_root_idx(column))?;
        DateTimeParser::new().parse_time_zone(name).ok()
    };
    (0..schema.num_columns()).map(zone).collect()
}

fn name_of_zone(message: &[u8], column: usize) -> Option<&[u8]> {
    // A marker, which old writers leave out, and then the length.
    let buffer = Buffer(message.strip_prefix(&[0xff; 4]).unwrap_or(message).get(4..)?);
    let schema = buffer.follow(buffer.field(buffer.follow(0)?, 2)?)?;
    let columns = buffer.follow(buffer.field(schema, 1)?)?;
    let column = buffer.follow(columns + 4 + 4 * column)?;
    buffer.0.get(buffer.field(column, 2)?).filter(|kind| **kind == TIMESTAMP)?;
    let details = buffer.follow(buffer.field(column, 3)?)?;
    let name = buffer.follow(buffer.field(details, 1)?)?;
    buffer.0.get(name + 4..)?.get(..u32::from_le_bytes(buffer.at(name)?) as usize)
}

struct Buffer<'a>(&'a [u8]);

impl Buffer<'_> {
    fn at<const N: usize>(&self, offset: usize) -> Option<[u8; N]> {
        self.0.get(offset..)?.first_chunk().copied()
    }

    /// Where the reference at this offset leads.
    fn follow(&self, offset: usize) -> Option<usize> {
        Some(offset + u32::from_le_bytes(self.at(offset)?) as usize)
    }

    /// Where a table has the field of this number, if it has it.
    fn field(&self, table: usize, number: usize) -> Option<usize> {
        let index = table.checked_add_signed(-(i32::from_le_bytes(self.at(table)?) as isize))?;
        let entry = |offset| Some(usize::from(u16::from_le_bytes(self.at(index + offset)?)));
        let place = Some(4 + 2 * number).filter(|place| Some(*place) < entry(0))?;
        Some(table + entry(place).filter(|offset| *offset > 0)?)
    }
}
