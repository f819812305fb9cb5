//! What stands between a bank's node and its peers, if the scenario gives it no UDP of its own.

use crate::scenario::Path;
use anyhow::Result;
use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::Card;
use tidewater_net::{Gateway, GatewayConfig};
use tidewater_node::Config;
use tidewater_ports::Claim;

/// The longest request that the proxy reads.
const MAX_REQUEST: u64 = 4096;
/// How long a gateway's ports may stay taken. A child that is being started holds each socket that was open then.
const RELEASE_OF_PORTS: Duration = Duration::from_secs(30);

/// A bank's gateway or proxy, if it has one. Both run in this process, so no fault of the node's strikes them.
#[derive(Default)]
pub struct Frontage {
    inside: Option<Claim>,
    gateway: Option<Gateway>,
    proxy: Option<SocketAddr>,
}

impl Frontage {
    /// Sets a node up for its path, in a consortium where some lack UDP. Every one that can then has a door.
    /// A proxy reaches only `hosts`.
    pub fn configure(&mut self, path: Path, hosts: Vec<String>, config: &mut Config) -> Result<()> {
        config.network.udp = matches!(path, Path::Udp | Path::Gateway);
        match path {
            Path::Udp | Path::Tcp => config.network.door = Some(config.listen.to_string()),
            Path::Proxy => {
                let proxy = self.proxy.map_or_else(|| start_proxy(hosts), Ok)?;
                config.network.proxy = Some(format!("http://{}", self.proxy.insert(proxy)));
            }
            Path::Gateway => {
                let inside = self.inside.take().map_or_else(|| Claim::new(1), Ok)?;
                config.gateways = vec![self.inside.insert(inside).address().to_string()];
            }
        }
        Ok(())
    }

    /// Starts the gateway for the bank's cards, in place of any that runs.
    pub fn open(&mut self, listen: SocketAddr, cards: Vec<Card>) -> Result<()> {
        let Some(inside) = self.inside.as_ref().map(Claim::address) else { return Ok(()) };
        self.gateway = None;
        let stopped = Instant::now();
        loop {
            match Gateway::start(GatewayConfig {
                cards: cards.clone(),
                listen,
                inside,
                filers: None,
            }) {
                Err(_) if stopped.elapsed() < RELEASE_OF_PORTS => {
                    thread::sleep(Duration::from_millis(20))
                }
                started => {
                    self.gateway = Some(started?);
                    return Ok(());
                }
            }
        }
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
