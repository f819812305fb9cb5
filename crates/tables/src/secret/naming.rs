//! Puts keys in the place of positions, in a result's tables. A result holds no key, so they come from a file.

use super::{
    KeyList, Salt,
    number::{Cleaned, KeyFlaw},
};
use crate::{
    Error, Field, Grid, Source, Table,
    roles::check_roles,
    sheet::{decode, find},
};
use foldhash::HashMap;
use std::slice;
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
    salt: &Salt,
    register: &Source,
) -> Result<(), Error> {
    let mut names = HashMap::default();
    for table in &*tables {
        let all = table.positions().flat_map(|at| numbers(table, at));
        names.extend(all.map(|number| (number, String::new())));
    }
    let texts = decode(slice::from_ref(register), &[axis.name])?;
    let sheet = find(&texts, &[axis.name])?;
    check_roles(&sheet, &Vec::from_iter(0..sheet.fields.len()), None)?;
    sheet.rows().each(|rows| {
        let key = match Cleaned::of_row(rows, 0, axis.kind) {
            Ok(key) => key,
            Err(flaw @ KeyFlaw::Respelled) => {
                return Err(rows.error(format!("the {} {}", axis.name, flaw.cause())));
            }
            // No bank can have listed it.
            Err(_) => return Ok(()),
        };
        if let Some(name) = names.get_mut(&salt.number(&key)).filter(|name| name.is_empty()) {
            *name = rows.field(0).into();
        }
        Ok(())
    })?;
    for table in tables {
        table.label_keys(|table, at, (_, position)| {
            let name = numbers(table, at).map(|number| &names[&number]).max()?;
            Some((position, name.clone()))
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
