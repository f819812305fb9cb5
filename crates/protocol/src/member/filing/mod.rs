//! This bank's submissions to one name, under every roster.
//!
//! **Guarantee.** The highest revision that the ledger has accepted counts, whatever is retried or
//! restored. A submission is called accepted only with a receipt that names its own label.
//!
//! The sender's number orders books, so nothing here needs a clock, or knows whether a disk is a backup.
//!
//! | File | Does |
//! | --- | --- |
//! | `counted` | Finds the book that counts |
//! | `submit` | Files a book, or finds that it is a repeat, or that its revision is taken |
//! | `follow` | Follows the newest book to its end |
//! | `receipts` | Gathers the receipts of accepted books |
//! | `report` | Tells the client where each book stands |

mod counted;
mod follow;
pub(crate) mod receipts;
mod report;
mod submit;

pub(crate) use submit::OwnRecords;

use crate::{
    Label, Purpose, avss::Posted, context::cx::Cx, decisions::Subject, results::archive::OPENINGS,
};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Disk, Mendable, PartySet, Revision, Seed, Table};

/// Each name's submissions, by its digest.
const SUBMISSIONS: Table<Digest, Saved, Mendable> = Table::secret("archive/submissions", 1);
/// The newest of them, while it may have to be dealt. This and its figures end with the roster, and are
/// committed together. A crash may leave a submission without them, but then its client was told nothing.
const DRAFTS: Table<Digest, Draft> = Table::public("draft", 1);
const FIGURES: Table<Digest, Figures> = Table::secret("figures", 1);
/// A copy of both, with their roster, for a submission that replaces one without a receipt. It is committed
/// with the word that the other is replaced, so that no crash leaves the bank with neither.
const SPARES: Table<Digest, (Digest, Draft, Figures), Mendable> =
    Table::secret("archive/spare-draft", 1);

/// Puts back the drafts that a crash took, and erases all copies.
pub(crate) fn use_spares(disk: &mut dyn Disk, roster: Digest) {
    for key in SPARES.keys(disk) {
        if let Some((_, draft, figures)) = SPARES.salvage(disk, &key).filter(|it| it.0 == roster)
            && DRAFTS.get(disk, &key).is_none_or(|saved| saved.number < draft.number)
            && let Some(last) = SUBMISSIONS.salvage(disk, &key).and_then(|mut it| it.entries.pop())
            && (last.number, last.state) == (draft.number, State::Dealing)
        {
            DRAFTS.put(disk, &key, &draft);
            FIGURES.put(disk, &key, &figures);
        }
        SPARES.remove(disk, &key);
    }
}

/// Erases what opens the labels of all books for a name, drafts too. Their revisions and receipts stay.
pub(crate) fn erase_openings(disk: &mut dyn Disk, name: &str) {
    let key = name_digest(name);
    let mut saved = SUBMISSIONS.salvage(disk, &key).unwrap_or_default();
    let mut has_changed = false;
    for entry in &mut saved.entries {
        if let Some(input) = entry.input.filter(|input| OPENINGS.contains(disk, input)) {
            OPENINGS.remove(disk, &input);
        }
        if let Some(book) = entry.book.as_mut().filter(|book| book.salt != Digest::default()) {
            (book.salt, book.key, has_changed) = (Digest::default(), None, true);
        }
    }
    if has_changed {
        SUBMISSIONS.put(disk, &key, &saved);
    }
}

/// What tables file a session under.
pub fn name_digest(session: &str) -> Digest {
    Digest::of("tidewater 1 session name", session)
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    /// By rising revision. Only the last can be [`State::Dealing`].
    entries: Vec<Entry>,
}

/// One submission.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// The version that the client was told.
    number: u32,
    revision: Revision,
    /// What tells a repeat from another book. An imported book may have none.
    book: Option<Commitment>,
    /// The digest of its input, once it is dealt, or is found in the ledger.
    input: Option<Digest>,
    state: State,
}

/// A book's label, with what opens it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Commitment {
    label: Label,
    salt: Digest,
    /// The digest of its sender's key. The salt shows the same, but only until the bank's secret changes.
    key: Option<Digest>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    Dealing,
    Accepted,
    Replaced,
    Late,
    Withdrawn,
    Interrupted,
}

/// What the dealer needs of the newest submission.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Draft {
    /// The number of the submission's entry.
    number: u32,
    proposal: Digest,
    pub revision: Revision,
    /// The digest of its label.
    pub label: Digest,
    /// The version in the ledger. It is above the number if the ledger has one that this disk has lost.
    pub version: u32,
    /// The seeded set and the header's digest, saved before the header is posted.
    pub dealt: Option<(PartySet, Digest)>,
}

/// The newest submission's secrets.
#[derive(Serialize, Deserialize)]
pub(crate) struct Figures {
    /// Hashes fresh entropy and the figures. A dealing's randomness follows from it and the version.
    pub seed: Seed,
    pub values: Vec<i128>,
}

