//! What honest parties may reveal, and that they never reveal two versions of anything.

use super::{
    Breach, Promise, Tally,
    masks::{self, Masks, Opening},
};
use crate::{Machine, Packet, Scenario, epochs::Epoch, plot::refill_phase};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_algebra::ring::Column;
use tidewater_base::{Digest, Party, PartySet, PublicKey};
use tidewater_program::Item;
use tidewater_protocol::{
    AttemptId, Batch, DealingId, Ledger, Limits, LotId, Message, Motion, Proposal, Request,
    SessionId, Topic, Vote,
    avss::{self, Whole},
    ledger::{Dealing, LotPhase, LotState, LotUse, Session},
    preprocessing,
};

pub(crate) struct Privacy {
    honest: PartySet,
    proposals: Vec<Proposal>,
    masks: Masks,
    /// By server, asker and ticket. A liar may give one ticket two meanings, and then it has none.
    tickets: BTreeMap<(Party, Party, u64), Option<Request>>,
    /// By server, asker, request and part.
    answers: BTreeMap<(Party, Party, Request, usize), Digest>,
    /// The keys of filers that deal badly.
    cheats: BTreeSet<PublicKey>,
    /// The dealings whose member or filer may deal badly.
    corrupt: BTreeSet<(SessionId, DealingId)>,
    /// Who lied under each earlier roster.
    old_liars: BTreeMap<Digest, PartySet>,
    /// For each lot that was ever on a tape: the attempt, and its items' places.
    assigned: BTreeMap<LotId, (AttemptId, BTreeMap<Item, Range<u64>>)>,
    burnt: BTreeSet<LotId>,
    burnt_dealings: BTreeSet<(SessionId, DealingId)>,
    /// The lots that were seen with a slice that is never used.
    spoilt: BTreeSet<LotId>,
    /// For each repair lot, whom it serves and for which inputs.
    repairs: BTreeMap<LotId, (Party, Vec<DealingId>)>,
    /// The attempts that followed another.
    retries: BTreeSet<AttemptId>,
    /// How far the new stock of each open session has come.
    refills: BTreeMap<SessionId, LotPhase>,
}

impl Privacy {
    pub fn new(scenario: &Scenario, epoch: &Epoch, cheats: BTreeSet<PublicKey>) -> Self {
        let honest = scenario.honest();
        let masks = Masks::new(scenario.committee);
        let proposals = (0..scenario.nights.len()).map(|night| scenario.proposal(night)).collect();
        Self {
            honest,
            proposals,
            masks,
            tickets: BTreeMap::new(),
            answers: BTreeMap::new(),
            cheats,
            corrupt: BTreeSet::new(),
            old_liars: epoch.liars.clone(),
            assigned: BTreeMap::new(),
            burnt: BTreeSet::new(),
            burnt_dealings: BTreeSet::new(),
            spoilt: BTreeSet::new(),
            repairs: BTreeMap::new(),
            retries: BTreeSet::new(),
            refills: BTreeMap::new(),
        }
    }

    /// Takes note of what the ledger permits, and checks that it gives nothing out twice.
    pub fn follow(&mut self, ledger: &Ledger, tally: &mut Tally) -> Result<(), Breach> {
        for session in ledger.all_sessions() {
            self.learn_shapes(session);
            let night =
                ledger.keeper_of_former(session.id).and(ledger.kept.named(&session.terms.name));
            let old_liars =
                night.and_then(|it| it.former.as_ref()).map(|it| self.old_liars[&it.roster]);
            let is_corrupt = |dealing: &&Dealing| match dealing.is_book() {
                true => self.cheats.contains(&session.filers.entry_of(dealing.id).key),
                false if let Some(liars) = old_liars => liars.contains(dealing.dealer),
                false => !self.honest.contains(dealing.dealer),
            };
            self.corrupt.extend(
                session.avss.dealings.values().filter(is_corrupt).map(|d| (session.id, d.id)),
            );
            if session.online.attempt.number > 0 {
                let is_new = self.retries.insert(session.online.attempt.id);
                tally.add("new attempts", is_new.into());
            }
            self.follow_refill(session, tally);
            self.follow_lots(session, tally)?;
            self.follow_tapes(session, tally)?;
        }
        tally.add("convictions", ledger.record.convicts.len() as u64 - tally.of("convictions"));
        Ok(())
    }

    /// Counts how far new stock had come when the seal came.
    fn follow_refill(&mut self, session: &Session, tally: &mut Tally) {
        let before = self.refills.remove(&session.id);
        if !session.is_sealed() {
            self.refills.extend(refill_phase(session).map(|phase| (session.id, phase)));
            return;
        }
        tally.count(match (before, session.is_stocked()) {
            (None, _) => return,
            (Some(_), false) => "seals after the old stock went",
            (Some(LotPhase::Dealing), true) => "seals while a refill is dealt",
            (Some(LotPhase::Reducing), true) => "seals while a refill is reduced",
            (Some(LotPhase::Checking), true) => "seals while a refill is checked",
            (Some(LotPhase::Decided), true) => "seals while a refill is partly made",
        });
    }

