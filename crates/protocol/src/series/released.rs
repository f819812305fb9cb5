//! Series in the lasting state of release 7, and tables from release 5. These types never change, and their conversions may.

use super::{Day, Document, Publishing, deposits, state as today};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey, Revision, Signature, codec};
use tidewater_program::Job;

#[derive(Deserialize)]
pub(crate) struct Series {
    terms: TermsId,
    publications: Vec<Listed>,
    equivocation: Option<[Signed; 2]>,
    reviewed: Option<Publication>,
    carried: Option<Carried>,
    floors: BTreeMap<Signer, Revision>,
    overtaken: Option<Revision>,
    had_quorum: BTreeMap<String, Revision>,
    spent: BTreeMap<String, Revision>,
    version: Option<Version>,
    former: Option<Publication>,
    granted: Vec<u16>,
    checks: BTreeMap<String, Check>,
    nights: Vec<Fixed>,
    last: Option<LastNight>,
}

#[derive(Deserialize)]
pub(crate) struct Order {
    document: Digest,
    terms: TermsId,
    tables: Option<Digest>,
}

#[derive(Deserialize)]
struct TermsId {
    digest: Digest,
    publisher: Option<Signer>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
enum Signer {
    Key(PublicKey),
    Member(Digest),
}

#[derive(Deserialize)]
struct Publication {
    revision: Revision,
    tables: Digest,
    holidays: Vec<u16>,
}

#[derive(Deserialize)]
struct Listed {
    publication: Publication,
    signature: Option<(Digest, Signature)>,
    carriers: BTreeSet<String>,
    reviewers: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Signed {
    publication: Publication,
    roster: Digest,
    signature: Signature,
}

#[derive(Deserialize)]
struct Version {
    publication: Publication,
    reviewed: Publication,
}

#[derive(Deserialize)]
struct Fixed {
    name: String,
    revision: Revision,
    tables: [Digest; 2],
    age: u32,
    outdated: bool,
    refusers: BTreeSet<String>,
    proposal: Option<Digest>,
}

#[derive(Deserialize)]
struct LastNight {
    name: String,
    publication: (Revision, Digest),
    reviewed: Digest,
    nights: u32,
}

#[derive(Deserialize)]
struct Carried {
    terms: Digest,
    is_contested: bool,
    before: Option<Digest>,
}

#[derive(Deserialize)]
struct Check {
    candidate: Digest,
    granted: Digest,
    takes_publication: bool,
}

#[derive(Deserialize)]
pub(crate) struct Deposits {
    all: BTreeMap<u64, Deposit>,
    count: u64,
    t: usize,
}

#[derive(Deserialize)]
struct Deposit {
    prefix: String,
    digest: Digest,
    len: usize,
    owners: BTreeSet<String>,
    holders: BTreeSet<String>,
    is_secure: bool,
}

impl From<Series> for today::Series {
    fn from(old: Series) -> Self {
        let checks = old.checks.into_iter().map(|(bank, check)| (bank, check.into()));
        let nights = VecDeque::from_iter(old.nights.into_iter().map(today::Fixed::from));
        let opened = nights.iter().filter(|night| night.proposal.is_some()).cloned();
        Self {
            terms: old.terms.into(),
            publications: old.publications.into_iter().map(Into::into).collect(),
            equivocation: old.equivocation.map(|both| both.map(Into::into)),
            reviewed: old.reviewed.map(Into::into),
            carried: old.carried.map(Into::into),
            floors: old.floors.into_iter().map(|(by, floor)| (by.into(), floor)).collect(),
            overtaken: old.overtaken,
            had_quorum: old.had_quorum,
            spent: old.spent,
            version: old.version.map(Into::into),
            former: old.former.map(Into::into),
            granted: old.granted.into_iter().map(Day).collect(),
            unlisted: BTreeMap::new(),
            checks: checks.collect(),
            last: old.last.map(Into::into),
            opened: opened.map(Arc::new).collect(),
            nights,
        }
    }
}

impl From<Deposits> for deposits::Deposits {
    fn from(Deposits { all, count, t }: Deposits) -> Self {
        let all = all.into_iter().map(|(number, own)| (number, Arc::new(own.into())));
        Self { all: all.collect(), count, t }
    }
}

impl From<Deposit> for deposits::Deposit {
    fn from(Deposit { prefix, digest, len, owners, holders, is_secure }: Deposit) -> Self {
        Self { prefix, digest, len, owners, holders, decliners: BTreeSet::new(), is_secure }
    }
}

impl From<Carried> for today::Carried {
    fn from(Carried { terms, is_contested, before }: Carried) -> Self {
        Self { terms, is_contested, before }
    }
}

impl From<Check> for today::Check {
    fn from(Check { candidate, granted, takes_publication }: Check) -> Self {
        Self { candidate, granted, takes_publication }
    }
}

impl From<LastNight> for today::LastNight {
    fn from(LastNight { name, publication, reviewed, nights }: LastNight) -> Self {
        Self { name, publication, reviewed, nights }
    }
}

impl From<Order> for today::Order {
    fn from(old: Order) -> Self {
        Self { document: old.document, terms: old.terms.into(), tables: old.tables }
    }
}

impl From<TermsId> for today::TermsId {
    fn from(old: TermsId) -> Self {
        Self { digest: old.digest, publisher: old.publisher.map(Into::into) }
    }
}

impl From<Signer> for today::Signer {
    fn from(old: Signer) -> Self {
        match old {
            Signer::Key(key) => Self::Key(key),
            Signer::Member(name) => Self::Member(name),
        }
    }
}

impl From<Publication> for today::Publication {
    fn from(Publication { revision, tables, holidays }: Publication) -> Self {
        Self { revision, tables, holidays: holidays.into_iter().map(Day).collect() }
    }
}

impl From<Listed> for today::Listed {
    fn from(Listed { publication, signature, carriers, reviewers }: Listed) -> Self {
        Self { publication: publication.into(), signature, carriers, reviewers }
    }
}

impl From<Signed> for today::Signed {
    fn from(Signed { publication, roster, signature }: Signed) -> Self {
        Self { publication: publication.into(), roster, signature }
    }
}

impl From<Version> for today::Version {
    fn from(old: Version) -> Self {
        Self { publication: old.publication.into(), reviewed: old.reviewed.into() }
    }
}

impl From<Fixed> for today::Fixed {
    fn from(Fixed { name, revision, tables, age, outdated, refusers, proposal }: Fixed) -> Self {
        Self { name, revision, tables, age, outdated, refusers, proposal }
    }
}

/// Whether these are published tables of release 5, and its nights ran on them. It compared entries by position.
pub(super) fn takes(by: &Publishing, [reviewed, published]: [&Job; 2]) -> bool {
    fn allows<T: PartialEq>(by: &Publishing, [old, new]: [&BTreeMap<String, T>; 2]) -> bool {
        old.keys().chain(new.keys()).all(|name| old.get(name) == new.get(name) || by.allows(name))
    }
    published.source.is_empty()
        && allows(by, [&reviewed.axes, &published.axes])
        && allows(by, [&reviewed.maps, &published.maps])
        && allows(by, [&reviewed.params, &published.params])
}

impl today::Publication {
    /// Its digest, and the one that release 5 gave the same files, whose tables named no declarations.
    pub fn digests(&self, tables: &Document) -> [Digest; 2] {
        let rest = codec::decode_prefix::<String>(&tables.0).map_or(&[][..], |(_, rest)| rest);
        let bare = Document([&codec::encode(&"")[..], rest].concat().into());
        [self.digest(), Self { tables: bare.digest(), ..self.clone() }.digest()]
    }
}
