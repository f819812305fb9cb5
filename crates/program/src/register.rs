//! The register of a job with filers: the labels of its axis `filer`.

use crate::{Job, limits::MAX_SEATS};
use std::{collections::BTreeSet, fmt};
use tidewater_base::PublicKey;

/// The axis whose labels are the register.
pub const FILER_AXIS: &str = "filer";

/// One line of a register. Its position there is its *seat*. It displays as its label.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filer {
    /// What results call it.
    pub name: String,
    /// The key that signs its books.
    pub key: PublicKey,
}

impl Filer {
    /// The filers in a job's register, in order. A job without one has none.
    pub fn all_of(job: &Job) -> impl Iterator<Item = Self> {
        job.axes.get(FILER_AXIS).into_iter().flatten().filter_map(|label| Self::from_label(label))
    }

    /// Reads a label: the name, a space, and the key in hexadecimal.
    pub fn from_label(label: &str) -> Option<Self> {
        let (name, key) = label.rsplit_once(' ').filter(|(name, _)| !name.is_empty())?;
        Some(Self { name: name.into(), key: key.parse().ok()? })
    }
}

impl fmt::Display for Filer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.name, self.key)
    }
}

/// The register that these labels spell, or what is wrong with it.
pub(crate) fn read(labels: &[String]) -> Result<Vec<Filer>, String> {
    if !(1..=MAX_SEATS).contains(&labels.len()) {
        return Err(format!(
            "a register has 1 to {MAX_SEATS} filers, and this has {}",
            labels.len()
        ));
    }
    let mut names = BTreeSet::new();
    let mut keys = BTreeSet::new();
    let mut register = Vec::new();
    for label in labels {
        let filer = Filer::from_label(label).ok_or_else(|| {
            format!("the filer {label:?} needs a name, a space and a key of 64 hexadecimal digits")
        })?;
        let has_own_name = names.insert(filer.name.clone());
        let has_own_key = keys.insert(filer.key);
        if !has_own_name || !has_own_key {
            let shared = if has_own_name { "key" } else { "name" };
            return Err(format!("the filer {:?} has the {shared} of an earlier one", filer.name));
        }
        register.push(filer);
    }
    Ok(register)
}
