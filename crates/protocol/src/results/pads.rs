//! Takes a bank's pads off its private outputs.

use crate::{
    Label, PastEpoch,
    context::cx::Cx,
    member::proposals::Proposals,
    results::archive::{
        CERTIFICATES, NEEDS_KEY, OPENINGS, OUTCOMES, OWN_ROWS, Opening, PROPOSALS, Place,
    },
};
use tidewater_base::{Digest, Disk, Secrets, codec};
use tidewater_evidence::{Outline, OwnRows};

/// The seed of a bank's pads for the private outputs of a proposal. A proposal has one result under
/// a roster, so each pad is used once, and it needs no stored state.
pub fn pad_seed(secrets: &Secrets, roster: Digest, proposal: Digest) -> [u8; 32] {
    secrets.derive("tidewater 1 output pads", &(roster, proposal))
}

/// Saves this bank's rows of a result, or else that they need its key of that day. Says whether that
/// is settled. Rows that are in doubt are saved blank, and no key would help.
pub(super) fn save_own_rows(
    cx: &mut Cx,
    epoch: &PastEpoch,
    proposals: &Proposals,
    place: Place,
    proposal: Digest,
) -> bool {
    let rows = own_rows(cx, epoch, proposals, place, proposal);
    let is_settled = rows.is_some();
    if is_settled {
        NEEDS_KEY.remove(cx.disk, &place);
    } else {
        tracing::error!(
            ?place,
            "this bank's private outputs cannot be read until `tidewater recover` has run"
        );
        NEEDS_KEY.put(cx.disk, &place, &());
    }
    OWN_ROWS.put(cx.disk, &place, &(epoch.me, rows.unwrap_or_default()));
    is_settled
}

/// Whether the bank's records have given back what takes the place of its key of that day.
pub(super) fn is_recovered(disk: &mut dyn Disk, epoch: &PastEpoch, place: Place) -> bool {
    recovered_seed(disk, epoch, place).is_some() || recovered_rows(disk, place).is_some()
}

fn recovered_seed(disk: &mut dyn Disk, epoch: &PastEpoch, place: Place) -> Option<[u8; 32]> {
    let input = (*CERTIFICATES.get(disk, &place)?.statement.inputs.get(epoch.me)?)?;
    let Opening { posting, pad_seed, .. } = OPENINGS.salvage(disk, &input)?;
    (posting.label.pads == Label::of_pads(pad_seed)).then_some(pad_seed.0)
}

fn recovered_rows(disk: &mut dyn Disk, place: Place) -> Option<OwnRows> {
    OWN_ROWS.salvage(disk, &place).map(|(_, rows)| rows).filter(|rows| !rows.is_empty())
}

fn own_rows(
    cx: &mut Cx,
    epoch: &PastEpoch,
    proposals: &Proposals,
    place: Place,
    digest: Digest,
) -> Option<OwnRows> {
    let plan = proposals.plan(digest).filter(|_| place.roster == cx.identity.roster.id());
    if plan.is_some_and(|plan| !plan.declarations().outputs.iter().any(|output| output.private)) {
        return Some(OwnRows::new());
    }
    // A bank that could not afford the job has no rows, and may have no room for the others'.
    let outline: Outline = codec::decode(&OUTCOMES.salvage_bytes(cx.disk, &place)?)?;
    if let Some(rows) = outline.blank_rows(epoch.me) {
        return Some(rows);
    }
    let mut outcome = OUTCOMES.salvage(cx.disk, &place)?;
    let proposal = PROPOSALS.salvage(cx.disk, &digest)?;
    let derived = epoch.secrets.as_ref().map(|secrets| pad_seed(secrets, place.roster, digest));
    let Some(seed) = derived.or_else(|| recovered_seed(cx.disk, epoch, place)) else {
        return recovered_rows(cx.disk, place);
    };
    if let Some(unpad) = epoch.unpad {
        let rows = unpad(&proposal.job, &outcome, epoch.me, seed);
        if rows.is_none() {
            tracing::error!(?place, "this bank's private outputs can be read in more than one way");
        }
        return Some(rows.unwrap_or_default());
    }
    let compile = || cx.limits.compile(&proposal, epoch.roster.committee().n).ok();
    plan.cloned().or_else(compile)?.unpad(&mut outcome, epoch.me, seed);
    Some(outcome.own_rows(epoch.me))
}
