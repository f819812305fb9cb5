//! One filer, from its arrival to its last receipt.

use super::{
    Conduct, Crowd,
    allowance::Portion,
    line::{FilerLine, Uplink},
    secrets,
};
use crate::{
    board::{Time, lock, now},
    scenario::Oddity,
    workload::Book,
};
use anyhow::{Result, bail};
use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tempfile::TempDir;
use tidewater_base::Revision;
use tidewater_filer::{Carrier, Filer, Night, Stage, Wishes};
use tidewater_lies::{Cheat, How};
use tidewater_node::api::filing::{State, Wanted};
use tidewater_program::library::Floor;
use tidewater_protocol::filers::Upload;
use tidewater_tables::Source;

const POLL: Duration = Duration::from_secs(1);
/// How long the cut-off waits for a cheat to be found out.
const CHEATS_GRACE_MS: Time = 30_000;

pub(super) struct FilingAttempt<'a> {
    crowd: &'a Crowd<'a>,
    seat: usize,
    filer: Filer,
    via: Vec<Carrier>,
    room: Mutex<Option<Portion<'a>>>,
    core: Mutex<Option<Portion<'a>>>,
    /// The length of its longest upload.
    longest: AtomicU64,
    stopwatch: Mutex<Stopwatch>,
    _folder: TempDir,
}

struct Stopwatch {
    /// The filer's arrival. While it deals ahead, its start plus its waits for a core.
    zero: Time,
    is_ahead: bool,
    /// How long it had taken when it first began to deal, to send, and to wait for a receipt.
    laps: Vec<Time>,
}

impl Stopwatch {
    fn read(&self) -> Time {
        now().saturating_sub(self.zero)
    }

    fn steps(&self) -> [Time; 4] {
        let (mut last, end) = (0, self.read());
        std::array::from_fn(|step| {
            let lap = self.laps.get(step).copied().unwrap_or(end);
            lap.saturating_sub(std::mem::replace(&mut last, lap))
        })
    }
}

/// An honest filer's first receipt.
pub(super) struct Receipted {
    pub steps: [Time; 4],
    pub packet_bytes: u64,
}

impl<'a> FilingAttempt<'a> {
    pub fn new(
        crowd: &'a Crowd<'a>,
        seat: usize,
        room: Portion<'a>,
        is_ahead: bool,
    ) -> Result<Self> {
        let run = crowd.run;
        let folder = TempDir::new_in(&crowd.folder)?;
        let name = &run.workload.plan().register()[seat].name;
        let uplink = Uplink::new(run.filers[seat].mbit_s);
        let carrier = |(bank, url): &(_, String)| {
            let delay = Duration::from_secs_f64(run.scenario.link(*bank).delay_ms / 1e3);
            Carrier::over(
                url,
                Some(&crowd.listeners.trusted),
                FilerLine { uplink: uplink.clone(), delay },
            )
        };
        let zero = if is_ahead { now() } else { crowd.arrival(seat) };
        let filer = Filer::with_key(folder.path(), &crowd.pins, &secrets(name))?;
        let plan = crowd.run.workload.plan();
        if let Some(seconds) = plan.declarations().keep_seconds {
            filer.allow_keeping(tidewater_program::kept::Period::new(seconds))?;
        }
        if let floor @ Floor::Above(_) = Floor::of(&plan.job().source) {
            filer.allow_floors(&[floor])?;
        }
        if !plan.parts().is_empty() {
            filer.allow(&tidewater_tables::ReaderList::of(plan.job()))?;
        }
        Ok(Self {
            crowd,
            seat,
            filer,
            via: crowd.listeners.urls.iter().map(carrier).collect::<Result<_, _>>()?,
            room: Some(room).into(),
            core: Mutex::default(),
            longest: 0.into(),
            stopwatch: Stopwatch { zero, is_ahead, laps: Vec::new() }.into(),
            _folder: folder,
        })
    }

    pub fn run(&self) -> Result<Option<Receipted>> {
        let Self { crowd, filer, via, .. } = self;
        let (watches, gives_up) = (|stage: Stage| self.watch(stage), || crowd.is_over());
        let wishes =
            Wishes { gives_up: Some(&gives_up), watches: Some(&watches), ..Wishes::default() };
        // Each fetches and compiles the terms, but thousands of copies would not fit.
        let night = filer.await_night(via, &crowd.pins.prefix, wishes)?;
        let night = crowd.night.get_or_init(|| night);

        let conduct = crowd.run.filers[self.seat];
        let mut books = crowd.run.workload.filers_books(self.seat)?;
        if let Some(book) = books.pop_if(|_| conduct.oddity.is_some()) {
            return self.cheat(night, &self.read(night, book)?, conduct).map(|()| None);
        }
        let mut first = None;
        for (book, revision) in books.into_iter().zip([Revision::FIRST, Revision::SECOND]) {
            filer.file(night, via, &self.read(night, book)?, Wishes { revision, ..wishes })?;
            let (steps, packet_bytes) = (lock(&self.stopwatch).steps(), self.longest.load(Relaxed));
            first.get_or_insert(Receipted { steps, packet_bytes });
        }
        Ok(first)
    }

