//! A bank's monitoring. It reads the status on its own, since a client that waits for a decision reads none.

use super::{Bank, Run, api::Status};
use crate::event::Event;
use anyhow::Result;
use std::{collections::BTreeSet, thread, time::Duration};
use tidewater_lab::driver::Switchboard;

const PERIOD: Duration = Duration::from_secs(1);

pub(super) fn work(run: &Run, bank: &Bank, switchboard: &Switchboard) -> Result<()> {
    let mut known = BTreeSet::new();
    while !run.has_ended() {
        if let Some(status) = switchboard.call(|line| line.get::<Status>("status"))? {
            let paths = paths(&status);
            if run.plan.tunnels && !paths.is_empty() && known.insert(paths.clone()) {
                bank.note(Event::Linked { paths })?;
            }
            note_stalls(bank, status)?;
        }
        thread::sleep(PERIOD);
    }
    Ok(())
}

/// The kinds of path of the links that are up. A relay's name is left out.
fn paths(status: &Status) -> BTreeSet<String> {
    let paths = status.peers.iter().filter(|peer| peer.up).filter_map(|peer| peer.path.as_ref());
    paths.filter_map(|path| path.split(' ').next()).map(str::to_owned).collect()
}

fn note_stalls(bank: &Bank, Status { sessions, stall, .. }: Status) -> Result<()> {
    let stalls = sessions.into_iter().filter_map(|session| session.stall).chain(stall);
    BTreeSet::from_iter(stalls.map(|stall| (stall.reason, stall.waiting_for)))
        .into_iter()
        .try_for_each(|(reason, waiting_for)| bank.note(Event::Stalled { reason, waiting_for }))
}
