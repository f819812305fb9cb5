//! Certification and delivery: results are signed, certified and delivered in session order.
//!
//! A party signs the verdict on an outcome that the ledger has fixed, or [ahead] of that on one that
//! has a warrant. A quorum of signatures is the certificate. A party that was away fetches certified results, of this roster and of earlier ones.
//!
//! A party that lacks an outcome asks one holder for the whole. If it is large, it also asks up to
//! 16 for a stripe each, since one link may be slow. A party that was away fetches 32 results
//! at a time among 100 members, and more among fewer. A certificate verifies without the log, so it begins before it has caught up.

mod ahead;
pub mod archive;
mod bygone;
mod certify;
mod chain;
mod expiry;
mod gaps;
mod headway;
mod listing;
mod pads;
mod parts;
mod past;
mod serve;
mod signatures;
mod signing;
mod stripes;
#[cfg(test)]
mod tests;
mod warrant;

pub(crate) use bygone::Bygone;
pub(crate) use chain::are_covered;
pub use pads::pad_seed;
pub(crate) use signatures::Signatures;
pub use warrant::{Testimony, Warrant};

use crate::{
    Delivery, Ledger, PastEpoch, SessionId, Verdict,
    context::{cx::Cx, view::View},
    filers::roots::Roots,
    ledger::Session,
    member::proposals::Proposals,
    results::archive::{CERTIFICATES, Listed, Place},
};
use ahead::Ahead;
use bytes::Bytes;
use chain::Chain;
use listing::ResultListing;
use parts::ReadersParts;
use signing::Signing;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Committee, Digest, Disk, Identity, Party, Roster};

pub(crate) struct Results {
    /// The roster in service.
    epoch: PastEpoch,
    chain: Chain,
    signing: Signing,
    ahead: Ahead,
    /// The signed roots of the filers' seats, of every roster.
    pub roots: Roots,
    /// The readers' parts that it lacks, likewise.
    parts: ReadersParts,
    /// The earlier rosters that this bank was a member of, oldest first.
    past: Vec<PastEpoch>,
    /// The earlier rosters' results, and any others on the disk.
    earlier: BTreeMap<Digest, Chain>,
    /// The rosters in `earlier` that lack a result which no member has.
    lost: BTreeSet<Digest>,
    /// Whether a copy among the records may yet give such a result.
    pub awaits_copies: bool,
    listing: ResultListing,
    /// The sessions whose outcomes this party may have reported or signed before it started.
    owed: BTreeSet<SessionId>,
}

impl Results {
    pub fn load(disk: &mut dyn Disk, identity: &Identity) -> Self {
        let Identity { roster, me, secrets, .. } = identity.clone();
        let mut earlier = BTreeMap::new();
        for place in CERTIFICATES.keys(disk).iter().filter(|place| place.roster != roster.id()) {
            earlier.entry(place.roster).or_insert_with(|| Chain::load(disk, place.roster));
        }
        Self {
            chain: Chain::load(disk, roster.id()),
            roots: Roots::load(disk, &roster),
            epoch: PastEpoch { roster, me, secrets: Some(secrets), last: None, unpad: None },
            signing: Signing::default(),
            ahead: Ahead::load(disk),
            parts: ReadersParts::default(),
            past: Vec::new(),
            earlier,
            lost: BTreeSet::new(),
            awaits_copies: true,
            listing: ResultListing::new(archive::listing(disk)),
            owed: BTreeSet::new(),
        }
    }

    /// The verdict on every session delivered under this roster, without its inputs.
    pub fn delivered(&self) -> &[Verdict] {
        &self.chain.verdicts
    }

    pub fn count(&self) -> u64 {
        self.chain.count()
    }

    pub fn listing(&self) -> &[Listed] {
        &self.listing.entries
    }

    /// Where the result at a place stands in that listing.
    pub fn index_of(&self, place: Place) -> Option<usize> {
        self.listing.index_of(place)
    }

    /// The names of the sessions delivered under this roster, in order.
    pub fn delivered_names(&self) -> Arc<Vec<String>> {
        self.chain.sessions.clone()
    }

    fn chains(&self) -> impl Iterator<Item = &Chain> {
        self.earlier.values().chain([&self.chain])
    }