    /// Follows the filer into a stage. It computes only on a core of its own, and deals only what
    /// there is room for.
    fn watch(&self, stage: Stage) {
        self.time(stage);
        let Crowd { room, needs, .. } = self.crowd;
        let (mut core, mut own) = (lock(&self.core), lock(&self.room));
        *core = None;
        match stage {
            // The room that it came with was for one packet. It waits for more with empty hands.
            Stage::Dealing if self.longest.load(Relaxed) > 0 => {
                *own = None;
                *own = Some(room.take(needs.rest + 2 * needs.packet));
            }
            Stage::Sending { len, .. } => {
                self.longest.fetch_max(len, Relaxed);
                own.iter_mut().for_each(|own| own.settle(needs.rest + len));
            }
            _ => {}
        }
        *core = matches!(stage, Stage::Reading | Stage::Dealing).then(|| self.take_core());
        if let Stage::Sending { .. } = stage {
            self.await_arrival();
        }
    }

    fn time(&self, stage: Stage) {
        let mut stopwatch = lock(&self.stopwatch);
        if let (0, Stage::Dealing) | (1, Stage::Sending { .. }) | (2, Stage::Waiting(_)) =
            (stopwatch.laps.len(), stage)
        {
            let lap = stopwatch.read();
            stopwatch.laps.push(lap);
        }
    }

    fn await_arrival(&self) {
        let mut stopwatch = lock(&self.stopwatch);
        if std::mem::take(&mut stopwatch.is_ahead) {
            self.crowd.hold(self.seat, stopwatch.read());
            stopwatch.zero = self.crowd.arrival(self.seat);
        }
    }

    fn take_core(&self) -> Portion<'a> {
        let (asked, core) = (now(), self.crowd.cores.take(1));
        let mut stopwatch = lock(&self.stopwatch);
        if stopwatch.is_ahead {
            stopwatch.zero += now().saturating_sub(asked);
        }
        core
    }

    fn on_a_core<T>(&self, work: impl FnOnce() -> T) -> T {
        let _core = lock(&self.core).take().unwrap_or_else(|| self.take_core());
        work()
    }

    fn read(&self, night: &Night, book: Source) -> Result<Vec<i128>> {
        self.on_a_core(|| Book::Files(vec![book]).figures(night.plan()))
    }

    /// A bad packet. It cheats a member that stalls folds, who can make the most of that, or else any one.
    fn forge(
        &self,
        night: &Night,
        wanted: &Wanted,
        figures: &[i128],
        conduct: Conduct,
    ) -> Result<Upload> {
        let (form, secrets, seeded) =
            (night.form(), self.filer.secrets(), night.seeded(&wanted.hint));
        let entry = form.entry(secrets.public_key(), Revision::FIRST, None)?;
        let all = form.roster().committee().all();
        let stalls = |bank: &_| self.crowd.run.scenario.lie(*bank) == Some(How::StalledFolds);
        let victims = all.iter().filter(stalls).chain((all - seeded).iter()).take(1).collect();
        let cheat = match conduct.oddity {
            Some(Oddity::OutOfRange) => conduct.over_by.map_or(Cheat::OutOfRange, Cheat::OverBy),
            Some(Oddity::InconsistentDealing) => Cheat::InconsistentDealing(victims),
            Some(Oddity::OtherBook) => Cheat::OtherBook,
            Some(Oddity::BadSlips) => {
                Cheat::BadSlips { slips: victims, shares: seeded.iter().take(1).collect() }
            }
            Some(Oddity::Absent) | None => bail!("it does not cheat"),
        };
        let deal = || cheat.deal(form, secrets, entry, seeded, figures);
        Ok(Upload { book: self.on_a_core(deal), undo: None })
    }

    /// Uploads one, and waits a while for the members' finding.
    fn cheat(&self, night: &Night, figures: &[i128], conduct: Conduct) -> Result<()> {
        let until = now() + CHEATS_GRACE_MS;
        let mut turn = self.seat;
        let mut is_uploaded = false;
        while now() < until && !self.crowd.is_over() {
            let carrier = &self.via[turn % self.via.len()];
            match self.filer.ask(night, carrier) {
                Ok(State::Running { receipt: None, barred: None, wanted, .. }) => {
                    if !is_uploaded {
                        let upload = self.forge(night, &wanted, figures, conduct)?;
                        match carrier.upload(self.filer.secrets(), night, &upload) {
                            Ok(()) => is_uploaded = true,
                            Err(_) => turn += 1,
                        }
                    }
                }
                Ok(State::Unopened) | Err(_) => turn += 1,
                Ok(_) => break,
            }
            self.crowd.run.board.sleep(POLL);
        }
        Ok(())
    }
}
