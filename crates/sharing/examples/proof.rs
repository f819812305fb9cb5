//! What one filer's book of the clearing job costs its filer, its carrier and each member, on one core.
//!
//! `cargo run --release -p tidewater-sharing --example proof -- [MEMBERS] [CELLS] [RUNS] [GROUPS]`

mod timing;

use tidewater_algebra::cipher::Cipher;
use tidewater_base::{Digest, Identity, Secrets, codec};
use tidewater_program::Filer;
use tidewater_program::library::{Disclosure, clearing, with_filers, with_floor};
use tidewater_sharing::dealing::{Encoder, Key, Mixer, Shape, is_proven, prove};

/// The node's allocator. With the system's, page faults take as long as the arithmetic.
#[global_allocator]
static ALLOCATOR: tidewater_memory::Allocator = tidewater_memory::Allocator;

const SEED: [u8; 32] = [1; 32];

/// Prints the best of so many runs, and returns the last result.
fn time<T>(label: &str, runs: usize, work: impl FnMut() -> T) -> T {
    let (result, ms) = timing::best_of(runs, work);
    println!("{ms:>10.2} ms  {label}");
    result
}

fn main() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    pool.build_global().expect("there is no pool yet");
    let argument =
        |nth, usual| std::env::args().nth(nth).map_or(usual, |it| it.parse().expect("a number"));
    let member = Identity::for_tests(argument(1, 100), 0).pop().expect("there are members");
    let (roster, committee) = (&member.roster, member.committee());
    let cells = argument(2, 200_000);
    let runs = argument(3, 3);
    let groups = argument(4, cells.div_ceil(100));

    let labels = |count: usize| (0..count).map(|label| label.to_string()).collect();
    let group_of = (0..cells).map(|cell| (cell / cells.div_ceil(groups)) as u32).collect();
    let job = clearing(Disclosure::Groups, labels(cells), labels(groups), group_of, vec![1; cells]);
    let key = |seat: u32| Secrets::from_seed(Digest::of("example", &seat).0).public_key();
    let register = (0..10_000).map(|seat| Filer { name: format!("f{seat}"), key: key(seat) });
    let job = with_filers(job, Disclosure::Groups, &Vec::from_iter(register));
    // Only a long catalogue needs a floor.
    let job =
        with_floor(job, "1000000".parse().ok().filter(|_| groups > 4096)).expect("it is a floor");
    let plan = tidewater_program::compile(job.into(), committee.n).expect("it compiles");
    let plan = plan.for_filers().expect("it has filers");
    let plain = Shape::plain(Digest::default(), 0, plan.dealt());
    let cipher = plan.is_encrypted().then(|| Cipher::new(SEED, &plan.shared()));
    let shape = Shape { cipher, proof: plan.sizes(), ..plain };
    println!("{:?}", shape.proof.as_ref().expect("a filer proves"));

    let figures = Vec::from_iter((0..cells as i128).map(|cell| cell * 7 - 999));
    let seeded = (0..committee.t()).collect();
    let dealing = time("the filer deals", runs, || {
        prove(roster, &shape, seeded, SEED, &plan, &mut plan.witness(&figures, [0; 32]))
    });
    assert!(time("the filer checks it all", runs, || is_proven(
        roster, &shape, SEED, &plan, &dealing
    )));

    let (header, me) = (&dealing.header, member.me);
    let mixer = || Mixer::new(&shape, committee, header, &dealing.answers).expect("they fit");
    assert!(time("the carrier mixes and hashes all answers", 3 * runs, || mixer().is_named()));
    let slip = mixer().slip(me, &dealing.columns[me]).expect("the header names it");
    let key = time("a member checks the header, and finds its key", 30 * runs, || {
        assert!(header.is_well_formed(roster, &shape));
        Key::own(&member, &shape, header)
    });
    let delta = &dealing.deltas[&me];
    assert!(time("a member checks its shares", 30 * runs, || {
        header.matches(&shape, committee, me, delta)
            && key.verifies(committee, &shape, header, delta)
    }));
    assert!(time("a member checks its slip", 30 * runs, || {
        header.names_slip(&shape, committee, me, &slip)
            && key.accepts(committee, &shape, header, &plan, &slip)
    }));
    time("a member reads its shares for the fold", 30 * runs, || {
        key.shares(committee, &shape, delta)
    });
    if let Some(encoder) = Encoder::new(&shape, committee, header, &dealing.text) {
        assert!(time("the carrier encodes and hashes all strips", 3 * runs, || encoder.is_named()));
        let strip = time("the carrier makes one strip", 30 * runs, || encoder.strip(me));
        let strip = strip.expect("the header names it");
        let check = || header.accepts_strip(&shape, committee, me, &strip).is_some();
        assert!(time("a member checks its strip", 30 * runs, check));
    }

    let header = codec::encode(header).len();
    let parts =
        dealing.deltas.values().chain(&dealing.columns).chain([&dealing.answers, &dealing.text]);
    let packet = header + parts.map(|part| part.len()).sum::<usize>();
    println!("bytes: packet {packet}, header {header}, Δ {}, slip {}", delta.len(), slip.len());
}
