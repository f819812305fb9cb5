//! What a party does with each message.

use super::Replica;
use super::joining::JoinReport;
use crate::block::Malformed;
use crate::dag::Gap;
use crate::delivery::MAX_WANTED;
use crate::fetch::{History, Orphan, PullOutcome, UnreadAnswer};
use crate::parcel::Label;
use crate::sprint::StretchBlocks;
use crate::wire::{Hinted, Message, Outbox, others};
use std::ops::ControlFlow;
use std::time::Duration;
use tidewater_base::{Digest, Disk, Party, PartySet};

/// A fork this many rounds old may still be news to the others.
const FRESH_FORK: u64 = 2;

/// Why a block was not added.
enum BlockRefusal {
    Needless,
    Forged,
    Early(Gap),
    /// The block is a fork, and its bearer has passed on too many for now.
    Blocked(Duration),
}

impl Replica {
    /// Returns the work done, beyond that of any message and of the replies.
    pub fn receive(
        &mut self,
        now: Duration,
        disk: &mut dyn Disk,
        from: Party,
        message: Message,
        out: &mut Outbox,
    ) -> usize {
        let me = self.identity.me;
        self.effort.note_time(now);
        match message {
            Message::Hello(nonce) => {
                let newest = [me, from].map(|author| self.newest_of(author));
                out.send(from, &Message::Report { nonce, horizon: self.dag.horizon(), newest });
            }
            Message::Report { nonce, horizon, newest } => {
                if self.joining.as_ref().is_some_and(|joining| joining.nonce() == nonce) {
                    self.take_report(now, from, horizon, newest);
                }
            }
            Message::Block(hinted) if hinted.block.body.author == from => {
                self.sprint.note_round(from, hinted.block.body.round);
                if self.unread.is_empty() && !self.effort.is_spent() {
                    self.show(now, from, *hinted);
                } else if self.is_well_formed(from, &hinted) {
                    self.unread.push(*hinted);
                }
            }
            Message::Fork(rivals) => {
                let outcome = &mut PullOutcome::default();
                _ = rivals.iter().try_for_each(|it| self.add_passed_on(now, from, it, outcome));
            }
            Message::Pull(pull) => {
                if pull.horizon < self.dag.horizon() {
                    self.snapshots.offer(PartySet::from_iter([from]), out);
                }
                let (history, work) = pull.answer(&self.dag, [me, from], &self.config);
                out.send(from, &Message::History(history));
                return work;
            }
            Message::History(history) => self.take_history(now, from, history, out),
            Message::WantRounds(want) => {
                let (blocks, work) = want.answer(&self.dag, me, &self.config);
                out.send(from, &Message::Rounds(want.rounds.start, blocks));
                return work;
            }
            Message::Rounds(first, mut blocks) => {
                let good = blocks.iter().take_while(|it| self.is_well_formed(from, it)).count();
                blocks.truncate(good);
                self.sprint.received(now, from, first, blocks);
            }
            Message::Behind => self.pleas.hear(now),
            Message::Parcel(parcel) if parcel.author == from && parcel.is_well_formed() => {
                let label = parcel.label();
                self.delivery.take(&mut self.depot, label, &parcel);
                if self.cursor.is_fresh(&label) {
                    self.depot.receive(label, parcel, self.config.parcels_in_flight);
                }
            }
            Message::WantParcels(labels) => self.serve(from, &labels, out),
            Message::Parcels(parcels) if parcels.len() <= MAX_WANTED => {
                self.delivery.received(now, &mut self.depot, from, parcels);
            }
            Message::Ordered(label) => self.own.witnessed(from, &label),
            Message::Vouch(vouch) => self.snapshots.note_vouch(from, vouch),
            Message::Offer(vouched) => return self.snapshots.offered(now, from, vouched, out),
            Message::WantChunks(digests) => self.snapshots.serve(disk, from, &digests, out),
            Message::Chunk(chunk) => self.snapshots.received(now, from, chunk),
            Message::Again | Message::Block(_) | Message::Parcel(_) | Message::Parcels(_) => {}
        }
        0
    }

    /// Takes a peer's answer to this start's hello.
    fn take_report(
        &mut self,
        now: Duration,
        from: Party,
        horizon: u64,
        newest: [Option<Box<Hinted>>; 2],
    ) {
        let mut blocks = Vec::new();
        for hinted in newest.into_iter().flatten() {
            blocks.push(self.show(now, from, *hinted));
        }
        if let Some(joining) = &mut self.joining {
            joining.reported(from, JoinReport { horizon, blocks });
        }
    }

