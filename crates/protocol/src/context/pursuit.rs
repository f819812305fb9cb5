//! The search for one large answer that any of several peers can give.

use crate::{
    MAX_DOCUMENT, Offence, Request,
    context::{
        cx::{Cx, Timer},
        ranking::Ties,
        waits::Wait,
    },
};
use bytes::Bytes;
use tidewater_base::{Digest, Party, PartySet};

/// A search that asks one more peer whenever it runs out of patience.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pursuit {
    asked: PartySet,
    timer: Timer,
    /// The peer that was asked last.
    newest: Option<Party>,
    /// How often a peer was dropped for the room that its parts took.
    evictions: u32,
}

impl Pursuit {
    pub fn asked(&self) -> PartySet {
        self.asked
    }

    /// Fetches the document with this digest from any of `holders`.
    pub fn document(
        &mut self,
        cx: &mut Cx,
        request: impl Into<Request>,
        holders: PartySet,
        domain: &'static str,
        digest: Digest,
    ) -> Option<Bytes> {
        let check = |bytes: Bytes| (Digest::of_bytes(domain, &bytes) == digest).then_some(bytes);
        self.answer(cx, request, holders, MAX_DOCUMENT, check)
    }

    /// The first answer that passes `check`, as every honest one must. The last source is asked
    /// first, or each silent peer would delay every one of a laggard's results. It takes no answer that is too
    /// long for this party's memory.
    pub fn answer<T>(
        &mut self,
        cx: &mut Cx,
        request: impl Into<Request>,
        holders: PartySet,
        max_len: usize,
        check: impl Fn(Bytes) -> Option<T>,
    ) -> Option<T> {
        let (request, max_len) = (request.into(), max_len.min(cx.io.headroom.longest_document()));
        let untried = (holders & cx.others() & cx.io.reachable) - self.asked;
        // The source of the last answer is asked first, and after it the others in a circle.
        let source = cx.io.source.filter(|_| self.newest.is_none());
        let ties = Ties::After(self.newest.unwrap_or(cx.me));
        // Each eviction makes the turns longer: see `make_room`.
        let patience = cx.wait(Wait::Source) * (1 + self.evictions);
        if !untried.is_empty() && (self.newest.is_none() || cx.after(&mut self.timer, patience)) {
            let next = cx.ranked(untried, |peer| Some(peer) != source, ties)[0];
            self.asked.insert(next);
            self.timer = Timer::default();
            self.newest = Some(next);
            cx.again();
        }
        self.make_room(cx, &request, max_len);
        for (peer, bytes) in cx.gather(request.clone(), self.asked, max_len) {
            if let Some(found) = check(bytes) {
                *self = Self::default();
                cx.io.source = Some(peer);
                return Some(found);
            }
            cx.accuse(
                peer,
                Offence::WrongData,
                format_args!("it served other bytes for {request:?}"),
            );
        }
        None
    }

    /// Each liar that is asked could park all but the last part of an answer of the greatest length.
    /// So the largest is dropped while they take more than two would, unless it is the newest peer's.
    /// It gets another turn, and turns grow longer, so an honest peer finishes in the end.
    fn make_room(&mut self, cx: &mut Cx, request: &Request, max_len: usize) {
        let parked = cx.io.asking.parked(request);
        let is_full = parked.clone().map(|(_, bytes)| bytes).sum::<usize>() > 2 * max_len;
        let earlier = parked.filter(|(it, _)| self.asked.contains(*it) && Some(*it) != self.newest);
        if let Some((largest, _)) = earlier.max_by_key(|(_, bytes)| *bytes).filter(|_| is_full) {
            self.asked.remove(largest);
            self.evictions += 1;
            cx.again();
        }
    }
}
