//! What the bank's client asks for, and why it may be refused.

use super::{Desk, ORDERS};
use crate::{
    Command, Cutoff, MAX_APPROVALS, MAX_DOCUMENT, MAX_NAME, Means, Proposal, Refusal, Reply, Terms,
    context::cx::Cx,
    filers::FilerTerms,
    member::{filing::Filings, proposals::Proposals},
    results::Results,
    session::Stance,
};
use tidewater_base::{Digest, Disk, codec};

impl Desk {
    pub fn command(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        results: &Results,
        command: Command,
    ) -> Result<Reply, Refusal> {
        match &command {
            Command::Approve(Proposal { name, .. })
            | Command::CutOff(name)
            | Command::Extend { session: name, .. }
            | Command::Cancel(name)
            | Command::Decline(name) => {
                self.recognise(cx, name);
                // The transfer could not show this word, so a restored node would say the earlier one again.
                let has_spoken = self.orders.words.contains_key(name)
                    || self.orders.timings.contains_key(name)
                    || self.cancels(name);
                if cx.ledger.last_words.is_some() && has_spoken && self.closure(cx, name).is_none()
                {
                    return Err(Refusal::CatchingUp);
                }
            }
            Command::Submit { .. }
            | Command::Abandon { .. }
            | Command::Decide(_)
            | Command::Membership(_) => {}
        }
        match command {
            Command::Submit { session, offer } => {
                let version = self.submit(cx, proposals, results, session, offer)?;
                return Ok(Reply::Submitted(version));
            }
            Command::Approve(proposal) => self.approve(cx, proposals, &proposal)?,
            Command::CutOff(name) => self.cut_off(cx, name)?,
            Command::Extend { session, until } => self.extend(cx, session, until)?,
            Command::Abandon { session, withdraw } => {
                self.abandon(cx, results, session, !withdraw)?
            }
            Command::Cancel(name) => self.cancel(cx, name)?,
            Command::Decline(name) => {
                if self.closure(cx, &name).is_none() && cx.ledger.session_named(&name).is_none() {
                    self.say(cx, &name, None);
                }
                self.cancel(cx, name)?
            }
            Command::Decide(_) | Command::Membership(_) => {
                unreachable!("the engine gives it to another task")
            }
        }
        ORDERS.put(cx.disk, &(), &self.orders);
        Ok(Reply::Done)
    }

    fn approve(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        proposal: &Proposal,
    ) -> Result<(), Refusal> {
        let (terms, encoded) = self.check_approval(cx, proposal)?;
        if cx.ledger.session_named(&terms.name).is_none() {
            self.make_room(cx, &terms.name)?;
        }
        self.keep_approval(cx, proposals, terms, encoded);
        Ok(())
    }

    /// The terms and the encoding of a proposal that the bank may approve.
    pub(super) fn check_approval(
        &self,
        cx: &Cx,
        proposal: &Proposal,
    ) -> Result<(Terms, Vec<u8>), Refusal> {
        let name = &proposal.name;
        let (terms, encoded) = terms_of(cx, &self.means_for(cx, name), proposal)?;
        match cx.ledger.session_named(name) {
            Some(session) if session.terms.proposal == terms.proposal && session.terms != terms => {
                return Err(Refusal::Conflict(format!(
                    "a quorum has opened {name:?} with another release; install theirs"
                )));
            }
            Some(session) if session.terms != terms => {
                return Err(Refusal::Conflict(format!(
                    "a quorum has opened {name:?} on other terms, with digest {}",
                    session.terms.proposal
                )));
            }
            Some(_) => {}
            None if let Some(refusal) = self.closure(cx, name) => return Err(refusal),
            None => {}
        }
        Ok((terms, encoded))
    }

    pub(super) fn keep_approval(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        terms: Terms,
        encoded: Vec<u8>,
    ) {
        let name = &terms.name;
        proposals.put(cx.disk, terms.proposal, encoded.into());
        proposals.compile(cx.disk, cx.limits, terms.proposal, cx.committee.n);
        let filings =
            self.filings.entry(name.clone()).or_insert_with(|| Filings::load(cx.disk, name));
        let earlier = self.orders.approvals.insert(name.clone(), terms.clone());
        if earlier.is_some_and(|earlier| earlier != terms) {
            filings.withdraw(cx.disk);
        }
        self.orders.timings.retain(|other, own| other != name || own.proposal == terms.proposal);
        self.say(cx, name, Some(terms.proposal));
        self.turn_cancellation(cx, name, false);
    }

