//! Makes the coin key without a dealer, when the consortium is founded.
//!
//! Every party sends everyone a dealing. A party that has all n adds them, checks its share of the
//! sum, and endorses the sum, once for ever. The sum with all n endorsements is the charter. So
//! there is at most one charter, and every honest party has a good share in it, which it can
//! decrypt again from anyone's copy.

mod dealing;

pub use dealing::Dealing;

use crate::coin::Coin;
use crate::quota::{Alarm, CHECK_COST};
use crate::store;
use crate::wire::{Message, Outbox, others};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Digest, Disk, Identity, Party, PartySet, Signature};

/// How long to wait for the last endorsements before asking founded parties for the charter.
const PATIENCE: Duration = Duration::from_secs(2);

/// The public record of the founding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    sum: Dealing,
    endorsements: Vec<Signature>,
}

impl Charter {
    /// This party's share of the coin key, if everyone signed the charter.
    pub(crate) fn open(&self, identity: &Identity) -> Option<Coin> {
        let digest = self.sum.digest();
        let mut endorsements = self.endorsements.iter().enumerate();
        let signed = self.endorsements.len() == identity.committee().n
            && endorsements
                .all(|(party, signature)| identity.roster.verify(party, digest, signature));
        signed.then(|| self.sum.open(identity)).flatten()
    }
}

/// A party that has no charter yet.
pub(crate) struct Founding {
    identity: Identity,
    dealings: BTreeMap<Party, Dealing>,
    /// Dealers whose dealing was checked on its own, after a sum had failed.
    checked: PartySet,
    endorsed: Option<(Digest, Dealing)>,
    endorsements: BTreeMap<Party, (Digest, Signature)>,
    /// Parties that sent what only a founded party sends.
    ahead: PartySet,
    /// Those of them that we have not asked for the charter, and when we will.
    unasked: Option<(PartySet, Duration)>,
    done: Option<(Charter, Coin)>,
}

impl Founding {
    pub fn new(identity: Identity, disk: &mut dyn Disk) -> Self {
        let mut founding = Self {
            dealings: [(identity.me, Dealing::new(&identity))].into(),
            identity,
            checked: PartySet::default(),
            endorsed: None,
            endorsements: BTreeMap::new(),
            ahead: PartySet::default(),
            unasked: None,
            done: None,
        };
        if let Some(sum) = store::load(disk, store::ENDORSED) {
            founding.endorse(sum);
        }
        founding
    }

    /// The parties whose messages were dropped for coming too early.
    pub fn ahead(&self) -> PartySet {
        self.ahead
    }

    pub fn waiting_for(&self) -> PartySet {
        let heard = match &self.endorsed {
            None => self.dealings.keys().copied().collect(),
            Some((ours, _)) => {
                let matching = self.endorsements.iter().filter(|(_, (theirs, _))| theirs == ours);
                matching.map(|(party, _)| *party).collect()
            }
        };
        self.identity.committee().all() - heard
    }

    pub fn greet(&self, to: PartySet, out: &mut Outbox) {
        out.multicast(to, &Message::Dealing(self.dealings[&self.identity.me].clone()));
        self.send_endorsement(to, out);
    }

    fn send_endorsement(&self, to: PartySet, out: &mut Outbox) {
        if let Some(&(digest, signature)) = self.endorsements.get(&self.identity.me) {
            out.multicast(to, &Message::Endorsement(digest, signature));
        }
    }

    /// Returns the work done, beyond that of any message.
    pub fn receive(&mut self, now: Duration, from: Party, message: Message) -> usize {
        let (committee, roster) = (self.identity.committee(), &self.identity.roster);
        let wants_dealing = self.endorsed.is_none() && !self.dealings.contains_key(&from);
        match message {
            Message::Dealing(dealing) if wants_dealing && dealing.is_only_by(from) => {
                self.dealings.insert(from, dealing);
                return committee.t() * CHECK_COST;
            }
            Message::Endorsement(digest, signature) if roster.verify(from, digest, &signature) => {
                self.endorsements.insert(from, (digest, signature));
            }
            Message::Charter(charter) if self.done.is_none() => {
                self.done = charter.open(&self.identity).map(|coin| (charter, coin));
                return if self.done.is_some() { 0 } else { committee.n * CHECK_COST };
            }
            Message::Dealing(_) | Message::Endorsement(..) | Message::Charter(_) => {}
            _ if self.ahead.insert(from) => {
                self.unasked.get_or_insert((PartySet::default(), now + PATIENCE)).0.insert(from);
            }
            _ => {}
        }
        0
    }

    /// Returns the charter and this party's share, once there is one.
    pub fn turn(
        &mut self,
        alarm: &mut Alarm,
        disk: &mut dyn Disk,
        out: &mut Outbox,
    ) -> Option<(Charter, Coin)> {
        if self.endorsed.is_none()
            && self.waiting_for().is_empty()
            && let Some(sum) = self.add_dealings()
        {
            store::save(disk, store::ENDORSED, &sum);
            self.endorse(sum);
            self.send_endorsement(others(&self.identity), out);
        }
        if let Some((_, sum)) = &self.endorsed
            && self.waiting_for().is_empty()
        {
            let endorsements =
                self.endorsements.values().map(|(_, signature)| *signature).collect();
            let charter = Charter { sum: sum.clone(), endorsements };
            self.done = sum.open(&self.identity).map(|coin| (charter, coin));
        }
        if self.done.is_none()
            && let Some((founded, _)) = self.unasked.take_if(|(_, time)| alarm.is_due(*time))
        {
            self.greet(founded, out);
        }
        self.done.take()
    }

    /// One check of the sum stands for n. If it fails, the bad dealings count as not received.
    fn add_dealings(&mut self) -> Option<Dealing> {
        let sum = Dealing::sum(self.identity.committee(), self.dealings.values());
        let sum = sum.filter(|sum| sum.open(&self.identity).is_some());
        if sum.is_none() {
            self.dealings.retain(|dealer, dealing| {
                self.checked.contains(*dealer) || dealing.open(&self.identity).is_some()
            });
            self.checked = self.dealings.keys().copied().collect();
        }
        sum
    }

    fn endorse(&mut self, sum: Dealing) {
        let digest = sum.digest();
        self.endorsements.insert(self.identity.me, (digest, self.identity.sign(digest)));
        self.endorsed = Some((digest, sum));
    }
}
