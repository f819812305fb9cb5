//! The proxy through which filers, readers and publishers reach members' listeners.
//!
//! The proxy only joins the connection, with `CONNECT`. TLS runs inside, from end to end.

use crate::logins::Logins;
use ipnet::IpNet;
use std::{net::IpAddr, sync::Arc};
use ureq::{ProxyProtocol, http::Uri};

/// A proxy, and the listeners that are reached without it. The default is no proxy.
#[derive(Clone, Default)]
pub struct Proxy {
    server: Option<ureq::Proxy>,
    /// The entries of `NO_PROXY`, if the environment named the proxy.
    exceptions: Option<Vec<String>>,
    /// What it has answered, for all listeners together.
    pub(crate) logins: Arc<Logins>,
}

impl Proxy {
    /// The proxy at this URL, for every listener. `none` stands for no proxy.
    pub fn at(url: &str) -> Result<Self, String> {
        let server = (url != "none").then(|| parse(url, "--proxy")).transpose()?;
        Ok(Self { server, ..Self::default() })
    }

    /// The proxy that `HTTPS_PROXY` names, for the `https` listeners that `NO_PROXY` does not list.
    /// `variable` looks one up. As in curl, a name in lower case comes first.
    pub fn from_environment(variable: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let first_set = |names: [&'static str; 2]| {
            names.into_iter().find_map(|name| Some((name, variable(name).filter(is_set)?)))
        };
        let named = first_set(["https_proxy", "HTTPS_PROXY"]);
        let server = named.map(|(name, url)| parse(&url, name)).transpose()?;
        let (_, list) = first_set(["no_proxy", "NO_PROXY"]).unwrap_or_default();
        let entries = list.split([',', ' ']).filter(|entry| !entry.is_empty());
        let exceptions = Some(entries.map(str::to_ascii_lowercase).collect());
        Ok(Self { server, exceptions, ..Self::default() })
    }

    /// The proxy to use for this listener, if any.
    pub(crate) fn for_listener(&self, url: &Uri) -> Option<ureq::Proxy> {
        let is_direct = self.exceptions.as_ref().is_some_and(|exceptions| {
            url.scheme_str() != Some("https") || exceptions.iter().any(|entry| covers(entry, url))
        });
        self.server.clone().filter(|_| !is_direct)
    }
}

/// A proxy's name in errors, which leaves out its credentials.
pub(crate) fn name(proxy: &ureq::Proxy) -> String {
    format!("{}:{}", proxy.host(), proxy.port())
}

fn is_set(value: &impl AsRef<str>) -> bool {
    !value.as_ref().trim().is_empty()
}

/// The error names the `source` and not the URL, which may hold a password.
fn parse(url: &str, source: &str) -> Result<ureq::Proxy, String> {
    let server = ureq::Proxy::new(url.trim())
        .ok()
        .filter(|server| is_well_formed(server) && !url.contains('#'))
        .ok_or_else(|| {
            format!(
                "{source} must be an address like http://proxy.example:3128 or \
             http://user:password@proxy.example:3128, with special characters written as %2F and \
             the like. SOCKS is not supported"
            )
        })?;
    // Otherwise a plain request would be handed to the proxy to forward, and not go through a tunnel.
    let mut tunnel = ureq::Proxy::builder(server.protocol()).force_tunnel(true);
    tunnel = tunnel.host(server.host()).port(server.port());
    tunnel = server.username().into_iter().fold(tunnel, |tunnel, user| tunnel.username(user));
    tunnel = server.password().into_iter().fold(tunnel, |tunnel, word| tunnel.password(word));
    tunnel.build().map_err(|_| format!("{source} is no proxy's address"))
}

/// A `/`, `?` or `#` in a password ends the URL's authority early. The user's name would then pass for
/// the host, and reach the resolver and errors.
fn is_well_formed(server: &ureq::Proxy) -> bool {
    let url = server.uri();
    let host_and_port = url.authority().and_then(|all| all.as_str().rsplit('@').next());
    matches!(server.protocol(), ProxyProtocol::Http | ProxyProtocol::Https)
        && url.path_and_query().is_none_or(|rest| rest == "/")
        && (url.port_u16().is_some() || host_and_port == url.host())
}

