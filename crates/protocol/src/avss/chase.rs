//! A dealer's wait for the last acks of a dealing, and its dispersal of the Δ of whoever gives none.
//!
//! Once a quorum has acked, the dealer goes on waiting for the others, from when their Δ has left
//! its queue. It waits less for *holdouts*, which are unlikely to ack.
//!
//! - As a rule: It waits until no ack has come for one trip and a margin: half the time of the
//!   dispersal, and at most 4 s.
//! - For a suspected liar, or one that t+1 dealers have had to disperse for: The margin, and 0.25
//!   s.
//! - For one that has complained of this dealing, or acks nothing at all: 0.25 s.
//! - For one whose link is down or silent: It does not even wait for the quorum.
//!
//! An ack that comes during the dispersal cancels it. The fragments go to those that have acked,
//! and to the others only if the dealing is not complete two trips later.
//!
//! A long book's receivers set the pace. So one that still pulls pieces is waited for, but only for twice as
//! long as the quorum took. Its Δ are dispersed a few at a time, and each blob is dropped once it is available.

use super::{Fragments, Motion, Topic, seeding::Holdouts};
use crate::{
    Urgency,
    context::{
        cx::{Cx, Timer},
        lull::{Lull, Patience},
        serving::Serve,
        waits::Wait,
    },
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Party, PartySet, codec};
use tidewater_sharing::{
    blob::Encoded,
    dealing::{Header, Shape},
};

/// How to get the Δ of a party that has not acked.
type DeltaOf<'a> = &'a (dyn Fn(Party) -> Option<Bytes> + Sync);

/// A Δ is missing, or is not the one that the header commits to.
pub(crate) struct Unsound;

pub(crate) struct Chase {
    delta_len: usize,
    /// When the log named the dealing.
    since: Duration,
    /// The wait for more acks, once there is a quorum.
    lull: Lull,
    /// The wait for parties that are gone, while there is no quorum.
    early: Timer,
    /// The short wait for parties that ack nothing, and the one for the slow and the suspected.
    brief: Timer,
    wary: Timer,
    dispersals: Vec<Dispersal>,
    /// When each party was last sent a piece of a long book.
    pulled: BTreeMap<Party, Duration>,
    /// The wait for those that still pull, once there is a quorum.
    pulling: Timer,
}

/// What a dealer may disperse now.
struct DispersalRoom {
    /// How many more blobs its memory takes.
    blobs: usize,
    /// How many more the ledger would name.
    places: usize,
    /// The parties whose blobs are available without it.
    stored: PartySet,
}

/// The Δ of some parties, dispersed by one vote.
struct Dispersal {
    blobs: BTreeMap<Party, Encoded>,
    phase: DispersalPhase,
}

enum DispersalPhase {
    /// The dispersal is being named in the log. An ack that comes meanwhile cancels a blob at
    /// little cost.
    Naming(Timer),
    /// The dispersal's fragments go to those that have acked, who are the likeliest to hold them.
    ToAckers(Timer),
    ToAll,
}

impl Chase {
    pub fn new(cx: &Cx, shape: &Shape) -> Self {
        let delta_len = shape.delta_len(cx.committee);
        Self {
            delta_len,
            since: cx.now(),
            lull: Lull::default(),
            early: Timer::default(),
            brief: Timer::default(),
            wary: Timer::default(),
            dispersals: Vec::new(),
            pulled: BTreeMap::new(),
            pulling: Timer::default(),
        }
    }

