//! The results of ended rosters, as they are served to a bank that has left.

use super::{chain::Chain, expiry::Horizon};
use crate::{context::serving::Serve, results::archive::PROPOSALS, session::Request};
use std::collections::BTreeMap;
use tidewater_base::{Digest, Disk, Party, codec};

/// The chains that have been read from the archive so far, by roster. They do not follow it.
#[derive(Default)]
pub(crate) struct Bygone(BTreeMap<Digest, Chain>);

impl Bygone {
    /// Answers a request for the results of these rosters, and no other. With each is the asker's party in it.
    pub fn serve(
        &mut self,
        disk: &mut dyn Disk,
        rosters: &BTreeMap<Digest, Party>,
        request: &Request,
    ) -> Serve {
        for roster in rosters.keys() {
            self.0.entry(*roster).or_insert_with(|| Chain::load(disk, *roster));
        }
        let chain = |roster: Digest| self.0.get(&roster).filter(|_| rosters.contains_key(&roster));
        let answer = match *request {
            Request::Proposal(digest) => {
                let is_named = rosters.keys().any(|it| self.0[it].names_proposal(digest));
                Some(is_named.then(|| PROPOSALS.salvage_bytes(disk, &digest)).flatten())
            }
            Request::Outcome(place) => {
                chain(place.roster).map(|it| it.outcome(disk, place.sequence))
            }
            Request::Results(from) => chain(from.roster).map(|it| it.batch(disk, from.sequence)),
            Request::Horizon(place) => {
                let horizon = chain(place.roster).map(|it| it.horizon(place.sequence));
                let nothing = Horizon { is_refusal: rosters.is_empty(), ..Horizon::default() };
                Some(Some(codec::encode(&horizon.unwrap_or(nothing)).into()))
            }
            _ => None,
        };
        match answer {
            Some(Some(bytes)) => Serve::Now(bytes),
            Some(None) => Serve::NotYou,
            None => Serve::Never,
        }
    }
}