    fn learn_shapes(&mut self, session: &Session) {
        let earlier = self.masks.dealt.insert(session.id, session.dealt());
        if earlier.is_none() {
            let pieces = session.repaired_pieces(self.masks.committee);
            self.masks
                .pieces
                .insert(session.id, pieces.iter().map(|piece| piece.extent()).collect());
            let totals = session.terms.filers.as_ref().map(|terms| terms.totals.clone());
            let totals = totals
                .or_else(|| Some(masks::by_precision(&session.terms.kept.keeps.as_ref()?.columns)));
            self.masks.totals.extend(totals.map(|totals| (session.id, totals)));
            let limits =
                if session.cipher().is_some() { Limits::tiny_encrypted() } else { Limits::tiny() };
            let banks = self.masks.committee.n;
            let proposal = self.proposals.iter().find(|night| night.name == session.terms.name);
            let plan = proposal.and_then(|proposal| limits.compile(proposal, banks).ok());
            let paced = plan.map(|plan| (limits.pace(&plan), plan));
            self.masks.plans.extend(paced.map(|(pace, plan)| (session.id, (plan, pace))));
        }
    }

    fn follow_lots(&mut self, session: &Session, tally: &mut Tally) -> Result<(), Breach> {
        for lot in session.preprocessing.lots.values() {
            if lot.is_burnt() && !self.burnt.contains(&lot.id) {
                self.burnt.insert(lot.id);
                self.burnt_dealings.extend(lot.dealings.values().map(|id| (session.id, *id)));
                tally.count(if matches!(lot.usage, LotUse::Trial(_)) {
                    "trials"
                } else {
                    "burnt lots"
                });
            }
            if let LotState::Decided { cut, good, .. } = &lot.state
                && good.len() < cut.kings.len()
                && !self.spoilt.contains(&lot.id)
            {
                self.spoilt.insert(lot.id);
                tally.add("lost slices", (cut.kings.len() - good.len()) as u64);
            }
            if let LotUse::Repair(party, inputs) = &lot.usage {
                let usage = (*party, inputs.clone());
                let same = *self.repairs.entry(lot.id).or_insert(usage.clone()) == usage;
                let why = || format!("the masks of lot {} have two uses", lot.id);
                Promise::Privacy.require(same && lot.cut().is_none() && !lot.is_burnt(), why)?;
            }
        }
        Ok(())
    }

    fn follow_tapes(&mut self, session: &Session, tally: &mut Tally) -> Result<(), Breach> {
        let mut ends = BTreeMap::<Item, u64>::new();
        for entry in &session.online.attempt.tape {
            let is_bundle = |item: &Item| matches!(item, Item::Products { pattern, .. } if pattern.products() > 1);
            if entry.spans.keys().any(is_bundle) && !self.assigned.contains_key(&entry.lot) {
                tally.count("lots of bundles");
            }
            let is_window = |item: &Item| matches!(item, Item::Blinded { .. });
            if entry.spans.keys().any(is_window) && !self.assigned.contains_key(&entry.lot) {
                tally.count("lots for windows");
            }
            let place = (session.online.attempt.id, entry.spans.clone());
            let once = *self.assigned.entry(entry.lot).or_insert(place.clone()) == place;
            let mut spans = entry.spans.iter();
            let apart =
                spans.all(|(item, span)| ends.insert(*item, span.end).unwrap_or(0) <= span.start);
            let unburnt = !self.burnt.contains(&entry.lot);
            let why =
                || format!("lot {} is on a tape, and is burnt or was there before", entry.lot);
            Promise::Privacy.require(once && apart && unburnt, why)?;
        }
        Ok(())
    }

    /// A complaint reveals the complainer's shares, and a confession all that the dealer dealt.
    pub fn voted(&self, party: Party, vote: &Vote, tally: &mut Tally) -> Result<(), Breach> {
        if let Vote::In(_, Motion::Avss(avss::Motion::Complain(_, avss::Grounds::Slip(_)))) = vote {
            tally.count("complaints of slips");
        }
        let is_harmless = match vote {
            Vote::In(
                session,
                Motion::Avss(avss::Motion::Complain(
                    dealing,
                    avss::Grounds::Key(_) | avss::Grounds::Slip(_),
                )),
            ) => self.corrupt.contains(&(*session, *dealing)),
            Vote::In(_, Motion::Preprocessing(preprocessing::Motion::Confess(lot, _))) => {
                self.burnt.contains(lot) && !self.assigned.contains_key(lot)
            }
            _ => true,
        };
        Promise::Privacy
            .require(is_harmless, || format!("party {party} reveals secrets in {vote:?}"))
    }

