//! Keeps each result's fixed annex with t+1 signatures, and fetches those that are missing.
//!
//! The ledger lists every result with an annex for good, so a member that missed the night or has lost
//! its disk knows which it lacks, under any later roster or release.

use super::{
    archive::{self, ANNEXES, PARTS, Place},
    chain::{CERTIFICATE_BYTES, Chain},
    signatures::Signatures,
};
use crate::{
    Attested, Ledger, Statement, Verdict,
    annex::place_of,
    context::{cx::Cx, search::Search, serving::Serve, view::View},
    ledger::Session,
    session::Request,
};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, Disk, Party, Roster, codec};
use tidewater_evidence::{Annexed, NamedPart};

/// The annexes that are sought at once.
const SEARCHES: usize = 2;

#[derive(Default)]
pub(super) struct ReadersParts {
    /// The listed places that have been looked for on the disk.
    seen: BTreeSet<Place>,
    missing: BTreeMap<Place, MissingParts>,
}

#[derive(Default)]
struct MissingParts {
    signatures: Signatures,
    statement: Option<Attested<Annexed>>,
    /// For the statement, and then for each part in turn.
    search: Search,
}

impl ReadersParts {
    /// Has it look again at what the disk has of a result, or of all.
    pub fn recheck(&mut self, place: Option<Place>) {
        self.seen.retain(|seen| place.is_some_and(|place| place != *seen));
    }

    /// Whether this party may say that it is done with a session that it has delivered.
    pub fn is_done_with(&self, roster: &Roster, session: &Session) -> bool {
        let missing = place_of(roster, session).and_then(|place| self.missing.get(&place));
        !session.awaits_annex() && missing.is_none_or(|it| it.search.has_failed)
    }

    /// Whether this party and all its peers lack a result's annex.
    pub fn is_lost(&self, place: Place) -> bool {
        self.missing.get(&place).is_some_and(|it| it.search.is_hopeless)
    }

    pub fn missing(&self) -> impl Iterator<Item = Place> {
        self.missing.keys().copied()
    }

    /// Saves an annex and its parts, which have been checked.
    pub fn take(
        &mut self,
        disk: &mut dyn Disk,
        place: Place,
        (annex, parts): (Attested<Annexed>, Vec<Bytes>),
    ) {
        for (named, part) in annex.statement.parts.iter().zip(parts) {
            PARTS.put_bytes(disk, &(place, named.digest), part);
        }
        save(disk, place, &annex);
        self.missing.remove(&place);
    }

    /// Whether it lacks an annex that others count on it for, and that it may yet get.
    pub fn is_fetching(
        &self,
        ledger: &Ledger,
        (roster, me): (&Roster, Party),
        shelf: ResultsAt,
    ) -> bool {
        let is_owed = |(place, missing): (&Place, &MissingParts)| {
            let counts_on_it = |it: &Session| (it.annex.holders | it.done).contains(me);
            !missing.search.has_failed
                && shelf(*place).is_some_and(|(_, chain)| has_result(chain, *place))
                && session_at(ledger, roster, *place).is_none_or(counts_on_it)
        };
        self.seen.len() != ledger.annexes.len() || self.missing.iter().any(is_owed)
    }

    pub fn advance(&mut self, cx: &mut Cx, shelf: ResultsAt) {
        if self.seen.len() != cx.ledger.annexes.len() {
            for &place in cx.ledger.annexes.difference(&self.seen) {
                let parts = archive::annex(cx.disk, place).map(|annex| annex.statement.parts);
                // A copy may have brought the annex before this party's own attempt saved another.
                parts.iter().for_each(|parts| archive::erase_parts(cx.disk, place, parts));
                let is_here = |part: &NamedPart| PARTS.contains(cx.disk, &(place, part.digest));
                if !parts.is_some_and(|parts| parts.iter().all(is_here)) {
                    self.missing.entry(place).or_default();
                }
            }
            self.seen.clone_from(&cx.ledger.annexes);
        }
        let is_void = |chain: &Chain, sequence: u64| {
            let verdict = chain.verdicts.get(sequence as usize);
            chain.gaps.is_discarded(sequence)
                || verdict.is_some_and(|it| it.outcome == Verdict::abandoned())
        };
        let (mut places, mut ended) = (SEARCHES, Vec::new());
        for (&place, missing) in self.missing.iter_mut().rev() {
            let Some((roster, chain)) = shelf(place).filter(|it| !is_void(it.1, place.sequence))
            else {
                ended.push(place);
                continue;
            };
            // A session waits for this party, so its annex waits for no other.
            let session = session_at(cx.ledger, &cx.identity.roster, place);
            let has_turn = session.is_some() || places > 0;
            if has_result(chain, place) && has_turn && !missing.search.rests(cx) {
                places -= usize::from(session.is_none());
                let verdict = chain.digests[place.sequence as usize];
                ended.extend(missing.seek(cx, (roster, place, verdict), session).map(|()| place));
            }
        }
        for place in ended {
            self.missing.remove(&place);
            cx.again();
        }
    }

