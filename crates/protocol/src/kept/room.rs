//! Whether a night may keep its arrays.
//!
//! That is decided when its session opens, before any book. Nothing that is kept ever makes way, so a night
//! keeps only if that leaves the disk for the nights to come. Otherwise it runs, and keeps nothing.

use super::state::KeptNight;
use crate::{Cutoff, Ledger, Limits, Terms, ledger::Session, limits::DISK_PER_KEPT_BYTE};
use tidewater_base::Committee;
use tidewater_program::DiskNeeds;

/// What is left for one more night to keep.
#[derive(Clone, Debug, Default)]
pub struct KeptRoom {
    /// Under the caps on all kept nights.
    nights: usize,
    bytes: u64,
    /// Of the disk budget, beside all that does not end by itself.
    disk: u64,
    /// The whole disk of each night that should still run, with its cut-off.
    claims: Vec<(Cutoff, u64)>,
    /// What those of them that are open hold already. None gives that back before one of them has run.
    held: u64,
    /// What each of those needs beyond its part of that.
    rests: Vec<(Cutoff, u64)>,
}

impl KeptRoom {
    /// Whether a session with these needs may keep so many bytes of shares until this time. The
    /// ledger has no clock, so for a manual cut-off it names no time, and the approvers' nodes do.
    pub fn holds(&self, needs: DiskNeeds, bytes: u64, until: Option<u64>) -> bool {
        let is_meanwhile =
            |cutoff: Cutoff| !matches!(cutoff, Cutoff::At(time) if Some(time) > until);
        let largest = |claims: &[(Cutoff, u64)]| {
            claims.iter().filter(|it| is_meanwhile(it.0)).map(|it| it.1).max().unwrap_or(0)
        };
        let first = needs.whole().max(largest(&self.rests).saturating_add(needs.empty));
        let night = largest(&self.claims).max(first.saturating_add(self.held));
        let disk = bytes.saturating_mul(DISK_PER_KEPT_BYTE).saturating_add(night);
        self.nights > 0 && bytes <= self.bytes && disk <= self.disk
    }
}

impl Terms {
    /// When what they keep expires, if their cut-off is timed. Banks and filers consent to this date, so an
    /// extension does not move it.
    pub(super) fn kept_until(&self) -> Option<u64> {
        let Cutoff::At(time) = self.cutoff else { return None };
        Some(time.saturating_add(self.kept.keeps.as_ref()?.seconds))
    }
}

impl Ledger {
    /// The room that a session would find if it opened now.
    pub(crate) fn kept_room(&self, committee: Committee, limits: &Limits) -> KeptRoom {
        self.room_beside(committee, limits, |night| !self.is_unclaimed(committee, night))
    }

    /// Whether a listed night has no book, and may well never run.
    fn is_unclaimed(&self, committee: Committee, night: &KeptNight) -> bool {
        night.base.is_none()
            && match self.session_named(&night.name) {
                Some(session) => self.is_deserted(committee, session),
                None => !self.names.is_carried(&night.name),
            }
    }

    fn room_beside(
        &self,
        committee: Committee,
        limits: &Limits,
        counts: impl Fn(&KeptNight) -> bool,
    ) -> KeptRoom {
        let budget = self.budget.bytes(committee).unwrap_or(u64::MAX);
        let nights = self.kept.nights.iter().filter(|night| !night.is_forgotten && counts(night));
        let keeps = Vec::from_iter(nights.map(|night| &night.keeps));
        let unfilled = self.sessions.values().filter(|it| !it.is_filled(committee));
        let (stale, open): (Vec<_>, Vec<_>) =
            unfilled.partition(|it| it.is_overdue(committee) || it.is_parked());
        let stale = stale.iter().filter(|it| !self.is_deserted(committee, it));
        let charges =
            keeps.iter().map(|it| it.charge()).chain(stale.map(|it| it.charge(committee)));

        let approved = self.approvals.iter().filter(|(terms, by)| {
            by.len() >= committee.quorum() && self.miscounted(terms).is_none()
        });
        let to_come = open.iter().map(|it| &it.terms).chain(approved.map(|(terms, _)| terms));
        let claims = to_come.map(|terms| (terms.cutoff, terms.disk.whole()));
        let claims = claims.chain([(Cutoff::Manual, self.budget.usual_night(committee))]);
        let runnable = open.iter().filter(|it| it.terms.disk.whole() <= budget);
        let rest = |it: &Session| it.terms.disk.whole().saturating_sub(it.charge(committee));
        KeptRoom {
            held: open.iter().map(|it| it.charge(committee)).fold(0, u64::saturating_add),
            rests: runnable.map(|it| (it.terms.cutoff, rest(it))).collect(),
            nights: limits.kept.nights.saturating_sub(keeps.len()),
            bytes: keeps.iter().map(|it| it.bytes()).fold(limits.kept.bytes, u64::saturating_sub),
            disk: charges.fold(budget, u64::saturating_sub),
            claims: claims.filter(|claim| claim.1 <= budget).collect(),
        }
    }

    /// Whether a session that is about to open must run without keeping what its terms say. Nights that nobody
    /// has filed for in time first give up the room that they were promised.
    pub(crate) fn denies_keeping(
        &mut self,
        committee: Committee,
        limits: &Limits,
        terms: &Terms,
    ) -> bool {
        self.kept.denied.retain(|name| *name != terms.name);
        // One that a switch dropped has its room and its readers still, unless it now keeps something else.
        match self.kept.named(&terms.name) {
            Some(night) if Some(&night.keeps) == terms.kept.keeps.as_ref() => return false,
            Some(_) => self.drop_night(terms.name.clone()),
            None => {}
        }
        let Some(keeps) = &terms.kept.keeps else { return false };
        let holds = |room: KeptRoom| room.holds(terms.disk, keeps.bytes(), terms.kept_until());
        if !holds(self.kept_room(committee, limits)) {
            self.deny(terms.name.clone());
            return true;
        }
        while !holds(self.room_beside(committee, limits, |_| true))
            && let Some(night) = self.kept.nights.iter().find(|it| self.is_unclaimed(committee, it))
        {
            self.deny(night.name.clone());
        }
        false
    }

    fn deny(&mut self, name: String) {
        if let Some(session) = self.sessions.values_mut().find(|it| it.terms.name == name) {
            session.annex.is_denied = true;
            // Its mask lot goes with its attempt.
            session.begin_attempt(&mut self.record, session.online.attempt.number);
        }
        self.drop_night(name.clone());
        self.kept.denied.push_front(name);
    }
}
