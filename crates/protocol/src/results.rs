//! Certification and delivery: results are signed, certified and delivered in session order.

use crate::{
    Acceptance, Attested, Certificate, Delivery, Ledger, Motion, Offence, Purpose, Request,
    Statement, Succession, Transfer, Verdict,
    context::{Cx, Pursuit, Timer},
    ledger::{Dealing, Session},
    proposals::Proposals,
    serving::Serve,
    storage,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Identity, Party, PartySet, Signature, codec};
use tidewater_program::{Outcome, Status, compile};

/// Room for a signature and a digest.
const SIGNATURE_BYTES: usize = 128;
/// Room for a certificate of the largest consortium.
const CERTIFICATE_BYTES: usize = 64 << 10;
const SUCCESSION: &str = "succession";

fn key(sequence: u64, what: &str) -> String {
    format!("result/{sequence}/{what}")
}

/// The seed of this bank's pads for the private outputs of a proposal. A proposal has one result
/// for ever, so each pad is used once, and it needs no stored state.
pub(crate) fn pad_seed(identity: &Identity, proposal: Digest) -> [u8; 32] {
    identity.secrets.derive("tidewater 1 output pads", &(identity.roster.id(), proposal))
}

/// Gathers a quorum of signatures on one statement.
#[derive(Default)]
pub(crate) struct Signatures(BTreeMap<Party, Signature>);

impl Signatures {
    pub fn collect<S: Statement>(
        &mut self,
        cx: &mut Cx,
        request: Request,
        statement: S,
    ) -> Option<Attested<S>> {
        let roster = &cx.identity.roster;
        for (signer, bytes) in cx.gather(request, cx.committee.all(), SIGNATURE_BYTES) {
            let valid = codec::decode(&bytes)
                .filter(|signature| roster.verify(signer, statement.digest(), signature));
            self.0.extend(valid.map(|signature| (signer, signature)));
        }
        (self.0.len() >= cx.committee.quorum())
            .then(|| Attested::new(roster, statement, self.0.clone()))
    }
}

/// The work on the next result in order.
#[derive(Default)]
struct Next {
    /// Each signer's outcome and signature.
    signed: BTreeMap<Party, (Digest, Signature)>,
    certificate: Option<Certificate>,
    patience: Timer,
    pursuit: Pursuit,
}

pub(crate) struct Results {
    /// The verdict on every delivered session, without its inputs.
    pub delivered: Vec<Verdict>,
    /// The digests of the delivered verdicts.
    digests: Vec<Digest>,
    /// The digests of the outcomes that are saved and not yet delivered.
    outcomes: BTreeMap<u64, Digest>,
    next: Next,
    transfer: Signatures,
    pub succession: Option<Succession>,
}

impl Results {
    pub fn load(disk: &mut dyn Disk) -> Self {
        let (delivered, digests, outcomes, next, transfer) = Default::default();
        let mut results = Self {
            delivered,
            digests,
            outcomes,
            next,
            transfer,
            succession: storage::load(disk, SUCCESSION),
        };
        while let Some(certificate) = Self::certificate(disk, results.count()) {
            results.push(certificate.statement);
        }
        for sequence in results.count()..results.count() + crate::MAX_SESSIONS as u64 {
            let saved = disk.get(&key(sequence, "outcome"));
            results.outcomes.extend(
                saved.map(|bytes| (sequence, Digest::of_bytes(Verdict::OUTCOME_DOMAIN, &bytes))),
            );
        }
        results
    }

    fn certificate(disk: &mut dyn Disk, sequence: u64) -> Option<Certificate> {
        storage::load(disk, &key(sequence, "certificate"))
    }

    fn push(&mut self, verdict: Verdict) {
        self.outcomes.remove(&verdict.sequence);
        self.digests.push(verdict.digest());
        self.delivered.push(Verdict { inputs: Vec::new(), ..verdict });
    }

    pub fn count(&self) -> u64 {
        self.delivered.len() as u64
    }

