//! Checking receipts, certificates and results with nothing but a roster.

use crate::{
    context::{Context, names, parse_json},
    failure::Kind,
    roster::{read_history, read_or_own},
};
use anyhow::{Context as _, Result};
use clap::Args;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;
use std::path::{Path, PathBuf};
use tidewater_base::{Digest, Roster};
use tidewater_node::api::Evidence;
use tidewater_protocol::{Attested, Certificate, Receipt, Statement};
use tidewater_tables::{Source, tabulate};

/// The certificate's file in a result's folder.
pub const CERTIFICATE: &str = "certificate.json";
/// The file that holds the certificate with the proposal and outcome that it signs.
pub const EVIDENCE: &str = "evidence.json";

/// The arguments of `verify`.
#[derive(Args)]
pub struct Verify {
    /// A receipt, a certificate, an evidence file, or a folder that `result --out` wrote
    path: PathBuf,
    /// The roster to trust [default: the roster in service]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// A file from `roster history`, to trust the rosters before and after that one too
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

/// Enough of a file to tell which kind it is.
#[derive(Deserialize)]
struct Shape {
    certificate: Option<IgnoredAny>,
    statement: Option<StatementShape>,
}

#[derive(Deserialize)]
struct StatementShape {
    bank: Option<IgnoredAny>,
}

impl Verify {
    /// Says what the file proves, or why it proves nothing.
    pub fn run(self, context: &Context) -> Result<()> {
        let trusted = read_or_own(context, self.roster.as_deref())
            .context("name the roster to trust with --roster")?;
        let mut rosters = vec![];
        if let Some(path) = &self.history {
            let terms = read_history(path, trusted.id())?;
            rosters.extend(terms.iter().flat_map(|term| term.roster.roster()));
        }
        rosters.push(trusted);
        let judge = Judge { context, rosters, path: &self.path };
        if self.path.is_dir() {
            return judge.result(&Source::open(&self.path.join(EVIDENCE))?, Some(&self.path));
        }
        let file = Source::open(&self.path)?;
        match parse_json(&file, "a receipt, a certificate or an evidence file")? {
            Shape { certificate: Some(_), .. } => judge.result(&file, None),
            Shape { statement: Some(StatementShape { bank: Some(_) }), .. } => judge.receipt(&file),
            _ => judge.certificate(&file),
        }
    }
}

struct Judge<'a> {
    context: &'a Context,
    /// The trusted rosters.
    rosters: Vec<Roster>,
    path: &'a Path,
}

impl Judge<'_> {
    fn receipt(&self, file: &Source) -> Result<()> {
        let receipt: Receipt = parse_json(file, "a receipt")?;
        let (roster, claim) = (self.signers(&receipt)?, &receipt.statement);
        let card =
            roster.cards().get(claim.bank).ok_or_else(|| self.unsound("it names no member"))?;
        let (bank, version, session) = (&card.name, claim.version, &claim.session);
        let text = format!("version {version} of the book of {bank} was accepted for {session}");
        self.print("receipt", &receipt, &text)
    }

    fn certificate(&self, file: &Source) -> Result<()> {
        let certificate: Certificate = parse_json(file, "a certificate")?;
        self.signers(&certificate)?;
        let text = format!(
            "{} has the outcome with digest {}.\nNo table was checked: \
             for that, verify the folder that `tidewater result --out` writes",
            certificate.statement.session, certificate.statement.outcome
        );
        self.print("certificate", &certificate, &text)
    }

    fn result(&self, file: &Source, folder: Option<&Path>) -> Result<()> {
        let evidence: Evidence = parse_json(file, "an evidence file")?;
        let roster = evidence.verify().map_err(|cause| self.unsound(&cause))?;
        // A fingerprint covers its predecessor's, so a trusted roster vouches for the one before.
        if !self.rosters.iter().any(|trusted| trusted.predecessor() == Some(roster.id())) {
            self.trusted(roster.id())?;
        }
        let mut text = format!("this is the result of {}", evidence.proposal.name);
        if let Some(folder) = folder {
            text += &self.compare_tables(&evidence, &roster, folder)?;
        }
        self.print("result", &evidence.certificate, &text)
    }

    /// Writes the certified outcome again, and compares that with the files in the folder.
    fn compare_tables(
        &self,
        evidence: &Evidence,
        roster: &Roster,
        folder: &Path,
    ) -> Result<String> {
        let certificate = folder.join(CERTIFICATE);
        if certificate.exists()
            && evidence.certificate != parse_json(&Source::open(&certificate)?, "a certificate")?
        {
            return Err(self.unsound(&format!("{CERTIFICATE} is not the one in {EVIDENCE}")));
        }
        let mut text = String::new();
        for table in tabulate(&evidence.proposal.job, &evidence.outcome, &names(roster)) {
            let name = format!("{}.csv", table.name);
            if table.private {
                text += &format!(".\n{name} was not checked: it is certified only under its pad");
            } else if Source::open(&folder.join(&name))?.bytes == table.to_csv() {
                text += &format!(".\n{name} matches");
            } else {
                return Err(self.unsound(&format!("{name} differs from the certified result")));
            }
        }
        Ok(text)
    }

    fn signers<S: Statement>(&self, attested: &Attested<S>) -> Result<&Roster> {
        let roster = self.trusted(attested.roster)?;
        attested.verify(roster).map_err(|cause| self.unsound(&cause.to_string()))?;
        Ok(roster)
    }

    fn trusted(&self, id: Digest) -> Result<&Roster> {
        self.rosters.iter().find(|roster| roster.id() == id).ok_or_else(|| {
            self.unsound(&format!(
                "it was signed under another roster, {id}; name that one with --roster, \
                 or give --history"
            ))
        })
    }

    fn print<S: Statement>(&self, kind: &str, attested: &Attested<S>, text: &str) -> Result<()> {
        let Attested { roster, statement, signatures, .. } = attested;
        let signers = signatures.len();
        self.context.print(
            &json!({ "kind": kind, "roster": roster, "signers": signers, "statement": statement }),
            format!("Valid, with {signers} signatures: {text}."),
        )
    }

    fn unsound(&self, cause: &str) -> anyhow::Error {
        Kind::Unsound.because(format!("{} does not verify: {cause}", self.path.display()))
    }
}
