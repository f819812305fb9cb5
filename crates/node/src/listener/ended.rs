//! The nights that have ended. Any number are on the disk, and the few that were last asked about are at hand.

use crate::{
    api::{Code, Problem},
    hub::{Hub, blocking},
};
use bytes::Bytes;
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};
use tidewater_base::Digest;
use tidewater_protocol::{Input, archive::PROPOSALS, filers::SeatProver};

const AT_HAND: usize = 4;

#[derive(Default)]
pub(super) struct Ended {
    /// The last to be read comes last.
    at_hand: Mutex<VecDeque<Arc<EndedNight>>>,
    /// One is read at a time, so questions about old nights take one worker at most from tonight's uploads.
    reading: tokio::sync::Mutex<()>,
}

pub(super) struct EndedNight {
    pub prover: SeatProver,
    /// Its encoded proposal, once a filer has asked for that.
    proposal: OnceLock<Bytes>,
}

impl Ended {
    /// A night whose signed root the engine has saved.
    pub async fn night(&self, hub: &Arc<Hub>, name: &str) -> Result<Arc<EndedNight>, Problem> {
        if let Some(night) = self.find(name) {
            return Ok(night);
        }
        let _turn = self.reading.lock().await;
        if let Some(night) = self.find(name) {
            return Ok(night);
        }
        let (hub, name) = (hub.clone(), name.to_owned());
        let night = Arc::new(blocking(move || read(&hub, name)).await?);
        let mut at_hand = self.at_hand();
        if at_hand.len() == AT_HAND {
            at_hand.pop_front();
        }
        at_hand.push_back(night.clone());
        Ok(night)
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
        self.at_hand().iter().any(|night| night.prover.root().proposal == proposal)
    }

    fn find(&self, name: &str) -> Option<Arc<EndedNight>> {
        self.at_hand().iter().find(|night| night.prover.root().session == name).cloned()
    }

    fn at_hand(&self) -> MutexGuard<'_, VecDeque<Arc<EndedNight>>> {
        self.at_hand.lock().expect("the nights' lock is not poisoned")
    }
}

fn read(hub: &Hub, name: String) -> Result<EndedNight, Problem> {
    let Some(build) = hub.transact(|disk| SeatProver::read(disk, &name))? else {
        hub.view().service()?.tell(Input::DamagedSeats(name));
        return Err(fetching());
    };
    Ok(EndedNight { prover: build(), proposal: OnceLock::new() })
}

pub(super) fn fetching() -> Problem {
    Problem::new(Code::Unavailable, "this member is fetching the signed end of that night")
}
