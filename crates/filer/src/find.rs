//! Finding a night, and checking it before the book is read. A false catalogue would otherwise be a
//! question: a filer that holds a cell which it lacks would not upload.

use super::{Carrier, Filer, FilingError, Night, Pins, folder::read_if_there};
use serde::{Deserialize, Serialize};
use std::{
    collections::VecDeque,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};
use tidewater_api::{Code, RosterFile, cutoff_unix_s, filing::Offered};
use tidewater_base::{Digest, Roster, codec};
use tidewater_client::ClientError;
use tidewater_folder::Error;
use tidewater_protocol::{Limits, Proposal, filers::Form};
use tidewater_tables::{Readers, save};

/// A listener that is busy is asked this often, a second apart.
const TRIES: usize = 5;
const EVIDENCE: &str = "opened.json";
const PROPOSAL: &str = "proposal.bin";

/// What a filer keeps of a night beside its proposal, so that it can check a receipt offline.
#[derive(Serialize, Deserialize)]
struct Kept {
    roster: RosterFile,
    offered: Offered,
}

impl Filer {
    /// The night of this name, from the first carrier that proves it. One that is over is taken from the
    /// filer's own folder.
    pub fn find(&self, via: &[Carrier], name: &str) -> Result<Night, FilingError> {
        let at = |carrier: &Carrier| {
            let (roster, nights) = self.offer_of(carrier)?;
            match nights.iter().find(|night| night.opened.statement.session == name) {
                Some(offered) => self.adopt(carrier, &roster, offered),
                None => Err(self.not_offered(name, &nights)),
            }
        };
        let mut failure = None;
        let mut in_turn = VecDeque::from(via.to_vec());
        while let Some(carrier) = in_turn.pop_front() {
            let start = Instant::now();
            match at(&carrier) {
                Ok(night) => return Ok(night),
                Err(cause) => failure = Some(graver(failure, cause)),
            }
            in_turn.extend(carrier.given_longer(start.elapsed()));
        }
        match self.night_if_kept(name) {
            Ok(Some(night)) => Ok(night),
            Err(cause @ FilingError::Folder(_)) => Err(cause),
            Ok(None) | Err(_) => Err(failure.unwrap_or_else(no_carrier)),
        }
    }

    /// A night that it has found before.
    pub fn kept_night(&self, session: &str) -> Result<Night, FilingError> {
        let missing = "this filer has filed for no such night";
        Ok(self
            .night_if_kept(session)?
            .ok_or_else(|| Error::file(self.night_path(session), missing))?)
    }

    /// The folder's files get no more trust than a listener, as they may be another folder's.
    pub(super) fn night_if_kept(&self, session: &str) -> Result<Option<Night>, FilingError> {
        let Some(Kept { roster, offered }) = self.kept(session)? else { return Ok(None) };
        let path = self.night_path(session).join(PROPOSAL);
        let Some(proposal) = read_if_there(&path)? else { return Ok(None) };
        let proposal =
            codec::decode(&proposal).ok_or_else(|| Error::file(path, "it is damaged"))?;
        let roster = roster.roster().map_err(FilingError::Untrusted)?;
        let pins = self.pins()?;
        let is_this_night = offered.opened.statement.session == session && pins.allows(session);
        if !is_this_night || self.heir(&roster, pins.roster)?.is_none() {
            return Err(FilingError::Untrusted(format!(
                "what this folder has under {session} is not that night of the pinned roster's"
            )));
        }
        verify(&pins, roster.into(), offered, &proposal).map(Some)
    }

    fn kept(&self, session: &str) -> Result<Option<Kept>, Error> {
        let path = self.night_path(session).join(EVIDENCE);
        let parse =
            |text: Vec<u8>| serde_json::from_slice(&text).map_err(|it| Error::file(&path, it));
        read_if_there(&path)?.map(parse).transpose()
    }

    /// The roster in service, and the nights in a carrier's offer whose names fit the pins.
    pub(super) fn offer_of(
        &self,
        carrier: &Carrier,
    ) -> Result<(Arc<Roster>, Vec<Offered>), FilingError> {
        let mut offer = patiently(carrier, || carrier.offer(self.secrets()).map_err(not_yet))?;
        let roster = self.follow(carrier, &offer.terms)?;
        let pins = self.pins()?;
        offer.nights.retain(|night| pins.allows(&night.opened.statement.session));
        Ok((roster.into(), offer.nights))
    }

