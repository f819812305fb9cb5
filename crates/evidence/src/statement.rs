//! Statements that a quorum signs, which anyone with the roster can check offline.

use crate::{Outcome, Proposal};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Party, Roster, Signature};

/// The version of the signed formats.
const FORMAT: u32 = 1;

/// Something that parties sign.
pub trait Statement: Serialize {
    /// The hash domain of this kind of statement.
    const DOMAIN: &'static str;

    /// What is signed.
    fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }
}

/// A statement with the signatures of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attested<S> {
    /// The version of this format.
    pub format: u32,
    /// The fingerprint of the signers' roster.
    pub roster: Digest,
    /// What they signed.
    pub statement: S,
    /// Who signed it.
    pub signatures: Vec<(Party, Signature)>,
}

/// Why an attestation does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The attestation is in a format that this release does not know.
    #[error("it has format {0}, which needs a newer release")]
    Format(u32),
    /// The attestation belongs to another roster.
    #[error("it was signed under roster {0}; verify it with that roster")]
    Roster(Digest),
    /// A signature is wrong or repeated.
    #[error("the signature of member {0} is wrong or repeated")]
    Signature(Party),
    /// Too few signed.
    #[error("it has {0} signatures, and needs {1}")]
    TooFew(usize, usize),
}

impl<S: Statement> Attested<S> {
    /// Gathers signatures that are already verified.
    pub fn new(roster: &Roster, statement: S, signatures: BTreeMap<Party, Signature>) -> Self {
        Self {
            format: FORMAT,
            roster: roster.id(),
            statement,
            signatures: signatures.into_iter().collect(),
        }
    }

    /// Checks that a quorum of `roster` signed the statement.
    pub fn verify(&self, roster: &Roster) -> Result<(), Invalid> {
        self.verify_by(roster, roster.committee().quorum())
    }

    /// Checks that t+1 signed it, and so an honest member. That proves what the ledger has fixed.
    pub fn verify_witnessed(&self, roster: &Roster) -> Result<(), Invalid> {
        self.verify_by(roster, roster.committee().t() + 1)
    }

    fn verify_by(&self, roster: &Roster, least: usize) -> Result<(), Invalid> {
        if self.format != FORMAT {
            return Err(Invalid::Format(self.format));
        }
        if self.roster != roster.id() {
            return Err(Invalid::Roster(self.roster));
        }
        let digest = self.statement.digest();
        let mut signers = tidewater_base::PartySet::default();
        for (party, signature) in &self.signatures {
            if signers.contains(*party) || !roster.verify(*party, digest, signature) {
                return Err(Invalid::Signature(*party));
            }
            signers.insert(*party);
        }
        if signers.len() < least { Err(Invalid::TooFew(signers.len(), least)) } else { Ok(()) }
    }
}

/// An input is complete in the log before the seal, as releases without revisions signed that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal.
    pub proposal: Digest,
    /// The bank.
    pub bank: Party,
    /// The version of the bank's submission. The highest accepted one counts.
    pub version: u32,
    /// The digest of the dealing, which commits to the figures and hides them.
    pub input: Digest,
}

/// A session has this result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The session's name.
    pub session: String,
    /// The digest of its proposal: the program, its parameters and the cut-off.
    pub proposal: Digest,
    /// The session's place in the delivery order under this roster, from 0.
    pub sequence: u64,
    /// The digest of the verdict before it, or the roster's fingerprint for the first.
    pub previous: Digest,
    /// For each bank, the input that was used, as its receipt names it.
    pub inputs: Vec<Option<Digest>>,
    /// The digest of the outcome.
    pub outcome: Digest,
}

impl Verdict {
    /// The hash domain of an outcome's encoding.
    pub const OUTCOME_DOMAIN: &'static str = "tidewater 1 outcome";

    /// The digest of an outcome, as verdicts name it.
    pub fn digest_of(outcome: &Outcome) -> Digest {
        Digest::of(Self::OUTCOME_DOMAIN, outcome)
    }

    /// The digest of [`Outcome::ABANDONED`].
    pub fn abandoned() -> Digest {
        Self::digest_of(&Outcome::ABANDONED)
    }

    /// Whether this is the verdict on exactly this proposal and outcome.
    pub fn covers(&self, proposal: &Proposal, outcome: &Outcome) -> bool {
        self.proposal == proposal.digest() && self.outcome == Self::digest_of(outcome)
    }
}

/// A roster hands the consortium over to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The fingerprint of the new roster.
    pub successor: Digest,
    /// The digest of the old roster's last verdict, or its fingerprint if it has none.
    pub last: Digest,
}

impl Statement for Acceptance {
    const DOMAIN: &'static str = "tidewater 1 receipt";
}

impl Statement for Verdict {
    const DOMAIN: &'static str = "tidewater 1 certificate";
}

impl Statement for Transfer {
    const DOMAIN: &'static str = "tidewater 1 succession";
}

/// Proof of a session's result.
pub type Certificate = Attested<Verdict>;
/// Proof of a change of roster.
pub type Succession = Attested<Transfer>;
