//! Alerts that are opened whole: abs(x) against limits that the job fixes. Each entry takes the
//! cheapest [window](crate::gates::window) that its limit allows, or else the general comparison.

use super::{Builder, Built, Interval, Resize};
use crate::circuit::{Class, Mapping, NodeId, Op};
use crate::gates::{compare, window::WindowSize};
use std::num::NonZeroUsize;

/// A flag that is 1 where abs(value) reaches a public threshold, or else 1 where it does not.
#[derive(Clone, Copy)]
pub(crate) struct Outside {
    pub(super) value: NodeId,
    pub threshold: NodeId,
    pub(super) is_negated: bool,
}

impl Builder {
    /// What a flag tests, if windows may serve it once its thresholds are known.
    pub fn windowed(&self, flag: NodeId) -> Option<Outside> {
        self.facts[flag].outside.filter(|outside| {
            self.has_digits()
                && self.class(flag) == Class::Shared
                && self.is_static(outside.threshold)
                && self.len(flag) >= self.allowance.least_window
        })
    }

    /// Opens such a flag. `thresholds` are the entries of its threshold.
    pub fn open_outside(&mut self, flag: NodeId, outside: Outside, thresholds: &[i128]) -> Built {
        let len = self.len(flag);
        let range = self.range(outside.value)?;
        let threshold = |at: &u32| thresholds[*at as usize % thresholds.len()];
        self.exert(len)?;
        let mut rest: Vec<u32> = (0..len as u32).collect();
        let mut classes = Vec::new();
        let digits = compare::digits(self.base, Some(range));
        for size in WindowSize::choices(self.base, digits, self.is_thrifty()) {
            self.exert(rest.len())?;
            // The limit is one less than the threshold.
            let most =
                size.most_limit(self.base, range.magnitude().unsigned_abs(), self.is_thrifty());
            let fits = |at: &u32| (1..=most + 1).contains(&threshold(at));
            // Each kind of item costs every king a part of its slice, so a few entries join the next class.
            if rest.iter().copied().filter(fits).count() >= self.allowance.least_window.max(1) {
                classes.push((Some(size), rest.extract_if(.., |at| fits(at)).collect()));
            }
        }
        if classes.is_empty() {
            return self.open(flag);
        }
        if !rest.is_empty() {
            classes.push((None, rest));
        }
        let mut opened = self.constant(0)?;
        for (size, entries) in classes {
            let part = self.open_class(outside, len, size, entries)?;
            opened = self.add(part, opened)?;
        }
        if outside.is_negated {
            opened = self.reflect(opened, 1)?;
        }
        let known = self.range(flag)?;
        Ok(self.narrow(opened, known))
    }

    /// The flags of these among `len` entries, and zeros elsewhere.
    fn open_class(
        &mut self,
        outside: Outside,
        len: usize,
        size: Option<WindowSize>,
        entries: Vec<u32>,
    ) -> Built {
        let count = entries.len();
        let map = Mapping::Listed(entries.into());
        let mut value = self.expand(outside.value, len)?;
        let mut threshold = outside.threshold;
        if count < len {
            let resize = Resize { from: len, to: count, inner: 1 };
            value = self.look_up(value, map.clone(), resize)?;
            if self.len(threshold) == len {
                threshold = self.look_up(threshold, map.clone(), resize)?;
            }
        }
        let flags = match size {
            Some(size) => self.open_window(value, threshold, size)?,
            None => self.outside(value, threshold).and_then(|flags| self.open(flags))?,
        };
        if count == len {
            return Ok(flags);
        }
        let to = NonZeroUsize::new(len).expect("no axis is empty");
        let scatter = Op::Scatter { source: flags, map: Some(map), from: count, to, inner: 1 };
        self.node(scatter, len, Some(Interval::BIT))
    }

    /// What the gate gives is random where it is not 0. So it is opened at once, and only whether it is
    /// 0 goes on.
    fn open_window(&mut self, source: NodeId, threshold: NodeId, size: WindowSize) -> Built {
        let len = self.len(source);
        let limit = self.plus(threshold, -1)?;
        let blinded = self.node(Op::Beyond { source, limit, size }, len, None)?;
        let opened = self.node(Op::Open(blinded), len, None)?;
        let zero = self.constant(0)?;
        let is_within = self.node(Op::Equals(opened, zero), len, Some(Interval::BIT))?;
        self.reflect(is_within, 1)
    }
}
