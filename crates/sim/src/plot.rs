//! Faults, and the points of a night at which they strike.

use crate::{Loss, Machine, Moment, Packet, Scenario, Traffic, World, ms, uplink::Uplink};
use std::{collections::VecDeque, time::Duration};
use tidewater_base::{Party, PartySet, Revision};
use tidewater_protocol::{
    Command, Ledger, Vote, kept,
    ledger::{Lot, LotPhase, Session},
    preprocessing::Motion::Stranded,
};

/// A plot gives up waiting after this long, since its own faults may be what holds the night up.
const PATIENCE: Duration = ms(60_000);

/// A point of a night, as the log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// The session has opened.
    Opened,
    /// This many inputs are accepted.
    Filed(usize),
    /// A lot has reached this phase.
    Lot(LotPhase),
    /// The stock is full.
    Stocked,
    /// A lot of new stock has reached this phase.
    Refill(LotPhase),
    /// A filer's book is live.
    Carried,
    /// A fold is in flight.
    Cut,
    /// This many seats have a folded book.
    Folded(usize),
    /// The contributors are fixed.
    Sealed,
    /// A party has named its outcome in the log.
    Named,
    /// A quorum has passed a checkpoint of the evaluation.
    Checkpoint,
    /// The ledger has fixed the outcome.
    Computed,
    /// Some party has delivered the result.
    Delivered,
    /// The session is cancelled, or a quorum has delivered its result.
    Over,
}

impl Milestone {
    /// Whether this night has come so far. One that is over has passed them all.
    pub fn is_reached(self, ledger: &Ledger, night: usize) -> bool {
        let name = Scenario::name(night);
        let Some(session) = ledger.session_named(&name) else {
            return ledger.names.contains(&name);
        };
        match self {
            Self::Opened => true,
            Self::Filed(count) => session.accepted().count() >= count,
            Self::Lot(phase) => session.preprocessing.lots.values().any(|lot| lot.phase() >= phase),
            Self::Stocked => session.is_stocked(),
            Self::Refill(phase) => refill_phase(session) >= Some(phase),
            Self::Carried => !session.filers.books.is_empty(),
            Self::Cut => session.filers.tranche.is_some(),
            Self::Folded(count) => session.filers.seats.len() >= count,
            Self::Sealed => session.is_sealed(),
            Self::Named => !session.computed.is_empty(),
            Self::Checkpoint => !session.online.attempt.checkpoints.is_empty(),
            Self::Computed => session.outcome.is_some(),
            Self::Delivered => !session.done.is_empty(),
            Self::Over => false,
        }
    }
}

/// How far the foremost lot has come of a stock that is being made anew, beside the old one or not.
pub(crate) fn refill_phase(session: &Session) -> Option<LotPhase> {
    let attempt = &session.online.attempt;
    let is_kept = session.preprocessing.refill.is_some();
    let is_new = |lot: &&Lot| match is_kept {
        true => attempt.tape.iter().all(|entry| entry.lot != lot.id),
        false => attempt.number > 0 && !session.is_stocked(),
    };
    let lots = session.preprocessing.lots.values().filter(|lot| !lot.is_masks());
    lots.filter(is_new).map(Lot::phase).max()
}

/// One step of a plot.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Waits this long.
    Wait(Duration),
    /// Waits until this night has come so far, for a minute at most.
    Until(usize, Milestone),
    /// These liars begin to lie.
    Lie(PartySet),
    /// These parties crash.
    Crash(PartySet),
    /// This party crashes in the next turn of this machine that writes, or else in a minute.
    CrashInWrite(Party, Machine, Moment),
    /// These parties start again, unless another plot has crashed them too.
    Restart(PartySet),
    /// This party's disks are copied.
    Backup(Party),
    /// This party, which is down, loses its disks.
    Lose(Party, Loss),
    /// Waits, however long it takes, until this party takes commands.
    Joined(Party),
    /// Waits, however long it takes, until this party reports that it has caught up.
    CaughtUp(Party),
    /// Waits for that too, but for a minute at most.
    Recovery(Party),
    /// These messages to and from these parties are held back. Links stay up.
    Starve(PartySet, Traffic),
    /// Only those to them are.
    Deafen(PartySet, Traffic),
    /// Only those from them are.
    Gag(PartySet, Traffic),
    /// Ends every hold that named exactly these parties.
    Feed(PartySet),
    /// These parties never send again, although their links stay up.
    Silence(PartySet),
    /// These parties' engines send at most this many bytes a second from now on.
    Throttle(PartySet, u64),
    /// Each turn of this party's engine takes this much longer from now on. Its log and its chores do not.
    Drag(Party, Duration),
    /// Every link of these parties breaks, and is made anew.
    Reset(PartySet),
    /// These parties have the disk for just one run of the first night, also after restarts.
    Cramp(PartySet),
    /// Every party has the disk for the largest night and this percentage more, beside the others' terms.
    Tighten(u64),
    /// This party says that it is stranded in the first night, whether or not it is.
    Strand(Party),
    /// This party says that it has lost the kept nights, whether or not it has.
    Refold(Party),
    /// Every bank says at once that this night's manual cut-off has come.
    CutOff(usize),
    /// This party votes to cancel this night, once it sees that open.
    Cancel(usize, Party),
    /// This party approves the night again, once the log has that vote.
    Relent(usize, Party),
    /// Waits until the log has ordered that too. All three end when the night is sealed.
    Relented(usize, Party),
    /// These parties vote to abandon this night, as far as their nodes are up and willing.
    Abandon(usize, PartySet),
    /// These parties withdraw their votes to abandon this night.
    Resume(usize, PartySet),
    /// These parties vote to forget this night's annex, as far as their nodes are up and willing.
    Forget(usize, PartySet),
    /// This party's wall clock is set this far ahead.
    Clock(Party, Duration),
}

