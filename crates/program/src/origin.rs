//! Whose inputs a value depends on in one plan, whose tables and ranges may rule some out.
//!
//! A kept night's description has this, and the circuit depends on it, so every party of a release must work it out
//! alike. What a bank consents to goes by the [`Lineage`](crate::lineage::Lineage), which no table can change.

use crate::build::Interval;
use tidewater_base::PartySet;

/// What a value's entries are made from.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Origin {
    /// What varies along `bank`, and along `peer`.
    pub along: [Strand; 2],
    /// The banks whose inputs were combined into each entry.
    pub pooled: PartySet,
    /// Whether that combining weighted the banks or chose among them, so that it may have kept one.
    pub singles_out: bool,
    /// Whether filers' inputs matter to it. How many of them are counted is not known ahead.
    pub filers: bool,
    /// Whether its expression names anything of a kept night.
    pub kept: bool,
    /// The axes along which a bank's own figure is only repeated, as [bits](Origin::bit).
    pub spread: u64,
    /// The axes along which that figure was then compared or otherwise bent, as into the bins of a
    /// histogram.
    pub bins: u64,
    /// What the entries can be if only one bank has any figure but zero, where that is known. For a
    /// value with a row from each bank, it is about the other banks' rows.
    pub alone: Option<Interval>,
    /// The same if only one filer has any.
    pub filer_alone: Option<Interval>,
    /// The axes along which those two rest on a total that is only repeated, and so say nothing of a single entry.
    pub repeats: u64,
    /// How much one of its entries can say.
    pub grain: Grain,
    /// Whether it depends on a total by key of figures that may be negative.
    pub matched_signed: bool,
}

/// How much one entry of a value can say, from the least to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grain {
    /// The entry is 0 or 1, or else 0 or a key's number.
    Flag,
    /// The entry counts a few flags.
    Count,
    #[default]
    Amount,
}

/// How a value varies along an axis that has a position for each bank.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Strand {
    /// The banks whose own input shapes the entries at their position.
    pub own: PartySet,
    /// Whether something else tells the positions apart, such as an index or a rank.
    pub uneven: bool,
    /// Whether that acts on the banks' own inputs, other than by being added to them.
    weighted: bool,
    /// Whether its positions have this session's inputs, and whether they have a kept night's rows.
    pub is_filed: bool,
    pub is_kept: bool,
}

/// What an output shows, and what its `when` shows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shown {
    pub value: Origin,
    pub condition: Option<Origin>,
}

impl Origin {
    /// Of the [bits](Origin::bits), the one that says that single banks' rows have nothing else in them: no public
    /// value that differs between banks, and no repeat along an axis. Without it a reader assumes both.
    const PLAIN: u8 = 1 << 6;

    /// An input of each of these banks.
    pub fn input(banks: PartySet) -> Self {
        Self {
            along: [Strand { own: banks, is_filed: true, ..Strand::default() }, Strand::default()],
            alone: Some(Interval { low: 0, high: 0 }),
            ..Self::default()
        }
    }

