//! Links over TCP: at doors, through proxies and relays, and behind gateways.

use crate::{
    cluster::{Cluster, Node, eventually, join, pattern, start, wan},
    mocks::{Habits, Middlebox, Rule, udp_firewall},
};
use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Party};
use tidewater_net::{
    Access, Conditions, Config, Event, Gateway, GatewayConfig, Impairment, Lane, Lockstep,
    Membership, NO_ADDRESS, NoticeBoard, Path, Port, Proxy,
};

use tokio::io::{AsyncReadExt, AsyncWriteExt};

const LOGIN: &str = "Basic YW5uYTpodXNo";

impl Cluster {
    fn socket(&self, party: Party) -> SocketAddr {
        self.addresses[party].parse().unwrap()
    }

    fn host(&self) -> String {
        self.socket(0).ip().to_string()
    }

    /// A further address on the cluster's host.
    fn spare(&self, number: u16) -> SocketAddr {
        (self.socket(0).ip(), 7800 + number).into()
    }

    fn with(&self, party: Party, access: Access) -> Node {
        start(self.member(party), Config { access, ..self.config(party) }, Conditions::default())
    }

    fn door(&self, party: Party) -> Access {
        Access { door: Some(self.socket(party)), ..Access::default() }
    }

    /// A party's gateway, whose inside port has this number.
    fn gateway(&self, party: Party, card_of: Party, inside: u16) -> Gateway {
        let cards = vec![self.identities[0].roster.cards()[card_of].clone()];
        let (listen, inside) = (self.socket(party), self.spare(inside));
        Gateway::start(GatewayConfig { cards, listen, inside, filers: None }).unwrap()
    }
}

fn outbound() -> Access {
    Access { no_udp: true, ..Access::default() }
}

fn behind(gateways: &[SocketAddr]) -> Access {
    Access { gateways: gateways.iter().map(ToString::to_string).collect(), ..Access::default() }
}

fn through(proxy: &Middlebox, login: &Arc<Mutex<&'static str>>) -> Access {
    let login = login.clone();
    let credentials = Arc::new(move || Ok(login.lock().unwrap().to_string().into()));
    let proxy = Proxy { address: proxy.address.to_string(), credentials: Some(credentials) };
    Access { proxy: Some(proxy), ..outbound() }
}

impl Node {
    fn path(&self, to: Party) -> Option<Path> {
        self.network.peers()[to].path.clone()
    }

    fn awaits(&self, to: Party, path: Path) {
        eventually(&format!("the path {path} to {to}"), || self.path(to).as_ref() == Some(&path));
    }

    /// Takes so many messages, and fails if a link breaks first.
    fn receives(&self, count: usize) {
        let mut left = count;
        while left > 0 {
            match self.event() {
                Event::Message { bytes, .. } => {
                    assert!(bytes == pattern(bytes.len()));
                    left -= 1;
                }
                Event::Up(_) => {}
                Event::Down(party) => panic!("the link to {party} broke"),
            }
        }
    }

    fn sends(&self, to: Party, count: usize) {
        (0..count).for_each(|extra| self.send(to, Lane::Bulk, pattern(500_000 + extra)));
    }

    fn forget_events(&self) {
        self.events.try_iter().for_each(drop);
    }
}

fn exchange([(a, first), (b, second)]: [(Party, &Node); 2]) {
    eventually("a link", || first.path(b).is_some() && second.path(a).is_some());
    first.sends(b, 8);
    second.sends(a, 8);
    first.receives(8);
    second.receives(8);
}

#[test]
fn with_udp_open_no_door_is_called() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    let access = |party| Access {
        no_udp: false,
        door: cluster.door(party).door,
        ..through(&proxy, &Arc::default())
    };
    let nodes = [0, 1, 2, 3].map(|party| cluster.with(party, access(party)));
    for (party, node) in nodes.iter().enumerate() {
        (0..4).filter(|other| *other != party).for_each(|other| node.awaits(other, Path::Udp));
    }
    thread::sleep(Duration::from_secs(5));
    assert_eq!(proxy.seen(), 0);
}

