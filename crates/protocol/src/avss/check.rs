//! Finding a party's Δ of a dealing in the fragments of its dispersal, and checking a Δ.

use crate::{
    context::cx::Cx,
    dispersal::blobs::{Blobs, Whole},
    ledger::{Dealing, Session},
};
use bytes::Bytes;
use tidewater_algebra::ring::Kernels;
use tidewater_base::{Committee, Party};
use tidewater_sharing::dealing::{Header, Key, Shape};

/// What the check of a Δ found.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    Good,
    /// It is not the Δ that the header commits to.
    Uncommitted,
    /// The header commits to it, and its shares are bad.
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
    if !header.matches(shape, committee, party, delta) {
        Finding::Uncommitted
    } else if verifies() {
        Finding::Good
    } else if Kernels::Portable.run(verifies) {
        Finding::Unsteady
    } else {
        Finding::Bad
    }
}

/// What the dealer has dispersed as `party`'s Δ, once it is rebuilt. Fragments that encode nothing
/// give no bytes, which no header commits to for an unseeded party.
pub(super) fn dispersed_delta(
    cx: &mut Cx,
    session: &Session,
    blobs: &mut Blobs,
    dealing: &Dealing,
    party: Party,
) -> Option<Bytes> {
    let blob = *dealing.dispersed.get(&party)?;
    match blobs.obtain(cx, session, blob) {
        Whole::Sought => None,
        Whole::Corrupt => Some(Bytes::new()),
        Whole::Here => blobs.wholes.get(cx.disk, blob),
    }
}
