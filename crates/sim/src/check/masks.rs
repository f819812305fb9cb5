//! Finds a reused mask from the wire alone.
//!
//! A masked value is uniform in the field, and the secrets of simulated programs are small. So if
//! one mask hides two secrets, two opened values are close, which chance all but never makes them.

use super::{Breach, Promise, Tally};
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_algebra::{F61, F127, Field, FieldKind, from_bytes, lagrange, point};
use tidewater_base::{Committee, Party};
use tidewater_protocol::Id;
use tidewater_sharing::opening::Hop;

/// Values below this are outputs, which have no mask.
const SMALL: u128 = 1 << 32;
/// Among 10,000 uniform values of the narrow field, two are this close once in 10^7 runs.
const CLOSE: u128 = 1 << 11;

/// What honest parties sent in one opening, leaving out digests.
#[derive(Default)]
struct Sent {
    /// For each sender, its first hop's first recipient and message.
    first: BTreeMap<Party, (Party, Bytes)>,
    /// Some sender gave two recipients the same, so that is the whole batch.
    direct: bool,
    second: BTreeMap<Party, Bytes>,
}

pub(super) struct Masks {
    committee: Committee,
    /// The field of each session.
    pub fields: BTreeMap<Id, FieldKind>,
    /// By session, attempt, step and chunk.
    openings: BTreeMap<(Id, Id, u64, u8), Sent>,
    /// By session and repair lot.
    repairs: BTreeMap<(Id, Id), Sent>,
}

impl Masks {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            fields: BTreeMap::new(),
            openings: BTreeMap::new(),
            repairs: BTreeMap::new(),
        }
    }

    pub fn record(
        &mut self,
        at: (Id, Id, u64, u8),
        hop: Hop,
        (from, to): (Party, Party),
        m: &Bytes,
    ) {
        let sent = self.openings.entry(at).or_default();
        match hop {
            _ if m.len() % 2 == 1 => {}
            Hop::First => {
                let (recipient, message) = sent.first.entry(from).or_insert((to, m.clone()));
                sent.direct |= *recipient != to && message == m;
            }
            Hop::Second => _ = sent.second.insert(from, m.clone()),
        }
    }

    /// The party under repair can interpolate all that its helpers send.
    pub fn record_repair(&mut self, at: (Id, Id), (from, to): (Party, Party), shares: &Bytes) {
        let sent = self.repairs.entry(at).or_default();
        sent.direct = true;
        sent.first.insert(from, (to, shares.clone()));
    }

    pub fn conclude(&self, tally: &mut Tally) -> Result<(), Breach> {
        self.search::<F61>(tally)?;
        self.search::<F127>(tally)
    }

    fn search<F: Field>(&self, tally: &mut Tally) -> Result<(), Breach> {
        let mut masked = Vec::new();
        for (at, sent) in self.openings.iter().filter(|(at, _)| self.fields[&at.0] == F::KIND) {
            let values = self.opened::<F>(sent).unwrap_or_default().into_iter().map(F::to_i128);
            masked.extend(values.filter(|v| v.unsigned_abs() >= SMALL).map(|value| (value, *at)));
        }
        for (at, sent) in self.repairs.iter().filter(|(at, _)| self.fields[&at.0] == F::KIND) {
            let values = self.opened::<F>(sent).unwrap_or_default().into_iter().map(F::to_i128);
            masked.extend(values.map(|value| (value, (at.0, at.1, 0, 0))));
        }
        tally.add("masked values compared", masked.len() as u64);
        masked.sort_unstable();
        masked.array_windows().try_for_each(|[(a, here), (b, there)]| {
            let gap = a.abs_diff(*b);
            let why = || format!("values opened in {here:?} and {there:?} differ by only {gap}");
            Promise::Privacy.require(gap == 0 || gap > CLOSE, why)
        })
    }

    /// The opened values, if t+1 honest parties sent data.
    fn opened<F: Field>(&self, sent: &Sent) -> Option<Vec<F>> {
        let needed = self.committee.t() + 1;
        let (messages, targets): (Vec<_>, Vec<F>) = if sent.direct && sent.second.is_empty() {
            (sent.first.iter().map(|(from, (_, m))| (from, m)).collect(), vec![F::ZERO])
        } else {
            (sent.second.iter().collect(), (0..needed).map(point).collect())
        };
        let messages = messages.get(..needed)?;
        let points: Vec<F> = messages.iter().map(|(from, _)| point(**from)).collect();
        let rows = messages.iter().map(|(_, m)| from_bytes(m)).collect::<Option<Vec<Vec<F>>>>()?;
        let rows: Vec<_> = rows.iter().map(Vec::as_slice).collect();
        Some(lagrange(&points, &targets).apply(&rows).concat())
    }
}
