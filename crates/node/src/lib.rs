//! A running party and its HTTP API.
//!
//! [`run`] drives a log and an engine over the network and the store, from a bank's [`Folder`].
//! The bank's own systems reach it through the [`api`], for which [`Client`] is a blocking client.
//!
//! # In an async program
//!
//! ```
//! use tidewater_node::{Client, Folder, Node};
//! use tokio::task::spawn_blocking;
//!
//! #[tokio::main]
//! async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! #   let root = tempfile::tempdir()?;
//! #   let anywhere = "127.0.0.1:0".parse()?;
//! #   let config = tidewater_node::Config { listen: anywhere, ..Default::default() };
//! #   let held = std::net::UdpSocket::bind(anywhere)?;
//! #   let address = held.local_addr()?.to_string();
//! #   let card = |name: &str| Folder::create(root.path().join(name), name, &address, &config)?.card();
//! #   let cards = ["alder", "birch", "cedar", "elm"].into_iter().map(card).collect::<Result<_, _>>()?;
//! #   let path = root.path().join("alder");
//! #   Folder::at(&path).set_roster(&tidewater_base::Roster::new("clearing", None, cards)?)?;
//!     // A folder that `tidewater init` and `tidewater join` have made.
//!     let folder = Folder::at(path);
//!     let node = Node::start(&folder)?;
//!
//!     let client = Client::for_folder(&folder);
//!     let status = spawn_blocking(move || client.status()).await??;
//!     assert_eq!(status.bank, "alder");
//!
//!     spawn_blocking(move || node.stop()).await??;
//!     Ok(())
//! }
//! ```
//!
//! # Folders
//!
//! - `driver/`: One roster's network, log and engine. The log and the engine each have a thread and
//!   a disk.
//! - `service/`: How the rest of the node reaches those threads.
//! - `hub/`: What those threads, the schedule and the API share, and the wait for a decision.
//! - `handover/`: Changes of roster or release. Its `staging/` is the way to a later release, and its
//!   `upgrade/` converts an earlier release's folder.
//! - `standing/`, `schedule/`: The standing orders, and what approves each session from them.
//! - `books/`: Files the bank's own books, keeps a record of each, and says whether it counted.
//! - `results/`, `records/`: Reads results, keeps the bank's reports, and makes the records of its
//!   positions and orders.
//! - `control/`: The bank's policy, its second person, and what awaits its vote.
//! - `listener/`: The filers' listener.
//! - `server/`: The API's handlers.
//!
//! # Memory
//!
//! The `tidewater` command zeroes all memory that it frees. A program that embeds a node gets the
//! same by making `tidewater_memory::Allocator` its global allocator.

mod accept;
mod archive;
mod audit;
mod authorization;
mod books;
mod control;
mod driver;
mod error;
mod fates;
mod handover;
mod herald;
mod hooks;
mod hub;
mod kept_store;
mod known_readers;
mod layouts;
mod listener;
mod loaded;
mod logs;
mod mending;
mod missing;
mod node;
mod page;
mod proposals;
mod publications;
mod queries;
mod records;
mod resources;
mod results;
mod schedule;
mod scrub;
mod sealer;
mod server;
mod service;
mod spool;
mod standing;
mod status;
mod terms;
mod tls;
mod tokens;

use api::{RosterFile, filing, names};
use tidewater_client::{ciphers, socket};
use tidewater_folder::{self as folder, config, files, secrets};

pub use audit::verify_audit_log;
pub use error::{Error, Exit};
pub use handover::staging::{Probed, TestEvent, TestOrder};
pub use handover::upgrade::{probe, test_run};
#[cfg(feature = "hooks")]
pub use hooks::{ConductFactory, Hooks, LogFilter, LogFilterFactory};
pub use logs::{flush_logs, init_logs};
pub use mending::mend_stores;
pub use node::{Node, run};
pub use page::Page;
pub use resources::shared_memory;
pub use tokens::check_tokens;

// What a program needs to embed a node and talk to it.
pub use config::{Config, FilersConfig, Tls};
pub use tidewater_api as api;
pub use tidewater_client::{Client, ClientError};
pub use tidewater_folder::{Folder, NetworkConfig, Policy};
pub use tidewater_protocol::RELEASE;
