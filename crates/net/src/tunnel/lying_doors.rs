//! Two members that only dial out, and t doors that relay for them badly.

use super::{
    stream::{self, Tunnel},
    wire::{Challenge, Hello, Key, Reply, Request},
};
use crate::{Access, Config, Event, Lane, Membership, NO_ADDRESS, Network, Port};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};
use tidewater_base::{Digest, Identity};
use tokio::{net::TcpListener, time::sleep};
use tokio_tungstenite::tungstenite::Message;

const PATIENCE: Duration = Duration::from_secs(120);
/// The liars pass every shorter message, so the link comes up and stays alive.
const LONG: usize = 4000;

/// What a liar does to each long message.
#[derive(Clone, Copy)]
enum Lie {
    Drop,
    Corrupt,
    Trickle,
}

/// A door that admits anyone, and counts its lies.
async fn serve(listener: TcpListener, lie: Lie, lies: Arc<AtomicUsize>) {
    let (tls, parked) =
        (stream::acceptor().unwrap(), Arc::new(Mutex::new(BTreeMap::<Key, Tunnel>::new())));
    while let Ok((tcp, _)) = listener.accept().await {
        let (tls, parked, lies) = (tls.clone(), parked.clone(), lies.clone());
        tokio::spawn(async move {
            let mut tunnel = stream::accept(&tls, tcp).await?;
            stream::say(&mut tunnel, &Challenge([0; 32])).await?;
            let hello: Hello = stream::hear(&mut tunnel).await?;
            stream::say(&mut tunnel, &Reply::Admitted).await?;
            let mut callee = match hello.request {
                Request::Park => return parked.lock().insert(hello.key, tunnel).map(drop),
                Request::Relay(key) => parked.lock().remove(&key)?,
                Request::Call | Request::Udp | Request::Visits => return None,
            };
            loop {
                let (message, to) = tokio::select! {
                    message = tunnel.next() => (message, &mut callee),
                    message = callee.next() => (message, &mut tunnel),
                };
                let mut bytes = message?.ok()?.into_data().to_vec();
                if bytes.len() >= LONG {
                    lies.fetch_add(1, Ordering::Relaxed);
                    match lie {
                        Lie::Drop => continue,
                        Lie::Corrupt => {
                            bytes.iter_mut().skip(100).step_by(1000).for_each(|byte| *byte ^= 1)
                        }
                        Lie::Trickle => sleep(Duration::from_secs(3)).await,
                    }
                }
                to.send(Message::binary(bytes)).await.ok()?;
            }
        });
    }
}

fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(10));
    }
}

/// Of seven members, 0 and 1 only dial out, 2 and 3 lie, and 4 opens its door once the link runs through a liar's.
fn data_gets_through(lie: Lie) {
    let (identities, runtime) = (Identity::for_tests(7, 1), stream::runtime(1).unwrap());
    let (mut addresses, lies) = (vec![NO_ADDRESS.to_owned(); 7], Arc::new(AtomicUsize::new(0)));
    for address in &mut addresses[2..4] {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        *address = listener.local_addr().unwrap().to_string();
        runtime.spawn(serve(listener, lie, lies.clone()));
    }
    let honest = tidewater_ports::free_address();
    addresses[4] = honest.to_string();
    let start = |party: usize, door: Option<SocketAddr>| {
        let access = Access { no_udp: true, door, ..Access::default() };
        let config = Config { listen: honest, members: 7, mbit_s: 1000, mtu: None, access };
        let membership = Membership::new(&identities[party], addresses.clone(), Digest([0; 32]));
        let (sender, events) = mpsc::channel();
        let network =
            Port::open(config).unwrap().join(membership, move |event| drop(sender.send(event)));
        (network.unwrap(), events)
    };
    let [(sender, _), (receiver, events)] = [0, 1].map(|party| start(party, None));
    eventually(|| sender.peers()[1].up);
    let _honest = start(4, Some(honest));
    let has_all_doors = |network: &Network| network.port().access().doors == Some(3);
    eventually(|| has_all_doors(&sender) && has_all_doors(&receiver));

    let data = Bytes::from_iter((0..1_000_000u32).map(|place| (place % 251) as u8));
    let began = Instant::now();
    sender.send(1, Lane::Bulk, Bytes::new(), data.clone());
    loop {
        match events.recv_timeout(PATIENCE.saturating_sub(began.elapsed())).unwrap() {
            Event::Message { bytes, .. } => break assert!(bytes == data),
            Event::Down(0) => panic!("the link broke"),
            Event::Up(_) | Event::Down(_) => {}
        }
    }
    println!("through after {:?}", began.elapsed());
    assert!(lies.load(Ordering::Relaxed) > 0);
}

#[test]
fn past_doors_that_drop_data() {
    data_gets_through(Lie::Drop);
}

#[test]
fn past_doors_that_corrupt_data() {
    data_gets_through(Lie::Corrupt);
}

#[test]
fn past_doors_that_trickle() {
    data_gets_through(Lie::Trickle);
}
