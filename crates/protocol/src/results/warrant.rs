//! Testimonies and warrants: how a party learns the true outcome without the log.

use super::{chain::CERTIFICATE_BYTES, signatures::SIGNATURE_BYTES};
use crate::{
    Attested, Statement,
    context::{
        cx::{Cx, Timer},
        waits::Wait,
    },
    ledger::Session,
    session::Request,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, PartySet, Signature, codec};

/// A member's word that it has saved an outcome. It binds that member to nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The session's [`context`](Session::context), which binds the roster.
    pub session: Digest,
    /// The outcome's digest.
    pub outcome: Digest,
}

impl Statement for Testimony {
    const DOMAIN: &'static str = "tidewater 7 testimony";
}

/// A testimony of t+1 members. One of them is honest, so it names the true outcome.
pub type Warrant = Attested<Testimony>;

/// The search for a warrant of one session.
#[derive(Default)]
pub(super) struct WarrantSearch {
    /// The valid testimonies, by their outcome.
    testimonies: BTreeMap<Digest, BTreeMap<Party, Signature>>,
    /// Who says that it has an outcome. In the end that includes every honest party that has one.
    pub witnesses: PartySet,
    /// The warrant, once one is found. Its outcome may be one that no party will serve.
    pub warrant: Option<Warrant>,
    patience: Timer,
}

impl WarrantSearch {
    /// Makes a warrant from testimonies, or takes a peer's. Liars may have testified to that peer alone.
    pub fn advance(&mut self, cx: &mut Cx, session: &Session, place: u64) {
        let (roster, all) = (&cx.identity.roster, cx.committee.all());
        for (witness, bytes) in cx.gather(Request::Testimony(place), all, SIGNATURE_BYTES) {
            self.witnesses.insert(witness);
            let heard = codec::decode(&bytes).filter(|_| self.warrant.is_none());
            let Some((outcome, signature)) = heard else { continue };
            let testimony = Testimony { session: session.context, outcome };
            if roster.verify(witness, testimony.digest(), &signature) {
                let alike = self.testimonies.entry(outcome).or_default();
                alike.insert(witness, signature);
                let is_enough = alike.len() > cx.committee.t();
                self.warrant = is_enough.then(|| Attested::new(roster, testimony, alike.clone()));
            }
        }
        if self.warrant.is_none() && cx.after(&mut self.patience, cx.wait(Wait::Undecided)) {
            let holds = |warrant: &Warrant| {
                warrant.statement.session == session.context
                    && warrant.verify_witnessed(roster).is_ok()
            };
            for (peer, bytes) in cx.gather(Request::Warrant(place), cx.others(), CERTIFICATE_BYTES)
            {
                self.witnesses.insert(peer);
                self.warrant = self.warrant.take().or_else(|| codec::decode(&bytes).filter(holds));
            }
        }
    }
}
