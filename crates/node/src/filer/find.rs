//! Finding a night, and checking it before the book is read. A false catalogue would otherwise be a
//! question: a filer that holds a cell which it lacks would not upload.

use super::{Carrier, Filer, FilingError, Night, Pins};
use crate::{
    Error, RosterFile,
    api::{Code, Term, verify_lineage},
    filing::Offered,
    names::is_plain_name,
};
use serde::{Deserialize, Serialize};
use std::{fs, sync::Arc};
use tidewater_base::{Digest, Roster, codec};
use tidewater_protocol::{Cutoff, Limits, Proposal, filers::Form};
use tidewater_tables::{Readers, save};

/// Without a name, a filer takes only a night whose cut-off is this near.
const HORIZON_S: u64 = 24 * 60 * 60;
const EVIDENCE: &str = "opened.json";
const PROPOSAL: &str = "proposal.bin";

/// What a filer keeps of a night beside its proposal, so that it can check a receipt offline.
#[derive(Serialize, Deserialize)]
struct Kept {
    roster: RosterFile,
    offered: Offered,
}

impl Filer {
    /// The night of this name, or else the one whose cut-off comes within a day, from the first
    /// carrier that proves one. A named night that is over is taken from the filer's own folder.
    pub fn find(&self, via: &[Carrier], session: Option<&str>) -> Result<Night, FilingError> {
        let mut failure = FilingError::NoNight("name a member's listener with --via".into());
        for carrier in via {
            match self.find_at(carrier, session) {
                Ok(night) => return Ok(night),
                // That a member lied matters more than that another is down.
                Err(_) if matches!(failure, FilingError::Untrusted(_)) => {}
                Err(cause) => failure = cause,
            }
        }
        session.and_then(|name| self.kept_night(name).ok()).ok_or(failure)
    }

    /// A night that it has found before.
    pub fn kept_night(&self, session: &str) -> Result<Night, FilingError> {
        let folder = self.night_path(session);
        let missing = || Error::file(&folder, "this filer has filed for no such night");
        let kept = fs::read(folder.join(EVIDENCE)).ok();
        let kept = kept.and_then(|text| serde_json::from_slice(&text).ok());
        let Kept { roster, offered } = kept.ok_or_else(missing)?;
        let proposal = fs::read(folder.join(PROPOSAL)).ok().and_then(|bytes| codec::decode(&bytes));
        let roster = roster.roster().map_err(FilingError::Untrusted)?;
        verify(&self.pins()?, roster.into(), offered, &proposal.ok_or_else(missing)?)
    }

    fn find_at(&self, carrier: &Carrier, session: Option<&str>) -> Result<Night, FilingError> {
        let offer = carrier.offer(self.secrets()).map_err(|cause| match cause.code() {
            // Before its first night opens, a filer is a stranger.
            Some(Code::Unauthorized) => FilingError::NoNight(cause.to_string()),
            _ => cause.into(),
        });
        let (pins, offer) = (self.pins()?, offer?);
        let roster = Arc::new(follow(pins.roster, &offer.terms).map_err(FilingError::Untrusted)?);
        if roster.id() != pins.roster {
            self.set_pins(&Pins { roster: roster.id(), ..pins.clone() })?;
        }
        let offered = choose(offer.nights, &pins, session)?;
        let opened = &offered.opened.statement;
        let folder = self.night_path(&opened.session);
        let is_its = |bytes: &Vec<u8>| Digest::of_bytes(Proposal::DOMAIN, bytes) == opened.proposal;
        let encoded = match fs::read(folder.join(PROPOSAL)).ok().filter(is_its) {
            Some(encoded) => encoded,
            None => carrier.proposal(self.secrets(), opened.proposal)?,
        };
        let garbled = || FilingError::Untrusted("the night's terms are garbled".into());
        let proposal: Proposal = codec::decode(&encoded).ok_or_else(garbled)?;
        if session.is_none() && !matches!(proposal.cutoff, Cutoff::At(time) if is_near(time)) {
            return Err(FilingError::Untrusted(
                "the night's cut-off is not the one offered".into(),
            ));
        }
        let night = verify(&pins, roster.clone(), offered.clone(), &proposal)?;
        night.form.entry(self.secrets().public_key(), None)?;

        let kept = serde_json::to_vec(&Kept { roster: (&*roster).into(), offered });
        for (name, bytes) in [(PROPOSAL, encoded), (EVIDENCE, kept.expect("its keys are text"))] {
            let path = folder.join(name);
            save(&path, &bytes, Readers::Owner).map_err(|cause| Error::file(path, cause))?;
        }
        Ok(night)
    }
}

/// The newest roster that the pinned one has handed over to, step by step.
fn follow(pinned: Digest, terms: &[Term]) -> Result<Roster, String> {
    let is_pinned = |term: &Term| term.roster.roster().is_ok_and(|roster| roster.id() == pinned);
    let stranger = || format!("this member does not come from the pinned roster {pinned}");
    let terms = &terms[terms.iter().position(is_pinned).ok_or_else(stranger)?..];
    verify_lineage(terms)?;
    terms[terms.len() - 1].roster.roster()
}

fn is_near(cutoff_unix_s: u64) -> bool {
    let now = tidewater_clock::unix().as_secs();
    (now..now + HORIZON_S).contains(&cutoff_unix_s)
}

fn choose(
    nights: Vec<Offered>,
    pins: &Pins,
    session: Option<&str>,
) -> Result<Offered, FilingError> {
    let name = |night: &Offered| night.opened.statement.session.clone();
    let is_ours =
        |night: &Offered| is_plain_name(&name(night)) && name(night).starts_with(&pins.prefix);
    let ours = Vec::from_iter(nights.into_iter().filter(is_ours));
    let is_meant = |night: &&Offered| match session {
        Some(session) => name(night) == session,
        None => night.is_open && night.cutoff_unix_s.is_some_and(is_near),
    };
    if let [night] = Vec::from_iter(ours.iter().filter(is_meant))[..] {
        return Ok(night.clone());
    }
    let open = Vec::from_iter(ours.iter().filter(|night| night.is_open).map(name));
    Err(FilingError::NoNight(match &open[..] {
        [] => format!("no night that starts with {:?} is open to this filer", pins.prefix),
        _ => format!("name the night with --session; this member has {}", open.join(", ")),
    }))
}

fn verify(
    pins: &Pins,
    roster: Arc<Roster>,
    offered: Offered,
    proposal: &Proposal,
) -> Result<Night, FilingError> {
    if !pins.programs.contains(&Pins::program(&proposal.job.source)) {
        let cause = "the night runs another program than the one that this filer has pinned";
        return Err(FilingError::Untrusted(cause.into()));
    }
    let form = Form::verify(roster, &Limits::default(), &offered.opened, proposal);
    Ok(Night { offered, form: form.map_err(|cause| FilingError::Untrusted(cause.to_string()))? })
}
