//! The places for long transfers, and who makes way when all are taken.
//!
//! Any number of filers may be hostile, and no minimum rate tells one that dawdles from one on a thin
//! link. So a slow transfer runs for as long as there is room, and a newcomer ends the slowest when
//! there is none. Whoever wants to keep an honest filer out must outpace it in every place, and then
//! is soon done. If it begins again, it makes way for all who have had less tonight.

use crate::{
    accept::Caller,
    api::{Code, Problem},
    filing::STALL,
};
use std::{
    cmp::Ordering,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tidewater_base::PublicKey;

/// A newcomer has this long to show its pace.
const TRIAL: Duration = Duration::from_secs(2);
/// One transfer in this many may be on trial. The others then go on, however many honest filers come.
const ON_TRIAL_ONE_IN: usize = 4;
/// A transfer of this many bytes a second is soon over, so it makes way only for one who has had less.
const FAST: f64 = 10e6;
/// One of fewer than this many makes way even for one who has had more, since it may never end.
const SLOW: f64 = 100e3;

pub(super) struct Places {
    count: usize,
    holders: Holders,
}

type Holders = Arc<Mutex<Vec<(Arc<Transfer>, Caller)>>>;

/// One filer's transfers of one kind, tonight.
#[derive(Clone, Default)]
pub(super) struct Tally {
    pub begun: u32,
    moved: Arc<AtomicU64>,
}

pub(super) struct Transfer {
    key: PublicKey,
    /// The tally of this key's transfers. Its count leaves this one out, and its bytes take it in.
    tally: Tally,
    /// The bytes of the earlier ones.
    before: u64,
    len: u64,
    began: Instant,
}

/// A place for a long transfer. It is free again once this is dropped.
pub(super) struct Place {
    holders: Holders,
    transfer: Arc<Transfer>,
    caller: Caller,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { count, holders: Holders::default() }
    }

    /// Whether half of the places are free, so that one is likely to be in a few seconds.
    pub fn is_quiet(&self) -> bool {
        2 * lock(&self.holders).len() <= self.count
    }

    /// Finds a place, such that the lengths of all transfers fit into `room`.
    pub fn take(&self, newcomer: Transfer, caller: &Caller, room: u64) -> Result<Place, Problem> {
        let mut holders = lock(&self.holders);
        let transfers = Vec::from_iter(holders.iter().map(|(transfer, _)| &**transfer));
        if transfers.iter().any(|transfer| transfer.key == newcomer.key) {
            return Err(Problem::new(Code::Unavailable, "this filer is doing that already"));
        }
        let full = || Problem::new(Code::Unavailable, "this member has no room just now");
        let leaving = who_makes_way(&transfers, &newcomer, self.count, room).ok_or_else(full)?;
        for (_, caller) in holders.extract_if(.., |(transfer, _)| leaving.contains(&transfer.key)) {
            caller.end();
        }
        let transfer = Arc::new(newcomer);
        holders.push((transfer.clone(), caller.clone()));
        caller.keep(true);
        caller.allow(STALL);
        Ok(Place { holders: self.holders.clone(), transfer, caller: caller.clone() })
    }
}

