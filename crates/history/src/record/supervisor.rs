//! The readers, at one bank's listener. They ask it alone for each night, on each disk and under each roster.

use super::{Bank, Run, TICK};
use crate::{
    command::{ask, ignore_absence, succeed, tables_in, tidewater},
    event::{Event, Reading},
    night_name,
    plan::{READERS, reader_folder},
};
use anyhow::Result;
use serde::Deserialize;
use std::{fs, thread};

#[derive(Deserialize)]
struct Fetched {
    false_dealers: Vec<String>,
}

pub(super) fn work(run: &Run, bank: &Bank) -> Result<()> {
    while !run.has_ended() {
        thread::sleep(2 * TICK);
        let journal = bank.journal();
        let (disk, Some(era)) = (journal.disk, journal.era) else { continue };
        let (nights, sessions) = (journal.due_reads(), journal.due_series_reads());
        drop(journal);
        for (night, reader) in nights.into_iter().take_while(|_| !run.has_ended()) {
            if let Some(answer) = read(run, bank, &night_name(night), reader)? {
                bank.note(Event::Read { night, reader, disk, era, answer })?;
            }
        }
        for session in sessions.into_iter().take_while(|_| !run.has_ended()) {
            if let Some(answer) = read(run, bank, &session, 0)? {
                bank.note(Event::SeriesRead { session, disk, era, answer })?;
            }
        }
    }
    Ok(())
}

/// There is no answer if it is to be tried again.
fn read(
    run: &Run,
    bank: &Bank,
    session: &str,
    reader: usize,
) -> Result<Option<Result<Box<Reading>, String>>> {
    let folder = reader_folder(&run.dir, READERS[reader], bank.index);
    let out = folder.with_extension("out");
    ignore_absence(fs::remove_dir_all(&out))?;
    let mut command = tidewater(&folder)?;
    command.args(["reader", "fetch", session, "--wait", "--out"]).arg(&out);
    let answer = match ask(&mut command, run.plan, &[bank.index], &folder)? {
        Some(Ok(Fetched { false_dealers: accused })) => {
            let certificate = serde_json::from_slice(&fs::read(out.join("certificate.json"))?)?;
            let reading = Box::new(Reading { certificate, tables: tables_in(&out)?, accused });
            let verified = succeed(tidewater(&folder)?.arg("verify").arg(&out));
            verified.map(|_| reading).map_err(|error| error.to_string())
        }
        Some(Err(refusal)) => Err(refusal.message),
        None => return Ok(None),
    };
    Ok(Some(answer))
}
