//! This bank's submissions to one name, under every roster: its figures, their versions and their
//! receipts.

mod retries;
mod trail;

use crate::{
    Acceptance, Label, MAX_SUBMISSIONS, Origin, Posting, Purpose, Receipt, Refusal, Submission,
    Vote,
    avss::{EarlierTrails, LastWord, Trail},
    context::cx::Cx,
    ledger::{Dealing, Session},
    results::{
        Results, Signatures,
        archive::{OPENINGS, Opening},
        pad_seed,
    },
    session::Request,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Disk, PartySet, Seed, Table};
pub use trail::key_digest;
use trail::{Hasher, OwnTrail, short};

/// Each name's submissions, by its digest. They are committed together with the figures.
const ENTRIES: Table<Digest, Saved> = Table::public("filing", 2);
/// The same as earlier rosters left them. This roster goes on from there.
const CARRIED: Table<Digest, Saved> = Table::public("archive/filing", 1);
const FIGURES: Table<Digest, Figures> = Table::secret("figures", 1);

/// What tables file a session under.
pub fn name_digest(session: &str) -> Digest {
    Digest::of("tidewater 1 session name", session)
}

/// A book as a client gave it.
pub(crate) struct Offer {
    pub key: Option<String>,
    pub figures: Vec<i128>,
    pub origin: Origin,
    pub overtakes: Vec<Digest>,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// Oldest first.
    entries: Vec<SavedSubmission>,
    trail: OwnTrail,
}

/// One submission.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename = "Entry")]
pub(crate) struct SavedSubmission {
    /// The version that the client was told.
    number: u32,
    proposal: Digest,
    /// Its label and the salt in it, by which a repeat is known once the figures are erased.
    book: (Label, Digest),
    /// The version in the ledger. It is higher if the ledger has one that this disk has lost.
    pub version: u32,
    /// The seeded set and the header's digest, saved before the header is posted.
    pub dealt: Option<(PartySet, Digest)>,
    /// The digests of this bank's accepted and pending inputs when it was submitted.
    replaces: [Option<Digest>; 2],
    state: SubmissionState,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename = "State")]
enum SubmissionState {
    Dealing,
    Accepted(Receipt),
    Replaced,
    Late,
    Withdrawn,
    Interrupted,
}

/// The newest submission's secrets.
#[derive(Serialize, Deserialize)]
pub(crate) struct Figures {
    /// Hashes fresh entropy and the figures. All of the dealing's randomness follows from it.
    pub seed: Seed,
    pub values: Vec<i128>,
}

impl SavedSubmission {
    pub fn purpose(&self) -> Purpose {
        Purpose::Input { version: self.version }
    }

    fn report(&self) -> (u32, Submission) {
        let state = match &self.state {
            SubmissionState::Dealing => Submission::Dealing,
            SubmissionState::Accepted(receipt) => Submission::Accepted { receipt: receipt.clone() },
            SubmissionState::Replaced => Submission::Replaced,
            SubmissionState::Late => Submission::Late,
            SubmissionState::Withdrawn => Submission::Withdrawn,
            SubmissionState::Interrupted => Submission::Interrupted,
        };
        (self.number, state)
    }

    fn collect_receipt(
        &self,
        cx: &mut Cx,
        session: &str,
        signatures: &mut Signatures,
    ) -> Option<Receipt> {
        let session = session.to_owned();
        let version = self.version;
        let header = self.dealt?.1;
        let label = self.label();
        let request = Request::Receipt { session: session.clone(), version, header, label };
        let proposal = self.proposal;
        let input = self.digest()?;
        let statement = Acceptance { session, proposal, bank: cx.me, version, input };
        signatures.collect(cx, request.into(), statement)
    }

    /// Saves what opens its label, once it is dealt. It may count although no receipt ever comes.
    fn keep_opening(&self, cx: &mut Cx) -> Option<()> {
        let input = self.digest()?;
        let (label, salt) = self.book;
        if !OPENINGS.contains(cx.disk, &input) {
            let posting = Posting { version: self.version, header: self.dealt?.1, label };
            let pad_seed = own_pads(cx, self.proposal);
            OPENINGS.put(cx.disk, &input, &Opening { posting, salt, pad_seed });
        }
        Some(())
    }

    /// The digest of its label.
    pub fn label(&self) -> Digest {
        self.book.0.digest()
    }

    /// Unlike a version, no lost disk gives this out twice, as the label has a fresh salt.
    fn id(&self) -> u64 {
        short(self.label())
    }

