//! The configuration file, `node.toml`.

use crate::Policy;
use crate::network::{NetworkConfig, port_of};
use ipnet::IpNet;
use jiff::{Span, SpanRelativeTo};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

/// A node's settings. They are its own: members need not agree on any of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The local UDP socket for the other banks. The address that they dial is on the bank's card.
    pub listen: SocketAddr,
    /// The inside `host:port` of the bank's gateway, and of any spares. With one, the node opens no
    /// socket for the other banks, and `listen` only says whether they are dialled over IPv6.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<String>,
    /// A TCP socket for the API, beside the Unix sockets. With port 0 the node picks one, and writes it
    /// to the file `endpoint`.
    pub api: Option<SocketAddr>,
    /// Whether the API's port speaks plain HTTP. It must then be on loopback.
    ///
    /// It spares clients the certificate. It is off because any user of the host can take the port while
    /// the node is down, and is then sent tokens and books. So set it only on a host with no other
    /// users. See `journal/owner-and-tokens.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub plain: bool,
    /// The rate, in Mbit/s, that this node may send to all the other banks together.
    pub mbit_s: u32,
    /// The largest packet on the path, in bytes. Without it, each link discovers its own.
    ///
    /// Setting it spares each new link its first frames of 1,280 bytes, and the probes for longer
    /// ones. It is unset because too large a value keeps links down, so set it only if every path is
    /// known to carry it. The frames are in `journal/long-packets.md`.
    pub mtu: Option<u16>,
    /// The number of threads for arithmetic. 0 means one for each core.
    pub compute_threads: usize,
    /// Whether to keep this bank's books that counted, so that its reports show its positions.
    pub keep_positions: bool,
    /// Whether a `read` token also gets the bank's positions in cells that have no row in a report.
    ///
    /// It lets analysts drill into any group. It is off because such a token then reads every book that
    /// the node keeps, so set it only if all `read` tokens may. See `journal/bugs/read-token-read-whole-books.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub tokens_read_books: bool,
    /// How long results are kept, such as `90d`. Without it they are kept for ever.
    ///
    /// Setting it bounds the archive's disk. It is unset because a discard cannot be undone, so set
    /// it once the bank knows how long it must keep them. `journal/one-clock.md` says how a wrong
    /// clock is kept from discarding them early.
    pub keep_results: Option<String>,
    /// A table with the API's certificate. Without one, the node makes its own.
    pub tls: Option<Tls>,
    /// A shell command that prints the bank's secret keys, so that they need not lie in `keys/`.
    pub key_command: Option<String>,
    /// A table that opens the listener for filers, readers and publishers.
    pub filers: Option<FilersConfig>,
    /// The memory, in MiB, that a night may take. Without it, all that the host allows the process.
    pub memory_mib: Option<u64>,
    /// The most disk, in MiB, that this node offers for nights. Without it, about all that is free.
    pub disk_mib: Option<u64>,
    /// Nights that the node does no work for. If a night crashes the node, this lets the bank vote to abandon it.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub hold: BTreeSet<String>,
    /// Nights that the conversion of an older folder may interrupt although they have receipts. With a
    /// roster's fingerprint, it may also end that roster while a result or a change of roster is under way.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub may_interrupt: BTreeSet<String>,
    /// A table that says how the node uses TCP where UDP fails.
    #[serde(skip_serializing_if = "NetworkConfig::is_default")]
    pub network: NetworkConfig,
    /// A table of addresses to dial instead of those on the cards, such as `birch = "10.20.0.2:7400"`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<String, String>,
    /// A table that limits what the bank approves and submits books to.
    #[serde(skip_serializing_if = "Policy::is_empty")]
    pub policy: Policy,
}

/// PEM files, named from the bank's folder. They are read again when they change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    /// The certificate, followed by any intermediate ones.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
}

/// The filers' listener.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FilersConfig {
    /// The listener's TCP socket. Without it, filers come through the bank's gateway, which needs `--filers`.
    pub listen: Option<SocketAddr>,
    /// The `host:port` in the address that filers are given, if that is not `listen`.
    pub address: Option<String>,
    /// The listener's `certificate` and `key`, as under `[tls]`. Only a listener on loopback can do without.
    pub tls: Option<Tls>,
    /// The disk space, in MiB, for filers' books that are not accepted yet.
    #[serde(default = "FilersConfig::default_spool_mib")]
    pub spool_mib: u64,
    /// The addresses of the load balancers in front of the listener, such as `10.1.0.0/24`. Each of their
    /// connections must start with a PROXY protocol header, which names the true caller.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "ranges")]
    pub balancers: Vec<IpNet>,
}

