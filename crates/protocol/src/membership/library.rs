//! What a member still does for the banks that have left: it gives them the results of their own time, and its copies of their receipts.

use crate::{
    Effects, Limits, Links, Message, Request,
    context::serving::{Serve, Serving},
    results::Bygone,
};
use bytes::Bytes;
use std::{collections::BTreeMap, time::Duration};
use tidewater_base::{Committee, Digest, Disk, Party};

/// The archive is read again after this long, as the member may have fetched or discarded results.
const STALE: Duration = Duration::from_secs(10);

/// By leaver, the rosters that it was a member of, with its party in each.
pub type Readers = BTreeMap<Party, BTreeMap<Digest, Party>>;

/// Answers under one ended roster. It signs nothing, and rations its answers as an engine does.
pub struct Library {
    limits: Limits,
    readers: Readers,
    serving: Serving,
    results: Bygone,
    read_at: Duration,
}

impl Library {
    /// Serves each of these parties the results of these rosters, and the others nothing.
    pub fn new(committee: Committee, limits: Limits, readers: Readers) -> Self {
        let serving = Serving::new(committee.n);
        Self { limits, readers, serving, results: Bygone::default(), read_at: Duration::ZERO }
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
            (self.results, self.read_at) = (Bygone::default(), now);
        }
        let mut effects = Effects::default();
        let serve = |request: &Request, asker: Party, _| match request {
            Request::Session(request) => self.results.serve(disk, &self.readers[&asker], request),
            _ => Serve::Never,
        };
        self.serving.answer(now, &self.limits, links, &mut effects, serve);
        effects
    }
}