#[test]
fn a_node_that_udp_links_to_nobody_turns_to_tunnels_sooner() {
    for (running, wait_ms) in [(1, 1500), (2, 3000)] {
        let (cluster, mut ports) = (Cluster::new(), Lockstep::default());
        let nodes = Vec::from_iter((0..running).map(|party| {
            let impairment = Impairment::new(wan(400, 0.0));
            let port = ports.open(cluster.config(party), impairment.clone()).unwrap();
            join(&port, cluster.member(party), impairment)
        }));
        let seeks_doors = || nodes[0].network.port().access().doors.is_some();
        ports.run_for(Duration::from_millis(wait_ms - 100));
        assert!(!seeks_doors(), "with {running} running");
        ports.run_for(Duration::from_millis(700));
        assert!(seeks_doors(), "with {running} running");
    }
}

#[test]
fn a_link_moves_to_tcp_and_back_and_shows_no_twin() {
    let cluster = Cluster::new();
    // Party 1 is dialled through a firewall, and cannot itself reach party 0.
    let hidden = cluster.spare(0);
    let rule = udp_firewall(cluster.socket(1), hidden, |_| false);
    let mut membership = cluster.member(1);
    membership.addresses[0] = NO_ADDRESS.into();
    let config = Config { listen: hidden, access: cluster.door(1), ..cluster.config(1) };
    let (a, b) =
        (cluster.with(0, Access::default()), start(membership, config, Conditions::default()));
    for (passes, path) in
        [((|_| false) as Rule, Path::Tcp), (|_| true, Path::Udp), (|_| false, Path::Tcp)]
    {
        // Data is under way as the link moves.
        a.sends(1, 8);
        *rule.lock().unwrap() = passes;
        a.awaits(1, path.clone());
        b.awaits(0, path);
    }
    [&a, &b].into_iter().for_each(Node::forget_events);
    exchange([(0, &a), (1, &b)]);
    assert!(!a.network.peers()[1].sees_twin && !b.network.peers()[0].sees_twin);
}

#[test]
fn behind_a_firewall_that_passes_only_real_quic_the_link_stays_on_tcp() {
    let cluster = Cluster::new();
    let hidden = cluster.spare(0);
    udp_firewall(cluster.socket(1), hidden, |datagram| datagram[0] >= 64);
    let mut membership = cluster.member(1);
    membership.addresses[0] = NO_ADDRESS.into();
    let config = Config { listen: hidden, access: cluster.door(1), ..cluster.config(1) };
    let (a, b) =
        (cluster.with(0, Access::default()), start(membership, config, Conditions::default()));
    // The handshake passes, so the first link is over UDP.
    a.awaits(1, Path::Udp);
    a.awaits(1, Path::Tcp);
    b.awaits(0, Path::Tcp);
    thread::sleep(Duration::from_millis(100));
    [&a, &b].into_iter().for_each(Node::forget_events);
    // UDP is tried twice more in this time.
    thread::sleep(Duration::from_secs(14));
    exchange([(0, &a), (1, &b)]);
    assert_eq!(a.path(1), Some(Path::Tcp));
}

#[test]
fn a_proxy_that_ends_or_freezes_tunnels_breaks_no_link() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    let a = cluster.with(0, through(&proxy, &Arc::default()));
    let b = cluster.with(1, cluster.door(1));
    exchange([(0, &a), (1, &b)]);
    for _ in 0..3 {
        a.sends(1, 8);
        assert!(proxy.cut() > 0);
        b.receives(8);
    }
    proxy.set(Habits { frozen: true, ..Habits::default() });
    a.sends(1, 8);
    assert!(b.events.recv_timeout(Duration::from_secs(20)).is_err());
    proxy.set(Habits::default());
    b.receives(8);
    exchange([(0, &a), (1, &b)]);
}

#[test]
fn a_wrong_credential_is_named_and_a_changed_one_is_fetched() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    proxy.set(Habits { login: Some(LOGIN), ..Habits::default() });
    let login = Arc::new(Mutex::new("anna:wrong"));
    let (a, b) = (cluster.with(0, through(&proxy, &login)), cluster.with(1, cluster.door(1)));
    let error =
        || a.network.peers()[1].last_error.as_ref().map(ToString::to_string).unwrap_or_default();
    eventually("the refusal", || error().contains("answered 407"));
    assert!(
        error().contains(&proxy.address.to_string()) && !error().contains("wrong"),
        "{}",
        error()
    );
    *login.lock().unwrap() = "anna:hush";
    exchange([(0, &a), (1, &b)]);
}

