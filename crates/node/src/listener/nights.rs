//! What the listener knows of the sessions with filers, so that no stranger's request reaches the
//! engine or the disk.

use super::older::{Older, Wanted};
use crate::{
    api::{Code, Problem, Term},
    hub::{Hub, blocking},
    proposals,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey, codec};
use tidewater_protocol::{
    Engine, Missing,
    archive::{OUTCOMES, Place},
    filers::{Barred, Counter, Seat},
};
use tidewater_tables::Register;

#[derive(Default)]
pub(super) struct Nights {
    /// The consortium's rosters. There are none until the engine has first been active.
    pub terms: Arc<Vec<Term>>,
    /// The fingerprint of the last of them, if each has its predecessor's signatures.
    proven: Option<Digest>,
    /// The unfinished sessions with filers, the latest results and a few older ones, by proposal.
    pub all: BTreeMap<Digest, Night>,
    pub older: Older,
    /// Whether that lacks none. A node that has lost its disk must first fetch their terms.
    is_whole: bool,
}

#[derive(Clone)]
pub(super) struct Night {
    /// Each filer's position in the register. A session without filers has none.
    pub seats: Arc<HashMap<PublicKey, u32>>,
    /// That of its terms.
    pub cutoff_unix_s: Option<u64>,
    /// Its seats as its result lists them, once the ledger no longer has it.
    pub listed: Option<Arc<BTreeMap<u32, Seat>>>,
    pub unfinished: Option<Unfinished>,
    /// Whether the ledger still takes books. After a restart the engine's word follows a little later.
    is_unsealed: bool,
}

/// What a filing needs.
#[derive(Clone)]
pub(super) struct Unfinished {
    /// Encoded.
    pub proposal: Bytes,
    pub counter: Counter,
}

/// What the engine says of one night.
struct Word {
    proposal: Digest,
    counter: Option<Counter>,
    is_unsealed: bool,
    /// Where its result is, once the ledger no longer has it.
    place: Option<Place>,
}

impl Night {
    /// What a filing needs, or why there is none. Only the ledger can say that a night is over.
    pub fn for_filing(self) -> Result<Unfinished, Problem> {
        match self.unfinished {
            Some(unfinished) => Ok(unfinished),
            None if self.is_unsealed => {
                Err(Problem::new(Code::Unavailable, "this member cannot take books yet"))
            }
            None => Err(Problem::new(Code::Closed, Barred::Closed)),
        }
    }
}

impl Nights {
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.older.knows(key) || self.is_current(key)
    }

    /// Whether a key is in the register of an unfinished night, or of one of the latest results.
    pub fn is_current(&self, key: &PublicKey) -> bool {
        let has_key = |(proposal, night): (&Digest, &Night)| {
            night.seats.contains_key(key) && self.older.recalled().all(|it| it.0 != *proposal)
        };
        self.all.iter().any(has_key)
    }

    /// The disk that packets must leave free for those that are unfinished.
    pub fn disk(&self) -> u64 {
        self.all.values().filter_map(|night| Some(night.unfinished.as_ref()?.counter.disk)).sum()
    }

    /// The refusal for a key or a night that is not here, while it may yet turn up.
    pub fn doubt(&self) -> Option<Problem> {
        (!self.is_whole).then(|| Problem::new(Code::Unavailable, "this member is catching up"))
    }
}

