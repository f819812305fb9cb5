//! A bank's book as the log and its receipt name it: with the revision that its sender gave it.
//!
//! Books from before revisions have [`Revision::IMPORTED`], and the digests of [`Posting`] and
//! [`Acceptance`]. So one type reads and verifies the receipts and proofs of every release.

use crate::{Acceptance, Attested, Label, Posting, Statement};
use serde::{Deserialize, Serialize};
use tidewater_base::{Digest, Party, Revision};

fn imported() -> Revision {
    Revision::IMPORTED
}

/// An input as it was posted. None of it is secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookPosting {
    /// The sender's number for the book.
    #[serde(default = "imported")]
    pub revision: Revision,
    /// The node's count of its dealings.
    pub version: u32,
    /// The digest of its dealing's header.
    pub header: Digest,
    /// Its label.
    pub label: Label,
}

impl BookPosting {
    /// The digest that receipts and certificates name.
    pub fn digest(&self) -> Digest {
        Self::digest_of(self.revision, self.version, self.header, self.label.digest())
    }

    /// The same, for those who know only the label's digest.
    pub fn digest_of(revision: Revision, version: u32, header: Digest, label: Digest) -> Digest {
        if revision == Revision::IMPORTED {
            return Posting::digest_of(version, header, label);
        }
        Digest::of("tidewater 1 posted revision", &(revision, version, header, label))
    }
}

impl From<Posting> for BookPosting {
    fn from(Posting { version, header, label }: Posting) -> Self {
        Self { revision: Revision::IMPORTED, version, header, label }
    }
}

/// A revision of a bank's book is complete in the log before the seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookAcceptance {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// The bank.
    pub bank: Party,
    /// The sender's number for the book. The highest accepted one counts.
    #[serde(default = "imported")]
    pub revision: Revision,
    /// The node's count of its dealings.
    pub version: u32,
    /// The digest of the book's [`Label`], against which its bank can check a repeat.
    #[serde(default)]
    pub label: Option<Digest>,
    /// The digest of the dealing, which commits to the figures and hides them.
    pub input: Digest,
}

impl Statement for BookAcceptance {
    const DOMAIN: &'static str = "tidewater 1 revision's receipt";

    fn digest(&self) -> Digest {
        match self.clone() {
            Self {
                session,
                proposal,
                bank,
                revision: Revision::IMPORTED,
                version,
                label: None,
                input,
            } => Acceptance { session, proposal, bank, version, input }.digest(),
            _ => Digest::of(Self::DOMAIN, self),
        }
    }
}

/// Proof that an input was accepted.
pub type Receipt = Attested<BookAcceptance>;

impl From<Attested<Acceptance>> for Receipt {
    fn from(Attested { format, roster, statement, signatures }: Attested<Acceptance>) -> Self {
        let Acceptance { session, proposal, bank, version, input } = statement;
        let (revision, label) = (Revision::IMPORTED, None);
        let statement = BookAcceptance { session, proposal, bank, revision, version, label, input };
        Self { format, roster, statement, signatures }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::Identity;

    #[test]
    fn a_receipt_from_before_revisions_verifies_and_cannot_be_given_one() {
        let members = Identity::for_tests(4, 0);
        let (roster, digest) = (&members[0].roster, Digest::default());
        let old = Acceptance {
            session: "n".into(),
            proposal: digest,
            bank: 0,
            version: 2,
            input: digest,
        };
        let signatures = members.iter().map(|it| (it.me, it.sign(old.digest()))).collect();
        let receipt = Receipt::from(Attested::new(roster, old, signatures));
        assert_eq!(receipt.verify(roster), Ok(()));
        for (revision, label) in [(Revision::SECOND, None), (Revision::IMPORTED, Some(digest))] {
            let statement = BookAcceptance { revision, label, ..receipt.statement.clone() };
            assert!(Receipt { statement, ..receipt.clone() }.verify(roster).is_err());
        }
    }
}
