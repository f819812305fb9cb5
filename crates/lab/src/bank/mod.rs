//! One bank in the lab.
//!
//! Its clerk does what a bank's client does, through the node's API. Its keeper holds the node's
//! process and strikes it. They are separate threads because the clerk may be stuck in a request
//! to a node that only the keeper can wake. A third, its sampler, reads the node's metrics.

mod clerk;
mod collect;
mod keeper;
mod sampler;
mod session;
mod strike;

use crate::{bank_name, child::Notice, fault::When, run::Run, site::Place, usage::Usage};
use std::{
    sync::{
        Mutex,
        mpsc::{self, Sender},
    },
    thread,
};

/// What a keeper hears. A sender in an event is answered once the keeper has acted.
enum Event {
    /// From the process of this life.
    Notice(usize, Notice),
    /// The roster is in the bank's folder.
    Found,
    Prepare(usize, Sender<()>),
    Moment(When, Sender<()>),
    Measure(Sender<Usage>),
    MeasureCpu(Sender<f64>),
}

/// Runs one bank until the run ends. Its failure ends the run.
pub(crate) fn work(run: &Run, place: &Place) {
    let (events, inbox) = mpsc::channel();
    let report = |result: anyhow::Result<()>| {
        if let Err(error) = result {
            run.board.end(Err(format!("{}: {error:#}", bank_name(place.bank))));
        }
    };
    run.board.bank(place.bank, |facts| facts.setup = run.setup);
    let keeper = keeper::Keeper::new(run, place, events.clone());
    let trace = &Mutex::default();
    let clerk =
        clerk::Clerk { run, place, switchboard: keeper.rig.switchboard(), keeper: events, trace };
    thread::scope(|scope| {
        scope.spawn(|| report(clerk.work()));
        scope.spawn(|| report(sampler::work(&clerk)));
        report(keeper.work(inbox));
    });
}
