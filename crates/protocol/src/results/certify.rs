//! Certifying a live session: from the signers' outcomes, or from a certificate that a peer has.

use super::{
    Results,
    chain::CERTIFICATE_BYTES,
    signatures::{SIGNATURE_BYTES, SignedOutcome},
    signing::Signing,
};
use crate::{
    Attested, Certificate, Ledger, Offence, Statement, Verdict,
    context::{cx::Cx, waits::Wait},
    ledger::Session,
    member::proposals::Proposals,
    require,
    session::{Motion, Request},
};
use tidewater_base::{Digest, Party, PartySet, codec};

impl Results {
    /// Works towards the delivery of `session`, which is next in order.
    pub(super) fn certify(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        proposals: &mut Proposals,
    ) -> Option<()> {
        let sequence = self.count();
        if self.signing.sequence != sequence {
            self.signing = Signing { sequence, ..Signing::default() };
        }
        let warranted = self.seek_warrant(cx, session);
        let signers = self.gather_signatures(cx, session, warranted);
        let fixed = session.outcome.map(|outcome| (outcome, signers | session.holders_of(outcome)));
        if self.chain.next.is_none() && !session.done.is_empty() {
            let offers = cx.gather(Request::Certificate(sequence), cx.others(), CERTIFICATE_BYTES);
            let offers = Vec::from_iter(offers.iter().filter_map(|(_, it)| codec::decode(it)));
            offers.iter().for_each(|offer| self.chain.halt_if_forked(cx, offer));
            self.chain.next =
                offers.into_iter().find(|offer| self.chain.is_next(&self.epoch, offer));
        }
        let signers =
            |next: &Certificate| next.signatures.iter().map(|(party, _)| *party).collect();
        let certified =
            self.chain.next.as_ref().map(|next| (next.statement.outcome, signers(next)));
        let warranted = warranted.map(|outcome| (outcome, self.signing.inquiry.witnesses));
        let (outcome, holders) = certified.or(fixed).or(warranted)?;
        // Peers stop answering once they have the certificate, so the own evaluation may never end.
        let is_due = certified.is_some() || self.chain.outcomes.get(&sequence) == Some(&outcome);
        require(is_due || cx.after(&mut self.signing.patience, cx.wait(Wait::OwnOutcome)))?;
        let obtained = self.chain.obtain_outcome(cx, outcome, holders);
        if obtained.is_none() {
            let plan = proposals.plan(session.terms.proposal)?;
            self.chain.stripe_outcome(cx, holders, plan.output_len());
            return None;
        }
        if let Some(warrant) = &self.signing.inquiry.warrant
            && warrant.statement.outcome == outcome
            && session.is_undecided()
        {
            self.ahead.keep(cx.disk, sequence, warrant);
        }
        self.chain.complete(cx, &self.epoch, proposals)?;
        for (outcome, signer) in self.signing.signed.keys() {
            check_signer(cx, &self.chain.verdicts[sequence as usize], *signer, *outcome);
        }
        Some(())
    }

    /// The outcome that a warrant names, until the ledger has chosen.
    fn seek_warrant(&mut self, cx: &mut Cx, session: &Session) -> Option<Digest> {
        require(session.is_undecided())?;
        let Signing { sequence, inquiry, .. } = &mut self.signing;
        if inquiry.warrant.is_none() {
            inquiry.warrant = self.ahead.warrant(*sequence).cloned();
        }
        inquiry.advance(cx, session, *sequence);
        Some(inquiry.warrant.as_ref()?.statement.outcome)
    }

    /// Tells the log of each outcome that this party has, delivered or not, until the ledger has chosen.
    pub(super) fn report_outcomes(&self, cx: &mut Cx) {
        for session in cx.awake().filter(|session| session.is_undecided()) {
            let own = session.sequence().and_then(|sequence| self.true_outcome(sequence));
            if let Some(outcome) = own.filter(|_| !session.computed.contains_key(&cx.me)) {
                cx.motion(session, Motion::Computed(outcome));
            }
        }
    }

    /// Says whether the bank's vote to abandon a session may be cast now. If so, this party will not sign that ahead.
    pub fn permit_abandonment(&mut self, ledger: &Ledger, name: &str) -> bool {
        let place = ledger.session_named(name).and_then(Session::sequence);
        let undelivered = place.filter(|place| *place >= self.count());
        undelivered.is_some_and(|place| self.ahead.permit_abandonment(ledger, place))
    }

