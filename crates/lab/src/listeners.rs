//! Where the banks listen for filers, and which of them a host's filers are told of.
//!
//! Filers go through the banks of their own host, over loopback. If faults strike all of those, they
//! also need a bank elsewhere. In such a run, or if filers roam, every listener faces the other hosts, and so has TLS.

use crate::{run::Run, site::Place};
use anyhow::Result;
use rcgen::{CertificateParams, KeyPair};
use std::{
    fs::{self, Permissions},
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::Path,
};
use tidewater_base::{Digest, Party};
use tidewater_node::{FilersConfig, Tls};

/// What comes before the 32 secret bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const PKCS8_HEAD: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The settings of a bank's listener. It leaves the files that they name in `folder`.
pub(crate) fn config(run: &Run, place: &Place, folder: &Path) -> Result<FilersConfig> {
    let Some(port) = shared_port(run, place.bank) else {
        return Ok(FilersConfig::at(place.filers));
    };
    let folder = folder.canonicalize()?;
    let tls = Tls { certificate: folder.join("filers.crt"), key: folder.join("filers.key") };
    let key = key(run)?;
    fs::write(&tls.certificate, certificate(run, &key)?)?;
    fs::write(&tls.key, key.serialize_pem())?;
    fs::set_permissions(&tls.key, Permissions::from_mode(0o600))?;
    Ok(FilersConfig {
        address: Some(format!("{}:{port}", run.hosts.name_of(place.bank))),
        tls: Some(tls),
        ..FilersConfig::at(SocketAddr::new(run.hosts.listen, port))
    })
}

/// The listeners that this host's filers use in a night.
pub(crate) struct Listeners {
    pub urls: Vec<(Party, String)>,
    /// The listeners' certificate.
    pub trusted: Vec<u8>,
}

impl Listeners {
    pub fn of(run: &Run, places: &[Place], night: usize) -> Result<Self> {
        let shared = |bank| {
            Some((bank, format!("https://{}:{}", run.hosts.name_of(bank), shared_port(run, bank)?)))
        };
        let own = places.iter().map(|place| {
            shared(place.bank).unwrap_or_else(|| (place.bank, format!("http://{}", place.filers)))
        });
        let far = match run.scenario.filers_roam {
            true => Vec::from_iter(0..run.committee().n),
            false => Vec::from_iter(stand_in(run, run.hosts.index, night)),
        };
        let urls = own.chain(far.into_iter().filter_map(shared)).collect();
        Ok(Self { urls, trusted: certificate(run, &key(run)?)?.into() })
    }
}

/// The next bank that nothing strikes in this night, if the host has none of its own.
fn stand_in(run: &Run, host: usize, night: usize) -> Option<Party> {
    let n = run.committee().n;
    let is_steady = |bank: &Party| run.scenario.is_steady(*bank, night);
    if run.hosts.banks_at(host, n).any(|bank| is_steady(&bank)) {
        return None;
    }
    (host..n).chain(0..host).find(is_steady)
}

/// The TCP port on which a bank listens for other hosts' filers, if some host needs a stand-in.
fn shared_port(run: &Run, bank: Party) -> Option<u16> {
    let needs_one = |host| (0..run.nights).any(|night| stand_in(run, host, night).is_some());
    let is_shared = run.scenario.filers_roam || (0..run.hosts.names.len()).any(needs_one);
    // Where there are doors, they have the banks' own numbers.
    let has_doors = run.scenario.banks.iter().any(|link| link.path != crate::scenario::Path::Udp);
    run.hosts.port_of(if has_doors { run.committee().n + bank } else { bank }).filter(|_| is_shared)
}

/// Every host works out the same key. It is no secret, as none of the lab's books is.
fn key(run: &Run) -> Result<KeyPair> {
    let secret = Digest::of("tidewater 1 lab listener", &run.setup);
    Ok(KeyPair::try_from([PKCS8_HEAD, &secret.0].concat())?)
}

/// One for all hosts. Ed25519 signs alike every time, so each host makes the same.
fn certificate(run: &Run, key: &KeyPair) -> Result<String> {
    Ok(CertificateParams::new(run.hosts.names.clone())?.self_signed(key)?.pem())
}