    /// Notes that these parties have just been sent a piece of their Δ, or wait for the dealer to make one.
    pub fn note_pulls(&mut self, now: Duration, parties: PartySet) {
        self.pulled.extend(parties.iter().map(|party| (party, now)));
    }

    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        header: &Header,
        delta_of: DeltaOf,
        holdouts: Holdouts,
    ) -> Result<(), Unsound> {
        let unacked = dealing.unacked(cx.committee);
        // Fragments for a quorum are twice the blob.
        let cost = |parties: usize| cx.links.time_for(2 * parties * self.delta_len);
        let cost_of_one = cost(1);
        let cost_of_all = cost(unacked.len());
        let room = self.make_room(cx, session, dealing);
        let undispersed = unacked - self.begun() - room.stored;
        if !undispersed.is_empty() {
            let named: PartySet = dealing.dispersed.keys().copied().collect();
            let overdue = self.overdue(cx, session, dealing, holdouts, cost_of_all);
            let overdue = overdue - self.still_pulling(cx, dealing, cost_of_all) - named;
            let new = (undispersed & overdue).iter().take(room.places);
            let due = (undispersed & named).iter().chain(new).take(room.blobs);
            self.disperse(cx, session, dealing, header, delta_of, due.collect())?;
        }
        for dispersal in &mut self.dispersals {
            dispersal.advance(cx, session, dealing, cost_of_one);
        }
        Ok(())
    }

    /// Drops the blobs of a long book that nobody needs from its dealer any more.
    fn make_room(&mut self, cx: &Cx, session: &Session, dealing: &Dealing) -> DispersalRoom {
        if !session.is_long(dealing.slot()) {
            return DispersalRoom {
                blobs: usize::MAX,
                places: usize::MAX,
                stored: PartySet::default(),
            };
        }
        let blobs = dealing.dispersed.iter();
        let available = blobs.filter(|(_, blob)| session.blobs[blob].is_available(cx.committee));
        let stored: PartySet = available.map(|(party, _)| *party).collect();
        self.dispersals.retain_mut(|dispersal| {
            dispersal.blobs.retain(|party, _| !(stored | dealing.acks).contains(*party));
            !dispersal.blobs.is_empty()
        });
        let most = (cx.limits.tuning.dispersed_bytes / self.delta_len).max(1);
        let placed = self.begun() | dealing.dispersed.keys().copied().collect();
        let places = session.most_blobs(cx.committee, dealing).saturating_sub(placed.len());
        DispersalRoom { blobs: most.saturating_sub(self.begun().len()), places, stored }
    }

    /// The parties that have lately pulled a piece, and may soon ack. A liar that trickles is among them
    /// only for a while.
    fn still_pulling(&mut self, cx: &mut Cx, dealing: &Dealing, cost: Duration) -> PartySet {
        if self.pulled.is_empty() || dealing.acks.len() < cx.committee.quorum() {
            return PartySet::default();
        }
        let each = wait_for_ack(cx, cost);
        if cx.after(&mut self.pulling, each + Wait::LastAcks.after(cx, cx.now() - self.since)) {
            return PartySet::default();
        }
        let gone = cx.gone();
        self.pulled.retain(|party, when| cx.now() < *when + each && !gone.contains(*party));
        self.pulled.values().for_each(|when| cx.wake_at(*when + each));
        self.pulled.keys().copied().collect()
    }

    /// The parties whose Δ is encoded.
    fn begun(&self) -> PartySet {
        self.dispersals.iter().flat_map(|dispersal| dispersal.blobs.keys().copied()).collect()
    }

    /// Who is waited for no longer. While acks keep coming the rest are only slow, and a dispersal
    /// would load links that are busy already. A wait of half its cost at most adds half to it.
    fn overdue(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        holdouts: Holdouts,
        cost: Duration,
    ) -> PartySet {
        let unacked = dealing.unacked(cx.committee);
        let gone = cx.gone();
        if dealing.acks.len() < cx.committee.quorum() {
            // Their dispersal then overlaps the wait for the quorum.
            let early =
                (unacked & gone) | self.begun() | dealing.dispersed.keys().copied().collect();
            let is_due = !(unacked & gone).is_empty()
                && early.len() <= cx.committee.t()
                && cx.after(&mut self.early, cx.wait(Wait::Gone));
            return if is_due { early } else { PartySet::default() };
        }
        if is_sending(cx, Topic::Delta(dealing.slot()), unacked - gone - holdouts.silent) {
            self.lull = Lull::default();
            self.wary = Timer::default();
            cx.wake_at(cx.now() + cx.wait(Wait::BacklogPoll));
        }
        let brief = cx.wait(Wait::Holdouts);
        let thrift = thrift(cx, cost);
        let each = wait_for_ack(cx, cost);
        let last = each + Wait::LastAcks.after(cx, cx.now() - self.since);
        if self.lull.is_over(cx, dealing.acks.len(), unacked.len(), Patience { each, last }) {
            return unacked;
        }
        let mut overdue = gone;
        if cx.after(&mut self.brief, brief) {
            let complains =
                |party: &Party| session.avss.complaints.contains_key(&(*party, dealing.id));
            overdue = overdue | holdouts.silent | unacked.iter().filter(complains).collect();
        }
        // These do ack as a rule, if late.
        if cx.after(&mut self.wary, brief + thrift) {
            overdue = overdue | holdouts.all() | cx.suspects();
        }
        overdue
    }

    fn disperse(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        header: &Header,
        delta_of: DeltaOf,
        parties: PartySet,
    ) -> Result<(), Unsound> {
        if parties.is_empty() {
            return Ok(());
        }
        let shape = session.shape_of(dealing);
        let committee = cx.committee;
        let encode = |party: Party| {
            let delta = delta_of(party).filter(|d| header.matches(&shape, committee, party, d))?;
            Some((party, Encoded::new(committee, &delta)))
        };
        // A dispersal of other bytes would draw a complaint, which reveals the party's share.
        let Some(blobs) = parties.iter().collect::<Vec<_>>().into_par_iter().map(encode).collect()
        else {
            return Err(Unsound);
        };
        tracing::debug!(dealing = %dealing.id, ?parties, acks = dealing.acks.len(), "dispersing");
        self.dispersals.push(Dispersal { blobs, phase: DispersalPhase::Naming(Timer::default()) });
        Ok(())
    }

    /// The blobs whose fragments the asker may have.
    fn released<'a>(
        &'a self,
        dealing: &'a Dealing,
        asker: Party,
    ) -> impl Iterator<Item = (&'a Party, &'a Encoded)> {
        let released = self.dispersals.iter().filter(move |dispersal| match dispersal.phase {
            DispersalPhase::Naming(_) => false,
            DispersalPhase::ToAckers(_) => dealing.acks.contains(asker),
            DispersalPhase::ToAll => true,
        });
        released.flat_map(|dispersal| &dispersal.blobs)
    }

    /// The asker's fragment of one party's Δ, once that is released to it.
    pub fn serve_one(&self, dealing: &Dealing, asker: Party, owner: Party) -> Serve {
        let blob = self.released(dealing, asker).find(|(party, _)| **party == owner);
        blob.map_or(Serve::NotYou, |(_, blob)| Serve::Now(blob.fragment(asker)))
    }

    /// The asker's fragments of the blobs that are released to it, but for those that it has.
    pub fn serve(&self, dealing: &Dealing, asker: Party, has: PartySet) -> Serve {
        let blobs = self.released(dealing, asker);
        let wanted = blobs.filter(|(party, _)| !(has | dealing.acks).contains(**party));
        let fragments: Vec<_> =
            wanted.map(|(party, blob)| (*party, blob.fragment(asker))).collect();
        if fragments.is_empty() {
            return Serve::NotYou;
        }
        Serve::Now(codec::encode(&Fragments { dealing: dealing.id, fragments }).into())
    }
}

