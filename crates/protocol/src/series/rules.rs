//! Which standing terms, publications and versions the ledger takes.

use super::{
    day::Day,
    state::{Check, Listed, Order, Publication, Series, Signed, Signer, TermsId},
};
use crate::{
    Ledger, MAX_HOLIDAYS, MAX_PUBLICATIONS, Rejected,
    decisions::{Decision, Decisions, Subject, Value},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Committee, Digest, Party, Revision, Roster, Signature};

/// A vote on the series of a prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Vote {
    /// The publisher has signed this, and the author has its tables.
    Publish(Signed),
    /// The author's bank has reviewed a publication.
    Review {
        /// The digest of the standing terms under which it read that.
        terms: Digest,
        /// The publication's digest.
        publication: Digest,
    },
    /// The author has saved the documents of a candidate, and found that its reviewed tables fit.
    Checked {
        /// The candidate's digest.
        candidate: Digest,
        /// The holidays that it grants.
        granted: BTreeSet<Day>,
        /// Whether its publication is within the publisher's limits, and within the author's means.
        takes_publication: bool,
    },
    /// The author has saved the listed tables with this digest.
    Holds(Digest),
    /// The author cannot approve the night of this name on these tables.
    Refuse(String, [Digest; 2]),
    /// The author has saved the [deposit](super::Deposits) of this number.
    HoldsDeposit(u64),
    /// The tables of the author's order, or of its next, have this digest and length, and members are to keep them.
    Deposit(Digest, usize),
    /// The author has lost the deposit of this number, and takes its word back unless that is secure already.
    LostDeposit(u64),
    /// The author has no room for the deposit of this number.
    DeclinesDeposit(u64),
    /// This day is still to come, so no holiday that has left the list from then on has passed.
    ToCome(Day),
    /// A number that the author has drawn. Once its ledger has that, it has all that was ordered before the draw.
    Echo(u64),
}

impl Decisions {
    /// Each bank that has an order for this prefix, with its revision.
    pub fn orders(&self, prefix: &str) -> impl Iterator<Item = (&str, Revision, Order)> + use<'_> {
        let subject = Subject::Order(prefix.to_owned());
        self.rows().filter_map(move |(bank, row)| match row.get(&subject)? {
            Decision { value: Value::Order(order), ended: false, revision, .. } => {
                Some((bank, revision, order))
            }
            _ => None,
        })
    }
}

/// A value that at least so many of these are.
pub(super) fn common<T: Ord + Copy>(values: impl Iterator<Item = T>, needed: usize) -> Option<T> {
    let mut counts = BTreeMap::<T, usize>::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    let (value, count) = counts.into_iter().max_by_key(|(_, count)| *count)?;
    (count >= needed).then_some(value)
}

impl Series {
    /// Whether the ledger would take a publication as its publisher's.
    pub fn admit(&self, roster: &Roster, prefix: &str, signed: &Signed) -> Result<(), Rejected> {
        let Signed { publication, signature, .. } = signed;
        Rejected::Malformed.unless(publication.holidays.len() <= MAX_HOLIDAYS)?;
        Rejected::WrongPhase.unless(signed.roster == roster.id())?;
        let key = self.terms.publisher.and_then(|publisher| publisher.key(roster));
        let statement = publication.statement(signed.roster, prefix);
        Rejected::WrongAuthor.unless(key.is_some_and(|key| key.has_signed(statement, signature)))
    }

    /// The series under other terms. It has nothing of the old ones but what is named here.
    fn under(mut self, terms: TermsId, decisions: &Decisions, prefix: &str, t: usize) -> Self {
        let ended = decisions.orders(prefix).filter(|it| it.2.terms == self.terms);
        self.had_quorum.extend(ended.map(|(bank, revision, _)| (bank.to_owned(), revision)));
        self.spend(decisions, prefix, |order| order.terms != terms);
        let carried = self.carried_to(terms, decisions, prefix, t);
        self.raise_floor();
        let Self { floors, spent, had_quorum, last, opened, unlisted, .. } = self;
        let mut new =
            Self { terms, floors, spent, had_quorum, last, opened, unlisted, ..Self::default() };
        if terms.publisher.is_some() {
            (new.reviewed, new.carried) = (self.reviewed, carried);
        }
        if terms.publisher == self.terms.publisher {
            (new.publications, new.equivocation) = (self.publications, self.equivocation);
            new.publications.iter_mut().for_each(|listed| listed.reviewers.clear());
            new.former = self.version.map(|it| it.publication).or(self.former);
            (new.granted, new.overtaken) = (self.granted, self.overtaken);
        } else {
            // The next publisher has numbers of its own.
            new.reviewed.iter_mut().for_each(|it| it.revision = Revision::UNPUBLISHED);
            new.forget_baseline();
        }
        new
    }

