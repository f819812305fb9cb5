//! What the last ledger listed for one bank.
//!
//! No disk holds that ledger: the log has a snapshot of it, and the blocks since. Those are not
//! ordered again. A node saves its own votes before it sends them, and numbers its words and editions,
//! so the highest of its own is what the ledger had, or was about to have.

use super::archive::{BANK, CERTIFICATES, ENDED, Ending, TERMS, Term};
use crate::{engine::Terms, third::FilerTerms};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};
use tidewater_base::{Digest, Disk, DiskError, Party, PartySet, Raw, Roster, Table, codec};
use tidewater_evidence::{LoggedTiming, NameTag, OrderTag, OrderTags, Usage, UsedNames};
use tidewater_store::released;

const SNAPSHOT: Table<Digest, Snapshot> = Table::public("log/snapshot", 1);
const CHUNKS: Table<(Digest, Digest), Raw> = Table::public("log/chunk", 1);
const BLOCKS: Table<(Digest, u64), Vec<Block>> = Table::public("log/blocks", 1);
const PARCELS: Table<(Digest, Digest), Parcel> = Table::public("log/parcel", 1);

/// What a bank's folder shows of the consortium's ledgers. A backup shows an earlier state.
#[derive(Clone, Debug, Default)]
pub struct Logged {
    /// The bank's newest list of its orders and stamps. The first three releases listed none.
    pub edition: Option<OrderTags>,
    /// The last roster's fingerprint, and how many such lists each bank had made under it.
    pub extent: Option<(Digest, BTreeMap<String, u64>)>,
    /// The bank's last approval or withdrawal, under the last roster, of each name that is not in `names`.
    pub words: BTreeMap<String, Word>,
    /// The names that are used up. A session that was still open is `Interrupted`, and is missing if it
    /// opened after the last snapshot. The estate has those that this bank had approved.
    pub names: BTreeMap<String, Usage>,
    /// The used names that changes of roster listed, which are known only by their tags.
    pub tags: UsedNames,
}

/// An approval or a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    /// Higher than that of the bank's earlier words under the same roster, on any name.
    pub serial: u64,
    /// The digest of the proposal that it approves, or none for a withdrawal.
    pub proposal: Option<Digest>,
}

impl Logged {
    /// Reads the `data` folder of an earlier `release`, whose archive, or a copy of it, is `archive`.
    /// Of the first three releases it finds only the names of results and of archived endings.
    pub fn read(data: &Path, release: u32, archive: &mut dyn Disk) -> Result<Self, DiskError> {
        let mut logged = Self::of_archive(archive);
        if release != 4 {
            return Ok(logged);
        }
        let terms = TERMS.get(archive, &()).unwrap_or_default();
        let bank = BANK.get(archive, &()).unwrap_or_default();
        terms.iter().for_each(|term| logged.heed_transfer(term, &bank));
        let roster = terms.last().and_then(Term::roster);
        logged.extent = roster.as_ref().map(|roster| (roster.id(), BTreeMap::new()));
        if let Some(roster) = roster
            && let Some(me) = roster.cards().iter().position(|card| card.name == bank)
            && let store = data.join(roster.id().to_string())
            && released::has(&store, "log").map_err(|cause| DiskError(cause.to_string()))?
        {
            let mut disk = released::read(&store, "log");
            if let Some(log) = service_log(&mut disk, &roster) {
                let counts = logged.heed_log(&mut disk, log, me).into_iter();
                let name = |party| Some(roster.cards().get::<usize>(party)?.name.clone());
                let counts = counts.filter_map(|(party, count)| Some((name(party)?, count)));
                logged.extent = Some((roster.id(), counts.collect()));
            }
            disk.failure().map_or(Ok(()), Err)?;
        }
        Ok(logged)
    }

    fn of_archive(archive: &mut dyn Disk) -> Self {
        let mut names = BTreeMap::new();
        for key in ENDED.keys(archive) {
            names.extend(ENDED.salvage(archive, &key).map(|(name, how)| (name, how.into())));
        }
        for place in CERTIFICATES.keys(archive) {
            let certificate = CERTIFICATES.salvage(archive, &place);
            names.extend(certificate.map(|it| (it.statement.session, Usage::Sealed)));
        }
        Self { names, ..Self::default() }
    }

