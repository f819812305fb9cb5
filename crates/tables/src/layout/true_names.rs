//! The lines of a layout that say more of a name than its plain lines can.
//!
//! Version 0.6.0 shares a roster and a folder with this one. It knows a coded column only by its position, and no
//! `{date}`. So the plain lines stay as it reads them, and these stand behind a mark that it takes for a comment.

use super::{
    Shape, names,
    shape::{ANY, pinned_places, spell_header},
};
use crate::{
    Reading,
    ids::tally,
    sheet::{Sheet, ignores},
};
use std::{collections::BTreeSet, fmt};

/// What such a line starts with.
pub(super) const MARK: &str = "#+";

/// Each list, unless it is empty, takes the place of the plain lines of its name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct TrueNames {
    /// Only its headers and its sheets are set.
    shape: Shape,
    /// In the place of positions such as `#3`. Each stands for one column.
    ignore: Vec<String>,
}

impl TrueNames {
    /// Those of a sample. Where a plain name will do for a position, `options` gets that.
    pub fn of(sheets: &[&Sheet], options: &mut Reading) -> Self {
        let mut own = Self::default();
        let is_coded =
            |sheet: &&Sheet| pinned_places(sheet).any(|at| sheet.name_at(at) != sheet.fields[at]);
        let names = BTreeSet::from_iter(sheets.iter().filter_map(|it| it.text.sheet.as_deref()));
        let mut pin = |option, value: &str| _ = own.shape.set(option, value);
        if sheets.iter().any(is_coded) {
            for sheet in sheets {
                pin("header", &spell_header(pinned_places(sheet).map(|at| sheet.lasting_name(at))));
            }
        }
        if names.is_empty() {
            pin("in-sheet", ANY);
        } else if names.iter().any(|name| names::of_sheet(name) != *name) {
            names.iter().for_each(|name| pin("in-sheet", &names::of_sheet(name)));
        }
        let (mut plain, mut kept) = (BTreeSet::new(), BTreeSet::new());
        for sheet in sheets {
            // Beside a filter, `ignore` with the column's name would leave rows out.
            let is_by_position = |&at: &usize| {
                sheet.name_at(at) != sheet.fields[at]
                    && ignores(options, &sheet.name_at(at))
                    && sheet.filters.iter().all(|filter| filter.place != at)
            };
            let places = (0..sheet.fields.len()).filter(is_by_position);
            let (lasting, changing): (Vec<_>, Vec<_>) =
                places.partition(|at| sheet.lasting_name(*at) == sheet.fields[*at]);
            plain.extend(
                lasting.into_iter().map(|at| (sheet.name_at(at).into_owned(), &sheet.fields[at])),
            );
            kept.extend(changing.iter().map(|at| sheet.name_at(*at).into_owned()));
            for (name, count) in tally(changing.into_iter().map(|at| sheet.lasting_name(at))) {
                let known = own.ignore.iter().filter(|own| *own == name).count();
                own.ignore.extend((known..count).map(|_| name.to_owned()));
            }
        }
        for (position, name) in plain {
            options.ignore.retain(|own| own != name && (*own != position || kept.contains(own)));
            options.ignore.push(name.clone());
        }
        own.ignore.sort();
        own
    }

    /// Takes in what follows the mark, if it is such a line. Any other is a comment.
    pub fn set(&mut self, line: &str) {
        match line.split_once('=').map(|(option, value)| (option.trim(), value.trim())) {
            Some(("ignore", name)) => self.ignore.push(name.into()),
            Some((option @ ("header" | "in-sheet"), value)) => _ = self.shape.set(option, value),
            _ => {}
        }
    }

    /// Puts them in the place of a layout's plain lines.
    pub fn apply(&self, shape: &mut Shape, options: &mut Reading) {
        shape.take_names(&self.shape);
        let is_position =
            |name: &str| name.strip_prefix('#').is_some_and(|it| it.parse::<u32>().is_ok());
        options.ignore.retain(|name| self.ignore.is_empty() || !is_position(name));
        options.ignore.extend_from_slice(&self.ignore);
    }
}

impl fmt::Display for TrueNames {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.shape.to_string().lines().try_for_each(|line| writeln!(f, "{MARK} {line}"))?;
        self.ignore.iter().try_for_each(|name| writeln!(f, "{MARK} ignore = {name}"))
    }
}