    /// Keeps all that has been published so far from coming into force without reviews.
    fn raise_floor(&mut self) {
        self.floors.extend(self.terms.publisher.zip(self.highest_revision()));
    }

    pub(super) fn forget_baseline(&mut self) {
        self.last.iter_mut().for_each(|night| night.publication.0 = Revision::UNPUBLISHED);
    }

    fn list(
        &mut self,
        carrier: &str,
        publication: Publication,
        signature: Option<(Digest, Signature)>,
    ) -> Result<(), Rejected> {
        let revision = publication.revision;
        if revision > self.highest_revision().unwrap_or(Revision::UNPUBLISHED) {
            let (carriers, reviewers) = ([carrier.to_owned()].into(), BTreeSet::new());
            self.publications.push_back(Listed { publication, signature, carriers, reviewers });
            self.publications.drain(..self.publications.len().saturating_sub(MAX_PUBLICATIONS));
            return Ok(());
        }
        let first = self.publications.iter_mut().find(|it| it.publication.revision == revision);
        let first = first.ok_or(Rejected::Repeated)?;
        if first.publication == publication {
            // The first carrier may keep the tables to itself.
            return Rejected::Repeated.unless(first.carriers.insert(carrier.to_owned()));
        }
        let signed = |publication, (roster, signature)| Signed { publication, roster, signature };
        let (one, other) = first.signature.zip(signature).ok_or(Rejected::Repeated)?;
        Rejected::Repeated.unless(self.equivocation.is_none())?;
        self.equivocation =
            Some([signed(first.publication.clone(), one), signed(publication, other)]);
        Ok(())
    }

    /// Notes a bank's check, and puts the version in force once a quorum has found the same.
    fn count_check(
        &mut self,
        (bank, committee): (&str, Committee),
        check: Check,
        granted: BTreeSet<Day>,
    ) -> Result<(), Rejected> {
        let candidate = self.candidate().filter(|it| it.digest() == check.candidate);
        let mut candidate = candidate.ok_or(Rejected::WrongPhase)?;
        Rejected::Repeated.unless(self.checks.insert(bank.to_owned(), check) != Some(check))?;
        let is_alike = |it: &&Check| (it.candidate, it.granted) == (check.candidate, check.granted);
        let alike = self.checks.values().filter(is_alike);
        let takers = alike.clone().filter(|it| it.takes_publication).count();
        // No publication holds up a review. Liars alone can neither keep one beside it, nor drop one.
        if (if candidate.is_review { alike.count() } else { takers }) >= committee.quorum() {
            if takers <= committee.t() {
                candidate.version.publication = candidate.version.reviewed.clone();
            }
            (self.version, self.granted) = (Some(candidate.version), granted);
            (self.checks, self.former) = Default::default();
            self.confirm_carried();
        }
        Ok(())
    }
}

impl Ledger {
    pub(crate) fn apply_series(
        &mut self,
        roster: &Roster,
        author: Party,
        prefix: &str,
        vote: Vote,
    ) -> Result<(), Rejected> {
        Rejected::WrongPhase.unless(self.takes_decisions())?;
        let (bank, committee) = (&roster.cards()[author].name, roster.committee());
        // An order has its deposit before any terms are in force.
        match vote {
            Vote::Deposit(digest, len) => {
                return self.deposits.note_owner(&self.decisions, (bank, prefix), (digest, len));
            }
            Vote::HoldsDeposit(number) => {
                return self.deposits.note_holder((bank, committee), number);
            }
            Vote::LostDeposit(number) => return self.deposits.drop_holder(bank, number),
            Vote::DeclinesDeposit(number) => return self.deposits.note_decliner(bank, number),
            Vote::Echo(number) => {
                return Rejected::Repeated
                    .unless(self.echoes.insert(author, number) != Some(number));
            }
            _ => {}
        }
        let series = Arc::make_mut(self.series.get_mut(prefix).ok_or(Rejected::WrongPhase)?);
        let (had_version, holidays) = (series.in_force().is_some(), series.holidays());
        match vote {
            Vote::Publish(signed) => {
                series.admit(roster, prefix, &signed)?;
                let highest = series.highest_revision();
                series.list(bank, signed.publication, Some((signed.roster, signed.signature)))?;
                if series.highest_revision() > highest {
                    let is_publisher = |bank| series.terms.publisher == Some(Signer::member(bank));
                    let own = self.decisions.orders(prefix).find(|it| is_publisher(it.0));
                    series.overtaken = own.map(|it| it.1);
                }
                series.settle_reviews(&self.decisions, prefix, committee.t());
            }
            Vote::Review { terms, publication } => {
                Rejected::WrongPhase.unless(terms == series.terms.digest)?;
                let mut all = series.publications.iter_mut();
                let listed = all.rfind(|listed| listed.publication.digest() == publication);
                let reviewers = &mut listed.ok_or(Rejected::WrongPhase)?.reviewers;
                Rejected::Repeated.unless(reviewers.insert(bank.clone()))?;
                series.settle_reviews(&self.decisions, prefix, committee.t());
            }
            Vote::Checked { candidate, granted: days, takes_publication } => {
                let granted = Digest::of("tidewater 1 granted holidays", &days);
                let check = Check { candidate, granted, takes_publication };
                series.count_check((bank, committee), check, days)?;
            }
            Vote::Holds(tables) => {
                let all = series.publications.iter_mut();
                let all = all.filter(|listed| listed.publication.tables == tables);
                let is_news = all.fold(false, |any, it| it.carriers.insert(bank.clone()) | any);
                Rejected::Repeated.unless(is_news)?;
            }
            Vote::Refuse(name, tables) => {
                Rejected::WrongPhase.unless(!self.names.contains(&name))?;
                series.refuse(bank, &name, tables)?;
            }
            Vote::ToCome(day) => series.note_to_come(bank, day, committee.t())?,
            Vote::HoldsDeposit(_)
            | Vote::Deposit(..)
            | Vote::LostDeposit(_)
            | Vote::DeclinesDeposit(_)
            | Vote::Echo(_) => {
                unreachable!("it is no vote on a series in force")
            }
        }
        series.follow_holidays(holidays);
        series.mend_nights(committee.t(), |name| !self.names.contains(name));
        // Banks may have called a night when these terms were in force before.
        if !had_version && series.in_force().is_some() {
            self.fix_called_nights(roster);
        }
        Ok(())
    }

