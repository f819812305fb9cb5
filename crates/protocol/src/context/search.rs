//! The search for a document that a quorum once saved, and that any member may have or lack.

use super::{
    cx::{Cx, Timer},
    pursuit::Pursuit,
    waits::Wait,
};
use crate::session::Request;
use bytes::Bytes;
use tidewater_base::PartySet;

#[derive(Default)]
pub(crate) struct Search {
    pursuit: Pursuit,
    /// The peers that have said that they lack it too.
    lacking: PartySet,
    patience: Timer,
    /// The pause after a round in which nobody had it.
    rest: Option<Timer>,
    /// Whether there has been such a round. It is still sought, but nothing waits for it.
    pub has_failed: bool,
    /// Whether every peer said in that round that it lacks it.
    pub is_hopeless: bool,
}

impl Search {
    pub fn rests(&mut self, cx: &mut Cx) -> bool {
        self.rest.take_if(|rest| cx.after(rest, cx.wait(Wait::Unkept)));
        self.rest.is_some()
    }

    /// Asks one of these peers after another, until an answer passes `check`. It can then seek another
    /// document. A peer that lacks it answers with no bytes.
    pub fn advance<T>(
        &mut self,
        cx: &mut Cx,
        request: Request,
        peers: PartySet,
        max_len: usize,
        check: impl Fn(Bytes) -> Option<T>,
    ) -> Option<T> {
        let check =
            |bytes: Bytes| if bytes.is_empty() { Some(None) } else { check(bytes).map(Some) };
        let holders = (peers & cx.others()) - self.lacking;
        match self.pursuit.answer(cx, request.clone(), holders, max_len, check) {
            Some(Some(found)) => {
                *self = Self::default();
                return Some(found);
            }
            Some(None) => {
                self.lacking.insert(cx.io.source.expect("it has just answered"));
                cx.again();
            }
            // A quorum saved it, so only more than t faults bring a search here. Those that remain may
            // be dead or liars, and must not keep this party from catching up for ever.
            None if holders.len() <= cx.committee.t()
                && (holders.is_empty()
                    || cx.after(&mut self.patience, cx.wait(Wait::Discarded))) =>
            {
                tracing::warn!(?request, "no member has this document for now");
                *self = Self {
                    rest: Some(Timer::default()),
                    has_failed: true,
                    is_hopeless: holders.is_empty(),
                    ..Self::default()
                };
                cx.again();
            }
            None => {}
        }
        None
    }
}
