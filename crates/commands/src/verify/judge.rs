//! Says what one file or folder proves, given the rosters that are trusted.

use super::file::{open, parse_json};
use crate::{
    chain::ChainLink,
    context::{listed, names},
    failure::Kind,
    result_folder::{CERTIFICATE, EVIDENCE, PRIVATE, REPORT, REPORT_ROWS},
};
use anyhow::Result;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::{Value, json};
use std::{fs, path::Path};
use tidewater_api::{BookProof, Evidence, PrivateProof, Report};
use tidewater_base::{Digest, Roster};
use tidewater_filer::ReaderProof;
use tidewater_program::{Status, compile};
use tidewater_protocol::{Attested, Certificate, Receipt, Statement, Verdict};
use tidewater_tables::{Cleaning, Occasion, Source, read_book_for, tabulate, tabulate_for};

/// Enough of a file to tell which kind it is.
#[derive(Deserialize)]
struct FileShape {
    posting: Option<IgnoredAny>,
    reader: Option<IgnoredAny>,
    certificate: Option<IgnoredAny>,
    statement: Option<StatementShape>,
}

#[derive(Deserialize)]
struct StatementShape {
    bank: Option<IgnoredAny>,
}

pub(super) struct FileJudge<'a> {
    /// The trusted rosters.
    pub rosters: &'a [Roster],
    /// The last verdict of each that has been handed over.
    pub ends: &'a [Digest],
    pub path: &'a Path,
    /// Whether a folder may hold files that cannot be checked.
    pub partial: bool,
}

/// What a file or a folder proves.
pub(super) struct Proven {
    pub text: String,
    pub facts: Value,
    /// The result's certificate, unless the file or folder is about a receipt.
    certificate: Option<Certificate>,
    files: FolderFiles,
}

impl Proven {
    fn of<S: Statement>(kind: &str, attested: &Attested<S>, text: &str, mut facts: Value) -> Self {
        let signers = attested.signatures.len();
        facts["kind"] = json!(kind);
        facts["roster"] = json!(attested.roster);
        facts["signers"] = json!(signers);
        facts["statement"] = json!(attested.statement);
        Self {
            text: format!("Valid, with {signers} signatures: {text}."),
            facts,
            certificate: None,
            files: FolderFiles::default(),
        }
    }
}

/// The files of a result's folder.
#[derive(Default)]
struct FolderFiles {
    checked: Vec<String>,
    /// The checked files that rest on the bank's own signature alone.
    vouched: Vec<String>,
    unchecked: Vec<String>,
}

