//! A filer's way to a listener, beneath its client's TLS: a delay, and an uplink that all its
//! connections share. Loss and TCP's slow start are not imitated.

use crate::board::lock;
use std::{
    sync::{Arc, Mutex},
    thread::sleep,
    time::{Duration, Instant},
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, NextTimeout, TcpConnector, Transport,
};

/// A sender that wakes late may make up this much, as a socket's buffer would have kept the link busy.
const BUFFERED: Duration = Duration::from_millis(50);

/// One filer's uplink.
#[derive(Debug)]
pub(super) struct Uplink {
    mbit_s: Option<f64>,
    idle_at: Mutex<Instant>,
}

/// Makes one filer's connections to one listener.
#[derive(Clone, Debug)]
pub(super) struct FilerLine {
    pub uplink: Arc<Uplink>,
    /// Each way.
    pub delay: Duration,
}

#[derive(Debug)]
pub(super) struct Connection {
    line: FilerLine,
    socket: Box<dyn Transport>,
    /// The two ends speak in turns, so the delay is felt once in each.
    is_sending: bool,
}

impl Uplink {
    pub fn new(mbit_s: Option<f64>) -> Arc<Self> {
        Arc::new(Self { mbit_s, idle_at: Mutex::new(Instant::now()) })
    }

    fn pass(&self, bytes: usize) {
        let Some(mbit_s) = self.mbit_s else { return };
        let mut idle_at = lock(&self.idle_at);
        let takes = Duration::from_secs_f64(bytes as f64 * 8e-6 / mbit_s);
        *idle_at = idle_at.max(Instant::now() - BUFFERED) + takes;
        let wait = idle_at.saturating_duration_since(Instant::now());
        drop(idle_at);
        sleep(wait);
    }
}

impl Connector for FilerLine {
    type Out = Connection;

    fn connect(
        &self,
        to: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<Connection>, ureq::Error> {
        // TCP's round trip, and on loopback the one that a real listener's TLS would take.
        sleep(self.delay * if to.needs_tls() { 2 } else { 4 });
        let socket = TcpConnector::default().connect(to, None::<()>)?;
        Ok(socket.map(|it| Connection {
            line: self.clone(),
            socket: it.boxed(),
            is_sending: false,
        }))
    }
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.socket.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        if !std::mem::replace(&mut self.is_sending, true) {
            sleep(self.line.delay);
        }
        self.line.uplink.pass(amount);
        self.socket.transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        let has_input = self.socket.await_input(timeout)?;
        if std::mem::take(&mut self.is_sending) {
            sleep(self.line.delay);
        }
        Ok(has_input)
    }

    fn is_open(&mut self) -> bool {
        self.socket.is_open()
    }
}
