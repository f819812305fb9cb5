//! What one slow member costs the others in virtual time, against that member dead.

use crate::*;
use tidewater_sim::{Milestone, Traffic};

/// The seconds from the start of one night to that of the next.
const PERIOD: u64 = 60;
const NIGHTS: u64 = 3;
/// The seconds from a night's start to its cut-off, which comes before the stock is sure to be made.
const CUTOFF: u64 = 15;
/// The longest delay of a link.
const DELAY: Duration = ms(400);
const SEEDS: u64 = 8;

/// What goes on at party 0 from the start of the run.
#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Dead,
    /// The party is killed after so many milliseconds, and stays down.
    Dies(u64),
    /// The party's engine sends so many bytes a second.
    Thin(u64),
    /// The party's messages pass only once in so many milliseconds, as if each sync took that long.
    SlowDisk(u64),
    /// The party is killed after so many milliseconds, and starts again at once.
    Killed(u64),
}

impl Fault {
    fn plot(self) -> Vec<Step> {
        let own = set([0]);
        let repeat = |first, pause, second, rest| {
            let steps = [first, Step::Wait(ms(pause)), second, Step::Wait(ms(rest))];
            steps
                .into_iter()
                .cycle()
                .take(4 * (1000 * PERIOD * NIGHTS / (pause + rest)) as usize)
                .collect()
        };
        match self {
            Self::None => Vec::new(),
            Self::Dead => vec![Step::Crash(own)],
            Self::Dies(life) => vec![Step::Wait(ms(life)), Step::Crash(own)],
            Self::Thin(rate) => vec![Step::Throttle(own, rate)],
            Self::SlowDisk(sync) => repeat(Step::Gag(own, Traffic::All), sync, Step::Feed(own), 10),
            Self::Killed(life) => repeat(Step::Crash(own), 300, Step::Restart(own), life),
        }
    }
}

/// Nights that start at these seconds.
fn scenario(n: usize, seed: u64, starts: &[u64]) -> Scenario {
    let programs = vec![Program { lanes: 600, ..PRODUCTS }; starts.len()];
    let mut scenario = Scenario::calm(n, seed, &programs);
    for (night, &start) in scenario.nights.iter_mut().zip(starts) {
        (night.follows, night.cutoff) = (false, Cutoff::At(start + CUTOFF));
        for bank in &mut night.banks {
            (bank.approves, bank.books[0].0) = (Some(seconds(start)), seconds(start));
        }
    }
    scenario.weather.delay = DELAY;
    scenario
}

/// A night's steps, in seconds.
#[derive(Clone, Copy, Debug, Default)]
struct Times {
    /// From its start until the others have their receipts.
    receipts: f64,
    /// From its start until its stock is made.
    stock: f64,
    /// From its cut-off to its seal. That comes early only if no book is on its way, not even the slow member's.
    seal: f64,
    /// From its seal until the others have the result.
    result: f64,
}

/// The times of each of those nights, as means over the seeds.
fn times(n: usize, starts: &[u64], fault: Fault) -> Vec<Times> {
    let mut means = vec![Times::default(); starts.len()];
    for seed in 0..SEEDS {
        let mut world =
            World::new(Scenario { plots: vec![fault.plot()], ..scenario(n, seed, starts) });
        for (night, (mean, &start)) in means.iter_mut().zip(starts).enumerate() {
            let mut reached = [None; 4];
            let is_over = |world: &mut World| {
                let steps = [
                    (1..n).all(|bank| world.receipted(bank, night).is_some()),
                    Milestone::Stocked.is_reached(world.ledger(), night),
                    Milestone::Sealed.is_reached(world.ledger(), night),
                    (1..n).all(|bank| world.engine(bank).unwrap().listing().len() > night),
                ];
                for (time, is_reached) in reached.iter_mut().zip(steps) {
                    *time = time.or(is_reached.then(|| world.now().as_secs_f64() - start as f64));
                }
                reached.iter().all(Option::is_some)
            };
            world.run_until(is_over).unwrap();
            let [receipts, stock, seal, result] = reached.map(|it| it.unwrap() / SEEDS as f64);
            mean.receipts += receipts;
            mean.stock += stock;
            mean.seal += seal - CUTOFF as f64 / SEEDS as f64;
            mean.result += result - seal;
        }
    }
    means
}

/// Checks that each fault costs the last of these nights among four no more than a death. Chance gets one round trip.
fn cost_no_more_than_a_death(starts: &[u64], faults: &[Fault]) {
    let last = |fault| *times(4, starts, fault).last().unwrap();
    let (dead, chance) = (last(Fault::Dead), 2.0 * DELAY.as_secs_f64());
    for &fault in faults {
        let slow = last(fault);
        assert!(
            slow.receipts < dead.receipts + chance && slow.result < dead.result + chance,
            "a slow member cost more than a dead one: {fault:?} {slow:.1?} against {dead:.1?}"
        );
    }
}

