//! Reads what earlier releases left in a filer's folder, so that their receipts still verify.
//!
//! The receipts of releases 3 and 4 name only a book's digest. What that covers is at the head of `N.packet`, and the salt
//! of its label is in `N.salt`. Release 5 salted its labels by the key alone, and its drafts have none.
//! The drafts of releases 5 and 6 have a packing. They show which figures were filed, and are never dealt again.
//! The layouts here are theirs, and never change.

use super::{
    Accepted, Carrier, Evidence, Filer, Night, drafts::KeptDraft, evidence::read,
    folder::read_if_there,
};
use serde::{Deserialize, Serialize};
use std::{fs::File, io::Read, path::Path};
use tidewater_base::{Digest, PartySet, PublicKey, Revision, codec};
use tidewater_folder::{Error, files::exists};
use tidewater_protocol::{
    Attested, Label,
    filers::{self, Filed, FilerReceipt, SeatProof},
};

/// A packet begins with the lengths of its docket, of each Δ and of their list, in eight bytes each.
const LENGTHS: usize = 24;
/// So many digests fit into any request's head.
const MAX_SHOWN: usize = 32;

#[derive(Serialize, Deserialize)]
struct Header {
    seeded: PartySet,
    ephemeral: PublicKey,
    proof: [[u8; 32]; 2],
    /// The digests of its Δ, and its checks.
    sections: Vec<(Vec<Digest>, Vec<u8>)>,
}

/// A seat, its key, and the book that it replaces.
type Entry = (u32, PublicKey, Option<Digest>);

/// A draft of release 5: its entry, its seeded members, its packing and its nonce.
type FifthDraft = (filers::Entry, PartySet, usize, [u8; 32]);

fn unpacked((entry, seeded, _, nonce): FifthDraft, label: Digest) -> Option<filers::Draft> {
    codec::decode(&codec::encode(&(entry, seeded, nonce, label)))
}

impl Filer {
    fn fifth_label(&self, night: &Night, revision: Revision, figures: &[i128]) -> Digest {
        let salt = self.secrets().derive("tidewater 2 filer's salt", &(night.proposal(), revision));
        Label::of_book(Digest(salt), figures)
    }

    /// These listeners, to be shown the books that this folder has for a night. Without its digest they
    /// give no proof of one that release 5 has filed.
    pub(super) fn showing_books(&self, via: &[Carrier], name: &str) -> Result<Vec<Carrier>, Error> {
        let mut drafts = self.drafts(name)?;
        drafts.sort_unstable();
        let receipt = read::<FilerReceipt>(&self.receipt_path(name))?.map(|it| it.statement.seat);
        let proven = read::<SeatProof>(&self.proof_path(name))?.and_then(|it| it.book());
        let books = receipt.into_iter().chain(proven).map(|seat| seat.book);
        let books = Vec::from_iter(books.chain(drafts.iter().rev().map(|it| it.1)).take(MAX_SHOWN));
        Ok(via.iter().map(|it| it.knowing(&books)).collect())
    }

    /// A draft that release 6 or 5 kept, with the label that it was sent with. `open` decrypts its file.
    pub(super) fn earlier_draft(
        &self,
        night: &Night,
        open: impl Fn(&'static str) -> Option<Vec<u8>>,
    ) -> Option<KeptDraft> {
        if let Some(sixth) = open("tidewater 2 filer's draft") {
            let (context, (draft, label), header, figures) = codec::decode(&sixth)?;
            return Some(KeptDraft { context, draft: unpacked(draft, label)?, header, figures });
        }
        let (context, draft, header, figures): (_, FifthDraft, _, Vec<i128>) =
            codec::decode(&open("tidewater 1 filer's draft")?)?;
        let label = self.fifth_label(night, draft.0.revision, &figures);
        Some(KeptDraft { context, draft: unpacked(draft, label)?, header, figures })
    }

    /// Whether a book that release 5 filed has these figures, if it is known to be one.
    pub(super) fn has_fifth_book(
        &self,
        night: &Night,
        book: &Accepted,
        figures: &[i128],
    ) -> Result<Option<bool>, Error> {
        if book.label == self.fifth_label(night, book.revision, figures) {
            return Ok(Some(true));
        }
        let name = (book.revision, book.seat.book);
        let kept = self.drafts(night.name())?.contains(&name).then(|| self.read_draft(night, name));
        Ok(kept.transpose()?.flatten().map(|kept| kept.figures == figures))
    }

    /// A receipt from before revisions, if it is this filer's. Release 4 had later rosters sign one again.
    pub(super) fn kept_earlier_receipt(
        &self,
        night: &Night,
        path: &Path,
    ) -> Result<Option<Accepted>, Error> {
        let Some(receipt) = read::<Attested<Filed>>(path)? else { return Ok(None) };
        let Filed { proposal, position, seat, .. } = receipt.statement;
        let is_own = self.is_signed_for(night, &receipt, (proposal, position))?;
        let (revision, label) = (Revision::IMPORTED, Digest::default());
        let evidence = Evidence::EarlierReceipt(receipt);
        Ok(is_own.then_some(Accepted { seat, revision, label, evidence }))
    }

    /// Whether a packet from before revisions has this digest and these figures.
    pub(super) fn has_earlier_book(
        &self,
        night: &Night,
        book: Digest,
        figures: &[i128],
    ) -> Result<bool, Error> {
        for number in 0.. {
            let path = self.night_path(night.name()).join(format!("{number}.packet"));
            if !exists(&path)? {
                break;
            }
            let damaged = || Error::file(&path, "this packet is damaged; restore it from backup");
            let (digest, label) = read_docket(&path)?.ok_or_else(damaged)?;
            if digest == book {
                let salt = read_if_there(&path.with_extension("salt"))?;
                let salt = salt.and_then(|text| serde_json::from_slice(&text).ok());
                return Ok(Label::of_book(salt.ok_or_else(damaged)?, figures) == label);
            }
        }
        Ok(false)
    }
}

/// A packet's digest and label.
fn read_docket(path: &Path) -> Result<Option<(Digest, Digest)>, Error> {
    let read = || {
        let mut file = File::open(path)?;
        let mut lengths = [[0; 8]; LENGTHS / 8];
        file.read_exact(lengths.as_flattened_mut())?;
        let mut docket = Vec::new();
        file.take(u64::from_le_bytes(lengths[0])).read_to_end(&mut docket).map(|_| docket)
    };
    let docket = read().map_err(|cause| Error::io(path, cause))?;
    let docket = codec::decode_prefix::<(Header, u64, Entry, Digest)>(&docket);
    Ok(docket.map(|((header, _session, entry, label), _)| {
        let dealt = Digest::of("tidewater 1 dealing header", &header);
        (Digest::of("tidewater 1 filed book", &(entry, header.seeded, dealt, label)), label)
    }))
}
