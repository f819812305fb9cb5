//! Lists the flows that a bank's firewalls must pass, from its folder alone.

use crate::context::Context;
use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_base::Card;
use tidewater_net::NO_ADDRESS;
use tidewater_node::Config;

#[derive(Serialize)]
struct Flow {
    /// `node`, `gateway`, `proxy`, or who it is that calls.
    from: String,
    /// A `host:port`.
    to: String,
    protocol: &'static str,
    /// Whether nights need it. The others serve only where a needed flow fails, at this bank or another.
    needed: bool,
    purpose: String,
}

/// Prints the flows as CSV. Before the bank has joined a roster, they have no other members.
pub fn run(context: &Context) -> Result<()> {
    let folder = context.folder();
    let (config, own) = (folder.config()?, folder.card()?);
    let roster = folder.roster_path().try_exists()?.then(|| folder.roster()).transpose()?;
    if roster.is_none() {
        eprintln!(
            "warning: this bank has joined no roster yet, so the flows to other members are missing"
        );
    }
    let others =
        roster.iter().flat_map(|roster| roster.cards()).filter(|card| card.name != own.name);
    let flows = flows(&config, &own, &Vec::from_iter(others));
    let mut table = csv::Writer::from_writer(Vec::new());
    flows.iter().try_for_each(|flow| table.serialize(flow))?;
    let text = String::from_utf8(table.into_inner()?)?;
    context.print(&json!({ "flows": flows }), text.trim_end())
}

fn flows(config: &Config, own: &Card, others: &[&Card]) -> Vec<Flow> {
    let mut flows = Vec::new();
    let mut add = |from: &str, to: &str, protocol, needed, purpose: &str| {
        flows.push(Flow {
            from: from.into(),
            to: to.into(),
            protocol,
            needed,
            purpose: purpose.into(),
        });
    };
    let has_gateway = !config.gateways.is_empty();
    let has_udp = config.network.udp || has_gateway;
    // A member with no address may have no UDP. It calls this bank's door, or else meets the node at another's.
    let has_door = has_gateway || config.network.door().is_some();
    let needs_tunnels = !has_udp || others.iter().any(|card| card.address == NO_ADDRESS);
    let needs_others_doors = !has_udp || needs_tunnels && !has_door;
    let dialler = if config.network.proxy().is_some() { "proxy" } else { "node" };
    if let Some(proxy) = config.network.proxy() {
        add(
            "node",
            proxy,
            "tcp",
            has_gateway || needs_others_doors,
            "CONNECT, for all TCP that the node dials",
        );
    }
    for gateway in &config.gateways {
        add(dialler, gateway, "tcp", true, "the node's tunnels to its gateway");
    }
    if own.address != NO_ADDRESS {
        let host = if has_gateway { "gateway" } else { "node" };
        if has_udp {
            add("members", &own.address, "udp", true, &format!("links, which end at the {host}"));
        }
        if has_door {
            add(
                "members",
                &own.address,
                "tcp",
                needs_tunnels,
                &format!("tunnels to the {host}'s door"),
            );
        }
    }
    for card in others {
        let address = config.addresses.get(&card.name).unwrap_or(&card.address);
        if address == NO_ADDRESS {
            continue;
        }
        if has_udp {
            let from = if has_gateway { "gateway" } else { "node" };
            add(from, address, "udp", true, &format!("the link to {}", card.name));
        }
        add(
            dialler,
            address,
            "tcp",
            needs_others_doors,
            &format!("tunnels to the door of {}", card.name),
        );
    }
    if let Some(filers) = &config.filers {
        let address = filers.public_address().unwrap_or_default();
        let (socket, purpose) = match filers.listen {
            Some(listen) => (listen.to_string(), "the listener for filers, readers and publishers"),
            None => ("gateway".into(), "filers, readers and publishers, at the gateway's --filers"),
        };
        add("filers", &address, "tcp", true, purpose);
        for balancer in &filers.balancers {
            let purpose = "a load balancer's connections to the listener";
            add(&balancer.to_string(), &socket, "tcp", true, purpose);
        }
    }
    if let Some(api) = config.api.filter(|api| !api.ip().is_loopback()) {
        add("staff", &api.to_string(), "tcp", true, "the API, for this bank's own systems only");
    }
    flows
}
