//! What a node's rosters share: its settings, its release and its one port.

use crate::{Config, Error, Folder, hooks::Hooks};
use std::{sync::Arc, thread, time::Duration};
use tidewater_base::{Card, Digest, Identity, Party, Release, Roster};
use tidewater_net::{
    Access, Event, Member, Membership, Network, Port, Proxy, ProxyCredentials, SigningKey, Visitors,
};
use tidewater_store::{Owner, Store};

pub(crate) struct Host {
    pub config: Config,
    pub hooks: Hooks,
    pub port: Port,
    pub release: Release,
    visitors: Option<Visitors>,
}

impl Host {
    pub fn open(
        config: Config,
        hooks: Hooks,
        release: Release,
        members: usize,
        visitors: Option<Visitors>,
    ) -> Result<Self, Error> {
        check_open_files(&config, members)?;
        let port = hooks.open_port(port_settings(&config, members, visitors.clone()));
        Ok(Self { port: port.map_err(Error::start)?, config, hooks, release, visitors })
    }

    /// Opens the port again after a test run, whose last process may take a moment to die.
    pub fn reopen(&mut self, members: usize) -> Result<(), Error> {
        let open =
            || self.hooks.open_port(port_settings(&self.config, members, self.visitors.clone()));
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

    /// The node to dial for this card.
    pub fn member(&self, card: &Card) -> Member {
        member(&self.config, card)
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

/// Refuses a limit on open files under which callers could leave the store none.
fn check_open_files(config: &Config, members: usize) -> Result<(), Error> {
    /// For the store and the commands' connections.
    const OWN: usize = 320;
    let listener = config.filers.as_ref().map_or(0, |_| crate::listener::BOUNDS.connections);
    // A member may have a tunnel, a parked one at each end, and a leg to each gateway.
    let links = members * (3 + config.gateways.len());
    let (needed, most) = (OWN + listener + links, tidewater_net::most_files());
    // A door and a balancer each have their share beside that.
    if needed + 2 * tidewater_net::affordable(usize::MAX) > most {
        let advice = (2 * needed).next_power_of_two();
        return Err(Error::start(format_args!(
            "this node may open only {most} files; allow it {advice}, with `ulimit -n` or LimitNOFILE"
        )));
    }
    Ok(())
}

/// The settings of a node's port, among this many members.
pub(crate) fn port_settings(
    config: &Config,
    members: usize,
    visitors: Option<Visitors>,
) -> tidewater_net::Config {
    let network = &config.network;
    let credentials = network.proxy_credentials_command.is_some().then(|| {
        let network = network.clone();
        Arc::new(move || network.proxy_credentials()) as ProxyCredentials
    });
    let access = Access {
        no_udp: !network.udp,
        door: network.door(),
        proxy: network.proxy().map(|address| Proxy { address: address.into(), credentials }),
        gateways: config.gateways.clone(),
        trusted: config.addresses.values().cloned().collect(),
        visitors,
    };
    let Config { listen, mbit_s, mtu, .. } = *config;
    tidewater_net::Config { listen, members, mbit_s, mtu, access }
}

fn addresses(config: &Config, roster: &Roster) -> Vec<String> {
    roster.cards().iter().map(|card| member(config, card).address).collect()
}

pub(crate) fn member(config: &Config, card: &Card) -> Member {
    let address = config.addresses.get(&card.name).unwrap_or(&card.address).clone();
    Member { name: card.name.clone(), address, link_key: card.link_key }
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
