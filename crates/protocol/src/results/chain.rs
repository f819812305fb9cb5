//! One roster's results on this bank's disk, and the fetching of those that it lacks.

use super::{
    expiry::{Horizon, Horizons},
    gaps::Gaps,
    headway::{Headway, too_long},
    stripes::Stripes,
};
use crate::{
    Certificate, Halt, PastEpoch, Proposal, Statement, Verdict,
    context::{cx::Cx, pursuit::Pursuit},
    member::proposals::Proposals,
    require,
    results::archive::{
        ANNEXES, CERTIFICATES, OPENINGS, OUTCOMES, OWN_ROWS, PROPOSALS, Place, erase_parts,
    },
    session::Request,
};
use bytes::Bytes;
use std::{cell::RefCell, collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Disk, PartySet, codec};
use tidewater_evidence::Outcome;

/// Room for a certificate of the largest consortium.
pub(super) const CERTIFICATE_BYTES: usize = 64 << 10;
/// The most signatures in one batch, which take a turn about 0.1 s to check. A result counts as one for each member.
const BATCH_SIGNATURES: usize = 3200;
/// Room for their certificates.
const BATCH_CERTIFICATE_BYTES: usize = 32 * CERTIFICATE_BYTES;
/// The most results in one batch, for the other work that each takes.
const BATCH_RESULTS: usize = 256;
/// The most bytes of proposals and outcomes in one batch.
const BATCH_BYTES: usize = 16 << 20;

/// Consecutive certificates, each with its proposal and outcome if they fit.
type Backlog = Vec<(Certificate, Option<(Bytes, Bytes)>)>;

#[derive(Default)]
pub(super) struct Chain {
    roster: Digest,
    /// The verdict on every delivered session, without its inputs.
    pub verdicts: Vec<Verdict>,
    /// The place of each, by name. Every waiting request for a receipt is looked up on every turn.
    pub places: BTreeMap<String, usize>,
    /// The results' names in order, which each status shares.
    pub sessions: Arc<Vec<String>>,
    /// The place of each, by its proposal.
    proposals: BTreeMap<Digest, u64>,
    /// The digests of those verdicts.
    pub digests: Vec<Digest>,
    /// The digests of the outcomes that are saved and not yet delivered.
    pub outcomes: BTreeMap<u64, Digest>,
    /// The certificate of the next result, while its documents are sought.
    pub next: Option<Certificate>,
    batch: Pursuit,
    outcome: Pursuit,
    stripes: Stripes,
    pub gaps: Gaps,
    horizons: Horizons,
}

impl Chain {
    pub fn load(disk: &mut dyn Disk, roster: Digest) -> Self {
        let mut chain = Self { roster, gaps: Gaps::load(disk, roster), ..Self::default() };
        while let Some(certificate) = CERTIFICATES.get(disk, &chain.end()) {
            chain.push(certificate.statement);
        }
        let outcomes = OUTCOMES.keys(disk);
        for place in &outcomes {
            if place.roster == roster
                && place.sequence >= chain.count()
                && let Some(bytes) = OUTCOMES.salvage_bytes(disk, place)
            {
                let digest = Digest::of_bytes(Verdict::OUTCOME_DOMAIN, &bytes);
                chain.outcomes.insert(place.sequence, digest);
            }
        }
        // A discard's mark is durable before its removals are.
        for place in outcomes.into_iter().chain(OWN_ROWS.keys(disk)) {
            if place.roster == roster && chain.gaps.is_discarded(place.sequence) {
                chain.erase(disk, place.sequence);
            }
        }
        chain
    }

    fn push(&mut self, verdict: Verdict) {
        self.outcomes.remove(&verdict.sequence);
        self.stripes = Stripes::default();
        self.digests.push(verdict.digest());
        self.places.insert(verdict.session.clone(), self.verdicts.len());
        Arc::make_mut(&mut self.sessions).push(verdict.session.clone());
        self.proposals.insert(verdict.proposal, verdict.sequence);
        self.verdicts.push(Verdict { inputs: Vec::new(), ..verdict });
    }

    pub fn count(&self) -> u64 {
        self.verdicts.len() as u64
    }

    pub fn place(&self, sequence: u64) -> Place {
        Place { roster: self.roster, sequence }
    }

    /// The place of the next result.
    pub fn end(&self) -> Place {
        self.place(self.count())
    }