pub(super) async fn refresh(
    hub: Arc<Hub>,
    known: Arc<Nights>,
    wanted: Arc<Wanted>,
) -> Result<Nights, Problem> {
    let view = hub.view();
    // A node that is catching up would turn filers away as strangers.
    let service = view.service().ok().filter(|_| view.engine.active);
    let service = service.ok_or_else(Problem::interrupted)?.clone();
    let lacks_results = view.engine.lacks.iter().any(|lack| lack.what == Missing::Results);
    let (mut words, older) =
        service.query(|engine, _| (words(engine), engine.older_results())).await?;
    blocking(move || {
        let mut nights = Nights { is_whole: !lacks_results, ..Nights::default() };
        if known.proven == Some(service.identity.roster.id()) {
            nights.terms = known.terms.clone();
            nights.proven = known.proven;
        } else {
            nights.terms = hub.archive.terms().map_err(|cause| hub.disk_failed(cause))?.into();
            nights.proven = last_if_proven(&nights.terms);
        }
        nights.older = known.older.clone();
        nights.older.follow(&hub, older, &wanted)?;
        nights.is_whole &= nights.older.is_whole();
        words.extend(nights.older.recalled().map(|(proposal, place)| Word {
            proposal,
            counter: None,
            is_unsealed: false,
            place: Some(place),
        }));
        for word in words {
            match night(&hub, &word, known.all.get(&word.proposal))? {
                Some(night) => _ = nights.all.insert(word.proposal, night),
                // A result's terms may have been discarded for good.
                None => nights.is_whole &= word.place.is_some(),
            }
        }
        Ok(nights)
    })
    .await
}

fn words(engine: &Engine) -> Vec<Word> {
    let counters = engine.counters();
    let word = |(proposal, place): (Digest, Option<Place>)| {
        let counter = counters.iter().find(|it| it.opened.statement.proposal == proposal).cloned();
        let session = engine.ledger().sessions.values().find(|it| it.terms.proposal == proposal);
        let is_unsealed = session.is_some_and(|session| session.sequence().is_none());
        Word { proposal, counter, is_unsealed, place: place.filter(|_| session.is_none()) }
    };
    engine.receipted_proposals().into_iter().map(word).collect()
}

fn last_if_proven(terms: &[Term]) -> Option<Digest> {
    let is_proven = terms.iter().skip(1).all(|term| term.succession.is_some());
    Some(terms.last().filter(|_| is_proven)?.roster.roster().ok()?.id())
}

/// The disk is read only for a night that is new, has newly opened, or is newly over.
fn night(hub: &Hub, word: &Word, known: Option<&Night>) -> Result<Option<Night>, Problem> {
    let counter = word.counter.clone();
    let mut night = match known.filter(|known| known.unfinished.is_some() || counter.is_none()) {
        Some(known) => {
            let renewed = |(old, counter): (Unfinished, _)| Unfinished { counter, ..old };
            Night {
                unfinished: known.unfinished.clone().zip(counter).map(renewed),
                ..known.clone()
            }
        }
        None => {
            let Some(proposal) = proposals::stored(hub, word.proposal)? else { return Ok(None) };
            let keys = Register::of(&proposal.job).0.into_iter().map(|filer| filer.key);
            let opened =
                |counter| Unfinished { proposal: codec::encode(&proposal).into(), counter };
            Night {
                seats: Arc::new(keys.zip(0..).collect()),
                cutoff_unix_s: crate::api::cutoff_unix_s(proposal.cutoff),
                listed: None,
                unfinished: counter.map(opened),
                is_unsealed: false,
            }
        }
    };
    night.is_unsealed = word.is_unsealed;
    if let Some(place) = word.place.filter(|_| night.listed.is_none() && !night.seats.is_empty()) {
        let outcome = hub.transact(|disk| OUTCOMES.salvage(disk, &place))?;
        night.listed = outcome.and_then(|outcome| outcome.seats()).map(Arc::new);
    }
    Ok(Some(night))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_night_that_the_ledger_has_is_not_called_closed_before_the_engine_is_ready() {
        let code = |is_unsealed| {
            let night = Night {
                seats: Arc::default(),
                cutoff_unix_s: None,
                listed: None,
                unfinished: None,
                is_unsealed,
            };
            night.for_filing().err().map(|problem| problem.code)
        };
        assert_eq!([true, false].map(code), [Some(Code::Unavailable), Some(Code::Closed)]);
    }
}
