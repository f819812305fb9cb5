//! A night as a filer has it, and as its folder keeps it.

use super::{Carrier, Filer, FilingError, Pins, Stage, Wishes, folder::read_if_there};
use serde::{Deserialize, Serialize};
use tidewater_api::{RosterFile, cutoff_unix_s, filing::Offered};
use tidewater_base::{Digest, Party, PartySet, Roster, codec};
use tidewater_folder::Error;
use tidewater_program::Plan;
use tidewater_protocol::{
    Limits, Proposal,
    filers::{Form, SeatProof, Unfit},
};
use tidewater_tables::{Readers, save};

const OPENED: &str = "opened.json";
const PROPOSAL: &str = "proposal.bin";

/// A session that a quorum has opened, and that fits a filer's pins.
#[derive(Clone)]
pub struct Night {
    name: String,
    form: Form,
    pub(super) cutoff_unix_s: Option<u64>,
    extended_to_unix_s: Option<u64>,
}

/// What a filer keeps of a night beside its proposal, so that it can check a receipt offline.
#[derive(Serialize, Deserialize)]
struct SavedNight {
    roster: RosterFile,
    offered: Offered,
}

impl Night {
    fn new(
        pins: &Pins,
        proposal: &Proposal,
        form: impl FnOnce() -> Result<Form, Unfit>,
    ) -> Result<Self, FilingError> {
        if !pins.programs.contains(&Pins::program(&proposal.job.source)) {
            let cause = "the night runs another program than the one that this filer has pinned";
            return Err(FilingError::Untrusted(cause.into()));
        }
        Ok(Self {
            name: proposal.name.clone(),
            form: form().map_err(|cause| FilingError::Untrusted(cause.to_string()))?,
            cutoff_unix_s: cutoff_unix_s(proposal.cutoff),
            extended_to_unix_s: None,
        })
    }

    fn opened(
        pins: &Pins,
        roster: Roster,
        offered: &Offered,
        proposal: &Proposal,
    ) -> Result<Self, FilingError> {
        let limits = &Limits::default();
        let form = || Form::of_any_release(roster.into(), limits, &offered.opened, proposal);
        let night = Self::new(pins, proposal, form)?;
        let is_later = offered.cutoff_unix_s > night.cutoff_unix_s;
        Ok(Self { extended_to_unix_s: offered.cutoff_unix_s.filter(|_| is_later), ..night })
    }

    fn ended(pins: &Pins, roster: Roster, proposal: &Proposal) -> Result<Self, FilingError> {
        Self::new(pins, proposal, || Form::of_ended(roster.into(), &Limits::default(), proposal))
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The cut-off that it opened with, unless that is manual.
    pub fn cutoff_unix_s(&self) -> Option<u64> {
        self.cutoff_unix_s
    }

    /// The later cut-off that a quorum has since given it, on one listener's word.
    pub fn extended_to_unix_s(&self) -> Option<u64> {
        self.extended_to_unix_s
    }

    /// The digest of its terms.
    pub fn proposal(&self) -> Digest {
        self.form.proposal()
    }

    /// What its packets must fit.
    pub fn form(&self) -> &Form {
        &self.form
    }

    /// Whether a book can be sent for it. The receipt of another release's night holds all the same.
    pub(super) fn check_release(&self) -> Result<(), FilingError> {
        self.form.check_release().map_err(|cause| match cause {
            Unfit::EarlierRelease => FilingError::Ahead,
            _ => FilingError::Untrusted(cause.to_string()),
        })
    }

    /// What to read a book by.
    pub fn plan(&self) -> &Plan {
        self.form.plan()
    }

    /// The members that get no Δ. Any t will do, so a listener's hint needs no trust.
    pub fn seeded(&self, hint: &[Party]) -> PartySet {
        let committee = self.form.roster().committee();
        let hinted = hint.iter().copied().filter(|member| *member < committee.n);
        let mut seeded = PartySet::default();
        for member in hinted.chain(0..committee.n) {
            if seeded.len() < committee.t() {
                seeded.insert(member);
            }
        }
        seeded
    }
}

impl Filer {
    /// A night that it has found before.
    pub fn kept_night(&self, session: &str) -> Result<Night, FilingError> {
        let missing =
            || Error::file(self.night_path(session), "this folder has no terms of that night");
        Ok(self.night_if_kept(session)?.ok_or_else(missing)?)
    }