    /// Takes the answer to a pull, or blocks that nobody asked for. While one is not yet read to its end,
    /// others count as lost. They mostly have the same blocks.
    fn take_history(&mut self, now: Duration, from: Party, history: History, out: &mut Outbox) {
        let History { salt, blocks, rest } = history;
        if self.answer.is_none() {
            let (blocks, outcome) = (blocks.into_iter(), PullOutcome::default());
            self.read_answer(now, UnreadAnswer { from, salt, blocks, rest, outcome }, out);
        } else if self.fetcher.awaits(from, &salt) {
            self.fetcher.relink(from);
        }
    }

    /// Reads an answer as far as this turn's effort goes.
    fn read_answer(&mut self, now: Duration, mut answer: UnreadAnswer, out: &mut Outbox) {
        let UnreadAnswer { from, salt, rest, .. } = answer;
        let known = self.forks.ignored(now);
        while !self.effort.is_spent()
            && let Some(hinted) = answer.blocks.next()
        {
            if self.add_passed_on(now, from, &hinted, &mut answer.outcome).is_break() {
                answer.blocks = Default::default();
            }
        }
        if self.fetcher.awaits(from, &salt) {
            self.tell_forks(self.forks.ignored(now) - known, out);
        }
        if answer.blocks.len() > 0 {
            self.answer = Some(answer);
            return;
        }
        let was_in_vain = self.fetcher.answered(now, from, salt, rest, answer.outcome);
        // The block that it reported may have dropped out of its history since.
        if was_in_vain
            && let Some(joining) = &self.joining
            && !joining.confirmed(&self.dag, self.identity.me).contains(from)
        {
            out.send(from, &Message::Hello(joining.nonce()));
        }
    }

    /// Answers a request for parcels. Those that are gone are in our snapshot.
    fn serve(&self, to: Party, labels: &[Label], out: &mut Outbox) {
        let mut parcels = Vec::new();
        let mut weight = 0;
        for label in labels.iter().take(MAX_WANTED) {
            if let Some(parcel) =
                self.depot.get(label).filter(|_| weight <= self.config.answer_bytes)
            {
                weight += label.weight;
                parcels.push(parcel.clone());
            }
        }
        if parcels.len() < labels.len() {
            self.snapshots.offer(PartySet::from_iter([to]), out);
        }
        out.send(to, &Message::Parcels(parcels));
    }

    fn is_well_formed(&self, from: Party, Hinted { block, hints }: &Hinted) -> bool {
        let committee = self.dag.committee();
        let checked = match &block.body {
            body if body.log != self.leaders.log().into() => Err(Malformed::OtherLog),
            _ if hints.len() > committee.n => Err(Malformed::Members),
            body => body.check(committee, &self.config),
        };
        checked.inspect_err(|why| tracing::debug!(from, %why, "the log refused a block")).is_ok()
    }

    /// Takes a block whose history `from` should have, and returns its round and digest.
    fn show(&mut self, now: Duration, from: Party, hinted: Hinted) -> (u64, Digest) {
        let round = hinted.block.body.round;
        let digest = hinted.block.body.digest();
        if self.is_well_formed(from, &hinted) {
            self.add_or_keep(now, from, Orphan { digest, hinted, since: now, retries: 0 });
        }
        (round, digest)
    }

    fn add_or_keep(&mut self, now: Duration, from: Party, orphan: Orphan) -> bool {
        match self.add(now, from, orphan.digest, &orphan.hinted) {
            Ok(()) => return true,
            Err(BlockRefusal::Early(gap)) => self.fetcher.keep(from, gap, orphan),
            Err(BlockRefusal::Blocked(_)) => self.fetcher.keep(from, Gap::Hints, orphan),
            Err(BlockRefusal::Needless | BlockRefusal::Forged) => {}
        }
        false
    }

    /// Adds the blocks that came before their history or their turn, as far as this turn's effort goes.
    pub(super) fn adopt_waiting_blocks(&mut self, now: Duration, out: &mut Outbox) {
        if let Some(answer) = self.answer.take() {
            self.read_answer(now, answer, out);
        }
        let mut progress = true;
        while progress && !self.effort.is_spent() {
            progress = false;
            for (from, orphan) in self.fetcher.take_ready(&self.dag) {
                progress |= self.add_or_keep(now, from, orphan);
            }
            let batch = self.sprint.take_batch(&self.dag);
            if let Some(batch) = batch {
                self.add_batch(now, batch);
                progress = true;
            }
            if !progress {
                progress = self.read_unread(now);
            }
        }
    }

