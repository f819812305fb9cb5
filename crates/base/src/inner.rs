//! The addresses that lie inside an organisation, to which another party must not be able to send a node or a client.

use std::net::{IpAddr, SocketAddr};

/// A kind of address that the internet does not carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Inner {
    Loopback,
    LinkLocal,
    Private,
}

impl Inner {
    fn of(address: &SocketAddr) -> Option<Self> {
        let (is_link_local, is_private) = match address.ip().to_canonical() {
            ip if ip.is_loopback() || ip.is_unspecified() => return Some(Self::Loopback),
            // The last is 100.64.0.0/10, which providers and clouds use inside.
            IpAddr::V4(ip) => (ip.is_link_local(), ip.is_private() || ip.to_bits() >> 22 == 0x191),
            IpAddr::V6(ip) => (ip.is_unicast_link_local(), ip.is_unique_local()),
        };
        is_link_local.then_some(Self::LinkLocal).or(is_private.then_some(Self::Private))
    }
}

/// Those of the addresses `found` for another party's name that may be dialled.
///
/// An inner one may be dialled only if the caller itself is at home in such a network, as the addresses from `own`
/// show. Many hosts resolve their own name to loopback, so that counts for a private network too.
pub fn dialable(
    found: impl IntoIterator<Item = SocketAddr>,
    own: impl FnOnce() -> Vec<SocketAddr>,
) -> Vec<SocketAddr> {
    let own = std::cell::LazyCell::new(|| Vec::from_iter(own().iter().filter_map(Inner::of)));
    let is_home =
        |kind| own.contains(&kind) || kind == Inner::Private && own.contains(&Inner::Loopback);
    found.into_iter().filter(|address| Inner::of(address).is_none_or(is_home)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_dialled(ip: &str, own: &str) -> bool {
        let at = |ip: &str| vec![SocketAddr::new(ip.parse().unwrap(), 443)];
        !dialable(at(ip), || at(own)).is_empty()
    }

    #[test]
    fn an_inner_address_is_dialled_only_from_such_a_network() {
        let loopback = ["127.0.0.1", "0.0.0.0", "::1", "::ffff:127.0.0.9"];
        let private = ["10.1.2.3", "172.31.0.1", "192.168.0.1", "100.127.0.1", "fd00::1"];
        let link_local = ["169.254.7.7", "fe80::1"];
        for ip in loopback.into_iter().chain(private).chain(link_local) {
            assert!(!is_dialled(ip, "192.0.2.1") && is_dialled(ip, ip), "{ip}");
            assert_eq!(is_dialled(ip, "10.0.0.1"), private.contains(&ip), "{ip}");
            assert_eq!(is_dialled(ip, "127.0.1.1"), !link_local.contains(&ip), "{ip}");
        }
        for ip in ["192.0.2.7", "100.128.0.1", "2001:db8::1"] {
            assert!(is_dialled(ip, "192.0.2.1"), "{ip}");
        }
    }
}
