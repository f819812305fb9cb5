//! Signs the root over each session's seats, keeps it with its leaves, and fetches those that are missing.
//!
//! A session with filers leaves the ledger only once a quorum has saved its signed root. The ledger lists
//! every such session for good, so a member that is new or has lost its disk knows which it lacks.
//!
//! The root is signed in the same message as the verdict, or else once the ledger has ended the
//! session.
//!
//! If a quorum lacks a root too, a member that seeks it goes on after a minute, and asks again each
//! day.

use super::{
    Request,
    census::Census,
    seats::{KNOWN_FILERS, Leaves, SEATS, Seats, key_of, report},
};
use crate::{
    Attested, Ledger, SessionId, Statement, Verdict, Vote,
    context::{chores::ChoreResult, cx::Cx, search::Search, serving::Serve, view::View},
    ledger::Session,
    member::proposals::Proposals,
    results::{Signatures, archive::PROPOSALS},
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};
use tidewater_base::{Digest, Disk, Party, PublicKey, Roster, Signature, codec};
use tidewater_evidence::{End, SeatsRoot};
use tidewater_program::{Filer, declarations};

/// The missing roots that are sought at once.
const SEARCHES: usize = 8;
/// Room for a root's signatures, and for the leaves of 131,072 filers.
const SEATS_BYTES: usize = 16 << 20;

pub(crate) struct Roots {
    /// The keys of those on the disk.
    kept: BTreeSet<Digest>,
    pub known_filers: Arc<BTreeSet<PublicKey>>,
    /// The known filers as peers get them, with the digest of that.
    encoded_filers: OnceLock<(Digest, Bytes)>,
    census: Census,
    /// Every roster so far, by fingerprint.
    rosters: BTreeMap<Digest, Arc<Roster>>,
    /// For each session with filers in the ledger, once its proposal is here.
    drafts: BTreeMap<SessionId, RootDraft>,
    /// The signatures that came with those on each sealed session's verdict. None is checked yet.
    unchecked: BTreeMap<SessionId, BTreeMap<Party, Signature>>,
    endings: BTreeMap<String, Signatures>,
    /// For each session that the ledger lists, and whose root is not here.
    missing: BTreeMap<String, Search>,
    /// How many the ledger listed when that was made.
    listed: usize,
}

#[derive(Default)]
struct RootDraft {
    register: Vec<PublicKey>,
    /// The tree of a long register would hold the evaluation up, so it is hashed beside that.
    hashing: Option<ChoreResult<Digest>>,
    /// Soon after the seal.
    top: Option<Digest>,
    /// The names of the outputs that filers get.
    reported: Vec<String>,
    /// The digests of the outcome that this party has, and of the report from it.
    report: Option<(Digest, Digest)>,
    signatures: BTreeMap<Party, Signature>,
}

impl Roots {
    pub fn load(disk: &mut dyn Disk, roster: &Arc<Roster>) -> Self {
        let known_filers = KNOWN_FILERS.salvage(disk, &());
        let is_lost = known_filers.is_none();
        let mut roots = Self {
            kept: SEATS.keys(disk).into_iter().collect(),
            known_filers: Arc::new(known_filers.unwrap_or_default()),
            encoded_filers: OnceLock::new(),
            census: Census::default(),
            rosters: [(roster.id(), roster.clone())].into(),
            drafts: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            endings: BTreeMap::new(),
            missing: BTreeMap::new(),
            listed: 0,
        };
        for key in if is_lost { SEATS.keys(disk) } else { Vec::new() } {
            match SEATS.salvage(disk, &key) {
                Some(seats) => roots.learn(disk, seats.leaves.keys()),
                None => _ = roots.kept.remove(&key),
            }
        }
        roots
    }

    /// Takes note of the rosters that may have signed a root.
    pub fn set_lineage(&mut self, rosters: Vec<Arc<Roster>>) {
        self.rosters.extend(rosters.into_iter().map(|roster| (roster.id(), roster)));
    }

    pub fn has(&self, session: &str) -> bool {
        self.kept.contains(&key_of(session))
    }

    /// Whether this party may say that it is done with a session.
    pub fn is_done_with(&self, session: &Session) -> bool {
        session.terms.filers.is_none() || self.has(&session.terms.name)
    }

    /// Whether it lacks a root that others count on it for, and that it may yet get.
    pub fn is_fetching(&self, ledger: &Ledger, me: Party) -> bool {
        let mut missing = self.missing.iter();
        self.listed != ledger.seats_roots.len()
            || missing.any(|(name, search)| is_owed(ledger, me, name) && !search.has_failed)
    }

