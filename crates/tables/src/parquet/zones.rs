//! The zones of a file's times. Parquet keeps times in UTC, and writers note their zones beside
//! them. Arrow's note is a schema of its own, which is a FlatBuffer.

use base64::prelude::*;
use foldhash::{HashMap, HashSet};
use jiff::{fmt::temporal::DateTimeParser, tz::TimeZone};
use parquet::{file::metadata::FileMetaData, schema::types::Type};
use serde::Deserialize;

/// Arrow's number for the type.
const TIMESTAMP: u8 = 10;
/// No zone has a longer name.
const MAX_NAME: usize = 128;

/// Each column's zone, if the file names one. A name that is not understood gives the unknown zone.
pub(super) fn read(file: &FileMetaData) -> Vec<Option<TimeZone>> {
    let note = |key| note(file, key);
    let schema = file.schema_descr();
    if let Some(message) = note("ARROW:schema").and_then(|it| BASE64_STANDARD.decode(it).ok()) {
        // A marker, which old writers leave out, and then the length.
        let message = message.strip_prefix(&[0xff; 4]).unwrap_or(&message);
        let (buffer, mut zones) = (Buffer(message.get(4..).unwrap_or_default()), Vec::new());
        buffer.add_zones(schema.root_schema(), buffer.columns(), &mut zones);
        return zones;
    }
    let columns = frame_columns(file);
    let named: HashMap<_, _> =
        columns.filter_map(|it| Some((it.field_name?, it.metadata?.timezone?))).collect();
    let of_all = note("org.apache.spark.timeZone");
    let name = |column: &str| named.get(column).map(String::as_str).or(of_all);
    schema.columns().iter().map(|it| zone(name(it.name())?.as_bytes())).collect()
}

/// The columns that pandas has noted and the file lacks, as it does those of its folders.
pub(super) fn lost_columns(file: &FileMetaData) -> Vec<String> {
    let own = HashSet::from_iter(file.schema().get_fields().iter().map(|field| field.name()));
    let noted = frame_columns(file).filter_map(|column| column.field_name);
    noted.filter(|name| !own.contains(&**name) && !name.starts_with("__index_level_")).collect()
}

fn note<'a>(file: &'a FileMetaData, key: &str) -> Option<&'a str> {
    file.key_value_metadata()?.iter().find(|note| note.key == key)?.value.as_deref()
}

fn frame_columns(file: &FileMetaData) -> impl Iterator<Item = FrameColumn> {
    let frame = note(file, "pandas").and_then(|text| serde_json::from_str::<Frame>(text).ok());
    frame.into_iter().flat_map(|frame| frame.columns)
}

/// The note of a writer that takes pandas' frames without Arrow.
#[derive(Deserialize)]
struct Frame {
    columns: Vec<FrameColumn>,
}

#[derive(Deserialize)]
struct FrameColumn {
    field_name: Option<String>,
    metadata: Option<Details>,
}

#[derive(Deserialize)]
struct Details {
    timezone: Option<String>,
}

fn zone(name: &[u8]) -> Option<TimeZone> {
    let bare = name.strip_prefix(b"dateutil/").or(name.strip_prefix(b"UTC")).unwrap_or(name);
    (!name.is_empty()).then(|| match bare {
        b"" | b"Z" => TimeZone::UTC,
        _ if bare.len() > MAX_NAME => TimeZone::unknown(),
        _ => DateTimeParser::new().parse_time_zone(bare).unwrap_or(TimeZone::unknown()),
    })
}

struct Buffer<'a>(&'a [u8]);

impl Buffer<'_> {
    /// Where the list of the schema's fields is.
    fn columns(&self) -> Option<usize> {
        self.part(self.part(self.follow(0)?, 2)?, 1)
    }

    /// Adds the zone of each column in a group, whose fields Arrow has in this list.
    fn add_zones(&self, group: &Type, list: Option<usize>, zones: &mut Vec<Option<TimeZone>>) {
        for (at, own) in group.get_fields().iter().enumerate() {
            let field = list.and_then(|list| self.follow(list + 4 + 4 * at));
            match own.is_group() {
                true => self.add_zones(own, field.and_then(|it| self.part(it, 5)), zones),
                false => zones.push(field.and_then(|it| zone(self.name_of_zone(it)?))),
            }
        }
    }

    fn name_of_zone(&self, field: usize) -> Option<&[u8]> {
        self.0.get(self.field(field, 2)?).filter(|kind| **kind == TIMESTAMP)?;
        let name = self.part(self.part(field, 3)?, 1)?;
        self.0.get(name + 4..)?.get(..u32::from_le_bytes(self.at(name)?) as usize)
    }

    /// Where a table's field of this number leads.
    fn part(&self, table: usize, number: usize) -> Option<usize> {
        self.follow(self.field(table, number)?)
    }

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