    /// This party's signature on the annex of a session in the ledger, once it has that verdict.
    pub fn sign(view: &View, chain: &Chain, sequence: u64) -> Serve {
        let session = session_at(view.ledger, &view.identity.roster, chain.place(sequence));
        let verdict = usize::try_from(sequence).ok().and_then(|at| chain.digests.get(at));
        let statement = session.zip(verdict).and_then(|(session, it)| annexed(session, *it));
        statement.map(|statement| view.sign(statement.digest())).into()
    }
}

/// Gives the roster of a place and this party's results of that, if it was a member.
pub(super) type ResultsAt<'a, 'r> = &'a dyn Fn(Place) -> Option<(&'r Roster, &'r Chain)>;

pub(super) fn has_result(chain: &Chain, place: Place) -> bool {
    place.sequence < chain.count() && !chain.gaps.lacks(place.sequence)
}

/// Saves an annex whose parts are here, and erases those of a forgotten or replaced attempt.
fn save(disk: &mut dyn Disk, place: Place, annex: &Attested<Annexed>) {
    ANNEXES.put(disk, &place, annex);
    archive::erase_parts(disk, place, &annex.statement.parts);
}

fn session_at<'a>(ledger: &'a Ledger, roster: &Roster, place: Place) -> Option<&'a Session> {
    ledger.sessions.values().find(|session| place_of(roster, session) == Some(place))
}

fn annexed(session: &Session, verdict: Digest) -> Option<Annexed> {
    Some(Annexed { verdict, parts: session.annex.fixed.clone()?.parts })
}

impl MissingParts {
    /// Saves the parts, and then the statement that names them.
    fn seek(
        &mut self,
        cx: &mut Cx,
        (roster, place, verdict): (&Roster, Place, Digest),
        session: Option<&Session>,
    ) -> Option<()> {
        let fixed = session.and_then(|session| annexed(session, verdict));
        if self.statement.is_none() {
            self.statement = match fixed.clone() {
                Some(fixed) => {
                    self.signatures.witness(cx, Request::Witness(place.sequence).into(), fixed)
                }
                None => self.fetch_statement(cx, roster, place, verdict),
            };
        }
        let parts = fixed.or_else(|| Some(self.statement.as_ref()?.statement.clone()))?.parts;
        let holders = session.map_or(cx.others(), |session| session.annex.holders);
        for part in &parts {
            if !PARTS.contains(cx.disk, &(place, part.digest)) {
                let request = Request::Part(place, part.digest);
                let check = |it: Bytes| (NamedPart::of(part.reader, &it) == *part).then_some(it);
                let bytes = self.search.advance(cx, request, holders, part.len as usize, check)?;
                PARTS.put_bytes(cx.disk, &(place, part.digest), bytes);
            }
        }
        save(cx.disk, place, self.statement.as_ref()?);
        tracing::info!(?place, parts = parts.len(), "saved the signed annex");
        Some(())
    }

    fn fetch_statement(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        place: Place,
        verdict: Digest,
    ) -> Option<Attested<Annexed>> {
        let holds = |annex: &Attested<Annexed>| {
            annex.statement.verdict == verdict && annex.verify_witnessed(roster).is_ok()
        };
        let check = |bytes: Bytes| codec::decode(&bytes).filter(holds);
        self.search.advance(cx, Request::Annex(place), cx.others(), CERTIFICATE_BYTES, check)
    }
}
