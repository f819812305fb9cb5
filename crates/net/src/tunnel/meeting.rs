//! Two members prove their keys to each other through a tunnel, before it carries anything.
//!
//! The link's own handshake does that again. This one keeps a door from putting a tunnel of its own
//! in the place of one that works: both ends sign who is called, and through which relay.

use super::{
    dialler::{Destination, Dialler},
    directory::Directory,
    pipe::{Pipe, Pipes},
    slots::Slots,
    stream::{self, STEP, Tunnel},
    wire::{Answer, Introduction, Key, Offer, Request, Role, key_of},
};
use crate::api::Member;
use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::timeout};

/// What the tunnels of one port share.
pub(super) struct Station {
    pub run: [u8; 8],
    pub dialler: Dialler,
    pub directory: watch::Sender<Directory>,
    pub pipes: Arc<Pipes>,
    /// The doors at which each of this node's keys is parked, and how long the first parking took.
    pub doors: Mutex<BTreeMap<(Key, Member), Duration>>,
    /// Meetings that callers have begun, by the key of the caller or of the door that it came through.
    pub answering: Slots<Option<Key>>,
    /// Why a gateway brings the node no filers, by its inside address.
    pub visit_errors: Mutex<BTreeMap<String, String>>,
}

impl Station {
    fn introduce(&self, secret: &SigningKey) -> Introduction {
        Introduction { key: key_of(secret), run: self.run, nonce: rand::random() }
    }

    /// Opens a tunnel at one of the node's gateways, and returns it with the key that was admitted. During a rotation the gateway may
    /// have the card of only one of the node's keys.
    pub async fn open_at_gateway(
        &self,
        address: &str,
        request: Request,
    ) -> Result<(Tunnel, SigningKey), String> {
        let mut changes = self.directory.subscribe();
        let directory = changes.wait_for(|directory| !directory.secrets.is_empty()).await;
        let secrets: Vec<SigningKey> =
            directory.expect("the station has the sender").secrets.clone();
        let mut error = String::new();
        for secret in &secrets {
            match self
                .dialler
                .open(Destination { address, owner: None }, secret, request, None)
                .await
            {
                Ok(tunnel) => return Ok((tunnel, secret.clone())),
                Err(cause) => error = cause,
            }
        }
        Err(error)
    }

    /// Calls a member at its own door, or at another's. Returns the pipe, and the key that answered.
    /// That may be any: a member that was left behind does not know the others' new keys.
    pub async fn call(
        &self,
        secret: &SigningKey,
        callee: &Member,
        relay: Option<&Member>,
    ) -> Result<(Arc<Pipe>, Key), String> {
        let began = Instant::now();
        let offer = Offer {
            caller: self.introduce(secret),
            name: callee.name.clone(),
            key: callee.link_key.0,
            relay: relay.map(|relay| relay.name.clone()),
        };
        let request = relay.map_or(Request::Call, |_| Request::Relay(offer.key));
        let Member { name, address, .. } = relay.unwrap_or(callee);
        let door = Destination { address, owner: Some(name) };
        let mut tunnel = self.dialler.open(door, secret, request, Some(&offer)).await?;
        let meeting = async {
            let Answer { callee, signature } = stream::hear(&mut tunnel).await?;
            // Behind a relay only the member that was called will do, or the relay could answer itself.
            let is_callee = relay.is_none() || callee.key == offer.key;
            (is_callee && offer.is_signed(Role::Callee, &callee, &signature)).then_some(())?;
            stream::say(&mut tunnel, &offer.sign(Role::Caller, &callee, secret)).await?;
            Some(callee)
        };
        let met = timeout(STEP / 2, meeting).await.ok().flatten();
        let met = met.ok_or_else(|| format!("{} did not answer at {address}", callee.name))?;
        let doors = self.doors.lock().len();
        let pipe =
            self.pipes.attach(tunnel, offer.caller.key, &met, offer.relay, doors, began.elapsed());
        Ok((pipe, met.key))
    }

    /// Answers a call, whose offer may have been read already. `source` may have `limit` under way.
    pub fn answer(
        self: &Arc<Self>,
        source: Option<Key>,
        limit: usize,
        tunnel: Tunnel,
        offer: Option<Offer>,
    ) {
        self.answering.spawn(source, limit, timeout(STEP, self.clone().meet(tunnel, offer)));
    }

    async fn meet(self: Arc<Self>, mut tunnel: Tunnel, offer: Option<Offer>) -> Option<()> {
        let offer = match offer {
            Some(offer) => offer,
            None => stream::hear(&mut tunnel).await?,
        };
        let secret = self.secret_for(&offer)?;
        let callee = self.introduce(&secret);
        let signature = offer.sign(Role::Callee, &callee, &secret);
        stream::say(&mut tunnel, &Answer { callee: callee.clone(), signature }).await?;
        offer.is_signed(Role::Caller, &callee, &stream::hear(&mut tunnel).await?).then_some(())?;
        let doors = self.doors.lock().len();
        self.pipes.attach(tunnel, callee.key, &offer.caller, offer.relay, doors, Duration::ZERO);
        Some(())
    }

    /// The key to answer with, if the offer is for this bank and names only banks that it knows.
    fn secret_for(&self, offer: &Offer) -> Option<SigningKey> {
        let directory = self.directory.borrow();
        let is_member =
            |name: &String| directory.members.iter().any(|(_, other)| other.name == *name);
        let is_welcome = directory.names.contains(&offer.name)
            && directory.guests(0).has(&offer.caller.key)
            && offer.relay.as_ref().is_none_or(is_member);
        directory.secret(&offer.key).or(directory.secrets.first()).filter(|_| is_welcome).cloned()
    }
}