    /// Has a root fetched again if it is no longer on the disk. A damaged one goes when it is read.
    pub fn recheck(&mut self, disk: &mut dyn Disk, session: &str) {
        let key = key_of(session);
        if !SEATS.contains(disk, &key) && self.kept.remove(&key) {
            tracing::warn!(session, "the filers' seats are damaged, and will be fetched again");
            self.listed = 0;
        }
    }

    /// What this party signs beside a verdict, by its digest and outcome, once it has the register.
    pub fn statement(
        &self,
        session: &Session,
        verdict: Digest,
        outcome: Digest,
    ) -> Option<SeatsRoot> {
        let draft = self.drafts.get(&session.id)?;
        if outcome == Verdict::abandoned() {
            return Some(session.seats_root(End::Abandoned(verdict), draft.top?));
        }
        let report = match draft.reported.is_empty() {
            true => None,
            false => Some(draft.report.filter(|(of, _)| *of == outcome)?.1),
        };
        Some(SeatsRoot { report, ..session.seats_root(End::Result(verdict), draft.top?) })
    }

    /// Works out a session's report from the outcome with this digest, which `read` gives, unless it has.
    pub fn note_outcome(
        &mut self,
        session: &Session,
        outcome: Digest,
        read: impl FnOnce() -> Option<Bytes>,
    ) {
        if let Some(draft) = self.drafts.get_mut(&session.id)
            && !draft.reported.is_empty()
            && draft.report.is_none_or(|(of, _)| of != outcome)
            && let Some(decoded) = read().and_then(|encoded| codec::decode(&encoded))
        {
            let report = report(session.seed_of_salts(), decoded, &draft.reported);
            draft.report = Some((outcome, report.digest()));
        }
    }

    /// Takes the signature that came with a member's on the verdict.
    pub fn hear(&mut self, session: &Session, signer: Party, signature: Option<Signature>) {
        if let Some(signature) = signature.filter(|_| !self.is_done_with(session)) {
            self.unchecked.entry(session.id).or_default().insert(signer, signature);
        }
    }