#[test]
fn a_wrong_address_or_proxy_is_named() {
    let cluster = Cluster::new();
    let _other = cluster.with(2, cluster.door(2));
    let (closed, proxy) = (cluster.spare(0), Middlebox::start(&cluster.host(), None));
    let by = |address: SocketAddr| Some(Proxy { address: address.to_string(), credentials: None });
    let others = cluster.socket(2);
    for (address, proxy, cause) in [
        (closed, None, format!("TCP to {closed} failed")),
        (others, None, format!("the door at {others} is not bank-001's")),
        (
            closed,
            by(proxy.address),
            format!("the proxy {} answered 503 for {closed}", proxy.address),
        ),
        (others, by(closed), format!("the proxy is out of reach: TCP to {closed} failed")),
        (closed, by(others), format!("the proxy {others} gave no answer in HTTP")),
    ] {
        let mut membership = cluster.member(0);
        membership.addresses[1] = address.to_string();
        let config = Config { access: Access { proxy, ..outbound() }, ..cluster.config(0) };
        let node = start(membership, config, Conditions::default());
        let error = || node.network.peers()[1].last_error.as_ref().map(ToString::to_string);
        eventually(&cause, || error().is_some_and(|error| error.contains(&cause)));
    }
}

#[test]
fn two_members_without_doors_meet_at_a_third_and_then_at_the_next() {
    let cluster = Cluster::new();
    let [a, b] = [0, 1].map(|party| cluster.with(party, outbound()));
    let name = |party: Party| Path::Relay(cluster.callee(party).name);
    let first = cluster.with(2, cluster.door(2));
    a.awaits(1, name(2));
    exchange([(0, &a), (1, &b)]);
    let _second = cluster.with(3, cluster.door(3));
    eventually("both doors", || {
        [&a, &b].iter().all(|node| node.network.port().access().doors == Some(2))
    });
    first.close();
    a.awaits(1, name(3));
    b.awaits(0, name(3));
    a.sends(1, 2);
    let is_from_a =
        |event: &Event| matches!(event, Event::Message { from: 0, .. } | Event::Down(0));
    let next = std::iter::repeat_with(|| b.event()).find(is_from_a);
    assert!(matches!(next, Some(Event::Message { .. })), "{next:?}");
}

#[test]
fn a_relay_that_trickles_is_given_up() {
    let cluster = Cluster::new();
    let slow = Middlebox::start(&cluster.host(), Some(cluster.socket(2)));
    let node = |party| {
        let mut membership = cluster.member(party);
        membership.addresses[2] = slow.address.to_string();
        start(
            membership,
            Config { access: outbound(), ..cluster.config(party) },
            Conditions::default(),
        )
    };
    let ([a, b], _liar) = ([0, 1].map(node), cluster.with(2, cluster.door(2)));
    a.awaits(1, Path::Relay(cluster.callee(2).name));
    let _honest = cluster.with(3, cluster.door(3));
    eventually("both doors", || {
        [&a, &b].iter().all(|node| node.network.port().access().doors == Some(2))
    });
    // Often enough to keep the link alive, and far too slowly for the data.
    slow.set(Habits { stall: Duration::from_secs(5), ..Habits::default() });
    a.sends(1, 8);
    b.receives(8);
    a.awaits(1, Path::Relay(cluster.callee(3).name));
}

#[test]
fn stalling_tunnels_to_more_than_t_peers_leave_the_budget_alone() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    proxy.set(Habits { stall: Duration::from_millis(150), ..Habits::default() });
    let sender = cluster.with(0, cluster.door(0));
    let peers = [1, 2, 3].map(|party| cluster.with(party, through(&proxy, &Arc::default())));
    (1..4).for_each(|party| sender.awaits(party, Path::Tcp));
    (1..4).for_each(|party| sender.sends(party, 6));
    for peer in &peers {
        peer.receives(6);
        assert_eq!(sender.network.uplink_mbit_s(), 1000.0);
    }
}

#[test]
fn a_twin_behind_a_proxy_is_named() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    let _witness = cluster.with(0, cluster.door(0));
    let twins = [1, 1].map(|party| cluster.with(party, through(&proxy, &Arc::default())));
    eventually("the twin", || twins.iter().any(|twin| twin.network.peers()[0].sees_twin));
}

