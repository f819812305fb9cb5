//! HTTP over a socket that this crate has opened itself.

use socket2::Socket;
use std::{
    io::{self, Read, Write},
    mem::MaybeUninit,
    time::{Duration, Instant},
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, LazyBuffers, NextTimeout, Transport,
};

/// A connection.
#[derive(Debug)]
pub(crate) struct SocketTransport {
    stream: Socket,
    buffers: LazyBuffers,
    /// How long the peer has been awaited in vain. A client goes on without its `100 Continue`, and that
    /// wait counts towards the limit on silence.
    silence: Duration,
    /// Whether this end has spoken last.
    is_unanswered: bool,
}

impl SocketTransport {
    pub fn new(stream: Socket, to: &ConnectionDetails) -> Self {
        let buffers =
            LazyBuffers::new(to.config.input_buffer_size(), to.config.output_buffer_size());
        Self { stream, buffers, silence: Duration::ZERO, is_unanswered: false }
    }

    /// A timeout as a socket takes it.
    pub fn left(timeout: NextTimeout) -> io::Result<Option<Duration>> {
        left(timeout.not_zero().and_then(|after| Instant::now().checked_add(*after)))
    }

    fn deadline(&self, timeout: NextTimeout) -> Option<Instant> {
        Instant::now().checked_add(timeout.not_zero()?.saturating_sub(self.silence))
    }
}

impl Transport for SocketTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        let timeout = timeout.for_write();
        self.is_unanswered = true;
        let sent =
            Until(&self.stream, self.deadline(timeout)).write_all(&self.buffers.output()[..amount]);
        sent.map_err(|cause| or_timeout(cause, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        let timeout = timeout.for_read();
        let left = left(self.deadline(timeout));
        self.stream.set_read_timeout(left.map_err(|cause| or_timeout(cause, timeout))?)?;
        let began = Instant::now();
        let read = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
                read => break read,
            }
        };
        self.silence = if read.is_ok() { Duration::ZERO } else { self.silence + began.elapsed() };
        let amount = read.map_err(|cause| or_timeout(cause, timeout))?;
        self.buffers.input_appended(amount);
        self.is_unanswered = false;
        Ok(amount > 0)
    }

    /// A new connection within this host costs little, so only one over TCP is used twice.
    fn is_open(&mut self) -> bool {
        let is_tcp = self.stream.local_addr().is_ok_and(|address| !address.is_unix());
        let peeked = || {
            self.stream.set_nonblocking(true)?;
            let peeked = self.stream.peek(&mut [MaybeUninit::uninit()]);
            self.stream.set_nonblocking(false).and(peeked)
        };
        is_tcp && peeked().is_err_and(|cause| cause.kind() == io::ErrorKind::WouldBlock)
    }
}

impl Drop for SocketTransport {
    /// Resets a request that is broken off. Its rest would otherwise still go over the line, and slow the next.
    fn drop(&mut self) {
        if self.is_unanswered {
            drop(self.stream.set_linger(Some(Duration::ZERO)));
        }
    }
}

/// Writes up to a deadline. A socket's own timeout begins anew after a write that it has cut short.
struct Until<'a>(&'a Socket, Option<Instant>);

fn left(deadline: Option<Instant>) -> io::Result<Option<Duration>> {
    let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    // A socket takes less than a microsecond for no limit.
    if left.is_some_and(|left| left.as_micros() == 0) {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    Ok(left)
}

impl Write for Until<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.set_write_timeout(left(self.1)?)?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn or_timeout(cause: io::Error, timeout: NextTimeout) -> ureq::Error {
    match cause.kind() {
        io::ErrorKind::WouldBlock => ureq::Error::Timeout(timeout.reason),
        _ => cause.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::net::UnixStream;

    #[test]
    fn a_write_to_a_node_that_hangs_waits_for_its_timeout_once() {
        const BYTES: usize = 16 << 20;
        let (stream, _hung) = UnixStream::pair().unwrap();
        let buffers = LazyBuffers::new(BYTES, BYTES);
        let mut transport = SocketTransport {
            stream: stream.into(),
            buffers,
            silence: Duration::ZERO,
            is_unanswered: false,
        };
        let timeout =
            NextTimeout { after: Duration::from_secs(5).into(), ..NextTimeout::default() };
        let began = Instant::now();
        assert!(matches!(transport.transmit_output(BYTES, timeout), Err(ureq::Error::Timeout(_))));
        assert!((4..9).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}
