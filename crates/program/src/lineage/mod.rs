//! Whose figures a value is made from, and what tells their owners apart, from the program's text alone.
//!
//! No table's values and no range enter into it, so it holds for every night of a series, whatever is published.
//! It errs towards showing more: `0 * x` is still made from `x`. See `journal/consent-rule.md`.

mod trace;

pub(crate) use trace::trace;

use crate::origin::Origin;

/// `bank` and `peer` are the first two axes, and a filer's row has the third strand.
const BANK: usize = 0;
const PEER: usize = 1;
const FILER: usize = 2;
/// The next axis, in a program that reads.
const NIGHT: usize = PEER + 1;
/// Among [bins](Lineage::bins), the positions of `bank` or `peer` where the program numbers them.
const MEMBER_BINS: u64 = 1;

/// What a value's entries are made from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Lineage {
    /// What varies along `bank`, along `peer`, and from filer to filer.
    along: [Strand; 3],
    /// Its other axes, as [bits](Origin::bit).
    axes: u64,
    /// Whether several banks' figures were combined into each entry, and whether several filers' were.
    pub pooled: bool,
    pub filers: bool,
    /// Whether that combining weighted the banks or chose among them, so that it may have kept one.
    pub picks: bool,
    /// Whether it did so by anything but their figures.
    pub by_name: bool,
    /// Whether it did so by a bank's input over `peer`, and by a total of such inputs.
    pub steered: bool,
    pub swayed: bool,
    /// Whether it depends on an input over `peer` at all.
    has_peer_input: bool,
    /// The axes along which each combined figure was only repeated, and then bent, as into the bins of a histogram.
    bins: u64,
    /// The axes along which it was compared in that way, and whether such flags were then added up.
    steps: u64,
    pub counts_steps: bool,
    /// Whether a table or an index tells the positions of any axis apart.
    pub has_positions: bool,
    /// Whether a combined value was then compared with something.
    pub compared: bool,
    /// Whether it depends on a kept night, on a total by key, and on `key`.
    pub kept: bool,
    pub matched: bool,
    pub names_keys: bool,
}

/// How a value varies along an axis that has a position for each bank or filer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Strand {
    /// Whether the entries at a position have its holder's own figures.
    own: bool,
    /// Whether they have what the row's bank has filed about that holder, and a total of what all banks have.
    asked: bool,
    heard: bool,
    /// Whether the program or its tables tell the positions apart.
    named: bool,
    /// Whether anything but their holders' own figures does, such as that, or a rank.
    uneven: bool,
    /// Whether `uneven`, `named`, `asked` and `heard` act on the figures, other than by being added to them.
    weighted: bool,
    weighted_by_name: bool,
    chosen: bool,
    voted: bool,
    /// Whether its own figures are of this session, of a kept night, and of a kept night that no axis tells any more.
    is_filed: bool,
    is_kept: bool,
    has_lost_night: bool,
    /// The other axes along which the holder's own figures vary, and those that are their [bins](Lineage::bins).
    varies: u64,
    bins: u64,
}

impl Strand {
    fn named() -> Self {
        Self { named: true, uneven: true, ..Self::default() }
    }

    fn has_figures(self) -> bool {
        self.own || self.asked || self.heard
    }

    fn plus(self, other: Self) -> Self {
        Self {
            own: self.own || other.own,
            asked: self.asked || other.asked,
            heard: self.heard || other.heard,
            named: self.named || other.named,
            uneven: self.uneven || other.uneven,
            weighted: self.weighted || other.weighted,
            weighted_by_name: self.weighted_by_name || other.weighted_by_name,
            chosen: self.chosen || other.chosen,
            voted: self.voted || other.voted,
            is_filed: self.is_filed || other.is_filed,
            is_kept: self.is_kept || other.is_kept,
            has_lost_night: self.has_lost_night || other.has_lost_night,
            varies: self.varies | other.varies,
            bins: self.bins | other.bins,
        }
    }
}

fn bits(axes: &[usize]) -> u64 {
    axes.iter().fold(0, |all, &axis| all | Origin::bit(axis))
}

impl Lineage {
    /// Whether its entries go by single banks, along `bank` or `peer`.
    pub fn goes_by_banks(self) -> bool {
        self.along[BANK].has_figures() || self.along[PEER].has_figures()
    }

    /// Whether an entry may be one bank's figure, however many hold one.
    pub fn may_single_out(self) -> bool {
        self.goes_by_banks() || self.picks || self.by_name || self.steered || self.is_histogram()
    }