#[test]
fn nodes_behind_gateways_link_to_each_other_and_to_every_other_kind() {
    let cluster = Cluster::new();
    let _gateways = [cluster.gateway(0, 0, 0), cluster.gateway(1, 1, 1)];
    // The first gateway of party 1 is down.
    let accesses = [
        behind(&[cluster.spare(0)]),
        behind(&[cluster.spare(9), cluster.spare(1)]),
        Access::default(),
        outbound(),
    ];
    let nodes = Vec::from_iter(
        accesses.into_iter().enumerate().map(|(party, access)| cluster.with(party, access)),
    );
    for (to, path) in [(1, Path::Gateway), (2, Path::Gateway), (3, Path::Tcp)] {
        nodes[0].awaits(to, path);
        thread::sleep(Duration::from_millis(500));
        nodes.iter().for_each(Node::forget_events);
        exchange([(0, &nodes[0]), (to, &nodes[to])]);
    }
    // Neither of these has a door, so they meet at a gateway.
    eventually("a relay", || matches!(nodes[2].path(3), Some(Path::Relay(_))));
    assert_eq!(nodes[1].network.port().access().gateway_error(), None);
}

#[test]
fn a_gateway_that_is_wrong_is_named_and_one_that_restarts_is_used_again() {
    let cluster = Cluster::new();
    let (a, b) = (cluster.with(0, behind(&[cluster.spare(0)])), cluster.with(1, Access::default()));
    let says = |node: &Node, text: &str| {
        eventually(text, || {
            node.network.port().access().gateway_error().is_some_and(|error| error.contains(text))
        });
    };
    says(&a, &format!("TCP to {} failed", cluster.spare(0)));
    let other = cluster.gateway(0, 2, 0);
    says(&a, "has another bank's card");
    says(&cluster.with(2, behind(&[cluster.socket(0)])), "not a gateway's --inside address");
    drop(other);
    let gateway = cluster.gateway(0, 0, 0);
    exchange([(0, &a), (1, &b)]);
    drop(gateway);
    let _gateway = cluster.gateway(0, 0, 0);
    exchange([(0, &a), (1, &b)]);
}

/// Without the stamps, the delay that the legs add shows on every link at once, as a full uplink's would.
#[test]
fn a_slow_way_to_the_gateway_does_not_cut_the_budget() {
    let cluster = Cluster::new();
    let _gateway = cluster.gateway(0, 0, 0);
    let way = Middlebox::start(&cluster.host(), Some(cluster.spare(0)));
    let config = Config { access: behind(&[way.address]), ..cluster.config(0) };
    let sender = start(cluster.member(0), config, wan(20, 0.0));
    let peers = [1, 2, 3].map(|party| cluster.start(party, wan(20, 0.0)));
    (1..4).for_each(|party| sender.awaits(party, Path::Gateway));
    thread::sleep(Duration::from_secs(1));
    way.set(Habits { stall: Duration::from_millis(20), ..Habits::default() });
    (1..4).for_each(|party| sender.sends(party, 10));
    peers.iter().for_each(|peer| peer.receives(10));
    assert_eq!(sender.network.uplink_mbit_s(), 1000.0);
}

#[test]
fn a_narrow_uplink_is_still_learnt_behind_a_gateway() {
    let cluster = Cluster::new();
    let _gateway = cluster.gateway(0, 0, 0);
    let config = Config { access: behind(&[cluster.spare(0)]), ..cluster.config(0) };
    let sender = start(cluster.member(0), config, Conditions { mbit_s: Some(20), ..wan(20, 0.0) });
    let peers = [1, 2, 3].map(|party| cluster.start(party, wan(20, 0.0)));
    (1..4).for_each(|party| sender.awaits(party, Path::Gateway));
    (1..4).for_each(|party| sender.sends(party, 6));
    peers.iter().for_each(|peer| peer.receives(6));
    assert!(sender.network.uplink_mbit_s() < 100.0);
}

