//! What the listener knows of the sessions with filers, so that no stranger's request reaches the
//! engine or the disk.

use super::unreviewed::Unreviewed;
use crate::{
    api::{Code, Epoch, Problem},
    hub::{Hub, blocking},
    proposals,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey};
use tidewater_protocol::{
    Engine,
    filers::{Barred, Counter},
    ledger::Session,
    records::reader_mark,
};
use tidewater_tables::Register;

#[derive(Default)]
pub(super) struct Nights {
    /// The consortium's rosters. There are none until the engine has first answered.
    pub epochs: Arc<Vec<Epoch>>,
    /// The fingerprint of the last of them, if each has its predecessor's signatures.
    proven: Option<Digest>,
    /// The sessions in the ledger, by proposal.
    pub all: BTreeMap<Digest, Night>,
    /// The keys of the filers of those, and of all earlier nights.
    known_filers: Arc<BTreeSet<PublicKey>>,
    /// Whether that lacks none. A node that has lost its disk must first fetch their terms and roots.
    is_whole: bool,
    /// The marks of the readers that some bank has named in its records, since no result here may name them.
    former_readers: Arc<BTreeSet<Digest>>,
    /// The filers whose keys are published, and await reviews.
    pub unreviewed: Unreviewed,
}

#[derive(Clone, Default)]
pub(super) struct Night {
    /// Each filer's position in the register. A session without filers has none.
    pub seats: Arc<HashMap<PublicKey, u32>>,
    /// The cut-off of its terms, unless a quorum has extended it.
    pub cutoff_unix_s: Option<u64>,
    pub unfinished: Option<Unfinished>,
    /// Whether the ledger still takes books. After a restart the engine's word follows a little later.
    takes_books: bool,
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
    takes_books: bool,
    has_filers: bool,
}

impl Night {
    /// What a filing needs, or why there is none. Only the ledger can say that a night is over.
    pub fn for_filing(self) -> Result<Unfinished, Problem> {
        match self.unfinished {
            Some(unfinished) => Ok(unfinished),
            None if self.takes_books => {
                Err(Problem::new(Code::Unavailable, "this member cannot take books yet"))
            }
            None => Err(Problem::new(Code::Closed, Barred::Closed)),
        }
    }
}

impl Nights {
    /// Whether a key is a filer's. A night's terms may have come after the engine gave its list.
    pub fn knows(&self, key: &PublicKey) -> bool {
        self.known_filers.contains(key) || self.all.values().any(|it| it.seats.contains_key(key))
    }

    pub fn has_former_reader(&self, key: PublicKey) -> bool {
        self.former_readers.contains(&reader_mark(key))
    }

    /// The disk that packets must leave free for those that are unfinished.
    pub fn disk(&self) -> u64 {
        self.all.values().filter_map(|night| Some(night.unfinished.as_ref()?.counter.disk)).sum()
    }

    /// The refusal for a key that is not here, while it may yet turn up.
    pub fn doubt(&self) -> Option<Problem> {
        (!self.is_whole).then(|| Problem::new(Code::Unavailable, "this member is catching up"))
    }
}

pub(super) async fn refresh(hub: Arc<Hub>, known: Arc<Nights>) -> Result<Nights, Problem> {
    let view = hub.view();
    let service = view.service()?.clone();
    // Its ledger is behind, or its epoch is over. So it offers no night, but still shows filers the newest
    // roster, and lets them fetch what a quorum has signed.
    if !view.engine.active || view.has_left() || view.release.needed.is_some() {
        let known_filers = service.query(|engine, _| engine.known_filers()).await?;
        let is_whole = view.has_left();
        return Ok(Nights { epochs: view.epochs, known_filers, is_whole, ..Nights::default() });
    }
    // All are of one moment, as a night that leaves the ledger is in no list until its result is here.
    let lists = |it: &Engine| (words(it), it.known_filers(), it.records().readers());
    let ((words, known_filers, former_readers), lacks_results) =
        service.query(move |it, _| (lists(it), it.lacks_results())).await?;
    blocking(move || {
        let mut nights =
            Nights { is_whole: !lacks_results, known_filers, former_readers, ..Nights::default() };
        nights.unreviewed = known.unreviewed.renewed(&hub, &view);
        if known.proven == Some(service.identity.roster.id()) {
            nights.epochs = known.epochs.clone();
            nights.proven = known.proven;
        } else {
            nights.epochs = hub.archive.epochs().map_err(|cause| hub.disk_failed(cause))?.into();
            nights.proven = last_if_proven(&nights.epochs);
        }
        for word in words {
            match night(&hub, &word, known.all.get(&word.proposal))? {
                Some(mut night) => {
                    let status =
                        view.engine.sessions.iter().find(|it| it.proposal == word.proposal);
                    let extended_to = status.and_then(|it| it.extended_to);
                    night.cutoff_unix_s = extended_to.or(night.cutoff_unix_s);
                    nights.all.insert(word.proposal, night);
                }
                None => nights.is_whole = false,
            }
        }
        Ok(nights)
    })
    .await
}

fn words(engine: &Engine) -> Vec<Word> {
    let counters = engine.counters();
    let word = |session: &Session| {
        let proposal = session.terms.proposal;
        let counter = counters.iter().find(|it| it.opened.statement.proposal == proposal).cloned();
        let has_filers = session.terms.filers.is_some();
        Word { proposal, counter, takes_books: session.takes_books(), has_filers }
    };
    engine.ledger().sessions.values().map(word).collect()
}

fn last_if_proven(epochs: &[Epoch]) -> Option<Digest> {
    let is_proven = epochs.iter().skip(1).all(|epoch| epoch.succession.is_some());
    Some(epochs.last().filter(|_| is_proven)?.roster.roster().ok()?.id())
}

/// The disk is read only for a night with filers that is new, or has newly opened.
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
        None if !word.has_filers => Night::default(),
        None => {
            let Some(encoded) = proposals::encoded(hub, word.proposal)? else { return Ok(None) };
            let proposal = tidewater_protocol::without_tables(&encoded)
                .ok_or_else(crate::results::undecodable)?;
            let keys = Register::of(&proposal.job).0.into_iter().map(|filer| filer.key);
            let opened = |counter| Unfinished { proposal: encoded, counter };
            Night {
                seats: Arc::new(keys.zip(0..).collect()),
                cutoff_unix_s: crate::api::cutoff_unix_s(proposal.cutoff),
                unfinished: counter.map(opened),
                takes_books: false,
            }
        }
    };
    night.takes_books = word.takes_books;
    Ok(Some(night))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filer_of_terms_that_have_just_come_is_no_stranger() {
        let key = tidewater_base::Identity::for_tests(4, 0)[0].roster.cards()[0].signing_key;
        let night = Night { seats: Arc::new([(key, 0)].into()), ..Night::default() };
        let all = [(Digest([0; 32]), night)].into();
        assert!(Nights { all, is_whole: true, ..Nights::default() }.knows(&key));
    }

    #[test]
    fn a_night_that_the_ledger_has_is_not_called_closed_before_the_engine_is_ready() {
        let code = |takes_books| {
            let night =
                Night { seats: Arc::default(), cutoff_unix_s: None, unfinished: None, takes_books };
            night.for_filing().err().map(|problem| problem.code)
        };
        assert_eq!([true, false].map(code), [Some(Code::Unavailable), Some(Code::Closed)]);
    }
}
