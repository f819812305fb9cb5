//! The engine: one party's tasks, driven turn by turn.
//!
//! A turn should cost what has changed, not what exists. Decided lots stay in the ledger for
//! laggards, so an ordinary turn skips them (`session/recent.rs`), and likewise parked sessions in
//! which nothing is under way (`context/rest.rs`). Finding what is dead and can be erased takes a
//! walk over the whole ledger, so that *review* is done less often the larger the ledger is
//! (`engine/review.rs`). The node also leaves up to 5 ms between the engine's turns, so that a
//! trickle of inputs is taken in batches (its `driver/pace.rs`).

mod answers;
mod former;
mod keeping;
mod lacks;
pub(crate) mod night;
mod report;
mod review;
pub(crate) mod tasks;
mod watch;

use crate::{
    Clock, Command, Effects, Headroom, Input, Ledger, Limits, Links, Message, Refusal, Rejected,
    Reply, Request,
    context::{
        cx::{Cx, Io, one},
        serving::{Serve, Serving},
        view::View,
    },
    member::{desk::Desk, filing::use_spares, proposals::Proposals},
    membership::{self, Membership, Start},
    orders::OrderTask,
    records::Records,
    results::Results,
    series::Editor,
};
use bytes::Bytes;
use review::Review;
use std::collections::{BTreeMap, BTreeSet};
use tasks::Tasks;
use tidewater_base::{Disk, Entropy, Identity, Party};
use tidewater_log::Event;

/// How a party behaves. An [`Engine`] is honest; the lab wraps one to make a liar.
///
/// The driver feeds a batch of inputs and commands, takes a turn, commits the disk, and only then
/// releases the effects and replies.
pub trait Conduct {
    /// Takes note of an input. The work follows in the next turn.
    fn handle(&mut self, clock: Clock, disk: &mut dyn Disk, input: Input);
    /// Records a request from the bank's own client.
    fn command(
        &mut self,
        clock: Clock,
        disk: &mut dyn Disk,
        command: Command,
    ) -> Result<Reply, Refusal>;
    /// Does all that can be done now, which may take a second.
    fn turn(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) -> Effects;
    /// The engine within.
    fn engine(&self) -> &Engine;
}

/// One party's protocol.
///
/// A driver runs it through [`Conduct`]. Here a bank approves a session, and gets the votes for its log.
///
/// ```
/// use tidewater_base::{Identity, MemoryDisk, Revision};
/// use tidewater_program::Job;
/// use tidewater_protocol::{Clock, Command, Conduct, Cutoff, Engine, Input, Limits, Links, Proposal};
///
/// let identity = Identity::for_tests(4, 0).remove(0);
/// let disk = &mut MemoryDisk::default();
/// // A real driver draws the entropy afresh at each start.
/// let mut engine = Engine::new(identity, Limits::default(), [7; 32], disk);
/// let clock = Clock::default();
///
/// // It takes no command until its log has caught up.
/// engine.handle(clock, disk, Input::Log(tidewater_log::Event::CaughtUp));
/// let source = "input x: integer in 0 .. 9\noutput total: integer = sum(x)".into();
/// let job = Job { source, ..Job::default() }.into();
/// let proposal = Proposal { name: "sum".into(), job, cutoff: Cutoff::Manual, cold: false };
/// engine.command(clock, disk, Command::Approve(proposal, Revision::FIRST))?;
///
/// // The driver commits the disk before it gives these votes to the log, or sends anything.
/// let effects = engine.turn(clock, disk, &Links::default());
/// assert_eq!(effects.votes.len(), 2);
/// # Ok::<(), tidewater_protocol::Refusal>(())
/// ```
pub struct Engine {
    pub(crate) shared: EngineState,
    pub(crate) tasks: Tasks,
    /// The task that carries out standing orders. It gives commands to the other tasks, as the
    /// bank's client does.
    orders: OrderTask,
    serving: Serving,
    /// Until the state that the epoch starts from is here.
    start: Option<Start>,
    /// The key that this state has for the log's coin.
    coin: Option<tidewater_log::coin::Dealt>,
    review: Review,
    snapshots: Vec<(u64, Bytes)>,
    /// Whether the ledger has broken an invariant at some snapshot since this party started.
    is_ledger_faulty: bool,
    /// By author, the votes that the ledger has ignored since this party started.
    pub(crate) rejected: Vec<BTreeMap<Rejected, u64>>,
}

/// What a [`Cx`] borrows.
pub(crate) struct EngineState {
    pub identity: Identity,
    pub limits: Limits,
    pub ledger: Ledger,
    pub io: Io,
    /// The log has confirmed that this party is current. Until then it neither votes nor answers.
    pub active: bool,
    changed: bool,
    epoch: u64,
    entropy: Entropy,
}

