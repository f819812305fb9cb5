//! What the bank's client asks for, and why it may be refused.

use super::Desk;
use crate::{
    Command, Refusal, Reply,
    context::cx::Cx,
    decisions::{self, Subject},
    member::{filing::OwnRecords, proposals::Proposals},
    results::Results,
};
use tidewater_base::Revision;

impl Desk {
    pub fn command(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        results: &Results,
        command: Command,
        records: &impl OwnRecords,
    ) -> Result<Reply, Refusal> {
        self.drop_outdated(cx);
        let reply = match command {
            Command::Submit { session, offer } => {
                self.submit(cx, proposals, results, session, offer, records).map(Reply::Submitted)
            }
            Command::Approve(proposal, revision) => {
                let start = |subject, value| decisions::Command::Start(subject, revision, value);
                self.approve(cx, proposals, &proposal, start)
            }
            Command::ApproveByOrder(proposal, read) => {
                self.approve(cx, proposals, &proposal, |subject, value| match read {
                    Some(read) => decisions::Command::Amend(subject, read, value),
                    None => decisions::Command::Start(subject, Revision::BY_ORDER, value),
                })
            }
            Command::CutOff(name, meant) => self.cut_off(cx, name, meant),
            Command::WithdrawBook(name) => self.withdraw_book(cx, &name),
            Command::Extend { session, until } => self.extend(cx, session, until),
            Command::Decide(ref own)
                if let Some((Subject::Approval(name), meant)) = own.ending() =>
            {
                self.cancel(cx, name, meant)
            }
            Command::Decide(command) => cx.decide(command),
            Command::Membership(_) | Command::Series(_) => {
                unreachable!("the engine gives it to another task")
            }
        };
        self.drop_outdated(cx);
        reply
    }

    /// Follows the bank's decisions and its submissions, and casts the votes that they call for.
    /// It keeps back the votes that `awaits_record` picks.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        proposals: &mut Proposals,
        results: &mut Results,
        awaits_record: impl Fn(&Cx, &decisions::Vote) -> bool,
    ) {
        self.awake.extend(cx.io.rest.take_woken());
        self.awake.retain(|name| self.filings.contains_key(name) && !cx.io.rest.has_named(name));
        self.drop_outdated(cx);
        self.take_up(cx, proposals, results);
        // Decisions go first, so that the votes which follow from them are ordered behind them.
        for vote in cx.io.outbox.due(cx.disk, cx.ledger) {
            if !awaits_record(cx, &vote)
                && vote.abandons().is_none_or(|name| results.permit_abandonment(cx.ledger, name))
            {
                cx.vote(vote);
            }
        }
        self.offer_disk(cx);
        self.list_terms(cx);
        self.follow_extensions(cx);
        self.follow_cutoffs(cx);
        self.follow_books(cx, results);
    }
}
