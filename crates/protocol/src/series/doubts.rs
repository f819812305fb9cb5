//! What a series from release 5 cannot be trusted with.
//!
//! That release let reviews and copies outlive their terms, and took publications that this one would not. It takes
//! them until just before the switch, so the one that crosses is [held](Hold) until a quorum has measured it. A
//! [staging](Series::check_for_switch) makes the same measure, so that banks can mend a series before a night waits.

use super::{
    day::Day,
    documents::Document,
    state::{Hold, Order, Publication, Series, Signer, Version},
};
use crate::{Ledger, Limits, decisions::Decisions};
use tidewater_base::{Committee, Disk, Release, Revision, Roster};

type Orders<'a> = [(&'a str, Revision, Order)];

impl Series {
    /// Why the series must not cross the switch as it is, if it must not. The disk has its documents.
    /// A review that `was_proven` under these terms stays so, but each publication needs its own measure.
    pub fn check_for_switch(
        &self,
        (decisions, prefix): (&Decisions, &str),
        roster: &Roster,
        disk: &mut dyn Disk,
        was_proven: bool,
    ) -> Result<(), String> {
        let afresh = Self { version: None, former: self.last_in_force(), ..self.clone() };
        let Some(candidate) = self.terms.publisher.and(afresh.candidate()) else { return Ok(()) };
        let (orders, committee) = (Vec::from_iter(decisions.orders(prefix)), roster.committee());
        if !was_proven && self.is_in_doubt(&orders, committee) {
            return Err("its tables may have been reviewed under earlier terms".into());
        }
        if !was_proven && self.may_be_left_over(&candidate.version, &orders, committee) {
            return Err("its tables may have been published under earlier terms".into());
        }
        let Some(version) = &self.version else { return Ok(()) };
        let loaded = candidate.documents().into_iter().filter_map(|it| Document::load(disk, it));
        let Ok(documents) = <[Document; 6]>::try_from(Vec::from_iter(loaded)) else {
            // A node that starts may be behind, and must not unstage for that.
            let cause = "this node has yet to fetch its tables, so first just try again";
            return if was_proven { Ok(()) } else { Err(cause.into()) };
        };
        let members = Vec::from_iter(roster.cards().iter().map(|card| card.name.clone()));
        let found = candidate.check(documents, &Limits::default(), &members)?;
        let last = self.last.as_ref().and_then(|night| Day::of_night(prefix, &night.name));
        let stands = |day: &Day| {
            Some(*day) <= last
                || found.granted.contains(day)
                || version.reviewed.holidays.contains(day)
        };
        let [published, reviewed] = version.tables();
        match (published == reviewed || found.needs.is_some()) && self.granted.iter().all(stands) {
            true => Ok(()),
            false => Err(format!(
                "revision {} has changes or holidays that this release takes only with reviews",
                version.publication.revision
            )),
        }
    }

    /// Drops what no staging has vouched for.
    pub(crate) fn drop_doubts(
        &mut self,
        decisions: &Decisions,
        prefix: &str,
        committee: Committee,
        is_used: impl Fn(&str) -> bool,
    ) {
        let (orders, terms) = (Vec::from_iter(decisions.orders(prefix)), self.terms);
        if self.may_have_returned(decisions, prefix, committee) {
            let others = orders.iter().filter(|it| it.2.terms != terms);
            self.had_quorum.extend(others.map(|(bank, revision, _)| (bank.to_string(), *revision)));
        }
        // Terms that came after the test run have no version, as none comes so close to a switch.
        if self.version.is_none() || orders.len() < committee.quorum() {
            (self.former, self.version) = (self.last_in_force(), None);
            self.raise_floor();
            if terms.publisher.is_none() || self.is_in_doubt(&orders, committee) {
                (self.reviewed, self.carried, self.former) = (None, None, None);
            }
        }
        let tables = self.version.as_ref().map(|it| it.tables());
        self.hold = tables.filter(|[own, reviewed]| own != reviewed).map(|_| Hold::Unmeasured);
        for at in 0..self.publications.len() {
            let publication = &self.publications[at].publication;
            let is_sound = self.reviewed.as_ref() == Some(publication)
                || self.has_own_reviews(publication, &orders, committee);
            let listed = &mut self.publications[at];
            listed.reviewers.retain(|_| is_sound);
            // Every carrier may have lost the tables.
            listed.carriers.clear();
            // The same files may give other bytes today, so a second signature proves nothing.
            listed.signature = None;
        }
        let last = self.last.as_ref().map(|night| &night.name);
        // The others are fixed again, and so are approved again.
        self.nights.retain(|night| Some(&night.name) <= last && is_used(&night.name));
    }