    /// Whether a result that is here or on its way has this proposal.
    pub fn names_proposal(&self, digest: Digest) -> bool {
        self.chains().any(|chain| chain.names_proposal(digest))
    }

    /// The sessions whose results are damaged, and being fetched again.
    pub fn damaged(&self) -> impl Iterator<Item = &String> {
        self.chains().flat_map(|chain| chain.names(chain.gaps.damaged()))
    }

    /// The sessions whose results no member serves, each with its roster.
    pub fn passed_over(&self) -> impl Iterator<Item = (Digest, &String)> {
        self.chains()
            .flat_map(|it| it.names(it.gaps.passed_over()).map(|name| (it.place(0).roster, name)))
    }

    /// The sessions whose private outputs cannot be read without this bank's key of their day.
    pub fn padded(&self) -> impl Iterator<Item = &String> {
        self.chains().flat_map(|chain| chain.names(chain.gaps.padded()))
    }

    /// Whether this party has, and shows its client, every result that it can get.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        !self.is_behind(ledger) && !self.listing.is_held
    }

    /// This bank's place in a roster, if it was a member.
    pub fn epoch(&self, roster: Digest) -> Option<&PastEpoch> {
        self.past.iter().chain([&self.epoch]).find(|epoch| epoch.roster.id() == roster)
    }

    /// Whether a session of this name has a result here, under any roster.
    pub fn has_result(&self, name: &str) -> bool {
        self.chains().any(|chain| chain.places.contains_key(name))
    }

    pub fn named(&self, name: &str) -> Option<&Verdict> {
        self.chain.places.get(name).map(|place| &self.chain.verdicts[*place])
    }

    pub fn has_delivered(&self, session: &Session) -> bool {
        self.named(&session.terms.name).is_some()
    }

    /// Whether it has delivered a session, and no annex can need its shares. Only the ledger ends that
    /// need: at the certificate, as few as t+1 honest members may have evaluated anything.
    pub fn is_through_with(&self, session: &Session) -> bool {
        self.has_delivered(session) && !session.awaits_annex()
    }

    /// Whether it has delivered a session with a result, and not as abandoned.
    pub fn is_published(&self, session: &Session) -> bool {
        self.named(&session.terms.name).is_some_and(|it| it.outcome != Verdict::abandoned())
    }

    /// Whether a session that is over is known to have ended otherwise than with its annex forgotten.
    pub fn is_unforgotten(&self, cx: &mut Cx, name: &str) -> bool {
        cx.ledger.is_over(name)
            && !cx.ledger.kept.knows(name)
            && self.place_of(name).is_some_and(|(_, place)| {
                let annex = archive::annex(cx.disk, place);
                !cx.ledger.annexes.contains(&place)
                    || annex.is_some_and(|it| !it.statement.parts.is_empty())
            })
    }

    /// Whether it lacks a root of seats or an annex that others count on it for.
    pub fn is_fetching(&self, ledger: &Ledger) -> bool {
        let PastEpoch { roster, me, .. } = &self.epoch;
        self.roots.is_fetching(ledger, *me)
            || self.parts.is_fetching(ledger, (roster, *me), &|place| self.shelf(place))
    }

    fn shelf(&self, place: Place) -> Option<(&Roster, &Chain)> {
        let roster = &self.epoch(place.roster)?.roster;
        Some((roster, self.earlier.get(&place.roster).unwrap_or(&self.chain)))
    }

    pub fn has_outcome(&self, session: &Session) -> bool {
        session.sequence().is_some_and(|sequence| self.chain.outcomes.contains_key(&sequence))
    }

    /// Whether its certificate is here, and only the outcome or the proposal is awaited.
    pub fn is_certified(&self, session: &Session) -> bool {
        let next = self.chain.next.as_ref();
        next.is_some_and(|next| Some(next.statement.sequence) == session.sequence())
    }

    /// Whether a session of this name was delivered here, or cancelled.
    pub fn is_finished(&self, ledger: &Ledger, name: &str) -> bool {
        let gone = ledger.names.contains(name) && ledger.session_named(name).is_none();
        self.named(name).is_some() || gone && !self.is_behind(ledger)
    }

    /// Whether a quorum has delivered a result that this party has not.
    pub fn is_behind(&self, ledger: &Ledger) -> bool {
        (self.count()..ledger.record.sealed).any(|sequence| ledger.session_at(sequence).is_none())
    }

    /// The proposal of a session, and the digest of a bank's accepted input to it.
    pub fn accepted_input(
        &self,
        view: &mut View,
        name: &str,
        bank: Party,
    ) -> Option<(Digest, Digest)> {
        if let Some(verdict) = self.named(name) {
            let certificate = CERTIFICATES.get(view.disk, &self.chain.place(verdict.sequence))?;
            let input = (*certificate.statement.inputs.get(bank)?)?;
            return Some((verdict.proposal, input));
        }
        let session = view.ledger.session_named(name)?;
        session.accepted_of(bank).map(|input| (session.terms.proposal, input.digest))
    }

    /// Saves an outcome that this party computed or fetched. It signs only what it has saved.
    pub fn save_outcome(&mut self, disk: &mut dyn Disk, sequence: u64, encoded: Bytes) {
        self.chain.save_outcome(disk, sequence, encoded);
    }

    pub fn delivery(&self, disk: &mut dyn Disk, name: &str) -> Option<Delivery> {
        archive::delivery(disk, self.chain.place(self.named(name)?.sequence))
    }

    fn next_session<'a>(&self, ledger: &'a Ledger) -> Option<&'a Session> {
        ledger.session_at(self.count())
    }

    /// The verdict on the next session, if its outcome were this one.
    fn verdict(&self, committee: Committee, session: &Session, outcome: Digest) -> Verdict {
        Verdict {
            session: session.terms.name.clone(),
            proposal: session.terms.proposal,
            sequence: self.count(),
            previous: self.chain.last_digest(),
            inputs: (0..committee.n)
                .map(|bank| session.accepted_of(bank).map(|input| input.digest))
                .collect(),
            outcome,
        }
    }

    /// Fetches results while the party catches up, as a certificate verifies without the log. It says
    /// whether any has come. No task expects the result of a session that the ledger has yet to seal.
    pub fn fetch_certified(&mut self, cx: &mut Cx, proposals: &mut Proposals) -> bool {
        let (before, sealed) = (self.count(), cx.ledger.record.sealed);
        if before < sealed {
            self.chain.catch_up(cx, &self.epoch, proposals, |chain| chain.count() < sealed);
        }
        let has_new = self.count() > before;
        if has_new {
            self.follow_past(cx, proposals);
        }
        has_new
    }

    pub fn advance(&mut self, cx: &mut Cx, proposals: &mut Proposals) {
        self.roots.advance(cx, proposals);
        self.ahead.advance(cx);
        let sealed = cx.ledger.record.sealed;
        match self.next_session(cx.ledger) {
            Some(session) => {
                self.certify(cx, session, proposals);
            }
            None if self.count() < sealed => {
                self.chain.catch_up(cx, &self.epoch, proposals, |chain| chain.count() < sealed);
            }
            None => {}
        }
        self.report_outcomes(cx);
        self.chain.mend(cx, &self.epoch, proposals);
        self.follow_past(cx, proposals);
        let mut parts = std::mem::take(&mut self.parts);
        parts.advance(cx, &|place| self.shelf(place));
        self.parts = parts;
        for session in cx.awake().filter(|session| session.is_sealed()) {
            if let Some(place) = session.sequence()
                && let Some(outcome) = self.saved_outcome(place)
            {
                self.roots.note_outcome(session, outcome, || self.chain.outcome(cx.disk, place));
            }
            if let Some(sequence) = self.named(&session.terms.name).map(|it| it.sequence) {
                self.finish(cx, session, sequence);
            }
        }
    }

    /// The digest of the outcome that this party has for a place, delivered or not.
    fn saved_outcome(&self, sequence: u64) -> Option<Digest> {
        let delivered = self.delivered().get(usize::try_from(sequence).ok()?);
        delivered.map(|verdict| verdict.outcome).or(self.chain.outcomes.get(&sequence).copied())
    }

    /// The same, unless that is the empty outcome of an abandonment.
    fn true_outcome(&self, sequence: u64) -> Option<Digest> {
        self.saved_outcome(sequence).filter(|outcome| *outcome != Verdict::abandoned())
    }

    /// The digest of the last verdict delivered under this roster, or else its fingerprint.
    pub fn last_digest(&self) -> Digest {
        self.chain.last_digest()
    }
}
