//! More nights without a quorum than a bank may have approved.

use crate::{harness::*, orders::order};
use std::collections::BTreeSet;
use tidewater_node::api::SubmissionState;
use tidewater_protocol::MAX_APPROVALS;

fn now() -> u64 {
    tidewater_clock::unix().as_secs()
}

#[test]
fn an_order_does_not_approve_again_a_night_that_made_room_for_later_ones() {
    let consortium = Consortium::found(4);
    let (bank, other) = (consortium.banks[0].client(), consortium.banks[1].client());
    let first = now() + 15;
    let times = Vec::from_iter((0..12).map(|at| time_of_day(first + 3 * at)));
    let request = |prefix: &str| {
        let mut request = order(0, CATALOGUE, None);
        request.timetable.prefix = prefix.into();
        request.timetable.cutoff = format!("{} UTC", times.join(","));
        request
    };
    // The other bank goes on waiting with one of the first nights.
    bank.set_schedule(&request("a")).unwrap();
    other.set_schedule(&request("a")).unwrap();
    eventually("its approval", || !other.status().unwrap().sessions.is_empty());
    other.clear_schedule().unwrap();
    for prefix in ["b", "c", "d"] {
        bank.set_schedule(&request(prefix)).unwrap();
    }
    // Each night gets one book, unless it has made room by then.
    let mut filed = BTreeSet::new();
    eventually("the last cut-off", || {
        for night in bank.status().unwrap().sessions {
            if !filed.contains(&night.name)
                && bank.submit_csv(&night.name, &book("acme-fx,1\n"), None).is_ok()
            {
                filed.insert(night.name);
            }
        }
        now() > first + 3 * 12
    });
    let (kept, erased): (Vec<_>, Vec<_>) = filed.iter().partition(|night| {
        let books = bank.submissions(night);
        books.is_ok_and(|books| books.iter().any(|book| book.state == SubmissionState::Dealing))
    });

    let lines = bank.audit(1000).unwrap().into_iter();
    let by_order = lines.filter(|line| line.who.as_deref() == Some("schedule"));
    let approvals = Vec::from_iter(by_order.flat_map(|line| line.detail));
    let distinct = BTreeSet::from_iter(&approvals);
    assert!(distinct.len() > MAX_APPROVALS, "no approval had to make room");
    assert!(!kept.is_empty() && !erased.is_empty(), "kept {kept:?}, and erased {erased:?}");
    let nights = BTreeSet::from_iter(approvals.iter().flat_map(|line| line.split(' ').next()));
    // After its prefix of one letter, a name has its cut-off.
    for night in erased {
        let later = nights.iter().filter(|it| (&it[1..], **it) > (&night[1..], &**night)).count();
        assert!(later >= MAX_APPROVALS, "{night} lost its book to only {later} later nights");
    }
    assert_eq!(approvals.len(), distinct.len());
}
