//! Openings, each in as few digits as hold its values.

use super::{Builder, Built, Interval};
use crate::circuit::{Node, NodeId, Op};
use crate::precision::{digits_to_open, require};
use crate::screens;
use tidewater_algebra::ring::Extent;

impl Builder {
    pub fn open(&mut self, source: NodeId) -> Built {
        let all = self.constant(1)?;
        self.open_where(source, all)
    }

    /// The entries where the public flags `shown` are 1, and zeros elsewhere. There every party's
    /// share is 0, so nothing travels.
    pub fn open_where(&mut self, source: NodeId, shown: NodeId) -> Built {
        if let Some((exact, digits)) = self.facts[source].rounding_of
            && self.is_secret(source)
        {
            let under_decimal_mask = self.open_significant(exact, digits, shown)?;
            if let Some(rounded) = under_decimal_mask {
                return Ok(rounded);
            }
        }
        let source =
            if self.is_constant(shown, 1) { source } else { self.multiply(shown, source)? };
        let len = self.len(source);
        let range = self.facts[source].range;
        if !self.is_secret(source) {
            return Ok(source);
        }
        if len == 1 || !self.is_flag(source) {
            return self.node(Op::Open(source), len, range);
        }
        // One digit holds this many flags as bits. An opening gives the residue nearest to zero, so
        // they are packed in two's complement.
        let flags = self.base.prime().ilog2();
        let half = 1 << (flags - 1);
        let entries = len.div_ceil(flags as usize);
        let numbers = Some(Interval { low: -half, high: half - 1 });
        let packed = self.node(Op::Pack(source), entries, numbers)?;
        let opened = self.node(Op::Open(packed), entries, numbers)?;
        self.node(Op::Unpack(opened), len, range)
    }

    /// Whether the plan may have screens.
    pub fn has_screens(&self) -> bool {
        self.allowance.has_screens
    }

    /// Whether these flags can be a gate's screen.
    pub(super) fn can_screen(&self, flags: NodeId) -> bool {
        let nodes = &self.circuit.nodes[..=flags];
        self.has_screens() && screens::candidates(nodes, self.allowance.least_screened)[flags]
    }

    /// Readies a node to be opened under a reader's pad, after the machine has ended.
    pub fn withhold(&mut self, source: NodeId) -> Result<(NodeId, Extent), crate::Error> {
        let digits = self.facts[source].range.map_or(1, |range| digits_to_open(self.base, range));
        let mut opened = Node { modulus: self.base, ..self.circuit.nodes[source].clone() };
        require(&mut opened, digits)?;
        if self.is_secret(source) {
            self.require(source, digits)?;
        }
        Ok((source, Extent { modulus: opened.modulus, len: opened.len }))
    }

    /// Like [`Self::open_where`], under pads that are uniform at the opening's precision.
    pub fn open_padded(&mut self, source: NodeId, pads: NodeId, shown: NodeId) -> Built {
        let padded = self.add(source, pads)?;
        let opened = self.open_where(padded, shown)?;
        if let Some(range) = self.facts[source].range {
            let digits = digits_to_open(self.base, range);
            // Eight digits of 65521 hold any range and fit an outcome's integers. A tiny prime's may not.
            if self.base.prime().checked_pow(digits as u32).is_none() {
                return Err(self.error("this could overflow: it is too wide for a private output"));
            }
            self.require(opened, digits)?;
        }
        Ok(opened)
    }
}
