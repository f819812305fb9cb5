//! Takes a result from an honest node, verifies its certificate, and saves its files.

use crate::{
    board::{Delivered, file_digest},
    driver::{Line, night_name},
    site::create,
    workload::{Workload, labelling},
};
use anyhow::{Context, Result, ensure};
use std::{collections::BTreeMap, path::Path};
use tidewater_base::{Party, Roster};
use tidewater_node::api::{Evidence, Overview};
use tidewater_program::Status;
use tidewater_tables::{Readers, Register};

pub(super) fn collect(
    line: &Line,
    night: usize,
    roster: &Roster,
    folder: &Path,
    (workload, bank): (&dyn Workload, Party),
) -> Result<Delivered> {
    let path = format!("results/{}", night_name(night));
    let evidence: Evidence = line.get(&format!("{path}/evidence"))?;
    let signers =
        evidence.verify().map_err(anyhow::Error::msg).context("its certificate is invalid")?;
    ensure!(signers.id() == roster.id(), "its certificate is from another roster");

    create(folder)?;
    let save = |file: &str, bytes: &[u8], readers| {
        let path = folder.join(file);
        tidewater_tables::save(&path, bytes, readers)
            .with_context(|| format!("cannot write {}", path.display()))
    };
    let mut tables = BTreeMap::new();
    let overview: Overview = line.get(&path)?;
    let is_counted = evidence.outcome.statuses.get(bank) == Some(&Status::Counted);
    let book = if is_counted { labelling(workload, bank, night)? } else { None };
    for table in overview.tables {
        let is_private = overview.private_tables.contains(&table);
        let (method, body) =
            book.as_deref().filter(|_| is_private).map_or(("GET", ""), |book| ("POST", book));
        let text = line.send(method, &format!("{path}/tables/{table}"), body)?;
        save(
            &format!("{table}.csv"),
            &text,
            if is_private { Readers::Owner } else { Readers::Usual },
        )?;
        tables.insert(table, file_digest(&text));
    }
    save("certificate.json", &serde_json::to_vec_pretty(&evidence.certificate)?, Readers::Usual)?;

    let seats = evidence.outcome.seats().unwrap_or_default();
    let status = |seat: usize| seats.get(&(seat as u32)).map_or(Status::Absent, |seat| seat.status);
    let filers = (0..Register::of(&evidence.proposal.job).0.len()).map(|seat| (seat, status(seat)));
    Ok(Delivered {
        uncounted_filers: filers.filter(|(_, status)| *status != Status::Counted).collect(),
        verdict: evidence.certificate.statement,
        statuses: evidence.outcome.statuses,
        tables,
    })
}