    /// A transfer lists only the editions that changed under the roster that it ends.
    fn heed_transfer(&mut self, term: &Term, bank: &str) {
        let Some(transfer) = term.succession.as_ref().map(|signed| &signed.statement) else {
            return;
        };
        self.tags.extend(transfer.names.iter().flat_map(|names| names.iter()));
        self.edition = transfer.orders.get(bank).cloned().or(self.edition.take());
    }

    /// Returns each party's count of editions.
    fn heed_log(&mut self, disk: &mut dyn Disk, log: Digest, me: Party) -> BTreeMap<Party, u64> {
        let (mut edition, mut counts) = (None, BTreeMap::new());
        let mut count = |party: Party, (serial, _): &Edition| {
            let count = counts.entry(party).or_insert(0);
            *count = serial.saturating_add(1).max(*count);
        };
        if let Some(mut ledger) = snapshot(disk, log) {
            ledger.editions.iter().for_each(|(party, edition)| count(*party, edition));
            edition = ledger.editions.remove(&me);
            self.words = ledger.words.into_iter().nth(me).map(|own| own.last).unwrap_or_default();
            self.tags.extend(ledger.recalled);
            for name in ledger.names {
                let usage = ledger.ended.get(&name).map_or(Usage::Interrupted, |how| (*how).into());
                self.names.entry(name).or_insert(usage);
            }
        }
        let settled = edition.as_ref().map(|(serial, _)| *serial);
        for (author, vote) in votes(disk, log) {
            if let Vote::Orders(edition) = &vote {
                count(author, edition);
            }
            match vote {
                _ if author != me => {}
                // Of two with one number, the later was made from the earlier's changes and more.
                Vote::Orders(new) if Some(new.0) > settled => {
                    edition = edition.into_iter().chain([new]).max_by_key(|(serial, _)| *serial);
                }
                Vote::Session(
                    Said::Approve((terms, _, serial)) | Said::ApproveWith((terms, _, serial), ..),
                ) => {
                    self.say(terms.name, Word { serial, proposal: Some(terms.proposal) });
                }
                Vote::Session(Said::Cancel(name, serial)) => {
                    self.say(name, Word { serial, proposal: None });
                }
                _ => {}
            }
        }
        self.words.retain(|name, _| !self.names.contains_key(name));
        self.edition = edition.map(|(_, tags)| tags).or(self.edition.take());
        counts
    }

    /// The tag that the edition has under an order's prefix, or under the name of a stamp.
    pub(super) fn listed(&self, slot: &str) -> Option<OrderTag> {
        self.edition.as_ref()?.get(&OrderTag::of(&slot)).copied()
    }

    fn say(&mut self, name: String, word: Word) {
        let last = self.words.entry(name).or_insert(word);
        if word.serial > last.serial {
            *last = word;
        }
    }
}

impl From<Ending> for Usage {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Cancelled => Self::Cancelled,
            Ending::Lapsed => Self::Lapsed,
            Ending::GivenUp => Self::GivenUp,
        }
    }
}

/// The name of the roster's own log. The logs of its founding and its rehearsal share the disk.
fn service_log(disk: &mut dyn Disk, roster: &Roster) -> Option<Digest> {
    let founding = |purpose: u8| Digest::of("tidewater 1 founding log", &(roster.id(), purpose));
    let with_blocks = BLOCKS.keys(disk).into_iter().map(|(log, _)| log);
    with_blocks.chain(SNAPSHOT.keys(disk)).find(|log| ![0, 1].map(founding).contains(log))
}

fn snapshot(disk: &mut dyn Disk, log: Digest) -> Option<LedgerHead> {
    let chunks = SNAPSHOT.get(disk, &log)?.chunks;
    let chunks = chunks.into_iter().map(|chunk| CHUNKS.get_bytes(disk, &(log, chunk)));
    let whole = chunks.collect::<Option<Vec<_>>>().unwrap_or_default().concat();
    let head = codec::decode_prefix::<(Cursor, u32, LedgerHead)>(&whole);
    if head.is_none() {
        disk.fail(DiskError("the snapshot of the earlier release's ledger does not decode".into()));
    }
    head.map(|((_, _, ledger), _)| ledger)
}