impl FilersConfig {
    /// The `host:port` that filers call, if the settings give one.
    pub fn public_address(&self) -> Option<String> {
        self.address.clone().or(self.listen.map(|listen| listen.to_string()))
    }

    /// A listener that has only its socket set.
    pub fn at(listen: SocketAddr) -> Self {
        let spool_mib = Self::default_spool_mib();
        Self { listen: Some(listen), address: None, tls: None, spool_mib, balancers: Vec::new() }
    }

    fn default_spool_mib() -> u64 {
        8 << 10
    }
}

/// Reads ranges of addresses, in which a single address stands for itself.
fn ranges<'de, D: serde::Deserializer<'de>>(source: D) -> Result<Vec<IpNet>, D::Error> {
    let range = |text: &String| {
        text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).map_err(|_| {
            serde::de::Error::custom(format!(
                "{text:?} is no address or range, such as 10.1.0.0/24"
            ))
        })
    };
    Vec::<String>::deserialize(source)?.iter().map(range).collect()
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: ([0, 0, 0, 0], 7400).into(),
            gateways: Vec::new(),
            api: None,
            plain: false,
            mbit_s: 1000,
            mtu: None,
            compute_threads: 0,
            keep_positions: true,
            tokens_read_books: false,
            keep_results: None,
            tls: None,
            key_command: None,
            filers: None,
            memory_mib: None,
            disk_mib: None,
            hold: BTreeSet::new(),
            may_interrupt: BTreeSet::new(),
            network: NetworkConfig::default(),
            addresses: BTreeMap::new(),
            policy: Policy::default(),
        }
    }
}

impl Config {
    /// Says what is wrong with the settings, if anything is.
    pub fn check(&self) -> Result<(), &'static str> {
        self.policy.check()?;
        if self.mbit_s == 0 {
            return Err("mbit_s must be at least 1");
        }
        if self.gateways.iter().any(|gateway| port_of(gateway).is_none()) {
            return Err(
                "each of `gateways` must be a host and port, such as \"dmz.bank.internal:8443\"",
            );
        }
        self.network.check(!self.gateways.is_empty())?;
        if self.compute_threads > 256 {
            return Err("compute_threads must be 0 to 256");
        }
        if self.keep_results.is_some() && self.retention().is_none() {
            return Err("keep_results must be a length of time in days or weeks, such as \"90d\"");
        }
        if self.plain && !self.api.is_some_and(|api| api.ip().is_loopback()) {
            return Err("`plain` needs an `api` on loopback, such as 127.0.0.1:7401");
        }
        if self.policy.client_ca.is_some() && (self.api.is_none() || self.plain) {
            return Err("`client_ca` in [policy] needs an `api` port that speaks TLS");
        }
        if self.plain && self.tls.is_some() {
            return Err("the port speaks either plain HTTP or TLS; remove `plain` or [tls]");
        }
        let Some(filers) = &self.filers else { return Ok(()) };
        if filers.listen.is_none() && self.gateways.is_empty() {
            return Err("[filers] needs `listen`, unless the bank has a gateway");
        }
        let is_local = filers.listen.is_some_and(|listen| listen.ip().is_loopback());
        if !is_local && (filers.tls.is_none() || filers.address.is_none()) {
            return Err("[filers] needs `tls` and `address`, unless it listens on loopback");
        }
        Ok(())
    }

    /// How long results are kept, unless it is for ever.
    pub fn retention(&self) -> Option<Duration> {
        let span: Span = self.keep_results.as_ref()?.parse().ok()?;
        let length = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        // `6m` is six minutes, and like `6ms` could be meant as months.
        (length.is_positive() && span.get_minutes() == 0 && span.get_milliseconds() == 0)
            .then(|| length.unsigned_abs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_term_is_taken_that_could_be_meant_as_months() {
        let is_taken = |term: &str| {
            Config { keep_results: Some(term.into()), ..Config::default() }.retention().is_some()
        };
        assert_eq!(["90d", "1s", "6m", "6ms"].map(is_taken), [true, true, false, false]);
    }
}