    /// Reads up to a round's worth of the unread blocks, and says whether there were any. More at once
    /// could pile up behind one orphan whose parent has come meanwhile.
    fn read_unread(&mut self, now: Duration) -> bool {
        let has_any = !self.unread.is_empty();
        for _ in 0..self.dag.committee().n {
            let Some(hinted) = self.unread.pop() else { break };
            self.show(now, hinted.block.body.author, hinted);
        }
        has_any
    }

    fn add_batch(&mut self, now: Duration, mut batch: StretchBlocks) {
        let mut gap = None;
        let mut untried = std::mem::take(&mut batch.blocks).into_iter();
        while let Some(hinted) = untried.next() {
            if self.effort.is_spent() {
                batch.blocks.extend([hinted].into_iter().chain(untried));
                return self.sprint.put_back(batch);
            }
            match self.add(now, batch.peer, hinted.block.body.digest(), &hinted) {
                Ok(()) | Err(BlockRefusal::Needless | BlockRefusal::Blocked(_)) => {}
                Err(BlockRefusal::Early(Gap::Parent(round, _))) => {
                    gap.get_or_insert(round);
                    batch.blocks.push(hinted);
                }
                Err(BlockRefusal::Early(Gap::Hints)) => batch.blocks.push(hinted),
                Err(BlockRefusal::Forged) => break,
            }
        }
        self.sprint.tried(&self.dag, batch, gap);
    }

    /// Shows everyone the newest fork of each of these authors. Whoever lacks one of the two blocks
    /// cannot read what the others build on it, and would need a round trip to ask.
    fn tell_forks(&self, authors: PartySet, out: &mut Outbox) {
        let recent = self.dag.top().saturating_sub(FRESH_FORK)..=self.dag.top();
        for author in authors.iter() {
            let is_forked = |round: &u64| self.dag.forkers(*round).contains(author);
            let Some(round) = recent.clone().rfind(is_forked) else { continue };
            let export = |place| self.dag.export(place, self.forks.authors(), 0);
            let mut rivals = self.dag.rivals(round, author).map(export);
            let Some(first) = rivals.next() else { continue };
            let Some(second) = rivals.next() else { continue };
            out.multicast(others(&self.identity), &Message::Fork([first, second].into()));
        }
    }

    /// Adds one of a message's blocks, and says whether to go on to the next.
    fn add_passed_on(
        &mut self,
        now: Duration,
        from: Party,
        hinted: &Hinted,
        outcome: &mut PullOutcome,
    ) -> ControlFlow<()> {
        if !self.is_well_formed(from, hinted) {
            return ControlFlow::Break(());
        }
        match self.add(now, from, hinted.block.body.digest(), hinted) {
            Ok(()) => outcome.added = true,
            Err(BlockRefusal::Needless) => {}
            Err(BlockRefusal::Early(_)) => outcome.gaps = true,
            Err(BlockRefusal::Blocked(time)) => outcome.blocked_until = Some(time),
            // So one message never costs more than one wasted signature check.
            Err(BlockRefusal::Forged) => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    /// Adds a well-formed block. The signature is checked last, as it costs the most.
    fn add(
        &mut self,
        now: Duration,
        from: Party,
        digest: Digest,
        hinted: &Hinted,
    ) -> Result<(), BlockRefusal> {
        let body = &hinted.block.body;
        if self.dag.covers(body.round, &digest) {
            return Err(BlockRefusal::Needless);
        }
        let is_fork = self.dag.first(body.round, body.author).is_some();
        if is_fork && let Some(time) = self.forks.blocked_until(now, from) {
            return Err(BlockRefusal::Blocked(time));
        }
        let hints = self.dag.resolve(hinted).map_err(BlockRefusal::Early)?;
        if !self.identity.roster.verify(body.author, digest, &hinted.block.signature) {
            return Err(BlockRefusal::Forged);
        }
        let place = self.insert(digest, Hinted { block: hinted.block.clone(), hints });
        self.segments.note(place);
        if is_fork {
            self.fetcher.note_fork(body.round, body.author);
            self.forks.charge(now, from, body.round);
            self.forks.record(now, body.author);
        } else if place.round + 1 >= self.dag.top() {
            self.effort.note_block();
        }
        Ok(())
    }
}
