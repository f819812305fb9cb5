//! A bank's proofs of what only it knows: its book and its private tables.

use super::{ReceiptForm, exact::ProposalForm};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Identity, Roster, Signature};
use tidewater_program::Outcome;
use tidewater_protocol::{
    BookPosting, Certificate, Label, Limits, Proposal, Receipt, Statement, Verdict,
    archive::Opening,
};
use utoipa::ToSchema;

/// An input as it was posted.
#[derive(ToSchema)]
#[schema(as = Posting)]
#[expect(dead_code, reason = "it only describes another type")]
struct PostingForm {
    /// The sender's number for the book, or 0 before version 0.4.0.
    revision: u64,
    /// Its version.
    version: u32,
    /// The digest of its dealing's header.
    header: String,
    /// The commitments to its `book` and its `pads`.
    label: BTreeMap<String, String>,
}

/// The bank's figures for a session that an upgrade interrupted, as the earlier release had saved them.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct SavedBook {
    /// The version of this format.
    pub format: u32,
    /// In the order of those terms, and of the members of that time.
    pub figures: Vec<i128>,
    /// The session's terms.
    #[serde(with = "ProposalForm")]
    #[schema(value_type = ProposalForm)]
    pub proposal: Proposal,
}

/// With the book's file, this shows that a receipt or a result is for that book. It is as secret as the book.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct BookProof {
    /// The version of this format.
    pub format: u32,
    /// The book's receipt. It is null if a lost disk took that, and the certificate is then the proof.
    #[schema(value_type = Option<ReceiptForm>)]
    pub receipt: Option<Receipt>,
    /// The session's certificate, once it has a result. It shows that this very book counted.
    #[serde(default)]
    #[schema(value_type = Option<super::CertificateForm>)]
    pub certificate: Option<Certificate>,
    /// The input that both name.
    #[schema(value_type = PostingForm)]
    pub posting: BookPosting,
    /// The salt of its commitment to the figures.
    #[schema(value_type = String)]
    pub salt: Digest,
    /// The session's terms, by which the book is read.
    #[serde(with = "ProposalForm")]
    #[schema(value_type = ProposalForm)]
    pub proposal: Proposal,
}

impl BookProof {
    /// Whether it has a receipt or a certificate, and each is for these figures. Their signatures are the
    /// caller's to check.
    pub fn is_for(&self, figures: &[i128]) -> bool {
        let (proposal, input) = (self.proposal.digest(), self.posting.digest());
        let claim = self.receipt.as_ref().map(|receipt| &receipt.statement);
        let verdict = self.certificate.as_ref().map(|certificate| &certificate.statement);
        (claim.is_some() || verdict.is_some())
            && claim.is_none_or(|it| (it.proposal, it.input) == (proposal, input))
            && verdict.is_none_or(|it| it.proposal == proposal && self.counted_bank().is_some())
            && self.posting.label.book == Label::of_book(self.salt, figures)
    }

    /// The party whose input the certificate counts this as.
    pub fn counted_bank(&self) -> Option<usize> {
        let verdict = &self.certificate.as_ref()?.statement;
        let bank = verdict.inputs.iter().position(|it| *it == Some(self.posting.digest()));
        bank.filter(|_| verdict.outcome != Verdict::abandoned())
    }
}

/// The pads that a bank committed to with its input.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Pads {
    /// The input.
    #[schema(value_type = PostingForm)]
    pub posting: BookPosting,
    /// Their seed.
    #[schema(value_type = String)]
    pub seed: Digest,
}

/// A node's signature on the private tables that it delivered. A quorum certifies them only under
/// the bank's pad. It is as secret as the tables, which could be guessed from their digests.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct PrivateProof {
    /// The version of this format.
    pub format: u32,
    /// The bank.
    pub bank: String,
    /// The fingerprint of the roster that has the signing key.
    #[schema(value_type = String)]
    pub roster: Digest,
    /// The digest of each private table's CSV file, by the table's name.
    #[schema(value_type = BTreeMap<String, String>)]
    pub tables: BTreeMap<String, Digest>,
    /// The bank's signature on these and on the result's verdict.
    #[schema(value_type = String)]
    pub signature: Signature,
    /// What takes the pads off the certified outcome. A node that lost its disk has none.
    pub pads: Option<Pads>,
}

impl PrivateProof {
    /// Signs it with the bank's key.
    pub fn sign(
        by: &Identity,
        verdict: &Verdict,
        tables: BTreeMap<String, Digest>,
        opening: Option<Opening>,
    ) -> Self {
        let pads = opening.map(|own| Pads { posting: own.posting, seed: own.pad_seed });
        let roster = by.roster.id();
        let bank = by.roster.cards()[by.me].name.clone();
        let signature = by.sign(signed(verdict, &tables));
        Self { format: super::FORMAT, bank, roster, tables, signature, pads }
    }

    /// The digest of a table's CSV file.
    pub fn digest_of(csv: &[u8]) -> Digest {
        Digest::of_bytes("tidewater 1 private table", csv)
    }

    /// The outcome with this bank's rows in clear, if the certificate names these pads. Only a
    /// release that compiles the program as the session's did gets the true rows.
    pub fn unpad(&self, evidence: &super::Evidence) -> Option<Outcome> {
        let Pads { posting, seed } = self.pads.as_ref()?;
        let members = &evidence.roster.members;
        let bank = members.iter().position(|card| card.name == self.bank)?;
        let is_named =
            evidence.certificate.statement.inputs.get(bank) == Some(&Some(posting.digest()));
        (is_named && posting.label.pads == Label::of_pads(*seed)).then_some(())?;
        let plan = Limits::default().compile(&evidence.proposal, members.len()).ok()?;
        let mut outcome = evidence.outcome.clone();
        plan.unpad(&mut outcome, bank, seed.0);
        Some(outcome)
    }

    /// Whether the bank, as `roster` knows it, signed these tables for this verdict.
    pub fn holds(&self, roster: &Roster, verdict: &Verdict) -> bool {
        let bank = roster.cards().iter().position(|card| card.name == self.bank);
        bank.is_some_and(|bank| roster.verify(bank, signed(verdict, &self.tables), &self.signature))
    }
}

fn signed(verdict: &Verdict, tables: &BTreeMap<String, Digest>) -> Digest {
    Digest::of("tidewater 1 private tables", &(verdict.digest(), tables))
}
