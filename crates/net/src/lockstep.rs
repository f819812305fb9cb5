//! Ports that take turns on the caller's thread, under a clock that only it moves.
//!
//! The rates that they learn and reach then depend on the imitated network alone, and not on the machine's load.

use crate::{
    Config, Impairment, Port, StartError, driver::Clock, network::Unstarted, udp::ReceiveBuffer,
};
use mio::Events;
use std::time::{Duration, Instant};

/// A network's own thread wakes no more exactly.
const STEP: Duration = Duration::from_millis(1);

/// Ports on real sockets, and their clock.
pub struct Lockstep {
    now: Instant,
    ports: Vec<SteppedPort>,
    inbox: ReceiveBuffer,
}

struct SteppedPort {
    parts: Unstarted,
    /// When it has more to do.
    due: Instant,
    stopped_until: Instant,
}

impl Default for Lockstep {
    fn default() -> Self {
        Self { now: Instant::now(), ports: Vec::new(), inbox: ReceiveBuffer::new() }
    }
}

impl Lockstep {
    /// As [`Port::open_impaired`].
    pub fn open(&mut self, config: Config, impairment: Impairment) -> Result<Port, StartError> {
        let (port, parts) = Port::bind(config, Some(impairment), self.now)?;
        self.ports.push(SteppedPort { parts, due: self.now, stopped_until: self.now });
        Ok(port)
    }

    /// What the ports take for the time.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// Gives the port in this place among the open ones no turn for a time. What it then reads counts as just
    /// arrived, as on a virtual machine that stood still.
    pub fn stop(&mut self, place: usize, time: Duration) {
        self.ports[place].stopped_until = self.now + time;
    }

    /// Lets so much time pass.
    pub fn run_for(&mut self, time: Duration) {
        let (end, mut events) = (self.now + time, Events::with_capacity(64));
        while self.now < end {
            self.now += STEP;
            self.ports.retain_mut(|SteppedPort { parts, due, stopped_until }| {
                if self.now < *stopped_until {
                    return true;
                }
                let Unstarted { driver, poll, .. } = parts;
                drop(poll.poll(&mut events, Some(Duration::ZERO)));
                driver.notify(&events);
                if events.is_empty() && self.now < *due {
                    return true;
                }
                let (_, wake) = driver.step(Clock::Standing(self.now), &mut self.inbox);
                wake.inspect(|wake| *due = *wake).is_some()
            });
        }
    }
}
