//! A long transfer, with whichever listener finishes it soonest.
//!
//! A listener that dawdles looks just like a thin link, and only another listener can tell the two
//! apart. So a transfer that will take long gets a *rival*: the same one, with the next listener. The
//! rival goes on while it is much faster than the leader was alone, and leads once it is ahead.
//! A rival that only slowed the leader has shown that the link is full, so no other follows for a minute.
//!
//! A proxy nearby takes a megabyte at once, and then takes more only in lumps. What a rival has left in such buffers
//! still goes over the link. So the leader first moves many times as much, and its pace is then read over more beats.

use super::{
    Carrier,
    transfer::{Meter, Transfer},
};
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_api::filing::STALL;
use tidewater_client::ClientError;

/// How often the transfers' paces are compared.
const BEAT: Duration = Duration::from_secs(1);
/// The leader runs alone for this many beats before each rival. The first only fills buffers.
const ALONE: usize = 3;
/// The leader is left alone once it needs no more than this many beats.
const NEARLY_DONE: u64 = 15;
/// The beats without a rival on a link that is full. Each rival costs such a link about one.
const REST: usize = 60;
/// A rival that has moved nothing after this many beats is no help.
const TO_BEGIN: usize = 4;
/// After this many beats without a byte, the listener too has given up.
const STALLED: usize = STALL.div_duration_f32(BEAT) as usize + 1;
/// The leader moves this many times what a rival has left in buffers, or runs for [`REST`], before the next.
const THRIFT: u64 = 8;
/// Buffers that drain over a thin link take another lump within this many beats.
const LUMP: usize = STALLED / 2;
/// How often in a beat the caller is told of progress.
const GLANCES: u32 = 10;

pub(super) struct Race<'a, T> {
    via: &'a [Carrier],
    len: u64,
    transfer: &'a dyn Fn(&Carrier) -> Transfer<T>,
    beat: Duration,
    leader: Runner<T>,
    /// With the leader's pace before it.
    rival: Option<(Runner<T>, u64)>,
    last_tried: usize,
    /// The beats since the last rival.
    alone: usize,
    /// Whether that one slowed the leader.
    is_link_full: bool,
    /// The listeners that were no faster than the leader.
    beaten: BTreeSet<usize>,
    /// The leader's best pace since the first of those.
    best: u64,
    /// What the leader must have moved before the next rival, once one has filled buffers.
    rests_until: Option<u64>,
}

/// Dropping it breaks its transfer off.
struct Runner<T> {
    /// The place of the runner's listener in the list.
    at: usize,
    moved: Arc<AtomicU64>,
    outcome: mpsc::Receiver<Result<T, ClientError>>,
    /// What it had moved at its start, and at each beat since.
    marks: Vec<u64>,
}

impl<T: Send + 'static> Runner<T> {
    fn start(at: usize, transfer: Transfer<T>) -> Self {
        let (moved, (outcomes, outcome)) = (Arc::default(), mpsc::channel());
        let meter = Meter(Arc::downgrade(&moved));
        // A blocked read or write cannot be interrupted, so nobody waits for this thread.
        thread::spawn(move || drop(outcomes.send(transfer(meter))));
        Self { at, moved, outcome, marks: vec![0] }
    }

    fn measure(&mut self) {
        self.marks.push(self.moved.load(Relaxed));
    }

    /// What it had moved so many beats ago.
    fn mark(&self, ago: usize) -> u64 {
        self.marks[self.marks.len().saturating_sub(ago + 1)]
    }

    /// The bytes that the transfer has moved in a beat, over the last so many.
    fn pace(&self, beats: usize) -> u64 {
        (self.mark(0) - self.mark(beats)).div_ceil(beats as u64)
    }
}

