//! Certifying a live session: from the signers' outcomes, or from a certificate that a peer has.

use super::{
    Results,
    chain::CERTIFICATE_BYTES,
    signatures::{SIGNATURE_BYTES, Signed, Signing},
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
        self.report_outcomes(cx);
        let signers = self.gather_signatures(cx, session);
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
        let (outcome, holders) = certified.or(fixed)?;
        // Peers stop answering once they have the certificate, so the own evaluation may never end.
        let is_due = certified.is_some() || self.chain.outcomes.get(&sequence) == Some(&outcome);
        require(is_due || cx.after(&mut self.signing.patience, cx.wait(Wait::OwnOutcome)))?;
        let obtained = self.chain.obtain_outcome(cx, outcome, holders);
        if obtained.is_none() {
            let plan = proposals.plan(session.terms.proposal)?;
            self.chain.stripe_outcome(cx, holders, plan.output_len());
            return None;
        }
        self.chain.complete(cx, &self.epoch, proposals)?;
        for (signer, (outcome, _)) in &self.signing.signed {
            check_signer(cx, &self.chain.verdicts[sequence as usize], *signer, *outcome);
        }
        Some(())
    }

    /// Tells the log of each outcome that this party has, until the ledger has chosen.
    fn report_outcomes(&self, cx: &mut Cx) {
        for session in cx.awake().filter(|session| session.is_undecided()) {
            let own = session.sequence().and_then(|sequence| self.chain.outcomes.get(&sequence));
            if let Some(outcome) = own.filter(|_| !session.computed.contains_key(&cx.me)) {
                cx.motion(session, Motion::Computed(*outcome));
            }
        }
    }

    /// Takes note that the party has read all that it may have said before it started.
    pub fn start(&mut self, ledger: &Ledger, me: Party) {
        let may_have_had = |it: &&Session| it.outcome.is_some() || it.computed.contains_key(&me);
        self.owed = ledger.sessions.values().filter(may_have_had).map(|it| it.id).collect();
    }

    /// Whether others may count on this party for an outcome that it has lost.
    pub fn owes_outcome(&self, ledger: &Ledger) -> bool {
        let mut owed = self.owed.iter().filter_map(|id| ledger.sessions.get(id));
        owed.any(|session| !self.has_outcome(session) && !self.has_delivered(session))
    }

    /// Makes a certificate from a quorum of signatures on the fixed outcome. Returns its signers so far.
    fn gather_signatures(&mut self, cx: &mut Cx, session: &Session) -> PartySet {
        let roster = &cx.identity.roster;
        let answers =
            cx.gather(Request::Signature(self.count()), cx.committee.all(), SIGNATURE_BYTES);
        for (signer, bytes) in answers {
            let is_valid = |(outcome, signature, _): &Signed| {
                let verdict = self.verdict(cx.committee, session, *outcome);
                roster.verify(signer, verdict.digest(), signature)
            };
            if let Some((outcome, signature, on_root)) = codec::decode(&bytes).filter(is_valid) {
                self.signing.signed.insert(signer, (outcome, signature));
                self.roots.hear(session, signer, on_root);
            } else {
                let name = &session.terms.name;
                let evidence = format_args!("its signature on the result of {name:?} is invalid");
                cx.accuse(signer, Offence::WrongOutput, evidence);
            }
        }
        let Some(outcome) = session.chosen_outcome() else { return PartySet::default() };
        let signed = &self.signing.signed;
        let same = signed.iter().filter(|(_, (of, _))| *of == outcome);
        let by: PartySet = same.map(|(signer, _)| *signer).collect();
        if by.len() >= cx.committee.quorum() && self.chain.next.is_none() {
            let signatures = by.iter().map(|signer| (signer, signed[&signer].1)).collect();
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
            let signed = codec::decode::<Signed>(&bytes);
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
