//! A reader: how it fetches a result from any one member, and reads its own outputs.

use super::{Carrier, FilingError, Heard, Outsider, Role, Wishes, setbacks::not_yet};
use base64::prelude::*;
use serde::{Deserialize, Serialize};
use std::{ops::Deref, path::Path};
use tidewater_api::{Code, Evidence, FORMAT, check_format, filing::Signed, names::check_name};
use tidewater_base::{
    Digest, MAX_PARTIES, PartySet, PublicKey, Roster, Secrets, codec, fresh_entropy,
};
use tidewater_client::{ClientError, parse};
use tidewater_folder::Error;
use tidewater_program::{self as program, Outcome, PartLayout, ReaderKey, declarations};
use tidewater_protocol::{
    Annexed, Attested, NamedPart, Proposal, Statement, Verdict,
    records::{Copied, MAX_COPY},
};
use tidewater_sharing::pad::Part;

/// An outsider that fetches results.
pub struct Reader(Outsider);

impl Deref for Reader {
    type Target = Outsider;

    fn deref(&self) -> &Outsider {
        &self.0
    }
}

/// A result that a reader has fetched and checked.
pub struct Fetched {
    /// What a quorum certified.
    pub evidence: Evidence,
    /// What leads from that to the reader's tables.
    pub proof: ReaderProof,
    /// Where it leads.
    pub readout: Readout,
}

/// With a result's evidence, this lets anyone work out one reader's tables, and no other night's. It is
/// as secret as they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReaderProof {
    format: u32,
    /// The signing half of its key.
    reader: PublicKey,
    /// There is none unless it has outputs of its own.
    annex: Option<Attested<Annexed>>,
    /// In base64. It is empty unless the annex names one.
    part: String,
    stream_keys: Vec<Digest>,
}

/// A result as one reader sees it.
pub struct Readout {
    /// What the terms call the reader.
    pub reader: String,
    /// The public outputs, and any of its own.
    pub outcome: Outcome,
    /// The names of its own.
    pub own: Vec<String>,
    /// Whether the terms give it some, and a quorum gave those up.
    pub is_forgotten: bool,
    /// The members that dealt it a false pad. Only the reader, who knows that its keys are true, can be sure.
    pub cheats: PartySet,
}

impl Reader {
    /// Makes a new reader's folder, with a fresh key.
    pub fn create(path: &Path, roster: Digest) -> Result<Self, Error> {
        let (pins, secrets) =
            (serde_json::json!({ "roster": roster }), Secrets::from_seed(fresh_entropy()));
        Outsider::create(path, Role::Reader, &pins, &secrets).map(Self)
    }

