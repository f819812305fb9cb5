//! Checking a Δ or a slip.

use bytes::Bytes;
use std::sync::Arc;
use tidewater_algebra::ring::Kernels;
use tidewater_base::{Committee, Identity, Party};
use tidewater_program::Plan;
use tidewater_sharing::dealing::{Header, Key, Shape};

/// Where a Δ or a slip came from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    Slot,
    Dealer,
    Dispersal,
    /// This party itself. It is empty for a seeded party, or the saved evidence of an earlier
    /// check.
    Own,
    /// Saved pieces, from which it is joined.
    Pile,
}

/// A Δ or a slip of this party's that is ready for its check.
pub(super) struct Sample {
    pub header: Arc<Header>,
    /// What a slip is checked against. A Δ has none.
    pub plan: Option<Plan>,
    pub bytes: Bytes,
    pub origin: Origin,
}

impl Sample {
    pub fn check(&self, identity: &Identity, shape: &Shape) -> Finding {
        let Self { header, plan, bytes, .. } = self;
        let (committee, key) = (identity.committee(), Key::own(identity, shape, header));
        match plan {
            Some(plan) => check_slip(committee, (shape, plan), header, identity.me, &key, bytes),
            None => check(committee, shape, header, identity.me, &key, bytes),
        }
    }
}

/// What the check of a Δ or a slip found.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    Good,
    /// The Δ or slip is not the one that the header commits to.
    Uncommitted,
    /// The header commits to it, and it is bad.
    Bad,
    /// The fast and the portable kernels disagree, so this machine is at fault.
    Unsteady,
}

pub(super) fn check(
    committee: Committee,
    shape: &Shape,
    header: &Header,
    party: Party,
    key: &Key,
    delta: &[u8],
) -> Finding {
    let verifies = || key.verifies(committee, shape, header, delta);
    Finding::of(header.matches(shape, committee, party, delta), verifies)
}

/// `plan` is the side of whoever dealt.
pub(super) fn check_slip(
    committee: Committee,
    (shape, plan): (&Shape, &Plan),
    header: &Header,
    party: Party,
    key: &Key,
    slip: &[u8],
) -> Finding {
    let verifies = || key.accepts(committee, shape, header, plan, slip);
    Finding::of(header.names_slip(shape, committee, party, slip), verifies)
}

impl Finding {
    fn of(is_committed: bool, verifies: impl Fn() -> bool + Send) -> Self {
        if !is_committed {
            Self::Uncommitted
        } else if verifies() {
            Self::Good
        } else if Kernels::Portable.run(verifies) {
            Self::Unsteady
        } else {
            Self::Bad
        }
    }
}