    /// Draws the consequences for series of a decision on this subject.
    pub(crate) fn follow_series(&mut self, roster: &Roster, subject: &Subject, value: Value) {
        match subject {
            Subject::Order(prefix) => self.follow_orders(roster, prefix),
            Subject::Due(name) => {
                let is_meant = |it: &&mut Arc<Series>| Some(it.terms.digest) == value.digest();
                if let Some(series) = self.series.values_mut().find(is_meant) {
                    Arc::make_mut(series).fix(&self.decisions, name, roster.committee().t());
                }
            }
            _ => {}
        }
    }

    fn follow_orders(&mut self, roster: &Roster, prefix: &str) {
        let (decisions, committee) = (&self.decisions, roster.committee());
        if decisions.orders(prefix).next().is_none() {
            self.series.remove(prefix);
        }
        let holidays = self.series.get(prefix).map(|it| it.holidays()).unwrap_or_default();
        let agreed = common(decisions.orders(prefix).map(|it| it.2.terms), committee.quorum());
        if let Some(terms) = agreed.filter(|_| agreed != self.series.get(prefix).map(|it| it.terms))
        {
            let old = Arc::unwrap_or_clone(self.series.remove(prefix).unwrap_or_default());
            let new = old.under(terms, decisions, prefix, committee.t());
            self.series.insert(prefix.to_owned(), new.into());
        }
        let Some(series) = self.series.get_mut(prefix).map(Arc::make_mut) else { return };
        for (bank, revision, tables) in series.given(decisions, prefix) {
            if series.terms.publisher == Some(Signer::member(bank))
                && !series.has_overtaken(bank, revision)
            {
                let publication = Publication { revision, tables, holidays: BTreeSet::new() };
                // The order stands also if its tables are listed already, or come too late.
                _ = series.list(bank, publication, None);
            }
        }
        series.settle_reviews(decisions, prefix, committee.t());
        series.follow_holidays(holidays);
    }

    /// Drops the words of the banks that have left, and counts the others' by this roster's thresholds.
    pub(crate) fn begin_series(&mut self, roster: &Roster) {
        let is_member = |bank: &String| roster.cards().iter().any(|card| card.name == *bank);
        for series in self.series.values_mut().map(Arc::make_mut) {
            series.checks.clear();
            series.spent.retain(|bank, _| is_member(bank));
            series.had_quorum.retain(|bank, _| is_member(bank));
            series.unlisted.values_mut().for_each(BTreeSet::clear);
            series.nights.iter_mut().for_each(|night| night.refusers.clear());
            for listed in &mut series.publications {
                listed.carriers.retain(is_member);
                listed.reviewers.retain(is_member);
            }
        }
        self.deposits.begin(roster);
        let subjects = self.decisions.rows().flat_map(|(_, row)| row.iter());
        let prefixes = subjects.filter_map(|(subject, _)| match subject {
            Subject::Order(prefix) => Some(prefix.clone()),
            _ => None,
        });
        BTreeSet::from_iter(prefixes).iter().for_each(|prefix| self.follow_orders(roster, prefix));
        self.fix_called_nights(roster);
    }
}
