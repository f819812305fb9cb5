//! The two halves of the exchange, against each other and against a flood.

use super::{
    asking::Asking,
    cx::one,
    serving::{Serve, Serving},
};
use crate::{
    AttemptId, Batch, DealingId, Effects, Limits, Link, Links, LotId, Message, PART_BYTES, Part,
    Request, SessionId, Topic, Urgency, avss,
};
use bytes::Bytes;
use std::{collections::BTreeSet, time::Duration};
use tidewater_base::Party;
use tidewater_sharing::opening::Hop;

const ASKER: Party = 0;
const SERVER: Party = 1;

struct Pair {
    asking: Asking,
    serving: Serving,
    now: Duration,
}

impl Pair {
    fn new() -> Self {
        Self { asking: Asking::new(7), serving: Serving::new(4), now: Duration::ZERO }
    }

    /// One turn of each side, 0.1 s apart. Returns what the server sent.
    fn turn(
        &mut self,
        backlog: usize,
        mut serve: impl FnMut(&Request, Party) -> Serve,
    ) -> Vec<Message> {
        let limits = Limits::default();
        for (_, message) in self.asking.flush(one(SERVER), limits.list_len) {
            let Message::Ask(asks, drops) = message else { panic!("an asker only asks") };
            self.serving.receive(&limits, ASKER, asks, drops);
        }
        self.now += Duration::from_millis(100);
        let link = Link { queued: [backlog; _], ..Link::default() };
        let links = Links { peers: vec![link], ..Links::default() };
        let mut effects = Effects::default();
        self.serving.answer(self.now, &limits, &links, &mut effects, |request, asker, _| {
            serve(request, asker)
        });
        effects.sends.into_iter().map(|(_, message)| message).collect()
    }

    fn deliver(&mut self, messages: impl IntoIterator<Item = Message>) {
        for message in messages {
            match message {
                Message::Part(part, body) => _ = self.asking.receive(self.now, SERVER, part, body),
                Message::HandBack(tickets) => self.asking.ask_again(SERVER, &tickets),
                Message::Ask(..) => panic!("a server never asks"),
            }
        }
    }

    fn want(&mut self, id: u64, max_len: usize) -> Vec<(Party, Bytes)> {
        std::mem::take(self.asking.want(
            Request::In(SessionId(0), Topic::Avss(avss::Topic::PostedDelta(DealingId(id)))),
            one(SERVER),
            max_len,
        ))
    }
}

#[test]
fn an_answer_survives_a_broken_link_and_parts_in_any_order() {
    let mut pair = Pair::new();
    let answer = (0..2 * PART_BYTES + 5).map(|i| (i % 251) as u8).collect::<Bytes>();
    pair.want(1, answer.len());
    let first = pair.turn(0, |_, _| Serve::Now(answer.clone()));
    pair.deliver(first.into_iter().take(2));
    pair.asking.link_reset(SERVER);
    assert!(pair.want(1, answer.len()).is_empty());
    let second = pair.turn(0, |_, _| Serve::Now(answer.clone()));
    pair.deliver(second.iter().rev().chain(&second).cloned());
    assert_eq!(pair.want(1, answer.len()), [(SERVER, answer)]);
}

#[test]
fn only_what_was_asked_for_is_kept() {
    let mut pair = Pair::new();
    pair.want(1, 4);
    pair.turn(0, |_, _| Serve::Later);
    let part = |ticket, total| Part { ticket, total, index: 0, urgency: Urgency::Bulk };
    for (from, part) in
        [(2, part(8, 4)), (SERVER, part(9, 4)), (SERVER, part(8, 5)), (SERVER, part(8, usize::MAX))]
    {
        pair.asking.receive(pair.now, from, part, vec![0; part.total.min(PART_BYTES)].into());
    }
    assert!(pair.want(1, 4).is_empty());
    pair.asking.receive(pair.now, SERVER, part(8, 4), vec![0; 4].into());
    assert_eq!(pair.want(1, 4).len(), 1);
}

#[test]
fn more_requests_than_may_wait_are_all_answered_in_the_end() {
    let mut pair = Pair::new();
    let mut answered = BTreeSet::new();
    // A full overflow is looked at once in as many turns as it would fill the prompt room.
    let tuning = crate::Tuning::default();
    for turn in 0..3 + tuning.waiting_requests / tuning.prompt_requests {
        answered.extend((0..6000).filter(|id| !pair.want(*id, 0).is_empty()));
        let sent = pair.turn(0, |_, _| (turn > 2).then(Bytes::new).into());
        pair.deliver(sent);
    }
    assert_eq!(answered.len(), 6000);
}

