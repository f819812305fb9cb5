//! What a member still does for the banks that have left: it gives them the results of their own time,
//! the copies of those, and their own records.

use crate::{
    Effects, Limits, Links, Message, Request,
    context::serving::{Serve, Serving},
    records::{CopyIndex, Name, Store, answer_from},
    results::Bygone,
};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tidewater_base::{Digest, Disk, Party, Roster};

/// The archive is read again after this long, as the member may have fetched or discarded results.
const STALE: Duration = Duration::from_secs(10);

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
}

impl Library {
    /// Serves each of these parties the results of these rosters, and the others nothing.
    pub fn new(roster: Arc<Roster>, limits: Limits, readers: Readers) -> Self {
        let serving = Serving::new(roster.committee().n);
        let (results, records, copies, read_at) = Default::default();
        Self { roster, limits, readers, serving, results, records, copies, read_at }
    }

    /// Takes an untrusted message.
    pub fn receive(&mut self, from: Party, bytes: Bytes) {
        let message = Message::decode(bytes).filter(|message| message.fits(&self.limits));
        if let Some(Message::Ask(asks, drops)) = message
            && self.readers.contains_key(&from)
        {
            self.serving.receive(&self.limits, from, asks, drops);
        }
    }

    /// A link has ended, with all that was asked over it.
    pub fn lose_link(&mut self, peer: Party) {
        self.serving.link_reset(peer);
    }

    /// Answers what it can from the archive. The disk must not be committed.
    pub fn turn(&mut self, now: Duration, disk: &mut dyn Disk, links: &Links) -> Effects {
        if now >= self.read_at + STALE {
            (self.results, self.records, self.read_at) = (Bygone::default(), BTreeMap::new(), now);
        }
        let mut effects = Effects::default();
        let serve = |request: &Request, asker: Party, _| match request {
            Request::Session(request) => self.results.serve(disk, &self.readers[&asker], request),
            // A key that its bank has replaced is given no roster, and so nothing.
            Request::Records(request) if !self.readers[&asker].is_empty() => {
                let bank = Name::of_bank(&self.roster.cards()[asker].name);
                let was_in = |roster| self.readers[&asker].contains_key(&roster);
                let (tuning, copies) = (&self.limits.tuning, &mut self.copies);
                let load = || Store::load_for_leaver(disk, bank, tuning, copies, was_in);
                let own = self.records.entry(asker).or_insert_with(load);
                answer_from(own, disk, &self.limits, *request, 0)
            }
            _ => Serve::Never,
        };
        self.serving.answer(now, &self.limits, links, &mut effects, serve);
        effects
    }
}
