//! Which sessions take a filer's books. A filer that names no night chooses by a quorum's word on that,
//! since one member may lack a night's terms, do no work for it, or lie.

use super::{Agenda, Inquiry, Unsealed, carrier::Carrier};
use crate::{Ledger, SessionId, ledger::Session};
use std::collections::BTreeMap;

/// They have the registers of the sessions that this member has worked on.
pub(crate) type Carriers = BTreeMap<SessionId, Carrier>;

/// This member's answer. It leaves a session out only if it has the register, and that lacks the key.
/// Members differ in which registers they have, so all of them also sign the whole list.
pub(super) fn agenda(
    ledger: &Ledger,
    carriers: &Carriers,
    inquiry: Inquiry,
    is_whole: bool,
) -> Agenda {
    let Inquiry { filer, challenge } = inquiry;
    let may_take = |session: &&Session| {
        let form = carriers.get(&session.id).and_then(|carrier| carrier.form.as_ref());
        session.terms.filers.is_some()
            && !session.is_sealed()
            && (is_whole || form.is_none_or(|form| form.entry(filer, None).is_ok()))
    };
    let sessions = ledger.sessions.values().filter(may_take).map(|session| Unsealed {
        session: session.terms.name.clone(),
        cutoff: session.terms.cutoff,
        open_until: session.closing.cutoff,
    });
    Agenda { filer, challenge, sessions: sessions.collect() }
}
