//! Offers the node's disk to the ledger, and holds the bank's sessions and approvals against its resources.

use super::Desk;
use crate::{
    Refusal, SessionId, Terms, Vote, context::cx::Cx, ledger::Session, member::room::Claim,
    results::Results,
};
use tidewater_program::Footprint;

impl Desk {
    /// The bytes of disk that this node has for sessions, if that is known.
    pub fn disk(&self) -> Option<u64> {
        self.resources.disk
    }

    /// The bytes of that which its kept nights may take, and how many of those they should leave for a night.
    pub fn disk_for_kept(&self, cx: &Cx) -> (u64, u64) {
        self.resources.disk.map_or((u64::MAX, 0), |disk| self.room.left_for_kept(cx, disk))
    }

    /// Whether a session waits for room, and not for its plan.
    pub fn is_short_for(&self, session: &Session) -> bool {
        !self.room.has(session) && self.weights.contains_key(&session.id)
    }

    fn needs(&self, session: SessionId) -> Option<Footprint> {
        self.weights.get(&session)?.needs
    }

    /// The memory that the sessions which it has room for take, if nothing fails.
    pub fn memory_in_use(&self) -> u64 {
        self.room.holders().filter_map(|id| self.needs(id)).map(|needs| needs.memory).sum()
    }

    pub(super) fn offer_disk(&self, cx: &mut Cx) {
        let logged = cx.ledger.budget.offers.get(&cx.me).copied();
        if let Some(bytes) = self.resources.disk.filter(|bytes| Some(*bytes) != logged) {
            cx.vote(Vote::Offer(bytes));
        }
    }

    /// Call it once a turn, after the open sessions are weighed.
    pub fn share_room(&mut self, cx: &mut Cx, results: &Results) {
        let running = cx.awake().filter(|it| it.is_running());
        let claims = running
            .filter(|it| !results.is_through_with(it))
            .filter(|it| self.why_idle(it).is_none() || self.room.has(it))
            .map(|session| Claim {
                session,
                memory: self.needs(session.id).map(|it| it.memory_with_faults()),
                is_approved: self.approves(&session.terms),
            })
            .collect();
        self.room.share(cx, &self.resources, claims);
    }

    /// The budget knows nothing of a session that has not opened, so its terms and the bank's figures must
    /// fit beside what the ledger has given out, and beside the first such session to run.
    pub(super) fn check_disk_to_wait(
        &self,
        cx: &Cx,
        terms: &Terms,
        without: &[&Terms],
    ) -> Result<(), Refusal> {
        let is_waiting = |it: &&Terms| !cx.ledger.names.contains(&it.name);
        let Some(disk) =
            self.resources.disk.filter(|_| is_waiting(&terms) && !self.approves(terms))
        else {
            return Ok(());
        };
        let others = self
            .consent
            .approvals
            .values()
            .filter(|it| it.name != terms.name && !without.contains(it));
        let waiting = others.filter(is_waiting).chain([terms]).map(|it| it.disk);
        let in_use = waiting.clone().map(|it| it.whole() - it.empty);
        // A night that nobody has filed for gives up its stock to a newcomer, and lapses if that needs the rest.
        let (ledger, committee) = (cx.ledger, cx.committee);
        let open = ledger.sessions.values().filter(|it| !it.is_abandoned());
        let (deserted, open): (Vec<_>, Vec<_>) =
            open.partition(|it| ledger.is_deserted(committee, it));
        let charges = ledger.firm_charges(committee);
        let stock = deserted.iter().filter(|it| it.is_running()).map(|it| it.to_run(committee));
        let given_back = stock.fold(ledger.charges(committee) - charges, u64::saturating_add);
        let budget = ledger.budget.bytes(committee).unwrap_or(u64::MAX);
        let runs = open.iter().map(|it| charges.saturating_add(it.to_run(committee)));
        let runs = runs.filter(|bytes| *bytes <= budget);
        let given = runs.fold(ledger.budget.used.saturating_sub(given_back), u64::max);
        let in_use = in_use.fold(given.saturating_sub(self.room.left_out), u64::max);
        if waiting.map(|it| it.empty).fold(in_use, u64::saturating_add) <= disk {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "this node has no disk for {:?} beside the sessions that are open or approved; cancel those \
             that will not run, free some disk, or approve it once they have ended",
            terms.name
        )))
    }
}