    /// Takes note that the party has read all that it may have said before it started.
    pub fn start(&mut self, ledger: &Ledger, me: Party) {
        let may_have_had = |it: &&Session| it.outcome.is_some() || it.computed.contains_key(&me);
        self.owed = ledger.sessions.values().filter(may_have_had).map(|it| it.id).collect();
        self.ahead.start(ledger);
    }

    /// Whether others may count on this party for an outcome or a warrant that it has lost.
    pub fn owes_outcome(&self, ledger: &Ledger) -> bool {
        let mut owed = self.owed.iter().filter_map(|id| ledger.sessions.get(id));
        self.ahead.is_polling()
            || owed.any(|session| !self.has_outcome(session) && !self.has_delivered(session))
    }

    /// Makes a certificate from a quorum of signatures on the chosen outcome, or else the `warranted`
    /// one. Returns its signers so far.
    fn gather_signatures(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        warranted: Option<Digest>,
    ) -> PartySet {
        let (roster, all) = (&cx.identity.roster, cx.committee.all());
        let mut answers = cx.gather(Request::Signature(self.count()), all, SIGNATURE_BYTES);
        if session.is_undecided() {
            answers.extend(cx.gather(Request::SignatureAhead(self.count()), all, SIGNATURE_BYTES));
        }
        for (signer, bytes) in answers {
            // Most members send the same one twice: ahead of the log, and with their root.
            let is_valid = |(outcome, signature, _): &SignedOutcome| {
                let verdict = || self.verdict(cx.committee, session, *outcome);
                self.signing.signed.get(&(*outcome, signer)) == Some(signature)
                    || roster.verify(signer, verdict().digest(), signature)
            };
            if let Some((outcome, signature, on_root)) = codec::decode(&bytes).filter(is_valid) {
                self.signing.signed.insert((outcome, signer), signature);
                self.roots.hear(session, signer, on_root);
            } else {
                let name = &session.terms.name;
                let evidence = format_args!("its signature on the result of {name:?} is invalid");
                cx.accuse(signer, Offence::WrongOutput, evidence);
            }
        }
        let Some(outcome) = session.chosen_outcome().or(warranted) else {
            return PartySet::default();
        };
        let same = self.signing.signed.range((outcome, 0)..(outcome, cx.committee.n));
        let by: PartySet = same.clone().map(|((_, signer), _)| *signer).collect();
        if by.len() >= cx.committee.quorum() && self.chain.next.is_none() {
            let signatures = same.map(|((_, signer), signature)| (*signer, *signature)).collect();
            self.chain.next = Some(Attested::new(
                roster,
                self.verdict(cx.committee, session, outcome),
                signatures,
            ));
        }
        by
    }

    /// Goes on hearing signers after the delivery, and tells the log once nothing more is needed.
    pub(super) fn finish(&mut self, cx: &mut Cx, session: &Session, sequence: u64) {
        let verdict = &self.chain.verdicts[sequence as usize];
        let request = Request::Signature(sequence);
        for (signer, bytes) in cx.gather(request, cx.committee.all(), SIGNATURE_BYTES) {
            let signed = codec::decode::<SignedOutcome>(&bytes);
            check_signer(cx, verdict, signer, signed.map(|it| it.0).unwrap_or_default());
            self.roots.hear(session, signer, signed.and_then(|it| it.2));
        }
        self.roots.complete(cx, session, self.chain.digests[sequence as usize], verdict.outcome);
        let has_all = self.roots.is_done_with(session)
            && self.parts.is_done_with(&self.epoch.roster, session);
        if !session.done.contains(cx.me) && has_all {
            cx.motion(session, Motion::Done);
        }
    }
}

fn check_signer(cx: &mut Cx, verdict: &Verdict, signer: Party, outcome: Digest) {
    if outcome != verdict.outcome && verdict.outcome != Verdict::abandoned() {
        cx.accuse(
            signer,
            Offence::WrongOutput,
            format_args!(
                "it vouched for outcome {outcome} of {:?}, whose certified outcome is {}",
                verdict.session, verdict.outcome
            ),
        );
    }
}
