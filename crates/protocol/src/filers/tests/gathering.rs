use super::*;
use crate::{
    bench::Station,
    filers::{Current, Question, Request, gathering::Line},
};
use std::collections::BTreeSet;

/// No peer answers, as if too few were left to sign.
#[test]
fn questions_about_finished_nights_leave_half_of_the_places_to_open_ones() {
    let rig = Rig::new();
    let mut station = Station::new(&rig.bench, 0);
    let open = rig.bench.session().terms.proposal;
    let at_once = rig.bench.limits.tuning.receipts_at_once;
    let mut line = Line::default();
    for proposal in [Digest([7; 32]), open] {
        for seat in 0..200 {
            line.join(Question { proposal, seat, challenge: Digest::default() });
        }
        let mut served = BTreeSet::new();
        station.turn(&rig.bench, |cx, _| {
            line.advance(cx, |_, question, _| {
                served.insert(question);
                let Question { proposal, seat: position, challenge } = question;
                let current =
                    Current { proposal, position, challenge, seat: None, open_until: None };
                Some((Request::Confirmation(question, challenge), current))
            })
        });
        assert_eq!(served.iter().filter(|it| it.proposal == proposal).count(), at_once / 2);
    }
}