#[test]
fn a_repeated_request_is_answered_ever_more_rarely() {
    let mut pair = Pair::new();
    let mut answers = 0;
    for _ in 0..1000 {
        pair.asking.link_reset(SERVER);
        pair.want(1, 0);
        answers += pair.turn(0, |_, _| Serve::Now(Bytes::new())).len();
    }
    assert_eq!(answers, 10);
}

#[test]
fn a_peer_that_does_not_read_gets_no_more() {
    let mut pair = Pair::new();
    pair.want(1, 0);
    assert!(pair.turn(8 << 20, |_, _| panic!("nothing is computed for it")).is_empty());
    pair.want(1, 0);
    assert_eq!(pair.turn(0, |_, _| Serve::Now(Bytes::new())).len(), 1);
}

#[test]
fn a_bank_whose_book_is_far_from_sent_serves_no_check_but_every_step() {
    let limits = Limits::default();
    let opening =
        |batch| Request::In(SessionId(0), Topic::Opening { batch, hop: Hop::First, data: true });
    let batches =
        [Batch::Check(LotId(1), 0), Batch::Check(LotId(1), 1), Batch::Step(AttemptId(1), 0, 0)];
    let mut serving = Serving::new(4);
    serving.receive(&limits, ASKER, (0..).zip(batches.map(opening)).collect(), Vec::new());
    let mut answered = |unsent| {
        let mut link = Link::default();
        link.queued[Urgency::Filing as usize] = unsent;
        let links = Links { uplink_mbit_s: Some(8.0), peers: vec![link; 4], ..Links::default() };
        let mut effects = Effects::default();
        serving.answer(Duration::ZERO, &limits, &links, &mut effects, |_, _, _| {
            Serve::Now(Bytes::new())
        });
        effects.sends.len()
    };
    assert_eq!([1_000_000, 1_000_000, 500_000].map(&mut answered), [1, 0, 2]);
}

#[test]
fn a_list_weighs_far_more_than_data_and_one_that_is_too_long_is_refused() {
    let weight = |message: &Message| {
        let (head, body) = message.encode();
        Message::weight(&[head, body].concat())
    };
    let part = crate::parts(1, Urgency::Bulk, vec![0; PART_BYTES].into()).next().unwrap();
    let [longest, longer] = [512, 513].map(|count| Message::HandBack(vec![u64::MAX; count]));
    assert!(weight(&longest) > 8 * weight(&part));
    assert!(longest.fits(&Limits::default()) && !longer.fits(&Limits::default()));
}

#[test]
fn a_peer_that_is_no_longer_named_is_told_and_its_late_answer_refused() {
    let mut pair = Pair::new();
    pair.want(1, 4);
    let late = pair.turn(0, |_, _| Serve::Now("old".into()));
    pair.asking.want(
        Request::In(SessionId(0), avss::Topic::PostedDelta(DealingId(1)).into()),
        one(2),
        4,
    );
    let told = pair.asking.flush(one(SERVER), 8);
    assert!(
        matches!(&told[..], [(SERVER, Message::Ask(asks, drops))] if asks.is_empty() && drops.len() == 1)
    );
    pair.want(1, 4);
    let fresh = pair.turn(0, |_, _| Serve::Now("new".into()));
    pair.deliver(late.into_iter().chain(fresh));
    assert_eq!(pair.want(1, 4), [(SERVER, "new".into())]);
}

#[test]
fn dear_answers_go_to_whoever_has_had_the_least() {
    let mut serving = Serving::new(4);
    let limits = Limits::default();
    let mut served = [0; 4];
    let asks = |count| {
        (0..count).map(|id| {
            (id, Request::In(SessionId(0), avss::Topic::PostedDelta(DealingId(id)).into()))
        })
    };
    serving.receive(&limits, 3, asks(200).collect(), Vec::new());
    for tenth in 0..20 {
        if tenth == 10 {
            serving.receive(&limits, 1, asks(8).collect(), Vec::new());
        }
        let now = Duration::from_millis(100 * tenth);
        serving.answer(
            now,
            &limits,
            &Links::default(),
            &mut Effects::default(),
            |_, asker, paid| {
                served[asker] += usize::from(paid);
                if paid { Serve::Now(Bytes::new()) } else { Serve::Dear(32 << 20) }
            },
        );
    }
    assert_eq!(served, [0, 8, 0, 8]);
}

