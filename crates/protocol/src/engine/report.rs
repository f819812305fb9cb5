//! Builds a party's [`Status`] from its ledger and tasks.

use crate::{
    Accusation, AnnexStatus, Clock, Cutoff, Engine, FilerCounts, Offence, Phase, SessionStatus,
    Stall, Status, Terms, Unopened,
    context::waits::Wait,
    ledger::Session,
    member::stalls::{Holdup, Outlook},
};
use std::time::Duration;
use tidewater_algebra::ring::Demand;
use tidewater_base::PartySet;

impl Engine {
    /// This party's view of the consortium.
    pub fn status(&self, clock: Clock) -> Status {
        let ledger = self.ledger();
        let tasks = &self.tasks;
        let open = ledger.sessions.values().filter(|session| !tasks.results.has_delivered(session));
        let waiting = tasks
            .desk
            .consent
            .approvals
            .values()
            .filter(|terms| !ledger.names.contains(&terms.name));
        let lacks = self.lacks();
        let lag = self.shared.io.asking.lag(clock.now, self.shared.identity.committee().n);
        let outlook = self.outlook(clock);
        let waiting = waiting.map(|terms| SessionStatus {
            stall: self.stall(clock, outlook.of_approval(terms)),
            ..self.blank_status(terms)
        });
        Status {
            active: self.shared.active,
            caught_up: lacks.is_empty(),
            lacks,
            sessions: open
                .map(|session| self.open_status(clock, &outlook, session))
                .chain(waiting)
                .collect(),
            delivered: tasks.results.delivered_names(),
            annexes: self.annexes(clock, &outlook),
            kept: tasks.keeping.status(ledger),
            unkept: ledger.kept.denied.iter().cloned().collect(),
            unaffordable: (ledger.sessions.values())
                .filter_map(|it| {
                    Some((it.terms.name.clone(), self.tasks.desk.shortfall(it)?.clone()))
                })
                .collect(),
            kept_room: ledger.kept_room(outlook.committee, &self.shared.limits),
            approvals: self.approvals(),
            carried: tasks.desk.carried(ledger),
            lacked_terms: tasks.desk.lacked_terms(&self.decisions()),
            decisions: self.decisions(),
            series: tasks.editor.status(ledger),
            orders: self.orders.status.clone(),
            names: ledger.names.clone(),
            last_ended: ledger.record.last_ended.iter().cloned().collect(),
            has_left_without_last: self.shared.has_left() && tasks.results.lacks_the_last(),
            awaited: tasks.results.awaited(),
            lost_rosters: tasks.results.lost_rosters(),
            damaged: tasks.results.damaged().cloned().collect(),
            too_long: tasks.results.too_long().cloned().collect(),
            resting: self.shared.io.rest.count(),
            disk_budget: ledger.budget.bytes(outlook.committee),
            disk_charged: ledger.budget.used,
            disk_offered: tasks.desk.disk(),
            is_ledger_faulty: self.is_ledger_faulty,
            records_used_percent: tasks.records.used_percent(),
            doubts_recovery_key: tasks.records.doubts_key(),
            recovery_key: tasks.records.key(),
            lost_results: self.lost_results(),
            needs_key: tasks.results.padded().cloned().collect(),
            needs_old_keys: tasks.results.needs_old_keys(),
            liars: self.liars(),
            debts: ledger.overdue_debts(self.shared.identity.committee()),
            lag_ms: lag.iter().map(|lag| lag.as_millis() as u64).collect(),
            rejected_votes: self.rejected.clone(),
            upgrades: ledger.upgrades(&self.shared.identity, self.shared.io.ungated),
            handover: tasks.membership.status(
                ledger,
                self.shared.identity.committee(),
                self.shared.identity.me,
                &self.shared.io.outbox.own(ledger),
                |next| tasks.records.copies_for(&self.shared.identity, next, &tasks.results),
            ),
        }
    }

