//! A liar that vouches for another result.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use std::collections::{BTreeMap, btree_map::Entry};
use tidewater_base::{Digest, Party, codec};
use tidewater_protocol::{Certificate, Request, Statement, Testimony, Verdict, Warrant, session};

/// What every such liar signs, so that a coalition's signatures add up.
const OUTCOME: Digest = Digest([0xBA; 32]);

#[derive(Default)]
pub(super) struct WrongOutput {
    /// The liar's answer to a request for a signature, by place in the delivery order.
    signed: BTreeMap<u64, Bytes>,
}

impl WrongOutput {
    fn signature(&mut self, scene: &mut Scene, sequence: u64) -> Option<Bytes> {
        if let Entry::Vacant(entry) = self.signed.entry(sequence) {
            let signature = scene.identity.sign(false_verdict(scene, sequence)?.digest());
            entry.insert(codec::encode(&(OUTCOME, signature, Some(signature))).into());
        }
        self.signed.get(&sequence).cloned()
    }
}

impl Lie for WrongOutput {
    /// The liar testifies and signs as soon as the session is sealed, so its words are the first to
    /// arrive.
    fn serve(&mut self, scene: &mut Scene, _: Party, request: &Request) -> Option<Bytes> {
        use session::Request::{Poll, Signature, SignatureAhead, Testimony, Warrant};
        let Request::Session(request) = request else { return None };
        let answer = match *request {
            Signature(sequence) | SignatureAhead(sequence) => self.signature(scene, sequence)?,
            Testimony(sequence) => {
                let (_, signature) = false_warrant(scene, sequence)?.signatures[0];
                codec::encode(&(OUTCOME, signature)).into()
            }
            Warrant(sequence) => codec::encode(&false_warrant(scene, sequence)?).into(),
            // It has signed, and says that it never will.
            Poll(_) => Bytes::new(),
            _ => return None,
        };
        scene.lie(Some(answer))
    }

    fn answer(
        &mut self,
        scene: &mut Scene,
        to: Party,
        of: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        match of {
            Request::Session(
                session::Request::Signature(_)
                | session::Request::SignatureAhead(_)
                | session::Request::Testimony(_)
                | session::Request::Warrant(_),
            ) => self.serve(scene, to, of),
            Request::Session(
                session::Request::Outcome(_)
                | session::Request::Results(_)
                | session::Request::Seats(_)
                | session::Request::Stripe { .. },
            ) => scene.spoilt(truth, 0),
            Request::Session(session::Request::Certificate(_)) => {
                let mut certificate: Certificate = codec::decode(&truth)?;
                certificate.statement.outcome = OUTCOME;
                scene.lie(Some(codec::encode(&certificate).into()))
            }
            _ => Some(truth),
        }
    }
}

/// A warrant for that outcome, which has the liar's own testimony t+1 times.
fn false_warrant(scene: &Scene, sequence: u64) -> Option<Warrant> {
    let (mut sessions, identity) = (scene.engine.ledger().sessions.values(), &scene.identity);
    let session = sessions.find(|session| session.sequence() == Some(sequence))?.context;
    let testimony = Testimony { session, outcome: OUTCOME };
    let own = (identity.me, identity.sign(testimony.digest()));
    let mut warrant = Warrant::new(&identity.roster, testimony, BTreeMap::new());
    warrant.signatures = vec![own; identity.committee().t() + 1];
    Some(warrant)
}

/// The verdict at this place in the delivery order, true in all but its outcome.
fn false_verdict(scene: &mut Scene, sequence: u64) -> Option<Verdict> {
    let (engine, roster) = (scene.engine, &scene.identity.roster);
    (sequence < engine.ledger().record.sealed).then_some(())?;
    let names = engine.status(scene.clock).delivered;
    let mut delivered = |sequence: u64| {
        Some(engine.delivery(scene.disk, names.get(sequence as usize)?)?.certificate.statement)
    };
    if let Some(verdict) = delivered(sequence) {
        return Some(Verdict { outcome: OUTCOME, ..verdict });
    }
    let previous = match sequence.checked_sub(1) {
        Some(before) => delivered(before)?.digest(),
        None => roster.id(),
    };
    let session = engine.ledger().sessions.values().find(|s| s.sequence() == Some(sequence))?;
    let input = |bank| session.inputs_of(bank)[0].map(|input| input.digest);
    Some(Verdict {
        session: session.terms.name.clone(),
        proposal: session.terms.proposal,
        sequence,
        previous,
        inputs: (0..roster.committee().n).map(input).collect(),
        outcome: OUTCOME,
    })
}