    /// Saves the root of a session that is delivered, once a quorum has signed it.
    pub fn complete(&mut self, cx: &mut Cx, session: &Session, verdict: Digest, outcome: Digest) {
        let root = self.statement(session, verdict, outcome);
        let Some((root, unchecked)) =
            root.and_then(|it| Some((it, self.unchecked.remove(&session.id)?)))
        else {
            return;
        };
        let roster = &cx.identity.roster;
        let draft = self.drafts.get_mut(&session.id).expect("it has a statement");
        let digest = root.digest();
        let valid = unchecked.into_iter().filter(|(by, it)| roster.verify(*by, digest, it));
        draft.signatures.extend(valid);
        if draft.signatures.len() >= cx.committee.quorum() {
            let root = Attested::new(roster, root, draft.signatures.clone());
            let leaves = session.leaves(&draft.register);
            self.keep(cx.disk, root, leaves);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, proposals: &mut Proposals) {
        self.follow_sessions(cx, proposals);
        self.sign_endings(cx);
        self.fetch_missing(cx);
        let known = self.encoded_filers().0;
        let witnessed = self.census.advance(cx, known);
        self.learn(cx.disk, witnessed.into_iter());
    }

    fn follow_sessions(&mut self, cx: &mut Cx, proposals: &mut Proposals) {
        let sessions = &cx.ledger.sessions;
        if cx.changed {
            self.drafts.retain(|id, _| sessions.contains_key(id));
            self.unchecked.retain(|id, _| sessions.contains_key(id));
        }
        for session in cx.awake().filter(|session| session.terms.filers.is_some()) {
            let digest = session.terms.proposal;
            // A member that does no work for a session needs its proposal only to sign.
            let is_due = session.chosen_outcome().is_some();
            if !self.drafts.contains_key(&session.id)
                && (proposals.has(digest) || is_due && proposals.obtain(cx, digest))
                && let Some(encoded) = PROPOSALS.salvage_bytes(cx.disk, &digest)
                && let Some(proposal) = crate::without_tables(&encoded)
            {
                let register = Vec::from_iter(Filer::all_of(&proposal.job).map(|it| it.key));
                self.learn(cx.disk, register.iter().copied());
                let reported = declarations(&proposal.job.source).unwrap_or_default().reported();
                self.drafts
                    .insert(session.id, RootDraft { register, reported, ..RootDraft::default() });
            }
            let draft = self.drafts.get_mut(&session.id);
            if let Some(draft) = draft.filter(|it| session.is_sealed() && it.top.is_none()) {
                let begin = || {
                    let leaves = session.leaves(&draft.register);
                    cx.chore(move || leaves.tree().top())
                };
                draft.top = draft.hashing.get_or_insert_with(begin).take();
                draft.top.inspect(|_| cx.again());
            }
        }
    }

    fn sign_endings(&mut self, cx: &mut Cx) {
        let unsigned = &cx.ledger.record.unsigned_endings;
        self.endings.retain(|name, _| unsigned.contains_key(name));
        for (name, ending) in unsigned {
            if !self.has(name) {
                let signatures = self.endings.entry(name.clone()).or_default();
                let request = Request::Ending(key_of(name)).into();
                let Some(root) = signatures.collect(cx, request, ending.root.clone()) else {
                    continue;
                };
                self.keep(cx.disk, root, ending.leaves.clone());
            }
            if !ending.kept_by.contains(cx.me) {
                cx.vote(Vote::KeptEnding(name.clone()));
            }
        }
    }

    fn fetch_missing(&mut self, cx: &mut Cx) {
        let listed = &cx.ledger.seats_roots;
        if self.listed != listed.len() {
            self.listed = listed.len();
            for name in listed.keys().filter(|name| !self.kept.contains(&key_of(name))) {
                self.missing.entry(name.clone()).or_default();
            }
        }
        let mut places = SEARCHES;
        let mut found = Vec::new();
        // In a series, the last name is the newest.
        for (name, search) in self.missing.iter_mut().rev() {
            if places > 0 && is_owed(cx.ledger, cx.me, name) && !search.rests(cx) {
                places -= 1;
                let signers = self.rosters.get(&listed[name]);
                found.extend(signers.and_then(|signers| seek(cx, search, name, signers)));
            }
        }
        for Seats { root, leaves } in found {
            self.keep(cx.disk, root, leaves);
            cx.again();
        }
    }

    fn keep(&mut self, disk: &mut dyn Disk, root: Attested<SeatsRoot>, leaves: Leaves) {
        let session = &root.statement.session;
        tracing::info!(session, "saved the signed root of the filers' seats");
        self.missing.remove(session);
        let key = key_of(session);
        self.kept.insert(key);
        self.learn(disk, leaves.keys());
        SEATS.put(disk, &key, &Seats { root, leaves });
    }

    fn learn(&mut self, disk: &mut dyn Disk, keys: impl Iterator<Item = PublicKey>) {
        let new = Vec::from_iter(keys.filter(|key| !self.known_filers.contains(key)));
        if !new.is_empty() {
            Arc::make_mut(&mut self.known_filers).extend(new);
            self.encoded_filers.take();
            KNOWN_FILERS.put(disk, &(), &self.known_filers);
        }
    }

    fn encoded_filers(&self) -> &(Digest, Bytes) {
        self.encoded_filers.get_or_init(|| {
            let encoded = codec::encode(&*self.known_filers);
            (Digest::of_bytes("tidewater 6 known filers", &encoded), encoded.into())
        })
    }

    /// The filers' keys, or nothing if the asker's have the same digest.
    pub fn serve_filers(&self, known: Digest) -> Serve {
        let (digest, encoded) = self.encoded_filers();
        Serve::Now(if *digest == known { Bytes::new() } else { encoded.clone() })
    }

    /// A session's root and leaves, or nothing if they are not here.
    pub fn serve(view: &mut View, session: Digest) -> Serve {
        Serve::Now(SEATS.salvage_bytes(view.disk, &session).unwrap_or_default())
    }

    /// This party's signature on an ending that the ledger holds.
    pub fn sign_ending(view: &View, session: Digest) -> Serve {
        let mut unsigned = view.ledger.record.unsigned_endings.iter();
        let ending = unsigned.find(|(name, _)| key_of(name) == session);
        ending.map(|(_, ending)| view.sign(ending.root.digest())).into()
    }
}

/// Seeks the root that these `signers` signed, with its leaves.
fn seek(cx: &mut Cx, search: &mut Search, session: &str, signers: &Roster) -> Option<Seats> {
    let holds = |seats: &Seats| {
        seats.root.statement.session == session
            && seats.root.verify(signers).is_ok()
            && seats.leaves.tree().top() == seats.root.statement.top
    };
    let request = crate::session::Request::Seats(key_of(session));
    search.advance(cx, request, cx.others(), SEATS_BYTES, |it| codec::decode(&it).filter(holds))
}

/// Whether a root is to be fetched. Until a quorum has it, members still give their signatures.
fn is_owed(ledger: &Ledger, me: Party, session: &str) -> bool {
    ledger.early_keepers(session).is_none_or(|keepers| keepers.contains(me))
}
