//! Decisions in the lasting state of release 5. These types never change, and their conversions may.

use super::state as today;
use crate::series::released::Order;
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc};
use tidewater_base::{Digest, Manifest, Revision};

#[derive(Deserialize)]
pub(crate) struct Decisions(BTreeMap<String, Row>);

#[derive(Deserialize)]
struct Row {
    entries: BTreeMap<Subject, (Decision, u64)>,
    taken: u64,
    has_imported: bool,
    extent: Option<Extent>,
}

#[derive(Deserialize)]
struct Extent {
    roster: Digest,
    lists: BTreeMap<String, u64>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
enum Subject {
    Approval(String),
    Cutoff(String),
    Extension(String),
    Abandonment(String),
    Book(String),
    Roster,
    Order(String),
    Token(String),
    Staging,
    Forget(String),
    Due(String),
}

#[derive(Deserialize)]
struct Decision {
    revision: Revision,
    serial: u32,
    value: Value,
    ended: bool,
}

#[derive(Deserialize)]
enum Value {
    Nothing,
    Digest(Digest),
    Roster { successor: Digest, at: Option<u64>, upgrade: Option<UpgradeTerms> },
    Release(Manifest),
    Order(Order),
}

#[derive(Deserialize)]
struct UpgradeTerms {
    to: Manifest,
    need: usize,
    test_only: bool,
}

impl From<Decisions> for today::Decisions {
    fn from(old: Decisions) -> Self {
        Self(old.0.into_iter().map(|(bank, row)| (bank, Arc::new(row.into()))).collect())
    }
}

impl From<Row> for today::Row {
    fn from(old: Row) -> Self {
        let entries = old.entries.into_iter().map(|(on, (mut it, came))| {
            // Its serial counted no earlier approval, so there may have been one.
            if matches!(on, Subject::Approval(_)) && it.revision > Revision::FIRST {
                it.serial = it.serial.max(2 + 2 * u32::from(it.ended));
            }
            (on.into(), (it.into(), came))
        });
        Self {
            entries: entries.collect(),
            taken: old.taken,
            has_imported: old.has_imported,
            extent: old.extent.map(|Extent { roster, lists }| today::Extent { roster, lists }),
        }
    }
}

impl From<Subject> for today::Subject {
    fn from(old: Subject) -> Self {
        match old {
            Subject::Approval(night) => Self::Approval(night),
            Subject::Cutoff(night) => Self::Cutoff(night),
            Subject::Extension(night) => Self::Extension(night),
            Subject::Abandonment(night) => Self::Abandonment(night),
            Subject::Book(night) => Self::Book(night),
            Subject::Roster => Self::Roster,
            Subject::Order(prefix) => Self::Order(prefix),
            Subject::Token(name) => Self::Token(name),
            Subject::Staging => Self::Staging,
            Subject::Forget(night) => Self::Forget(night),
            Subject::Due(night) => Self::Due(night),
        }
    }
}

impl From<Decision> for today::Decision {
    fn from(Decision { revision, serial, value, ended }: Decision) -> Self {
        Self { revision, serial, value: value.into(), ended }
    }
}

impl From<Value> for today::Value {
    fn from(old: Value) -> Self {
        let terms =
            |UpgradeTerms { to, need, test_only }| today::UpgradeTerms { to, need, test_only };
        match old {
            Value::Nothing => Self::Nothing,
            Value::Digest(digest) => Self::Digest(digest),
            Value::Roster { successor, at, upgrade } => {
                Self::Roster { successor, at, upgrade: upgrade.map(terms) }
            }
            Value::Release(manifest) => Self::Release(manifest),
            Value::Order(order) => Self::Order(order.into()),
        }
    }
}

#[test]
fn a_later_revision_of_an_approval_may_follow_another() {
    for (revision, follows) in [(1, false), (2, true)] {
        let revision = Revision::new(revision).unwrap();
        let old = Decision { revision, serial: 0, value: Value::Nothing, ended: false };
        let entries = [(Subject::Approval("n".into()), (old, 0))].into_iter().collect();
        let row = today::Row::from(Row { entries, taken: 1, has_imported: true, extent: None });
        assert_eq!(row.iter().next().unwrap().1.follows_another(), follows);
    }
}