    fn not_offered(&self, name: &str, nights: &[Offered]) -> FilingError {
        let open = nights.iter().filter(|night| night.is_open);
        let open = Vec::from_iter(open.map(|night| &night.opened.statement.session[..])).join(", ");
        match self.pins() {
            Ok(Pins { prefix, .. }) if open.is_empty() => FilingError::NoNight(format!(
                "no night that starts with {prefix:?} is open to this filer at these listeners"
            )),
            Ok(_) => FilingError::NoNight(format!(
                "{name} is not open to this filer at these listeners, which offer: {open}"
            )),
            Err(cause) => cause.into(),
        }
    }

    /// Fetches a night's terms, checks them and keeps them.
    fn adopt(
        &self,
        carrier: &Carrier,
        roster: &Arc<Roster>,
        offered: &Offered,
    ) -> Result<Night, FilingError> {
        let opened = &offered.opened.statement;
        let folder = self.night_path(&opened.session);
        let is_its = |bytes: &Vec<u8>| Digest::of_bytes(Proposal::DOMAIN, bytes) == opened.proposal;
        let encoded = match read_if_there(&folder.join(PROPOSAL))?.filter(is_its) {
            Some(encoded) => encoded,
            None => patiently(carrier, || Ok(carrier.proposal(self.secrets(), opened.proposal)?))?,
        };
        let garbled = || FilingError::Untrusted("the night's terms are garbled".into());
        let proposal: Proposal = codec::decode(&encoded).ok_or_else(garbled)?;
        // No signature covers the offer's copy of the cut-off.
        let offered = Offered { cutoff_unix_s: cutoff_unix_s(proposal.cutoff), ..offered.clone() };
        let night = verify(&self.pins()?, roster.clone(), offered.clone(), &proposal)?;
        night.check_release()?;
        night.form.entry(self.secrets().public_key(), None)?;

        let kept = Kept { roster: (&**roster).into(), offered };
        let kept = serde_json::to_vec(&kept).expect("its keys are text");
        for (name, bytes) in [(PROPOSAL, encoded), (EVIDENCE, kept)] {
            let path = folder.join(name);
            save(&path, &bytes, Readers::Owner).map_err(|cause| Error::io(path, cause))?;
        }
        Ok(night)
    }
}

/// Before its first night opens, a filer is a stranger.
pub(super) fn not_yet(cause: ClientError) -> FilingError {
    match cause.code() {
        Some(Code::Unauthorized) => FilingError::NoNight(cause.to_string()),
        _ => cause.into(),
    }
}

/// Asks again while a listener says that it is busy.
pub(super) fn patiently<T>(
    carrier: &Carrier,
    ask: impl Fn() -> Result<T, FilingError>,
) -> Result<T, FilingError> {
    for _ in 1..TRIES {
        match ask() {
            Err(FilingError::Carrier(ClientError::Refused(problem)))
                if problem.code == Code::Unavailable && !carrier.is_out_of_time() =>
            {
                thread::sleep(Duration::from_secs(1))
            }
            answer => return answer,
        }
    }
    ask()
}

/// Which of two carriers' failures to report. One that does not know the pinned roster may only be
/// behind, so it matters less than what another has.
pub(super) fn graver(earlier: Option<FilingError>, later: FilingError) -> FilingError {
    let weight = |cause: &FilingError| match cause {
        FilingError::Carrier(_) => 0,
        FilingError::Foreign(_) => 1,
        FilingError::Untrusted(_) => 3,
        FilingError::Folder(_) => 4,
        _ => 2,
    };
    earlier.filter(|earlier| weight(earlier) > weight(&later)).unwrap_or(later)
}

pub(super) fn no_carrier() -> FilingError {
    FilingError::NoNight("name a member's listener with --via".into())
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
    let form = Form::of_any_release(roster, &Limits::default(), &offered.opened, proposal);
    Ok(Night { offered, form: form.map_err(|cause| FilingError::Untrusted(cause.to_string()))? })
}