impl EngineState {
    pub fn has_left(&self) -> bool {
        self.io.has_left()
    }

    fn cx<'a>(&'a mut self, clock: Clock, disk: &'a mut dyn Disk, links: &'a Links) -> Cx<'a> {
        let Self { identity, limits, ledger, io, changed, entropy, .. } = self;
        Cx {
            clock,
            me: identity.me,
            committee: identity.committee(),
            identity,
            limits,
            ledger,
            links,
            epoch: self.epoch,
            changed: *changed,
            thorough: false,
            entropy,
            disk,
            io,
        }
    }
}

impl Engine {
    /// Starts or restarts a party. `entropy` must be fresh each time.
    pub fn new(identity: Identity, limits: Limits, entropy: [u8; 32], disk: &mut dyn Disk) -> Self {
        Self::within(Headroom::default(), identity, limits, entropy, disk)
    }

    /// The same on a host that may have less memory than when the disk was written.
    pub fn within(
        headroom: Headroom,
        identity: Identity,
        limits: Limits,
        entropy: [u8; 32],
        disk: &mut dyn Disk,
    ) -> Self {
        let committee = identity.committee();
        let entropy = Entropy::new(entropy);
        let mut io = Io::new(&identity, &limits, &entropy, disk);
        io.headroom = headroom;
        use_spares(disk, identity.roster.id());
        let desk = Desk::load(disk);
        let mut proposals = Proposals::open(disk);
        for terms in desk.consent.approvals.values() {
            proposals.compile(disk, &limits, headroom, terms.proposal, committee.n);
        }
        let results = Results::load(disk, &identity);
        let records = Records::load(disk, &identity, &limits, &entropy);
        let start = Start::of(&identity.roster);
        Self {
            shared: EngineState {
                identity,
                limits,
                ledger: Ledger::new(committee),
                io,
                active: false,
                changed: true,
                epoch: 0,
                entropy,
            },
            tasks: Tasks {
                desk,
                results,
                records,
                membership: Membership::load(disk),
                editor: Editor::load(disk),
                works: BTreeMap::new(),
                keeping: keeping::Keeping::load(disk),
                idle: BTreeMap::new(),
                carriers: BTreeMap::new(),
                receipts: Default::default(),
                proposals,
                pulled: BTreeSet::new(),
                outline: Default::default(),
                swept: None,
            },
            orders: OrderTask::default(),
            serving: Serving::new(committee.n),
            start,
            coin: None,
            review: Review::default(),
            snapshots: Vec::new(),
            is_ledger_faulty: false,
            rejected: vec![BTreeMap::new(); committee.n],
        }
    }

    /// Keeps the bank's books from every job that fails this test, also if they were approved and saved before.
    pub fn deal_books_only_if(
        &mut self,
        is_allowed: impl Fn(&tidewater_program::Job) -> bool + Send + Sync + 'static,
    ) {
        self.shared.io.may_deal_book = Box::new(is_allowed);
    }

    /// Lets figures through that break their bounds, so that a test can play a bank that cheats.
    /// A proof that fails shows such figures to everyone.
    #[cfg(feature = "hooks")]
    pub fn deal_unchecked_figures(&mut self) {
        self.shared.io.deals_unchecked = true;
    }

    /// Gives an input that this engine did not deal a record with nothing in it, so that peers ack a liar's forgery.
    #[cfg(feature = "hooks")]
    pub fn vouch_for_inputs(&mut self, clock: Clock, disk: &mut dyn Disk) {
        self.tasks.records.vouch(&mut self.shared.cx(clock, disk, &Links::default()));
    }

    fn takes_commands(&self) -> bool {
        self.shared.active
    }

    /// Posts the endings that came before this party had caught up, ahead of all that it does then.
    fn number_endings(&mut self, clock: Clock, disk: &mut dyn Disk) {
        if self.takes_commands() {
            for ending in self.shared.io.outbox.take_unnumbered(disk, &self.shared.ledger) {
                // Whoever gave it has been told to try again, and hears of any refusal then.
                drop(self.command(clock, disk, ending.into()));
            }
        }
    }