    /// Votes to cancel a session, or takes that back. The ledger may have a vote that this disk lacks.
    pub(super) fn turn_cancellation(&mut self, cx: &Cx, name: &str, cancels: bool) {
        let logged = cx.ledger.session_named(name).map(|session| session.cancels.of(cx.me));
        let own = self.orders.cancels.get(name).copied();
        let stance = own.max(logged).unwrap_or_default().turned(cancels);
        if stance != Stance::default() {
            self.orders.cancels.insert(name.to_owned(), stance);
        }
    }

    /// Makes sure that one more approval may await a quorum. If need be it drops the one whose
    /// cut-off is longest past, or nights that never opened would block all later ones.
    fn make_room(&mut self, cx: &mut Cx, name: &str) -> Result<(), Refusal> {
        let approvals = self.orders.approvals.values();
        let waiting =
            approvals.filter(|own| own.name != name && !cx.ledger.names.contains(&own.name));
        if waiting.clone().count() < MAX_APPROVALS {
            return Ok(());
        }
        let overdue = waiting.filter_map(|terms| match terms.cutoff {
            Cutoff::At(time) if time <= cx.clock.unix.as_secs() => Some((time, terms.name.clone())),
            _ => None,
        });
        let (_, oldest) = overdue.min().ok_or_else(|| {
            let full =
                format!("{MAX_APPROVALS} approved sessions await a quorum already; cancel one");
            Refusal::Invalid(full)
        })?;
        tracing::warn!(session = oldest, "dropped the approval of a session that never opened");
        self.forget(cx.disk, &oldest);
        Ok(())
    }

    /// Drops the approval of a session that has not opened, with its figures and the words on its cut-off.
    pub(super) fn forget(&mut self, disk: &mut dyn Disk, name: &str) {
        self.orders.approvals.remove(name);
        self.orders.timings.remove(name);
        if let Some(mut filings) = self.filings.remove(name) {
            filings.withdraw(disk);
        }
    }

    fn cancel(&mut self, cx: &mut Cx, name: String) -> Result<(), Refusal> {
        match cx.ledger.session_named(&name) {
            Some(session) if !session.is_sealed() => {}
            _ if let Some(refusal) = self.closure(cx, &name) => return Err(refusal),
            _ if self.orders.words.contains_key(&name) => {
                self.forget(cx.disk, &name);
                self.say(cx, &name, None);
            }
            _ if self.cancels(&name) => {}
            _ => return Err(Refusal::Unknown(name)),
        }
        self.turn_cancellation(cx, &name, true);
        Ok(())
    }

    fn abandon(
        &mut self,
        cx: &Cx,
        results: &Results,
        name: String,
        abandon: bool,
    ) -> Result<(), Refusal> {
        match cx.ledger.session_named(&name).filter(|session| !results.has_delivered(session)) {
            Some(session) => {
                let stance = self.stance(&name).told(session, cx.me, abandon)?;
                self.orders.abandons.insert(name, stance);
                Ok(())
            }
            None => Err(self.closure(cx, &name).unwrap_or(Refusal::Unknown(name))),
        }
    }
}

/// Checks a proposal, and returns its terms and its encoding.
fn terms_of(cx: &Cx, means: &Means, proposal: &Proposal) -> Result<(Terms, Vec<u8>), Refusal> {
    if !(1..=MAX_NAME).contains(&proposal.name.len()) || proposal.name.chars().any(char::is_control)
    {
        return Err(Refusal::Invalid(format!(
            "a session's name has 1 to {MAX_NAME} bytes, and no control characters"
        )));
    }
    let encoded = codec::encode(proposal);
    if encoded.len() > MAX_DOCUMENT {
        return Err(Refusal::Invalid(format!(
            "a proposal may have at most {} MiB",
            MAX_DOCUMENT >> 20
        )));
    }
    let members: Vec<_> = cx.identity.roster.cards().iter().map(|card| card.name.clone()).collect();
    let plan =
        cx.limits.admit(proposal, &members).map_err(|error| Refusal::Invalid(error.to_string()))?;
    if let Some(cause) = means.shortfall(&plan.footprint().when(proposal.cold)) {
        return Err(Refusal::Invalid(format!(
            "this node cannot run session {:?}: {cause}",
            proposal.name
        )));
    }
    let terms = Terms {
        name: proposal.name.clone(),
        proposal: Digest::of_bytes(Proposal::DOMAIN, &encoded),
        cutoff: proposal.cutoff,
        cold: proposal.cold,
        sections: plan.sections(),
        demand: plan.cost().demand,
        method: cx.limits.method(&plan),
        filers: FilerTerms::of(&plan).map(Box::new),
    };
    if !terms.fit() {
        return Err(Refusal::Invalid(format!(
            "the program needs {} kinds of stock, and a session takes about 400; split it",
            terms.demand.iter().count()
        )));
    }
    Ok((terms, encoded))
}
