//! The states that real nodes of release 6 signed at a change of roster.
//!
//! They are the last in the folders `sixth-settled` and `sixth-late`, whose stories `tests/golden/folders/record.py` tells.

use super::{Lasting, Leftover};
use crate::{
    decisions::Subject,
    rulebook::{OLD_STATES, first_ledger},
};
use tidewater_base::Revision;

const SERIES: &[u8] = OLD_STATES[0];
const LATE: &[u8] = OLD_STATES[1];
/// Their digests, from the signed changes in those folders' `history.json`.
const SIGNED: [&str; 2] = [
    "8c3e07b034692856306ae673d43a8ec2d6cdf18ec1ccd9ed7d9fc380f4d972eb",
    "7133694ba7459e6fbf0522cba9e7d5d689e1c1d22ff83a9bc9790fb414b35d02",
];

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
fn a_kept_night_loses_the_dealings_of_the_last_release_and_keeps_its_base() {
    let state = Lasting::decode(LATE).unwrap();
    let night = state.kept.named("monday").unwrap();
    assert!(night.former.is_none() && night.base.is_some() && !night.is_forgotten);
    // The old state does have dealings, which take over 500 bytes.
    assert!(tidewater_base::codec::encode(&state).len() + 500 < LATE.len());
}

#[test]
fn a_state_of_release_5_is_refused_with_the_step() {
    let state = include_bytes!("../../golden/lasting-5.bin");
    assert!(Lasting::decode(state).is_none());
    assert!(Leftover::find(state).unwrap().to_string().contains("`tidewater upgrade stage 6`"));
}

#[test]
fn a_held_series_is_refused_and_would_run_on_no_tables() {
    // `Unmeasured` and `Refused`, in place of whichever zero stands for no hold.
    for hold in [[1, 0], [1, 1]] {
        let zeros = (0..SERIES.len()).filter(|at| SERIES[*at] == 0);
        let mut states = zeros.map(|at| [&SERIES[..at], &hold, &SERIES[at + 1..]].concat());
        let held = Some(Leftover::HeldSeries("nightly".into()));
        let state = states.find(|state| Leftover::find(state) == held).unwrap();
        let first = first_ledger(&state).unwrap();
        assert!(first.series["nightly"].in_force().is_none());
        assert!(!first.series["nightly"].has_candidate());
    }
}

#[test]
fn an_extension_for_any_terms_is_refused() {
    let (night, (proposal, _)) = Lasting::decode(SERIES).unwrap().extended.pop_last().unwrap();
    let mut state = SERIES.to_vec();
    let at = state.windows(32).rposition(|part| part == proposal.0).unwrap();
    state[at..at + 32].fill(0);
    assert!(!Lasting::decode(&state).unwrap().extended.contains_key(&night));
    assert_eq!(Leftover::find(&state), Some(Leftover::ExtendedNight(night)));
}
