//! The search for the signed root and the leaves of one session, which any member may have.

use super::seats::{Seats, key_of};
use crate::{
    context::{
        cx::{Cx, Timer},
        pursuit::Pursuit,
        waits::Wait,
    },
    session::Request,
};
use bytes::Bytes;
use tidewater_base::{PartySet, Roster, codec};

/// Room for a root's signatures, and for the leaves of 131,072 filers.
const SEATS_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Search {
    pursuit: Pursuit,
    /// The peers that have said that they lack it too.
    lacking: PartySet,
    patience: Timer,
    /// The pause after a round in which nobody had it.
    rest: Option<Timer>,
    /// Whether there has been such a round. It is still sought, but nothing waits for it.
    pub has_failed: bool,
}

impl Search {
    pub fn rests(&mut self, cx: &mut Cx) -> bool {
        self.rest.take_if(|rest| cx.after(rest, cx.wait(Wait::Unkept)));
        self.rest.is_some()
    }

    /// Asks one peer after another for what these `signers` signed.
    pub fn advance(&mut self, cx: &mut Cx, session: &str, signers: &Roster) -> Option<Seats> {
        let holds = |seats: &Seats| {
            seats.root.statement.session == session
                && seats.root.verify(signers).is_ok()
                && seats.leaves.tree().top() == seats.root.statement.top
        };
        let check = |bytes: Bytes| match bytes.is_empty() {
            true => Some(None),
            false => codec::decode(&bytes).filter(holds).map(Some),
        };
        let request = Request::Seats(key_of(session));
        let holders = cx.others() - self.lacking;
        match self.pursuit.answer(cx, request, holders, SEATS_BYTES, check) {
            Some(Some(seats)) => return Some(seats),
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
                tracing::warn!(session, "no member has the filers' seats of this session for now");
                *self = Self { rest: Some(Timer::default()), has_failed: true, ..Self::default() };
                cx.again();
            }
            None => {}
        }
        None
    }
}
