//! What one slow member costs the others in virtual time, against that member dead.

use crate::*;
use tidewater_sim::Traffic;

/// What goes on at party 0 for the whole night.
#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Dead,
    /// Its engine sends so many bytes a second.
    Thin(u64),
    /// Its messages pass only once in so many milliseconds, as if each sync took that long.
    SlowDisk(u64),
    /// It is killed after so many milliseconds, and starts again at once.
    Killed(u64),
}

impl Fault {
    fn plot(self) -> Vec<Step> {
        let own = set([0]);
        let repeat = |first, pause, second, rest| {
            let steps = [first, Step::Wait(ms(pause)), second, Step::Wait(ms(rest))];
            steps.into_iter().cycle().take(4 * (120_000 / (pause + rest)) as usize).collect()
        };
        match self {
            Self::None => Vec::new(),
            Self::Dead => vec![Step::Crash(own)],
            Self::Thin(rate) => vec![Step::Throttle(own, rate)],
            Self::SlowDisk(sync) => repeat(Step::Gag(own, Traffic::All), sync, Step::Feed(own), 10),
            Self::Killed(life) => repeat(Step::Crash(own), 300, Step::Restart(own), life),
        }
    }
}

/// When the others have their receipts, and how long after the seal they have the result, in seconds.
fn night(n: usize, seed: u64, cutoff: u64, fault: Fault) -> Outcome<[f64; 2]> {
    let mut scenario =
        Scenario { seed, ..long_night(n, Program { lanes: 600, ..PRODUCTS }, cutoff) };
    scenario.weather.delay = ms(400);
    scenario.plots.push(fault.plot());
    let mut world = World::new(scenario);
    await_receipts(&mut world, set(1..n))?;
    let filed = world.now();
    world.run_until(|world| world.session(0).is_some_and(|it| it.is_sealed()))?;
    let sealed = world.now();
    world.run_until(|world| (1..n).all(|it| !world.engine(it).unwrap().listing().is_empty()))?;
    Ok([filed, world.now() - sealed].map(|time| time.as_secs_f64()))
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn the_cost_of_each_slow_host() -> Outcome {
    use Fault::*;
    const SEEDS: u64 = 4;
    let faults = [
        None,
        Dead,
        Thin(2000),
        Thin(20_000),
        SlowDisk(500),
        SlowDisk(2000),
        Killed(3500),
        Killed(8000),
    ];
    for (n, cutoff) in [(4, 15), (4, 90), (7, 15), (7, 90)] {
        for fault in faults {
            let runs = (0..SEEDS).map(|seed| night(n, seed, cutoff, fault));
            let runs = runs.collect::<Outcome<Vec<_>>>()?;
            let [receipts, result] = [0, 1].map(|at| Vec::from_iter(runs.iter().map(|it| it[at])));
            println!(
                "{n} banks, cut-off at {cutoff} s, {fault:?}: receipts {receipts:.1?}, result {result:.1?}"
            );
        }
    }
    Ok(())
}
