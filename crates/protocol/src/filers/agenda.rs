//! Which sessions take a filer's books, and which last did. A filer that names no night chooses by a
//! quorum's word on that, since one member may lack a night's terms, do no work for it, or lie.

use super::{Agenda, Inquiry, Listed, carrier::Carrier, state::Closed};
use crate::{MAX_SESSIONS, SessionId, Terms, ledger::Session, runtime::view::View};
use std::collections::BTreeMap;

/// They have the registers of the sessions that this member has worked on.
pub(crate) type Carriers = BTreeMap<SessionId, Carrier>;

impl Closed {
    /// Notes that a session takes no more books.
    pub(crate) fn note(&mut self, terms: &Terms) {
        self.last.extend(terms.filers.is_some().then(|| listed(terms)));
        // It keeps more than can be at work together, and so overtake each other.
        if self.last.len() > 2 * MAX_SESSIONS {
            self.last.pop_front();
            self.has_dropped = true;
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
        has_older: closed.has_dropped || view.identity.roster.predecessor().is_some(),
    }
}