/// Whether an entry of `NO_PROXY` covers a listener. It is `*`, an address, a range of addresses, or a
/// domain with all names below it. An address or a domain may have a port.
fn covers(entry: &str, url: &Uri) -> bool {
    let host = url.host().unwrap_or_default().to_ascii_lowercase();
    let port = format!(":{}", url.port_u16().unwrap_or(443));
    let is_bare_address = entry.parse::<IpAddr>().is_ok();
    let entry = entry.strip_suffix(&port).filter(|_| !is_bare_address).unwrap_or(entry);
    let [host, entry] = [&host, entry].map(|name| name.trim_matches(['[', ']', '.']));
    match host.parse::<IpAddr>() {
        _ if entry == "*" => true,
        Ok(address) => {
            entry.parse() == Ok(address)
                || entry.parse::<IpNet>().is_ok_and(|range| range.contains(&address))
        }
        Err(_) => host
            .strip_suffix(entry.trim_start_matches("*."))
            .is_some_and(|below| below.is_empty() || below.ends_with('.')),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn environment(variables: &[(&str, &str)]) -> Result<Proxy, String> {
        Proxy::from_environment(|wanted| {
            variables.iter().find(|(name, _)| *name == wanted).map(|(_, value)| value.to_string())
        })
    }

    fn way(proxy: &Proxy, url: &str) -> Option<String> {
        proxy.for_listener(&url.parse().unwrap()).as_ref().map(name)
    }

    #[test]
    fn the_environment_names_a_proxy_for_https_and_the_option_for_all() {
        let both = [("HTTPS_PROXY", "upper:1"), ("https_proxy", "http://lower:2/")];
        assert_eq!(way(&environment(&both).unwrap(), "https://a.example").unwrap(), "lower:2");
        let blank = environment(&[both[0], ("https_proxy", "")]).unwrap();
        assert_eq!(way(&blank, "https://a.example").unwrap(), "upper:1");
        assert_eq!(way(&blank, "http://127.0.0.1:7402"), None);
        assert_eq!(way(&environment(&[("HTTP_PROXY", "p:1")]).unwrap(), "https://a.example"), None);
        assert_eq!(way(&Proxy::at("p:1").unwrap(), "http://127.0.0.1:7402").unwrap(), "p:1");
        assert_eq!(way(&Proxy::at("none").unwrap(), "https://a.example"), None);
    }

    #[test]
    fn no_proxy_takes_domains_addresses_and_ranges() {
        let is_direct = |list, url| {
            way(&environment(&[("HTTPS_PROXY", "p:1"), ("NO_PROXY", list)]).unwrap(), url).is_none()
        };
        let named = "https://Filers.Alder.example:7402";
        for list in ["*", "alder.example", ".ALDER.example", "*.example", "x, example:7402"] {
            assert!(is_direct(list, named), "{list}");
        }
        for list in ["", ",", ".", "der.example", "filers", "example:443", "0.0.0.0/0"] {
            assert!(!is_direct(list, named), "{list}");
        }
        assert!(is_direct("10.1.0.0/16", "https://10.1.2.3"));
        assert!(is_direct("10.1.2.3:443", "https://10.1.2.3"));
        assert!(!is_direct("10.2.0.0/16,2.3", "https://10.1.2.3"));
        assert!(is_direct("::1", "https://[::1]:1") && is_direct("[::1]:2", "https://[::1]:2"));
    }

    #[test]
    fn credentials_are_decoded_and_reach_no_error() {
        let server = Proxy::at("http://CORP%5Canna:s%2Fc%40r%25t@p:1").unwrap().server.unwrap();
        assert_eq!((server.username(), server.password()), (Some("CORP\\anna"), Some("s/c@r%t")));
        let faulty = ["anna:hunter/2@p:1", "anna:12/hunter@p:1", "anna:12#hunter@p:1", "p:hunter"];
        for url in faulty.map(|rest| format!("http://{rest}")) {
            let refusal = Proxy::at(&url).err().unwrap_or_else(|| panic!("{url} is taken"));
            assert!(refusal.starts_with("--proxy") && !refusal.contains("hunter"), "{refusal}");
        }
        let socks = environment(&[("HTTPS_PROXY", "socks5://p:1")]).err().unwrap();
        assert!(socks.starts_with("HTTPS_PROXY"), "{socks}");
    }
}
