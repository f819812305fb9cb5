//! What a bank has sent and heard in one night, and what it must send next.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_protocol::MADE_UP_KEY;

/// A request or an answer. `disk` counts the data folders that the bank had lost when it asked.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "event")]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Note<Receipt> {
    /// The node has taken the approval. It showed this text of the program, which needs so many bundles.
    Approved { night: usize, disk: usize, proposal: String, source: String, bundles: u64 },
    /// A book is about to be sent.
    Sent { night: usize, book: usize, key: String, hash: String },
    /// The node has saved it, and read these control totals in it.
    Saved { night: usize, book: usize, key: String, version: u32, totals: String },
    /// The same, but the bank acts as if the reply were lost.
    Unheard { night: usize, key: String, version: u32 },
    /// After a lost disk, the node cannot tell this new key from a lost one, and has filed nothing.
    Doubted { night: usize, key: String },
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
    /// It has this receipt.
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
        | Self::Doubted { night, .. }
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
    /// It waits for each draft's receipt before it corrects it.
    pub patient: bool,
    /// The first reply to each book is lost, so it sends the book again.
    pub loses_replies: bool,
    /// A delayed retry of its first draft arrives after its final book.
    pub retries_draft: bool,
}

/// A book that a node saved, and that the bank went on to correct.
#[derive(Clone)]
pub struct Draft {
    /// The key that it was sent with.
    pub key: String,
    /// Its place among the night's books.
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
    unheard: BTreeSet<String>,
    doubted: BTreeSet<String>,
    /// The keys that were sent to a later disk than the first.
    after_loss: BTreeSet<String>,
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

    /// Whether its final book has a receipt.
    pub fn is_filed(&self) -> bool {
        self.receipted == Some(self.habits.books - 1)
    }

    /// Whether it has sent nothing yet, and will send a draft first.
    pub fn has_drafts_to_send(&self) -> bool {
        self.sent.is_empty() && self.habits.books > 1
    }

    /// The drafts that the final book corrected on its own disk. Their keys are in the log with it.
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

    /// Earlier releases forget their keys with a disk, so each disk gets new ones. A book whose key the node
    /// has doubted goes under a made-up one, as the command sends it when given none.
    pub(super) fn key(&self, book: usize, disk: usize) -> String {
        let own = format!("book{book}-disk{disk}-try{}", self.overtaken);
        if self.doubted.contains(&own) { format!("{MADE_UP_KEY}{own}") } else { own }
    }

    /// Whether the manual lets a node doubt this key: it is the user's own, and new to a later disk.
    /// The first such key of a night must be taken.
    pub(super) fn may_be_doubted(&self, key: &str, disk: usize) -> bool {
        let is_known = self.saved.contains(key) || self.unheard.contains(key);
        let is_first = self.after_loss.iter().all(|other| other == key);
        disk > 0 && !is_known && !is_first && !key.starts_with(MADE_UP_KEY)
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
                self.after_loss.extend((self.disk > 0).then(|| key.clone()));
            }
            Note::Saved { book, key, version, .. } => {
                if *key == self.key(*book, self.disk) && !self.saved.contains(key) {
                    self.saved.insert(key.clone());
                    self.dealing.insert(key.clone(), (*book, *version));
                    if book + 1 < self.habits.books {
                        let draft = Draft { key: key.clone(), book: *book, version: *version };
                        self.drafts.entry(self.disk).or_default().push(draft);
                    }
                }
            }
            Note::Unheard { key, .. } => _ = self.unheard.insert(key.clone()),
            Note::Doubted { key, .. } => _ = self.doubted.insert(key.clone()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_made_up_only_after_the_node_has_doubted_the_users_own() {
        let mut diary = Diary::new(Habits { books: 2, ..Habits::default() });
        let [draft, last] = [0, 1].map(|book| diary.key(book, 1));
        let sent = |key: &str| Note::<()>::Sent {
            night: 0,
            book: 0,
            key: key.into(),
            hash: String::new(),
        };
        diary.learn(&sent(&diary.key(0, 0)));
        diary.move_to(1);
        diary.learn(&sent(&draft));
        assert!(!diary.may_be_doubted(&draft, 1), "a node takes one new key");
        assert!(diary.may_be_doubted(&last, 1) && !diary.may_be_doubted(&diary.key(1, 0), 0));
        diary.learn(&Note::<()>::Unheard { night: 0, key: draft.clone(), version: 1 });
        diary.learn(&Note::<()>::Doubted { night: 0, key: last.clone() });
        assert_eq!([diary.key(0, 1), diary.key(1, 1)], [draft, format!("{MADE_UP_KEY}{last}")]);
        assert!((0..2).all(|book| !diary.may_be_doubted(&diary.key(book, 1), 1)));
    }
}