    /// What a kept array's description says of it. Stored nights have these bits, so they never change.
    pub fn bits(self) -> u8 {
        let [bank, peer] = self.along.map(|strand| !strand.own.is_empty());
        let is_weighted = self.along.iter().any(|it| it.weighted && !it.own.is_empty());
        let singles_out = self.singles_out || is_weighted || self.bins != 0;
        let is_zero_alone = self.alone == Some(Interval { low: 0, high: 0 });
        let flags = [bank, peer, !self.pooled.is_empty(), singles_out, self.filers, is_zero_alone];
        let is_uneven = self.along.iter().any(|it| it.uneven && !it.own.is_empty());
        let is_plain = self.is_own() && !is_uneven && self.spread == 0;
        let bits = flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u8::from(flag));
        bits | if is_plain { Self::PLAIN } else { 0 }
    }

    /// The bits of an array that has entries of two nights.
    pub fn joint_bits(one: u8, other: u8) -> u8 {
        (one | other) & !Self::PLAIN | one & other
    }

    /// The same, as a later program among so many banks sees it, with these axes of its own.
    pub fn from_bits(bits: u8, banks: usize, axes: impl Iterator<Item = usize>) -> Self {
        let has = |bit: usize| bits >> bit & 1 == 1;
        let all = |bit| (0..banks).filter(|_| has(bit)).collect();
        let is_mixed = |axis| has(axis) && bits & Self::PLAIN == 0;
        let repeats = axes.filter(|_| is_mixed(0) || is_mixed(1));
        Self {
            along: [0, 1].map(|axis| Strand {
                own: all(axis),
                uneven: is_mixed(axis),
                ..Strand::default()
            }),
            spread: repeats.fold(0, |all, axis| all | Self::bit(axis)),
            pooled: all(2),
            singles_out: has(3),
            filers: has(4),
            alone: has(5).then_some(Interval { low: 0, high: 0 }),
            ..Self::default()
        }
    }

    /// What stands for an array of nights that are all missing: the banks' own rows, or else their total.
    pub fn of_missing(banks: usize, has_rows: bool) -> Self {
        let own = Self::input((0..banks).collect());
        if has_rows { own } else { own.summed(0) }
    }

    /// An axis in a set of them. `bank` and `peer` are in none, and a program's last axes may share a bit.
    pub fn bit(axis: usize) -> u64 {
        1 << axis.min(63) & !3
    }

    /// Whether its entries are single banks'.
    pub fn is_own(self) -> bool {
        self.along.iter().any(|strand| !strand.own.is_empty())
    }

    /// Every bank whose input matters to some entry.
    pub fn banks(self) -> PartySet {
        self.pooled | self.along[0].own | self.along[1].own
    }

    /// The same, with the positions along `axis` told apart.
    pub fn uneven(mut self, axis: usize) -> Self {
        if let Some(strand) = self.along.get_mut(axis) {
            strand.uneven = true;
        }
        self
    }

    /// A sum or a difference.
    pub fn plus(self, other: Self) -> Self {
        let strand = |axis: usize| {
            let a = self.along[axis];
            let b = other.along[axis];
            Strand {
                own: a.own | b.own,
                uneven: a.uneven || b.uneven,
                weighted: a.weighted || b.weighted,
                is_filed: a.is_filed || b.is_filed,
                is_kept: a.is_kept || b.is_kept,
            }
        };
        Self {
            along: [0, 1].map(strand),
            pooled: self.pooled | other.pooled,
            singles_out: self.singles_out || other.singles_out,
            filers: self.filers || other.filers,
            kept: self.kept || other.kept,
            spread: self.spread | other.spread,
            bins: self.bins | other.bins,
            alone: None,
            filer_alone: None,
            repeats: 0,
            grain: Grain::Amount,
            matched_signed: self.matched_signed || other.matched_signed,
        }
    }

    /// A product.
    pub fn times(self, other: Self) -> Self {
        let mut product = self.plus(other);
        for (axis, strand) in product.along.iter_mut().enumerate() {
            let weighs = |a: Self, b: Self| a.along[axis].uneven && !b.along[axis].own.is_empty();
            strand.weighted |= weighs(self, other) || weighs(other, self);
        }
        if self.is_own() && other.is_own() {
            product.bins |= product.spread;
        }
        product
    }

    /// Any other function, entry by entry. Set against other banks' inputs, it can rank the banks.
    pub fn bent(self) -> Self {
        let mut bent = self.times(self);
        for axis in 0..2 {
            // `1 - axis` is the other of `bank` and `peer`.
            let others = self.pooled | self.along[1 - axis].own;
            bent.along[axis].uneven |= !self.along[axis].own.is_empty() && !others.is_empty();
        }
        bent
    }

    /// The sum along an axis.
    pub fn summed(mut self, axis: usize) -> Self {
        if let Some(strand) = self.along.get_mut(axis).map(std::mem::take) {
            self.pooled = self.pooled | strand.own;
            self.singles_out |= strand.weighted && !strand.own.is_empty();
        }
        let kept = !Self::bit(axis);
        self.spread &= if self.is_own() { kept } else { 0 };
        self.bins &= kept;
        self
    }

    /// Anything else that does away with an axis: a choice among its positions, or their regrouping.
    pub fn chosen(mut self, axis: usize) -> Self {
        if let Some(strand) = self.along.get_mut(axis) {
            strand.weighted = true;
        }
        self.summed(axis)
    }

    /// With the positions of one axis mapped to those of another.
    pub fn mapped(self, from: usize, to: usize) -> Self {
        let mut mapped = self.chosen(from).uneven(to);
        let moved = |axes: u64| if axes & Self::bit(from) == 0 { 0 } else { Self::bit(to) };
        mapped.spread |= moved(self.spread);
        mapped.bins |= moved(self.bins);
        mapped
    }

    /// With one axis under another's name.
    pub fn renamed(self, from: usize, to: usize) -> Self {
        let moved = |axes: u64| match axes & Self::bit(from) {
            0 => axes,
            old => axes & !old | Self::bit(to),
        };
        Self { spread: moved(self.spread), bins: moved(self.bins), ..self }
    }

    /// The entries at one position on an axis.
    pub fn at(mut self, axis: usize, position: usize) -> Self {
        if let Some(strand) = self.along.get_mut(axis) {
            strand.own = strand.own.iter().filter(|&bank| bank == position).collect();
        }
        self.chosen(axis)
    }

    /// With `bank` and `peer` exchanged.
    pub fn swapped(mut self) -> Self {
        self.along.reverse();
        self
    }
}
