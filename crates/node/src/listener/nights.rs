//! What the listener knows of the sessions with filers, so that no stranger's request reaches the
//! engine or the disk.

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
    Engine,
    filers::{Barred, Counter},
};
use tidewater_tables::Register;

#[derive(Default)]
pub(super) struct Nights {
    /// The consortium's rosters. There are none until the engine has first been active.
    pub terms: Arc<Vec<Term>>,
    roster: Digest,
    /// The unfinished sessions with filers and this roster's latest results, by proposal.
    pub all: BTreeMap<Digest, Night>,
}

#[derive(Clone)]
pub(super) struct Night {
    /// Each filer's position in the register. A session without filers has none.
    pub seats: Arc<HashMap<PublicKey, u32>>,
    pub cutoff_unix_s: Option<u64>,
    /// The encoded proposal and the engine's word, while the session is unfinished.
    pub unfinished: Option<(Bytes, Counter)>,
    /// Whether the ledger has the session. After a restart the engine's word follows a little later.
    is_in_ledger: bool,
}

impl Night {
    /// What a filing needs, or why there is none. Only the ledger can say that a night is over.
    pub fn for_filing(self) -> Result<(Bytes, Counter), Problem> {
        match self.unfinished {
            Some(unfinished) => Ok(unfinished),
            None if self.is_in_ledger => {
                Err(Problem::new(Code::Unavailable, "this member cannot take books yet"))
            }
            None => Err(Problem::new(Code::Closed, Barred::Closed)),
        }
    }
}

impl Nights {
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.all.values().any(|night| night.seats.contains_key(key))
    }
}

pub(super) async fn refresh(hub: Arc<Hub>, known: Arc<Nights>) -> Result<Nights, Problem> {
    let view = hub.view();
    // A node that is catching up would turn filers away as strangers.
    let service = view.service().ok().filter(|_| view.engine.active);
    let service = service.ok_or_else(Problem::interrupted)?.clone();
    let roster = service.identity.roster.id();
    let read = |engine: &Engine, _: &mut dyn tidewater_base::Disk| {
        let in_ledger = engine.ledger().sessions.values().map(|session| session.terms.proposal);
        (engine.counters(), engine.receipted_proposals(), Vec::from_iter(in_ledger))
    };
    let (counters, proposals, in_ledger) = service.query(read).await?;
    blocking(move || {
        let terms = match known.roster == roster && known.terms.iter().skip(1).all(is_proven) {
            true => known.terms.clone(),
            false => hub.archive.terms().map_err(|cause| hub.disk_failed(cause))?.into(),
        };
        let mut all = BTreeMap::new();
        for digest in proposals {
            let counter = counters.iter().find(|it| it.opened.statement.proposal == digest);
            let night = night(&hub, digest, known.all.get(&digest), counter.cloned())?;
            let is_in_ledger = in_ledger.contains(&digest);
            all.extend(night.map(|night| (digest, Night { is_in_ledger, ..night })));
        }
        Ok(Nights { terms, roster, all })
    })
    .await
}

fn is_proven(term: &Term) -> bool {
    term.succession.is_some()
}

/// A proposal is read from the disk only when it is new, or has newly opened.
fn night(
    hub: &Hub,
    digest: Digest,
    known: Option<&Night>,
    counter: Option<Counter>,
) -> Result<Option<Night>, Problem> {
    if let Some(known) = known.filter(|known| known.unfinished.is_some() || counter.is_none()) {
        let encoded = known.unfinished.as_ref().map(|(encoded, _)| encoded.clone());
        return Ok(Some(Night { unfinished: encoded.zip(counter), ..known.clone() }));
    }
    let Some(proposal) = proposals::stored(hub, digest)? else { return Ok(None) };
    let keys = Register::of(&proposal.job).0.into_iter().map(|filer| filer.key);
    Ok(Some(Night {
        seats: Arc::new(keys.zip(0..).collect()),
        cutoff_unix_s: proposals::cutoff_unix_s(proposal.cutoff),
        unfinished: counter.map(|counter| (codec::encode(&proposal).into(), counter)),
        is_in_ledger: false,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_night_that_the_ledger_has_is_not_called_closed_before_the_engine_is_ready() {
        let code = |is_in_ledger| {
            let night = Night {
                seats: Arc::default(),
                cutoff_unix_s: None,
                unfinished: None,
                is_in_ledger,
            };
            night.for_filing().err().map(|problem| problem.code)
        };
        assert_eq!([true, false].map(code), [Some(Code::Unavailable), Some(Code::Closed)]);
    }
}