    pub fn arrived(&mut self, packet: &Packet) {
        if packet.machine == Machine::Engine
            && let Some(Message::Ask(asks, _)) = Message::decode(packet.bytes.clone())
        {
            for (ticket, request) in asks {
                let meaning = self.tickets.entry((packet.to, packet.from, ticket));
                meaning.or_insert(Some(request.clone())).take_if(|known| *known != request);
            }
        }
    }

    pub fn sent(
        &mut self,
        from: Party,
        to: Party,
        message: &Message,
        tally: &mut Tally,
    ) -> Result<Option<Request>, Breach> {
        let Message::Part(part, bytes) = message else { return Ok(None) };
        let request = self.tickets.get(&(from, to, part.ticket)).cloned().flatten();
        let (Some(Request::In(session, topic)), true) = (&request, self.honest.contains(from))
        else {
            return Ok(request);
        };
        let why = |what| format!("party {from} gives party {to} {what} {topic:?}");
        Promise::Privacy.require(self.may_answer(*session, *topic, to), || why("the secret"))?;
        match *topic {
            // A dealer that has lost its figures says so. A repaired Δ lacks the blinding.
            Topic::Avss(avss::Topic::PostedDelta(_) | avss::Topic::Piece(Whole::Delta(_), _))
                if bytes.is_empty() =>
            {
                return Ok(request);
            }
            Topic::Avss(avss::Topic::Piece(Whole::Delta(_), _)) => tally.count("pieces dealt"),
            Topic::Avss(avss::Topic::Piece(Whole::Fragments(_), _)) => {
                tally.count("fragments of long books")
            }
            Topic::Avss(avss::Topic::Piece(Whole::Evidence(_), _)) => {
                tally.count("pieces shown to judges")
            }
            Topic::Avss(avss::Topic::Piece(Whole::Exposed(_), _)) => {
                tally.count("pieces exposed");
                return Ok(request);
            }
            Topic::Avss(avss::Topic::Piece(Whole::Repair(lot), index)) => {
                tally.count("repair answers");
                tally.count("pieces repaired");
                self.masks.record_repair((*session, lot, index), from, bytes);
            }
            // A slot may see several drafts, each with its own pads.
            Topic::Avss(topic) if topic.slot().is_some() => return Ok(request),
            // Two drafts of a king that has lost its disk differ only by what liars told it.
            Topic::Preprocessing(preprocessing::Topic::Draft(_)) => return Ok(request),
            Topic::Avss(avss::Topic::Exposure(_)) => {
                tally.count("exposure answers");
                return Ok(request);
            }
            Topic::Avss(avss::Topic::CarriedSlip(..)) => tally.count("slips shown to judges"),
            Topic::Avss(avss::Topic::OwnStrip(_)) => tally.count("strips given for rebuilding"),
            Topic::Avss(avss::Topic::Repair(lot)) => {
                tally.count("repair answers");
                self.masks.record_repair((*session, lot, 0), from, bytes);
            }
            Topic::Opening { batch: Batch::FoldTotal(lot), hop, .. } => {
                self.masks.record_fold(*session, lot, hop, from, to, bytes);
            }
            Topic::Opening { batch: Batch::Step(attempt, step, chunk), hop, .. } => {
                let opening = Opening { session: *session, attempt, step, chunk };
                self.masks.record(opening, hop, from, to, bytes);
            }
            _ => {}
        }
        let digest = Digest::of_bytes("tidewater 1 simulated answer", bytes);
        let key = (from, to, Request::In(*session, *topic), part.index);
        if let Some(earlier) = self.answers.insert(key, digest) {
            tally.count("answers given again");
            Promise::Privacy.require(earlier == digest, || why("a second version of"))?;
        }
        Ok(request)
    }

    fn may_answer(&self, session: SessionId, topic: Topic, asker: Party) -> bool {
        match topic {
            Topic::Avss(
                avss::Topic::Exposure(dealing) | avss::Topic::Piece(Whole::Exposed(dealing), _),
            ) => {
                self.corrupt.contains(&(session, dealing))
                    || self.burnt_dealings.contains(&(session, dealing))
            }
            Topic::Avss(
                avss::Topic::Evidence(dealing) | avss::Topic::Piece(Whole::Evidence(dealing), _),
            ) => self.corrupt.contains(&(session, dealing)),
            Topic::Avss(avss::Topic::Repair(lot) | avss::Topic::Piece(Whole::Repair(lot), _)) => {
                self.repairs.get(&lot).is_some_and(|(owner, _)| *owner == asker)
            }

            _ => true,
        }
    }

    /// Every value that the evaluations have opened.
    pub fn opened(&self) -> Vec<Column> {
        self.masks.opened().flat_map(|(_, columns)| columns).collect()
    }

    /// The values of each repair, and then of each fold.
    pub fn under_lots(&self) -> Vec<Vec<Column>> {
        self.masks.under_lots().map(|(_, columns)| columns).collect()
    }

    pub fn conclude(
        &self,
        parts: &BTreeMap<Digest, Vec<Column>>,
        tally: &mut Tally,
    ) -> Result<(), Breach> {
        self.masks.conclude(parts, tally)
    }
}