    fn read_log(&mut self, clock: Clock, disk: &mut dyn Disk, event: Event) {
        let EngineState { identity, limits, ledger, io, active, changed, .. } = &mut self.shared;
        *changed = true;
        match event {
            Event::Commit { index, votes, snapshot } => {
                for (author, reason) in ledger.apply(&identity.roster, limits, &votes) {
                    tracing::debug!(author, %reason, "the ledger ignored a vote");
                    *self.rejected[author].entry(reason).or_default() += 1;
                    if reason == Rejected::Rationed {
                        io.reputation.note_rationed(disk, author);
                    }
                }
                let is_checked = snapshot || cfg!(debug_assertions);
                if is_checked && let Err(invariant) = ledger.check(identity.committee(), limits) {
                    tracing::error!(
                        invariant,
                        commit = index,
                        "the ledger has broken an invariant"
                    );
                    self.is_ledger_faulty = true;
                    debug_assert!(false, "commit {index} has broken an invariant: {invariant}");
                }
                let own = votes.iter().filter(|(author, _)| *author == identity.me);
                let newest_cast = own.filter_map(|(_, vote)| io.unordered.remove(vote)).max();
                if let Some(cast) = newest_cast {
                    io.note_trip(clock.now - cast, limits.tuning.grace);
                }
                self.snapshots.extend(snapshot.then(|| (index, ledger.snapshot())));
            }
            Event::Restore { state, .. } => {
                *ledger = Ledger::restore(&state).expect(
                    "an honest party vouched for the snapshot, so only a newer release can have \
                     made it unreadable",
                );
                io.unordered.clear();
                io.rest.wake_all();
                self.review = Review::default();
            }
            Event::Rations(rations) => {
                io.ration_used = rations.own_percent;
                rations.rationed.iter().for_each(|party| io.reputation.note_rationed(disk, party));
            }
            Event::CaughtUp => {
                if !std::mem::replace(active, true) {
                    io.reputation.note_own_start(disk, clock.unix);
                }
                self.tasks.results.start(ledger, identity.me);
            }
        }
    }

    fn receive(&mut self, clock: Clock, from: Party, message: Message) {
        match message {
            Message::Ask(asks, drops) => {
                self.serving.receive(&self.shared.limits, from, asks, drops)
            }
            Message::HandBack(tickets) => self.shared.io.asking.ask_again(from, &tickets),
            Message::Part(part, bytes) => {
                self.shared.io.asking.receive(clock.now, from, part, bytes);
            }
        }
    }

    fn start_from(&mut self, clock: Clock, disk: &mut dyn Disk, ledger: Ledger) {
        self.shared.ledger = ledger;
        self.coin = self.start.as_mut().and_then(|start| start.coin.take());
        for event in self.start.take().into_iter().flat_map(|start| start.backlog) {
            self.handle(clock, disk, Input::Log(event));
        }
    }

    /// The whole turn of a party that has not caught up. It casts no vote and signs nothing. It serves
    /// the epoch's first state all the same, as its own log may be waiting for peers that lack that.
    fn catch_up(
        &mut self,
        clock: Clock,
        disk: &mut dyn Disk,
        links: &Links,
        effects: &mut Effects,
    ) {
        let cx = &mut self.shared.cx(clock, disk, links);
        let fetched = self.start.as_mut().and_then(|start| start.fetch(cx));
        if self.start.is_none() {
            self.tasks.fetch_certified(cx);
        }
        let EngineState { identity, io, limits, .. } = &mut self.shared;
        (effects.sends, effects.wake, effects.halt) =
            (io.asking.flush(io.reachable, limits.list_len), io.wake.take(), io.halt);
        if self.start.is_none() && Start::of(&identity.roster).is_some() {
            self.serving.answer(clock.now, limits, links, effects, |request, _, _| match request {
                Request::Membership(membership::Request::State) => {
                    Start::serve(disk, &identity.roster).into()
                }
                _ => Serve::Later,
            });
        }
        if let Some(ledger) = fetched {
            self.start_from(clock, disk, ledger);
            effects.wake_at(clock.now);
        }
    }

    /// The whole turn of a party that has left.
    fn fetch_last_results(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) -> Effects {
        let Tasks { results, proposals, records, .. } = &mut self.tasks;
        let cx = &mut self.shared.cx(clock, disk, links);
        records.fetch(cx);
        records.open_copies(cx, results, proposals);
        results.follow_past(cx, proposals);
        records.follow_discards(cx, results);
        let (mut effects, limits) = (Effects::default(), cx.limits);
        let serve = |request: &Request, asker, _| match request {
            Request::Records(news @ crate::records::Request::News(..)) => {
                records.serve(&mut cx.view(), *news, asker)
            }
            _ => Serve::Never,
        };
        self.serving.answer(clock.now, limits, links, &mut effects, serve);
        let EngineState { io, limits, .. } = &mut self.shared;
        effects.sends.extend(io.asking.flush(io.reachable, limits.list_len));
        let wake = [effects.wake, io.wake.take()].into_iter().flatten().min();
        Effects { wake, halt: io.halt, ..effects }
    }