/// Holds back some messages.
pub(crate) struct Dam {
    from: PartySet,
    to: PartySet,
    traffic: Traffic,
    starved: PartySet,
}

impl Dam {
    pub fn holds(&self, packet: &Packet) -> bool {
        self.from.contains(packet.from)
            && self.to.contains(packet.to)
            && self.traffic.includes(packet)
    }
}

/// What remains of a plot.
pub(crate) struct Plot {
    pub steps: VecDeque<Step>,
    /// When the first step became the first.
    pub since: Duration,
}

impl Plot {
    /// Takes every step that is due, and says whether there was one.
    pub fn advance(&mut self, world: &mut World) -> bool {
        let before = self.steps.len();
        while self.steps.front().is_some_and(|step| step.take(world, world.now() - self.since)) {
            self.steps.pop_front();
            self.since = world.now();
        }
        self.steps.len() < before
    }
}

impl Step {
    /// Takes the step, which has been due for `waited`, and says whether it is over.
    fn take(self, world: &mut World, waited: Duration) -> bool {
        let all = world.scenario.committee.all();
        match self {
            Self::Wait(time) => return waited >= time,
            Self::Until(night, milestone) => {
                return waited >= PATIENCE || milestone.is_reached(world.ledger(), night);
            }
            Self::Joined(party) => return world.status(party).is_some_and(|status| status.active),
            Self::CaughtUp(party) => return !world.nodes[party].recovering,
            Self::Recovery(party) => return waited >= PATIENCE || !world.nodes[party].recovering,
            Self::CrashInWrite(party, machine, moment) => {
                let node = &mut world.nodes[party];
                if node.process.is_some() && waited < PATIENCE {
                    node.armed = Some((machine, moment));
                    return false;
                }
                world.crash(party);
            }
            Self::Cancel(night, party) => return world.cancel(night, party),
            Self::Relent(night, party) => return world.relent(night, party),
            Self::Relented(night, party) => return world.has_relented(night, party),
            Self::Abandon(night, by) => by.iter().for_each(|it| world.abandon(night, it, false)),
            Self::Resume(night, by) => by.iter().for_each(|it| world.abandon(night, it, true)),
            Self::Forget(night, by) => by.iter().for_each(|party| {
                drop(world.command(party, Command::forget(Scenario::name(night), Revision::FIRST)))
            }),
            Self::Clock(party, ahead) => world.set_clock(party, ahead),
            Self::Lie(liars) => liars.iter().for_each(|liar| world.nodes[liar].switch.turn_on()),
            Self::Crash(parties) => parties.iter().for_each(|party| world.crash(party)),
            Self::Restart(parties) => parties.iter().for_each(|party| world.restart(party)),
            Self::Tighten(percent) => world.tighten(percent),
            Self::Cramp(parties) => parties.iter().for_each(|party| world.cramp(party)),
            Self::Strand(party) => {
                let stranded =
                    |it: &Session| Vote::In(it.id, Stranded(it.online.attempt.id).into());
                world.session(0).map(stranded).iter().for_each(|vote| world.cast(party, vote));
            }
            Self::Refold(party) => {
                let lost = |it: &kept::Keeper| {
                    Some(Vote::In(
                        it.session.id,
                        kept::Motion::Lost(it.session.filers.base_lot()?).into(),
                    ))
                };
                let vote = world.ledger().keepers.values().find_map(lost);
                vote.iter().for_each(|vote| world.cast(party, vote));
            }
            Self::CutOff(night) => {
                world.clients.iter_mut().for_each(|bank| bank.diaries[night].is_urged = true)
            }
            Self::Backup(party) => world.nodes[party].back_up(),
            Self::Lose(party, loss) => world.lose(party, loss),
            Self::Starve(parties, traffic) => world.dams.extend([
                Dam { from: all, to: parties, traffic, starved: parties },
                Dam { from: parties, to: all, traffic, starved: parties },
            ]),
            Self::Deafen(parties, traffic) => {
                world.dams.push(Dam { from: all, to: parties, traffic, starved: parties });
            }
            Self::Gag(parties, traffic) => {
                world.dams.push(Dam { from: parties, to: all, traffic, starved: parties });
            }
            Self::Feed(parties) => {
                world.dams.retain(|dam| dam.starved != parties);
                world.release();
            }
            Self::Silence(parties) => world.silent = world.silent | parties,
            Self::Drag(party, time) => world.nodes[party].drag = time,
            Self::Throttle(parties, bytes_per_s) => parties.iter().for_each(|party| {
                world.nodes[party].uplink.get_or_insert_with(|| Uplink::new(bytes_per_s));
            }),
            Self::Reset(parties) => parties.iter().for_each(|party| world.reset_links(party)),
        }
        true
    }
}