    fn has(&self, figures: &[i128]) -> bool {
        let (label, salt) = self.book;
        label.book == Label::of_book(salt, figures)
    }

    /// The digest that the ledger gives its dealing.
    pub fn digest(&self) -> Option<Digest> {
        self.dealt.map(|(_, header)| Dealing::digest_of(self.purpose(), header, self.label()))
    }
}

pub(crate) struct Filings {
    name: String,
    saved: Saved,
    /// The serial and the stamp of the trail that was last taken in.
    learnt: Option<(u64, u64)>,
    /// The trail that the ledger should have, once that is worked out.
    for_log: Option<Trail>,
    /// The newest entry was submitted to this incarnation, so it is the bank's last word.
    fresh: bool,
    signatures: Signatures,
    /// Those for a replaced draft that counts after all.
    draft_signatures: Signatures,
}

impl Filings {
    pub fn load(disk: &mut dyn Disk, name: &str) -> Self {
        let key = name_digest(name);
        Self {
            name: name.to_owned(),
            saved: ENTRIES.get(disk, &key).or_else(|| CARRIED.get(disk, &key)).unwrap_or_default(),
            learnt: None,
            for_log: None,
            fresh: false,
            signatures: Signatures::default(),
            draft_signatures: Signatures::default(),
        }
    }

    /// Leaves every name's submissions to the next roster. Their figures end with this one.
    pub fn retire(disk: &mut dyn Disk) {
        for key in ENTRIES.keys(disk) {
            let Some(mut saved) = ENTRIES.get(disk, &key) else { continue };
            for entry in saved.entries.iter_mut().filter(|it| it.state == SubmissionState::Dealing)
            {
                entry.state = SubmissionState::Interrupted;
            }
            saved.trail.release_figures();
            CARRIED.put(disk, &key, &saved);
        }
    }

    fn key(&self) -> Digest {
        name_digest(&self.name)
    }

    fn save(&mut self, disk: &mut dyn Disk) {
        self.for_log = None;
        ENTRIES.put(disk, &self.key(), &self.saved);
    }

    pub fn figures(&self, disk: &mut dyn Disk) -> Option<Figures> {
        FIGURES.get(disk, &self.key())
    }

    pub fn erase_figures(&self, disk: &mut dyn Disk) {
        FIGURES.remove(disk, &self.key());
    }

    /// The newest submission, unless it can no longer count.
    pub fn newest(&self) -> Option<&SavedSubmission> {
        self.saved.entries.last().filter(|entry| {
            matches!(entry.state, SubmissionState::Dealing | SubmissionState::Accepted(_))
        })
    }

    pub fn awaits_receipt(&self) -> bool {
        self.saved.entries.last().is_some_and(|entry| entry.state == SubmissionState::Dealing)
    }

    /// Whether it has the receipt of this input.
    pub fn has_receipt_of(&self, input: Digest) -> bool {
        self.saved.entries.iter().any(|entry| {
            matches!(&entry.state, SubmissionState::Accepted(own) if own.statement.input == input)
        })
    }

    pub fn report(&self) -> Vec<(u32, Submission)> {
        self.saved.entries.iter().map(SavedSubmission::report).collect()
    }

    /// The id of each version.
    pub fn ids(&self) -> Vec<(u32, u64)> {
        self.saved.entries.iter().map(|entry| (entry.number, entry.id())).collect()
    }

    /// The input of each version that was dealt.
    pub fn inputs(&self) -> Vec<(u32, Digest)> {
        self.saved.entries.iter().filter_map(|it| Some((it.number, it.digest()?))).collect()
    }

    pub fn report_all(disk: &mut dyn Disk) -> Vec<(Digest, Vec<(u32, Submission)>)> {
        let keys = ENTRIES.keys(disk);
        let report = |key| {
            Some((
                key,
                ENTRIES.get(disk, &key)?.entries.iter().map(SavedSubmission::report).collect(),
            ))
        };
        keys.into_iter().filter_map(report).collect()
    }

    /// Whether the ledger has an input that this disk has never heard of, and that may be newer
    /// than all it has. Versions cannot tell, because an empty disk starts them again.
    fn is_superseded(&self, input: Option<Digest>) -> bool {
        let knows =
            |entry: &SavedSubmission| entry.digest() == input || entry.replaces.contains(&input);
        input.is_some() && !self.saved.entries.iter().any(knows)
    }

