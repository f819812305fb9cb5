//! One member's part in the founding, from an empty disk to serving latecomers.

use crate::{
    Charter, Purpose,
    agreement::{Agreement, log_name},
    holder::{CHARTER, CharterHolder},
    wire::{Message, Outbox},
};
use std::time::Duration;
use tidewater_base::{Disk, Identity, Party, PartySet};
use tidewater_log::{
    Config, Effects, Input,
    coin::{Coin, Dealt},
    others,
    quota::{Alarm, Throttle},
};

enum FoundingPhase {
    Agreeing(Box<Agreement>),
    Holding(Box<CharterHolder>),
}

/// One member's part in founding a roster.
///
/// A member that loses its disk counts as faulty until it has the charter again. So a founding for
/// service may begin only once a node cannot catch up without that charter.
pub struct Founding {
    identity: Identity,
    purpose: Purpose,
    phase: FoundingPhase,
    throttle: Throttle,
    /// Peers that may have missed our messages.
    ungreeted: PartySet,
    out: Outbox,
}

impl Founding {
    /// Starts from what the disk holds, which may be old or nothing. `entropy` must be fresh.
    pub fn new(
        identity: Identity,
        purpose: Purpose,
        config: Config,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let throttle = Throttle::new(&identity, &config);
        let ungreeted = others(&identity);
        let phase = match CharterHolder::load(&identity, purpose, disk) {
            Some(holder) => FoundingPhase::Holding(holder.into()),
            None => FoundingPhase::Agreeing(
                Agreement::new(identity.clone(), purpose, config, entropy, disk).into(),
            ),
        };
        Self { identity, purpose, phase, throttle, ungreeted, out: Outbox::default() }
    }

    /// Starts from the key that the last epoch has left, and so agrees on nothing.
    pub(crate) fn heir(
        identity: Identity,
        config: &Config,
        dealt: &Dealt,
        disk: &mut dyn Disk,
    ) -> Self {
        let (throttle, ungreeted) = (Throttle::new(&identity, config), others(&identity));
        let (holder, mut out) = (CharterHolder::heir(&identity, dealt, disk), Outbox::default());
        // Peers then repeat their complaints.
        out.multicast(ungreeted, &Message::Charter(holder.charter.clone()));
        let phase = FoundingPhase::Holding(holder.into());
        Self { identity, purpose: Purpose::Service, phase, throttle, ungreeted, out }
    }

    /// Takes a message or a link that came up. Other inputs, and a log's messages, mean nothing.
    pub fn handle(&mut self, now: Duration, disk: &mut dyn Disk, input: Input) {
        match input {
            Input::Message { from, bytes } => self.receive(now, disk, from, &bytes),
            Input::LinkUp(peer) if others(&self.identity).contains(peer) => {
                self.ungreeted.insert(peer);
            }
            _ => {}
        }
    }

    fn receive(&mut self, now: Duration, disk: &mut dyn Disk, from: Party, bytes: &[u8]) {
        let is_admitted = self.throttle.admit(now, from);
        if !is_admitted {
            return;
        }
        let sent_before = self.out.0.len();
        let work = match (self.purpose.read(bytes), &mut self.phase) {
            (None, _) => 0,
            (Some(Message::Again), _) => {
                self.ungreeted.insert(from);
                tidewater_log::MAX_MESSAGE / 4
            }
            (Some(message), FoundingPhase::Agreeing(own)) => own.receive(now, disk, from, message),
            (Some(message), FoundingPhase::Holding(own)) => {
                own.receive(disk, from, message, &mut self.out)
            }
        };
        let replies: usize = self.out.0[sent_before..].iter().map(|(_, reply)| reply.len()).sum();
        self.throttle.charge(now, from, bytes.len() + work + replies);
    }

    /// Acts on the inputs so far and on the time. Commit the disk before releasing the effects,
    /// which hold no events.
    #[must_use]
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk) -> Effects {
        let mut alarm = Alarm { now, wake: None };
        let out = &mut self.out;
        let recovered = self.throttle.take_recovered(&mut alarm);
        out.multicast(recovered, &Message::Again);
        let mut ungreeted = std::mem::take(&mut self.ungreeted) | recovered;
        if let FoundingPhase::Agreeing(agreement) = &mut self.phase {
            agreement.greet(now, disk, ungreeted, out);
            let founded = agreement.turn(&mut alarm, disk, out);
            if let Some(founded) = founded {
                let name = log_name(&self.identity.roster, self.purpose);
                CHARTER.put(disk, &name, &founded);
                tidewater_log::erase(disk, name);
                ungreeted = others(&self.identity);
                out.multicast(ungreeted, &Message::Charter(founded.0));
                // A disk that cannot read it back fails this turn's commit.
                if let Some(holder) = CharterHolder::load(&self.identity, self.purpose, disk) {
                    self.phase = FoundingPhase::Holding(holder.into());
                }
            }
        }
        if let FoundingPhase::Holding(holder) = &self.phase {
            holder.greet(ungreeted, out);
        }
        let sends = out.0.drain(..).map(|(to, bytes)| (to, self.purpose.wrap(bytes))).collect();
        Effects { sends, events: Vec::new(), wake: alarm.wake }
    }

    pub(crate) fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// The roster's charter, once this member holds it.
    pub fn charter(&self) -> Option<&Charter> {
        match &self.phase {
            FoundingPhase::Agreeing(_) => None,
            FoundingPhase::Holding(holder) => Some(&holder.charter),
        }
    }

    /// The dealings of that.
    pub fn dealt(&self) -> Option<Dealt> {
        match &self.phase {
            FoundingPhase::Agreeing(_) => None,
            FoundingPhase::Holding(holder) => Some(holder.dealt()),
        }
    }

    /// This member's share of the coin key, once it has one.
    pub fn coin(&self) -> Option<&Coin> {
        match &self.phase {
            FoundingPhase::Agreeing(_) => None,
            FoundingPhase::Holding(holder) => holder.coin(),
        }
    }

    /// The members that this one has not heard enough from.
    pub fn waiting_for(&self) -> PartySet {
        match &self.phase {
            FoundingPhase::Agreeing(agreement) => agreement.waiting_for(),
            FoundingPhase::Holding(holder) => holder.waiting_for(),
        }
    }
}
