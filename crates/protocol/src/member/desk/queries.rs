//! A node's part in a session without inputs, which no operator has to start: its pads, and its vote to seal.

use super::{CONSENT, Desk, times::QueryWaits};
use crate::{
    Cutoff, Offer,
    context::{cx::Cx, waits::Wait},
    decisions::Subject,
    kept::store,
    ledger::Session,
    member::filing::Filings,
};
use std::time::Duration;
use tidewater_base::{PartySet, Revision};

impl Desk {
    /// Files a book of no figures, if the query has private outputs. The bank need not have approved it.
    pub(super) fn deal_pads(&mut self, cx: &mut Cx, session: &Session) {
        let name = &session.terms.name;
        if session.next_version(cx.me).is_none()
            || session.inputs_of(cx.me).iter().any(Option::is_some)
            || cx.ledger.record.convicts.contains_key(&cx.me)
        {
            return;
        }
        self.awake.insert(name.clone());
        if self.consent.padded.insert(name.clone()) {
            CONSENT.put(cx.disk, &(), &self.consent);
        }
        let filings = self.filings.entry(name.clone());
        let filings = filings.or_insert_with(|| Filings::load(cx.disk, name));
        if !filings.awaits_receipt() {
            let filed = cx.decisions().latest(&Subject::Book(name.clone()));
            let revision = filed.map_or(Revision::FIRST, |it| it.revision);
            let roster = cx.identity.roster.id();
            // Only a bank that has used up its submissions under this name is refused. It gets no rows.
            if filings
                .file(cx, Offer::new(roster, session.terms.proposal, revision, Vec::new()))
                .is_ok()
            {
                cx.again();
            }
        }
    }
}

impl QueryWaits {
    /// Whether a query whose cut-off has come has waited its longest, unless there is an outage.
    fn is_overdue(&mut self, cx: &mut Cx) -> Option<bool> {
        // Nothing that it waits for can happen in an outage, so each wait begins again after one.
        crate::require(cx.io.reachable.len() >= cx.committee.quorum())?;
        if self.since != cx.io.quorum_back {
            *self = Self { since: cx.io.quorum_back, behind: self.behind, ..Self::default() };
        }
        Some(cx.after(&mut self.longest, cx.wait(Wait::Longest)))
    }

    /// Whether to deal its pads. Like any book they hold up a change of roster, so they wait for its nights.
    pub(super) fn wants_pads(&mut self, cx: &mut Cx, session: &Session) -> bool {
        session.filings.len() > cx.committee.t()
            || (self.is_overdue(cx) == Some(true) || has_shares(cx, session))
                && !cx.ledger.awaits_a_night(cx.committee, session)
    }

    /// Whether to vote for its seal. Every later result waits for a sealed session, so it should have nothing left
    /// to wait for.
    pub(super) fn are_over(&mut self, cx: &mut Cx, session: &Session) -> bool {
        let Some(is_overdue) = self.is_overdue(cx) else { return false };
        // Only its seal wins it the disk of a night that is still open, or a parked session its place.
        let has_stock = session.is_stocked() || session.terms.cold || !session.is_running();
        has_stock
            && (is_overdue || has_shares(cx, session))
            && self.has_pads(cx, session)
            && !self.yields(cx)
    }

    /// A bank without pads gets no private rows. A quorum's are sure to come, and the others may never.
    fn has_pads(&mut self, cx: &mut Cx, session: &Session) -> bool {
        let dealt: PartySet = session.accepted().map(|pads| pads.dealer).collect();
        let convicts = cx.ledger.record.convicts.keys().copied().collect();
        session.terms.shared.is_empty()
            || dealt.len() >= cx.committee.quorum()
                && ((cx.committee.all() - dealt).is_subset(convicts)
                    || cx.after(&mut self.pads, cx.wait(Wait::Pads)))
    }

    /// Lets one night go first, if its cut-off is near.
    fn yields(&mut self, cx: &mut Cx) -> bool {
        let (now, reach) = (cx.clock.unix, cx.wait(Wait::Query));
        let end_of_wait = |night: &Session| {
            let Cutoff::At(time) = night.closing.cutoff else { return None };
            let time = Duration::from_secs(time);
            let is_ahead =
                !night.is_sealed() && !night.terms.kept.is_query && !night.closing.is_late;
            (is_ahead && time.abs_diff(now) < reach).then(|| (time + reach, night.id))
        };
        let nights = cx.ledger.sessions.values();
        let nights = nights.filter(|night| self.behind.is_none_or(|id| id == night.id));
        let Some((end, night)) = nights.filter_map(end_of_wait).min() else { return false };
        self.behind = Some(night);
        cx.wake_at(cx.now() + (end - now));
        true
    }
}

/// Whether this party has its shares of every night that the session may yet find there. Nobody awaits one that is
/// passed over.
fn has_shares(cx: &mut Cx, session: &Session) -> bool {
    let names = session.reading.nights.iter().flatten();
    names.filter_map(|name| cx.ledger.kept.named(name)).all(|night| {
        let open = cx.ledger.session_named(&night.name);
        night.is_forgotten
            || open.is_some_and(|open| cx.ledger.is_passed_over(cx.committee, open))
            || night.readable().is_some_and(|base| store::has_shares(cx.disk, &night.name, base))
    })
}
