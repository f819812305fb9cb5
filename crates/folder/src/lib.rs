//! A bank's folder: everything that its node reads and writes.
//!
//! | Path | Holds |
//! | --- | --- |
//! | `node.toml` | The [`Config`]. |
//! | `keys/*.key` | Secret keys: the one in use and, during a rotation, the next. With `key_command` there are none. |
//! | `keys/recovery.pub` | The public halves of the keys that open the bank's records. |
//! | `keys/recovery.secret` | The secret half of one that was made here, until it is moved off the host. |
//! | `card.json` | The public card of the newest key. |
//! | `roster.json` | The roster in service. The node replaces it at a handover. |
//! | `history.json` | The rosters that the node knows of, so that old receipts verify offline. |
//! | `release` | The number of the [release] whose binary runs it. |
//! | `staged.json` | The release that its owner lets the node switch to. |
//! | `token` | The token of that name, which has every right of a token. |
//! | `tokens.json` | The names, rights and digests of other tokens. |
//! | `audit.log` | Who did what through the API. |
//! | `audit.head`, `data/audit.head` | The node's signed word on which of that log's lines is the last. |
//! | `waiting/` | The changes that wait for a second person. |
//! | `admin.sock`, `api.sock` | The API's Unix sockets, for the owner and for tokens, while the node runs. |
//! | `endpoint` | The address that the API's port last listened on, if it has one. |
//! | `api.crt`, `api.key` | The certificate that the node has made for that port, and its key. |
//! | `data/archive/` | The schedule, past rosters and their results. |
//! | `data/<fingerprint>/` | The log and the engine of the roster in service, or the founding of a successor. |
//! | `data/<fingerprint>/spool/` | The packets that filers brought, until they count. |
//! | `data/test-run/` | The scratch folder of the next release's test run. |

pub mod config;
mod error;
pub mod files;
mod keys;
mod network;
mod policy;
mod recovery;
pub mod release;
pub mod secrets;
mod settings;

pub use config::Config;
pub use error::Error;
pub use keys::{read_key, write_key};
pub use network::{NetworkConfig, port_of};
pub use policy::Policy;
pub use recovery::{RecoveryKey, RecoveryKeys, RecoverySecrets, advice_to_move};

use crate::secrets::{GROUP, GROUP_WRITE, read_secret};
use std::{
    fs,
    net::SocketAddr,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};
use tidewater_api::Epoch;
use tidewater_base::{Card, Digest, Roster, Secrets};

const HISTORY: &str = "history.json";

/// A bank's folder.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    fetched: Fetched,
}

/// The keys that `key_command` printed, once it has been run.
#[derive(Clone, Default)]
struct Fetched(Arc<Mutex<Option<Vec<Secrets>>>>);

impl std::fmt::Debug for Fetched {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}

