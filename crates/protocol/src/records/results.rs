//! The records that hold whole results.
//!
//! A job is most of a result, and seldom changes. So a record may *rest* on that of the result before, and
//! leave the job out. A discarded result's record therefore stays whole until none rests on it. That is at once,
//! unless this disk lacks the next result.

use super::{
    content::{Content, Documents, SealedResult},
    own::RecordMaker,
    piece::{Bucket, Head, Kind},
    store::Store,
    usage::FULL_PERCENT,
};
use crate::{
    Proposal, Verdict,
    archive::{self, CERTIFICATES, EXPIRED, OUTCOMES, PROPOSALS, Place},
    context::cx::Cx,
    member::proposals::Proposals,
    require,
    results::Results,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, PartySet, Roster, codec};
use tidewater_evidence::Job;

/// The tag of a record that has a result's documents or only its certificate, and rests on another or not.
fn tag(is_whole: bool, rests: bool) -> Digest {
    Digest::of("tidewater 1 sealed result", &(is_whole, rests))
}

fn is_whole(head: &Head) -> bool {
    [false, true].into_iter().any(|rests| RecordMaker::has_tag(head, tag(true, rests)))
}

fn before(place: Place) -> Option<Place> {
    Some(Place { sequence: place.sequence.checked_sub(1)?, ..place })
}

/// This bank's record of a result, of which the disk may not even have the name.
fn record<'a>(store: &'a Store, results: &Results, place: Place) -> Option<&'a Head> {
    let kind = Kind::Result(place.sequence);
    match results.verdict_at(place) {
        Some(verdict) => store.own(Bucket::of(place.roster, &verdict.session), kind),
        None => (store.own_from(Bucket::default()))
            .find(|head| head.name.kind == kind && head.name.bucket.roster == place.roster),
    }
}

fn is_rested_on(store: &Store, results: &Results, place: Place) -> bool {
    let next =
        record(store, results, Place { sequence: place.sequence.saturating_add(1), ..place });
    next.is_some_and(|head| RecordMaker::has_tag(head, tag(true, true)))
}

/// Whether `later` has too few of these members of `roster` to be sure that one of them can serve its results.
fn are_few(roster: &Roster, holders: PartySet, later: &Roster) -> bool {
    let names = BTreeSet::from_iter(later.cards().iter().map(|card| &card.name));
    let left = holders.iter().filter(|holder| names.contains(&roster.cards()[*holder].name));
    left.count() <= 2 * roster.committee().t().max(later.committee().t())
}

impl RecordMaker {
    /// Whether a result's holders are few, or would be under the approved roster.
    pub(super) fn is_scarce(&self, cx: &Cx, roster: &Roster, verdict: &Verdict) -> bool {
        let (committee, inputs) = (roster.committee(), &verdict.inputs);
        let filed: PartySet = (0..inputs.len()).filter(|bank| inputs[*bank].is_some()).collect();
        // A bank without a book was probably away. A query has no books.
        let holders = if filed.len() >= committee.quorum() { filed } else { committee.all() };
        self.successor.iter().chain([&cx.identity.roster]).any(|it| are_few(roster, holders, it))
    }

    /// Makes a result's record agree with the disk, if it needs or has one. Says whether it has sealed it.
    pub(super) fn follow_result(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        results: &Results,
        mut place: Place,
        is_scarce: bool,
    ) -> Option<()> {
        // A record that was made for a change which never came must still go with its result.
        require(is_scarce || record(store, results, place).is_some())?;
        self.seal_result(cx, store, results, place)?;
        while let Some(earlier) = before(place).filter(|it| EXPIRED.contains(cx.disk, it))
            && self.seal_result(cx, store, results, earlier).is_some()
        {
            place = earlier;
        }
        Some(())
    }