#[test]
fn a_member_that_has_long_been_killed_every_few_seconds_costs_no_more_than_a_dead_one() {
    cost_no_more_than_a_death(&[PERIOD], &[Fault::Killed(3500)]);
}

#[test]
fn in_its_second_night_no_slow_member_costs_more_than_a_dead_one() {
    use Fault::*;
    cost_no_more_than_a_death(&[0, PERIOD], &[Thin(2000), SlowDisk(500), Killed(8000)]);
}

/// Known issue 166.
#[test]
#[should_panic(expected = "a slow member cost more than a dead one")]
fn a_thin_link_costs_its_first_night_no_more_than_a_death() {
    cost_no_more_than_a_death(&[PERIOD], &[Fault::Thin(2000)]);
}

/// Known issue 166.
#[test]
#[should_panic(expected = "a slow member cost more than a dead one")]
fn kills_that_begin_with_a_night_cost_it_no_more_than_a_death() {
    cost_no_more_than_a_death(&[0], &[Fault::Killed(3500)]);
}

/// Whether party 0 deals stock in a night just after four restarts, when party 1 has taken this step.
fn deals_after_restarts(step: Step) -> Outcome<bool> {
    let mut world = World::new(scenario(4, 1, &[40]));
    let restart = [Step::Wait(seconds(8)), Step::Crash(set([0])), Step::Restart(set([0]))];
    world.play([restart; 4].into_iter().flatten().chain([Step::Wait(seconds(6)), step]))?;
    world.reach(0, Milestone::Stocked)?;
    assert!(world.now() < seconds(80), "the stock was made only at {:?}", world.now());
    let lots = &world.session(0).unwrap().preprocessing.lots;
    Ok(lots.values().any(|lot| lot.dealings.contains_key(&0)))
}

#[test]
fn a_restless_member_deals_stock_only_if_the_others_lack_a_quorum() -> Outcome {
    assert!(!deals_after_restarts(Step::Wait(ms(0)))?);
    assert!(deals_after_restarts(Step::Crash(set([1])))?);
    assert!(deals_after_restarts(Step::Gag(set([1]), Traffic::Dealings))?);
    Ok(())
}

/// Whether party 3 acks in the last lot, if it gets nothing of the first three until then, and party 1 has taken
/// this step after the sixth. The result then needs it.
fn acks_while_it_is_behind(step: Step) -> Outcome<bool> {
    use tidewater_protocol::{Request, Topic, avss::Slot};
    let mut world = World::new(long_night(4, Program { lanes: 2400, wide: true, ..PRODUCTS }, 300));
    world.reach(0, Milestone::Opened)?;
    let third = *world.session(0).unwrap().preprocessing.lots.keys().nth(2).unwrap();
    world.set_snare(move |packet| match packet.answers {
        Some(Request::In(_, Topic::Avss(topic))) if packet.to == 3 => {
            topic.slot().is_none_or(|slot| matches!(slot, Slot::Lot(lot) if lot <= third))
        }
        _ => false,
    });
    world.run_until(|world| world.session(0).unwrap().online.attempt.tape.len() >= 6)?;
    let opened = *world.session(0).unwrap().preprocessing.lots.keys().last().unwrap();
    world.play([step])?;
    world.reach(0, Milestone::Stocked)?;
    let session = world.session(0).unwrap();
    let last = session.preprocessing.lots.values().last().unwrap();
    assert!(last.id > opened, "the night has too few lots");
    let has_acked = last.dealings.values().any(|id| session.avss.dealings[id].acks.contains(3));
    world.set_snare(|_| false);
    world.play([Step::Feed(set([1])), Step::Crash(set([2]))])?;
    world.reach(0, Milestone::Delivered)?;
    Ok(has_acked)
}

#[test]
fn a_member_that_is_behind_leaves_new_lots_to_the_others_unless_they_need_it() -> Outcome {
    assert!(!acks_while_it_is_behind(Step::Wait(ms(0)))?);
    assert!(acks_while_it_is_behind(Step::Gag(set([1]), Traffic::Dealings))?);
    // Here no lot needs its ack, but none is made without its answers.
    acks_while_it_is_behind(Step::Gag(set([1]), Traffic::Reductions)).map(drop)
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn the_cost_of_each_slow_host() {
    use Fault::*;
    let faults = [
        None,
        Dead,
        Dies(7000),
        Thin(2000),
        Thin(20_000),
        SlowDisk(500),
        SlowDisk(2000),
        Killed(3500),
        Killed(8000),
    ];
    for n in [4, 7] {
        for fault in faults {
            for starts in [&[0, PERIOD, 2 * PERIOD][..], &[PERIOD]] {
                println!("{n} banks, {fault:?}, at {starts:?}: {:.1?}", times(n, starts, fault));
            }
        }
    }
}
