//! Intake: check each accepted input's proof and add it to the running totals, before the seal.
//!
//! Whether a proof holds depends only on its dealing, so each is opened by itself as soon as it is
//! accepted. A cheat's that never opens holds up no other. An input goes into the totals at once,
//! and comes out again if its proof fails or it is replaced.

use super::opener::{Opener, Subscription};
use crate::{
    Batch, DealingId,
    avss::holdings::{HeldShares, Holdings},
    context::{cx::Cx, serving::Serve},
    ledger::{Base, Dealing, Session},
};

use std::collections::BTreeMap;
use tidewater_algebra::ring::{self, Column};
use tidewater_program::{Plan, Status, Totals};

/// An input whose shares have been read.
struct ReadInput {
    /// Its shares may be needed once more after the ledger has dropped it.
    dealing: Dealing,
    challenges: Vec<[u8; 32]>,
    /// `None` while its proof is being opened. It is in the totals unless this is `OutOfRange`.
    status: Option<Status>,
}

#[derive(Default)]
pub(crate) struct Intake {
    totals: Option<Totals>,
    entries: BTreeMap<DealingId, ReadInput>,
    /// The opening of each accepted input's proof. It stays, for laggards.
    openers: BTreeMap<DealingId, Opener>,
    /// The accepted inputs that have no status yet.
    open: Vec<DealingId>,
    /// This party's shares of the filers' totals, and the base that they are from.
    pub pools: Option<(Option<Base>, Vec<Column>)>,
}

impl Intake {
    /// Follows the ledger. Call it before the shares of replaced inputs are erased.
    pub fn follow(&mut self, cx: &mut Cx, session: &Session, holdings: &Holdings) {
        let is_accepted = |dealing: &Dealing| {
            session.accepted_of(dealing.dealer).is_some_and(|input| input.id == dealing.id)
        };
        self.openers.retain(|id, _| session.avss.dealings.get(id).is_some_and(is_accepted));
        let gone = self.entries.extract_if(.., |_, entry| !is_accepted(&entry.dealing));
        for (_, ReadInput { dealing, status, .. }) in gone.collect::<Vec<_>>() {
            if status != Some(Status::OutOfRange) {
                self.take_out(cx, session, holdings, &dealing);
            }
        }
        let is_open =
            |id: &DealingId| self.entries.get(id).is_none_or(|entry| entry.status.is_none());
        self.open = session.accepted().map(|input| input.id).filter(is_open).collect();
    }

    pub fn advance(&mut self, cx: &mut Cx, session: &Session, plan: &Plan, holdings: &Holdings) {
        if self.open.is_empty() {
            return;
        }
        let bytes = ring::bytes(&plan.queries());
        for &id in self.open.iter().filter(|_| bytes > 0) {
            self.openers.entry(id).or_insert_with(|| Opener::new(cx, Batch::Proof(id), bytes));
        }
        self.read(cx, session, plan, holdings);
        for id in self.open.clone() {
            let opened = self.openers.get_mut(&id).and_then(|opener| opener.advance(cx, session));
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            let Some(opened) = opened.or((bytes == 0).then(Vec::new)) else { continue };
            let passed = plan.accepts(&opened, &entry.challenges);
            entry.status = Some(if passed { Status::Counted } else { Status::OutOfRange });
            self.open.retain(|open| *open != id);
            if !passed {
                self.take_out(cx, session, holdings, &session.avss.dealings[&id]);
            }
        }
    }

    /// The totals and each bank's status, if every accepted input has its status and the filers'
    /// totals are here.
    pub fn settled(&self, plan: &Plan, session: &Session) -> Option<(Totals, Vec<Status>)> {
        let status = |bank| match session.accepted_of(bank) {
            Some(input) => self.entries.get(&input.id)?.status,
            None => Some(Status::Absent),
        };
        let statuses = (0..plan.banks()).map(status).collect::<Option<_>>()?;
        let pools = match &self.pools {
            Some((base, pools)) if *base == session.filers.evaluated_base() => pools.clone(),
            _ if session.terms.filers.is_some() => return None,
            _ => Vec::new(),
        };
        Some((self.totals.clone()?.with_filers(pools), statuses))
    }

    /// Reads a few inputs that are held, adds them, and starts to open their proofs.
    fn read(&mut self, cx: &mut Cx, session: &Session, plan: &Plan, holdings: &Holdings) {
        let unread = self.open.iter().copied().filter(|id| !self.entries.contains_key(id));
        let read = holdings.read_some(cx, session, unread, ring::bytes(&session.dealt()), |held| {
            (plan.query(&held.shares, &held.challenges), held)
        });
        for (queries, HeldShares { dealing: input, shares, challenges }) in read {
            self.totals.get_or_insert_with(|| Totals::new(plan)).add(input.dealer, &shares);
            self.entries
                .insert(input.id, ReadInput { dealing: input.clone(), challenges, status: None });
            if let Some(opener) = self.openers.get_mut(&input.id) {
                opener.start(cx, queries);
            }
            cx.again();
        }
    }

    /// Subtracts an input. Without its shares, everything is read again.
    fn take_out(&mut self, cx: &mut Cx, session: &Session, holdings: &Holdings, input: &Dealing) {
        let Some(totals) = &mut self.totals else { return };
        match holdings.shares(&mut cx.view(), session, input) {
            Some(dealt) => totals.remove(input.dealer, &dealt),
            None => {
                *self = Self::default();
                self.open = session.accepted().map(|input| input.id).collect();
                cx.again();
            }
        }
    }

    pub fn serve(&mut self, input: DealingId, wanted: Subscription) -> Serve {
        self.openers.get_mut(&input).map_or(Serve::Later, |opener| opener.serve(wanted))
    }
}
