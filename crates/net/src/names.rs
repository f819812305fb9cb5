//! Looks up the members' host names.
//!
//! The roster shows a member's name, but not where its owner points it later. So a name is not followed into this
//! bank's own network. An IP address is as the banks have approved it.

use crate::{Access, NO_ADDRESS};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{SocketAddr, ToSocketAddrs},
};
use tidewater_base::dialable;

pub(crate) struct Names {
    /// The addresses that the bank's own settings give.
    trusted: BTreeSet<String>,
    /// The addresses on the bank's own cards.
    own: Mutex<BTreeSet<String>>,
    /// The newest roster's t, and where each of its addresses last led. A bank that has no address is at home in
    /// whatever network more than t of them lead to, or all of them.
    members: Mutex<(usize, BTreeMap<String, Vec<SocketAddr>>)>,
}

impl Names {
    pub fn new(access: &Access) -> Self {
        let proxy = access.proxy.iter().map(|proxy| &proxy.address);
        let trusted = access.trusted.iter().chain(&access.gateways).chain(proxy).cloned().collect();
        Self { trusted, own: Mutex::default(), members: Mutex::default() }
    }

    pub fn note_own(&self, address: &str) {
        self.own.lock().extend((address != NO_ADDRESS).then(|| address.into()));
    }

    pub fn note_members(&self, t: usize, addresses: &[String]) {
        let known = |address: &String| (address.clone(), Vec::from_iter(address.parse()));
        *self.members.lock() =
            (t, addresses.iter().filter(|it| *it != NO_ADDRESS).map(known).collect());
    }

    /// The socket addresses that may be dialled for this `host:port`. It can block for many seconds.
    pub fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        let mut found = Vec::from_iter(address.to_socket_addrs()?);
        if let Some(last) = self.members.lock().1.get_mut(address) {
            last.clone_from(&found);
        }
        if self.trusted.contains(address) || address.parse::<SocketAddr>().is_ok() {
            return Ok(found);
        }
        let own = self.own.lock().clone();
        if own.is_empty() {
            let (t, members) = &*self.members.lock();
            found.retain(|one| {
                let is_alike = |led: &&Vec<_>| !dialable([*one], || led.to_vec()).is_empty();
                is_alike(&&Vec::new())
                    || members.values().filter(is_alike).count()
                        > members.len().saturating_sub(1).min(*t)
            });
        } else {
            found = dialable(found, || {
                own.iter().flat_map(ToSocketAddrs::to_socket_addrs).flatten().collect()
            });
        }
        Some(found).filter(|left| !left.is_empty()).ok_or_else(|| {
            io::Error::other(
                "it leads into a private network; if that is meant, list it under [addresses] in node.toml",
            )
        })
    }
}
