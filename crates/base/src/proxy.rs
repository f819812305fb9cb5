//! What an HTTP proxy means by its answer to `CONNECT`, for nodes and outsiders alike.

/// A proxy's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxyAnswer {
    /// The connection is joined.
    Joined,
    /// It refuses the credentials, at least for this address. Many such answers can lock an account.
    WantsLogin,
    /// It forbids this address.
    Forbidden,
    /// It has failed, perhaps only for a moment.
    Failed,
}

impl ProxyAnswer {
    /// The meaning of this HTTP status. Some proxies answer 401 where the standard has 407.
    pub fn of(status: u16) -> Self {
        match status {
            200..300 => Self::Joined,
            401 | 407 => Self::WantsLogin,
            403 => Self::Forbidden,
            _ => Self::Failed,
        }
    }
}