    /// What the next verdict names as the one before it.
    pub fn last_digest(&self) -> Digest {
        self.digests.last().copied().unwrap_or(self.roster)
    }

    /// Whether every result up to the verdict `last` is here.
    pub fn reaches(&self, last: Digest) -> bool {
        last == self.roster || self.digests.iter().rev().any(|digest| *digest == last)
    }

    pub fn is_next(&self, epoch: &PastEpoch, certificate: &Certificate) -> bool {
        let verdict = &certificate.statement;
        verdict.sequence == self.count()
            && verdict.previous == self.last_digest()
            && certificate.verify(&epoch.roster).is_ok()
    }

    /// Halts if the certificate is a valid one for the next place in another order of results. An
    /// earlier roster's order can no longer grow, and must not stop the present one.
    pub fn halt_if_forked(&self, cx: &mut Cx, certificate: &Certificate) {
        let verdict = &certificate.statement;
        if self.roster == cx.identity.roster.id()
            && verdict.sequence == self.count()
            && verdict.previous != self.last_digest()
            && certificate.verify(&cx.identity.roster).is_ok()
        {
            cx.halt(Halt::Contradicted(verdict.sequence));
        }
    }

    pub fn save_outcome(&mut self, disk: &mut dyn Disk, sequence: u64, encoded: Bytes) {
        self.outcomes.insert(sequence, Digest::of_bytes(Verdict::OUTCOME_DOMAIN, &encoded));
        OUTCOMES.put_bytes(disk, &self.place(sequence), encoded);
    }

    /// Fetches results many at a time, for as long as `lacks` holds.
    pub fn catch_up(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &mut Proposals,
        lacks: impl Fn(&Self) -> bool,
    ) -> Option<()> {
        if self.next.is_some() {
            return self.complete(cx, epoch, proposals);
        }
        let request = Request::Results(self.end());
        let room = BATCH_BYTES + BATCH_CERTIFICATE_BYTES;
        let misfits = RefCell::new(Vec::new());
        let check = |bytes: Bytes| {
            let batch = codec::decode::<Backlog>(&bytes)?;
            let first = &batch.first()?.0;
            if !self.is_next(epoch, first) {
                misfits.borrow_mut().push(first.clone());
                return None;
            }
            Some(batch)
        };
        let mut pursuit = self.batch;
        let batch = pursuit.answer(cx, request, epoch.members_of(&cx.identity.roster), room, check);
        self.batch = pursuit;
        misfits.into_inner().iter().for_each(|misfit| self.halt_if_forked(cx, misfit));
        let most = batch_len(epoch.roster.committee().n);
        for (at, (certificate, documents)) in batch?.into_iter().take(most).enumerate() {
            if at > 0 && !(lacks(self) && self.is_next(epoch, &certificate)) {
                break;
            }
            let verdict = &certificate.statement;
            if let Some((proposal, outcome)) = documents.filter(|it| are_covered(verdict, it)) {
                proposals.put(cx.disk, verdict.proposal, proposal);
                self.save_outcome(cx.disk, verdict.sequence, outcome);
            }
            self.next = Some(certificate);
            self.complete(cx, epoch, proposals)?;
        }
        Some(())
    }

    /// The remaining members of an earlier roster that have not said that they lack its next result.
    fn sources(&self, cx: &Cx, epoch: &PastEpoch) -> PartySet {
        (epoch.members_of(&cx.identity.roster) & cx.others()) - self.horizons.lacking
    }

    /// Whether a member may still have the next result of an earlier roster. No timer ends that, as
    /// a holder that is down looks like one that will never answer, and results would lose their order.
    pub fn expects_more(&mut self, cx: &mut Cx, epoch: &PastEpoch, awaits_copies: bool) -> bool {
        self.horizons.ask(cx, self.end(), self.sources(cx, epoch));
        !self.sources(cx, epoch).is_empty() || awaits_copies && !self.horizons.is_refused(cx)
    }

    /// What this party tells a peer that it has, from this place on.
    pub fn horizon(&self, from: u64) -> Horizon {
        let kept = (from..self.count()).find(|sequence| !self.gaps.lacks(*sequence));
        Horizon { kept_from: kept.unwrap_or(self.count()), count: self.count(), is_refusal: false }
    }

