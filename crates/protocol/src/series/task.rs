//! A member's part in every series, whether or not its bank has an order: it keeps their documents, and
//! checks each candidate.

use super::{
    api::{Command, SeriesStatus},
    check::Checked,
    deposits::Deposit,
    documents::{DOCUMENTS, Document},
    rules::Vote,
    shelter::Shelter,
    state::{Candidate, Series},
};
use crate::{
    Headroom, Ledger, MAX_DOCUMENT, MAX_TABLES, MIN_DEPOSIT, Request, Resources,
    context::{chores::ChoreResult, cx::Cx, pursuit::Pursuit, waits::Wait},
    decisions::{self, Subject, Value},
    member::spare::Spare,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tidewater_base::{Digest, Disk, PartySet};

/// How many documents are kept or fetched for the bank's clients, beside those that the ledger needs.
const MAX_HELD: usize = 4;
/// The bytes of a series' publications that are kept for reviews. They are in no session's charge, so they must
/// stay small beside any disk. All of the usual size fit.
pub(super) const MAX_LISTED_BYTES: usize = MAX_HELD * MAX_TABLES;
/// A test run tries each series on its tables, so no version comes from this long before.
const BEFORE_A_SWITCH: Duration = Duration::from_secs(600);
const TOO_LONG: &str = "this node does without some tables, as they are too long for its memory";
const BEYOND_SHARE: &str =
    "this node does without an order's tables, as they pass their banks' shares of its disk";
const TOO_LARGE: &str = "its night needs more disk or memory than a quorum's nodes have";

pub(crate) struct Editor {
    stored: BTreeSet<Digest>,
    /// The lengths of those that publications or orders name, once they have been looked up.
    lengths: BTreeMap<Digest, usize>,
    pursuits: BTreeMap<Digest, Pursuit>,
    /// For each document that it seeks, the peers whose answers were too long for this party's memory.
    too_long: BTreeMap<Digest, PartySet>,
    /// The documents that it does without, as an honest member has shown them to be too long.
    forgone: BTreeSet<Digest>,
    /// The memory that it had then.
    headroom: Headroom,
    /// Newest first.
    held: Vec<Digest>,
    /// The last check of each prefix.
    checks: BTreeMap<String, CheckChore>,
    /// Whether it lacks listed tables, or a deposit, that a quorum has saved.
    lacks_listed: bool,
    /// Before this it starts to fetch no other listed tables, which bounds the work that a publisher causes.
    rests_until: Duration,
    /// The same for each bank's deposits.
    deposits_rest_until: BTreeMap<String, Duration>,
    /// The searches for deposits, by their numbers.
    deposit_pursuits: BTreeMap<u64, DepositPursuit>,
    shelter: Shelter,
    /// The host's disk as it was last measured, and what its deposits took beside that.
    disk: Option<(u64, u64)>,
    /// The lengths of the documents that came when the disk had no space for them.
    unsaved: BTreeMap<Digest, u64>,
    /// The deposits that it has logged as too long for its memory or its disk.
    told: BTreeSet<u64>,
    /// The number of the last deposit at its first turn. A later one has its quorum without this party's lost disks.
    last_awaited: Option<u64>,
}

struct DepositPursuit {
    pursuit: Pursuit,
    since: Duration,
    /// Whether this party has not caught up without it.
    is_awaited: bool,
}

struct CheckChore {
    candidate: Candidate,
    awaited: ChoreResult<(Checked, bool)>,
    checked: Option<Checked>,
    /// The memory and the number of documents that it had, unless those were enough. With more it checks again.
    means: Option<(Headroom, usize)>,
    /// Whether more than t members have said that they cannot afford its publication.
    is_too_large: bool,
    /// No other publication is fetched or checked before this, which bounds the work that a publisher causes.
    rests_until: Duration,
}

impl Ledger {
    /// The documents that nights need. A quorum has saved each.
    fn documents_in_use(&self) -> impl Iterator<Item = Digest> {
        self.series.values().flat_map(|series| {
            let version = series.version.iter();
            let version = version
                .flat_map(|it| [series.terms.digest, it.publication.tables, it.reviewed.tables]);
            let nights = series.nights.iter().filter(|night| !self.is_over(&night.name));
            let last = series.last.iter().map(|night| night.publication.1);
            let former = series.former.iter().map(|it| it.tables);
            // Carried tables are checked against these again, if they become contested.
            let before = series.carried.and_then(|it| it.before);
            let nights = nights.flat_map(|night| night.tables);
            version.chain(nights).chain(last).chain(former).chain(before)
        })
    }

    /// Whether a bank has said that it has a document.
    fn holds(&self, bank: &str, digest: Digest) -> bool {
        let mut listed = self.series.values().flat_map(|series| &series.publications);
        let mut deposits = self.deposits.all.values();
        listed.any(|it| {
            it.publication.tables == digest
                && (it.carriers.contains(bank) || it.reviewers.contains(bank))
        }) || deposits.any(|it| it.digest == digest && it.holders.contains(bank))
    }
}

impl Editor {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let (lengths, pursuits, held, checks, lacks_listed, rests_until) = Default::default();
        let stored = DOCUMENTS.keys(disk).into_iter().collect();
        let (deposits_rest_until, deposit_pursuits, last_awaited) = Default::default();
        Self {
            stored,
            lengths,
            pursuits,
            too_long: BTreeMap::new(),
            forgone: BTreeSet::new(),
            headroom: Headroom::default(),
            held,
            checks,
            lacks_listed,
            rests_until,
            deposits_rest_until,
            deposit_pursuits,
            shelter: Shelter::default(),
            disk: None,
            unsaved: BTreeMap::new(),
            told: BTreeSet::new(),
            last_awaited,
        }
    }

    pub fn command(&mut self, cx: &mut Cx, command: Command) {
        let digest = match command {
            Command::Cast(prefix, vote) => return cx.vote(crate::Vote::Series(prefix, vote)),
            Command::Seek(digest) => digest,
            Command::Keep(document) => {
                let digest = document.digest();
                if self.stored.insert(digest) {
                    DOCUMENTS.put_bytes(cx.disk, &digest, document.0);
                }
                digest
            }
        };
        // Whoever seeks it may have found it damaged.
        if !DOCUMENTS.contains(cx.disk, &digest) {
            self.stored.remove(&digest);
        }
        self.held.retain(|other| *other != digest);
        self.held.insert(0, digest);
        self.held.truncate(MAX_HELD);
    }

    /// Whether it has all that nights and reviews need. Otherwise restores in turn could wear that away.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        let is_settled = |digest| self.stored.contains(&digest) || self.forgone.contains(&digest);
        !self.lacks_listed && ledger.documents_in_use().all(is_settled)
    }

    /// The documents that it is fetching, in order.
    pub fn missing(&self) -> impl Iterator<Item = &Digest> {
        self.pursuits.keys()
    }

    pub fn status(&self, ledger: &Ledger) -> SeriesStatus {
        let objection = |(prefix, check): (&String, &CheckChore)| {
            let too_large = check.is_too_large.then(|| TOO_LARGE.to_owned());
            let cause = check.checked.as_ref()?.as_ref().err().cloned().or(too_large)?;
            let stands = ledger.series.get(prefix)?.candidate()? == check.candidate;
            stands.then(|| (prefix.clone(), cause))
        };
        SeriesStatus {
            all: ledger.series.clone(),
            decisions: ledger.decisions.clone(),
            deposits: ledger.deposits.clone(),
            echoes: ledger.echoes.clone(),
            missing: self.missing().copied().collect(),
            objections: self.checks.iter().filter_map(objection).collect(),
        }
    }

    /// `in_use` is the memory that nights take. A publication is checked in what they leave.
    pub fn advance(&mut self, cx: &mut Cx, resources: &Resources, in_use: u64) {
        let ledger = cx.ledger;
        if std::mem::replace(&mut self.headroom, cx.io.headroom) != cx.io.headroom {
            (self.too_long, self.forgone) = Default::default();
        }
        for check in self.checks.values_mut() {
            if let Some((checked, is_whole)) = check.awaited.take() {
                check.checked = Some(checked);
                check.means.take_if(|_| is_whole);
            }
        }
        if cx.thorough && !self.stored.is_empty() {
            self.stored = DOCUMENTS.keys(cx.disk).into_iter().collect();
        }
        self.checks.retain(|prefix, _| ledger.series.contains_key(prefix));
        let mut wanted = BTreeSet::from_iter(ledger.documents_in_use().chain(self.held.clone()));
        self.lacks_listed = false;
        for (prefix, series) in &ledger.series {
            wanted.extend(self.for_reviews(cx, prefix, series));
            wanted.extend(series.carried.map(|it| it.terms));
            wanted.extend(series.nights.back().map(|night| night.tables[0]));
            wanted.insert(series.terms.digest);
            wanted.extend(series.reviewed.as_ref().map(|it| it.tables));
            if let Some(candidate) = series.candidate() {
                let spare = self.headroom.beside(if candidate.is_review { 0 } else { in_use });
                let awaited = self.check(cx, (resources, spare), (prefix, series), candidate);
                wanted.extend(awaited.into_iter().flatten());
            }
        }
        self.pursuits.retain(|digest, _| wanted.contains(digest) && !self.stored.contains(digest));
        (&(&wanted - &self.stored) - &self.forgone).into_iter().for_each(|it| self.fetch(cx, it));
        wanted.extend(self.own_deposits(cx));
        wanted.extend(self.for_deposits(cx, resources));
        self.too_long.retain(|digest, _| self.pursuits.contains_key(digest));
        self.unsaved.retain(|digest, _| wanted.contains(digest));
        self.forgone.retain(|digest| wanted.contains(digest));
        if cx.thorough {
            let spent = self.stored.extract_if(.., |digest| !wanted.contains(digest));
            spent.for_each(|digest| DOCUMENTS.remove(cx.disk, &digest));
            self.lengths.retain(|digest, _| self.stored.contains(digest));
        }
    }

    /// The longest tables that it fetches. The awaited deposits that are fetched at once have as much together. Each
    /// has an honest holder, so the others' turn comes.
    fn longest(&self) -> usize {
        MAX_TABLES.min(self.headroom.longest_document())
    }

    /// The length of a document, if it is stored.
    fn len(&mut self, cx: &mut Cx, digest: Digest) -> Option<usize> {
        if self.stored.contains(&digest) && !self.lengths.contains_key(&digest) {
            match DOCUMENTS.len_of(cx.disk, &digest) {
                Some(len) => _ = self.lengths.insert(digest, len),
                None => _ = self.stored.remove(&digest),
            }
        }
        self.lengths.get(&digest).copied().filter(|_| self.stored.contains(&digest))
    }

    /// Whether a vote would replace an order by one whose long tables members have yet to save. A lost disk would then
    /// take both. Tables that the ledger has no room for are not waited for.
    pub fn holds_back(&self, cx: &Cx, vote: &decisions::Vote) -> bool {
        let decisions::Vote::Decide(Subject::Order(prefix), new) = vote else { return false };
        let (Value::Order(order), false) = (new.value, new.ended) else { return false };
        let (Ledger { decisions, deposits, .. }, bank) =
            (cx.ledger, &*cx.identity.roster.cards()[cx.me].name);
        let is_new = |digest: &Digest| {
            decisions.order_of(bank, prefix).is_some_and(|old| old.deposit() != Some(*digest))
        };
        let Some(digest) = order.deposit().filter(is_new) else { return false };
        if let Some(deposit) = deposits.of(bank, prefix, digest) {
            return !deposit.is_answered(cx.committee);
        }
        let is_admitted = |len| deposits.admit(decisions, (bank, prefix), (digest, len)).is_ok();
        self.stored.contains(&digest) && self.lengths.get(&digest).copied().is_none_or(is_admitted)
    }

    /// The long tables of this bank's newest orders. It tells the ledger their lengths.
    fn own_deposits(&mut self, cx: &mut Cx) -> Vec<Digest> {
        let (ledger, bank) = (cx.ledger, &cx.identity.roster.cards()[cx.me].name);
        let mut kept = Vec::new();
        for (subject, decision) in cx.decisions().all().filter(|(_, it)| !it.ended) {
            if let (Subject::Order(prefix), Value::Order(order)) = (subject, decision.value)
                && let Some(digest) = order.deposit()
                && ledger.deposits.of(bank, prefix, digest).is_none()
                && let Some(len @ MIN_DEPOSIT..) = self.len(cx, digest)
            {
                kept.push(digest);
                let admitted =
                    ledger.deposits.admit(&ledger.decisions, (bank, prefix), (digest, len));
                if admitted.is_ok() && ledger.takes_decisions() {
                    cx.vote(crate::Vote::Series(prefix.clone(), Vote::Deposit(digest, len)));
                }
            }
        }
        kept
    }

    /// The deposits to keep. It fetches those that it lacks, and tells the ledger which it has.
    fn for_deposits(&mut self, cx: &mut Cx, resources: &Resources) -> Vec<Digest> {
        let (deposits, bank) = (&cx.ledger.deposits, &cx.identity.roster.cards()[cx.me].name);
        let last_awaited = *self.last_awaited.get_or_insert(deposits.count);
        let is_lacking = |it: &Arc<Deposit>| !self.stored.contains(&it.digest);
        self.deposit_pursuits.retain(|number, _| deposits.all.get(number).is_some_and(is_lacking));
        self.told.retain(|number| deposits.all.contains_key(number));
        let sought = |number| deposits.all.get(&number).filter(|it| is_lacking(it));
        let end = self.shelter.advance(cx.now(), |number| Some(rest(cx, sought(number)?.len)));
        end.inspect(|end| cx.wake_at(*end));
        self.make_room(cx);
        let beyond = self.beyond_shares(cx, resources);
        let (mut kept, mut awaited_bytes) = (Vec::new(), 0);
        for (&number, deposit) in &deposits.all {
            let is_holder = deposit.holders.contains(bank);
            let is_too_long = deposit.len > self.headroom.longest_document();
            let is_awaited =
                deposit.is_secure && (is_holder || number <= last_awaited) && !is_too_long;
            // The next roster counts only the holders that the ledger knows of.
            let owes_word = !is_holder && cx.ledger.takes_decisions();
            let len = self.len(cx, deposit.digest);
            let has_lost = is_holder && len.is_none();
            let may_count = !(deposit.is_secure && is_too_long);
            self.lacks_listed |=
                has_lost && may_count || is_awaited && (len.is_none() || owes_word);
            // Its word would help to make the deposit secure, and the other holders may all be liars.
            if has_lost && !deposit.is_secure && cx.ledger.takes_decisions() {
                cx.vote(crate::Vote::Series(deposit.prefix.clone(), Vote::LostDeposit(number)));
            }
            awaited_bytes += if is_awaited && len.is_none() { deposit.len } else { 0 };
            let is_beyond = is_too_long || beyond.contains(&number);
            let lacks_room = is_beyond || deposit.len as u64 > cx.links.vacancy.free;
            let is_asked = !deposit.is_answered(cx.committee) && !deposit.decliners.contains(bank);
            if len.is_none() && lacks_room && is_asked && owes_word {
                let vote = Vote::DeclinesDeposit(number);
                cx.vote(crate::Vote::Series(deposit.prefix.clone(), vote));
            }
            match len {
                None if is_beyond => {
                    self.deposit_pursuits.remove(&number);
                    if self.told.insert(number) {
                        let cause = if is_too_long { TOO_LONG } else { BEYOND_SHARE };
                        tracing::warn!(prefix = deposit.prefix, "{cause}");
                    }
                }
                None if is_awaited && awaited_bytes > self.longest() => {
                    self.deposit_pursuits.remove(&number);
                }
                None => self.fetch_deposit(cx, number, deposit, is_awaited),
                // Its owner has lied. Shorter tables are kept, or they would be fetched again and again.
                Some(len) if len > deposit.len => continue,
                Some(len) if len == deposit.len && owes_word => {
                    let vote = Vote::HoldsDeposit(number);
                    cx.vote(crate::Vote::Series(deposit.prefix.clone(), vote));
                }
                Some(_) => {}
            }
            kept.push(deposit.digest);
        }
        kept
    }

    /// The deposits that it lacks, and has no room for. More than t honest members have had room for a secure one.
    fn beyond_shares(&mut self, cx: &Cx, resources: &Resources) -> BTreeSet<u64> {
        let deposits = &cx.ledger.deposits;
        let is_stored = |deposit: &Deposit| self.stored.contains(&deposit.digest);
        if self.disk.map(|(free, _)| free) != resources.host_disk {
            let stored = deposits.all.values().filter(|it| is_stored(it));
            let lens = BTreeMap::from_iter(stored.map(|it| (it.digest, it.len as u64)));
            self.disk = resources.host_disk.zip(Some(lens.values().sum()));
        }
        let spare = Spare::of(cx, self.disk.map(|(free, held)| free.saturating_add(held)));
        deposits.beyond(spare, |deposit| deposit.is_secure || is_stored(deposit))
    }

    /// Ends the searches whose unfinished answers do not fit in memory, since liars may never finish theirs. Those for
    /// deposits that may have no honest holder go first, and of those the oldest that is not [sheltered](Shelter).
    fn make_room(&mut self, cx: &Cx) {
        let (deposits, t) = (&cx.ledger.deposits.all, cx.committee.t());
        let mut ranked = Vec::from_iter(self.deposit_pursuits.iter().map(|(number, it)| {
            (
                it.is_awaited,
                deposits[number].holders.len() > t,
                self.shelter.has(*number),
                it.since,
                *number,
            )
        }));
        ranked.sort_unstable();
        // Those for the awaited deposits take at most half of this.
        let mut room = 4 * self.longest();
        for (.., number) in ranked.into_iter().rev() {
            let Deposit { digest, len, owners, .. } = &*deposits[&number];
            let request = Request::Deposit(*digest, *len);
            let parked = cx.io.asking.parked(&request).map(|(_, bytes)| bytes).sum();
            if let Some(left) = room.checked_sub(parked) {
                room = left;
                continue;
            }
            self.deposit_pursuits.remove(&number);
            self.shelter.add(number);
            // A search that began again at once would keep the answers.
            for owner in owners {
                let until = self.deposits_rest_until.entry(owner.clone()).or_default();
                *until = (*until).max(cx.now() + rest(cx, 0));
            }
        }
    }

    /// Asks a deposit's holders for it. Liars may deposit again and again, so one that is not awaited takes an owner's turn.
    fn fetch_deposit(&mut self, cx: &mut Cx, number: u64, deposit: &Deposit, is_awaited: bool) {
        let &Deposit { digest, len, .. } = deposit;
        if len as u64 > cx.links.vacancy.free {
            return self.await_space(cx);
        }
        let is_new = !self.deposit_pursuits.contains_key(&number);
        // A series may need the same document.
        if is_new && self.pursuits.contains_key(&digest) {
            return;
        }
        if is_new && !is_awaited && !self.shelter.has(number) {
            let rested_at =
                |owner| self.deposits_rest_until.get(owner).copied().unwrap_or_default();
            let first = deposit.owners.iter().map(|owner| (rested_at(owner), owner)).min();
            let (at, owner) = first.expect("a deposit ends with its last owner");
            if at > cx.now() {
                return cx.wake_at(at);
            }
            self.deposits_rest_until.insert(owner.clone(), cx.now() + rest(cx, len));
        }
        let holds =
            |party: &usize| deposit.holders.contains(&cx.identity.roster.cards()[*party].name);
        let holders = cx.others().iter().filter(holds).collect();
        let new = DepositPursuit { pursuit: Pursuit::default(), since: cx.now(), is_awaited };
        let own = self.deposit_pursuits.entry(number).or_insert(new);
        own.is_awaited = is_awaited;
        let request = Request::Deposit(digest, len);
        if let Some(found) = own.pursuit.answer(cx, request, holders, len, hashing_to(digest)) {
            self.save(cx, digest, found);
        }
    }

    /// The tables of the newest publications that fit, and of those that this bank has reviewed. It tells the
    /// ledger which it has. One that it lacks counts as the largest, so it waits for none that others drop.
    fn for_reviews(&mut self, cx: &mut Cx, prefix: &str, series: &Series) -> BTreeSet<Digest> {
        let bank = &cx.identity.roster.cards()[cx.me].name;
        let (mut kept, mut counted, mut bytes) = (BTreeSet::new(), BTreeSet::new(), [0; 2]);
        for listed in series.publications.iter().rev() {
            let digest = listed.publication.tables;
            if counted.insert(digest) {
                let len = self.len(cx, digest);
                bytes = [bytes[0] + len.unwrap_or(0), bytes[1] + len.unwrap_or(MAX_TABLES)];
            }
            let is_stored = self.stored.contains(&digest);
            let [fits, surely_fits] = bytes.map(|it| it <= MAX_LISTED_BYTES);
            if is_stored && (fits || listed.reviewers.contains(bank)) {
                kept.insert(digest);
                if !listed.carriers.contains(bank) && cx.ledger.takes_decisions() {
                    cx.vote(crate::Vote::Series(prefix.to_owned(), Vote::Holds(digest)));
                }
            } else if surely_fits {
                // Liars may list tables that nobody has.
                let is_owed = listed.carriers.len() >= cx.identity.committee().quorum();
                self.lacks_listed |= is_owed && !self.forgone.contains(&digest);
                if is_owed || self.pursuits.contains_key(&digest) || cx.now() >= self.rests_until {
                    kept.insert(digest);
                } else {
                    cx.wake_at(self.rests_until);
                }
            }
        }
        kept
    }

    /// Asks those who have said that they have it, and after them anybody.
    fn fetch(&mut self, cx: &mut Cx, digest: Digest) {
        if self.unsaved.get(&digest).is_some_and(|len| *len > cx.links.vacancy.free) {
            return self.await_space(cx);
        }
        let pursuit = self.pursuits.entry(digest).or_default();
        let untried = (cx.others() & cx.io.reachable) - pursuit.asked();
        let holds =
            |party: &usize| cx.ledger.holds(&cx.identity.roster.cards()[*party].name, digest);
        let holders = PartySet::from_iter(untried.iter().filter(holds));
        let holders = if holders.is_empty() { untried } else { holders };
        let is_terms = cx.ledger.series.values().any(|series| series.terms.digest == digest);
        let max_len = if is_terms { MAX_DOCUMENT } else { MAX_TABLES };
        if let Some(found) =
            pursuit.answer(cx, Request::Series(digest), holders, max_len, hashing_to(digest))
        {
            self.rests_until = self.rests_until.max(cx.now()) + rest(cx, found.0.len());
            self.save(cx, digest, found);
        } else if max_len > self.headroom.longest_document() {
            let peers = self.too_long.entry(digest).or_default();
            let before = *peers;
            *peers = before | cx.io.asking.too_long(&Request::Series(digest));
            if *peers != before {
                cx.again();
            }
            if peers.len() > cx.committee.t() {
                tracing::warn!(%digest, "{TOO_LONG}");
                self.pursuits.remove(&digest);
                self.forgone.insert(digest);
            }
        }
    }

    /// Whether a document is too long for this party, as far as those who say that they have it have shown.
    fn seems_too_long(&self, cx: &Cx, digest: Digest) -> bool {
        let holds = |peer: &usize| cx.ledger.holds(&cx.identity.roster.cards()[*peer].name, digest);
        let have_all = |peers: &PartySet| {
            !peers.is_empty() && cx.others().iter().filter(holds).all(|it| peers.contains(it))
        };
        self.forgone.contains(&digest) || self.too_long.get(&digest).is_some_and(have_all)
    }

    fn await_space(&self, cx: &mut Cx) {
        cx.wake_at(cx.now() + cx.wait(Wait::Room));
    }

    fn save(&mut self, cx: &mut Cx, digest: Digest, found: Document) {
        let len = found.0.len() as u64;
        if len > cx.links.vacancy.free {
            self.unsaved.insert(digest, len);
            return self.await_space(cx);
        }
        DOCUMENTS.put_bytes(cx.disk, &digest, found.0);
        self.stored.insert(digest);
        self.pursuits.remove(&digest);
        cx.again();
    }

    /// Takes a candidate's check a step on. It gives the documents that it waits for, if it does.
    fn check(
        &mut self,
        cx: &mut Cx,
        (resources, headroom): (&Resources, Headroom),
        (prefix, series): (&str, &Series),
        candidate: Candidate,
    ) -> Option<[Digest; 6]> {
        let digests = candidate.documents();
        let here = BTreeSet::from_iter(digests.into_iter().filter(|it| self.stored.contains(it)));
        if let Some(last) = self.checks.get_mut(prefix) {
            let checked = last.checked.as_ref()?;
            let has_more = last.means.is_some_and(|it| headroom > it.0 || here.len() > it.1);
            if last.candidate == candidate && !has_more {
                let (candidate, found) = (candidate.digest(), checked.as_ref().ok()?);
                let takes_publication =
                    found.needs.is_some_and(|it| resources.shortfall(&it).is_none());
                let said = |bank| {
                    let check = series.checks.get(bank).filter(|it| it.candidate == candidate);
                    check.map(|it| it.takes_publication)
                };
                let refusers = series.checks.keys().filter(|bank| said(*bank) == Some(false));
                last.is_too_large =
                    !last.candidate.is_review && refusers.count() > cx.identity.committee().t();
                let bank = &cx.identity.roster.cards()[cx.me].name;
                if said(bank) != Some(takes_publication) && may_change(cx) {
                    let granted = found.granted.clone();
                    let vote = Vote::Checked { candidate, granted, takes_publication };
                    cx.vote(crate::Vote::Series(prefix.to_owned(), vote));
                }
                return None;
            }
            if !candidate.is_review && cx.now() < last.rests_until {
                cx.wake_at(last.rests_until);
                return None;
            }
        }
        let is_awaited = |digest| !here.contains(&digest) && !self.seems_too_long(cx, digest);
        // Each check may take all the memory that there is.
        let is_busy = self.checks.values().any(|check| check.checked.is_none());
        if is_busy || digests.into_iter().any(is_awaited) {
            return Some(digests);
        }
        let load = |digest: &Digest| Some((*digest, Document::load(cx.disk, *digest)?));
        let Some(found) = here.iter().map(load).collect::<Option<BTreeMap<_, _>>>() else {
            self.stored = DOCUMENTS.keys(cx.disk).into_iter().collect();
            return Some(digests);
        };
        let len = found.get(&candidate.version.publication.tables).map_or(0, |it| it.0.len());
        let rest = if candidate.is_review { Duration::ZERO } else { rest(cx, len) };
        let (rests_until, means) = (cx.now() + rest, Some((headroom, here.len())));
        let members = Vec::from_iter(cx.identity.roster.cards().iter().map(|it| it.name.clone()));
        let (own, limits) = (candidate.clone(), cx.limits.clone());
        let awaited = cx.chore(move || own.check_within(headroom, &found, &limits, &members));
        let (checked, is_too_large) = Default::default();
        let check = CheckChore { candidate, awaited, checked, means, is_too_large, rests_until };
        self.checks.insert(prefix.to_owned(), check);
        None
    }
}

/// Takes only the document with this digest.
fn hashing_to(digest: Digest) -> impl Fn(Bytes) -> Option<Document> {
    move |bytes| Some(Document(bytes)).filter(|it| it.digest() == digest)
}

/// The pause after the work on a document of this length.
fn rest(cx: &Cx, len: usize) -> Duration {
    cx.wait(Wait::Version) * (1 + (len >> 20) as u32)
}

/// Whether a new version may come now. None does around the switch to a staged release.
fn may_change(cx: &Cx) -> bool {
    let run = cx.ledger.test_run.as_ref().filter(|run| run.end.is_none());
    let switch = run.and_then(|run| run.change.at).map(Duration::from_secs);
    cx.ledger.takes_decisions() && switch.is_none_or(|at| cx.clock.unix + BEFORE_A_SWITCH < at)
}
