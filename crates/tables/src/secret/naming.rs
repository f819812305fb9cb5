//! Puts keys in the place of positions, in a result's tables. A result holds no key, so they come from a file.

use super::{
    Cleaning, KeyList, Salt, doubts,
    number::{Cleaned, KeyFlaw, KeyRule},
};
use crate::{
    Error, Field, Grid, Source, Table,
    roles::check_roles,
    rows::Rows,
    sheet::{
        decode, find,
        outside::{check_above, check_unread},
    },
};
use foldhash::HashMap;
use std::{ptr, slice};
use tidewater_base::Party;
use tidewater_program::{
    Outcome,
    keys::{SecretAxis, digest, filed_digest},
};

/// Labels these banks' rows with their books' keys, in each book's order, and drops all other rows by key.
///
/// It refuses a list that is not the one which counted, so that no row gets a wrong label.
pub fn label_by_books(
    tables: &mut [Table],
    outcome: &Outcome,
    lists: &[(Party, &KeyList)],
) -> Result<(), &'static str> {
    let mut labels = HashMap::default();
    for &(bank, list) in lists {
        if filed_digest(outcome, bank).is_some_and(|filed| filed != digest(&list.numbers)) {
            return Err(
                "this book lists other keys than the one that counted in this session; give \
                        that one, with the options that it was filed with",
            );
        }
        let own = list.labels.iter().enumerate();
        labels.extend(own.map(|(nth, (position, label))| ((bank, *position), (nth, label))));
    }
    for table in tables {
        table
            .label_keys(|_, _, place| labels.get(&place).map(|&(nth, label)| (nth, label.clone())));
    }
    Ok(())
}

/// Labels a reader's rows with the names, in a register, of the keys whose numbers they hold. It drops the rows that
/// hold only zeros. A row whose key the register lacks gets a blank.
pub fn label_by_register(
    tables: &mut [Table],
    axis: SecretAxis,
    (salt, cleaning): (&Salt, Cleaning),
    register: &Source,
) -> Result<(), Error> {
    let mut names = HashMap::default();
    for table in &*tables {
        let all = table.positions().flat_map(|at| numbers(table, at));
        names.extend(all.map(|number| (number, String::new())));
    }
    let mut texts = decode(slice::from_ref(register), &[axis.name])?;
    texts.iter_mut().for_each(|text| text.secret = Some(axis.name.into()));
    let sheet = find(&texts, &[axis.name])?;
    check_roles(&sheet, &Vec::from_iter(0..sheet.fields.len()), None)?;
    let rule = KeyRule { kind: axis.kind, cleaning };
    sheet.rows().each(|rows| {
        let key = Cleaned::of_row(rows, 0, rule).and_then(|key| {
            match doubts::of_row(rows, 0, &key, rule) {
                Some(flaw @ KeyFlaw::Formatted) => Err(flaw),
                _ => Ok(key),
            }
        });
        let key = match key {
            Ok(key) => key,
            Err(flaw @ (KeyFlaw::Respelled | KeyFlaw::Formatted)) => {
                return Err(rows.error(format!("the {} {}", axis.name, flaw.cause())));
            }
            // No bank can have listed it.
            Err(_) => return Ok(()),
        };
        if let Some(name) = names.get_mut(&salt.number(&key)).filter(|name| name.is_empty()) {
            *name = rows.spelling(0);
        }
        Ok(())
    })?;
    // A blank says that the register lacks the key, so no line outside its table may have one.
    let is_wanted = |rows: &Rows| {
        let mut fields = (0..rows.width()).map(|at| rows.at(at)).chain([rows.field(0)]);
        fields.any(|field| {
            let key = Cleaned::of_field(field, rule);
            key.is_ok_and(|key| names.get(&salt.number(&key)).is_some_and(String::is_empty))
        })
    };
    check_above(&sheet, is_wanted)?;
    for other in texts.iter().filter(|text| !ptr::eq(*text, sheet.text)) {
        check_unread(&sheet, other, is_wanted)?;
    }
    // One table's numbers name the same rows in the others.
    let mut found = HashMap::default();
    for table in &*tables {
        for (at, place) in table.key_places() {
            let name = numbers(table, at).map(|number| &names[&number]).max();
            found.extend(name.filter(|name| !name.is_empty()).map(|name| (place, name)));
        }
    }
    for table in tables {
        table.label_keys(|table, at, place| {
            numbers(table, at).next()?;
            Some((place.1, found.get(&place).map_or(String::new(), |name| name.to_string())))
        });
    }
    Ok(())
}

/// A row's values that are not zero.
fn numbers(table: &Table, at: usize) -> impl Iterator<Item = i128> {
    (table.label_columns()..table.header().len()).filter_map(move |column| {
        match table.field(at, column) {
            Field::Number(number, _) if number != 0 => Some(number),
            _ => None,
        }
    })
}
