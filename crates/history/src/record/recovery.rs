//! A bank's owner, who runs `recover` once on each disk but the first, as soon as that has caught up, or at once
//! on a whole folder. For each result it then asks for the proof of the bank's book and for its positions, or for
//! its rows by secret key.

use super::{Bank, Run, TICK, api::refusal, client::book_json};
use crate::{
    books::MAX_BOOKS,
    command::tidewater,
    event::Event,
    night_name,
    plan::{Job, PRIVATE_TABLE},
};
use anyhow::Result;
use serde::Deserialize;
use std::thread;
use tidewater_lab::driver::{Line, Switchboard, code};
use tidewater_node::api::BookProof;

/// How long the command waits, so that the end of the run is noticed.
const TIMEOUT_S: &str = "5";
/// The most rows of a report that are kept.
const ROWS: usize = 500;

#[derive(Deserialize)]
struct ReportRows {
    rows: Vec<ReportRow>,
}

#[derive(Deserialize)]
struct ReportRow {
    group: String,
    cell: Option<String>,
    own: Option<String>,
}

pub(super) fn work(run: &Run, bank: &Bank, switchboard: &Switchboard) -> Result<()> {
    while !run.has_ended() {
        switchboard.call(|line| step(run, bank, line))?;
        thread::sleep(2 * TICK);
    }
    Ok(())
}

fn step(run: &Run, bank: &Bank, line: &Line) -> Result<()> {
    let journal = bank.journal();
    let is_time = journal.caught_up || run.plan.whole_folders && journal.recovered != line.disk;
    if !is_time || journal.disk != line.disk {
        return Ok(());
    }
    let (has_recovered, unasked) = (journal.recovered == line.disk, journal.unasked.clone());
    drop(journal);
    if !has_recovered {
        return recover(bank, line.disk);
    }
    unasked.into_iter().try_for_each(|night| bank.note(ask(run, bank, line, night)?))
}

fn recover(bank: &Bank, disk: usize) -> Result<()> {
    let folder = bank.folder.path();
    let mut command = tidewater(folder)?;
    command.args(["recover", "--timeout", TIMEOUT_S, "--key"]);
    let output = command.arg(folder.join("keys/recovery.secret")).output()?;
    // The command reaches whichever node has the folder. A loss is journalled before it strikes.
    if bank.journal().disk != disk {
        return Ok(());
    }
    match output.status.code() {
        Some(0) => bank.note(Event::Recovered { disk, refusal: None }),
        // The node is down or slow.
        Some(3 | 5) => Ok(()),
        _ => {
            let refusal = Some(String::from_utf8_lossy(&output.stderr).into_owned());
            bank.note(Event::Recovered { disk, refusal })
        }
    }
}

fn ask(run: &Run, bank: &Bank, line: &Line, night: usize) -> Result<Event> {
    let (name, job) = (night_name(night), run.plan.calendar.job(night));
    if job == Job::Keys {
        return label(run, bank, line, night);
    }
    let proof = match line.get::<BookProof>(&format!("sessions/{name}/proof")) {
        Err(error) if ["", "unavailable"].contains(&code(&error)) => return Err(error),
        answer => answer.ok(),
    };
    let catalogue = run.plan.catalogue(night);
    let is_proven = |book: &usize| {
        proof.as_ref().is_some_and(|it| it.is_for(&catalogue.book(bank.index, *book)))
    };
    let mut positions = Vec::new();
    if job.level().is_some() {
        let ReportRows { rows } =
            line.get(&format!("results/{name}/report?show=all&limit={ROWS}"))?;
        positions.extend(rows.into_iter().map(|row| (row.cell.unwrap_or(row.group), row.own)));
    }
    let proven = (0..MAX_BOOKS).filter(is_proven).collect();
    Ok(Event::Owned { night, disk: line.disk, proven, positions })
}

fn label(run: &Run, bank: &Bank, line: &Line, night: usize) -> Result<Event> {
    let path = format!("results/{}/tables/{PRIVATE_TABLE}", night_name(night));
    let catalogue = run.plan.catalogue(night);
    let with_book = |book| match line.send("POST", &path, &book_json(&catalogue, bank.index, book))
    {
        Ok(table) => Ok(Ok(String::from_utf8(table)?)),
        Err(error) => refusal(error).map(Err),
    };
    let answers = (0..MAX_BOOKS).map(with_book).collect::<Result<_>>()?;
    Ok(Event::Labelled { night, disk: line.disk, answers })
}
