//! Seven members: t is 2 and a quorum is 5.

use super::Heritage;
use crate::{Attested, Certificate, Ledger, Limits, Rejected, Statement, Verdict};
use tidewater_base::{Digest, Identity, Upgrade};

fn certificate(signers: &[Identity], sequence: u64) -> Certificate {
    let verdict = Verdict {
        session: "old".into(),
        proposal: Digest::default(),
        sequence,
        previous: Digest::default(),
        inputs: Vec::new(),
        outcome: Digest::default(),
    };
    let signatures = signers.iter().map(|own| (own.me, own.sign(verdict.digest()))).collect();
    Attested::new(&signers[0].roster, verdict, signatures)
}

#[test]
fn the_highest_valid_certificate_among_the_first_quorum_ends_the_chain() {
    let members = Identity::for_tests(7, 1);
    let roster = members[0].roster.upgraded(Upgrade::FIRST);
    let mut heritage = Heritage::default();
    let vote = |signers: usize, sequence| Some(certificate(&members[..signers], sequence).into());
    assert_eq!(heritage.take_last(&roster, 0, vote(4, 9)), Err(Rejected::Malformed));
    assert_eq!(heritage.take_last(&roster, 0, vote(5, 8)), Err(Rejected::Repeated));
    for (author, own) in [(1, None), (2, vote(5, 3)), (3, vote(5, 2))] {
        assert_eq!(heritage.take_last(&roster, author, own), Ok(()));
    }
    assert_eq!(heritage.transfer(&roster), None);
    assert_eq!(heritage.take_last(&roster, 4, None), Ok(()));
    assert_eq!(heritage.take_last(&roster, 5, vote(7, 4)), Err(Rejected::WrongPhase));
    let transfer = heritage.transfer(&roster).unwrap();
    assert_eq!(transfer.last, certificate(&members, 3).statement.digest());
    assert_eq!(transfer.successor, roster.id());
}

#[test]
fn a_roster_without_results_ends_at_its_fingerprint_and_only_an_upgrade_inherits() {
    let old = Identity::for_tests(7, 1).remove(0).roster;
    let roster = old.upgraded(Upgrade::FIRST);
    let mut heritage = Heritage::default();
    let vote = [(0, crate::Vote::from(super::Vote::Last(None)).encode())];
    let rejected = Ledger::new(old.committee()).apply(&old, &Limits::tiny(), &vote);
    assert_eq!(rejected, [(0, Rejected::WrongPhase)]);
    (0..5).for_each(|author| heritage.take_last(&roster, author, None).unwrap());
    assert_eq!(heritage.transfer(&roster).map(|transfer| transfer.last), Some::<Digest>(old.id()));
}