    /// Whether its entries have single banks' own figures, along `bank` and along `peer`.
    pub fn has_own(self) -> [bool; 2] {
        [BANK, PEER].map(|axis| self.along[axis].own)
    }

    /// Whether a bank's row goes by single other banks, beyond what it has filed about them itself.
    pub fn shows_peers(self) -> bool {
        self.along[PEER].own || self.along[PEER].heard
    }

    /// Whether it tells banks apart by way of an input over `peer`, which a kept night's description does not record.
    pub fn picks_through_peers(self) -> bool {
        let picks = |it: &Strand| it.weighted_by_name || it.chosen || it.voted;
        let has_picked = self.by_name || self.steered || self.swayed;
        self.has_peer_input && (has_picked || self.along.iter().any(picks))
    }

    /// Whether it combines figures that were each set against a range of values.
    pub fn is_histogram(self) -> bool {
        self.bins != 0 || self.counts_steps && (self.pooled || self.filers)
    }

    /// A parameter or an index.
    fn table(axes: &[usize]) -> Self {
        let strand = |axis| if axes.contains(&axis) { Strand::named() } else { Strand::default() };
        Self {
            along: [strand(BANK), strand(PEER), Strand::default()],
            axes: bits(axes),
            has_positions: !axes.is_empty(),
            ..Self::default()
        }
    }

    /// An input of each bank or each filer.
    fn input(author: usize, axes: &[usize]) -> Self {
        let mut input = Self { axes: bits(axes), ..Self::default() };
        input.along[author] =
            Strand { own: true, is_filed: true, varies: input.axes, ..Strand::default() };
        for axis in [BANK, PEER].into_iter().filter(|axis| axes.contains(axis)) {
            let asked = author == BANK;
            input.has_peer_input = true;
            input.along[axis] = Strand { asked, heard: !asked, uneven: true, ..Strand::default() };
        }
        input
    }

    /// A kept array, of which its description says this much. A description does not say whether banks were picked
    /// by name or by size, nor what went by a member's axis besides its own figures, so this assumes names.
    fn kept(origin: Origin, axes: &[usize]) -> Self {
        let has_figures = !origin.banks().is_empty();
        let mut kept = Self {
            axes: bits(axes),
            pooled: !origin.pooled.is_empty(),
            filers: origin.filers,
            picks: origin.singles_out,
            by_name: origin.singles_out,
            kept: true,
            ..Self::default()
        };
        for axis in [BANK, PEER].into_iter().filter(|axis| axes.contains(axis)) {
            let own = !origin.along[axis].own.is_empty();
            let (named, heard) = (!own || origin.along[axis].uneven, !own && has_figures);
            kept.along[axis] = Strand {
                own,
                heard,
                named,
                uneven: named,
                weighted_by_name: heard,
                is_kept: true,
                varies: kept.axes & !origin.spread,
                ..Strand::default()
            };
        }
        kept
    }

    /// A sum or a difference. It also stands for either of two values.
    pub fn plus(self, other: Self) -> Self {
        Self {
            along: [BANK, PEER, FILER].map(|axis| self.along[axis].plus(other.along[axis])),
            axes: self.axes | other.axes,
            pooled: self.pooled || other.pooled,
            filers: self.filers || other.filers,
            picks: self.picks || other.picks,
            by_name: self.by_name || other.by_name,
            steered: self.steered || other.steered,
            swayed: self.swayed || other.swayed,
            has_peer_input: self.has_peer_input || other.has_peer_input,
            bins: self.bins | other.bins,
            steps: self.steps | other.steps,
            counts_steps: self.counts_steps || other.counts_steps,
            has_positions: self.has_positions || other.has_positions,
            compared: self.compared || other.compared,
            kept: self.kept || other.kept,
            matched: self.matched || other.matched,
            names_keys: self.names_keys || other.names_keys,
        }
    }

    /// A product.
    fn times(self, other: Self) -> Self {
        let mut product = self.plus(other);
        // Until filers' rows are added up, what is heard in one is that filer's alone.
        let is_of_several = product.pooled || product.filers;
        for (axis, strand) in product.along.iter_mut().enumerate() {
            let (a, b) = (self.along[axis], other.along[axis]);
            let either = |acts: fn(Strand, Strand) -> bool| acts(a, b) || acts(b, a);
            strand.weighted |= either(|a, b| a.uneven && b.own);
            strand.weighted_by_name |= either(|a, b| a.named && b.has_figures());
            strand.chosen |= either(|a, b| a.asked && (b.own || b.heard));
            strand.voted |= either(|a, b| a.heard && b.own);
            strand.voted |= a.heard && b.heard && is_of_several;
            if a.own && b.own {
                strand.bins |= product.axes & !strand.varies;
            }
        }
        product
    }