#[test]
fn a_node_that_serves_no_roster_gets_a_notice_at_a_door_and_through_gateways() {
    let cluster = Cluster::new();
    let _gateways = [cluster.gateway(0, 0, 0), cluster.gateway(2, 2, 2)];
    let open = |party: Party, access| {
        let own = &cluster.identities[party];
        let port = Port::open(Config { access, ..cluster.config(party) }).unwrap();
        port.post(NoticeBoard {
            address: tidewater_net::NO_ADDRESS.into(),
            link_key: own.secrets.link_key(),
            readers: own.roster.cards().iter().map(|card| card.link_key).collect(),
            notice: Box::new(|_| pattern(900_000)),
        });
        port
    };
    // They are retired, so they dial nobody.
    let _givers =
        [(1, Access { no_udp: true, ..cluster.door(1) }), (2, behind(&[cluster.spare(2)]))].map(
            |(party, access)| {
                let membership =
                    Membership { rules: Digest([party as u8; 32]), ..cluster.member(party) };
                let network = open(party, access).join(membership, drop).unwrap();
                network.retire();
                network
            },
        );
    let askers = [open(0, behind(&[cluster.spare(0)])), open(3, outbound())];
    for (asker, giver) in askers.iter().flat_map(|asker| [(asker, 1), (asker, 2)]) {
        let ((reply, notices), began) = (mpsc::channel(), Instant::now());
        let notice = loop {
            let reply = reply.clone();
            asker.ask(cluster.callee(giver), Digest([7; 32]), move |notice, _| {
                drop(reply.send(notice))
            });
            match notices.recv_timeout(Duration::from_secs(1)) {
                Ok(notice) => break notice,
                Err(_) => {
                    assert!(began.elapsed() < crate::cluster::PATIENCE, "no notice from {giver}")
                }
            }
        };
        assert!(notice == pattern(900_000));
    }
}

#[test]
fn a_gateway_brings_filers_to_a_node_with_no_port_and_loses_none_of_its_last_words() {
    const LEN: usize = 3_000_000;
    let cluster = Cluster::new();
    let (inside, filers) = (cluster.spare(0), cluster.spare(1));
    let cards = vec![cluster.identities[0].roster.cards()[0].clone()];
    let config = GatewayConfig { cards, listen: cluster.socket(0), inside, filers: Some(filers) };
    let _gateway = Gateway::start(config).unwrap();
    let (visitors, mut visits) = tokio::sync::mpsc::channel(1);
    let _node = cluster.with(0, Access { visitors: Some(visitors), ..behind(&[inside]) });

    // A listener that echoes a request after its caller's address, and closes at once.
    let listener = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
    listener.spawn(async move {
        while let Some((mut connection, from)) = visits.recv().await {
            tokio::spawn(async move {
                let mut request = vec![0; LEN];
                connection.read_exact(&mut request).await?;
                connection.write_all(&[from.to_string().into_bytes(), request].concat()).await
            });
        }
    });
    // More at once than the node has parked.
    thread::scope(|scope| {
        for _ in 0..20 {
            scope.spawn(|| {
                let (mut filer, mut answer) = (TcpStream::connect(filers).unwrap(), Vec::new());
                filer.write_all(&pattern(LEN)).unwrap();
                filer.read_to_end(&mut answer).unwrap();
                let own = filer.local_addr().unwrap().to_string();
                assert!(answer == [own.as_bytes(), &pattern(LEN)].concat());
            });
        }
    });
}

impl Cluster {
    /// A party's spare gateway, which has this outer port and the next as its inside one. No card leads there.
    fn spare_gateway(&self, party: Party, port: u16) -> Gateway {
        let cards = vec![self.identities[0].roster.cards()[party].clone()];
        let (listen, inside) = (self.spare(port), self.spare(port + 1));
        Gateway::start(GatewayConfig { cards, listen, inside, filers: None }).unwrap()
    }
}

#[test]
fn links_return_after_each_first_gateway_has_been_restarted_beside_its_spare() {
    let cluster = Cluster::new();
    let _spares = [cluster.spare_gateway(0, 10), cluster.spare_gateway(1, 12)];
    let firsts = [cluster.gateway(0, 0, 0), cluster.gateway(1, 1, 1)];
    let [a, b] = [(0, 11), (1, 13)].map(|(party, spare)| {
        cluster.with(party, behind(&[cluster.spare(party as u16), cluster.spare(spare)]))
    });
    exchange([(0, &a), (1, &b)]);
    drop(firsts);
    eventually("the link's end", || a.path(1).is_none() && b.path(0).is_none());
    let _firsts = [cluster.gateway(0, 0, 0), cluster.gateway(1, 1, 1)];
    [&a, &b].into_iter().for_each(Node::forget_events);
    exchange([(0, &a), (1, &b)]);
}

