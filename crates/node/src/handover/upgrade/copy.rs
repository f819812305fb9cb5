//! Copies an earlier release's archive, which it only reads.

use bytes::Bytes;
use tidewater_base::{Disk, DiskError, SECRET_PREFIX};
use tidewater_protocol::archive::{CERTIFICATES, holds};

/// The node's own [mendable](tidewater_base::Mendable) tables.
const SALVAGED: &[&str] = &[
    "awaited-night",
    "begun-changes",
    "compared-with",
    "comparison",
    "inherited-breaches",
    "interrupted-figures",
    "interrupted-proposal",
    "known-readers",
    "last-ended",
    "later-terms",
    "link-key",
    "night-note",
    "noted-changes",
    "order-documents",
    "positions",
    "recovered-positions",
    "report-book",
    "report-facts",
    "result-brief",
    "result-cutoff",
    "result-reading",
    "sealed-book",
    "stand-in-positions",
];
/// The bytes that are copied between two commits.
const BATCH_BYTES: usize = 16 << 20;

/// Refuses a copy that has not given the migrations all that was written to it. The next start makes another.
pub(super) fn check_copy(new: &dyn Disk) -> Result<(), DiskError> {
    let cause =
        "the new copy of the archive cannot be read. Check the disk and start the node again";
    new.failure()
        .or_else(|| new.has_met_damage().then(|| DiskError(cause.into())))
        .map_or(Ok(()), Err)
}

/// Copies every entry, with a commit now and then.
pub(super) fn copy(old: &mut dyn Disk, new: &mut dyn Disk) -> Result<(), DiskError> {
    let mut uncommitted = 0;
    read_all(old, |key, value| {
        uncommitted += value.len();
        new.put(key, value);
        if uncommitted >= BATCH_BYTES {
            new.commit()?;
            uncommitted = 0;
        }
        Ok(())
    })
}

/// Reads every entry. Damage that a running node bears is left out, and the node then fetches that entry from
/// its peers or does without it.
pub(super) fn read_all(
    old: &mut dyn Disk,
    mut take: impl FnMut(&str, Bytes) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    for key in old.keys("") {
        let table = key.strip_prefix(SECRET_PREFIX).unwrap_or(&key).split(['/', '@']).next();
        let is_borne = key.starts_with(tidewater_store::CHUNK)
            || holds(&key) && !key.starts_with(CERTIFICATES.name())
            || table.is_some_and(|it| SALVAGED.contains(&it));
        let value = if is_borne { old.salvage(&key) } else { old.get(&key) };
        value.map_or(Ok(()), |value| take(&key, value))?;
    }
    old.failure().map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use super::SALVAGED;
    use std::{fs, path::Path};

    #[test]
    fn an_upgrade_passes_over_damage_in_exactly_the_tables_in_which_a_node_does() {
        let files = tidewater_golden::sources(Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        let code: String = files.iter().flat_map(fs::read_to_string).collect();
        let salvaged = code.split("const ").filter_map(|item| {
            let (kind, value) = item.split_once('=')?;
            let table = value.split_once("Table::")?.1.split('"').nth(1)?;
            (kind.trim_end().ends_with("Mendable>") && !super::holds(table)).then_some(table)
        });
        let mut salvaged = Vec::from_iter(salvaged);
        salvaged.sort_unstable();
        assert_eq!(salvaged, SALVAGED);
    }
}