/// Every answer is remembered for minutes, so none may be had under ever new names.
#[test]
fn requests_for_one_horizon_are_repeats_whatever_place_they_name() {
    let mut pair = Pair::new();
    let mut answers = 0;
    for sequence in 0..1000 {
        let place = crate::archive::Place { roster: Default::default(), sequence };
        pair.asking.want(crate::session::Request::Horizon(place).into(), one(SERVER), 16);
        answers += pair.turn(0, |_, _| Serve::Now(Bytes::new())).len();
    }
    assert!(answers < 30, "{answers}");
}

#[test]
fn a_carrier_serves_all_of_its_oldest_book_first() {
    use crate::avss::{Slot, Topic};
    let [old, new] = [1, 2].map(|id| Slot::Book(crate::DealingId(id)));
    let topics = [Topic::Delta(old), Topic::Slip(old), Topic::Delta(new), Topic::Slip(new)];
    let asks = (0..).zip(topics.map(|topic| Request::In(SessionId(0), topic.into())));
    let (limits, mut serving, mut effects) =
        (Limits::default(), Serving::new(4), Effects::default());
    serving.receive(&limits, ASKER, asks.collect(), Vec::new());
    serving.answer(Duration::ZERO, &limits, &Links::default(), &mut effects, |_, _, _| {
        Serve::Now(Bytes::new())
    });
    let is_nth =
        |(nth, (_, sent)): (u64, _)| matches!(sent, Message::Part(part, _) if part.ticket == nth);
    assert!(effects.sends.len() == 4 && (0..).zip(effects.sends).all(is_nth));
}

#[test]
fn standing_wants_are_kept_at_once_only_while_nothing_happens_to_them() {
    let mut pair = Pair::new();
    let request = Request::Records(crate::records::Request::Summary(Default::default()));
    // A turn of the task that wants it. Says whether that could rest, and gives the server's messages.
    let turn = |pair: &mut Pair, answer: Option<Bytes>| {
        let rests = pair.asking.keep_standing(one(SERVER));
        if !rests {
            pair.asking.want(request.clone(), one(SERVER), 9);
        }
        (rests, pair.turn(0, |_, _| answer.clone().into()))
    };
    let disturbances: [fn(&mut Pair); 4] = [
        |_| (),
        |pair| pair.asking.link_reset(SERVER),
        |pair| pair.asking.ask_again(SERVER, &[8]),
        // Nobody renews them in this turn.
        |pair| drop(pair.turn(0, |_, _| Serve::Later)),
    ];
    for disturb in disturbances {
        disturb(&mut pair);
        assert_eq!([(); 3].map(|()| turn(&mut pair, None).0), [false, true, true]);
    }
    assert!(!pair.asking.keep_standing(one(SERVER) | one(2)));
    let (rests, answer) = turn(&mut pair, Some("news".into()));
    pair.deliver(answer);
    assert!(rests && !pair.asking.keep_standing(one(SERVER)));
    assert_eq!(pair.asking.take(&request), [(SERVER, "news".into())]);
}

#[test]
fn each_asker_is_noted_once_for_each_link_and_all_get_the_answer() {
    let (limits, mut serving) = (Limits::default(), Serving::new(4));
    let looks = |serving: &mut Serving, answer: fn() -> Serve| {
        let (mut seen, mut effects) = (Vec::new(), Effects::default());
        serving.answer(Duration::ZERO, &limits, &Links::default(), &mut effects, |_, asker, _| {
            seen.push(asker);
            answer()
        });
        seen
    };
    for (asker, seen) in [(1, vec![1]), (2, vec![1, 2]), (3, vec![1, 3])] {
        serving.receive(
            &limits,
            asker,
            vec![(1, Request::Membership(crate::membership::Request::State))],
            Vec::new(),
        );
        assert_eq!(looks(&mut serving, || Serve::Noted), seen);
    }
    assert_eq!(looks(&mut serving, || Serve::Noted), [1]);
    serving.link_up();
    assert_eq!(looks(&mut serving, || Serve::Noted), [1, 2, 3]);
    assert_eq!(looks(&mut serving, || Serve::Now(Bytes::new())), [1, 2, 3]);
}