    /// A function that gives a flag, entry by entry. Set against other banks' figures, it can rank the banks.
    fn flagged(self) -> Self {
        let mut flags = self.times(self);
        for axis in [BANK, PEER] {
            let (strand, across) = (&mut flags.along[axis], self.along[1 - axis]);
            strand.uneven |= strand.own && (self.pooled || across.own);
            if strand.own && across.named {
                strand.bins |= MEMBER_BINS;
            }
        }
        flags
    }

    /// One that gives an amount. It may keep the figures that stand out, as a cap against the total does.
    fn bent(self) -> Self {
        self.flagged().times(self)
    }

    /// A comparison with zero.
    fn compared(self) -> Self {
        let flags = self.flagged();
        let steps = flags.along.iter().fold(flags.steps, |all, strand| all | strand.bins);
        Self { compared: self.compared || self.pooled, steps, ..flags }
    }

    /// Without an axis, whose positions are all treated alike.
    fn without(mut self, axis: usize) -> Self {
        if axis > PEER {
            return self.renamed(Origin::bit(axis), 0);
        }
        let gone = std::mem::take(&mut self.along[axis]);
        let across = &mut self.along[1 - axis];
        if gone.own || gone.heard {
            self.by_name |= gone.weighted_by_name;
            self.steered |= gone.chosen;
            self.swayed |= gone.voted;
        } else {
            // So far the row has only what its own bank has filed.
            across.weighted_by_name |= gone.weighted_by_name;
        }
        if gone.own {
            across.heard |= std::mem::take(&mut across.asked);
            self.pooled = true;
            self.picks |= gone.weighted;
            self.bins |= gone.bins;
        }
        self
    }

    /// The sum along an axis.
    fn summed(mut self, axis: usize) -> Self {
        self.counts_steps |= self.steps & Origin::bit(axis) != 0;
        self.without(axis)
    }

    /// The sum of the filers' rows.
    fn of_all_filers(mut self) -> Self {
        let gone = std::mem::take(&mut self.along[FILER]);
        Self { filers: self.filers || gone.own, bins: self.bins | gone.bins, ..self }
    }

    /// The sum of all entries.
    fn total(mut self) -> Self {
        self.counts_steps |= self.steps & !MEMBER_BINS != 0;
        self.renamed(!MEMBER_BINS, 0).without(PEER).without(BANK).of_all_filers()
    }

    /// A choice by size along an axis.
    fn ordered(self, axis: usize) -> Self {
        let mut bent = self.bent();
        if axis <= PEER {
            bent.along[axis].weighted = true;
        }
        bent.without(axis)
    }

    /// The entries at some positions of an axis, which the program or its tables name.
    fn picked(self, axis: usize) -> Self {
        if axis > PEER { self } else { self.times(Self::table(&[axis])) }.without(axis)
    }

    /// The entries at a label of one of these axes. If it has several, only the tables say of which.
    fn labelled(self, axes: u64) -> Self {
        match self.axes & axes {
            only if only.is_power_of_two() => self.renamed(only, 0),
            several => Self { axes: self.axes & !several, ..self.leaving(several) },
        }
    }

    /// With the positions of one axis mapped to those of another.
    fn mapped(self, from: usize, to: usize) -> Self {
        if from.min(to) > PEER {
            return self.renamed(Origin::bit(from), Origin::bit(to));
        }
        let mut mapped = self.picked(from).plus(Self::table(&[to]));
        mapped.along.iter_mut().for_each(|strand| strand.varies |= Origin::bit(to));
        mapped
    }

    /// With its entries moved along these axes.
    fn leaving(mut self, axes: u64) -> Self {
        if axes & Origin::bit(NIGHT) != 0 {
            self.along.iter_mut().for_each(|strand| strand.has_lost_night |= strand.is_kept);
        }
        self
    }

    /// With the axes `from` replaced by `to`, wherever it has them.
    fn renamed(mut self, from: u64, to: u64) -> Self {
        self = self.leaving(from);
        let of_strands = self.along.iter_mut().flat_map(|it| [&mut it.varies, &mut it.bins]);
        for axes in of_strands.chain([&mut self.axes, &mut self.bins, &mut self.steps]) {
            if *axes & from != 0 {
                *axes = *axes & !from | to;
            }
        }
        self
    }

    /// With `bank` and `peer` exchanged.
    fn swapped(mut self) -> Self {
        self.along.swap(BANK, PEER);
        self
    }
}
