//! Where a test harness may interfere with a node.

use bytes::Bytes;
use tidewater_base::{Identity, Party, PartySet, Release};
use tidewater_net::{Port, StartError};
use tidewater_protocol::{Conduct, Engine};

type Sends = Vec<(PartySet, Bytes)>;

/// Rewrites what a log is about to send, knowing the messages that it was given for that turn.
pub type LogFilter = Box<dyn FnMut(&[(Party, Bytes)], Sends) -> Sends + Send>;
/// Makes a roster's [`LogFilter`].
pub type LogFilterFactory = Box<dyn FnMut(&Identity) -> LogFilter + Send>;
/// Wraps a roster's honest engine.
pub type ConductFactory = Box<dyn FnMut(Engine, &Identity) -> Box<dyn Conduct + Send> + Send>;

/// Faults for a test harness to inject. The default injects none.
///
/// No file, flag or request can set these, and only the feature `hooks` exports them.
#[derive(Default)]
pub struct Hooks {
    /// Delays and drops this node's packets.
    #[cfg(feature = "hooks")]
    pub impairment: Option<tidewater_net::Impairment>,
    /// Changes what its engine does.
    pub conduct: Option<ConductFactory>,
    /// Changes what its log sends.
    pub log_filter: Option<LogFilterFactory>,
    /// Makes it pass for another release.
    pub release: Option<Release>,
    /// The limits of the node's engine. Every member must be given the same.
    pub limits: tidewater_protocol::Limits,
}

impl Hooks {
    pub(crate) fn open_port(&self, settings: tidewater_net::Config) -> Result<Port, StartError> {
        #[cfg(feature = "hooks")]
        if let Some(impairment) = &self.impairment {
            return Port::open_impaired(settings, impairment.clone());
        }
        Port::open(settings)
    }
}
