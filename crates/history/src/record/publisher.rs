//! The publisher, who signs new tables every few seconds until the series' last cut-off.
//!
//! Some change more than the orders allow. Some race with a rival, through other listeners.

use super::{Bank, Run};
use crate::{
    command::{ask, tidewater},
    event::{Event, now_ms},
    plan::publisher_folder,
    series::{Edition, PREFIX, Series},
};
use anyhow::Result;
use serde::de::IgnoredAny;
use std::{fs, thread};

const PAUSE_MS: u64 = 8000;
const LISTENERS: usize = 3;

pub(super) fn work(run: &Run, patron: &Bank, series: &Series) -> Result<()> {
    let last = patron.journal().editions.keys().last().map(|edition| edition.revision);
    for revision in last.unwrap_or(1).. {
        if run.has_ended() || series.cutoffs.iter().all(|cutoff| cutoff * 1000 < now_ms()) {
            break;
        }
        thread::scope(|scope| {
            let start = |edition| scope.spawn(move || publish(run, patron, series, edition));
            let jobs = Vec::from_iter(Edition::all(revision).map(start));
            jobs.into_iter().try_for_each(|job| job.join().expect("no job panics"))
        })?;
        let next_ms = now_ms() + PAUSE_MS;
        run.wait_until(|| now_ms() >= next_ms);
    }
    run.wait_until(|| false);
    Ok(())
}

/// Repeats the command until it has an answer. Answers are unsigned, so it asks no liar.
fn publish(run: &Run, patron: &Bank, series: &Series, edition: Edition) -> Result<()> {
    if patron.journal().editions.get(&edition) == Some(&true) {
        return Ok(());
    }
    let folder = publisher_folder(&run.dir, edition.is_rival);
    let load = &run.plan.load;
    let mut files =
        vec![("catalogue", edition.catalogue(load)), ("holidays-file", edition.holidays(series))];
    files.extend((load.filers > 0).then(|| ("register", edition.register(load, series))));
    let path = |option| folder.with_extension(format!("{option}.csv"));
    files.iter().try_for_each(|(option, text)| fs::write(path(*option), text))?;
    patron.note(Event::Publishing { edition })?;
    let mut banks = Vec::from_iter(run.banks.iter().map(|bank| bank.index));
    banks.retain(|bank| !run.plan.is_liar(*bank) && *bank < run.plan.members(0));
    let first = edition.revision as usize + LISTENERS * usize::from(edition.is_rival);
    for attempt in (first..).take_while(|_| !run.has_ended()) {
        let via = banks.iter().copied().cycle().skip(attempt).take(LISTENERS.min(banks.len()));
        let mut command = tidewater(&folder)?;
        command.args(["publish", PREFIX, "--revision", &edition.revision.to_string()]);
        for (option, _) in &files {
            command.arg(format!("--{option}")).arg(path(option));
        }
        let refusal = match ask(&mut command, run.plan, &Vec::from_iter(via), &folder)? {
            Some(Ok(IgnoredAny)) => None,
            Some(Err(refusal)) if edition.revision > 1 => Some(refusal.message),
            // The first waits for the banks' orders and reviews.
            Some(Err(_)) | None => {
                let next_ms = now_ms() + 1000;
                run.wait_until(|| now_ms() >= next_ms);
                continue;
            }
        };
        return patron.note(Event::Published { edition, refusal });
    }
    Ok(())
}
