//! Small rules that no whole night shows.

use super::*;
use crate::filers::Docket;

#[test]
fn a_docket_with_any_byte_changed_or_cut_short_is_refused() {
    let rig = Rig::new();
    let packet = rig.book(0, 1);
    let whole = encoded(&packet);
    for at in 0..whole.len() {
        let changed = |flip: u8| [&whole[..at], &[whole[at] ^ flip], &whole[at + 1..]].concat();
        for bytes in [changed(1), changed(0xff), whole[..at].to_vec()] {
            let read = codec::decode_prefix::<Docket>(&bytes).map(|(docket, _)| docket);
            let passed = read.filter(|docket| rig.form.check(docket).is_ok());
            assert!(passed.is_none_or(|docket| docket == packet.docket), "byte {at}");
        }
    }
}

/// A base lasts all night, and every commit visits the recent lots.
#[test]
fn a_base_keeps_no_later_lot_recent() {
    let mut rig = Rig::new();
    rig.carry(0, &rig.book(0, 1), 0..7);
    let base = rig.fold();
    assert!(base < rig.bench.session().preprocessing.recent_from);
}
