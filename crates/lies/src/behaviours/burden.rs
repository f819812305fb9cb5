//! Liars that do their honest work, and add what is cheap to send and dear to take in.

use crate::scene::{Lie, Scene};
use std::time::Duration;
use tidewater_base::Party;
use tidewater_base::Revision;
use tidewater_protocol::{
    Effects, Message, Request, Urgency, Vote, avss,
    decisions::{Decision, Subject},
    kept, session,
};

const PAUSE: Duration = Duration::from_millis(100);
/// Far above the engine's own tickets.
const FIRST_TICKET: u64 = 1 << 60;
/// The victim gets no more while this many bytes are on their way to it.
const QUEUED: usize = 4 << 20;
/// The most votes in a burst. More would only wait in the liar's own log.
const MOST_VOTES: usize = 1000;

/// Says when the next burst is due, while a session is open.
#[derive(Default)]
struct Beat(Duration);

impl Beat {
    fn is_due(&mut self, scene: &Scene, effects: &mut Effects) -> bool {
        if scene.engine.ledger().sessions.is_empty() {
            return false;
        }
        let is_due = scene.clock.now >= self.0;
        if is_due {
            self.0 = scene.lie(scene.clock.now + PAUSE);
        }
        effects.wake_at(self.0);
        is_due
    }
}

/// Asks everyone, again and again, for what must be computed afresh or read whole. The first honest
/// party also gets lists of the greatest length, and longer ones.
#[derive(Default)]
pub(super) struct HeavyRequests {
    beat: Beat,
    tickets: u64,
    /// The tickets of the last burst's dear requests.
    waiting: Vec<(Party, Vec<u64>)>,
}

impl HeavyRequests {
    fn ticketed(&mut self, requests: impl Iterator<Item = Request>) -> Vec<(u64, Request)> {
        let asks: Vec<_> = (FIRST_TICKET + self.tickets..).zip(requests).collect();
        self.tickets += asks.len() as u64;
        asks
    }
}

impl Lie for HeavyRequests {
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        if !self.beat.is_due(scene, effects) {
            return;
        }
        let (me, list_len) = (scene.identity.me, scene.engine.limits().list_len);
        let honest = scene.identity.committee().all() - scene.cast.coalition;
        let mut stale = std::mem::take(&mut self.waiting).into_iter();
        for peer in honest.iter() {
            let dealt =
                scene.dealings().filter(|(_, d)| d.dealer == peer && !d.seeded.contains(me));
            let deltas = dealt.flat_map(|(session, dealing)| {
                let count = session.shape_of(dealing).pieces(scene.identity.committee()).len();
                let piece = |index| avss::Topic::Piece(avss::Whole::Delta(dealing.id), index);
                let topics = [avss::Topic::PostedDelta(dealing.id)].into_iter();
                topics
                    .chain((0..count as u32).map(piece))
                    .map(|topic| Request::In(session.id, topic.into()))
            });
            let sessions = scene.engine.ledger().sessions.values();
            let proposals = sessions.map(|s| session::Request::Proposal(s.terms.proposal).into());
            let asks = self.ticketed(proposals.chain(deltas).take(list_len));
            self.waiting.push((peer, asks.iter().map(|(ticket, _)| *ticket).collect()));
            let drops = stale.next().map_or(Vec::new(), |(_, tickets)| tickets);
            effects.sends.push((peer, Message::Ask(asks, drops)));
        }
        let has_room =
            |peer: &Party| scene.links.to(*peer).queued[Urgency::Prompt as usize] < QUEUED;
        if let Some(victim) = honest.iter().next().filter(has_room) {
            for count in [list_len; 16].into_iter().chain([64 * list_len]) {
                let never =
                    (self.tickets..).map(|at| session::Request::Proposal(nothing(at)).into());
                effects
                    .sends
                    .push((victim, Message::Ask(self.ticketed(never.take(count)), Vec::new())));
            }
        }
    }
}

fn nothing(salt: u64) -> tidewater_base::Digest {
    let mut digest = tidewater_base::Digest::default();
    digest.0[..8].copy_from_slice(&salt.to_le_bytes());
    digest
}

/// Asks for one repair after another, and fills its blocks with the votes that cost most to refuse.
#[derive(Default)]
pub(super) struct JunkVotes(Beat);

impl Lie for JunkVotes {
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        if !self.0.is_due(scene, effects) {
            return;
        }
        let (me, limits) = (scene.identity.me, scene.engine.limits());
        for open in scene.engine.ledger().sessions.values() {
            let inputs = open.accepted().filter(|input| open.may_repair(me, input.dealer));
            let mut inputs: Vec<_> =
                inputs.map(|input| input.id).take(open.repair_batch(limits)).collect();
            inputs.sort_unstable();
            effects.votes.push(Vote::In(open.id, avss::Motion::Repair(inputs).into()));
        }
        for keeper in scene.engine.ledger().keepers.values().map(|keeper| &keeper.session) {
            let lost = keeper.filers.base_lot().map(kept::Motion::Lost);
            let motions = lost.into_iter().chain([kept::Motion::Expired(true)]);
            effects.votes.extend(motions.map(|motion| Vote::In(keeper.id, motion.into())));
        }
        let count = (limits.votes_per_party * scene.identity.committee().n).min(MOST_VOTES);
        let salt = scene.clock.now.as_millis();
        let cancel = |name| Vote::decide(Subject::Approval(name), Decision::end(Revision::FIRST));
        effects.votes.extend((0..count).map(|at| cancel(format!("{salt}.{at}"))));
    }
}

/// Keeps the log busy with harmless votes, for a lie that is told there.
pub(super) struct Chatter {
    length: usize,
    next: Duration,
}

impl Chatter {
    /// About one vote a round on a wide-area network.
    const PAUSE: Duration = Duration::from_millis(300);

    /// A liar whose votes are a little longer than this.
    pub fn of(length: usize) -> Self {
        Self { length, next: Duration::ZERO }
    }
}

impl Lie for Chatter {
    fn act(&mut self, scene: &mut Scene, effects: &mut Effects) {
        if scene.engine.ledger().sessions.is_empty() {
            return;
        }
        if scene.clock.now >= self.next {
            self.next = scene.clock.now + Self::PAUSE;
            let subject = Subject::Abandonment("-".repeat(self.length));
            effects.votes.push(Vote::decide(subject, Decision::end(Revision::FIRST)));
        }
        effects.wake_at(self.next);
    }
}
