//! The number that a sender gives to what it says, and the one rule for comparing two of them.
//!
//! Only the sender knows whether a request is a retry or a change of mind, so the number travels with the request. No
//! disk, clock or order of arrival takes part. Books, filers' books and decisions all go by [`Revision::against`].

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// A sender's number for a book or a decision. The highest counts. Gaps are allowed, since a lower one may never arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Revision(u64);

/// What becomes of a request, given what stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// Nothing stands, or a lower revision does. The request takes its place.
    New,
    /// This very request stands. It succeeds, and changes nothing.
    Repeat,
    /// A higher revision stands, or the same one with other contents. The request is refused.
    Taken(Revision),
}

/// A number that no sender may give as a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a revision is a whole number from 1 to {}", Revision::MAX)]
pub struct BadRevision;

impl Revision {
    /// The revision of a book, order or token from before senders gave numbers, and of the token that `init` makes. No
    /// sender can name it, and every sender's revision replaces it.
    pub const IMPORTED: Revision = Revision(0);
    /// The revision of an approval which a standing order gave. The bank's own approval, under any revision, replaces
    /// it.
    pub const BY_ORDER: Revision = Revision(0);
    /// The revision of a series' tables which banks gave with their orders. Any publication replaces them.
    pub const UNPUBLISHED: Revision = Revision(0);
    /// The revision of a request that names none.
    pub const FIRST: Revision = Revision(1);
    /// The revision of a correction that names none.
    pub const SECOND: Revision = Revision(2);
    /// The highest that a token may give. The rest are the owner's, so that no token can block a correction.
    pub const MAX_FOR_TOKENS: Revision = Revision(1 << 52);
    /// The highest of all. A JSON reader that has only doubles reads every revision exactly.
    pub const MAX: Revision = Revision(1 << 53);

    /// The revision that a sender names.
    pub fn new(number: u64) -> Result<Revision, BadRevision> {
        if number == Revision::IMPORTED.0 { Err(BadRevision) } else { Revision::try_from(number) }
    }

    /// The number.
    pub const fn get(self) -> u64 {
        self.0
    }

    /// Whether only the node's owner may give it.
    pub fn is_owners(self) -> bool {
        self > Revision::MAX_FOR_TOKENS
    }

    /// The lowest that replaces this one, for a refusal to name.
    ///
    /// A script must never default to it: a job that runs again would read the new number, and undo what came since.
    pub fn next(self) -> Option<Revision> {
        Revision::new(self.0 + 1).ok()
    }

    /// Compares a request of this revision with the one that stands. `same` says whether their contents are the same,
    /// and matters only if the revisions are equal.
    pub fn against(self, standing: Option<Revision>, same: bool) -> Precedence {
        let Some(standing) = standing else { return Precedence::New };
        match self.cmp(&standing) {
            Ordering::Greater => Precedence::New,
            Ordering::Equal if same => Precedence::Repeat,
            Ordering::Equal | Ordering::Less => Precedence::Taken(standing),
        }
    }
}

impl Default for Revision {
    fn default() -> Revision {
        Revision::FIRST
    }
}

/// Reads a stored or sent revision, which may be [`Revision::IMPORTED`]. A sender's goes through [`Revision::new`].
impl TryFrom<u64> for Revision {
    type Error = BadRevision;

    fn try_from(number: u64) -> Result<Revision, BadRevision> {
        if number <= Revision::MAX.0 { Ok(Revision(number)) } else { Err(BadRevision) }
    }
}

impl From<Revision> for u64 {
    fn from(revision: Revision) -> u64 {
        revision.0
    }
}

/// Reads a sender's revision, as [`Revision::new`] does.
impl FromStr for Revision {
    type Err = BadRevision;

    fn from_str(text: &str) -> Result<Revision, BadRevision> {
        Revision::new(text.parse().map_err(|_| BadRevision)?)
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_higher_revision_replaces_and_only_the_same_contents_repeat() {
        let (first, second) = (Revision::FIRST, Revision::SECOND);
        for same in [false, true] {
            assert_eq!(first.against(None, same), Precedence::New);
            assert_eq!(first.against(Some(Revision::IMPORTED), same), Precedence::New);
            assert_eq!(second.against(Some(first), same), Precedence::New);
            assert_eq!(first.against(Some(second), same), Precedence::Taken(second));
        }
        assert_eq!(second.against(Some(second), true), Precedence::Repeat);
        assert_eq!(second.against(Some(second), false), Precedence::Taken(second));
    }

    #[test]
    fn a_sender_names_neither_an_import_nor_a_number_past_the_cap() {
        for text in ["0", "-1", "1.0", "", "9007199254740993"] {
            assert_eq!(text.parse::<Revision>(), Err(BadRevision), "{text}");
        }
        assert_eq!("9007199254740992".parse(), Ok(Revision::MAX));
        assert_eq!(Revision::MAX.next(), None);
        assert!(
            postcard::from_bytes::<Revision>(&postcard::to_stdvec(&(Revision::MAX.0 + 1)).unwrap())
                .is_err()
        );
        assert_eq!(postcard::from_bytes::<Revision>(&[0]), Ok(Revision::IMPORTED));
    }

    #[test]
    fn the_owner_can_replace_whatever_a_token_gave() {
        assert!(!Revision::MAX_FOR_TOKENS.is_owners());
        assert!(Revision::MAX_FOR_TOKENS.next().is_some_and(Revision::is_owners));
    }
}