    /// Opens a reader's folder.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Outsider::open(path, Role::Reader).map(Self)
    }

    /// What the banks list.
    pub fn key(&self) -> ReaderKey {
        ReaderKey::of(self.secrets())
    }

    /// The result of this name, from the first listener that proves it.
    pub fn fetch(
        &self,
        via: &[Carrier],
        name: &str,
        (waits, wishes): (bool, Wishes),
    ) -> Result<Fetched, FilingError> {
        check_name(name).map_err(|cause| FilingError::Invalid(cause.to_string()))?;
        let night = name.to_owned();
        let ask = move |it: &Carrier, own: &Secrets| Held::ask(it, own, &night);
        self.seek_signed(
            via,
            (waits, wishes),
            ask,
            Held::signers,
            |Heard { answer, via, at, .. }| match answer {
                Held::Result(signed) => self.take(name, *signed, (via, at), wishes),
                Held::Copies(count, refusal) => {
                    self.take_copy(name, count, (via, at), wishes)?.ok_or_else(|| not_yet(refusal))
                }
            },
        )
    }

    /// Tries so many of a listener's copies in turn, as liars may have made some.
    fn take_copy(
        &self,
        name: &str,
        count: usize,
        source: (&[Carrier], usize),
        wishes: Wishes,
    ) -> Result<Option<Fetched>, FilingError> {
        let (secrets, rosters, night) = (self.secrets().clone(), self.lineage()?, name.to_owned());
        let open = move |sealed: &[u8]| Fetched::of_copy(sealed, &secrets, &rosters, &night);
        for nth in 0..count.min(MAX_PARTIES) {
            let own = open.clone();
            let is_its = move |sealed: &[u8]| own(sealed).is_some();
            let path = format!("/v1/copies/{name}/{nth}");
            if let Some(sealed) = self.download_up_to(MAX_COPY, source, &path, is_its, wishes)? {
                return Ok(open(&sealed));
            }
        }
        Ok(None)
    }

    /// Fetches what a listener's signatures name.
    fn take(
        &self,
        name: &str,
        Signed { certificate, annex }: Signed,
        (via, at): (&[Carrier], usize),
        wishes: Wishes,
    ) -> Result<Fetched, FilingError> {
        let unsound = |cause: &str| {
            FilingError::Untrusted(format!(
                "what {} gives as {name} is unsound: {cause}",
                via[at].url()
            ))
        };
        let roster = self.trusted(certificate.roster)?;
        let roster = roster.ok_or_else(|| unsound("it is of another roster"))?;
        certificate.verify(&roster).map_err(|cause| unsound(&cause.to_string()))?;
        let verdict = &certificate.statement;
        if verdict.session != name {
            return Err(unsound("it is of another night"));
        }
        let path = |document| format!("/v1/results/{name}/{document}");
        let get = |document, domain, digest| {
            let is_its = move |bytes: &[u8]| Digest::of_bytes(domain, bytes) == digest;
            self.download((via, at), &path(document), is_its, wishes)
        };
        let proposal = get("terms", Proposal::DOMAIN, verdict.proposal)?;
        let proposal = proposal.and_then(|it| codec::decode(&it));
        let proposal = proposal.ok_or_else(|| unsound("its terms are garbled"))?;
        let outcome = get("outcome", Verdict::OUTCOME_DOMAIN, verdict.outcome)?;
        let outcome = outcome.and_then(|it| codec::decode(&it));
        let outcome = outcome.ok_or_else(|| unsound("its outcome is garbled"))?;

        let (key, mut part) = (self.key(), Vec::new());
        let named = annex.as_ref().map(|it| named_part(it, &roster, verdict, key)).transpose();
        if let Some(named) = named.map_err(|cause| unsound(&cause))?.flatten() {
            let is_its = move |bytes: &[u8]| NamedPart::of(named.reader, bytes) == named;
            let (len, path) = (named.len as usize, path("part"));
            part = self.download_up_to(len, (via, at), &path, is_its, wishes)?.unwrap_or_default();
        }
        let evidence =
            Evidence { format: FORMAT, roster: (&roster).into(), certificate, proposal, outcome };
        Fetched::new(self.secrets(), &roster, evidence, annex, &part).map_err(|it| unsound(&it))
    }
}

/// What a listener has of a night.
enum Held {
    Result(Box<Signed>),
    /// So many banks' copies, and why it has no more.
    Copies(usize, ClientError),
}

impl Held {
    fn ask(listener: &Carrier, own: &Secrets, name: &str) -> Result<Self, ClientError> {
        let refusal = match listener.get(own, &format!("/v1/results/{name}")) {
            Err(it)
                if matches!(
                    it.code(),
                    Some(Code::NotFound | Code::Forbidden | Code::Unavailable)
                ) =>
            {
                it
            }
            answer => return parse(&answer?).map(Self::Result),
        };
        match listener.get(own, &format!("/v1/copies/{name}")).and_then(|it| parse(&it)) {
            Ok(count @ 1..) => Ok(Self::Copies(count, refusal)),
            Err(cause)
                if cause.code() == Some(Code::Unavailable) && refusal.code() != cause.code() =>
            {
                Err(cause)
            }
            _ => Err(refusal),
        }
    }

    /// Copies are of no roster in service.
    fn signers(&self) -> Option<Digest> {
        Some(match self {
            Self::Result(signed) => signed.certificate.roster,
            Self::Copies(..) => Digest::default(),
        })
    }
}

