//! Decisions in the lasting state of release 7. These types never change, and their conversions may.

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
    has_offered_token: bool,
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
    ForgettingRoster { successor: Digest, at: Option<u64> },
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
        let entries = old.entries.into_iter();
        let entries = entries.map(|(subject, (own, came))| (subject.into(), (own.into(), came)));
        let (taken, has_offered_token) = (old.taken, old.has_offered_token);
        Self { entries: entries.collect(), taken, has_offered_token }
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
            Value::ForgettingRoster { successor, at } => Self::ForgettingRoster { successor, at },
        }
    }
}
