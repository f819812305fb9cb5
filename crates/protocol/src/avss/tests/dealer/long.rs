//! The wait for the acks of a long book, and its dispersal.

use super::*;

/// Parties 5 and 6 have yet to ack, and there is room to disperse one Δ.
fn long_wait() -> Wait {
    let mut bench = Bench::open(0);
    bench.ledger.sessions.values_mut().next().unwrap().piece_bytes = Some(16);
    bench.limits.tuning.dispersed_bytes = 1;
    Wait::on(bench, 0..7)
}

#[test]
fn a_party_that_pulls_pieces_is_waited_for_unless_it_trickles() {
    let mut wait = long_wait();
    wait.bench.cast([5], Motion::Ack(wait.id));
    // The quorum has taken ten seconds, so a party may pull for about twenty more.
    wait.turn_with_pulls(9000);
    let seconds = (1..60).find(|_| !wait.turn_with_pulls(1000).is_empty());
    assert_eq!(seconds, Some(22));
}

#[test]
fn a_party_that_stops_pulling_is_dispersed_for() {
    let mut wait = long_wait();
    wait.bench.cast([5], Motion::Ack(wait.id));
    wait.turn_with_pulls(9000);
    assert!(wait.turn_with_pulls(5000).is_empty());
    assert_eq!([1000, 1000].map(|ms| wait.turn(ms)), [set([]), set([6])]);
}

#[test]
fn the_next_delta_is_dispersed_once_the_last_is_available_and_dropped() {
    let mut wait = long_wait();
    assert_eq!([0, 5000, 5000].map(|ms| wait.turn(ms)), [set([]), set([5]), set([5])]);
    let is_held = |wait: &Wait| {
        let dealing = &wait.bench.session().avss.dealings[&wait.id];
        matches!(wait.chase.serve_one(dealing, 0, 5), Serve::Now(_))
    };
    assert!(is_held(&wait));
    let blob = wait.bench.session().avss.dealings[&wait.id].dispersed[&5];
    assert_eq!(wait.bench.cast(0..5, Motion::Hold(wait.id, set([5]), blob)), None);
    assert_eq!(wait.turn(0), set([5, 6]));
    assert!(!is_held(&wait));
}

impl Wait {
    /// A turn in which party 6 has just been sent a piece.
    fn turn_with_pulls(&mut self, ms: u64) -> PartySet {
        self.chase.note_pulls(self.station.now + Duration::from_millis(ms), set([6]));
        self.turn(ms)
    }
}