#[test]
fn a_gateway_that_is_listed_second_admits_members_and_answers_their_calls() {
    let cluster = Cluster::new();
    let _gateways = [cluster.spare_gateway(0, 10), cluster.gateway(0, 0, 0)];
    // It cannot call anybody, so each link must come through the gateway that its card names.
    let mut membership = cluster.member(0);
    membership.addresses[1..].fill(NO_ADDRESS.into());
    let access = behind(&[cluster.spare(11), cluster.spare(0)]);
    let a = start(membership, Config { access, ..cluster.config(0) }, Conditions::default());
    let _others = [cluster.with(1, Access::default()), cluster.with(2, outbound())];
    a.awaits(1, Path::Gateway);
    a.awaits(2, Path::Tcp);
}

#[test]
fn a_node_dials_through_its_spare_if_its_first_gateway_reaches_no_member() {
    let cluster = Cluster::new();
    // A socket of IPv6 alone can send nothing to the members.
    let cards = vec![cluster.identities[0].roster.cards()[0].clone()];
    let listen = SocketAddr::from((std::net::Ipv6Addr::LOCALHOST, tidewater_ports::free_ports(1)));
    let cut_off = GatewayConfig { cards, listen, inside: cluster.spare(0), filers: None };
    let _gateways = [Gateway::start(cut_off).unwrap(), cluster.spare_gateway(0, 10)];
    let a = cluster.with(0, behind(&[cluster.spare(0), cluster.spare(11)]));
    let b = cluster.with(1, Access::default());
    exchange([(0, &a), (1, &b)]);
}

#[test]
fn an_address_that_the_proxy_forbids_with_407_ends_no_other_link_and_is_reached_by_a_relay() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    let forbidden = Some(cluster.socket(2));
    proxy.set(Habits { login: Some(LOGIN), forbidden, ..Habits::default() });
    let doors = [1, 2].map(|party| cluster.with(party, cluster.door(party)));
    let a = cluster.with(0, through(&proxy, &Arc::new(Mutex::new("anna:hush"))));
    a.awaits(1, Path::Tcp);
    a.awaits(2, Path::Relay(cluster.callee(1).name));
    let blame = || a.network.peers()[2].door_error.clone().unwrap_or_default();
    eventually("the address to be blamed", || blame().contains("CONNECT to that address"));
    assert!(proxy.cut() > 0);
    [&a, &doors[0]].into_iter().for_each(Node::forget_events);
    exchange([(0, &a), (1, &doors[0])]);
}

#[test]
fn a_new_password_is_fetched_from_a_proxy_that_answers_401() {
    let cluster = Cluster::new();
    let proxy = Middlebox::start(&cluster.host(), None);
    proxy.set(Habits { login: Some(LOGIN), says_401: true, ..Habits::default() });
    let login = Arc::new(Mutex::new("anna:wrong"));
    let (a, b) = (cluster.with(0, through(&proxy, &login)), cluster.with(1, cluster.door(1)));
    let error = || a.network.peers()[1].door_error.clone().unwrap_or_default();
    eventually("the refusal", || error().contains("answered 401"));
    *login.lock().unwrap() = "anna:hush";
    exchange([(0, &a), (1, &b)]);
}

#[test]
fn a_tunnel_opens_on_a_path_with_round_trips_of_seven_seconds() {
    let cluster = Cluster::new();
    let slow = Middlebox::start(&cluster.host(), Some(cluster.socket(1)));
    slow.set(Habits { delay: Duration::from_millis(3500), ..Habits::default() });
    let mut membership = cluster.member(0);
    membership.addresses[1] = slow.address.to_string();
    let _door = cluster.with(1, cluster.door(1));
    let config = Config { access: outbound(), ..cluster.config(0) };
    let node = start(membership, config, Conditions::default());
    eventually("a parked tunnel", || node.network.port().access().doors == Some(1));
}

