//! Opens tunnels to the members that links or questions ask for: at their own doors, or else at others'.
//!
//! Of two members without doors, the one with the lower key calls the other. It begins at the nearest
//! door, and goes on through the others in an order that no liar can foresee. Either end gives up on a
//! relay that starves the link. If t+1 members have doors, one is honest, so t liars only cost time:
//! 14 s each, for the call and the trial together.

use super::{
    meeting::Station,
    pipe::{Pipe, RELAY_PATIENCE},
    wire::Key,
};
use crate::api::{Member, NO_ADDRESS};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{runtime::Handle, time::timeout};

/// The pause after a call. It doubles with each failure, up to one of the next two.
const PAUSE: Duration = Duration::from_millis(500);
const LONGEST_DIRECT_PAUSE: Duration = Duration::from_secs(8);
const LONGEST_RELAY_PAUSE: Duration = Duration::from_secs(2);
/// A relay is tried once the member's own door has failed, or has not answered for this long.
const RELAY_AFTER: Duration = Duration::from_secs(5);
/// The member with the higher key calls too after this long, as the other may not know that it should.
const HIGHER_AFTER: Duration = Duration::from_secs(12);
/// A wish for a tunnel is repeated several times a second, and has ended if it is this old.
const WISH: Duration = Duration::from_secs(2);
/// A member that nothing has asked for in this time is forgotten.
const MEMORY: Duration = Duration::from_secs(600);

/// Takes the pipe on which a question can be asked.
pub(super) type Asker = Box<dyn FnOnce(&Pipe) + Send>;

/// The calls of one kind to one member.
#[derive(Default)]
struct Attempts {
    is_busy: bool,
    failures: u32,
    resumes: Option<Instant>,
}

impl Attempts {
    fn is_due(&self, now: Instant) -> bool {
        !self.is_busy && self.resumes.is_none_or(|resumes| resumes <= now)
    }

    fn end(&mut self, has_failed: bool, longest: Duration) {
        self.is_busy = false;
        self.failures = if has_failed { self.failures.saturating_add(1) } else { 0 };
        let pause = (PAUSE * (1 << self.failures.min(8))).min(longest);
        self.resumes = Some(Instant::now() + pause);
    }
}

#[derive(Default)]
struct CalledMember {
    asked: Option<Instant>,
    /// When the present wish for any tunnel at all began, and when it was last repeated.
    wished: Option<(Instant, Instant)>,
    direct: Attempts,
    /// Why its own door last failed.
    error: Option<String>,
    relayed: Attempts,
    /// The doors that this round has tried as relays.
    tried: BTreeSet<String>,
    asker: Option<Asker>,
}

pub(super) struct Calls {
    station: Arc<Station>,
    /// By this node's key and the member.
    callees: Mutex<BTreeMap<(Key, Member), CalledMember>>,
}

impl Calls {
    pub fn new(station: Arc<Station>) -> Self {
        Self { station, callees: Mutex::default() }
    }

    /// Calls a member if that is due, and says why its door last failed. Unless `may_relay`, only a
    /// direct tunnel is of use. An `asker` gets the next direct one.
    pub fn want(
        self: &Arc<Self>,
        runtime: &Handle,
        (own, member): (Key, &Member),
        may_relay: bool,
        asker: Option<Asker>,
    ) -> Option<String> {
        let now = Instant::now();
        let mut callees = self.callees.lock();
        let id = (own, member.clone());
        if !callees.contains_key(&id) {
            callees.retain(|_, callee| callee.asked.is_some_and(|asked| now - asked < MEMORY));
        }
        let callee = callees.entry(id.clone()).or_default();
        callee.asked = Some(now);
        callee.asker = asker.or(callee.asker.take());
        let has_door = member.address != NO_ADDRESS;
        if has_door && callee.direct.is_due(now) {
            callee.direct.is_busy = true;
            runtime.spawn(self.clone().call(id.clone(), None, Duration::MAX));
        }
        if may_relay {
            let since =
                callee.wished.filter(|(_, last)| now - *last < WISH).map_or(now, |wish| wish.0);
            callee.wished = Some((since, now));
            let wait = match own < member.link_key.0 {
                true if !has_door || callee.error.is_some() => Duration::ZERO,
                true => RELAY_AFTER,
                false => HIGHER_AFTER,
            };
            if now - since >= wait
                && callee.relayed.is_due(now)
                && let Some(relay) = self.next_relay(&id, callee)
            {
                callee.relayed.is_busy = true;
                // A relay may stall a call on purpose. Only once all have failed is the path likely to be slow.
                let rounds =
                    callee.relayed.failures as usize / self.station.doors.lock().len().max(1);
                let patience = RELAY_PATIENCE * (1 << rounds.min(2));
                runtime.spawn(self.clone().call(id, Some(relay), patience));
            }
        }
        match has_door {
            true => callee.error.clone(),
            false => Some("it only dials out, and has met this node at no door yet".into()),
        }
    }

    fn next_relay(
        &self,
        (own, member): &(Key, Member),
        callee: &mut CalledMember,
    ) -> Option<Member> {
        let doors = self.station.doors.lock();
        let usable = doors.iter().filter(|((key, door), _)| key == own && door.name != member.name);
        let usable = Vec::from_iter(usable.map(|((_, door), took)| (door, *took)));
        let is_first = callee.tried.is_empty();
        if usable.iter().all(|(door, _)| callee.tried.contains(&door.name)) {
            callee.tried.clear();
        }
        let untried = usable.into_iter().filter(|(door, _)| !callee.tried.contains(&door.name));
        let (door, _) = match is_first {
            true => untried.min_by_key(|(_, took)| *took)?,
            false => untried.choose(&mut rand::rng())?,
        };
        callee.tried.insert(door.name.clone());
        Some(door.clone())
    }

    async fn call(self: Arc<Self>, id: (Key, Member), relay: Option<Member>, patience: Duration) {
        let (own, member) = &id;
        let secret = self.station.directory.borrow().secret(own).cloned();
        let outcome = match secret {
            Some(secret) => {
                let call = timeout(patience, self.station.call(&secret, member, relay.as_ref()));
                call.await.unwrap_or_else(|_| Err("the relay took too long".into()))
            }
            None => Err("this node no longer has the key".into()),
        };
        let error = match &outcome {
            Ok((_, key)) if *key == member.link_key.0 => None,
            Ok(_) => Some(format!("the node at {} does not hold its link key", member.address)),
            Err(cause) => Some(cause.clone()),
        };
        let through = relay.as_ref().map(|relay| &relay.name);
        tracing::debug!(to = member.name, through, error, "called a door");
        let mut callees = self.callees.lock();
        let Some(callee) = callees.get_mut(&id) else { return };
        if relay.is_some() {
            return callee.relayed.end(error.is_some(), LONGEST_RELAY_PAUSE);
        }
        callee.direct.end(error.is_some(), LONGEST_DIRECT_PAUSE);
        callee.error = error;
        let asker = callee.asker.take();
        drop(callees);
        if let Some((asker, (pipe, _))) = asker.zip(outcome.ok()) {
            asker(&pipe);
        }
    }
}