/// Whose transfers must end for a newcomer to fit. `None` if it must wait.
fn who_makes_way(
    transfers: &[&Transfer],
    newcomer: &Transfer,
    places: usize,
    room: u64,
) -> Option<Vec<PublicKey>> {
    let now = newcomer.began;
    // Filers that begin again and again must not use up the trials of those that come once.
    let is_on_trial = |it: &Transfer| {
        it.age(now) < TRIAL && it.tally.begun <= newcomer.tally.begun && it.lap() <= newcomer.lap()
    };
    let on_trial = transfers.iter().filter(|it| is_on_trial(it)).count();
    let has_trial = transfers.len() > 1 && on_trial < transfers.len().div_ceil(ON_TRIAL_ONE_IN);
    let may_leave = |it: &&Transfer| {
        let is_under = |rate| has_trial && !is_on_trial(it) && it.rate(now) < rate;
        match it.lap().cmp(&newcomer.lap()) {
            Ordering::Less => is_under(SLOW),
            Ordering::Equal => is_under(FAST),
            Ordering::Greater => true,
        }
    };
    let unfinished = transfers.iter().copied().filter(|it| it.moved() < it.len);
    let mut candidates = Vec::from_iter(unfinished.filter(may_leave));
    candidates.sort_by(|a, b| a.lap().cmp(&b.lap()).then(b.worth(now).total_cmp(&a.worth(now))));

    let mut bytes = newcomer.len + transfers.iter().map(|it| it.len).sum::<u64>();
    let mut leaving = Vec::new();
    while transfers.len() - leaving.len() >= places || bytes > room {
        let slowest = candidates.pop()?;
        bytes -= slowest.len;
        leaving.push(slowest.key);
    }
    Some(leaving)
}

impl Transfer {
    pub fn new(key: PublicKey, tally: Tally, len: u64, began: Instant) -> Self {
        Self { key, before: tally.moved.load(Relaxed), tally, len, began }
    }

    fn advance(&self, bytes: u64) {
        self.tally.moved.fetch_add(bytes, Relaxed);
    }

    fn moved(&self) -> u64 {
        self.tally.moved.load(Relaxed) - self.before
    }

    /// How many such transfers its filer's earlier ones come to, rounded. Failed trials add little.
    fn lap(&self) -> u64 {
        (self.before + self.len / 2) / self.len
    }

    fn age(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.began)
    }

    /// The part of it that has moved.
    fn done(&self) -> f64 {
        self.moved() as f64 / self.len as f64
    }

    /// In bytes a second, over its whole time, so that nobody can hurry and then sit still.
    fn rate(&self, now: Instant) -> f64 {
        self.moved() as f64 / self.age(now).max(TRIAL).as_secs_f64()
    }

    /// Among equals the newest makes way, which wastes least. Progress counts for no more than a
    /// factor of two, or a transfer could stay for ever just short of its end.
    fn worth(&self, now: Instant) -> f64 {
        self.rate(now) * (1.0 + self.done())
    }
}

impl Place {
    /// Notes that more bytes have moved.
    pub fn advance(&self, bytes: usize) {
        self.transfer.advance(bytes as u64);
        self.caller.allow(STALL);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.caller.keep(false);
        lock(&self.holders).retain(|(transfer, _)| !Arc::ptr_eq(transfer, &self.transfer));
    }
}

