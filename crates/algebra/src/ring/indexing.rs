//! Operations that place or pick digits by public indexes.

use super::modulus::Prime;
use super::{Column, ColumnView, ColumnViewMut, MAX_DIGITS, Modulus, Scalar};
use crate::mersenne::F61;
use bytemuck::{Pod, cast_slice, cast_slice_mut};

impl Column {
    /// A column of these numbers, which must be below the prime.
    pub fn from_small(modulus: Modulus, values: &[u8]) -> Self {
        assert!(values.iter().max().is_none_or(|&most| u128::from(most) < modulus.prime()));
        let mut column = Self::zeros(modulus, values.len());
        let lowest = column.plane_mut(0);
        match modulus.width() {
            1 => lowest.iter_mut().zip(values).for_each(|(word, &value)| *word = value.into()),
            width => (lowest.chunks_mut(width).zip(values))
                .for_each(|(words, &value)| words[0] = value.into()),
        }
        column
    }

    /// For each i, element i of the columns `values[i]` and `values[i] + 1` of a staircase: a column
    /// of ones, then `table`, then zeros. If the table says whether some x is above 0, 1, 2 and so
    /// on, these say whether x is at least the value and whether it is above. All have one digit.
    pub fn steps(table: &[ColumnView], values: &[u8]) -> [Self; 2] {
        fn pick<T: Pod>(stairs: &[ColumnView], values: &[u8], [low, high]: &mut [Column; 2]) {
            // With all 17 stairs present and the value masked to four bits, picking a stair needs
            // no bounds check.
            let stairs: [&[T]; 17] = std::array::from_fn(|at| {
                &cast_slice(stairs[at.min(stairs.len() - 1)].plane(0))[..values.len()]
            });
            let [low, high] = [low, high].map(|column| cast_slice_mut(column.plane_mut(0)));
            for (at, ((low, high), &value)) in low.iter_mut().zip(high).zip(values).enumerate() {
                let step = usize::from(value & 15);
                *low = stairs[step][at];
                *high = stairs[step + 1][at];
            }
        }
        let modulus = table[0].modulus();
        let len = values.len();
        assert!(modulus.digits() == 1 && table.len() < 16, "no table of a leaf");
        let ends = [Self::filled(modulus.one(), len), Self::zeros(modulus, len)];
        let stairs = [&[ends[0].view()], table, &[ends[1].view()]].concat();
        let mut picked = [(); 2].map(|()| Self::zeros(modulus, len));
        match modulus.prime {
            Prime::Small(_) => pick::<u16>(&stairs, values, &mut picked),
            Prime::Mersenne61 => pick::<F61>(&stairs, values, &mut picked),
        };
        picked
    }
}

impl ColumnViewMut<'_> {
    /// Overwrites these elements with those of `source` at these places.
    pub fn gather_from(&mut self, source: ColumnView, places: &[u32]) {
        fn copy<T: Pod>(to: &mut [u16], from: &[u16], places: &[u32], is_run: &[bool]) {
            let (to, from) = (cast_slice_mut::<_, T>(to), cast_slice::<_, T>(from));
            let each = |to: &mut [T], places: &[u32]| {
                to.iter_mut().zip(places).for_each(|(to, &place)| *to = from[place as usize]);
            };
            let ((to, last), (places, rest)) = (to.as_chunks_mut(), places.as_chunks::<RUN>());
            for ((to, places), &is_run) in to.iter_mut().zip(places).zip(is_run) {
                if is_run { *to = [from[places[0] as usize]; RUN] } else { each(to, places) }
            }
            each(last, rest);
        }
        // Neighbours often have one place, as the cells of a group do.
        const RUN: usize = 8;
        assert_eq!(self.len(), places.len(), "not one place for each element");
        let is_run = places.as_chunks::<RUN>().0.iter().map(|run| *run == [run[0]; RUN]);
        let (modulus, is_run) = (self.modulus(), Vec::from_iter(is_run));
        for (to, from) in self.planes.iter_mut().zip(source.cut(modulus).planes()) {
            match modulus.prime {
                _ if places.is_empty() => {}
                Prime::Small(_) => copy::<u16>(to, from, places, &is_run),
                Prime::Mersenne61 => copy::<F61>(to, from, places, &is_run),
            }
        }
    }
}

impl ColumnView<'_> {
    /// These bits of one digit of each element. They must fit a byte. Of shares, they are no shares.
    pub fn bits(self, digit: usize, bits: std::ops::Range<u32>) -> Vec<u8> {
        assert!(bits.len() <= 8, "too many bits for a byte");
        let (plane, all) = (self.plane(digit), (1 << bits.len()) - 1);
        match self.modulus().prime {
            Prime::Small(_) => plane.iter().map(|&word| (word >> bits.start & all) as u8).collect(),
            Prime::Mersenne61 => {
                self.field().iter().map(|it| ((it.0 >> bits.start) as u16 & all) as u8).collect()
            }
        }
    }

    /// `len` sums, of which number `targets[i]` has element i.
    pub fn scatter(self, targets: &[u32], len: usize) -> Column {
        fn add(sums: &mut [F61], values: &[F61], targets: &[u32]) {
            values.iter().zip(targets).for_each(|(&value, &target)| {
                sums[target as usize] = sums[target as usize] + value
            });
        }
        assert_eq!(self.len(), targets.len(), "not one target for each element");
        let modulus = self.modulus();
        let digits = self.modulus().digits();
        match modulus.prime {
            Prime::Small(_) => {
                // A run of one target is summed at once, which is several times faster.
                let mut sums = vec![0; len * digits];
                let mut start = 0;
                let planes: [&[u16]; MAX_DIGITS] =
                    std::array::from_fn(|at| self.plane(at.min(digits - 1)));
                for run in targets.chunk_by(u32::eq) {
                    let own = &mut sums[run[0] as usize * digits..][..digits];
                    for (sum, plane) in own.iter_mut().zip(planes) {
                        let digits = plane[start..][..run.len()].iter();
                        *sum =
                            digits.fold(*sum, |sum, &digit| u64::wrapping_add(sum, digit.into()));
                    }
                    start += run.len();
                }
                Column::from_scalars(
                    modulus,
                    sums.chunks(digits).map(|sums| Scalar::carried(modulus, sums)),
                )
            }
            Prime::Mersenne61 => {
                let mut sums = Column::zeros(modulus, len);
                add(sums.view_mut().field_mut(), self.field(), targets);
                sums
            }
        }
    }
}
