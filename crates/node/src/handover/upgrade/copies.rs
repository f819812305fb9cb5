//! Makes records of the copies that the fourth release kept of other banks' receipts.
//!
//! A bank makes its own from its own disk. These serve one that had lost that, and had yet to get them back.

use crate::{Error, archive::EPOCHS};
use std::collections::BTreeMap;
use tidewater_base::{Disk, codec};
use tidewater_protocol::{Acceptance, Attested, records::adopt_receipt};
use tidewater_upgrade::fourth::archive::{EARLY_COPIES, RECEIPT_COPIES};

pub(super) fn make_records(disk: &mut dyn Disk) -> Result<(), Error> {
    let epochs = EPOCHS.get(disk, &()).unwrap_or_default();
    let rosters = epochs.iter().filter_map(|epoch| epoch.roster.roster().ok());
    let rosters = BTreeMap::from_iter(rosters.map(|roster| (roster.id(), roster)));
    // Nobody checked a copy. Whoever fetches one does, and here a liar's can take the place of none but its own.
    let adopt = |disk: &mut dyn Disk, bank: u64, copy: Vec<u8>| {
        let receipt = codec::decode::<Attested<Acceptance>>(&copy)?;
        let card = rosters.get(&receipt.roster)?.cards().get(receipt.statement.bank)?;
        (receipt.statement.bank as u64 == bank)
            .then(|| adopt_receipt(disk, &card.name, &receipt.into()))
    };
    for key @ (_, bank) in EARLY_COPIES.keys(disk) {
        EARLY_COPIES.salvage(disk, &key).and_then(|(.., copy)| adopt(disk, bank, copy));
    }
    for key @ (_, bank) in RECEIPT_COPIES.keys(disk) {
        RECEIPT_COPIES.salvage(disk, &key).and_then(|copy| adopt(disk, bank, copy));
    }
    EARLY_COPIES.clear(disk);
    RECEIPT_COPIES.clear(disk);
    Ok(())
}