    /// Lets the bank's orders act on the status that the other tasks have left.
    fn attend_orders(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) {
        if self.orders.is_ready(&mut self.shared.cx(clock, disk, links), &self.tasks) {
            let status = self.status(clock).into();
            self.orders.advance(&mut self.shared.cx(clock, disk, links), &mut self.tasks, status);
        }
    }

    /// Hands this party's messages to itself straight back, and says whether there were any.
    fn loop_back(&mut self, clock: Clock, sends: &mut Vec<(Party, Message)>) -> bool {
        let me = self.shared.identity.me;
        let before = sends.len();
        for (_, message) in sends.extract_if(.., |(to, _)| *to == me) {
            self.receive(clock, me, message);
        }
        sends.len() < before
    }
}

impl Conduct for Engine {
    fn handle(&mut self, clock: Clock, disk: &mut dyn Disk, input: Input) {
        match input {
            Input::Log(event) => match &mut self.start {
                Some(start) => start.backlog.push(event),
                None => self.read_log(clock, disk, event),
            },
            Input::Begin(change) => {
                let roster = &self.shared.identity.roster;
                if let Some(ledger) =
                    self.start.as_mut().and_then(|it| it.begin(disk, roster, *change))
                {
                    self.start_from(clock, disk, ledger);
                }
            }
            Input::Message { from, bytes } => {
                if let Some(message) =
                    Message::decode(bytes).filter(|m| m.fits(&self.shared.limits))
                {
                    self.receive(clock, from, message);
                }
            }
            Input::LinkUp(peer) => {
                let EngineState { io, identity, .. } = &mut self.shared;
                let is_new = io.reachable.insert(peer);
                if is_new && io.reachable.len() == identity.committee().quorum() {
                    io.quorum_back = clock.now;
                }
                io.reputation.link_starts[peer].note(clock.now);
                io.asking.link_reset(peer);
                self.tasks.records.link_up(peer);
                self.serving.link_up();
            }
            Input::Resources(resources) => self.tasks.set_resources(&mut self.shared.io, resources),
            Input::Orders(orders, host) => self.orders.set_orders(orders, host),
            Input::Past(terms) => self.tasks.results.set_past(disk, terms),
            Input::Left(leavers) => {
                self.shared.io.leavers = leavers | one(self.shared.identity.me);
                self.shared.ledger.names = membership::Endings::load(disk);
                self.tasks.records.leave();
                disk.remove_prefix(crate::kept::store::PREFIX);
            }
            Input::Outdated => self.tasks.keeping.is_outdated = true,
            Input::Damaged(place) => {
                self.tasks.results.note_damage(disk, &mut self.tasks.proposals, place)
            }
            Input::Recount => {
                self.tasks.results.recount(disk, &mut self.tasks.proposals);
                self.review.owe();
            }
            Input::BookWaits(night) if self.shared.active => crate::orders::say_book_waits(
                &mut self.shared.cx(clock, disk, &Links::default()),
                night,
            ),
            Input::Expire(place) if self.shared.active || self.shared.has_left() => {
                let Tasks { results, proposals, .. } = &mut self.tasks;
                results.expire(disk, &self.shared.ledger, proposals, place);
                self.tasks.records.review_discard(&self.tasks.results, place);
            }
            Input::Expire(_) | Input::BookWaits(_) | Input::ChoreDone | Input::DamagedRecord => {}
            Input::Parting(pieces) => self.tasks.records.take_parting(disk, pieces),
            Input::FormerReaders(keys) => {
                let links = Links::default();
                self.tasks.records.name_readers(&mut self.shared.cx(clock, disk, &links), keys)
            }
            Input::Reseal => {
                self.shared.io.rest.wake_all();
                self.tasks.records.reseal(&mut self.shared.cx(clock, disk, &Links::default()))
            }
            Input::Successor(roster) => self.tasks.records.set_successor(roster),
            Input::KeysErased => self.tasks.results.forget_old_keys(),
            Input::Key(key) => self.tasks.membership.add_key(key),
            Input::Sealer(sealer) => self.tasks.records.set_sealer(sealer),
            Input::Keep(record, content) => {
                let links = Links::default();
                let cx = &mut self.shared.cx(clock, disk, &links);
                self.tasks.records.keep(cx, record, Vec::from_iter(content.map(|it| *it)));
            }
            Input::KeepTogether(record, contents) => {
                let links = Links::default();
                self.tasks.records.keep(&mut self.shared.cx(clock, disk, &links), record, contents);
            }
            Input::Recovered(content) => {
                self.shared.io.rest.wake_all();
                let (links, Tasks { records, results, proposals, .. }) =
                    (Links::default(), &mut self.tasks);
                records.recover(
                    &mut self.shared.cx(clock, disk, &links),
                    results,
                    proposals,
                    *content,
                );
            }
            Input::Upload(upload) => {
                self.shared.io.rest.wake(upload.book.docket.session);
                self.tasks.carriers.entry(upload.book.docket.session).or_default().offer(*upload)
            }
            Input::ConfirmReceipt { proposal, seat, challenge } => {
                self.tasks.receipts.confirm(proposal, seat, challenge)
            }
            Input::SeekReceipt { proposal, seat } => self.tasks.receipts.seek(proposal, seat),
            Input::DamagedSeats(session) => self.tasks.results.roots.recheck(disk, &session),
            Input::Lineage(rosters) => {
                self.orders.set_lineage(rosters.iter().map(|roster| roster.id()).collect());
                self.tasks.records.set_lineage(disk, &rosters);
                self.tasks.results.roots.set_lineage(rosters);
            }
            Input::Ungated(release) => self.shared.io.ungated = release,
            Input::Seek(proposal) => self.tasks.proposals.seek(proposal),
            Input::LinkDown(peer) => {
                self.lose_link(clock, peer);
                self.serving.link_reset(peer);
            }
        }
    }