    fn named(&self, name: &str) -> Option<&Verdict> {
        self.delivered.iter().rfind(|verdict| verdict.session == name)
    }

    pub fn has_delivered(&self, session: &Session) -> bool {
        self.named(&session.terms.name).is_some()
    }

    pub fn has_outcome(&self, session: &Session) -> bool {
        session.sequence.is_some_and(|sequence| self.outcomes.contains_key(&sequence))
    }

    /// Whether a session of this name was delivered here, or cancelled.
    pub fn is_finished(&self, ledger: &Ledger, name: &str) -> bool {
        let gone = ledger.names.contains(name) && ledger.session_named(name).is_none();
        self.named(name).is_some() || gone && !self.is_behind(ledger)
    }

    /// Whether a quorum has delivered a result that this party has not.
    pub fn is_behind(&self, ledger: &Ledger) -> bool {
        let live =
            |sequence| ledger.sessions.values().any(|session| session.sequence == Some(sequence));
        (self.count()..ledger.record.sealed).any(|sequence| !live(sequence))
    }

    /// The proposal of a session, and the digest of a bank's accepted input to it.
    pub fn accepted_input(&self, cx: &mut Cx, name: &str, bank: Party) -> Option<(Digest, Digest)> {
        if let Some(verdict) = self.named(name) {
            return Some((
                verdict.proposal,
                (*Self::certificate(cx.disk, verdict.sequence)?.statement.inputs.get(bank)?)?,
            ));
        }
        let session = cx.ledger.session_named(name)?;
        session.inputs_of(bank)[0].map(|input| (session.terms.proposal, input.digest))
    }

    /// Saves an outcome that this party computed or fetched. It signs only what it has saved.
    pub fn save_outcome(&mut self, disk: &mut dyn Disk, sequence: u64, encoded: Bytes) {
        self.outcomes.insert(sequence, Digest::of_bytes(Verdict::OUTCOME_DOMAIN, &encoded));
        disk.put(&key(sequence, "outcome"), encoded);
    }

    pub fn delivery(
        &self,
        identity: &Identity,
        disk: &mut dyn Disk,
        name: &str,
    ) -> Option<Delivery> {
        let verdict = self.named(name)?;
        let proposal = Proposals::load(disk, verdict.proposal)?;
        let certified: Outcome = storage::load(disk, &key(verdict.sequence, "outcome"))?;
        let mut outcome = certified.clone();
        let plan = compile(proposal.job.clone(), identity.committee().n).ok()?;
        plan.unpad(&mut outcome, identity.me, pad_seed(identity, verdict.proposal));
        Some(Delivery {
            proposal,
            certificate: Self::certificate(disk, verdict.sequence)?,
            certified,
            outcome,
        })
    }

