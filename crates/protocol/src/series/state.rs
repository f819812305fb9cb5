//! A series as the ledger has it. It outlasts rosters, so it knows banks by their names.

use super::day::Day;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey, Revision, Roster, Signature};

/// Who publishes a series' tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signer {
    /// An outsider with this key.
    Key(PublicKey),
    /// A member, by a digest of its name, with whichever key the roster gives it.
    Member(Digest),
}

/// What the ledger needs to know of standing terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TermsId {
    /// Their document's digest.
    pub digest: Digest,
    /// Their publisher, unless they include the tables.
    pub publisher: Option<Signer>,
}

/// A bank's standing order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The digest of its own document, which is the bank's secret.
    pub document: Digest,
    /// The standing terms that it names.
    pub terms: TermsId,
    /// The tables that came with it. They are the bank's review until a night opens, and its publication
    /// if it is the publisher.
    pub tables: Option<Digest>,
}

/// What a publisher publishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The publisher's number. Tables that only banks have given have 0.
    pub revision: Revision,
    /// The digest of the tables' document.
    pub tables: Digest,
    /// Dates without a night.
    pub holidays: BTreeSet<Day>,
}

/// A publication with its publisher's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// What is signed.
    pub publication: Publication,
    /// The fingerprint of the roster that it is for.
    pub roster: Digest,
    /// The signature on its [statement](Publication::statement).
    pub signature: Signature,
}

/// A publication that the ledger has taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// What was published.
    pub publication: Publication,
    /// The roster and the signature, unless it came with a member's order or across an upgrade.
    pub signature: Option<(Digest, Signature)>,
    /// The members that say that they have its tables.
    pub carriers: BTreeSet<String>,
    /// The banks that have reviewed it by its revision, under the terms in force.
    pub reviewers: BTreeSet<String>,
}

/// What a job is built from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// The newest publication that a quorum has found within the publisher's limits.
    pub publication: Publication,
    /// The last that t+1 banks had reviewed by then.
    pub reviewed: Publication,
}

/// A night whose version is fixed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fixed {
    /// The session's name.
    pub name: String,
    /// The revision of its publication.
    pub revision: Revision,
    /// The digests of that publication's tables, and of the reviewed ones.
    pub tables: [Digest; 2],
    /// How many nights had opened on that publication before.
    pub age: u32,
    /// Whether there was a newer one, which was not in force.
    pub outdated: bool,
    /// The banks that cannot approve it on these tables.
    pub refusers: BTreeSet<String>,
    /// The digest of the proposal that it has opened on, if orders have built that from these tables.
    pub proposal: Option<Digest>,
}

/// The last night to open, which changes are measured from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastNight {
    /// The session's name.
    pub name: String,
    /// The revision and the tables of its publication.
    pub publication: (Revision, Digest),
    /// Its reviewed tables.
    pub reviewed: Digest,
    /// How many nights have opened on that publication.
    pub nights: u32,
}

/// Where reviewed tables come from, if they were reviewed under earlier terms and no night has opened since.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Carried {
    /// The last terms that they are known to hold for.
    pub terms: Digest,
    /// Whether t+1 banks have given other tables with the new terms.
    pub is_contested: bool,
    /// The terms before those, if they crossed uncontested. Banks that order after the quorum count too.
    pub before: Option<Digest>,
}

/// What a bank has found of a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Check {
    pub candidate: Digest,
    /// The digest of the holidays that it grants.
    pub granted: Digest,
    pub takes_publication: bool,
}

/// A prefix whose standing terms a quorum's orders have named.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// The last standing terms that had a quorum.
    pub terms: TermsId,
    /// The last publications, oldest first. None is older than the reviewed one.
    pub publications: VecDeque<Listed>,
    /// Two publications that the publisher has signed under one revision. The first counts.
    pub equivocation: Option<[Signed; 2]>,
    /// What t+1 banks have reviewed last.
    pub reviewed: Option<Publication>,
    pub(super) carried: Option<Carried>,
    /// The last revision that each publisher has published under earlier terms.
    pub(super) floors: BTreeMap<Signer, Revision>,
    /// The order that a publishing member had at its last signed publication. Its tables are older than that.
    pub(super) overtaken: Option<Revision>,
    /// For each bank, the revision of the last order whose terms have been in force, and then replaced.
    pub(super) had_quorum: BTreeMap<String, Revision>,
    /// For each bank, the revision of the last order whose tables no longer count as a review.
    pub(super) spent: BTreeMap<String, Revision>,
    /// The last version that a quorum has checked.
    pub version: Option<Version>,
    /// The publication that was in force when the terms changed, until it is checked under the new ones.
    pub(super) former: Option<Publication>,
    /// The holidays that the publisher's word alone has given. They count against its limit for a year.
    pub granted: BTreeSet<Day>,
    /// The days that were [holidays](super::holidays), each with the banks that say that it has yet to pass.
    pub(super) unlisted: BTreeMap<Day, BTreeSet<String>>,
    /// Each bank's last check.
    pub(super) checks: BTreeMap<String, Check>,
    /// The last nights that t+1 banks have called due, oldest first.
    pub nights: VecDeque<Fixed>,
    /// The last of them to open.
    pub last: Option<LastNight>,
    /// The nights that have opened on their versions, under any terms, oldest first.
    pub opened: VecDeque<Arc<Fixed>>,
}