    fn seal_result(
        &mut self,
        cx: &mut Cx,
        store: &mut Store,
        results: &Results,
        place: Place,
    ) -> Option<()> {
        let verdict = results.verdict_at(place)?;
        let (bucket, kind) =
            (Bucket::of(place.roster, &verdict.session), Kind::Result(place.sequence));
        let is_here = !archive::is_absent(cx.disk, place);
        let base = before(place).filter(|base| {
            is_here
                && !archive::is_absent(cx.disk, *base)
                && record(store, results, *base)
                    .is_some_and(|head| is_whole(head) && !self.has_other_key(head))
        });
        require(self.may_seal(store, (bucket, kind, tag(is_here, base.is_some()))))?;
        let base = base.and_then(|base| results.verdict_at(base));
        let mut documents = is_here.then(|| documents(cx, place, verdict, base)).flatten();
        if store.own(bucket, kind).is_some_and(is_whole) {
            // The record may be all that is left of a result that no member serves, or of the next one's job.
            let is_spent =
                EXPIRED.contains(cx.disk, &place) && !is_rested_on(store, results, place);
            require(documents.is_some() || is_spent)?;
        } else if let Some(len) = documents.as_ref().map(|it| codec::encode(it).len() as u32)
            && store.usage_with(&store.name(bucket, kind), [len]).percent_of_results()
                >= FULL_PERCENT
        {
            // Its certificate still leads to the results after it.
            (documents, self.has_lacked_room) = (None, true);
        }
        let tag = tag(documents.is_some(), documents.is_some() && base.is_some());
        let is_left_out = is_here && documents.is_none();
        self.seal(cx, store, (bucket, kind, tag), |disk| {
            let certificate = CERTIFICATES.get(disk, &place)?;
            Some(Content::Result(SealedResult { certificate, documents }.into()))
        })?;
        if is_left_out {
            tracing::error!(
                session = verdict.session,
                "the bank's records cannot hold this result"
            );
        }
        Some(())
    }
}

/// It gives nothing if some are damaged, or too heavy for this party's memory.
fn documents(
    cx: &mut Cx,
    place: Place,
    verdict: &Verdict,
    before: Option<&Verdict>,
) -> Option<Documents> {
    let Proposal { job, cutoff, cold, .. } = proposal_of(cx, verdict)?;
    let before = before.and_then(|before| proposal_of(cx, before));
    let job = Some(job).filter(|job| before.is_none_or(|before| before.job != *job));
    Some(Documents { cutoff, cold, job, outcome: OUTCOMES.salvage_bytes(cx.disk, &place)? })
}

fn proposal_of(cx: &mut Cx, verdict: &Verdict) -> Option<Proposal> {
    cx.io.headroom.proposal(&PROPOSALS.salvage_bytes(cx.disk, &verdict.proposal)?).ok()?
}

/// Puts results back, each roster's in their order.
#[derive(Default)]
pub(super) struct Restorer {
    /// By roster, the job that the next record may leave out. A discarded result leaves none on the disk.
    jobs: BTreeMap<Digest, Arc<Job>>,
}

impl Restorer {
    pub fn put_back(
        &mut self,
        cx: &mut Cx,
        store: &Store,
        results: &mut Results,
        proposals: &mut Proposals,
        result: SealedResult,
    ) {
        let (place, SealedResult { certificate, documents }) = (result.place(), result);
        let documents = documents.zip(place).and_then(|(documents, place)| {
            let Documents { cutoff, cold, job, outcome } = documents;
            let carried = self.jobs.remove(&place.roster);
            let on_disk = || {
                let verdict = results.verdict_at(before(place)?)?;
                Some(PROPOSALS.salvage(cx.disk, &verdict.proposal)?.job)
            };
            let job = job.or_else(on_disk).or(carried)?;
            if is_rested_on(store, results, place) {
                self.jobs.insert(place.roster, job.clone());
            }
            let name = certificate.statement.session.clone();
            Some((codec::encode(&Proposal { name, job, cutoff, cold }).into(), outcome))
        });
        results.recover(cx, proposals, certificate, documents);
    }
}
