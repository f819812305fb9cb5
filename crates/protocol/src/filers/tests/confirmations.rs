use super::*;
use crate::{
    Statement,
    bench::Station,
    context::serving::Serve,
    filers::{Current, Question, Request, receipts::Receipts, vouchers::Voucher},
    results::Results,
    session::{self, Stance},
};

#[test]
fn a_member_that_has_voted_to_end_a_night_confirms_only_what_was_asked_before_its_logged_probe() {
    for is_sealed in [false, true] {
        let mut rig = Rig::new();
        let ending = if is_sealed { session::Motion::Abandon } else { session::Motion::Cancel };
        if is_sealed {
            rig.seal();
        }
        let mut station = Station::new(&rig.bench, 0);
        let results = Results::load(&mut station.disk, &rig.bench.members[0]);
        let mut receipts = Receipts::default();
        // It is asked the question of this number, and casts this stance first if one is given.
        let mut confirms = |station: &mut Station, rig: &Rig, asked: u8, stance: Option<u32>| {
            station.turn(&rig.bench, |cx, session| {
                stance.inspect(|stance| cx.motion(session, ending(Stance(*stance))));
                receipts.advance(cx, &results, &Default::default());
                let (proposal, challenge) = (session.terms.proposal, Digest([asked; 32]));
                let open_until = (!is_sealed).then_some(session.closing.cutoff);
                let current = Current { proposal, position: 0, challenge, seat: None, open_until };
                let question = Question { proposal, seat: 0, challenge };
                let request = Request::Confirmation(question, current.digest());
                let answer =
                    receipts.serve(&mut cx.view(), &results, &Default::default(), request, 0);
                !matches!(answer, Serve::Later)
            })
        };
        assert!(confirms(&mut station, &rig, 0, None));
        assert!(!confirms(&mut station, &rig, 1, Some(1)), "its vote is on its way");
        station.order(&mut rig.bench);
        assert!(!confirms(&mut station, &rig, 1, None), "its vote stands");
        assert!(!confirms(&mut station, &rig, 2, None), "its probe is on its way");
        station.order(&mut rig.bench);
        assert!(confirms(&mut station, &rig, 1, None), "its probe is logged");
        assert!(!confirms(&mut station, &rig, 2, None), "that probe is older than this question");
        assert!(!confirms(&mut station, &rig, 3, Some(2)), "its withdrawal is on its way");
        station.order(&mut rig.bench);
        assert!(confirms(&mut station, &rig, 4, None));
    }
}

#[test]
fn nobody_vouches_for_a_night_that_has_no_result() {
    let rig = Rig::new();
    let mut station = Station::new(&rig.bench, 0);
    let results = Results::load(&mut station.disk, &rig.bench.members[0]);
    let mut receipts = Receipts::default();
    station.turn(&rig.bench, |cx, session| {
        let challenge = Digest::default();
        let mut serve = |proposal, request: fn(Question, Digest) -> Request| {
            let open_until = Some(session.closing.cutoff);
            let current = Current { proposal, position: 0, challenge, seat: None, open_until };
            assert_ne!(Voucher(current.digest()).digest(), current.digest());
            let request = request(Question { proposal, seat: 0, challenge }, current.digest());
            let answer = receipts.serve(&mut cx.view(), &results, &Default::default(), request, 1);
            matches!(answer, Serve::Now(_))
        };
        assert!(serve(session.terms.proposal, Request::Confirmation));
        assert!(!serve(session.terms.proposal, Request::Voucher));
        for request in [Request::Voucher, Request::Confirmation, Request::Confirmation] {
            assert!(!serve(Digest([9; 32]), request), "nor signs for an unknown one unvouched");
        }
    });
}