    fn next_session<'a>(&self, cx: &Cx<'a>) -> Option<&'a Session> {
        cx.ledger.sessions.values().find(|session| session.sequence == Some(self.count()))
    }

    fn last_digest(&self, cx: &Cx) -> Digest {
        self.digests.last().copied().unwrap_or(cx.identity.roster.id())
    }

    /// The verdict on the next session, if its outcome were this one.
    fn verdict(&self, cx: &Cx, session: &Session, outcome: Digest) -> Verdict {
        Verdict {
            session: session.terms.name.clone(),
            proposal: session.terms.proposal,
            sequence: self.count(),
            previous: self.last_digest(cx),
            inputs: (0..cx.committee.n)
                .map(|bank| session.inputs_of(bank)[0].map(|input| input.digest))
                .collect(),
            outcome,
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, proposals: &mut Proposals) {
        if self.count() < cx.ledger.record.sealed && self.certify(cx, proposals).is_some() {
            cx.again();
        }
        for session in cx.ledger.sessions.values().filter(|session| session.sequence.is_some()) {
            if let Some(verdict) = self.named(&session.terms.name) {
                self.watch_late_signers(cx, verdict);
                if !session.done.contains(cx.me) {
                    cx.motion(session, Motion::Done);
                }
            }
        }
        if self.succession.is_none()
            && let Some(transfer) = self.transfer(cx)
        {
            self.succession = self.transfer.collect(cx, Request::Transfer, transfer);
            self.succession
                .iter()
                .for_each(|succession| storage::save(cx.disk, SUCCESSION, succession));
        }
    }

    /// Delivers the next result once its certificate, outcome and proposal are all here.
    fn certify(&mut self, cx: &mut Cx, proposals: &mut Proposals) -> Option<()> {
        let (sequence, session) = (self.count(), self.next_session(cx));
        let vouched = session.and_then(|session| self.gather_signatures(cx, session));
        if self.next.certificate.is_none() && session.is_none_or(|session| !session.done.is_empty())
        {
            let offers = cx.gather(Request::Certificate(sequence), cx.others(), CERTIFICATE_BYTES);
            let mut offers =
                offers.iter().filter_map(|(_, bytes)| codec::decode::<Certificate>(bytes));
            self.next.certificate = offers.find(|c| {
                c.statement.sequence == sequence && c.verify(&cx.identity.roster).is_ok()
            });
        }
        let certified = self.next.certificate.as_ref().map(|c| (c.statement.outcome, cx.others()));
        let (outcome, holders) = certified.or(vouched)?;
        if self.outcomes.get(&sequence) != Some(&outcome) {
            // This party's own evaluation is usually about to finish.
            (session.is_none() || cx.after(&mut self.next.patience, cx.graces(2))).then_some(())?;
            let bytes = cx.pursue(
                &mut self.next.pursuit,
                Request::Outcome(sequence),
                holders,
                Verdict::OUTCOME_DOMAIN,
                outcome,
            )?;
            self.save_outcome(cx.disk, sequence, bytes);
        }
        proposals.obtain(cx, self.next.certificate.as_ref()?.statement.proposal).then_some(())?;
        let Next { certificate, signed, .. } = std::mem::take(&mut self.next);
        self.deliver(cx, certificate?, &signed);
        Some(())
    }

    /// Makes a certificate from a quorum of signatures. Returns the outcome that t+1 parties have
    /// signed, and so an honest one, with its signers.
    fn gather_signatures(&mut self, cx: &mut Cx, session: &Session) -> Option<(Digest, PartySet)> {
        let roster = &cx.identity.roster;
        for (signer, bytes) in
            cx.gather(Request::Signature(self.count()), cx.committee.all(), SIGNATURE_BYTES)
        {
            match codec::decode(&bytes).filter(|(outcome, signature)| {
                roster.verify(signer, self.verdict(cx, session, *outcome).digest(), signature)
            }) {
                Some(signed) => _ = self.next.signed.insert(signer, signed),
                None => cx.accuse(
                    signer,
                    Offence::WrongOutput,
                    format_args!(
                        "its signature on the result of {:?} is invalid",
                        session.terms.name
                    ),
                ),
            }
        }
        let signed = &self.next.signed;
        let signers = |outcome: Digest| {
            signed
                .iter()
                .filter(|(_, (of, _))| *of == outcome)
                .map(|(signer, _)| *signer)
                .collect::<PartySet>()
        };
        let (outcome, by) = signed
            .values()
            .take(cx.committee.t() + 1)
            .map(|(of, _)| (*of, signers(*of)))
            .find(|(_, by)| by.len() > cx.committee.t())?;
        if by.len() >= cx.committee.quorum() && self.next.certificate.is_none() {
            let signatures = by.iter().map(|signer| (signer, signed[&signer].1)).collect();
            self.next.certificate =
                Some(Attested::new(roster, self.verdict(cx, session, outcome), signatures));
        }
        Some((outcome, by))
    }

    fn deliver(
        &mut self,
        cx: &mut Cx,
        certificate: Certificate,
        signed: &BTreeMap<Party, (Digest, Signature)>,
    ) {
        let verdict = &certificate.statement;
        storage::save(cx.disk, &key(verdict.sequence, "certificate"), &certificate);
        signed
            .iter()
            .for_each(|(signer, (outcome, _))| check_signer(cx, verdict, *signer, *outcome));
        // An outcome starts with its statuses, so the rest need not be decoded.
        let outcome = cx.disk.get(&key(verdict.sequence, "outcome")).unwrap_or_default();
        let statuses: Vec<Status> = codec::decode_prefix(&outcome).unwrap_or_default().0;
        for (bank, _) in
            statuses.iter().enumerate().filter(|(_, status)| **status == Status::OutOfRange)
        {
            cx.accuse(
                bank,
                Offence::OutOfRange,
                format_args!("the certified result of {:?} flags its input", verdict.session),
            );
        }
        tracing::info!(session = verdict.session, "delivered a certified result");
        self.push(certificate.statement);
    }

    fn watch_late_signers(&self, cx: &mut Cx, verdict: &Verdict) {
        for (signer, bytes) in
            cx.gather(Request::Signature(verdict.sequence), cx.others(), SIGNATURE_BYTES)
        {
            let outcome = codec::decode::<(Digest, Signature)>(&bytes).map(|(outcome, _)| outcome);
            check_signer(cx, verdict, signer, outcome.unwrap_or_default());
        }
    }

    /// The transfer to the successor roster, once nothing is left to deliver under this one.
    fn transfer(&self, cx: &Cx) -> Option<Transfer> {
        let idle = cx.ledger.sessions.values().all(|session| session.sequence.is_some())
            && self.count() == cx.ledger.record.sealed;
        Some(Transfer {
            successor: cx.ledger.successor.filter(|_| idle)?,
            last: self.last_digest(cx),
        })
    }

    pub fn serve(&self, cx: &mut Cx, request: &Request, asker: Party) -> Serve {
        let sign = |digest| Bytes::from(codec::encode(&cx.identity.sign(digest)));
        match *request {
            Request::Proposal(digest) => {
                Proposals::encoded(cx.disk, digest).map_or(Serve::Never, Serve::Now)
            }
            Request::Outcome(sequence) => (sequence < self.count()
                || self.outcomes.contains_key(&sequence))
            .then(|| cx.disk.get(&key(sequence, "outcome")))
            .flatten()
            .into(),
            Request::Certificate(sequence) => (sequence < self.count())
                .then(|| cx.disk.get(&key(sequence, "certificate")))
                .flatten()
                .into(),
            Request::Signature(sequence) => self.signature(cx, sequence).into(),
            Request::Transfer => self.transfer(cx).map(|transfer| sign(transfer.digest())).into(),
            Request::Receipt { ref session, version, header } => {
                let input = Dealing::digest_of(Purpose::Input { version }, header);
                match self
                    .accepted_input(cx, session, asker)
                    .filter(|(_, accepted)| *accepted == input)
                {
                    Some((proposal, _)) => Serve::Now(sign(
                        Acceptance {
                            session: session.clone(),
                            proposal,
                            bank: asker,
                            version,
                            input,
                        }
                        .digest(),
                    )),
                    None if self.named(session).is_some() => Serve::Never,
                    None => Serve::NotYou,
                }
            }
            Request::In(..) => Serve::Never,
        }
    }

    fn signature(&self, cx: &Cx, sequence: u64) -> Option<Bytes> {
        let (outcome, digest) = match self.delivered.get(usize::try_from(sequence).ok()?) {
            Some(verdict) => (verdict.outcome, self.digests[sequence as usize]),
            None => {
                let outcome = *self.outcomes.get(&sequence).filter(|_| sequence == self.count())?;
                (outcome, self.verdict(cx, self.next_session(cx)?, outcome).digest())
            }
        };
        Some(codec::encode(&(outcome, cx.identity.sign(digest))).into())
    }
}

fn check_signer(cx: &mut Cx, verdict: &Verdict, signer: Party, outcome: Digest) {
    if outcome != verdict.outcome {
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
