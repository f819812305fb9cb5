//! What stands between a bank's node and its peers, if the scenario gives it no UDP of its own.

use crate::{run::Run, scenario::Path, site::Place};
use anyhow::Result;
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
};
use tidewater_base::Card;
use tidewater_net::{Gateway, GatewayConfig};
use tidewater_node::Config;
use tidewater_ports::Claim;

/// The longest request that the proxy reads.
const MAX_REQUEST: u64 = 4096;

/// A bank's gateway, if it has one. It runs in the lab's own process, so no fault strikes it.
#[derive(Default)]
pub(super) struct Frontage {
    inside: Option<Claim>,
    gateway: Option<Gateway>,
}

impl Frontage {
    /// Sets the node up for its path. If any bank lacks UDP, every one that can has a door.
    pub fn configure(&mut self, run: &Run, place: &Place, config: &mut Config) -> Result<()> {
        let path = run.scenario.link(place.bank).path;
        config.network.udp = matches!(path, Path::Udp | Path::Gateway);
        match path {
            Path::Udp if !run.scenario.has_tunnels() => {}
            Path::Udp | Path::Tcp => config.network.door = Some(place.listen.to_string()),
            Path::Proxy => {
                let proxy = start_proxy(run.hosts.names.clone())?;
                config.network.proxy = Some(format!("http://{proxy}"));
            }
            Path::Gateway => {
                config.gateways = vec![self.inside.insert(Claim::new(1)?).address().to_string()];
            }
        }
        Ok(())
    }

    /// Starts the gateway, now that the bank has a card.
    pub fn open(&mut self, place: &Place, card: &Card) -> Result<()> {
        let Some(inside) = self.inside.as_ref().map(Claim::address) else { return Ok(()) };
        let config = GatewayConfig { cards: vec![card.clone()], listen: place.listen, inside };
        self.gateway = Some(Gateway::start(config)?);
        Ok(())
    }
}

/// Starts a CONNECT proxy on loopback, which reaches only these hosts and ends with the process.
fn start_proxy(hosts: Vec<String>) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let hosts = hosts.clone();
            thread::spawn(move || serve(client, &hosts));
        }
    });
    Ok(address)
}

fn serve(mut client: TcpStream, hosts: &[String]) -> io::Result<()> {
    let lines = BufReader::new((&client).take(MAX_REQUEST)).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let target = head.first().and_then(|line| line.strip_prefix("CONNECT ")?.split(' ').next());
    let is_ours = |target: &&str| {
        target.rsplit_once(':').is_some_and(|(host, _)| hosts.contains(&host.into()))
    };
    let Some(Ok(server)) = target.filter(is_ours).map(TcpStream::connect) else {
        return client.write_all(b"HTTP/1.1 502 Bad Gateway\r\n\r\n");
    };
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    let copy = |mut from: &TcpStream, mut to: &TcpStream| {
        drop(to.set_nodelay(true));
        drop(io::copy(&mut from, &mut to));
        drop(to.shutdown(Shutdown::Both));
    };
    thread::scope(|scope| {
        scope.spawn(|| copy(&client, &server));
        copy(&server, &client);
    });
    Ok(())
}
