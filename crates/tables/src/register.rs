//! A register of filers as a table, with the columns `filer,key`.

use crate::{
    Error, Field, Grid,
    keys::new_label,
    roles::check_roles,
    rows::Rows,
    sheet::outside::{check_above, check_unread},
    sheet::{Text, find},
};
use std::{collections::BTreeSet, ptr};
use tidewater_base::PublicKey;
use tidewater_program::{FILER_AXIS, Filer, Job, limits::MAX_SEATS};

pub(crate) const COLUMNS: [&str; 2] = [FILER_AXIS, "key"];

pub(crate) fn read(texts: &[Text], is_alone: bool) -> Result<Vec<Filer>, Error> {
    const REPEATED: &str = "an earlier row has this filer's name or key";
    let sheet = find(texts, &COLUMNS)?;
    // Beside a program's other tables, its columns were checked with theirs.
    if is_alone {
        check_roles(&sheet, &[], None)?;
    }
    let has_key =
        |rows: &Rows| (0..rows.width()).any(|at| rows.at(at).parse::<PublicKey>().is_ok());
    check_above(&sheet, has_key)?;
    for other in texts.iter().filter(|text| text.sheet.is_some() && !ptr::eq(*text, sheet.text)) {
        check_unread(&sheet, other, has_key)?;
    }
    let mut names = BTreeSet::new();
    let mut keys = BTreeSet::new();
    let mut register = Vec::new();
    sheet.rows().each(|rows| {
        let name = new_label(rows, 0, FILER_AXIS)?.to_owned();
        let Ok(key) = rows.field(1).parse::<PublicKey>() else {
            return Err(
                rows.error("the key is not the 64 hexadecimal digits that `filer init` gave")
            );
        };
        if names.contains(&name) {
            return Err(rows.error(REPEATED));
        }
        names.insert(name.clone());
        let has_own_key = keys.insert(key);
        if !has_own_key {
            return Err(rows.error(REPEATED));
        }
        if register.len() == MAX_SEATS {
            return Err(rows.error(format!("this filer is past the limit of {MAX_SEATS}")));
        }
        register.push(Filer { name, key });
        Ok(())
    })?;
    if register.is_empty() {
        return Err(sheet.text.refusal("has no rows; list at least one filer"));
    }
    Ok(register)
}

/// The filers of a job, by seat.
pub struct Register(pub Vec<Filer>);

impl Register {
    /// The register of a job which has one.
    pub fn of(job: &Job) -> Self {
        Self(Filer::all_of(job).collect())
    }
}

impl Grid for Register {
    fn name(&self) -> &str {
        "register"
    }

    fn header(&self) -> Vec<&str> {
        COLUMNS.into()
    }

    fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
        for Filer { name, key } in &self.0 {
            visit(&[Field::Text(name), Field::Text(&key.to_string())]);
        }
    }
}
