//! The settings under `[network]`, for a bank whose network does not simply pass UDP.

use crate::secrets;
use serde::{Deserialize, Serialize};
use std::{
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

const CREDENTIALS: &str = "proxy_credentials_command";

/// How a node uses TCP where UDP fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// The TCP socket at which other banks may open tunnels, or `none`.
    pub door: Option<String>,
    /// The HTTP proxy for all TCP that the node dials, as `http://host:port`.
    pub proxy: Option<String>,
    /// A shell command that prints the proxy's `user:password`.
    pub proxy_credentials_command: Option<String>,
    /// Whether the node opens a UDP socket, and tries UDP first.
    pub udp: bool,
    /// The file that the command was read from. It runs in that file's folder.
    #[serde(skip)]
    pub(crate) source: PathBuf,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        let (door, proxy, proxy_credentials_command, source) = Default::default();
        Self { door, proxy, proxy_credentials_command, udp: true, source }
    }
}

/// The port, if this is a `host:port` that can be dialled.
pub fn port_of(address: &str) -> Option<u16> {
    let is_host = |host: &str| match host.parse::<IpAddr>() {
        Ok(ip) => ip.is_ipv4() && !ip.is_unspecified(),
        Err(_) if host.starts_with('[') => address.parse::<SocketAddr>().is_ok(),
        Err(_) => host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c)),
    };
    let (_, port) =
        address.rsplit_once(':').filter(|(host, _)| !host.is_empty() && is_host(host))?;
    port.parse().ok().filter(|port| *port != 0)
}

impl NetworkConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// No message quotes the proxy, as a password may have been written into it.
    pub(crate) fn check(&self, has_gateway: bool) -> Result<(), &'static str> {
        if self.door().is_none() && self.door.as_ref().is_some_and(|door| door != "none") {
            return Err(
                "[network] door must be an IP address and port, such as \"0.0.0.0:443\", or \"none\"",
            );
        }
        if self.door().is_some() && has_gateway {
            return Err(
                "the gateway is this bank's door; remove `door` from [network], or `gateways`",
            );
        }
        match &self.proxy {
            Some(url) if url.contains('@') => Err(
                "[network] proxy must hold no password; have proxy_credentials_command print user:password",
            ),
            Some(_) if self.proxy().is_none() => Err(
                "[network] proxy must be http://HOST:PORT, such as \"http://proxy.bank.example:3128\"",
            ),
            None if self.proxy_credentials_command.is_some() => {
                Err("[network] has proxy_credentials_command, but no proxy")
            }
            _ => Ok(()),
        }
    }

    /// The door's socket, if there is one.
    pub fn door(&self) -> Option<SocketAddr> {
        self.door.as_ref()?.parse().ok()
    }

    /// The proxy's `host:port`, if there is one.
    pub fn proxy(&self) -> Option<&str> {
        let address = self.proxy.as_ref()?.strip_prefix("http://")?.trim_end_matches('/');
        port_of(address).map(|_| address)
    }

    /// Runs the command for the proxy's `user:password`. No error quotes what it printed.
    pub fn proxy_credentials(&self) -> Result<Zeroizing<String>, String> {
        let command = self.trusted_command()?.ok_or(format!("there is no {CREDENTIALS}"))?;
        let printed = secrets::run(command, self.folder(), secrets::COMMAND_PATIENCE)
            .map_err(|cause| format!("{CREDENTIALS} {cause}; run it by hand to see why"))?;
        let line = str::from_utf8(&printed).unwrap_or_default().trim_end_matches(['\r', '\n']);
        match line.contains(':') && !line.contains(char::is_control) {
            true => Ok(Zeroizing::new(line.into())),
            false => Err(format!("{CREDENTIALS} must print one line, as user:password")),
        }
    }

    /// These settings for a scratch folder. The command still runs in the bank's own.
    pub fn for_scratch(&self) -> Result<Self, String> {
        let in_folder = |command: &str| {
            let folder = std::path::absolute(self.folder()).map_err(|cause| cause.to_string())?;
            let quoted = folder.to_string_lossy().replace('\'', r"'\''");
            Ok::<_, String>(format!("cd '{quoted}' || exit\n{command}"))
        };
        let proxy_credentials_command = self.trusted_command()?.map(in_folder).transpose()?;
        Ok(Self { proxy_credentials_command, source: PathBuf::new(), ..self.clone() })
    }

    fn trusted_command(&self) -> Result<Option<&str>, String> {
        let Some(command) = &self.proxy_credentials_command else { return Ok(None) };
        secrets::check_author(&self.source, CREDENTIALS).map_err(|cause| cause.to_string())?;
        Ok(Some(command))
    }

    fn folder(&self) -> &Path {
        self.source.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(".".as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Folder};

    fn with(proxy: &str, command: Option<&str>) -> NetworkConfig {
        let proxy_credentials_command = command.map(Into::into);
        NetworkConfig { proxy: Some(proxy.into()), proxy_credentials_command, ..Default::default() }
    }

    #[test]
    fn a_proxy_is_plain_http_with_a_port_and_no_password() {
        assert_eq!(with("http://proxy.example:3128/", None).proxy(), Some("proxy.example:3128"));
        for wrong in ["proxy.example:3128", "https://proxy.example:3128", "http://proxy.example"] {
            assert!(with(wrong, None).check(false).unwrap_err().contains("http://HOST:PORT"));
        }
        let refusal = with("http://anna:hush@proxy.example:3128", None).check(false).unwrap_err();
        assert!(refusal.contains("no password"));
    }

    #[test]
    fn a_line_that_is_no_toml_is_named_and_not_quoted() {
        let top = tempfile::tempdir().unwrap();
        let folder =
            Folder::create(top.path().join("a"), "alder", "a:1", &Config::default()).unwrap();
        let text = "format = 1\n[network]\nproxy = http://anna:hush@proxy.example:3128\n";
        std::fs::write(folder.config_path(), text).unwrap();
        let refusal = folder.config().unwrap_err().to_string();
        assert!(refusal.contains("line 3") && !refusal.contains("hush"), "{refusal}");
    }

    #[test]
    fn the_credentials_come_from_the_banks_folder_even_in_a_test_run() {
        let top = tempfile::tempdir().unwrap();
        let network = with("http://proxy.example:3128", Some("cat login"));
        let saved = |name: &str, network| {
            let config = Config { network, ..Config::default() };
            let folder = Folder::create(top.path().join(name), "alder", "a:1", &config).unwrap();
            folder.config().unwrap().network
        };
        let own = saved("alder's", network);
        let scratch = saved("scratch", own.for_scratch().unwrap());
        std::fs::write(top.path().join("alder's/login"), "anna:hush\n").unwrap();
        for network in [&own, &scratch] {
            assert_eq!(*network.proxy_credentials().unwrap(), "anna:hush");
        }
        std::fs::write(top.path().join("alder's/login"), "hush\n").unwrap();
        let refusal = own.proxy_credentials().unwrap_err();
        assert!(refusal.contains("user:password") && !refusal.contains("hush"), "{refusal}");
    }
}
