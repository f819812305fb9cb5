//! Which keys may sign a bank's pieces.
//!
//! A key's *era* is the number of keys that its bank had before it. A serial begins with an era, and no key signs
//! one beyond its own. So whatever a retired key signs ranks below all that a later one does.

use super::piece::{Name, Piece, statement};
use crate::Receipt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tidewater_base::{Digest, PublicKey, Roster, codec};

/// The bits of a serial below its era. They hold a time in milliseconds.
const TIME_BITS: u32 = 48;

/// The first and last serials of an era.
fn serials(era: u16) -> (u64, u64) {
    let first = u64::from(era) << TIME_BITS;
    (first, first | ((1 << TIME_BITS) - 1))
}

/// When its bank's clock says that a piece with this serial was signed, or a later time. It is in milliseconds.
pub(super) fn unix_ms_of(serial: u64) -> u64 {
    serial & serials(0).1
}

/// Every key that each bank has had, since there have been records.
#[derive(Default)]
pub(super) struct Signers {
    consortium: BTreeSet<String>,
    /// By bank and key.
    eras: BTreeMap<(Digest, PublicKey), u16>,
    /// Each bank's last key, and its era.
    last: BTreeMap<Digest, (PublicKey, u16)>,
    lineage: Vec<Arc<Roster>>,
    /// Whether the rosters go back far enough to count eras as every other party does.
    pub knows_eras: bool,
}

impl Signers {
    /// From the rosters so far, oldest first.
    pub fn of(lineage: &[Arc<Roster>]) -> Self {
        let mut signers = Self { lineage: lineage.into(), ..Self::default() };
        for roster in lineage {
            // Parties may differ in the rosters that they know from before a flag day. No record is that old.
            if roster.predecessor().is_none()
                || roster.upgrade().is_some_and(|step| !step.is_staged())
            {
                signers.knows_eras = true;
                signers.last.clear();
                signers.eras.clear();
            }
            for card in roster.cards() {
                let (bank, key) = (Name::of_bank(&card.name), card.signing_key);
                let last = signers.last.entry(bank).or_insert((key, 0));
                *last = (key, last.1.saturating_add((last.0 != key).into()));
                signers.eras.insert((bank, key), last.1);
            }
            signers.consortium.insert(roster.name().to_owned());
        }
        signers
    }

    pub fn lineage(&self) -> &[Arc<Roster>] {
        &self.lineage
    }

    /// False only if all rosters are known, and none has this fingerprint.
    pub fn may_have_served(&self, roster: Digest) -> bool {
        self.lineage.first().is_none_or(|first| first.predecessor().is_some())
            || self.lineage.iter().any(|it| it.id() == roster)
    }

    /// The first and last serials of a bank's key.
    pub fn serials_of_key(&self, signer: (Digest, PublicKey)) -> (u64, u64) {
        serials(self.eras.get(&signer).copied().unwrap_or(0))
    }

    /// The last serial that any key of a bank may sign.
    pub fn last_serial(&self, bank: Digest) -> u64 {
        serials(self.last.get(&bank).map_or(0, |(_, era)| *era)).1
    }

    /// Whether an untrusted piece is its bank's.
    pub fn vouch_for(&self, Piece { head, body, signed }: &Piece) -> bool {
        let Some((key, signature)) = signed else {
            return self.of_receipt(body).is_some_and(|own| own.head == *head);
        };
        let has_signed = |name: &String| key.has_signed(statement(name, head, body), signature);
        let era = self.eras.get(&(head.name.bank, *key));
        head.len as usize == body.len()
            && head.index < head.count
            && era.is_some_and(|era| !self.knows_eras || head.version.serial <= serials(*era).1)
            && self.consortium.iter().any(has_signed)
    }

    /// The unsigned piece of an encoded receipt, if that is valid.
    pub fn of_receipt(&self, body: &[u8]) -> Option<Piece> {
        let receipt = codec::decode::<Receipt>(body)?;
        let roster = self.lineage.iter().find(|it| it.id() == receipt.roster)?;
        let bank = roster.cards().get(receipt.statement.bank)?;
        let piece = Piece::of_receipt(&bank.name, &receipt);
        (piece.body == body && receipt.verify(roster).is_ok()).then_some(piece)
    }
}