impl Folder {
    /// Names an existing folder. Its files are read when they are needed.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), fetched: Fetched::default() }
    }

    /// Makes a new bank's folder, with a fresh key, card and token. It still lacks a roster.
    ///
    /// `address` is the `host:port` that peers dial.
    pub fn create(
        path: impl Into<PathBuf>,
        name: &str,
        address: &str,
        config: &Config,
    ) -> Result<Self, Error> {
        let folder = Self::at(path);
        // The card is written last, so a key that lies beside these very settings was never on one.
        let is_half_made = folder.config().is_ok_and(|own| own == *config)
            && !files::exists(&folder.roster_path())?
            && !files::exists(&folder.data_path())?;
        if files::exists(&folder.keys_path())? && !is_half_made
            || files::exists(&folder.card_path())?
        {
            return Err(Error::file(&folder.path, "it already holds a bank; name a new folder"));
        }
        config.check().map_err(|cause| Error::file(folder.config_path(), cause))?;
        private_folder(&folder.path)?;
        folder.set_config(config)?;
        files::write_text(&folder.token_path(), &(tidewater_api::new_token() + "\n"))?;
        folder.new_key(name, address)?;
        Ok(folder)
    }

    /// Makes a folder whose one key is only in this process's memory.
    pub fn borrowing(path: &Path, key: Secrets, config: &Config) -> Result<Self, Error> {
        let folder =
            Self { path: path.into(), fetched: Fetched(Mutex::new(Some(vec![key])).into()) };
        private_folder(&folder.keys_path())?;
        folder.set_config(config).map(|()| folder)
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The card file, which the bank sends to the other members.
    pub fn card_path(&self) -> PathBuf {
        self.path.join("card.json")
    }

    /// The roster file.
    pub fn roster_path(&self) -> PathBuf {
        self.path.join("roster.json")
    }

    /// The file that names the staged release.
    pub fn staged_path(&self) -> PathBuf {
        self.path.join("staged.json")
    }

    /// The token file.
    pub fn token_path(&self) -> PathBuf {
        self.path.join("token")
    }

    /// The Unix socket on which the node's own user is the owner, with no token.
    pub fn admin_socket_path(&self) -> PathBuf {
        self.path.join("admin.sock")
    }

    /// The Unix socket for tokens.
    pub fn socket_path(&self) -> PathBuf {
        self.path.join("api.sock")
    }

    /// The data folder. A node that loses it catches up from its peers.
    pub fn data_path(&self) -> PathBuf {
        self.path.join("data")
    }

    /// The card of the newest key.
    pub fn card(&self) -> Result<Card, Error> {
        files::read_card(&self.card_path())
    }

    /// The roster in service.
    pub fn roster(&self) -> Result<Roster, Error> {
        if !files::exists(&self.roster_path())? {
            return Err(Error::file(&self.path, "it has no roster.json; make one from the cards"));
        }
        files::read_roster(&self.roster_path())
    }

    /// The rosters that the node knew of when it last ran, oldest first. Nothing here checks them.
    pub fn history(&self) -> Result<Vec<Epoch>, Error> {
        let path = self.path.join(HISTORY);
        if !files::exists(&path)? {
            return Ok(Vec::new());
        }
        serde_json::from_str(&files::read_text(&path)?).map_err(|cause| Error::file(path, cause))
    }

    /// Saves the rosters that the node knows of.
    pub fn set_history(&self, epochs: &[Epoch]) -> Result<(), Error> {
        if self.history().is_ok_and(|saved| saved == epochs) {
            return Ok(());
        }
        files::write_json(&self.path.join(HISTORY), &epochs)
    }

    /// Installs the first roster. Later ones come through a handover.
    pub fn set_roster(&self, roster: &Roster) -> Result<(), Error> {
        files::write_roster(&self.roster_path(), roster)
    }

    /// Takes from the folder's group the right to read its secrets, and to change anything in it.
    pub fn exclude_group(&self) {
        for secret in [self.keys_path(), self.data_path()] {
            secrets::withdraw(&secret, GROUP);
        }
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let own = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
        for path in own.map(|entry| entry.path()).chain([self.path.clone()]) {
            secrets::withdraw(&path, GROUP_WRITE);
        }
    }

    /// The secret in the file `token`.
    pub fn token(&self) -> Result<String, Error> {
        let missing = "it is missing, or has fewer than 32 characters";
        self.token_if_any()?.ok_or_else(|| Error::file(self.token_path(), missing))
    }

    /// The same, unless the file has been removed or emptied.
    pub fn token_if_any(&self) -> Result<Option<String>, Error> {
        if !files::exists(&self.token_path())? {
            return Ok(None);
        }
        let token = read_secret(&self.token_path())?.trim().to_owned();
        Ok(Some(token).filter(|token| token.len() >= tidewater_api::MIN_TOKEN))
    }

    /// Where a client on this host reaches the API's port.
    pub fn endpoint(&self) -> Result<SocketAddr, Error> {
        let no_port = || Error::file(self.config_path(), "it sets no `api`, so there is no port");
        let mut address = self.config()?.api.ok_or_else(no_port)?;
        if address.port() == 0 {
            let path = self.endpoint_path();
            let text = fs::read_to_string(&path).unwrap_or_default();
            address = text.trim().parse().map_err(|_| Error::file(path, "start the node first"))?;
        }
        if address.ip().is_unspecified() {
            address.set_ip(match address {
                SocketAddr::V4(_) => std::net::Ipv4Addr::LOCALHOST.into(),
                SocketAddr::V6(_) => std::net::Ipv6Addr::LOCALHOST.into(),
            });
        }
        Ok(address)
    }

    /// The store of what outlives a roster.
    pub fn archive_path(&self) -> PathBuf {
        self.data_path().join("archive")
    }

    /// The store of the kept nights' shares, which backups leave out.
    pub fn kept_path(&self) -> PathBuf {
        self.data_path().join("kept")
    }

    /// The store of one roster's log and engine.
    pub fn store_path(&self, roster: Digest) -> PathBuf {
        self.data_path().join(roster.to_string())
    }

    /// Notes where the API listens.
    pub fn set_endpoint(&self, address: SocketAddr) -> Result<(), Error> {
        files::write_text(&self.endpoint_path(), &format!("{address}\n"))
    }

    /// The file of the settings.
    pub fn config_path(&self) -> PathBuf {
        self.path.join("node.toml")
    }

    fn endpoint_path(&self) -> PathBuf {
        self.path.join("endpoint")
    }

    /// The folder of the bank's keys.
    pub fn keys_path(&self) -> PathBuf {
        self.path.join("keys")
    }
}

/// Makes a folder, and any missing parents, for its owner alone.
pub fn private_folder(path: &Path) -> Result<(), Error> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.map_err(|cause| Error::io(path, cause))
}