    /// The peers, among these, that are asked for the next result, unless it is to be passed over.
    fn holders(&mut self, cx: &mut Cx, proposals: &Proposals, peers: PartySet) -> Option<PartySet> {
        let place = self.end();
        let verdict = &self.next.as_ref()?.statement;
        let headway = Headway::of(cx, proposals, place, Some(verdict));
        self.horizons.too_long = self.horizons.too_long | too_long(cx, place, verdict);
        let holders = self.horizons.holders(cx, place, peers, headway);
        if !holders.is_empty() {
            return Some(holders);
        }
        require(!self.horizons.is_gone(cx, place, peers))?;
        self.horizons.silent = PartySet::default();
        cx.again();
        Some(peers - self.horizons.discarders(place))
    }

    /// Makes sure that the next outcome on the disk is the one with this digest.
    pub fn obtain_outcome(&mut self, cx: &mut Cx, digest: Digest, holders: PartySet) -> Option<()> {
        if self.outcomes.get(&self.count()) != Some(&digest) {
            let bytes = if digest == Verdict::abandoned() {
                codec::encode(&Outcome::ABANDONED).into()
            } else {
                let request = Request::Outcome(self.end());
                let striped = self.stripes.gather(cx, self.end(), digest);
                let domain = Verdict::OUTCOME_DOMAIN;
                striped.or_else(|| self.outcome.document(cx, request, holders, domain, digest))?
            };
            self.save_outcome(cx.disk, self.count(), bytes);
        }
        Some(())
    }

    /// Also seeks the next outcome in stripes, from holders that are not asked for the whole.
    pub fn stripe_outcome(&mut self, cx: &mut Cx, holders: PartySet, entries: usize) {
        self.stripes.begin(cx, holders - self.outcome.asked(), entries);
    }

    /// Delivers the next result once its certificate, outcome and proposal are all here.
    pub fn complete(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &mut Proposals,
    ) -> Option<()> {
        let members = epoch.members_of(&cx.identity.roster);
        let Verdict { outcome, proposal, ref session, .. } = self.next.as_ref()?.statement;
        let is_here = proposals.has(proposal) && self.outcomes.get(&self.count()) == Some(&outcome);
        let holders = match is_here || cx.ledger.session_named(session).is_some() {
            true => Some(members),
            // Until its roster has ended, a peer that lacks the certificate may have the outcome.
            false if epoch.last.is_none() => self.holders(cx, proposals, members & cx.others()),
            false => self.holders(cx, proposals, self.sources(cx, epoch)),
        };
        if let Some(holders) = holders {
            let has_proposal = proposals.obtain_from(cx, proposal, holders);
            self.obtain_outcome(cx, outcome, holders)?;
            require(has_proposal)?;
        }
        let certificate = self.next.take()?;
        self.deliver(cx, epoch, proposals, certificate, holders.is_some());
        Some(())
    }

    /// Takes a result of the bank's own records, with its encoded proposal and outcome if that had them.
    pub fn recover(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &mut Proposals,
        certificate: Certificate,
        documents: Option<(Bytes, Bytes)>,
    ) -> Option<()> {
        let sequence = certificate.statement.sequence;
        let is_next = self.is_next(epoch, &certificate);
        let known = self.verdicts.get(sequence as usize).filter(|_| self.gaps.is_wanted(sequence));
        let verdict = known.or(is_next.then_some(&certificate.statement))?;
        let documents = documents.filter(|documents| are_covered(verdict, documents));
        let is_whole = documents.is_some();
        if let Some((proposal, outcome)) = documents {
            proposals.put(cx.disk, verdict.proposal, proposal);
            OUTCOMES.put_bytes(cx.disk, &self.place(sequence), outcome);
        }
        if is_next {
            self.next = None;
            self.deliver(cx, epoch, proposals, certificate, is_whole);
        } else if is_whole {
            self.gaps.close(cx, epoch, proposals, verdict);
        }
        Some(())
    }

    /// Appends the next result, or only its certificate unless it `is_whole` on the disk.
    fn deliver(
        &mut self,
        cx: &mut Cx,
        epoch: &PastEpoch,
        proposals: &Proposals,
        certificate: Certificate,
        is_whole: bool,
    ) {
        let (place, is_too_long) = (self.end(), !self.horizons.too_long.is_empty());
        self.horizons.move_on();
        CERTIFICATES.put(cx.disk, &place, &certificate);
        if is_whole {
            self.gaps.unpad(cx, epoch, proposals, &certificate.statement);
            tracing::info!(session = certificate.statement.session, "delivered a certified result");
        } else {
            self.gaps.pass_over(cx, place, &certificate.statement, is_too_long);
        }
        self.push(certificate.statement);
        self.batch = Pursuit::default();
        (self.outcome, self.stripes) = Default::default();
        cx.again();
    }