    /// Takes in what the bank's newest trail has and this disk lacks. Each trail stands for all before it.
    pub fn learn(&mut self, cx: &mut Cx, earlier: &EarlierTrails) {
        let logged = cx.ledger.trail(&self.name, cx.me).or_else(|| earlier.get(&self.name));
        let Some(logged) = logged.filter(|it| self.learnt != Some((it.serial, it.stamp))) else {
            return;
        };
        self.learnt = Some((logged.serial, logged.stamp));
        if !self.saved.trail.merge(cx, &self.name, logged, self.fresh) {
            return;
        }
        self.save(cx.disk);
        if self.newest().is_some_and(|entry| !self.saved.trail.is_last(entry.id())) {
            self.conclude(cx.disk, SubmissionState::Replaced);
        }
    }

    fn for_log(&mut self, cx: &Cx) -> &Trail {
        self.for_log.get_or_insert_with(|| self.saved.trail.for_log(Hasher::new(cx, &self.name)))
    }

    /// The desk takes its turn before the dealer, so a submission is in the log before its dealing.
    fn post_trail(&mut self, cx: &mut Cx) {
        let posted = cx.ledger.trail(&self.name, cx.me).map_or(0, |posted| posted.serial);
        if self.for_log(cx).serial > posted && cx.ledger.takes_trail(&self.name, cx.me) {
            let trail = self.for_log(cx).clone();
            cx.vote(Vote::Trail(self.name.clone(), trail));
        }
    }

    /// A backup's figures are of no use once the bank has corrected them.
    fn erase_outdated_figures(&self, cx: &mut Cx) {
        let session = cx.ledger.session_named(&self.name);
        let accepted = session.and_then(|it| it.accepted_of(cx.me)).map(|input| input.digest);
        let is_outdated = !self.fresh && (self.newest().is_none() || self.is_superseded(accepted));
        let is_late = self.saved.entries.last().is_some_and(|it| it.state == SubmissionState::Late);
        if cx.thorough && is_outdated && !is_late && FIGURES.contains(cx.disk, &self.key()) {
            self.erase_figures(cx.disk);
        }
    }

    /// Makes a book the bank's last word.
    fn file(&mut self, cx: &mut Cx, offer: Offer) -> Result<u32, Refusal> {
        let Offer { key, figures: values, origin, .. } = offer;
        let proposal = origin.proposal;
        let session = cx.ledger.session_named(&self.name);
        let known = self.saved.entries.iter().map(|entry| entry.version);
        let logged = posted_version(cx, session).max(self.saved.trail.highest_version());
        let version = known.fold(logged, u32::max).saturating_add(1);
        if version > MAX_SUBMISSIONS {
            return Err(Refusal::Invalid(format!(
                "a session takes at most {MAX_SUBMISSIONS} submissions from one bank"
            )));
        }
        self.conclude(cx.disk, SubmissionState::Replaced);
        let salt = Digest(cx.fresh("tidewater 1 label's salt", &(proposal, version)).expose());
        let pads = Label::of_pads(own_pads(cx, proposal));
        let entry = SavedSubmission {
            number: version,
            proposal,
            book: (Label { book: Label::of_book(salt, &values), pads }, salt),
            version,
            dealt: None,
            replaces: session.map_or([None; 2], |s| s.inputs_of(cx.me).map(|d| Some(d?.digest))),
            state: SubmissionState::Dealing,
        };
        let id = entry.id();
        let figures = Some(Hasher::new(cx, &self.name).figures(id, &values));
        self.saved.trail.mark(cx, Some((version, id)), key.as_deref().map(key_digest));
        self.saved.trail.set_last(LastWord { id, terms: short(origin.order()), figures });
        self.saved.entries.push(entry);
        let seed = cx.fresh("tidewater 1 submission", &(proposal, version, &values));
        FIGURES.put(cx.disk, &self.key(), &Figures { seed, values });
        self.fresh = true;
        self.save(cx.disk);
        Ok(version)
    }

    /// The bank has approved another proposal of this name, or none.
    pub fn withdraw(&mut self, disk: &mut dyn Disk) {
        self.conclude(disk, SubmissionState::Withdrawn);
        self.erase_figures(disk);
        if self.saved.trail.last().is_some() {
            self.saved.trail.release_figures();
            self.save(disk);
        }
    }

    pub fn record_dealing(&mut self, disk: &mut dyn Disk, seeded: PartySet, header: Digest) {
        let dealt = Some((seeded, header));
        // Dealing it again after a restart keeps the signatures that have come.
        if self.newest().is_some_and(|entry| entry.dealt != dealt) {
            self.update(disk, |entry| entry.dealt = dealt);
        }
    }

