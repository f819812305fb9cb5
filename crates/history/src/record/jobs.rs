//! A scheduler, which runs `night` or `filer submit` for the series, and repeats it only after exit 3 or 5.
//!
//! Once the night has its result, each job runs again on each disk and under each roster.

use super::{Bank, Run, TICK};
use crate::{
    command::{TIMEOUT_S, tidewater},
    event::{Event, now_ms},
    plan::series_filer_folder,
    series::{Author, Filing, PREFIX, Series},
};
use anyhow::Result;
use std::{fs, process::Command, thread};

/// The jobs of one author and revision.
pub(super) fn work(run: &Run, host: &Bank, series: &Series, job: (Author, u64)) -> Result<()> {
    let (author, revision) = job;
    thread::scope(|scope| {
        let start = |cutoff: &u64| {
            let filing = Filing { cutoff: *cutoff, author, revision };
            scope.spawn(move || run.end_with(repeat(run, host, filing)))
        };
        let nights = Vec::from_iter(series.cutoffs.iter().map(start));
        nights.into_iter().try_for_each(|night| night.join().expect("no job panics"))
    })
}

fn repeat(run: &Run, host: &Bank, filing: Filing) -> Result<()> {
    let start_ms = filing.start_ms(&run.plan.load);
    run.wait_until(|| now_ms() >= start_ms);
    while !run.has_ended() {
        thread::sleep(4 * TICK);
        let Some(rerun) = host.journal().due_job(filing) else { continue };
        let (began_ms, disk, was_busy) = (now_ms(), host.journal().disk, host.is_busy());
        let output = command(run, filing)?.args(["--timeout", TIMEOUT_S]).output()?;
        // No scheduler runs in a folder that is being restored.
        let lacked_folder = run.plan.whole_folders && (was_busy || host.journal().disk != disk);
        match output.status.code() {
            Some(3 | 5) => {}
            Some(1 | 2) if lacked_folder => {}
            code => {
                let message = String::from_utf8_lossy(&output.stderr).into_owned();
                host.note(Event::JobEnded { filing, rerun, began_ms, code, message })?;
            }
        }
    }
    Ok(())
}

fn command(run: &Run, filing: Filing) -> Result<Command> {
    let (plan, session) = (run.plan, filing.session());
    let own = run.dir.join("jobs").join(format!("{session}-{}", filing.mark(&plan.load)));
    fs::create_dir_all(&own)?;
    let figures = filing.book(&plan.load).into_iter().enumerate();
    let rows = figures.filter(|(_, it)| *it != 0).map(|(cell, it)| format!("c{cell},{it}\n"));
    fs::write(own.join("book.csv"), format!("cell,amount\n{}", String::from_iter(rows)))?;
    let mut command;
    match filing.author {
        Author::Bank(bank) => {
            command = tidewater(&run.dir.join("nodes").join(crate::bank_name(bank)))?;
            command.args(["night", PREFIX, "--out"]).arg(own.join("out"));
            command.arg("--layout").arg(run.dir.join("series.layout"));
        }
        Author::Filer(filer) => {
            command = tidewater(&series_filer_folder(&run.dir, filer))?;
            command.args(["filer", "submit"]);
            // Its patron is honest, and the others may be liars.
            let others = run.banks.iter().map(|bank| bank.index).cycle().skip(filer).take(2);
            for bank in others.chain([plan.patron(filer)]) {
                command.args(["--via", &format!("http://{}", plan.listener(bank))]);
            }
        }
    }
    command.arg(own.join("book.csv"));
    command.args(["--session", &session, "--revision", &filing.revision.to_string()]);
    Ok(command)
}
