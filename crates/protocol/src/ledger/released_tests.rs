//! States that real nodes of release 7 have made. `tests/golden/folders/record.py` tells their stories.
//!
//! Two were signed at the last change of roster in `seventh-settled` and `seventh-late`. The third is the one that
//! a node of `seventh-register` gave to a probe.

use super::Lasting;
use crate::{
    decisions::{Subject, Value},
    rulebook::{OLD_STATES, first_ledger},
};
use tidewater_base::Revision;

const SERIES: &[u8] = OLD_STATES[0];
const LATE: &[u8] = OLD_STATES[1];
const DEPOSITS: &[u8] = OLD_STATES[2];
/// The first two digests, from the signed changes in those folders' `history.json`.
const SIGNED: [&str; 2] = [
    "2dbcdee13211098d86a389c0623ad9cd41d04e162d72dbb219e2bcad2be014ad",
    "c8e9f41cc214f9112e80d1d915da010d1ab1ca247a2e75a544ac0896e84cea74",
];

#[test]
fn each_signed_one_has_a_coin_and_the_digest_that_its_quorum_signed() {
    for (state, signed) in OLD_STATES.into_iter().zip(SIGNED) {
        let (digest, read) = (Lasting::digest_of(state), Lasting::decode(state).unwrap());
        assert_eq!(digest.to_string(), signed);
        assert!(read.coin.is_some_and(|coin| !coin.dealings.is_empty()));
        // A member that missed the switch reads its staging from this.
        assert_eq!(Lasting::decisions_in(&Lasting::abridge(state), digest), Some(read.decisions));
    }
}

#[test]
fn series_tokens_and_kept_nights_are_in_the_first_ledger() {
    let first = first_ledger(SERIES).unwrap();
    assert_eq!(first.names.earlier().usage("cancelled"), Some(crate::Usage::Cancelled));
    let (nightly, kept) = (&first.series["nightly"], &first.kept.nights[0]);
    assert!(kept.base.is_some() && kept.until.is_some() && !kept.is_forgotten);
    assert_eq!(kept.counted, [true; 4]);
    assert!(kept.reads.iter().any(|(name, _)| name == "query"));
    assert!(first.keepers.contains_key(&kept.name) && nightly.night(&kept.name).is_some());
    assert_eq!(nightly.in_force().unwrap().publication.revision, Revision::FIRST);
    assert_eq!(nightly.holidays().len(), 1);
    assert_eq!(nightly.opened_night(&kept.name), nightly.night(&kept.name));
    assert!(first.series.contains_key("rolling"));
    let has_ended =
        |token: &str| first.decisions.get("alder", &Subject::Token(token.into())).unwrap().ended;
    assert!(has_ended("revoked") && !has_ended("ledger"));
}

#[test]
fn carried_nights_keep_their_proposals_their_tables_and_their_extensions() {
    let (old, first) = (Lasting::decode(SERIES).unwrap(), first_ledger(SERIES).unwrap());
    assert_eq!(first.lasting_so_far().extended, old.extended);
    let carried =
        |prefix| first.names.carried().find(|(name, _)| name.starts_with(prefix)).unwrap();
    assert_eq!(carried("extended").1, old.extended["extended"].0);
    let (night, proposal) = carried("nightly");
    let fixed = first.series["nightly"].night(night).unwrap();
    assert_eq!(Some(fixed), old.series["nightly"].night(night));
    assert_eq!(fixed.proposal, Some(proposal));
}

#[test]
fn a_kept_night_keeps_the_dealings_that_a_late_member_needs() {
    let first = first_ledger(LATE).unwrap();
    let night = first.kept.named("monday").unwrap();
    assert!(night.former.is_some() && night.base.is_some() && !night.is_forgotten);
    let former = &first.keepers["monday"].former.as_ref().unwrap().session;
    assert!(former.avss.dealings.len() >= 3);
    assert!(former.blobs[&former.filers.base.unwrap().blob].holders.len() >= 3);
    for dealing in former.avss.dealings.values() {
        assert!(dealing.complete && dealing.acks.len() >= 3);
        assert!(dealing.dispersed.values().all(|blob| former.blobs.contains_key(blob)));
    }
}

#[test]
fn long_orders_keep_their_deposits() {
    let state = Lasting::decode(DEPOSITS).unwrap();
    for (bank, prefix) in [("alder", "long"), ("dogwood", "long"), ("alder", "lone")] {
        let decision = state.decisions.get(bank, &Subject::Order(prefix.into())).unwrap();
        let Value::Order(order) = decision.value else { panic!("it is no order") };
        let deposit = state.deposits.of(bank, prefix, order.deposit().unwrap()).unwrap();
        assert!(deposit.is_secure && deposit.holders.len() >= 3);
    }
}

#[test]
fn a_state_of_release_6_is_known_for_too_old() {
    let state = include_bytes!("../../golden/lasting-6.bin");
    assert!(Lasting::is_too_old(state) && Lasting::decode(state).is_none());
    assert!(!OLD_STATES.into_iter().any(Lasting::is_too_old));
}
