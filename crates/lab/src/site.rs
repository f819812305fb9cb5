//! This host's part in a run: which banks it has, and their ports, folders and threads.

use crate::{args::RunArgs, bank_name};
use anyhow::{Context, Result, ensure};
use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
    thread,
};
use tempfile::TempDir;
use tidewater_base::Party;
use tidewater_ports::Claim;

/// A file that marks a folder as the lab's own, which a later run may replace.
const MARK: &str = "made-by-the-lab";

/// The hosts of a run.
#[derive(Clone)]
pub(crate) struct Hosts {
    pub names: Vec<String>,
    pub index: usize,
    /// The port of the rendezvous. A run without `--hosts` has none.
    pub port: Option<u16>,
    pub listen: IpAddr,
}

impl Hosts {
    pub fn new(args: &RunArgs) -> Result<Self> {
        let mut names = args.hosts.hosts.clone();
        let index = args.hosts.host_index.unwrap_or(0);
        if names.is_empty() {
            names.push(Ipv4Addr::LOCALHOST.to_string());
        }
        ensure!(
            index < names.len(),
            "--host-index must be below {}, the number of hosts",
            names.len()
        );
        let local = |name: &String| {
            let mut addresses = (name.as_str(), 0).to_socket_addrs().into_iter().flatten();
            addresses.any(|address| address.ip() == Ipv4Addr::LOCALHOST)
        };
        let listen =
            if names.iter().all(local) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Ok(Self { names, index, port: args.hosts.port, listen: listen.into() })
    }

    /// The banks that run here, out of `n`.
    pub fn banks(&self, n: usize) -> impl Iterator<Item = Party> + use<> {
        self.banks_at(self.index, n)
    }

    pub fn banks_at(&self, host: usize, n: usize) -> impl Iterator<Item = Party> + use<> {
        (host..n).step_by(self.names.len())
    }

    /// The name of a bank's host.
    pub fn name_of(&self, bank: Party) -> &str {
        &self.names[bank % self.names.len()]
    }

    /// The number of a bank's ports, in a run on several hosts.
    pub fn port_of(&self, bank: Party) -> Option<u16> {
        self.port.map(|rendezvous| rendezvous + 1 + bank as u16)
    }
}

/// Where one bank's node lives.
pub(crate) struct Place {
    pub bank: Party,
    pub home: PathBuf,
    /// Where a copy of its data folder may be kept.
    pub backup: PathBuf,
    pub log: PathBuf,
    pub results: PathBuf,
    pub listen: SocketAddr,
    /// The `host:port` that its peers dial.
    pub address: String,
    /// Where it would listen for filers, on loopback.
    pub filers: SocketAddr,
    /// The node's share of this host's cores.
    pub cores: usize,
    /// The node's ports on loopback.
    _claim: Claim,
}

impl Place {
    /// The file that its readings go to.
    pub fn trace(&self) -> PathBuf {
        self.log.with_extension("csv")
    }
}

/// This host's banks, and the temporary folder that lasts as long as they do.
pub(crate) struct Site {
    pub places: Vec<Place>,
    /// Where their folders are.
    pub data: PathBuf,
    _temporary: Option<TempDir>,
}

impl Site {
    pub fn new(args: &RunArgs, hosts: &Hosts, n: usize) -> Result<Self> {
        ensure!(hosts.names.len() <= n, "{} hosts are too many for {n} banks", hosts.names.len());
        let (data, temporary) = match &args.data {
            Some(data) => (data.clone(), None),
            None => {
                let temporary = TempDir::with_prefix("tidewater-lab-")
                    .context("cannot make a temporary folder")?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        create(&args.out.join("logs"))?;
        let cores = thread::available_parallelism().map_or(1, usize::from) / hosts.banks(n).count();
        let place = |bank| {
            let name = bank_name(bank);
            let folder = data.join(bank_name(bank));
            let log = args.out.join(format!("logs/{name}.log"));
            let results = args.out.join(&name);
            clear(&folder, MARK)?;
            create(&folder)?;
            fs::write(folder.join(MARK), "")?;
            if results.join("certificate.json").exists() {
                clear_results(&results)?;
            }
            fs::write(&log, "").with_context(|| format!("cannot write {}", log.display()))?;
            // A door takes the peers' port in TCP, so filers have the next.
            let _claim = Claim::new(2)?;
            let first = _claim.address();
            let filers = (first.ip(), first.port() + 1).into();
            let port = hosts.port_of(bank).unwrap_or(first.port());
            let home = folder.join("node");
            let backup = folder.join("backup");
            let listen = (hosts.listen, port).into();
            let address = format!("{}:{port}", hosts.names[hosts.index]);
            Ok(Place {
                bank,
                home,
                backup,
                log,
                results,
                listen,
                address,
                cores: cores.max(1),
                filers,
                _claim,
            })
        };
        let places = hosts.banks(n).map(place).collect::<Result<_>>()?;
        Ok(Self { places, data, _temporary: temporary })
    }

    pub fn remove_logs(&self) {
        for place in &self.places {
            let _ = fs::remove_file(&place.log);
            let _ = fs::remove_file(place.trace());
            // This fails while the folder holds anything else, as it should.
            let _ = place.log.parent().map(fs::remove_dir);
        }
    }
}

pub(crate) fn create(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))
}

/// Removes a folder that an earlier run left, and refuses to touch any other.
fn clear(folder: &Path, mark: &str) -> Result<()> {
    if folder.exists() {
        ensure!(
            folder.join(mark).exists(),
            "{} is not the lab's; choose another --data",
            folder.display()
        );
        fs::remove_dir_all(folder)
            .with_context(|| format!("cannot remove {}", folder.display()))?;
    }
    Ok(())
}

/// Removes an earlier night's results, so that they cannot pass for a bank's that delivers none.
pub(crate) fn clear_results(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let path = entry?.path();
        if path.ends_with("certificate.json") || path.extension().is_some_and(|kind| kind == "csv")
        {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    let _ = fs::remove_dir(folder);
    Ok(())
}

/// Each bank takes several descriptors, so 256 of them pass the usual soft limit.
pub(crate) fn raise_file_limit() {
    use rustix::process::{Resource, getrlimit, setrlimit};
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    let _ = setrlimit(Resource::Nofile, limit);
}