impl FileJudge<'_> {
    /// Checks whatever the path holds.
    pub fn any(&self) -> Result<Proven> {
        if self.path.is_dir() {
            let has = |name| self.path.join(name).try_exists();
            if !has(EVIDENCE)? && has(CERTIFICATE)? {
                return self.discarded();
            }
            return self.result(&open(&self.path.join(EVIDENCE))?, Some(self.path));
        }
        let file = open(self.path)?;
        match parse_json(&file, "a receipt, a certificate or an evidence file")? {
            FileShape { posting: Some(_), .. } => {
                Err(Kind::Invalid.because("name the book with --book"))
            }
            FileShape { certificate: Some(_), .. } => self.result(&file, None),
            FileShape { statement: Some(StatementShape { bank: Some(_) }), .. } => {
                self.receipt(&file)
            }
            _ => self.certificate(&file),
        }
    }

    /// Checks one result of a chain.
    pub fn link(&self) -> Result<ChainLink> {
        let receipt = || format!("{} is a receipt, and no result", self.path.display());
        let Proven { certificate, files, .. } = self.any()?;
        let certificate = certificate.ok_or_else(|| Kind::Invalid.because(receipt()))?;
        let FolderFiles { checked, vouched, unchecked } = files;
        let lacks_tables =
            checked.is_empty() && certificate.statement.outcome != Verdict::abandoned();
        Ok(ChainLink { path: self.path.to_owned(), certificate, lacks_tables, unchecked, vouched })
    }

    fn receipt(&self, file: &Source) -> Result<Proven> {
        let receipt: Receipt = parse_json(file, "a receipt")?;
        Ok(Proven::of("receipt", &receipt, &self.accepted(&receipt)?, json!({})))
    }

    /// Checks that a book counted, or only that it `was_accepted`.
    pub fn book(&self, file: &Source, book: &[Source], was_accepted: bool) -> Result<Proven> {
        let proof: BookProof = parse_json(file, "what `receipt --proof` saves")?;
        let accepted = proof.receipt.as_ref().map(|it| self.accepted(it)).transpose()?;
        let counters = proof.certificate.as_ref().map(|it| self.signers(it)).transpose()?;
        let signers = proof.receipt.as_ref().map(|it| self.signers(it)).transpose()?.or(counters);
        let signers =
            signers.ok_or_else(|| self.unsound("it has no receipt and no certificate"))?;
        let banks = names(signers);
        let plan = compile(proof.proposal.job.clone(), banks.len())?;
        let is_for_book = |cleaning| {
            let (session, roster) = (Some(&*proof.proposal.name), signers.id());
            let occasion = Occasion { session, roster, cleaning, layout: None, was_filed: true };
            read_book_for(&plan, &banks, book.to_vec(), occasion)
                .map(|it| proof.is_for(&it.figures))
        };
        // A proof has no outcome, which would say how its night cleaned secret keys.
        let has_keys = plan.declarations().secret_axis().is_some();
        if !((has_keys && is_for_book(Cleaning::Released) == Ok(true))
            || is_for_book(Cleaning::Present)?)
        {
            return Err(self.unsound("the receipt is for other figures than this book has"));
        }
        if counters.is_none() && !was_accepted {
            return Err(self.unsound(
                "the book was accepted, but nothing shows that it counted, and a correction may have replaced \
                 it. Save the proof again after the result, or check only the receipt with --accepted-only",
            ));
        }
        let facts = json!({ "counted": counters.is_some() });
        if let Some((receipt, text)) = proof.receipt.as_ref().zip(accepted) {
            let more = if counters.is_some() {
                ", and the result names it"
            } else {
                ". Nothing here shows that it counted"
            };
            return Ok(Proven::of(
                "book",
                receipt,
                &format!("{text}, with this book's figures{more}"),
                facts,
            ));
        }
        let certificate = proof.certificate.as_ref().expect("it has one of the two");
        let bank = proof.counted_bank().and_then(|bank| banks.get(bank));
        let bank = bank.ok_or_else(|| self.unsound("it names no member"))?;
        let session = &certificate.statement.session;
        let text =
            format!("the result of {session} names the book of {bank}, with this book's figures");
        Ok(Proven::of("book", certificate, &text, facts))
    }

    fn accepted(&self, receipt: &Receipt) -> Result<String> {
        let roster = self.signers(receipt)?;
        let claim = &receipt.statement;
        let card =
            roster.cards().get(claim.bank).ok_or_else(|| self.unsound("it names no member"))?;
        let bank = &card.name;
        let title = match claim.revision.get() {
            0 => format!("version {}", claim.version),
            revision => format!("revision {revision}"),
        };
        let session = &claim.session;
        Ok(format!("{title} of the book of {bank} was accepted for {session}"))
    }

    /// Of a discarded result only the certificate is saved, and that vouches for no table.
    fn discarded(&self) -> Result<Proven> {
        let proven = self.certificate(&open(&self.path.join(CERTIFICATE))?)?;
        let certificate = proven.certificate.as_ref().expect("a verdict has its certificate");
        let mut files = FolderFiles::default();
        self.look_for_strays(certificate, self.path, &mut files)?;
        if !files.unchecked.is_empty() {
            let unchecked = listed(&files.unchecked);
            return Err(
                self.unsound(&format!("without {EVIDENCE}, nothing vouches for {unchecked}"))
            );
        }
        Ok(proven)
    }

    fn certificate(&self, file: &Source) -> Result<Proven> {
        let certificate: Certificate = parse_json(file, "a certificate")?;
        self.signers(&certificate)?;
        if certificate.statement.outcome == Verdict::abandoned() {
            return self.abandonment(&certificate);
        }
        let text = format!(
            "{} has the outcome with digest {}.\nNo table was checked: \
             for that, verify the folder that `tidewater result --out` writes while the result is kept",
            certificate.statement.session, certificate.statement.outcome
        );
        self.verdict("certificate", &certificate, text, json!({}))
    }

    fn abandonment(&self, certificate: &Certificate) -> Result<Proven> {
        let text = format!(
            "{} was abandoned after its cut-off, and has no result.\nMembers may have seen its \
             outputs all the same",
            certificate.statement.session
        );
        self.verdict("abandonment", certificate, text, json!({}))
    }

    fn result(&self, file: &Source, folder: Option<&Path>) -> Result<Proven> {
        let evidence: Evidence = parse_json(file, "an evidence file")?;
        let roster = evidence.verify().map_err(|cause| self.unsound(&cause))?;
        // A fingerprint covers its predecessor's, so a trusted roster vouches for the one before.
        if !self.rosters.iter().any(|trusted| trusted.predecessor() == Some(roster.id())) {
            self.trusted(roster.id())?;
        }
        if evidence.certificate.statement.outcome == Verdict::abandoned() {
            let mut files = FolderFiles::default();
            if let Some(folder) = folder {
                self.compare_certificate(&evidence, &roster, folder)?;
                self.look_for_strays(&evidence.certificate, folder, &mut files)?;
            }
            if !files.unchecked.is_empty() {
                return Err(self.unsound("its session was abandoned, and has no tables"));
            }
            return self.abandonment(&evidence.certificate);
        }
        let banks = names(&roster).into_iter().zip(&evidence.outcome.statuses);
        let counted: Vec<_> =
            banks.filter(|(_, status)| **status == Status::Counted).map(|(bank, _)| bank).collect();
        let name = &evidence.proposal.name;
        let mut text = format!("this is the result of {name}, which counts {}", listed(&counted));
        let mut files = FolderFiles::default();
        if let Some(folder) = folder {
            self.compare(&evidence, &roster, folder, &mut files, &mut text)?;
            self.look_for_strays(&evidence.certificate, folder, &mut files)?;
        }
        if !files.unchecked.is_empty() {
            let unchecked = listed(&files.unchecked);
            // The daily job saves the bank's report beside the result. It claims to be no table.
            let report = folder.and_then(|folder| read_if_there::<Report>(folder, REPORT).ok()?);
            let has_report = report.is_some_and(|report| report.summary.name == *name);
            let is_report = |file: &String| has_report && [REPORT, REPORT_ROWS].contains(&&**file);
            if !self.partial && !files.unchecked.iter().all(is_report) {
                return Err(self.unsound(&format!(
                    "nothing vouches for {unchecked}; fetch the result into an empty folder, \
                     or check the rest with --certified-only"
                )));
            }
            text += &format!(".\nNot checked: {unchecked}");
        }
        let FolderFiles { checked, vouched, unchecked } = &files;
        let more = json!({ "counted": counted, "checked": checked, "vouched": vouched, "unchecked": unchecked });
        Ok(Proven { files, ..self.verdict("result", &evidence.certificate, text, more)? })
    }

    fn compare_certificate(
        &self,
        evidence: &Evidence,
        roster: &Roster,
        folder: &Path,
    ) -> Result<()> {
        let certificate: Option<Certificate> = read_if_there(folder, CERTIFICATE)?;
        // A node that has fetched the certificate again may have another quorum's signatures.
        let is_same = |other: Certificate| {
            other.statement == evidence.certificate.statement && other.verify(roster).is_ok()
        };
        if !certificate.is_none_or(is_same) {
            return Err(self.unsound(&format!("{CERTIFICATE} is not of the result in {EVIDENCE}")));
        }
        Ok(())
    }

    /// Writes the certified outcome again, and compares that with the files in the folder.
    fn compare(
        &self,
        evidence: &Evidence,
        roster: &Roster,
        folder: &Path,
        files: &mut FolderFiles,
        text: &mut String,
    ) -> Result<()> {
        self.compare_certificate(evidence, roster, folder)?;
        let shape = read_if_there(folder, PRIVATE).unwrap_or_default();
        if let Some(FileShape { reader: Some(_), .. }) = shape {
            return self.compare_readers(evidence, roster, folder, files, text);
        }
        let proof: Option<PrivateProof> =
            if self.partial { None } else { read_if_there(folder, PRIVATE)? };
        if let Some(proof) = &proof {
            let signers =
                if proof.roster == roster.id() { roster } else { self.trusted(proof.roster)? };
            if !proof.holds(signers, &evidence.certificate.statement) {
                return Err(self.unsound(&format!("the signature in {PRIVATE} is wrong")));
            }
            files.checked.push(PRIVATE.into());
        }
        let banks = names(roster);
        let unpadded = proof.as_ref().and_then(|proof| proof.unpad(evidence));
        let bank = proof.as_ref().and_then(|proof| banks.iter().position(|it| *it == proof.bank));
        let own =
            unpadded.iter().flat_map(|own| tabulate_for(bank, &evidence.proposal.job, own, &banks));
        let own: Vec<_> = own.filter(|table| table.private).collect();
        for table in tabulate(&evidence.proposal.job, &evidence.outcome, &banks) {
            let name = format!("{}.csv", table.name);
            let saved = || fs::read(folder.join(&name)).unwrap_or_default();
            let (matches, what) = match &proof {
                _ if !table.private => (saved() == table.to_csv(), "the certified result".into()),
                Some(proof)
                    if own.iter().any(|own| own.name == table.name && own.to_csv() == saved()) =>
                {
                    // No peer has checked that the pads which it dealt are those of its commitment.
                    let what = format!(
                        "{}'s own statement: the certified rows, less the pads that its node \
                         committed to. No other member vouches for those pads",
                        proof.bank
                    );
                    (true, what)
                }
                Some(proof) => {
                    files.vouched.push(name.clone());
                    let signed = proof.tables.get(&table.name);
                    let (what, saved) =
                        (format!("what the node of {} signed", proof.bank), saved());
                    match signed == Some(&PrivateProof::digest_of(&saved)) {
                        true if !table.shares_public_columns(&saved) => {
                            (false, "the certified result in a public column".into())
                        }
                        is_signed => (is_signed, what),
                    }
                }
                // One that is there is named among the strays.
                None if !self.partial
                    && table.has_public_column()
                    && !folder.join(&name).try_exists()? =>
                {
                    (false, "the certified result".into())
                }
                None => continue,
            };
            if !matches {
                return Err(self.unsound(&format!("{name} differs from {what}, or is missing")));
            }
            let doubt =
                if files.vouched.contains(&name) { ", and no more can be shown" } else { "" };
            *text += &format!(".\n{name} matches {what}{doubt}");
            files.checked.push(name);
        }
        Ok(())
    }

    /// The same for a reader's folder, whose own outputs are worked out again from its signed part.
    fn compare_readers(
        &self,
        evidence: &Evidence,
        roster: &Roster,
        folder: &Path,
        files: &mut FolderFiles,
        text: &mut String,
    ) -> Result<()> {
        let proof: ReaderProof = parse_json(&open(&folder.join(PRIVATE))?, "as it was written")?;
        let readout = proof.read(evidence, roster).map_err(|cause| self.unsound(&cause))?;
        files.checked.push(PRIVATE.into());
        let what = format!("what the members computed for the reader {:?}", readout.reader);
        for table in tabulate(&evidence.proposal.job, &readout.outcome, &names(roster)) {
            let name = format!("{}.csv", table.name);
            if fs::read(folder.join(&name)).unwrap_or_default() != table.to_csv() {
                return Err(self.unsound(&format!("{name} differs from {what}, or is missing")));
            }
            *text += &format!(".\n{name} matches {what}");
            files.checked.push(name);
        }
        if readout.is_forgotten {
            *text += ".\nA quorum gave up this reader's own outputs";
        }
        Ok(())
    }

    /// A reader takes every file in a valid folder to be valid. The session's receipts may be there.
    fn look_for_strays(
        &self,
        certificate: &Certificate,
        folder: &Path,
        files: &mut FolderFiles,
    ) -> Result<()> {
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with('.') || files.checked.contains(&name) {
                continue;
            }
            let is_receipt = || {
                let receipt = read_if_there::<Receipt>(folder, &name).ok().flatten();
                receipt.is_some_and(|receipt| {
                    receipt.statement.proposal == certificate.statement.proposal
                        && self.signers(&receipt).is_ok()
                })
            };
            // `receipt --out` saves the certificate for a receipt that is lost.
            let stands_for_one = || {
                let copy = read_if_there::<Certificate>(folder, &name).ok().flatten();
                copy.is_some_and(|it| {
                    it.statement == certificate.statement && self.signers(&it).is_ok()
                })
            };
            let is_known = name == CERTIFICATE || name == EVIDENCE;
            if is_known || (name.ends_with(".json") && (is_receipt() || stands_for_one())) {
                files.checked.push(name);
            } else {
                files.unchecked.push(name);
            }
        }
        files.checked.sort();
        files.unchecked.sort();
        Ok(())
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

    fn verdict(
        &self,
        kind: &str,
        certificate: &Certificate,
        mut text: String,
        mut facts: Value,
    ) -> Result<Proven> {
        let late = self.ends.contains(&certificate.statement.previous);
        if late {
            text += ".\nIt is late: it came after the last result that an upgrade took over, so other banks may not have it";
        }
        facts["late"] = json!(late);
        Ok(Proven {
            certificate: Some(certificate.clone()),
            ..Proven::of(kind, certificate, &text, facts)
        })
    }

    fn unsound(&self, cause: &str) -> anyhow::Error {
        Kind::Unsound.because(format!("{} does not verify: {cause}", self.path.display()))
    }
}

fn read_if_there<T: DeserializeOwned>(folder: &Path, name: &str) -> Result<Option<T>> {
    let path = folder.join(name);
    path.try_exists()?.then(|| parse_json(&open(&path)?, "as it was written")).transpose()
}