/// The votes in the stored blocks and parcels, each party's in the order in which it cast them.
fn votes(disk: &mut dyn Disk, log: Digest) -> Vec<(Party, Vote)> {
    let decoded = |author: Party, votes: Vec<Vec<u8>>| {
        Vec::from_iter(votes.iter().filter_map(|vote| Some((author, codec::decode(vote)?))))
    };
    let mut cast = Vec::new();
    let mut rounds = BTreeMap::new();
    for segment in BLOCKS.keys_under(disk, &log) {
        let blocks = BLOCKS.get(disk, &(log, segment)).unwrap_or_default();
        for block in blocks {
            rounds.extend(block.parcel.map(|(.., digest)| (digest, block.round)));
            cast.push(((block.round, 0), decoded(block.author, block.votes)));
        }
    }
    for digest in PARCELS.keys_under(disk, &log) {
        let parcel = PARCELS.get(disk, &(log, digest));
        let round = rounds.get(&digest).copied().unwrap_or_default();
        cast.extend(parcel.map(|it| ((round, it.sequence), decoded(it.author, it.votes))));
    }
    cast.sort_by_key(|(when, _)| *when);
    cast.into_iter().flat_map(|(_, votes)| votes).collect()
}

/// Only `Session` and `Orders` decode. The others keep their places.
#[derive(Deserialize)]
#[expect(clippy::large_enum_variant, reason = "few are ever held")]
enum Vote {
    Session(Said),
    Membership,
    In,
    Inherit,
    Trail,
    Orders(Edition),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the votes beside an approval are only skipped")]
enum Said {
    Approve(Approval),
    Cancel(String, u64),
    Recall,
    Shed,
    ApproveWith(Approval, bool, Option<LoggedTiming>),
}

type Approval = (Terms, Option<FilerTerms>, u64);
type Edition = (u64, OrderTags);

/// The ledger's first fields.
#[derive(Deserialize)]
struct LedgerHead {
    _approvals: Vec<(Terms, Option<FilerTerms>, PartySet)>,
    words: Vec<Words>,
    editions: BTreeMap<Party, Edition>,
    names: BTreeSet<String>,
    ended: BTreeMap<String, Ending>,
    _recalls: BTreeMap<(NameTag, Usage), PartySet>,
    recalled: UsedNames,
}

#[derive(Deserialize)]
struct Words {
    last: BTreeMap<String, Word>,
    _floor: u64,
    _opposed: BTreeSet<String>,
    _timings: BTreeMap<String, LoggedTiming>,
}

#[derive(Serialize, Deserialize)]
struct Snapshot {
    _round: u64,
    chunks: Vec<Digest>,
    _signatures: BTreeMap<Party, Vec<u8>>,
}

/// The log's own state, which comes first in a snapshot.
#[derive(Deserialize)]
struct Cursor {
    _round_and_index: [u64; 2],
    _ranks: [PartySet; 2],
    _halfway: Option<(Question, [PartySet; 2])>,
    _ordered: Vec<([PartySet; 2], BTreeMap<Label, PartySet>)>,
    _sequences_and_usage: [Vec<u64>; 2],
    _booked: BTreeMap<Label, u64>,
    _counters: [u64; 4],
}

type Question = (u64, PartySet, u64, Option<u64>);
type Label = (Party, u64, u64, Digest);

#[derive(Serialize, Deserialize)]
struct Block {
    _log: [u8; 8],
    author: Party,
    round: u64,
    _lags_and_tardy: [Vec<u8>; 2],
    _parents: Digest,
    _share: Vec<u8>,
    votes: Vec<Vec<u8>>,
    parcel: Option<Label>,
    _lacks: Vec<u8>,
    _pledges: Vec<Label>,
    _postpones: bool,
    _signature: Vec<u8>,
    _hints: BTreeMap<Party, Digest>,
}

#[derive(Serialize, Deserialize)]
struct Parcel {
    author: Party,
    sequence: u64,
    votes: Vec<Vec<u8>>,
}