impl<'a, T: Send + 'static> Race<'a, T> {
    /// Begins a transfer of at most `len` bytes, with the listener at `first`.
    pub fn new(
        via: &'a [Carrier],
        first: usize,
        len: u64,
        transfer: &'a dyn Fn(&Carrier) -> Transfer<T>,
    ) -> Self {
        Self {
            via,
            len,
            transfer,
            beat: BEAT,
            leader: Runner::start(first, transfer(&via[first])),
            rival: None,
            last_tried: first,
            alone: 0,
            is_link_full: false,
            beaten: BTreeSet::new(),
            best: 0,
            rests_until: None,
        }
    }

    /// Returns the winner's place and outcome. `goes_on` is told the bytes so far, and can end the race.
    pub fn run(mut self, goes_on: &dyn Fn(u64) -> bool) -> Result<(usize, T), ClientError> {
        let mut next_beat = Instant::now() + self.beat;
        loop {
            match self.leader.outcome.recv_timeout(self.beat / GLANCES) {
                Ok(Ok(outcome)) => return Ok((self.leader.at, outcome)),
                Ok(Err(cause)) => self.leader = self.rival.take().ok_or(cause)?.0,
                Err(_) => {}
            }
            match self.rival.as_ref().map(|(rival, _)| (rival.at, rival.outcome.try_recv())) {
                Some((at, Ok(Ok(outcome)))) => return Ok((at, outcome)),
                // It may only be full just now, so it does not count as beaten.
                Some((_, Ok(Err(_)))) => self.rival = None,
                Some((_, Err(_))) | None => {}
            }
            if !goes_on(self.leader.moved.load(Relaxed)) {
                return Err(self.failure("the transfer was not finished"));
            }
            if Instant::now() >= next_beat {
                next_beat = Instant::now() + self.beat;
                self.take_stock()?;
            }
        }
    }

    fn take_stock(&mut self) -> Result<(), ClientError> {
        self.leader.measure();
        if let Some((rival, usual)) = self.rival.take() {
            self.rival = self.judge(rival, usual).map(|rival| (rival, usual));
        } else if self.leader.marks.len() > STALLED && self.leader.pace(STALLED) == 0 {
            return Err(self.failure("the transfer stalled"));
        } else {
            self.alone += 1;
            let beats = self.rests_until.map_or(ALONE - 1, |_| LUMP);
            let usual = self.leader.pace(beats.min(self.leader.marks.len() - 2).max(1));
            if let Some(at) = self.next_rival(usual) {
                self.rival = Some((Runner::start(at, (self.transfer)(&self.via[at])), usual));
                (self.last_tried, self.alone, self.is_link_full) = (at, 0, false);
            }
        }
        Ok(())
    }

    /// Returns the rival if it is to go on as one.
    fn judge(&mut self, mut rival: Runner<T>, usual: u64) -> Option<Runner<T>> {
        rival.measure();
        let has_shown_pace =
            rival.mark(1) > 0 || rival.mark(0) == 0 && rival.marks.len() > TO_BEGIN;
        let is_faster = 2 * rival.pace(1) > 3 * usual.max(self.leader.pace(1));
        if !has_shown_pace || is_faster && rival.mark(0) <= self.leader.mark(0) {
            return Some(rival);
        }
        self.is_link_full = !is_faster && 4 * self.leader.pace(1) < 3 * usual;
        if is_faster {
            std::mem::swap(&mut self.leader, &mut rival);
        }
        let buffered = rival.mark(0).saturating_sub(usual * rival.marks.len() as u64);
        if buffered > 0 {
            self.rests_until = Some(self.leader.mark(0) + THRIFT * buffered);
        }
        self.beaten.insert(rival.at);
        None
    }

    fn next_rival(&mut self, usual: u64) -> Option<usize> {
        let is_resting = self.rests_until.is_some_and(|until| self.leader.mark(0) < until);
        let has_hung = self.leader.marks.len() > LUMP && self.leader.pace(LUMP) == 0;
        if self.alone < if is_resting && !has_hung { REST } else { ALONE } {
            return None;
        }
        // A liar could hurry until it has beaten the others, and dawdle then.
        if 2 * usual < self.best {
            (self.beaten, self.best, self.is_link_full) = Default::default();
        }
        self.best = self.best.max(usual);
        let is_nearly_done = usual * NEARLY_DONE > self.len.saturating_sub(self.leader.mark(0));
        // If all listeners are slow, they are busy, and more rivals would only add to that.
        let pause = if self.is_link_full { REST } else { ALONE + self.beaten.len() };
        let mut in_turn =
            (1..=self.via.len()).map(|step| (self.last_tried + step) % self.via.len());
        let next = in_turn.find(|at| *at != self.leader.at && !self.beaten.contains(at));
        next.filter(|_| !is_nearly_done && self.alone >= pause)
    }

    fn failure(&self, cause: &str) -> ClientError {
        ClientError::Unreachable { url: self.via[self.leader.at].url().into(), cause: cause.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        io::{self, BufRead, BufReader, Read, Write},
        net::TcpListener,
    };

    const LEN: u64 = 132_000_000;
    /// Ten times too short, so 5 MB/s here stand for 500 kB/s.
    const BEAT: Duration = Duration::from_millis(100);

    #[derive(Clone, Copy)]
    enum Conduct {
        /// The listener reads so many bytes a second, once it has read so many.
        Reads(fn(u64) -> u64),
        StopsReading,
        NeverAnswers,
    }

    fn listener(conduct: Conduct) -> Carrier {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let carrier = Carrier::new(&format!("http://{}", port.local_addr().unwrap()), None);
        thread::spawn(move || {
            for mut stream in port.incoming().flatten() {
                thread::spawn(move || {
                    BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
                    stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n")?;
                    let mut read = 0;
                    while read < LEN && !matches!(conduct, Conduct::StopsReading) {
                        let piece = (LEN - read).min(500_000);
                        let taken = io::copy(&mut (&stream).take(piece), &mut io::sink())?;
                        if taken < piece {
                            return Ok(());
                        }
                        read += piece;
                        if let Conduct::Reads(rate) = conduct {
                            thread::sleep(Duration::from_micros(piece * 1_000_000 / rate(read)));
                        }
                    }
                    if !matches!(conduct, Conduct::Reads(_)) {
                        thread::sleep(Duration::from_secs(30));
                    }
                    stream.write_all(b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n")
                });
            }
        });
        carrier.unwrap()
    }

    fn run(via: &[Carrier]) -> Result<usize, ClientError> {
        let secrets = tidewater_base::Secrets::from_seed([1; 32]);
        let put = |it: &Carrier| it.put(&secrets, "/", LEN, io::repeat(0).take(LEN));
        Race { beat: BEAT, ..Race::new(via, 0, LEN, &put) }.run(&|_| true).map(|(at, ())| at)
    }

    #[test]
    fn a_listener_that_stalls_keeps_a_filer_only_briefly_however_large_the_packet() {
        for conduct in [Conduct::StopsReading, Conduct::NeverAnswers] {
            let start = Instant::now();
            let left = run(&[listener(conduct)]);
            assert!(left.unwrap_err().to_string().contains("stalled"));
            assert!(start.elapsed() < Duration::from_secs(20));
        }
    }

    #[test]
    fn carriers_that_read_slowly_lose_to_the_first_that_does_not() {
        let slow = Conduct::Reads(|_| 5_000_000);
        let slows_down = Conduct::Reads(|read| if read < LEN / 2 { u64::MAX } else { 5_000_000 });
        for liar in [slow, slows_down] {
            let via = [liar, slow, Conduct::Reads(|_| u64::MAX)].map(listener);
            assert_eq!(run(&via).unwrap(), 2);
        }
    }

    /// Plays a race over a link of so many bytes a beat, to listeners that read at these paces. Returns the
    /// winner, and the beats that it took.
    fn play(len: u64, link: u64, paces: &[u64]) -> (usize, u64) {
        play_with(len, link, paces, &|_| Box::new(|_| Ok(())))
    }

    fn play_with(
        len: u64,
        link: u64,
        paces: &[u64],
        transfer: &dyn Fn(&Carrier) -> Transfer<()>,
    ) -> (usize, u64) {
        let via = vec![listener(Conduct::StopsReading); paces.len()];
        let mut race = Race::new(&via, 0, len, transfer);
        let beats = (1..).find(|_| {
            let runners = || race.rival.iter().map(|it| &it.0).chain([&race.leader]);
            let wanted: u64 = runners().map(|it| paces[it.at].min(link)).sum();
            for runner in runners() {
                runner
                    .moved
                    .fetch_add(paces[runner.at].min(link) * link / wanted.max(link), Relaxed);
            }
            race.take_stock().unwrap();
            race.leader.mark(0) >= len
        });
        (race.leader.at, beats.unwrap())
    }

    const THIN: u64 = 2_500_000;

    #[test]
    fn on_a_thin_link_rivals_cost_a_usual_packet_nothing_and_a_long_one_a_second_a_minute() {
        for (alone, at_most) in [(8, 8), (17, 17), (50, 51), (92, 94), (600, 610)] {
            let (winner, beats) = play(alone * THIN, THIN, &[u64::MAX; 34]);
            assert!(winner == 0 && beats <= at_most, "{beats} in place of {alone}");
        }
    }

    /// A proxy takes a megabyte of each upload at once, and more whenever a third of that has gone over the link.
    #[test]
    fn behind_a_proxy_rivals_add_less_than_half_to_a_thin_links_time() {
        const BUFFER: u64 = 1_000_000;
        for (len, link) in [(5_500_000, 125_000), (4_200_000, 50_000), (60_000_000, 125_000)] {
            let via = vec![listener(Conduct::StopsReading); 34];
            let transfer = |_: &Carrier| -> Transfer<()> { Box::new(|_| Ok(())) };
            let mut race = Race::new(&via, 0, len, &transfer);
            // What the proxy holds for each listener.
            let mut held = [0; 34];
            let beats = (1..).find(|_| {
                for runner in race.rival.iter().map(|it| &it.0).chain([&race.leader]) {
                    if held[runner.at] <= BUFFER * 2 / 3 {
                        let lump = (BUFFER - held[runner.at]).min(len - runner.moved.load(Relaxed));
                        runner.moved.fetch_add(lump, Relaxed);
                        held[runner.at] += lump;
                    }
                }
                let share = link / held.iter().filter(|bytes| **bytes > 0).count() as u64;
                held = held.map(|bytes: u64| bytes.saturating_sub(share));
                race.take_stock().unwrap();
                race.leader.mark(0) == len && held[race.leader.at] == 0
            });
            assert!(2 * beats.unwrap() * link <= 3 * len, "{beats:?} in place of {}", len / link);
        }
    }

    #[test]
    fn if_all_listeners_are_slow_none_is_tried_twice() {
        let starts = std::cell::Cell::new(0);
        let (winner, _) = play_with(600 * THIN, 100 * THIN, &[THIN; 3], &|_| {
            starts.set(starts.get() + 1);
            Box::new(|_| Ok(()))
        });
        assert_eq!((winner, starts.get()), (0, 3));
    }

    #[test]
    fn each_listener_that_hangs_or_dawdles_costs_a_few_seconds() {
        for slow in [0, THIN / 10] {
            assert!(matches!(play(8 * THIN, THIN, &[slow, u64::MAX]), (1, ..=12)));
            assert!(matches!(play(8 * THIN, THIN, &[slow, slow, u64::MAX]), (2, ..=19)));
        }
    }
}