/// The version that is to be checked next, with all that its verdict depends on.
#[derive(Clone, PartialEq, Serialize)]
pub(super) struct Candidate {
    pub terms: Digest,
    pub version: Version,
    /// Where its reviewed tables come from, unless they are known to hold for these terms.
    pub carried: Option<Carried>,
    /// The tables that its changes are measured from: those of the last night to open, and of the last
    /// to be due, which may yet open. The reviewed ones stand for those of a night from before their review.
    pub baselines: [Digest; 2],
    /// Whether its reviewed tables have yet to come into force, which they do without the publication too.
    pub is_review: bool,
    pub last_night: Option<String>,
    pub granted: BTreeSet<Day>,
}

impl Signer {
    /// The member of this name.
    pub fn member(name: &str) -> Self {
        Self::Member(Digest::of("tidewater 1 publishing member", name))
    }

    pub(super) fn key(self, roster: &Roster) -> Option<PublicKey> {
        match self {
            Self::Key(key) => Some(key),
            Self::Member(_) => {
                let card = roster.cards().iter().find(|card| Self::member(&card.name) == self);
                card.map(|card| card.signing_key)
            }
        }
    }
}

impl Publication {
    /// What a review names.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 publication", self)
    }

    /// What its publisher signs. No other consortium or series takes it.
    pub fn statement(&self, roster: Digest, prefix: &str) -> Digest {
        Digest::of("tidewater 1 published", &(roster, prefix, self))
    }
}

impl Candidate {
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 candidate version", self)
    }

    /// The standing terms and those that tables are carried from, the published tables, the reviewed ones
    /// and the baselines.
    pub fn documents(&self) -> [Digest; 6] {
        let ([published, reviewed], [opened, due]) = (self.version.tables(), self.baselines);
        let earlier = self.carried.map_or(self.terms, |it| it.terms);
        [self.terms, earlier, published, reviewed, opened, due]
    }
}

impl Version {
    /// The digests of the published tables and of the reviewed ones.
    pub fn tables(&self) -> [Digest; 2] {
        [self.publication.tables, self.reviewed.tables]
    }
}

impl Series {
    /// The version that the next night takes.
    pub fn in_force(&self) -> Option<&Version> {
        self.version.as_ref()
    }

    /// The newest publication.
    pub fn newest(&self) -> Option<&Publication> {
        self.publications.back().map(|listed| &listed.publication)
    }

    /// The highest revision that its publisher has given, under any terms.
    pub fn highest_revision(&self) -> Option<Revision> {
        self.newest().map(|it| it.revision).max(self.floor())
    }

    pub(super) fn floor(&self) -> Option<Revision> {
        self.floors.get(&self.terms.publisher?).copied()
    }

    /// The publication of this revision, if it is among the last.
    pub fn listed(&self, revision: Revision) -> Option<&Listed> {
        self.publications.iter().find(|listed| listed.publication.revision == revision)
    }

    /// The night of this name, if its version is fixed.
    pub fn night(&self, name: &str) -> Option<&Fixed> {
        self.nights.iter().find(|night| night.name == name)
    }

    /// The night of this name that has opened on its version, even under earlier terms.
    pub fn opened_night(&self, name: &str) -> Option<&Fixed> {
        self.opened.iter().rfind(|night| night.name == name).map(Arc::as_ref)
    }

    /// Whether a review or a publication has yet to come into force.
    pub fn has_candidate(&self) -> bool {
        self.candidate().is_some()
    }

    /// Whether the terms of this order of a bank's have been in force since it was set, and then replaced.
    pub fn has_left(&self, bank: &str, revision: Revision) -> bool {
        self.had_quorum.get(bank) >= Some(&revision)
    }

    /// Whether this bank is the publisher, and has published since it set this order.
    pub fn has_overtaken(&self, bank: &str, revision: Revision) -> bool {
        self.terms.publisher == Some(Signer::member(bank)) && self.overtaken >= Some(revision)
    }

    /// Why the newest publication needs reviews whatever it changes, if it does.
    pub fn awaits_reviews(&self) -> Option<&'static str> {
        let newest = self.newest()?.revision;
        if self.reviewed.is_none() {
            return Some("the series has no reviewed tables yet");
        }
        let is_left_over =
            self.version.as_ref()?.publication.revision < newest && Some(newest) <= self.floor();
        is_left_over.then_some("it was published under earlier terms")
    }

    /// A review comes into force first, and no newer publication with it, so that none can hold it up.
    pub(super) fn candidate(&self) -> Option<Candidate> {
        let reviewed = self.reviewed.as_ref()?;
        let in_force = self.version.as_ref().map(|it| &it.publication).or(self.former.as_ref());
        let in_force = in_force.filter(|it| it.revision > reviewed.revision).unwrap_or(reviewed);
        let is_review = self.version.as_ref().is_none_or(|it| it.reviewed != *reviewed);
        let is_new =
            |it: &&Publication| Some(it.revision) > self.floor().max(Some(in_force.revision));
        let publication = if is_review { in_force } else { self.newest().filter(is_new)? };
        let opened =
            self.last.as_ref().map(|it| (it.publication.0, [it.publication.1, it.reviewed]));
        let due = self.nights.back().map(|night| (night.revision, night.tables));
        let baseline = |night: Option<(Revision, [Digest; 2])>| {
            let later = night.filter(|it| it.0 > reviewed.revision && it.1[1] == reviewed.tables);
            later.map_or(reviewed.tables, |(_, tables)| tables[0])
        };
        Some(Candidate {
            terms: self.terms.digest,
            version: Version { publication: publication.clone(), reviewed: reviewed.clone() },
            carried: self.carried.filter(|it| it.terms != self.terms.digest),
            baselines: [opened, due.or(opened)].map(baseline),
            is_review,
            last_night: self.last.as_ref().map(|night| night.name.clone()),
            granted: self.granted.clone(),
        })
    }
}