    /// The folder's files get no more trust than a listener, as they may be another folder's.
    pub(super) fn night_if_kept(&self, session: &str) -> Result<Option<Night>, FilingError> {
        let path = self.night_path(session).join(PROPOSAL);
        let Some(proposal) = read_if_there(&path)? else { return Ok(None) };
        let proposal: Proposal =
            codec::decode(&proposal).ok_or_else(|| Error::file(&path, "it is damaged"))?;
        let pins = self.pins()?;
        let foreign = || {
            FilingError::Untrusted(format!(
                "what this folder has under {session} is not that night of the pinned roster's"
            ))
        };
        if proposal.name != session || !pins.allows(session) {
            return Err(foreign());
        }
        if let Some(proof) = self.kept_proof(session)?
            && proof.root.statement.proposal == proposal.digest()
            && let Some(signers) = self.trusted(proof.root.roster)?
        {
            return Night::ended(&pins, signers, &proposal).map(Some);
        }
        let path = path.with_file_name(OPENED);
        let Some(text) = read_if_there(&path)? else { return Ok(None) };
        let SavedNight { roster, offered } =
            serde_json::from_slice(&text).map_err(|cause| Error::file(&path, cause))?;
        let roster = roster.roster().map_err(FilingError::Untrusted)?;
        self.heir(&roster, pins.roster)?.ok_or_else(foreign)?;
        Night::opened(&pins, roster, &offered, &proposal).map(Some)
    }

    /// Fetches an open night's terms, checks them and keeps them.
    pub(super) fn adopt(
        &self,
        from: (&[Carrier], usize),
        roster: &Roster,
        offered: &Offered,
        wishes: Wishes,
    ) -> Result<Night, FilingError> {
        let opened = &offered.opened.statement;
        let path = format!("/v1/nights/{}", opened.proposal);
        let (encoded, proposal) =
            self.terms(&opened.session, opened.proposal, from, &path, wishes)?;
        let night = Night::opened(&self.pins()?, roster.clone(), offered, &proposal)?;
        night.check_release()?;
        night.form.seat_of(self.secrets().public_key())?;
        let kept = SavedNight { roster: roster.into(), offered: offered.clone() };
        self.keep(&night, PROPOSAL, &encoded)?;
        self.keep(&night, OPENED, &serde_json::to_vec(&kept).expect("its keys are text"))?;
        Ok(night)
    }

    /// The same for a night whose end these `signers` have proven.
    pub(super) fn adopt_ended(
        &self,
        from: (&[Carrier], usize),
        signers: Roster,
        proof: &SeatProof,
        wishes: Wishes,
    ) -> Result<Night, FilingError> {
        let root = &proof.root.statement;
        let path = format!("/v1/seats/{}/terms", root.session);
        let (encoded, proposal) = self.terms(&root.session, root.proposal, from, &path, wishes)?;
        let night = Night::ended(&self.pins()?, signers, &proposal)?;
        self.keep(&night, PROPOSAL, &encoded)?;
        Ok(night)
    }

    /// The proposal with this name and digest, from the folder if that has it.
    fn terms(
        &self,
        session: &str,
        digest: Digest,
        from: (&[Carrier], usize),
        path: &str,
        wishes: Wishes,
    ) -> Result<(Vec<u8>, Proposal), FilingError> {
        let is_its = move |bytes: &[u8]| Digest::of_bytes(Proposal::DOMAIN, bytes) == digest;
        let kept = read_if_there(&self.night_path(session).join(PROPOSAL))?.filter(|it| is_its(it));
        let garbled = || FilingError::Untrusted("the night's terms are garbled".into());
        let fetch = || self.download(from, path, is_its, wishes)?.ok_or_else(garbled);
        let encoded = kept.map_or_else(fetch, Ok)?;
        wishes.tell(Stage::Reading);
        let proposal = codec::decode::<Proposal>(&encoded).filter(|it| it.name == session);
        Ok((encoded, proposal.ok_or_else(garbled)?))
    }

    pub(super) fn keep(&self, night: &Night, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let path = self.night_path(night.name()).join(name);
        save(&path, bytes, Readers::Owner).map_err(|cause| Error::io(path, cause))
    }
}
