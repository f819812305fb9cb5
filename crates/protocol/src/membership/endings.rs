//! A copy of how sessions ended, for the day when the bank has left and its node has no ledger.

use crate::{
    Nights, archive::ENDED, context::cx::Cx, ledger::Ended, name_digest, session::EarlierNames,
};
use tidewater_base::Disk;

/// The newest ending that has been copied.
#[derive(Default)]
pub(crate) struct Endings(Option<Ended>);

impl Endings {
    /// Copies this epoch's new endings.
    pub fn save(&mut self, cx: &mut Cx) {
        let (names, newest) = (&cx.ledger.names, cx.ledger.record.last_ended.back());
        if self.0.as_ref() == newest {
            return;
        }
        self.0 = newest.cloned();
        for (name, ending) in names.ended().filter(|(name, _)| names.has_opened(name)) {
            if !ENDED.contains(cx.disk, &name_digest(name)) {
                ENDED.put(cx.disk, &name_digest(name), &(name.clone(), ending));
            }
        }
    }

    /// All that are on the disk.
    pub fn load(disk: &mut dyn Disk) -> Nights {
        let keys = ENDED.keys(disk);
        let ended = keys.iter().filter_map(|key| ENDED.salvage(disk, key));
        let plain = ended.map(|(name, ending)| (name, ending.into())).collect();
        Nights::after(EarlierNames { plain, ..EarlierNames::default() }, [].into())
    }
}
