//! A series in the lasting state of release 5, and its tables. These types never change, and their conversions may.

use super::{Day, Document, Publishing, state as today};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::{Digest, PublicKey, Revision, Signature, codec};
use tidewater_program::Job;

#[derive(Deserialize)]
pub(crate) struct Series {
    terms: TermsId,
    publications: Vec<Listed>,
    equivocation: Option<[Signed; 2]>,
    reviewed: Option<Publication>,
    has_review: bool,
    spent: BTreeMap<String, Revision>,
    version: Option<Version>,
    former: Option<Publication>,
    granted: Vec<u16>,
    checks: BTreeMap<String, (Digest, Digest)>,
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

#[derive(Deserialize)]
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
}

#[derive(Deserialize)]
struct LastNight {
    name: String,
    publication: (Revision, Digest),
    nights: u32,
}

impl From<Series> for today::Series {
    fn from(old: Series) -> Self {
        let carried = today::Carried { terms: old.terms.digest, is_contested: false, before: None };
        let last = old.last.map(|LastNight { name, publication, nights }| {
            let fixed = old.nights.iter().find(|it| it.name == name).map(|it| it.tables[1]);
            let reviewed = fixed.or(old.reviewed.as_ref().map(|it| it.tables)).unwrap_or_default();
            today::LastNight { name, publication, reviewed, nights }
        });
        // They end with their epoch.
        drop(old.checks);
        Self {
            terms: old.terms.into(),
            publications: old.publications.into_iter().map(Into::into).collect(),
            equivocation: old.equivocation.map(|both| both.map(Into::into)),
            reviewed: old.reviewed.map(Into::into),
            carried: (!old.has_review).then_some(carried),
            floors: BTreeMap::new(),
            overtaken: None,
            had_quorum: BTreeMap::new(),
            spent: old.spent,
            version: old.version.map(Into::into),
            hold: None,
            former: old.former.map(Into::into),
            granted: old.granted.into_iter().map(Day).collect(),
            checks: BTreeMap::new(),
            nights: old.nights.into_iter().map(Into::into).collect(),
            last,
        }
    }
}

impl From<Order> for today::Order {
    fn from(old: Order) -> Self {
        Self { document: old.document, terms: old.terms.into(), tables: old.tables }
    }
}

impl From<TermsId> for today::TermsId {
    fn from(old: TermsId) -> Self {
        let publisher = old.publisher.map(|signer| match signer {
            Signer::Key(key) => today::Signer::Key(key),
            Signer::Member(name) => today::Signer::Member(name),
        });
        Self { digest: old.digest, publisher }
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
    fn from(Fixed { name, revision, tables, age, outdated }: Fixed) -> Self {
        Self { name, revision, tables, age, outdated, refusers: [].into(), proposal: None }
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
