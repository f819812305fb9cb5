//! Whole nights in the simulator. `World::finish` checks every promise, so each test here asserts
//! only that its own story took place.

mod abreast;
mod age;
mod bundles;
mod burdens;
mod caps;
mod checkers;
mod cold;
mod crowds;
mod decisions;
mod deposits;
mod encrypted;
mod endings;
mod expiry;
mod faults;
mod filers;
mod full_disks;
mod handover;
mod hops;
mod idle;
mod inputs;
mod kept;
mod laggards;
mod lateness;
mod lies;
mod meanwhile;
mod noise;
mod orders;
mod outages;
mod pace;
mod patience;
mod pieces;
mod privacy;
mod readers;
mod records;
mod recovery;
mod repairs;
mod reruns;
mod reserves;
mod restores;
mod retries;
mod screens;
mod seeds;
mod series;
mod sessions;
mod slips;
mod slow_hosts;
mod spoiling;
mod stranded;
mod tight_disks;
mod traps;
mod waiting_books;

use std::time::Duration;
use tidewater_base::{Party, PartySet, Revision};
use tidewater_lies::How;
use tidewater_protocol::{Cutoff, Input, Resources};
use tidewater_sim::{Breach, Loss, Program, Scenario, Step, World, ms, set};

type Outcome<T = ()> = Result<T, Breach>;

/// Needs no stock.
const SUMS: Program = Program {
    matrices: false,
    lanes: 3,
    wide: false,
    products: false,
    squares: false,
    powers: false,
    comparison: false,
    alerts: false,
    screens: false,
    bulky: false,
    private: false,
    keys: false,
};
/// Needs one lot of triples, and passes checkpoints.
const PRODUCTS: Program = Program { lanes: 100, products: true, private: true, ..SUMS };

fn seconds(count: u64) -> Duration {
    ms(1000 * count)
}

fn everyone(n: usize) -> PartySet {
    set(0..n)
}

/// One night whose inputs stay open for this many seconds.
fn long_night(n: usize, program: Program, cutoff: u64) -> Scenario {
    let mut scenario = Scenario::calm(n, 1, &[program]);
    scenario.nights[0].cutoff = Cutoff::At(cutoff);
    scenario
}

/// The scenario with liars that have the best links, and lie from the start.
fn with_liars(mut scenario: Scenario, liars: PartySet, how: How) -> Scenario {
    scenario.corrupt = liars;
    scenario.weather.quick = liars;
    scenario.lies = liars.iter().map(|liar| (liar, how)).collect();
    scenario.plots.push(vec![Step::Lie(liars)]);
    scenario
}

/// The steps by which a party comes back with other disks.
fn replace(party: Party, loss: Loss) -> [Step; 3] {
    [Step::Crash(set([party])), Step::Lose(party, loss), Step::Restart(set([party]))]
}

/// Whether a packet has a signature on a verdict, ahead of the log or not.
fn is_signature(packet: &tidewater_sim::Packet) -> bool {
    use tidewater_protocol::{
        Request::Session,
        session::Request::{Signature, SignatureAhead},
    };
    matches!(packet.answers, Some(Session(Signature(_) | SignatureAhead(_))))
}

/// Sets a party to do no work for the first night, or to work for it again.
fn hold(world: &mut World, party: Party, is_held: bool) {
    let held = is_held.then(|| Scenario::name(0)).into_iter().collect();
    world.tell(party, Input::Resources(Resources { held, ..Resources::default() }));
}

/// Whether a party would resume the first night from saved wires: they and their place are on its disk.
fn has_saved_wires(world: &mut World, party: Party) -> bool {
    let id = world.session(0).expect("the night is open").id;
    tidewater_protocol::SHARES.keys_under(world.disk(party), &(id.0, "wires".to_owned())).len() >= 2
}

fn await_receipts(world: &mut World, banks: PartySet) -> Outcome {
    world.run_until(|world| banks.iter().all(|bank| world.receipted(bank, 0).is_some()))
}

/// Which book of each bank a night counted, as party 0 has it.
fn tags(world: &mut World, night: usize) -> Vec<i128> {
    let delivery = world.delivery(0, night).expect("party 0 has the result");
    delivery.outcome.outputs[0].values.iter().flatten().copied().collect()
}