/// How much longer an ack is awaited, to save a dispersal of this cost.
fn thrift(cx: &Cx, cost: Duration) -> Duration {
    cx.wait(Wait::Thrift).min(cost / 2)
}

/// The wait for one more ack. One that was cast just now is still a trip through the log away.
fn wait_for_ack(cx: &Cx, cost: Duration) -> Duration {
    cx.wait(Wait::Holdouts) + cx.io.log_delay + thrift(cx, cost)
}

/// Whether the answer to one of these parties may still wait for this party's own uplink. Whatever
/// took its place would queue up behind it. Peers that do not read cannot make this last.
fn is_sending(cx: &Cx, topic: Topic, parties: PartySet) -> bool {
    let urgency = topic.urgency();
    let is_queued = |party| cx.links.to(party).queued[urgency as usize] > 0;
    parties.iter().any(is_queued)
        && cx.links.backlog(cx.committee, Urgency::Prompt..=urgency) > cx.wait(Wait::Unsent)
}

impl Dispersal {
    fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        dealing: &Dealing,
        cost_of_one: Duration,
    ) {
        let parties = self.blobs.keys().copied().collect::<PartySet>() - dealing.acks;
        if parties.iter().any(|party| !dealing.dispersed.contains_key(&party)) {
            let roots = self.blobs.iter().map(|(party, blob)| (*party, blob.root().digest));
            cx.motion_on(session, dealing, Motion::Disperse(dealing.id, roots.collect()));
        }
        if let DispersalPhase::Naming(timer) = &mut self.phase
            && (parties.is_subset(cx.gone()) || cx.after(timer, cx.wait(Wait::Cancellation)))
        {
            cx.io.reputation.note_missed_acks(cx.disk, parties);
            self.phase = DispersalPhase::ToAckers(Timer::default());
        }
        if let DispersalPhase::ToAckers(timer) = &mut self.phase {
            // The ackers are a quorum, so the others are needed only if some of them fail to vouch.
            let topic = Topic::Fragments(dealing.slot(), PartySet::default());
            if is_sending(cx, topic, dealing.acks) {
                *timer = Timer::default();
                cx.wake_at(cx.now() + cx.wait(Wait::BacklogPoll));
            }
            // They ask once the log has named the blobs, and their votes take another trip.
            let vouching = cost_of_one * parties.len() as u32 + 2 * cx.io.log_delay;
            if cx.after(timer, vouching) {
                self.phase = DispersalPhase::ToAll;
            }
        }
    }
}
