//! A member that has no charter yet. It runs the throwaway log, and takes a peer's charter if that
//! comes first.

use crate::{
    Charter, Purpose,
    dealing::Dealing,
    rules::{Rejected, Tally, Vote},
    wire::{Message, Outbox},
};
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Digest, Disk, Identity, Party, PartySet, Roster, codec};
use tidewater_log::{
    Config, Event, Input, Leaders, Log,
    quota::{Alarm, CHECK_COST},
};

/// How long our own log, and then each peer, gets to bring the dealings of a charter.
const PATIENCE: Duration = Duration::from_secs(1);

/// The name of a roster's throwaway log.
pub fn log_name(roster: &Roster, purpose: Purpose) -> Digest {
    Digest::of("tidewater 1 founding log", &(roster.id(), purpose))
}

/// A peer's charter, while its dealings come.
struct CharterDownload {
    charter: Charter,
    dealings: BTreeMap<Party, Dealing>,
    /// The peers that hold them, and have not been asked since they said so.
    unasked: PartySet,
    next_request: Duration,
}

pub struct Agreement {
    identity: Identity,
    entropy: [u8; 32],
    log: Log,
    tally: Tally,
    /// What this process has voted on. The log orders each vote unless the process stops first.
    dealt: bool,
    examined: PartySet,
    signed: bool,
    /// By charter. A rehearsal can have several, and nobody may be left to give the dealings of one.
    downloads: BTreeMap<Digest, CharterDownload>,
}

impl Agreement {
    pub fn new(
        identity: Identity,
        purpose: Purpose,
        config: Config,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let leaders = Leaders::Hashed(log_name(&identity.roster, purpose));
        let for_log = Digest::of("tidewater 1 founding log entropy", &entropy).0;
        let mut log = Log::new(identity.clone(), config, leaders, for_log, disk);
        // Its votes do not wait, and a fence would void the parcel with its dealing.
        log.skip_wait();
        Self {
            identity,
            entropy,
            log,
            tally: Tally::new(purpose),
            dealt: false,
            examined: PartySet::default(),
            signed: false,
            downloads: BTreeMap::new(),
        }
    }

    pub fn waiting_for(&self) -> PartySet {
        self.log.status().waiting_for
    }

    pub fn greet(&mut self, now: Duration, disk: &mut dyn Disk, to: PartySet, out: &mut Outbox) {
        to.iter().for_each(|peer| self.log.handle(now, disk, Input::LinkUp(peer)));
        out.multicast(to, &Message::WantCharter);
    }

    /// Returns the work done, beyond that of any message.
    pub fn receive(
        &mut self,
        now: Duration,
        disk: &mut dyn Disk,
        from: Party,
        message: Message,
    ) -> usize {
        match message {
            Message::Log(bytes) => self.log.handle(now, disk, Input::Message { from, bytes }),
            Message::Charter(charter) => {
                let digest = charter.digest();
                if let Some(download) = self.downloads.get_mut(&digest) {
                    download.unasked.insert(from);
                    return 0;
                }
                if charter.purpose != self.tally.draft.purpose
                    || !charter.is_valid(&self.identity.roster)
                {
                    return self.identity.committee().quorum() * CHECK_COST;
                }
                let dealings = BTreeMap::new();
                let unasked = PartySet::from_iter([from]);
                // A log that has brought some dealings may well bring the rest.
                let next_request = if self.tally.posted.is_empty() { now } else { now + PATIENCE };
                let download = CharterDownload { charter, dealings, unasked, next_request };
                self.downloads.insert(digest, download);
            }
            Message::Dealing(dealing) => {
                self.downloads.values_mut().for_each(|download| download.take(&dealing));
            }
            _ => {}
        }
        0
    }

    /// Returns the charter and its dealings, once they are all here.
    pub fn turn(
        &mut self,
        alarm: &mut Alarm,
        disk: &mut dyn Disk,
        out: &mut Outbox,
    ) -> Option<(Charter, Vec<Dealing>)> {
        let mut has_new_inputs = true;
        while has_new_inputs {
            has_new_inputs = self.run_log(alarm, disk, out);
        }
        if let Some(charter) = self.tally.charter(self.identity.committee()) {
            let dealings = charter.dealings.keys().map(|dealer| &self.tally.posted[dealer].0);
            return Some((charter.clone(), dealings.cloned().collect()));
        }
        self.downloads.values_mut().find_map(|download| {
            for dealer in download.missing().iter() {
                if let Some((dealing, _)) = self.tally.posted.get(&dealer) {
                    download.take(dealing);
                }
            }
            download.advance(alarm, self.identity.me, out)
        })
    }

