use super::*;
use crate::{
    Statement,
    bench::Station,
    filers::{Current, Question, Request, receipts::Receipts},
    runtime::serving::Serve,
    session::{self, Stance, results::Results},
};

#[test]
fn a_member_confirms_nothing_from_its_vote_to_end_a_night_until_its_withdrawal_is_logged() {
    for is_sealed in [false, true] {
        let mut rig = Rig::new();
        let ending = if is_sealed { session::Motion::Abandon } else { session::Motion::Cancel };
        if is_sealed {
            rig.seal();
        }
        let mut station = Station::new(&rig.bench, 0);
        let results = Results::load(&mut station.disk, &rig.bench.members[0]);
        let mut receipts = Receipts::default();
        // It casts this stance first, if one is given.
        let mut confirms = |station: &mut Station, rig: &Rig, stance: Option<u32>| {
            station.turn(&rig.bench, |cx, session| {
                stance.inspect(|stance| cx.motion(session, ending(Stance(*stance))));
                receipts.advance(cx, &results, &Default::default());
                let (proposal, challenge) = (session.terms.proposal, Digest::default());
                let open_until = (!is_sealed).then_some(session.closing.cutoff);
                let current = Current { proposal, position: 0, challenge, seat: None, open_until };
                let question = Question { proposal, seat: 0, challenge };
                let request = Request::Confirmation(question, current.digest());
                let answer = receipts.serve(&mut cx.view(), &results, &Default::default(), request);
                !matches!(answer, Serve::Later)
            })
        };
        assert!(confirms(&mut station, &rig, None));
        assert!(!confirms(&mut station, &rig, Some(1)), "its vote is on its way");
        station.order(&mut rig.bench);
        assert!(!confirms(&mut station, &rig, None), "its vote stands");
        assert!(!confirms(&mut station, &rig, Some(2)), "its withdrawal is on its way");
        station.order(&mut rig.bench);
        assert!(confirms(&mut station, &rig, None));
    }
}
