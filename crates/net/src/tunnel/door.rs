//! A TCP port that accepts tunnels from members, for a node or for its gateway.
//!
//! A door never dials, so it can reach nothing but the members that have come to it. It joins a
//! caller's tunnel to one that the callee has parked, and copies their messages unread. It holds one
//! message for each direction, so a tunnel that is not read stops the other.

use super::{
    relaying::Relaying,
    slots::Slots,
    stream::{self, STEP, Tunnel},
    wire::{Challenge, Guests, Hello, Key, Reply, Request},
};
use crate::{callers::holder, files::affordable};
use futures_util::{Sink, SinkExt, Stream, StreamExt};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    net::IpAddr,
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::tungstenite::{self, Message};

/// The connections at once, on each port, that have yet to prove a key.
pub(super) const MAX_STRANGERS: usize = 512;
/// The tunnels that one key may have parked, or have to the owner. A restarted node's old ones may linger.
const PER_KEY: usize = 8;
/// The joined tunnels from one member to another.
const PER_PAIR: usize = 2;
/// How long a call waits for its callee to park a tunnel.
pub(super) const AWAITING_PARKED: Duration = Duration::from_secs(5);
/// A caller lets a parked tunnel wait this long for others, for each that it has lately had of that callee.
/// Otherwise a liar that calls without end would get nearly all of them.
const COURTESY: Duration = Duration::from_millis(50);
const MAX_COURTESIES: u32 = 10;
const LATELY: Duration = Duration::from_secs(120);
/// A parked tunnel is pinged this often, which keeps proxies from ending it.
pub(super) const PING: Duration = Duration::from_secs(20);
/// A tunnel that has been silent for this long is dead.
pub(super) const SILENCE: Duration = Duration::from_secs(50);

/// Takes over a tunnel that was admitted under this key.
pub(super) type Taker = Box<dyn Fn(Key, Tunnel) + Send + Sync>;

/// Whose door it is.
pub(super) enum Owner {
    /// A node in this process, which takes its calls itself.
    Node(Taker),
    /// A node that has one of these keys, and dials the inside port. The gateway takes its legs.
    BehindGateway { keys: BTreeSet<Key>, take: Taker, has_visits: bool },
}

/// Which of a gateway's ports a caller came to. A node's door is outside.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Outside,
    Inside,
}

/// Asks the task that holds a parked tunnel to hand it over.
type Claim = oneshot::Sender<oneshot::Sender<Tunnel>>;

/// Who answers in a parked tunnel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Callee {
    Member(Key),
    Owner,
    /// The owner's listener for filers.
    Listener,
}

impl Callee {
    /// The callee's key, unless it is the door's owner.
    fn member(self) -> Option<Key> {
        let Self::Member(key) = self else { return None };
        Some(key)
    }
}

pub(super) struct Door {
    owner: Owner,
    tls: TlsAcceptor,
    /// The owner's names, and whom it admits.
    rules: Mutex<(BTreeSet<String>, Guests)>,
    parked: Mutex<BTreeMap<Callee, VecDeque<Claim>>>,
    newly_parked: Notify,
    joined: Slots<(Key, Callee)>,
    /// How many parked tunnels each caller has lately had of each callee, and when it had the last.
    served: Mutex<BTreeMap<(Key, Callee), (u32, Instant)>>,
    relaying: Relaying,
}

