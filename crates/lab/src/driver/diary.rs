//! What a bank has sent and heard in one night, and what it must send next.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A request or an answer. `disk` counts the data folders that the bank had lost when it asked.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "event")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Note<Receipt> {
    /// The node has taken the approval. It showed this text of the program, which needs so many bundles, and this summary.
    Approved {
        night: usize,
        disk: usize,
        proposal: String,
        source: String,
        bundles: u64,
        #[serde(default)]
        explanation: String,
    },
    /// A book is about to be sent. `key` names that try in these notes.
    Sent { night: usize, book: usize, key: String, hash: String },
    /// The node has saved it, and read these control totals in it.
    Saved { night: usize, book: usize, key: String, version: u32, totals: String },
    /// The same, but the bank acts as if the reply were lost.
    Unheard { night: usize, key: String, version: u32 },
    /// The node has refused a draft's late retry, as a correction stands.
    Taken { night: usize, book: usize },
    /// A submission is no longer being dealt.
    Settled { night: usize, book: usize, key: String, disk: usize, fate: Fate<Receipt> },
    /// The node has taken the bank's word for the cut-off.
    CutOff { night: usize, disk: usize },
    /// The node refused, other than for now. Of these, a good bank can earn only `closed`.
    Refused { night: usize, closed: bool, message: String },
}

/// What became of a submission.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fate<Receipt> {
    /// The submission has this receipt.
    Accepted(Receipt),
    /// A later one took its place first.
    Replaced,
    /// The seal came first.
    Late,
}

impl<Receipt> Note<Receipt> {
    /// The night that it is about.
    pub fn night(&self) -> usize {
        let (Self::Approved { night, .. }
        | Self::Sent { night, .. }
        | Self::Saved { night, .. }
        | Self::Unheard { night, .. }
        | Self::Taken { night, .. }
        | Self::Settled { night, .. }
        | Self::CutOff { night, .. }
        | Self::Refused { night, .. }) = self;
        *night
    }
}

/// How one bank files in one night.
#[derive(Clone, Copy, Default)]
pub struct Habits {
    /// How many books it sends. The last is final.
    pub books: usize,
    /// Whether the bank waits for each draft's receipt before it corrects it.
    pub patient: bool,
    /// The first reply to each book is lost, so it sends the book again.
    pub loses_replies: bool,
    /// A delayed retry of its first draft arrives after its final book.
    pub retries_draft: bool,
}

/// A book that a node saved, and that the bank went on to correct.
#[derive(Clone)]
pub struct Draft {
    /// The book's place among the night's books.
    pub book: usize,
    /// The version that it was given.
    pub version: u32,
}

/// All that follows from a night's notes so far.
#[derive(Clone, Default)]
pub struct Diary {
    pub(super) habits: Habits,
    /// The disk that its node has now.
    disk: usize,
    /// The last disk that took the approval.
    pub approved: Option<usize>,
    /// The last disk that took the cut-off.
    pub cut_off: Option<usize>,
    /// The bank can file no more.
    pub closed: bool,
    /// The book that it is filing. It never goes back.
    book: usize,
    /// How often that book gave way to one that a disk had lost.
    overtaken: usize,
    /// How often each key was sent.
    pub(super) sent: BTreeMap<String, usize>,
    saved: BTreeSet<String>,
    /// The book and the version of each key that is saved and not settled.
    pub(crate) dealing: BTreeMap<String, (usize, u32)>,
    receipted: Option<usize>,
    /// The drafts that each disk has saved.
    drafts: BTreeMap<usize, Vec<Draft>>,
    /// The disk that gave the final book's receipt.
    filed_on: Option<usize>,
}

impl Diary {
    /// Before the first note.
    pub fn new(habits: Habits) -> Self {
        Self { habits, ..Self::default() }
    }

    /// The place of its final book.
    pub fn final_book(&self) -> usize {
        self.habits.books - 1
    }

    /// Whether its final book has a receipt.
    pub fn is_filed(&self) -> bool {
        self.receipted == Some(self.habits.books - 1)
    }

    /// The drafts that the final book corrected on its own disk.
    pub fn drafts(&self) -> Vec<Draft> {
        self.filed_on.and_then(|disk| self.drafts.get(&disk).cloned()).unwrap_or_default()
    }

    /// Whether this disk has yet to take the approval, and could.
    pub fn lacks_approval(&self, disk: usize) -> bool {
        self.approved != Some(disk) && !self.closed
    }

    /// Forgets the submissions that an earlier disk was dealing.
    pub fn move_to(&mut self, disk: usize) {
        if disk != self.disk {
            self.disk = disk;
            self.dealing.clear();
        }
    }

    /// Names a try with a book. Each disk may give the book another version.
    pub(super) fn key(&self, book: usize, disk: usize) -> String {
        format!("book{book}-disk{disk}-try{}", self.overtaken)
    }

    /// Whether it has sent a later book than this.
    pub(super) fn has_corrected(&self, book: usize) -> bool {
        book < self.book
    }

    /// The book that its habits call for now, if any.
    pub(super) fn next_book(&self, disk: usize) -> Option<usize> {
        let is_saved = |book| self.saved.contains(&self.key(book, disk));
        let is_receipted = self.receipted == Some(self.book);
        if !is_saved(self.book) && !is_receipted {
            return Some(self.book);
        }
        if self.book + 1 < self.habits.books {
            return (is_receipted || !self.habits.patient).then_some(self.book + 1);
        }
        // The first draft went out once, or twice if the reply was lost. Its retry is one more.
        let before_retry = 1 + usize::from(self.habits.loses_replies);
        let may_retry = self.habits.retries_draft && is_saved(0);
        (may_retry && self.sent[&self.key(0, disk)] <= before_retry).then_some(0)
    }

    /// Takes in the next note.
    pub fn learn<Receipt>(&mut self, note: &Note<Receipt>) {
        match note {
            Note::Approved { disk, .. } => self.approved = Some(*disk),
            Note::Sent { book, key, .. } => {
                *self.sent.entry(key.clone()).or_default() += 1;
                self.book = self.book.max(*book);
            }
            Note::Saved { book, key, version, .. } => {
                if *key == self.key(*book, self.disk) && !self.saved.contains(key) {
                    self.saved.insert(key.clone());
                    self.dealing.insert(key.clone(), (*book, *version));
                    if book + 1 < self.habits.books {
                        let draft = Draft { book: *book, version: *version };
                        self.drafts.entry(self.disk).or_default().push(draft);
                    }
                }
            }
            Note::Unheard { .. } | Note::Taken { .. } => {}
            Note::Settled { book, key, disk, fate, .. } => {
                if matches!(fate, Fate::Accepted(_)) && book + 1 == self.habits.books {
                    self.filed_on = Some(*disk);
                }
                self.dealing.remove(key);
                match fate {
                    Fate::Accepted(_) => self.receipted = self.receipted.max(Some(*book)),
                    Fate::Replaced => self.overtaken += usize::from(*book == self.book),
                    Fate::Late => self.closed = true,
                }
            }
            Note::CutOff { disk, .. } => self.cut_off = Some(*disk),
            Note::Refused { .. } => self.closed = true,
        }
    }
}
