//! A king's side of its slice: ask everyone, find 2t+1 answers to trust, and interpolate. It does so
//! twice, for the products and then for their check.

use super::{blobs::Blobs, member};
use crate::{
    Id, Motion, Offence, Topic,
    context::{Cx, Timer},
    ledger::{Lot, LotPhase, Session, Slice},
    require,
    storage::Shelf,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_algebra::{Field, fingerprints, from_bytes, into_bytes};
use tidewater_base::{Digest, Party, PartySet};
use tidewater_sharing::{
    blob::{Encoded, Root},
    decode,
    reduction::{self, Stage},
};

/// What an audit needs to know of one finished reduction.
pub(super) struct Transcript {
    pub stage: Stage,
    pub product: Option<Digest>,
    /// The digest of each answer.
    pub answers: BTreeMap<Party, Digest>,
    /// The 2t+1 parties whose answers were used.
    pub members: PartySet,
}

/// The answers of one stage so far.
struct Poll<F> {
    stage: Stage,
    /// Each with a private random combination of it, on which errors are located.
    answers: BTreeMap<Party, (Vec<F>, F)>,
    /// The senders that were last compared, and those of them that agree.
    compared: Option<(PartySet, Option<PartySet>)>,
    /// The waits for more answers, when those at hand agree and when they do not.
    patience: [Timer; 2],
}

#[derive(Default)]
pub(super) struct King<F> {
    poll: Option<Poll<F>>,
    transcripts: Vec<Transcript>,
    root: Option<Root>,
    proof: Option<Bytes>,
}

impl<F: Field> Poll<F> {
    fn new(stage: Stage) -> Self {
        Self { stage, answers: BTreeMap::new(), compared: None, patience: Default::default() }
    }

    fn collect(&mut self, cx: &mut Cx, session: &Session, lot: Id, from: PartySet, length: usize) {
        let topic = Topic::Answer { lot, king: cx.me, stage: self.stage };
        for (party, bytes) in cx.gather_in(session, topic, from, length * F::BYTES) {
            let Some(answer) = from_bytes::<F>(&bytes).filter(|answer| answer.len() == length)
            else {
                let evidence = format_args!("its answer in lot {lot} has the wrong length");
                cx.accuse(party, Offence::BadPreprocessing, evidence);
                continue;
            };
            let seed = cx.fresh("tidewater 1 answer fingerprint", &(lot, self.stage));
            let fingerprint = fingerprints(seed, 1, &answer)[0];
            self.answers.insert(party, (answer, fingerprint));
        }
    }

    fn agreeing(&mut self, cx: &Cx, senders: PartySet) -> Option<PartySet> {
        if self.compared.is_none_or(|(last, _)| last != senders) {
            let values: Vec<_> =
                senders.iter().map(|party| (party, self.answers[&party].1)).collect();
            self.compared = Some((senders, reduction::agreeing(cx.committee, &values)));
        }
        self.compared?.1
    }

    /// Picks 2t+1 answers once one more confirms them, or no more are likely to come. Two liars can
    /// confirm each other, so after a setback it waits for all. If the errors cannot be located it
    /// picks at random, and the slice goes on to fail and be audited.
    fn choose(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: Id,
        eligible: PartySet,
    ) -> Option<PartySet> {
        let size = 2 * cx.committee.t() + 1;
        let answered = eligible & self.answers.keys().copied().collect();
        require(answered.len() >= size)?;
        let suspects = cx.io.reputation.suspects() | cx.io.reputation.outvoted;
        let enough_trusted = (answered - suspects).len() >= size;
        let senders = if enough_trusted { answered - suspects } else { answered };
        let agreeing = self.agreeing(cx, senders);
        let confirmed = enough_trusted && agreeing.is_some_and(|agreeing| agreeing.len() > size);
        let awaited = (eligible & cx.io.reachable) - answered;
        let awaited =
            if enough_trusted && agreeing.is_some() { awaited - suspects } else { awaited };
        let (timer, graces) = if agreeing.is_some() { (0, 1) } else { (1, 4) };
        require(
            confirmed && session.attempt.setbacks == 0
                || awaited.is_empty()
                || cx.after(&mut self.patience[timer], cx.graces(graces)),
        )?;
        if let Some(agreeing) = agreeing.filter(|agreeing| agreeing.len() > size) {
            cx.io.reputation.outvoted = (cx.io.reputation.outvoted | senders) - agreeing;
        }
        let (lottery, mut ranked): (_, Vec<_>) =
            (cx.lottery(&lot), agreeing.unwrap_or(senders).iter().collect());
        ranked.sort_by_key(|&party| (suspects.contains(party), party != cx.me, lottery[party]));
        Some(ranked.into_iter().take(size).collect())
    }
}

impl<F: Field> King<F> {
    pub fn into_record(self) -> Vec<Transcript> {
        self.transcripts
    }

    /// `unjudged` are the members of a failed slice whose answers the audit has not yet cleared.
    pub fn advance(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        blobs: &mut Blobs,
        products: &mut Shelf,
        unjudged: PartySet,
    ) -> Option<()> {
        let slice = lot.slices.get(&cx.me);
        if let Some(blob) = slice.and_then(|slice| slice.product)
            && let Some(own) = products.get(cx.disk, lot.id)
        {
            blobs.adopt(cx, session, blob, own);
            products.remove(cx.disk, lot.id);
        }
        require(
            lot.phase <= LotPhase::Reducing && slice.is_none_or(|slice| slice.proof.is_none()),
        )?;
        let slice = slice?;
        if slice.product.is_none() {
            if !products.has(lot.id) {
                // It is saved before it is named, or a restart of all kings would strand the lot.
                let product = self.reduce(cx, session, lot, slice, Stage::Product, unjudged)?;
                products.put(cx.disk, lot.id, product);
            }
            if self.root.is_none() {
                self.root =
                    Some(Encoded::new(cx.committee, &products.get(cx.disk, lot.id)?).root());
            }
            cx.motion(session, Motion::Product(lot.id, self.root?));
        } else {
            if self.proof.is_none() {
                self.proof = self.reduce(cx, session, lot, slice, Stage::Check, unjudged);
            }
            cx.motion(session, Motion::Proof(lot.id, self.proof.clone()?));
        }
        Some(())
    }

    fn reduce(
        &mut self,
        cx: &mut Cx,
        session: &Session,
        lot: &Lot,
        slice: &Slice,
        stage: Stage,
        unjudged: PartySet,
    ) -> Option<Bytes> {
        // An earlier incarnation's product may have been ordered in the middle of a poll.
        self.poll.take_if(|poll| poll.stage != stage);
        let poll = self.poll.get_or_insert_with(|| Poll::new(stage));
        let convicts: PartySet = cx.ledger.record.convicts.keys().copied().collect();
        let asked =
            cx.committee.all() - convicts - cx.io.reputation.guilty_of(Offence::BadPreprocessing);
        poll.collect(cx, session, lot.id, asked, slice.layout.answer_len(stage));
        let members = poll.choose(cx, session, lot.id, asked - unjudged)?;
        let answers = self.poll.take()?.answers;
        let values = reduction::interpolate(members, |member| &answers[&member].0);
        self.transcripts.push(Transcript {
            stage,
            product: member::product_digest(session, lot, cx.me).filter(|_| stage == Stage::Check),
            answers: answers
                .iter()
                .map(|(party, (answer, _))| (*party, decode::digest(answer)))
                .collect(),
            members,
        });
        Some(into_bytes(reduction::publish(&slice.layout, stage, values)))
    }
}
