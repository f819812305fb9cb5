//! What a party tells its peers of results: documents, certificates and its own signatures.

use super::{Results, chain::Chain, stripes};
use crate::{
    Statement, Verdict,
    context::{serving::Serve, view::View},
    require,
    results::archive::{CERTIFICATES, PROPOSALS},
    session::Request,
};
use bytes::Bytes;
use tidewater_base::{Digest, Party, codec};

impl Results {
    pub fn serve(&self, view: &mut View, request: &Request, asker: Party) -> Serve {
        match *request {
            Request::Proposal(digest) => PROPOSALS.salvage_bytes(view.disk, &digest).into(),
            Request::Outcome(place) => match self.chain_for(view, place.roster, asker) {
                Some(chain) => chain.outcome(view.disk, place.sequence).into(),
                None => Serve::NotYou,
            },
            Request::Stripe { place, index, count } => {
                match self.serve(view, &Request::Outcome(place), asker) {
                    Serve::Now(outcome) => {
                        stripes::cut(&outcome, index, count).map_or(Serve::Never, Serve::Now)
                    }
                    other => other,
                }
            }
            Request::Results(from) => match self.chain_for(view, from.roster, asker) {
                Some(chain) => chain.batch(view.disk, from.sequence).into(),
                None => Serve::NotYou,
            },
            Request::Horizon(place) => {
                let chain = self.chain_for(view, place.roster, asker);
                let horizon = chain.map(|chain| chain.horizon(place.sequence));
                Serve::Now(codec::encode(&horizon.unwrap_or_default()).into())
            }
            Request::Certificate(sequence) => {
                let place = (sequence < self.count()).then(|| self.chain.place(sequence));
                place.and_then(|place| CERTIFICATES.get_bytes(view.disk, &place)).into()
            }
            Request::LostReceipt(sequence) => self.sign_lost_receipt(view, sequence, asker),
            Request::OwnReceipt { ref session, input } => {
                self.serve_own_receipt(view, session, input)
            }
            Request::ReceiptCopy(place) => self.serve_receipt_copy(view, place, asker),
            Request::Versions(sequence) => self.serve_versions(view, sequence),
            Request::Signature(sequence) => self.signature(view, sequence).into(),
            Request::Abandonment(sequence) => {
                self.abandonment(view, sequence).map(|verdict| view.sign(verdict)).into()
            }
            Request::Receipt { ref session, posted } => {
                let accepted = self.accepted_input(view, session, asker);
                match accepted.filter(|(_, accepted)| *accepted == posted.digest()) {
                    Some((proposal, _)) => {
                        Serve::Now(view.sign(posted.acceptance(session, proposal, asker).digest()))
                    }
                    None if self.named(session).is_some() => Serve::Never,
                    None => Serve::NotYou,
                }
            }
        }
    }

    /// A roster's results, if `asker` was a member. A newcomer sees nothing from before its time.
    fn chain_for(&self, view: &View, roster: Digest, asker: Party) -> Option<&Chain> {
        if roster == self.term.roster.id() {
            return Some(&self.chain);
        }
        let term = self.past.iter().find(|term| term.roster.id() == roster)?;
        let name = &view.identity.roster.cards()[asker].name;
        self.earlier.get(&roster).filter(|_| term.roster.cards().iter().any(|c| c.name == *name))
    }

    /// The digest of the verdict at this place, if the ledger has decided to abandon its session.
    fn abandonment(&self, view: &View, sequence: u64) -> Option<Digest> {
        match self.delivered().get(usize::try_from(sequence).ok()?) {
            Some(verdict) => (verdict.outcome == Verdict::abandoned())
                .then(|| self.chain.digests[sequence as usize]),
            None => {
                let session =
                    self.next_session(view.ledger).filter(|session| session.is_abandoned())?;
                (sequence == self.count())
                    .then(|| self.verdict(view.committee, session, Verdict::abandoned()).digest())
            }
        }
    }

    fn signature(&self, view: &View, sequence: u64) -> Option<Bytes> {
        let (outcome, digest) = match self.delivered().get(usize::try_from(sequence).ok()?) {
            Some(verdict) => (verdict.outcome, self.chain.digests[sequence as usize]),
            None => {
                let session =
                    self.next_session(view.ledger).filter(|_| sequence == self.count())?;
                let outcome = session.outcome?;
                require(self.chain.outcomes.get(&sequence) == Some(&outcome))?;
                (outcome, self.verdict(view.committee, session, outcome).digest())
            }
        };
        Some(codec::encode(&(outcome, view.identity.sign(digest))).into())
    }
}