impl Fetched {
    fn new(
        own: &Secrets,
        roster: &Roster,
        evidence: Evidence,
        annex: Option<Attested<Annexed>>,
        part: &[u8],
    ) -> Result<Self, String> {
        let stream_keys = Part::decode(part).iter().flat_map(|it| it.stream_keys(own)).collect();
        let (reader, part) = (own.public_key(), BASE64_STANDARD.encode(part));
        let proof = ReaderProof { format: FORMAT, reader, annex, part, stream_keys };
        let readout = proof.read(&evidence, roster)?;
        Ok(Self { evidence, proof, readout })
    }

    /// What a copy gives this reader, if that is all of a night which one of these rosters certified.
    fn of_copy(sealed: &[u8], own: &Secrets, rosters: &[Roster], name: &str) -> Option<Self> {
        let copy =
            Copied::open(sealed, [own]).filter(|it| it.certificate.statement.session == name)?;
        let roster =
            rosters.iter().find(|it| it.id() == copy.certificate.roster && copy.is_sound(it))?;
        let (Copied { certificate, documents, annex }, key) = (copy, own.exchange_key());
        let part = annex.as_ref().and_then(|(annex, parts)| {
            Some(parts[annex.statement.parts.iter().position(|it| it.reader == key)?].clone())
        });
        let (proposal, outcome) = documents?;
        let (proposal, outcome) = (codec::decode(&proposal)?, codec::decode(&outcome)?);
        let evidence =
            Evidence { format: FORMAT, roster: roster.into(), certificate, proposal, outcome };
        Self::new(own, roster, evidence, annex.map(|it| it.0), &part.unwrap_or_default()).ok()
    }
}

impl ReaderProof {
    /// What its reader gets of a result that this `roster` is known to have certified. It compiles nothing.
    pub fn read(&self, evidence: &Evidence, roster: &Roster) -> Result<Readout, String> {
        check_format(self.format)?;
        let (job, verdict) = (&evidence.proposal.job, &evidence.certificate.statement);
        let listed = program::Reader::all_of(job).find(|it| it.key.signing == self.reader);
        let program::Reader { name, key } = listed.ok_or("its terms do not name this reader")?;
        let mut outcome = evidence.outcome.clone();
        outcome.outputs.retain(|output| !output.private);
        // The certified program says so, since a listener could leave the annex out.
        let declared = declarations(&job.source).map_err(|fault| fault.cause)?;
        let is_owed = declared.has_outputs_for(&name) && verdict.outcome != Verdict::abandoned();
        let (own, cheats) = Default::default();
        let mut readout = Readout { reader: name, outcome, own, is_forgotten: false, cheats };
        if !is_owed {
            return Ok(readout);
        }
        let annex = self.annex.as_ref().ok_or("the reader's part is missing")?;
        let Some(named) = named_part(annex, roster, verdict, key)? else {
            return Ok(Readout { is_forgotten: true, ..readout });
        };
        let bytes = BASE64_STANDARD.decode(&self.part).unwrap_or_default();
        if NamedPart::of(key.exchange, &bytes) != named {
            return Err("the reader's part is not the one that members signed".into());
        }
        let unreadable = "the reader's part is in a form that this release cannot read";
        let part = Part::decode(&bytes).ok_or(unreadable)?;
        let plain = part.read(&self.stream_keys).ok_or("the streams' keys do not fit the part")?;
        let layout = codec::decode::<PartLayout>(&part.layout);
        let own = layout.and_then(|layout| layout.read(&plain.columns)).ok_or(unreadable)?;
        readout.own = own.iter().map(|output| output.name.clone()).collect();
        readout.outcome.add_outputs(own);
        Ok(Readout { cheats: plain.cheats, ..readout })
    }
}

/// The part that t+1 members, and so an honest one, have signed for a reader of this verdict.
fn named_part(
    annex: &Attested<Annexed>,
    roster: &Roster,
    verdict: &Verdict,
    key: ReaderKey,
) -> Result<Option<NamedPart>, String> {
    annex.verify_witnessed(roster).map_err(|cause| format!("its annex does not hold: {cause}"))?;
    if annex.statement.verdict != verdict.digest() {
        return Err("its annex is of another result".into());
    }
    Ok(annex.statement.part_for(key.exchange))
}
