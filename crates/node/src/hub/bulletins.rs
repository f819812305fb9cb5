//! The members' bulletins, which the listener gives to outsiders.
//!
//! None is saved: each peer sends its own again whenever their link comes up.

use crate::filing::{Bulletin, SignedBulletin};
use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};
use tidewater_base::{Party, Roster, codec};

/// The last bulletin of each member, by its name.
#[derive(Default)]
pub(crate) struct Bulletins(Mutex<BTreeMap<String, SignedBulletin>>);

impl Bulletins {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, SignedBulletin>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Keeps what a member has sent over its link, if that is about itself. Outsiders check the signature.
    pub fn keep(&self, roster: &Roster, from: Party, signed: SignedBulletin) {
        let bank = &roster.cards()[from].name;
        if signed.bulletin.bank == *bank && codec::encode(&signed).len() <= Bulletin::MAX_BYTES {
            self.lock().insert(bank.clone(), signed);
        }
    }

    /// The bulletins of this roster's members.
    pub fn of(&self, roster: &Roster) -> Vec<SignedBulletin> {
        let all = self.lock();
        roster.cards().iter().filter_map(|card| all.get(&card.name).cloned()).collect()
    }
}
