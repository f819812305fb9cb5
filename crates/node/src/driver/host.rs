//! What a node's rosters share: its settings, its release and its one UDP port.

use crate::{Config, Error, Folder, hooks::Hooks};
use std::{sync::Arc, thread, time::Duration};
use tidewater_base::{Card, Digest, Identity, Party, Release, Roster};
use tidewater_net::{Event, Membership, Network, Port, SigningKey};
use tidewater_store::{Owner, Store};

pub(crate) struct Host {
    pub config: Config,
    pub hooks: Hooks,
    pub port: Port,
    pub release: Release,
}

impl Host {
    pub fn open(
        config: Config,
        hooks: Hooks,
        release: Release,
        members: usize,
    ) -> Result<Self, Error> {
        let port = hooks.open_port(port_settings(&config, members)).map_err(Error::start)?;
        Ok(Self { port, config, hooks, release })
    }

    /// Opens the port again after a test run, whose last process may take a moment to die.
    pub fn reopen(&mut self, members: usize) -> Result<(), Error> {
        let open = || self.hooks.open_port(port_settings(&self.config, members));
        let later = |_| {
            thread::sleep(Duration::from_millis(100));
            open()
        };
        self.port = (0..100).fold(open(), |port, _| port.or_else(later)).map_err(Error::start)?;
        Ok(())
    }

    /// Opens a roster's store, which keeps the release that first opened it.
    pub fn store(&self, folder: &Folder, identity: &Identity) -> Result<Store, Error> {
        let roster = identity.roster.id();
        let owner = Owner { roster, me: identity.me, release: self.release };
        Store::open(folder.store_path(roster), owner).map_err(Error::start)
    }

    /// The address to dial for each member.
    pub fn addresses(&self, roster: &Roster) -> Vec<String> {
        addresses(&self.config, roster)
    }

    /// The same for one.
    pub fn address(&self, card: &Card) -> String {
        address(&self.config, card)
    }

    /// Links up with a roster's members, as the party that has this link key.
    pub fn join(
        &self,
        roster: &Arc<Roster>,
        me: Party,
        link_key: SigningKey,
        sink: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Network, Error> {
        let membership = membership(&self.config, self.release, roster, me, link_key);
        self.port.join(membership, sink).map_err(Error::start)
    }
}

/// The settings of a node's port, among this many members.
pub(crate) fn port_settings(config: &Config, members: usize) -> tidewater_net::Config {
    tidewater_net::Config { listen: config.listen, members, mbit_s: config.mbit_s, mtu: config.mtu }
}

pub(crate) fn addresses(config: &Config, roster: &Roster) -> Vec<String> {
    roster.cards().iter().map(|card| address(config, card)).collect()
}

fn address(config: &Config, card: &Card) -> String {
    config.addresses.get(&card.name).unwrap_or(&card.address).clone()
}

/// What the party with this link key needs to link up with a roster's members.
pub(crate) fn membership(
    config: &Config,
    release: Release,
    roster: &Arc<Roster>,
    me: Party,
    link_key: SigningKey,
) -> Membership {
    // With the release's number, or a node could follow its peers into a later one's roster.
    let rules = Digest::of("tidewater 3 link's rules", &release);
    Membership { roster: roster.clone(), me, link_key, addresses: addresses(config, roster), rules }
}
