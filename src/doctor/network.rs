//! Says how each link travels, and what keeps it from a better path.

use super::{Findings, Severity};
use tidewater_net::NO_ADDRESS;
use tidewater_node::{
    Config,
    api::{Gateway, Peer, Status},
};

impl Findings {
    fn gateways(&mut self, status: &Status) {
        if let Some(cause) = &status.gateway_error {
            return self.add(Severity::Problem, "gateway", format!("cannot be used: {cause}"));
        }
        let is_any_in_use = status.gateways.iter().any(|gateway| gateway.in_use);
        for Gateway { address, error, in_use } in &status.gateways {
            let (severity, message) = match error {
                Some(cause) => (Severity::Warning, format!("{address} cannot be used: {cause}")),
                None if *in_use => (Severity::Ok, format!("{address} carries this node's UDP")),
                None if is_any_in_use => {
                    (Severity::Ok, format!("{address} is connected, and carries no link now"))
                }
                None => (
                    Severity::Warning,
                    format!(
                        "{address} is connected, but has brought no UDP from any bank in ten seconds; unless \
                         no other bank sends any, check its outer port and its firewall"
                    ),
                ),
            };
            self.add(severity, "gateway", message);
        }
        let causes = &status.gateway_filers_errors;
        let has_another = causes.len() < status.gateways.len();
        let severity = if has_another { Severity::Warning } else { Severity::Problem };
        for cause in causes {
            self.add(severity, "filers", format!("cannot come through a gateway: {cause}"));
        }
    }

    /// Names the members that have no link, unless the node's own gateway is the cause.
    pub(super) fn outages(&mut self, status: &Status) {
        for peer in status.peers.iter().filter(|peer| !peer.up && status.gateway_error.is_none()) {
            self.add(Severity::Problem, &peer.name, describe_outage(peer));
        }
    }

    pub(super) fn network(&mut self, config: &Config, status: &Status) {
        self.gateways(status);
        let on = |path: &str| {
            let peers = status.peers.iter().filter(|peer| peer.path.as_deref() == Some(path));
            Vec::from_iter(peers.map(|peer| peer.name.as_str()))
        };
        for (path, how) in [("udp", "over UDP"), ("gateway", "through the gateway")] {
            if !on(path).is_empty() {
                self.add(Severity::Ok, "path", format!("{how} to {}", on(path).join(", ")));
            }
        }
        let has_udp = config.network.udp || !config.gateways.is_empty();
        let tunnelled =
            status.peers.iter().filter_map(|peer| Some((peer, describe_tunnel(peer, has_udp)?)));
        let tunnelled = Vec::from_iter(tunnelled);
        for (peer, message) in &tunnelled {
            self.add(Severity::Warning, &peer.name, message);
        }
        let t = status.peers.len() - status.quorum;
        if tunnelled.len() > t {
            let advice = format!(
                "{} members are reached over TCP, which is more than the {t} that a night can do without, \
                 so every night waits for them",
                tunnelled.len()
            );
            self.add(Severity::Warning, "tcp", advice);
        }
        // Behind a proxy, it is the proxy's kernel that sends over the long path.
        let sends_itself = !tunnelled.is_empty() && config.network.proxy.is_none();
        if let Some(name) =
            status.tcp_congestion_control.as_ref().filter(|name| sends_itself && *name != "bbr")
        {
            let advice = format!(
                "uses {name}, which is slow on a long path; add bbr to net.ipv4.tcp_allowed_congestion_control, \
                 or run a gateway"
            );
            self.add(Severity::Warning, "tcp", advice);
        }
        let is_relayed =
            |peer: &Peer| peer.path.as_ref().is_some_and(|path| path.starts_with("relay"));
        let awaits_relay =
            |peer: &Peer| !peer.up && (!config.network.udp || peer.address == NO_ADDRESS);
        let needs_relays = status.peers.iter().any(|peer| is_relayed(peer) || awaits_relay(peer));
        if let Some(doors) = status.doors_answering.filter(|doors| needs_relays && *doors <= t) {
            let advice = format!(
                "only {doors} answer, and {} are needed to be sure of meeting the other members that only \
                 dial out; open a door, run a gateway, or ask other members to",
                t + 1
            );
            self.add(Severity::Problem, "doors", advice);
        }
    }
}

/// Says why a link goes over TCP, if it does.
fn describe_tunnel(peer: &Peer, has_udp: bool) -> Option<String> {
    let path = peer.path.as_deref()?;
    let through = match path.strip_prefix("relay ") {
        Some(relay) => format!(" through {relay}'s door"),
        None => (path == "tcp").then(String::new)?,
    };
    let cause = match has_udp {
        false => "node.toml has `udp = false`".into(),
        true if peer.address == NO_ADDRESS => "it only dials out".into(),
        true => format!("UDP to {} does not get through", peer.address),
    };
    let rate = peer.tcp_bytes_per_s.map(|rate| format!("; it carries {:.2} MB/s", rate / 1e6));
    Some(format!("is reached over TCP{through}, since {cause}{}", rate.unwrap_or_default()))
}

/// Says why there is no link, on each path that was tried.
fn describe_outage(peer: &Peer) -> String {
    let cause = peer.last_error.as_deref().unwrap_or("it has not answered yet");
    let door = peer.door_error.as_ref().filter(|door| *door != cause);
    let door = door.map(|door| format!(". No tunnel opens either: {door}")).unwrap_or_default();
    match peer.address.as_str() {
        NO_ADDRESS => format!("no link: {cause}{door}"),
        address => format!("no link to {address}: {cause}{door}"),
    }
}
