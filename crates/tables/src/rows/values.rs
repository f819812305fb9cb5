//! Refuses a field that only stands in for its value, in any column that is read or compared.

use super::Rows;
use crate::{Error, cells::FieldKind, filter::Filter, formats::FormatMarks, unreadable};
use jiff::Timestamp;

impl Rows<'_> {
    /// Such a field does not matter in a row that another filter leaves out.
    pub(super) fn check_values(&self) -> Result<(), Error> {
        let mut flaws = self.sheet.used_places().filter_map(|at| Some((at, self.flaw(at)?)));
        let Some((place, (what, cure))) = flaws.next() else { return Ok(()) };
        let mut sound = self.sheet.filters.iter().filter(|it| self.flaw(it.place).is_none());
        if sound.any(|filter| !filter.keeps(self.at(filter.place))) {
            return Ok(());
        }
        Err(self.error(format!("the column {:?} has {what}; {cure}", self.sheet.fields[place])))
    }

    /// What a field has in place of a value, and how to mend that.
    fn flaw(&self, place: usize) -> Option<(&str, &'static str)> {
        let (sheet, field) = (self.sheet, self.at(place));
        let filter = || sheet.filters.iter().find(|filter| filter.place == place);
        // A number is judged where it is read, since it may be rounded.
        let is_last = || sheet.places.last().is_some_and(|last| last.contains(&place));
        let has_two_days = |filter: &Filter| {
            let differs = |day: String| filter.keeps(&day) != filter.keeps(field);
            !filter.has_clock && self.day_in_own_zone(place).is_some_and(differs)
        };
        match self.kind_at(place) {
            _ if let Some(what) = unreadable::marked(field) => {
                Some((what, "that cannot be read exactly, so store text, a number or a date"))
            }
            FieldKind::Uncalculated => Some((
                "a formula that was never calculated, or whose zero may not be its result",
                "open and save the workbook in a spreadsheet, or write values",
            )),
            // A filter takes it for a missing value.
            FieldKind::Failed if filter().is_none() => Some(("a formula's error", "mend that")),
            FieldKind::Number(_) if !is_last() && field.contains('e') => {
                Some(("a float that is too large to be exact", "store text or an integer"))
            }
            _ if filter().is_some_and(has_two_days) => Some((
                "a time that is on one day in its own zone and on another in UTC",
                "store a date, or give --where a time with its offset, as in '{date} 00:00+09:00'",
            )),
            _ => None,
        }
    }

    /// The field in a wanted column as a workbook shows it, if a format adds to any of its parts.
    pub fn shown(&self, column: usize) -> Option<String> {
        let parts = &self.sheet.places[column];
        parts.iter().find_map(|at| self.shown_at(*at))?;
        let parts =
            parts.iter().map(|at| self.shown_at(*at).unwrap_or_else(|| self.at(*at).into()));
        Some(Vec::from_iter(parts).join("/"))
    }

    /// The same for any column of the file.
    pub fn shown_at(&self, place: usize) -> Option<String> {
        let (marks, field) = (self.marks_at(place)?, self.at(place));
        match self.kind_at(place) {
            FieldKind::Affixed(_) => Some(marks.picture.of_text(field)),
            _ => {
                marks.pad(field).or_else(|| marks.picture.of_number(field.trim_start_matches('-')))
            }
        }
    }

    /// What a workbook's format prints beside this field.
    pub fn marks_at(&self, place: usize) -> Option<&FormatMarks> {
        let (FieldKind::Number(at) | FieldKind::Affixed(at)) = self.kind_at(place) else {
            return None;
        };
        self.sheet.text.kinds.marks.get(usize::from(at))
    }

    /// Whether the decimal mark that the options state does not hold for this field.
    pub fn has_own_mark(&self, place: usize) -> bool {
        self.record.get(place).is_some_and(|field| field.ends_with(unreadable::OWN_MARK))
    }

    /// Whether this text is a float that the Python client has spelled.
    pub fn was_float(&self, place: usize) -> bool {
        self.record.get(place).is_some_and(|field| field.ends_with(unreadable::FLOAT))
    }

    pub fn day_in_own_zone(&self, place: usize) -> Option<String> {
        Some(self.in_own_zone(place)?.date().to_string())
    }

    /// A time that is stored in UTC, in the zone that the file says it came from.
    pub fn in_own_zone(&self, place: usize) -> Option<jiff::civil::DateTime> {
        let zone = self.sheet.text.kinds.zones.get(place)?.as_ref()?;
        let moment: Timestamp = self.at(place).replace(" UTC", "Z").parse().ok()?;
        Some(zone.to_datetime(moment))
    }

    /// The first column that is used, and has a formula without a result.
    pub(super) fn uncalculated(&self) -> Option<usize> {
        self.sheet.used_places().find(|place| self.kind_at(*place) == FieldKind::Uncalculated)
    }
}