impl Draft {
    pub fn purpose(&self) -> Purpose {
        Purpose::Input { version: self.version }
    }

    /// The digest that the ledger gives its dealing.
    pub fn digest(&self) -> Option<Digest> {
        let Self { revision, version, label, .. } = *self;
        self.dealt.map(|(_, header)| Posted { revision, version, header, label }.digest())
    }
}

impl Entry {
    fn label(&self) -> Option<Digest> {
        self.book.map(|book| book.label.digest())
    }
}

pub(crate) struct Filings {
    name: String,
    saved: Saved,
    draft: Option<Draft>,
}

impl Filings {
    pub fn load(disk: &mut dyn Disk, name: &str) -> Self {
        let key = name_digest(name);
        let saved = SUBMISSIONS.salvage(disk, &key).unwrap_or_default();
        let last = saved.entries.last().map(|entry| entry.number);
        let draft = DRAFTS.get(disk, &key).filter(|draft| Some(draft.number) == last);
        Self { name: name.to_owned(), saved, draft }
    }

    fn key(&self) -> Digest {
        name_digest(&self.name)
    }

    fn save(&self, disk: &mut dyn Disk) {
        SUBMISSIONS.put(disk, &self.key(), &self.saved);
    }

    /// Saves them again if the disk has damaged them. A client that finds its book missing there repeats it.
    fn mend(&self, disk: &mut dyn Disk) {
        if !self.saved.entries.is_empty() && !SUBMISSIONS.contains(disk, &self.key()) {
            self.save(disk);
        }
    }

    fn set_draft(&mut self, disk: &mut dyn Disk, draft: Draft) {
        DRAFTS.put(disk, &self.key(), self.draft.insert(draft));
    }

    pub fn figures(&self, disk: &mut dyn Disk) -> Option<Figures> {
        FIGURES.get(disk, &self.key())
    }

    pub fn erase_figures(&mut self, disk: &mut dyn Disk) {
        if self.draft.take().is_some() && SPARES.contains(disk, &self.key()) {
            SPARES.remove(disk, &self.key());
        }
        DRAFTS.remove(disk, &self.key());
        FIGURES.remove(disk, &self.key());
    }

    /// The newest submission, unless it can no longer count.
    pub fn newest(&self) -> Option<&Draft> {
        let state = self.saved.entries.last()?.state;
        self.draft.as_ref().filter(|_| matches!(state, State::Dealing | State::Accepted))
    }

    /// The submission that has yet to come to its end.
    fn dealing(&self) -> Option<&Entry> {
        self.saved.entries.last().filter(|entry| entry.state == State::Dealing)
    }

    pub fn awaits_receipt(&self) -> bool {
        self.dealing().is_some()
    }

    /// The highest revision that the bank has filed, as its decisions have it. They are in the ledger also
    /// before the session opens, and outlast a change of roster.
    fn decided(&self, cx: &Cx) -> Option<Revision> {
        Some(cx.decisions().latest(&Subject::Book(self.name.clone()))?.revision)
    }

    fn conclude(&mut self, disk: &mut dyn Disk, state: State) {
        if let Some(entry) = self.saved.entries.last_mut().filter(|it| it.state == State::Dealing) {
            entry.state = state;
            self.save(disk);
        }
    }

    /// The bank has approved another proposal of this name, or none.
    pub fn withdraw(&mut self, disk: &mut dyn Disk) {
        self.conclude(disk, State::Withdrawn);
        self.erase_figures(disk);
    }
}

#[cfg(test)]
tidewater_golden::pin!(table(SUBMISSIONS), table(DRAFTS), table(FIGURES), table(SPARES));

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Engine, Limits, Offer,
        archive::holds,
        bench::{Bench, Station},
    };

    #[test]
    fn a_correction_outlasts_a_crash_after_only_the_archive_has_committed() {
        let (bench, _) = Bench::with_proofs();
        let mut station = Station::new(&bench, 0);
        let file = |station: &mut Station, revision, figure| {
            station.turn(&bench, |cx, session| {
                let (roster, proposal) = (cx.identity.roster.id(), session.terms.proposal);
                let offer = Offer::new(roster, proposal, revision, vec![figure]);
                Filings::load(cx.disk, "night").file(cx, offer).unwrap();
            });
        };
        file(&mut station, Revision::FIRST, 1);
        let own = station.disk.keys("").into_iter().filter(|key| !holds(key));
        let own = Vec::from_iter(own.map(|key| (station.disk.get(&key).unwrap(), key)));
        file(&mut station, Revision::SECOND, 2);
        let disk = &mut station.disk;
        own.into_iter().for_each(|(value, key)| disk.put(&key, value));

        Engine::new(bench.members[0].clone(), Limits::default(), [7; 32], disk);
        let filings = Filings::load(disk, "night");
        assert_eq!(filings.newest().map(|draft| draft.revision), Some(Revision::SECOND));
        assert_eq!(filings.figures(disk).unwrap().values, [2]);
        assert!(SPARES.keys(disk).is_empty());
    }
}