    fn command(
        &mut self,
        clock: Clock,
        disk: &mut dyn Disk,
        command: Command,
    ) -> Result<Reply, Refusal> {
        if !self.takes_commands() {
            if let Some((subject, meant)) = command.ending() {
                self.shared.io.outbox.end_later(disk, &self.shared.ledger, subject, meant);
            }
            return Err(Refusal::CatchingUp);
        }
        self.number_endings(clock, disk);
        self.tasks.command(&mut self.shared.cx(clock, disk, &Links::default()), command)
    }

    fn turn(&mut self, clock: Clock, disk: &mut dyn Disk, links: &Links) -> Effects {
        let mut effects =
            Effects { snapshots: std::mem::take(&mut self.snapshots), ..Effects::default() };
        if self.shared.has_left() {
            return self.fetch_last_results(clock, disk, links);
        }
        if !self.takes_commands() {
            self.shared.io.outbox.follow_endings(disk, &self.shared.ledger);
        }
        if !self.shared.active {
            self.catch_up(clock, disk, links, &mut effects);
            return effects;
        }
        self.number_endings(clock, disk);
        let mut cx = self.shared.cx(clock, disk, links);
        let entries = cx.awake().map(|s| s.avss.dealings.len() + s.blobs.len()).sum::<usize>()
            + cx.io.rest.count();
        cx.thorough = self.review.begins(clock.now, cx.changed, entries, cx.limits.tuning.grace);
        cx.changed =
            cx.io.rest.begin_turn(cx.ledger, cx.committee, cx.changed, cx.thorough) || cx.thorough;
        cx.epoch += u64::from(cx.changed);
        self.tasks.advance(&mut cx);
        self.shared.epoch = cx.epoch;
        self.shared.changed = false;
        self.attend_orders(clock, disk, links);
        let EngineState { io, limits, .. } = &mut self.shared;
        effects.sends = io.asking.flush(io.reachable, limits.list_len);
        self.loop_back(clock, &mut effects.sends);

        let mut cx = self.shared.cx(clock, disk, links);
        let limits = cx.limits;
        let serve = |request: &Request, asker, paid| {
            self.tasks.serve(&mut View { paid, ..cx.view() }, request, asker)
        };
        self.serving.answer(clock.now, limits, links, &mut effects, serve);
        self.tasks.end_turn(&mut cx);
        let has_answered_itself = self.loop_back(clock, &mut effects.sends);
        let at_once = has_answered_itself.then_some(clock.now);
        let wakes = [at_once, effects.wake, self.shared.io.wake.take(), self.review.wake()];
        effects.wake = wakes.into_iter().flatten().min();
        effects.confirmations = std::mem::take(&mut self.tasks.receipts.confirmed);
        effects.receipts = std::mem::take(&mut self.tasks.receipts.gathered);
        effects.ordered = std::mem::take(&mut self.orders.approvals);
        effects.votes = std::mem::take(&mut self.shared.io.votes);
        effects.awaits_vote = self.shared.io.awaits_vote.take();
        effects.chores = std::mem::take(&mut self.shared.io.chores);
        match self.shared.io.halt {
            None => effects,
            halt => Effects { halt, ..Effects::default() },
        }
    }

    fn engine(&self) -> &Engine {
        self
    }
}
