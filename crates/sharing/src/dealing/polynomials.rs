//! The polynomials of one section of a dealing.

use super::Key;
use super::shape::{Place, Span};
use std::ops::Range;
use tidewater_algebra::ring::{Column, ColumnViewMut, Matrix};
use tidewater_base::Party;

/// One section's polynomials, blinding ones last, as their values at the points that define
/// them: the padded parties', and then zero if the secrets are chosen.
pub struct Polynomials {
    span: Span,
    #[cfg_attr(
        not(any(test, feature = "hooks")),
        expect(dead_code, reason = "only a cheat reads it")
    )]
    seeded: Vec<Party>,
    rows: Vec<Row>,
}

/// The values at one point. Pads are drawn when needed, which saves a third of a dealer's memory.
enum Row {
    Pad(Key),
    Values(Vec<Column>),
}

impl Polynomials {
    pub(super) fn new(
        seeded: impl Iterator<Item = (Party, Key)>,
        secrets: Option<Vec<Column>>,
        span: Span,
    ) -> Self {
        let (seeded, mut rows): (_, Vec<_>) =
            seeded.map(|(party, key)| (party, Row::Pad(key))).unzip();
        rows.extend(secrets.map(Row::Values));
        Self { span, seeded, rows }
    }

    /// The values at a seeded party's point.
    #[cfg(any(test, feature = "hooks"))]
    pub fn seeded_mut(&mut self, party: Party) -> Option<&mut [Column]> {
        self.values_mut(self.seeded.iter().position(|&seeded| seeded == party)?)
    }

    /// The values at zero, unless the secrets are random.
    #[cfg(test)]
    pub fn secrets_mut(&mut self) -> Option<&mut [Column]> {
        self.values_mut(self.seeded.len())
    }

    /// Overwrites `target` with these elements of a column's values at the point of this number.
    pub(super) fn read<'a>(
        &self,
        point: usize,
        place: &Place,
        range: Range<usize>,
        target: impl Into<ColumnViewMut<'a>>,
    ) {
        match &self.rows[point] {
            Row::Pad(key) => key.pad(place).fill(range.start, target),
            Row::Values(all) => target.into().copy_from(all[self.span.position(place)].part(range)),
        }
    }

    /// Overwrites `deltas` with these entries of a column of the deltas of the parties that have `keys`.
    /// `matrix` takes the defining values to those parties' points.
    pub(super) fn write_deltas(
        &self,
        matrix: &Matrix,
        keys: &[&Key],
        place: &Place,
        entries: Range<usize>,
        mut deltas: Vec<ColumnViewMut>,
    ) {
        let mut values = Column::zeros(place.extent.modulus, matrix.cols() * entries.len());
        for (point, row) in values.view_mut().chunks_mut(entries.len()).into_iter().enumerate() {
            self.read(point, place, entries.clone(), row);
        }
        // Interpolation gives each receiver's shares, and its delta is those less its pad.
        matrix.apply_into(&values.chunks(entries.len()), &mut deltas);
        for (delta, key) in deltas.into_iter().zip(keys) {
            key.pad(place).sub_from(entries.start, delta);
        }
    }

    #[cfg(any(test, feature = "hooks"))]
    fn values_mut(&mut self, point: usize) -> Option<&mut [Column]> {
        let row = self.rows.get_mut(point)?;
        if let Row::Pad(key) = row {
            let draw =
                |place: &Place| key.pad(place).column(place.extent.modulus, place.extent.len);
            *row = Row::Values(self.span.places().map(draw).collect());
        }
        let Row::Values(values) = row else { return None };
        Some(values)
    }
}