    /// Whether the orders with other terms may be those that stayed, when a quorum came back to the ones in force.
    pub fn may_have_returned(&self, all: &Decisions, prefix: &str, committee: Committee) -> bool {
        let (alike, others): (Vec<_>, Vec<_>) =
            all.orders(prefix).partition(|it| it.2.terms == self.terms);
        // Two quorums share over t banks, and each of those has then replaced an order.
        others.len() <= committee.t()
            && alike.iter().filter(|it| it.1 > Revision::FIRST).count() > committee.t()
    }

    fn last_in_force(&self) -> Option<Publication> {
        self.version.as_ref().map(|it| &it.publication).or(self.former.as_ref()).cloned()
    }

    fn is_in_doubt(&self, orders: &Orders, committee: Committee) -> bool {
        let Some(reviewed) = &self.reviewed else { return false };
        let is_copy = |it: Order| it.terms == self.terms && it.tables == Some(reviewed.tables);
        orders.iter().filter(|it| is_copy(it.2)).count() < committee.quorum()
            && !self.has_own_reviews(reviewed, orders, committee)
    }

    /// Whether a publication may be older than the banks' copies that it lies over.
    fn may_be_left_over(&self, version: &Version, orders: &Orders, committee: Committee) -> bool {
        let Version { publication, reviewed } = version;
        let has_published_them = |(bank, revision, order): &(&str, Revision, Order)| {
            (order.terms, order.terms.publisher) == (self.terms, Some(Signer::member(bank)))
                && (*revision, order.tables) == (reviewed.revision, Some(reviewed.tables))
        };
        publication.tables != reviewed.tables
            && !orders.iter().any(has_published_them)
            && ![reviewed, publication].iter().any(|it| self.has_own_reviews(it, orders, committee))
    }

    /// Whether the reviews that a publication counts by were given under the terms in force.
    fn has_own_reviews(&self, it: &Publication, orders: &Orders, committee: Committee) -> bool {
        // The nights end with their terms. While it was unreviewed at one, it had t reviews at most.
        let reviews = self.listed(it.revision).map_or(0, |listed| listed.reviewers.len());
        let follows_a_night = self.nights.iter().any(|night| {
            let is_later = night.revision < it.revision;
            is_later && !night.outdated
                || (is_later || night.tables[1] != it.tables) && reviews > 2 * committee.t()
        });
        // No earlier orders could name this publisher. Imported ones could name only a member.
        let first = match self.terms.publisher {
            Some(Signer::Key(_)) => Revision::FIRST,
            _ => Revision::IMPORTED,
        };
        let firsts = orders.iter().filter(|order| (order.1, order.2.terms) == (first, self.terms));
        follows_a_night || it.revision >= first && firsts.count() >= committee.quorum()
    }
}

impl Ledger {
    /// The series of a [carried](Self::carried) night, with its prefix, if orders may have built that night under
    /// release 5. No quorum has measured those tables, so the orders build it again, on the version in force.
    pub(crate) fn rebuilding(&self, roster: &Roster, night: &str) -> Option<(&String, &Series)> {
        let has_crossed = roster.upgrade().is_some_and(|it| it.from == Release::FIRST_TO_STAGE)
            && self.successor.is_none();
        let mut all = self.series.iter().map(|(prefix, series)| (prefix, &**series));
        all.find(|(prefix, series)| {
            self.carried.contains_key(night)
                && Day::of_night(prefix, night).is_some()
                && series.terms.publisher.is_some()
                && (has_crossed || series.hold.is_some())
        })
    }
}