    /// Takes a turn of the log, and says whether that led to new inputs for it.
    fn run_log(&mut self, alarm: &mut Alarm, disk: &mut dyn Disk, out: &mut Outbox) -> bool {
        let effects = self.log.turn(alarm.now, disk);
        if let Some(wake) = effects.wake {
            alarm.wake_at(wake);
        }
        effects.sends.into_iter().for_each(|(to, bytes)| out.multicast(to, &Message::Log(bytes)));
        let events = effects.events.into_iter();
        let mut inputs: Vec<_> = events.filter_map(|event| self.read(event)).collect();
        inputs.extend(self.votes().iter().map(|vote| Input::Vote(codec::encode(vote).into())));
        let any = !inputs.is_empty();
        inputs.into_iter().for_each(|input| self.log.handle(alarm.now, disk, input));
        any
    }

    fn read(&mut self, event: Event) -> Option<Input> {
        match event {
            Event::Rations(_) | Event::CaughtUp => {}
            Event::Restore { state, .. } => {
                self.tally = codec::decode(&state).expect("an honest member made the snapshot");
            }
            Event::Commit { index, votes, snapshot } => {
                for (author, bytes) in votes {
                    let vote = codec::decode(&bytes).ok_or(Rejected::Undecodable);
                    let roster = &self.identity.roster;
                    let applied = vote.and_then(|vote| self.tally.apply(roster, author, vote));
                    if let Err(why) = applied {
                        tracing::trace!(author, %why, "a founding vote does not count");
                    }
                }
                let state = snapshot.then(|| codec::encode(&self.tally).into());
                return state.map(|state| Input::Snapshot { index, state });
            }
        }
        None
    }

    /// The votes that the tally calls for, and that this process has not cast.
    ///
    /// They need not wait until the log has caught up. None can contradict one that an earlier
    /// process cast: a second dealing does not count, and acks and the signature follow from the order.
    fn votes(&mut self) -> Vec<Vote> {
        let identity = &self.identity;
        let committee = self.identity.committee();
        let mut votes = Vec::new();
        if self.signed {
            return votes;
        }
        if self.tally.has_chosen(committee) {
            self.signed = true;
            return vec![Vote::Sign(identity.sign(self.tally.draft.digest()))];
        }
        if !self.dealt && self.tally.wants_dealing(committee, identity.me) {
            self.dealt = true;
            votes.push(Vote::Deal(Dealing::new(identity, self.entropy)));
        }
        let mut good = PartySet::default();
        for (dealer, (dealing, acks)) in &self.tally.posted {
            let is_new = self.examined.insert(*dealer);
            if is_new && !acks.contains(identity.me) && dealing.deserves_ack(identity) {
                good.insert(*dealer);
            }
        }
        if !good.is_empty() {
            votes.push(self.tally.ack_of(good));
        }
        votes
    }
}

impl CharterDownload {
    fn missing(&self) -> PartySet {
        let dealers = self.charter.dealings.keys().copied();
        dealers.filter(|dealer| !self.dealings.contains_key(dealer)).collect()
    }

    fn take(&mut self, dealing: &Dealing) {
        if self.charter.dealings.get(&dealing.dealer) == Some(&dealing.digest()) {
            self.dealings.insert(dealing.dealer, dealing.clone());
        }
    }

    /// Asks one peer at a time, each member starting with the one after itself.
    fn advance(
        &mut self,
        alarm: &mut Alarm,
        me: Party,
        out: &mut Outbox,
    ) -> Option<(Charter, Vec<Dealing>)> {
        if self.missing().is_empty() {
            return Some((self.charter.clone(), self.dealings.values().cloned().collect()));
        }
        let peer = self.unasked.iter().min_by_key(|peer| peer.wrapping_sub(me))?;
        if self.next_request <= alarm.now {
            self.unasked.remove(peer);
            self.next_request = alarm.now + PATIENCE;
            out.send(peer, &Message::WantDealings(self.missing()));
        }
        alarm.wake_at(self.next_request);
        None
    }
}