    fn update(&mut self, disk: &mut dyn Disk, change: impl FnOnce(&mut SavedSubmission)) {
        if let Some(entry) =
            self.saved.entries.last_mut().filter(|entry| entry.state == SubmissionState::Dealing)
        {
            change(entry);
            self.signatures = Signatures::default();
            self.draft_signatures = Signatures::default();
            self.save(disk);
        }
    }

    fn conclude(&mut self, disk: &mut dyn Disk, state: SubmissionState) {
        self.update(disk, |entry| entry.state = state);
    }

    /// Follows the newest submission to its receipt or its refusal.
    pub fn advance(&mut self, cx: &mut Cx, results: &Results) {
        self.post_trail(cx);
        self.erase_outdated_figures(cx);
        let Some(entry) =
            self.newest().filter(|entry| entry.state == SubmissionState::Dealing).cloned()
        else {
            return;
        };
        entry.keep_opening(cx);
        let session = cx.ledger.session_named(&self.name);
        let me = cx.me;
        let accepted =
            results.accepted_input(&mut cx.view(), &self.name, me).map(|(_, input)| input);
        let is_accepted = accepted.is_some() && accepted == entry.digest();
        // Peers that are asked ahead sign as soon as they see the input accepted.
        let is_pending = (session.and_then(|session| session.pending_of(cx.me)))
            .is_some_and(|pending| Some(pending.digest) == entry.digest());
        let receipt = (is_accepted || is_pending)
            .then(|| entry.collect_receipt(cx, &self.name, &mut self.signatures))
            .flatten();
        if is_accepted {
            if let Some(receipt) = receipt {
                self.conclude(cx.disk, SubmissionState::Accepted(receipt));
            }
        } else if !self.fresh && self.is_superseded(accepted) {
            // It is not late even after the seal: a lost disk may have dealt this very book.
            self.conclude(cx.disk, SubmissionState::Replaced);
        } else if let Some(session) = session {
            if session.is_sealed() || session.terms.proposal != entry.proposal {
                self.conclude_late(cx, accepted);
            } else if !session.takes_header(cx.me, entry.purpose()) {
                self.overtaken(cx, session);
            }
        } else if results.is_finished(cx.ledger, &self.name) {
            self.conclude_late(cx, accepted);
        }
    }

    /// If a replaced draft counts in place of the late book, it first gets its receipt. So a bank
    /// that reads `Late` can tell from its receipts which book counts.
    fn conclude_late(&mut self, cx: &mut Cx, accepted: Option<Digest>) {
        let counts = |entry: &&mut SavedSubmission| {
            entry.state == SubmissionState::Replaced
                && accepted.is_some()
                && entry.digest() == accepted
        };
        if let Some(draft) = self.saved.entries.iter_mut().find(counts) {
            draft.keep_opening(cx);
            match draft.collect_receipt(cx, &self.name, &mut self.draft_signatures) {
                Some(receipt) => draft.state = SubmissionState::Accepted(receipt),
                None => return,
            }
        }
        self.conclude(cx.disk, SubmissionState::Late);
    }

    /// The ledger has a version that this disk has lost. Only a submission made since the node
    /// started is sure to be newer: one from a backup must not undo a correction.
    fn overtaken(&mut self, cx: &mut Cx, session: &Session) {
        let version = posted_version(cx, Some(session)).saturating_add(1);
        if self.fresh && session.takes_header(cx.me, Purpose::Input { version }) {
            self.update(cx.disk, |entry| {
                entry.version = version;
                entry.dealt = None;
            });
            return;
        }
        // It still stands if it is the very input that the ledger has pending.
        let pending = session.pending_of(cx.me).map(|pending| pending.digest);
        let is_pending = pending == self.newest().and_then(SavedSubmission::digest);
        let is_undealt = self.newest().is_some_and(|entry| entry.dealt.is_none());
        if !is_pending || is_undealt {
            self.conclude(cx.disk, SubmissionState::Replaced);
        }
    }
}

/// The highest version of this bank's that the ledger has.
fn posted_version(cx: &Cx, session: Option<&Session>) -> u32 {
    session
        .iter()
        .flat_map(|session| session.inputs_of(cx.me))
        .flatten()
        .map(Dealing::version)
        .max()
        .unwrap_or(0)
}

fn own_pads(cx: &Cx, proposal: Digest) -> Digest {
    Digest(pad_seed(&cx.identity.secrets, cx.identity.roster.id(), proposal))
}

#[cfg(test)]
tidewater_golden::pin!(table(ENTRIES), table(CARRIED), table(FIGURES));
