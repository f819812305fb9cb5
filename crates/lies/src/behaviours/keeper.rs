//! A liar among those that hold each other's records.

use crate::scene::{Lie, Scene};
use bytes::Bytes;
use tidewater_base::{Digest, Party, codec};
use tidewater_protocol::{
    Request,
    records::{self, Batch, Bucket, Kind, Lane, Listing, Name, News, Piece, Summary},
};

/// The liar's flood ends after this many times its cap, so that a night can.
const CAPS: u64 = 3;

/// Withholds and forges what it holds of others, lists what nobody has, and floods its peers with records
/// of its own.
#[derive(Default)]
pub(super) struct LyingKeeper {
    /// The records of its flood that each peer has had.
    flooded: std::collections::BTreeMap<Party, u64>,
}

/// The same record under a higher serial with nothing in it, signed with the liar's own key.
fn blanked(scene: &Scene, name: Name) -> Piece {
    Piece::cut(scene.identity, (name, u64::MAX, Digest::default()), Bytes::new(), 1).remove(0)
}

impl LyingKeeper {
    /// The liar's own records, far past its cap, and forgeries that would discard the open nights'
    /// of the others.
    fn flood(&mut self, scene: &Scene, asker: Party) -> Option<Vec<Piece>> {
        let (tuning, roster) = (&scene.engine.limits().tuning, &scene.identity.roster);
        let sent = self.flooded.entry(asker).or_default();
        let most = CAPS * tuning.record_bytes / tuning.piece_bytes as u64;
        // A real cap is more than a night can send.
        let numbers =
            *sent..most.min(1 << 9).min(*sent + 1 + (1 << 16) / tuning.piece_bytes as u64);
        *sent = numbers.clone().next_back()? + 1;
        let bank = |party: Party| Name::of_bank(&roster.cards()[party].name);
        let junk = |number: u64| {
            let bucket = Bucket::of(roster.id(), &format!("junk {number}"));
            let name = Name { bucket, bank: bank(scene.identity.me), kind: Kind::Rows };
            let body = vec![0; tuning.piece_bytes].into();
            Piece::cut(scene.identity, (name, 1, Digest::default()), body, tuning.piece_bytes)
        };
        let forgeries =
            scene.dealings().filter(|(_, it)| it.posted().is_some()).map(|(session, it)| {
                let bucket = Bucket::of(roster.id(), &session.terms.name);
                blanked(
                    scene,
                    Name { bucket, bank: bank(it.dealer), kind: Kind::Opening(it.digest) },
                )
            });
        let others = forgeries.filter(|piece| piece.head.name.bank != bank(scene.identity.me));
        Some(numbers.flat_map(junk).chain(others).collect())
    }
}

impl Lie for LyingKeeper {
    fn serve(&mut self, scene: &mut Scene, asker: Party, request: &Request) -> Option<Bytes> {
        let Request::Records(records::Request::News(Lane::Rest, next)) = *request else {
            return None;
        };
        let pieces = self.flood(scene, asker)?;
        scene.lie(Some(codec::encode(&News { pieces, next, has_others: false }).into()))
    }

    fn answer(
        &mut self,
        scene: &mut Scene,
        asker: Party,
        request: &Request,
        truth: Bytes,
    ) -> Option<Bytes> {
        let Request::Records(request) = *request else { return Some(truth) };
        let told = match request {
            records::Request::News(..) => return Some(truth),
            // To some it has nothing, and to the others it has all, and more.
            records::Request::Summary(_) => {
                let mut summary = codec::decode::<Summary>(&truth)?;
                summary.buckets.retain(|_| asker.is_multiple_of(2));
                summary.buckets.iter_mut().for_each(|(_, digest)| *digest = Digest::default());
                codec::encode(&summary)
            }
            records::Request::Listing(..) => {
                let mut listing = codec::decode::<Listing>(&truth)?;
                let entries = listing.buckets.iter_mut().flat_map(|(_, entries)| entries);
                entries.for_each(|(_, (version, _))| version.serial = u64::MAX);
                codec::encode(&listing)
            }
            records::Request::Pieces(first, _) => {
                let mut batch = codec::decode::<Batch>(&truth)?;
                for piece in &mut batch.pieces {
                    match piece.head.name.id().0[0] % 3 {
                        0 => *piece = blanked(scene, piece.head.name),
                        1 => piece.head.version.serial = u64::MAX,
                        _ => piece.body = piece.body.iter().map(|byte| !byte).collect(),
                    }
                }
                match first.id.0[1] % 4 {
                    0 => return scene.lie(None),
                    // It says that the rest did not fit, and so is asked again for ever.
                    1 => batch.next = Some(first),
                    _ => {}
                }
                codec::encode(&batch)
            }
        };
        scene.lie(Some(told.into()))
    }
}
