//! Which sessions take a filer's books, and which last did. A filer that names no night chooses by a
//! quorum's word on that, since one member may lack a night's terms, do no work for it, or lie.

use super::{Agenda, Inquiry, Listed, Span, carrier::Carrier};
use crate::{
    MAX_SESSIONS, SessionId, Terms,
    context::view::View,
    ledger::{Record, Session},
};
use std::collections::BTreeMap;

/// They have the registers of the sessions that this member has worked on.
pub(crate) type Carriers = BTreeMap<SessionId, Carrier>;

impl Record {
    /// Notes that a session takes no more books.
    pub(crate) fn close_to_filers(&mut self, session: &Session) {
        let SessionId(until) = self.next_id.id();
        let span = || Span { session: session.terms.name.clone(), id: session.id.0, until };
        let closed = &mut self.closed_to_filers;
        closed.last.extend(session.terms.filers.is_some().then(span));
        // It keeps more than can be at work together, and so overtake each other.
        if closed.last.len() > 2 * MAX_SESSIONS {
            closed.older_until = closed.last.pop_front().map(|dropped| dropped.until);
        }
    }
}

fn listed(terms: &Terms) -> Listed {
    Listed { session: terms.name.clone(), cutoff: terms.cutoff }
}

/// This member's answer. It leaves an open session out only if it has the register, and that lacks the
/// key. Members differ in which registers they have, so all of them also sign the whole list.
pub(super) fn agenda(view: &View, carriers: &Carriers, inquiry: Inquiry, is_whole: bool) -> Agenda {
    let Inquiry { filer, challenge } = inquiry;
    let may_take = |session: &&Session| {
        let form = carriers.get(&session.id).and_then(|carrier| carrier.form.as_ref());
        session.terms.filers.is_some()
            && !session.is_sealed()
            && (is_whole || form.is_none_or(|form| form.entry(filer, None).is_ok()))
    };
    let open = view.ledger.sessions.values().filter(may_take);
    let closed = &view.ledger.record.closed_to_filers;
    Agenda {
        filer,
        challenge,
        open: open.map(|session| listed(&session.terms)).collect(),
        closed: closed.last.iter().cloned().collect(),
        older_until: closed.older_until.or(view.identity.roster.predecessor().map(|_| 0)),
    }
}