    /// Discards all of a delivered result but its certificate.
    pub fn expire(&mut self, disk: &mut dyn Disk, proposals: &mut Proposals, sequence: u64) {
        self.gaps.discard(disk, self.place(sequence));
        self.erase(disk, sequence);
        proposals.remove(disk, self.verdicts[sequence as usize].proposal);
    }

    /// Removes what is left of a discarded result, but for its proposal, which the sweep takes.
    fn erase(&self, disk: &mut dyn Disk, sequence: u64) {
        let place = self.place(sequence);
        let Some(Certificate { statement, .. }) = CERTIFICATES.get(disk, &place) else { return };
        OUTCOMES.remove(disk, &place);
        OWN_ROWS.remove(disk, &place);
        ANNEXES.remove(disk, &place);
        erase_parts(disk, place, &[]);
        statement.inputs.iter().flatten().for_each(|input| OPENINGS.remove(disk, input));
    }

    /// Whether a result that is kept, or on its way, has this proposal.
    pub fn names_proposal(&self, digest: Digest) -> bool {
        self.proposals.get(&digest).is_some_and(|sequence| !self.gaps.is_discarded(*sequence))
            || self.next.as_ref().is_some_and(|next| next.statement.proposal == digest)
    }

    /// The names of the sessions at these places.
    pub fn names(&self, places: impl Iterator<Item = u64>) -> impl Iterator<Item = &String> {
        places.map(|sequence| &self.verdicts[sequence as usize].session)
    }

    /// Fetches again what delivered results lack.
    pub fn mend(&mut self, cx: &mut Cx, epoch: &PastEpoch, proposals: &mut Proposals) {
        self.gaps.mend(cx, epoch, proposals, &self.verdicts);
    }

    /// The encoded outcome at a place, certified or not.
    pub fn outcome(&self, disk: &mut dyn Disk, sequence: u64) -> Option<Bytes> {
        require(sequence < self.count() || self.outcomes.contains_key(&sequence))?;
        OUTCOMES.salvage_bytes(disk, &self.place(sequence))
    }

    /// The encoded [`Backlog`] that starts at `from`, if that result is here.
    pub fn batch(&self, disk: &mut dyn Disk, from: u64) -> Option<Bytes> {
        let mut batch = Backlog::new();
        let mut room = BATCH_BYTES;
        for place in (from..self.count()).map(|sequence| self.place(sequence)) {
            let certificate = CERTIFICATES.get(disk, &place)?;
            if batch.len() >= batch_len(certificate.statement.inputs.len()) {
                break;
            }
            if self.gaps.lacks(place.sequence) {
                batch.push((certificate, None));
                continue;
            }
            let proposal = PROPOSALS.salvage_bytes(disk, &certificate.statement.proposal);
            let documents = proposal.zip(OUTCOMES.salvage_bytes(disk, &place));
            let len = |(proposal, outcome): &(Bytes, Bytes)| proposal.len() + outcome.len();
            let Some(documents) = documents.filter(|documents| len(documents) <= room) else {
                // The first is sent without its documents, which the asker then fetches by themselves.
                if batch.is_empty() {
                    batch.push((certificate, None));
                }
                break;
            };
            room -= len(&documents);
            batch.push((certificate, Some(documents)));
        }
        (!batch.is_empty()).then(|| codec::encode(&batch).into())
    }
}

/// The most results of so many members in one batch.
fn batch_len(members: usize) -> usize {
    (BATCH_SIGNATURES / members.max(1)).min(BATCH_RESULTS)
}

/// Whether these are the encoded proposal and outcome that a verdict names.
pub(crate) fn are_covered(verdict: &Verdict, (proposal, outcome): &(Bytes, Bytes)) -> bool {
    Digest::of_bytes(Proposal::DOMAIN, proposal) == verdict.proposal
        && Digest::of_bytes(Verdict::OUTCOME_DOMAIN, outcome) == verdict.outcome
}

#[cfg(test)]
tidewater_golden::pin!(format::<Backlog>("engine-results"));
