//! The API's Unix sockets in the bank's folder.
//!
//! Any local user can listen on a free TCP port, while the node is down. Only
//! the folder's owner can make these, so whoever answers on one is the node.

use crate::transport::{SocketTransport, or_timeout};
use socket2::{Domain, SockAddr, Socket, Type};
use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};
use ureq::unversioned::transport::{ConnectionDetails, Connector};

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
        let stream = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        let connected = reach(&self.0, |path| {
            // This also limits the wait for room in the backlog of a node that hangs.
            stream.set_write_timeout(SocketTransport::left(to.timeout)?)?;
            stream.connect(&SockAddr::unix(path)?)
        });
        connected.map_err(|cause| or_timeout(cause, to.timeout))?;
        Ok(Some(SocketTransport::new(stream, to)))
    }
}