fn lock(holders: &Holders) -> MutexGuard<'_, Vec<(Arc<Transfer>, Caller)>> {
    holders.lock().expect("the places' lock is not poisoned")
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEN: u64 = 132_000_000;
    const TICK: Duration = Duration::from_millis(100);

    /// A filer that tries every second until its packet is through.
    struct Filer {
        comes_at: Duration,
        /// What it sends in a tick, once it has sent so much.
        sends: fn(u64) -> u64,
    }

    /// Plays uploads to 64 places, whose link takes `link` bytes a tick, for an hour. Returns when each
    /// filer was done, and stops once the `awaited` one is. Nobody is rationed.
    fn play(filers: &[Filer], link: u64, awaited: Option<usize>) -> Vec<Option<Duration>> {
        let start = Instant::now();
        let key = |nth: usize| PublicKey(tidewater_base::Digest::of("test filer", &nth).0);
        let keys = Vec::from_iter((0..filers.len()).map(key));
        let mut done_at = vec![None; filers.len()];
        let mut tallies = Vec::from_iter(filers.iter().map(|_| Tally::default()));
        let mut running = Vec::<(usize, Transfer)>::new();
        for tick in 0..36_000 {
            let time = TICK * tick;
            for nth in (tick as usize % 10..filers.len()).step_by(10) {
                let is_running = running.iter().any(|(other, _)| *other == nth);
                if time < filers[nth].comes_at || done_at[nth].is_some() || is_running {
                    continue;
                }
                let newcomer = Transfer::new(keys[nth], tallies[nth].clone(), LEN, start + time);
                let transfers = Vec::from_iter(running.iter().map(|(_, transfer)| transfer));
                if let Some(leaving) = who_makes_way(&transfers, &newcomer, 64, u64::MAX) {
                    running.retain(|(_, transfer)| !leaving.contains(&transfer.key));
                    running.push((nth, newcomer));
                    tallies[nth].begun += 1;
                }
            }
            let share = link / running.len().max(1) as u64;
            for (nth, transfer) in &running {
                let sent = (filers[*nth].sends)(transfer.moved()).min(share);
                transfer.advance(sent);
                done_at[*nth] = (transfer.done() >= 1.0).then_some(time);
            }
            running.retain(|(_, transfer)| transfer.done() < 1.0);
            if awaited.is_some_and(|nth| done_at[nth].is_some()) {
                break;
            }
        }
        done_at
    }

    /// The honest filer's packet takes 66 s at 2 MB/s.
    #[test]
    fn an_honest_filer_gets_through_hundreds_that_trickle_or_stop_just_short() {
        let trickles: fn(u64) -> u64 = |_| 10_000;
        let stops_short: fn(u64) -> u64 = |sent| (LEN - 1 - sent).min(2_000_000);
        for (sends, cheats) in [64, 500].into_iter().flat_map(|n| [(trickles, n), (stops_short, n)])
        {
            let comes_at = Duration::from_secs(120);
            let mut filers = vec![Filer { comes_at, sends: |_| 200_000 }];
            filers.extend((0..cheats).map(|_| Filer { comes_at: Duration::ZERO, sends }));
            let took = play(&filers, u64::MAX, Some(0))[0].expect("it gets through") - comes_at;
            assert!(took < Duration::from_secs(70), "{took:?} beside {cheats}");
        }
    }

    /// A limit: a cheat that comes for the first time looks honest, and uses up a trial. The upload
    /// itself needs 66 s.
    #[test]
    fn cheats_that_come_just_before_an_honest_filer_cost_it_an_eighth_of_a_second_each_at_most() {
        let comes_at = Duration::from_secs(1);
        let cheat = |_| Filer { comes_at: Duration::ZERO, sends: |_| 10_000 };
        let mut filers = Vec::from_iter((0..2000).map(cheat));
        filers.push(Filer { comes_at, sends: |_| 200_000 });
        let took = play(&filers, u64::MAX, Some(2000))[2000].expect("it gets through");
        assert!(took - comes_at < Duration::from_secs(66 + 2000 / 8), "{took:?}");
    }

    /// The link needs 26 minutes for them all.
    #[test]
    fn a_crowd_of_honest_filers_does_not_push_each_other_out_for_ever() {
        let filer = |_| Filer { comes_at: Duration::ZERO, sends: |_| u64::MAX };
        let done_at = play(&Vec::from_iter((0..150).map(filer)), 1_250_000, None);
        let last = done_at.into_iter().map(|it| it.expect("each gets through")).max().unwrap();
        assert!(last < Duration::from_secs(35 * 60), "{last:?}");
    }

    #[test]
    fn a_correction_takes_the_room_of_two_and_whole_packets_never_make_way() {
        let start = Instant::now();
        let slow =
            [1, 2, 3].map(|key| Transfer::new(PublicKey([key; 32]), Tally::default(), LEN, start));
        slow[1].advance(LEN);
        let leaving = |len| {
            let tally = Tally { begun: 1, moved: Arc::new(LEN.into()) };
            let newcomer = Transfer::new(PublicKey([9; 32]), tally, len, start + 100 * TRIAL);
            who_makes_way(&slow.each_ref(), &newcomer, 64, 3 * LEN).map(|keys| keys.len())
        };
        assert_eq!([LEN, 2 * LEN, 3 * LEN].map(leaving), [Some(1), Some(2), None]);
    }
}