    fn annexes(&self, clock: Clock, outlook: &Outlook) -> Vec<AnnexStatus> {
        let sessions = self.ledger().sessions.values();
        let waiting =
            sessions.filter(|it| it.awaits_annex() && self.tasks.results.has_delivered(it));
        let status = |session: &Session| {
            let moved = self.tasks.works.get(&session.id).map(|work| work.progress().moved);
            AnnexStatus {
                name: session.terms.name.clone(),
                forgetting: session.annex.forgets.iter().collect(),
                stall: self.stall(clock, outlook.of_annex(session, moved.unwrap_or_default())),
            }
        };
        waiting.map(status).collect()
    }

    fn liars(&self) -> Vec<Accusation> {
        let record = &self.ledger().record;
        let convicts = record.convicts.iter().map(|(party, (complainer, dealing))| Accusation {
            party: *party,
            offence: Offence::BadDealing,
            evidence: format!(
                "the log upheld member {complainer}'s complaint about its dealing {dealing}"
            ),
        });
        let complainers = record.false_complainers.iter().map(|(party, dealing)| Accusation {
            party: *party,
            offence: Offence::FalseComplaint,
            evidence: format!("the log rejected its complaint about the dealing {dealing}"),
        });
        let reputation = &self.shared.io.reputation;
        let blamed = record.blamed(self.shared.identity.committee());
        let blamed = blamed - reputation.guilty_of(Offence::BadPreprocessing);
        let blamed = blamed.iter().map(|party| Accusation {
            party,
            offence: Offence::BadPreprocessing,
            evidence: "more than t members have logged that their audits proved it".to_owned(),
        });
        let own = reputation.accusations().iter().cloned();
        convicts.chain(complainers).chain(blamed).chain(own).collect()
    }

    fn blank_status(&self, terms: &Terms) -> SessionStatus {
        SessionStatus {
            name: terms.name.clone(),
            proposal: terms.proposal,
            cutoff: terms.cutoff,
            extended_to: None,
            extending: Vec::new(),
            late: false,
            phase: Phase::Approving,
            approved: self.tasks.desk.approves(terms),
            filed: Vec::new(),
            stock: Default::default(),
            demand: terms.demand.clone(),
            lots: 0,
            attempt: 0,
            step: 0,
            awaits_stock: false,
            stall: None,
            parked: false,
            passed_over: false,
            unkept: false,
            cancelling: Vec::new(),
            abandoning: Vec::new(),
            filers: None,
        }
    }

    fn open_status(&self, clock: Clock, outlook: &Outlook, session: &Session) -> SessionStatus {
        let progress = self.tasks.works.get(&session.id).map(|work| work.progress());
        let moved = progress.map_or(Duration::ZERO, |progress| progress.moved);
        let phase = match session.sequence() {
            None => Phase::Open,
            Some(_) if self.tasks.results.has_outcome(session) => Phase::Certifying,
            Some(_) => Phase::Evaluating,
        };
        let closing = &session.closing;
        let extended_to = match closing.cutoff {
            Cutoff::At(time) if closing.cutoff != session.terms.cutoff => Some(time),
            Cutoff::At(_) | Cutoff::Manual => None,
        };
        let passed_over = outlook.ledger.is_passed_over(outlook.committee, session)
            && !self.tasks.desk.awaits_receipt(session);
        let due = session.due_stock(outlook.committee, &self.shared.limits);
        let (stock, demand) = coarse(
            [&session.terms.demand, &session.terms.screened],
            &session.online.attempt.stock,
            &due,
        );
        SessionStatus {
            phase,
            extended_to,
            extending: closing.extensions.keys().copied().collect(),
            late: session.is_late(outlook.committee),
            filed: session.accepted().map(|input| input.dealer).collect(),
            stock,
            demand,
            lots: session.lots_in_flight().count(),
            attempt: session.online.attempt.number,
            step: progress.map_or(0, |progress| progress.step),
            awaits_stock: progress.is_some_and(|progress| progress.awaits_stock),
            stall: self
                .stall(clock, outlook.of_session(session, phase, moved).filter(|_| !passed_over)),
            parked: session.is_parked(),
            passed_over,
            unkept: session.annex.is_denied,
            cancelling: session.cancels.iter().filter(|_| !session.is_sealed()).collect(),
            abandoning: session.abandons.iter().collect(),
            filers: session.terms.filers.as_ref().map(|terms| FilerCounts {
                registered: terms.seats as usize,
                filed: session.filers.seats.len(),
                pending: session.filers.books.len(),
            }),
            ..self.blank_status(&session.terms)
        }
    }

