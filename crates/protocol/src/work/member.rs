//! A party's side of a reduction: its answers, and what it reveals for an audit.

use super::{Vault, recovery};
use crate::{
    Id,
    context::Cx,
    ledger::{Dealing, Lot, LotPhase, Session},
    serving::Serve,
};
use bytes::Bytes;
use tidewater_algebra::{Field, from_bytes, into_bytes};
use tidewater_base::{Digest, Party};
use tidewater_sharing::{
    dealing::Key,
    reduction::{self, Stage},
};

/// The digest of a king's product that the challenges hash, once the log has fixed it.
pub(super) fn product_digest(session: &Session, lot: &Lot, king: Party) -> Option<Digest> {
    Some(session.blobs[&lot.slices.get(&king)?.product?].root.digest)
}

/// Each stage has one answer, so the king learns only the value at zero.
pub(super) fn serve_answer<F: Field>(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    (id, king): (Id, Party),
    stage: Stage,
) -> Serve {
    let Some(lot) = session.lots.get(&id) else { return cx.absent(id) };
    let slice = match (lot.phase, lot.slices.get(&king)) {
        (LotPhase::Dealing, _) => return Serve::Later,
        (LotPhase::Reducing, Some(slice)) => slice,
        _ => return Serve::Never,
    };
    let product = product_digest(session, lot, king).filter(|_| stage == Stage::Check);
    if stage == Stage::Check && product.is_none() || !vault.stock.is_extracted(id) {
        return Serve::Later;
    }
    let shares = [vault.stock.slice(cx, id, king), vault.stock.zeros(cx, id, king)];
    let [Some(randoms), Some(masks)] = shares.map(|bytes| from_bytes::<F>(&bytes?)) else {
        return Serve::Never;
    };
    let context = session.slice_context(id, king);
    Serve::Now(into_bytes(reduction::answer(&slice.layout, context, product, &randoms, &masks)))
}

/// Runs `reveal` only if the ledger has decided the lot, and `allows` it.
fn reveal_if(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    id: Id,
    allows: impl FnOnce(&Lot) -> bool,
    reveal: impl FnOnce(&mut Cx, &Lot) -> Option<Bytes>,
) -> Serve {
    match session.lots.get(&id) {
        None => cx.absent(id),
        Some(lot) if lot.phase != LotPhase::Decided => Serve::Later,
        Some(lot) if !allows(lot) => Serve::Never,
        Some(_) if !vault.stock.is_extracted(id) => Serve::Later,
        Some(lot) => reveal(cx, lot).map_or(Serve::Never, Serve::Now),
    }
}

/// Extracted shares of one slice leave the lot's other slices secret.
pub(super) fn serve_audit(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    id: Id,
    king: Party,
) -> Serve {
    let burnt = |lot: &Lot| lot.failed.contains(king);
    reveal_if(cx, session, vault, id, burnt, |cx, _| vault.stock.slice(cx, id, king))
}

pub(super) fn serve_masks(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    id: Id,
    king: Party,
) -> Serve {
    let burnt = |lot: &Lot| lot.failed.contains(king);
    reveal_if(cx, session, vault, id, burnt, |cx, _| vault.stock.zeros(cx, id, king))
}

fn delta(cx: &mut Cx, vault: &Vault, dealing: &Dealing) -> Option<Bytes> {
    let seeded = dealing.header.seeded.contains(cx.me);
    if seeded { Some(Bytes::new()) } else { vault.holdings.delta(cx, dealing.id) }
}

pub(super) fn serve_trace<F: Field>(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    id: Id,
    column: usize,
) -> Serve {
    let committee = cx.committee;
    let allows = |lot: &Lot| lot.is_wrecked(committee) && column < lot.zeros;
    reveal_if(cx, session, vault, id, allows, |cx, lot| {
        let shares = lot.dealings.values().map(|id| {
            let dealing = &session.dealings[id];
            let (shape, delta) = (session.shape_of(dealing), delta(cx, vault, dealing)?);
            let key = Key::own(cx.identity, &shape, &dealing.header);
            Some(key.shares::<F>(committee, &shape, &delta)[lot.length + column])
        });
        shares.collect::<Option<Vec<F>>>().map(into_bytes)
    })
}

pub(super) fn serve_dealt(
    cx: &mut Cx,
    session: &Session,
    vault: &Vault,
    id: Id,
    dealer: Party,
) -> Serve {
    let committee = cx.committee;
    reveal_if(
        cx,
        session,
        vault,
        id,
        |lot| lot.is_wrecked(committee),
        |cx, lot| {
            let dealing = &session.dealings[lot.dealings.get(&dealer)?];
            let delta = delta(cx, vault, dealing)?;
            Some(recovery::exposure(cx, session, dealing, &delta))
        },
    )
}
