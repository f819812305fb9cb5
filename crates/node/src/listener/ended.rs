//! The nights that have ended, as their filers ask about them.

use super::{at_hand::AtHand, report::Report};
use crate::{
    api::{Code, Problem},
    hub::{Hub, blocking},
};
use bytes::Bytes;
use std::sync::{Arc, OnceLock};
use tidewater_base::Digest;
use tidewater_protocol::{Input, archive::PROPOSALS, filers::SeatProver};

pub(super) type Ended = AtHand<EndedNight>;

pub(super) struct EndedNight {
    pub prover: SeatProver,
    /// The night's encoded proposal, once a filer has asked for that.
    proposal: OnceLock<Bytes>,
    /// The night's report, once a filer has asked for that.
    report: OnceLock<Report>,
}

impl Ended {
    /// A night whose signed root the engine has saved.
    pub async fn night(&self, hub: &Arc<Hub>, name: &str) -> Result<Arc<EndedNight>, Problem> {
        let (hub, own) = (hub.clone(), name.to_owned());
        self.get(name, move || read(&hub, own)).await
    }

    /// The report that a night's root names.
    pub async fn report(&self, hub: &Arc<Hub>, night: &Arc<EndedNight>) -> Result<Report, Problem> {
        let _turn = self.reading.lock().await;
        if let Some(report) = night.report.get() {
            return Ok(report.clone());
        }
        let (hub, own) = (hub.clone(), night.clone());
        let report = blocking(move || Report::read(&hub, &own.prover)).await?;
        Ok(night.report.get_or_init(|| report).clone())
    }

    /// A night's encoded proposal, if this member has its result.
    pub async fn proposal(
        &self,
        hub: &Arc<Hub>,
        night: &EndedNight,
    ) -> Result<Option<Bytes>, Problem> {
        let _turn = self.reading.lock().await;
        if night.proposal.get().is_none() {
            let (hub, digest) = (hub.clone(), night.prover.root().proposal);
            let read = move || hub.transact(|disk| PROPOSALS.salvage_bytes(disk, &digest));
            blocking(read).await?.map(|bytes| night.proposal.set(bytes));
        }
        Ok(night.proposal.get().cloned())
    }

    pub fn has(&self, proposal: Digest) -> bool {
        self.any(|night| night.prover.root().proposal == proposal)
    }
}

fn read(hub: &Hub, name: String) -> Result<EndedNight, Problem> {
    let Some(build) = hub.transact(|disk| SeatProver::read(disk, &name))? else {
        hub.view().service()?.tell(Input::DamagedSeats(name));
        return Err(fetching());
    };
    Ok(EndedNight { prover: build(), proposal: OnceLock::new(), report: OnceLock::new() })
}

pub(super) fn fetching() -> Problem {
    Problem::new(Code::Unavailable, "this member is fetching the signed end of that night")
}
