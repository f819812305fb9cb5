//! What a member still does for the banks that have left: it gives them the results of their own time,
//! the copies of those, and their own records. It also fetches the records of their last reports.

use crate::{
    Effects, Limits, Links, Message, Request,
    context::{
        asking::Asking,
        serving::{Serve, Serving},
    },
    records::{self, CopyIndex, Lane, Name, News, Piece, Store, answer_from, max_len},
    results::Bygone,
};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, Party, PartySet, Roster, codec};

/// The archive is read again after this long, as the member may have fetched or discarded results.
const STALE: Duration = Duration::from_secs(10);

/// Between two answers of one leaver.
const PAUSE: Duration = Duration::from_secs(1);

/// By leaver, the rosters that it was a member of, with its party in each.
pub type Readers = BTreeMap<Party, BTreeMap<Digest, Party>>;

/// Answers under one ended roster. It signs nothing, and rations its answers as an engine does.
pub struct Library {
    roster: Arc<Roster>,
    limits: Limits,
    readers: Readers,
    serving: Serving,
    results: Bygone,
    /// The records that each reader may have.
    records: BTreeMap<Party, Store>,
    copies: CopyIndex,
    read_at: Duration,
    asking: Asking,
    /// The readers that have called since their links were made.
    callers: BTreeMap<Party, Caller>,
    /// What the engine is yet to be given.
    fetched: Vec<Piece>,
}

#[derive(Default)]
struct Caller {
    /// The position in its lane.
    position: u64,
    /// When it may be asked again.
    due: Duration,
}

impl Library {
    /// Serves each of these parties the results of these rosters, and the others nothing. The ticket is random.
    pub fn new(roster: Arc<Roster>, limits: Limits, readers: Readers, first_ticket: u32) -> Self {
        let serving = Serving::new(roster.committee().n);
        let asking = Asking::new(u64::from(first_ticket) << 24);
        let (results, records, copies, read_at, callers, fetched) = Default::default();
        Self {
            roster,
            limits,
            readers,
            serving,
            results,
            records,
            copies,
            read_at,
            asking,
            callers,
            fetched,
        }
    }

    /// Takes an untrusted message.
    pub fn receive(&mut self, from: Party, bytes: Bytes) {
        let message = Message::decode(bytes).filter(|message| message.fits(&self.limits));
        let Some((message, rosters)) = message.zip(self.readers.get(&from)) else { return };
        if !rosters.is_empty() {
            self.callers.entry(from).or_default();
        }
        match message {
            Message::Ask(asks, drops) => self.serving.receive(&self.limits, from, asks, drops),
            Message::HandBack(tickets) => self.asking.ask_again(from, &tickets),
            Message::Part(part, bytes) => {
                _ = self.asking.receive(Duration::ZERO, from, part, bytes)
            }
        }
    }

    /// A link has ended, with all that was asked over it.
    pub fn lose_link(&mut self, peer: Party) {
        self.serving.link_reset(peer);
        self.asking.link_reset(peer);
        // It may have lost its disk, and must then find what it has just given.
        self.records.remove(&peer);
        self.callers.remove(&peer);
    }

    /// Takes what is for [`Input::Parting`](crate::Input::Parting). It comes again until the archive has it.
    pub fn take_fetched(&mut self) -> Vec<Piece> {
        std::mem::take(&mut self.fetched)
    }

    /// A position is left only once the archive has all that it will take of the news there.
    fn fetch(&mut self, now: Duration, disk: &mut dyn Disk, effects: &mut Effects) {
        let limits = &self.limits;
        for (&party, caller) in self.callers.iter_mut().filter(|(_, it)| it.due <= now) {
            let request = records::Request::News(Lane::Rest, caller.position);
            let answers =
                self.asking.want(request.into(), PartySet::default(), max_len(limits, request));
            let Some((_, answer)) = answers.extract_if(.., |(from, _)| *from == party).last()
            else {
                self.asking.want(request.into(), PartySet::from_iter([party]), 0);
                continue;
            };
            caller.due = now + PAUSE;
            let Some(News { mut pieces, next, .. }) = codec::decode(&answer) else { continue };
            let load =
                || load(disk, (&self.roster, &self.readers, limits), &mut self.copies, party);
            let own = self.records.entry(party).or_insert_with(load);
            pieces.retain(|it| {
                it.body.len() <= limits.tuning.piece_bytes && own.takes_from_leaver(&it.head)
            });
            match pieces.is_empty() {
                true => caller.position = next,
                false => caller.due = now + STALE,
            }
            self.fetched.extend(pieces);
        }
        let callers = self.callers.keys().copied().collect();
        effects.sends.extend(self.asking.flush(callers, limits.list_len));
    }

    /// Answers what it can from the archive. The disk must not be committed.
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk, links: &Links) -> Effects {
        if now >= self.read_at + STALE {
            (self.results, self.records, self.read_at) = (Bygone::default(), BTreeMap::new(), now);
        }
        let mut effects = Effects::default();
        let serve = |request: &Request, asker: Party, paid| match request {
            Request::Session(request) => self.results.serve(disk, &self.readers[&asker], request),
            // A key that its bank has replaced is given no roster, and so nothing.
            Request::Records(request) if !self.readers[&asker].is_empty() => {
                let load = || {
                    load(disk, (&self.roster, &self.readers, &self.limits), &mut self.copies, asker)
                };
                let own = self.records.entry(asker).or_insert_with(load);
                answer_from(own, disk, &self.limits, (*request, paid), 0)
            }
            _ => Serve::Never,
        };
        self.serving.answer(now, &self.limits, links, &mut effects, serve);
        self.fetch(now, disk, &mut effects);
        effects
    }
}

fn load(
    disk: &mut dyn Disk,
    (roster, readers, limits): (&Roster, &Readers, &Limits),
    copies: &mut CopyIndex,
    reader: Party,
) -> Store {
    let bank = Name::of_bank(&roster.cards()[reader].name);
    Store::load_for_leaver(disk, bank, &limits.tuning, copies, |it| {
        readers[&reader].contains_key(&it)
    })
}