impl Door {
    pub fn new(owner: Owner) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            owner,
            tls: stream::acceptor()?,
            rules: Mutex::default(),
            parked: Mutex::default(),
            newly_parked: Notify::new(),
            joined: Slots::default(),
            served: Mutex::default(),
            relaying: Relaying::new(),
        }))
    }

    /// Admits these guests from now on, and ends what others have under way.
    pub fn admit(&self, names: BTreeSet<String>, guests: Guests) {
        let is_member = |key: &Key| guests.members.contains(key);
        self.parked.lock().retain(|callee, _| callee.member().as_ref().is_none_or(is_member));
        self.joined.retain(|(caller, callee)| match callee.member() {
            Some(callee) => is_member(caller) && is_member(&callee),
            None => guests.has(caller),
        });
        self.relaying.retain(is_member);
        *self.rules.lock() = (names, guests);
    }

    /// Answers the callers at a port, for as long as it is polled.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, side: Side) {
        let strangers = Slots::<IpAddr>::default();
        loop {
            let (tcp, from) = stream::next_caller(&listener).await;
            let greeting = timeout(3 * STEP, self.clone().greet(tcp, side));
            strangers.spawn(holder(from.ip()), MAX_STRANGERS, greeting);
            strangers.trim(affordable(MAX_STRANGERS));
        }
    }

    async fn greet(self: Arc<Self>, tcp: TcpStream, side: Side) -> Option<()> {
        let mut tunnel = timeout(STEP, stream::accept(&self.tls, tcp)).await.ok()??;
        let challenge = Challenge(rand::random());
        stream::say(&mut tunnel, &challenge).await?;
        let hello: Hello = stream::hear(&mut tunnel).await?;
        let reply = self.judge(&hello, challenge, side);
        if reply != Reply::Admitted {
            tracing::debug!(?reply, "the door refused a caller");
            return refuse(tunnel, reply).await;
        }
        match (hello.request, &self.owner) {
            (Request::Call, Owner::Node(take))
            | (Request::Udp, Owner::BehindGateway { take, .. }) => {
                stream::say(&mut tunnel, &reply).await?;
                take(hello.key, tunnel);
            }
            (Request::Park | Request::Visits, _) => {
                stream::say(&mut tunnel, &reply).await?;
                let callee = match (side, hello.request) {
                    (Side::Outside, _) => Callee::Member(hello.key),
                    (Side::Inside, Request::Visits) => Callee::Listener,
                    (Side::Inside, _) => Callee::Owner,
                };
                self.park(callee, tunnel);
            }
            (Request::Relay(callee), _) => {
                let callee = Callee::Member(callee);
                let joining = self.clone().join(tunnel, hello.key, callee);
                self.joined.spawn((hello.key, callee), PER_PAIR, joining);
            }
            (Request::Call, _) => {
                self.joined.spawn(
                    (hello.key, Callee::Owner),
                    PER_KEY,
                    self.clone().join(tunnel, hello.key, Callee::Owner),
                );
            }
            (Request::Udp, Owner::Node(_)) => {}
        }
        Some(())
    }

    fn judge(&self, hello: &Hello, challenge: Challenge, side: Side) -> Reply {
        let (names, guests) = &*self.rules.lock();
        let is_member = |key| guests.members.contains(key);
        let (is_known, is_for_us, is_allowed) = match (side, &self.owner) {
            (Side::Inside, Owner::BehindGateway { keys, has_visits, .. }) => (
                keys.contains(&hello.key),
                hello.is_for(None, challenge),
                matches!(hello.request, Request::Park | Request::Udp)
                    || hello.request == Request::Visits && *has_visits,
            ),
            _ if matches!(hello.request, Request::Udp | Request::Visits) => {
                return Reply::Forbidden;
            }
            _ => (
                guests.has(&hello.key),
                names.iter().any(|name| hello.is_for(Some(name), challenge)),
                match &hello.request {
                    Request::Relay(callee) => is_member(&hello.key) && is_member(callee),
                    Request::Park => is_member(&hello.key),
                    Request::Call | Request::Udp | Request::Visits => true,
                },
            ),
        };
        match (is_known, is_for_us, is_allowed) {
            (false, ..) => Reply::Stranger,
            (_, false, _) => Reply::WrongDoor,
            (.., false) => Reply::Forbidden,
            _ => Reply::Admitted,
        }
    }

    fn park(&self, callee: Callee, tunnel: Tunnel) {
        let (claim, claimed) = oneshot::channel();
        let mut parked = self.parked.lock();
        let claims = parked.entry(callee).or_default();
        claims.retain(|claim| !claim.is_closed());
        claims.push_front(claim);
        claims.truncate(PER_KEY);
        tokio::spawn(hold(tunnel, claimed));
        self.newly_parked.notify_waiters();
    }

    /// The callee's newest parked tunnel, as soon as there is one.
    pub async fn unpark(&self, caller: Key, callee: Callee) -> Tunnel {
        loop {
            let had = {
                let mut served = self.served.lock();
                served.retain(|_, (_, last)| last.elapsed() < LATELY);
                served.get(&(caller, callee)).map_or(0, |(count, _)| *count)
            };
            if had > 0 {
                sleep(COURTESY * had).await;
            }
            if let Some(tunnel) = self.try_unpark(callee).await {
                self.served
                    .lock()
                    .insert((caller, callee), (MAX_COURTESIES.min(had + 1), Instant::now()));
                return tunnel;
            }
        }
    }

    /// The callee's newest parked tunnel. If it has none, this returns once it may have.
    pub async fn try_unpark(&self, callee: Callee) -> Option<Tunnel> {
        let newly_parked = self.newly_parked.notified();
        let claim = self.parked.lock().get_mut(&callee).and_then(VecDeque::pop_front);
        let Some(claim) = claim else {
            newly_parked.await;
            return None;
        };
        let (taker, taken) = oneshot::channel();
        drop(claim.send(taker));
        taken.await.ok()
    }

    async fn join(self: Arc<Self>, mut caller: Tunnel, key: Key, callee: Callee) -> Option<()> {
        let Ok(parked) = timeout(AWAITING_PARKED, self.unpark(key, callee)).await else {
            return refuse(caller, Reply::Absent).await;
        };
        stream::say(&mut caller, &Reply::Admitted).await?;
        let ((to_caller, from_caller), (to_callee, from_callee)) = (caller.split(), parked.split());
        tokio::select! {
            ended = self.copy(from_caller, to_callee, callee.member().and(Some(key))) => ended,
            ended = self.copy(from_callee, to_caller, callee.member()) => ended,
        }
    }

    /// Copies one direction of two joined tunnels. The `payer` is the sender, if they are relayed for others.
    async fn copy(
        &self,
        mut from: impl Stream<Item = tungstenite::Result<Message>> + Unpin,
        mut to: impl Sink<Message> + Unpin,
        payer: Option<Key>,
    ) -> Option<()> {
        loop {
            let message = timeout(SILENCE, stream::next_message(&mut from)).await.ok()??;
            if let Some(payer) = payer {
                let rate = self.rules.lock().1.relay_rate;
                self.relaying.pay(payer, message.len(), rate).await;
            }
            timeout(SILENCE, to.send(Message::Binary(message))).await.ok()?.ok()?;
        }
    }
}

/// Gives a refusal. Closing with the caller's offer unread would reset the connection, and lose the reply.
async fn refuse(mut tunnel: Tunnel, reply: Reply) -> Option<()> {
    stream::say(&mut tunnel, &reply).await?;
    timeout(STEP, stream::next_message(&mut tunnel)).await.ok()?.map(drop)
}

/// Keeps a parked tunnel alive until it is claimed, pushed out or dead.
async fn hold(
    mut tunnel: Tunnel,
    mut claimed: oneshot::Receiver<oneshot::Sender<Tunnel>>,
) -> Option<()> {
    let mut pings = tokio::time::interval_at(Instant::now() + PING, PING);
    let mut heard = Instant::now();
    loop {
        tokio::select! {
            taker = &mut claimed => return taker.ok()?.send(tunnel).ok(),
            message = tunnel.next() => heard = message?.ok()?.is_pong().then(Instant::now)?,
            _ = pings.tick() => {
                let ping = tunnel.send(Message::Ping(Default::default()));
                timeout(SILENCE.checked_sub(heard.elapsed())?, ping).await.ok()?.ok()?;
            }
        }
    }
}
