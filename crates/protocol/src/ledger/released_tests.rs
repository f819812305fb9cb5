//! The states that real nodes of release 6 signed at a change of roster.
//!
//! They are the last in the folders `sixth-settled` and `sixth-late`, whose stories `tests/golden/folders/record.py` tells.

use super::{Lasting, Leftover};
use crate::rulebook::OLD_STATES;

const LATE: &[u8] = OLD_STATES[0];
/// Their digests, from the signed changes in those folders' `history.json`.
const SIGNED: [&str; 1] = ["7133694ba7459e6fbf0522cba9e7d5d689e1c1d22ff83a9bc9790fb414b35d02"];

#[test]
fn each_has_a_coin_and_the_digest_that_its_quorum_signed() {
    for (state, signed) in OLD_STATES.into_iter().zip(SIGNED) {
        let (digest, read) = (Lasting::digest_of(state), Lasting::decode(state).unwrap());
        assert_eq!(digest.to_string(), signed);
        assert!(read.coin.is_some_and(|coin| !coin.dealings.is_empty()));
        // A member that missed the switch reads its staging from this.
        assert_eq!(Lasting::decisions_in(&Lasting::abridge(state), digest), Some(read.decisions));
        assert_eq!(Leftover::find(state), None);
    }
}

#[test]
fn a_kept_night_keeps_the_dealings_that_a_late_member_needs() {
    let state = Lasting::decode(LATE).unwrap();
    let dealt = state.kept.named("monday").unwrap().former.as_ref().unwrap();
    // While today's layout is still release 6's, the conversion must give the same bytes.
    let encoded = tidewater_base::codec::encode(&**dealt);
    assert!(encoded.len() > 500 && LATE.windows(encoded.len()).any(|part| part == encoded));
}

#[test]
fn a_state_of_release_5_is_refused_with_the_step() {
    let state = include_bytes!("../../golden/lasting-5.bin");
    assert!(Lasting::decode(state).is_none());
    assert!(Leftover::find(state).unwrap().to_string().contains("`tidewater upgrade stage 6`"));
}
