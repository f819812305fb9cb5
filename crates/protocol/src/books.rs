//! What a bank's client and its engine say to each other about the bank's books.

mod verdict;

pub use verdict::{Asked, Awaited, BookVerdict, Compared, Exclusion, Lag, Uncertainty};

use crate::Receipt;
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Revision};

/// A book as a client gives it.
#[derive(Clone)]
pub struct Offer {
    /// The sender's number for it. The highest counts.
    pub revision: Revision,
    /// The sender's random secret. Whoever gives it again may have figures compared with this book's.
    pub key: Option<[u8; 16]>,
    /// Who sends it.
    pub sender: Sender,
    /// The figures.
    pub figures: Vec<i128>,
    /// The fingerprint of the roster that they were read with. They are filed under no other.
    pub roster: Digest,
    /// The digest of the proposal that they were read with, likewise.
    pub proposal: Digest,
}

impl Offer {
    /// A book of the owner's, without a key.
    pub fn new(roster: Digest, proposal: Digest, revision: Revision, figures: Vec<i128>) -> Self {
        Self { revision, key: None, sender: Sender::Owner, figures, roster, proposal }
    }
}

/// How far a book's sender is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    /// A sender that may not know the bank's books, so no answer to it depends on the figures of
    /// another's.
    Blind,
    /// A sender that may read the bank's books.
    Reader,
    /// The node's owner. A session's last dealings are kept for it.
    Owner,
}

/// The refusal of a book whose revision is not above the one that stands, and that is no repeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Taken {
    /// The session's name.
    pub session: String,
    /// The revision that stands.
    pub revision: Revision,
    /// That revision's receipt, if it has one.
    pub receipt: Option<Receipt>,
    /// Whether the session still takes corrections.
    pub is_open: bool,
}

impl std::fmt::Display for Taken {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { session, revision, .. } = self;
        write!(
            f,
            "revision {revision} of the book for {session:?} stands, so nothing was filed. "
        )?;
        match revision.next().filter(|_| self.is_open) {
            Some(next) => {
                write!(f, "To correct it, give `--revision {next}`, or `revision={next}`. ")?
            }
            None => write!(f, "It can no longer be corrected. ")?,
        }
        write!(
            f,
            "A repeat needs the same revision and figures, and the first request's key (a UUID) or the \
             right `read`; after a lost disk, that key or `tidewater recover`"
        )
    }
}

/// How far a book's session has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BookNight {
    /// This party has neither a current ledger with the session in it, nor its result.
    #[default]
    Unseen,
    /// An earlier roster sealed it, and this party lacks the result.
    RanEarlier,
    /// The session has no result yet, and may not even have opened.
    Running,
    /// This party has its result.
    Certified,
    /// The session ended before its seal.
    Cancelled,
    /// A quorum abandoned it.
    Abandoned,
}

/// A bank's books for one session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnBooks {
    /// What this disk knows of, by rising revision.
    pub submissions: Vec<OwnSubmission>,
    /// The book that the result names, or else the ledger. After a lost disk it may be none of those.
    pub counted: Option<CountedBook>,
    /// Whether this party has that result or a current ledger, and so knows which book counts.
    pub is_sure: bool,
    /// How far the session has come.
    pub night: BookNight,
    /// The revision that the bank's decisions have for its book, whichever disk filed that.
    pub decided: Option<Revision>,
    /// Whether that decision is still on its way to the ledger.
    pub is_unlogged: bool,
    /// The revision of an input that the ledger has yet to accept, whichever disk dealt it.
    pub in_flight: Option<Revision>,
    /// Whether `recover` may bring back what tells the book that counts from others.
    pub may_recover: bool,
    /// Whether that book's receipt may still come, if it is missing.
    pub may_regain_receipt: bool,
}

impl OwnBooks {
    /// The book that counts, with its receipt. One that this disk has lost is in no list, as a client may still
    /// wait for another book of that version.
    pub fn receipted(&self) -> Option<OwnSubmission> {
        let receipt = self.counted.as_ref()?.receipt.clone()?;
        self.listed_as_counted().or_else(|| {
            let crate::BookAcceptance { version, revision, label, .. } = receipt.statement;
            let state = Submission::Accepted { receipt };
            Some(OwnSubmission { version, revision, label, later: None, state })
        })
    }

    /// The same, also if it has no receipt.
    pub fn counting(&self) -> Option<OwnSubmission> {
        self.receipted().or_else(|| self.listed_as_counted())
    }

    fn listed_as_counted(&self) -> Option<OwnSubmission> {
        let version = self.counted.as_ref()?.version?;
        self.submissions.iter().find(|own| own.version == version).cloned()
    }

    /// This disk's submissions with one revision, oldest first.
    pub fn of_revision(
        &self,
        revision: Revision,
    ) -> impl DoubleEndedIterator<Item = &OwnSubmission> {
        self.submissions.iter().filter(move |own| own.revision == revision)
    }

    /// The book that counts, if it may have this revision.
    fn counted_as(&self, revision: Revision) -> Option<&CountedBook> {
        let fits = |own| [revision, Revision::IMPORTED].contains(&own);
        self.counted.as_ref().filter(|counted| counted.revision.is_none_or(fits))
    }

    /// Whether a book of this revision may count, or is being dealt. Another is then a repeat, or is refused.
    pub fn stands(&self, revision: Revision) -> bool {
        self.counted_as(revision).is_some()
            || self.of_revision(revision).any(|own| own.state == Submission::Dealing)
    }
}

/// The book that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CountedBook {
    /// The fingerprint of its session's roster.
    pub roster: Digest,
    /// The digest of its input.
    pub input: Digest,
    /// The version of its submission, if this disk has that.
    pub version: Option<u32>,
    /// The book's revision, unless only the certificate is left of it.
    pub revision: Option<Revision>,
    /// The digest of its label, likewise.
    pub label: Option<Digest>,
    /// Whether this disk has what tells its figures from others.
    pub is_comparable: bool,
    /// The book's receipt, once that is here.
    pub receipt: Option<Receipt>,
}

/// One of a bank's submissions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnSubmission {
    /// What the client was told. A lost disk may give it out twice.
    pub version: u32,
    /// The sender's number.
    pub revision: Revision,
    /// The digest of its label, which no other book has. Earlier releases' have none.
    pub label: Option<Digest>,
    /// The version of the newest later one that counts or is being dealt.
    pub later: Option<u32>,
    /// Where it stands.
    pub state: Submission,
}

/// Where one of this bank's submissions stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "state")]
#[expect(clippy::large_enum_variant, reason = "most have a receipt, and a session has few")]
pub enum Submission {
    /// The submission is being dealt.
    Dealing,
    /// The submission was accepted. It counts unless a higher revision was accepted too.
    Accepted {
        /// The proof of that.
        receipt: Receipt,
    },
    /// Another book took its place before it got a receipt.
    Replaced,
    /// The session closed first.
    Late,
    /// The bank left its terms, or withdrew its approval, before it got a receipt.
    Withdrawn,
    /// The submission's roster ended, or its figures were lost, before it got a receipt.
    Interrupted,
    /// The submission's roster ended before it got a receipt, but the result's certificate names
    /// it.
    Certified,
}
