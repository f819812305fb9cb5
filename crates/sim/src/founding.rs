//! Founded consortia, made once for each size by the real key generation and then copied.

use crate::ms;
use std::sync::OnceLock;
use tidewater_base::{Disk, Identity, MAX_PARTIES, MemoryDisk};
use tidewater_dkg::{FoundedLog, Purpose};
use tidewater_log::{Config, Input, coin::Dealt};

/// Every member's identity, and its log's disk just after the founding.
pub(crate) fn founded(n: usize) -> &'static [(Identity, MemoryDisk)] {
    static IMAGES: [OnceLock<Vec<(Identity, MemoryDisk)>>; MAX_PARTIES + 1] =
        [const { OnceLock::new() }; MAX_PARTIES + 1];
    IMAGES[n].get_or_init(|| found(&Identity::for_tests(n, 0), Purpose::Service, 0).0)
}

/// The key of a rehearsal. Each `salt` gives another.
pub(crate) fn rehearsed(members: &[Identity], salt: u8) -> Dealt {
    found(members, Purpose::Rehearsal, salt).1
}

fn found(all: &[Identity], purpose: Purpose, salt: u8) -> (Vec<(Identity, MemoryDisk)>, Dealt) {
    let n = all.len();
    let mut members = Vec::from_iter(all.iter().map(|own| (own.clone(), MemoryDisk::default())));
    let mut logs = Vec::from_iter(members.iter_mut().map(|(own, disk)| {
        let entropy = [own.me as u8 ^ salt; 32];
        FoundedLog::for_purpose(own.clone(), purpose, Config::tiny(), entropy, disk)
    }));
    for tick in 0..100 * n as u64 {
        let now = ms(10 * tick);
        let from = tick as usize % n;
        let effects = logs[from].turn(now, &mut members[from].1);
        members[from].1.commit().expect("memory does not fail");
        for (recipients, bytes) in effects.sends {
            for to in recipients.iter() {
                let input = Input::Message { from, bytes: bytes.clone() };
                logs[to].handle(now, &mut members[to].1, input);
            }
        }
        if logs.iter().all(|log| log.status().founded) {
            return (members, logs[0].dealt().expect("it is founded"));
        }
    }
    panic!("{n} honest parties on a perfect network did not found their consortium");
}
