//! The polynomials of one section of a dealing.

use super::{Key, reader::Reader};
use std::ops::Range;
use tidewater_algebra::{Field, as_bytes};
use tidewater_base::Party;

/// One section's polynomials, blinding ones last, as their values at t+1 points: the seeded
/// parties', and then zero unless the secrets are random.
pub struct Polynomials<F> {
    seeded: Vec<Party>,
    rows: Vec<Row<F>>,
}

/// The values at one point. Pads are drawn when needed, which saves a third of a dealer's memory.
pub(super) enum Row<F> {
    Pad { key: Key, span: Range<usize> },
    Values(Vec<F>),
}

impl<F: Field> Polynomials<F> {
    pub(super) fn new(
        seeded: impl Iterator<Item = (Party, Key)>,
        secrets: Option<Vec<F>>,
        span: Range<usize>,
    ) -> Self {
        let (seeded, mut rows): (_, Vec<_>) =
            seeded.map(|(party, key)| (party, Row::Pad { key, span: span.clone() })).unzip();
        rows.extend(secrets.map(Row::Values));
        Self { seeded, rows }
    }

    /// The values at a seeded party's point.
    pub fn seeded_mut(&mut self, party: Party) -> Option<&mut [F]> {
        let position = self.seeded.iter().position(|&seeded| seeded == party)?;
        Some(self.rows[position].values_mut())
    }

    /// The values at zero, unless the secrets are random.
    #[cfg(test)]
    pub fn secrets_mut(&mut self) -> Option<&mut [F]> {
        self.rows.get_mut(self.seeded.len()).map(Row::values_mut)
    }

    pub(super) fn rows(&self) -> &[Row<F>] {
        &self.rows
    }
}

impl<F: Field> Row<F> {
    /// Some of the values. A pad is drawn into `scratch`.
    pub(super) fn read<'a>(&'a self, columns: Range<usize>, scratch: &'a mut Vec<F>) -> &'a [F] {
        match self {
            Self::Values(values) => &values[columns],
            Self::Pad { key, span } => {
                scratch.resize(columns.len(), F::ZERO);
                key.pad::<F>(span.start + columns.start).fill(scratch);
                scratch
            }
        }
    }

    pub(super) fn reader(&self) -> Reader<'_> {
        match self {
            Self::Values(values) => Reader::Plain(as_bytes(values)),
            Self::Pad { key, span } => Reader::Pad(key.pad::<F>(span.start)),
        }
    }

    fn values_mut(&mut self) -> &mut [F] {
        match self {
            Self::Values(values) => values,
            Self::Pad { key, span } => {
                *self = Self::Values(key.pad::<F>(span.start).vector(span.len()));
                self.values_mut()
            }
        }
    }
}
