//! How each kind of fault begins and ends.

use super::{Rig, disks};
use crate::{
    child::{Order, whole},
    fault::{DiskState, Kind, Restart, Slowness},
};
use anyhow::Result;
use std::time::{Duration, Instant};
use tidewater_base::PartySet;
use tidewater_lies::How;

/// How long a node that is restarted several times stays up in between.
const UP_BETWEEN_RESTARTS_S: f64 = 1.0;

/// Something that a fault has left to do.
pub(super) enum Sequel {
    Resume,
    Reconnect,
    Start(Restart),
    Kill(Restart),
}

impl Rig {
    /// Readies the node's next process for a lie, which it holds back until that fault strikes.
    pub fn corrupt(&mut self, how: Option<How>, coalition: PartySet) {
        self.lie = how;
        self.coalition = coalition;
    }

    /// Begins a fault. [`Self::recover`] ends it when its time is up.
    pub fn strike(&mut self, kind: Kind) -> Result<()> {
        match kind {
            Kind::Crashed => {
                self.sequels.clear();
                self.kill(DiskState::Kept)
            }
            Kind::Restarted(restart) => self.take_down(restart),
            Kind::Slow(slowness) => self.slow_down(slowness),
            Kind::CutOff { down_s } => {
                self.later(down_s, Sequel::Reconnect);
                self.cut_offs += 1;
                self.impair()
            }
            Kind::BackedUp => {
                self.pause()?;
                disks::replace(&self.backup, Some(&self.folder.data_path()))?;
                self.resume()
            }
            Kind::Lying { how } => {
                let is_ready = self.lie == Some(how) && !self.lying;
                self.lie = Some(how);
                self.lying = true;
                if is_ready { self.order(Order::Lie) } else { self.take_down(Restart::after(0.0)) }
            }
            // That is the client's doing.
            Kind::Late => Ok(()),
        }
    }

    /// Does all that faults have left to do by now.
    pub fn recover(&mut self) -> Result<()> {
        let now = Instant::now();
        while let Some(index) = self.sequels.iter().position(|(at, _)| *at <= now) {
            let (_, sequel) = self.sequels.remove(index);
            self.follow_up(sequel)?;
        }
        Ok(())
    }

    /// Whether a fault has anything left to do.
    pub fn is_troubled(&self) -> bool {
        !self.sequels.is_empty()
    }

    fn later(&mut self, delay_s: f64, sequel: Sequel) {
        self.sequels.push((Instant::now() + Duration::from_secs_f64(delay_s), sequel));
    }

    fn follow_up(&mut self, sequel: Sequel) -> Result<()> {
        match sequel {
            Sequel::Resume => self.resume(),
            Sequel::Reconnect => {
                self.cut_offs -= 1;
                self.impair()
            }
            Sequel::Start(restart) => {
                if restart.times > 1 {
                    let rest = Restart { times: restart.times - 1, ..restart };
                    self.later(UP_BETWEEN_RESTARTS_S, Sequel::Kill(rest));
                }
                self.start()
            }
            Sequel::Kill(restart) if !self.is_up() => {
                self.later(UP_BETWEEN_RESTARTS_S, Sequel::Kill(restart));
                Ok(())
            }
            Sequel::Kill(restart) => self.take_down(restart),
        }
    }

    fn slow_down(&mut self, slowness: Slowness) -> Result<()> {
        if slowness.narrows_link() {
            let path = self.path.as_mut().expect("a node that is to be slowed has a path");
            path.delay_ms += slowness.extra_delay_ms;
            path.mbit_s = slowness.mbit_s.map(whole).or(path.mbit_s);
            self.impair()?;
        }
        if slowness.pause_s > 0.0 {
            self.pause()?;
            self.later(slowness.pause_s, Sequel::Resume);
        }
        Ok(())
    }

    fn take_down(&mut self, restart: Restart) -> Result<()> {
        self.later(restart.down_s, Sequel::Start(restart));
        self.kill(restart.disk)
    }

    /// SIGKILL. The node's next life finds its data folder in this state.
    fn kill(&mut self, disk: DiskState) -> Result<()> {
        self.switchboard.connect(None);
        self.sample();
        self.process = None;
        self.life += 1;
        let backup = match disk {
            DiskState::Kept => return Ok(()),
            DiskState::Old => Some(&*self.backup).filter(|copy| copy.exists()),
            DiskState::Empty => None,
        };
        self.disk += 1;
        disks::replace(&self.folder.data_path(), backup)
    }

    fn pause(&mut self) -> Result<()> {
        self.process.as_mut().map_or(Ok(()), |process| process.pause())
    }

    fn resume(&mut self) -> Result<()> {
        self.process.as_mut().map_or(Ok(()), |process| process.resume())
    }

    fn impair(&mut self) -> Result<()> {
        self.path().map_or(Ok(()), |path| self.order(Order::Impair(path)))
    }
}