    pub(super) fn lose_link(&mut self, clock: Clock, peer: usize) {
        let io = &mut self.shared.io;
        if io.reachable.len() >= self.shared.identity.committee().quorum() {
            io.quorum_lost = clock.now;
        }
        io.reachable.remove(peer);
    }

    fn outlook(&self, clock: Clock) -> Outlook<'_> {
        let committee = self.shared.identity.committee();
        let unreachable = committee.all() - self.shared.io.reachable;
        let lag = self.shared.io.asking.lag(clock.now, committee.n);
        let is_late = |party: &usize| lag[*party] >= self.stall_after() / 2;
        let silent = unreachable | (0..committee.n).filter(is_late).collect();
        let (ledger, desk, quorum_lost) =
            (self.ledger(), &self.tasks.desk, self.shared.io.quorum_lost);
        Outlook { committee, ledger, desk, unreachable, quorum_lost, silent }
    }

    fn stall_after(&self) -> Duration {
        Wait::Report.length(self.shared.limits.tuning.grace)
    }

    fn stall(&self, clock: Clock, holdup: Option<Holdup>) -> Option<Stall> {
        let Holdup { reason, parties, since } = holdup?;
        let still = clock.now.saturating_sub(since);
        (still >= self.stall_after()).then(|| Stall {
            seconds: still.as_secs(),
            reason: reason.to_owned(),
            waiting_for: parties.iter().collect(),
        })
    }

    fn approvals(&self) -> Vec<Unopened> {
        let approval = |(terms, by): &(Terms, PartySet)| Unopened {
            name: terms.name.clone(),
            proposal: terms.proposal,
            cutoff: terms.cutoff,
            by: by.iter().collect(),
        };
        self.ledger().approvals.iter().map(approval).collect()
    }
}

/// The stock and the demand to show. What screens call for counts a result's flags, which the status must not tell.
/// So both are then powers of two, and still equal only once all is made.
fn coarse([most, screened]: [&Demand; 2], stock: &Demand, due: &Demand) -> (Demand, Demand) {
    let shown = |(item, due): (_, u64)| {
        let made = stock.get(item);
        if screened.get(item) == 0 || due == 0 {
            return ((item, made), (item, due));
        }
        let demand = due.next_power_of_two().min(most.get(item).max(due));
        let below = made.checked_ilog2().map_or(0, |bits| 1 << bits);
        ((item, if made >= due { demand } else { below }), (item, demand))
    };
    let (stock, demand): (Vec<_>, Vec<_>) = due.iter().map(shown).unzip();
    (stock.into_iter().collect(), demand.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_algebra::ring::{Item, Modulus};

    #[test]
    fn one_more_flag_changes_neither_the_demand_nor_the_stock_that_is_shown() {
        let item = Item::Digit(Modulus::F61);
        let of = |count| Demand::from_iter([(item, count)]);
        let shown = |screened, made, due| {
            let (stock, demand) = coarse([&of(3000), &of(screened)], &of(made), &of(due));
            (stock.get(item), demand.get(item))
        };
        for due in [2013, 2014] {
            assert_eq!(shown(2900, due - 1, due), (1024, 2048));
            assert_eq!(shown(2900, due + 9, due), (2048, 2048));
        }
        assert_eq!(shown(2900, 2500, 2500), (3000, 3000));
        assert_eq!(shown(0, 7, 3000), (7, 3000));
    }
}