#[test]
fn a_filer_that_reads_slowly_gets_the_whole_answer_through_a_gateway() {
    let cluster = Cluster::new();
    let (inside, filers) = (cluster.spare(0), cluster.spare(1));
    let cards = vec![cluster.identities[0].roster.cards()[0].clone()];
    let config = GatewayConfig { cards, listen: cluster.socket(0), inside, filers: Some(filers) };
    let _gateway = Gateway::start(config).unwrap();
    let (visitors, mut visits) = tokio::sync::mpsc::channel(1);
    let _node = cluster.with(0, Access { visitors: Some(visitors), ..behind(&[inside]) });
    let mut filer = TcpStream::connect(filers).unwrap();
    let (mut connection, _) = visits.blocking_recv().unwrap();
    // The answer fills every buffer on the way, and the listener is then done.
    let listener = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let len = listener.block_on(async move {
        let (mut len, patience) = (0, Duration::from_secs(1));
        while let Ok(written) = tokio::time::timeout(patience, connection.write(&[7; 4096])).await {
            len += written.unwrap();
        }
        len
    });
    // What the filer says meanwhile draws a reset from a node that has not waited.
    let mut answer = Vec::new();
    while answer.len() < len && filer.write_all(b" ").is_ok() {
        thread::sleep(Duration::from_millis(250));
        drop((&filer).take(len as u64 / 100).read_to_end(&mut answer));
    }
    drop(filer.read_to_end(&mut answer));
    assert_eq!(answer.len(), len);
}

#[test]
fn a_members_name_is_followed_to_loopback_only_if_the_settings_or_the_own_address_allow_it() {
    let cluster = Cluster::at("127.0.0.1", 4);
    const NOWHERE: &str = "no address at all";
    let name = format!("localhost:{}", cluster.socket(1).port());
    // It dials nobody, so any link is the other end's doing.
    let mut membership = cluster.member(1);
    membership.addresses[0] = NO_ADDRESS.into();
    let config = Config { access: cluster.door(1), ..cluster.config(1) };
    let _callee = start(membership, config, Conditions::default());
    // The two further members have these addresses.
    let dialling = |own: &str, trusted: &[String], others: [&str; 2]| {
        let mut membership = cluster.member(0);
        (membership.addresses[0], membership.addresses[1]) = (own.into(), name.clone());
        membership.addresses.splice(2.., others.map(String::from));
        let access = Access { trusted: trusted.into(), ..Access::default() };
        start(membership, Config { access, ..cluster.config(0) }, Conditions::default())
    };
    let node = dialling(NO_ADDRESS, &[], [NOWHERE; 2]);
    eventually("a refusal on both paths", || {
        let peer = node.network.peers().remove(1);
        assert_eq!(peer.path, None);
        let causes = [peer.last_error.map(|error| error.to_string()), peer.door_error];
        causes.iter().all(|cause| cause.as_ref().is_some_and(|it| it.contains("[addresses]")))
    });
    node.close();
    let listed = [name.clone()];
    for (own, trusted, others) in [
        (NO_ADDRESS, &listed[..], [NOWHERE; 2]),
        (&cluster.addresses[0], &[], [NOWHERE; 2]),
        (NO_ADDRESS, &[], [&cluster.addresses[2], NOWHERE]),
        (NO_ADDRESS, &[], [NO_ADDRESS; 2]),
    ] {
        let node = dialling(own, trusted, others);
        node.awaits(1, Path::Udp);
        node.close();
    }
}

#[test]
fn a_relay_that_is_far_slower_than_a_tunnel_that_keeps_up_is_given_up() {
    let cluster = Cluster::new();
    let [a, _b] = [0, 1].map(|party| cluster.with(party, outbound()));
    // It relays at 125 kB/s, which is well above the floor for any relay.
    let narrow = Config { access: cluster.door(2), mbit_s: 4, ..cluster.config(2) };
    let slow = start(cluster.member(2), narrow, Conditions::default());
    a.awaits(1, Path::Relay(cluster.callee(2).name));
    let fast = cluster.with(3, cluster.door(3));
    a.awaits(3, Path::Tcp);
    eventually("both doors", || a.network.port().access().doors == Some(2));
    for (party, node) in [(2, &slow), (3, &fast)] {
        a.sends(party, 20);
        node.receives(20);
    }
    a.sends(1, 20);
    a.awaits(1, Path::Relay(cluster.callee(3).name));
}
