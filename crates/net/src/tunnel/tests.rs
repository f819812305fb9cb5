//! What doors and gateways do for callers that speak the wire by hand.

use super::{
    dialler::{Destination, Dialler},
    directory::Directory,
    door::{Callee, Door, Owner, Side},
    gateway::{Gateway, GatewayConfig},
    inbox::Inbox,
    meeting::Station,
    pipe::{Pipes, RELAY_PATIENCE},
    stream::{self, Tunnel},
    tagging::Tags,
    wire::{self, *},
};
use crate::api::{Member, Proxy, ProxyCredentials};
use ed25519_dalek::SigningKey;
use futures_util::{SinkExt, StreamExt, stream::FuturesUnordered};
use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tidewater_base::{Identity, PublicKey};
use tokio::{
    net::{TcpListener, TcpStream, UdpSocket},
    time::{sleep, timeout},
};
use tokio_tungstenite::tungstenite::Message;

const PATIENCE: Duration = Duration::from_secs(30);
/// Keys 1 and 2 are members', and 3 is that of a bank that has left.
const FORMER: u8 = 3;
const STRANGER: u8 = 4;

fn secret(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

fn key(number: u8) -> Key {
    key_of(&secret(number))
}

fn guests() -> Guests {
    Guests { members: [key(1), key(2)].into(), former: [key(FORMER)].into(), relay_rate: 1 << 30 }
}

async fn serve(door: &Arc<Door>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(door.clone().serve(listener, Side::Outside));
    address
}

/// Alder's door, and its address.
async fn door() -> (Arc<Door>, String) {
    let door = Door::new(Owner::Node(Box::new(|_, _| {}))).unwrap();
    door.admit(["alder".into()].into(), guests());
    let address = serve(&door).await;
    (door, address)
}

async fn knock(address: &str) -> (Tunnel, Challenge) {
    let tcp = TcpStream::connect(address).await.unwrap();
    stream::tune(&tcp);
    let mut tunnel = stream::connect(tcp, address).await.unwrap();
    let challenge = stream::hear(&mut tunnel).await.unwrap();
    (tunnel, challenge)
}

async fn reply(tunnel: &mut Tunnel, hello: Hello) -> Reply {
    stream::say(tunnel, &hello).await.unwrap();
    stream::hear(tunnel).await.unwrap()
}

async fn request(
    address: &str,
    owner: Option<&str>,
    secret: &SigningKey,
    request: Request,
) -> (Tunnel, Reply) {
    let (mut tunnel, challenge) = knock(address).await;
    let reply = reply(&mut tunnel, Hello::new(secret, owner, challenge, request)).await;
    (tunnel, reply)
}

/// Member 1's tunnel and member 2's, joined at alder's door.
async fn joined(address: &str) -> [Tunnel; 2] {
    let (parked, _) = request(address, Some("alder"), &secret(2), Request::Park).await;
    let (caller, reply) = request(address, Some("alder"), &secret(1), Request::Relay(key(2))).await;
    assert_eq!(reply, Reply::Admitted);
    [caller, parked]
}

#[test]
fn the_golden_greeting_holds() {
    let hex = |bytes: Vec<u8>| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let challenge = Challenge([9; 32]);
    let hello = |owner, request| hex(encode(&Hello::new(&secret(1), owner, challenge, request)));
    let introduction = |number| Introduction { key: key(number), run: [number; 8], nonce: [7; 32] };
    let offer = Offer {
        caller: introduction(1),
        name: "birch".into(),
        key: key(2),
        relay: Some("alder".into()),
    };
    let callee = introduction(2);
    let answer =
        Answer { signature: offer.sign(Role::Callee, &callee, &secret(2)), callee: callee.clone() };
    let replies =
        [Reply::Admitted, Reply::Stranger, Reply::WrongDoor, Reply::Forbidden, Reply::Absent];
    let run = |remote: &str| Run { remote: remote.parse().unwrap(), segment: 1472, len: 3000 };
    let mut datagram = Vec::new();
    put_datagram(&mut datagram, b"abc");
    let lines = [
        ("path", PATH.into()),
        ("longest message", MAX_MESSAGE.to_string()),
        ("challenge", hex(encode(&challenge))),
        ("call", hello(Some("alder"), Request::Call)),
        ("relay", hello(Some("alder"), Request::Relay(key(2)))),
        ("park", hello(Some("alder"), Request::Park)),
        ("udp", hello(None, Request::Udp)),
        ("visits", hello(None, Request::Visits)),
        ("visitor", hex(encode(&Visitor("192.0.2.1:443".parse().unwrap())))),
        ("replies", hex(encode(&replies))),
        ("offer", hex(encode(&offer))),
        ("answer", hex(encode(&answer))),
        ("caller's signature", hex(encode(&offer.sign(Role::Caller, &callee, &secret(1))))),
        ("datagram", hex(datagram)),
        (
            "out",
            hex(encode(&Record::Out {
                run: run("192.0.2.1:443"),
                addressee: Addressee::Dialled,
                made: 300,
                left: 400,
            })),
        ),
        ("in", hex(encode(&Record::In { run: run("[2001:db8::1]:443"), arrived: 500 }))),
        ("late", hex(encode(&Record::Late { from: 300, to: 400 }))),
        ("guests", hex(encode(&Record::Guests(guests())))),
        ("addressees", hex(encode(&[Addressee::Stranger, Addressee::Dialled, Addressee::Caller]))),
        ("gateway's share", hex(encode(&Share([5; 32])))),
        (
            "node's share",
            hex(encode(&SignedShare::new(&secret(1), Share([5; 32]), Share([6; 32])))),
        ),
        ("tagged", hex(Tags::new(&[8; 32]).add(b"abc".into()))),
    ];
    let now = String::from_iter(lines.map(|(name, value)| format!("{name}: {value}\n")));
    let golden = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/door.txt");
    assert_eq!(now, std::fs::read_to_string(golden).unwrap());
}

#[tokio::test]
async fn a_door_serves_members_and_lets_a_former_one_only_call_its_owner() {
    let (_door, address) = door().await;
    for (caller, asked, expected) in [
        (1, Request::Call, Reply::Admitted),
        (1, Request::Park, Reply::Admitted),
        (1, Request::Udp, Reply::Forbidden),
        (1, Request::Visits, Reply::Forbidden),
        (1, Request::Relay(key(FORMER)), Reply::Forbidden),
        (FORMER, Request::Call, Reply::Admitted),
        (FORMER, Request::Park, Reply::Forbidden),
        (FORMER, Request::Relay(key(1)), Reply::Forbidden),
        (STRANGER, Request::Call, Reply::Stranger),
        (STRANGER, Request::Park, Reply::Stranger),
        (STRANGER, Request::Relay(key(1)), Reply::Stranger),
    ] {
        let (_, reply) = request(&address, Some("alder"), &secret(caller), asked).await;
        assert_eq!(reply, expected, "{caller} asks {asked:?}");
    }
}

#[tokio::test]
async fn a_hello_counts_only_at_its_door_for_its_challenge_and_its_request() {
    let (_door, address) = door().await;
    let (_, earlier) = knock(&address).await;
    let hello = |owner, challenge| Hello::new(&secret(1), Some(owner), challenge, Request::Call);
    let (mut tunnel, _) = knock(&address).await;
    assert_eq!(reply(&mut tunnel, hello("alder", earlier)).await, Reply::WrongDoor);
    // Birch's door has passed alder's challenge on as its own.
    let (mut tunnel, challenge) = knock(&address).await;
    assert_eq!(reply(&mut tunnel, hello("birch", challenge)).await, Reply::WrongDoor);
    let (mut tunnel, challenge) = knock(&address).await;
    let mut altered = hello("alder", challenge);
    altered.request = Request::Park;
    assert_eq!(reply(&mut tunnel, altered).await, Reply::WrongDoor);
}

#[tokio::test]
async fn a_member_that_leaves_loses_the_tunnel_that_was_relayed_for_it() {
    let (door, address) = door().await;
    let [mut caller, mut parked] = joined(&address).await;
    stream::say(&mut caller, &7u8).await.unwrap();
    assert_eq!(stream::hear(&mut parked).await, Some(7u8));
    door.admit(["alder".into()].into(), Guests { members: [key(2)].into(), ..guests() });
    assert_eq!(timeout(PATIENCE, stream::next_message(&mut parked)).await, Ok(None));
}

#[tokio::test]
async fn a_member_that_keeps_calling_does_not_get_every_parked_tunnel() {
    let (door, address) = door().await;
    let own = secret(2);
    let park = || request(&address, Some("alder"), &own, Request::Park);
    let (greedy, modest, callee) = (key(1), key(5), Callee::Member(key(2)));
    for _ in 0..5 {
        let _parked = park().await;
        door.unpark(greedy, callee).await;
    }
    let parking = async {
        sleep(Duration::from_secs(1)).await;
        let _parked = park().await;
        sleep(PATIENCE).await;
    };
    let winner = tokio::select! {
        biased;
        _ = door.unpark(greedy, callee) => Some(greedy),
        _ = door.unpark(modest, callee) => Some(modest),
        () = parking => None,
    };
    assert_eq!(winner, Some(modest));
}

/// The bytes in the kernel's buffers of the four sockets that lead to a door and from it.
#[cfg(target_os = "linux")]
fn in_sockets(door: &str) -> usize {
    const ESTABLISHED: &str = "01";
    let end = format!("0100007F:{:04X}", door.parse::<SocketAddr>().unwrap().port());
    let read = |_| {
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        let own = rows.filter(|row| row[1..3].contains(&end.as_str()) && row[3] == ESTABLISHED);
        let own = std::collections::BTreeMap::from_iter(own.map(|row| ([row[1], row[2]], row[4])));
        let queues = own.values().flat_map(|queues| queues.split(':'));
        (own.len() == 4).then(|| queues.map(|hex| usize::from_str_radix(hex, 16).unwrap()).sum())
    };
    // The table can skip a row while other programs open and close sockets.
    (0..100).find_map(read).expect("four sockets")
}

/// What the door holds itself is one message and a buffer of TLS. The rest is in four sockets' buffers.
#[tokio::test]
async fn a_tunnel_that_is_never_read_stops_its_sender() {
    let (_door, address) = door().await;
    let [mut caller, _unread] = joined(&address).await;
    let mut sent = 0_usize;
    while timeout(Duration::from_secs(1), caller.send(Message::binary(vec![0; 64 << 10])))
        .await
        .is_ok()
    {
        sent += 64 << 10;
        assert!(sent < 16 << 20);
    }
    #[cfg(target_os = "linux")]
    {
        // The message that did not leave in time may have left in part.
        let held = (sent + (64 << 10)).saturating_sub(in_sockets(&address));
        assert!(held <= 256_000, "{held}");
    }
}

#[tokio::test]
async fn a_door_relays_no_faster_than_its_rate() {
    let (door, address) = door().await;
    door.admit(["alder".into()].into(), Guests { relay_rate: 200_000, ..guests() });
    let [mut caller, mut parked] = joined(&address).await;
    let began = std::time::Instant::now();
    for _ in 0..6 {
        caller.send(Message::binary(vec![0; 20_000])).await.unwrap();
        stream::next_message(&mut parked).await.unwrap();
    }
    assert!(began.elapsed() > Duration::from_millis(490));
}

/// Birch's station, which has key 2 and knows alder, whose key is 1, and cedar, whose key is 5.
fn birch() -> Arc<Station> {
    let member = |name: &str, number| {
        (
            PublicKey(key(2)),
            Member { name: name.into(), address: String::new(), link_key: PublicKey(key(number)) },
        )
    };
    let directory = Directory {
        names: ["birch".into()].into(),
        secrets: vec![secret(2)],
        members: [member("alder", 1), member("cedar", 5)].into(),
        ..Directory::default()
    };
    Arc::new(Station {
        run: [2; 8],
        dialler: Dialler::new(&Default::default()),
        directory: tokio::sync::watch::Sender::new(directory),
        pipes: Arc::new(Pipes::new(Inbox::new(Arc::new(|| {})))),
        doors: Default::default(),
        answering: Default::default(),
        visit_errors: Default::default(),
    })
}

#[tokio::test]
async fn a_member_cannot_put_a_tunnel_in_anothers_place() {
    let birch = birch();
    let callee = birch.clone();
    let door = Door::new(Owner::Node(Box::new(move |caller, tunnel| {
        callee.answer(Some(caller), 4, tunnel, None)
    })))
    .unwrap();
    door.admit(["birch".into()].into(), birch.directory.borrow().guests(1));
    let address = serve(&door).await;
    // Cedar comes to birch's door with its own key, and then speaks for alder.
    let meet = async |signed: &Offer, shown: &Offer, signer: u8| {
        let door = Destination { address: &address, owner: Some("birch") };
        let mut tunnel =
            birch.dialler.open(door, &secret(5), Request::Call, Some(shown)).await.ok()?;
        let Answer { callee, .. } = stream::hear(&mut tunnel).await?;
        stream::say(&mut tunnel, &signed.sign(Role::Caller, &callee, &secret(signer))).await?;
        let opened = birch.pipes.opened.notified();
        tokio::select! {
            () = opened => Some(tunnel),
            _ = stream::next_message(&mut tunnel) => None,
        }
    };
    let caller = Introduction { key: key(1), run: [1; 8], nonce: [0; 32] };
    let direct = Offer { caller, name: "birch".into(), key: key(2), relay: None };
    let _working = meet(&direct, &direct, 1).await.unwrap();
    let pipe = birch.pipes.between(PublicKey(key(2)), &[PublicKey(key(1))]).unwrap();
    let opened = pipe.opened();

    let to_cedar = Offer { name: "cedar".into(), ..direct.clone() };
    let relayed = Offer { relay: Some("cedar".into()), ..direct.clone() };
    for (signed, shown, signer) in [
        (&direct, &direct, 5),
        (&to_cedar, &to_cedar, 1),
        (&to_cedar, &direct, 1),
        (&relayed, &direct, 1),
    ] {
        assert!(meet(signed, shown, signer).await.is_none());
    }
    // Even a true call through a relay does not displace a direct tunnel.
    let _relayed = meet(&relayed, &relayed, 1).await.unwrap();
    assert!(pipe.is_direct() && pipe.opened() == opened);
}

/// A gateway, its owner's name, its outside and inside addresses, and its owner's key.
fn gateway() -> (Gateway, String, [SocketAddr; 2], SigningKey) {
    let owner = Identity::for_tests(4, 1).remove(0);
    let card = owner.roster.cards()[0].clone();
    let first = tidewater_ports::free_ports(2);
    let [listen, inside] = [first, first + 1].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let name = card.name.clone();
    let gateway =
        Gateway::start(GatewayConfig { cards: vec![card], listen, inside, filers: None }).unwrap();
    (gateway, name, [listen, inside], owner.secrets.link_key())
}

/// The order to send one byte.
fn out(to: &UdpSocket, addressee: Addressee, byte: u8) -> Vec<u8> {
    let run = Run { remote: to.local_addr().unwrap(), segment: 1, len: 1 };
    [encode(&Record::Out { run, addressee, made: 0, left: 0 }), vec![byte]].concat()
}

async fn received(socket: &UdpSocket) -> u8 {
    let mut byte = [0];
    timeout(PATIENCE, socket.recv(&mut byte)).await.unwrap().unwrap();
    byte[0]
}

#[tokio::test]
async fn a_gateway_sends_only_for_its_owner_and_only_to_members_or_in_answer() {
    let (_gateway, name, [listen, inside], own) = gateway();
    let [outside, inside] = [listen, inside].map(|address| address.to_string());
    let (mut leg, reply) = request(&inside, None, &own, Request::Udp).await;
    assert_eq!(reply, Reply::Admitted);
    let mut tags = Tags::of_node(&mut leg, &own).await.unwrap();
    let mut tagged = |message| Message::binary(tags.add(message));
    leg.send(tagged(encode(&Record::Guests(guests())))).await.unwrap();
    while request(&outside, Some(&name), &secret(1), Request::Park).await.1 != Reply::Admitted {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(request(&outside, Some(&name), &secret(1), Request::Udp).await.1, Reply::Forbidden);
    assert_eq!(request(&outside, None, &own, Request::Udp).await.1, Reply::Forbidden);
    assert_eq!(request(&inside, None, &secret(1), Request::Udp).await.1, Reply::Stranger);
    assert_eq!(request(&inside, None, &secret(1), Request::Visits).await.1, Reply::Stranger);
    // It was given no port for filers.
    assert_eq!(request(&inside, None, &own, Request::Visits).await.1, Reply::Forbidden);

    let (member, unlisted) = (
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
        UdpSocket::bind("127.0.0.1:0").await.unwrap(),
    );
    leg.send(tagged(out(&unlisted, Addressee::Stranger, 1))).await.unwrap();
    // A proxy can make the node believe that a member has called from anywhere.
    leg.send(tagged(out(&unlisted, Addressee::Caller, 1))).await.unwrap();
    leg.send(tagged(out(&member, Addressee::Dialled, 2))).await.unwrap();
    assert_eq!(received(&member).await, 2);
    unlisted.send_to(b"call", listen).await.unwrap();
    while !wire::records(&stream::next_message(&mut leg).await.unwrap())
        .any(|(_, bytes)| bytes == b"call")
    {}
    for (addressee, byte) in [(Addressee::Stranger, 3), (Addressee::Caller, 4)] {
        leg.send(tagged(out(&unlisted, addressee, byte))).await.unwrap();
        assert_eq!(received(&unlisted).await, byte);
    }
}

#[tokio::test]
async fn a_member_with_many_relayed_tunnels_does_not_hold_up_another() {
    let (door, address) = door().await;
    let accomplices = 10..26;
    let members = [1, 2, 5].into_iter().chain(accomplices.clone()).map(key).collect();
    door.admit(["alder".into()].into(), Guests { members, relay_rate: 100_000, ..guests() });
    let [mut modest, mut parked] = joined(&address).await;
    let (mut greedy, mut ends) = (Vec::new(), Vec::new());
    for callee in accomplices {
        ends.push(request(&address, Some("alder"), &secret(callee), Request::Park).await.0);
        let relay = Request::Relay(key(callee));
        greedy.push(request(&address, Some("alder"), &secret(5), relay).await.0);
    }
    for tunnel in &mut greedy {
        tunnel.send(Message::binary(vec![0; 60_000])).await.unwrap();
    }
    let mut arrivals = FuturesUnordered::from_iter(ends.iter_mut().map(stream::next_message));
    for _ in 0..2 {
        arrivals.next().await.flatten().unwrap();
    }
    modest.send(Message::binary(vec![0; 100])).await.unwrap();
    let before = arrivals.take_until(stream::next_message(&mut parked)).count().await;
    assert!(before < 7, "it waited for {before} of the other's messages");
}

#[tokio::test]
async fn slow_credentials_are_named_and_fetched_only_once() {
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (released, fetches) = (parking_lot::Mutex::new(released), Arc::new(AtomicUsize::new(0)));
    let counted = fetches.clone();
    let credentials: ProxyCredentials = Arc::new(move || {
        counted.fetch_add(1, Ordering::Relaxed);
        released.lock().recv().unwrap_err();
        Ok("anna:hush".to_owned().into())
    });
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let dialler = Dialler::new(&crate::Access {
        proxy: Some(Proxy { address, credentials: Some(credentials) }),
        ..Default::default()
    });
    let door = Destination { address: "birch.example:443", owner: Some("birch") };
    let open = async || dialler.open(door, &secret(1), Request::Call, None).await.unwrap_err();

    let cause = open().await;
    drop(release);
    assert!(cause.contains("proxy_credentials_command"), "{cause}");
    drop(proxy.accept().await);
    let (cause, ()) = tokio::join!(open(), async { drop(proxy.accept().await) });
    assert!(cause.contains("no answer in HTTP"), "{cause}");
    assert_eq!(fetches.load(Ordering::Relaxed), 1);
}

/// Admits a node's leg to the gateway through a proxy that inspects TLS. Returns the node's end, the proxy's end
/// towards the node, and its end towards the gateway.
async fn intercepted(inside: &str, own: &SigningKey) -> [Tunnel; 3] {
    let middle = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = middle.local_addr().unwrap().to_string();
    // It has no key, and only passes the greeting on.
    let intercepting = async {
        let (tcp, _) = middle.accept().await.unwrap();
        let mut node = stream::accept(&stream::acceptor().unwrap(), tcp).await.unwrap();
        let (mut leg, challenge) = knock(inside).await;
        stream::say(&mut node, &challenge).await.unwrap();
        let reply = reply(&mut leg, stream::hear(&mut node).await.unwrap()).await;
        stream::say(&mut node, &reply).await.unwrap();
        (node, leg)
    };
    let ((node, reply), (to_node, to_gateway)) =
        tokio::join!(request(&address, None, own, Request::Udp), intercepting);
    assert_eq!(reply, Reply::Admitted);
    [node, to_node, to_gateway]
}

#[tokio::test]
async fn a_proxy_cannot_aim_the_gateway() {
    let (_gateway, _, [_, inside], own) = gateway();
    let inside = inside.to_string();
    let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (member, unlisted) = (bind().await, bind().await);
    let aimed = out(&unlisted, Addressee::Dialled, 1);
    let ends = async |mut leg: Tunnel| {
        let reading = async { while stream::next_message(&mut leg).await.is_some() {} };
        timeout(PATIENCE, reading).await.unwrap();
    };

    // It answers the gateway's share with one of its own.
    let [_node, _to_node, mut leg] = intercepted(&inside, &own).await;
    let mut tags = Tags::of_node(&mut leg, &secret(STRANGER)).await.unwrap();
    drop(leg.send(Message::binary(tags.add(aimed.clone()))).await);
    ends(leg).await;

    // It lets the two agree. Then it sends an order of its own, changes one of the node's, or repeats one.
    for attack in 0..3 {
        let [mut node, mut to_node, mut leg] = intercepted(&inside, &own).await;
        let passing = async {
            stream::say(&mut to_node, &stream::hear::<Share>(&mut leg).await?).await?;
            stream::say(&mut leg, &stream::hear::<SignedShare>(&mut to_node).await?).await
        };
        let (tags, _) = tokio::join!(Tags::of_node(&mut node, &own), passing);
        let mut tags = tags.unwrap();
        let first = tags.add(out(&member, Addressee::Dialled, attack));
        leg.send(Message::binary(first.clone())).await.unwrap();
        assert_eq!(received(&member).await, attack);
        let second = tags.add(out(&member, Addressee::Dialled, 9));
        let changed = [&aimed, &second[second.len() - TAG_LEN..]].concat();
        let forged = [aimed.clone(), changed, first][usize::from(attack)].clone();
        leg.send(Message::binary(forged)).await.unwrap();
        ends(leg).await;
    }
    for socket in [member, unlisted] {
        assert!(socket.into_std().unwrap().recv(&mut [0]).is_err(), "the gateway obeyed");
    }
}

#[tokio::test]
async fn a_relay_that_has_stalled_the_call_gets_that_much_less_time_to_serve_the_link() {
    let (_door, address) = door().await;
    let pipes = Arc::new(Pipes::new(Inbox::new(Arc::new(|| {}))));
    let [tunnel, _far_end] = joined(&address).await;
    let peer = Introduction { key: key(2), run: [2; 8], nonce: [7; 32] };
    let pipe = pipes.attach(tunnel, key(1), &peer, Some("alder".into()), 3, RELAY_PATIENCE);
    let began = pipe.opened().unwrap();
    let is_out_after = |seconds| {
        pipe.spent_relay(began - RELAY_PATIENCE, began + Duration::from_secs(seconds)).is_some()
    };
    assert_eq!([3, 5].map(is_out_after), [false, true]);
}

/// Behind a load balancer, every caller has the same address.
#[tokio::test]
#[should_panic(expected = "known issue 213")]
async fn a_flood_from_a_members_own_address_does_not_end_its_greeting() {
    let (_door, address) = door().await;
    let (mut tunnel, challenge) = knock(&address).await;
    let mut flood = Vec::new();
    for _ in 0..crate::affordable(super::door::MAX_STRANGERS) {
        flood.push(TcpStream::connect(&address).await.unwrap());
    }
    // The door has taken them all once it answers a later caller.
    knock(&address).await;
    stream::say(&mut tunnel, &Hello::new(&secret(1), Some("alder"), challenge, Request::Park))
        .await;
    assert_eq!(stream::hear(&mut tunnel).await, Some(Reply::Admitted), "known issue 213");
}
