//! A bank's monitoring. It reads the status on its own, since a client that waits for a decision reads none.

use super::{Bank, Run, api::Status};
use crate::event::Event;
use anyhow::Result;
use std::{collections::BTreeSet, thread, time::Duration};
use tidewater_lab::driver::{Line, Switchboard};

const PERIOD: Duration = Duration::from_secs(1);

pub(super) fn work(run: &Run, bank: &Bank, switchboard: &Switchboard) -> Result<()> {
    while !run.has_ended() {
        switchboard.call(|line| note_stalls(bank, line))?;
        thread::sleep(PERIOD);
    }
    Ok(())
}

fn note_stalls(bank: &Bank, line: &Line) -> Result<()> {
    let Status { sessions, stall, .. } = line.get("status")?;
    let stalls = sessions.into_iter().filter_map(|session| session.stall).chain(stall);
    BTreeSet::from_iter(stalls.map(|stall| (stall.reason, stall.waiting_for)))
        .into_iter()
        .try_for_each(|(reason, waiting_for)| bank.note(Event::Stalled { reason, waiting_for }))
}
