//! The API's Unix sockets in the bank's folder.
//!
//! Any local user can listen on a free TCP port, while the node is down. Only
//! the folder's owner can make these, so whoever answers on one is the node.

use socket2::{Domain, SockAddr, Socket, Type};
use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

/// The longest path that fits a socket's address on every Unix.
const MAX_PATH: usize = 100;

/// Binds or connects. A path that is too long is reached through its open folder.
pub fn reach<T>(path: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    match (path.parent(), path.file_name()) {
        (Some(folder), Some(name)) if path.as_os_str().len() > MAX_PATH => {
            let folder = File::open(folder)?;
            act(&Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(name))
        }
        _ => act(path),
    }
}

/// Takes every request of an HTTP client to one socket.
#[derive(Debug)]
pub(crate) struct Dialler(pub PathBuf);

impl Connector for Dialler {
    type Out = SocketTransport;

    fn connect(
        &self,
        to: &ConnectionDetails,
        _: Option<()>,
    ) -> Result<Option<SocketTransport>, ureq::Error> {
        let transport = SocketTransport::new(Socket::new(Domain::UNIX, Type::STREAM, None)?, to);
        let stream = &transport.stream;
        let connected = reach(&self.0, |path| {
            // This also limits the wait for room in the backlog of a node that hangs.
            stream.set_write_timeout(Until(stream, transport.deadline(to.timeout)).left()?)?;
            stream.connect(&SockAddr::unix(path)?)
        });
        connected.map_err(|cause| or_timeout(cause, to.timeout))?;
        Ok(Some(transport))
    }
}

/// A connection within this host, for one request.
#[derive(Debug)]
pub(crate) struct SocketTransport {
    stream: Socket,
    buffers: LazyBuffers,
    /// How long the peer has been awaited in vain. A client goes on without its `100 Continue`, and that
    /// wait counts towards the limit on silence.
    silence: Duration,
}

impl SocketTransport {
    fn new(stream: Socket, to: &ConnectionDetails) -> Self {
        let buffers =
            LazyBuffers::new(to.config.input_buffer_size(), to.config.output_buffer_size());
        Self { stream, buffers, silence: Duration::ZERO }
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
        let sent =
            Until(&self.stream, self.deadline(timeout)).write_all(&self.buffers.output()[..amount]);
        sent.map_err(|cause| or_timeout(cause, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        let timeout = timeout.for_read();
        let left = Until(&self.stream, self.deadline(timeout)).left();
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
        Ok(amount > 0)
    }

    /// A new connection costs little here, so none is used twice.
    fn is_open(&mut self) -> bool {
        false
    }
}

/// Writes up to a deadline. A socket's own timeout begins anew after a write that it has cut short.
struct Until<'a>(&'a Socket, Option<Instant>);

impl Until<'_> {
    fn left(&self) -> io::Result<Option<Duration>> {
        let left = self.1.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        // A socket takes less than a microsecond for no limit.
        if left.is_some_and(|left| left.as_micros() == 0) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(left)
    }
}

impl Write for Until<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.set_write_timeout(self.left()?)?;
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn or_timeout(cause: io::Error, timeout: NextTimeout) -> ureq::Error {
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
        let mut transport =
            SocketTransport { stream: stream.into(), buffers, silence: Duration::ZERO };
        let timeout =
            NextTimeout { after: Duration::from_secs(5).into(), ..NextTimeout::default() };
        let began = Instant::now();
        assert!(matches!(transport.transmit_output(BYTES, timeout), Err(ureq::Error::Timeout(_))));
        assert!((4..9).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}
